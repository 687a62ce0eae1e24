//! How long a server says that its shortest move takes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AnswerNo, Lengths, Manifest, Side, Work};

/// The least time that a server's further moves are given, however high its [`Speed`](crate::Speed).
///
/// A speed comes from long batches. But every move makes one pass over the weights, which no batch makes
/// faster. A server can count what that costs in one game on each answer that it sells. It cannot count the
/// *further* moves, which challengers demand by scattering or by starting again, since they can be any number.
///
/// Fees pay for this time, and an answer's collateral follows its fees. So no answer gets more than was
/// declared when it was claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeastMove {
    /// What the server has last declared.
    pub time: Work,
    /// The first answer to which that applies.
    pub from: AnswerNo,
    /// What applies to earlier answers.
    pub earlier: Work,
}

impl LeastMove {
    /// The server declares `time`, and the market's `next` answer is yet to be claimed.
    pub fn declare(&mut self, time: Work, next: AnswerNo, has_pending: bool) {
        let earlier = if has_pending { self.earlier.min(time) } else { time };
        let from = if time > self.time { next } else { self.from };
        *self = Self { time, from, earlier };
    }

    /// What applies to an answer that is yet to be claimed.
    pub fn of_next(self, manifest: &Manifest) -> Work {
        self.of(AnswerNo(u64::MAX), manifest)
    }

    /// What applies to `answer`. It is never more than the shortest answer's move takes at floor speed.
    pub fn of(self, answer: AnswerNo, manifest: &Manifest) -> Work {
        match if answer < self.from { self.earlier } else { self.time } {
            Work(0) => Work(0),
            time => time.min(manifest.worst_move(Side::Server, Lengths::plain(1, 1))),
        }
    }
}
