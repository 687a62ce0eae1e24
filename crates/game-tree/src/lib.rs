//! The bisection game on one answer: a tree in which anyone may defend, and both sides dissect.
//!
//! ```text
//! claim                          the defenders': "the run ends in this root"
//! └ challenge                    the challengers': "it does not"
//!   └ dissection of the run      a defender's
//!     └ pick and dissection      a challenger's
//!       └ ...                    the sides alternate
//!         └ pick of one step     either side's; a challenger then owes the step proof
//! ```
//!
//! Each node is an [`Assertion`]. A player *backs* one by posting it, or by posting the same again.
//! It then owes one reply to each child that an opponent backs. A player that misses a deadline, or
//! backs an assertion that a step proof refutes, is out. Nobody else is. The answer falls when no
//! defender is left, or when the server itself is refuted.
//!
//! **Why an honest player wins.** It picks the first segment whose end it holds to be false, or else
//! the last, and states only true fingerprints. So at every assertion that it backs, and at every
//! reply to one, the start is true, and the end is true exactly if its own side asserted it. A proof
//! of any such step decides for its side, whatever other players have done elsewhere in the tree.
//!
//! **Why it ends.** One challenger and one defender share a single path, since each replies to an
//! assertion once. The path is no longer than the bisection, and one of the two always has a clock running.
//!
//! A [`Contest`] lasts from the first challenge until the answer falls or the last challenger is out.
//! Both sides have backups, who owe nothing until they are called:
//!
//! - *Volunteers* enrol while the server is in play. They are called when it misses a deadline, and
//!   start from the top, so nothing that the server said binds them.
//! - *Backup challengers* wait while the first challenger plays. They are called when it is slow or
//!   out, or when the volunteers are, and may start by themselves at any time.
//!
//! The crate has no clock, money or storage. Its [`Host`] has those: the judge's rules, or the model
//! check in `tests/`. Each call touches a fixed number of rows, and leaves what fans out as a [`Task`].
//!
//! Nearly every contest is played by the server and the lead alone. A [`Path`] is the short form of such a tree.
//!
//! [`Frontier`] is the other half of "absence costs time": finality waits for the watchers' reports.

#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod allowance;
mod assertion;
mod demands;
mod fan_out;
mod frontier;
mod host;
mod moves;
mod path;
mod player;
mod task;
mod tree;
mod verdicts;

pub use allowance::Allowance;
pub use assertion::{Assertion, Reply};
pub use frontier::{BadReport, Frontier, Reporter};
pub use host::{Foul, Host, Settlement};
pub use moves::Backed;
pub use path::{Link, Path, Unfolded};
pub use player::{Ending, Player, PlayerId, Stance, Standing, Walk};
pub use task::{Errand, Task};
pub use tree::{Contest, Entrant, Tree};
