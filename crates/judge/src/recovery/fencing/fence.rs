//! The roster, applied to every message of every call, in both directions.
//!
//! A call's first message each way carries the sender's crash vector, and so does the first after each
//! change. A call ends as soon as either side knows that either process has been superseded, or that the
//! two are in different histories.

use std::future::ready;
use std::io;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;

use super::crash_vector::CrashVector;
use super::incarnation::Incarnation;
use super::roster::Roster;
use crate::ReplicaId;
use crate::consensus::peer::{HistoryStart, are_different};
use crate::host::{Link, Network};
use crate::proto::{Request, Response};

type Requests = BoxStream<'static, Request>;
type Responses = BoxStream<'static, io::Result<Response>>;

/// Why a call between replicas of different histories has ended.
#[derive(Debug, thiserror::Error)]
#[error("that replica's disk is in another history")]
pub struct OtherHistory;

/// One end of one call.
struct Call {
    roster: Arc<Roster>,
    /// This process as the call began. One that has since claimed a later number must call again.
    own: Incarnation,
    /// The process at the other end, once it has said.
    other: OnceLock<(ReplicaId, Incarnation)>,
    /// The history that it last named in this call.
    others_history: Mutex<Option<HistoryStart>>,
    /// The version of the roster that it was last sent.
    told: Mutex<Option<u64>>,
}

impl Call {
    fn new(roster: &Arc<Roster>) -> Arc<Self> {
        Arc::new(Self {
            roster: roster.clone(),
            own: roster.own(),
            other: OnceLock::new(),
            others_history: None.into(),
            told: None.into(),
        })
    }

    /// Reads a message's crash vector, if it has one. News in it is taken up only if `is_trusted`.
    fn hear(&self, vector: &[u8], is_trusted: bool) -> io::Result<Option<CrashVector>> {
        if vector.is_empty() {
            return Ok(None);
        }
        let vector: CrashVector = borsh::from_slice(vector)?;
        let sender = vector.incarnation(vector.sender).ok_or(io::ErrorKind::InvalidData)?;
        self.other.get_or_init(|| (vector.sender, sender));
        *self.others_history.lock() = vector.history.map(|it| it.start);
        if is_trusted {
            self.roster.merge(&vector)?;
        }
        Ok(Some(vector))
    }

    /// Fails if the two ends are in different histories, or the process at either has been superseded.
    fn check(&self) -> io::Result<()> {
        self.check_history()?;
        // The operator speaks to a process, whatever number that takes meanwhile.
        let own = if self.other.get().is_some() { self.own } else { self.roster.own() };
        let mut ends = self.other.get().copied().into_iter().chain([(self.roster.config.id, own)]);
        match ends.find(|&(replica, it)| self.roster.has_successor(replica, it)) {
            Some((replica, _)) => Err(io::Error::other(format!(
                "another process has taken the place of this one as replica {replica}"
            ))),
            None => Ok(()),
        }
    }

    fn check_history(&self) -> io::Result<()> {
        let others = *self.others_history.lock();
        match are_different(self.roster.disk().history, others) {
            true => Err(io::Error::other(OtherHistory)),
            false => Ok(()),
        }
    }

    /// The crash vector for the next message, or no bytes if the other end has it.
    fn tell(&self) -> io::Result<Bytes> {
        let mut told = self.told.lock();
        let Some((vector, version)) = self.roster.crash_vector(*told)? else {
            return Ok(Bytes::new());
        };
        *told = Some(version);
        Ok(vector)
    }

    /// Lets a response in. A peer that has not taken up this process's claim might still count its
    /// predecessor, so what it says is worth nothing.
    fn receive(&self, response: Response) -> io::Result<Response> {
        let is_unknown = |it: CrashVector| it.incarnation(self.roster.config.id) < Some(self.own);
        let vector = self.hear(&response.roster, true)?;
        self.check_history()?;
        if vector.is_some_and(is_unknown) || self.other.get().is_none() {
            return Err(io::Error::other("the peer has yet to hear of this process"));
        }
        self.check().map(|()| response)
    }

    /// Lets a response out. A caller that is shut out gets only the crash vector, which tells it why.
    fn send(&self, response: io::Result<Response>) -> io::Result<Response> {
        let kind = match self.check() {
            Ok(()) => response?.kind,
            Err(why) if self.other.get().is_none() => return Err(why),
            Err(_) => None,
        };
        let roster = if self.other.get().is_some() { self.tell()? } else { Bytes::new() };
        Ok(Response { kind, roster })
    }
}

/// The network, between the latest incarnations of one history alone.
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
            ready(roster.ok().map(|roster| Request { roster, ..request }))
        });
        let responses = self.network.exchange(peer, link, stamped.boxed());
        responses.map(move |response| call.receive(response?)).boxed()
    }
}

impl Roster {
    /// Has `serve` answer those of `requests` that come while neither end is shut out.
    ///
    /// Only a caller that the transport knows for a replica `is_trusted`. Anyone else may hold a
    /// retired key, with which it could claim that replica's place.
    pub fn fence(
        self: &Arc<Self>,
        is_trusted: bool,
        requests: Requests,
        serve: impl FnOnce(Requests) -> Responses,
    ) -> Responses {
        let call = Call::new(self);
        let (hearing, sending) = (call.clone(), call.clone());
        let admitted = requests.take_while(move |request| {
            let heard = hearing.hear(&request.roster, is_trusted);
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
    let (roster, _) = old.crash_vector(None).unwrap().unwrap();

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
    let successor = Incarnation { number: u64::MAX, ..old.own() };
    let successor = super::incarnation::Credential::sign(genesis, identity, successor, None);
    let mut record = super::record::Record::default();
    record.latest[1] = Some(successor);
    own.merge(&CrashVector::of(1, &record)).unwrap();
    assert_eq!(passes(Bytes::new()).await, (false, false));
}

#[tokio::test]
async fn a_peer_cannot_move_a_replica_into_a_history_that_the_operator_did_not_sign() {
    use super::record::{Record, SignedHistory};
    use crate::HistoryStart;

    let directory = tempfile::tempdir().unwrap();
    let judge = crate::LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    judge.ready().await;
    let [own, peer] = [0, 1].map(|id| judge.replica(id).unwrap().roster.clone());
    let history = own.disk().history.unwrap();

    let later = HistoryStart { term: tollgate_protocol::TERMS_PER_EPOCH, ..history };
    let crate::Config { genesis, identity, .. } = &peer.config;
    let forged = SignedHistory::new(&identity.sign(genesis.cluster, later));
    let record = Record { history: Some(forged), ..Record::default() };
    assert!(own.merge(&CrashVector::of(1, &record)).is_err());
    assert_eq!(own.disk().history, Some(history));
}
