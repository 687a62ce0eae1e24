//! What the judge tells buyers about servers.

use tollgate_protocol::{
    AnswerRef, Credits, Offer, PartyKey, Query, RecentSales, Refusal, Reply, Tariff, Transaction,
};

use crate::harness::{Harness, Party, RIVAL, SERVER, SETTINGS, STAKE, STRANGER, WATCHER, ask};
use crate::toy::{Run, TOY};

fn offer(version: u64) -> Transaction {
    let offer = Offer {
        name: "acme".into(),
        endpoint: "http://acme.example".into(),
        model: TOY.manifest.root(),
        tariff: Tariff { prompt_token: Credits(1), output_token: Credits(4) },
        cache_discount: 0,
    };
    Transaction::Offer { version, offer: Some(offer.into()) }
}

fn listed(room: &Harness) -> Vec<PartyKey> {
    ask!(room, Offers { from: 0 }).items.iter().map(|account| account.key).collect()
}

fn recent(room: &Harness) -> (u32, u32) {
    let RecentSales { sold, challenged } = room.account(SERVER).recent;
    (sold, challenged)
}

#[test]
fn an_offer_is_listed_for_its_lifetime_and_only_its_server_can_renew_it() {
    let mut room = Harness::new();
    room.must(SERVER, offer(1));
    room.wait(room.overview().terms.offer_lifetime_ms - 1);
    room.restart();
    assert_eq!(listed(&room), [SERVER.key()]);

    room.wait(1);
    assert_eq!(listed(&room), []);
    assert_eq!(room.refusal(SERVER, &offer(1)), Refusal::Repeated);
    room.must(SERVER, offer(2));
    assert_eq!(listed(&room), [SERVER.key()]);
}

#[test]
fn an_offer_is_listed_only_while_its_server_has_the_least_stake() {
    let mut room = Harness::new();
    let min_stake = room.overview().terms.min_stake;
    room.must(SERVER, offer(1));
    room.must(SERVER, Transaction::Unstake { total: STAKE - min_stake });
    assert_eq!(listed(&room), [SERVER.key()]);

    room.must(SERVER, Transaction::Unstake { total: STAKE - min_stake + Credits(1) });
    assert_eq!(listed(&room), []);
    assert_eq!(room.refusal(SERVER, &offer(2)), Refusal::NotBonded { min_stake });
}

#[test]
fn lapsed_offers_do_not_make_one_page_dearer() {
    let mut room = Harness::with(SETTINGS, 3000);
    for party in (SERVER.0..3000).map(Party) {
        room.must(party, offer(1));
        room.must(party, Transaction::Unstake { total: STAKE });
    }
    let page = ask!(room, Offers { from: 0 });
    assert!(page.items.is_empty() && page.next.is_some());
}

#[test]
fn a_challenged_answer_counts_once_and_only_while_a_game_on_it_is_open() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    let (right, wrong) = (room.sell(&honest), room.sell(&lie));
    room.challenge(WATCHER, right);
    room.challenge(RIVAL, right);
    assert_eq!(recent(&room), (2, 1));
    room.challenge(WATCHER, wrong);
    assert_eq!(recent(&room), (2, 2));

    room.play_out(wrong, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert_eq!(recent(&room), (2, 1));
    room.make_move(SERVER, right, &honest);
    room.wait_until(room.deadline(WATCHER, right).after(1));
    assert_eq!(recent(&room), (2, 1));
    room.wait_until(room.deadline(RIVAL, right).after(1));
    assert_eq!(recent(&room), (2, 0));
}

#[test]
fn only_selling_for_a_while_makes_sales_cease_to_be_recent() {
    let mut room = Harness::new();
    let honest = Run::honest();
    let sell = |room: &mut Harness, count| (0..count).map(|_| room.sell(&honest)).last().unwrap();
    sell(&mut room, 200);
    room.wait(600_000);
    assert_eq!(recent(&room), (200, 0));

    sell(&mut room, 64);
    room.wait(60_000);
    let last = sell(&mut room, 1);
    room.challenge(WATCHER, last);
    assert_eq!(recent(&room), (65, 1));
}

#[test]
fn a_purchase_is_found_by_the_id_of_any_of_its_orders() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    let mut other = room.answer(answer).receipt.id;
    other.0[31] ^= 1;
    let find = |answer| ask!(room, Answer { answer, games_from: 0 }).map(|it| it.receipt.answer);
    assert_eq!(find(AnswerRef::Id(other)), None);
    let (user, id) = (room.answer(answer).user, room.answer(answer).receipt.id);
    let view = ask!(room, Purchase { user, id: other });
    assert_eq!((view.spent_on, view.balance.is_some()), (Some(id), true));
}

#[test]
fn it_takes_no_stake_to_withdraw_an_offer() {
    let mut room = Harness::new();
    room.must(SERVER, offer(1));
    room.must(SERVER, Transaction::Unstake { total: STAKE });
    room.must(SERVER, Transaction::Offer { version: 2, offer: None });
    assert_eq!(room.account(SERVER).offer, None);
}

#[test]
fn many_offers_come_a_page_at_a_time_and_each_comes_once() {
    let mut room = Harness::with(SETTINGS, 1000);
    let sellers = (SERVER.0..1000).map(Party);
    sellers.clone().for_each(|party| _ = room.must(party, offer(1)));
    room.sell(&Run::honest());
    let first = ask!(room, Offers { from: 0 });
    let second = ask!(room, Offers { from: first.next.unwrap() });
    assert_eq!((first.items.len(), second.next), (512, None));
    let seen = first.items.iter().chain(&second.items).map(|account| account.key);
    assert!(seen.eq(sellers.map(Party::key)));
}

#[test]
fn every_claim_game_and_outcome_is_counted_once_for_its_party_and_once_in_all() {
    let mut room = Harness::new();
    let [defended, abandoned, _] = [(); 3].map(|()| room.sell(&Run::honest()));
    room.challenge(RIVAL, defended);
    room.refusal(RIVAL, &Transaction::challenge(defended));
    room.make_move(SERVER, defended, &Run::honest());
    room.challenge(WATCHER, abandoned);
    room.wait(SETTINGS.challenge_window_ms);

    let [server, rival, watcher] = [SERVER, RIVAL, WATCHER].map(|it| room.account(it).record);
    assert_eq!((server.claimed, server.paid, server.overturned), (3, 2, 1));
    assert_eq!((rival.challenges_won, rival.challenges_lost), (0, 1));
    assert_eq!((watcher.challenges_won, watcher.challenges_lost), (1, 0));
    let counts = room.overview().counts;
    assert_eq!((counts.claimed, counts.paid, counts.overturned, counts.games), (3, 2, 1, 2));
}

#[test]
fn each_process_number_is_taken_once_and_only_a_process_that_has_started_can_stop() {
    let mut room = Harness::new();
    let start = |number| Transaction::Process { number, is_running: true };
    let stop = |number| Transaction::Process { number, is_running: false };
    assert!(matches!(room.refusal(STRANGER, &start(1)), Refusal::NotBonded { .. }));
    for transaction in [start(1), start(2), stop(1)] {
        room.must(SERVER, transaction.clone());
        assert_eq!(room.refusal(SERVER, &transaction), Refusal::Repeated);
    }
    for transaction in [start(4), start(u64::MAX), stop(3)] {
        assert!(matches!(room.refusal(SERVER, &transaction), Refusal::Malformed(_)));
    }
    room.restart();
    let processes = room.account(SERVER).processes;
    assert_eq!((processes.started, processes.stopped), (2, 1));
}

#[test]
fn a_name_stays_its_first_keys_through_a_withdrawal_and_a_restart_until_that_takes_another() {
    let mut room = Harness::new();
    let owners = |room: &Harness| [SERVER, RIVAL].map(|party| room.account(party).owns_name);
    room.must(SERVER, offer(1));
    room.wait(1);
    room.must(RIVAL, offer(1));
    room.must(SERVER, Transaction::Offer { version: 2, offer: None });
    room.restart();
    assert_eq!(owners(&room), [true, false]);
    room.wait(1);
    room.must(SERVER, offer(3));
    assert_eq!(owners(&room), [true, false]);

    let Transaction::Offer { offer: Some(mut renamed), .. } = offer(4) else { unreachable!() };
    renamed.name = "other".into();
    room.must(SERVER, Transaction::Offer { version: 4, offer: Some(renamed) });
    room.must(SERVER, offer(5));
    assert_eq!(owners(&room), [false, true]);
}

#[test]
#[should_panic(expected = "both own it")]
fn of_two_keys_that_take_a_name_while_log_time_stands_only_the_first_owns_it() {
    let mut room = Harness::new();
    room.must(SERVER, offer(1));
    room.must(RIVAL, offer(1));
    assert!(!room.account(RIVAL).owns_name, "both own it");
}

#[test]
#[should_panic(expected = "it is still taken")]
fn a_name_comes_free_once_its_key_has_long_stopped_selling() {
    let mut room = Harness::new();
    room.must(SERVER, offer(1));
    room.must(SERVER, Transaction::Offer { version: 2, offer: None });
    room.wait(8 * 24 * 3600 * 1000);
    room.must(RIVAL, offer(1));
    assert!(room.account(RIVAL).owns_name, "it is still taken");
}
