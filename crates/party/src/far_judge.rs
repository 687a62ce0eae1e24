//! For tests on a paused clock: a judge at the far end of a slow link, whose log stands still.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};
use tollgate_client::{Client, Landmark};
use tollgate_model::Model;
use tollgate_protocol::*;
use tollgate_protocol::{Access, Admission};
use tollgate_vm::tokens_root;
use tollgate_wire::*;

pub const LAST_INDEX: u64 = 100;
const CLUSTER: ClusterId = ClusterId([1; 32]);

/// The claim that the judge has under that number.
pub fn landmark(answer: u64) -> Landmark {
    Landmark { answer: AnswerNo(answer), window_closes_at: LogTime(1), id: Prefix(0), root: 0 }
}

/// A connection takes two round trips, and every call one.
#[derive(Clone)]
pub struct FarJudge {
    trip: Duration,
    manifest: Manifest,
    /// Every key's account. Only its seats and its speed ever change.
    pub account: Arc<Mutex<AccountView>>,
    /// When it was first asked what a party owes.
    pub asked_for_pending_moves_at: Arc<Mutex<Option<Instant>>>,
    /// When it last lost its connections. Those made before then answer nothing more.
    pub cut_at: Arc<Mutex<Option<Instant>>>,
    /// The wrong answers that are open, in order. It has no other to be checked.
    pub lies: Vec<AnswerNo>,
    /// Those of them whose tokens it cannot get.
    pub missing: Arc<Mutex<Vec<AnswerNo>>>,
    /// Every transaction that it has been sent, and when that was sent.
    pub transactions: Arc<Mutex<Vec<(Transaction, Instant)>>>,
    /// What it says to a challenge that is in time, if it takes none.
    pub challenge_refusal: Arc<Mutex<Option<Refusal>>>,
    /// How long a read of tokens takes.
    pub tokens_trip: Duration,
    /// The log time. The lies were claimed at 0.
    pub now: LogTime,
    dialled_at: Instant,
}

impl FarJudge {
    pub fn new(trip: Duration) -> Self {
        let manifest = tollgate_player::manifest(&Model::tiny(), "tiny");
        let account = Arc::new(Mutex::new(account()));
        let (asked_for_pending_moves_at, cut_at, lies, transactions) = Default::default();
        let dialled_at = Instant::now();
        Self {
            trip,
            manifest,
            account,
            asked_for_pending_moves_at,
            cut_at,
            lies,
            transactions,
            missing: Arc::default(),
            challenge_refusal: Arc::default(),
            tokens_trip: trip,
            now: LogTime(0),
            dialled_at,
        }
    }

    pub fn connect(trip: Duration) -> Client {
        Self::new(trip).client()
    }

    pub fn client(&self) -> Client {
        let key = PartyKey([0; 32]);
        let genesis = Genesis {
            cluster: CLUSTER,
            operator: key,
            replicas: [key; _],
            settings: GameParams::default(),
            terms: Economics::default(),
        };
        Client::new(genesis, self.clone(), 0)
    }

    /// Hands over `word` after a `wait`, unless this connection has been lost by then.
    async fn carry<T>(self, wait: Duration, word: T) -> T {
        sleep(wait).await;
        if *self.cut_at.lock().unwrap() > Some(self.dialled_at) {
            std::future::pending().await
        }
        word
    }

    fn accept(&self, Submission { id, batch, .. }: Submission) -> Ack {
        let transactions = Batch::open(CLUSTER, &batch).unwrap().body.transactions;
        for transaction in &transactions {
            self.transactions.lock().unwrap().push((transaction.clone(), Instant::now()));
            if let &Transaction::Declare { speed, .. } = transaction {
                self.account.lock().unwrap().speed = speed;
            }
            if let &Transaction::Seat { version, model, is_taken } = transaction {
                let seat = SeatView {
                    model,
                    version,
                    is_taken,
                    bond: Credits::ZERO,
                    audits: 0,
                    reports: None,
                };
                self.account.lock().unwrap().seats = vec![seat];
            }
            if let &Transaction::SuspendSeat { version, .. } = transaction {
                let seat = &mut self.account.lock().unwrap().seats[0];
                (seat.version, seat.is_taken) = (version, false);
            }
        }
        let is_open = self.now.0 < GameParams::default().challenge_window_ms
            || self.account.lock().unwrap().seats.iter().any(|seat| seat.reports.is_some());
        let outcome = |transaction: &Transaction| match transaction {
            Transaction::ChallengeMany { .. } if !is_open => Err(Refusal::Late),
            Transaction::ChallengeMany { .. } => {
                let begun = Effect::Backed { assertion: AssertionNo(1), ahead: 0 };
                self.challenge_refusal.lock().unwrap().clone().map_or(Ok(begun), Err)
            }
            _ => Ok(Effect::Accepted),
        };
        let response = Response::Outcomes(transactions.iter().map(outcome).collect());
        Ack { id, credit: None, response, entry: None }
    }

    fn claim(&self, answer: AnswerNo, window_closes_at: LogTime) -> Transcript {
        let (id, root) = (AnswerId([0; 32]), Root::from([0; 32]));
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(&[0]),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
            salt: Salt::NONE,
        };
        let (server, model) = (PartyKey([0; 32]), self.manifest.root());
        let (prompt, output) = (vec![0], vec![0]);
        Transcript {
            answer,
            id,
            user: PartyKey([0; 32]),
            server,
            model,
            task,
            prompt,
            output,
            root,
            window_closes_at,
            pass_lock: PassLock::NONE,
        }
    }

    fn lies(&self, is_wanted: impl Fn(&AnswerNo) -> bool) -> Vec<Transcript> {
        let closes_at = LogTime(GameParams::default().challenge_window_ms);
        self.lies.iter().copied().filter(is_wanted).map(|it| self.claim(it, closes_at)).collect()
    }

    fn view(&self, answer: AnswerNo) -> AnswerView {
        let lie = self.lies(|&it| it == answer).pop();
        let claim = lie.unwrap_or_else(|| self.claim(answer, landmark(answer.0).window_closes_at));
        let Transcript { id, server, model, root, window_closes_at, .. } = claim;
        let receipt = Receipt {
            id,
            answer,
            root,
            output_len: 1,
            output_root: root,
            price: Credits::ZERO,
            claimed_at: LogTime(0),
            window_closes_at,
        };
        AnswerView {
            receipt,
            status: Status::Pending,
            user: server,
            server,
            model,
            lengths: claim.lengths(),
            collateral: Credits::ZERO,
            refunded_by: None,
            audit: None,
            now: LogTime(0),
            games: Page { items: vec![], next: None },
            is_pruned: false,
            challenge_locks: Default::default(),
            is_public: true,
            signature: None,
            cached_tokens: 0,
        }
    }
}

fn account() -> AccountView {
    AccountView {
        key: PartyKey([0; 32]),
        funds: Funds::default(),
        is_bonded: true,
        record: tollgate_protocol::Record::default(),
        allowance_ms: 0,
        owed_moves: 0,
        owed_work: Work(0),
        speed: Speed::FLOOR,
        speed_version: 0,
        least_move: Default::default(),
        load: Work(0),
        obligations: vec![],
        offer_version: 0,
        offer: None,
        offer_expires_at: LogTime(0),
        recent: RecentSales::default(),
        standby: None,
        standby_version: 0,
        held_for_refunds: <_>::default(),
        processes: <_>::default(),
        seats: vec![],
        permit: None,
        net_transfers: 0,
        owns_name: false,
        liability: Credits::ZERO,
        timed_load: <_>::default(),
        is_listed: true,
    }
}

fn overview(lies: &[AnswerNo]) -> Overview {
    Overview {
        now: LogTime(0),
        settings: GameParams::default(),
        terms: Economics::default(),
        terms_version: 0,
        counts: Counts { claimed: lies.last().map_or(0, |it| it.0 + 1), ..Counts::default() },
        first_open: lies.first().copied().unwrap_or_default(),
        pruned_before: AnswerNo(0),
        prunable_before: AnswerNo(0),
        issued: Credits::ZERO,
        burned: Credits::ZERO,
        redeemed: Credits::ZERO,
        claims_hash: Root::default(),
    }
}

impl Dial for FarJudge {
    fn replicas(&self) -> u64 {
        5
    }

    fn dial(&self, _: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let judge = Arc::new(Self { dialled_at: Instant::now(), ..self.clone() });
        sleep(2 * self.trip).map(|()| Ok(judge as _)).boxed()
    }
}

impl Judge for FarJudge {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        let period = pace.period(&GameParams::default());
        let heartbeat = Heartbeat {
            term: 0,
            leader: Some(0),
            now: self.now,
            lag_ms: 0,
            history: None,
            pause: None,
        };
        let judge = self.clone();
        stream::unfold(self.trip, move |wait| judge.clone().carry(wait, Some((heartbeat, period))))
            .boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let judge = self.clone();
        // A batch need not wait for the outcome of the one before it.
        let acks = submissions.map(move |it| judge.clone().carry(judge.trip, judge.accept(it)));
        acks.buffered(16).boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let trip =
            if matches!(query, Query::Transcripts(_)) { self.tokens_trip } else { self.trip };
        let reply = match query {
            Query::Answer { answer: AnswerRef::No(no), .. } => Reply::Answer(Some(self.view(no))),
            Query::Answer { .. } => Reply::Answer(Some(self.view(AnswerNo(0)))),
            Query::Account(_) => Reply::Account(Some(self.account.lock().unwrap().clone())),
            Query::PendingMoves { .. } => {
                self.asked_for_pending_moves_at.lock().unwrap().get_or_insert_with(Instant::now);
                Reply::PendingMoves(Page { items: vec![], next: None })
            }
            Query::OwedMoves { .. } => Reply::OwedMoves(<_>::default()),
            Query::Access(_) => Reply::Access(Access {
                is_public: false,
                admission: Admission { version: 1, is_admitted: true },
            }),
            Query::Charter => Reply::Charter(<_>::default()),
            Query::Staffing => Reply::Staffing(vec![]),
            Query::Models => Reply::Models(vec![self.manifest.clone()]),
            Query::LateServers(_) => Reply::LateServers(Page { items: vec![], next: None }),
            Query::Overview => Reply::Overview(Overview { now: self.now, ..overview(&self.lies) }),
            Query::Overturned { .. } => Reply::Overturned(Page { items: vec![], next: None }),
            Query::ClaimNotes(from) => {
                let note = |it: Transcript| it.summary(&self.manifest.image).unwrap().note();
                let items = self.lies(|&it| it >= from).into_iter().map(note).collect();
                Reply::ClaimNotes(Page { items, next: None })
            }
            Query::Transcripts(Scope::Only(named)) => {
                let mut missing = self.missing.lock().unwrap().clone();
                missing.retain(|it| named.contains(it));
                let page = Page { items: self.lies(|it| named.contains(it)), next: None };
                if missing.is_empty() { Reply::Transcripts(page) } else { Reply::Missing(missing) }
            }
            other => unimplemented!("{other:?}"),
        };
        self.clone().carry(trip, Ok(reply)).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        let cursor = Cursor::at(LAST_INDEX);
        let event_batch = EventBatch { cursor, now: self.now, gap: false, events: vec![] };
        sleep(self.trip).map(|()| event_batch).into_stream().chain(stream::pending()).boxed()
    }
}
