//! What cannot be done now is done once it can, and is dropped only once the judge no longer lists it.

use tollgate_player::{Role, Vouching};
use tollgate_protocol::{Admission, AnswerNo, By, Status, Transaction};

use crate::world::{HONEST, OPERATOR, PARAMS, SERVER, World, key};
use crate::{CHALLENGERS, FALLS_BY_STEP, RIVAL, STANDBY, VOLUNTEERS, WATCHER, games, liar};

pub fn admit(world: &mut World, party: u8, version: u64, is_admitted: bool) {
    let admission = Admission { version, is_admitted };
    world.must(OPERATOR, Transaction::Admit { to: key(party), admission });
}

/// A challenged answer whose server is lost, and has just become late.
fn orphan(world: &mut World, is_right: bool) -> AnswerNo {
    let answer = world.sell(is_right, false);
    admit(world, RIVAL, 1, true);
    let rival = world.add(CHALLENGERS, &[RIVAL], liar(20, 9));
    world.challenge(rival, answer);
    world
        .run_for(PARAMS.response_window_ms + PARAMS.allowance_ms - PARAMS.late_warning_ms() + 1000);
    answer
}

fn add_standby(world: &mut World) -> usize {
    world.add(Role::Standby([key(SERVER)].into()), &[STANDBY], Vouching(HONEST.clone()))
}

#[test]
fn a_lie_that_is_found_while_its_watcher_is_removed_falls_once_that_is_admitted_again() {
    let mut world = World::private(0);
    admit(&mut world, WATCHER, 1, true);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    admit(&mut world, WATCHER, 2, false);
    world.challenge(watcher, answer);
    world.run_for(PARAMS.challenge_window_ms / 2);
    admit(&mut world, WATCHER, 3, true);
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
    world.assert_idle();
}

#[test]
fn a_watcher_that_is_admitted_after_its_enrolment_was_refused_saves_the_answer() {
    let mut world = World::private(0);
    let answer = orphan(&mut world, true);
    world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    world.run_for(2000);
    admit(&mut world, WATCHER, 1, true);
    assert_eq!(world.settle(answer), Status::Final);
    world.assert_idle();
}

#[test]
fn a_standby_that_is_named_after_its_enrolment_was_refused_saves_the_answer() {
    let mut world = World::private(0);
    let answer = orphan(&mut world, true);
    add_standby(&mut world);
    world.run_for(2000);
    world.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(key(STANDBY)) });
    assert_eq!(world.settle(answer), Status::Final);
    world.assert_idle();
}

#[test]
fn a_standby_that_its_server_does_not_name_bonds_no_lie() {
    let mut world = World::new(0);
    let answer = orphan(&mut world, false);
    add_standby(&mut world);
    assert_eq!(world.settle(answer), Status::Overturned(By::Timeout));
    assert_eq!(games(&world, answer, STANDBY), []);
    world.assert_idle();
}

#[test]
fn an_orphan_that_is_settled_in_a_gap_in_the_feed_is_dropped() {
    let mut world = World::new(0);
    let answer = orphan(&mut world, true);
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    world.tracker(watcher).keep_parked(true);
    world.run_for(1000);
    assert!(!world.tracker(watcher).is_idle());
    world.cut_off(watcher, |world| _ = world.settle(answer));
    world.assert_idle();
}

#[test]
fn a_watcher_that_is_too_slow_volunteers_only_once_it_has_recovered() {
    let mut world = World::new(0);
    let answer = orphan(&mut world, true);
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    world.tracker(watcher).keep_parked(true);
    world.run_for(2000);
    assert_eq!(games(&world, answer, WATCHER), []);
    world.tracker(watcher).keep_parked(false);
    assert_eq!(world.settle(answer), Status::Final);
}
