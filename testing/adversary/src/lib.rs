//! Every way to cheat. Tests, load and the demo use it; no honest role does.
//!
//! A cheater is an honest party with a patch. A [`Lie`] is a run with something changed, and a
//! [`Play`] is a way of conducting a game. [`Cheat`] (for servers) and [`Mob`] (for challengers)
//! plug them into the seams of an ordinary player runtime, as a [`Shirker`] does for auditors. An
//! [`Accomplice`] is a false volunteer, or a seat that reports late or falsely.
//! An [`Arena`] is the judge's real rules in memory, for playing one game at a time.

mod accomplice;
mod arena;
mod cheat;
mod duel;
mod edit;
mod edited;
mod forger;
mod garbage;
mod lie;
mod misreport;
mod mob;
mod moves;
mod play;
mod rng;
mod shirker;
mod tamperer;
mod volunteer;

pub use accomplice::Accomplice;
pub use arena::{Arena, Checks};
pub use cheat::{Cheat, Plot};
pub use duel::{Chronicle, Duellist, Round};
pub use edit::{Edit, Word};
pub use edited::EditedReplay;
pub use forger::Forger;
pub use lie::{Assignment, Forgery, Lie};
pub use misreport::Misreport;
pub use mob::Mob;
pub use moves::made_up_reply;
pub use play::Play;
pub use rng::Rng;
pub use shirker::{Shirk, Shirker};
