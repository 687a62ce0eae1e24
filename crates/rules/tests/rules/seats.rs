//! Taking, leaving and losing a seat.

use tollgate_protocol::{
    AuditStatus, Credits, Economics, Fund, MILLION, MOST_SEATS, Offer, Refusal, Root, Speed,
    Status, Transaction,
};
use tollgate_vm::{Depths, Image};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, TOY, task};

fn offer(room: &Harness, version: u64) -> Transaction {
    let model = TOY.manifest.root();
    let tariff = tollgate_rules::default_tariff(room.overview().terms, &TOY.manifest);
    let offer =
        Offer { name: String::new(), endpoint: String::new(), model, tariff, cache_discount: 0 };
    Transaction::Offer { version, offer: Some(offer.into()) }
}

#[test]
fn a_seat_locks_its_bond_and_takes_a_bonded_key_that_can_afford_it() {
    let mut room = audited(&[]);
    let take = room.seat_transaction(WATCHER, true);
    let not_bonded = Refusal::NotBonded { min_stake: room.overview().terms.min_stake };
    assert_eq!(room.refusal(USER, &take), not_bonded);
    assert_eq!(room.refusal(STRANGER, &take), not_bonded);
    let unknown = Transaction::Seat { version: 1, model: Root::from([9; 32]), is_taken: true };
    assert_eq!(room.refusal(WATCHER, &unknown), Refusal::UnknownModel);

    room.must(WATCHER, take.clone());
    room.sit(WATCHER);
    assert_eq!(room.account(WATCHER).funds.locked, room.seat_bond());
    assert_eq!((room.staffing().seats, room.staffing().seat_bond), (1, room.seat_bond()));
    assert!(
        room.seat_bond() > room.overview().terms.bond + Credits(100 * room.audit_price() as u64)
    );

    room.amend(|terms| terms.seat_bond_replays = u32::MAX);
    let unfunded =
        Refusal::Unfunded { fund: Fund::Stake, needed: room.seat_bond(), available: STAKE };
    assert_eq!(room.refusal(RIVAL, &take), unfunded);
}

#[test]
fn nobody_can_take_a_seat_for_a_model_whose_cache_has_no_children() {
    let mut room = audited(&[]);
    let mut manifest = TOY.manifest.clone();
    let (depths, root) = (Depths { cache: 0, ..manifest.image.depths }, Root::from([9; 32]));
    manifest.image = Image::new(depths, root, root);
    manifest.name = "other".into();
    let take = Transaction::Seat { version: 1, model: manifest.root(), is_taken: true };
    room.must(OPERATOR, Transaction::Register(manifest.into()));
    assert!(matches!(room.refusal(WATCHER, &take), Refusal::Malformed(_)));
}

#[test]
fn no_key_both_sells_and_holds_a_seat() {
    let mut room = audited(&[WATCHER]);
    assert_eq!(room.refusal(WATCHER, &offer(&room, 1)), Refusal::SellerAndAuditor);
    room.must(RIVAL, offer(&room, 1));
    assert_eq!(room.refusal(RIVAL, &room.seat_transaction(RIVAL, true)), Refusal::SellerAndAuditor);

    let answer = room.sell_and_draw(&Run::honest());
    assert_eq!(
        room.refusal(SERVER, &room.seat_transaction(SERVER, true)),
        Refusal::SellerAndAuditor
    );
    room.leave(WATCHER);
    assert_eq!(room.refusal(WATCHER, &offer(&room, 1)), Refusal::SellerAndAuditor);
    room.must(WATCHER, pass(answer, &Run::honest()));
    room.must(WATCHER, offer(&room, 1));

    room.close_windows();
    room.sit(SERVER);
    let claim = claim(room.order(task()), &OUTPUT, &Run::honest());
    assert_eq!(room.refusal(SERVER, &claim), Refusal::SellerAndAuditor);
}

#[test]
fn the_operator_rations_seats_and_may_permit_more() {
    let mut room = audited(&[WATCHER]);
    room.amend(|terms| terms.seat_ration = 1);
    assert_eq!(room.refusal(RIVAL, &room.seat_transaction(RIVAL, true)), Refusal::NoSeat);
    assert_eq!(room.refusal(RIVAL, &permit(RIVAL, 1, true)), Refusal::NotOperator);
    assert!(matches!(room.refusal(OPERATOR, &permit(STRANGER, 1, true)), Refusal::Malformed(_)));
    room.must(OPERATOR, permit(RIVAL, 1, true));
    assert_eq!(room.refusal(OPERATOR, &permit(RIVAL, 1, false)), Refusal::Repeated);
    room.sit(RIVAL);
    room.sit(WATCHER);
    room.must(OPERATOR, permit(RIVAL, 2, true));
    room.restart();
    assert_eq!(room.staffing().seats, 2);
}

#[test]
fn terms_that_no_audit_could_follow_are_refused() {
    let usual = Economics::default();
    let most = Economics { audit_share_ppm: MILLION, seat_ration: MOST_SEATS, ..usual };
    assert_eq!(most.check(), Ok(()));
    for terms in [
        Economics { audit_share_ppm: MILLION + 1, ..usual },
        Economics { seat_ration: MOST_SEATS + 1, ..usual },
        Economics { audit_wait_ms: usual.audit_wait_ms + 1, ..usual },
    ] {
        assert!(terms.check().is_err(), "{terms:?}");
    }
}

#[test]
fn a_barred_auditor_has_its_bond_back_and_its_audits_are_drawn_again() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.sit(RIVAL);
    room.must(OPERATOR, permit(WATCHER, 1, false));
    assert!(room.pending_moves(WATCHER, answer).is_empty() && room.rules.has_deferred());
    assert_eq!(room.refusal(WATCHER, &pass(answer, &Run::honest())), Refusal::OutOfTurn);
    assert_eq!(room.refusal(WATCHER, &room.seat_transaction(WATCHER, true)), Refusal::NoSeat);
    room.wait(0);
    room.draw();
    assert!(room.is_auditor(RIVAL, answer));
    let account = room.account(WATCHER);
    assert_eq!((account.funds.stake, account.owed_moves, account.load.0), (STAKE, 0, 0));
}

#[test]
fn a_seat_that_is_left_gets_no_new_audit_and_keeps_its_bond_until_the_old_are_done() {
    let mut room = audited(&[WATCHER]);
    room.must(WATCHER, Transaction::Declare { version: 1, speed: Speed::new(2) });
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let [right, wrong] = [&truth, &lie].map(|run| room.sell_and_draw(run));
    room.leave(WATCHER);
    room.restart();
    let later = room.sell_and_draw(&truth);
    assert_eq!(room.audit_status(later), AuditStatus::Waiting);
    let slower = Transaction::Declare { version: 2, speed: Speed::FLOOR };
    assert!(matches!(room.refusal(WATCHER, &slower), Refusal::SpeedInUse { .. }));

    room.must(WATCHER, pass(right, &truth));
    room.challenge(WATCHER, wrong);
    let seat = room.seat(WATCHER).unwrap();
    assert_eq!((seat.is_taken, seat.bond, seat.audits), (false, room.seat_bond(), 1));
    room.play_out(wrong, &[(SERVER, &lie), (WATCHER, &truth)]);
    assert_eq!(room.account(WATCHER).funds.locked, Credits::ZERO);
}

#[test]
fn a_seat_that_is_being_left_can_be_taken_again_with_the_same_bond_and_audits() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.leave(WATCHER);
    room.sit(WATCHER);
    room.must(WATCHER, pass(answer, &Run::honest()));
    assert_eq!((room.staffing().seats, room.account(WATCHER).funds.locked), (1, room.seat_bond()));
}

#[test]
fn to_leave_is_no_way_out_of_an_audit() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.leave(WATCHER);
    room.wait_until(room.deadline(WATCHER, answer).after(1));
    assert_eq!(room.gain(WATCHER), -(room.seat_bond().0 as i64));
    assert_eq!(room.status(answer), Status::Pending);
}

#[test]
fn a_replayed_transaction_takes_no_seat_that_was_left_or_lost() {
    let mut room = audited(&[]);
    let take = room.seat_transaction(WATCHER, true);
    for party in [WATCHER, RIVAL] {
        room.must(party, take.clone());
    }
    room.leave(RIVAL);
    let answer = room.sell_and_draw(&Run::honest());
    room.wait_until(room.deadline(WATCHER, answer).after(1));
    for party in [WATCHER, RIVAL] {
        assert_eq!(room.refusal(party, &take), Refusal::Repeated);
    }
}

#[test]
fn a_seat_that_is_taken_anew_does_not_hold_the_audits_of_the_one_that_was_lost() {
    let mut room = audited(&[WATCHER]);
    let run = Run::honest();
    let answers = Vec::from_iter((0..300).map(|_| room.sell(&run)));
    room.draw();
    room.wait_until(room.deadline(WATCHER, answers[0]));
    room.rules.tick(1);
    room.sit(WATCHER);
    let last = *answers.last().unwrap();
    assert_eq!(
        room.audit_status(last),
        AuditStatus::Owed,
        "one tick does not get through them all"
    );
    assert_eq!(room.refusal(WATCHER, &pass(last, &run)), Refusal::OutOfTurn);
    room.restart();
    room.wait(0);
    room.draw();
    answers.iter().for_each(|&answer| _ = room.must(WATCHER, pass(answer, &run)));
    assert_eq!(room.account(WATCHER).record.seats_lost, 1);
}

#[test]
fn to_lose_a_game_that_is_not_its_audit_costs_an_auditor_only_that_games_bond() {
    let mut room = audited(&[RIVAL]);
    let answer = room.sell_and_draw(&Run::honest());
    room.sit(WATCHER);
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &Run::honest()), (WATCHER, &Run::lying(7, 2))]);
    assert!(room.seat(WATCHER).unwrap().is_taken && room.is_auditor(RIVAL, answer));
}

#[test]
fn a_seat_that_is_being_left_is_not_taken_again_past_the_ration() {
    let mut room = audited(&[WATCHER]);
    room.amend(|terms| terms.seat_ration = 1);
    room.sell_and_draw(&Run::honest());
    room.leave(WATCHER);
    room.sit(RIVAL);
    assert_eq!(room.refusal(WATCHER, &room.seat_transaction(WATCHER, true)), Refusal::NoSeat);
}

#[test]
fn no_permit_takes_a_model_past_the_most_seats() {
    let last = Party(WATCHER.0 + MOST_SEATS);
    let mut room = Harness::with(SETTINGS, last.0 + 1);
    room.amend(|terms| terms.seat_ration = MOST_SEATS);
    (WATCHER.0..last.0).for_each(|party| room.sit(Party(party)));
    room.must(OPERATOR, permit(last, 1, true));
    assert_eq!(room.refusal(last, &room.seat_transaction(last, true)), Refusal::NoSeat);
}

#[test]
fn a_game_from_before_the_draw_costs_its_own_bond_and_the_seat_but_pays_the_server_once() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell(&Run::honest());
    room.challenge(WATCHER, answer);
    room.draw();
    room.play_out(answer, &[(SERVER, &Run::honest()), (WATCHER, &Run::lying(7, 2))]);
    let bond = room.quote().bond;
    assert_eq!(room.gain(SERVER), (bond - bond.percent(50)).0 as i64);
    assert!(room.gain(WATCHER) < -((bond + room.seat_bond()).0 as i64));
}
