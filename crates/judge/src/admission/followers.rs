//! The leader's end of a follower's stream of [bundles](super::bundles).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream, Fuse};
use tokio::sync::mpsc;
use tollgate_protocol::encode;

use super::certify::add_paths;
use super::checked::{ApplyResult, Checked, FateSender, Fates, Proposable};
use super::pipeline::MOST_FORWARDED_WEIGHT;
use super::request::Withdrawal;
use super::stages::Admission;
use super::turns::Unchecked;
use crate::ReplicaId;
use crate::consensus::peer::refuse;
use crate::proto::{self, Bundle, response};

/// A message of fates is closed once it has this much.
const FATES_BYTES: usize = 1 << 20;

/// The batches go on whether or not this is polled, so a follower that stops reading answers cannot
/// pause log time.
struct FollowerCall {
    admission: Arc<Admission>,
    follower: ReplicaId,
    bundles: Fuse<BoxStream<'static, Bundle>>,
    /// The weight of each, by its place in the call. They are withdrawn when the call ends.
    unanswered: BTreeMap<u64, (u64, Withdrawal)>,
    weight: u64,
    received: u64,
    fates_to: mpsc::UnboundedSender<Fates>,
    fates: mpsc::UnboundedReceiver<Fates>,
    /// Those of the last entry's that have yet to be sent.
    unsent: std::vec::IntoIter<(u64, ApplyResult)>,
}

impl Admission {
    /// Takes the batches that `follower` has checked, and says what became of them. Each is checked
    /// again, and the call ends if the follower was wrong.
    pub fn take_bundles(
        self: Arc<Self>,
        follower: ReplicaId,
        bundles: BoxStream<'static, Bundle>,
    ) -> BoxStream<'static, io::Result<response::Kind>> {
        let (fates_to, fates) = mpsc::unbounded_channel();
        let call = FollowerCall {
            admission: self,
            follower,
            bundles: bundles.fuse(),
            unanswered: BTreeMap::new(),
            weight: 0,
            received: 0,
            fates_to,
            fates,
            unsent: vec![].into_iter(),
        };
        let next = async |mut call: FollowerCall| {
            Ok(call.next_fates().await?.map(|fates| (response::Kind::Fates(fates), call)))
        };
        stream::try_unfold(call, next).boxed()
    }
}

impl FollowerCall {
    async fn next_fates(&mut self) -> io::Result<Option<proto::Fates>> {
        while self.unsent.as_slice().is_empty() {
            let is_awaiting = !self.unanswered.is_empty();
            tokio::select! {
                biased;
                Some(bundle) = self.bundles.next() => self.take(bundle)?,
                Some(fates) = self.fates.recv(), if is_awaiting => self.unsent = fates?.into_iter(),
                else => return Ok(None),
            }
        }
        let Admission { receipts, proposer, .. } = &*self.admission;
        let distance_us = proposer.distance().as_micros() as u64;
        let (mut fates, mut bytes) = (vec![], 0);
        while bytes < FATES_BYTES
            && let Some((batch, fate)) = self.unsent.next()
        {
            self.weight -= self.unanswered.remove(&batch).map_or(0, |(weight, _)| weight);
            let mut fate = add_paths(receipts, fate);
            // The follower's way here and back is no sign of a queue. It is taken to be as long as a quorum's.
            fate.iter_mut().for_each(|applied| applied.trip_us += distance_us);
            let fate = encode(&fate);
            bytes += fate.len();
            fates.push(proto::Fate { batch, fate: fate.into() });
        }
        Ok(Some(proto::Fates { fates }))
    }

    fn take(&mut self, bundle: Bundle) -> io::Result<()> {
        let mut batches = Vec::with_capacity(bundle.batches.len());
        for encoded in bundle.batches {
            let batch: Checked =
                borsh::from_slice(&encoded).map_err(|why| refuse(self.follower, why))?;
            let weight = batch.weight();
            self.weight = self.weight.saturating_add(weight);
            if self.weight > MOST_FORWARDED_WEIGHT {
                return Err(refuse(self.follower, "it has too many batches waiting here"));
            }
            let withdrawal = Withdrawal::default();
            batches.push(Unchecked::Forwarded(Proposable {
                fate: FateSender::new(self.follower, self.received, self.fates_to.clone()),
                whereabouts: withdrawal.whereabouts(),
                hold: self.admission.proposer.hold(batch.flow, batch.stated_cost()),
                batch,
            }));
            self.unanswered.insert(self.received, (weight, withdrawal));
            self.received += 1;
        }
        self.admission.turns.push(batches);
        Ok(())
    }
}
