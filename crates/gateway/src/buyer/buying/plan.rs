//! What is fixed about a purchase, and the orders and deadlines that follow from it.

use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::{
    AnswerId, CHUNK_TOKENS, CROWDING, CertifiedReceipt, Credits, Economics, Genesis, Lengths,
    LogTime, Manifest, Order, PartyKey, Side, StopRule, Tariff, Task, Token, WantedLogprobs,
};

use super::shortening::TextEnd;
use crate::buyer::Listing;
use crate::buyer::cost::Cost;

/// How long an order stays good, beyond the time that running it may take.
const LIFETIME_MS: u64 = 60_000;
/// How long a server may be silent, beyond the time for the prompt and the longest excerpt.
const PATIENCE_MS: u64 = 10_000;

pub struct Plan<'a> {
    pub genesis: &'a Genesis,
    pub manifest: &'a Manifest,
    /// Checks the replicas' signatures on a receipt.
    pub is_certified: &'a (dyn Fn(&CertifiedReceipt) -> bool + Sync),
    /// What to add to a wait in log time, so that it lasts as long in real time.
    pub leap_ms: u64,
    pub user: PartyKey,
    pub nonce: [u8; 16],
    pub id: AnswerId,
    pub task: Task,
    pub prompt: &'a [Token],
    pub stop_rule: Option<Arc<StopRule>>,
    pub text_end: TextEnd,
    pub logprobs: Option<WantedLogprobs>,
    pub is_audited: bool,
    pub is_streamed: bool,
    /// Whether an earlier try may have bought the answer.
    pub is_retry: bool,
    /// Whether the reader of an earlier try has hung up.
    pub may_be_cut_short: bool,
    /// Whether the length limit is only a default, which gives way to what the user can afford.
    pub fits_balance: bool,
    /// The most of the balance that such a limit may come to.
    pub share: Option<Credits>,
    /// Whether credits must be held as the output grows.
    pub holds_credits: bool,
    /// How long to go round the servers again while they are busy or away.
    pub retry_for: Duration,
    /// How long to wait while they are only full with other orders.
    pub longest_queue_wait: Duration,
}

impl<'a> Plan<'a> {
    /// The order to sign `now`, for at most `limit` tokens.
    pub(super) fn order(
        &self,
        listing: &Listing,
        audit_terms: Option<Economics>,
        limit: u32,
        now: LogTime,
        epoch: u64,
    ) -> Order {
        let full = Order {
            nonce: self.nonce,
            server: listing.server,
            model: self.manifest.root(),
            task: self.task.clone(),
            tariff: listing.tariff,
            expires_at: now.after(self.lifetime_ms(self.task.max_tokens)),
            epoch,
            audit: self.is_audited,
            replay_price: audit_terms.map(|it| it.replay_per_work_s),
            shortened_by: 0,
            stop_seal: self.stop_rule.as_ref().map(|rule| rule.seal(self.task.salt)),
        };
        full.shortened_to(limit).unwrap_or(full)
    }

    pub(super) fn cost(&self, tariff: Tariff, audit_terms: Option<Economics>) -> Cost<'a> {
        let lengths = Lengths::of(&self.task, 0);
        Cost { manifest: self.manifest, lengths, tariff, terms: audit_terms }
    }

    /// Whether a server may cancel the run to make room. Only an order for the rest of the context takes its room
    /// as it grows.
    pub(super) fn may_give_way(&self) -> bool {
        self.task.prompt_len + self.task.max_tokens >= self.manifest.context
    }

    /// How long a server has for the first `output` tokens.
    pub(super) fn lifetime_ms(&self, output: u32) -> u64 {
        LIFETIME_MS + self.leap_ms + CROWDING * self.floor_ms(output)
    }

    /// How long a server may be silent.
    pub(super) fn patience_ms(&self) -> u64 {
        PATIENCE_MS + self.leap_ms + self.floor_ms(self.task.max_tokens.min(CHUNK_TOKENS))
    }

    /// How long the first `output` tokens take at the floor speed.
    fn floor_ms(&self, output: u32) -> u64 {
        self.manifest.floor.work(Side::Challenger, Lengths::of(&self.task, output), 0).ms()
    }
}
