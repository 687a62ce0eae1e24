//! Tests that a crowd at the real slots slows the clock, and cannot stop it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::ready;
use tokio::sync::Notify;
use tokio::time::Instant;
use tollgate_protocol::{GameParams, LogTime, PartyKey};

use super::slots::{RETURN, Slots};
use crate::clock::budgets::CrowdRounds;

const POLL: Duration = CrowdRounds::POLL;
const RETURN_POLLS: u32 = CrowdRounds::RECONNECT_POLLS;

const SEATS: usize = 20;
const KEYS: u8 = 200;
const POLLS: u32 = 12_000;
const SEEDS: u64 = 8;

/// The longest log time for which a key is outside in ten minutes, and how far the clock gets.
/// Each key that is outside asks once a second. The first `disputing` are in disputes.
async fn crowd(settings: &GameParams, disputing: u8) -> (u64, LogTime) {
    let (seats, mut longest_ms) = (Slots::new(SEATS), 0);
    let (mut crowding, mut now) = (CrowdRounds::new(settings), LogTime(0));
    let (mut inside, mut seated_at) = (BTreeMap::new(), [now; KEYS as usize]);
    for poll in 0..POLLS {
        inside.retain(|&key, (_, unseated): &mut (_, Arc<Notify>)| {
            seated_at[usize::from(key)] = now;
            unseated.notified().now_or_never().is_none()
        });
        for key in (0..KEYS).filter(|&key| u32::from(key) % 20 == poll % 20) {
            let party = PartyKey([key; 32]);
            if !inside.contains_key(&key)
                && seats.make_room(party, |it| ready(it.0[0] < disputing)).await
            {
                let unseated = Arc::default();
                inside.insert(key, (seats.take(party, &unseated), unseated));
            }
        }
        if !crowding.pauses(now, seats.queue(0)) {
            now = now.after(POLL.as_millis() as u64);
        }
        longest_ms = seated_at.iter().map(|&at| now.since(at)).fold(longest_ms, u64::max);
        tokio::time::advance(POLL).await;
    }
    (longest_ms, now)
}

#[tokio::test(start_paused = true)]
async fn a_crowd_slows_the_clock_and_no_key_is_outside_for_half_a_window_of_it() {
    for disputing in [0, SEATS as u8] {
        let settings = GameParams::default();
        let (longest_ms, now) = crowd(&settings, disputing).await;
        assert!(longest_ms < settings.response_window_ms / 2, "{longest_ms} ms outside");
        assert!(now > LogTime(30_000), "the clock got to {now:?} in ten minutes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_loses_its_seat_is_back_in_time_to_claim_however_long_the_windows_are() {
    let settings = GameParams { response_window_ms: 600_000, ..GameParams::default() };
    let (longest_ms, _) = crowd(&settings, 0).await;
    assert!(longest_ms < 5000, "{longest_ms} ms outside");
}

#[tokio::test(start_paused = true)]
async fn keys_that_keep_giving_up_their_turns_do_not_lengthen_the_hold() {
    pass_a_seat_to_and_fro(0).await;
}

#[tokio::test(start_paused = true)]
async fn the_turns_of_a_crowd_that_left_long_ago_do_not_lengthen_the_hold() {
    pass_a_seat_to_and_fro(250).await;
}

/// Two keys pass one seat to and fro, and each is given a new turn whenever it is outside.
/// An hour before, so many `others` were given turns and never came for them.
async fn pass_a_seat_to_and_fro(others: u8) {
    let (seats, unseated) = (Slots::new(1), Arc::default());
    let ask = |key| seats.make_room(PartyKey([key; 32]), |it| ready(it.0[0] == 0));
    let _in_a_dispute = seats.take(PartyKey([0; 32]), &unseated);
    for key in 4..4 + others {
        assert!(!ask(key).await);
    }
    tokio::time::advance(Duration::from_secs(3600)).await;
    for key in [1, 2].repeat(10_000) {
        assert!(!ask(key).await);
        drop(seats.take(PartyKey([3 - key; 32]), &unseated));
    }
    assert!(!ask(3).await);
    let (mut crowding, began) = (CrowdRounds::new(&GameParams::default()), Instant::now());
    while crowding.pauses(LogTime(0), seats.queue(0)) {
        assert!(began.elapsed() < 3 * RETURN, "three keys hold the clock");
        ask(3).await;
        tokio::time::advance(POLL).await;
    }
}

/// Keys ask, come, leave, fall silent and enter disputes at random. Key 0 asks once a second.
#[tokio::test(start_paused = true)]
async fn no_play_of_a_crowd_lengthens_a_hold_past_its_keys_or_keeps_a_party_out() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..SEEDS {
        let mut rng = rand::rngs::ChaCha8Rng::seed_from_u64(seed);
        let (keys, asks) = (rng.random_range(5..KEYS), rng.random_range(1..40));
        let (seats, settings) = (Slots::new(rng.random_range(1..5)), GameParams::default());
        let (mut crowding, mut now) = (CrowdRounds::new(&settings), LogTime(0));
        let (mut inside, mut ran_at, mut seated_at) = (vec![], Instant::now(), now);
        let mut active = keys;
        for poll in 0..3000 {
            active = if rng.random_ratio(1, 200) { rng.random_range(1..=keys) } else { active };
            inside.retain(|(key, _, unseated): &(u8, _, Arc<Notify>)| {
                seated_at = if *key == 0 { now } else { seated_at };
                let leaves = *key > 0 && rng.random_ratio(1, 8);
                unseated.notified().now_or_never().is_none() && !leaves
            });
            let disputing = rng.random_range(0..=active);
            let honest = (poll % 20 == 0 && inside.iter().all(|it| it.0 > 0)).then_some(0);
            for key in Vec::from_iter((0..asks).map(|_| rng.random_range(1..=active)).chain(honest))
            {
                let party = PartyKey([key; 32]);
                if seats.make_room(party, |it| ready((1..=disputing).contains(&it.0[0]))).await {
                    let unseated = Arc::default();
                    inside.push((key, seats.take(party, &unseated), unseated));
                }
            }
            if !crowding.pauses(now, seats.queue(0)) {
                (now, ran_at) = (now.after(POLL.as_millis() as u64), Instant::now());
            }
            let longest = 2 * RETURN + 2 * POLL * (u32::from(keys) + 3);
            assert!(ran_at.elapsed() <= longest, "seed {seed}: held for {:?}", ran_at.elapsed());
            assert!(now.since(seated_at) < settings.response_window_ms / 2, "seed {seed}: outside");
            tokio::time::advance(POLL).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn endless_evictions_slow_the_clock_however_they_are_timed() {
    for period in [1, RETURN_POLLS, RETURN_POLLS + 1] {
        let (mut crowding, seats) = (CrowdRounds::new(&GameParams::default()), Slots::new(SEATS));
        let mut now = LogTime(0);
        for poll in 0..POLLS {
            if !crowding.pauses(now, seats.queue((poll / period + 1).into())) {
                now = now.after(POLL.as_millis() as u64);
            }
        }
        assert!((90_000..120_000).contains(&now.0), "{now:?} in ten minutes");
    }
}
