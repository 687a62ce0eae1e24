//! Which parties one replica hears, and which it misses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::{GameParams, LogTime};

/// The first eight bytes of a bonded party's key.
pub type PartyId = u64;

/// The one id under which a report lists all guests.
pub const GUESTS: PartyId = 0;
/// The most connections of bonded parties for which one replica's port has slots.
pub const MOST_LINES: usize = 8192;
/// The least that [`missed_ms`] can be.
pub const MISSED_MS: u64 = 3000;
/// A silence is dated by a replica that may be two ticks behind, and one more may go out before the leader hears of
/// it. Two are then in flight, which no pause can stop.
const TICKS_TO_PAUSE: u64 = 5;
/// An older report shows nobody to be present.
const FRESH: Duration = Duration::from_secs(1);

/// For how much log time a party that has fallen silent counts as absent. However long the ticks are, it is still
/// missed when the clock has come to rest. A lost replica is noticed only once its report is stale.
pub fn missed_ms(params: &GameParams) -> u64 {
    let ticks_ms = params.max_tick_ms.saturating_mul(TICKS_TO_PAUSE);
    MISSED_MS.max(ticks_ms.saturating_add(2 * FRESH.as_millis() as u64))
}

#[derive(Clone, Debug, Default)]
pub struct PresenceReport {
    /// In ascending order.
    pub present: Arc<[PartyId]>,
    pub absent: Arc<[PartyId]>,
    /// Those of the absent that have hung up since.
    pub gone: Arc<[PartyId]>,
    /// Those with a connection that has yet to echo its first padding.
    pub calling: Arc<[PartyId]>,
    /// When the last of the absent fell silent. A replica that lags does not know how long ago that is.
    pub missed_at: LogTime,
    /// Whether it was made lately. Otherwise it does not say who has left.
    pub is_fresh: bool,
}

impl PresenceReport {
    /// Those of the absent that have not gone.
    pub fn silent(&self) -> impl Iterator<Item = PartyId> {
        let gone = BTreeSet::from_iter(&*self.gone);
        self.absent.iter().copied().filter(move |party| !gone.contains(party))
    }

    /// What it still shows after `age`, in which so much log time may have passed that its absences
    /// `are_forgotten`.
    pub fn aged(&self, age: Duration, are_forgotten: bool) -> Self {
        let keep_if =
            |keeps, list: &Arc<[PartyId]>| if keeps { list.clone() } else { Arc::default() };
        Self {
            present: keep_if(age <= FRESH, &self.present),
            absent: keep_if(!are_forgotten, &self.absent),
            gone: keep_if(!are_forgotten, &self.gone),
            calling: keep_if(age <= FRESH, &self.calling),
            missed_at: self.missed_at,
            is_fresh: self.is_fresh && age <= FRESH,
        }
    }
}
