//! The [`host`](crate::host) of a real replica: files, sockets and threads.

mod addresses;
mod copies;
#[cfg(test)]
mod damage;
mod digest;
mod directory;
mod footprint;
mod generation;
mod gossip;
mod inspection;
mod log;
mod members;
mod network;
mod pass;
mod peer_port;
mod presence_file;
mod reserve;
mod route;
mod state;
#[cfg(test)]
mod tests;
mod threads;
mod tuning;
mod undo;
mod visitors;
mod warming;
mod watermark;

pub(crate) use self::addresses::AddressBook;
pub(crate) use self::copies::{has_been_run, notice_copy};
pub(crate) use self::directory::{claim_directory, create_directory, release_directory};
pub use self::footprint::describe_footprint;
pub(crate) use self::footprint::report_footprint;
pub(crate) use self::log::FileLog;
pub use self::network::OUR_FORMAT;
pub(crate) use self::network::{GrpcNetwork, MAX_MESSAGE_BYTES, serve_peers};
pub(crate) use self::presence_file::keep_roll;
pub(crate) use self::reserve::touch_program;
pub(crate) use self::state::FileState;
pub(crate) use self::threads::{Threads, cores};
