//! Presence and the outage budget together, on a model of two replicas.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tollgate_protocol::{GameParams, LogTime, PartyKey};
use tollgate_wire::Sign;

use super::tracker::ANONYMOUS_CONNECTIONS;
use super::*;
use crate::clock::budgets::OutageBudget;
use crate::position::Boot;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const GRACE_S: u64 = OutageBudget::LONGEST_GRACE.as_secs();

fn params() -> GameParams {
    GameParams { allowance_ms: 120_000, challenge_window_ms: 0, ..GameParams::default() }
}

/// Two replicas, and a clock that runs unless it is paused. Party 0 is not bonded.
struct Market {
    params: GameParams,
    replicas: [(PresenceTracker, PresenceReport); 2],
    /// The run of each, unless the leader no longer hears it.
    boots: [Option<Boot>; 2],
    last_seen: LastSeen,
    budget: OutageBudget,
    now: Instant,
    log_time: LogTime,
    /// The process of each party's that has stopped, by the log.
    stopped: Option<u64>,
    /// When it did, if it is each party's newest.
    retired_at: Option<LogTime>,
    /// The connections that answer.
    heard: Vec<Arc<ConnectionMonitor>>,
    silent: Vec<Arc<ConnectionMonitor>>,
}

impl Market {
    /// Each of `parties` has been at the first replica for a while, without padding.
    fn of(parties: impl IntoIterator<Item = u8>) -> Self {
        Self::under(params(), parties)
    }

    fn under(params: GameParams, parties: impl IntoIterator<Item = u8>) -> Self {
        let now = Instant::now();
        let mut market = Self {
            params,
            replicas: [(); 2].map(|()| (PresenceTracker::new(&params, now), <_>::default())),
            boots: [Some(Boot(0)), Some(Boot(1))],
            last_seen: LastSeen::new(missed_ms(&params)),
            budget: OutageBudget::new(&params, now),
            now,
            log_time: LogTime(0),
            stopped: None,
            retired_at: None,
            heard: vec![],
            silent: vec![],
        };
        parties.into_iter().for_each(|party| market.connect(party, 0));
        market.paused_in(2 * SECOND);
        market
    }

    /// Each of `parties` has been echoing padding at the first replica for a while.
    fn padded(parties: impl IntoIterator<Item = u8>) -> Self {
        let mut market = Self::of([]);
        market.echo_at(0, parties);
        market.paused_in(2 * SECOND);
        market
    }

    fn connect(&mut self, party: u8, replica: usize) {
        let party = Some(PartyKey([party; 32]));
        self.heard.extend(self.replicas[replica].0.watch(party, Duration::ZERO, false));
    }

    fn connect_without_ticket(&mut self, replica: usize) {
        self.heard.extend(self.replicas[replica].0.watch(None, Duration::ZERO, false));
    }

    /// A padded connection whose first echo has yet to come.
    fn call(&mut self, party: u8, replica: usize) -> Arc<ConnectionMonitor> {
        self.replicas[replica].0.watch(Some(PartyKey([party; 32])), Duration::ZERO, true).unwrap()
    }

    fn echo_at(&mut self, replica: usize, parties: impl IntoIterator<Item = u8>) {
        for party in parties {
            let connection = self.call(party, replica);
            connection.handle_sign(Sign::FirstPadding);
            self.heard.push(connection);
        }
    }

    /// The last `count` connections say that they are those of `process`.
    fn introduce(&self, count: usize, process: u64) {
        self.heard.iter().rev().take(count).for_each(|it| it.process.store(process, Relaxed));
    }

    /// The last `count` connections fall silent.
    fn cut(&mut self, count: usize) {
        self.silent.extend(self.heard.drain(self.heard.len() - count..));
    }

    /// Each silent connection shows `signs`, and is closed by its party.
    fn hang_up(&mut self, signs: &[Sign]) {
        for connection in self.silent.drain(..) {
            signs.iter().for_each(|&sign| connection.handle_sign(sign));
            connection.handle_bytes();
        }
    }

    /// Both replicas start again, and know only what they have saved.
    fn restart(&mut self) {
        self.heard.clear();
        self.silent.clear();
        self.budget = OutageBudget::new(&self.params, self.now);
        (0..2).for_each(|replica| self.restart_replica(replica));
        self.last_seen = self.last_seen.after_a_crash(self.log_time);
    }

    /// A follower that has had the leader's last echo leads, after two seconds in which nobody does.
    fn elect(&mut self) {
        let record = self.budget.record();
        self.budget = OutageBudget::new(&self.params, self.now);
        self.budget.inherit(self.now, record);
        self.now += 2 * SECOND;
        self.budget.pauses(self.now, Headcount::default());
    }

    fn restart_replica(&mut self, id: usize) {
        let (tracker, report) = &mut self.replicas[id];
        let saved = tracker.after_a_crash(report, self.log_time);
        *tracker = PresenceTracker::new(&self.params, self.now);
        tracker.missed = saved;
        self.boots[id] = Some(Boot(2 + id as u64));
    }

    fn headcount(&mut self) -> Headcount {
        let heard = self.boots.iter().zip(&self.replicas);
        let (boots, reports): (Vec<_>, Vec<_>) =
            heard.filter_map(|(&boot, (_, report))| Some((boot?, report.clone()))).unzip();
        for (&boot, report) in boots.iter().zip(&reports) {
            self.last_seen.handle_report(boot, report, self.log_time);
        }
        self.last_seen.mark_lost(&boots);
        self.last_seen.strike_stopped(self.log_time, |_| self.retired_at);
        Headcount::of(&reports, &self.last_seen, self.log_time)
    }

    /// For how many whole seconds of the next `span` the clock is paused.
    fn paused_in(&mut self, span: Duration) -> u64 {
        let mut paused = Duration::ZERO;
        for _ in 0..span.as_millis() / SWEEP.as_millis() {
            self.heard.iter().for_each(|connection| connection.handle_bytes());
            for (tracker, report) in &mut self.replicas {
                *report = tracker
                    .sweep(
                        self.now,
                        self.log_time,
                        |party| party.0[0] > 0,
                        |_, process| self.stopped == Some(process),
                    )
                    .0;
            }
            let headcount = self.headcount();
            match self.budget.pauses(self.now, headcount) {
                true => paused += SWEEP,
                false => self.log_time = self.log_time.after(SWEEP.as_millis() as u64),
            }
            self.now += SWEEP;
        }
        paused.as_secs()
    }
}

#[test]
fn parties_have_as_long_to_return_if_the_lead_changes_just_before_an_outage_ends() {
    let mut market = Market::of(1..=3);
    market.cut(3);
    market.paused_in(MINUTE);
    market.elect();
    market.paused_in(SECOND / 2);
    (1..=2).for_each(|party| market.connect(party, 1));
    assert_eq!(market.paused_in(MINUTE), GRACE_S - 1, "the new leader gives them less time");
}

#[test]
fn the_clock_waits_for_parties_that_are_all_cut_off_and_gives_them_time_to_return() {
    let mut market = Market::of(1..=3);
    market.cut(3);
    assert_eq!(market.paused_in(2 * MINUTE), 119);
    market.silent.clear();
    assert_eq!(market.paused_in(2 * MINUTE), 120);
    (1..=2).for_each(|party| market.connect(party, 1));
    assert_eq!(market.paused_in(MINUTE), GRACE_S - 1);
}

#[test]
fn a_cheater_that_alone_gets_in_does_not_start_the_clock_however_many_connections_it_has() {
    let mut market = Market::of([0, 1, 1, 1, 2, 3]);
    market.cut(2);
    assert_eq!(market.paused_in(MINUTE), 59);
}

#[test]
fn one_silent_party_pauses_the_clock_only_while_nobody_else_is_heard() {
    let mut market = Market::of([0, 1]);
    market.cut(1);
    assert_eq!(market.paused_in(MINUTE), 0);

    // The guest is cut off too, and that shows a little later.
    let mut market = Market::of([1]);
    market.connect_without_ticket(1);
    market.paused_in(2 * SECOND);
    market.heard.reverse();
    market.cut(1);
    assert_eq!(market.paused_in(SECOND), 0);
    market.cut(1);
    assert!(market.paused_in(MINUTE) >= 59);

    market.connect_without_ticket(0);
    assert!(market.paused_in(MINUTE) <= GRACE_S);
}

#[test]
fn no_number_of_guests_outweighs_two_parties_that_are_cut_off() {
    let mut market = Market::of([1, 2]);
    market.cut(2);
    for _ in 0..100 {
        market.connect(0, 0);
        market.connect_without_ticket(1);
    }
    assert_eq!(market.heard.len(), 100 + ANONYMOUS_CONNECTIONS);
    assert_eq!(market.paused_in(5 * MINUTE), 299);
}

#[test]
fn a_crowd_that_falls_silent_and_then_hangs_up_is_waited_for_only_while_nobody_is_heard() {
    for other in [0, 1] {
        let mut market = Market::of([other, 2, 3, 4]);
        market.cut(3);
        assert!(market.paused_in(10 * SECOND) >= 9);
        market.silent.drain(..).for_each(|connection| connection.handle_bytes());
        assert!(market.paused_in(MINUTE) <= GRACE_S);
    }

    let mut market = Market::of(1..=3);
    market.cut(3);
    market.paused_in(10 * SECOND);
    market.silent.drain(..).for_each(|connection| connection.handle_bytes());
    assert_eq!(market.paused_in(MINUTE), 60);
}

/// A limit of any design: the judge sees just the same when the two who fall silent are the cheaters.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the clock ran")]
async fn the_clock_waits_for_honest_parties_that_are_cut_off_while_as_many_cheaters_get_in() {
    let mut market = Market::of(1..=4);
    market.cut(2);
    assert!(market.paused_in(MINUTE) >= 59, "the clock ran");
}

/// What the judge sends is lost, so they give up on their connections, and that gets through.
#[test]
fn the_clock_waits_for_parties_that_cannot_hear_the_judge_while_one_cheater_can() {
    let mut market = Market::padded(1..=4);
    market.cut(3);
    assert!(market.paused_in(10 * SECOND) >= 9);
    market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
    assert!(market.paused_in(MINUTE) >= 59, "the clock ran");
}

#[test]
fn the_clock_waits_for_deaf_parties_that_keep_talking_until_they_give_up() {
    let mut market = Market::padded(1..=4);
    market.cut(3);
    market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
    assert!(market.paused_in(MINUTE) >= 59);
}

#[test]
fn the_clock_does_not_wait_for_a_crowd_that_is_killed_in_whatever_state() {
    for (signs, silence) in [(&[][..], 0), (&[], 10), (&[Sign::Deaf], 10)] {
        let mut market = Market::padded(1..=4);
        market.cut(3);
        let calls = Vec::from_iter((2..=4).map(|party| market.call(party, 1)));
        market.silent.extend(calls);
        market.paused_in(silence * SECOND);
        market.hang_up(signs);
        assert!(market.paused_in(MINUTE) <= GRACE_S);
    }
}

#[test]
fn a_replica_that_was_paused_does_not_wait_for_those_who_gave_up_on_it() {
    let mut market = Market::padded(0..=3);
    market.cut(3);
    market.now += 10 * SECOND;
    market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
    assert_eq!(market.paused_in(MINUTE), 0);
}

/// Their first connections are blocked and reset. The next ones carry small packets, and no echo.
#[test]
fn the_clock_waits_for_parties_that_keep_calling_and_never_echo_while_a_cheater_does() {
    let mut market = Market::padded(1..=3);
    market.cut(2);
    assert!(market.paused_in(5 * SECOND) >= 4);
    for _ in 0..10 {
        market.hang_up(&[]);
        let calls = [2, 3].map(|party| market.call(party, 1));
        market.heard.extend(calls);
        assert_eq!(market.paused_in(5 * SECOND), 5);
        market.cut(2);
    }
}

#[test]
fn the_clock_waits_if_a_proxy_closes_every_connection_but_not_after_goodbyes_or_one_crash() {
    for (parties, signs, paused) in [(3, &[][..], 60), (3, &[Sign::Goodbye], 0), (1, &[], 0)] {
        let mut market = Market::padded(0..=parties);
        market.cut(market.heard.len());
        market.hang_up(signs);
        assert_eq!(market.paused_in(MINUTE), paused);
        market.connect_without_ticket(1);
        assert!(market.paused_in(MINUTE) <= GRACE_S);
    }
}

#[test]
fn an_outage_is_remembered_through_a_restart_of_every_replica() {
    let mut market = Market::padded(1..=4);
    market.cut(3);
    market.paused_in(10 * SECOND);
    market.restart();
    market.connect(1, 0);
    assert_eq!(market.paused_in(MINUTE), 60);
    market.connect(2, 0);
    assert!(market.paused_in(MINUTE) <= GRACE_S);
}

#[test]
fn replicas_that_start_again_behind_a_firewall_wait_unless_everybody_had_left() {
    let mut market = Market::padded(1..=3);
    market.restart();
    assert_eq!(market.paused_in(MINUTE), 60);

    let mut market = Market::padded(1..=3);
    market.cut(3);
    market.hang_up(&[Sign::Goodbye]);
    market.paused_in(SECOND);
    market.restart();
    assert_eq!(market.paused_in(MINUTE), 0);
}

#[test]
fn parties_that_are_lost_with_their_replica_are_waited_for_as_long_as_the_budget_lasts() {
    for (other, budget) in [(0, 600), (4, 120)] {
        let mut market = Market::padded(1..=3);
        market.connect(other, 1);
        market.boots[0] = None;
        assert_eq!(market.paused_in(budget * SECOND), u64::from(budget));
        market.paused_in(MINUTE);
        assert_eq!(market.paused_in(MINUTE), 0);
    }
}

#[test]
fn stranded_parties_add_up_with_those_who_fall_silent_at_other_replicas() {
    let mut market = Market::of([1, 2]);
    (3..=7).for_each(|party| market.connect(party, 1));
    market.paused_in(2 * SECOND);
    market.cut(2);
    market.boots[0] = None;
    assert!(market.paused_in(MINUTE) >= 58);
}

#[test]
fn losing_the_replica_that_heard_the_only_guest_begins_a_pause() {
    let mut market = Market::of([0]);
    market.connect(1, 1);
    market.paused_in(2 * SECOND);
    market.cut(1);
    assert_eq!(market.paused_in(2 * SECOND), 0);
    market.boots[0] = None;
    assert_eq!(market.paused_in(MINUTE), 60);
}

#[test]
fn stranded_parties_are_remembered_through_a_restart_of_their_replica_or_of_all() {
    let mut market = Market::padded(1..=3);
    market.connect(4, 1);
    market.restart_replica(0);
    assert_eq!(market.paused_in(MINUTE), 60);
    market.restart();
    market.connect(4, 1);
    assert_eq!(market.paused_in(MINUTE), 60);
}

#[test]
fn the_clock_waits_for_parties_that_fell_silent_before_their_replica_was_lost() {
    let mut market = Market::padded(1..=3);
    market.cut(3);
    market.paused_in(10 * SECOND);
    market.boots[0] = None;
    assert_eq!(market.paused_in(MINUTE), 60);
}

#[test]
fn parties_that_fail_over_cost_only_the_time_that_they_take_and_may_then_leave() {
    for (delay, paused) in [(0, 0), (1, 1)] {
        let mut market = Market::padded(1..=3);
        market.boots[0] = None;
        market.paused_in(delay * SECOND);
        (1..=3).for_each(|party| market.connect(party, 1));
        market.paused_in(SWEEP);
        market.heard.clear();
        assert!(market.paused_in(MINUTE) <= paused);
    }
}

#[test]
fn a_replica_that_comes_back_says_who_has_left_meanwhile() {
    let mut market = Market::padded(1..=3);
    let boot = market.boots[0].take();
    market.cut(3);
    market.hang_up(&[Sign::Goodbye]);
    assert_eq!(market.paused_in(10 * SECOND), 10);
    market.boots[0] = boot;
    assert!(market.paused_in(MINUTE) <= GRACE_S);
}

/// Each party's `silent` processes fall silent at a replica that is then lost, and its process 1 stops by way of
/// another. Gives the seconds for which the clock is paused once the first replica is back.
fn paused_after_a_goodbye_elsewhere(silent: &[u64]) -> u64 {
    let mut market = Market::of([]);
    for &process in silent {
        market.echo_at(0, 1..=3);
        market.introduce(3, process);
    }
    market.paused_in(2 * SECOND);
    market.cut(market.heard.len());
    market.paused_in(10 * SECOND);
    market.boots[0] = None;
    market.echo_at(1, 1..=3);
    market.paused_in(SECOND);
    market.stopped = Some(1);
    market.heard.drain(..).for_each(|connection| connection.handle_sign(Sign::Goodbye));
    market.paused_in(SWEEP);
    market.restart_replica(0);
    market.paused_in(MINUTE)
}

#[test]
fn a_market_settles_though_its_parties_fell_silent_at_one_replica_and_left_by_another() {
    assert!(paused_after_a_goodbye_elsewhere(&[1]) <= GRACE_S, "the clock was paused");
}

#[test]
fn the_clock_waits_for_a_process_that_is_cut_off_though_another_with_its_key_has_stopped() {
    for silent in [&[2][..], &[0], &[1, 2], &[2, 1], &[0, 1]] {
        assert!(paused_after_a_goodbye_elsewhere(silent) >= 59, "the clock ran for {silent:?}");
    }
}

#[test]
fn a_replica_that_was_killed_does_not_wait_for_its_parties_once_they_have_stopped() {
    let mut market = Market::padded(1..=3);
    market.introduce(3, 1);
    market.restart();
    market.stopped = Some(1);
    assert_eq!(market.paused_in(MINUTE), 0);
}

/// Their first connections come back unknown to the leader, outlast the visit, and are cut again.
#[test]
fn the_clock_waits_for_parties_that_are_cut_off_again_after_a_goodbye_elsewhere() {
    let mut market = Market::padded(1..=3);
    market.introduce(3, 1);
    market.cut(3);
    market.paused_in(10 * SECOND);
    market.boots[0] = None;
    market.heard.append(&mut market.silent);
    market.echo_at(1, 1..=3);
    market.paused_in(SECOND);
    market.heard.drain(3..).for_each(|connection| connection.handle_sign(Sign::Goodbye));
    market.paused_in(SWEEP);
    market.cut(3);
    market.paused_in(SECOND);
    market.restart_replica(0);
    assert!(market.paused_in(MINUTE) >= 59, "the clock ran");
}

/// The link is up for less time than a connection takes to settle.
#[test]
fn an_outage_goes_on_after_its_link_has_come_back_for_a_moment() {
    for (is_lost, gives_up) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut market = Market::padded(1..=3);
        market.cut(3);
        market.boots[0].take_if(|_| is_lost);
        assert!(market.paused_in(10 * SECOND) >= 9);
        market.silent.clear();
        market.echo_at(usize::from(is_lost), 1..=3);
        market.paused_in(2 * SWEEP);
        market.cut(3);
        if gives_up {
            market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
        }
        assert!(market.paused_in(MINUTE) >= 59, "the clock ran");
    }
}

/// The first replica sees the old connections closed, and the second hears the new ones.
#[test]
fn the_clock_waits_in_a_second_outage_that_follows_soon_after_the_first() {
    let mut market = Market::padded(0..=3);
    market.cut(3);
    assert!(market.paused_in(10 * SECOND) >= 9);
    market.hang_up(&[]);
    market.echo_at(1, 1..=3);
    market.paused_in(3 * SECOND);
    market.cut(3);
    assert!(market.paused_in(MINUTE) >= 59, "the clock ran");
    market.hang_up(&[]);
    assert!(market.paused_in(MINUTE) <= GRACE_S);
}

#[test]
fn the_clock_runs_if_parties_leave_or_move_or_only_guests_or_a_minority_fall_silent() {
    let mut market = Market::of(1..=3);
    market.heard.clear();
    assert_eq!(market.paused_in(MINUTE), 0);

    let mut market = Market::of(1..=3);
    market.cut(3);
    (1..=3).for_each(|party| market.connect(party, 1));
    assert_eq!(market.paused_in(MINUTE), 0);

    let mut market = Market::of([0, 0]);
    market.cut(2);
    assert_eq!(market.paused_in(MINUTE), 0);

    let mut market = Market::of(1..=8);
    for _ in 1..8 {
        market.cut(1);
        assert_eq!(market.paused_in(10 * SECOND), 0);
    }
}

#[test]
fn a_market_that_is_left_just_after_one_connection_has_fallen_silent_settles() {
    let mut market = Market::of([1, 2]);
    market.cut(1);
    market.connect(2, 1);
    market.paused_in(2 * SECOND);
    market.heard.clear();
    assert_eq!(market.paused_in(MINUTE), 0);
}

#[test]
fn a_market_whose_last_party_has_vanished_settles_in_the_end() {
    let mut market = Market::of([1]);
    market.cut(1);
    assert_eq!(market.paused_in(20 * MINUTE), 600);
}

#[test]
fn a_crowd_that_keeps_falling_silent_costs_one_allowance_and_then_a_tenth_of_the_time() {
    let (mut market, mut paused) = (Market::of([1]), 0);
    for _ in 0..100 {
        (2..10).for_each(|party| market.connect(party, 0));
        paused += market.paused_in(2 * SECOND);
        market.cut(8);
        paused += market.paused_in(10 * SECOND);
    }
    assert!(paused <= 120 + 1200 / 10, "{paused} s");
    assert!(market.log_time > LogTime(950_000), "{:?}", market.log_time);
}

#[test]
fn an_outage_has_one_budget_under_any_number_of_leaders() {
    let mut market = Market::of(1..=3);
    market.cut(2);
    let reign = |_| {
        market.elect();
        market.paused_in(25 * SECOND)
    };
    let paused: u64 = (0..10).map(reign).sum();
    assert!((118..=121).contains(&paused), "{paused} s");
}

#[test]
fn a_stall_of_the_judge_spends_none_of_the_budget() {
    let mut market = Market::of(1..=3);
    market.cut(2);
    market.paused_in(10 * SECOND);
    market.now += 60 * MINUTE;
    assert_eq!(market.paused_in(MINUTE), 60, "the clock ran");
}

#[test]
fn a_lost_quorum_spends_no_more_of_the_budget_than_a_grace() {
    let mut market = Market::of(1..=3);
    market.cut(2);
    market.paused_in(10 * SECOND);
    // A replica that has lost its quorum no longer leads, and so counts nobody.
    for _ in 0..(10 * MINUTE).as_millis() / SWEEP.as_millis() {
        market.budget.pauses(market.now, Headcount::default());
        market.now += SWEEP;
    }
    assert_eq!(market.paused_in(105 * SECOND), 105, "the clock ran");
}

#[test]
fn stranded_parties_are_not_waited_for_once_they_have_said_that_they_have_stopped() {
    for (has_just_stopped, paused) in [(true, 0), (false, 60)] {
        let mut market = Market::padded(1..=3);
        market.paused_in(MINUTE);
        market.boots[0] = None;
        market.retired_at = Some(if has_just_stopped { market.log_time } else { LogTime(0) });
        assert_eq!(market.paused_in(MINUTE), paused);
    }
}

#[test]
fn a_replica_that_was_suspended_with_its_clock_does_not_wait_for_those_who_gave_up_on_it() {
    let mut market = Market::padded(0..=3);
    market.heard.iter().for_each(|connection| connection.handle_sign(Sign::Padding));
    market.paused_in(SWEEP);
    market.cut(3);
    market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
    assert_eq!(market.paused_in(MINUTE), 0);
}

#[test]
fn the_ticks_that_are_in_flight_when_an_outage_begins_do_not_end_it_however_long_they_are() {
    for max_tick_ms in [40, 2000, 8000] {
        for is_replica_lost in [false, true] {
            let mut market = Market::under(GameParams { max_tick_ms, ..params() }, 1..=3);
            market.cut(3);
            market.boots[0].take_if(|_| is_replica_lost);
            market.paused_in(2 * SECOND);
            market.log_time = market.log_time.after(2 * max_tick_ms);
            assert_eq!(market.paused_in(MINUTE), 60, "with ticks of {max_tick_ms} ms");
        }
    }
}
