//! The batches that wait for a connection to take them.

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::{BoxStream, PollNext, select_with_strategy};
use tollgate_wire::{PayloadList, Submission};

/// A signed batch with its payloads, ready for any replica.
#[derive(Clone)]
pub(crate) struct EncodedBatch {
    pub(crate) batch: Bytes,
    pub(crate) payloads: PayloadList,
    /// What it takes of a connection's credit.
    pub(crate) cost: u64,
}

/// Two queues, so that a move never waits behind megabytes of tokens. Credit bounds both.
pub(crate) struct Outbox {
    plain: mpsc::UnboundedSender<Submission>,
    with_payloads: mpsc::UnboundedSender<Submission>,
}

impl Outbox {
    /// An empty one, and the stream in which its submissions leave.
    pub(crate) fn new() -> (Self, BoxStream<'static, Submission>) {
        let (plain, first) = mpsc::unbounded();
        let (with_payloads, second) = mpsc::unbounded();
        let outgoing = select_with_strategy(first, second, |(): &mut ()| PollNext::Left);
        (Self { plain, with_payloads }, outgoing.boxed())
    }

    pub(crate) fn send(&self, submission: Submission) {
        let queue =
            if submission.payloads.0.is_empty() { &self.plain } else { &self.with_payloads };
        // If this fails the connection is lost, and the router is about to say so.
        let _ = queue.unbounded_send(submission);
    }

    pub(crate) fn close(&self) {
        self.plain.close_channel();
        self.with_payloads.close_channel();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.plain.is_closed()
    }
}

#[tokio::test]
async fn a_batch_without_payloads_overtakes_those_with_them() {
    let (outbox, outgoing) = Outbox::new();
    let submission = |id| Submission::new(id, None, Bytes::new());
    (0..3).for_each(|id| outbox.send(submission(id).with_payloads(PayloadList::new(["tokens"]))));
    outbox.send(submission(3));
    outbox.close();
    assert_eq!(outgoing.map(|it| it.id).collect::<Vec<_>>().await, [3, 0, 1, 2]);
}
