//! The way of a batch, from a party's stream to its acknowledgement.
//!
//! ```text
//! session -> screen -> (forward, on a follower) -> sequencer -> log -> rules
//! ```
//!
//! Under overload the queue is at the sender, and no batch is refused for want of room. Everything
//! is counted in a batch's [cost](Batch::cost), and charged to the [owner](origin) of its connection:
//!
//! - [`credit`] says how much a session may have unanswered, and so keeps the queues here short;
//! - the fair [`queue`] before each stage says whose batch goes next;
//! - the [`guarantee`] says for which batches log time waits.
//!
//! A sender that learns of a new term sends its acts again. So a batch is fenced by the term in which
//! it was sent, and is dropped wherever a later term finds it.

mod credit;
mod forward;
mod guarantee;
mod metrics;
mod origin;
mod pipeline;
mod queue;
mod screen;
mod sequencer;
mod session;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;
use tollgate_protocol::{Batch, Done, Outcome, Refusal, Signed};
use tollgate_wire::Response;

pub(crate) use self::forward::Forwarder;
use self::guarantee::Hold;
use self::metrics::Latencies;
pub(crate) use self::origin::Origin;
use self::pipeline::BATCH_WEIGHT;
use self::queue::{FairQueue, Flow};
use self::screen::Screened;
pub(crate) use self::sequencer::Sequencer;
pub(crate) use self::session::Session;
use crate::Replica;
use crate::host::{Job, Pool};
use crate::state::Effects;

/// So few are signed sooner than another thread is woken to do it.
const RECEIPTS_IN_PLACE: u64 = 2;

/// Acts that have passed every check that needs no state, ready to be copied into an entry.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checked {
    flow: Flow,
    /// That of the batch as it was sent.
    cost: u64,
    acts: usize,
    command: Vec<u8>,
}

impl Checked {
    /// What is left of its cost once its signatures are checked, in units of roughly 5 ns.
    fn weight(&self) -> u64 {
        BATCH_WEIGHT + (self.command.len() + 100 * self.acts) as u64
    }
}

/// What the rules made of a checked batch.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Applied {
    effects: Effects,
    /// From being proposed until it was committed. All its other waits were for a processor.
    trip_us: u64,
}

/// None if the leader changed or could not be reached. The batch may yet be applied.
pub(crate) type Fate = Option<Applied>;

pub(crate) struct Intake {
    forwarder: Forwarder,
    signatures: FairQueue<Job>,
    latencies: Latencies,
    origins: AtomicU64,
}

impl Intake {
    pub fn new(forwarder: Forwarder) -> Self {
        Self {
            forwarder,
            signatures: FairQueue::default(),
            latencies: Latencies::default(),
            origins: AtomicU64::new(0),
        }
    }

    /// For a new connection.
    pub fn origin(&self) -> Arc<Origin> {
        Arc::new(Origin::new(self.origins.fetch_add(1, Ordering::Relaxed)))
    }
}

impl Replica {
    /// The response to a batch that was sent in `term`, and how long its replication took.
    async fn answer(
        &self,
        batch: Signed<Batch>,
        cost: u64,
        term: u64,
        origin: &Origin,
    ) -> (Response, Duration) {
        match self.outcomes(batch, cost, term, origin).await.filter(|_| self.halt.check().is_ok()) {
            Some(Ok((outcomes, trip))) => (Response::Outcomes(outcomes), trip),
            Some(Err(refusal)) => (Response::Refused(refusal), Duration::ZERO),
            None => (self.elsewhere(), Duration::ZERO),
        }
    }

    /// Nothing, if this replica cannot tell.
    async fn outcomes(
        &self,
        batch: Signed<Batch>,
        cost: u64,
        term: u64,
        origin: &Origin,
    ) -> Option<Result<(Vec<Outcome>, Duration), Refusal>> {
        let leading = self.leader()? == self.id;
        let (signer, lane) = (batch.signer, batch.body.lane());
        let hold =
            |flow, cost| (leading && lane.is_timed()).then(|| self.sequencer.hold(flow, cost))?;
        let introduction = match origin.introduction() {
            Some(flow) => {
                let hold = hold(flow, Batch::SIGNATURE_COST);
                self.introduce(origin, flow, batch.clone()).await?;
                hold
            }
            None => None,
        };
        // Held from now, so that the wait for a signature check is not log time.
        let flow = origin.flow(lane, &self.machine);
        let hold = hold(flow, cost);
        drop(introduction);

        let Screened { refusals, rest } = match self.screen(batch, flow, cost, term).await? {
            Ok(screened) => screened,
            Err(refusal) => return Some(Err(refusal)),
        };
        let Applied { effects, trip_us } = match rest {
            Some(mut rest) => {
                if origin.owner().is_none() && self.machine.is_bonded(signer).await.ok()? {
                    origin.identify(signer);
                }
                // Another batch may have shown whose the connection is while this one waited.
                rest.flow = origin.flow(lane, &self.machine);
                self.commit_batch(rest, term, hold).await?
            }
            None => Applied::default(),
        };
        let outcomes = refusals.among(self.seal(flow, effects).await?);
        Some(Ok((outcomes, Duration::from_micros(trip_us))))
    }

    /// Checks the first batch's signature alone, which is cheap whatever the batch holds.
    async fn introduce(&self, origin: &Origin, flow: Flow, batch: Signed<Batch>) -> Option<()> {
        let (signer, cluster) = (batch.signer, self.machine.genesis.cluster);
        let verified =
            self.sign_or_verify(flow, Batch::SIGNATURE_COST, move || batch.verify(cluster));
        if verified.await?.is_ok() && self.machine.is_bonded(signer).await.ok()? {
            origin.identify(signer);
        }
        Some(())
    }

    async fn commit_batch(&self, batch: Checked, term: u64, hold: Option<Hold>) -> Fate {
        match self.leader().filter(|_| !self.is_stale(term))? == self.id {
            true => self.sequencer.admit(batch, hold).await,
            false => self.intake.forwarder.forward(batch).await,
        }
    }

    /// Signs the receipts.
    async fn seal(&self, flow: Flow, effects: Effects) -> Option<Vec<Outcome>> {
        let receipts =
            effects.iter().filter(|it| matches!(it, Ok(Done::Claimed(_)))).count() as u64;
        let replica = self.clone();
        let seal = move || {
            let seal = |done: Done| done.seal(replica.machine.genesis.cluster, &replica.judge);
            effects.into_iter().map(|effect| effect.map(seal)).collect()
        };
        if receipts > RECEIPTS_IN_PLACE {
            // Making a signature takes about half as long as checking one.
            self.sign_or_verify(flow, receipts * Batch::SIGNATURE_COST / 2, seal).await
        } else {
            Some(seal())
        }
    }

    /// Runs `work` on a signature thread, in its turn. None if the replica is stopping.
    async fn sign_or_verify<T: Send + 'static>(
        &self,
        flow: Flow,
        cost: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        let queue = self.intake.signatures.clone();
        let _place = queue.push(flow, cost, Box::new(move || drop(done.send(work()))));
        // The pool serves in order of arrival. So it is given one turn for each job, and a thread
        // that takes a turn runs whichever job is next by then.
        self.host.cpu.spawn(
            Pool::Signatures,
            Box::new(move || queue.pop().into_iter().for_each(|job| job())),
        );
        result.await.ok()
    }

    fn term(&self) -> u64 {
        self.leadership.borrow().term
    }

    /// Whether a batch that was sent in `term` has been given up on by its sender, or soon will be.
    fn is_stale(&self, term: u64) -> bool {
        term < self.term()
    }

    fn elsewhere(&self) -> Response {
        Response::Elsewhere { leader: self.leader() }
    }
}
