//! One stream of submissions, and the credit that bounds it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::channel::mpsc;
use futures::stream::{self, BoxStream, Fuse};
use futures::{Stream, StreamExt};
use tokio::task::coop;
use tokio::time::Instant;
use tollgate_protocol::{TrafficClass, Transaction};
use tollgate_wire::{Ack, MAX_CREDIT, Response, Submission};

use super::credit::Credit;
use super::origin::Origin;
use super::precheck::Received;
use super::request::{Answer, Kept, Reply, Withdrawal, is_stale};
use super::stages::{Admission, Submitted};

/// Its batches go on whether or not it is polled. Otherwise a party that stopped reading
/// acknowledgements would hold the clock for ever.
pub(crate) struct Session {
    admission: Arc<Admission>,
    origin: Arc<Origin>,
    submissions: Fuse<BoxStream<'static, Submission>>,
    credits: [Credit; TrafficClass::ALL.len()],
    /// A batch that was sent without credit. Nothing more is read until there is some.
    overdrawn: Option<Job>,
    /// What has been read in this poll, and goes to admission together.
    started: Vec<Submitted>,
    /// In the order of their serials. They leave their queues when the session ends.
    unanswered: VecDeque<Unanswered>,
    serials: u64,
    mailbox: mpsc::UnboundedSender<Answer>,
    answers: mpsc::UnboundedReceiver<Answer>,
    held_bytes: Arc<AtomicUsize>,
    kept: Option<Kept>,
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

struct Unanswered {
    serial: u64,
    charge: Charge,
    started_at: Instant,
    _withdrawal: Withdrawal,
}

impl Session {
    pub fn new(
        admission: Arc<Admission>,
        origin: Arc<Origin>,
        submissions: BoxStream<'static, Submission>,
    ) -> Self {
        let (mailbox, answers) = mpsc::unbounded();
        Self {
            admission,
            origin,
            submissions: submissions.fuse(),
            credits: Default::default(),
            overdrawn: None,
            started: vec![],
            unanswered: VecDeque::new(),
            serials: 0,
            mailbox,
            answers,
            held_bytes: Arc::default(),
            kept: None,
        }
    }

    /// Has each batch keep `kept` until it has been answered or dropped, even if the session has ended by then.
    pub fn kept_by_batches(self, kept: Kept) -> Self {
        Self { kept: Some(kept), ..self }
    }

    /// Returns a gauge of the memory that unanswered batches hold. It changes only while the
    /// session is polled.
    pub fn held_bytes(&self) -> impl Fn() -> usize + use<> {
        let held_bytes = self.held_bytes.clone();
        move || held_bytes.load(Ordering::Relaxed)
    }

    /// One acknowledgement for each submission, in any order.
    pub fn acks(mut self) -> impl Stream<Item = Ack> {
        stream::poll_fn(move |context| {
            let ack = self.poll_ack(context);
            if !self.started.is_empty() {
                self.admission.submit(std::mem::take(&mut self.started));
            }
            ack
        })
    }

    fn poll_ack(&mut self, context: &mut Context) -> Poll<Option<Ack>> {
        loop {
            // Refusals wait for nothing, so one poll could otherwise make thousands.
            let budget = ready!(coop::poll_proceed(context));
            let credits = &self.credits;
            if let Some(job) =
                self.overdrawn.take_if(|it| credits[it.charge.class as usize].is_left())
            {
                self.start(job);
            }
            if let Poll::Ready(Some(answer)) = self.answers.poll_next_unpin(context) {
                budget.made_progress();
                return Poll::Ready(self.finish(answer));
            }
            if self.overdrawn.is_some() {
                return Poll::Pending;
            }
            let Some(submission) = ready!(self.submissions.poll_next_unpin(context)) else {
                return if self.unanswered.is_empty() { Poll::Ready(None) } else { Poll::Pending };
            };
            budget.made_progress();
            let id = submission.id;
            match self.read(submission) {
                Ok(job) => self.overdrawn = Some(job),
                Err(response) => {
                    return Poll::Ready(Some(Ack { id, credit: None, response, entry: None }));
                }
            }
        }
    }

    fn read(&self, submission: Submission) -> Result<Job, Response> {
        let Submission { id, term, batch, payloads, rules_version } = submission;
        self.admission.machine.meters.batches.add(1);
        let term = term.unwrap_or_else(|| self.admission.term());
        if is_stale(term, self.admission.term()) {
            return Err(self.admission.elsewhere());
        }
        let (length, payloads_cost) = (batch.len() + payloads.0.len(), payloads.cost());
        let batch = Received::decode(&batch, payloads, rules_version).map_err(Response::Refused)?;
        let body = &batch.signed.body;
        // The batch's records in each stage, its transactions and payloads both as received and as
        // stored, and an index and an outcome for each.
        let each = |transaction: &Transaction| 112 * transaction.checks() + list_bytes(transaction);
        let bytes = 2048 + 2 * length + body.transactions.iter().map(each).sum::<usize>();
        self.held_bytes.fetch_add(bytes, Ordering::Relaxed);
        let charge = Charge { id, class: body.lane(), cost: body.cost() + payloads_cost, bytes };
        Ok(Job { batch, term, charge })
    }

    fn start(&mut self, Job { batch, term, charge }: Job) {
        self.credits[charge.class as usize].handle_batch(charge.cost);
        self.serials += 1;
        let serial = self.serials;
        let _withdrawal = Withdrawal::default();
        self.started.push(Submitted {
            batch,
            cost: charge.cost,
            term,
            origin: self.origin.clone(),
            reply: Reply::new(self.mailbox.clone(), serial, self.kept.clone()),
            whereabouts: _withdrawal.whereabouts(),
        });
        let started_at = Instant::now();
        self.unanswered.push_back(Unanswered { serial, charge, started_at, _withdrawal });
    }

    fn finish(&mut self, Answer { serial, response }: Answer) -> Option<Ack> {
        let place = self.unanswered.binary_search_by_key(&serial, |it| it.serial).ok()?;
        let Unanswered { charge, started_at, .. } = self.unanswered.remove(place)?;
        let response = response.filter(|_| self.admission.is_running());
        let (response, logged) = response.unwrap_or_else(|| (self.admission.elsewhere(), None));
        let took = started_at.elapsed();
        let waited = took.saturating_sub(logged.map_or(Duration::ZERO, |it| it.trip));
        self.admission.latencies.observe(charge.class, waited, took);
        // A redirect is quick, but is no sign of spare capacity. If it counted as one, every
        // session would have full credit after an election.
        let waited =
            if matches!(response, Response::Elsewhere { .. }) { Duration::MAX } else { waited };
        let credit = &mut self.credits[charge.class as usize];
        credit.handle_answer(charge.cost, waited, logged.map_or(MAX_CREDIT, |it| it.room));
        self.held_bytes.fetch_sub(charge.bytes, Ordering::Relaxed);
        let entry = logged.map(|it| it.entry);
        Some(Ack { id: charge.id, credit: Some(credit.granted()), response, entry })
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
