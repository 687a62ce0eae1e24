//! One stream of submissions: the memory that it may hold, and its share of the signatures.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use futures::{Stream, StreamExt};
use tokio::sync::Semaphore;
use tollgate_protocol::{Batch, Lane, PartyKey};
use tollgate_wire::{Ack, Response, Submission};

use crate::Replica;

/// The work that a session may have waiting for signature checks, as [`turn_for`] counts it.
const TURNS: u32 = 64;
/// The memory that a session's unanswered batches may hold, whatever the others do: room for the
/// guaranteed ones of both timed lanes.
const SESSION_BYTES: usize = 512 << 10;
/// How much more all sessions may hold between them.
pub(super) const SHARED_BYTES: usize = 128 << 20;

/// The most memory that a batch of `bytes` holds until it is answered: its task, its acts as they came
/// and as they go to the log, and for each of them a place and an outcome.
fn held_for(bytes: usize) -> usize {
    const SMALLEST_ACT_BYTES: usize = 9;
    let bytes = bytes.min(Batch::MAX_SIGNED_BYTES);
    let acts = (bytes / SMALLEST_ACT_BYTES).min(Batch::ROOM / Batch::room_for(0));
    2048 + 2 * bytes + 112 * acts
}

/// Every claim has a signature of its own, so a full batch of them is a hundred times the work of
/// a lone one. Counted alike, sessions with full batches would starve those with lone claims.
fn turn_for(lane: Lane, bytes: usize) -> u32 {
    match lane {
        Lane::Claims => (bytes.div_ceil(1024) as u32).min(TURNS / 2),
        Lane::Moves | Lane::Challenges | Lane::Other => TURNS / 8,
    }
}

pub(crate) struct Session {
    room: Arc<Semaphore>,
    turns: Arc<Semaphore>,
    bonded: OnceLock<PartyKey>,
    is_suspect: [AtomicBool; Lane::ALL.len()],
}

impl Default for Session {
    fn default() -> Self {
        Self {
            room: Arc::new(Semaphore::new(SESSION_BYTES)),
            turns: Arc::new(Semaphore::new(TURNS as usize)),
            bonded: OnceLock::new(),
            is_suspect: Default::default(),
        }
    }
}

impl Session {
    /// The memory that it holds of its own. The shared room has a bound of its own.
    pub fn held_bytes(&self) -> usize {
        SESSION_BYTES - self.room.available_permits()
    }

    /// The first bonded party to have signed one of its batches.
    pub fn bonded(&self) -> Option<PartyKey> {
        self.bonded.get().copied()
    }

    pub(super) fn note_bonded(&self, party: PartyKey) {
        self.bonded.get_or_init(|| party);
    }

    /// Whether its last batch in `lane` proved unfit to hold the clock. Ticks then wait for the next
    /// there only once that has been checked, or forgeries could slow them.
    pub(super) fn is_suspect(&self, lane: Lane) -> bool {
        self.is_suspect[lane as usize].load(Ordering::Relaxed)
    }

    pub(super) fn note_fitness(&self, lane: Lane, is_fit: bool) {
        self.is_suspect[lane as usize].store(!is_fit, Ordering::Relaxed);
    }

    /// One acknowledgement for each submission, in any order.
    pub fn serve<S: Stream<Item = Submission>>(
        self: Arc<Self>,
        replica: Replica,
        submissions: S,
    ) -> impl Stream<Item = Ack> + use<S> {
        submissions
            .then(move |submission| self.clone().start(replica.clone(), submission))
            .buffer_unordered(usize::MAX)
    }

    /// Waits for room, and sets `submission` going.
    ///
    /// It goes on in a task of its own. Were it driven by the stream of acknowledgements, a party
    /// that stopped reading those would hold a ticket, and so the clock, for ever.
    async fn start(
        self: Arc<Self>,
        replica: Replica,
        Submission { id, batch }: Submission,
    ) -> impl Future<Output = Ack> {
        let (length, bytes) = (batch.len(), held_for(batch.len()) as u32);
        let place = tokio::select! {
            biased;
            place = self.room.clone().acquire_many_owned(bytes) => place,
            place = replica.intake.shared_room.clone().acquire_many_owned(bytes) => place,
        };
        replica.machine.meters.batches.add(1);
        // The braces drop the bytes here, before the wait for a turn.
        let batch = Batch::decode(&{ batch });
        let lane = batch.as_ref().map_or(Lane::Other, |batch| batch.body.lane());
        let turn = self.turns.clone().acquire_many_owned(turn_for(lane, length)).await;
        let turn = turn.expect("it is never closed");
        let answering = tokio::spawn(async move {
            match batch {
                Ok(batch) => replica.answer(batch, lane, turn, &self).await,
                Err(refusal) => Response::Refused(refusal),
            }
        });
        async move {
            let response = answering.await.unwrap_or(Response::Elsewhere { leader: None });
            drop(place);
            Ack { id, response }
        }
    }
}
