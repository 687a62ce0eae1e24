//! Asks a peer for payloads, and answers a peer that asks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout};
use tollgate_protocol::AnswerNo;
use tollgate_segments::{Id, Lookup, Presence, Store};
use tollgate_wire::REPLICAS;

use super::disk::PayloadDisk;
use super::verified::{Verified, to_proto};
use crate::ReplicaId;
use crate::consensus::peer::{Peers, others, refuse, unexpected};
use crate::host::Link;
use crate::proto::{self, Fetch, Fetched, request, response};

/// The most payloads that one request may name.
pub const MAX_WANTED: usize = 1 << 14;
/// A response is closed once it has this much.
const RESPONSE_BYTES: usize = 256 << 10;
/// A response is also closed after so many lookups as the disk has lately done in about this time. So the asker hears
/// from a slow disk as often as from a fast one, and keeps what it has got if the call fails.
const RESPONSE_PERIOD: Duration = Duration::from_millis(200);
/// A cache may answer many lookups, and the disk all the next. At 40 ms each, so many are still in time.
const MOST_LOOKUPS: usize = 64;
/// A peer that sends no response for so long is given up on. It is time for the longest payload on a
/// slow link.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// Each call takes from this replica's allowance of memory at the peer.
const CALLS_PER_PEER: usize = 32;
/// How many responses of one call may wait for the disk. A call's first few are small.
const STORED_AT_ONCE: usize = 8;

/// A payload's id, and its answer if it has one yet. Without that, only a recent payload is found.
pub type Wanted = (Id, Option<u64>);

pub struct Fetcher {
    peers: Peers,
    disk: Arc<PayloadDisk>,
    /// For each peer: the calls that entries wait for, and all others.
    calls: [[Arc<Semaphore>; 2]; REPLICAS],
    /// The order in which to ask. A peer that fails goes to the end.
    order: Mutex<Vec<ReplicaId>>,
}

impl Fetcher {
    pub fn new(id: ReplicaId, peers: Peers, disk: Arc<PayloadDisk>) -> Self {
        let calls =
            std::array::from_fn(|_| [CALLS_PER_PEER, 4].map(|it| Semaphore::new(it).into()));
        let mut order = Vec::from_iter(others(id));
        order.rotate_left(id as usize % (REPLICAS - 1));
        Self { peers, disk, calls, order: order.into() }
    }

    /// The peers, with those that have lately failed last.
    pub fn sources(&self) -> Vec<ReplicaId> {
        self.order.lock().clone()
    }

    /// Stores those of `ids` that `peer` has among its recent payloads.
    pub async fn fetch_recent(self: Arc<Self>, peer: ReplicaId, ids: Vec<Id>) -> io::Result<()> {
        let _call = self.calls[peer as usize][0].acquire().await;
        // Some may have come during the wait for a call.
        let is_absent = |id: &Id| self.disk.bindings.store.presence(id) != Presence::Flushed;
        let wanted = Vec::from_iter(ids.into_iter().filter(is_absent).map(|id| (id, None)));
        for wanted in wanted.chunks(MAX_WANTED) {
            let responses = self.ask(peer, Link::Payloads, wanted);
            // A response does not wait for the flush of the one before it.
            let next = async |mut responses| {
                Ok(self.next(peer, &mut responses).await?.map(|payloads| (payloads, responses)))
            };
            let store = |payloads| self.disk.clone().receive(peer, payloads);
            stream::try_unfold(responses, next)
                .try_for_each_concurrent(STORED_AT_ONCE, store)
                .await?;
        }
        Ok(())
    }

    /// Asks one peer after another for the payloads of these answers, which must fit in one request. Also says
    /// whether every replica is sure that it lacks the rest, so that they are nowhere.
    pub async fn fetch_answers(&self, mut wanted: Vec<Wanted>) -> (Vec<(u64, Verified)>, bool) {
        let (mut found, mut is_final) = (vec![], true);
        for peer in self.sources() {
            if !wanted.is_empty() {
                is_final &= self.fetch_from(peer, &mut wanted, &mut found).await.is_ok();
            }
        }
        (found, wanted.is_empty() || is_final && self.is_sure_to_lack(wanted).await)
    }

    async fn is_sure_to_lack(&self, wanted: Vec<Wanted>) -> bool {
        let looking = self.disk.with_store(move |store| {
            // Each is read, since that is how the store learns that an error has passed.
            wanted.iter().try_fold(true, |is_sure, (id, answer)| {
                Ok(matches!(store.get(id, *answer)?, Lookup::Absent | Lookup::Damaged) && is_sure)
            })
        });
        looking.await.unwrap_or(false)
    }

    /// Moves what `peer` has from `wanted` to `found`.
    async fn fetch_from(
        &self,
        peer: ReplicaId,
        wanted: &mut Vec<Wanted>,
        found: &mut Vec<(u64, Verified)>,
    ) -> io::Result<()> {
        let call = self.calls[peer as usize][1].clone().acquire_owned().await;
        let mut responses = read_to_end(self.ask(peer, Link::Bulk, wanted), call);
        while let Some(payloads) = self.next(peer, &mut responses).await? {
            for payload in self.disk.verify(peer, payloads).await? {
                let place = wanted.iter().position(|(id, _)| *id == payload.id());
                let place = place.ok_or_else(|| refuse(peer, "nobody asked for a payload"))?;
                found.extend(wanted.remove(place).1.map(|answer| (answer, payload)));
            }
        }
        Ok(())
    }

    /// Asks for no more than [`MAX_WANTED`].
    fn ask(&self, peer: ReplicaId, link: Link, wanted: &[Wanted]) -> Responses {
        let encode = |&(id, answer): &Wanted| proto::Wanted { id: id.to_vec().into(), answer };
        let request = request::Kind::Fetch(Fetch { wanted: wanted.iter().map(encode).collect() });
        // Each response but the last covers at least one, so a faulty peer cannot keep the call going.
        self.peers.exchange(peer, link, stream::iter([request])).take(wanted.len() + 2).boxed()
    }

    /// None once `peer` has said that it has no more. A call that merely ends may have been cut off.
    async fn next(
        &self,
        peer: ReplicaId,
        responses: &mut Responses,
    ) -> io::Result<Option<Vec<proto::Payload>>> {
        let failure = match timeout(RESPONSE_TIMEOUT, responses.next()).await {
            Ok(Some(Ok(response::Kind::Fetched(Fetched { is_last: true, .. })))) => {
                // A call that is dropped before its end is reset, and many resets cost the connection.
                let _ = timeout(RESPONSE_TIMEOUT, responses.next()).await;
                return Ok(None);
            }
            Ok(Some(Ok(response::Kind::Fetched(Fetched { payloads, .. })))) => {
                self.disk.machine.meters.payloads_fetched.add(payloads.len() as u64);
                return Ok(Some(payloads));
            }
            Ok(response) => response.and_then(Result::err).unwrap_or_else(unexpected),
            Err(elapsed) => elapsed.into(),
        };
        self.order.lock().sort_by_key(|&it| it == peer);
        Err(failure)
    }
}

type Responses = BoxStream<'static, io::Result<response::Kind>>;

/// `responses`, from a call that goes on if they are dropped, and keeps its `place` until it has ended.
///
/// A party's read may cause the call. If the party could end it, it could have calls between replicas opened and
/// reset as fast as it liked.
fn read_to_end(mut responses: Responses, place: impl Send + 'static) -> Responses {
    let (sender, mut received) = mpsc::channel(1);
    tokio::spawn(async move {
        let _place = place;
        while let Ok(Some(response)) = timeout(RESPONSE_TIMEOUT, responses.next()).await {
            let _ = sender.send(response).await;
        }
    });
    stream::poll_fn(move |context| received.poll_recv(context)).boxed()
}

/// Sends those of the wanted payloads that this replica has, no faster than the peer takes them, and then
/// an empty response. The call fails instead if the disk has failed to read the payload of an answer.
pub fn serve(disk: Arc<PayloadDisk>, Fetch { wanted }: Fetch) -> Responses {
    let wanted = wanted.into_iter();
    let search = Search { wanted, lookups: 1, may_have_more: false, missed: vec![] };
    let responses = stream::try_unfold(Some((disk, search)), async |state| {
        let Some((disk, mut search)) = state else { return Ok(None) };
        let respond = |payloads, is_last| response::Kind::Fetched(Fetched { payloads, is_last });
        if search.wanted.len() == 0 {
            let failure = || io::Error::other("this replica's disk has failed to read a payload");
            let last = (respond(vec![], true), None);
            return if search.may_have_more { Err(failure()) } else { Ok(Some(last)) };
        }
        let began = Instant::now();
        let read = move |store: &Store| Ok((search.read_some(store)?, search));
        let (payloads, mut search) = disk.with_store(read).await?;
        search.missed.drain(..).for_each(|answer| disk.misses.note(answer));
        search.lookups = match began.elapsed() < RESPONSE_PERIOD {
            true => (2 * search.lookups).min(MOST_LOOKUPS),
            false => search.lookups.div_ceil(2),
        };
        Ok(Some((respond(payloads, false), Some((disk, search)))))
    });
    responses.boxed()
}

/// How far one request has been served.
struct Search {
    wanted: std::vec::IntoIter<proto::Wanted>,
    /// The most of those that the next response covers.
    lookups: usize,
    may_have_more: bool,
    missed: Vec<AnswerNo>,
}

impl Search {
    fn read_some(&mut self, store: &Store) -> io::Result<Vec<proto::Payload>> {
        let (mut payloads, mut bytes) = (vec![], 0);
        let mut wanted = self.wanted.by_ref().take(self.lookups);
        while bytes < RESPONSE_BYTES
            && let Some(proto::Wanted { id, answer }) = wanted.next()
        {
            let Ok(id) = Id::try_from(&id[..]) else { continue };
            match store.get(&id, answer)? {
                Lookup::Found(packed) => {
                    bytes += packed.bytes().len();
                    payloads.push(to_proto(&id, &packed));
                }
                // An append that asks for a recent payload gives nothing up, and must be free to ask elsewhere.
                Lookup::Unreadable => self.may_have_more |= answer.is_some(),
                Lookup::Absent | Lookup::Damaged => self.missed.extend(answer.map(AnswerNo)),
            }
        }
        Ok(payloads)
    }
}
