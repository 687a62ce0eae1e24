//! What a replica serves: the signed log, heartbeats, HTTP and its peers' calls.

pub(crate) mod admin_rate_limit;
pub(crate) mod heartbeat;
pub(crate) mod http;
pub(crate) mod peer_service;
pub(crate) mod publisher;
