//! Purchases that end before their length limit.

use std::sync::Arc;

use tollgate_gateway::buyer::{StopScanner, StopStrings};
use tollgate_protocol::{StopRule, StopText, Token, TokenKind};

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
    /// It streams beside other requests with its nonce, and may hang up so long after its first tokens.
    Race { hangs_up_after_ms: Option<u64> },
}

/// The tokens of the simulated model whose text holds a stop string.
#[derive(Debug)]
pub struct StopTokens(Vec<Token>);

impl StopTokens {
    pub fn draw(vocabulary: u32, rng: &SharedRng) -> Arc<dyn StopStrings> {
        let token = |_| rng.within(0..=u64::from(vocabulary) - 1) as Token;
        Arc::new(Self((0..12).map(token).collect()))
    }
}

impl StopStrings for StopTokens {
    fn rule(&self) -> Option<Arc<StopRule>> {
        let text = |token| if self.0.contains(&token) { "a stop." } else { "word" };
        let spelling = |token| (TokenKind::Text, text(token).as_bytes());
        StopRule::compile(&StopText::plain(["stop".into()]), 256, spelling).map(Arc::new)
    }

    fn scanner(&self) -> StopScanner {
        let tokens = self.0.clone();
        Box::new(move |token| tokens.contains(&token))
    }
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
                let stops = StopTokens::draw(self.manifest.vocabulary, rng);
                errand.purchase.early_end.stop_strings = Some(stops);
            }
        }
    }
}
