//! Searches of a scene: exhaustive, or by random walks.

use std::sync::atomic::{AtomicI8, AtomicU8, Ordering};

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use stateright::{Checker, Model, Property};
use tollgate_game_tree::{Ending, Standing};
use tollgate_protocol::{By, Side};

use crate::actions::Action;
use crate::promises::Promise;
use crate::scene::{SERVER, Scene};
use crate::world::World;

const KEPT: &str = "every promise is kept";

/// Something that a search must come across, to show that it has not been cut short.
#[derive(Clone, Copy, Debug)]
pub enum Sight {
    FallByStep,
    FallByTimeout,
    VolunteerWins,
    VolunteerLosesByStep,
    ChallengerLosesByStep,
    SecondContest,
    BackerIsPaused,
}

impl Sight {
    const ALL: [Self; 7] = [
        Self::FallByStep,
        Self::FallByTimeout,
        Self::VolunteerWins,
        Self::VolunteerLosesByStep,
        Self::ChallengerLosesByStep,
        Self::SecondContest,
        Self::BackerIsPaused,
    ];

    fn is_in(self, world: &World) -> bool {
        let has_ended = |is_server: bool, side, ending| {
            world.rows.players.iter().any(|it| {
                (it.id.party == SERVER, it.id.side, it.standing)
                    == (is_server, side, Standing::Ended(ending))
            })
        };
        match self {
            Self::FallByStep => world.rows.fell_by == Some(By::Step),
            Self::FallByTimeout => world.rows.fell_by == Some(By::Timeout),
            Self::VolunteerWins => {
                has_ended(false, Side::Server, Ending::Won(By::Step))
                    && has_ended(true, Side::Server, Ending::Lost(By::Timeout))
            }
            Self::VolunteerLosesByStep => has_ended(false, Side::Server, Ending::Lost(By::Step)),
            Self::ChallengerLosesByStep => {
                has_ended(false, Side::Challenger, Ending::Lost(By::Step))
            }
            Self::BackerIsPaused => world.rows.stances.iter().any(|stance| stance.is_paused()),
            Self::SecondContest => world.tree.contest().is_some_and(|it| it.claim.0 > 0),
        }
    }
}

/// A scene, and what has been seen in it.
struct Search {
    scene: Scene,
    sights: AtomicU8,
    longest_wait: AtomicI8,
}

impl Model for Search {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(&self.scene)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.actions(&self.scene, actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let next = world.after(&self.scene, action)?;
        let seen = self.sights.load(Ordering::Relaxed);
        for sight in Sight::ALL {
            if seen >> sight as u8 & 1 == 0 && sight.is_in(&next) {
                self.sights.fetch_or(1 << sight as u8, Ordering::Relaxed);
            }
        }
        if next.waited > self.longest_wait.load(Ordering::Relaxed) {
            self.longest_wait.fetch_max(next.waited, Ordering::Relaxed);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(KEPT, |_, world: &World| world.rows.broken.is_none())]
    }
}

impl Search {
    fn new(scene: Scene) -> Self {
        Self { scene, sights: AtomicU8::new(0), longest_wait: AtomicI8::new(0) }
    }

    fn assert_seen(&self, sights: &[Sight]) {
        for &sight in sights {
            assert!(self.sights.load(Ordering::Relaxed) >> sight as u8 & 1 == 1, "no {sight:?}");
        }
    }
}

/// A shortest way to break a promise.
#[derive(Debug)]
pub struct Counterexample {
    pub promise: Promise,
    pub actions: Vec<Action>,
}

/// Visits every state of `scene`, and gives the longest that party 1 waits for a verdict.
pub fn explore(scene: Scene, sights: &[Sight]) -> Result<i8, Counterexample> {
    let checker = Search::new(scene).checker().spawn_bfs().join();
    let states = checker.unique_state_count();
    if let Some(path) = checker.discovery(KEPT) {
        let promise = path.last_state().rows.broken.expect("the state breaks a promise");
        println!("broke {promise:?} after {states} states");
        return Err(Counterexample { promise, actions: path.into_actions() });
    }
    let longest_wait = checker.model().longest_wait.load(Ordering::Relaxed);
    println!("{states} states, depth {}, longest wait {longest_wait}", checker.max_depth());
    checker.model().assert_seen(sights);
    Ok(longest_wait)
}

/// As [`explore`], and no promise may break.
pub fn verify(scene: Scene, sights: &[Sight]) -> i8 {
    explore(scene, sights).unwrap_or_else(|Counterexample { promise, actions }| {
        panic!("{promise:?} is broken by {actions:?}")
    })
}

/// Plays a scene that is too large to visit whole, to its end, once for each seed.
pub fn walk(scene: Scene, seeds: u64, sights: &[Sight]) {
    let search = Search::new(scene);
    for seed in 0..seeds {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(&search.scene);
        let mut taken = Vec::new();
        let mut actions = Vec::new();
        search.actions(&world, &mut actions);
        while let Some(&action) = actions.choose(&mut rng) {
            // Or few games would come as far as a step.
            let is_rare =
                matches!(action, Action::TimeOut { player, .. } if player.party != SERVER);
            if is_rare && rng.random_ratio(7, 8) {
                continue;
            }
            let Some(next) = search.next_state(&world, action) else {
                actions.retain(|&other| other != action);
                continue;
            };
            world = next;
            taken.push(action);
            actions.clear();
            search.actions(&world, &mut actions);
        }
        if let Some(promise) = world.rows.broken {
            panic!("broke {promise:?} after a walk with seed {seed}: {taken:?}");
        }
        assert_eq!(world.tree.contest(), None, "seed {seed} is stuck after {taken:?}");
    }
    search.assert_seen(sights);
}
