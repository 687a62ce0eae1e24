//! The game trackers keep track of their games whatever becomes of their messages.

mod absences;
mod audiences;
mod order;
mod world;

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_adversary::{Mob, Play};
use tollgate_player::{Honest, PartyNo};
use tollgate_protocol::{
    AnswerNo, By, LogTime, Side as Winner, Status, Transaction, Transcript, Verdict,
};

use crate::world::{Side, TINY, WINDOW_MS, Weather, World};

const FOUL: Weather =
    Weather { delay_ms: 300, loss_percent: 15, replay_percent: 20, silent_loss_percent: 0 };

fn watchers(world: &mut World, size: u32) -> Side {
    world.challenger("watcher", size, Arc::new(Honest::single_threaded(TINY.clone())))
}

/// False challengers who have challenged every answer.
fn mob(world: &mut World, size: u32, play: Play) -> Side {
    let mob = Mob::new(world.cheat.clone());
    let mut side = world.challenger("mob", size, mob.clone());
    for transcript in &world.transcripts {
        side.parties.iter().for_each(|party| mob.enrol(party.key(), transcript.answer, play));
    }
    side.challenge(&world.transcripts);
    side
}

fn step(world: &mut World, server: &mut Side, others: &mut [&mut Side]) {
    let events = world.tick();
    server.step(world, &events);
    others.iter_mut().for_each(|side| side.step(world, &events));
}

fn play_out(world: &mut World, server: &mut Side, others: &mut [&mut Side]) {
    while others.iter().any(|side| side.tracker.open_answers() > 0) {
        step(world, server, others);
    }
}

fn assert_overturned_with_no_forfeit(world: &World, wrong: u64, watchers: &Side) {
    for view in (0..wrong).map(|answer| world.view(answer)) {
        assert_eq!(view.status, Status::Overturned(By::Step));
        let is_honest = |key| watchers.parties.iter().any(|party| party.key() == key);
        for game in view.games.items.iter().filter(|game| is_honest(game.party)) {
            assert_eq!((game.verdict.unwrap().winner, game.serial), (Winner::Challenger, 0));
        }
    }
}

#[test]
fn in_fair_weather_the_first_challenger_plays_for_all_and_nobody_asks_the_judge() {
    let mut world = World::new(0, 4, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 20));
    step(&mut world, &mut server, &mut [&mut watchers]);
    watchers.challenge(&world.transcripts);
    play_out(&mut world, &mut server, &mut [&mut watchers]);

    assert_overturned_with_no_forfeit(&world, 4, &watchers);
    let count = |kind: fn(&Transaction) -> bool| {
        watchers.sent.iter().filter(|transaction| kind(transaction)).count()
    };
    assert_eq!(
        count(|transaction| transaction.checks() == 4),
        20,
        "one challenge of all four answers each"
    );
    assert!(
        count(|transaction| matches!(transaction, Transaction::Move(_))) <= 2 * server.sent.len()
    );
    assert_eq!(count(|transaction| matches!(transaction, Transaction::Prove { .. })), 4);
    assert_eq!(watchers.rereads, 20, "once each, at the start");
}

#[test]
fn the_other_challenges_are_played_even_if_the_first_is_never_answered() {
    let mut world = World::new(0, 1, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 3));
    step(&mut world, &mut server, &mut [&mut watchers]);
    watchers.challenge(&world.transcripts);
    assert_eq!(watchers.tracker.poll_transactions().map(|(party, _)| party), Some(PartyNo(0)));
    play_out(&mut world, &mut server, &mut [&mut watchers]);
    assert_overturned_with_no_forfeit(&world, 1, &watchers);
    assert_eq!(world.view(0).games.items.len(), 2);
    // The proof gave the missing challenge a tenth of the window to get in.
    assert!((WINDOW_MS / 10..WINDOW_MS / 4).contains(&world.now().0), "{}", world.now());
}

/// Twenty watchers play a game of over a window, whose rounds are too short to seem stalled.
fn long_game(may_follow: bool) -> (World, Side, Side) {
    let mut world = World::with_arity(2, 0, 1, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 20));
    watchers.tracker.challenge(&world.transcripts[0], &[PartyNo(0)]);
    watchers.step(&mut world, &[]);
    if !may_follow {
        world.stop_following();
    }
    watchers.challenge(&world.transcripts);
    while watchers.tracker.open_answers() > 0 {
        step(&mut world, &mut server, &mut [&mut watchers]);
        while !world.now().0.is_multiple_of(1680) {
            let events = world.tick();
            watchers.step(&mut world, &events);
            server.hear(&events);
        }
    }
    assert_overturned_with_no_forfeit(&world, 1, &watchers);
    assert!(world.now().0 > WINDOW_MS * 6 / 5, "a game that never picked would have forfeited");
    (world, server, watchers)
}

#[test]
fn followers_make_no_move_however_long_the_game_is() {
    let (_, server, watchers) = long_game(true);
    assert_eq!(watchers.replies_sent(), server.dissections_sent(), "only the lead replies");
}

#[test]
fn games_behind_the_first_pick_just_often_enough_to_keep_their_deadlines() {
    let (world, server, watchers) = long_game(false);
    let games = world.view(0).games.items;
    let mut picks: Vec<_> = games.iter().map(|game| u64::from(game.moves / 2)).collect();
    let sent = watchers.replies_sent();
    assert_eq!((games.len(), picks.iter().sum()), (20, sent as u64), "no pick was wasted");
    // Only the leader keeps up; the rest pick once in each two fifths of a window.
    picks.sort();
    let due = world.now().0 / WINDOW_MS..=world.now().0 / (WINDOW_MS * 2 / 5);
    assert!(picks[..19].iter().all(|picks| due.contains(picks)), "{picks:?}");
    assert_eq!(picks[19], server.dissections_sent() as u64, "one pick for each dissection");
    assert!(picks[19] > 2 * due.end(), "the limit must be far below keeping up");
}

#[test]
fn followers_do_not_take_a_proof_that_waits_for_a_challenge_for_a_dead_leader() {
    let mut world = World::new(0, 1, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 8));
    watchers.challenge(&world.transcripts);
    watchers.tracker.poll_transactions();
    play_out(&mut world, &mut server, &mut [&mut watchers]);
    assert_eq!(watchers.replies_sent(), server.dissections_sent(), "only the lead replies");
}

#[test]
fn watchers_begin_a_storm_at_different_answers_but_first_take_those_whose_windows_are_closing() {
    let mut world = World::new(0, 1, 0);
    let sold = world.transcripts[0].clone();
    let openings = (0..8).map(|watcher| {
        let mut side = world.challenger(
            &watcher.to_string(),
            1,
            Arc::new(Honest::single_threaded(TINY.clone())),
        );
        for answer in (0..8192).map(AnswerNo) {
            let window_closes_at = if answer.0 < 3 { LogTime(1000) } else { sold.window_closes_at };
            let transcript = Transcript { answer, window_closes_at, ..sold.clone() };
            side.tracker.challenge(&transcript, &[PartyNo(0)]);
        }
        let (_, transactions) = side.tracker.poll_transactions().unwrap();
        let parts = transactions.iter().filter_map(Transaction::parts).flatten();
        let answers = Vec::from_iter(parts.filter_map(|part| part.answer()).map(|it| it.0));
        assert!(answers[..3] == [0, 1, 2] && transactions.len() < 16);
        answers[3]
    });
    assert!(BTreeSet::from_iter(openings).len() > 4);
}

#[test]
fn followers_do_not_take_a_slow_server_for_a_dead_leader() {
    let mut world = World::new(0, 1, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 20));
    watchers.challenge(&world.transcripts);
    while world.now().0 < WINDOW_MS * 3 / 10 {
        step(&mut world, &mut server, &mut [&mut watchers]);
        while server.sent.len() == 2 && world.now().0 < WINDOW_MS * 3 / 10 {
            let events = world.tick();
            watchers.step(&mut world, &events);
        }
    }
    assert_eq!(watchers.replies_sent(), 2, "the lead's, one for each dissection");
}

#[test]
fn late_lost_and_replayed_messages_cost_no_game_on_either_side() {
    for seed in 0..25 {
        let mut world = World::new(seed, 2, 1);
        let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 6));
        let mut mob = mob(&mut world, 3, Play::Scatter);
        server.weather = FOUL;
        watchers.weather = Weather { silent_loss_percent: 30, ..FOUL };
        watchers.challenge(&world.transcripts[..2]);
        play_out(&mut world, &mut server, &mut [&mut watchers, &mut mob]);

        assert_overturned_with_no_forfeit(&world, 2, &watchers);
        let upheld = Some(Verdict { winner: Winner::Server, by: By::Step });
        assert!(world.view(2).games.items.iter().all(|game| game.verdict == upheld), "{seed}");
    }
}

#[test]
fn a_challenger_who_hears_no_event_at_all_still_wins() {
    let mut world = World::new(0, 2, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 6));
    watchers.weather = Weather { silent_loss_percent: 100, ..FOUL };
    watchers.challenge(&world.transcripts);
    play_out(&mut world, &mut server, &mut [&mut watchers]);
    assert_overturned_with_no_forfeit(&world, 2, &watchers);
}

#[test]
fn parties_that_forget_everything_in_mid_game_find_their_games_again() {
    for seed in 0..25 {
        let mut world = World::new(seed, 2, 0);
        let (mut server, mut side) = (world.defence(), watchers(&mut world, 4));
        side.challenge(&world.transcripts);
        step(&mut world, &mut server, &mut [&mut side]);
        while (0..2).any(|answer| world.view(answer).status == Status::Pending) {
            match world.rng.below(100) {
                0 => server = world.defence(),
                1 => side = watchers(&mut world, 4),
                _ => {}
            }
            (server.weather, side.weather) = (FOUL, FOUL);
            step(&mut world, &mut server, &mut [&mut side]);
        }
        assert_overturned_with_no_forfeit(&world, 2, &side);
        play_out(&mut world, &mut server, &mut [&mut side]);
    }
}

#[test]
fn a_challenge_that_outlives_its_sender_is_found_and_played() {
    let mut world = World::new(0, 1, 0);
    let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 1));
    step(&mut world, &mut server, &mut [&mut watchers]);
    let answer = world.transcripts[0].answer;
    world.arena.transact(&watchers.parties[0], Transaction::challenge(answer)).unwrap();
    while world.view(0).status == Status::Pending {
        step(&mut world, &mut server, &mut [&mut watchers]);
    }
    assert_overturned_with_no_forfeit(&world, 1, &watchers);
}

#[test]
fn accomplices_who_lead_and_then_throw_or_stall_hold_the_verdict_up_only_briefly() {
    for (seed, play) in (0..12).zip([Play::Throw, Play::Silent, Play::Prompt].into_iter().cycle()) {
        let mut world = World::new(seed, 2, 0);
        let (mut server, mut mob) = (world.defence(), mob(&mut world, 8, play));
        let mut watchers = watchers(&mut world, 3);
        watchers.challenge(&world.transcripts);
        while watchers.tracker.open_answers() > 0 {
            step(&mut world, &mut server, &mut [&mut mob, &mut watchers]);
        }
        assert_overturned_with_no_forfeit(&world, 2, &watchers);
        assert!(world.now().0 < WINDOW_MS * 3 / 10, "{play:?} took until {}", world.now());
    }
}

#[test]
fn a_latecomer_runs_down_the_dissections_that_it_has_overheard_without_asking() {
    let mut world = World::new(0, 1, 0);
    let (mut server, mut first) = (world.defence(), watchers(&mut world, 1));
    let mut late = world.challenger("late", 1, Arc::new(Honest::single_threaded(TINY.clone())));
    first.challenge(&world.transcripts);
    while server.sent.len() < 3 {
        step(&mut world, &mut server, &mut [&mut first, &mut late]);
    }
    // The first is never heard from again.
    late.challenge(&world.transcripts);
    while late.sent.len() < 2 {
        step(&mut world, &mut server, &mut [&mut late]);
    }
    assert_eq!(late.sent.len(), 1 + 3, "the challenge, and then three picks at once");
    play_out(&mut world, &mut server, &mut [&mut late]);
    assert_overturned_with_no_forfeit(&world, 1, &late);
    assert_eq!(late.rereads, 1);
}

#[test]
fn a_game_that_is_astray_is_looked_up_though_another_keeps_its_line_moving() {
    // The next dissection must come between the acknowledgement and the next review.
    for idle_ticks in 0..3 {
        let mut world = World::with_arity(2, 0, 1, 0);
        let (mut server, mut watchers) = (world.defence(), watchers(&mut world, 2));
        // A game tracker that starts looks for its games twice anyway.
        while watchers.rereads < 4 {
            step(&mut world, &mut server, &mut [&mut watchers]);
        }
        (0..idle_ticks).for_each(|_| step(&mut world, &mut server, &mut [&mut watchers]));
        watchers.challenge(&world.transcripts);
        step(&mut world, &mut server, &mut [&mut watchers]);
        // The first pick is answered as a repeat, which does not say what is owed next.
        watchers.weather.replay_percent = 100;
        while server.sent.len() < 2 {
            step(&mut world, &mut server, &mut [&mut watchers]);
        }
        watchers.weather.replay_percent = 0;
        // No round is long enough to be looked into, and together they outlast a deadline.
        server.weather.delay_ms = WINDOW_MS as u32 / 10;
        play_out(&mut world, &mut server, &mut [&mut watchers]);
        assert_overturned_with_no_forfeit(&world, 1, &watchers);
    }
}
