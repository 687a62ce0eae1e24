//! A real watcher that takes its claims from a mirror which lies.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use serde_json::json;
use tokio::runtime::Runtime;
use tollgate_protocol::{By, ClaimSummary, Event, LogTime, Query, Reply, Status, Topics};
use tollgate_wire::{
    Ack, Cluster, Cursor, Dial, EventBatch, Founding, Heartbeat, Judge, Pace, Submission,
    Unavailable,
};
use tonic::transport::server::TcpIncoming;

use crate::local::{Local, eventually};
use crate::monitoring::level;

/// What a mirror sends in place of a claim.
type Lie = fn(ClaimSummary) -> Vec<Event>;

fn claimed(claim: ClaimSummary) -> Vec<Event> {
    vec![Event::Claimed(claim.into())]
}

const LIES: [(&str, Lie); 6] = [
    ("withholds claims", |_| vec![]),
    ("makes right answers look wrong", |mut claim| {
        claim.root = [7; 32].into();
        claimed(claim)
    }),
    ("changes prompts", |mut claim| {
        claim.start_root = [7; 32].into();
        claimed(claim)
    }),
    ("names another model", |claim| claimed(ClaimSummary { model: [7; 32].into(), ..claim })),
    ("closes windows", |claim| claimed(ClaimSummary { window_closes_at: LogTime(0), ..claim })),
    ("says that answers have fallen", |ClaimSummary { answer, id, server, .. }| {
        vec![Event::Settled { answer, id, server, status: Status::Overturned(By::Step) }]
    }),
];

/// Passes on a replica's feed, with its lie in every claim and with the time far ahead.
struct Liar(Arc<dyn Judge>, Lie);

impl Judge for Liar {
    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        let lie = self.1;
        let alter = move |event| match event {
            Event::Claimed(claim) => lie(ClaimSummary::clone(&claim)),
            other => vec![other],
        };
        let alter = move |event_batch: EventBatch| EventBatch {
            now: LogTime(u64::MAX / 2),
            events: event_batch.events.into_iter().flat_map(alter).collect(),
            ..event_batch
        };
        self.0.feed(after, topics).map(alter).boxed()
    }

    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        stream::pending().boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::pending().boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ready(Ok(Reply::Models(vec![]))).boxed()
    }
}

async fn start_liar(cluster: Cluster, lie: Lie) -> SocketAddr {
    let liar = Arc::new(Liar(cluster.dial(0).await.unwrap(), lie));
    let service = tollgate_wire::service(liar, cluster.into());
    let port = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = port.local_addr().unwrap();
    tokio::spawn(tollgate_wire::server().add_service(service).serve_with_incoming(port));
    address
}

/// No purchase goes through the mirror. On a starved host one may rightly be told to retry, and its lie may
/// have fallen by then.
fn buy(local: &Local, server: &str) -> String {
    eventually("an answer is bought", || {
        let reply = local.chat(server);
        match reply["error"]["code"].as_str() {
            Some("overloaded" | "unserved") => None,
            Some("overturned") if server == "cheater-0" => None,
            _ => Some(reply["id"].as_str().unwrap_or_else(|| panic!("{reply}")).to_owned()),
        }
    })
}

#[test]
fn a_mirror_that_lies_is_left_and_neither_hides_a_wrong_answer_nor_frames_a_right_one() {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let mut local = Local::up(dir.path(), "--servers 1 --cheaters 1 --challenge-window 60s");
    let cluster = Cluster::read(&Founding::cluster_path(dir.path())).unwrap();
    for (name, lie) in LIES {
        let url = format!("http://{}", runtime.block_on(start_liar(cluster.clone(), lie)));
        local.kill("watcher-0");
        local.restart("watcher-0", &["--mirror", &url]);
        let watcher = |name| level(&local, "watcher-0", name);
        eventually("it uses the mirror", || (watcher("mirror_in_use") == 1.0).then_some(()));
        let departures = watcher("mirror_departures_total");

        let (right, wrong) = (buy(&local, "server-0"), buy(&local, "cheater-0"));
        assert_eq!(local.settled(&wrong)["status"], "overturned", "when it {name}");
        let has_left = || watcher("mirror_departures_total") > departures;
        eventually("it has left the mirror", || has_left().then_some(()));
        eventually("it has checked all", || (watcher("watcher_backlog") == 0.0).then_some(()));
        assert_eq!(local.json(&format!("answer {right}"))["games"], json!([]), "when it {name}");
        assert_eq!(watcher("watcher_missed_total"), 0.0, "when it {name}");
    }
}
