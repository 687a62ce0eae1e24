//! The way of a batch, from a party's stream to its acknowledgement.
//!
//! ```text
//! session -> screen -> (forward and check again, from a follower) -> proposer -> log -> rules
//! ```
//!
//! Under overload the queue is at the sender, and no batch is refused for want of room. Everything
//! is counted in a batch's [cost](Batch::cost), and charged to the [owner](origin) of its connection:
//!
//! - [`credit`] says how much a session may have unanswered, and so keeps the queues here short;
//! - the fair [`queue`] before each stage says whose batch goes next;
//! - the [`guarantee`] says for which batches log time waits;
//! - a [`quota`] bounds how much of the log goes to transactions that are refused.
//!
//! A sender that learns of a new term sends its transactions again. So a batch is fenced by the
//! term in which it was sent, and is dropped wherever a later term finds it.

mod checked;
pub(crate) mod connections;
mod credit;
mod draws;
mod forward;
mod guarantee;
mod metrics;
mod origin;
mod pipeline;
mod precheck;
mod proposer;
mod queue;
mod quota;
mod session;
mod stages;

pub(crate) use self::forward::MOST_FORWARDED;
pub(crate) use self::origin::Origin;
pub(crate) use self::session::Session;
pub(crate) use self::stages::Admission;
