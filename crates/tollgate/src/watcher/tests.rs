//! What the advocate's notices do to the bookmark.

use std::time::Duration;

use tempfile::TempDir;
use tollgate_judge::LocalJudge;
use tollgate_model::Model;
use tollgate_protocol::{Claim, Order, Root, Sampling, Settings, Tariff, Task, Terms};
use tollgate_vm::tokens_root;
use tollgate_wire::new_identity;

use super::*;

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
