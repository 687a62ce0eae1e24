//! The roster, applied to every message of every call, in both directions.
//!
//! A call's first message each way carries the sender's roster, and so does the first after each
//! change. A call ends as soon as either side knows that either process has been superseded, or
//! takes the other for a [stray](super::strays).

use std::future::ready;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;

use super::{CrashVector, Incarnation, Roster};
use crate::ReplicaId;
use crate::host::{Link, Network};
use crate::proto::{Request, Response};

type Requests = BoxStream<'static, Request>;
type Responses = BoxStream<'static, io::Result<Response>>;

/// One end of one call.
struct Call {
    roster: Arc<Roster>,
    /// This process as the call began. One that has since claimed a later number must call again.
    own: Incarnation,
    /// The process at the other end, once it has said.
    other: OnceLock<(ReplicaId, Incarnation)>,
    /// The version of the roster that it was last sent.
    told: Mutex<Option<u64>>,
    /// The epoch of this replica's last entry, as the call began.
    epoch: u64,
    is_with_stray: AtomicBool,
}

impl Call {
    fn new(roster: &Arc<Roster>) -> Arc<Self> {
        let own = roster.known.borrow().own;
        Arc::new(Self {
            roster: roster.clone(),
            own,
            other: OnceLock::new(),
            told: None.into(),
            epoch: roster.last_epoch(),
            is_with_stray: false.into(),
        })
    }

    /// Reads a message's stamp, if it has one. News in it is taken up only if `is_heeded`.
    fn hear(&self, stamp: &[u8], epoch: u64, is_heeded: bool) -> io::Result<Option<CrashVector>> {
        if stamp.is_empty() {
            return Ok(None);
        }
        let stamp: CrashVector = borsh::from_slice(stamp)?;
        let sender = incarnation(&stamp, stamp.sender).ok_or(io::ErrorKind::InvalidData)?;
        self.other.get_or_init(|| (stamp.sender, sender));
        if is_heeded {
            if self.roster.is_stray(stamp.sender, epoch) {
                self.is_with_stray.store(true, Relaxed);
                return Err(stray());
            }
            self.roster.merge(&stamp)?;
        }
        Ok(Some(stamp))
    }

    /// Fails if the process at either end has been superseded, or the other is a stray.
    fn check(&self) -> io::Result<()> {
        if self.is_with_stray.load(Relaxed) {
            return Err(stray());
        }
        let known = self.roster.known.borrow();
        // The operator speaks to a process, whatever number that takes meanwhile.
        let own = if self.other.get().is_some() { self.own } else { known.own };
        let mut ends = self.other.get().copied().into_iter().chain([(self.roster.config.id, own)]);
        let has_given_way = |replica| known.has_given_way && replica == self.roster.config.id;
        match ends.find(|&(replica, it)| known.latest(replica) > Some(it) || has_given_way(replica))
        {
            Some((replica, _)) => Err(io::Error::other(format!(
                "another process has taken the place of this one as replica {replica}"
            ))),
            None => Ok(()),
        }
    }

    /// The stamp for the next message.
    fn tell(&self) -> io::Result<Bytes> {
        let mut told = self.told.lock();
        let Some((stamp, version)) = self.roster.stamp(*told)? else { return Ok(Bytes::new()) };
        *told = Some(version);
        Ok(stamp)
    }

    /// Lets a response in. A peer that has not taken up this process's claim might still count its
    /// predecessor, so what it says is worth nothing.
    fn receive(&self, peer: ReplicaId, response: Response) -> io::Result<Response> {
        if response.turns_away {
            self.roster.handle_turning_away(peer, self.epoch);
            return Err(io::Error::other("the peer works in a lower epoch"));
        }
        let is_unknown = |stamp| incarnation(&stamp, self.roster.config.id) < Some(self.own);
        let stamp = self.hear(&response.roster, response.epoch, true)?;
        if stamp.is_some_and(is_unknown) || self.other.get().is_none() {
            return Err(io::Error::other("the peer has yet to hear of this process"));
        }
        self.check().map(|()| response)
    }

    /// Lets a response out. A superseded caller gets only the roster, which tells it so.
    fn send(&self, response: io::Result<Response>) -> io::Result<Response> {
        if self.is_with_stray.load(Relaxed) {
            return Ok(Response { turns_away: true, ..Response::default() });
        }
        let kind = match self.check() {
            Ok(()) => response?.kind,
            Err(why) if self.other.get().is_none() => return Err(why),
            Err(_) => None,
        };
        let roster = if self.other.get().is_some() { self.tell()? } else { Bytes::new() };
        Ok(Response { kind, epoch: self.epoch_with(&roster), roster, turns_away: false })
    }

    fn epoch_with(&self, stamp: &[u8]) -> u64 {
        if stamp.is_empty() { 0 } else { self.epoch }
    }
}

fn stray() -> io::Error {
    io::Error::other("that replica's disk is of a higher epoch than the judge works in")
}

fn incarnation(stamp: &CrashVector, replica: ReplicaId) -> Option<Incarnation> {
    Some(stamp.latest.get(replica as usize)?.as_ref()?.incarnation())
}

/// The network, between the latest incarnations alone.
pub struct Fenced {
    pub network: Arc<dyn Network>,
    pub roster: Arc<Roster>,
}

impl Network for Fenced {
    fn exchange(&self, peer: ReplicaId, link: Link, requests: Requests) -> Responses {
        let call = Call::new(&self.roster);
        if let Err(why) = call.check() {
            return stream::iter([Err(why)]).boxed();
        }
        let sending = call.clone();
        let stamped = requests.scan((), move |(), request| {
            let roster = sending.check().and_then(|()| sending.tell());
            ready(roster.ok().map(|roster| Request {
                epoch: sending.epoch_with(&roster),
                roster,
                ..request
            }))
        });
        let responses = self.network.exchange(peer, link, stamped.boxed());
        responses.map(move |response| call.receive(peer, response?)).boxed()
    }
}

impl Roster {
    /// Has `serve` answer those of `requests` that come while neither end is superseded.
    ///
    /// Only a caller that the transport knows for a replica `is_heeded`. Anyone else may hold a
    /// retired key, with which it could claim that replica's place.
    pub fn fence(
        self: &Arc<Self>,
        is_heeded: bool,
        requests: Requests,
        serve: impl FnOnce(Requests) -> Responses,
    ) -> Responses {
        let call = Call::new(self);
        let (hearing, sending) = (call.clone(), call.clone());
        let admitted = requests.take_while(move |request| {
            let heard = hearing.hear(&request.roster, request.epoch, is_heeded);
            ready(heard.and_then(|_| hearing.check()).is_ok())
        });
        let refusal = stream::once(async move { call.check().err().map(Err) }).filter_map(ready);
        serve(admitted.boxed()).chain(refusal).map(move |response| sending.send(response)).boxed()
    }
}

#[tokio::test]
async fn calls_that_are_open_end_both_ways_when_the_other_process_is_superseded() {
    use futures::channel::mpsc::unbounded;

    struct Canned(Mutex<Option<Responses>>);

    impl Network for Canned {
        fn exchange(&self, _: ReplicaId, _: Link, _: Requests) -> Responses {
            self.0.lock().take().unwrap()
        }
    }

    let directory = tempfile::tempdir().unwrap();
    let judge = crate::LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    judge.ready().await;
    let [own, old] = [0, 1].map(|id| judge.replica(id).unwrap().roster.clone());
    let (roster, _) = old.stamp(None).unwrap().unwrap();

    let ((ask, requests), (answer, responses)) = (unbounded(), unbounded());
    let served = Arc::new(Mutex::new(0));
    let count = served.clone();
    let serve = move |_| {
        *count.lock() += 1;
        Ok(Response::default())
    };
    let mut incoming = own.fence(true, requests.boxed(), |requests| requests.map(serve).boxed());
    let network = Arc::new(Canned(Some(responses.map(Ok).boxed()).into()));
    let fenced = Fenced { network, roster: own.clone() };
    let mut outgoing = fenced.exchange(1, Link::Log, stream::empty().boxed());
    let mut passes = async |roster: Bytes| {
        ask.unbounded_send(Request { roster: roster.clone(), ..<_>::default() }).unwrap();
        answer.unbounded_send(Response { roster, ..<_>::default() }).unwrap();
        incoming.next().await;
        let is_served = std::mem::take(&mut *served.lock()) > 0;
        (is_served, outgoing.next().await.unwrap().is_ok())
    };
    assert_eq!(passes(roster).await, (true, true));
    assert_eq!(passes(Bytes::new()).await, (true, true));

    let crate::Config { genesis, identity, .. } = &old.config;
    let successor = Incarnation { number: u64::MAX, ..old.known.borrow().own };
    let successor = super::Credential::sign(genesis, identity, successor, None);
    let latest = [None, Some(successor), None, None, None];
    own.merge(&CrashVector { sender: 1, latest, seated: <_>::default() }).unwrap();
    assert_eq!(passes(Bytes::new()).await, (false, false));
}
