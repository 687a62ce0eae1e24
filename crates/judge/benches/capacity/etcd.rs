//! A five-member etcd on the replicas' cores and disk, with TLS and fsync on, driven flat out.
//!
//! `journal/runs/etcd.md` says how its settings were chosen.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tempfile::TempDir;
use tollgate_wire::{Addresses, Founding, REPLICAS};
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Request, Status};
use tonic_prost::ProstCodec;

use crate::replicas::{found, on_cores_of};

const SPAN: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(30);

/// Puts in a transaction, and transactions in flight. Which is best changes from run to run.
const DRIVES: [(usize, usize); 3] = [(512, 16), (2048, 16), (8192, 4)];

const SETTINGS: [(&str, &str); 6] = [
    ("ETCD_MAX_TXN_OPS", "8192"),
    ("ETCD_MAX_REQUEST_BYTES", "10000000"),
    ("ETCD_QUOTA_BACKEND_BYTES", "8000000000"),
    ("ETCD_BACKEND_BATCH_LIMIT", "2000"),
    ("ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE", "map"),
    ("GOGC", "400"),
];

/// The most puts a second that any of the drives gets from a new cluster. A key and its value
/// together take each of `sizes` in turn.
pub async fn best_rate(sizes: &[usize]) -> f64 {
    let mut best = 0.0;
    for (puts, in_flight) in DRIVES {
        best = rate(sizes, puts, in_flight).await.max(best);
    }
    best
}

/// Puts rows for a while, and then reads one back from each transaction.
pub async fn rate(sizes: &[usize], puts: usize, in_flight: usize) -> f64 {
    let etcd = Etcd::start().await;
    let started = Instant::now();
    let commit = |txn: usize| {
        let success = (0..puts).map(|place| Op { put: Some(row(txn, place, sizes)) }).collect();
        let reply = call(etcd.leader.clone(), "KV/Txn", Txn { success });
        tokio::spawn(async move { (txn, reply.await.unwrap()) })
    };
    let txns = stream::iter((0..).take_while(|_| started.elapsed() < SPAN)).map(commit);
    let txns = txns.buffer_unordered(in_flight).map(Result::unwrap);
    let txns: Vec<(usize, Committed)> = txns.collect().await;
    let rate = (txns.len() * puts) as f64 / started.elapsed().as_secs_f64();

    let read_back = async |(txn, committed): (usize, Committed)| {
        let Row { key, value } = row(txn, txn % puts, sizes);
        let range = Range { key, revision: committed.header.unwrap().revision };
        let found: Found = call(etcd.leader.clone(), "KV/Range", range).await.unwrap();
        assert_eq!(found.versions, [Version { value }], "transaction {txn}");
    };
    stream::iter(txns).for_each_concurrent(64, read_back).await;
    rate
}

/// Every transaction writes the same keys, which keeps etcd's index as small as it can be.
fn row(txn: usize, place: usize, sizes: &[usize]) -> Row {
    let key = Bytes::copy_from_slice(&(place as u64).to_be_bytes());
    let value_bytes = sizes[place % sizes.len()] - key.len();
    Row { key, value: txn.to_le_bytes().into_iter().cycle().take(value_bytes).collect() }
}

struct Etcd {
    leader: Channel,
    _members: Vec<Member>,
    _directory: TempDir,
}

struct Member(Child);

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Etcd {
    /// It borrows the addresses and certificates of a judge that is never started.
    async fn start() -> Self {
        let (founding, directory) = (found(), TempDir::new().unwrap());
        let members = (0..REPLICAS).map(|id| spawn(&founding, id, &directory)).collect();
        let leader = tokio::time::timeout(TIMEOUT, leader(&founding)).await;
        Self {
            leader: leader.expect("etcd elects a leader"),
            _members: members,
            _directory: directory,
        }
    }
}

fn spawn(founding: &Founding, id: usize, directory: &TempDir) -> Member {
    let (cluster, secrets) = (&founding.cluster, serde_json::json!(founding.replicas[id]));
    let file = |name: &str, text: &str| {
        let path = directory.path().join(format!("{id}.{name}"));
        fs::write(&path, text).unwrap();
        path
    };
    let [certificate, key] =
        ["certificate", "tls_key"].map(|name| file(name, secrets[name].as_str().unwrap()));
    let peer = |(id, at): (usize, &Addresses)| format!("{id}=https://{}", at.peers);
    let everyone = Vec::from_iter(cluster.replicas.iter().enumerate().map(peer)).join(",");
    let Addresses { parties, peers, .. } = &cluster.replicas[id];
    let [clients, peers] = [parties, peers].map(|address| format!("https://{address}"));

    let mut etcd = Command::new("etcd");
    etcd.envs(SETTINGS).stdout(Stdio::null()).stderr(Stdio::null());
    etcd.args(["--name", &id.to_string(), "--initial-cluster", &everyone]);
    etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    etcd.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    etcd.arg("--data-dir").arg(directory.path().join(id.to_string()));
    etcd.arg("--cert-file").arg(&certificate).arg("--key-file").arg(&key);
    etcd.arg("--peer-cert-file").arg(&certificate).arg("--peer-key-file").arg(&key);
    etcd.arg("--peer-trusted-ca-file").arg(file("ca", &cluster.authority));
    Member(on_cores_of(id, || etcd.spawn()).expect("etcd is installed (Debian's `etcd-server`)"))
}

/// Writing to the leader spares a hop.
async fn leader(founding: &Founding) -> Channel {
    let cluster = &founding.cluster;
    for (id, at) in (0..).zip(&cluster.replicas).cycle() {
        let channel =
            tollgate_wire::endpoint(&at.parties, cluster.party_tls(id)).unwrap().connect_lazy();
        let standing = call::<_, Standing>(channel.clone(), "Maintenance/Status", ()).await;
        if standing.is_ok_and(|it| it.header.is_some_and(|own| own.member_id == it.leader)) {
            return channel;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    unreachable!("a cycle has no end")
}

async fn call<In, Out>(channel: Channel, method: &str, request: In) -> Result<Out, Status>
where
    In: prost::Message + 'static,
    Out: prost::Message + Default + 'static,
{
    let (mut grpc, path) = (Grpc::new(channel), format!("/etcdserverpb.{method}"));
    grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
    let reply = grpc.unary(Request::new(request), path.parse().unwrap(), ProstCodec::default());
    Ok(reply.await?.into_inner())
}

// The few fields of etcd's API that are needed here.

#[derive(prost::Message)]
struct Txn {
    #[prost(message, repeated, tag = 2)]
    success: Vec<Op>,
}

#[derive(prost::Message)]
struct Op {
    #[prost(message, tag = 2)]
    put: Option<Row>,
}

#[derive(prost::Message)]
struct Row {
    #[prost(bytes = "bytes", tag = 1)]
    key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
}

#[derive(prost::Message)]
struct Committed {
    #[prost(message, tag = 1)]
    header: Option<Header>,
}

#[derive(prost::Message)]
struct Range {
    #[prost(bytes = "bytes", tag = 1)]
    key: Bytes,
    #[prost(int64, tag = 4)]
    revision: i64,
}

#[derive(prost::Message)]
struct Found {
    #[prost(message, repeated, tag = 2)]
    versions: Vec<Version>,
}

#[derive(PartialEq, prost::Message)]
struct Version {
    #[prost(bytes = "bytes", tag = 5)]
    value: Bytes,
}

#[derive(prost::Message)]
struct Standing {
    #[prost(message, tag = 1)]
    header: Option<Header>,
    #[prost(uint64, tag = 4)]
    leader: u64,
}

#[derive(prost::Message)]
struct Header {
    #[prost(uint64, tag = 2)]
    member_id: u64,
    #[prost(int64, tag = 3)]
    revision: i64,
}
