//! A replica as one party's connection finds it, with the delays that faults add to reads.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tollgate_judge::Replica;
use tollgate_protocol::{PartyKey, Query, Reply, Topics};
use tollgate_wire::{
    Ack, Cursor, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace, Submission, Unavailable,
};

use super::{Node, World};

pub(super) struct ServedJudge {
    world: Arc<World>,
    ends: [Node; 2],
    for_strangers: Replica,
    for_owner: Replica,
}

impl ServedJudge {
    /// For a connection between `ends` that has shown the ticket of `owner`.
    pub fn new(
        world: &Arc<World>,
        ends: [Node; 2],
        replica: &Replica,
        owner: Option<PartyKey>,
    ) -> Self {
        let for_owner = owner.map_or_else(|| replica.clone(), |owner| replica.as_party(owner));
        Self { world: world.clone(), ends, for_strangers: replica.clone(), for_owner }
    }
}

impl Judge for ServedJudge {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.for_owner.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.for_owner.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let (world, [party, node], replica) =
            (self.world.clone(), self.ends, self.for_owner.clone());
        let is_long =
            matches!(query, Query::Transcripts(_) | Query::SignedRead(_) | Query::ClaimNotes(_));
        async move {
            let health = world.conditions.lock()[node];
            let turn_ms = if party == Node::GATEWAY { health.buyers_turn_ms } else { 0 };
            let delay_ms = turn_ms
                + health.read_delay_ms
                + if is_long { health.transcript_delay_ms } else { 0 };
            // A real port runs the query in a task, so that the rules' queue never waits for a line's turn.
            let (asking, reply) = replica.query(query).remote_handle();
            tokio::spawn(asking);
            let reply = reply.await;
            if delay_ms > 0 {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
            reply
        }
        .boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.for_owner.feed(after, topics)
    }

    /// Every reader of the log counts as a stranger, so that the checks see what one gets.
    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        self.for_strangers.log(request)
    }
}
