//! How parties and replicas find, trust and talk to each other.
//!
//! [`Judge`] is all that a replica offers to parties, in the protocol's own types. [`service`] puts
//! one on the network as the gRPC service in `proto/`, and a [`Cluster`] dials its other end,
//! so no other crate sees a protobuf, and a simulator can join the two sides with no socket between.
//! Between Tollgate's own programs the same calls travel on a [line](ReplicaEnd), which costs far less.
//! A [`Directory`] dials it too, and follows the replicas when the operator moves them.

mod backoff;
mod calls;
mod cluster;
mod convert;
mod dial;
mod directory;
mod file;
mod first_key_file;
mod footprint;
mod founding;
pub mod frames;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod history;
mod judge;
mod line;
mod line_feed;
mod log;
pub mod market;
mod mirror;
mod padding;
mod payload_list;
mod relocation;
mod remote;
mod secrets;
mod service;
pub mod shared_key;
mod socket;
mod ticket;
mod tls;
mod unread;
mod version;

pub use backoff::{Backoff, Jitter};
pub use cluster::{BadCluster, Cluster};
pub use directory::Directory;
pub use file::{FileError, check_secret, decode_text, read_text};
pub use founding::{Founding, found};
pub use history::{History, Position};
pub use judge::{
    Ack, Cursor, Dial, EventBatch, Heartbeat, Judge, MAX_CREDIT, MIN_CREDIT, Pace, ReplicaId,
    Response, Submission, Unavailable,
};
pub use line::{LINE_PROTOCOL, ReplicaEnd};
pub use log::{LogPart, LogRequest, Record, Row};
pub use mirror::MirrorUrl;
pub use padding::{Echo, End, PADDED_HTTP2, Padded, Sign};
pub use payload_list::PayloadList;
pub use relocation::{Addresses, Relocation};
pub use remote::{endpoint, over_line};
pub use secrets::{ReplicaSecrets, new_identity, random, read_key, write_key};
pub use service::{
    Edge, MAX_QUERIES, MAX_REQUEST_BYTES, PING_INTERVAL, PING_TIMEOUT, REQUESTS, http2_server,
    server, service,
};
pub use socket::{OTHER_RELEASE, peer_channel};
pub use ticket::{Opening, Ticket, TicketKey, WAIT_ALERT};
pub use tls::provider as tls_provider;
pub use tollgate_protocol::REPLICAS;
pub use version::other_release;

mod proto {
    tonic::include_proto!("tollgate.v1");
}

/// How much a sender may put on one stream before the reader takes any. HTTP/2's default of 64 KiB
/// would hold a storm's feed to one event batch for each round trip.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
