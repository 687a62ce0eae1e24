//! A model check of the deadline rule, on the real [`Clock`].
//!
//! A party has declared one floor for each of its threads, and has no more. It caches nothing. An
//! opponent chooses when moves come to be owed and how large they are, when idle threads take up other
//! work, when the party crashes, and when it is cut off. There is no response window to hide an error.
//!
//! The time for later crashes would hide an error too. So most searches take it away, and have one crash.
//!
//! A server's moves may be on two answers, each with its own [`AnswerAllowance`].

use stateright::{Checker, Model, Property};

use tollgate_protocol::Side;

use super::*;

/// The model's unit of time. A stretch of other work and a delivery take one each.
const STEP_MS: u64 = 1000;
const ALLOWANCE_STEPS: u64 = 2;

/// What the opponent may demand.
#[derive(Clone, Copy, Debug)]
struct Siege {
    sizes: &'static [u64],
    moves: u8,
    /// No move is demanded after this step.
    last_demand: u64,
    answers: usize,
}

const UNEVEN: Siege = Siege { sizes: &[1, 3], moves: 4, last_demand: 4, answers: 1 };
const FEW: Siege = Siege { moves: 3, ..UNEVEN };
/// Long enough for a move to follow one that was late.
const LONG: Siege = Siege { sizes: &[1], moves: 7, last_demand: 7, answers: 1 };
const TWO_ANSWERS: Siege = Siege { sizes: &[1], moves: 4, last_demand: 6, answers: 2 };

const NEVER_LATE: &str = "no move is late";

/// All but the first are mistakes, of the judge's or of the party's.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Shipped,
    NoStretch,
    NoTimeForACrash,
    LargestDivided,
    DeliveryDivided,
    /// The party works on one move at a time, as if all were on one answer with one trace.
    OneThread,
    NewestFirst,
    /// What an answer has spent of its allowance is taken at once from the deadlines of its schedule.
    NoLag,
    /// The party crashes so many times, and its deadlines are whole.
    Crashes(u8),
    /// It crashes so many times, and the work that all but the first lose counts as time cut off.
    LostWorkCounts(u8),
}

impl Rule {
    fn crashes(self) -> u8 {
        if let Self::Crashes(crashes) | Self::LostWorkCounts(crashes) = self { crashes } else { 1 }
    }
}

struct Scope {
    siege: Siege,
    side: Side,
    rule: Rule,
    threads: u64,
    delivery_steps: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    now: LogTime,
    clock: Clock,
    answers: [AnswerAllowance; 2],
    /// In the order in which they were counted.
    owed: Vec<Move>,
    moves_left: u8,
    cutoff_steps_left: u64,
    crashes_left: u8,
    /// Threads that other work keeps for the coming step.
    distracted: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Move {
    answer: usize,
    debt: Debt,
    steps: u64,
    steps_done: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Demand { answer: usize, steps: u64 },
    Distract,
    Crash,
    CutOff,
    Step,
}

fn work(steps: u64) -> Work {
    Work(steps * STEP_MS * 1000)
}

fn settings() -> GameParams {
    GameParams {
        response_window_ms: 0,
        allowance_ms: ALLOWANCE_STEPS * STEP_MS,
        ..GameParams::default()
    }
}

impl Move {
    fn is_computed(&self) -> bool {
        self.steps_done == self.steps
    }

    fn is_in_hand(&self) -> bool {
        self.steps_done > 0 && !self.is_computed()
    }
}

impl Scope {
    fn demand(&self, world: &mut World, answer: usize, steps: u64) {
        let mut effort = Effort { computing: work(steps), delivery: work(self.delivery_steps) };
        if self.rule == Rule::DeliveryDivided {
            effort.delivery = world.clock.speed.time_for(effort.delivery);
        }
        let stretch = work((self.rule != Rule::NoStretch).into());
        let World { now, ref mut clock, .. } = *world;
        let slack = &mut world.answers[answer];
        if self.rule == Rule::NoLag {
            slack.lag = Lag::default();
        }
        let mut debt = match self.side {
            Side::Server => clock.owe_defence(&settings(), now, effort, stretch, *slack),
            Side::Challenger => clock.owe(&settings(), now, effort, stretch, clock.allowance),
        };
        let largest_ms = world.clock.backlog.largest.ms();
        if !matches!(self.rule, Rule::Crashes(_)) {
            debt.deadline.0 -= u64::from(CRASHES - 1) * largest_ms;
        }
        if self.rule == Rule::NoTimeForACrash {
            debt.deadline.0 -= largest_ms;
        } else if self.rule == Rule::LargestDivided {
            debt.deadline.0 -= largest_ms - largest_ms / self.threads;
        }
        world.owed.push(Move { answer, debt, steps, steps_done: 0 });
        world.moves_left -= 1;
    }

    fn step(&self, world: &mut World) {
        world.now = world.now.after(STEP_MS);
        let on_the_wire = world.owed.iter().position(Move::is_computed);
        let threads = if self.rule == Rule::OneThread { 1 } else { self.threads };
        let threads = threads.saturating_sub(std::mem::take(&mut world.distracted));
        let mut queue = Vec::from_iter(world.owed.iter_mut().filter(|it| !it.is_computed()));
        if self.rule == Rule::NewestFirst {
            queue.reverse();
        }
        queue.sort_by_key(|it| !it.is_in_hand());
        queue.into_iter().take(threads as usize).for_each(|it| it.steps_done += 1);

        for place in (0..world.owed.len()).rev() {
            let Move { answer, debt, .. } = world.owed[place];
            let is_instant = self.delivery_steps == 0 && world.owed[place].is_computed();
            if (is_instant || on_the_wire == Some(place)) && world.now <= debt.deadline {
                world.clock.discharge(&settings(), world.now, debt);
                let slack = &mut world.answers[answer];
                world.clock.spend_on_answer(&settings(), world.now, debt.deadline, slack);
                world.owed.remove(place);
            }
        }
    }
}

impl Model for Scope {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            now: LogTime(0),
            clock: Clock { speed: Speed::new(self.threads), ..Clock::default() },
            answers: Default::default(),
            owed: vec![],
            moves_left: self.siege.moves,
            cutoff_steps_left: ALLOWANCE_STEPS,
            crashes_left: self.rule.crashes(),
            distracted: 0,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let can_demand = world.moves_left > 0 && world.now.0 <= self.siege.last_demand * STEP_MS;
        if can_demand {
            for answer in 0..self.siege.answers {
                actions
                    .extend(self.siege.sizes.iter().map(|&steps| Action::Demand { answer, steps }));
            }
            let busy = world.owed.iter().filter(|it| !it.is_computed()).count() as u64;
            actions.extend((busy + world.distracted < self.threads).then_some(Action::Distract));
        }
        if !world.owed.is_empty() {
            actions.extend((world.crashes_left > 0).then_some(Action::Crash));
            actions.extend((world.cutoff_steps_left > 0).then_some(Action::CutOff));
        }
        let is_on_time = world.owed.iter().all(|it| world.now <= it.debt.deadline);
        actions
            .extend((is_on_time && (can_demand || !world.owed.is_empty())).then_some(Action::Step));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Demand { answer, steps } => self.demand(&mut world, answer, steps),
            Action::Distract => world.distracted += 1,
            Action::Crash => {
                if matches!(self.rule, Rule::LostWorkCounts(all) if world.crashes_left < all) {
                    let lost = world.owed.iter().map(|it| it.steps_done).sum();
                    world.cutoff_steps_left = world.cutoff_steps_left.checked_sub(lost)?;
                }
                world.crashes_left -= 1;
                world.distracted = 0;
                // A move that waits for the wire is lost as well.
                world.owed.iter_mut().for_each(|it| it.steps_done = 0);
            }
            Action::CutOff => {
                world.cutoff_steps_left -= 1;
                world.now = world.now.after(STEP_MS);
            }
            Action::Step => self.step(&mut world),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(NEVER_LATE, |_, world: &World| {
            world.owed.iter().all(|it| world.now <= it.debt.deadline)
        })]
    }
}

/// The shortest way to a late move, if there is one.
fn forfeit(
    siege: Siege,
    side: Side,
    rule: Rule,
    threads: u64,
    delivery_steps: u64,
) -> Option<Vec<Action>> {
    let checker = Scope { siege, side, rule, threads, delivery_steps }.checker().spawn_bfs().join();
    println!("{side:?}, {rule:?}, {threads} threads: {} states", checker.unique_state_count());
    checker.discovery(NEVER_LATE).map(|path| path.into_actions())
}

#[test]
fn a_party_at_exactly_its_declared_speed_is_never_late() {
    for threads in 1..=3 {
        for delivery_steps in 0..=1 {
            let of_servers = [UNEVEN, LONG, TWO_ANSWERS].map(|siege| (siege, Side::Server));
            for (siege, side) in [(UNEVEN, Side::Challenger)].into_iter().chain(of_servers) {
                let path = forfeit(siege, side, Rule::Shipped, threads, delivery_steps);
                assert_eq!(path, None, "{side:?} with {threads} threads");
            }
        }
    }
}

#[test]
fn every_term_of_the_rule_is_needed_and_so_are_all_threads_and_the_order() {
    let mistakes = [
        (Rule::NoStretch, 1, 1),
        (Rule::NoTimeForACrash, 2, 0),
        (Rule::LargestDivided, 2, 0),
        (Rule::DeliveryDivided, 3, 1),
        (Rule::OneThread, 2, 0),
        (Rule::NewestFirst, 2, 0),
    ];
    let missed = mistakes.into_iter().filter(|&(rule, threads, steps)| {
        forfeit(UNEVEN, Side::Challenger, rule, threads, steps).is_none()
    });
    assert_eq!(Vec::from_iter(missed), []);
}

#[test]
fn a_schedule_that_forgets_how_far_a_cut_off_has_left_its_server_behind_makes_it_late() {
    assert!(forfeit(LONG, Side::Server, Rule::NoLag, 1, 1).is_some());
}

#[test]
fn a_party_is_never_late_while_its_time_away_and_the_work_of_its_later_crashes_fit_the_allowance() {
    for (side, threads) in [(Side::Challenger, 1), (Side::Challenger, 2), (Side::Server, 1)] {
        assert_eq!(forfeit(UNEVEN, side, Rule::LostWorkCounts(3), threads, 0), None);
    }
}

#[test]
fn a_party_that_crashes_three_times_within_its_allowance_is_never_late() {
    for (side, threads) in [(Side::Challenger, 1), (Side::Challenger, 2), (Side::Server, 2)] {
        assert_eq!(
            forfeit(FEW, side, Rule::Crashes(3), threads, 0),
            None,
            "{side:?} with {threads}"
        );
    }
}

/// The judge cannot count crashes, and a cheater could claim any number.
#[test]
#[should_panic(expected = "the work that every crash loses is not allowed for")]
fn a_party_that_crashes_again_and_again_within_its_allowance_is_never_late() {
    let path = forfeit(Siege { moves: 1, ..UNEVEN }, Side::Challenger, Rule::Crashes(6), 1, 0);
    assert!(path.is_none(), "the work that every crash loses is not allowed for");
}
