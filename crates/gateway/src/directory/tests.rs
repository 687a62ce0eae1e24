//! Markets in which no time passes but what a test says, and whose draws have a fixed seed.

use std::collections::VecDeque;

use tokio::time::advance;
use tollgate_protocol::{Funds, LogTime, Record, Work};

use super::*;

const LENGTHS: Lengths = Lengths::plain(10, 10);
const STAKE: u64 = 1_000_000;
/// How long a buyer waits for a silent server.
const SILENCE: Duration = Duration::from_secs(10);
const PURCHASES: usize = 4000;

fn key(number: usize) -> PartyKey {
    PartyKey(*[(number as u64).to_be_bytes(); 4].as_flattened().as_array().unwrap())
}

fn number(listing: &Listing) -> usize {
    u64::from_be_bytes(*listing.server.0.first_chunk().unwrap()) as usize
}

fn tariff(price: u64) -> Tariff {
    Tariff { prompt_token: Credits(price), output_token: Credits(price) }
}

fn server(number: usize, price: u64, stake: u64) -> AccountView {
    let (name, endpoint) = (number.to_string(), String::new());
    AccountView {
        standby: None,
        seats: vec![],
        permit: None,
        net_transfers: 0,
        owns_name: true,
        liability: Credits::ZERO,
        timed_load: <_>::default(),
        is_listed: true,
        standby_version: 0,
        held_for_refunds: <_>::default(),
        processes: <_>::default(),
        key: key(number),
        funds: Funds { stake: Credits(stake), ..Funds::default() },
        record: Record::default(),
        allowance_ms: 0,
        owed_moves: 0,
        owed_work: Work(0),
        speed: Default::default(),
        speed_version: 0,
        least_move: Default::default(),
        load: Work(0),
        is_bonded: true,
        obligations: vec![],
        offer_version: 1,
        offer: Some(Offer {
            name,
            endpoint,
            model: Root::from([7; 32]),
            tariff: tariff(price),
            cache_discount: 0,
        }),
        offer_expires_at: LogTime(0),
        recent: RecentSales::default(),
    }
}

fn challenged(server: AccountView, challenged: u32) -> AccountView {
    AccountView { recent: RecentSales { sold: 64, challenged }, ..server }
}

/// A directory in which every server has answered its probe.
fn market(servers: impl IntoIterator<Item = AccountView>) -> Directory {
    let directory = Directory::new(Root::from([7; 32]), tariff(16), [0; 32]);
    directory.update(servers.into_iter().collect());
    probe(&directory, |_| true);
    directory
}

/// Makes the probes that are due, and says how many they were.
fn probe(directory: &Directory, answers: impl Fn(usize) -> bool) -> usize {
    let due = directory.start_probes(usize::MAX);
    due.iter().for_each(|listing| directory.end_probe(listing, answers(number(listing))));
    due.len()
}

/// The servers that one round of a purchase orders from, in order.
fn buy(directory: &Directory, serves: impl Fn(usize) -> Service) -> Vec<usize> {
    let route = directory.route(None, LENGTHS).unwrap();
    let mut tried = vec![];
    while let Some(listing) = route.next(&Vec::from_iter(tried.iter().copied().map(key))) {
        tried.push(number(&listing));
        let service = serves(number(&listing));
        let took = if service == Service::Failed { SILENCE } else { Duration::ZERO };
        route.ended(listing.server, service, took);
        if service == Service::Sold {
            break;
        }
    }
    tried
}

/// The part of all purchases that the servers from `first` on get, if everyone sells.
fn share_from(directory: &Directory, first: usize) -> f64 {
    let sales = (0..PURCHASES).filter(|_| buy(directory, |_| Service::Sold)[0] >= first);
    sales.count() as f64 / PURCHASES as f64
}

#[track_caller]
fn assert_about(share: f64, expected: f64) {
    let deviation = (expected * (1.0 - expected) / PURCHASES as f64).sqrt();
    assert!((share - expected).abs() <= 4.0 * deviation, "{share} is not about {expected}");
}

#[tokio::test(start_paused = true)]
async fn a_ranked_route_takes_the_named_servers_first_and_then_the_cheapest() {
    let directory =
        market([9, 3, 2, 1].into_iter().enumerate().map(|(no, price)| server(no, price, STAKE)));
    share_from(&directory, 0);
    let ranking = Ranking {
        order: ["absent", "1"].map(String::from).into(),
        sort: Some(Sort::Price),
        ..Ranking::default()
    };
    for _ in 0..20 {
        let route = directory.route(None, LENGTHS).unwrap().ranked(&ranking);
        let mut tried = vec![];
        for expected in [1, 3, 2] {
            let listing = route.next(&tried).unwrap();
            assert_eq!(number(&listing), expected);
            route.ended(listing.server, Service::Sold, Duration::ZERO);
            tried.push(listing.server);
        }
    }
}

fn route_of(directory: &Directory, conversation: usize) -> Lottery {
    let ranking = Ranking { conversation: Some(key(conversation).0), ..Ranking::default() };
    directory.route(None, LENGTHS).unwrap().ranked(&ranking)
}

/// The server that sells one turn of a conversation.
fn server_of(directory: &Directory, conversation: usize) -> usize {
    let route = route_of(directory, conversation);
    let listing = route.next(&[]).unwrap();
    route.ended(listing.server, Service::Sold, Duration::ZERO);
    number(&listing)
}

#[tokio::test(start_paused = true)]
async fn conversations_spread_by_stake_and_each_keeps_its_server_at_any_gateway_until_that_goes() {
    let servers =
        |count| (0..count).map(|no| server(no, 2, if no == 0 { 3 * STAKE } else { STAKE }));
    let all_at =
        |directory: &Directory| Vec::from_iter((0..PURCHASES).map(|it| server_of(directory, it)));
    let directory = market(servers(4));
    let first_turns = all_at(&directory);
    assert_about(first_turns.iter().filter(|&&it| it == 0).count() as f64 / PURCHASES as f64, 0.5);
    assert_eq!(all_at(&directory), first_turns);

    let elsewhere = all_at(&market(servers(3)));
    assert!(first_turns.iter().zip(elsewhere).all(|(&first, later)| first == later || first == 3));
}

#[tokio::test(start_paused = true)]
async fn a_conversation_whose_server_fails_moves_once_and_takes_one_chance_a_round() {
    for conversation in 0..100 {
        let directory = market((0..8).map(|number| server(number, 2, STAKE)));
        let home = server_of(&directory, conversation);
        let proven = (home + 1) % 8;
        let named = directory.route(Some(&[proven.to_string()]), LENGTHS).unwrap();
        named.ended(named.next(&[]).unwrap().server, Service::Sold, Duration::ZERO);

        let route = route_of(&directory, conversation);
        route.ended(route.next(&[]).unwrap().server, Service::Failed, SILENCE);
        let second = route.next(&[key(home)]).unwrap();
        if number(&second) != proven {
            let third = route.next(&[key(home), second.server]).unwrap();
            assert_eq!(number(&third), proven, "it has taken a second chance");
            route.ended(third.server, Service::Excused, Duration::ZERO);
        }
        route.ended(second.server, Service::Sold, Duration::ZERO);
        assert_eq!(server_of(&directory, conversation), number(&second), "it has moved twice");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_conversation_spreads_out_and_one_whose_server_is_full_goes_to_its_next() {
    let directory = market((0..4).map(|number| server(number, 2, STAKE)));
    share_from(&directory, 0);
    let home = server_of(&directory, 1);
    let routes = Vec::from_iter((0..200).map(|_| route_of(&directory, 1)));
    let orders = Vec::from_iter(routes.iter().map(|route| number(&route.next(&[]).unwrap())));
    assert_eq!(orders[..4], [home; 4]);
    assert!(orders[4] != home && orders[4..8] == [orders[4]; 4], "{orders:?}");
    for server in 0..4 {
        assert!(
            (35..65).contains(&orders.iter().filter(|&&it| it == server).count()),
            "{orders:?}"
        );
    }
    for (route, &server) in routes.iter().zip(&orders) {
        route.ended(key(server), Service::Sold, Duration::ZERO);
    }
    assert_eq!(server_of(&directory, 1), home);

    let named = [home.to_string()];
    (0..16).for_each(|_| _ = directory.route(Some(&named), LENGTHS).unwrap().next(&[]));
    assert_eq!(server_of(&directory, 1), orders[4]);
}

#[tokio::test(start_paused = true)]
async fn purchases_spread_over_equal_servers() {
    let directory = market((0..400).map(|number| server(number, 2, STAKE)));
    let mut sales = [0; 400];
    (0..1950).for_each(|_| sales[buy(&directory, |_| Service::Sold)[0]] += 1);
    assert!(sales.iter().filter(|&&sales| sales > 0).count() >= 390, "{sales:?}");
    assert!(sales.iter().all(|&sales| sales < 20), "{sales:?}");
}

#[tokio::test(start_paused = true)]
async fn the_cheapest_server_leads_but_even_a_free_one_does_not_take_all() {
    let directory = market([server(0, 2, STAKE), server(1, 0, STAKE), server(2, 17, STAKE << 20)]);
    assert_about(share_from(&directory, 1), 2.0 / 3.0);
    assert_eq!(share_from(&directory, 2), 0.0, "it asks more than the limit");
}

#[tokio::test(start_paused = true)]
async fn a_stake_gets_the_same_share_however_many_keys_it_is_split_among() {
    let crowd = (1..=100).map(|number| server(number, 2, STAKE / 100));
    assert_about(share_from(&market(crowd.chain([server(0, 2, STAKE)])), 1), 0.5);
}

#[tokio::test(start_paused = true)]
async fn a_crowded_server_gets_fewer_orders() {
    let directory = market([server(0, 2, STAKE), server(1, 2, STAKE)]);
    share_from(&directory, 1);
    let crowd = directory.route(Some(&["1".to_owned()]), LENGTHS).unwrap();
    assert_eq!((0..16).filter_map(|_| crowd.next(&[])).count(), 16);
    assert_about(share_from(&directory, 1), 0.25);
}

#[tokio::test(start_paused = true)]
async fn a_caught_server_is_not_even_a_last_resort_unless_it_is_named() {
    let record = Record { paid: 1_000_000, overturned: 1, ..Record::default() };
    let caught = AccountView { record, ..server(1, 0, STAKE << 20) };
    let directory = market([server(0, 2, STAKE), caught.clone()]);
    for service in [Service::Sold, Service::Declined, Service::Failed, Service::Failed] {
        assert_eq!(buy(&directory, |_| service), [0]);
    }
    let named = directory.route(Some(&["1".to_owned()]), LENGTHS).unwrap();
    assert_eq!(named.next(&[]).as_ref().map(number), Some(1));
    assert_eq!(market([caught]).route(None, LENGTHS).unwrap_err(), NoRoute::AllShunned);
}

#[tokio::test(start_paused = true)]
async fn open_challenges_take_the_part_of_a_share_that_they_cover_and_never_all() {
    for (covered, left) in [(1, 63.0 / 64.0), (32, 0.5), (64, 1.0 / 32.0)] {
        let directory = market([server(0, 2, STAKE), challenged(server(1, 2, STAKE), covered)]);
        assert_about(share_from(&directory, 1), left / 2.0);
    }
    assert_eq!(share_from(&market([challenged(server(1, 2, STAKE), 64)]), 1), 1.0);
}

#[tokio::test(start_paused = true)]
async fn neither_stake_nor_keys_nor_price_outweigh_open_challenges() {
    let cheaters = (1..=100).map(|number| challenged(server(number, 0, STAKE << 20), 64));
    assert_about(share_from(&market(cheaters.chain([server(0, 16, STAKE)])), 1), 1.0 / 32.0);
}

#[tokio::test(start_paused = true)]
async fn dead_offers_get_no_order_and_ever_fewer_probes_until_they_are_posted_again() {
    let servers = |version| {
        let dead =
            |number| AccountView { offer_version: version, ..server(number, 0, STAKE << 20) };
        (1..=16).map(dead).chain([server(0, 2, STAKE)]).collect()
    };
    let directory = market([]);
    directory.update(servers(1));
    let mut probes = 0;
    for _ in 0..600 {
        probes += probe(&directory, |number| number == 0);
        advance(Duration::from_secs(1)).await;
    }
    assert_eq!(probes, 1 + 16 * 15);
    assert_eq!(buy(&directory, |_| Service::Sold), [0]);
    assert_eq!(buy(&directory, |_| Service::Declined), [0]);

    directory.update(servers(2));
    assert_eq!(probe(&directory, |_| true), 16);
}

#[tokio::test(start_paused = true)]
async fn a_thousand_rich_keys_that_answer_only_probes_delay_few_purchases_and_fail_none() {
    let honest = server(0, 2, STAKE);
    let serves = |number| if number == 0 { Service::Sold } else { Service::Failed };
    let directory = market([honest.clone()]);
    buy(&directory, serves);
    let mute = (1..=1000).map(|number| server(number, 0, STAKE));
    directory.update(mute.chain([honest]).collect());

    let mut delayed = 0;
    for _ in 0..PURCHASES {
        probe(&directory, |_| true);
        let tried = buy(&directory, serves);
        assert!(tried.len() <= 2 && tried.ends_with(&[0]), "{tried:?}");
        delayed += tried.len() - 1;
        advance(Duration::from_millis(100)).await;
    }
    assert!(delayed < PURCHASES / 20, "{delayed}");
}

#[tokio::test(start_paused = true)]
async fn rich_keys_that_sell_once_and_then_are_always_busy_cannot_use_up_a_purchases_choices() {
    let directory = market((0..100).map(|number| server(number, 2, STAKE)));
    share_from(&directory, 1);
    let serves = |number| if number == 0 { Service::Sold } else { Service::Declined };
    let failed = (0..PURCHASES).filter(|_| !buy(&directory, serves).ends_with(&[0])).count();
    assert!(failed <= 100 / (CHOICES - 1), "{failed}");
}

#[tokio::test(start_paused = true)]
async fn a_server_cannot_escape_blame_by_moving_while_it_sits_on_an_order() {
    let mut mover = server(1, 0, STAKE << 20);
    let directory = market([server(0, 2, STAKE), mover.clone()]);
    let route = directory.route(None, LENGTHS).unwrap();
    assert_eq!(route.next(&[]).as_ref().map(number), Some(1));
    advance(SILENCE / 2).await;
    mover.offer.as_mut().unwrap().endpoint = "elsewhere".to_owned();
    directory.update(vec![server(0, 2, STAKE), mover]);
    advance(SILENCE / 2).await;
    route.ended(key(1), Service::Failed, SILENCE);
    probe(&directory, |_| true);
    assert_eq!(share_from(&directory, 1), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_gets_one_order_at_a_time() {
    let directory = market([server(0, 2, STAKE)]);
    buy(&directory, |_| Service::Sold);
    directory.update(vec![server(0, 2, STAKE), server(1, 0, STAKE << 20)]);
    probe(&directory, |_| true);
    let order = |_| directory.route(None, LENGTHS).unwrap().next(&[]).unwrap();
    assert_eq!((0..100).map(order).filter(|listing| number(listing) == 1).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn each_failure_doubles_a_rest_that_neither_a_sale_nor_a_new_offer_cuts_short() {
    let servers = || vec![server(0, 2, STAKE), server(1, 0, STAKE << 20)];
    let directory = market(servers());
    let named = directory.route(Some(&["1".to_owned()]), LENGTHS).unwrap();
    for rest in [8 * SILENCE, 16 * SILENCE] {
        // Orders that fail together count as one.
        let orders = [(); 3].map(|()| named.next(&[]).unwrap());
        advance(SILENCE).await;
        for listing in orders {
            named.ended(listing.server, Service::Failed, SILENCE);
            probe(&directory, |_| true);
        }
        directory.update(vec![]);
        directory.update(servers());
        probe(&directory, |_| true);
        advance(rest - Duration::from_millis(1)).await;
        assert_eq!(share_from(&directory, 1), 0.0);
        advance(Duration::from_millis(1)).await;
        assert_eq!(buy(&directory, |_| Service::Sold), [1]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_impostor_cannot_draw_orders_by_taking_a_name_or_a_key_as_its_name() {
    let first = key(0).to_string();
    let called = |(number, name): (usize, &str)| {
        let mut server = server(number, 2, STAKE);
        server.offer.as_mut().unwrap().name = name.to_owned();
        server
    };
    let directory = market(["acme", "acme", &first].into_iter().enumerate().map(called));
    let route = |name: &str| directory.route(Some(&[name.to_owned()]), LENGTHS);
    assert_eq!(route("acme").unwrap_err(), NoRoute::Ambiguous("acme".to_owned()));
    let route = route(&first).unwrap();
    assert_eq!(route.next(&[]).as_ref().map(number), Some(0));
    assert_eq!(route.next(&[key(0)]), None);
}

/// How many of a gateway's 1,024 places the rich servers come to hold, if they never finish an order.
fn places_held_by(rich: usize) -> usize {
    let stake = |number| if number == 0 { STAKE } else { STAKE << 12 };
    let directory = market((0..=rich).map(|number| server(number, 2, stake(number))));
    for number in 0..=rich {
        let route = directory.route(Some(&[number.to_string()]), LENGTHS).unwrap();
        route.ended(route.next(&[]).unwrap().server, Service::Sold, Duration::ZERO);
    }
    let is_held = |_: &usize| {
        let route = directory.route(None, LENGTHS).unwrap();
        let listing = route.next(&[]).unwrap();
        if number(&listing) == 0 {
            route.ended(listing.server, Service::Sold, Duration::ZERO);
        }
        number(&listing) > 0
    };
    (0..PURCHASES).filter(is_held).take(1024).count()
}

#[tokio::test(start_paused = true)]
async fn a_server_with_a_crowd_of_orders_gets_no_more_while_another_is_ready() {
    assert_eq!(places_held_by(1), 256);
}

#[tokio::test(start_paused = true)]
async fn servers_that_keep_just_to_the_pace_leave_a_gateway_some_places() {
    assert!(places_held_by(4) < 1024, "they hold every place");
    // Each of many users has little more than the 512 places that are shared.
    for keys in [2, 4, 16, 100] {
        assert!(places_held_by(keys) < 512, "{keys} keys hold every place of a user");
    }
}

/// How many orders the other servers get, if only the first few are `honest`. A sale `takes` until so many more have come.
fn held_beside_honest_servers(directory: &Directory, honest: usize, takes: usize) -> usize {
    let (mut running, mut held) = (VecDeque::new(), 0);
    for _ in 0..PURCHASES {
        let route = directory.route(None, LENGTHS).unwrap();
        let listing = route.next(&[]).unwrap();
        let is_honest = number(&listing) < honest;
        held += usize::from(!is_honest);
        running.push_back(is_honest.then_some(listing.server));
        if running.len() > takes
            && let Some(server) = running.pop_front().flatten()
        {
            route.ended(server, Service::Sold, Duration::ZERO);
        }
    }
    held
}

/// Two honest servers keep 400 orders in flight. Four keys with little stake have each sold once, and finish nothing.
#[tokio::test(start_paused = true)]
async fn a_crush_does_not_hand_its_orders_to_a_few_poor_and_slow_keys() {
    let stake = |number| if number < 2 { STAKE << 12 } else { STAKE };
    let directory = market((0..6).map(|number| server(number, 2, stake(number))));
    for number in 0..6 {
        let route = directory.route(Some(&[number.to_string()]), LENGTHS).unwrap();
        route.ended(route.next(&[]).unwrap().server, Service::Sold, Duration::ZERO);
    }
    let held = held_beside_honest_servers(&directory, 2, 400);
    assert!(held < 64, "they hold {held} places");
}

/// Four rich keys have made nearly all the sales, and then finish nothing.
#[tokio::test(start_paused = true)]
async fn nor_do_their_past_sales_let_rich_keys_take_every_place() {
    let stake = |number| if number == 0 { STAKE } else { STAKE << 12 };
    let directory = market((0..5).map(|number| server(number, 2, stake(number))));
    for number in (0..5).chain((0..4000).map(|it| 1 + it % 4)) {
        let route = directory.route(Some(&[number.to_string()]), LENGTHS).unwrap();
        route.ended(route.next(&[]).unwrap().server, Service::Sold, Duration::ZERO);
    }
    let held = held_beside_honest_servers(&directory, 1, 8);
    assert!(held < 1024, "they hold {held} places");
}

/// The same honest crush, but a user buys quick answers from the four poor keys by name.
#[tokio::test(start_paused = true)]
async fn nor_do_sales_to_a_user_of_their_own_give_poor_keys_the_places() {
    let stake = |number| if number < 2 { STAKE << 12 } else { STAKE };
    let directory = market((0..6).map(|number| server(number, 2, stake(number))));
    let buy_from = |number: usize| {
        let route = directory.route(Some(&[number.to_string()]), LENGTHS).unwrap();
        if let Some(listing) = route.next(&[]) {
            route.ended(listing.server, Service::Sold, Duration::ZERO);
        }
    };
    (0..6).for_each(buy_from);
    let (mut running, mut held) = (VecDeque::new(), 0);
    for _ in 0..PURCHASES {
        (2..6).for_each(buy_from);
        let route = directory.route(None, LENGTHS).unwrap();
        let listing = route.next(&[]).unwrap();
        let is_honest = number(&listing) < 2;
        held += usize::from(!is_honest);
        running.push_back(is_honest.then_some(listing.server));
        if running.len() > 400
            && let Some(server) = running.pop_front().flatten()
        {
            route.ended(server, Service::Sold, Duration::ZERO);
        }
    }
    assert!(held < 384, "they have bought themselves {held} places");
}

/// One honest server has a crowd of orders, or two share them. The poor keys have each sold once, and finish nothing.
#[tokio::test(start_paused = true)]
async fn no_number_of_poor_keys_holds_much_more_than_the_leeway() {
    for (honest, poor) in [(1, 4), (1, 1024), (2, 1024)] {
        let stake = |number| if number < honest { STAKE << 20 } else { STAKE };
        let directory = market((0..honest + poor).map(|number| server(number, 2, stake(number))));
        for number in 0..honest + poor {
            let route = directory.route(Some(&[number.to_string()]), LENGTHS).unwrap();
            route.ended(route.next(&[]).unwrap().server, Service::Sold, Duration::ZERO);
        }
        let held = held_beside_honest_servers(&directory, honest, 600);
        assert!(held < 136, "{poor} keys hold {held} places beside {honest}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poor_server_gets_any_number_of_the_orders_that_a_rich_one_has_declined() {
    let directory = market([server(0, 2, STAKE << 20), server(1, 2, STAKE)]);
    for _ in 0..1024 {
        let route = directory.route(None, LENGTHS).unwrap();
        assert_eq!(route.next(&[key(0)]).as_ref().map(number), Some(1));
    }
}

/// Other gateways keep the rich servers full. Two poor ones have this gateway's 400 orders, and room for more.
#[tokio::test(start_paused = true)]
async fn rich_servers_that_decline_do_not_use_up_the_choices_of_a_purchase_in_a_crush() {
    let stake = |number| if number < 2 { STAKE } else { STAKE << 6 };
    let directory = market((0..2 + CHOICES).map(|number| server(number, 2, stake(number))));
    let order = |number: usize| {
        let route = directory.route(Some(&[number.to_string()]), LENGTHS).unwrap();
        (route.next(&[]).unwrap().server, route)
    };
    for number in 0..2 + CHOICES {
        let services =
            [Service::Sold].into_iter().chain((number >= 2).then_some(Service::Declined));
        for service in services {
            let (server, route) = order(number);
            route.ended(server, service, Duration::ZERO);
        }
    }
    (0..400).for_each(|it| drop(order(it % 2)));
    for _ in 0..100 {
        let tried = buy(&directory, |it| if it < 2 { Service::Sold } else { Service::Declined });
        assert!(tried.last().is_some_and(|&it| it < 2), "it went only to {tried:?}");
    }
}

/// Known issue C8. Each has sold once and has nothing in flight, just as the honest server has.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they hold every place")]
async fn so_do_as_many_such_servers_as_it_has_places() {
    assert!(places_held_by(1024) < 1024, "they hold every place");
}

#[tokio::test(start_paused = true)]
async fn a_server_is_still_held_to_answer_at_a_new_price_but_not_at_a_new_endpoint() {
    let directory = market([server(0, 2, STAKE)]);
    let mut changed = AccountView { offer_version: 2, ..server(0, 3, STAKE) };
    directory.update(vec![changed.clone()]);
    assert_eq!(directory.answering(), 1);
    changed.offer.as_mut().unwrap().endpoint = "elsewhere".into();
    directory.update(vec![changed]);
    assert_eq!(directory.answering(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_named_server_that_has_left_is_passed_over_while_another_named_one_sells() {
    let directory = market([server(0, 2, STAKE), server(1, 2, STAKE)]);
    let names = ["7".to_owned(), key(8).to_string(), "1".to_owned()];
    let route = directory.route(Some(&names), LENGTHS).unwrap();
    assert_eq!(route.next(&[]).as_ref().map(number), Some(1));
    assert_eq!(route.next(&[key(1)]), None);
    assert_eq!(
        directory.route(Some(&names[..2]), LENGTHS).unwrap_err(),
        NoRoute::Unknown("7".into())
    );
}

#[tokio::test(start_paused = true)]
async fn an_idle_gateway_checks_on_one_server_and_so_learns_when_all_have_gone() {
    let directory = market((0..10).map(|number| server(number, 2, STAKE)));
    let check = |answers| {
        let due = directory.start_checkups(usize::MAX);
        assert!(directory.start_checkups(usize::MAX).is_empty());
        due.iter().for_each(|listing| directory.end_probe(listing, answers));
        (due.len(), directory.answering())
    };
    advance(CHECK_ONE_AFTER).await;
    assert_eq!([check(true), check(true)], [(1, 10), (0, 10)]);
    advance(CHECK_ONE_AFTER).await;
    assert_eq!(check(false), (1, 9));
    advance(CHECK_ALL_AFTER - CHECK_ONE_AFTER).await;
    assert_eq!(check(false), (9, 0));
}

#[tokio::test(start_paused = true)]
async fn a_sorted_route_measures_each_server_and_then_takes_the_fastest_for_a_while() {
    let directory = market((0..3).map(|no| server(no, 2, STAKE)));
    share_from(&directory, 0);
    let buy = |sort| {
        let ranking = Ranking { sort: Some(sort), ..Ranking::default() };
        let route = directory.route(None, LENGTHS).unwrap().ranked(&ranking);
        let listing = route.next(&[]).unwrap();
        let (first_ms, whole_ms) = [(50, 900), (10, 800), (90, 200)][number(&listing)];
        route.began(Duration::from_millis(first_ms));
        route.ended(listing.server, Service::Sold, Duration::from_millis(whole_ms));
        route.stopwatch().stop(20);
        number(&listing)
    };
    for _ in 0..2 {
        assert_eq!(BTreeSet::from([Sort::Latency; 3].map(buy)).len(), 3);
        assert_eq!([Sort::Latency, Sort::Throughput, Sort::Latency].map(buy), [1, 2, 1]);
        tokio::time::advance(Duration::from_secs(301)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_conversation_keeps_its_server_as_it_grows_among_unlike_tariffs() {
    let priced = |number, prompt_token, output_token| {
        let mut account = server(number, 0, STAKE);
        let tariff =
            Tariff { prompt_token: Credits(prompt_token), output_token: Credits(output_token) };
        account.offer.as_mut().unwrap().tariff = tariff;
        account
    };
    let directory = market([priced(0, 2, 8), priced(1, 5, 5)]);
    for conversation in 0..100 {
        let ranking = Ranking { conversation: Some(key(conversation).0), ..Ranking::default() };
        let servers = [100, 700, 5000].map(|prompt| {
            let route =
                directory.route(None, Lengths::plain(prompt, 300)).unwrap().ranked(&ranking);
            let server = route.next(&[]).unwrap().server;
            route.ended(server, Service::Sold, Duration::ZERO);
            server
        });
        assert_eq!(servers, [servers[0]; 3], "conversation {conversation} has moved");
    }
}

#[tokio::test(start_paused = true)]
async fn an_ignored_server_gets_no_order_though_it_is_listed_only_later() {
    let bad = 0xabcd << 16;
    let digits = key(bad).to_string();
    for name in [bad.to_string(), digits[..12].to_owned(), digits[..12].to_uppercase(), digits] {
        let directory = market([server(1 << 32, 2, STAKE)]);
        let ranking = Ranking { ignored: [name.clone()].into(), ..Ranking::default() };
        let route = directory.route(None, LENGTHS).unwrap().ranked(&ranking);
        let first = route.next(&[]).unwrap().server;
        route.ended(first, Service::Failed, SILENCE);
        directory.update(vec![server(1 << 32, 2, STAKE), server(bad, 2, STAKE)]);
        probe(&directory, |_| true);
        assert_eq!(route.next(&[first]), None, "ignored as {name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_buyer_is_not_sent_to_a_cheater_if_a_sound_server_only_asks_too_much() {
    let cheater = AccountView {
        record: Record { overturned: 1, ..Record::default() },
        ..server(0, 2, STAKE)
    };
    let refusal = |servers| market(servers).route(None, LENGTHS).unwrap_err().to_string();
    assert!(refusal(vec![cheater.clone()]).contains("overturned"));
    let beside_dear = refusal(vec![cheater, server(1, 17, STAKE)]);
    assert!(
        beside_dear.contains("price limit") && !beside_dear.contains("anyway"),
        "{beside_dear}"
    );
}
