//! One stream of submissions, and the credit that bounds it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::stream::{self, BoxStream, Fuse};
use futures::{Stream, StreamExt};
use tokio::task::{JoinSet, coop};
use tokio::time::Instant;
use tollgate_protocol::{TrafficClass, Transaction};
use tollgate_wire::{Ack, MAX_CREDIT, Response, Submission};

use super::checked::Logged;
use super::credit::Credit;
use super::origin::Origin;
use super::precheck::Received;
use super::stages::Admission;

pub(crate) struct Session {
    admission: Arc<Admission>,
    origin: Arc<Origin>,
    submissions: Fuse<BoxStream<'static, Submission>>,
    credits: [Credit; TrafficClass::ALL.len()],
    /// A batch that was sent without credit. Nothing more is read until there is some.
    overdrawn: Option<Job>,
    /// Each batch is a task. Were it driven by the stream of acknowledgements, a party that stopped
    /// reading those would hold the clock for ever. The tasks end with the session, and their
    /// batches leave the queues, so hanging up is no way to leave work behind.
    jobs: JoinSet<(Charge, Response, Option<Logged>, Duration)>,
    held_bytes: Arc<AtomicUsize>,
}

struct Job {
    batch: Received,
    term: u64,
    charge: Charge,
}

/// What a batch takes from its session until it is answered.
#[derive(Clone, Copy)]
struct Charge {
    id: u64,
    class: TrafficClass,
    cost: u64,
    bytes: usize,
}

impl Session {
    pub fn new(
        admission: Arc<Admission>,
        origin: Arc<Origin>,
        submissions: BoxStream<'static, Submission>,
    ) -> Self {
        Self {
            admission,
            origin,
            submissions: submissions.fuse(),
            credits: Default::default(),
            overdrawn: None,
            jobs: JoinSet::new(),
            held_bytes: Arc::default(),
        }
    }

    /// Returns a gauge of the memory that unanswered batches hold. It changes only while the
    /// session is polled.
    pub fn held_bytes(&self) -> impl Fn() -> usize + use<> {
        let held_bytes = self.held_bytes.clone();
        move || held_bytes.load(Ordering::Relaxed)
    }

    /// One acknowledgement for each submission, in any order.
    pub fn acks(self) -> impl Stream<Item = Ack> {
        stream::unfold(self, |mut session| async { Some((session.next_ack().await?, session)) })
    }

    async fn next_ack(&mut self) -> Option<Ack> {
        loop {
            // Refusals wait for nothing, so one poll could otherwise make thousands.
            coop::consume_budget().await;
            let credits = &self.credits;
            if let Some(job) =
                self.overdrawn.take_if(|it| credits[it.charge.class as usize].is_left())
            {
                self.start(job);
            }
            tokio::select! {
                biased;
                Some(ended) = self.jobs.join_next() => {
                    let (charge, response, logged, waited) = ended.ok()?;
                    return Some(self.finish(charge, response, logged, waited));
                }
                Some(submission) = self.submissions.next(), if self.overdrawn.is_none() => {
                    let id = submission.id;
                    match self.read(submission) {
                        Ok(job) => self.overdrawn = Some(job),
                        Err(response) => return Some(Ack { id, credit: None, response, entry: None }),
                    }
                }
                else => return None,
            }
        }
    }

    fn read(&self, submission: Submission) -> Result<Job, Response> {
        let Submission { id, term, batch, payloads, rules_version } = submission;
        self.admission.machine.meters.batches.add(1);
        let term = term.unwrap_or_else(|| self.admission.term());
        if self.admission.is_stale(term) {
            return Err(self.admission.elsewhere());
        }
        let (length, payloads_cost) = (batch.len() + payloads.0.len(), payloads.cost());
        let batch = Received::decode(&batch, payloads, rules_version).map_err(Response::Refused)?;
        let body = &batch.signed.body;
        // The batch's task, its transactions and payloads both as received and as stored, and an
        // index and an outcome for each.
        let each = |transaction: &Transaction| 112 * transaction.checks() + list_bytes(transaction);
        let bytes = 2048 + 2 * length + body.transactions.iter().map(each).sum::<usize>();
        self.held_bytes.fetch_add(bytes, Ordering::Relaxed);
        let charge = Charge { id, class: body.lane(), cost: body.cost() + payloads_cost, bytes };
        Ok(Job { batch, term, charge })
    }

    fn start(&mut self, Job { batch, term, charge }: Job) {
        self.credits[charge.class as usize].handle_batch(charge.cost);
        let (admission, origin, read_at) =
            (self.admission.clone(), self.origin.clone(), Instant::now());
        self.jobs.spawn(async move {
            let (response, logged) = admission.answer(batch, charge.cost, term, &origin).await;
            let took = read_at.elapsed();
            let waited = took.saturating_sub(logged.map_or(Duration::ZERO, |it| it.trip));
            admission.latencies.observe(charge.class, waited, took);
            (charge, response, logged, waited)
        });
    }

    fn finish(
        &mut self,
        charge: Charge,
        response: Response,
        logged: Option<Logged>,
        waited: Duration,
    ) -> Ack {
        // A redirect is quick, but is no sign of spare capacity. If it counted as one, every
        // session would have full credit after an election.
        let waited =
            if matches!(response, Response::Elsewhere { .. }) { Duration::MAX } else { waited };
        let credit = &mut self.credits[charge.class as usize];
        credit.handle_answer(charge.cost, waited, logged.map_or(MAX_CREDIT, |it| it.room));
        self.held_bytes.fetch_sub(charge.bytes, Ordering::Relaxed);
        Ack {
            id: charge.id,
            credit: Some(credit.granted()),
            response,
            entry: logged.map(|it| it.entry),
        }
    }
}

/// The memory of those lists in `transaction` whose items are larger in memory than on the wire.
fn list_bytes(transaction: &Transaction) -> usize {
    fn held<T>(list: &Vec<T>) -> usize {
        list.capacity() * size_of::<T>()
    }
    match transaction {
        Transaction::Register(manifest) => held(&manifest.graph.stages),
        _ => 0,
    }
}
