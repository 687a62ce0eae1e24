//! What audits, seats and decoys may cost a party that does everything right.

use std::collections::VecDeque;

use tollgate_protocol::{
    AnswerNo, AuditStatus, Credits, Economics, Effect, FloorSpeed, GameParams,
    LONGEST_AUDIT_WAIT_MS, MILLION, MOST_SEAT_LOAD_MS, Manifest, Order, Refusal, Speed, Status,
    Tariff, Transaction,
};
use tollgate_rules::MemoryStore;

use crate::auditing::*;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, TOY, task};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// A replay of a typical `7b-shape` answer, at floor speed.
const REPLAY_MS: u64 = 810_000;

/// A market as `operator init` makes it, whose model is as dear to replay as `7b-shape`. Only its ticks
/// are longer, so that weeks can pass.
fn market_at_7b() -> Harness {
    let floor = FloorSpeed {
        prefill_ns: 0,
        decode_ns: 0,
        move_ns: REPLAY_MS * 1_000_000,
        ..TOY.manifest.floor
    };
    let settings = GameParams {
        challenge_window_ms: HOUR_MS,
        horizon_ms: 2 * HOUR_MS,
        max_tick_ms: 1000,
        ..GameParams::default()
    };
    let manifest = Manifest { floor, ..TOY.manifest.clone() };
    let mut room = Harness::for_model(&manifest, MemoryStore::default(), settings, 6);
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    let plenty = Credits(1 << 50);
    for party in [SERVER, WATCHER, RIVAL, THIRD] {
        room.must(OPERATOR, Transaction::Issue { to: party.key(), total: plenty });
        room.must(party, Transaction::Stake { total: plenty });
    }
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(10_000) });
    room
}

/// Audits wait while the model has no seat, so the first seat to come could be given them all before it
/// can leave. None of its deadlines is more than a week away.
#[test]
fn an_honest_auditor_keeps_its_seat_when_it_is_handed_the_audits_that_have_waited() {
    const SPEED: u64 = 8;
    let (mut room, truth) = (market_at_7b(), Run::honest());
    // Three hours' audits of a market that sells two million answers a day, and draws one in twenty.
    let answers = Vec::from_iter((0..12_500).map(|_| room.sell_and_draw(&truth)));
    room.must(WATCHER, Transaction::Declare { version: 1, speed: Speed::new(SPEED) });
    room.sit(WATCHER);
    // `tollgate watcher` looks at its load every 2 s, and a draw goes with each tick of 40 ms.
    for seed in 0..50 {
        room.rules.draw(AnswerNo(u64::MAX), entropy(seed));
        room.wait(40);
    }
    _ = room.transact(WATCHER, &room.seat_transaction(WATCHER, false));

    // It works in the judge's order, half again as fast as it has declared, and is never cut off.
    for (done, &answer) in answers.iter().enumerate() {
        if room.is_auditor(WATCHER, answer) {
            room.wait(REPLAY_MS / SPEED * 2 / 3);
            _ = room.transact(WATCHER, &pass(answer, &truth));
            assert!(
                room.account(WATCHER).record.seats_lost == 0,
                "it lost its bond after {done} passes in {} days, and {} answers are final unaudited",
                room.rules.now().0 / DAY_MS,
                room.overview().counts.unaudited,
            );
        }
    }
}

/// Audits cost a seat nothing to owe, and count in the deadlines of
/// the games that it plays with an ordinary bond, which have no limit.
#[test]
fn audits_that_a_seat_sits_on_do_not_buy_it_months_for_a_false_challenge() {
    let (mut room, truth) = (market_at_7b(), Run::honest());
    room.amend(|terms| terms.audit_share_ppm = 0);
    let victim = room.sell(&truth);
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    room.sit(RIVAL);
    let audits = Vec::from_iter((0..10_000).map(|_| room.sell_and_draw(&truth)));

    let free_stake = room.account(RIVAL).funds.stake;
    room.challenge(RIVAL, victim);
    let at_risk = free_stake - room.account(RIVAL).funds.stake;
    room.make_move(SERVER, victim, &truth);
    let given_ms = room.deadline(RIVAL, victim).since(room.rules.now());
    // A deadline never changes, so it can now do the audits, be paid for them, and keep its seat.
    for &answer in &audits {
        _ = room.transact(RIVAL, &pass(answer, &truth));
    }
    assert_eq!(room.account(RIVAL).record.seats_lost, 0);
    assert!(
        given_ms <= LONGEST_AUDIT_WAIT_MS + room.genesis.settings.allowance_ms,
        "one pick is given {} days, for {at_risk} credits at risk",
        given_ms / DAY_MS,
    );
}

#[test]
fn nor_do_they_if_it_keeps_changing_its_speed_and_asking_for_its_seat() {
    let (mut room, truth) = (market_at_7b(), Run::honest());
    room.must(RIVAL, Transaction::Declare { version: 1, speed: Speed::new(2) });
    room.sit(RIVAL);
    let mut audits = vec![];
    for (version, floors) in (2..3000).zip([1, 2].into_iter().cycle()) {
        audits.push(room.sell_and_draw(&truth));
        _ = room.transact(
            RIVAL,
            &Transaction::Declare { version, speed: Speed::new(floors * version.ilog2() as u64) },
        );
        _ = room.transact(RIVAL, &room.seat_transaction(RIVAL, version % 3 > 0));
    }
    let owed = audits.iter().filter(|&&answer| room.is_auditor(RIVAL, answer));
    let latest = owed.map(|&answer| room.deadline(RIVAL, answer)).max().unwrap();
    let given_ms = latest.since(room.rules.now());
    let most_ms = LONGEST_AUDIT_WAIT_MS + room.genesis.settings.allowance_ms;
    assert!((DAY_MS..=most_ms).contains(&given_ms), "an audit is given {given_ms} ms");
}

/// A drawn audit is paid out of the server's stake.
#[test]
fn a_server_that_loses_no_game_stays_bonded_when_its_audit_is_passed() {
    let (mut room, truth) = (audited(&[WATCHER]), Run::honest());
    let min_stake = room.overview().terms.min_stake;
    room.must(SERVER, Transaction::Unstake { total: STAKE - min_stake });
    let answer = room.sell_and_draw(&truth);
    room.must(WATCHER, pass(answer, &truth));
    assert!(room.account(SERVER).is_bonded, "while the answer is pending");
    room.restart();
    room.close_windows();
    assert_eq!(room.status(answer), Status::Final);
    assert!(room.gain(SERVER) > 0 && room.account(SERVER).is_bonded);
    room.wait(SETTINGS.retention_ms);
    let account = room.account(SERVER);
    assert!(account.is_bonded && account.funds.stake == min_stake, "{:?}", account.funds);
}

/// Otherwise a server could pass its stake to an accomplice's seat, and stay bonded.
#[test]
fn the_audit_of_an_answer_that_was_sold_for_nothing_stops_counting_as_stake() {
    let (mut room, truth) = (audited(&[WATCHER]), Run::honest());
    let min_stake = room.overview().terms.min_stake;
    room.must(SERVER, Transaction::Unstake { total: STAKE - min_stake });
    // A balance would be staked in place of what the audit has taken.
    room.must(SERVER, crate::payments::transfer(RIVAL, (STAKE - min_stake).0, "all"));
    let tariff = Tariff { prompt_token: Credits::ZERO, output_token: Credits::ZERO };
    let order = Order { tariff, ..room.order(task()) };
    room.must(SERVER, claim(order, &OUTPUT, &truth));
    room.draw();
    room.must(WATCHER, pass(AnswerNo(0), &truth));
    room.close_windows();
    assert!(!room.account(SERVER).is_bonded);
}

#[test]
fn a_swamped_seat_is_drawn_again_only_once_it_has_caught_up_and_asks() {
    let (mut room, truth) = (market_at_7b(), Run::honest());
    room.sit(WATCHER);
    let answers = Vec::from_iter((0..400).map(|_| room.sell_and_draw(&truth)));
    room.restart();
    assert_eq!(room.seat(WATCHER).unwrap().audits, MOST_SEAT_LOAD_MS / REPLAY_MS + 1);
    assert_eq!(room.transact(WATCHER, &room.seat_transaction(WATCHER, true)), Err(Refusal::NoSeat));

    answers[..100].iter().for_each(|&answer| _ = room.must(WATCHER, pass(answer, &truth)));
    room.sit(WATCHER);
    room.draw();
    assert!(room.is_auditor(WATCHER, answers[399]));
}

#[test]
fn an_auditors_pick_has_time_for_the_games_that_it_plays_with_bonds_of_their_own() {
    let (mut room, lie) = (market_at_7b(), Run::lying(7, 2));
    room.sit(WATCHER);
    let audited = room.sell_and_draw(&lie);
    room.challenge(WATCHER, audited);
    room.amend(|terms| terms.audit_share_ppm = 0);
    for _ in 0..1000 {
        let answer = room.sell_and_draw(&lie);
        room.challenge(WATCHER, answer);
        room.make_move(SERVER, answer, &lie);
    }
    room.make_move(SERVER, audited, &lie);
    let owed_ms = room.account(WATCHER).owed_work.ms();
    let given_ms = room.deadline(WATCHER, audited).since(room.rules.now());
    let [owed, given] = [owed_ms, given_ms].map(|ms| ms / DAY_MS);
    assert!(given_ms >= owed_ms, "it owes {owed} days of work, and is given {given}");
}

#[test]
fn so_has_an_audit_that_is_drawn_behind_such_games_and_it_is_the_last_that_the_seat_is_given() {
    let (mut room, lie) = (market_at_7b(), Run::lying(7, 2));
    room.sit(WATCHER);
    room.amend(|terms| terms.audit_share_ppm = 0);
    for _ in 0..1000 {
        let answer = room.sell_and_draw(&lie);
        room.challenge(WATCHER, answer);
        room.make_move(SERVER, answer, &lie);
    }
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    let [audited, next] = [(); 2].map(|()| room.sell_and_draw(&lie));
    let owed_ms = room.account(WATCHER).owed_work.ms();
    let given_ms = room.deadline(WATCHER, audited).since(room.rules.now());
    assert!(given_ms >= owed_ms && owed_ms > LONGEST_AUDIT_WAIT_MS, "{given_ms} for {owed_ms}");
    assert!(!room.is_auditor(WATCHER, next));
}

/// The seat is left for being swamped, so its model has none for most of the time.
#[test]
fn no_flood_of_audits_buries_a_drawn_lie() {
    let (mut room, truth) = (market_at_7b(), Run::honest());
    room.sit(WATCHER);
    // Eleven days of replays at the floor speed.
    let flood = Vec::from_iter((0..1200).map(|_| room.sell_and_draw(&truth)));
    let lie = room.sell_and_draw(&Run::lying(7, 2));
    for answer in flood {
        if room.is_auditor(WATCHER, answer) {
            room.wait(REPLAY_MS);
            room.must(WATCHER, pass(answer, &truth));
            _ = room.transact(WATCHER, &room.seat_transaction(WATCHER, true));
            room.draw();
        }
    }
    assert!(
        room.status(lie) != Status::Final,
        "a drawn lie became final beside an auditor that never stopped working"
    );
    assert!(room.is_auditor(WATCHER, lie));
}

#[test]
fn an_audit_waits_for_a_swamped_seat_though_the_only_other_has_lost_its_game() {
    let (mut room, truth, wrong) = (market_at_7b(), Run::honest(), Run::lying(7, 2));
    room.amend(|terms| terms.audit_wait_ms = 0);
    room.sit(WATCHER);
    let mut flood = Vec::new();
    while room.staffing().seats > 0 {
        flood.push(room.sell_and_draw(&truth));
    }
    let answer = room.sell_and_draw(&truth);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &truth), (RIVAL, &wrong)]);
    room.sit(RIVAL);
    room.draw();
    room.restart();
    room.wait(room.genesis.settings.challenge_window_ms + 3 * SETTINGS.response_window_ms);
    assert_eq!(room.audit_status(answer), AuditStatus::Waiting);

    // A seat that does not come back holds it no longer than its own audits, and an allowance.
    flood.into_iter().for_each(|answer| _ = room.must(WATCHER, pass(answer, &truth)));
    room.wait(room.genesis.settings.allowance_ms + 5 * SETTINGS.response_window_ms);
    assert_eq!(room.audit_status(answer), AuditStatus::Unaudited);
}

/// It takes its seat only when it has a new claim to be drawn for, and that one audit swamps it again.
#[test]
fn a_seat_cannot_keep_an_audit_waiting_by_taking_only_newer_ones() {
    let (mut room, truth) = (market_at_7b(), Run::honest());
    room.sit(RIVAL);
    let mut held = VecDeque::new();
    while room.staffing().seats > 0 {
        held.push_back(room.sell_and_draw(&truth));
    }
    let oldest = room.sell_and_draw(&truth);
    while room.audit_status(oldest) == AuditStatus::Waiting {
        assert!(room.rules.now().0 < 8 * DAY_MS, "newer audits have gone first for over a week");
        room.wait(REPLAY_MS);
        room.must(RIVAL, pass(held.pop_front().unwrap(), &truth));
        room.sit(RIVAL);
        held.push_back(room.sell_and_draw(&truth));
    }
    assert!(room.is_auditor(RIVAL, oldest));
}

/// Games with their own bonds swamp the only auditor, which has no audit in hand.
#[test]
fn no_flood_of_lies_buries_a_drawn_one() {
    let (mut room, truth, lie) = (market_at_7b(), Run::honest(), Run::lying(7, 2));
    room.sit(WATCHER);
    room.amend(|terms| terms.audit_share_ppm = 0);
    let flood = Vec::from_iter((0..1200).map(|_| room.sell_and_draw(&lie)));
    for &answer in &flood {
        room.challenge(WATCHER, answer);
        room.make_move(SERVER, answer, &lie);
    }
    // As `tollgate watcher` does, with over half a week of work in hand.
    room.leave(WATCHER);
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    let drawn = room.sell_and_draw(&lie);
    for answer in flood {
        room.wait(REPLAY_MS);
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &truth)]);
        if room.transact(WATCHER, &room.seat_transaction(WATCHER, true)).is_ok() {
            break;
        }
    }
    assert!(
        room.status(drawn) != Status::Final,
        "a drawn lie became final beside an auditor that was busy with other lies"
    );
}

/// The cheater lets all its lies fall just as the audit's wait ends, so that the auditor is not swamped then.
#[test]
fn a_swamped_auditor_is_awaited_for_an_allowance_once_it_has_caught_up_unless_it_is_barred() {
    for is_barred in [false, true] {
        let (mut room, lie) = (market_at_7b(), Run::lying(7, 2));
        room.amend(|terms| (terms.audit_share_ppm, terms.audit_wait_ms) = (0, 0));
        room.sit(WATCHER);
        let flood = Vec::from_iter((0..400).map(|_| room.sell_and_draw(&lie)));
        flood.iter().for_each(|&answer| room.challenge(WATCHER, answer));
        room.leave(WATCHER);
        room.amend(|terms| terms.audit_share_ppm = MILLION);
        let drawn = room.sell_and_draw(&lie);
        for answer in flood {
            room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
        }
        if is_barred {
            room.must(OPERATOR, permit(WATCHER, 9, false));
        }
        room.restart();
        let settings = room.genesis.settings;
        room.wait(settings.challenge_window_ms);
        room.wait(settings.allowance_ms);
        assert_eq!(room.audit_status(drawn) == AuditStatus::Waiting, !is_barred);
        (0..3).for_each(|_| room.wait(settings.response_window_ms));
        assert_eq!(room.audit_status(drawn), AuditStatus::Unaudited);
    }
}

/// Has the only auditor challenge over half a week's worth of lies, which are not drawn.
fn flood_with_lies(room: &mut Harness) -> Vec<AnswerNo> {
    room.amend(|terms| (terms.audit_share_ppm, terms.audit_wait_ms) = (0, 0));
    let flood = Vec::from_iter((0..400).map(|_| room.sell_and_draw(&Run::lying(7, 2))));
    flood.iter().for_each(|&answer| room.challenge(WATCHER, answer));
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    flood
}

fn overturn(room: &mut Harness, lies: Vec<AnswerNo>) {
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    lies.into_iter().for_each(|it| room.play_out(it, &[(SERVER, &lie), (WATCHER, &truth)]));
}

#[test]
fn so_is_one_whose_seat_ends_with_its_last_audit_after_it_has_caught_up() {
    let (mut room, lie) = (market_at_7b(), Run::lying(7, 2));
    room.sit(WATCHER);
    let mut flood = flood_with_lies(&mut room);
    let [audited, drawn] = [(); 2].map(|()| room.sell_and_draw(&lie));
    room.challenge(WATCHER, audited);
    flood.push(audited);
    overturn(&mut room, flood);
    room.wait(room.genesis.settings.challenge_window_ms);
    assert_eq!(room.audit_status(drawn), AuditStatus::Waiting);
}

#[test]
fn an_auditor_that_is_swamped_again_before_it_has_sat_is_awaited_anew() {
    let mut room = market_at_7b();
    room.sit(WATCHER);
    let flood = flood_with_lies(&mut room);
    room.leave(WATCHER);
    let drawn = room.sell_and_draw(&Run::lying(7, 2));
    overturn(&mut room, flood);
    let settings = room.genesis.settings;
    room.wait(settings.challenge_window_ms);
    for answer in flood_with_lies(&mut room) {
        room.make_move(SERVER, answer, &Run::lying(7, 2));
    }
    room.wait(settings.response_window_ms);
    room.wait(settings.allowance_ms);
    (0..3).for_each(|_| room.wait(settings.response_window_ms));
    assert_eq!(room.audit_status(drawn), AuditStatus::Waiting);
}

/// Its own answers would keep it swamped for as long as their audits waited for it.
#[test]
fn no_audit_waits_for_a_former_auditor_that_sells() {
    let (mut room, truth) = (market_at_7b(), Run::honest());
    room.sit(WATCHER);
    let flood = flood_with_lies(&mut room);
    room.leave(WATCHER);
    overturn(&mut room, flood);
    let order = Order { server: WATCHER.key(), ..room.order(task()) };
    let claim = claim(order, &OUTPUT, &truth);
    let Effect::Claimed(receipt) = room.must(WATCHER, claim) else { panic!("no receipt") };
    room.draw();
    room.wait(room.genesis.settings.challenge_window_ms);
    assert_eq!(room.audit_status(receipt.answer), AuditStatus::Unaudited);
}

/// The server stays silent on its decoys for longer than a challenge window.
#[test]
fn decoys_that_tie_up_a_watchers_stake_cost_their_server_as_much() {
    let (mut room, lie) = (Harness::with(SETTINGS, 5), Run::lying(7, 2));
    let min_stake = room.overview().terms.min_stake;
    room.must(WATCHER, Transaction::Unstake { total: STAKE - min_stake });
    let tariff = Tariff { prompt_token: Credits::ZERO, output_token: Credits::ZERO };
    let mut lost = Credits::ZERO;
    for decoy in (0..).map(AnswerNo) {
        let order = Order { tariff, ..room.order(task()) };
        room.must(SERVER, claim(order, &OUTPUT, &lie));
        if room.transact(WATCHER, &Transaction::challenge(decoy)).is_err() {
            break;
        }
        lost += room.answer(decoy).collateral;
    }
    assert!(lost >= min_stake, "{lost} credits disarm a watcher that has {min_stake}");
}

/// An accomplice that challenges first wins back all that is not burned.
#[test]
fn a_decoy_burns_what_a_challenge_of_it_locks_whatever_the_terms() {
    let (lie, free) = (Run::lying(7, 2), Credits::ZERO);
    for (burn_percent, bond) in [(1, 1000), (33, 7), (50, 1000), (50, 0), (99, 100_001)] {
        let mut room = Harness::with(SETTINGS, 5);
        room.amend(|terms| (terms.burn_percent, terms.bond) = (burn_percent, Credits(bond)));
        let tariff = Tariff { prompt_token: free, output_token: free };
        let order = Order { tariff, ..room.order(task()) };
        room.must(SERVER, claim(order, &OUTPUT, &lie));
        room.challenge(RIVAL, AnswerNo(0));
        room.challenge(WATCHER, AnswerNo(0));
        let tied = STAKE - room.account(WATCHER).funds.stake;
        room.wait_until(room.deadline(SERVER, AnswerNo(0)).after(1));
        assert_eq!(room.overview().counts.overturned, 1);
        let lost = -(room.gain(SERVER) + room.gain(RIVAL));
        assert!(lost as u64 >= tied.0, "{lost} tie up {tied} at a burn of {burn_percent}%");
    }
}

#[test]
fn a_servers_deadline_covers_the_picks_that_it_owes_as_a_challenger() {
    let (mut room, truth, lie) = (market_at_7b(), Run::honest(), Run::lying(7, 2));
    room.amend(|terms| terms.audit_share_ppm = 0);
    let lies = Vec::from_iter((0..40).map(|_| room.sell(&lie)));
    // WATCHER is honest, and sells too.
    let order = Order { server: WATCHER.key(), ..room.order(task()) };
    let claim = claim(order, &OUTPUT, &truth);
    let Effect::Claimed(receipt) = room.must(WATCHER, claim) else { panic!("no receipt") };
    for &answer in &lies {
        room.challenge(WATCHER, answer);
        room.make_move(SERVER, answer, &lie);
    }
    room.challenge(RIVAL, receipt.answer);

    let owed_ms = room.account(WATCHER).owed_work.ms();
    let given_ms = room.deadline(WATCHER, receipt.answer).since(room.rules.now());
    assert!(given_ms >= owed_ms, "it owes {owed_ms} ms of work, and is given {given_ms}");
}

/// `tollgate up` founds its cluster on the default terms.
#[test]
fn under_the_default_terms_no_drawn_lie_becomes_final_beside_an_honest_seat() {
    let mut room = Harness::with(SETTINGS, 67);
    room.amend(|terms| *terms = Economics::default());
    room.must(OPERATOR, permit(WATCHER, 1, true));
    room.sit(WATCHER);
    let (accomplices, lie) = (Vec::from_iter((RIVAL.0..67).map(Party)), Run::lying(7, 2));
    let lies = Vec::from_iter((0..200).map(|_| room.sell_with_audit_ordered(&lie)));
    accomplices
        .iter()
        .for_each(|&party| _ = room.transact(party, &room.seat_transaction(party, true)));
    room.draw();
    for &answer in &lies {
        accomplices.iter().for_each(|&party| _ = room.transact(party, &pass(answer, &lie)));
        if room.is_auditor(WATCHER, answer) {
            room.challenge(WATCHER, answer);
        }
    }
    room.close_windows();
    let stood = lies.iter().filter(|&&answer| room.status(answer) == Status::Final).count();
    assert_eq!(stood, 0, "so many of 200 lies passed an ordered audit, and are final");
}

/// The watcher challenges a lie, and is away until just after its deadline.
fn absence(settings: GameParams) -> (Harness, AnswerNo) {
    let (mut room, lie) = (Harness::with(settings, 5), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.make_move(SERVER, answer, &lie);
    room.wait_until(room.deadline(WATCHER, answer).after(1));
    (room, answer)
}

/// Stated limit W25, which has no cure: a false challenger that has stopped is just as silent.
#[test]
#[should_panic(expected = "an absence has cost a game")]
fn a_watcher_that_is_away_for_longer_than_its_allowance_loses_no_game() {
    let (room, _) = absence(SETTINGS);
    assert!(room.account(WATCHER).record.challenges_lost == 0, "an absence has cost a game");
}

#[test]
fn a_watcher_that_is_back_within_the_window_can_still_overturn_the_lie() {
    let (mut room, answer) = absence(GameParams { challenge_window_ms: DAY_MS, ..SETTINGS });
    assert_eq!(room.status(answer), Status::Pending);
    let again = Transaction::ChallengeAgain { answer, refunds: true, serial: 1 };
    room.transact(WATCHER, &again).expect("it may not challenge again");
    room.play_out(answer, &[(SERVER, &Run::lying(7, 2)), (WATCHER, &Run::honest())]);
    assert_eq!(room.status(answer), Status::Overturned(tollgate_protocol::By::Step));
}
