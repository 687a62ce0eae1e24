//! Choosing servers by price, load and record.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{AccountView, Lengths, Offer, PartyKey, Record, Root, Tariff};

use super::error::ApiError;
use crate::buyer::Listing;

/// How many servers one purchase may try.
const CHOICES: usize = 8;
/// How many purchases in flight make a server seem twice as dear.
const BATCH: f64 = 8.0;
/// How many times the highest price is added to that of a server whose answers were all overturned,
/// or that has just let a purchase down. A factor would not do: such a server may ask nothing.
const DISTRUST: f64 = 100.0;
/// How long a server is held to have just let a purchase down.
const GRUDGE: Duration = Duration::from_secs(10);

/// The servers that offer one model, as last read from the judge and as this gateway has found them.
#[derive(Debug)]
pub struct Directory {
    model: Root,
    /// Without it, whoever is asked when the others are busy could name any price.
    ceiling: Tariff,
    entries: Mutex<BTreeMap<PartyKey, Entry>>,
}

#[derive(Debug)]
struct Entry {
    name: String,
    listing: Listing,
    record: Record,
    in_flight: u32,
    failed_at: Option<Instant>,
}

impl Entry {
    fn seeming_price(&self, lengths: Lengths, ceiling: Tariff) -> f64 {
        let price = self.listing.tariff.price(lengths).0 as f64 + 1.0;
        let load = 1.0 + f64::from(self.in_flight) / BATCH;
        // Pending answers do not count in its favour: anyone can pile those up.
        let Record { paid, overturned, .. } = self.record;
        let caught = overturned as f64 / (paid as f64 + overturned as f64).max(1.0);
        let failed = f64::from(self.failed_at.is_some_and(|at| at.elapsed() < GRUDGE));
        price * load + (ceiling.price(lengths).0 as f64 + 1.0) * DISTRUST * (caught + failed)
    }
}

impl Directory {
    pub fn new(model: Root, ceiling: Tariff) -> Self {
        Self { model, ceiling, entries: Mutex::default() }
    }

    /// Replaces the offers with those among `accounts`.
    pub fn update(&self, accounts: Vec<AccountView>) {
        let mut entries = self.entries.lock();
        let old = std::mem::take(&mut *entries);
        let is_wanted =
            |offer: &Offer| offer.model == self.model && self.ceiling.covers(offer.tariff);
        for AccountView { key, record, offer, .. } in accounts {
            let Some(offer) = offer.filter(is_wanted) else { continue };
            let listing = Listing { server: key, endpoint: offer.endpoint, tariff: offer.tariff };
            let (in_flight, failed_at) =
                old.get(&key).map_or((0, None), |e| (e.in_flight, e.failed_at));
            entries.insert(key, Entry { name: offer.name, listing, record, in_flight, failed_at });
        }
    }

    /// The servers to try, best first, out of those named or else out of all.
    pub fn choose(
        &self,
        only: Option<&[String]>,
        lengths: Lengths,
    ) -> Result<Vec<Listing>, ApiError> {
        let entries = self.entries.lock();
        let mut choices: Vec<_> = match only {
            Some([]) => return Err(unknown("name at least one server, or leave `only` out")),
            Some(names) => {
                names.iter().map(|name| find(&entries, name)).collect::<Result<_, _>>()?
            }
            None => entries.values().collect(),
        };
        if choices.is_empty() {
            return Err(ApiError::unavailable(
                "no_servers",
                "no server offers this model within the gateway's price limit",
            ));
        }
        // The bits of positive floats sort as the floats do.
        choices.sort_by_cached_key(|entry| {
            (entry.seeming_price(lengths, self.ceiling).to_bits(), entry.listing.server)
        });
        choices.dedup_by_key(|entry| entry.listing.server);
        Ok(choices.iter().take(CHOICES).map(|entry| entry.listing.clone()).collect())
    }

    /// A purchase has gone to `server` first.
    pub fn begin(&self, server: PartyKey) {
        self.entries.lock().entry(server).and_modify(|entry| entry.in_flight += 1);
    }

    /// That purchase is over, and these servers let it down.
    pub fn end(&self, server: PartyKey, failed: &[PartyKey]) {
        let mut entries = self.entries.lock();
        entries
            .entry(server)
            .and_modify(|entry| entry.in_flight = entry.in_flight.saturating_sub(1));
        for &server in failed {
            entries.entry(server).and_modify(|entry| entry.failed_at = Some(Instant::now()));
        }
    }

    pub fn name(&self, server: PartyKey) -> String {
        self.entries
            .lock()
            .get(&server)
            .map_or_else(|| server.to_string(), |entry| entry.name.clone())
    }

    pub fn len(&self) -> usize {
        self.entries.lock().len()
    }
}

/// Anyone can take any name, so a name that two servers share chooses neither, and what reads as a
/// key is never taken for a name.
fn find<'a>(entries: &'a BTreeMap<PartyKey, Entry>, name: &str) -> Result<&'a Entry, ApiError> {
    let found: Vec<_> = match name.parse() {
        Ok(key) => entries.get(&key).into_iter().collect(),
        Err(_) => entries.values().filter(|entry| entry.name == name).take(2).collect(),
    };
    match found[..] {
        [entry] => Ok(entry),
        [] => Err(unknown(format!(
            "no server called {name:?} offers this model within the price limit"
        ))),
        _ => {
            Err(unknown(format!("several servers call themselves {name:?}; give the key instead")))
        }
    }
}

fn unknown(message: impl ToString) -> ApiError {
    ApiError::bad("provider.only", "unknown_provider", message)
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Credits, Funds, Work};

    use super::*;

    const LENGTHS: Lengths = Lengths { prompt: 10, output: 10 };

    /// Servers numbered from 0, each with a name, a price and a count of overturned answers.
    fn directory(servers: &[(&str, u64, u64)]) -> Directory {
        let model = Root::from([7; 32]);
        let account = |(number, &(name, price, overturned)): (u8, &(&str, u64, u64))| AccountView {
            key: PartyKey([number; 32]),
            funds: Funds::default(),
            record: Record { paid: 50, overturned, ..Record::default() },
            allowance_ms: 0,
            owed_moves: 0,
            owed_work: Work(0),
            obligations: vec![],
            offer_version: 1,
            offer_expires_at: Default::default(),
            recent: Default::default(),
            offer: Some(Offer {
                name: name.to_owned(),
                endpoint: String::new(),
                model,
                tariff: Tariff { prompt_token: Credits(price), output_token: Credits(price) },
            }),
        };
        let directory =
            Directory::new(model, Tariff { prompt_token: Credits(9), output_token: Credits(9) });
        directory.update((0..).zip(servers).map(account).collect());
        directory
    }

    fn ranking(directory: &Directory) -> Vec<u8> {
        directory.choose(None, LENGTHS).unwrap().iter().map(|listing| listing.server.0[0]).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_cheapest_server_leads_until_it_is_crowded_caught_or_lets_a_purchase_down() {
        let directory =
            directory(&[("dear", 3, 0), ("cheap", 2, 0), ("caught", 0, 1), ("greedy", 10, 0)]);
        let cheap = PartyKey([1; 32]);
        assert_eq!(ranking(&directory), [1, 0, 2]);

        (0..8).for_each(|_| directory.begin(cheap));
        assert_eq!(ranking(&directory), [0, 1, 2]);

        (0..8).for_each(|_| directory.end(cheap, &[cheap]));
        assert_eq!(ranking(&directory), [0, 2, 1]);
        tokio::time::advance(GRUDGE).await;
        assert_eq!(ranking(&directory), [1, 0, 2]);
    }

    #[test]
    fn an_impostor_cannot_draw_orders_by_taking_a_name_or_a_key_as_its_name() {
        let key = PartyKey([0; 32]).to_string();
        let directory = directory(&[("acme", 2, 0), ("acme", 1, 0), (&key, 1, 0)]);
        assert!(directory.choose(Some(&["acme".to_owned()]), LENGTHS).is_err());
        let chosen = directory.choose(Some(&[key]), LENGTHS).unwrap();
        assert_eq!(chosen.iter().map(|listing| listing.server.0[0]).collect::<Vec<_>>(), [0]);
    }
}
