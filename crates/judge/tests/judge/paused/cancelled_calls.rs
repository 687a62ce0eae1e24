//! Callers who cancel their calls as fast as they make them.

use std::collections::BTreeSet;

use tokio::runtime::Handle;
use tollgate_judge::host::Link;
use tollgate_protocol::{Query, Scope};
use tollgate_wire::LogRequest;

use super::*;

/// The runtime gets no turn meanwhile, as when a flood keeps it busy.
#[tokio::test(start_paused = true)]
async fn cancelled_calls_for_the_log_leave_no_task_each() {
    let bench = Bench::new().await;
    sleep(3 * SECOND).await;
    let tasks = || Handle::current().metrics().num_alive_tasks();
    for node in &bench.roles()[..2] {
        let after = node.replica.status().applied - 70;
        for request in [LogRequest::Snapshot, LogRequest::Entries { after }] {
            let before = tasks();
            (0..1000).for_each(|_| _ = node.replica.log(request).next().now_or_never());
            assert!(tasks() < before + 10, "{} tasks are left", tasks() - before);
        }
    }
}

/// Has `node` make and cancel a `call` in each of 500 milliseconds. Says in how many of those it has called a peer on
/// `link`.
async fn calls_to_peers<F: Future>(node: &Node, link: Link, call: impl Fn() -> F) -> usize {
    let times = Arc::new(Mutex::new(BTreeSet::new()));
    let (noted, id) = (times.clone(), node.id);
    *node.loss.lock() = Some(Box::new(move |it| {
        noted.lock().extend((it.from == id && it.link == link).then_some(it.called_at));
        false
    }));
    for _ in 0..500 {
        let _ = timeout(SECOND / 1000, call()).await;
    }
    times.lock().len()
}

#[tokio::test(start_paused = true)]
async fn cancelled_calls_for_a_snapshot_do_not_each_become_a_call_to_the_leader() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    bench.spread(MOMENT / 30);
    let call = || follower.replica.log(LogRequest::Snapshot).into_future();
    let calls = calls_to_peers(follower, Link::Control, call).await;
    assert!(calls < 50, "it has made {calls} calls");
}

#[tokio::test(start_paused = true)]
async fn cancelled_reads_of_missing_tokens_do_not_each_become_a_call_to_a_peer() {
    let bench = Bench::new().await;
    let answer = bench.server.claim(&bench.filing(0, 6000)).await.unwrap().body.answer;
    sleep(MOMENT).await;
    let [leader, holders @ ..] = bench.roles();
    holders.iter().for_each(|node| node.cpu.stall(Pool::Segments));
    assert!((0..8).all(|seed| leader.state.payloads.flip_bit(seed).is_some()));
    let call = || leader.replica.query(Query::Transcripts(Scope::Only(vec![answer])));
    let calls = calls_to_peers(leader, Link::Bulk, call).await;
    assert!((1..20).contains(&calls), "it has made {calls} calls");
}
