use std::collections::BTreeSet;

use super::*;
use crate::clock::presence::Silence;

const SECOND: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(10);

/// What is wrong with a leader. By default nothing is.
#[derive(Clone, Copy, Default)]
struct Faults<'a>(&'a [Pause]);

struct Leader {
    governor: Governor,
    now: Instant,
    log_time: LogTime,
    term: Option<u64>,
    in_flight: Option<u64>,
    queued_at: Option<Instant>,
    polls: u32,
}

impl Leader {
    fn new() -> Self {
        let now = Instant::now();
        let mut leader = Self {
            governor: Governor::new(
                GameParams { allowance_ms: 60_000, ..GameParams::default() },
                now,
            ),
            now,
            log_time: LogTime(0),
            term: Some(1),
            in_flight: None,
            queued_at: None,
            polls: 0,
        };
        leader.run(SECOND, Faults::default());
        leader
    }

    /// How much log time passes in `span`, with the signals that `faults` would cause.
    fn run(&mut self, span: Duration, Faults(faults): Faults) -> u64 {
        let has = |fault| faults.contains(&fault);
        let before = self.log_time;
        for _ in 0..span.as_millis() / POLL.as_millis() {
            self.now += POLL;
            self.polls += 1;
            let now = self.now;
            self.queued_at = has(Pause::QueuedMoves).then(|| self.queued_at.unwrap_or(now));
            let behind = if has(Pause::FollowerLag) { 3 } else { 0 };
            let mut signals = vec![
                Signal::Leading(self.term),
                Signal::OldestQueuedMove(self.queued_at),
                Signal::Laggards(self.log_time, Laggards { all: behind, busy: behind }),
                Signal::Headcount(headcount(has(Pause::PartiesAbsent))),
                Signal::SelfDial(0, has(Pause::PortUnreachable)),
                Signal::BuyersUnread(0, has(Pause::BuyersUnread)),
            ];
            if self.polls.is_multiple_of(5) {
                signals.push(Signal::Slots(0, self.log_time, queue(now, has(Pause::PortCrowded))));
            }
            if !has(Pause::NoQuorumProbe) {
                signals.push(Signal::QuorumProbedAt(Some(now)));
            }
            if let Some(step_ms) = self.in_flight.take_if(|_| !has(Pause::SlowCommits)) {
                self.log_time = self.log_time.after(step_ms);
                signals.push(Signal::TickSettled);
            }
            signals.into_iter().for_each(|signal| self.governor.handle(now, signal));
            self.in_flight = self.governor.poll_tick(now).or(self.in_flight);
        }
        self.log_time.since(before)
    }
}

fn headcount(is_outage: bool) -> Headcount {
    let silences = BTreeSet::from_iter(is_outage.then_some(Silence::Stranded(1)));
    Headcount { present: 1, absent: 2 * usize::from(is_outage), has_guests: false, silences }
}

fn queue(now: Instant, is_awaited: bool) -> SlotQueue {
    let retry_within = 12 * SECOND;
    SlotQueue {
        evictions: 0,
        is_awaited,
        first_turn: None,
        last_turn: now,
        has_room: false,
        retry_within,
    }
}

#[test]
fn a_healthy_leader_keeps_real_time_and_reports_only_its_first_grace() {
    let mut leader = Leader::new();
    assert_eq!(leader.run(60 * SECOND, Faults::default()), 60_000);
    assert_eq!(leader.governor.pause(), None);
    for reason in Pause::ALL {
        let expected_ms = if reason == Pause::Grace { 500 } else { 0 };
        assert_eq!(leader.governor.paused_for(reason).as_millis(), expected_ms, "{reason:?}");
    }
}

#[test]
fn each_fault_stops_the_clock_under_its_own_name_until_it_ends() {
    for reason in Pause::ALL.into_iter().filter(|&it| it != Pause::Grace) {
        let mut leader = Leader::new();
        assert!(leader.run(2 * SECOND, Faults(&[reason])) < 1000, "{reason:?}");
        assert_eq!(leader.run(8 * SECOND, Faults(&[reason])), 0, "{reason:?}");
        assert_eq!(leader.governor.pause(), Some(reason));
        for other in Pause::ALL.into_iter().filter(|&it| it != Pause::Grace) {
            let seconds = leader.governor.paused_for(other).as_secs();
            assert_eq!(seconds, if other == reason { 9 } else { 0 }, "{other:?} in {reason:?}");
        }
        leader.run(4 * SECOND, Faults::default());
        assert_eq!(leader.run(SECOND, Faults::default()), 1000, "{reason:?}");
        assert_eq!(leader.governor.pause(), None);
    }
}

#[test]
fn a_follower_neither_ticks_nor_reports_a_pause() {
    let mut leader = Leader::new();
    leader.term = None;
    leader.run(SECOND, Faults::default());
    assert_eq!(leader.run(10 * SECOND, Faults(&Pause::ALL)), 0);
    assert_eq!(leader.governor.pause(), None);
    assert_eq!(leader.governor.paused_for(Pause::PortCrowded), Duration::ZERO);
}

#[test]
fn an_hour_of_crowding_and_lag_takes_nothing_from_the_budget_for_an_outage() {
    let [fresh, worn] = [Duration::ZERO, 3600 * SECOND].map(|span| {
        let mut leader = Leader::new();
        leader.run(span, Faults(&[Pause::PortCrowded, Pause::FollowerLag, Pause::BuyersUnread]));
        leader.run(3600 * SECOND, Faults(&[Pause::PartiesAbsent]));
        leader.governor.paused_for(Pause::PartiesAbsent).as_secs()
    });
    assert!((59..3000).contains(&fresh), "{fresh} s");
    assert_eq!(worn, fresh);
}

#[test]
fn overlapping_pauses_that_each_end_cannot_stop_the_clock_between_them() {
    let [a, b] = [Pause::BuyersUnread, Pause::QueuedMoves];
    let mut leader = Leader::new();
    for _ in 0..10 {
        let turns = [&[a][..], &[a, b], &[b], &[a, b]];
        let passed_ms: u64 = turns.map(|it| leader.run(SECOND / 10, Faults(it))).iter().sum();
        assert!(passed_ms > 0);
    }
}

#[test]
fn the_clock_stays_paused_when_one_of_two_pauses_ends() {
    let mut leader = Leader::new();
    leader.run(SECOND, Faults(&[Pause::PortUnreachable, Pause::BuyersUnread]));
    assert_eq!(leader.run(5 * SECOND, Faults(&[Pause::BuyersUnread])), 0);
    assert_eq!(leader.governor.pause(), Some(Pause::BuyersUnread));
}

#[test]
fn a_slow_judge_gains_as_much_log_time_in_a_dial_of_its_port_as_a_quick_one() {
    let [dial, commits] = [Pause::PortUnreachable, Pause::SlowCommits];
    let quick_ms = Leader::new().run(5 * SECOND, Faults(&[dial]));
    let mut leader = Leader::new();
    let turn =
        |_| leader.run(SECOND / 5, Faults(&[dial, commits])) + leader.run(POLL, Faults(&[dial]));
    let slow_ms: u64 = (0..25).map(turn).sum();
    for passed_ms in [quick_ms, slow_ms] {
        assert!((SELF_DIAL_MS..=SELF_DIAL_MS + 60).contains(&passed_ms), "{passed_ms} ms");
    }
}

#[test]
fn only_its_own_port_and_queue_block_a_leader() {
    for reason in Pause::ALL {
        let mut leader = Leader::new();
        leader.run(3 * SECOND, Faults(&[reason]));
        let is_own = matches!(reason, Pause::PortUnreachable | Pause::QueuedMoves);
        assert_eq!(
            leader.governor.blocked_for().as_secs(),
            if is_own { 2 } else { 0 },
            "{reason:?}"
        );
        leader.run(SECOND, Faults::default());
        assert_eq!(leader.governor.blocked_for(), Duration::ZERO);
    }
}

#[test]
fn a_new_leader_whose_port_is_jammed_adds_no_log_time() {
    let mut leader = Leader::new();
    leader.term = None;
    leader.run(SECOND, Faults::default());
    leader.term = Some(2);
    assert_eq!(leader.run(5 * SECOND, Faults(&[Pause::PortUnreachable])), 0);
}
