//! Batches that are more than a server can hold at once.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use serde_json::json;
use tollgate_model::Engine;
use tollgate_protocol::{
    BusyCause, CROWDING, Credits, Decline, Delivery, Lengths, Offer, PlacedOrder, Refusal, Side,
    Tariff,
};
use tollgate_server::{Batcher, Config, Job, Next, Progress, Runner, Server};
use tollgate_wire::market::OrderTaker;

use crate::accepted::order;
use crate::api::{gateway, post};
use crate::selling::Runs;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, TARIFF, eventually};

const CROWDED: Decline = Decline::busy(BusyCause::Sales, 250);

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_is_more_than_its_users_trust_is_served_in_turns() {
    let square = Square::open().await;
    // Enough for the start of all four, and for the whole of two.
    square.server("server", |config| config.limits.unclaimed_tokens = 2100).await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    let ask = |seed| {
        post(gateway.clone(), None, json!({"seed": seed, "max_tokens": 1000, "ignore_eos": true}))
    };
    for reply in join_all((0..4).map(ask)).await.into_iter().chain([ask(4).await]) {
        assert_eq!(reply.parts[0]["usage"]["completion_tokens"], 1000, "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_begins_on_an_advance_holds_the_trust_for_its_whole_limit() {
    let mut square = Square::open().await;
    let provider = square.provider("server").await;
    let mut config = square.config(&provider);
    config.limits.unclaimed_tokens = 2100;
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server.clone());
    let user = square.party(PLENTY).await;
    (0..5).for_each(|replica| square.judge.stop(replica));
    let order = || {
        let placed = square.order(&user, &listing, |it| it.task.max_tokens = 1500);
        server.take(PlacedOrder { is_fresh: true, ..placed }, PROMPT.to_vec(), Some(user.key()))
    };
    let _first = (order(), runs.next().await);
    assert!(matches!(runs.decline(order().deliveries).await, Decline::Busy { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_its_server_lets_expire_costs_its_user_no_trust() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let trust_one = |config: &mut Config| {
        config.limits.unclaimed_tokens = PROMPT.len() as u64 + u64::from(OUTPUT_LEN);
        runs = Some(Runs::hold(config));
    };
    let listing = square.server("server", trust_one).await;
    let mut runs = runs.unwrap();
    let (sale, job) = start(&mut runs, || {
        let expires_at = square.client.now().after(13_000);
        square
            .seller(&listing)
            .sell(square.order(&user, &listing, |it| it.expires_at = expires_at), PROMPT.to_vec())
    })
    .await;
    square.client.clock().wait_for(|now| *now >= job.order.expires_at).await.unwrap();
    runs.release(job);
    assert_eq!(last(sale).await, Delivery::Declined(Refusal::Expired.into()));
    drop(start(&mut runs, || order(&square, &user, &listing, OUTPUT_LEN)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_runs_with_no_limit_that_fill_a_server_the_youngest_gives_way_and_the_oldest_goes_on() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let one_context = |config: &mut Config| {
        config.limits.memory_bytes = Some(0);
        runs = Some(Runs::hold(config));
    };
    let listing = square.server("server", one_context).await;
    let mut runs = runs.unwrap();
    let limit = square.manifest.context - PROMPT.len() as u32;
    let chat = || order(&square, &user, &listing, limit);
    let (_old_sale, mut old) = start(&mut runs, chat).await;
    let (young_sale, _young) = start(&mut runs, chat).await;

    let mut output = vec![];
    eventually("the oldest run reaches its limit", async || {
        let sent = output.len();
        while output.len() < limit as usize && old.early_end.next(&output) == Next::Run {
            output.push(1);
        }
        let is_wanted = old.progress.send(Progress::Tokens(output[sent..].to_vec())).is_ok();
        assert!(is_wanted, "the oldest run was given up");
        output.len() == limit as usize
    })
    .await;
    assert_eq!(last(young_sale).await, Delivery::Declined(CROWDED));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lane_takes_no_more_runs_than_it_is_known_to_finish_before_they_expire() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let listing = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let (_sale, job) =
        start(runs.as_mut().unwrap(), || order(&square, &user, &listing, 8000)).await;
    assert!(job.deadline.is_some_and(|at| at < Instant::now() + Duration::from_secs(600)));

    let floor = square.manifest.floor;
    let batcher =
        Batcher::new(&Engine::single_threaded(square.model.clone()), floor, NonZeroUsize::MIN);
    let work_ms = floor.work(Side::Challenger, Lengths::of(&job.order.task, 8000), 0).ms();
    // None of them runs, so the lane knows only the floor speed.
    let like_it = || Job {
        deadline: Some(Instant::now() + Duration::from_millis(CROWDING * work_ms)),
        is_paused: Arc::new(true.into()),
        order: job.order.clone(),
        prompt: job.prompt.clone(),
        progress: job.progress.clone(),
        early_end: Default::default(),
        ..job
    };
    assert_eq!((0..256).filter(|_| batcher.start(like_it())).count() as u64, CROWDING);
}

type Sale = futures::stream::BoxStream<'static, Delivery>;

/// Orders again while a slow judge is in the way.
pub async fn start(runs: &mut Runs, order: impl Fn() -> Sale) -> (Sale, Job) {
    loop {
        let mut sale = order();
        tokio::select! {
            job = runs.next() => return (sale, job),
            word = sale.next() => assert!(
                matches!(word, Some(Delivery::Declined(Decline::Busy { cause: BusyCause::Judge, .. } | Decline::Expiring { .. }))),
                "{word:?}"
            ),
        }
    }
}

async fn last(sale: Sale) -> Delivery {
    sale.collect::<Vec<_>>().await.pop().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_waits_through_a_rise_in_price_is_served_if_its_keys_limit_covers_that() {
    let square = Square::open().await;
    square.allow_free_offers().await;
    let cheap = Tariff { output_token: Credits(1), ..TARIFF };
    let server = square.rogue("server", move |deal| async move {
        let ordered = &deal.order.body;
        if ordered.task.max_tokens == OUTPUT_LEN && ordered.tariff == TARIFF {
            let sent = [deal.says(&deal.truth)].into_iter();
            return sent.chain(deal.claim(&deal.truth).await.map(Delivery::Receipt)).collect();
        }
        // Any other order finds it full, and has it change its price.
        let tariff = if ordered.tariff == TARIFF { cheap } else { TARIFF };
        let offer = Offer {
            endpoint: "server".into(),
            name: "server".into(),
            model: ordered.model,
            tariff,
            cache_discount: 0,
        };
        _ = deal.party.offer(Some(offer)).await;
        vec![Delivery::Declined(CROWDED)]
    });
    let user = square.party(PLENTY).await;
    last(order(&square, &user, &server.await, 1)).await;

    let gateway = crate::usage::start(&square, &user).await;
    let (status, body) = crate::usage::buy(&gateway, "limited", None).await;
    assert_eq!((status, &body["receipt"]["price"]), (200, &json!(PRICE)), "{body}");
}
