//! Five real replicas, a server with answers to its name, and parties to set on them.

use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tempfile::TempDir;
use tollgate_adversary::{Assignment, Cheat, Plot};
use tollgate_client::{Client, Party};
use tollgate_judge::LocalJudge;
use tollgate_model::{Engine, Model};
use tollgate_player::{Honest, manifest};
use tollgate_player_runtime::{Challenger, Defender, PartyNo, PlayerRuntime, Setup, Threads};
use tollgate_protocol::{
    AnswerNo, AnswerRef, AnswerView, Credits, Economics, Filing, GameParams, LogTime, Manifest,
    Order, Salt, Sampling, Tariff, Task, Transcript,
};
use tollgate_vm::tokens_root;
use tollgate_watcher::{Checked, Config, Watcher};

pub static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| Arc::new(Model::tiny()));
pub static MANIFEST: LazyLock<Manifest> = LazyLock::new(|| manifest(&TINY, "tiny"));

const FORTUNE: Credits = Credits(1 << 40);

pub struct TestMarket {
    pub judge: LocalJudge,
    pub client: Client,
    pub cheat: Arc<Cheat>,
    pub server: Party,
    pub operator: Party,
    user: Party,
    _directory: TempDir,
}

impl TestMarket {
    /// The server follows `plots[n]` in the answer that is sold with the number `n`, if there is one.
    pub async fn new(settings: GameParams, plots: Vec<Plot>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let judge = LocalJudge::start(
            directory.path(),
            settings,
            Economics { seat_ration: 64, ..Economics::default() },
        )
        .unwrap();
        let client = Client::connect(judge.cluster());
        let operator = client.party(judge.operator().clone());
        operator.make_public().await.unwrap();
        operator.register(manifest(&TINY, "tiny")).await.unwrap();
        let plan = move |_, task: &Task| plots.get(task.sampling.seed as usize).copied();
        let (server, user) = (enlist(&operator).await, enlist(&operator).await);
        let cheat = Cheat::new(Engine::single_threaded(TINY.clone()), 1, plan);
        Self { judge, client, cheat, server, operator, user, _directory: directory }
    }

    pub async fn enlist(&self, count: usize) -> Vec<Party> {
        futures::future::join_all((0..count).map(|_| enlist(&self.operator))).await
    }

    /// Sells one answer for each of `numbers`.
    pub async fn sell(&self, numbers: std::ops::Range<u64>) -> Vec<Arc<Transcript>> {
        let answers = futures::future::join_all(numbers.map(|number| self.sell_one(number))).await;
        self.client.transcripts_of(answers).await.into_iter().map(Arc::new).collect()
    }

    async fn sell_one(&self, number: u64) -> AnswerNo {
        let prompt = &vec![number as u32 % 200; 2 + number as usize % 7];
        let task = &Task {
            prompt_len: prompt.len() as u32,
            steering_len: 0,
            prompt_root: tokens_root(prompt),
            sampling: Sampling { seed: number, ..Sampling::GREEDY },
            stop: vec![],
            max_tokens: 3,
            salt: Salt::NONE,
        };
        let order = Order {
            nonce: u128::from(number).to_le_bytes(),
            server: self.server.key(),
            model: TINY.root(),
            task: task.clone(),
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: LogTime(u64::MAX),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order = self.user.identity().sign(self.client.cluster(), order);
        let answer = (self.cheat.forge(order.id(self.client.cluster()), task, prompt))
            .unwrap_or_else(|| {
                Assignment { engine: &Engine::single_threaded(TINY.clone()), task, prompt }.truth()
            });
        let claim = Filing::new(
            self.client.cluster(),
            &order,
            &MANIFEST,
            prompt,
            &answer.output,
            answer.cache_root,
        );
        self.server.claim(&claim).await.unwrap().body.answer
    }

    /// The server's player runtime, with nothing in its cache.
    pub fn defend(&self, setup: Setup) -> PlayerRuntime<Defender> {
        PlayerRuntime::defend(&self.client, vec![self.server.clone()], self.cheat.setup(setup))
    }

    /// A watcher that checks every answer, and has all of `parties` challenge the wrong ones.
    pub fn watch(&self, parties: &[Party], setup: Setup) -> (Watcher, PlayerRuntime<Challenger>) {
        let player_runtime = PlayerRuntime::prosecute(&self.client, parties.to_vec(), setup);
        (self.resume(parties, &player_runtime, Checked::default()), player_runtime)
    }

    /// The same on a running `player_runtime`, after a life that has `checked` some answers.
    pub fn resume(
        &self,
        parties: &[Party],
        player_runtime: &PlayerRuntime<Challenger>,
        checked: Checked,
    ) -> Watcher {
        let (accuser, everyone) = (player_runtime.clone(), everyone(parties));
        let accuse = Arc::new(move |transcript| accuser.challenge(transcript, everyone.clone()));
        let (from, select) = (AnswerNo(0), Arc::new(|_: &_| true));
        let identity = parties[0].identity().clone();
        let seats = parties.to_vec();
        let config = Config {
            identity,
            seats,
            from,
            first_unseen: from,
            checked,
            mirror: None,
            select,
            replays: Arc::new(|_| true),
            accuse,
        };
        Watcher::start(&self.client, player_runtime.clone(), config)
    }

    pub async fn view(&self, transcript: &Transcript) -> AnswerView {
        self.client.answer_in_full(AnswerRef::No(transcript.answer)).await.unwrap()
    }

    /// Waits, from one heartbeat of the judge to the next, until `holds`.
    pub async fn until(&self, what: &str, holds: impl AsyncFn() -> bool) {
        let mut clock = self.client.clock();
        let wait = async {
            while !holds().await {
                clock.changed().await.unwrap();
            }
        };
        let waited = tokio::time::timeout(Duration::from_secs(120), wait).await;
        waited.unwrap_or_else(|_| panic!("waited in vain until {what}"));
    }

    pub async fn until_games_are_over(&self, games: u64, overturned: u64) {
        let are_over = async || {
            let counts = self.client.overview().await.counts;
            counts.games >= games && counts.open_games == 0 && counts.overturned == overturned
        };
        self.until("the games were over", are_over).await;
    }
}

pub fn setup() -> Setup {
    let workers = Arc::new(Threads::new(NonZeroUsize::new(2).unwrap()));
    Setup {
        workers,
        ..Setup::new(MANIFEST.clone(), Arc::new(Honest::single_threaded(TINY.clone())))
    }
}

pub fn everyone(parties: &[Party]) -> Vec<PartyNo> {
    (0..parties.len() as u32).map(PartyNo).collect()
}

async fn enlist(operator: &Party) -> Party {
    let party = operator.client().party(tollgate_wire::new_identity());
    operator.issue(party.key(), FORTUNE).await.unwrap();
    party.stake(FORTUNE.percent(50)).await.unwrap();
    party
}
