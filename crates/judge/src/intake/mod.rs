//! The way of a batch, from a party's stream to its acknowledgement.
//!
//! ```text
//! session -> screen -> (forward, on a follower) -> admission -> sequencer -> log -> rules
//! ```
//!
//! Until its signature has been checked a batch could be anyone's, so up to there fairness is by
//! session, and a session that sends too much is simply not read. From there on it is by identity,
//! and a party that sends too much is refused.

mod admission;
mod forward;
mod pipeline;
mod screen;
mod sequencer;
mod session;
mod twins;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_protocol::{Batch, Done, Lane, Outcome, Refusal, Signed};
use tollgate_wire::Response;

use self::admission::Sharer;
pub(crate) use self::forward::Forwarder;
use self::screen::Screened;
pub(crate) use self::sequencer::Sequencer;
use self::session::SHARED_BYTES;
pub(crate) use self::session::Session;
use self::twins::Twins;
use crate::Replica;
use crate::host::Pool;
use crate::state::Effects;

/// So few are signed sooner than another thread is woken to do it.
const RECEIPTS_IN_PLACE: usize = 2;

/// Acts that have passed every check that needs no state, ready to be copied into an entry.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checked {
    sharer: Sharer,
    lane: Lane,
    /// Whether ticks wait for it: it is timed, and its signer is bonded and not wasteful.
    holds_clock: bool,
    acts: usize,
    command: Vec<u8>,
}

impl Checked {
    /// What it costs to apply, in units of roughly 5 ns. Bytes alone would let picks, which are
    /// tiny, take ten times the share of dissections.
    fn weight(&self) -> usize {
        self.command.len() + 100 * self.acts
    }
}

/// What became of a checked batch.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Fate {
    Applied(Effects),
    Busy {
        retry_after_ms: u32,
    },
    /// The leader changed, or could not be reached. The batch may yet be applied.
    Unknown,
}

pub(crate) struct Intake {
    forwarder: Forwarder,
    twins: Twins,
    shared_room: Arc<Semaphore>,
}

impl Intake {
    pub fn new(forwarder: Forwarder) -> Self {
        Self {
            forwarder,
            twins: Twins::default(),
            shared_room: Arc::new(Semaphore::new(SHARED_BYTES)),
        }
    }
}

impl Replica {
    /// `turn` is the session's leave to have a signature checked.
    async fn answer(
        &self,
        batch: Signed<Batch>,
        lane: Lane,
        turn: OwnedSemaphorePermit,
        session: &Session,
    ) -> Response {
        let outcomes = self.outcomes(batch, lane, turn, session).await;
        match outcomes.filter(|_| self.halt.check().is_ok()) {
            Some(Ok(outcomes)) => Response::Outcomes(outcomes),
            Some(Err(refusal)) => Response::Refused(refusal),
            None => Response::Elsewhere { leader: self.leader() },
        }
    }

    /// Nothing, if this replica cannot tell.
    async fn outcomes(
        &self,
        batch: Signed<Batch>,
        lane: Lane,
        turn: OwnedSemaphorePermit,
        session: &Session,
    ) -> Option<Result<Vec<Outcome>, Refusal>> {
        let leading = self.leader()? == self.id;
        let is_trusted = lane.is_timed() && !session.is_suspect(lane);
        let ticket = (leading && is_trusted).then(|| self.sequencer.ticket());
        let screened = self.screen(batch, lane, turn).await.ok()?;
        if lane.is_timed()
            && let Some(is_fit) = screened.as_ref().map_or(Some(false), Screened::is_fit)
        {
            session.note_fitness(lane, is_fit);
        }
        let Screened { refusals, rest, proving: _proving } = match screened {
            Ok(screened) => screened,
            Err(refusal) => return Some(Err(refusal)),
        };
        if let Some(party) = rest.as_ref().and_then(|rest| rest.sharer) {
            session.note_bonded(party);
        }
        let fate = match rest {
            Some(rest) if leading => self.sequencer.admit(rest, ticket).await,
            Some(rest) => self.intake.forwarder.forward(rest).await,
            None => Fate::Applied(vec![]),
        };
        match fate {
            Fate::Applied(effects) => Some(Ok(refusals.among(self.seal(effects).await?))),
            Fate::Busy { retry_after_ms } => Some(Err(Refusal::Busy { retry_after_ms })),
            Fate::Unknown => None,
        }
    }

    /// Signs the receipts.
    async fn seal(&self, effects: Effects) -> Option<Vec<Outcome>> {
        let receipts = effects.iter().filter(|it| matches!(it, Ok(Done::Claimed(_)))).count();
        let replica = self.clone();
        let seal = move || {
            let seal = |done: Done| done.seal(replica.machine.genesis.cluster, &replica.judge);
            effects.into_iter().map(|effect| effect.map(seal)).collect()
        };
        if receipts > RECEIPTS_IN_PLACE {
            self.host.cpu.run(Pool::Signatures, seal).await.ok()
        } else {
            Some(seal())
        }
    }
}
