//! Auditors that are lazy, absent, slow or accomplices, servers that go after their auditors, and the
//! three tempting designs that are broken.

use tollgate_protocol::{
    AnswerNo, AuditStatus, By, Credits, Effect, Event, GameParams, LONGEST_AUDIT_WAIT_MS, PassLock,
    Refusal, Root, Speed, Status, Transaction,
};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, SALT, TOY, pass_under, task};

/// Gives the only seat so many audits that it is far past its cap.
fn swamp(room: &mut Harness) -> Vec<AnswerNo> {
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(1_000_000) });
    let run = Run::honest();
    let answers = Vec::from_iter((0..1000).map(|_| room.sell_with_audit_ordered(&run)));
    room.draw();
    let cap = room.genesis.settings.cap(Speed::FLOOR);
    assert!(room.account(WATCHER).load.0 > 10 * cap.0);
    answers
}

const SHORT_HORIZON: GameParams = GameParams { horizon_ms: 400, ..SETTINGS };

/// If a claim were refused because its auditor is busy, to file it again would be a new draw.
#[test]
fn a_claim_is_taken_however_busy_its_auditor_and_filing_it_again_draws_nothing() {
    let mut room = audited_with(SHORT_HORIZON, &[WATCHER]);
    swamp(&mut room);
    let claim = claim(room.order(task()), &OUTPUT, &Run::lying(7, 2));
    let Effect::Claimed(receipt) = room.must(SERVER, claim.clone()) else { panic!("no receipt") };
    room.draw();
    let audit = room.audit(receipt.answer);
    assert_eq!(audit.auditor, Some(WATCHER.key()));

    room.sit(RIVAL);
    assert_eq!(room.must(SERVER, claim), Effect::Claimed(receipt.clone()));
    assert_eq!((room.rules.awaits_draw(), room.audit(receipt.answer)), (None, audit));
}

/// If busy seats were skipped, a flood would steer audits to idle accomplices.
#[test]
fn a_flood_steers_no_audit_away_from_a_busy_seat() {
    let auditors = |is_swamped: bool| {
        let mut room = audited_with(SHORT_HORIZON, &[WATCHER]);
        let flood = swamp(&mut room);
        let truth = Run::honest();
        for &answer in flood.iter().filter(|_| !is_swamped) {
            room.must(WATCHER, pass(answer, &truth));
        }
        room.sit(RIVAL);
        let lie = Run::lying(7, 2);
        let lies = Vec::from_iter((0..200).map(|_| room.sell(&lie)));
        room.draw();
        Vec::from_iter(lies.into_iter().map(|answer| room.is_auditor(WATCHER, answer)))
    };
    let drawn = auditors(true);
    assert_eq!(drawn, auditors(false));
    assert!((70..130).contains(&drawn.iter().filter(|&&is_honest| is_honest).count()));
}

/// If a pass were punished when the answer later falls, a server could throw a game to frame its auditor.
#[test]
fn a_server_that_throws_a_game_on_a_passed_answer_costs_its_auditor_nothing() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.must(WATCHER, pass(answer, &Run::honest()));
    let mut before = room.account(WATCHER);
    room.challenge(RIVAL, answer);
    room.time_server_out(answer);
    before.seats[0].reports = room.seat(WATCHER).unwrap().reports;
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
    assert_eq!((room.account(WATCHER), room.audit_status(answer)), (before, AuditStatus::Passed));
    assert!(room.gain(SERVER) + room.gain(RIVAL) < 0);
}

#[test]
fn a_lazy_auditor_cannot_pass_with_anything_that_the_claim_shows() {
    let mut room = audited(&[WATCHER]);
    let run = Run::honest();
    let answer = room.sell_and_draw(&run);
    let receipt = room.answer(answer).receipt;
    let [left, right] = run.cache_children();
    let shown = [receipt.root, receipt.output_root, run.cache_root(), Root::from([0; 32]), right];
    let guesses = shown.into_iter().flat_map(|one| shown.map(|other| [one, other]));
    for children in guesses.chain([[right, left]]) {
        for lock in [PassLock::NONE, PassLock::new(SALT, &children)] {
            assert_eq!(
                room.refusal(WATCHER, &pass_under(lock, answer, children)),
                Refusal::BadPass
            );
        }
    }
}

#[test]
fn an_honest_replay_does_not_pass_a_lie() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::lying(7, 2));
    assert_eq!(room.refusal(WATCHER, &pass(answer, &Run::honest())), Refusal::BadPass);
}

#[test]
fn an_absent_auditor_loses_its_seat_and_one_bond_and_the_lie_falls_to_the_next() {
    let mut room = audited(&[RIVAL]);
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let answers = [&lie, &truth, &truth].map(|run| room.sell_and_draw(run));
    room.sit(WATCHER);
    room.wait_until(room.deadline(RIVAL, answers[0]));
    assert!(room.is_auditor(RIVAL, answers[0]));
    room.rules.events();
    room.wait(1);
    let is_redrawn = |event: &Event| matches!(event, Event::Audit { audit, .. } if audit.status == AuditStatus::Waiting);
    assert_eq!(room.rules.events().iter().filter(|event| is_redrawn(event)).count(), 3);
    let account = room.account(RIVAL);
    assert_eq!((account.record.seats_lost, account.allowance_ms, account.owed_moves), (1, 0, 0));
    assert_eq!(
        (room.gain(RIVAL), room.overview().burned),
        (-(room.seat_bond().0 as i64), room.seat_bond())
    );
    assert_eq!((room.staffing().seats, room.overview().counts.seats_lost), (1, 1));

    room.close_windows();
    room.draw();
    assert!(answers.iter().all(|&answer| room.is_auditor(WATCHER, answer)));
    room.challenge(WATCHER, answers[0]);
    room.play_out(answers[0], &[(SERVER, &lie), (WATCHER, &truth)]);
    assert_eq!(room.status(answers[0]), Status::Overturned(By::Step));
}

#[test]
fn a_move_is_late_after_its_deadline_even_before_a_deferred_work_has_noticed() {
    let mut room = Harness::with(SETTINGS, 2000);
    room.sit(WATCHER);
    let run = Run::honest();
    let answer = room.sell_with_audit_ordered(&run);
    room.draw();
    room.wait_until(room.deadline(WATCHER, answer));
    // To tell this crowd of the dissection takes up the next tick.
    (RIVAL.0..2000).for_each(|party| room.challenge(Party(party), answer));
    room.make_move(SERVER, answer, &run);
    room.rules.tick(1);
    assert!(room.is_auditor(WATCHER, answer));
    assert_eq!(room.refusal(WATCHER, &pass(answer, &run)), Refusal::Late);
    assert_eq!(room.refusal(WATCHER, &Transaction::challenge(answer)), Refusal::Late);
}

#[test]
fn when_all_auditors_are_down_drawn_answers_wait_and_are_marked_if_nobody_comes() {
    let mut room = audited_with(LONG_TICKS, &[WATCHER, RIVAL]);
    let run = Run::honest();
    let answers = Vec::from_iter((0..20).map(|_| room.sell_and_draw(&run)));
    room.wait(LONGEST_AUDIT_WAIT_MS - 1);
    assert_eq!((room.staffing().seats, room.staffing().waiting), (0, 20));
    assert_eq!(room.overview().counts.paid, 0);
    room.wait(1);
    assert!(answers.iter().all(|&answer| room.audit_status(answer) == AuditStatus::Unaudited));
    assert_eq!(room.overview().counts.paid, 20);
    room.assert_at_rest();
}

#[test]
fn an_accomplices_pass_shields_nothing_earns_the_pair_nothing_and_ends_its_claim_to_the_reward() {
    let mut room = audited(&[RIVAL]);
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let answer = room.sell_and_draw(&lie);
    room.must(RIVAL, pass(answer, &lie));
    assert_eq!(room.gain(RIVAL) + room.gain(SERVER), 0);
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &truth)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    assert!(room.gain(WATCHER) > 0 && room.gain(RIVAL) == room.audit_price());
}

#[test]
fn an_accomplice_that_throws_its_game_loses_its_seat_and_the_audit_is_drawn_again() {
    let mut room = audited(&[RIVAL]);
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let answer = room.sell_and_draw(&lie);
    room.sit(WATCHER);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &lie), (RIVAL, &Run::lying(2, 1))]);
    let bond = room.quote().bond;
    assert_eq!(room.gain(SERVER), (bond - bond.percent(50)).0 as i64);
    assert_eq!(room.gain(RIVAL), -(room.seat_bond().0 as i64));

    room.close_windows();
    room.draw();
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &truth)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn at_least_the_usual_share_of_a_lost_seat_is_burned() {
    let mut room = audited(&[]);
    room.amend(|terms| terms.seat_bond_replays = 0);
    room.sit(RIVAL);
    let answer = room.sell_and_draw(&Run::honest());
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &Run::honest()), (RIVAL, &Run::lying(2, 1))]);
    assert_eq!(room.overview().burned, room.seat_bond().percent(50));
}

#[test]
fn the_other_games_of_a_lost_seat_go_on_but_no_longer_hold_their_audits() {
    let mut room = audited(&[RIVAL]);
    let (truth, lie) = (Run::honest(), Run::lying(2, 1));
    let answers = [(); 2].map(|()| room.sell_and_draw(&truth));
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    room.play_out(answers[0], &[(SERVER, &truth), (RIVAL, &lie)]);
    assert_eq!(
        (room.audit_status(answers[1]), room.verdict(RIVAL, answers[1])),
        (AuditStatus::Waiting, None)
    );
    room.play_out(answers[1], &[(SERVER, &truth), (RIVAL, &lie)]);
    assert_eq!(room.gain(RIVAL), -(room.seat_bond().0 as i64));
}

#[test]
fn an_auditor_at_its_declared_speed_is_never_late_in_a_flood_and_is_paid_for_all_of_it() {
    let settings = GameParams { allowance_ms: 0, response_window_ms: 400, ..SHORT_HORIZON };
    let mut room = audited_with(settings, &[WATCHER]);
    let flood = swamp(&mut room);
    let each_ms = room.account(WATCHER).owed_work.ms() / flood.len() as u64;
    let run = Run::honest();
    for &answer in &flood {
        room.wait(each_ms);
        room.must(WATCHER, pass(answer, &run));
    }
    assert_eq!(room.gain(WATCHER), flood.len() as i64 * room.audit_price());
}

/// Its deadlines count all that it owes, so they would grow for as long as it sat on its audits.
#[test]
fn a_slow_seat_holds_an_honest_servers_collateral_for_a_week_a_move_at_most() {
    let mut manifest = TOY.manifest.clone();
    manifest.floor.move_ns = 24 * 3600 * 1_000_000_000;
    let mut room: Harness = Harness::for_model(&manifest, Default::default(), LONG_TICKS, 5);
    room.amend(|terms| (terms.replay_per_work_s, terms.fee_per_work_ms) = (Credits(1), Credits(0)));
    room.sit(RIVAL);
    let run = Run::honest();
    let answers = Vec::from_iter((0..50).map(|_| room.sell_with_audit_ordered(&run)));
    room.draw();
    let held = Vec::from_iter(answers.into_iter().filter(|&it| room.is_auditor(RIVAL, it)));
    assert_eq!(held.len(), 4, "a day each, until it has half a week in hand");
    let latest = room.rules.now().after(LONGEST_AUDIT_WAIT_MS + SETTINGS.allowance_ms);
    for &answer in &held {
        assert!(room.deadline(RIVAL, answer) <= latest);
        room.challenge(RIVAL, answer);
        room.make_move(SERVER, answer, &run);
        assert!(room.deadline(RIVAL, answer) <= latest);
        // To turn its audits into games makes no room for more of them.
        assert_eq!(room.transact(RIVAL, &room.seat_transaction(RIVAL, true)), Err(Refusal::NoSeat));
    }

    // A game that has its own bond has paid for its time, and gets all of it.
    let plain = [(); 4].map(|()| room.sell(&run));
    for answer in plain {
        room.challenge(RIVAL, answer);
        room.make_move(SERVER, answer, &run);
    }
    assert!(room.deadline(RIVAL, plain[3]) > latest);
}
