use tollgate_protocol::{Credits, Economics, Fund, Refusal, Transaction};

use crate::harness::*;
use crate::toy::{OUTPUT, Run, task};

#[test]
fn overturning_refunds_the_user_and_pays_the_watcher_more_than_it_spent() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert_eq!(room.gain(USER), 0);
    assert_eq!(room.gain(SERVER), -(room.answer(answer).collateral.0 as i64));
    assert!(room.gain(WATCHER) > 0);
    room.assert_at_rest();
}

#[test]
fn a_lost_challenge_pays_the_server_less_a_burn() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    let answer = room.sell(&honest);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &honest), (RIVAL, &lie)]);
    room.wait(SETTINGS.challenge_window_ms);
    let quote = room.quote();
    let demands = room.answer(answer).games.items[0].moves.div_ceil(2);
    assert_eq!(room.gain(RIVAL), -((quote.bond + quote.fee.times(demands.into())).0 as i64));
    assert_eq!(room.gain(SERVER), (PRICE + quote.bond - quote.bond.percent(50)).0 as i64);
    room.assert_at_rest();
}

/// Attack 10: wrong answers thrown to a watcher as decoys must not disarm it for the next one.
#[test]
fn a_watcher_with_the_least_stake_is_still_bonded_after_every_win() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    room.must(WATCHER, Transaction::Unstake { total: STAKE - Economics::default().min_stake });
    for _ in 0..3 {
        let answer = room.sell(&lie);
        room.challenge(WATCHER, answer);
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    }
    assert!(room.account(WATCHER).funds.stake > Economics::default().min_stake);
    room.assert_at_rest();
}

/// Attack 12.
#[test]
fn a_cheater_who_challenges_itself_still_loses_the_burn() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    let answer = room.sell(&lie);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &lie), (RIVAL, &honest)]);
    let burn = room.answer(answer).collateral.percent(50);
    assert!(room.gain(SERVER) + room.gain(RIVAL) < -(burn.0 as i64));
    assert_eq!(room.gain(USER), 0);
}

/// Attack 12.
#[test]
fn the_finder_gains_and_those_who_follow_or_stray_have_their_fees_and_bonds_back() {
    let mut room = Harness::with(SETTINGS, 6);
    let (honest, lie, stray) = (Run::honest(), Run::lying(4, 4), Party(5));
    let answer = room.sell(&lie);
    [WATCHER, RIVAL, stray].into_iter().for_each(|party| room.challenge(party, answer));
    room.make_move(SERVER, answer, &lie);
    room.make_move(stray, answer, &lie);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert!(room.gain(WATCHER) > 0);
    assert_eq!(room.gain(RIVAL), 0);
    assert_eq!(room.gain(stray), 0);
    room.assert_at_rest();
}

/// Attack 9.
#[test]
fn the_finder_is_the_first_challenger_still_in_play_whatever_its_account() {
    let mut room = Harness::with(SETTINGS, 7);
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    let (quitter, finder) = (RIVAL, Party(5));
    let answer = room.sell(&lie);
    room.challenge(quitter, answer);
    room.make_move(SERVER, answer, &lie);
    room.wait(1000);
    [finder, Party(6), WATCHER].into_iter().for_each(|party| room.challenge(party, answer));
    room.wait_until(room.deadline(quitter, answer).after(1));
    room.restart();
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert!(room.gain(quitter) < 0 && room.gain(finder) > 0);
    assert_eq!([WATCHER, Party(6)].map(|party| room.gain(party)), [0, 0]);
    room.assert_at_rest();
}

/// Attack 17.
#[test]
fn every_millisecond_that_a_siege_adds_to_a_deadline_is_paid_for_by_a_burn() {
    let mut room = Harness::with(SETTINGS, 23);
    let lie = Run::lying(19, 0);
    let answer = room.sell(&lie);
    let mut demanded_us = 0;
    for accomplice in 3..23 {
        let (party, aim) = (Party(accomplice), Run::lying(accomplice - 3, 5));
        room.challenge(party, answer);
        while !matches!(room.next_move(party, answer, &aim), Some(Transaction::Prove { .. })) {
            demanded_us += room.account(SERVER).owed_work.0;
            room.make_move(SERVER, answer, &lie);
            room.wait(0);
            if let Some(made @ Transaction::Move(_)) = room.next_move(party, answer, &aim) {
                room.must(party, made);
            }
        }
    }
    assert!(demanded_us > 0 && room.overview().burned.0 * 1000 >= demanded_us);
}

/// Attack 13.
#[test]
fn a_change_of_terms_strands_nothing() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    let (wrong, right) = (room.sell(&lie), room.sell(&honest));
    room.challenge(WATCHER, wrong);
    room.challenge(RIVAL, right);
    let (bond, fee_per_work_ms, min_stake) = (Credits(1), Credits(9999), STAKE.times(2));
    let terms = Economics {
        bond,
        fee_per_work_ms,
        min_stake,
        collateral_multiple: 0,
        burn_percent: 99,
        ..Economics::default()
    };
    room.must(OPERATOR, Transaction::Amend { version: 1, terms: Box::new(terms) });
    assert!(room.rules.is_bonded(WATCHER.key()));
    room.play_out(wrong, &[(SERVER, &lie), (WATCHER, &honest)]);
    room.play_out(right, &[(SERVER, &honest), (RIVAL, &lie)]);
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
}

#[test]
fn games_on_one_answer_all_have_the_terms_of_its_claim() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    let locked = |quote: tollgate_rules::Quote| quote.bond + quote.reserve - quote.fee;
    let before = locked(room.quote());
    room.challenge(WATCHER, answer);
    let terms = room.overview().terms;
    let terms = Box::new(Economics { bond: terms.bond + Credits(7), ..terms });
    room.must(OPERATOR, Transaction::Amend { version: 1, terms });
    room.challenge(RIVAL, answer);
    room.restart();
    let funds = [WATCHER, RIVAL].map(|party| room.account(party).funds.locked);
    assert_eq!(funds, [before; 2]);
    room.play_out(answer, &[(SERVER, &Run::honest())]);
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
}

#[test]
fn an_answer_that_is_challenged_under_65_000_amendments_strands_nothing() {
    let parties = u32::from(u16::MAX) + 10;
    let mut room = Harness::with(SETTINGS, parties);
    let answer = room.sell(&Run::honest());
    for party in (WATCHER.0..parties).map(Party) {
        let terms = Box::new(Economics { bond: Credits(party.0.into()), ..Economics::default() });
        room.must(OPERATOR, Transaction::Amend { version: party.0.into(), terms });
        room.challenge(party, answer);
    }
    let locked = |party| room.account(Party(party)).funds.locked;
    assert_eq!(locked(parties - 1), locked(WATCHER.0));
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
}

/// Attack 19: the judge never lets one balance pay twice.
#[test]
fn a_balance_that_is_in_escrow_buys_nothing_more() {
    let mut room = Harness::new();
    room.must(USER, Transaction::Stake { total: STAKE - PRICE });
    room.sell(&Run::honest());
    let second = claim(room.order(task()), &OUTPUT, &Run::honest());
    let unfunded = Refusal::Unfunded { fund: Fund::Balance, needed: PRICE, available: Credits(0) };
    assert_eq!(room.refusal(SERVER, &second), unfunded);
}

#[test]
fn a_claim_that_takes_less_gets_what_is_left_and_locks_the_whole_collateral() {
    let mut room = Harness::new();
    room.must(USER, Transaction::Stake { total: STAKE - PRICE - Credits(1) });
    let answers = [0, 1, 2].map(|number| {
        let mut transaction = claim(room.order(task()), &OUTPUT, &Run::honest());
        let Transaction::Claim(claim) = &mut transaction else { unreachable!() };
        claim.takes_less = true;
        room.must(SERVER, borsh::from_slice(&tollgate_protocol::encode(&transaction)).unwrap());
        room.answer(tollgate_protocol::AnswerNo(number))
    });
    assert_eq!(answers.each_ref().map(|it| it.receipt.price), [PRICE, Credits(1), Credits::ZERO]);
    assert!(answers.iter().all(|it| it.collateral == answers[0].collateral));
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
    assert_eq!(room.gain(SERVER), PRICE.0 as i64 + 1);
}

#[test]
fn a_cached_prefix_lowers_only_the_price() {
    use tollgate_protocol::{AnswerNo, CachedPrefix, encode};

    let mut room = Harness::new();
    let prompt = task().prompt_len;
    let stating = |room: &mut Harness, cached| {
        let mut order = room.order(task());
        order.tariff.prompt_token = Credits(10);
        let mut transaction = claim(order, &OUTPUT, &Run::honest());
        let Transaction::Claim(claim) = &mut transaction else { unreachable!() };
        claim.cached = cached;
        borsh::from_slice::<Transaction>(&encode(&transaction)).unwrap()
    };
    for (tokens, discount) in [(0, 90), (prompt + 1, 90), (prompt, 0), (prompt, 101)] {
        let unsound = stating(&mut room, Some(CachedPrefix { tokens, discount }));
        assert!(unsound.check_form(SERVER.key()).is_err(), "{tokens} at {discount}");
    }
    for cached in [None, Some(CachedPrefix { tokens: prompt - 1, discount: 90 })] {
        let transaction = stating(&mut room, cached);
        room.must(SERVER, transaction);
    }
    let [whole, cached] = [0, 1].map(|number| room.answer(AnswerNo(number)));
    assert_eq!(whole.receipt.price - cached.receipt.price, Credits(9).times((prompt - 1).into()));
    assert_eq!([whole.cached_tokens, cached.cached_tokens], [0, prompt - 1]);
    assert_eq!(whole.collateral, cached.collateral);
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
    assert_eq!(room.gain(SERVER), (whole.receipt.price + cached.receipt.price).0 as i64);
}

#[test]
fn only_stake_that_is_not_at_risk_can_be_withdrawn() {
    let mut room = Harness::new();
    room.sell(&Run::honest());
    let (all, free) = (Transaction::Unstake { total: STAKE }, room.account(SERVER).funds.stake);
    assert!(matches!(room.refusal(SERVER, &all), Refusal::Unfunded { fund: Fund::Stake, .. }));
    assert!(matches!(
        room.refusal(SERVER, &Transaction::Unstake { total: free }),
        Refusal::NotBonded { .. }
    ));
    room.wait(SETTINGS.challenge_window_ms);
    let held = room.account(SERVER).held_for_refunds;
    room.must(SERVER, Transaction::Unstake { total: STAKE - held });
    assert!(!room.rules.is_bonded(SERVER.key()));
    room.wait(SETTINGS.retention_ms);
    room.must(SERVER, all.clone());
    assert_eq!(room.refusal(SERVER, &all), Refusal::Repeated);
    assert!(!room.rules.is_bonded(SERVER.key()));
}
