//! Linearizable reads, on any replica.
//!
//! A read waits until this replica has applied all that the leader had committed when the read
//! began. Log time in turn waits for the reads that a bonded party's moves need.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::sync::{Semaphore, watch};
use tollgate_protocol::{
    GameParams, Identity, KeptClaim, Page, PartyKey, Query, ReceiptRoot, Refusal, Reply, Scope,
    Transcript, Work,
};
use tollgate_wire::Unavailable;

use crate::clock_driver::{FollowerLag, Service, Wait};
use crate::consensus::peer::Peers;
use crate::consensus::raft::{Leadership, Raft};
use crate::consensus::read_index::{NextRound, Rounds};
use crate::consensus::read_queue::{Owner, ReadQueue};
use crate::payloads::Payloads;
use crate::recovery::Rejoin;
use crate::state::{Machine, Progress, RulesReply};
use crate::{Position, ReplicaId};

/// A replica that takes longer is cut off or far behind, and another will do better.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Queries run on the rules' thread, so an entry waits behind at most this weight of parties'
/// queries. Free places are refilled only once in each round of the parties' runtime, so small
/// queries need many.
const RUNNING_FOR_PARTIES: u32 = 4 * Query::PAGE_WEIGHT;
/// The same for strangers, who have a queue of their own.
const RUNNING_FOR_STRANGERS: usize = 2 * Query::PAGE_WEIGHT as usize;
/// The same for holders of accounts, who are not bonded.
const RUNNING_FOR_HOLDERS: u32 = 2 * Query::PAGE_WEIGHT;
/// This leaves threads for the peers that wait for payloads.
const READS_AT_ONCE: u32 = 4;
/// A page is read in parts of so many answers, side by side. Owners take turns by these parts, and each shows the
/// clock that a slow disk still works.
const ANSWERS_A_READ: usize = 8;

/// Which queue a query waits in. The ports bound the length of each.
#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Party(Owner),
    Holder(PartyKey),
    /// A key with no account may still be a reader's.
    Stranger(Option<PartyKey>),
}

impl Asker {
    /// The key that its connection has proven.
    fn key(self) -> Option<PartyKey> {
        match self {
            Self::Party(key) | Self::Stranger(key) => key,
            Self::Holder(key) => Some(key),
        }
    }
}

pub(crate) struct Reads {
    id: ReplicaId,
    identity: Identity,
    rejoin: Arc<Rejoin>,
    machine: Arc<Machine>,
    next_round: NextRound,
    parties: ReadQueue,
    holders: ReadQueue,
    strangers: Arc<Semaphore>,
    payloads: Arc<Payloads>,
    /// The queue in which pages of transcripts wait for the disk.
    readers: ReadQueue,
    lag: FollowerLag,
}

impl Reads {
    /// The reads, and the task that asks the leader for them.
    pub fn new(
        id: ReplicaId,
        identity: Identity,
        raft: Raft,
        peers: Peers,
        rejoin: Arc<Rejoin>,
        (payloads, lag): (Arc<Payloads>, FollowerLag),
        leadership: watch::Receiver<Leadership>,
    ) -> (Self, impl Future<Output = ()>) {
        let meters = payloads.machine().meters.clone();
        let (next_round, task) =
            Rounds { id, raft, peers, leadership, meters, beat: payloads.beat.clone() }.start();
        let parties = ReadQueue::new(RUNNING_FOR_PARTIES);
        let strangers = Semaphore::new(RUNNING_FOR_STRANGERS).into();
        let holders = ReadQueue::new(RUNNING_FOR_HOLDERS);
        let machine = payloads.machine().clone();
        let readers = ReadQueue::new(READS_AT_ONCE);
        (
            Self {
                id,
                identity,
                rejoin,
                machine,
                next_round,
                parties,
                holders,
                strangers,
                payloads,
                readers,
                lag,
            },
            task,
        )
    }
}

impl Reads {
    /// The reply that the leader would have given at some moment during this call.
    pub async fn read(&self, query: Query, asker: Asker) -> Result<Reply, Unavailable> {
        self.become_current().await?;
        self.ask_rules(query, asker).await
    }

    /// The first half of a read: waits until all that was committed before this call has been applied.
    pub async fn become_current(&self) -> Result<(), Unavailable> {
        if !self.rejoin.is_serving() {
            return Err(self.unavailable("is rejoining"));
        }
        let current = tokio::time::timeout(TIMEOUT, self.catch_up()).await;
        current
            .map_err(|_| self.unavailable("is behind"))?
            .ok_or_else(|| self.unavailable("cannot reach a leader"))
    }

    /// The second half. A query keeps its place until it has run, even if its asker has given up.
    pub async fn ask_rules(&self, query: Query, asker: Asker) -> Result<Reply, Unavailable> {
        let names_answers = matches!(query, Query::Transcripts(Scope::Only(_)));
        let (query, reader) = match query {
            Query::SignedRead(request) => {
                if let Err(refusal) = request.verify(self.machine.genesis.cluster) {
                    return Ok(Reply::Refused(refusal));
                }
                if request.body.expires_at < self.machine.now() {
                    return Ok(Reply::Refused(Refusal::Late));
                }
                (Query::Transcripts(Scope::Only(vec![request.body.answer])), Some(request.signer))
            }
            query => (query, asker.key()),
        };
        let Progress { applied, is_public, .. } = *self.machine.progress().borrow();
        if query.shows_tokens()
            && reader.is_some()
            && !is_public
            && self.rejoin.is_closed(applied.term)
        {
            // A watcher would take a refusal for its removal.
            return Err(self.unavailable("waits for the operator to say who may read"));
        }
        // The charter would still be the last history's, and say that the market is open.
        if matches!(query, Query::Charter) && self.rejoin.unlogged_history(applied.term).is_some() {
            return Err(self.unavailable("waits for the first entry of a new history"));
        }
        let in_turn = async |queue: &ReadQueue, owner, query: Query| {
            let mut turn = queue.take(owner, query.weight()).await;
            self.machine.query(query, reader, move || turn.begin()).await
        };
        let is_for_receipt = matches!(query, Query::Answer { games_from: Query::NO_GAMES, .. });
        let wait = match (asker, query_paid_ms(&self.machine.genesis.settings, &query)) {
            (Asker::Party(Some(key)), Some(ms)) => Some(self.lag.wait((key, Service::Reads), ms)),
            _ => None,
        };
        let reply = match asker {
            Asker::Party(owner) => in_turn(&self.parties, owner, query).await,
            Asker::Holder(key) => in_turn(&self.holders, Some(key), query).await,
            Asker::Stranger(_) => {
                let place = self.strangers.clone().acquire_many_owned(query.weight()).await;
                self.machine.query(query, reader, move || _ = &place).await
            }
        };
        let mut reply = match reply.map_err(|_| self.unavailable("has stopped"))? {
            RulesReply::Whole(reply) => {
                wait.inspect(Wait::note_progress);
                reply
            }
            RulesReply::Headers(page) => {
                return self.add_payloads(page, (asker.key(), wait), names_answers).await;
            }
        };
        if is_for_receipt && let Reply::Answer(Some(view)) = &mut reply {
            let root = ReceiptRoot::alone(&view.receipt, view.server);
            let signed = self.identity.sign(self.machine.genesis.cluster, root);
            view.signature = Some(signed.signature);
        }
        Ok(reply)
    }

    /// Only a query that `names_answers` can be asked again without those whose tokens are missing.
    async fn add_payloads(
        &self,
        page: Page<KeptClaim>,
        (owner, wait): (Owner, Option<Wait>),
        names_answers: bool,
    ) -> Result<Reply, Unavailable> {
        let search =
            async { self.payloads.complete(self.read_own(&page.items, owner, wait).await?).await };
        match search.await {
            Ok(search) if search.missing.is_empty() => {
                Ok(Reply::Transcripts(Page { items: search.found, next: page.next }))
            }
            Ok(search) if names_answers => Ok(Reply::Missing(search.missing)),
            _ => Err(self.unavailable("lacks some of these tokens")),
        }
    }

    /// The `wait` ends with this replica's own disk. What that lacks, a party can ask another replica for.
    async fn read_own(
        &self,
        claims: &[KeptClaim],
        owner: Owner,
        mut wait: Option<Wait>,
    ) -> io::Result<Vec<(KeptClaim, Option<Transcript>)>> {
        let read = |part: Vec<KeptClaim>| async move {
            let mut turn = self.readers.take(owner, 1).await;
            self.payloads.read_own(part, move || turn.begin()).await
        };
        let parts = Vec::from_iter(claims.chunks(ANSWERS_A_READ).map(<[_]>::to_vec));
        let mut parts = stream::iter(parts).map(read).buffered(READS_AT_ONCE as usize);
        let (mut own, mut paid) = (Vec::with_capacity(claims.len()), Work(0));
        while let Some(part) = parts.next().await {
            let part = part?;
            if let Some(wait) = &mut wait {
                let settings = &self.machine.genesis.settings;
                paid.0 +=
                    part.iter().map(|it| settings.read_time(it.0.summary.lengths).0).sum::<u64>();
                wait.raise_to(paid.0 / 1000);
                wait.note_progress();
            }
            own.extend(part);
        }
        Ok(own)
    }

    fn unavailable(&self, why: &str) -> Unavailable {
        Unavailable(format!("replica {} {why}; ask another replica", self.id))
    }

    /// The leader's index is never before its own first entry. So a replica that is past it in an
    /// earlier term holds entries that have been [undone](crate::recovery::undone_entries), and has yet to notice.
    async fn catch_up(&self) -> Option<()> {
        let Position { term, index } = self.next_round.position().await?;
        self.machine
            .progress()
            .wait_for(|progress| progress.applied.index >= index && progress.applied.term >= term)
            .await
            .ok()
            .map(drop)
    }
}

#[tokio::test]
async fn a_party_s_query_does_not_wait_behind_strangers() {
    use futures::FutureExt;

    let directory = tempfile::tempdir().unwrap();
    let judge = crate::LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    let replica = judge.replica(judge.ready().await).unwrap();
    let _running = replica.reads.strangers.acquire_many(RUNNING_FOR_STRANGERS as u32).await;
    let mut crowd = Vec::from_iter(
        (0..5000).map(|_| replica.reads.ask_rules(Query::Models, Asker::Stranger(None)).boxed()),
    );
    assert!(crowd.iter_mut().all(|query| query.now_or_never().is_none()));
    assert_eq!(
        replica.reads.ask_rules(Query::Models, Asker::Party(None)).await,
        Ok(Reply::Models(vec![]))
    );
}

/// The least log time that a bonded party's `query` pays for, however few tokens it reads. None if the clock
/// does not wait for it.
fn query_paid_ms(settings: &GameParams, query: &Query) -> Option<u64> {
    match query {
        // A page of either list holds what deadlines allow twenty ticks for, at the least.
        Query::OwedMoves { .. } | Query::LateServers(_) => Some(4 * settings.max_tick_ms),
        Query::Transcripts(_) => Some(settings.max_tick_ms),
        _ => None,
    }
}
