//! The [`host`](crate::host) of a real replica: files, sockets and threads.

mod addresses;
mod binding;
mod copies;
mod gossip;
mod members;
mod memory;
mod network;
mod pass;
mod peer_port;
mod presence_file;
mod route;
mod service_mark;
mod visitors;

pub(crate) use tollgate_judge_state::store::{
    FileLog, FileState, claim_directory, create_directory, disk_bytes, release_directory,
    report_footprint,
};
pub(crate) use tollgate_judge_state::{Threads, cores, touch_program};

pub(crate) use self::addresses::AddressBook;
pub use self::binding::check_binding;
pub use self::copies::counts_as_lost;
pub(crate) use self::copies::{count_as_lost, has_been_run, notice_copy};
pub(crate) use self::memory::keep_within_budget;
pub use self::network::OUR_FORMAT;
pub(crate) use self::network::{GrpcNetwork, MAX_MESSAGE_BYTES, serve_peers};
pub(crate) use self::presence_file::keep_presence;
pub(crate) use self::service_mark::keep_service_mark;

/// The files that hold the payloads of the data directory `data`.
pub(crate) fn payload_files(
    data: &std::path::Path,
) -> std::io::Result<tollgate_segments::Directory> {
    tollgate_segments::Directory::open(&data.join(tollgate_judge_state::payloads::FOLDER))
}
