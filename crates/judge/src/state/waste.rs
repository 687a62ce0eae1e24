//! Who keeps sending acts that the rules refuse.
//!
//! A refusal is free, so if ticks waited for such a party it could slow log time for nothing. It is
//! still served in its turn. What an honest party repeats after a failover is far within the limit.
//!
//! Each lane has its own count. A cheater can have a watcher's challenges refused for as long as it
//! likes, by filing more wrong answers than the watcher has stake for. That must not touch its moves.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use tollgate_protocol::{Lane, LogTime, PartyKey, Refusal, Status};

use super::Effects;

/// Each refused act is held against its sender for a millisecond, and each accepted one takes a
/// millisecond off. This much is overlooked: sixteen times what a docket has in flight.
const OVERLOOKED_MS: u64 = 16_384;
/// More for a batch that does nothing, whose signature costs as much as many acts.
const IDLE_BATCH_MS: u64 = 32;

/// When each bonded party's refusals in a lane will have been forgotten, if that is yet to come.
#[derive(Default)]
pub struct Waste(RwLock<BTreeMap<(PartyKey, Lane), LogTime>>);

impl Waste {
    pub fn is_wasteful(&self, party: PartyKey, lane: Lane, now: LogTime) -> bool {
        self.0.read().get(&(party, lane)).is_some_and(|until| until.since(now) > OVERLOOKED_MS)
    }

    pub(super) fn note(&self, party: PartyKey, lane: Lane, effects: &Effects, now: LogTime) {
        let accepted = effects.iter().flatten().count() as u64;
        // Others can bring a verdict about, to make a party's moves come too late.
        let is_own_fault = |it: &&Refusal| !matches!(it, Refusal::Settled(Status::Overturned(_)));
        let refused =
            effects.iter().filter_map(|it| it.as_ref().err()).filter(is_own_fault).count();
        let held_ms = self.0.read().get(&(party, lane)).map(|until| until.since(now));
        if refused > 0 || held_ms.is_some() {
            let added_ms =
                refused as u64 + if accepted == 0 && refused > 0 { IDLE_BATCH_MS } else { 0 };
            match (held_ms.unwrap_or(0) + added_ms).saturating_sub(accepted) {
                0 => self.0.write().remove(&(party, lane)),
                held_ms => {
                    self.0.write().insert((party, lane), now.after(held_ms.min(2 * OVERLOOKED_MS)))
                }
            };
        }
    }
}
