//! More than the judge can take, and the weak machines that it has to take it on.

use std::num::NonZeroUsize;

use crate::luck::Luck;

/// Who floods the judge, and with what.
#[derive(Debug)]
pub struct Flood {
    /// How many bonded identities.
    pub parties: usize,
    /// How many connections they share, to each replica.
    pub connections: usize,
    /// Whether they also challenge every answer, and play the games out.
    pub plays_games: bool,
    /// Each party sends one of these.
    pub junk: Vec<Junk>,
}

/// Acts that pass every check before the log, and that the rules refuse.
#[derive(Clone, Copy, Debug)]
pub enum Junk {
    /// The most bytes to a batch.
    Dissections,
    /// The most acts.
    Picks,
    /// As many, in the other lane that log time waits for.
    Challenges,
}

/// What each replica runs on.
#[derive(Clone, Copy, Debug)]
pub struct JudgeMachine {
    pub cores: NonZeroUsize,
    /// How many times slower than a real one. A flood that overloads it is that much cheaper to
    /// simulate.
    pub slowness: u32,
}

impl Flood {
    pub fn draw(luck: &Luck) -> Self {
        let parties = luck.choose(&[2, 4, 8, 16]);
        Self {
            parties,
            connections: luck.choose(&[1, parties]),
            plays_games: luck.one_in(2),
            junk: luck.some_of(&[Junk::Dissections, Junk::Picks, Junk::Challenges]),
        }
    }
}

impl JudgeMachine {
    pub fn draw(luck: &Luck) -> Self {
        let cores = NonZeroUsize::MIN.saturating_add(luck.choose(&[0, 1]));
        Self { cores, slowness: luck.choose(&[50, 100, 200]) }
    }
}
