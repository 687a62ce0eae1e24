//! What one search covers: the run, the parties and the clocks.

use tollgate_protocol::{Arities, Bisection, Fingerprint, Lengths, Side, Span};
use tollgate_vm::{Graph, Stage, StepBound};

/// The true state at any cut. A dissection states this or [`FALSE`] at each.
pub const TRUE: Fingerprint = Fingerprint([0; 16]);
pub const FALSE: Fingerprint = Fingerprint([1; 16]);

/// The number of the server among the parties.
pub const SERVER: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It makes true moves, and is away for no longer than its allowance.
    Honest,
    /// It makes true moves, but comes and goes, and may miss any deadline.
    Lapsing,
    /// It does anything, and may be the accomplice of any other.
    Hostile,
}

/// Log time passes in ticks, and a move takes none to compute. That a party with its declared speed
/// keeps up with any number of moves is checked on the real clock, in the rules' `clock::model`.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub window: i8,
    /// The server's and each challenger's. A volunteer has half.
    pub allowance: i8,
    /// Whether the server has a whole allowance again in each contest.
    pub restores_allowance: bool,
    /// The most ticks for which the server's timeout waits for the seats.
    pub hold: i8,
}

#[derive(Clone, Debug)]
pub struct Scene {
    pub graph: Graph,
    pub arities: Arities,
    pub is_lie: bool,
    /// The server first. The other defenders are volunteers.
    pub parties: Vec<(Side, Role)>,
    /// How many games each challenger may start.
    pub games: u8,
    /// Without clocks, any party that is not honest may time out at any moment.
    pub clocks: Option<Clocks>,
    /// Parties may act while so many tasks are waiting, and those are then performed in every order.
    /// With none, tasks are done at once.
    pub racing_tasks: usize,
    /// Whether hostile parties also try the moves that are not theirs to make.
    pub has_fouls: bool,
    /// See [`Host::most_pairs`](tollgate_game_tree::Host::most_pairs).
    pub most_pairs: u32,
}

impl Scene {
    /// A run of two nodes of two steps, which takes two rounds: the defender picks the step.
    pub fn new(is_lie: bool, server: Role, volunteers: &[Role], challengers: &[Role]) -> Self {
        let volunteers = volunteers.iter().map(|&role| (Side::Server, role));
        let challengers = challengers.iter().map(|&role| (Side::Challenger, role));
        let parties = [(Side::Server, server)].into_iter().chain(challengers).chain(volunteers);
        Self {
            graph: graph(2, 2),
            arities: Arities([2; 3]),
            is_lie,
            parties: parties.collect(),
            games: 1,
            clocks: None,
            racing_tasks: 0,
            has_fouls: false,
            most_pairs: 1000,
        }
    }

    pub fn with_run(self, nodes: u32, steps: u32, arity: u8) -> Self {
        Self { graph: graph(nodes, steps), arities: Arities([arity; 3]), ..self }
    }

    /// A game that is fitted to its answer has one stage wider than the others.
    pub fn with_wider_steps(self, arity: u8) -> Self {
        let Arities([positions, nodes, _]) = self.arities;
        Self { arities: Arities([positions, nodes, arity]), ..self }
    }

    pub fn with_games(self, games: u8) -> Self {
        Self { games, ..self }
    }

    pub fn with_clocks(self, window: i8, allowance: i8) -> Self {
        Self {
            clocks: Some(Clocks { window, allowance, restores_allowance: true, hold: 0 }),
            ..self
        }
    }

    pub fn with_hold(self, hold: i8) -> Self {
        Self { clocks: self.clocks.map(|clocks| Clocks { hold, ..clocks }), ..self }
    }

    pub fn with_races(self, racing_tasks: usize) -> Self {
        Self { racing_tasks, ..self }
    }

    pub fn with_most_pairs(self, most_pairs: u32) -> Self {
        Self { most_pairs, ..self }
    }

    pub fn with_fouls(self) -> Self {
        Self { has_fouls: true, ..self }
    }

    pub fn bisection(&self) -> Bisection<'_> {
        Bisection::new(&self.graph, 2).with_arities(self.arities)
    }

    pub fn whole(&self) -> Span {
        let end = if self.is_lie { FALSE } else { TRUE };
        Span { interval: self.bisection().whole(LENGTHS), start: TRUE, end }
    }

    /// The most moves between one challenger and one defender.
    pub fn move_bound(&self) -> u8 {
        self.bisection().move_bound(LENGTHS)
    }

    /// The most of those that are the defender's, and so the fees that a reserve holds.
    pub fn reserve(&self) -> u8 {
        self.bisection().defender_move_bound(LENGTHS)
    }

    pub fn role(&self, party: u32) -> Role {
        self.parties[party as usize].1
    }

    pub fn side(&self, party: u32) -> Side {
        self.parties[party as usize].0
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> + use<> {
        0..self.parties.len() as u32
    }

    pub fn honest_volunteers(&self) -> impl Iterator<Item = u32> {
        let is_honest = |&party: &u32| self.parties[party as usize] == (Side::Server, Role::Honest);
        self.numbers().skip(1).filter(is_honest)
    }

    /// Whether the answer is promised to stand.
    pub fn is_defended(&self) -> bool {
        !self.is_lie
            && match self.role(SERVER) {
                Role::Honest => true,
                Role::Lapsing => self.honest_volunteers().next().is_some(),
                Role::Hostile => false,
            }
    }

    /// The allowance that `party` starts with, which is also how long an honest one may be away.
    pub fn allowance(&self, party: u32) -> i8 {
        let whole = self.clocks.map_or(0, |clocks| clocks.allowance);
        if party != SERVER && self.side(party) == Side::Server { whole / 2 } else { whole }
    }

    /// The longest that a challenger's game lasts, whatever the number of parties. It can be three
    /// games long: the lead's, its own against the server, and its own against all the volunteers at
    /// once. The server, the challenger and the volunteers each add an allowance. The lead, the server
    /// and the last loser each add the tick in which they are found to be late.
    pub fn delay_bound(&self) -> i8 {
        let Some(Clocks { window, allowance, hold, .. }) = self.clocks else { return 0 };
        3 * self.move_bound() as i8 * window + 2 * allowance + allowance / 2 + hold + 3
    }
}

/// One position.
const LENGTHS: Lengths = Lengths::plain(1, 1);

fn graph(nodes: u32, steps: u32) -> Graph {
    let bound = StepBound { base: steps, per_position: 0 };
    Graph { stages: vec![Stage { repeat: nodes, nodes: vec![bound] }] }
}
