//! Followers are not sent the rounds of a brisk game, and are prompt all the same when it is not.

use std::sync::Arc;

use tollgate_adversary::Play;
use tollgate_player::{Honest, Request};
use tollgate_protocol::{Event, FIRST_CHALLENGERS, Scope};

use crate::world::{Side, TINY, WINDOW_MS, World};
use crate::{FOUL, assert_overturned_with_no_forfeit, mob, step, watchers};

/// A watcher with a feed of its own, whose challenges are in.
fn lone_watcher(world: &mut World, name: &str) -> Side {
    let mut side = world.challenger(name, 1, Arc::new(Honest::single_threaded(TINY.clone())));
    side.challenge(&world.transcripts);
    side.step(world, &[]);
    side
}

/// Eight accomplices have challenged ahead of one honest watcher.
fn behind_accomplices(world: &mut World, play: Play) -> [Side; 2] {
    let mut mob = mob(world, 8, play);
    mob.step(world, &[]);
    [mob, lone_watcher(world, "watcher")]
}

fn dissections_heard(side: &Side) -> usize {
    side.heard.iter().filter(|event| matches!(event, Event::Asserted { assertion, .. } if assertion.side == tollgate_protocol::Side::Server)).count()
}

/// How often it has asked about a game that it knew of. It also looks for others, twice, as it starts.
fn questions(side: &Side) -> usize {
    side.served.iter().filter(|it| matches!(it, Request::Reread(_, Scope::Only(_)))).count()
}

fn play_until_told(world: &mut World, server: &mut Side, sides: &mut [Side]) {
    while sides.last().is_some_and(|side| side.tracker.open_answers() > 0) {
        step(world, server, &mut Vec::from_iter(sides.iter_mut()));
    }
}

#[test]
fn only_the_first_challengers_hear_the_rounds_of_a_brisk_game_and_all_hear_the_verdict() {
    let mut world = World::new(0, 2, 0);
    let mut server = world.defence();
    let mut sides = Vec::from_iter((0..8).map(|no| lone_watcher(&mut world, &no.to_string())));
    play_until_told(&mut world, &mut server, &mut sides);
    for (place, side) in (0..).zip(&sides) {
        assert_overturned_with_no_forfeit(&world, 2, side);
        let expected = if place < FIRST_CHALLENGERS { server.sent.len() } else { 0 };
        assert_eq!(dissections_heard(side), expected, "challenger {place}");
        assert_eq!(side.rereads, 1, "it asks only when it starts");
    }
}

#[test]
fn a_watcher_behind_accomplices_is_told_what_it_missed_and_wins_without_asking() {
    for (seed, play) in (0..12).zip([Play::Throw, Play::Silent, Play::Prompt].into_iter().cycle()) {
        let mut world = World::new(seed, 2, 0);
        let mut server = world.defence();
        let mut sides = behind_accomplices(&mut world, play);
        play_until_told(&mut world, &mut server, &mut sides);
        assert_overturned_with_no_forfeit(&world, 2, &sides[1]);
        assert!(world.now().0 < WINDOW_MS * 3 / 10, "{play:?} took until {}", world.now());
        assert_eq!(questions(&sides[1]), 0);
    }
}

#[test]
fn a_watcher_behind_accomplices_wins_in_foul_weather() {
    for (seed, play) in (0..12).zip([Play::Throw, Play::Silent].into_iter().cycle()) {
        let mut world = World::new(seed, 2, 0);
        let mut server = world.defence();
        let mut sides = behind_accomplices(&mut world, play);
        sides[1].weather = FOUL;
        play_until_told(&mut world, &mut server, &mut sides);
        assert_overturned_with_no_forfeit(&world, 2, &sides[1]);
    }
}

#[test]
fn a_watcher_that_starts_after_a_stalled_dispute_was_told_to_all_does_not_wait_to_be_called() {
    let mut world = World::new(0, 1, 0);
    let mut server = world.defence();
    let mut mob = mob(&mut world, 8, Play::Silent);
    while world.now().0 < WINDOW_MS * 2 / 10 {
        step(&mut world, &mut server, &mut [&mut mob]);
    }
    // It has looked for its games twice before it has replayed the answer.
    let mut watcher =
        world.challenger("watcher", 1, Arc::new(Honest::single_threaded(TINY.clone())));
    while watcher.rereads < 2 {
        step(&mut world, &mut server, &mut [&mut mob, &mut watcher]);
    }
    watcher.challenge(&world.transcripts);
    let mut sides = [mob, watcher];
    play_until_told(&mut world, &mut server, &mut sides);
    assert_overturned_with_no_forfeit(&world, 1, &sides[1]);
    assert!(!sides[1].heard.iter().any(|it| matches!(it, Event::Called { .. })));
    assert!(world.now().0 < WINDOW_MS * 8 / 10, "it took until {}", world.now());
}

#[test]
fn a_follower_that_is_never_told_what_it_missed_asks_for_it() {
    let mut world = World::new(0, 1, 0);
    let mut server = world.defence();
    let mut watcher = watchers(&mut world, 1);
    while watcher.rereads < 2 {
        step(&mut world, &mut server, &mut [&mut watcher]);
    }
    let began_at = world.now();
    let mut mob = mob(&mut world, 8, Play::Silent);
    mob.step(&mut world, &[]);
    watcher.challenge(&world.transcripts);
    let mut sides = [mob, watcher];
    while server.sent.is_empty() {
        step(&mut world, &mut server, &mut Vec::from_iter(&mut sides));
    }
    step(&mut world, &mut server, &mut Vec::from_iter(&mut sides));
    world.restart_feed();
    play_until_told(&mut world, &mut server, &mut sides);
    assert_overturned_with_no_forfeit(&world, 1, &sides[1]);
    assert!(questions(&sides[1]) > 0);
    assert!(world.now().since(began_at) < WINDOW_MS * 8 / 5, "it took until {}", world.now());
}
