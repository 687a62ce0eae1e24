//! What a start and the advocate's notices do to the bookmark.

use std::time::Duration;

use tempfile::TempDir;
use tokio::time::Instant;
use tollgate_client::Landmark;
use tollgate_judge::LocalJudge;
use tollgate_model::Model;
use tollgate_protocol::{Claim, Order, Root, Sampling, Settings, Tariff, Task, Terms};
use tollgate_vm::tokens_root;
use tollgate_wire::{Cursor, new_identity};

use super::*;
use crate::far_judge::{FarJudge, LAST_INDEX, landmark};

const LIE: AnswerNo = AnswerNo(0);

/// A judge that holds one lie, and a watcher that has accused it and has then been refused as late.
struct Refused {
    client: Client,
    bookmark: Arc<Bookmark>,
    _judge: LocalJudge,
    _data: TempDir,
}

async fn refused_as_late(challenge_window_ms: u64, is_closed: bool) -> Refused {
    let data = tempfile::tempdir().unwrap();
    let settings = Settings { challenge_window_ms, ..Settings::default() };
    let judge = LocalJudge::start(data.path(), settings, Terms::default()).unwrap();
    judge.ready().await;
    let (client, model) = (Client::connect(judge.cluster()), Model::tiny());
    let operator = client.party(judge.operator().clone());
    operator.register(tollgate_player::manifest(&model, "tiny")).await.unwrap();
    let [user, server, watcher] = [(); 3].map(|()| client.party(new_identity()));
    for party in [&user, &server] {
        operator.issue(party.key(), Credits(1 << 40)).await.unwrap();
    }
    server.stake(Credits(1 << 40)).await.unwrap();
    let order = Order {
        nonce: [0; 16],
        server: server.key(),
        model: model.root(),
        task: Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(&[1]),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
        },
        tariff: Tariff { prompt_token: Credits(1), output_token: Credits(2) },
        expires_at: client.now().after(600_000),
        audit: false,
    };
    let order = user.identity().place(client.cluster(), order).order;
    let claim = Claim::new(order, model.image(), &[7], Root::from([9; 32]));
    let receipt = server.claim(&claim, &[1], &[7]).await.unwrap().body;
    if is_closed {
        until(async || client.overview().await.now >= receipt.window_closes_at).await;
    }

    let (cluster, key) = (client.cluster(), watcher.key());
    let watch = Watch { cluster, epoch: 0, model: model.root(), key, share: 1.0 };
    let bookmark = Arc::new(Bookmark::open(None, watch).unwrap());
    let seat = Arc::new(Seat::new(watcher, model.root(), false));
    let notify = listener(bookmark.clone(), LIE, seat, Arc::default(), &Probes::default());
    bookmark.hold(LIE);
    notify(Notice::Refused(LIE, key, Refusal::Late));
    Refused { client, bookmark, _judge: judge, _data: data }
}

async fn until(holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.unwrap();
}

/// W51.
#[tokio::test(flavor = "multi_thread")]
async fn a_late_move_leaves_the_lie_for_the_next_life_while_its_window_is_open() {
    let refused = refused_as_late(3_600_000, false).await;
    // The listener's own read cannot be waited for.
    release_if_closed(refused.client.clone(), refused.bookmark.clone(), LIE).await;
    assert!(refused.bookmark.holds(LIE));
    assert_eq!(refused.bookmark.checked().words(), Default::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_challenge_that_missed_the_window_does_not_hold_the_bookmark_back() {
    let refused = refused_as_late(2000, true).await;
    until(async || !refused.bookmark.holds(LIE)).await;
}

const TRIP: Duration = Duration::from_millis(2500);
const FRONTIER: AnswerNo = AnswerNo(9);

/// Where a restarted watcher takes up its checks, and the round trips that it has needed to learn that.
async fn restart_on_a_slow_link(landmarks: &[Landmark], place: u64) -> (AnswerNo, u32) {
    let (data, client) = (tempfile::tempdir().unwrap(), FarJudge::connect(TRIP));
    let party = client.party(new_identity());
    client.ready().await;
    let (cluster, model) = (client.cluster(), Model::tiny().root());
    let watch = Watch { cluster, epoch: 0, model, key: party.key(), share: 1.0 };
    let last_life = Bookmark::open(Some(data.path()), watch).unwrap();
    last_life.save_at(FRONTIER, landmarks, Cursor::at(place));

    let began = Instant::now();
    let (_, manifest) = load(&client, ModelName::Tiny).await.unwrap();
    let checked = check_last_life(&party, &manifest, false, Some(data.path()), 1.0).await;
    (checked.unwrap().0.start(), began.elapsed().div_duration_f32(TRIP).round() as u32)
}

/// W55. One is for the models, and three are for the place.
#[tokio::test(start_paused = true)]
async fn a_start_makes_its_independent_reads_together() {
    assert_eq!(restart_on_a_slow_link(&[0, 1, 2].map(landmark), 1).await, (FRONTIER, 4));
}

#[tokio::test(start_paused = true)]
async fn a_start_forgets_its_bookmark_if_any_one_of_those_reads_shows_a_loss() {
    let kept = [0, 1, 2].map(landmark);
    assert_eq!(restart_on_a_slow_link(&kept, LAST_INDEX + 1).await.0, AnswerNo(0));
    for lost in 0..kept.len() {
        let mut landmarks = kept;
        landmarks[lost].root = Root::from([1; 32]);
        assert_eq!(restart_on_a_slow_link(&landmarks, 1).await.0, AnswerNo(0));
    }
}

/// W55. The judge hears the watcher all through its start, so that comes out of its allowance.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "its games have waited")]
async fn a_start_on_a_slow_link_keeps_its_games_waiting_for_one_round_trip_at_most() {
    let (_, trips) = restart_on_a_slow_link(&[landmark(0)], 1).await;
    assert!(trips <= 1, "its games have waited for {trips} round trips");
}
