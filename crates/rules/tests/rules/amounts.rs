//! Each term of a fee, a bond and a collateral, and each check that one can be paid, to the credit.

use tollgate_protocol::{Credits, Fund, GameParams, Refusal, Speed, Transaction};

use crate::deadlines::{
    CHALLENGER_MS, FLOOR, FRAMING_BYTES, SERVER_MS, SLOW, STEP_MS, most_steps, room_at,
};
use crate::harness::*;
use crate::toy::{OUTPUT, Run, task};

/// At arity 4: two for five positions, one for four nodes, and three for the steps.
const ROUNDS: u64 = 2 + 1 + 3;
/// The server dissects in every other round, and picks the step.
const SERVERS_MOVES: u64 = ROUNDS / 2 + 1;

struct Amounts {
    fee: u64,
    reserve: u64,
    bond: u64,
    collateral: u64,
}

/// A judge under terms that are all unlike each other, and what they should come to.
fn priced() -> (Harness, Amounts) {
    let mut room = room_at(FLOOR);
    room.amend(|terms| {
        terms.min_stake = Credits(900);
        terms.bond = Credits(1234);
        terms.collateral_multiple = 17_000;
        terms.replay_per_work_s = Credits(3000);
        terms.fee_per_work_ms = Credits(5);
        terms.burn_percent = 30;
    });
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(7) });
    assert!((17..=64).contains(&most_steps()), "the steps take three rounds");
    let delivery_ms = SLOW.delivery(FRAMING_BYTES + 3 * 16).ms();
    let steps_ms = STEP_MS * most_steps();
    let replay = 3 * (CHALLENGER_MS + steps_ms);
    let fee = replay + 5 * ((SERVER_MS + steps_ms).div_ceil(7) + delivery_ms);
    let reserve = SERVERS_MOVES * fee;
    // Three reserves, since 70% of two would be less than twice the fees.
    (
        room,
        Amounts { fee, reserve, bond: 1234 + reserve, collateral: 17_000 * PRICE.0 + 3 * reserve },
    )
}

/// `transaction` is refused while `party` has a credit less than `needed` staked, and then
/// accepted.
fn assert_needs(
    room: &mut Harness,
    party: Party,
    needed: u64,
    transaction: Transaction,
) -> Refusal {
    room.must(party, Transaction::Unstake { total: STAKE - Credits(needed - 1) });
    let refusal = room.refusal(party, &transaction);
    room.must(party, Transaction::Stake { total: STAKE + Credits(1) });
    room.must(party, transaction);
    refusal
}

fn a_credit_short(needed: u64) -> Refusal {
    Refusal::Unfunded { fund: Fund::Stake, needed: Credits(needed), available: Credits(needed - 1) }
}

#[test]
fn a_challenge_needs_its_bond_and_its_reserve_and_then_needs_nothing_more() {
    let (mut room, Amounts { fee, reserve, bond, .. }) = priced();
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let answer = room.sell(&lie);
    let refusal = assert_needs(&mut room, WATCHER, bond + reserve, Transaction::challenge(answer));
    assert_eq!(refusal, a_credit_short(bond + reserve));
    let funds = room.account(WATCHER).funds;
    assert_eq!([funds.stake.0, funds.locked.0], [0, bond + reserve - fee]);
    assert_eq!(room.overview().burned.0, fee);

    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert!(room.gain(WATCHER) > 0);
    room.assert_at_rest();
}

#[test]
fn a_claim_needs_its_collateral() {
    let (mut room, Amounts { collateral, .. }) = priced();
    let claim = claim(room.order(task()), &OUTPUT, &Run::honest());
    assert_eq!(assert_needs(&mut room, SERVER, collateral, claim), a_credit_short(collateral));
    assert_eq!(room.account(SERVER).funds.locked.0, collateral);
    assert_eq!(room.account(USER).funds.escrowed, PRICE);
}

#[test]
fn a_cheap_claim_needs_enough_to_burn_what_a_challenge_locks() {
    let (mut room, Amounts { reserve, bond, .. }) = priced();
    room.amend(|terms| terms.collateral_multiple = 17);
    let collateral = (100 * (bond + reserve)).div_ceil(30);
    let claim = claim(room.order(task()), &OUTPUT, &Run::honest());
    assert_eq!(assert_needs(&mut room, SERVER, collateral, claim), a_credit_short(collateral));
}

#[test]
fn a_challenge_needs_the_least_stake_which_then_cannot_be_withdrawn() {
    let (mut room, _) = priced();
    let min_stake = Credits(500_000);
    room.amend(|terms| terms.min_stake = min_stake);
    let answer = room.sell(&Run::honest());
    let refusal = assert_needs(&mut room, RIVAL, min_stake.0, Transaction::challenge(answer));
    assert_eq!(refusal, Refusal::NotBonded { min_stake });

    room.must(RIVAL, Transaction::Stake { total: STAKE + Credits(100_000) });
    let funds = room.account(RIVAL).funds;
    let total = funds.total_unstaked + funds.stake + funds.locked - min_stake;
    let too_much = Transaction::Unstake { total: total + Credits(1) };
    assert_eq!(room.refusal(RIVAL, &too_much), Refusal::NotBonded { min_stake });
    room.must(RIVAL, Transaction::Unstake { total });
}

#[test]
fn a_fee_is_burned_for_a_challenge_and_for_each_reply_that_a_game_is_first_to_demand() {
    let (mut room, Amounts { fee, .. }) = priced();
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let answer = room.sell(&lie);
    for party in [WATCHER, RIVAL] {
        room.challenge(party, answer);
        room.play_to_proof(answer, &lie, (party, &honest));
    }
    let demands = u64::from(room.answer(answer).games.items[0].moves.div_ceil(2));
    assert_eq!([WATCHER, RIVAL].map(|party| -room.gain(party) as u64), [demands * fee, fee]);
}

#[test]
fn a_lost_collateral_is_burned_in_part_and_repays_the_fees_and_the_rest_is_the_finders() {
    let (mut room, Amounts { fee, collateral, .. }) = priced();
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);

    let demands = u64::from(room.answer(answer).games.items[0].moves.div_ceil(2));
    let bounty = collateral - collateral * 30 / 100 - (demands + 1) * fee;
    assert_eq!([WATCHER, RIVAL].map(|party| room.gain(party) as u64), [bounty, 0]);
    assert_eq!(-room.gain(SERVER) as u64, collateral);
    room.assert_at_rest();
}

#[test]
fn a_lost_bond_is_burned_in_part_and_the_rest_of_the_reserve_comes_back() {
    let (mut room, Amounts { fee, bond, .. }) = priced();
    let answer = room.sell(&Run::honest());
    room.challenge(RIVAL, answer);
    room.make_move(SERVER, answer, &Run::honest());
    room.wait_until(room.deadline(RIVAL, answer).after(1));
    room.close_windows();
    assert_eq!(-room.gain(RIVAL) as u64, bond + fee);
    assert_eq!(room.gain(SERVER) as u64, PRICE.0 + bond - bond * 30 / 100);
}

#[test]
fn a_challenge_past_the_challengers_cap_locks_no_more_but_loses_all_that_it_locked() {
    let lie = Run::lying(6, 9);
    // The toy's moves take a server 5 ms and a challenger 7, so a speed of 2 has room for 114 games.
    let mut room = Harness::with(GameParams { horizon_ms: 400, ..SETTINGS }, 5);
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(100) });
    room.must(RIVAL, Transaction::Declare { version: 1, speed: Speed::new(2) });
    let quote = room.quote();
    let answers = [(); 115].map(|()| {
        let (answer, before) = (room.sell(&lie), room.account(RIVAL).funds.stake);
        room.challenge(RIVAL, answer);
        assert_eq!(before - room.account(RIVAL).funds.stake, quote.bond + quote.reserve);
        answer
    });

    room.restart();
    // Another challenger leads and pays for the way, so the rival has its reserve left to lose.
    let mut loss = |answer| {
        room.challenge(WATCHER, answer);
        let before = room.gain(RIVAL);
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &lie), (RIVAL, &lie)]);
        Credits((before - room.gain(RIVAL)) as u64)
    };
    assert_eq!(loss(answers[113]), quote.bond);
    assert_eq!(loss(answers[114]), quote.bond + quote.reserve - quote.fee);
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
}
