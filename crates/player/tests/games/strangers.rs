//! A server may name any key as its standby, and so hand it a game that an accomplice has begun.

use tollgate_player::Role;
use tollgate_protocol::{AnswerNo, AssertionNo, By, Status, Transaction};

use crate::world::{HONEST, SERVER, World, key};
use crate::{FALLS_BY_STEP, RIVAL, STANDBY, VOLUNTEERS, WATCHER, liar};

/// An answer that [`RIVAL`] has challenged, and whose standby's game has passed to [`WATCHER`].
fn with_an_unwilling_standby(world: &mut World, is_right: bool) -> AnswerNo {
    let answer = world.sell(is_right, false);
    world.must(RIVAL, Transaction::challenge(answer));
    world.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(key(STANDBY)) });
    world.must(STANDBY, Transaction::StandBy { answer, contest: AssertionNo(0) });
    world.must(SERVER, Transaction::NameStandby { version: 2, standby: Some(key(WATCHER)) });
    answer
}

#[test]
fn a_watcher_that_a_cheater_names_as_its_standby_still_challenges_the_lie() {
    let mut world = World::new(0);
    let answer = with_an_unwilling_standby(&mut world, false);
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    world.run_for(200);
    world.challenge(watcher, answer);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
    world.assert_idle();
}

/// No deadline of its own would allow for that work.
#[test]
fn no_party_makes_a_move_for_a_stranger_that_names_it_as_its_standby() {
    for role in [Role::Servers, Role::Standby([key(9)].into()), crate::CHALLENGERS] {
        let mut world = World::new(0);
        let answer = with_an_unwilling_standby(&mut world, true);
        let victim = world.add(role.clone(), &[WATCHER], HONEST.clone());
        while world.answer(answer).status == Status::Pending {
            world.restart(victim);
            world.run_for(1000);
        }
        assert_eq!(world.processes[victim].sent.len(), 0, "{role:?}");
        assert_eq!(world.answer(answer).status, Status::Overturned(By::Timeout));
    }
}

#[test]
fn a_watcher_that_is_handed_a_standbys_game_moves_only_in_a_game_of_its_own() {
    let mut world = World::new(0);
    let answer = with_an_unwilling_standby(&mut world, true);
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    while world.answer(answer).status == Status::Pending {
        world.restart(watcher);
        world.run_for(1000);
    }
    let sent = &world.processes[watcher].sent;
    assert!(matches!(sent[..], [Transaction::Defend { .. }, Transaction::Move(_)]), "{sent:?}");
    assert_eq!([SERVER, WATCHER].map(|it| crate::games(&world, answer, it)[0].moves), [0, 1]);
    assert_eq!(world.answer(answer).status, Status::Final);
}

#[test]
fn a_standby_that_starts_after_its_predecessor_was_called_finds_that_game() {
    let mut world = World::new(0);
    let answer = with_an_unwilling_standby(&mut world, false);
    let servers_deadline = world.rules.next_move(answer).unwrap().deadline;
    world.run_until(|world| world.rules.now() > servers_deadline);
    let successor = world.add(Role::Standby([key(SERVER)].into()), &[WATCHER], liar(20, 9));
    world.run_for(1000);
    assert!(matches!(world.processes[successor].sent[..], [Transaction::Move(_)]));
}

/// What becomes of a lost server's right answer, if the key of its standby runs a watcher.
fn beside_a_named_watcher(has_seat: bool) -> Status {
    let mut world = World::new(0);
    let answer = world.sell(true, false);
    world.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(key(WATCHER)) });
    if has_seat {
        world.take_seat(WATCHER);
    }
    world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    let rival = world.add(crate::CHALLENGERS, &[RIVAL], liar(20, 9));
    world.challenge(rival, answer);
    world.settle(answer)
}

#[test]
fn a_seat_that_a_lost_server_names_as_its_standby_still_saves_its_answer() {
    assert_eq!(beside_a_named_watcher(true), Status::Final);
}

#[test]
fn a_watcher_with_no_seat_that_is_named_as_a_standby_saves_an_answer() {
    assert_eq!(beside_a_named_watcher(false), Status::Final, "the watcher has enrolled in vain");
}
