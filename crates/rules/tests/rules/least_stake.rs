//! Nothing that an opponent does stops a party with the least stake from being bonded.

use std::collections::BTreeSet;

use tollgate_protocol::{
    AnswerNo, By, Credits, Economics, Equivocation, Refusal, SignedTokens, Status, Transaction,
};

use crate::harness::*;
use crate::toy::{OUTPUT, Run, SALT};

/// A harness in which `party` has the least stake.
pub fn with_least_stake(party: Party, parties: u32) -> Harness {
    let mut room = Harness::with(SETTINGS, parties);
    room.must(party, Transaction::Unstake { total: STAKE - Economics::default().min_stake });
    room
}

/// The server signs a token that its claim lacks, and hands that in itself.
pub fn contradict(room: &mut Harness, answer: AnswerNo) {
    let excerpt = SignedTokens { id: room.answer(answer).receipt.id, start: 0, tokens: vec![1] };
    let evidence =
        Equivocation::find(answer, &SERVER.identity().sign(CLUSTER, excerpt), &OUTPUT, SALT);
    room.must(SERVER, Transaction::Contradict(evidence.unwrap().into()));
    room.wait(0);
}

/// The watcher has paid for every round, and a crowd of accomplices has paid more than the reward.
/// One of them is the finder.
fn drain_watcher(room: &mut Harness, parties: u32) {
    let lie = Run::lying(4, 4);
    let answer = room.sell(&lie);
    [RIVAL, WATCHER].into_iter().for_each(|party| room.challenge(party, answer));
    room.play_to_proof(answer, &lie, (WATCHER, &Run::honest()));
    (RIVAL.0 + 1..parties).for_each(|accomplice| room.challenge(Party(accomplice), answer));
    contradict(room, answer);
}

#[test]
fn a_watcher_may_challenge_again_while_its_first_game_is_stalled() {
    let mut room = with_least_stake(WATCHER, 5);
    for _ in 0..3 {
        let answer = room.sell(&Run::lying(4, 4));
        room.challenge(WATCHER, answer);
    }
}

#[test]
fn a_cheater_who_contradicts_its_own_lie_still_rewards_the_finder_and_not_its_own_user() {
    let mut room = with_least_stake(WATCHER, 5);
    let lie = Run::lying(4, 4);
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.play_to_proof(answer, &lie, (WATCHER, &Run::honest()));
    let fees = -room.gain(WATCHER);
    contradict(&mut room, answer);
    let collateral = room.answer(answer).collateral;
    assert_eq!(room.gain(WATCHER), (collateral - collateral.percent(50)).0 as i64 - fees);
    assert_eq!(room.gain(USER), 0);
    room.assert_at_rest();
}

#[test]
fn a_cheater_who_times_out_against_an_accomplice_repays_the_watchers_fees_too() {
    let mut room = with_least_stake(WATCHER, 5);
    let lie = Run::lying(19, 0);
    let answer = room.sell(&lie);
    [RIVAL, WATCHER].into_iter().for_each(|party| room.challenge(party, answer));
    room.make_move(SERVER, answer, &lie);
    room.make_move(RIVAL, answer, &Run::lying(0, 5));
    room.make_move(WATCHER, answer, &Run::honest());
    room.wait_until(room.deadline(SERVER, answer).after(1));
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
    assert!(room.gain(RIVAL) > 0, "the accomplice came first");
    assert_eq!(room.gain(WATCHER), 0);
    room.assert_at_rest();
}

#[test]
fn a_cheater_who_times_out_against_a_later_accomplice_rewards_the_watcher() {
    let mut room = with_least_stake(WATCHER, 5);
    let lie = Run::lying(19, 0);
    let answer = room.sell(&lie);
    [WATCHER, RIVAL].into_iter().for_each(|party| room.challenge(party, answer));
    room.make_move(SERVER, answer, &lie);
    room.make_move(RIVAL, answer, &Run::lying(0, 5));
    room.make_move(WATCHER, answer, &Run::honest());
    room.wait_until(room.deadline(SERVER, answer).after(1));
    assert!(room.gain(WATCHER) > 0);
    assert_eq!(room.gain(RIVAL), 0);
    room.assert_at_rest();
}

#[test]
fn a_crowd_that_outspends_the_reward_loses_far_more_than_the_watcher_and_leaves_it_bonded() {
    for parties in [30, 60, 300] {
        let mut room = with_least_stake(WATCHER, parties);
        drain_watcher(&mut room, parties);
        let attackers = (RIVAL.0..parties).map(Party).chain([SERVER, USER]);
        let (cost, harm) = (-attackers.map(|it| room.gain(it)).sum::<i64>(), -room.gain(WATCHER));
        assert!(cost >= 7 * harm, "{parties} parties paid {cost} to take {harm}");
        room.restart();
        assert!(room.account(WATCHER).is_bonded);
        room.assert_at_rest();
    }
}

/// Attack 12.
#[test]
fn the_finder_gets_25_prices_less_a_reserve_whatever_a_crowd_of_accomplices_has_spent() {
    let mut room = with_least_stake(WATCHER, 200);
    let lie = Run::lying(4, 4);
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.play_to_proof(answer, &lie, (WATCHER, &Run::honest()));
    // Few enough that what rounding leaves over is no reward.
    (RIVAL.0..200).for_each(|accomplice| room.challenge(Party(accomplice), answer));
    let before = room.gain(WATCHER);
    contradict(&mut room, answer);
    assert!(room.gain(WATCHER) - before >= (PRICE.times(25) - room.quote().reserve).0 as i64);
    room.assert_at_rest();
}

#[test]
fn fees_stop_counting_as_stake_once_their_payer_unstakes() {
    let mut room = with_least_stake(WATCHER, 300);
    drain_watcher(&mut room, 300);
    let harm = Credits(-room.gain(WATCHER) as u64);
    assert!(harm > Credits(1));
    let funds = room.account(WATCHER).funds;
    room.must(WATCHER, Transaction::Stake { total: funds.total_staked + harm });
    room.must(WATCHER, Transaction::Unstake { total: funds.total_unstaked + Credits(1) });
    assert!(!room.account(WATCHER).is_bonded);
}

#[test]
fn the_fees_of_a_lost_game_do_not_count_as_stake() {
    let mut room = with_least_stake(RIVAL, 5);
    room.must(RIVAL, Transaction::Stake { total: STAKE + room.quote().bond });
    let honest = Run::honest();
    let [first, second] = [(); 2].map(|()| room.sell(&honest));
    room.challenge(RIVAL, first);
    room.play_out(first, &[(SERVER, &honest), (RIVAL, &Run::lying(4, 4))]);
    let refusal = room.refusal(RIVAL, &Transaction::challenge(second));
    assert!(matches!(refusal, Refusal::NotBonded { .. }));
}

#[test]
fn a_server_is_bonded_during_and_after_a_false_challenge() {
    let mut room = with_least_stake(SERVER, 5);
    let honest = Run::honest();
    let answer = room.sell(&honest);
    room.challenge(RIVAL, answer);
    room.sell(&honest);
    room.play_out(answer, &[(SERVER, &honest), (RIVAL, &Run::lying(4, 4))]);
    room.sell(&honest);
    room.wait(SETTINGS.challenge_window_ms + SETTINGS.retention_ms);
    assert_eq!(room.account(SERVER).funds.stake, Economics::default().min_stake);
}

#[test]
fn the_bonded_parties_are_those_with_the_least_stake_or_with_something_locked() {
    let mut room = Harness::new();
    room.sell(&Run::honest());
    room.must(RIVAL, Transaction::Unstake { total: STAKE });
    let bonded = |room: &Harness| BTreeSet::from_iter(room.rules.bonded_parties());
    assert_eq!(bonded(&room), [SERVER.key(), WATCHER.key()].into());
    room.amend(|terms| terms.min_stake = STAKE + Credits(1));
    assert_eq!(bonded(&room), [SERVER.key()].into());
}
