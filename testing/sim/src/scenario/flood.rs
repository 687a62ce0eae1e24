//! More than the judge can take, and the weak machines that it has to take it on.

use std::num::NonZeroUsize;

use crate::rng::SharedRng;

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
    pub rogues: Vec<Rogue>,
}

/// One more connection, which heeds neither its credit nor the term.
#[derive(Clone, Copy, Debug)]
pub struct Rogue {
    /// Whether one of the parties signs for it. If not, a key with no account does.
    pub is_bonded: bool,
    /// Whether it resets each stream before the answers come.
    pub hangs_up: bool,
    pub junk: Junk,
}

/// Transactions that change nothing, and that the judge must work to refuse.
#[derive(Clone, Copy, Debug)]
pub enum Junk {
    /// The most bytes to a batch.
    Dissections,
    /// The most transactions.
    Picks,
    /// As many, in the other lane that log time waits for.
    Challenges,
    /// The most signatures, all forged.
    Contradictions,
}

/// What each replica runs on.
#[derive(Clone, Copy, Debug)]
pub struct JudgeMachine {
    pub cores: NonZeroUsize,
    /// How many times slower than a real one. A flood that overloads it is that much cheaper to
    /// simulate.
    pub slowness: u32,
}

/// The work that a flooded judge cannot put off, in milliseconds of its weak machine. It depends on
/// how many owners flood it, and with what, but not on how much they send.
#[derive(Clone, Copy, Default)]
pub struct Burden {
    /// In each second of log time: every owner's guarantee, and what is in hand when a tick falls due.
    pub log_second_ms: u64,
    /// When a reign begins: every owner's first batches, and what is in hand.
    pub reign_ms: u64,
    /// What a batch may wait behind: every owner's first batches, and the widest pipeline.
    pub backlog_ms: u64,
}

impl Junk {
    /// What a full batch takes a real machine, as `world::weak_cpu` charges for it.
    fn batch_us(self) -> u64 {
        match self {
            Self::Dissections => 200,
            Self::Picks | Self::Challenges => 700,
            Self::Contradictions => 5500,
        }
    }
}

impl Flood {
    pub(super) fn burden(&self, machine: JudgeMachine, max_tick_ms: u64) -> Burden {
        /// The narrowest pipeline, with which a reign begins, and the batch that overfills it.
        const BATCHES_IN_HAND: u64 = 4;
        /// The widest holds this many batches of picks, or twice as many dissections.
        const MOST_BATCHES: u64 = 27;

        let largest_us = self.junk.iter().map(|junk| junk.batch_us()).max().unwrap_or(0);
        let rogue_us = self.rogues.iter().map(|rogue| rogue.junk.batch_us()).max().unwrap_or(0);
        let (owners, ticks) = (self.connections as u64, 1000 / max_tick_ms);
        // An owner is guaranteed a batch of dissections in each tick, or one of picks in each second.
        let guarantee_us = (ticks * Junk::Dissections.batch_us()).max(2 * largest_us);
        let in_hand_us = BATCHES_IN_HAND * largest_us + rogue_us;
        let ms = |us| us * u64::from(machine.slowness) / 1000;
        Burden {
            log_second_ms: ms(owners * guarantee_us + ticks * in_hand_us),
            reign_ms: ms((BATCHES_IN_HAND + 2 * owners) * largest_us),
            backlog_ms: ms((MOST_BATCHES + 2 * owners) * largest_us),
        }
    }

    pub fn draw(rng: &SharedRng) -> Self {
        let parties = rng.choose(&[2, 4, 8, 16]);
        Self {
            parties,
            connections: rng.choose(&[1, parties]),
            plays_games: rng.one_in(2),
            junk: rng.some_of(&[Junk::Dissections, Junk::Picks, Junk::Challenges]),
            rogues: vec![],
        }
    }
}

impl Rogue {
    pub fn draw_some(rng: &SharedRng) -> Vec<Self> {
        let junk = rng.some_of(&[Junk::Dissections, Junk::Picks, Junk::Contradictions]);
        let rogue =
            |_| Self { is_bonded: rng.one_in(2), hangs_up: rng.one_in(2), junk: rng.choose(&junk) };
        (0..rng.choose(&[0, 0, 1, 4])).map(rogue).collect()
    }
}

impl JudgeMachine {
    pub fn draw(rng: &SharedRng) -> Self {
        let cores = NonZeroUsize::MIN.saturating_add(rng.choose(&[0, 1]));
        Self { cores, slowness: rng.choose(&[50, 100, 200]) }
    }
}
