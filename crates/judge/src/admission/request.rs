//! A party's batch on its way through the stages: whom to answer, and what it has been charged.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::mpsc;
use parking_lot::Mutex;
use tokio::task::coop;

use tollgate_protocol::{Outcome, PartyKey};
use tollgate_wire::Response;

use super::guarantee::Hold;
use super::queue::Flow;
use super::quota::{Charge, Quotas, Sizes};
use crate::Position;
use crate::clock_driver::Wait;

type Cell = Mutex<Option<Box<dyn Send>>>;

/// Kept by whoever waits for a batch. Dropping it takes the batch out of the queue that it is in, so
/// hanging up is no way to leave work behind.
#[derive(Default)]
pub struct Withdrawal(Arc<Cell>);

/// Goes with a batch, and tells its [`Withdrawal`] where the batch waits.
#[derive(Clone)]
pub struct Whereabouts(Weak<Cell>);

impl Withdrawal {
    pub fn whereabouts(&self) -> Whereabouts {
        Whereabouts(Arc::downgrade(&self.0))
    }
}

impl Whereabouts {
    /// Has `enter` queue the batch, unless that has been withdrawn. Dropping the result must withdraw it.
    pub fn note<P: Send + 'static>(&self, enter: impl FnOnce() -> P) {
        let Some(cell) = self.0.upgrade() else { return };
        // Under the lock, since another thread may take the batch on to its next queue at once.
        let mut place = cell.lock();
        *place = Some(Box::new(enter()));
    }

    /// The output of `step` if it has no need to wait, as for nearly every batch. Otherwise the step
    /// becomes a task, whose output goes to `later`.
    pub fn at_once<T: Send + 'static>(
        &self,
        step: impl Future<Output = Option<T>> + Send + 'static,
        later: impl FnOnce(T) + Send + 'static,
    ) -> Option<T> {
        let mut step = Box::pin(step);
        if let Some(output) = coop::unconstrained(&mut step).now_or_never() {
            return output;
        }
        self.note(|| {
            let (task, handle) = step.map(|output| output.map_or((), later)).remote_handle();
            tokio::spawn(task);
            handle
        });
        None
    }
}

/// Where a batch is in the log, how long its replication took, and what is left of its payer's quota.
#[derive(Clone, Copy)]
pub struct Logged {
    pub entry: Position,
    pub trip: Duration,
    /// How much more cost its payer's quota has room for, in batches like this one.
    pub room: u64,
}

/// What a session is told of one batch.
pub struct Answer {
    pub serial: u64,
    /// None if this replica cannot tell what became of the batch.
    pub response: Option<(Response, Option<Logged>)>,
}

/// Stands for what a batch's sender is charged, which lasts as long as any copy of this.
pub type Kept = Arc<dyn Send + Sync>;

/// The way back to a batch's session. It answers when it is dropped, so no batch goes unanswered.
pub struct Reply {
    mailbox: mpsc::UnboundedSender<Answer>,
    answer: Answer,
    pub kept: Option<Kept>,
}

impl Reply {
    pub fn new(mailbox: mpsc::UnboundedSender<Answer>, serial: u64, kept: Option<Kept>) -> Self {
        Self { mailbox, answer: Answer { serial, response: None }, kept }
    }

    pub fn send(mut self, response: Response, logged: Option<Logged>) {
        self.answer.response = Some((response, logged));
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        let response = self.answer.response.take();
        let _ = self.mailbox.unbounded_send(Answer { response, ..self.answer });
    }
}

/// Whether a batch that was `sent_in` one term has been given up on by its sender in `term`, or soon will be.
pub fn is_stale(sent_in: u64, term: u64) -> bool {
    sent_in < term
}

/// All that admission keeps of a party's batch until it has answered.
pub struct Request {
    pub reply: Reply,
    pub whereabouts: Whereabouts,
    pub signer: PartyKey,
    pub flow: Flow,
    pub cost: u64,
    /// The term in which it was sent.
    pub term: u64,
    pub sizes: Sizes,
    /// Those of its changes to the signer's own account, if it has any.
    pub upkeep_sizes: Option<Sizes>,
    pub charge: Option<Charge>,
    pub upkeep_charge: Option<Charge>,
    /// How log time waits for it at the leader.
    pub hold: Option<Hold>,
    /// How it does at a follower.
    pub wait: Option<Wait>,
}

impl Request {
    /// Gives back what the batch was charged, unless its sender has hung up. Unless the result is sent
    /// a response, the sender is told to try elsewhere.
    pub fn refund(self) -> Reply {
        if self.whereabouts.0.strong_count() > 0 {
            self.charge.into_iter().for_each(Charge::cancel);
        }
        self.reply
    }

    /// Answers a batch that the rules have applied in `entry`.
    pub fn settle(self, quotas: &Quotas, outcomes: Vec<Outcome>, entry: Position, trip: Duration) {
        self.charge.iter().for_each(|charge| quotas.settle(charge, &self.sizes, &outcomes));
        let room = self.charge.iter().chain(&self.upkeep_charge).map(Charge::room).min();
        let room = self.cost * room.unwrap_or_default();
        self.reply.send(Response::Outcomes(outcomes), Some(Logged { entry, trip, room }));
    }
}
