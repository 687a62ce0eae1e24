//! The loop that takes checked batches to the leader, and answers them.
//!
//! What one [turn](super::turns) has checked leaves as one *bundle*: the leader is sent its batches, and
//! every peer its payloads. The leader's own parties' batches take the same way, less the network. What
//! an entry did with a replica's batches comes back in one message, and one task gathers the
//! signatures for all their receipts.

use std::collections::BTreeMap;
use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::join_all;
use futures::stream::BoxStream;
use tokio::sync::{mpsc, watch};
use tollgate_protocol::encode;
use tollgate_segments::Id;

use super::certify::{add_paths, answer_all};
use super::checked::{ApplyResult, FateSender, Fates, Proposable, decode_result};
use super::pipeline::{Load, window};
use super::precheck::Refusals;
use super::queue::Lane;
use super::request::{Request, is_stale};
use super::stages::{Admission, Outgoing};
use super::turns::Verdict;
use crate::ReplicaId;
use crate::clock_driver::Wait;
use crate::consensus::peer::{Peers, refuse};
use crate::consensus::raft::Leadership;
use crate::host::Link;
use crate::payloads::Verified;
use crate::proto::{self, Bundle, request, response};

/// A bundle's message is closed once its batches come to this much.
const BUNDLE_BYTES: usize = 256 << 10;

/// The batches that have gone to one leader, and the way to it.
struct Relay {
    way: Way,
    /// By their places in the order of sending.
    unanswered: BTreeMap<u64, Sent>,
    sent: u64,
    load: Load,
}

enum Way {
    /// This replica leads.
    Own(mpsc::UnboundedSender<Fates>, mpsc::UnboundedReceiver<Fates>),
    Peer(UnboundedSender<request::Kind>, BoxStream<'static, io::Result<response::Kind>>),
}

struct Sent {
    request: Box<Request>,
    refusals: Refusals,
    weight: u64,
    transactions: usize,
}

impl Admission {
    /// It never returns.
    pub(super) async fn send_bundles(
        self: Arc<Self>,
        mut verdicts: mpsc::UnboundedReceiver<Vec<Verdict>>,
        peers: Peers,
        mut leadership: watch::Receiver<Leadership>,
    ) {
        let mut relay = None::<Relay>;
        loop {
            tokio::select! {
                biased;
                Ok(()) = leadership.changed() => self.give_up(relay.take()),
                fates = next_fates(&mut relay, &self) => match (fates, &mut relay) {
                    (Some(fates), Some(relay)) => self.answer(relay, fates),
                    _ => self.give_up(relay.take()),
                },
                Some(turn) = verdicts.recv() => {
                    let later_turns = std::iter::from_fn(|| verdicts.try_recv().ok());
                    self.sort(turn.into_iter().chain(later_turns.flatten()));
                }
                () = self.outbox_grown.notified() => {}
            }
            if self.outbox.is_empty() {
                continue;
            }
            match self.leader() {
                Some(leader) => {
                    let open = || Relay::open(&peers, (leader != self.id).then_some(leader));
                    self.send(relay.get_or_insert_with(open));
                }
                None => self.give_up(None),
            }
        }
    }

    /// Takes each batch that has been checked on to its next stage.
    fn sort(self: &Arc<Self>, verdicts: impl Iterator<Item = Verdict>) {
        let mut ready = vec![];
        let mut with_claims = BTreeMap::<_, Vec<_>>::new();
        for verdict in verdicts {
            match verdict {
                Verdict::Own(request, checked) => self.take_checked(request, checked),
                Verdict::Forwarded(batch, Ok(ids)) if ids.is_empty() => ready.push(batch),
                Verdict::Forwarded(batch, Ok(ids)) => {
                    // A follower that kept its payloads back could otherwise pause log time.
                    let batch = Proposable { hold: None, ..batch };
                    with_claims.entry(batch.fate.source).or_default().push((batch, ids));
                }
                Verdict::Forwarded(Proposable { fate, .. }, Err(why)) => {
                    let refusal = refuse(fate.source, why);
                    fate.end_call(refusal);
                }
            }
        }
        self.proposer.admit(ready);
        if with_claims.is_empty() {
            return;
        }
        let admission = self.clone();
        // In one task, so that the claims whose payloads share a flush share an entry too.
        tokio::spawn(async move {
            let admit = async |(follower, batches): (_, Vec<(Proposable, Vec<Id>)>)| {
                let ids = batches.iter().flat_map(|(_, ids)| ids).copied().collect();
                let held = admission.payloads.take_forwarded(follower, ids).await;
                admission.proposer.admit_with(held, batches);
            };
            join_all(Vec::from_iter(with_claims.into_iter().map(admit))).await;
        });
    }

    /// Sends as much of the outbox as the leader has room for. Each lane has a window of its own, so no
    /// move waits for claims. The leader's own moves need none, since they can be withdrawn from its queue.
    fn send(self: &Arc<Self>, relay: &mut Relay) {
        let Relay { way, unanswered, sent, load } = relay;
        let is_own = matches!(way, Way::Own(..));
        let round_trip = Duration::from_micros(self.machine.meters.peer_round_trip_us.get());
        let is_open = |load: Load, lane| {
            load.of(lane) < window(lane, round_trip) || (is_own && lane == Lane::Timed)
        };
        let mut payloads = vec![];
        let (mut bundle, mut bundle_bytes) = (Bundle::default(), 0);
        let (mut ready, mut with_claims) = (vec![], vec![]);
        while let Some(outgoing) = self.outbox.pop_for(false, |lane| is_open(*load, lane)) {
            let weight = outgoing.weight();
            let Outgoing { mut request, refusals, batch, payloads: its_payloads } = outgoing;
            if is_stale(request.term, self.term()) {
                request.refund();
                continue;
            }
            // The leader takes a hold of its own.
            request.wait.take().iter().for_each(Wait::note_progress);
            let (hold, transactions) = (request.hold.take(), batch.transactions);
            match way {
                Way::Own(fates, _) => {
                    let fate = FateSender::new(self.id, *sent, fates.clone());
                    let whereabouts = request.whereabouts.clone();
                    let batch = Proposable { batch, fate, whereabouts, hold };
                    match Vec::from_iter(its_payloads.iter().map(Verified::id)) {
                        ids if ids.is_empty() => ready.push(batch),
                        ids => with_claims.push((batch, ids)),
                    }
                }
                Way::Peer(requests, _) => {
                    if bundle_bytes >= BUNDLE_BYTES {
                        bundle_bytes = 0;
                        let full = std::mem::take(&mut bundle);
                        let _ = requests.unbounded_send(request::Kind::Bundle(full));
                    }
                    bundle_bytes += batch.command.len();
                    bundle.batches.push(encode(&batch).into());
                }
            }
            payloads.extend(its_payloads);
            load.add(request.flow.lane(), weight);
            unanswered.insert(*sent, Sent { request, refusals, weight, transactions });
            *sent += 1;
        }
        // The payloads go first, since the leader can do nothing with a claim until it has those.
        self.payloads.share(&payloads);
        if let Way::Peer(requests, _) = way {
            if !bundle.batches.is_empty() {
                let _ = requests.unbounded_send(request::Kind::Bundle(bundle));
            }
            return self.payloads.keep(payloads);
        }
        self.proposer.admit(ready);
        if !with_claims.is_empty() {
            let admission = self.clone();
            tokio::spawn(async move {
                let held = admission.payloads.take_as_leader(payloads).await;
                admission.proposer.admit_with(held, with_claims);
            });
        }
    }

    fn answer(self: &Arc<Self>, relay: &mut Relay, fates: Vec<(Sent, ApplyResult)>) {
        let mut applied = vec![];
        for (Sent { request, refusals, weight, .. }, fate) in fates {
            relay.load.remove(request.flow.lane(), weight);
            match fate {
                Some(fate) => applied.push((request, refusals, fate)),
                None => drop(request.refund()),
            }
        }
        answer_all(&self.receipts, &self.quotas, applied);
    }

    /// Tells all who wait for the leader that their results are unknown.
    fn give_up(&self, relay: Option<Relay>) {
        let sent = relay.into_iter().flat_map(|it| it.unanswered.into_values());
        let unsent = std::iter::from_fn(|| self.outbox.pop());
        let requests = sent.map(|it| it.request).chain(unsent.map(|it| it.request));
        requests.for_each(|request| drop(request.refund()));
    }
}

impl Relay {
    /// To the peer `leader`, or with none to this replica itself.
    fn open(peers: &Peers, leader: Option<ReplicaId>) -> Self {
        let way = match leader {
            Some(leader) => {
                let (requests, outgoing) = unbounded();
                Way::Peer(requests, peers.exchange(leader, Link::Log, outgoing))
            }
            None => {
                let (fates, received) = mpsc::unbounded_channel();
                Way::Own(fates, received)
            }
        };
        Self { way, unanswered: BTreeMap::new(), sent: 0, load: Load::default() }
    }
}

/// What has become of some batches. None if the way to the leader has failed.
async fn next_fates(
    relay: &mut Option<Relay>,
    admission: &Admission,
) -> Option<Vec<(Sent, ApplyResult)>> {
    let Some(Relay { way, unanswered, .. }) = relay else { return pending().await };
    match way {
        Way::Own(_, fates) => {
            let fates = fates.recv().await?.ok()?.into_iter();
            let with_paths = |fate| add_paths(&admission.receipts, fate);
            fates.map(|(id, fate)| Some((unanswered.remove(&id)?, with_paths(fate)))).collect()
        }
        Way::Peer(_, responses) => {
            let response::Kind::Fates(fates) = responses.next().await?.ok()? else { return None };
            let read = |proto::Fate { batch, fate }| {
                let fate = decode_result(&fate, unanswered.get(&batch)?.transactions)?;
                Some((unanswered.remove(&batch)?, fate))
            };
            fates.fates.into_iter().map(read).collect()
        }
    }
}
