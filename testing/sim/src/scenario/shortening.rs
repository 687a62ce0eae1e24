//! Purchases that end before their length limit.

use std::sync::Arc;

use tollgate_gateway::buyer::{StopScanner, StopStrings};

use super::{LONGEST, Scenario};
use crate::rng::SharedRng;

/// Why a user shortens its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortening {
    /// Its text has reached a stop string.
    Stop,
    /// It hangs up after its first tokens, and then asks for the whole answer with the same nonce.
    HangUp,
    /// It wants tokens for nothing, or the collateral of the server that signed them.
    Fraud,
}

/// Stop strings of one byte. Each of the simulated model's tokens is spelt as its own number.
#[derive(Debug)]
struct StopBytes(Vec<u8>);

impl StopStrings for StopBytes {
    fn strings(&self) -> Vec<String> {
        self.0.iter().map(|&byte| char::from(byte).into()).collect()
    }

    fn scanner(&self) -> StopScanner {
        find_stops(&self.strings())
    }
}

/// Stands in for a tokenizer's search.
pub fn find_stops(strings: &[String]) -> StopScanner {
    let letters = strings.concat();
    Box::new(move |token| letters.contains(char::from(token as u8)))
}

impl Scenario {
    /// Whether servers are often full, so that purchases wait in the buyer's queue.
    pub fn is_crowded(&self) -> bool {
        self.errands.iter().any(|errand| errand.shortening.is_some())
    }

    pub(super) fn shorten_orders(&mut self, rng: &SharedRng) {
        for errand in self.errands.iter_mut().filter(|_| !rng.one_in(8)) {
            let shortening = rng.choose(&[Shortening::Stop, Shortening::HangUp, Shortening::Fraud]);
            errand.shortening = Some(shortening);
            errand.purchase.max_tokens = LONGEST.output;
            if shortening == Shortening::Stop {
                let byte = |_| rng.within(0..=u64::from(self.manifest.vocabulary) - 1) as u8;
                let stops = StopBytes((0..12).map(byte).collect());
                errand.purchase.early_end.stop_strings = Some(Arc::new(stops));
            }
        }
    }
}
