//! The trip of one batch.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::{Batch, Lane, Outcome, Refusal, encode};
use tollgate_wire::Pace;

use super::{Letter, Listener, Party, queued};
use crate::credit::Slot;
use crate::queues::Queued;
use crate::routes::Route;

impl Party {
    /// Sends one batch once. It takes its acts only when there is credit for it. Acts that get no
    /// outcome go back to the head of their queue, so every attempt asks afresh whether they are
    /// wanted, and fills up with those that came since.
    ///
    /// On a slow link, acts with deadlines gather behind it for a rest at most. If they waited for its
    /// outcome, a move would take two round trips from the moment that it was owed, in place of one.
    pub(super) async fn carry(self, lane: Lane) {
        let (route, slot) = self.client().wait_for_credit(lane).await;
        let is_far = !route.line.distance().trip.is_zero();
        let mut delivery = pin!(self.deliver(lane, route, slot));
        let rest = Pace::Resting.period(&self.client().genesis().settings);
        let prompt = match is_far && lane.is_timed() {
            true => tokio::time::timeout(rest, &mut delivery).await.ok(),
            false => Some((&mut delivery).await),
        };
        let is_prompt = prompt.is_some();
        self.update(|queues| {
            queues.put_back(lane, prompt.unwrap_or_default());
            queues.finish(lane);
        });
        if !is_prompt {
            let unanswered = delivery.await;
            self.update(|queues| queues.put_back(lane, unanswered));
        }
    }

    /// Returns the acts that have no outcome.
    async fn deliver(&self, lane: Lane, route: Route, slot: Slot) -> Vec<Queued<Letter>> {
        let client = self.client();
        let load = self.update(|queues| queues.load(lane));
        let letters = load.into_iter().map(|queued| queued.item);
        let (acts, listeners): (Vec<_>, Vec<_>) =
            letters.filter(|(act, listener)| listener.wants(act)).unzip();
        let mut unanswered = vec![];
        if !acts.is_empty() {
            let batch = self.identity().sign_batch(client.cluster(), Batch { acts });
            let response =
                client.attempt(route, slot, lane, encode(&batch).into(), batch.body.cost()).await;
            let letters = batch.body.acts.into_iter().zip(listeners);
            let outcomes = response.map(|response| {
                response.unwrap_or_else(|refusal| vec![Err(refusal); letters.len()])
            });
            unanswered = match outcomes {
                Some(outcomes) if outcomes.len() == letters.len() => {
                    self.settle(lane, letters.zip(outcomes)).await
                }
                _ => letters.collect(),
            };
        }
        unanswered.into_iter().map(queued).collect()
    }

    /// Tells the listeners, and returns what the judge was too busy for once that may go again.
    async fn settle(
        &self,
        lane: Lane,
        outcomes: impl ExactSizeIterator<Item = (Letter, Outcome)>,
    ) -> Vec<Letter> {
        let (busy, wait_ms) = tell(outcomes);
        if !busy.is_empty() {
            self.client().0.counters.count_busy(lane, busy.len());
            tokio::time::sleep(Duration::from_millis(wait_ms.max(1).into())).await;
        }
        busy
    }
}

/// Hands each listener its run of outcomes, and keeps back the busy ones with their longest wait.
fn tell(mut outcomes: impl ExactSizeIterator<Item = (Letter, Outcome)>) -> (Vec<Letter>, u32) {
    let (mut busy, mut wait_ms) = (vec![], 0);
    let mut runs: Vec<(Arc<dyn Listener>, Vec<_>)> = vec![];
    while let Some(((act, listener), outcome)) = outcomes.next() {
        if let Err(Refusal::Busy { retry_after_ms }) = outcome {
            wait_ms = wait_ms.max(retry_after_ms);
            busy.push((act, listener));
        } else if let Some((last, run)) = runs.last_mut()
            && Arc::ptr_eq(last, &listener)
        {
            run.push((act, outcome));
        } else {
            // Nearly every batch is one run.
            let mut run = Vec::with_capacity(1 + if runs.is_empty() { outcomes.len() } else { 0 });
            run.push((act, outcome));
            runs.push((listener, run));
        }
    }
    runs.into_iter().for_each(|(listener, run)| listener.hear(run));
    (busy, wait_ms)
}
