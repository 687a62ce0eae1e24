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
mod screen;
mod sequencer;
mod twins;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{Stream, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_protocol::{Batch, Done, Lane, Outcome, PartyKey, Refusal, Signed};
use tollgate_wire::{Ack, Response, Submission};

use self::admission::{LANES, Sharer};
pub(crate) use self::forward::Forwarder;
use self::screen::Screened;
pub(crate) use self::sequencer::Sequencer;
use self::twins::Twins;
use crate::Replica;
use crate::host::Pool;
use crate::state::Effects;

/// The work that a session may have waiting for signature checks, as [`turn_for`] counts it.
const SESSION_TURNS: usize = 64;
/// The memory that a session's unanswered batches may hold, whatever the others do: room for the
/// guaranteed ones of both timed lanes.
const SESSION_BYTES: usize = 512 << 10;
/// How much more all sessions may hold between them.
const SHARED_BYTES: usize = 128 << 20;
/// So few are signed sooner than another thread is woken to do it.
const RECEIPTS_IN_PLACE: usize = 2;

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
        Lane::Claims => bytes.div_ceil(1024).min(SESSION_TURNS / 2) as u32,
        Lane::Moves | Lane::Challenges | Lane::Other => SESSION_TURNS as u32 / 8,
    }
}

/// Acts that have passed every check that needs no state, ready to be copied into an entry.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checked {
    sharer: Sharer,
    #[borsh(serialize_with = "write_lane", deserialize_with = "read_lane")]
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

fn write_lane(lane: &Lane, writer: &mut impl io::Write) -> io::Result<()> {
    (*lane as u8).serialize(writer)
}

fn read_lane(reader: &mut impl io::Read) -> io::Result<Lane> {
    LANES
        .get(usize::from(u8::deserialize_reader(reader)?))
        .copied()
        .ok_or(io::ErrorKind::InvalidData.into())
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

/// What the door wants to know of a session.
pub(crate) struct Sender {
    room: Arc<Semaphore>,
    bonded: OnceLock<PartyKey>,
    /// Whether its last batch in each lane proved unfit to hold the clock. Ticks then wait for the
    /// next there only once that has been checked, or forgeries could slow them.
    is_suspect: [AtomicBool; LANES.len()],
}

impl Default for Sender {
    fn default() -> Self {
        let room = Arc::new(Semaphore::new(SESSION_BYTES));
        Self { room, bonded: OnceLock::new(), is_suspect: Default::default() }
    }
}

impl Sender {
    /// The memory that it holds of its own. The shared room has a bound of its own.
    pub fn held_bytes(&self) -> usize {
        SESSION_BYTES - self.room.available_permits()
    }

    /// The first bonded party to have signed one of its batches.
    pub fn bonded(&self) -> Option<PartyKey> {
        self.bonded.get().copied()
    }
}

/// One stream of submissions.
#[derive(Clone)]
struct Session {
    replica: Replica,
    sender: Arc<Sender>,
    checks: Arc<Semaphore>,
}

impl Session {
    /// Waits for room, and sets `submission` going.
    ///
    /// It goes on in a task of its own. Were it driven by the stream of acknowledgements, a party
    /// that stopped reading those would hold a ticket, and so the clock, for ever.
    async fn start(self, submission: Submission) -> impl Future<Output = Ack> {
        let (Self { replica, sender, checks }, Submission { id, batch }) = (self, submission);
        let (length, bytes) = (batch.len(), held_for(batch.len()) as u32);
        let place = tokio::select! {
            biased;
            place = sender.room.clone().acquire_many_owned(bytes) => place,
            place = replica.intake.shared_room.clone().acquire_many_owned(bytes) => place,
        };
        let batch = Batch::decode(&{ batch });
        let lane = batch.as_ref().map_or(Lane::Other, |batch| batch.body.lane());
        let turn = checks.acquire_many_owned(turn_for(lane, length)).await;
        let turn = turn.expect("it is never closed");
        let answering = tokio::spawn(async move { replica.answer(batch, turn, &sender).await });
        async move {
            let response = answering.await.unwrap_or(Response::Elsewhere { leader: None });
            drop(place);
            Ack { id, response }
        }
    }
}

impl Replica {
    /// One acknowledgement for each submission, in any order.
    pub(crate) fn session<S: Stream<Item = Submission>>(
        &self,
        submissions: S,
        sender: Arc<Sender>,
    ) -> impl Stream<Item = Ack> + use<S> {
        let checks = Arc::new(Semaphore::new(SESSION_TURNS));
        let session = Session { replica: self.clone(), sender, checks };
        submissions
            .then(move |submission| session.clone().start(submission))
            .buffer_unordered(usize::MAX)
    }

    async fn answer(
        &self,
        batch: Result<Signed<Batch>, Refusal>,
        turn: OwnedSemaphorePermit,
        sender: &Sender,
    ) -> Response {
        self.machine.meters.batches.add(1);
        let outcomes = match batch {
            Ok(batch) => self.outcomes(batch, turn, sender).await,
            Err(refusal) => Some(Err(refusal)),
        };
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
        turn: OwnedSemaphorePermit,
        sender: &Sender,
    ) -> Option<Result<Vec<Outcome>, Refusal>> {
        let (leading, lane) = (self.leader()? == self.id, batch.body.lane());
        let is_suspect = &sender.is_suspect[lane as usize];
        let is_trusted = lane.is_timed() && !is_suspect.load(Ordering::Relaxed);
        let ticket = (leading && is_trusted).then(|| self.sequencer.ticket());
        let screened = self.screen(batch, lane, turn).await.ok()?;
        if lane.is_timed()
            && let Some(is_fit) = screened.as_ref().map_or(Some(false), Screened::is_fit)
        {
            is_suspect.store(!is_fit, Ordering::Relaxed);
        }
        let Screened { refusals, rest, proving: _proving } = match screened {
            Ok(screened) => screened,
            Err(refusal) => return Some(Err(refusal)),
        };
        if let Some(party) = rest.as_ref().and_then(|rest| rest.sharer) {
            sender.bonded.get_or_init(|| party);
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
