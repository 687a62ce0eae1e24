//! An attack on the honest watchers' time and money, as opposed to one on the game.

use std::ops::RangeInclusive;

use tollgate_protocol::Lengths;

use crate::rng::SharedRng;

/// The most tokens in a decoy.
pub const DECOY_TOKENS: u64 = 32;

/// The answers that the schemer makes up, and how it times its moves on them.
#[derive(Debug)]
pub struct Scheme {
    /// In the order in which they are filed.
    pub groups: Vec<Group>,
    /// Dissections are held back until none has been demanded for this long, or one is nearly late.
    pub lull_ms: u64,
    /// Then all go at once, in this order.
    pub order: MoveOrder,
    /// Or else with this pause between those of one group and those of another.
    pub pause_ms: u64,
}

/// Wrong answers that are filed together and played alike.
#[derive(Debug)]
pub struct Group {
    /// How long after the group before.
    pub after_ms: u64,
    pub count: u64,
    pub lengths: Lengths,
    /// Whether an accomplice challenges them, so that they can be dissected with no watcher's game.
    pub has_accomplice: bool,
    /// How many dissections each gets before its ending.
    pub rounds: u64,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Silence,
    /// The schemer overturns the answer itself, and as its user takes the reward.
    Contradiction,
}

#[derive(Clone, Copy, Debug)]
pub enum MoveOrder {
    OldestFirst,
    NewestFirst,
    ShortestFirst,
    Shuffled,
}

impl Scheme {
    pub fn draw(rng: &SharedRng) -> Self {
        let ending = rng.some_of(&[Ending::Silence, Ending::Contradiction]);
        let group = |count: RangeInclusive<u64>, tokens: RangeInclusive<u64>| {
            let tokens = rng.within(tokens);
            let prompt = rng.choose(&[1, tokens / 2, tokens - 1]);
            Group {
                after_ms: rng.choose(&[0, 0, 500, 3000]),
                count: rng.within(count),
                lengths: Lengths::plain(prompt as u32, (tokens - prompt) as u32),
                has_accomplice: rng.one_in(2),
                rounds: rng.choose(&[0, 1, 1, 2, 3]),
                ending: rng.choose(&ending),
            }
        };
        let mut groups = Vec::from_iter((0..rng.within(1..=2)).map(|_| group(1..=3, 2..=4)));
        groups.extend((!rng.one_in(6)).then(|| group(4..=24, DECOY_TOKENS / 2..=DECOY_TOKENS)));
        rng.shuffle(&mut groups);
        Self {
            groups,
            lull_ms: rng.choose(&[0, 300, 1500, 5000]),
            order: rng.choose(&[
                MoveOrder::OldestFirst,
                MoveOrder::NewestFirst,
                MoveOrder::ShortestFirst,
                MoveOrder::Shuffled,
            ]),
            pause_ms: rng.choose(&[0, 0, 500]),
        }
    }

    /// A short lie is filed after many decoys, and is dissected just before them, in one batch. So its
    /// deadline allows for none of them.
    pub fn ambush(rng: &SharedRng) -> Self {
        let group = |count, tokens: u64| Group {
            after_ms: 0,
            count,
            lengths: Lengths::plain(1, tokens as u32 - 1),
            has_accomplice: false,
            rounds: 3,
            ending: Ending::Silence,
        };
        Self {
            groups: vec![group(rng.within(8..=12), DECOY_TOKENS), group(1, 2)],
            lull_ms: 5000,
            order: MoveOrder::ShortestFirst,
            pause_ms: 0,
        }
    }

    /// The lengths of every answer.
    pub fn answers(&self) -> impl Iterator<Item = Lengths> {
        self.groups.iter().flat_map(|it| std::iter::repeat_n(it.lengths, it.count as usize))
    }
}
