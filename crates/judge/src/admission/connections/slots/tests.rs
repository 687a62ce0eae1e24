//! The slots alone, and together with the clock's rounds for a crowd.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use tollgate_protocol::{GameParams, LogTime, PartyKey};

use super::{RETURN, Slots, Step, TURNOVER};
use crate::clock::budgets::{CrowdRounds, SlotQueue};

const SLOTS: u8 = 20;
const KEYS: u8 = 200;
const POLL: Duration = CrowdRounds::POLL;
const POLLS_IN_TEN_MINUTES: u32 = 12_000;

/// Keys are small numbers, and each connection is known by its key.
struct Port {
    slots: Slots<u8>,
    now: Instant,
    evicted: Vec<u8>,
    /// That of the slots which are asked for from now on.
    width: usize,
}

impl Port {
    fn new(slots: u8) -> Self {
        let now = Instant::now();
        Self { slots: Slots::new(slots.into(), now), now, evicted: vec![], width: 1 }
    }

    /// The number of the slot that `key` gets, unless it must wait.
    fn ask(&mut self, key: u8, is_in_dispute: impl Fn(u8) -> bool) -> Option<u64> {
        let mut step = self.slots.request(self.now, PartyKey([key; 32]), self.width);
        loop {
            match step {
                Step::Admit(evicted) => {
                    self.evicted.extend(evicted);
                    return Some(self.take(key));
                }
                Step::Wait => return None,
                Step::LookUp(party, request) => {
                    step = self.slots.resume(self.now, request, is_in_dispute(party.0[0]));
                }
            }
        }
    }

    /// Odd keys are in disputes.
    fn enter(&mut self, key: u8) -> Option<u64> {
        self.ask(key, |key| key % 2 == 1)
    }

    fn take(&mut self, key: u8) -> u64 {
        self.slots.take(PartyKey([key; 32]), self.width, key)
    }

    fn is_inside(&self, key: u8) -> bool {
        self.slots.by_party.contains_key(&PartyKey([key; 32]))
    }

    fn queue(&mut self) -> SlotQueue {
        self.slots.queue(self.now, 0, |_| false)
    }
}

#[test]
fn wide_slots_that_keep_changing_hands_do_not_push_out_the_narrow_ones() {
    let mut port = Port::new(SLOTS);
    (0..SLOTS).for_each(|key| _ = port.take(key));
    port.width = 4;
    for key in 100..150 {
        while port.ask(key, |_| false).is_none() {
            port.now += TURNOVER;
        }
    }
    assert!((0..SLOTS).all(|key| port.is_inside(key)));
    assert_eq!(port.slots.taken_width, usize::from(SLOTS) + 4);
}

#[test]
fn a_party_in_a_dispute_gets_in_at_once_and_others_take_slow_turns() {
    let mut port = Port::new(SLOTS);
    let mut taken = Vec::from_iter((0..SLOTS).filter_map(|key| port.enter(key)));
    taken.extend((50..60).filter_map(|number| port.enter(2 * number)));
    assert_eq!((taken.len(), &port.evicted[..]), (21, &[0][..]));

    taken.extend([101, 103].map(|key| port.enter(key).unwrap()));
    assert_eq!(port.evicted, [0, 2, 4]);
    port.now += TURNOVER;
    taken.push(port.enter(200).unwrap());
    assert_eq!((&port.evicted[3..], port.slots.taken()), (&[6][..], SLOTS.into()));

    taken.into_iter().for_each(|slot| _ = port.slots.release(slot));
    assert!(port.slots.by_party.is_empty());
}

#[test]
fn one_party_s_many_connections_keep_nobody_out_and_evict_nobody_else() {
    let mut port = Port::new(SLOTS);
    let others = (2..17).map(|number| 2 * number);
    let mut callers = [2].into_iter().chain([1; 1000]).chain(others).chain([1; 1000]);
    assert!(callers.all(|key| port.enter(key).is_some()));
    assert!(port.evicted.iter().all(|&key| key == 1));
}

#[test]
fn no_party_in_a_dispute_is_evicted_or_kept_out_by_the_others() {
    let mut port = Port::new(SLOTS);
    assert!((0..2 * SLOTS).all(|number| port.enter(2 * number + 1).is_some()));
    assert!(port.enter(0).is_none() && port.evicted.is_empty());
}

#[test]
fn a_watcher_that_parties_in_disputes_keep_out_is_waited_for_as_long_as_it_asks() {
    let mut port = Port::new(SLOTS);
    assert!((0..SLOTS).all(|number| port.enter(2 * number + 1).is_some()));
    assert!(!port.queue().is_awaited);
    // A hundred others wait ahead of it, keep asking, and leave as soon as they are in.
    let ask_all = |port: &mut Port| Vec::from_iter((1..=100).filter_map(|it| port.enter(2 * it)));
    assert!(ask_all(&mut port).is_empty() && port.enter(0).is_none());
    let last = port.queue().last_turn;
    let is_turn_awaited =
        |port: &mut Port| port.queue().first_turn.is_some_and(|turn| turn <= last);
    for _ in 0..100 {
        port.now += TURNOVER;
        ask_all(&mut port).into_iter().for_each(|slot| _ = port.slots.release(slot));
        assert!(port.enter(0).is_none());
        assert!(port.queue().is_awaited && is_turn_awaited(&mut port));
    }
    port.now += TURNOVER;
    port.enter(0).expect("its turn has come");
    assert!(!is_turn_awaited(&mut port));

    assert!((30..100).all(|number| port.enter(2 * number + 1).is_some()));
    assert!(port.is_inside(0));
    port.now += RETURN;
    assert!(!port.queue().is_awaited);
}

#[test]
fn the_clock_waits_for_a_party_that_is_refused_or_evicted_only_while_nobody_serves_it() {
    let mut port = Port::new(1);
    port.take(0);
    assert!(port.enter(2).is_some() && port.enter(4).is_none());
    assert_eq!(port.evicted, [0]);
    for (outside, is_awaited, has_turn) in [(0, true, false), (4, true, true), (6, false, false)] {
        let queue = port.slots.queue(port.now, 0, |party| party.0[0] != outside);
        assert_eq!((queue.is_awaited, queue.first_turn.is_some()), (is_awaited, has_turn));
    }
}

#[test]
fn the_clock_does_not_wait_for_a_party_that_found_the_slots_full_got_in_and_has_left() {
    let mut port = Port::new(1);
    port.take(0);
    let slot = port.enter(2).expect("slots change hands");
    assert!(!port.slots.queue(port.now, 0, |_| true).is_awaited);
    port.slots.release(slot);
    // The party that it evicted has found another replica.
    assert!(!port.slots.queue(port.now, 0, |party| party.0[0] == 0).is_awaited);
}

/// The longest log time for which a key is outside in ten minutes, and how far the clock gets.
/// Each key that is outside asks once a second. The first `disputing` are in disputes.
fn run_crowd(params: &GameParams, disputing: u8) -> (u64, LogTime) {
    let mut port = Port::new(SLOTS);
    let mut rounds = CrowdRounds::new(params);
    let mut log_time = LogTime(0);
    let mut inside_at = [log_time; KEYS as usize];
    let mut longest_ms = 0;
    for poll in 0..POLLS_IN_TEN_MINUTES {
        let were_inside =
            port.slots.taken.values().map(|it| it.connection).chain(port.evicted.drain(..));
        were_inside.for_each(|key| inside_at[usize::from(key)] = log_time);
        for key in (0..KEYS).filter(|&key| u32::from(key) % 20 == poll % 20) {
            if !port.is_inside(key) {
                port.ask(key, |key| key < disputing);
            }
        }
        if !rounds.pauses(log_time, port.queue()) {
            log_time = log_time.after(POLL.as_millis() as u64);
        }
        longest_ms = inside_at.iter().map(|&at| log_time.since(at)).fold(longest_ms, u64::max);
        port.now += POLL;
    }
    (longest_ms, log_time)
}

#[test]
fn a_crowd_slows_the_clock_and_no_key_is_outside_for_half_a_window_of_it() {
    for disputing in [0, SLOTS] {
        let params = GameParams::default();
        let (longest_ms, log_time) = run_crowd(&params, disputing);
        assert!(longest_ms < params.response_window_ms / 2, "{longest_ms} ms outside");
        assert!(log_time > LogTime(30_000), "the clock got to {log_time:?} in ten minutes");
    }
}

#[test]
fn a_server_that_loses_its_slot_is_back_in_time_to_claim_however_long_the_windows_are() {
    let params = GameParams { response_window_ms: 600_000, ..GameParams::default() };
    let (longest_ms, _) = run_crowd(&params, 0);
    assert!(longest_ms < 5000, "{longest_ms} ms outside");
}

#[test]
fn keys_that_keep_giving_up_their_turns_do_not_lengthen_the_pause() {
    pass_a_slot_to_and_fro(0);
}

#[test]
fn the_turns_of_a_crowd_that_left_long_ago_do_not_lengthen_the_pause() {
    pass_a_slot_to_and_fro(250);
}

/// Two keys pass one slot to and fro, and each is given a new turn whenever it is outside.
/// An hour before, so many `others` were given turns and never came for them.
fn pass_a_slot_to_and_fro(others: u8) {
    let mut port = Port::new(1);
    let is_in_dispute = |key| key == 0;
    port.take(0);
    assert!((4..4 + others).all(|key| port.ask(key, is_in_dispute).is_none()));
    port.now += Duration::from_secs(3600);
    for key in [1, 2].repeat(10_000) {
        assert!(port.ask(key, is_in_dispute).is_none());
        let slot = port.take(3 - key);
        port.slots.release(slot);
    }
    assert!(port.ask(3, is_in_dispute).is_none());
    let mut rounds = CrowdRounds::new(&GameParams::default());
    let began = port.now;
    while rounds.pauses(LogTime(0), port.queue()) {
        assert!(port.now - began < 3 * RETURN, "three keys pause the clock");
        port.ask(3, is_in_dispute).map(|slot| port.slots.release(slot));
        port.now += POLL;
    }
}

/// Keys ask, come, leave, fall silent and enter disputes at random. Key 0 asks once a second.
#[test]
fn no_play_of_a_crowd_lengthens_a_pause_past_its_keys_or_keeps_a_party_out() {
    let params = GameParams::default();
    for seed in 0..8 {
        let mut rng = rand::rngs::ChaCha8Rng::seed_from_u64(seed);
        let keys = rng.random_range(5..KEYS);
        let asks = rng.random_range(1..40);
        let mut port = Port::new(rng.random_range(1..5usize) as u8);
        let mut rounds = CrowdRounds::new(&params);
        let mut log_time = LogTime(0);
        let mut inside_at = log_time;
        let mut ran_at = port.now;
        let mut connections = vec![];
        let mut active = keys;
        for poll in 0..3000 {
            active = if rng.random_ratio(1, 200) { rng.random_range(1..=keys) } else { active };
            connections.retain(|&(key, slot)| {
                inside_at = if key == 0 { log_time } else { inside_at };
                if key > 0 && rng.random_ratio(1, 8) {
                    port.slots.release(slot);
                }
                port.slots.taken.contains_key(&slot)
            });
            let disputing = rng.random_range(0..=active);
            let honest = (poll % 20 == 0 && !port.is_inside(0)).then_some(0);
            for key in (0..asks).map(|_| rng.random_range(1..=active)).chain(honest) {
                let slot = port.ask(key, |key| (1..=disputing).contains(&key));
                connections.extend(slot.map(|slot| (key, slot)));
            }
            if !rounds.pauses(log_time, port.queue()) {
                log_time = log_time.after(POLL.as_millis() as u64);
                ran_at = port.now;
            }
            let paused = port.now - ran_at;
            let longest = 2 * RETURN + 2 * POLL * (u32::from(keys) + 3);
            assert!(paused <= longest, "seed {seed}: paused for {paused:?}");
            assert!(
                log_time.since(inside_at) < params.response_window_ms / 2,
                "seed {seed}: outside"
            );
            port.now += POLL;
        }
    }
}

#[test]
fn endless_evictions_slow_the_clock_however_they_are_timed() {
    for period in [1, CrowdRounds::RECONNECT_POLLS, CrowdRounds::RECONNECT_POLLS + 1] {
        let mut port = Port::new(SLOTS);
        let mut rounds = CrowdRounds::new(&GameParams::default());
        let mut log_time = LogTime(0);
        for poll in 0..POLLS_IN_TEN_MINUTES {
            let evictions = (poll / period + 1).into();
            if !rounds.pauses(log_time, SlotQueue { evictions, ..port.queue() }) {
                log_time = log_time.after(POLL.as_millis() as u64);
            }
        }
        assert!((90_000..120_000).contains(&log_time.0), "{log_time:?} in ten minutes");
    }
}

/// In a rush a port is full for a moment, and one party that it refuses is then cut off.
#[test]
fn log_time_soon_goes_on_though_a_party_that_was_refused_in_a_rush_never_asks_again() {
    let mut port = Port::new(1);
    let slot = port.take(0);
    assert!(port.ask(1, |key| key == 0).is_none());
    port.slots.release(slot);
    let mut rounds = CrowdRounds::new(&GameParams::default());
    let mut log_time = LogTime(0);
    let times = Vec::from_iter((0..400).map(|_| {
        if !rounds.pauses(log_time, port.queue()) {
            log_time = log_time.after(POLL.as_millis() as u64);
        }
        port.now += POLL;
        log_time
    }));
    let polls = |span: Duration| span.div_duration_f64(POLL) as usize;
    let gains = |times: &[LogTime]| times[times.len() - 1].since(times[0]) >= 1000;
    let is_moving = times.windows(polls(Duration::from_secs(5))).all(gains);
    assert!(is_moving, "log time has stood for a port that has room");
    // The party may yet ask, so it must be outside for no more than a round.
    assert!(times[polls(RETURN) - 1] <= LogTime(2500), "{:?}", times[polls(RETURN) - 1]);
}
