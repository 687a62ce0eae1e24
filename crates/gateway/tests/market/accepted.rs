//! A server can claim every run that it has accepted, whatever it changes meanwhile.

use std::fs;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::mpsc;
use tollgate_gateway::buyer::Listing;
use tollgate_player_runtime::Speeds;
use tollgate_protocol::{
    AnswerId, Credits, Decline, Delivery, Filing, GameParams, Identity, Lengths, Side, Speed,
    encode,
};
use tollgate_server::{Provider, Server};

use crate::selling::Runs;
use crate::square::{OUTPUT_LEN, PLENTY, PROMPT, Square, eventually, run};

/// A judge with a low cap, and the least number of tokens with which one answer needs three times the floor speed.
async fn tight_square() -> (Square, Speed, u32) {
    let params = GameParams { horizon_ms: 400, ..GameParams::default() };
    let (square, speed) = (Square::open_with(params).await, Speed::new(3));
    let needs_it = |&tokens: &u32| {
        let lengths = Lengths::plain(PROMPT.len() as u32, tokens);
        params.least_speed(square.manifest.worst_move(Side::Server, lengths)) == speed
    };
    let long = (1..square.manifest.context - PROMPT.len() as u32).find(needs_it).unwrap();
    (square, speed, long)
}

pub fn order(
    square: &Square,
    user: &Identity,
    server: &Listing,
    max_tokens: u32,
) -> BoxStream<'static, Delivery> {
    let order = square.order(user, server, |order| order.task.max_tokens = max_tokens);
    square.seller(server).sell(order, PROMPT.to_vec())
}

/// As much work as an [`order`] for so many `tokens`, but in its prompt, so that all is set aside at once.
fn long_order(
    square: &Square,
    user: &Identity,
    server: &Listing,
    tokens: u32,
) -> BoxStream<'static, Delivery> {
    let prompt = vec![1; PROMPT.len() + tokens as usize - 1];
    let order = square.order(user, server, |order| {
        order.task.prompt_len = prompt.len() as u32;
        order.task.prompt_root = tollgate_vm::tokens_root(&prompt);
        order.task.max_tokens = 1;
    });
    square.seller(server).sell(order, prompt)
}

/// The id of a run that is yet to be claimed, and its record for the outbox under any version's number.
fn finished_run(
    square: &Square,
    user: &Identity,
    provider: &Provider,
    tokens: u32,
) -> (AnswerId, impl Fn(u8) -> Vec<u8> + use<>) {
    let cluster = square.client.cluster();
    let server = provider.identity.key();
    let listing = Listing { server, endpoint: String::new(), tariff: provider.tariff };
    let order = square.order(user, &listing, |order| order.task.max_tokens = tokens).order;
    let (engine, run) = run(&square.model, &order.body.task, &PROMPT);
    let cache_root = engine.commit(&run).cache_root;
    let Filing { claim, payload } =
        Filing::new(cluster, &order, &square.manifest, &PROMPT, run.output(), cache_root);
    (order.id(cluster), move |version| encode(&(version, &claim.order, claim.pass_lock, &payload)))
}

async fn last(sale: BoxStream<'static, Delivery>) -> Delivery {
    sale.collect::<Vec<_>>().await.pop().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_measurement_does_not_lower_the_speed_under_an_open_sale() {
    let (square, speed, long) = tight_square().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let mut config = square.config(&provider);
    config.limits.speeds = Speeds::exactly(speed);
    config.limits.queued = 0;
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server.clone());
    let (sale, job) = (long_order(&square, &user, &listing, long), runs.next().await);

    let (measured, measurements) = mpsc::unbounded_channel();
    tokio::spawn(server.remeasure_when_full(move || {
        let _ = measured.send(());
        Speeds::exactly(Speed::FLOOR)
    }));
    // A full server reads its account, and so may declare anew, once a second. The orders are 10 ms apart.
    let mut declined_since = 0;
    eventually("it has been full for a while", async || {
        runs.decline(long_order(&square, &user, &listing, long)).await;
        declined_since += u32::from(!measurements.is_empty());
        declined_since > 150
    })
    .await;

    runs.release(job);
    let end = last(sale).await;
    assert!(matches!(end, Delivery::Receipt(_)), "{end:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_speed_that_is_too_high_to_keep_is_not_lowered_under_an_open_sale() {
    let (square, speed, long) = tight_square().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let mut config = square.config(&provider);
    config.limits.speeds = Speeds { measured: speed, ..Speeds::exactly(Speed::FLOOR) };
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server);
    // Stands for a declaration from when it had pending answers, or measured more.
    let party = square.client.party(provider.identity.clone());
    let (first, first_job) = (order(&square, &user, &listing, 1), runs.next().await);
    party.declare(speed).await.unwrap();

    let (second, second_job) = (long_order(&square, &user, &listing, long), runs.next().await);
    runs.decline(long_order(&square, &user, &listing, long)).await;
    assert_eq!(square.client.account(listing.server).await.unwrap().speed, speed);
    for (sale, job) in [(first, first_job), (second, second_job)] {
        runs.release(job);
        assert!(matches!(last(sale).await, Delivery::Receipt(_)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stake_that_is_withdrawn_under_an_open_sale_is_put_back_only_as_far_as_its_claim_needs() {
    let square = Square::open().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let mut config = square.config(&provider);
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server);
    let (sale, job) = (order(&square, &user, &listing, 900), runs.next().await);

    square.client.party(provider.identity.clone()).unstake(PLENTY).await.unwrap();
    runs.release(job);
    let end = last(sale).await;
    assert!(matches!(end, Delivery::Receipt(_)), "{end:?}");
    assert_eq!(square.funds(&provider.identity).await.stake, Credits::ZERO);
    let next = runs.decline(order(&square, &user, &listing, OUTPUT_LEN)).await;
    assert!(matches!(next, Decline::Busy { .. }), "{next:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_in_the_outbox_is_filed_before_the_speed_is_lowered_and_an_unreadable_one_is_kept()
{
    let (square, speed, long) = tight_square().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let party = square.client.party(provider.identity.clone());
    party.stake(PLENTY).await.unwrap();
    party.declare(speed).await.unwrap();
    let config = square.config(&provider);
    let (id, record) = finished_run(&square, &user, &provider, long);
    let (outbox, later) = (square.dir.path().join("server"), "11".repeat(32));
    fs::write(outbox.join(id.to_string()), record(1)).unwrap();
    fs::write(outbox.join(&later), record(2)).unwrap();
    let earlier = "22".repeat(32);
    fs::write(outbox.join(&earlier), record(0)).unwrap();
    Server::open(config, vec![provider]).await.unwrap();
    assert!(square.status(id).await.is_some());
    assert_eq!(fs::read(outbox.with_extension("unfiled").join(earlier)).unwrap(), record(0));
    assert_eq!(fs::read(outbox.with_extension("unfiled").join(later)).unwrap(), record(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_in_the_outbox_is_filed_though_the_server_starts_with_nothing_staked() {
    let square = Square::open().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    assert_eq!(square.funds(&provider.identity).await.stake, Credits::ZERO);
    let config = square.config(&provider);
    let (id, record) = finished_run(&square, &user, &provider, OUTPUT_LEN);
    fs::write(square.dir.path().join("server").join(id.to_string()), record(1)).unwrap();
    Server::open(config, vec![provider]).await.unwrap();
    assert!(square.status(id).await.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_in_the_outbox_that_is_refused_for_now_is_kept_and_filed_later() {
    let square = Square::open().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let buyer = square.client.party(user.clone());
    buyer.stake(PLENTY).await.unwrap();
    let config = square.config(&provider);
    let (id, record) = finished_run(&square, &user, &provider, OUTPUT_LEN);
    let file = square.dir.path().join("server").join(id.to_string());
    fs::write(&file, record(1)).unwrap();
    let _server = Server::open(config, vec![provider]).await.unwrap();
    assert!(square.status(id).await.is_none());
    assert!(file.exists());

    buyer.unstake(PLENTY).await.unwrap();
    eventually("the claim has left the outbox", async || !file.exists()).await;
    assert!(square.status(id).await.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_key_has_retired_takes_no_more_orders() {
    let square = Square::open().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let mut config = square.config(&provider);
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server.clone());
    square.client.party(provider.identity).confine(None).await.unwrap();
    eventually("it has noticed", async || server.is_withdrawn()).await;
    assert_eq!(runs.decline(order(&square, &user, &listing, 1)).await, Decline::NotOffered);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sale_is_claimed_though_another_process_with_its_key_has_lowered_the_speed() {
    let (square, speed, long) = tight_square().await;
    let user = square.party(PLENTY).await;
    let provider = square.provider("server").await;
    let mut config = square.config(&provider);
    // Every real server has measured its rates.
    let rates = Some(tollgate_player_runtime::ReplayRates::even(speed));
    config.limits.speeds = Speeds { rates, ..Speeds::exactly(speed) };
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server);
    let (sale, job) =
        crate::batches::start(&mut runs, || long_order(&square, &user, &listing, long)).await;
    square.client.party(provider.identity).declare(Speed::FLOOR).await.unwrap();
    runs.release(job);
    let end = last(sale).await;
    assert!(matches!(end, Delivery::Receipt(_)), "{end:?}");
}
