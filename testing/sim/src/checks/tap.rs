//! Listening in on a party's connection to a replica.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tollgate_judge_state::state::Command;
use tollgate_protocol::{Batch, Query, Reply, Seal, Topics, Transaction};
use tollgate_rules::{Entry, Table};
use tollgate_wire::{
    Ack, Cursor, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace, Response, Submission,
    Unavailable,
};

use super::history::Horizon;
use super::record::Moment;
use super::require;
use crate::world::{Node, World};

pub struct Tap {
    world: Arc<World>,
    /// The party and the replica.
    ends: [Node; 2],
    judge: Arc<dyn Judge>,
}

impl Tap {
    pub fn new(world: &Arc<World>, ends: [Node; 2], judge: Arc<dyn Judge>) -> Self {
        Self { world: world.clone(), ends, judge }
    }
}

impl Judge for Tap {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        let world = self.world.clone();
        self.judge
            .heartbeats(pace)
            .inspect(move |heartbeat| world.history.lock().learn_time(heartbeat.now))
            .boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let (world, opened) = (self.world.clone(), self.world.history.lock().horizon().moment);
        let session = Arc::new(Session { world, ends: self.ends, opened, sent: Mutex::default() });
        let sending = Arc::downgrade(&session);
        let submissions = submissions.inspect(move |submission| {
            sending.upgrade().inspect(|session| session.handle_submission(submission));
        });
        self.judge.submit(submissions.boxed()).inspect(move |ack| session.handle_ack(ack)).boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let (world, asked) =
            (self.world.clone(), (self.world.history.lock().horizon(), self.ends[1]));
        let reply = self.judge.query(query.clone());
        let check = move |reply: &Reply| {
            world.history.lock().handle_reply(&world.scenario, asked, &query, reply);
        };
        reply.map(|reply| reply.inspect(check)).boxed()
    }

    fn feed(&self, mut after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        let (world, mut next_claim) = (self.world.clone(), None);
        let event_batches = self.judge.feed(after, topics);
        let check = move |event_batch: &EventBatch| {
            let (mut history, cursor) = (world.history.lock(), Some(event_batch.cursor));
            // Seals have no order. Another one at the same index is how a restored judge tells of its gap.
            let is_later = after.is_none_or(|after| {
                let is_same_index = event_batch.cursor.index == after.index;
                event_batch.cursor.index > after.index
                    || (is_same_index && (event_batch.cursor == after || event_batch.gap))
            });
            require!(history.story, Feed, is_later, "{cursor:?} comes after {after:?}");
            history.handle_event_batch(&mut next_claim, event_batch);
            after = cursor;
        };
        event_batches.inspect(check).boxed()
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let (world, [reader, replica]) = (self.world.clone(), self.ends);
        let check = move |part: &LogPart| {
            let story = &mut world.history.lock().story;
            for is_withheld in evidence_in(part) {
                story.count("pieces of evidence in the log that a stranger read");
                require!(
                    story,
                    Privacy,
                    is_withheld,
                    "{replica} gave {reader} a dispute's evidence"
                );
            }
        };
        // A line shows no ticket when it reads the log.
        self.judge.log(request).inspect(check).boxed()
    }

    fn is_unheard(&self) -> bool {
        self.judge.is_unheard()
    }
}

/// For each step proof and contradiction in `part`, whether it is withheld.
fn evidence_in(part: &LogPart) -> Vec<bool> {
    let mut found = vec![];
    match part {
        LogPart::Entries(records) => {
            for command in records.iter().flat_map(|it| Command::all_in(&it.commands)).flatten() {
                if let Command::Rules(Entry::Transactions { batch, .. }) = command {
                    let sealed = batch.body.transactions.iter().filter(|it| it.is_sealed());
                    found.extend(sealed.map(Transaction::is_withheld));
                }
            }
        }
        LogPart::Rows(rows) => {
            let proofs = rows.iter().filter(|row| row.table == Table::Proofs as u8);
            found.extend(proofs.map(|row| row.value.len() == size_of::<Seal>()));
        }
        _ => {}
    }
    found
}

/// One stream of submissions. Once it has ended, its party knows to send them again.
struct Session {
    world: Arc<World>,
    ends: [Node; 2],
    opened: Moment,
    sent: Mutex<BTreeMap<u64, (Horizon, Submission)>>,
}

impl Session {
    fn handle_submission(&self, submission @ Submission { id, .. }: &Submission) {
        let mut history = self.world.history.lock();
        history.unanswered.insert((self.opened, *id), (self.world.now_ms(), self.ends));
        self.sent.lock().insert(*id, (history.horizon(), submission.clone()));
        if self.ends.contains(&Node::STANDBY)
            && let Ok(batch) = Batch::decode(&submission.batch)
        {
            batch.body.transactions.iter().for_each(|it| history.handle_sent_by_standby(it));
        }
        if self.ends.contains(&Node::MOB)
            && let Ok(batch) = Batch::decode(&submission.batch)
        {
            let transactions = batch.body.transactions.iter();
            transactions.for_each(|it| history.handle_sent_by_mob(batch.signer, it));
        }
    }

    fn handle_ack(&self, Ack { id, response, .. }: &Ack) {
        let (mut history, sent) = (self.world.history.lock(), self.sent.lock().remove(id));
        history.unanswered.remove(&(self.opened, *id));
        require!(history.story, Response, sent.is_some(), "{response:?} answers no submission");
        match (response, sent) {
            (Response::Outcomes(outcomes), Some((horizon, Submission { batch, payloads, .. }))) => {
                let batch = Batch::decode(&batch).ok();
                let batch = batch.filter(|batch| batch.body.transactions.len() == outcomes.len());
                require!(history.story, Response, batch.is_some(), "{outcomes:?} fit no batch");
                let Some(batch) = batch else { return };
                for (transaction, outcome) in batch.body.transactions.iter().zip(outcomes) {
                    history.handle_outcome(horizon, batch.signer, transaction, outcome);
                }
                let claims =
                    Vec::from_iter(batch.body.transactions.iter().zip(outcomes).filter_map(
                        |(transaction, outcome)| match transaction {
                            Transaction::Claim(claim) => Some((claim, outcome)),
                            _ => None,
                        },
                    ));
                let payloads = payloads.split(claims.len()).expect("the batch was read");
                for ((claim, outcome), payload) in claims.into_iter().zip(payloads) {
                    history.learn_tokens(claim, &payload, outcome);
                }
            }
            (Response::Elsewhere { .. }, _) => history.story.count("batches sent elsewhere"),
            _ => {}
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let mut history = self.world.history.lock();
        for id in self.sent.get_mut().keys() {
            history.unanswered.remove(&(self.opened, *id));
        }
    }
}
