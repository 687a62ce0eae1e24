//! The trip of one batch.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::{Batch, Outcome, Refusal, TrafficClass, encode};
use tollgate_wire::{Pace, PayloadList};

use super::{Listener, Party, Pending, queued};
use crate::credit::Slot;
use crate::outbox::EncodedBatch;
use crate::queues::Queued;
use crate::routes::Route;

impl Party {
    /// Sends one batch once. It takes its transactions only when there is credit for it.
    /// Transactions that get no outcome go back to the head of their queue, so every attempt asks
    /// afresh whether they are wanted, and fills up with those that came since.
    ///
    /// On a slow link, transactions with deadlines gather behind it for a rest at most. If they
    /// waited for its outcome, a move would take two round trips from the moment that it was owed,
    /// in place of one.
    pub(super) async fn carry(self, class: TrafficClass) {
        let (route, slot) = self.client().wait_for_credit(class).await;
        let is_far = !route.connection.distance().trip.is_zero();
        let mut delivery = pin!(self.deliver(class, route, slot));
        let rest = Pace::Resting.period(&self.client().genesis().settings);
        let prompt = match is_far && class.is_timed() {
            true => tokio::time::timeout(rest, &mut delivery).await.ok(),
            false => Some((&mut delivery).await),
        };
        let is_prompt = prompt.is_some();
        self.update(|queues| {
            queues.put_back(class, prompt.unwrap_or_default());
            queues.finish(class);
        });
        if !is_prompt {
            let unanswered = delivery.await;
            self.update(|queues| queues.put_back(class, unanswered));
        }
    }

    /// Returns the transactions that have no outcome.
    async fn deliver(&self, class: TrafficClass, route: Route, slot: Slot) -> Vec<Queued<Pending>> {
        let client = self.client();
        let load = self.update(|queues| queues.load(class));
        let pending = load.into_iter().map(|queued| queued.item);
        let wanted = pending.filter(|it| it.listener.wants(&it.transaction));
        let (transactions, beside): (Vec<_>, Vec<_>) =
            wanted.map(|it| (it.transaction, (it.payload, it.listener))).unzip();
        let mut unanswered = vec![];
        if !transactions.is_empty() {
            let batch = self.identity().sign_batch(client.cluster(), Batch { transactions });
            let payloads = PayloadList::new(beside.iter().flat_map(|(payload, _)| payload));
            let cost = batch.body.cost() + payloads.cost();
            let encoded = EncodedBatch { batch: encode(&batch).into(), payloads, cost };
            let response = client.attempt(route, slot, class, encoded).await;
            let sent = batch.body.transactions.into_iter().zip(beside);
            let sent = sent.map(|(transaction, (payload, listener))| Pending {
                transaction,
                payload,
                listener,
            });
            let outcomes = response
                .map(|response| response.unwrap_or_else(|refusal| vec![Err(refusal); sent.len()]));
            unanswered = match outcomes {
                Some(outcomes) if outcomes.len() == sent.len() => {
                    self.settle(class, sent.zip(outcomes)).await
                }
                _ => sent.collect(),
            };
        }
        unanswered.into_iter().map(queued).collect()
    }

    /// Tells the listeners, and returns what the judge was too busy for once that may go again.
    async fn settle(
        &self,
        class: TrafficClass,
        outcomes: impl ExactSizeIterator<Item = (Pending, Outcome)>,
    ) -> Vec<Pending> {
        let (busy, wait_ms) = tell(outcomes);
        if !busy.is_empty() {
            self.client().0.counters.count_busy(class, busy.len());
            tokio::time::sleep(Duration::from_millis(wait_ms.max(1).into())).await;
        }
        busy
    }
}

/// Hands each listener its run of outcomes, and keeps back the busy ones with their longest wait.
fn tell(mut outcomes: impl ExactSizeIterator<Item = (Pending, Outcome)>) -> (Vec<Pending>, u32) {
    let (mut busy, mut wait_ms) = (vec![], 0);
    let mut runs: Vec<(Arc<dyn Listener>, Vec<_>)> = vec![];
    while let Some((pending, outcome)) = outcomes.next() {
        if let Err(Refusal::Busy { retry_after_ms }) = outcome {
            wait_ms = wait_ms.max(retry_after_ms);
            busy.push(pending);
        } else if let Some((last, run)) = runs.last_mut()
            && Arc::ptr_eq(last, &pending.listener)
        {
            run.push((pending.transaction, outcome));
        } else {
            // Nearly every batch is one run.
            let mut run = Vec::with_capacity(1 + if runs.is_empty() { outcomes.len() } else { 0 });
            run.push((pending.transaction, outcome));
            runs.push((pending.listener, run));
        }
    }
    runs.into_iter().for_each(|(listener, run)| listener.hear(run));
    (busy, wait_ms)
}
