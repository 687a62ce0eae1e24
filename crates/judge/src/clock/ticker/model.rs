//! A model check of the tick rule: two replicas take turns to lead, through stalls and floods.
//!
//! A deposed leader goes on believing that it leads, and its last ticks may yet be committed. The
//! replicas are on one site, or so far apart that several ticks can be in flight, or so far that even
//! a prompt commit outlasts the wait for a second tick.

use std::time::{Duration, Instant};

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{GRACE, TRUST_MS, Ticker};

const MAX_STEP_MS: u64 = 40;
const INTERVAL: Duration = Duration::from_millis(MAX_STEP_MS / 2);
const FAR: Duration = Duration::from_millis(50);
const BETWEEN_REGIONS: Duration = Duration::from_millis(170);
const OUTAGE: Duration = Duration::from_secs(10);

const NEVER_AHEAD: &str = "log time never outruns real time";
const STALLS_ARE_CHEAP: &str = "an outage costs at most one step";
const BATCHES_GO_FIRST: &str = "at most one tick overtakes an admitted batch";
const FEW_IN_FLIGHT: &str = "at most a step and a round trip of log time are in flight";
const GRACE_IS_GIVEN: &str = "a new leader lets clients reconnect";
const NEVER_FROZEN: &str = "neither a flood nor a slow judge stops the clock";
const PACE_RETURNS: &str = "log time regains its pace once commits take only a round trip";
const DEAF_STOPS: &str = "a leader that nobody can call soon stops the clock";

/// How the model drives the ticker. All but the first are mistakes.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Shipped,
    LongSteps,
    IgnoreQueue,
    WaitForEmptyQueue,
    /// Propose a tick again when its outcome is unknown.
    Retry,
    /// Take the quorum to be further away than it is.
    Overestimate,
    /// Take a commit to show that a quorum can call the leader.
    TrustCommits,
}

struct Scope {
    rule: Rule,
    start: Instant,
    distance: Duration,
    waits: u8,
    /// Whether moves keep coming. If not, the last two commits have been slow.
    has_moves: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    now: Instant,
    waits: u8,
    outages: u32,
    log_time: Duration,
    /// The leader of term `t` is replica `t % 2`.
    term: u64,
    elected: Instant,
    replicas: [Replica; 2],
    /// When each batch at the leader was admitted, and how many ticks have been proposed since.
    queue: Vec<(Instant, u8)>,
    ticked_in_grace: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    ticker: Ticker,
    leading: Option<u64>,
    /// The step of each tick in flight, oldest first, and whether it can still be committed.
    ticks: Vec<(u64, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Wait(Duration),
    Poll(usize),
    Commit(usize),
    Fail(usize),
    Admit,
    Serve(usize),
    Elect,
}

impl World {
    fn leader(&self) -> usize {
        (self.term % 2) as usize
    }

    fn poll(&mut self, id: usize, rule: Rule) -> bool {
        let leads = id == self.leader();
        let oldest = self.queue.first().filter(|_| leads).map(|&(admitted, _)| admitted);
        let oldest = match rule {
            Rule::IgnoreQueue => None,
            Rule::WaitForEmptyQueue => oldest.map(|_| self.elected),
            _ => oldest,
        };
        let replica = &mut self.replicas[id];
        replica.ticker.handle_quorum_probe();
        replica.ticker.handle_leading(self.now, replica.leading);
        let Some(step_ms) = replica.ticker.poll(self.now, oldest) else {
            return false;
        };
        replica.ticks.push((step_ms, leads));
        if leads {
            self.queue.iter_mut().for_each(|(_, ticks)| *ticks += 1);
            self.ticked_in_grace |= self.now < self.elected + GRACE;
        }
        true
    }

    fn settle(&mut self, id: usize) {
        self.replicas[id].ticks.remove(0);
        self.replicas[id].ticker.handle_settled(self.now);
    }

    /// Whether the leader ticks again if its queue never empties and each turn takes `turn`.
    fn ticks_in_a_flood(mut self, turn: Duration, rule: Rule) -> bool {
        while !self.replicas[self.leader()].ticks.is_empty() {
            self.settle(self.leader());
        }
        (0..2 * GRACE.as_millis() / INTERVAL.as_millis()).any(|_| {
            self.now += turn;
            self.queue = vec![(self.now, 0)];
            self.poll(self.leader(), rule)
        })
    }

    /// The log time that the leader adds in the third second from now, if each tick commits after `distance`.
    fn ticked_once_recovered(&self, distance: Duration) -> Duration {
        let Replica { mut ticker, leading, .. } = self.replicas[self.leader()].clone();
        let tick = |turns| {
            let now = self.now + INTERVAL * turns;
            while ticker.in_flight.front().is_some_and(|&(at, _)| at + distance <= now) {
                ticker.handle_settled(now);
            }
            ticker.handle_quorum_probe();
            ticker.handle_leading(now, leading);
            Duration::from_millis(ticker.poll(now, None).unwrap_or(0))
        };
        let turns_a_second = 1000 / INTERVAL.as_millis() as u32;
        Vec::from_iter((0..3 * turns_a_second).map(tick))[2 * turns_a_second as usize..]
            .iter()
            .sum()
    }

    /// The log time that the leader adds from now on, if its ticks commit and nobody can call it.
    fn ticked_while_deaf_ms(&self, rule: Rule) -> u64 {
        let Replica { mut ticker, leading, ticks } = self.replicas[self.leader()].clone();
        ticks.iter().for_each(|_| ticker.handle_settled(self.now));
        let turn = Duration::from_millis(MAX_STEP_MS);
        let tick = |turns| {
            let now = self.now + GRACE + turn * turns;
            ticker.handle_leading(now, leading);
            let step_ms = ticker.poll(now, None)?;
            ticker.handle_settled(now);
            if rule == Rule::TrustCommits {
                ticker.handle_quorum_probe();
            }
            Some(step_ms)
        };
        (0..2 * (TRUST_MS / MAX_STEP_MS) as u32).filter_map(tick).sum()
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut ticker = Ticker::new(if self.rule == Rule::LongSteps { 2000 } else { MAX_STEP_MS });
        ticker.handle_distance(if self.rule == Rule::Overestimate { FAR } else { self.distance });
        if !self.has_moves {
            ticker.handle_moves(false);
            ticker.were_slow = [true; 2];
        }
        vec![World {
            now: self.start,
            waits: 0,
            outages: 0,
            log_time: Duration::ZERO,
            term: 0,
            elected: self.start,
            replicas: [Some(0), None].map(|leading| Replica {
                ticker: ticker.clone(),
                leading,
                ticks: Vec::new(),
            }),
            queue: Vec::new(),
            ticked_in_grace: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.waits < self.waits {
            steps.extend([INTERVAL, GRACE + INTERVAL, OUTAGE].map(Step::Wait));
        }
        for (id, replica) in world.replicas.iter().enumerate() {
            steps.push(Step::Poll(id));
            if let Some(&(_, live)) = replica.ticks.first() {
                steps.push(Step::Fail(id));
                steps.extend(live.then_some(Step::Commit(id)));
            }
        }
        steps.extend((world.queue.len() < 2).then_some(Step::Admit));
        steps.extend((0..world.queue.len()).map(Step::Serve));
        steps.extend((world.term < 2).then_some(Step::Elect));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Wait(span) => {
                world.now += span;
                world.waits += 1;
                world.outages += u32::from(span == OUTAGE);
            }
            Step::Poll(id) => _ = world.poll(id, self.rule),
            Step::Commit(id) => {
                world.log_time += Duration::from_millis(world.replicas[id].ticks.first()?.0);
                if self.rule != Rule::Retry {
                    world.settle(id);
                }
            }
            Step::Fail(id) => world.settle(id),
            Step::Admit => world.queue.push((world.now, 0)),
            Step::Serve(place) => _ = world.queue.remove(place),
            Step::Elect => {
                world.term += 1;
                world.elected = world.now;
                world.replicas[world.leader()].leading = Some(world.term);
                world.queue.clear();
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEVER_AHEAD, |scope, world| {
                world.log_time <= world.now - scope.start
            }),
            Property::<Self>::always(STALLS_ARE_CHEAP, |scope, world| {
                let serving = world.now - scope.start - OUTAGE * world.outages;
                world.log_time <= serving + Duration::from_millis(MAX_STEP_MS) * world.outages
            }),
            Property::<Self>::always(BATCHES_GO_FIRST, |_, world| {
                world.queue.iter().all(|&(_, ticks)| ticks <= 1)
            }),
            Property::<Self>::always(FEW_IN_FLIGHT, |scope, world| {
                world.replicas.iter().all(|replica| {
                    let later_ms = replica.ticks.iter().skip(1).map(|(step_ms, _)| step_ms).sum();
                    let second_tick = if scope.has_moves { Duration::ZERO } else { 2 * INTERVAL };
                    Duration::from_millis(later_ms) <= scope.distance.max(second_tick)
                })
            }),
            Property::<Self>::always(GRACE_IS_GIVEN, |_, world| !world.ticked_in_grace),
            Property::<Self>::always(DEAF_STOPS, |scope, world| {
                world.ticked_while_deaf_ms(scope.rule) < TRUST_MS + MAX_STEP_MS
            }),
            Property::<Self>::always(PACE_RETURNS, |scope, world| {
                // Serving the queue leaves the ticker as it is, so worlds with an empty one stand for all.
                scope.rule != Rule::Shipped
                    || !world.queue.is_empty()
                    || world.ticked_once_recovered(scope.distance) >= Duration::from_millis(950)
            }),
            Property::<Self>::always(NEVER_FROZEN, |scope, world| {
                [INTERVAL, OUTAGE].map(|turn| world.clone().ticks_in_a_flood(turn, scope.rule))
                    == [true; 2]
            }),
        ]
    }
}

fn holds(waits: u8, distance: Duration) {
    check(Scope { rule: Rule::Shipped, start: Instant::now(), distance, waits, has_moves: true });
}

fn check(scope: Scope) {
    let checker = scope.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(rule: Rule, property: &'static str) {
    let scope =
        Scope { rule, start: Instant::now(), distance: Duration::ZERO, waits: 3, has_moves: true };
    let found = HasDiscoveries::AnyOf([property].into());
    scope.checker().finish_when(found).spawn_bfs().join().assert_any_discovery(property);
}

#[test]
fn log_time_keeps_its_promises_through_stalls_floods_and_elections() {
    holds(3, Duration::ZERO);
}

#[test]
fn log_time_keeps_its_promises_with_several_ticks_in_flight_between_sites() {
    holds(3, FAR);
}

#[test]
fn log_time_keeps_its_promises_while_slow_ticks_overlap() {
    let start = Instant::now();
    check(Scope {
        rule: Rule::Shipped,
        start,
        distance: Duration::ZERO,
        waits: 3,
        has_moves: false,
    });
}

#[test]
fn log_time_keeps_its_promises_after_slow_ticks_between_regions() {
    let start = Instant::now();
    check(Scope {
        rule: Rule::Shipped,
        start,
        distance: BETWEEN_REGIONS,
        waits: 3,
        has_moves: false,
    });
}

#[test]
#[ignore = "searches millions of states"]
fn log_time_keeps_its_promises_in_longer_runs() {
    holds(5, Duration::ZERO);
    holds(5, FAR);
}

#[test]
fn with_long_steps_an_outage_is_charged_to_the_parties() {
    breaks(Rule::LongSteps, STALLS_ARE_CHEAP);
}

#[test]
fn ticks_that_ignore_the_queue_run_out_a_waiting_party() {
    breaks(Rule::IgnoreQueue, BATCHES_GO_FIRST);
}

#[test]
fn ticks_that_wait_for_an_empty_queue_let_a_flood_stop_the_clock() {
    breaks(Rule::WaitForEmptyQueue, NEVER_FROZEN);
}

#[test]
fn ticks_that_overlap_for_longer_than_a_round_trip_put_too_much_time_in_flight() {
    breaks(Rule::Overestimate, FEW_IN_FLIGHT);
}

#[test]
fn a_leader_that_trusts_its_own_commits_runs_the_clock_while_nobody_can_call_it() {
    breaks(Rule::TrustCommits, DEAF_STOPS);
}

#[test]
fn a_retried_tick_counts_time_twice() {
    breaks(Rule::Retry, NEVER_AHEAD);
}

/// The pace of log time in percent, between sites that are 155 ms apart, if each commit takes so long.
fn pace_between_sites(commit_ms: u64) -> u64 {
    let mut ticker = Ticker::new(MAX_STEP_MS);
    ticker.handle_distance(Duration::from_millis(155));
    ticked_ms(ticker, |ms| ms + commit_ms) / 1000
}

/// The log time that is proposed in 100 s, given when a tick of each millisecond commits.
fn ticked_ms(mut ticker: Ticker, commits_at: impl Fn(u64) -> u64) -> u64 {
    let start = Instant::now();
    ticker.handle_leading(start, Some(1));
    let mut commits_at_ms = std::collections::VecDeque::new();
    let mut log_ms = 0;
    for ms in 0..100_000 {
        let now = start + GRACE + Duration::from_millis(ms);
        if commits_at_ms.pop_front_if(|at| *at <= ms).is_some() {
            ticker.handle_settled(now);
        }
        ticker.handle_quorum_probe();
        if let Some(step_ms) = ticker.poll(now, None) {
            log_ms += step_ms;
            commits_at_ms.push_back(commits_at(ms));
        }
    }
    log_ms
}

fn with_no_moves() -> Ticker {
    let mut ticker = Ticker::new(MAX_STEP_MS);
    ticker.handle_moves(false);
    ticker
}

#[test]
fn slow_commits_that_no_move_waits_for_leave_a_quarter_of_the_pace() {
    for commit_ms in [160, 161, 250, 320] {
        assert_eq!((ticked_ms(with_no_moves(), |ms| ms + commit_ms) + 500) / 1000, 25);
    }
}

/// A slow spell leads to second ticks. They must neither cost pace afterwards, nor be withheld from a slow judge.
#[test]
fn at_any_distance_a_slow_spell_leaves_no_trace_and_commits_of_320_ms_leave_a_quarter() {
    for distance_ms in (0..=200).step_by(25) {
        for commit_ms in (distance_ms + 2..=320).step_by(10) {
            let [steady_ms, after_spell_ms] = [commit_ms, 500].map(|spell_ms| {
                let mut ticker = with_no_moves();
                ticker.handle_distance(Duration::from_millis(distance_ms));
                ticked_ms(ticker, |ms| ms + if ms < 1500 { spell_ms } else { commit_ms })
            });
            let case = format!("{distance_ms} ms apart, with commits of {commit_ms}");
            assert!(steady_ms >= 24_500, "{steady_ms} ms at {case}");
            assert!(after_spell_ms + 3000 >= steady_ms, "{after_spell_ms} ms at {case}");
        }
    }
}

#[test]
fn a_stall_among_slow_commits_costs_no_more_than_two_steps() {
    for commit_ms in [250, 950, 5000] {
        let stalled_ms = std::cell::Cell::new(0);
        ticked_ms(with_no_moves(), |ms| match ms + commit_ms {
            at @ ..50_000 => at,
            _ => {
                stalled_ms.update(|it| it + MAX_STEP_MS);
                u64::MAX
            }
        });
        assert!(
            stalled_ms.get() <= 2 * MAX_STEP_MS,
            "{stalled_ms:?} with commits of {commit_ms} ms"
        );
    }
}

#[test]
fn commits_that_are_a_little_slower_than_pings_slow_the_clock_only_a_little() {
    let paces = [160, 217, 400].map(pace_between_sites);
    println!("{paces:?}");
    assert!(paces[0] >= 99 && paces[1] >= 70 && paces[2] <= 10, "{paces:?}");
}
