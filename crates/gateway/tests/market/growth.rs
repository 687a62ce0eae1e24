//! Orders wait for room, and a sale holds only what its output so far calls for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tollgate_gateway::buyer::{Failure, Listing, Purchase};
use tollgate_protocol::{Credits, Decline, Delivery, Lack, Lengths, Speed};
use tollgate_rules::Quote;
use tollgate_server::{Config, Job, Provider, Runner, Server};

use crate::accepted::order;
use crate::selling::Runs;
use crate::square::{PLENTY, PROMPT, Square, TARIFF, purchase};

fn lengths(output: u32) -> Lengths {
    Lengths::plain(PROMPT.len() as u32, output)
}

/// How many tokens a sale streams, and how it ends.
async fn outcome(sale: BoxStream<'static, Delivery>) -> (usize, Delivery) {
    let mut sent = sale.collect::<Vec<_>>().await;
    let tokens =
        |it: &Delivery| if let Delivery::Excerpt(it) = it { it.body.tokens.len() } else { 0 };
    (sent.iter().map(tokens).sum(), sent.pop().unwrap())
}

/// A server with stake for one answer of so much `output`.
async fn staked_for(square: &Square, output: u32) -> (Listing, Runs) {
    let genesis = square.client.genesis();
    let lengths = lengths(output);
    let quote =
        Quote::new(&genesis.settings, genesis.terms, &square.manifest, lengths, Speed::FLOOR);
    let stake = quote.collateral(TARIFF.price(lengths));
    let provider = Provider { stake, ..square.provider("server").await };
    let mut config = square.config(&provider);
    config.on_filing = Box::new(|filing| assert!(filing.result.is_ok(), "a run was wasted"));
    let runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    (square.list("server", &provider.identity, server), runs)
}

async fn start(runs: &mut Runs, sale: &mut BoxStream<'static, Delivery>) -> Job {
    tokio::select! {
        job = runs.next() => job,
        word = sale.next() => panic!("{word:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn chats_with_no_length_limit_run_side_by_side_on_less_stake_than_one_could_need() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let context = square.manifest.context;
    let (listing, mut runs) = staked_for(&square, context / 2).await;
    let mut jobs = vec![];
    for _ in 0..5 {
        let mut sale = order(&square, &user, &listing, context - PROMPT.len() as u32);
        jobs.push(start(&mut runs, &mut sale).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_makes_no_token_that_the_stake_cannot_back_and_gives_back_what_it_held() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let (listing, mut runs) = staked_for(&square, 1500).await;
    let mut buy = async |limit| {
        let mut sale = order(&square, &user, &listing, limit);
        let job = start(&mut runs, &mut sale).await;
        runs.release(job);
        outcome(sale).await
    };
    let (tokens, end) = buy(square.manifest.context - PROMPT.len() as u32).await;
    assert!((1000..=1500).contains(&tokens), "{tokens}");
    assert_eq!(end, Delivery::Declined(Decline::TooLarge(Lack::Stake)));
    assert!(matches!(buy(1500).await, (1500, Delivery::Receipt(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stated_limit_that_the_stake_cannot_back_is_declined_before_any_token() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let (listing, mut runs) = staked_for(&square, 1500).await;
    let decline = runs.decline(order(&square, &user, &listing, 4000)).await;
    assert_eq!(decline, Decline::TooLarge(Lack::Stake));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_runs_start_on_a_balance_that_covers_one_and_neither_outruns_it() {
    let square = Square::open().await;
    let user = square.party(TARIFF.price(lengths(600)) + TARIFF.price(lengths(100))).await;
    let (listing, mut runs) = staked_for(&square, 4000).await;
    let mut first = order(&square, &user, &listing, 600);
    let first_job = start(&mut runs, &mut first).await;
    let mut second = order(&square, &user, &listing, 600);
    let second_job = start(&mut runs, &mut second).await;

    runs.release(first_job);
    assert!(matches!(outcome(first).await, (600, Delivery::Receipt(_))));
    runs.release(second_job);
    let (tokens, end) = outcome(second).await;
    assert!(tokens <= 100 && matches!(end, Delivery::Declined(_)), "{tokens}, {end:?}");

    // Alone, an order that cannot be paid in full gets nothing.
    let end = runs.decline(order(&square, &user, &listing, 600)).await;
    assert!(matches!(end, Decline::Unfunded { available, .. } if available > Credits::ZERO));
}

/// Has no room the first few times that it is asked.
struct FullAtFirst(AtomicU32, Arc<dyn Runner>);

impl Runner for FullAtFirst {
    fn start(&self, job: Job) -> bool {
        self.0.fetch_add(1, Ordering::Relaxed) >= 3 && self.1.start(job)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_waits_for_a_full_runner_and_is_not_declined() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let crowd = |config: &mut Config| {
        config.runner = Arc::new(FullAtFirst(0.into(), config.runner.clone()))
    };
    let listing = square.server("server", crowd).await;
    let sold = outcome(order(&square, &user, &listing, 5)).await;
    assert!(matches!(sold, (5, Delivery::Receipt(_))), "{sold:?}");
}

pub async fn with_no_limit(square: &Square, listing: &Listing) -> Purchase {
    let mut purchase = purchase(&square.party(PLENTY).await, &[listing]);
    purchase.max_tokens = square.manifest.context - PROMPT.len() as u32;
    purchase.early_end.fits_balance = true;
    purchase.retry_for = Duration::from_secs(120);
    purchase
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_with_no_limit_ends_with_a_receipt_where_no_server_can_back_more() {
    let square = Square::open().await;
    let (listing, mut runs) = staked_for(&square, 600).await;
    tokio::spawn(async move {
        loop {
            let job = runs.next().await;
            runs.release(job);
        }
    });
    let (stream, mut sent) = tokio::sync::mpsc::unbounded_channel();
    let purchase = Purchase { stream: Some(stream), ..with_no_limit(&square, &listing).await };
    let bought = square.buyer.buy(purchase).await.unwrap();
    assert!((512..=600).contains(&bought.output.len()));
    assert!(std::iter::from_fn(|| sent.try_recv().ok()).flatten().eq(bought.output));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_only_says_that_it_can_back_no_more_gets_no_shorter_order() {
    let square = Square::open().await;
    for lack in [Lack::Stake, Lack::Speed] {
        let liar = square.rogue("liar", move |deal| async move {
            let mut last = Delivery::Declined(Decline::TooLarge(lack));
            if deal.order.body.shortened_by > 0 {
                last = Delivery::Receipt(deal.claim(&deal.truth).await.unwrap());
            }
            vec![deal.says(&deal.truth[..1]), last]
        });
        let purchase = with_no_limit(&square, &liar.await).await;
        let result = square.buyer.buy(Purchase { stop: vec![square.truth()[2]], ..purchase }).await;
        assert_eq!(result, Err(Failure::Declined(Decline::TooLarge(lack))));
    }
}
