//! Keeps a new campaign from throwing away the log that a [candidate is sending](super::network) to its voters.
//!
//! Every campaign begins with a pre-vote. A voter that is being sent the log refuses those, however long its disk
//! takes. So only three replicas that are being sent nothing can begin another campaign. While a transfer gains,
//! its candidate helps them only if they can elect it without a snapshot.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_wire::REPLICAS;

use crate::ReplicaId;

/// A transfer that has gained nothing for this long may be hung, unless its voter is known to be slow.
const STALL: Duration = Duration::from_secs(20);
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
/// Time for several of a rival's pre-votes.
const STAND_BACK: Duration = Duration::from_secs(2);

/// This replica's part in such transfers, as a voter and as a candidate.
#[derive(Clone, Default)]
pub struct CatchUps {
    /// Each ballot that this replica holds back has a clone.
    held_ballots: Arc<Mutex<Arc<()>>>,
    voters: Arc<Mutex<[Voter; REPLICAS]>>,
}

#[derive(Default)]
struct Voter {
    /// When its transfer last gained, for as long as one is under way.
    gained_at: Weak<Mutex<Instant>>,
    /// The longest that a transfer has gone without a gain before it was cut short, since the voter last caught up.
    ///
    /// An install shows no gain, so a slow one looks hung. The next gets twice as long, and so one finishes in the end.
    stalled_for: Duration,
    /// How many campaigns in a row have given it up.
    defeats: u32,
    given_up_at: Option<Instant>,
}

/// This replica is sending a voter its log, until this is dropped.
pub struct Transfer {
    catch_ups: CatchUps,
    voter: ReplicaId,
    gained_at: Arc<Mutex<Instant>>,
}

impl Transfer {
    /// The voter has caught up.
    pub fn finish(self) {
        let (catch_ups, voter) = (self.catch_ups.clone(), self.voter);
        drop(self);
        catch_ups.voters.lock()[voter as usize] = Voter::default();
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        let voter = &mut self.catch_ups.voters.lock()[self.voter as usize];
        voter.stalled_for = voter.stalled_for.max(self.gained_at.lock().elapsed());
    }
}

impl CatchUps {
    /// This replica is being sent a candidate's log until the result is dropped.
    pub fn hold_ballot(&self) -> impl Sized + use<> {
        self.held_ballots.lock().clone()
    }

    pub fn is_receiving(&self) -> bool {
        Arc::strong_count(&self.held_ballots.lock()) > 1
    }

    pub fn begin(&self, voter: ReplicaId) -> Transfer {
        let gained_at = Arc::new(Mutex::new(Instant::now()));
        self.voters.lock()[voter as usize].gained_at = Arc::downgrade(&gained_at);
        Transfer { catch_ups: self.clone(), voter, gained_at }
    }

    pub fn handle_gain(&self, voter: ReplicaId) {
        if let Some(gained_at) = self.voters.lock()[voter as usize].gained_at.upgrade() {
            *gained_at.lock() = Instant::now();
        }
    }

    /// Whether any voter has lately taken a part of this replica's log, and needs more.
    pub fn is_gaining(&self) -> bool {
        self.voters.lock().iter().any(|voter| {
            let limit = STALL.max(2 * voter.stalled_for);
            voter.gained_at.upgrade().is_some_and(|at| at.lock().elapsed() < limit)
        })
    }

    /// How long a transfer to `voter` may go on failing before it is given up.
    ///
    /// Another candidate may reach a voter that this one cannot, so it must be let go. But those that are let go can
    /// end the transfers to the others, so this doubles each time.
    pub fn patience(&self, voter: ReplicaId) -> Duration {
        LEAST_PATIENCE * 2u32.saturating_pow(self.voters.lock()[voter as usize].defeats)
    }

    pub fn give_up(&self, voter: ReplicaId) {
        let voter = &mut self.voters.lock()[voter as usize];
        voter.defeats += 1;
        voter.given_up_at = Some(Instant::now());
    }

    /// Whether this replica has just given up a voter, and leaves the next campaign to another.
    pub fn is_standing_back(&self) -> bool {
        self.voters
            .lock()
            .iter()
            .filter_map(|it| it.given_up_at)
            .any(|at| at.elapsed() < STAND_BACK)
    }
}
