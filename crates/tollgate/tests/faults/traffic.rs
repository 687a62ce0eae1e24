//! Parties that keep the judge busy, and note all that it tells them.
//!
//! The judge knows nothing of what a model computes, so the answers here are made up. Some are
//! challenged and played for a round, after which the server falls silent and is overturned.

use std::iter::{once, zip};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, News, Party};
use tollgate_model::{Model, Weights};
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, AssertionNo, Bisection, By, Credits, Dissection, Event, Filing,
    Fingerprint, Identity, LogTime, Manifest, Move, Order, Query, Refusal, Reply, Root, Salt,
    Sampling, Status, Tariff, Task, Token, Topics, Transaction,
};
use tollgate_vm::tokens_root;
use tollgate_wire::{Cluster, Dial, new_identity, random};

use crate::history::{History, Stage, Told};
use crate::judges::{ALL, Judges};
use crate::{patiently, until};

const WRITERS: usize = 16;
/// Each writer's rest between claims, so that a fast machine does not make the audit long.
const REST: Duration = Duration::from_millis(10);
const CHALLENGE_EVERY: u64 = 8;
/// One connection reads about 10,000 answers a second, and a flood leaves hundreds of thousands.
const REREADS_PER_CLIENT: usize = 25_000;
pub const PROMPT: [Token; 256] = [7; 256];
pub const OUTPUT: [Token; 16] = [9; 16];

static MANIFEST: LazyLock<Manifest> =
    LazyLock::new(|| tollgate_player::manifest(&Model::new(Weights::tiny()).unwrap(), "tiny"));

pub struct Traffic {
    pub parties: Arc<Parties>,
    writers: JoinSet<()>,
    _readers: JoinSet<()>,
}

pub struct Parties {
    pub client: Client,
    pub server: Party,
    watcher: Party,
    user: Identity,
    history: Mutex<History>,
    done: AtomicBool,
}

impl Traffic {
    /// Returns once receipts are flowing.
    pub async fn start(judges: &Judges) -> Self {
        let parties = Arc::new(patiently("accounts", Parties::open(judges)).await);
        let writers = (0..WRITERS).map(|_| parties.clone().write()).collect();
        let mut readers: JoinSet<_> = ALL
            .into_iter()
            .map(|replica| parties.clone().read(judges.cluster(), replica))
            .collect();
        readers.spawn(parties.clone().follow());
        let traffic = Self { parties, writers, _readers: readers };
        traffic.flows().await;
        traffic
    }

    /// Adds enough writers to keep the judge as busy as this process can.
    pub fn flood(&mut self) {
        for _ in 0..100 * WRITERS {
            self.writers.spawn(self.parties.clone().write());
        }
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.parties.history()
    }

    /// The last answer that has been acknowledged.
    pub fn newest(&self) -> AnswerId {
        self.history().answers.values().last().unwrap().receipt.id
    }

    pub fn receipts(&self) -> usize {
        self.history().receipts_at.len()
    }

    /// Waits for many more receipts than can have been on their way.
    pub async fn flows(&self) {
        self.flows_for(10 * WRITERS).await;
    }

    pub async fn flows_for(&self, receipts: usize) {
        let enough = self.receipts() + receipts;
        until("receipts", async || (self.receipts() >= enough).then_some(())).await;
    }

    /// Waits until some answer is final and another has been overturned.
    pub async fn settles(&self) {
        let has = |wanted| self.history().answers.values().any(|told| told.status == wanted);
        let both =
            async || (has(Status::Final) && has(Status::Overturned(By::Timeout))).then_some(());
        until("verdicts", both).await;
    }

    /// Requires that for `span` the judge acknowledges no claim that was not already on its way.
    pub async fn is_held_for(&self, span: Duration) {
        let before = self.receipts();
        sleep(span).await;
        assert!(self.receipts() <= before + WRITERS, "claims were acknowledged");
    }

    /// Log time by a linearizable read, and the moments just before and after.
    pub async fn log_time(&self) -> (Instant, LogTime, Instant) {
        let asked = Instant::now();
        (asked, patiently("the time", self.parties.client.overview()).await.now, Instant::now())
    }

    /// Ends the writing, and holds everything that was acknowledged against the judge's state.
    ///
    /// `alive` must all be serving, no replica may have stopped by itself, and if all five are
    /// alive their states must be the same.
    pub async fn audit(mut self, judges: &mut Judges, alive: &[usize]) {
        judges.serving(alive).await;
        self.flows().await;
        self.parties.done.store(true, Ordering::Relaxed);
        patiently("the last claims", std::mem::take(&mut self.writers).join_all()).await;

        let Parties { client, .. } = &*self.parties;
        let answers = Vec::from_iter(self.history().answers.values().cloned());
        // Strangers share one ration of a replica's time, so the further clients are a party's.
        let others = (0..answers.len() / REREADS_PER_CLIENT)
            .map(|_| Client::connect_as(&judges.cluster(), self.parties.server.identity()));
        let rereads: JoinSet<()> =
            zip(once(client.clone()).chain(others), answers.chunks(REREADS_PER_CLIENT))
                .map(|(client, part)| self.parties.clone().reread(client, part.to_vec()))
                .collect();
        let began = Instant::now();
        patiently("the audit", rereads.join_all()).await;
        println!("read {} answers again in {:.2?}", answers.len(), began.elapsed());
        let violations = self.history().violations.clone();
        assert!(violations.is_empty(), "{} violations; first: {}", violations.len(), violations[0]);
        let counts = patiently("the totals", client.overview()).await.counts;
        assert_eq!(counts.claimed, answers.len() as u64, "each claim counts exactly once");
        assert_eq!(judges.supervisor.reap(), []);
        if alive.len() == ALL.len() {
            judges.operate(&["hashes"]).unwrap();
        }
        println!("audited {counts:?}, and {:?} reads", self.history().reads);
    }
}

impl Parties {
    async fn open(judges: &Judges) -> Self {
        const PLENTY: u64 = 1 << 50;
        let client = Client::connect(&judges.cluster());
        let operator = client.party(judges.layout.operator().unwrap());
        let [server, watcher] = [(); 2].map(|()| client.party(new_identity()));
        let user = new_identity();
        operator.make_public().await.unwrap();
        operator.register(MANIFEST.clone()).await.unwrap();
        operator.issue(user.key(), Credits(PLENTY)).await.unwrap();
        for party in [&server, &watcher] {
            operator.issue(party.key(), Credits(PLENTY)).await.unwrap();
            party.stake(Credits(PLENTY)).await.unwrap();
        }
        Self { client, server, watcher, user, history: Mutex::default(), done: false.into() }
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap()
    }

    /// A new claim of [`PROMPT`] and [`OUTPUT`].
    pub fn claim(&self) -> Filing {
        let task = Task {
            prompt_len: PROMPT.len() as u32,
            steering_len: 0,
            prompt_root: tokens_root(&PROMPT),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: OUTPUT.len() as u32,
            salt: Salt::NONE,
        };
        let order = Order {
            nonce: random(),
            server: self.server.key(),
            model: MANIFEST.image.root,
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(2) },
            expires_at: self.client.now().after(600_000),
            epoch: u64::MAX,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order = self.user.sign(self.client.cluster(), order);
        Filing::new(
            self.client.cluster(),
            &order,
            &MANIFEST,
            &PROMPT,
            &OUTPUT,
            Root::from(random()),
        )
    }

    async fn write(self: Arc<Self>) {
        while !self.done.load(Ordering::Relaxed) {
            let claim = self.claim();
            let receipt = self.server.claim(&claim).await.unwrap().body;
            self.history().record_receipt(&receipt);
            if receipt.answer.0 % CHALLENGE_EVERY == 0 {
                match self.play(&claim, receipt.answer).await {
                    // The windows are short, and a busy machine can keep this process from them.
                    Ok(()) | Err(Refusal::Late | Refusal::Settled(_) | Refusal::GameOver) => {}
                    Err(refusal) => {
                        self.history().violations.push(format!("{refusal}: {receipt:?}"))
                    }
                }
            }
            sleep(REST).await;
        }
    }

    async fn play(&self, claim: &Filing, answer: AnswerNo) -> Result<(), Refusal> {
        let transaction = async |party: &Party, transaction| match party.transact(transaction).await
        {
            Ok(_) | Err(Refusal::Repeated) => Ok(()),
            Err(refusal) => Err(refusal),
        };
        transaction(&self.watcher, Transaction::challenge(answer)).await?;
        self.history().record_stage(answer, Stage::Challenged);
        let bisection = Bisection::new(&MANIFEST.graph, self.client.genesis().settings.arity)
            .fitted_to(claim.claim.lengths());
        let interval = bisection.whole(claim.claim.lengths());
        let picked = bisection.segment(interval, 1).unwrap();
        for (party, reply_to, segment, interval) in
            [(&self.server, 1, 0, interval), (&self.watcher, 2, 1, picked)]
        {
            let fingerprints = bisection.cuts(interval).map(|_| Fingerprint(random()));
            let dissection = Dissection::Stated(fingerprints.collect());
            let made = Move { answer, reply_to: AssertionNo(reply_to), segment, dissection };
            transaction(party, Transaction::Move(made)).await?;
        }
        self.history().record_stage(answer, Stage::Picked(picked));
        Ok(())
    }

    async fn reread(self: Arc<Self>, client: Client, answers: Vec<Told>) {
        let reread = async |told: Told| {
            let view = client.answer(AnswerRef::Id(told.receipt.id)).await;
            self.history().record_read(&told, view.as_ref());
        };
        stream::iter(answers).for_each_concurrent(256, reread).await;
    }

    /// Asks one replica, whatever state it is in, about the newest answer and about an older one.
    async fn read(self: Arc<Self>, cluster: Cluster, replica: usize) {
        let session = async || -> Option<()> {
            let judge =
                timeout(Duration::from_secs(1), cluster.dial(replica as u64)).await.ok()?.ok()?;
            for turn in 0.. {
                sleep(REST).await;
                let age = if turn % 2 == 0 { 0 } else { u16::from_le_bytes(random()) % 8192 };
                let Some(told) = self.history().answers.values().nth_back(age.into()).cloned()
                else {
                    continue;
                };
                let query = Query::Answer { answer: AnswerRef::Id(told.receipt.id), games_from: 0 };
                let Reply::Answer(view) = judge.query(query).await.ok()? else { break };
                let mut history = self.history();
                history.reads[replica] += 1;
                history.record_read(&told, view.as_ref());
            }
            None
        };
        loop {
            session().await;
            sleep(REST).await;
        }
    }

    async fn follow(self: Arc<Self>) {
        let mut feed = self.client.feed(Topics { settlements: true, ..Topics::default() });
        let mut latest = LogTime(0);
        loop {
            let News::Events { now, events } = feed.next().await else { continue };
            let mut history = self.history();
            if now < std::mem::replace(&mut latest, now) {
                history.violations.push(format!("log time went back to {now}"));
            }
            for event in events {
                if let Event::Settled { answer, status, .. } = event {
                    history.record_status(answer, status);
                }
            }
        }
    }
}
