//! The connections to one peer.

use std::io;
use std::time::Duration;

use tollgate_protocol::Identity;
use tollgate_wire::{Addresses, Cluster, ReplicaSecrets, peer_channel};
use tonic::transport::{Channel, Endpoint};

use super::pass::Expected;
use super::peer_port;
use crate::ReplicaId;

/// A peer that has not answered a ping in this long is hung up on, which fails all its calls.
pub const PING: Duration = Duration::from_secs(1);
pub const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// What a peer may have in transit on one connection, and so leave unread here.
pub const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// The same for one call. HTTP/2 renews a window only once a third of it is used, so this is good for 32 MB a
/// second at a round trip of 150 ms. With two replicas lost, a follower pushes half of all payloads on one call.
pub const WINDOW_BYTES: u32 = 7 << 20;
/// The same for responses. It costs no memory on a short link, where a replica asks for less at a time.
const RESPONSE_WINDOW_BYTES: u32 = 32 << 20;
/// Large enough for an entry to travel in one HTTP/2 frame, instead of six.
pub const MAX_FRAME_BYTES: u32 = 256 << 10;

#[derive(Clone)]
pub struct Route {
    pub at: Addresses,
    /// One for each [`Link`](crate::host::Link), connected when first used and after each failure.
    pub channels: [Channel; 4],
    pub pass: Expected,
}

pub fn connect(cluster: &Cluster, secrets: &ReplicaSecrets, peer: ReplicaId) -> io::Result<Route> {
    connect_as(cluster, secrets, &secrets.identity(), peer)
}

/// Connects to `replica` with tickets under the key of `caller`.
pub fn connect_as(
    cluster: &Cluster,
    secrets: &ReplicaSecrets,
    caller: &Identity,
    peer: ReplicaId,
) -> io::Result<Route> {
    let at = cluster.replicas[peer as usize].clone();
    let tune = |endpoint: Endpoint| {
        endpoint
            .http2_keep_alive_interval(PING)
            .keep_alive_timeout(PING_TIMEOUT)
            // Otherwise a connection that fell idle in a partition would be used after it, with TCP still backing off.
            .keep_alive_while_idle(true)
            .initial_stream_window_size(RESPONSE_WINDOW_BYTES)
            .initial_connection_window_size(2 * RESPONSE_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
    };
    let key = peer_port::ticket_key(cluster, caller, peer);
    let channel = || peer_channel(cluster, secrets, peer, key.clone(), tune);
    let channels = [channel()?, channel()?, channel()?, channel()?];
    Ok(Route { at, channels, pass: Expected::default() })
}
