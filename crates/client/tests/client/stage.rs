//! Replicas that heartbeat, accept and number the ticks in their feed, and freeze when told to.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};
use tollgate_client::{Client, Listener, Party, Standing};
use tollgate_protocol::*;
use tollgate_wire::*;

pub const TICK_MS: u64 = 100;
pub const ROUND_TRIP: Duration = Duration::from_millis(10);
const CLUSTER: ClusterId = ClusterId([1; 32]);

#[derive(Clone, Default)]
pub struct Script {
    pub term: u64,
    pub leader: ReplicaId,
    pub frozen: Vec<ReplicaId>,
    /// What each acknowledgement grants, if not the most.
    pub credit: Option<u64>,
    /// Every transaction is refused as busy.
    pub is_busy: bool,
    /// Batches are answered one after another.
    pub is_serial: bool,
    /// Every answer takes this much longer.
    pub delay: Duration,
    pub oldest_cursor: u64,
    /// They are five seconds behind, and say so.
    pub lagging: Vec<ReplicaId>,
    /// Streams of heartbeats that were opened before this last changed fall silent.
    pub boots: u64,
    /// They heartbeat, and answer nothing else.
    pub stuck: Vec<ReplicaId>,
    /// They say that they cannot hear the party.
    pub deaf: Vec<ReplicaId>,
    /// Log time stands still.
    pub is_paused: bool,
    /// They heartbeat, and turn every batch and query away.
    pub refusing: Vec<ReplicaId>,
    /// A connection to one of them falls silent once it is asked for the feed.
    pub narrow: Vec<ReplicaId>,
    /// Its log time has stopped there, and it reports no lag.
    pub stopped: Option<(ReplicaId, LogTime)>,
    /// They say that they are an epoch further on.
    pub in_next_epoch: Vec<ReplicaId>,
    /// They refuse every transaction as repeated, with no delay.
    pub repeating: Vec<ReplicaId>,
    /// What they say in place of that.
    pub repeat: Option<Outcome>,
    /// No new connection can be made: calls are refused at once if this is true, and otherwise never answered.
    pub refuses_calls: Option<bool>,
    /// A new connection takes this twice, and a new stream of heartbeats once.
    pub slow_trip: Duration,
    /// In place of the usual 2 s, which make resting heartbeats frequent.
    pub response_window_ms: Option<u64>,
    pub challenge_window_ms: Option<u64>,
    pub query_delay: Duration,
    /// A new feed's first event batch takes this long.
    pub feed_delay: Duration,
    /// A reply's bytes arrive all through its delay, and no heartbeat passes them.
    pub replies_block: bool,
    /// The one claim in the log. The feed tells of it at every tick.
    pub claim: Option<Transcript>,
    /// They reply that there is no such claim.
    pub denying: Vec<ReplicaId>,
    /// A replica's reply to a query for transcripts, by the first answer that it names.
    pub transcripts: Option<Arc<dyn Fn(ReplicaId, AnswerNo) -> Reply + Send + Sync>>,
    settings: GameParams,
    ticks: u64,
}

#[derive(Default)]
pub struct Seen {
    pub batches: Vec<(ReplicaId, Vec<Transaction>)>,
    pub feeds: Vec<ReplicaId>,
    pub queries: usize,
    pub first_reply_at: Option<Instant>,
    /// The replica of each connection that has been made, and whether that is still open.
    lines: Vec<(ReplicaId, Weak<Replica>)>,
    pub paces: Vec<Pace>,
    pub heartbeats: usize,
    pub most_in_flight: usize,
    /// By lane, as the judge counts them.
    in_flight: [usize; 4],
    /// The most that was unanswered in a lane when another batch came.
    pub most_unanswered: u64,
    unanswered: [u64; 4],
    /// It stands in for the party's cache.
    given_up_epochs: BTreeSet<u64>,
}

#[derive(Clone, Default)]
pub struct Stage {
    script: watch::Sender<Script>,
    pub seen: Arc<Mutex<Seen>>,
}

impl Stage {
    /// A stage on which log time runs unless the leader is frozen, and a party that has found its
    /// home there. It tries the replicas in the order of their numbers.
    pub async fn open() -> (Self, Party) {
        Self::default().begin().await
    }

    /// The same, for a script that has been edited.
    pub async fn begin(self) -> (Self, Party) {
        let stage = self;
        let ticker = stage.clone();
        tokio::spawn(async move {
            loop {
                sleep(Duration::from_millis(TICK_MS)).await;
                ticker.edit(|it| {
                    it.ticks += u64::from(!it.is_paused && !it.frozen.contains(&it.leader))
                });
            }
        });
        let identity = Identity::from_secret([2; 32]);
        let response_window_ms = stage.script.borrow().response_window_ms.unwrap_or(2000);
        let mut settings = GameParams { response_window_ms, ..GameParams::default() };
        settings.challenge_window_ms =
            stage.script.borrow().challenge_window_ms.unwrap_or(settings.challenge_window_ms);
        stage.edit(|script| script.settings = settings);
        let (key, terms) = (identity.key(), Economics::default());
        let genesis =
            Genesis { cluster: CLUSTER, operator: key, replicas: [key; _], settings, terms };
        let client = Client::new(genesis, stage.clone(), 0);
        while !client.standings().contains(&Standing::Follower) {
            sleep(ROUND_TRIP).await;
        }
        (stage, client.party(identity))
    }

    pub fn edit(&self, change: impl FnOnce(&mut Script)) {
        self.script.send_modify(change);
    }

    /// The log goes back to its start, in a new epoch.
    pub fn restore(&self) {
        self.edit(|script| (script.term, script.ticks) = (script.term + TERMS_PER_EPOCH, 0));
    }

    pub fn dials(&self) -> usize {
        self.seen.lock().unwrap().lines.len()
    }

    pub fn open_lines(&self) -> Vec<ReplicaId> {
        let lines = &self.seen.lock().unwrap().lines;
        lines.iter().filter(|line| line.1.strong_count() > 0).map(|line| line.0).collect()
    }

    pub fn now(&self) -> LogTime {
        LogTime(self.script.borrow().ticks * TICK_MS)
    }

    pub fn replicas_sent_to(&self) -> Vec<ReplicaId> {
        self.seen.lock().unwrap().batches.iter().map(|batch| batch.0).collect()
    }
}

impl Dial for Stage {
    fn given_up_epochs(&self) -> BTreeSet<u64> {
        self.seen.lock().unwrap().given_up_epochs.clone()
    }

    fn set_given_up(&self, epoch: u64, is_given_up: bool) {
        let epochs = &mut self.seen.lock().unwrap().given_up_epochs;
        epochs.remove(&epoch);
        epochs.extend(is_given_up.then_some(epoch));
    }

    fn replicas(&self) -> u64 {
        5
    }

    fn dial(&self, id: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        match self.script.borrow().refuses_calls {
            Some(true) => return ready(Err(Unavailable("no such name".to_owned()))).boxed(),
            Some(false) => return std::future::pending().boxed(),
            None => {}
        }
        let replica = Arc::new(Replica { id, stage: self.clone(), blocked: Arc::default() });
        self.seen.lock().unwrap().lines.push((id, Arc::downgrade(&replica)));
        match self.script.borrow().slow_trip {
            Duration::ZERO => ready(Ok(replica as _)).boxed(),
            trip => sleep(2 * trip).map(|()| Ok(replica as _)).boxed(),
        }
    }
}

#[derive(Clone)]
struct Replica {
    id: ReplicaId,
    stage: Stage,
    /// Since when the connection has carried no heartbeats, and whether it carries a reply in their
    /// place.
    blocked: Arc<Mutex<Option<(Instant, bool)>>>,
}

impl Replica {
    async fn when(&self, holds: impl Fn(&Script) -> bool) -> Script {
        let mut script = self.stage.script.subscribe();
        script.wait_for(|it| !it.frozen.contains(&self.id) && holds(it)).await.unwrap().clone()
    }

    fn is_among(&self, list: impl Fn(&Script) -> &Vec<ReplicaId>) -> bool {
        list(&self.stage.script.borrow()).contains(&self.id)
    }

    async fn answer(self, Submission { id, batch, .. }: Submission) -> Ack {
        if self.is_among(|it| &it.refusing) {
            return Ack {
                id,
                credit: None,
                response: Response::Elsewhere { leader: None },
                entry: None,
            };
        }
        let batch = Batch::open(CLUSTER, &batch).unwrap().body;
        let (lane, cost) = (batch.lane() as usize, batch.cost());
        let Script { credit, is_busy, .. } = *self.stage.script.borrow();
        let outcome =
            if is_busy { Err(Refusal::Busy { retry_after_ms: 100 }) } else { Ok(Effect::Accepted) };
        let repeat = self.stage.script.borrow().repeat.clone().unwrap_or(Err(Refusal::Repeated));
        let outcome = if self.is_among(|it| &it.repeating) { repeat } else { outcome };
        let response = Response::Outcomes(vec![outcome; batch.transactions.len()]);
        {
            let mut seen = self.stage.seen.lock().unwrap();
            seen.batches.push((self.id, batch.transactions));
            seen.most_unanswered = seen.most_unanswered.max(seen.unanswered[lane]);
            seen.unanswered[lane] += cost;
            seen.in_flight[lane] += 1;
            seen.most_in_flight = seen.most_in_flight.max(seen.in_flight[lane]);
        }
        sleep(ROUND_TRIP).await;
        self.when(|it| !it.frozen.contains(&it.leader) && !it.stuck.contains(&self.id)).await;
        let mut seen = self.stage.seen.lock().unwrap();
        seen.in_flight[lane] -= 1;
        seen.unanswered[lane] -= cost;
        Ack { id, credit: credit.or(Some(MAX_CREDIT)), response, entry: None }
    }
}

impl Judge for Replica {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.stage.seen.lock().unwrap().paces.push(pace);
        let period = pace.period(&self.stage.script.borrow().settings);
        let Script { boots, slow_trip, .. } = *self.stage.script.borrow();
        let heartbeat = move |(replica, told): (Self, Option<Heartbeat>)| async move {
            if told.is_none() && !slow_trip.is_zero() {
                sleep(slow_trip).await;
            }
            let is_news = |it: &Script| told.is_none_or(|told| told.term != it.term);
            let _ = tokio::time::timeout(period, replica.when(is_news)).await;
            let Script { term, leader, ticks, lagging, stopped, .. } = replica
                .when(|it| it.boots == boots && replica.blocked.lock().unwrap().is_none())
                .await;
            replica.stage.seen.lock().unwrap().heartbeats += 1;
            let lag_ms = if lagging.contains(&replica.id) { 5000 } else { 0 };
            let now = LogTime((ticks * TICK_MS).saturating_sub(lag_ms));
            let now = stopped.filter(|it| it.0 == replica.id).map_or(now, |it| it.1);
            let heartbeat =
                Heartbeat { term, leader: Some(leader), now, lag_ms, history: None, pause: None };
            let term = term + TERMS_PER_EPOCH * u64::from(replica.is_among(|it| &it.in_next_epoch));
            Some((Heartbeat { term, ..heartbeat }, (replica, Some(heartbeat))))
        };
        stream::unfold((self.clone(), None), heartbeat).boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let replica = self.clone();
        let (script, turn) = (self.stage.script.clone(), Arc::new(Semaphore::new(1)));
        let answer = move |submission| {
            let (replica, turn) =
                (replica.clone(), script.borrow().is_serial.then(|| turn.clone()));
            let is_prompt = replica.is_among(|it| &it.repeating);
            let delay = if is_prompt { Duration::ZERO } else { script.borrow().delay };
            async move {
                let _turn = OptionFuture::from(turn.map(Semaphore::acquire_owned)).await;
                let ack = replica.answer(submission).await;
                OptionFuture::from((!delay.is_zero()).then(|| tokio::time::sleep(delay))).await;
                ack
            }
        };
        submissions.map(answer).buffer_unordered(usize::MAX).boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        self.stage.seen.lock().unwrap().queries += 1;
        let replica = self.clone();
        async move {
            let script = replica.when(|it| !it.stuck.contains(&replica.id)).await;
            if script.refusing.contains(&replica.id) {
                return Err(Unavailable("it is behind".to_owned()));
            }
            if script.replies_block {
                *replica.blocked.lock().unwrap() = Some((Instant::now(), true));
            }
            if !script.query_delay.is_zero() {
                sleep(script.query_delay).await;
            }
            replica.stage.seen.lock().unwrap().first_reply_at.get_or_insert_with(Instant::now);
            Ok(match query {
                Query::Answer { .. } if script.denying.contains(&replica.id) => Reply::Answer(None),
                Query::Answer { .. } => Reply::Answer(script.claim.map(view)),
                Query::Transcripts(Scope::Only(named)) if let Some(reply) = &script.transcripts => {
                    reply(replica.id, named[0])
                }
                Query::Overview => Reply::Overview(overview(&script)),
                _ => Reply::Models(vec![]),
            })
        }
        .boxed()
    }

    fn is_unheard(&self) -> bool {
        self.is_among(|it| &it.deaf)
    }

    fn received_bytes(&self) -> u64 {
        let replying = self.blocked.lock().unwrap().filter(|it| it.1);
        replying.map_or(0, |(since, _)| 16 * since.elapsed().as_millis() as u64)
    }

    fn feed(&self, after: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        self.stage.seen.lock().unwrap().feeds.push(self.id);
        if self.is_among(|it| &it.narrow) {
            *self.blocked.lock().unwrap() = Some((Instant::now(), false));
        }
        if self.is_among(|it| &it.narrow) || self.is_among(|it| &it.stuck) {
            return stream::pending().boxed();
        }
        let event_batch = |(replica, after): (Self, Option<Cursor>)| async move {
            let script = replica.when(|it| Some(Cursor::at(it.ticks)) > after).await;
            let next =
                after.filter(|after| after.index >= script.oldest_cursor).map(|at| at.index + 1);
            let tick = next.unwrap_or(script.ticks);
            let (cursor, now) = (Cursor::at(tick), LogTime(tick * TICK_MS));
            let events = Vec::from_iter(script.claim.map(|it| Event::Noted([note(&it)].into())));
            let event_batch = EventBatch { cursor, now, gap: next.is_none(), events };
            Some((event_batch, (replica, Some(cursor))))
        };
        let event_batches = stream::unfold((self.clone(), after), event_batch);
        match self.stage.script.borrow().feed_delay {
            Duration::ZERO => event_batches.boxed(),
            delay => sleep(delay).map(|()| event_batches).flatten_stream().boxed(),
        }
    }
}

fn note(&Transcript { answer, window_closes_at, id, root, .. }: &Transcript) -> ClaimNote {
    ClaimNote {
        answer,
        window_closes_at,
        id: id.into(),
        root: Prefix::from(root).half(),
        ..ClaimNote::default()
    }
}

/// The first answer.
pub fn claim(root: Root, window_closes_at: LogTime) -> Transcript {
    let task = Task {
        prompt_len: 1,
        steering_len: 0,
        prompt_root: root,
        sampling: Sampling::GREEDY,
        stop: vec![],
        max_tokens: 1,
        salt: Salt::NONE,
    };
    Transcript {
        answer: AnswerNo(0),
        id: AnswerId([0; 32]),
        user: PartyKey([0; 32]),
        server: PartyKey([0; 32]),
        model: root,
        task,
        prompt: vec![0],
        output: vec![0],
        root,
        pass_lock: PassLock::NONE,
        window_closes_at,
    }
}

fn overview(script: &Script) -> Overview {
    Overview {
        now: LogTime(script.ticks * TICK_MS),
        settings: script.settings,
        terms: Economics::default(),
        terms_version: 0,
        counts: Counts::default(),
        first_open: AnswerNo(0),
        pruned_before: AnswerNo(0),
        prunable_before: AnswerNo(0),
        issued: Credits::ZERO,
        burned: Credits::ZERO,
        redeemed: Credits::ZERO,
        claims_hash: Root::default(),
    }
}

fn view(claim: Transcript) -> AnswerView {
    let Transcript { answer, id, server, model, root, window_closes_at, .. } = claim;
    let receipt = Receipt {
        id,
        answer,
        root,
        output_len: 1,
        output_root: root,
        price: Credits(0),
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
        collateral: Credits(0),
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

pub fn pick(answer: u64) -> Transaction {
    reply(answer, 0)
}

pub fn reply(answer: u64, cuts: usize) -> Transaction {
    let dissection = Dissection::Stated(vec![Fingerprint([0; 16]); cuts].into());
    Transaction::Move(Move {
        answer: AnswerNo(answer),
        reply_to: AssertionNo(1),
        segment: 0,
        dissection,
    })
}

/// The stage does not look inside it.
pub fn piece(server: &Party) -> Transaction {
    let root = Root::from([0; 32]);
    let sampling = Sampling { temperature_q16: 0, top_p_q16: 0, seed: 0 };
    let order = Order {
        nonce: [0; 16],
        server: server.key(),
        model: root,
        task: Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: root,
            sampling,
            stop: vec![],
            max_tokens: 1,
            salt: Salt::NONE,
        },
        tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
        expires_at: LogTime(0),
        epoch: 0,
        audit: false,
        shortened_by: 0,
        stop_seal: None,
        replay_price: None,
    };
    Transaction::from(Claim {
        order: server.identity().sign(CLUSTER, order).header(CLUSTER),
        depths: tollgate_vm::Depths { program: 0, weights: 0, cache: 0, scratch: 0 },
        vocabulary: 1,
        output_len: 1,
        output_root: root,
        start_root: root,
        root,
        pass_lock: PassLock::NONE,
        takes_less: false,
        speed: None,
        cached: None,
    })
}

struct Collector(mpsc::UnboundedSender<Transaction>);

impl Listener for Collector {
    fn hear(&self, answered: Vec<(Transaction, Outcome)>) {
        for (transaction, outcome) in answered {
            assert_eq!(outcome, Ok(Effect::Accepted));
            self.0.send(transaction).unwrap();
        }
    }
}

/// Sends `transactions` in bulk, and returns them in the order in which they were accepted.
pub async fn send_all(
    party: &Party,
    transactions: impl IntoIterator<Item = Transaction>,
) -> Vec<Transaction> {
    let (sender, mut heard) = mpsc::unbounded_channel();
    party.send(transactions, &(Arc::new(Collector(sender)) as _));
    stream::poll_fn(|context| heard.poll_recv(context)).collect().await
}
