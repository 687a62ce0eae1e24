//! A party is away for so long that it times out.

use std::sync::Arc;

use tollgate_player::{GameTracker, Honest, Role};
use tollgate_protocol::{
    AnswerNo, AssertionNo, By, Event, GameParams, LogTime, PartyKey, Status, Transaction,
};

use crate::world::{Side, TINY, WINDOW_MS, Weather, World};
use crate::{FOUL, step, watchers};

#[derive(Clone, Copy, Debug)]
enum Return {
    /// It hears all that it has missed.
    Wakes,
    /// Its feed has skipped that.
    WakesToAGap,
    /// It has forgotten everything, and finds the lie again.
    Restarts,
}

fn is_lost(world: &World) -> bool {
    world.view(0).games.items[0].verdict.is_some_and(|verdict| verdict.by == By::Timeout)
}

/// Gives the watcher once the lie has fallen. It goes away when its game has had so many `rounds`.
fn come_back(seed: u64, rounds: u8, how: Return, weather: Weather) -> Side {
    let mut world = World::new(seed, 1, 0);
    let (mut server, mut watcher) = (world.defence(), watchers(&mut world, 1));
    (server.weather.delay_ms, watcher.weather) = (300, weather);
    watcher.challenge(&world.transcripts);
    while world.view(0).games.items.first().is_none_or(|game| game.moves / 2 < rounds) {
        step(&mut world, &mut server, &mut [&mut watcher]);
    }
    let mut missed = Vec::new();
    while !is_lost(&world) {
        let events = world.tick();
        server.step(&mut world, &events);
        missed.extend(events);
    }
    match how {
        Return::Wakes => watcher.step(&mut world, &missed),
        Return::WakesToAGap => watcher.tracker.handle_gap(world.now()),
        Return::Restarts => {
            watcher = watchers(&mut world, 1);
            watcher.weather = weather;
            watcher.challenge(&world.transcripts);
        }
    }
    while world.view(0).status == Status::Pending {
        step(&mut world, &mut server, &mut [&mut watcher]);
    }
    assert_eq!(world.view(0).status, Status::Overturned(By::Step), "{seed}, {rounds}, {how:?}");
    watcher
}

#[test]
fn a_watcher_that_has_timed_out_plays_again_however_it_comes_back() {
    for how in [Return::Wakes, Return::WakesToAGap, Return::Restarts] {
        for (seed, weather) in (0..12).zip([Weather::default(), FOUL].into_iter().cycle()) {
            let watcher = come_back(seed, (seed % 3) as u8, how, weather);
            assert!(
                watcher
                    .sent
                    .iter()
                    .any(|transaction| matches!(transaction, Transaction::ChallengeAgain { .. }))
            );
        }
    }
}

/// The judge has told the game tracker of both losses, and it has challenged again, before its feed tells of
/// the first.
#[test]
fn late_news_of_a_timeout_does_not_end_a_second_game() {
    let mut world = World::new(0, 1, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 2));
    let count = |world: &World, is_open| {
        world.view(0).games.items.iter().filter(|it| it.verdict.is_none() == is_open).count()
    };
    watchers.challenge(&world.transcripts);
    watchers.step(&mut world, &[]);
    let mut missed = Vec::new();
    while count(&world, false) < 2 {
        let events = world.tick();
        server.step(&mut world, &events);
        missed.extend(events);
    }
    watchers.tracker.handle_gap(world.now());
    // By then it has had its second look at all its games.
    let looked_at = world.now().after(WINDOW_MS / 3);
    while count(&world, true) < 2 || world.now() < looked_at {
        missed.extend(world.tick());
        watchers.step(&mut world, &[]);
    }
    let first = missed.iter().position(|it| matches!(it.event, Event::Dismissed { .. })).unwrap();
    watchers.step(&mut world, &missed[first..=first]);
    server.step(&mut world, &missed);
    // Each dissection takes half a window, so a game that nobody plays times out.
    while world.view(0).status == Status::Pending {
        step(&mut world, &mut server, &mut [&mut watchers]);
        while !world.now().0.is_multiple_of(WINDOW_MS / 2) {
            let events = world.tick();
            watchers.step(&mut world, &events);
            server.hear(&events);
        }
    }
    let games = world.view(0).games.items;
    let ends = games.iter().map(|game| (game.verdict.unwrap().by, game.serial));
    assert_eq!(Vec::from_iter(ends), [(By::Timeout, 0), (By::Step, 1)].repeat(2));
}

#[test]
fn a_standby_enrols_in_time_though_its_replay_has_not_ended() {
    let params = GameParams::default();
    let [server, standby] = [1, 2].map(|byte| PartyKey([byte; 32]));
    let honest = Arc::new(Honest::single_threaded(TINY.clone()));
    let mut tracker = GameTracker::new(Role::Standby([server].into()), &[standby], params, honest);
    let answer = AnswerNo(0);
    let contest = AssertionNo(0);
    tracker.handle_event(&Event::ServerLate { answer, server, contest });
    tracker.handle_time(LogTime(60_000));
    assert_eq!(tracker.poll_transactions(), None, "a quick replay may yet show a lie");
    tracker.handle_time(LogTime(60_000 + params.response_window_ms / 4));
    let sent = tracker.poll_transactions().map(|(_, sent)| sent);
    assert_eq!(sent, Some(vec![Transaction::StandBy { answer, contest }]));
}
