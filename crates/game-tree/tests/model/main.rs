//! A model check of the tree that ships, with accomplices on both sides.
//!
//! A [`Scene`] says who plays. Its search tries every order of every action that they have, and holds
//! each state against every [`Promise`]. Run with `--nocapture` for the counts of states, and see
//! `planted/` for the mistakes that it is known to catch.

mod actions;
mod effects;
mod promises;
mod scene;
mod search;
mod world;

use promises::Promise;
use scene::Role::{Honest, Hostile, Lapsing};
use scene::{Clocks, Role, Scene};
use search::Sight::{
    BackerIsPaused, ChallengerLosesByStep, FallByStep, FallByTimeout, SecondContest,
    VolunteerLosesByStep, VolunteerWins,
};
use search::{explore, verify, walk};

fn lie(volunteers: &[Role], challengers: &[Role]) -> Scene {
    Scene::new(true, Hostile, volunteers, challengers)
}

fn truth(server: Role, volunteers: &[Role], challengers: &[Role]) -> Scene {
    Scene::new(false, server, volunteers, challengers)
}

#[test]
fn a_lie_falls_despite_false_volunteers_and_a_false_challenger() {
    let sights = [FallByStep, FallByTimeout, VolunteerLosesByStep, ChallengerLosesByStep];
    verify(lie(&[Hostile, Hostile], &[Honest, Hostile]), &sights);
}

#[test]
fn a_lie_falls_when_a_challenger_picks_the_step() {
    let scene = lie(&[Hostile], &[Honest, Hostile]).with_run(2, 4, 2);
    verify(scene, &[FallByStep, VolunteerLosesByStep, ChallengerLosesByStep]);
}

#[test]
fn a_lie_falls_when_dissections_have_a_middle_segment() {
    let scene = lie(&[Hostile], &[Honest, Hostile]).with_run(3, 3, 3);
    verify(scene, &[FallByStep, VolunteerLosesByStep, ChallengerLosesByStep]);
}

#[test]
fn a_lie_falls_while_other_challengers_come_and_go() {
    verify(lie(&[Hostile], &[Honest, Hostile, Lapsing]).with_games(2), &[SecondContest]);
}

#[test]
fn a_server_defends_its_answer_against_challengers_that_vary_their_dissections() {
    let scene = truth(Honest, &[Hostile], &[Hostile; 3]).with_run(2, 4, 2);
    verify(scene, &[ChallengerLosesByStep, SecondContest]);
}

#[test]
fn a_volunteer_defends_an_absent_servers_answer_beside_a_false_volunteer() {
    let scene = truth(Lapsing, &[Honest, Hostile], &[Hostile, Hostile]).with_games(2);
    verify(scene, &[VolunteerWins, VolunteerLosesByStep, SecondContest]);
}

#[test]
fn a_volunteer_defends_an_answer_when_a_challenger_picks_the_step() {
    let scene = truth(Lapsing, &[Honest, Hostile], &[Hostile]).with_run(2, 4, 2).with_games(2);
    verify(scene, &[VolunteerWins, VolunteerLosesByStep, SecondContest]);
}

#[test]
fn a_server_that_throws_its_game_costs_an_honest_volunteer_nothing() {
    verify(truth(Hostile, &[Honest, Hostile], &[Hostile]), &[FallByStep, VolunteerWins]);
}

#[test]
fn a_volunteer_that_throws_its_game_does_not_prove_an_absent_server_wrong() {
    verify(truth(Lapsing, &[Hostile, Lapsing], &[Hostile]), &[FallByTimeout, VolunteerLosesByStep]);
}

#[test]
fn a_lie_falls_to_one_challenger_with_moves_between_any_two_steps_of_a_task() {
    verify(lie(&[Hostile], &[Honest]).with_races(3), &[FallByStep, VolunteerLosesByStep]);
}

#[test]
fn a_lie_falls_to_two_challengers_with_moves_between_any_two_steps_of_a_task() {
    verify(lie(&[], &[Honest, Hostile]).with_races(2), &[FallByStep, SecondContest]);
}

#[test]
fn an_answer_stands_with_moves_between_any_two_steps_of_a_task() {
    verify(truth(Lapsing, &[Honest], &[Hostile]).with_races(3), &[VolunteerWins]);
}

#[test]
fn a_lie_falls_to_a_challenger_that_may_owe_only_one_volunteer_at_a_time() {
    let scene = lie(&[Hostile; 3], &[Honest]).with_run(3, 2, 3).with_most_pairs(1);
    verify(scene, &[BackerIsPaused, VolunteerLosesByStep]);
    let scene = lie(&[Hostile; 2], &[Honest, Hostile]).with_most_pairs(2);
    verify(scene, &[BackerIsPaused, VolunteerLosesByStep]);
}

#[test]
fn an_answer_stands_by_a_volunteer_that_may_owe_only_one_challenger_at_a_time() {
    let scene = truth(Lapsing, &[Honest], &[Hostile; 3]).with_most_pairs(1);
    verify(scene, &[BackerIsPaused, VolunteerWins]);
}

#[test]
fn moves_out_of_turn_are_refused() {
    verify(lie(&[Hostile], &[Honest, Hostile]).with_fouls().with_games(2), &[SecondContest]);
    verify(truth(Lapsing, &[Honest, Hostile], &[Hostile]).with_fouls(), &[VolunteerWins]);
    let deep = truth(Honest, &[], &[Hostile, Hostile]).with_run(4, 4, 2);
    verify(deep.with_fouls(), &[ChallengerLosesByStep]);
}

#[test]
fn a_cheater_and_its_accomplices_can_reach_the_bound_on_delay_but_not_pass_it() {
    let scene = lie(&[Hostile], &[Honest, Hostile]).with_clocks(0, 2);
    assert_eq!(verify(scene.clone(), &[FallByTimeout]), scene.delay_bound());
}

#[test]
fn a_timeout_that_waits_for_the_seats_adds_that_wait_once_and_changes_no_verdict() {
    let scene = lie(&[Hostile], &[Honest, Hostile]).with_clocks(0, 2).with_hold(2);
    assert_eq!(verify(scene.clone(), &[FallByTimeout]), scene.delay_bound());
    verify(orphaned().with_hold(2), &[VolunteerWins, SecondContest]);
}

#[test]
fn false_volunteers_stall_side_by_side() {
    let wait = |volunteers| verify(lie(volunteers, &[Honest]).with_clocks(0, 2), &[FallByTimeout]);
    assert!(wait(&[]) < wait(&[Hostile]));
    assert_eq!(wait(&[Hostile]), wait(&[Hostile; 3]));
}

#[test]
fn a_lie_falls_in_bounded_time_when_every_window_is_used() {
    verify(lie(&[Hostile], &[Honest, Hostile]).with_clocks(1, 2), &[FallByStep, FallByTimeout]);
}

#[test]
fn an_answer_stands_while_its_server_is_away_within_its_allowance() {
    verify(truth(Honest, &[], &[Hostile, Hostile]).with_clocks(0, 2), &[SecondContest]);
}

fn orphaned() -> Scene {
    truth(Lapsing, &[Honest, Hostile], &[Hostile]).with_games(2).with_clocks(0, 2)
}

#[test]
fn an_orphaned_answer_stands_while_its_volunteer_is_away_within_its_allowance() {
    verify(orphaned(), &[VolunteerWins, SecondContest]);
}

#[test]
fn an_orphaned_answer_would_fall_if_the_next_contest_began_with_a_spent_allowance() {
    let clocks = orphaned().clocks.map(|clocks| Clocks { restores_allowance: false, ..clocks });
    let found = explore(Scene { clocks, ..orphaned() }, &[]).unwrap_err();
    println!("{:?}", found.actions);
    assert_eq!(found.promise, Promise::RightAnswerStands);
}

#[test]
fn crowds_keep_every_promise_in_long_games() {
    let crowd = [Honest, Hostile, Hostile, Lapsing, Hostile];
    let lie = lie(&[Hostile; 4], &crowd);
    let truth = truth(Lapsing, &crowd, &[Hostile; 4]);
    for (scene, sight) in [(lie, VolunteerLosesByStep), (truth, VolunteerWins)] {
        for (nodes, steps, arity) in [(4, 4, 2), (9, 27, 3)] {
            let scene =
                scene.clone().with_run(nodes, steps, arity).with_games(2).with_races(usize::MAX);
            walk(scene.clone().with_clocks(1, 4), 50, &[]);
            walk(scene.clone().with_most_pairs(1), 200, &[BackerIsPaused, sight]);
            walk(scene, 200, &[sight]);
        }
    }
}

/// At the narrow arity its steps would take a second round, and the defender a third move.
fn fitted(scene: Scene) -> Scene {
    let scene = scene.with_run(4, 3, 2);
    assert_eq!([scene.reserve(), scene.clone().with_wider_steps(3).reserve()], [3, 2]);
    scene.with_wider_steps(3)
}

#[test]
fn a_game_with_one_wider_stage_keeps_every_promise() {
    verify(fitted(lie(&[], &[Honest])).with_fouls(), &[FallByStep, FallByTimeout]);
    verify(fitted(truth(Honest, &[], &[Hostile])).with_games(2).with_fouls(), &[SecondContest]);
    let crowd = [Honest, Hostile, Lapsing];
    let lie = lie(&[Hostile; 2], &crowd);
    let truth = truth(Lapsing, &crowd, &[Hostile; 2]);
    for (scene, sight) in [(lie, VolunteerLosesByStep), (truth, VolunteerWins)] {
        walk(fitted(scene).with_games(2).with_races(usize::MAX), 200, &[sight]);
    }
}
