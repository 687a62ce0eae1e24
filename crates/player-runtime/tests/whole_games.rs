//! Whole games on the tiny model, against five real replicas.

use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tempfile::TempDir;
use tollgate_client::{Client, Party};
use tollgate_judge::LocalJudge;
use tollgate_model::{Model, Replay};
use tollgate_player::{Honest, manifest};
use tollgate_player_runtime::{Challenger, PartyNo, PlayerRuntime, Setup, Threads};
use tollgate_protocol::{
    AnswerNo, AnswerRef, AnswerView, By, Credits, Economics, Filing, GameParams, LogTime, Order,
    Root, Salt, Sampling, Side, Status, Tariff, Task, Verdict,
};
use tollgate_vm::tokens_root;

static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| Arc::new(Model::tiny()));

const FORTUNE: Credits = Credits(1 << 40);
const ANSWER: AnswerNo = AnswerNo(0);

/// A judge that holds one answer.
struct Market {
    operator: Party,
    server: Party,
    _judge: LocalJudge,
    _data: TempDir,
}

impl Market {
    async fn with_answer(is_right: bool) -> Self {
        let data = tempfile::tempdir().unwrap();
        let params =
            GameParams { response_window_ms: 4000, allowance_ms: 16_000, ..GameParams::default() };
        let judge = LocalJudge::start(data.path(), params, Economics::default()).unwrap();
        let client = Client::connect(judge.cluster());
        let operator = client.party(judge.operator().clone());
        operator.make_public().await.unwrap();
        operator.register(manifest(&TINY, "tiny")).await.unwrap();
        let (server, user) = (enlist(&operator).await, enlist(&operator).await);

        let prompt = [1, 2, 3];
        let task = Task {
            prompt_len: 3,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 3,
            salt: Salt::NONE,
        };
        let honest = Honest::single_threaded(TINY.clone());
        let mut run = Replay::new(&honest.0, &task, &prompt, &[0; 3]).unwrap();
        let output = run.output().to_vec();
        let cache_root = if is_right { run.cache_root() } else { Root::default() };
        let order = Order {
            nonce: [0; 16],
            server: server.key(),
            model: TINY.root(),
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: LogTime(u64::MAX),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order = user.identity().sign(client.cluster(), order);
        let claim = Filing::new(
            client.cluster(),
            &order,
            &manifest(&TINY, "tiny"),
            &prompt,
            &output,
            cache_root,
        );
        server.claim(&claim).await.unwrap();
        Self { operator, server, _judge: judge, _data: data }
    }

    fn client(&self) -> &Client {
        self.operator.client()
    }

    async fn watcher(&self, lot: Option<[u8; 16]>) -> PlayerRuntime<Challenger> {
        let parties = vec![enlist(&self.operator).await];
        PlayerRuntime::prosecute(self.client(), parties, Setup { lot, ..setup() })
    }

    /// Has a new party challenge the answer and play every move, until no game is open.
    async fn challenge(&self) -> AnswerView {
        let (client, challenger) = (self.client(), self.watcher(None).await);
        let transcript = client.transcripts_of(vec![ANSWER]).await.remove(0);
        challenger.challenge(Arc::new(transcript), vec![PartyNo(0)]);
        let mut clock = client.clock();
        let end = async {
            loop {
                let counts = client.overview().await.counts;
                if counts.games > 0 && counts.open_games == 0 {
                    break client.answer_in_full(AnswerRef::No(ANSWER)).await.unwrap();
                }
                clock.changed().await.unwrap();
            }
        };
        tokio::time::timeout(Duration::from_secs(120), end).await.expect("the games end")
    }
}

fn setup() -> Setup {
    let strategy = Arc::new(Honest::single_threaded(TINY.clone()));
    let workers = Arc::new(Threads::new(NonZeroUsize::MIN));
    Setup { workers, ..Setup::new(manifest(&TINY, "tiny"), strategy) }
}

async fn enlist(operator: &Party) -> Party {
    let party = operator.client().party(tollgate_wire::new_identity());
    operator.issue(party.key(), FORTUNE).await.unwrap();
    party.stake(FORTUNE.percent(50)).await.unwrap();
    party
}

#[track_caller]
fn assert_defended(view: &AnswerView) {
    let challengers = view.games.items.iter().filter(|game| game.side == Side::Challenger);
    let verdicts = Vec::from_iter(challengers.map(|game| game.verdict));
    let lost = Some(Verdict { winner: Side::Server, by: By::Step });
    assert_eq!((view.status, verdicts), (Status::Pending, vec![lost]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lie_falls_on_a_step_and_a_right_answer_stands() {
    for is_right in [false, true] {
        let market = Market::with_answer(is_right).await;
        let _server = PlayerRuntime::defend(market.client(), vec![market.server.clone()], setup());
        match (is_right, market.challenge().await) {
            (true, view) => assert_defended(&view),
            (false, view) => assert_eq!(view.status, Status::Overturned(By::Step)),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watcher_saves_a_right_answer_whose_server_is_gone() {
    let market = Market::with_answer(true).await;
    let _watcher = market.watcher(Some([7; 16])).await;
    assert_defended(&market.challenge().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_saves_a_right_answer_whose_server_is_gone() {
    let market = Market::with_answer(true).await;
    let standby = enlist(&market.operator).await;
    market.server.name_standby(Some(standby.key())).await.unwrap();
    let _standby =
        PlayerRuntime::stand_by(market.client(), standby, &[market.server.key()], setup());
    assert_defended(&market.challenge().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watcher_lets_a_lie_whose_server_is_gone_time_out() {
    let market = Market::with_answer(false).await;
    let _watcher = market.watcher(Some([7; 16])).await;
    let view = market.challenge().await;
    // It may be in time to challenge the lie itself.
    let defences = view.games.items.iter().filter(|game| game.side != Side::Challenger);
    assert_eq!((view.status, defences.count()), (Status::Overturned(By::Timeout), 0));
    assert!(view.games.items.len() <= 2);
}
