//! Takes a batch of transactions from a party's stream to the log, and answers it.
//!
//! ```text
//! connections -> session -> stages -> turns -> bundles -> proposer -> log -> rules -> certify
//!                                                \-> followers -> turns -/   (at the leader)
//! ```
//!
//! The unit of work is all that has come in a beat. No batch has a task or a timer of its own, unless it
//! must wait for a quota or for a read of the state.
//!
//! Under overload a batch waits at its sender, and none is refused for lack of room. Work is counted
//! in a batch's [cost](tollgate_protocol::Batch::cost), and is charged to the [owner](origin) of its
//! connection.
//!
//! | Module | What it decides |
//! |---|---|
//! | [`connections`] | Who may connect |
//! | [`credit`] | How much a session may have unanswered, which keeps the queues here short |
//! | [`queue`] | Whose batch goes next, at each stage |
//! | [`guarantee`] | For which batches log time waits |
//! | [`quota`] | How much of the log goes to transactions that are refused |
//! | [`pipeline`] | How much the leader may have proposed and not yet applied |
//!
//! A sender that learns of a new term sends its transactions again. So a batch is fenced by the
//! term in which it was sent, and is dropped wherever a later term finds it.

mod bundles;
mod certify;
mod checked;
pub(crate) mod connections;
mod credit;
mod draws;
mod followers;
mod guarantee;
mod metrics;
mod origin;
mod pipeline;
mod precheck;
mod proposer;
mod queue;
mod quota;
mod request;
mod session;
mod stages;
mod turns;

pub(crate) use self::origin::Origin;
pub(crate) use self::pipeline::MOST_FORWARDED_WEIGHT;
use self::request::Kept;
pub(crate) use self::session::Session;
pub(crate) use self::stages::Admission;
