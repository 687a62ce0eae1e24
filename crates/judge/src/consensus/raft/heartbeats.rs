//! One call carries all the heartbeats to a follower.
//!
//! `openraft` asks for a call for each heartbeat, and each round of reads needs one to every follower. To open
//! a call costs both ends more than the heartbeat does.

use std::io;
use std::pin::pin;

use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};

use crate::ReplicaId;
use crate::consensus::peer::{Peers, unexpected};
use crate::host::Link;
use crate::proto::{request, response};

/// An open call in which every heartbeat has had its answer.
pub struct HeartbeatCall {
    requests: mpsc::UnboundedSender<request::Kind>,
    responses: BoxStream<'static, io::Result<response::Kind>>,
}

impl HeartbeatCall {
    pub fn open(peers: &Peers, peer: ReplicaId) -> Self {
        let (requests, outgoing) = mpsc::unbounded();
        Self { requests, responses: peers.exchange(peer, Link::Control, outgoing) }
    }

    /// Sends the one `heartbeat`. The call comes back only with the answer, so a late answer is never
    /// taken for that of a later heartbeat, which could confirm a stale read.
    pub async fn send(
        mut self,
        heartbeat: impl Stream<Item = request::Kind>,
    ) -> io::Result<(response::Kind, Self)> {
        let heartbeat = pin!(heartbeat).next().await.ok_or_else(unexpected)?;
        // If the call has failed, its responses say why.
        let _ = self.requests.unbounded_send(heartbeat);
        let answer = self.responses.next().await.ok_or_else(unexpected)??;
        Ok((answer, self))
    }
}
