//! The one way in which every role listens.
//!
//! Anyone may connect, and no limit on one connection bounds them all. Nor would a limit on their
//! number do: whoever came first could keep everyone else out. So nobody is turned away. Each
//! [`Connection`] has a [`Usage`], which is charged for what it makes the process hold. When the
//! listener's budget is used up, it hangs up on an idle connection of whoever holds the most. Work
//! under way gives way only to other work, and idle connections time out. The [`Scheduler`]
//! shares out the processor in the same spirit, and a [`FairSemaphore`] any work that goes on elsewhere.
//! Connections that need no task of their own are served by one loop, in [`Rounds`].
//! Where one connection carries many people's requests, a [`RequestBudget`] turns down those that do not fit.

mod by_owner;
mod connection;
mod framing;
pub mod grpc;
pub mod http;
pub mod http2;
mod listener;
mod memory_budget;
mod one_task;
mod open_files;
mod overflow;
mod request_budget;
mod rounds;
mod scheduler;
mod semaphore;
mod sent;
mod tables;
mod unreceived;
mod usage;
mod usage_table;
mod wakes;

pub use by_owner::{ByOwner, OfOwner};
pub use connection::Connection;
pub use framing::Framing;
pub use listener::{IDLE_TIMEOUT, Listener};
pub use memory_budget::{CONNECTION_BYTES, MemoryBudget};
pub use one_task::{Calls, Executor, in_one_task};
pub use open_files::reserve_files;
pub use overflow::{displaced_requests, evicted_connections};
pub use request_budget::{Displaced, RequestBudget, Reservation};
pub use rounds::{Quota, Rounds, Served};
pub use scheduler::{Scheduler, Turn};
pub use semaphore::{FairSemaphore, Place};
pub use sent::{count_sent, sent_bytes};
pub use tables::{Behind, OpenCalls, charge_tables};
pub use usage::{Charge, Usage, Work};
pub use usage_table::Owner;
pub use wakes::{PartWaker, Wakes};
