//! The one way in which every role listens.
//!
//! Anyone may connect, and no limit on one connection bounds them all. Nor would a limit on their
//! number do: whoever came first could keep everyone else out. So nobody is turned away. Each
//! [`Connection`] has a [`Tab`], which is charged for what it makes the process hold. When the
//! listener's room is used up, it hangs up on whoever holds the most. Work that costs more
//! than memory is shared out in [`Turns`].

mod books;
mod connection;
mod framing;
pub mod grpc;
pub mod http;
pub mod http2;
mod listener;
mod room;
mod tab;
mod turns;

pub use books::Owner;
pub use connection::Connection;
pub use listener::Listener;
pub use room::{CONNECTION_BYTES, Room};
pub use tab::{Charge, Tab};
pub use turns::{Turn, Turns};
