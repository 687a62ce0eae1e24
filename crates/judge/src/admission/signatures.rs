//! The stage in which batches wait for their signatures to be verified.
//!
//! Most batches have one or two signatures, and several are cheaper together. So a thread takes as many batches
//! from the queue as fill a [group](Verifier::GROUP). It never waits for more, and a batch that has a deadline waits for no later one.

use std::sync::Arc;

use tokio::sync::oneshot;
use tollgate_protocol::{SignedDigest, Verifier};

use super::queue::{BatchQueue, Flow};
use crate::host::{Cpu, Pool};
use crate::state::Machine;

pub(crate) struct Job {
    gather: Gather,
    has_deadline: bool,
}

/// Adds a batch's signatures to a list, and returns what is to be done with their verdicts.
type Gather = Box<dyn FnOnce(&mut Vec<SignedDigest>) -> Finish + Send>;
type Finish = Box<dyn FnOnce(&[bool])>;

pub(super) struct Signatures {
    pub queue: BatchQueue<Job>,
    machine: Arc<Machine>,
    cpu: Arc<dyn Cpu>,
}

impl Signatures {
    pub fn new(machine: Arc<Machine>, cpu: Arc<dyn Cpu>) -> Self {
        Self { queue: BatchQueue::default(), machine, cpu }
    }

    /// Calls `gather` on a signature thread, in its turn, and then `finish` with a verdict for each signature
    /// that it has added. None if the replica is stopping.
    pub async fn verify<S: 'static, T: Send + 'static>(
        &self,
        flow: Flow,
        cost: u64,
        gather: impl FnOnce(&mut Vec<SignedDigest>) -> S + Send + 'static,
        finish: impl FnOnce(S, &[bool]) -> T + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        let gather: Gather = Box::new(move |signatures| {
            let gathered = gather(signatures);
            Box::new(move |verdicts| drop(done.send(finish(gathered, verdicts))))
        });
        let _place = self.queue.push(flow, cost, Job { gather, has_deadline: flow.is_timed() });
        // The pool serves in order of arrival. So it is given one turn for each job, and a thread
        // that takes a turn runs whichever jobs are next by then.
        let queue = self.queue.clone();
        let machine = self.machine.clone();
        let turn =
            move || take_turn(&queue, Verifier::GROUP, |signatures| machine.verify(signatures));
        self.cpu.spawn(Pool::Signatures, Box::new(turn));
        result.await.ok()
    }
}

fn take_turn(
    queue: &BatchQueue<Job>,
    group: usize,
    verify: impl FnOnce(&[SignedDigest]) -> Vec<bool>,
) {
    let mut signatures = vec![];
    let mut jobs = vec![];
    while signatures.len().max(jobs.len()) < group
        && let Some(Job { gather, has_deadline }) = queue.pop()
    {
        let first = signatures.len();
        let finish = gather(&mut signatures);
        jobs.push((finish, first..signatures.len()));
        if has_deadline {
            break;
        }
    }
    let verdicts = verify(&signatures);
    jobs.into_iter().for_each(|(finish, own)| finish(&verdicts[own]));
}

#[test]
fn waiting_batches_share_a_sum_and_each_gets_the_verdicts_of_its_own_signatures() {
    use tollgate_protocol::{Batch, ClusterId, Identity};

    let sign = |is_valid: bool| {
        let batch = Batch { transactions: vec![] };
        let signed = Identity::from_secret([1; 32]).sign_batch(ClusterId([1; 32]), batch);
        signed.signed_digest(ClusterId([is_valid.into(); 32]))
    };
    let queue = BatchQueue::<Job>::default();
    let (report, reports) = std::sync::mpsc::channel();
    let batches = [&[true, true][..], &[false], &[], &[true, false, true], &[true], &[false]];
    let _places = batches.map(|batch| {
        let report = report.clone();
        let gather: Gather = Box::new(move |signatures| {
            signatures.extend(batch.iter().copied().map(sign));
            Box::new(move |verdicts| report.send(verdicts.to_vec()).unwrap())
        });
        queue.push(Flow::Stranger(0), 1, Job { gather, has_deadline: batch == [true] })
    });
    for served in [&batches[..4], &batches[4..5], &batches[5..], &[]] {
        take_turn(&queue, Verifier::BATCH, |signatures| Verifier::default().verify(signatures));
        assert_eq!(Vec::from_iter(reports.try_iter()), served);
    }
}
