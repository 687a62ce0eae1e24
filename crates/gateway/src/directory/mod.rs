//! Choosing servers, in a market where anyone with a stake can post any offer.
//!
//! The judge says what each server offers, what it has staked, and how its answers have fared. A
//! `reputation` holds what this gateway has found for itself. A `draw` turns both into a choice, and
//! `affinity` makes that the same for all the turns of a conversation.

mod affinity;
mod draw;
mod pace;
mod quota;
mod reputation;
#[cfg(test)]
mod tests;
mod upkeep;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;
use tollgate_protocol::{
    AccountView, AnswerId, Credits, Lengths, Offer, PartyKey, RecentSales, Root, Tariff,
};

pub use self::affinity::Conversation;
use self::affinity::{Affinities, fixed_draw};
use self::draw::{Draw, Standing};
use self::pace::Pace;
pub use self::pace::Stopwatch;
use self::reputation::Reputation;
use crate::buyer::{Listing, OtherPrompts, Route, Service};

/// How many servers one round of a purchase may try.
const CHOICES: usize = 8;
/// With so many orders in flight, the next goes to a server that has the least [backlog](Reputation::backlog). It is
/// well under the places that any user can have. Servers that are slow on purpose would otherwise come to hold them
/// all, given enough stake.
const CRUSH: u32 = 384;
/// `tollgate market` shows so much of a key. That can rule a server out, but is too easily matched to choose one.
const SHORT_KEY_DIGITS: usize = 12;
/// The lengths by which a conversation weighs prices. By each turn's own, it would change its server as it grew.
const TYPICAL_TURN: Lengths = Lengths::plain(1024, 256);
/// How much the latest order to an unproven server counts in the doubt about all of them.
const LATEST_TRIAL: f64 = 0.25;
/// With no word from any server for so long, one is probed. If that brings none either, all are.
const CHECK_ONE_AFTER: Duration = Duration::from_secs(30);
const CHECK_ALL_AFTER: Duration = Duration::from_secs(35);

/// The servers that offer one model within a price limit. Clones are the same directory.
#[derive(Clone, Debug)]
pub struct Directory {
    model: Root,
    state: Arc<Mutex<State>>,
}

#[derive(Debug)]
struct State {
    /// Without it, whoever is asked when the others are busy could name any price.
    ceiling: Tariff,
    entries: BTreeMap<PartyKey, Entry>,
    /// See [`Draw::newcomer_doubt`]. A fresh key wipes out a server's own failures, but not these.
    newcomer_doubt: f64,
    random: ChaCha8Rng,
    /// The orders in flight, to all servers.
    in_flight: u32,
    affinities: Affinities,
    /// The seats for the model's audits.
    auditors: u32,
    /// Whether the operator has closed the model to new sales.
    is_retired: bool,
    /// Whether a server that has had no answer overturned asks more than the ceiling.
    has_dear_offer: bool,
}

#[derive(Debug)]
struct Entry {
    name: String,
    /// If not, another key had that name first.
    owns_name: bool,
    listing: Listing,
    /// As in its offer.
    cache_discount: u8,
    is_listed: bool,
    offer_version: u64,
    staked: Credits,
    recent: RecentSales,
    /// A timeout counts as a step proof does, since a cheater can always choose to go silent.
    has_been_overturned: bool,
    reputation: Reputation,
    pace: Option<Pace>,
}

/// Why a purchase has no server to go to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoute {
    /// The judge lists none.
    #[error("no server offers this model within the gateway's price limit")]
    NoOffers,
    /// The judge lists none, and will list none until the operator opens the model again.
    #[error("the operator has retired this model; `tollgate market` lists the others")]
    Retired,
    /// All that it lists are shunned.
    #[error("every server of this model has had an answer overturned; name one to use it anyway")]
    AllShunned,
    /// All those within the price limit are shunned, and a sound one asks more.
    #[error(
        "every sound server of this model asks more than the gateway's price limit, `--max-price`"
    )]
    TooDear,
    /// The request has ruled out all the others.
    #[error("`provider.ignore` and `provider.max_price` leave no server")]
    AllExcluded,
    /// The list of names is empty.
    #[error("name at least one server, or leave `only` out")]
    NoneNamed,
    /// No listed server has that name or key.
    #[error("no server called {0:?} offers this model within the price limit")]
    Unknown(String),
    /// More than one has that name.
    #[error("several servers call themselves {0:?}; give the key instead")]
    Ambiguous(String),
}

/// Which servers a request wants first, among those of the best standing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ranking {
    /// Names or keys, the most wanted first. One that does not name a single listed server is passed over.
    pub order: Arc<[String]>,
    /// What orders the other servers, if not the lot.
    pub sort: Option<Sort>,
    /// The names or keys of servers that it never wants.
    pub ignored: Arc<[String]>,
    /// Nor does it want one that asks more than this.
    pub max_price: Option<Tariff>,
    /// Set if its server may have its prefix from an earlier request, or keep it for a later one.
    pub conversation: Option<Conversation>,
}

/// What makes a server the best. One whose pace is not known counts as the fastest, so that it is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sort {
    /// The lowest price for this answer.
    Price,
    /// The shortest time to a first token.
    Latency,
    /// The most tokens a second.
    Throughput,
}

/// One purchase's [`Route`]. Each server is drawn when it is needed, on what is known by then.
#[derive(Debug)]
pub struct Lottery {
    directory: Directory,
    named: Option<Vec<PartyKey>>,
    /// The place of each server that its request has [ranked](Ranking).
    ranks: BTreeMap<PartyKey, usize>,
    sort: Option<Sort>,
    max_price: Option<Tariff>,
    conversation: Option<Conversation>,
    shunned: Vec<PartyKey>,
    /// As in its [`Ranking`]. A server may be listed, or take a name, while the purchase is under way.
    ignored: Arc<[String]>,
    lengths: Lengths,
    /// No server that could ask more is drawn.
    budget: Option<Credits>,
    /// Whether a dearer server may be drawn for a shorter answer, if all the others are away.
    may_shorten: bool,
    /// The servers that have failed this purchase.
    failed: Mutex<BTreeSet<PartyKey>>,
    tolerance: f64,
    /// Whether an order of this round has gone to a server that was not proven, or had just declined.
    has_taken_chance: AtomicBool,
    /// How long the first server that sent a token took over it.
    pub first_token_after: Arc<OnceLock<Duration>>,
    sale: Arc<OnceLock<(PartyKey, Duration)>>,
    /// The answer's id, and the lengths of its task, if an earlier try bought it under another.
    pub earlier_answer: Arc<Mutex<Option<(AnswerId, Lengths)>>>,
    /// See [`Route::other_prompts`].
    pub other_prompts: Option<Arc<dyn OtherPrompts>>,
}

impl Directory {
    fn new(model: Root, ceiling: Tariff, seed: [u8; 32]) -> Self {
        let random = ChaCha8Rng::from_seed(blake3::derive_key("tollgate 1 routing", &seed));
        let state = State {
            ceiling,
            entries: BTreeMap::new(),
            newcomer_doubt: 0.0,
            random,
            in_flight: 0,
            affinities: Affinities::default(),
            auditors: 0,
            is_retired: false,
            has_dear_offer: false,
        };
        Self { model, state: Arc::new(state.into()) }
    }

    /// The route for an answer of these lengths: among the servers that `only` names, or else among
    /// all that have had no answer overturned.
    pub fn route(&self, only: Option<&[String]>, lengths: Lengths) -> Result<Lottery, NoRoute> {
        let mut state = self.state.lock();
        let named = match only {
            Some([]) => return Err(NoRoute::NoneNamed),
            Some(names) => Some(state.find_any(names)?),
            None if state.listed().next().is_none() => {
                return Err(if state.is_retired { NoRoute::Retired } else { NoRoute::NoOffers });
            }
            None if state.candidates(None).next().is_none() => {
                return Err(if state.has_dear_offer {
                    NoRoute::TooDear
                } else {
                    NoRoute::AllShunned
                });
            }
            None => None,
        };
        Ok(Lottery { named, tolerance: state.random.random(), ..self.no_route(lengths) })
    }

    /// The route with no server, by which a purchase can only find what has been bought before.
    pub fn no_route(&self, lengths: Lengths) -> Lottery {
        let (named, shunned) = (Some(vec![]), vec![]);
        Lottery {
            directory: self.clone(),
            named,
            ranks: BTreeMap::new(),
            sort: None,
            max_price: None,
            sale: Arc::default(),
            conversation: None,
            shunned,
            ignored: Arc::default(),
            lengths,
            budget: None,
            may_shorten: false,
            failed: Mutex::default(),
            tolerance: 0.0,
            has_taken_chance: AtomicBool::new(false),
            first_token_after: Arc::default(),
            earlier_answer: Arc::default(),
            other_prompts: None,
        }
    }

    /// The most that any of its servers asks for an answer of these lengths.
    pub fn highest_price(&self, lengths: Lengths) -> Credits {
        self.state.lock().ceiling.price(lengths)
    }

    /// The least that any of its servers asks for a cached token. That can be a fraction of a credit.
    pub fn lowest_cached_price(&self) -> Option<f64> {
        let hundredths = |it: &Entry| {
            it.listing.tariff.prompt_token.times(100_u64.saturating_sub(it.cache_discount.into()))
        };
        self.state.lock().candidates(None).map(hundredths).min().map(|it| it.0 as f64 / 100.0)
    }

    /// The name that `server` owns, or else its key.
    pub fn name(&self, server: PartyKey) -> String {
        let state = self.state.lock();
        let entry = state.entries.get(&server).filter(|entry| entry.owns_name);
        entry.map_or_else(|| server.to_string(), |entry| entry.name.clone())
    }

    /// How many of the listed servers answered when they were last called.
    pub fn answering(&self) -> usize {
        self.state.lock().listed().filter(|entry| entry.reputation.answers()).count()
    }

    /// How many seats the model's audits had when the judge was last asked.
    pub fn auditors(&self) -> u32 {
        self.state.lock().auditors
    }

    /// Replaces the offers with those among `accounts`.
    fn update(&self, accounts: Vec<AccountView>) {
        let now = Instant::now();
        let state = &mut *self.state.lock();
        state.entries.values_mut().for_each(|entry| entry.is_listed = false);
        let is_dear =
            |offer: &Offer| offer.model == self.model && !state.ceiling.covers(offer.tariff);
        state.has_dear_offer = accounts
            .iter()
            .any(|it| it.record.overturned == 0 && it.offer.as_ref().is_some_and(is_dear));
        for account in accounts {
            self.list(state, account, now);
        }
        state.entries.retain(|_, entry| entry.is_listed || entry.reputation.is_worth_keeping(now));
    }

    /// Enters the offer in `account`, and says whether that is wanted.
    fn list(
        &self,
        State { ceiling, entries, .. }: &mut State,
        account: AccountView,
        now: Instant,
    ) -> bool {
        let AccountView { key, funds, record, offer, offer_version, recent, owns_name, .. } =
            account;
        let is_wanted = |offer: &Offer| offer.model == self.model && ceiling.covers(offer.tariff);
        let Some(offer) = offer.filter(is_wanted) else { return false };
        let listing = Listing { server: key, endpoint: offer.endpoint, tariff: offer.tariff };
        let entry = Entry {
            pace: entries.get(&key).and_then(|old| old.pace),
            reputation: match entries.remove(&key) {
                Some(old) => old.into_reputation(&listing, offer_version, now),
                None => Reputation::new(now),
            },
            name: offer.name,
            owns_name,
            listing,
            cache_discount: offer.cache_discount,
            is_listed: true,
            offer_version,
            staked: funds.stake + funds.locked,
            recent,
            has_been_overturned: record.overturned > 0,
        };
        entries.insert(key, entry);
        true
    }

    /// Up to `most` servers that are due for a probe. Dead offers cannot keep a new one waiting.
    fn start_probes(&self, most: usize) -> Vec<Listing> {
        let now = Instant::now();
        let entries = &mut self.state.lock().entries;
        let is_due = |entry: &&mut Entry| entry.is_listed && entry.reputation.wants_probe(now);
        let mut due: Vec<_> = entries.values_mut().filter(is_due).collect();
        due.sort_by_key(|entry| (entry.reputation.misses, Reverse(entry.staked)));
        due.truncate(most);
        due.iter_mut().for_each(|entry| entry.reputation.start_probe());
        due.iter().map(|entry| entry.listing.clone()).collect()
    }

    /// Up to `most` servers to probe although they answered last time. With no orders to go by, a gateway
    /// would never learn that all of them have gone. One that answers shows that they have not.
    fn start_checkups(&self, most: usize) -> Vec<Listing> {
        let State { entries, in_flight, .. } = &mut *self.state.lock();
        let mut answering = Vec::from_iter(
            entries.values_mut().filter(|it| it.is_listed && it.reputation.answers()),
        );
        let quiet = answering.iter().map(|it| it.reputation.heard_at).max().map(|at| at.elapsed());
        let wanted = match quiet.filter(|_| *in_flight == 0) {
            Some(quiet) if quiet >= CHECK_ALL_AFTER => usize::MAX,
            Some(quiet) if quiet >= CHECK_ONE_AFTER => 1,
            _ => 0,
        };
        answering.truncate(wanted);
        answering.retain(|it| !it.reputation.is_checked_on);
        answering.truncate(most);
        answering.iter_mut().for_each(|it| it.reputation.is_checked_on = true);
        answering.iter().map(|it| it.listing.clone()).collect()
    }

    fn end_probe(&self, probed: &Listing, has_answered: bool) {
        if let Some(entry) = self.state.lock().entries.get_mut(&probed.server) {
            entry.reputation.handle_probe(
                has_answered && entry.listing.endpoint == probed.endpoint,
                Instant::now(),
            );
        }
    }
}

impl Entry {
    /// Whether any of `names` is its name, its key, or enough of the start of that.
    fn is_among(&self, names: &[String]) -> bool {
        let key = LazyCell::new(|| self.listing.server.to_string());
        let is_its_start =
            |name: &str| key.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name));
        names
            .iter()
            .any(|name| self.name == *name || name.len() >= SHORT_KEY_DIGITS && is_its_start(name))
    }

    /// What carries over to the server's present offer. A server posts its offer whenever it starts,
    /// so one that has been away is worth a probe at once.
    fn into_reputation(
        mut self,
        listing: &Listing,
        offer_version: u64,
        now: Instant,
    ) -> Reputation {
        let may_be_back = self.offer_version != offer_version && !self.reputation.answers();
        if may_be_back || self.listing.endpoint != listing.endpoint {
            self.reputation.doubt_contact(now);
        }
        self.reputation
    }
}

impl State {
    fn listed(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| entry.is_listed)
    }

    fn candidates(&self, named: Option<&[PartyKey]>) -> impl Iterator<Item = &Entry> {
        let keys = BTreeSet::from_iter(named.into_iter().flatten().copied());
        let chosen = keys.into_iter().filter_map(|key| self.entries.get(&key));
        let others = named.is_none().then(|| self.listed().filter(|it| !it.has_been_overturned));
        chosen.filter(|entry| entry.is_listed).chain(others.into_iter().flatten())
    }

    fn candidates_of(&self, lottery: &Lottery) -> impl Iterator<Item = &Entry> {
        let affordable = move |lengths| {
            self.candidates(lottery.named.as_deref()).filter(
                move |entry @ Entry { listing, .. }| {
                    !lottery.shunned.contains(&listing.server)
                        && !entry.is_among(&lottery.ignored)
                        && lottery.max_price.is_none_or(|most| most.covers(listing.tariff))
                        && lottery
                            .budget
                            .is_none_or(|budget| listing.tariff.price(lengths) <= budget)
                },
            )
        };
        let is_away = |it: &Entry| {
            it.reputation.misses > 0 || lottery.failed.lock().contains(&it.listing.server)
        };
        let must_shorten = lottery.may_shorten && affordable(lottery.lengths).all(is_away);
        affordable(if must_shorten {
            Lengths { output: 1, ..lottery.lengths }
        } else {
            lottery.lengths
        })
    }

    /// The listed servers among `names`. One that has left is an error only if all have.
    fn find_any(&self, names: &[String]) -> Result<Vec<PartyKey>, NoRoute> {
        let mut found = Vec::from_iter(names.iter().map(|name| self.find(name)));
        if found.iter().any(Result::is_ok) {
            found.retain(|it| !matches!(it, Err(NoRoute::Unknown(_))));
        }
        found.into_iter().collect()
    }

    /// A name chooses only the key that had it first, and neither of two that took it at once. What reads as a key is
    /// never taken for a name.
    fn find(&self, name: &str) -> Result<PartyKey, NoRoute> {
        if let Ok(key) = name.parse() {
            let is_listed = self.entries.get(&key).is_some_and(|entry| entry.is_listed);
            return is_listed.then_some(key).ok_or_else(|| NoRoute::Unknown(name.to_owned()));
        }
        let mut found = self.listed().filter(|entry| entry.owns_name && entry.name == name);
        match (found.next(), found.next()) {
            (Some(entry), None) => Ok(entry.listing.server),
            (None, _) => Err(NoRoute::Unknown(name.to_owned())),
            (Some(_), Some(_)) => Err(NoRoute::Ambiguous(name.to_owned())),
        }
    }

    /// The servers among which the next order is drawn.
    fn pool(&self, draw: &Draw, lottery: &Lottery, tried: &[PartyKey]) -> Vec<&Entry> {
        let candidates = self.candidates_of(lottery);
        let mut ranked: Vec<_> = candidates.map(|entry| (draw.standing(entry), entry)).collect();
        let is_any_usable = ranked.iter().any(|(standing, _)| *standing < Standing::Unknown);
        ranked.retain(|(standing, entry)| {
            !tried.contains(&entry.listing.server)
                && (*standing < Standing::Unknown || !is_any_usable)
        });
        if self.in_flight >= CRUSH {
            quota::enforce(&mut ranked, draw);
        }
        let best = ranked.iter().map(|(standing, _)| *standing).min();
        ranked.retain(|(standing, _)| Some(*standing) == best);
        let first = ranked.iter().map(|(_, entry)| lottery.rank(entry)).min();
        ranked.retain(|(_, entry)| Some(lottery.rank(entry)) == first);
        if self.in_flight >= CRUSH {
            let least = ranked.iter().map(|(_, it)| it.reputation.backlog()).min_by(f64::total_cmp);
            ranked.retain(|(_, entry)| Some(entry.reputation.backlog()) == least);
        }
        ranked.into_iter().map(|(_, entry)| entry).collect()
    }

    /// The server of the purchase's conversation if that has room, and otherwise one by lot.
    fn choose(&mut self, draw: &Draw, lottery: &Lottery, tried: &[PartyKey]) -> Option<PartyKey> {
        let pool = self.pool(draw, lottery, tried);
        if let Some(conversation) = &lottery.conversation
            && let Some(server) = self.affinities.server(conversation, &pool, draw)
        {
            return Some(server);
        }
        let weighted = Vec::from_iter(pool.iter().map(|it| (it.listing.server, draw.weight(it))));
        let chosen = weighted.choose_weighted(&mut self.random, |(_, weight)| *weight);
        chosen.ok().map(|&(server, _)| server)
    }

    /// Counts an order to one of a purchase's candidates as in flight.
    fn begin_order(&mut self, lottery: &Lottery, server: PartyKey) -> &Entry {
        lottery.conversation.inspect(|&it| self.affinities.begin_order(it, server));
        self.in_flight += 1;
        let entry = self.entries.get_mut(&server).expect("a candidate has an entry");
        entry.reputation.in_flight += 1;
        entry
    }
}

impl Lottery {
    /// What its cheapest server asks, if it has any.
    pub fn lowest_price(&self) -> Option<Credits> {
        let state = self.directory.state.lock();
        state.candidates_of(self).map(|entry| entry.listing.tariff.price(self.lengths)).min()
    }

    /// The same among those that have missed no probe, if there are any.
    pub fn lowest_live_price(&self) -> Option<Credits> {
        let state = self.directory.state.lock();
        let offer = |it: &Entry| (it.reputation.misses > 0, it.listing.tariff.price(self.lengths));
        state.candidates_of(self).map(offer).min().map(|(_, price)| price)
    }

    /// What its dearest server asks, if it has any.
    pub fn highest_price(&self) -> Option<Credits> {
        let state = self.directory.state.lock();
        state.candidates_of(self).map(|entry| entry.listing.tariff.price(self.lengths)).max()
    }

    /// The same route, on which servers come in the order of `ranking`, but for those that it rules out.
    pub fn ranked(mut self, ranking: &Ranking) -> Self {
        let state = self.directory.state.lock();
        let found = ranking.order.iter().enumerate().rev();
        let ranks =
            found.filter_map(|(place, name)| Some((state.find(name).ok()?, place))).collect();
        self.shunned.extend(ranking.ignored.iter().filter_map(|it| it.parse::<PartyKey>().ok()));
        // One that gives up an ignored name stays ignored.
        let ignored = state.listed().filter(|it| it.is_among(&ranking.ignored));
        self.shunned.extend(ignored.map(|it| it.listing.server));
        drop(state);
        let Ranking { sort, max_price, conversation, .. } = *ranking;
        // With a new tolerance at each turn, a server that is in any doubt would lose its conversations now and then.
        let tolerance = conversation.map_or(self.tolerance, |it| fixed_draw(&it, b"tolerance"));
        Self {
            ranks,
            sort,
            max_price,
            conversation,
            tolerance,
            ignored: ranking.ignored.clone(),
            ..self
        }
    }

    fn rank(&self, Entry { listing, pace, .. }: &Entry) -> (usize, Option<u128>) {
        let place = self.ranks.get(&listing.server).copied().unwrap_or(usize::MAX);
        let measure = |sort| match sort {
            Sort::Price => Some(listing.tariff.price(self.lengths).0.into()),
            Sort::Latency => Some(pace.filter(Pace::is_recent)?.first_token.as_nanos()),
            Sort::Throughput => Some(pace.filter(Pace::is_recent)?.each_token.as_nanos()),
        };
        (place, self.sort.and_then(measure))
    }

    /// What tells the directory how fast its server has been.
    pub fn stopwatch(&self) -> Stopwatch {
        Stopwatch {
            directory: self.directory.clone(),
            first_token_after: self.first_token_after.clone(),
            sale: self.sale.clone(),
        }
    }

    /// The same route, without the servers that ask more than `budget`.
    pub fn within(self, budget: Credits) -> Self {
        Self { budget: Some(self.budget.map_or(budget, |it| it.min(budget))), ..self }
    }

    /// The same route, for a purchase that lowers its length limit at a server that is too dear.
    pub fn or_shorter(self) -> Self {
        Self { may_shorten: true, ..self }
    }
}

impl Route for Lottery {
    fn next(&self, tried: &[PartyKey]) -> Option<Listing> {
        if tried.len() >= CHOICES {
            return None;
        }
        let has_taken_chance = !tried.is_empty() && self.has_taken_chance.load(Relaxed);
        let mut state = self.directory.state.lock();
        let draw = Draw {
            lengths: self.conversation.map_or(self.lengths, |_| TYPICAL_TURN),
            ceiling: state.ceiling,
            tolerance: self.tolerance,
            newcomer_doubt: state.newcomer_doubt,
            // A conversation that must leave its server goes straight to the one that its next turn will choose.
            may_take_chance: tried.is_empty() || self.conversation.is_some() && !has_taken_chance,
            now: Instant::now(),
        };
        let server = state.choose(&draw, self, tried)?;
        let Entry { reputation, listing, .. } = state.begin_order(self, server);
        let is_chance = !reputation.is_proven || reputation.has_declined;
        self.has_taken_chance.store(has_taken_chance || is_chance, Relaxed);
        Some(listing.clone())
    }

    fn follow(&self, server: PartyKey) -> Option<Listing> {
        let mut state = self.directory.state.lock();
        let is_allowed = state.candidates_of(self).any(|it| it.listing.server == server);
        is_allowed.then(|| state.begin_order(self, server).listing.clone())
    }

    fn shun(&mut self, server: PartyKey) -> bool {
        self.shunned.push(server);
        self.directory.state.lock().candidates_of(self).next().is_some()
    }

    fn relist(&self, account: AccountView) -> bool {
        self.directory.list(&mut self.directory.state.lock(), account, Instant::now())
    }

    fn began(&self, took: Duration) {
        _ = self.first_token_after.set(took);
    }

    fn other_prompts(&self) -> Option<&dyn OtherPrompts> {
        self.other_prompts.as_deref()
    }

    fn recall(&self, id: AnswerId, lengths: Lengths) {
        *self.earlier_answer.lock() = Some((id, lengths));
    }

    fn ended(&self, server: PartyKey, service: Service, took: Duration) {
        let State { entries, newcomer_doubt, in_flight, affinities, .. } =
            &mut *self.directory.state.lock();
        *in_flight -= 1;
        self.conversation.inspect(|&it| affinities.end_order(it, server));
        if service == Service::Failed {
            self.failed.lock().insert(server);
        }
        if service == Service::Sold {
            _ = self.sale.set((server, took));
            let kept = 1.0 - 1.0 / f64::from(CRUSH);
            entries.values_mut().for_each(|entry| entry.reputation.recent_sales *= kept);
        }
        let entry = entries.get_mut(&server).expect("a server is kept while it has an order");
        // A user who names a server must not be able to change the doubt about the others.
        if !entry.reputation.is_proven && service != Service::Excused && self.named.is_none() {
            *newcomer_doubt +=
                LATEST_TRIAL * (f64::from(service != Service::Sold) - *newcomer_doubt);
        }
        entry.reputation.handle_order(service, took, Instant::now());
    }
}
