//! What a directory believes, remembers and dials.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tollgate_protocol::{Economics, GameParams, LogTime, Query, Reply, Topics};
use tollgate_wire::*;
use tonic::transport::server::TcpIncoming;

/// A process that can be told from others by the term in its heartbeats.
struct Beacon(u64);

impl Judge for Beacon {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        let heartbeat = Heartbeat {
            term: self.0,
            leader: None,
            now: LogTime(0),
            lag_ms: 0,
            history: None,
            pause: None,
        };
        let beat = move |()| tokio::time::sleep(Duration::from_millis(10)).map(move |()| heartbeat);
        stream::repeat(()).then(beat).boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::pending().boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ready(Err(Unavailable("it only pulses".to_owned()))).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        stream::pending().boxed()
    }
}

fn at(address: impl ToString) -> Addresses {
    let parties = address.to_string();
    Addresses { peers: parties.clone(), http: parties.clone(), parties }
}

fn found_at(address: impl ToString) -> Founding {
    found(vec![at(address); REPLICAS], GameParams::default(), Economics::default()).unwrap()
}

/// The founding's cluster file, after one move that was signed at `second`.
fn moved(founding: &Founding, replica: ReplicaId, to: impl ToString, second: u64) -> Cluster {
    let mut cluster = founding.cluster.clone();
    let now = SystemTime::UNIX_EPOCH + Duration::from_secs(second);
    cluster.relocate(&founding.operator, replica, at(to), now).unwrap();
    cluster
}

fn tell(directory: &Directory, cluster: &Cluster) {
    directory.hear(&Directory::from(cluster.clone()).tell());
}

fn address(directory: &Directory, replica: usize) -> String {
    directory.cluster().replicas[replica].parties.clone()
}

fn write(dir: &Path, cluster: &Cluster) -> PathBuf {
    let path = Founding::cluster_path(dir);
    cluster.write(&path).unwrap();
    path
}

#[test]
fn each_replicas_newest_address_wins_in_whatever_order_the_news_comes() {
    let founding = found_at("first:1");
    let mut news = [(0, "old:1", 10), (0, "new:1", 20), (1, "other:1", 5)];
    for _ in 0..news.len() {
        let directory = Directory::from(founding.cluster.clone());
        for (replica, to, second) in news {
            tell(&directory, &moved(&founding, replica, to, second));
        }
        assert_eq!([0, 1, 2].map(|it| address(&directory, it)), ["new:1", "other:1", "first:1"]);
        news.rotate_left(1);
    }
}

#[test]
fn a_move_outdoes_the_last_even_if_the_operators_clock_has_gone_back() {
    let founding = found_at("first:1");
    let mut cluster = moved(&founding, 0, "second:1", 1000);
    let directory = Directory::from(cluster.clone());
    cluster.relocate(&founding.operator, 0, at("third:1"), SystemTime::UNIX_EPOCH).unwrap();
    tell(&directory, &cluster);
    assert_eq!(address(&directory, 0), "third:1");
}

#[test]
fn only_what_this_clusters_operator_signed_is_believed() {
    let (founding, dir) = (found_at("first:1"), tempfile::tempdir().unwrap());
    let directory = Directory::from(founding.cluster.clone());
    let mut altered = vec![moved(&founding, 0, "second:1", 10); 3];
    altered[0].relocations[0].to = at("thief:1");
    altered[1].relocations[0].serial += 1;
    altered[2].relocations[0].replica = 1;
    for forged in altered {
        tell(&directory, &forged);
        let error = Cluster::read(&write(dir.path(), &forged)).unwrap_err();
        assert!(error.to_string().contains("has not signed"), "{error}");
    }
    tell(&directory, &moved(&found_at("first:1"), 0, "foreign:1", 10));
    directory.hear(&["junk".into()]);
    assert_eq!(directory.cluster(), founding.cluster);

    let (thief, now) = (founding.replicas[0].identity(), SystemTime::now());
    assert!(directory.cluster().relocate(&thief, 0, at("thief:1"), now).is_err());
}

#[test]
fn a_file_that_is_rolled_back_displaces_nothing_before_or_after_a_restart() {
    let (founding, dir) = (found_at("first:1"), tempfile::tempdir().unwrap());
    let file = write(dir.path(), &moved(&founding, 0, "second:1", 10));
    let open = || Directory::open(&file, [dir.path().join("data")]).unwrap();
    let directory = open();
    write(dir.path(), &founding.cluster);
    directory.reread();
    assert_eq!([directory, open()].map(|it| address(&it, 0)), ["second:1"; 2]);
}

#[test]
fn a_file_that_is_up_to_date_may_name_a_tunnel() {
    let (founding, dir) = (found_at("first:1"), tempfile::tempdir().unwrap());
    let public = moved(&founding, 0, "second:1", 10);
    let directory = Directory::open(&write(dir.path(), &public), []).unwrap();
    let mut private = public.clone();
    private.replicas[0] = at("tunnel:1");
    write(dir.path(), &private);
    directory.reread();
    tell(&directory, &public);
    assert_eq!(address(&directory, 0), "tunnel:1");
}

#[test]
fn a_folder_that_is_damaged_or_cannot_be_written_costs_only_its_own_copy() {
    let (founding, dir) = (found_at("first:1"), tempfile::tempdir().unwrap());
    let file = write(dir.path(), &founding.cluster);
    let folders = [file.join("no folder"), dir.path().join("damaged"), dir.path().join("sound")];
    let open = || Directory::open(&file, folders.clone()).unwrap();
    tell(&open(), &moved(&founding, 0, "second:1", 10));
    let folder = format!("damaged/relocations/{:.16}", founding.cluster.genesis.cluster);
    fs::write(dir.path().join(folder).join("replica-0-10.toml"), "junk").unwrap();
    assert_eq!(address(&open(), 0), "second:1");
    for is_given_up in [true, false] {
        open().set_given_up(7, is_given_up);
        assert_eq!(open().given_up_epochs().contains(&7), is_given_up);
    }
}

fn listen() -> (TcpIncoming, String) {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap().to_string();
    (incoming, address)
}

/// Serves as replica 0, and passes on what `knows` knows.
fn serve(founding: &Founding, incoming: TcpIncoming, beacon: Beacon, knows: Directory) {
    let tls = founding.replicas[0].party_tls().unwrap();
    let incoming = incoming.and_then(move |stream| tls.accept(stream));
    tokio::spawn(
        server().add_service(service(Arc::new(beacon), knows)).serve_with_incoming(incoming),
    );
}

async fn heartbeats(party: &Directory) -> BoxStream<'static, Heartbeat> {
    party.dial(0).await.unwrap().heartbeats(Pace::Quick)
}

#[tokio::test]
async fn a_party_leaves_a_replaced_process_as_soon_as_its_successor_answers() {
    let [(old, old_address), (new, new_address)] = [listen(), listen()];
    let founding = found_at(old_address);
    let [party, replica] = [(); 2].map(|()| Directory::from(founding.cluster.clone()));
    serve(&founding, old, Beacon(1), replica.clone());
    serve(&founding, new, Beacon(2), replica.clone());
    let mut from_old = heartbeats(&party).await;
    assert_eq!(from_old.next().await.unwrap().term, 1);

    tell(&replica, &moved(&founding, 0, new_address, 10));
    from_old.count().await;
    assert_eq!(heartbeats(&party).await.next().await.unwrap().term, 2);
}

#[tokio::test]
async fn a_newer_address_that_is_dead_or_silent_strands_nobody() {
    let [(old, old_address), (_silent, silent_address)] = [listen(), listen()];
    let founding = found_at(old_address);
    serve(&founding, old, Beacon(1), founding.cluster.clone().into());
    for nowhere in ["127.0.0.1:1", &silent_address] {
        let party = Directory::from(founding.cluster.clone());
        tell(&party, &moved(&founding, 0, nowhere, 10));
        assert_eq!(heartbeats(&party).await.take(3).count().await, 3);
    }
}
