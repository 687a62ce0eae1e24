//! Laying out a cluster on one machine, and supervising its processes.

mod layout;
mod ports;
mod roster;
mod supervisor;

pub use layout::Layout;
pub use ports::Ports;
pub use roster::{Node, Role, Roster};
pub use supervisor::{Supervisor, follow_supervisor};
