//! Ways of conducting a game.

use serde::{Deserialize, Serialize};

/// How a dishonest party behaves once a game has begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Play {
    /// Well-formed moves, at once, to the last step. False challengers of an answer all dispute the
    /// same correct step.
    #[default]
    Prompt,
    /// The same, each move as late as the judge allows.
    LastMoment,
    /// As `Prompt` until a random round, possibly the first, and then nothing.
    Silent,
    /// In place of each move, ten messages that are malformed, oversized, replayed or out of turn.
    Garbage,
    /// Each challenger heads for a step of its own. A server makes up a new story for each interval
    /// that is off the way to its lie.
    Scatter,
    /// A challenger makes an honest one's moves until a random round, and then plays to lose. On a
    /// right answer, and for a server, it is `Prompt`.
    Throw,
    /// Challengers head for the same step, but each states false fingerprints of its own, so each
    /// needs replies of its own. For a server it is `Prompt`.
    Vary,
}

impl Play {
    /// Every play.
    pub const ALL: [Self; 7] = [
        Self::Prompt,
        Self::LastMoment,
        Self::Silent,
        Self::Garbage,
        Self::Scatter,
        Self::Throw,
        Self::Vary,
    ];
}
