//! Step proofs that are on their way to the log.
//!
//! Every challenger of an answer ends at the same step, and each must see that it is proven. One
//! proof settles the answer, so the others wait for it here, and are then usually moot: they cost
//! neither a signature check nor room in the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_protocol::{Act, AnswerNo, Lane, NodeIndex, StepIndex};

type Step = (AnswerNo, NodeIndex, StepIndex);

#[derive(Clone, Default)]
pub struct Twins(Arc<Mutex<BTreeMap<Step, Twin>>>);

/// A batch that is ahead with a proof of the same step.
#[derive(Clone)]
pub struct Twin(watch::Receiver<()>);

/// Makes later proofs of these steps wait until it is dropped.
pub struct Proving {
    twins: Twins,
    steps: Vec<Step>,
    _ended: watch::Sender<()>,
}

impl Twins {
    /// Takes charge of the steps that `acts` prove, unless another batch has one of them.
    ///
    /// Ticks do not wait for the untimed lanes. A bad proof parked at the back of one would keep the
    /// true proof waiting while its deadline ran, so nobody waits for a batch that is bound there.
    pub fn enter<'a>(
        &self,
        lane: Lane,
        acts: impl Iterator<Item = &'a Act>,
    ) -> Result<Option<Proving>, Twin> {
        let steps: Vec<_> = acts.filter_map(step).collect();
        if steps.is_empty() || !lane.is_timed() {
            return Ok(None);
        }
        let mut ahead = self.0.lock();
        if let Some(twin) = steps.iter().find_map(|step| ahead.get(step)) {
            return Err(twin.clone());
        }
        let (ended, twin) = watch::channel(());
        ahead.extend(steps.iter().map(|&step| (step, Twin(twin.clone()))));
        Ok(Some(Proving { twins: self.clone(), steps, _ended: ended }))
    }
}

fn step(act: &Act) -> Option<Step> {
    let Act::Prove { answer, node, step, .. } = *act else { return None };
    Some((answer, node, step))
}

impl Twin {
    pub async fn ended(mut self) {
        let _ = self.0.changed().await;
    }
}

impl Drop for Proving {
    fn drop(&mut self) {
        let mut ahead = self.twins.0.lock();
        for step in &self.steps {
            ahead.remove(step);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_waits_only_for_a_twin_that_the_clock_waits_for() {
        let (answer, node, step) = (AnswerNo(0), NodeIndex(0), StepIndex(0));
        let (twins, acts) =
            (Twins::default(), [Act::Prove { answer, node, step, proof: [].into() }]);
        let _parked = twins.enter(Lane::Other, acts.iter());
        let first = twins.enter(Lane::Moves, acts.iter());
        assert!(matches!(first, Ok(Some(_))));
        assert!(twins.enter(Lane::Moves, acts.iter()).is_err());
    }
}
