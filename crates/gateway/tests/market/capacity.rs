//! A server under the judge's cap.

use futures::future::join_all;
use tollgate_gateway::buyer::{Failure, Listing, Purchase};
use tollgate_player_runtime::{ReplayRates, Speeds};
use tollgate_protocol::{BusyCause, Decline, GameParams, Lengths, Side, Speed};
use tollgate_server::{Config, Full, Server};

use crate::square::{OUTPUT_LEN, PLENTY, PROMPT, Square, purchase};

const HORIZON_MS: u64 = 400;

fn up_to(floors: u64) -> Speeds {
    Speeds { opening: Speed::FLOOR, ..Speeds::exactly(Speed::new(floors)) }
}

async fn capped_square() -> Square {
    Square::open_with(GameParams { horizon_ms: HORIZON_MS, ..GameParams::default() }).await
}

/// Buys until the server is full. Says how many answers that took, and why it is full.
async fn fill(square: &Square, server: &Server, listing: &Listing) -> (u64, Full) {
    let user = square.party(PLENTY).await;
    let mut sold = 0;
    loop {
        match square.buyer.buy(purchase(&user, &[listing])).await {
            Ok(_) => sold += 1,
            Err(failure) => {
                assert!(matches!(failure, Failure::Declined(Decline::Busy { .. })), "{failure}");
                if let Some(why) = server.why_full() {
                    return (sold, why);
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_raises_its_speed_as_it_sells_and_stops_before_the_cap_refuses_it() {
    let square = capped_square().await;
    let provider = square.provider("server").await;
    let mut config = square.config(&provider);
    config.limits.speeds = up_to(2);
    config.on_filing = Box::new(|filing| assert!(filing.result.is_ok(), "a run was wasted"));
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server.clone());

    let buyers = join_all((0..8).map(|_| fill(&square, &server, &listing))).await;
    let sold: u64 = buyers.iter().map(|(sold, _)| sold).sum();
    let lengths = Lengths::plain(PROMPT.len() as u32, OUTPUT_LEN);
    let room = 2 * HORIZON_MS * 1000 / square.manifest.worst_move(Side::Server, lengths).0;
    // Each sale under way may have been counted twice.
    assert!(sold > 0 && (room.saturating_sub(8)..=room).contains(&sold), "{sold} of {room}");
    assert_eq!(buyers[0].1, Full::AtCap { needed: Speed::new(3), most: Speed::new(2) });

    let user = square.party(PLENTY).await;
    tokio::spawn(server.remeasure_when_full(|| up_to(3)));
    while square.client.account(listing.server).await.unwrap().speed <= Speed::new(2) {
        let _ = square.buyer.buy(purchase(&user, &[&listing])).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_sells_no_more_short_answers_than_it_could_defend_in_the_time_that_the_judge_gives_them()
 {
    let square = capped_square().await;
    let fast = Speed::new(2000);
    let rates = ReplayRates {
        shortest: Speed::FLOOR,
        prompt: fast,
        output: fast,
        steered: fast,
        late: fast,
    };
    // The first would raise its speed under its short answers. The second has a high speed already.
    for (name, opening) in [("rising", 1), ("high", 12)] {
        let provider = square.provider(name).await;
        let mut config = square.config(&provider);
        config.limits.speeds =
            Speeds { opening: Speed::new(opening), rates: Some(rates), ..up_to(12) };
        let server = Server::open(config, vec![provider.clone()]).await.unwrap();
        let listing = square.list(name, &provider.identity, server);
        let user = square.party(PLENTY).await;
        let buy_all =
            || async { while square.buyer.buy(purchase(&user, &[&listing])).await.is_ok() {} };
        join_all((0..8).map(|_| buy_all())).await;

        let account = square.client.account(listing.server).await.unwrap();
        let lengths = Lengths::plain(PROMPT.len() as u32, OUTPUT_LEN);
        let needed_us =
            account.obligations[0].answers * rates.time_for(&square.manifest, lengths).0;
        assert!(
            (1..=account.timed_load.0).contains(&needed_us),
            "{name}: {needed_us}: {account:?}"
        );
        // That covers one game on each answer. The further moves need a time of their own.
        assert!(account.least_move.time.0 > 0, "{name} has declared no least time for a move");
        assert_eq!(account.least_move.time, rates.least_move(&square.manifest));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_at_the_cap_is_told_to_wait_only_if_a_window_is_about_to_close() {
    for (challenge_window_ms, expected) in
        [(55_000, BusyCause::Sales), (3_600_000, BusyCause::Speed)]
    {
        let params =
            GameParams { horizon_ms: HORIZON_MS, challenge_window_ms, ..GameParams::default() };
        let square = Square::open_with(params).await;
        let user = square.party(PLENTY).await;
        let listing = square.server("server", |_| {}).await;
        // The cap has room for one of these.
        let long = || Purchase { prompt: vec![1; 2000], ..purchase(&user, &[&listing]) };
        square.buyer.buy(long()).await.unwrap();
        let Err(Failure::Declined(Decline::Busy { cause, .. })) = square.buyer.buy(long()).await
        else {
            panic!("the second was not declined");
        };
        assert_eq!(cause, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_slower_machine_a_server_lowers_its_speed_or_else_sells_nothing() {
    let square = capped_square().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let start = async |floors| {
        let mut config: Config = square.config(&provider);
        config.limits.speeds = Speeds::exactly(Speed::new(floors));
        let server = Server::open(config, vec![provider.clone()]).await.unwrap();
        let listing = square.list("server", &provider.identity, server.clone());
        (square.client.account(listing.server).await.unwrap().speed.floors(), server, listing)
    };
    assert_eq!(start(90).await.0, 90);
    let (declared, _, listing) = start(50).await;
    assert_eq!(declared, 50);
    square.buyer.buy(purchase(&user, &[&listing])).await.unwrap();

    let (declared, server, listing) = start(49).await;
    let slowed = Full::Slowed { declared: Speed::new(declared), measured: Speed::new(49) };
    assert_eq!((declared, fill(&square, &server, &listing).await), (50, (0, slowed)));
}

/// The cap has room for one replay of the document, and one replay would defend both turns.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "each turn counts as a whole replay")]
async fn the_turns_of_a_conversation_count_once_against_the_cap() {
    let square = capped_square().await;
    let (user, listing) = (square.party(PLENTY).await, square.server("server", |_| {}).await);
    let turn = |question| Purchase {
        prompt: [vec![1; 2000], vec![question]].concat(),
        ..purchase(&user, &[&listing])
    };
    square.buyer.buy(turn(2)).await.unwrap();
    let second = square.buyer.buy(turn(3)).await;
    let is_full = matches!(
        second,
        Err(Failure::Declined(Decline::Busy { cause: BusyCause::Speed | BusyCause::Sales, .. }))
    );
    assert!(!is_full, "each turn counts as a whole replay");
    second.unwrap();
}
