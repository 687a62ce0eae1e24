//! An idle server serves an order, or refuses it for good.

use futures::StreamExt;
use tollgate_gateway::buyer::{Failure, Listing};
use tollgate_player_runtime::{ReplayRates, Speeds};
use tollgate_protocol::{BusyCause, Decline, Delivery, GameParams, Lack, Lengths, Side, Speed};
use tollgate_server::Server;

use crate::accepted::order;
use crate::growth::with_no_limit;
use crate::square::{PLENTY, PROMPT, Square};

const LONG: u32 = 4000;
const MOST: u64 = 64;

fn lengths(output: u32) -> Lengths {
    Lengths::plain(PROMPT.len() as u32, output)
}

/// A machine that is quick on a short plain answer, and has only the floor speed late in a long one.
fn slow_on_long_answers() -> ReplayRates {
    let fast = Speed::new(100_000);
    ReplayRates { shortest: fast, prompt: fast, output: fast, steered: fast, late: Speed::FLOOR }
}

fn speeds(opening: u64) -> Speeds {
    let rates = Some(slow_on_long_answers());
    Speeds { opening: Speed::new(opening), rates, ..Speeds::exactly(Speed::new(MOST)) }
}

/// A server whose key has `declared` a speed in an earlier busy spell.
async fn server(square: &Square, name: &str, declared: u64, speeds: Speeds) -> (Server, Listing) {
    let provider = square.provider(name).await;
    square.client.party(provider.identity.clone()).declare(Speed::new(declared)).await.unwrap();
    let mut config = square.config(&provider);
    config.limits.speeds = speeds;
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    (server.clone(), square.list(name, &provider.identity, server))
}

/// Orders again only if the judge was slow.
async fn buy(square: &Square, listing: &Listing, limit: u32) -> Result<u32, Decline> {
    loop {
        let user = square.party(PLENTY).await;
        match order(square, &user, listing, limit).collect::<Vec<_>>().await.pop().unwrap() {
            Delivery::Receipt(receipt) => return Ok(receipt.body.output_len),
            Delivery::Declined(Decline::Busy { cause: BusyCause::Judge, .. }) => {}
            Delivery::Declined(decline) => return Err(decline),
            other => panic!("{other:?}"),
        }
    }
}

fn short_responses() -> GameParams {
    GameParams { response_window_ms: 2000, max_tick_ms: 200, ..GameParams::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_server_sells_a_long_order_at_a_speed_at_which_it_can_defend_that() {
    let square = Square::open_with(short_responses()).await;
    let unlimited = square.manifest.context - PROMPT.len() as u32;
    for (name, opening, limit) in
        [("raised", 1, LONG), ("high", MOST, LONG), ("grows", MOST, unlimited)]
    {
        let needed = slow_on_long_answers().time_for(&square.manifest, lengths(limit));
        let work = square.manifest.worst_move(Side::Server, lengths(limit));
        assert!(Speed::new(MOST).time_for(work) < needed, "{name}: it would fit as it is");
        let (_, listing) = server(&square, name, MOST, speeds(opening)).await;
        assert_eq!(buy(&square, &listing, limit).await, Ok(limit), "{name}");
        let given = square.client.account(listing.server).await.unwrap().timed_load;
        assert!(given >= needed, "{name}: it has {given:?} for {needed:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_fits_at_no_speed_is_refused_for_good_and_the_server_measures_itself_again() {
    let params = GameParams { horizon_ms: 400, response_window_ms: 1000, ..GameParams::default() };
    let square = Square::open_with(params).await;
    // The cap calls for more than the first has, and for a speed at which the second falls short.
    for (name, speeds) in [("slow", Speeds::exactly(Speed::FLOOR)), ("uneven", speeds(1))] {
        let (server, listing) = server(&square, name, 1, speeds).await;
        assert_eq!(
            buy(&square, &listing, LONG).await,
            Err(Decline::TooLarge(Lack::Speed)),
            "{name}"
        );
        assert_eq!(server.why_full(), None, "{name}: it keeps other orders out");
        assert_eq!(square.client.account(listing.server).await.unwrap().speed, Speed::FLOOR);

        tokio::spawn(server.remeasure_when_full(|| Speeds::exactly(Speed::new(MOST))));
        while buy(&square, &listing, LONG).await.is_err() {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_speed_has_risen_takes_a_long_order_while_an_answer_is_pending() {
    let params = GameParams { challenge_window_ms: 3_600_000, ..short_responses() };
    let square = Square::open_with(params).await;
    let (_, listing) = server(&square, "server", MOST, speeds(MOST)).await;
    assert!(buy(&square, &listing, 1).await.is_ok());
    buy(&square, &listing, LONG).await.unwrap();
}

/// The first process has sold at its highest speed, and the next knows nothing of those answers but their load.
#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_server_sells_the_slow_orders_that_it_sold_before() {
    let params = GameParams { challenge_window_ms: 3_600_000, ..short_responses() };
    let square = Square::open_with(params).await;
    let provider = square.provider("server").await;
    let rates = ReplayRates { shortest: Speed::FLOOR, ..ReplayRates::even(Speed::new(MOST)) };
    for _start in 0..2 {
        let mut config = square.config(&provider);
        config.limits.speeds = Speeds { rates: Some(rates), ..speeds(MOST) };
        let server = Server::open(config, vec![provider.clone()]).await.unwrap();
        let listing = square.list("server", &provider.identity, server.clone());
        for limit in [1, LONG, LONG, 1] {
            assert_eq!(buy(&square, &listing, limit).await, Ok(limit));
        }
        server.stop_renewing();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it is refused in mid-output")]
async fn a_chat_with_no_limit_ends_with_a_receipt_though_its_server_is_slow_late_in_an_answer() {
    let params = GameParams { horizon_ms: 400, response_window_ms: 1000, ..GameParams::default() };
    let square = Square::open_with(params).await;
    let (_, listing) = server(&square, "server", MOST, speeds(MOST)).await;
    let (stream, mut sent) = tokio::sync::mpsc::unbounded_channel();
    let mut purchase = with_no_limit(&square, &listing).await;
    purchase.stream = Some(stream);
    let result = square.buyer.buy(purchase).await;
    let is_refused = result == Err(Failure::Declined(Decline::TooLarge(Lack::Speed)));
    assert!(!(is_refused && sent.try_recv().is_ok()), "it is refused in mid-output");
    result.unwrap();
}
