//! Who is let in, by certificates and by file permissions.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tollgate_protocol::{Economics, GameParams, Query, Reply, Topics};
use tollgate_wire::*;
use tonic::transport::server::TcpIncoming;

/// Knows of no models, and nothing else at all.
struct Blank;

impl Judge for Blank {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        stream::empty().boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::empty().boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ready(Ok(Reply::Models(vec![]))).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        stream::empty().boxed()
    }
}

fn founding() -> Founding {
    let at = || "127.0.0.1:1".to_owned();
    let addresses = vec![Addresses { parties: at(), peers: at(), http: at() }; REPLICAS];
    found(addresses, GameParams::default(), Economics::default()).unwrap()
}

/// Asks replica 0 of `cluster`, as a party, when `serve` has the socket at its address.
async fn ask<F>(
    cluster: &Cluster,
    serve: impl FnOnce(TcpIncoming) -> F,
) -> Result<Reply, Unavailable>
where
    F: Future<Output: Send> + Send + 'static,
{
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut cluster = cluster.clone();
    cluster.replicas[0].parties = incoming.local_addr().unwrap().to_string();
    tokio::spawn(serve(incoming));
    cluster.dial(0).await?.query(Query::Models).await
}

async fn ask_at_parties_port(cluster: &Cluster, of: &ReplicaSecrets) -> Result<Reply, Unavailable> {
    let (tls, routes) = (
        of.party_tls().unwrap(),
        server().add_service(service(Arc::new(Blank), cluster.clone().into())),
    );
    ask(cluster, |incoming| routes.serve_with_incoming(incoming.and_then(move |it| tls.accept(it))))
        .await
}

#[tokio::test]
async fn a_party_believes_only_the_replica_that_it_dialled() {
    let (ours, theirs) = (founding(), founding());
    assert_eq!(
        ask_at_parties_port(&ours.cluster, &ours.replicas[0]).await,
        Ok(Reply::Models(vec![]))
    );
    for impostor in [&ours.replicas[1], &theirs.replicas[0]] {
        let error = ask_at_parties_port(&ours.cluster, impostor).await.unwrap_err();
        assert!(error.0.contains("certificate"), "{error}");
    }
}

#[tokio::test]
async fn a_party_is_not_let_in_at_the_peers_port() {
    let Founding { cluster, replicas, .. } = founding();
    let tls = replicas[0].peer_tls(&cluster).unwrap();
    let routes = server().add_service(service(Arc::new(Blank), cluster.clone().into()));
    let serve = |incoming: TcpIncoming| {
        routes.serve_with_incoming(incoming.and_then(move |it| tls.accept(it)))
    };
    assert!(ask(&cluster, serve).await.is_err());
}

#[test]
fn files_read_back_as_written_and_keys_are_never_overwritten() {
    let (dir, founding) = (tempfile::tempdir().unwrap(), founding());
    let dir = dir.path();
    founding.write(dir).unwrap();
    assert!(founding.write(dir).is_err());
    assert_eq!(Cluster::read(&Founding::cluster_path(dir)).unwrap(), founding.cluster);
    let genesis = founding.cluster.genesis;
    assert_eq!(read_key(&Founding::operator_path(dir)).unwrap().key(), genesis.operator);
    let secrets = ReplicaSecrets::read(&Founding::replica_path(dir, 4)).unwrap();
    assert_eq!((secrets.replica, secrets.identity().key()), (4, genesis.replicas[4]));
}

#[test]
fn the_old_cluster_file_stays_whole_until_the_new_one_takes_its_place() {
    let dir = tempfile::tempdir().unwrap();
    let (path, old_path) = (dir.path().join("cluster.toml"), dir.path().join("old.toml"));
    let (old, new) = (founding().cluster, founding().cluster);
    old.write(&path).unwrap();
    fs::hard_link(&path, &old_path).unwrap();
    new.write(&path).unwrap();
    assert_eq!([old_path, path].map(|path| Cluster::read(&path).unwrap()), [old, new]);
}

#[test]
fn a_key_that_others_can_read_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("party.key");
    write_key(&path, &new_identity()).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(read_key(&path).unwrap_err().to_string().contains("chmod 600"));
}

#[test]
fn a_cluster_file_of_another_version_or_with_an_unknown_field_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("cluster.toml");
    founding().cluster.write(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    for (from, to, hint) in [("version = 2", "version = 1", "version"), ("arity", "arty", "arty")] {
        fs::write(&path, text.replace(from, to)).unwrap();
        assert!(Cluster::read(&path).unwrap_err().to_string().contains(hint));
    }
}

#[test]
fn a_cluster_file_is_refused_if_its_genesis_was_edited_but_not_if_its_addresses_were() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("cluster.toml");
    let Founding { cluster, .. } = founding();
    cluster.write(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let read_with = |from: &str, to: &str| {
        fs::write(&path, text.replace(from, to)).unwrap();
        Cluster::read(&path)
    };
    let other_key = new_identity().key().to_string();
    for (from, to) in [
        ("arity = 250", "arity = 249"),
        ("challenge_window_ms = 6", "challenge_window_ms = 2"),
        ("burn_percent = 50", "burn_percent = 51"),
        (&cluster.genesis.operator.to_string(), &other_key),
        (&cluster.genesis.replicas[3].to_string(), &other_key),
    ] {
        let error = read_with(from, to).expect_err(to).to_string();
        assert!(error.contains("[genesis] is not"), "{error}");
    }
    assert_eq!(read_with("127.0.0.1:1", "tunnel:2").unwrap().replicas[0].parties, "tunnel:2");
}

#[test]
fn a_file_that_was_pasted_with_an_indent_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    let [cluster_path, key_path] = ["cluster.toml", "replica.key"].map(|it| dir.path().join(it));
    let Founding { cluster, replicas, .. } = founding();
    cluster.write(&cluster_path).unwrap();
    replicas[0].write(&key_path).unwrap();
    let assert_refused =
        |path: &std::path::Path, label: &str, read: &dyn Fn() -> Option<FileError>| {
            let text = fs::read_to_string(path).unwrap();
            let begin = format!("-----BEGIN {label}");
            fs::write(path, text.replace(&begin, &format!("  {begin}"))).unwrap();
            let error = read().expect(label).to_string();
            assert!(error.contains(path.to_str().unwrap()) && error.contains("indent"), "{error}");
            fs::write(path, text).unwrap();
            assert!(read().is_none());
        };
    assert_refused(&cluster_path, "CERTIFICATE", &|| Cluster::read(&cluster_path).err());
    for label in ["CERTIFICATE", "PRIVATE KEY"] {
        assert_refused(&key_path, label, &|| ReplicaSecrets::read(&key_path).err());
    }
}

/// A key that is in the way stops the first where a kill might.
#[test]
fn a_founding_that_was_cut_short_stops_no_other_and_no_other_key_is_removed() {
    let root = tempfile::tempdir().unwrap();
    let (dir, stranger) = (root.path(), &founding().replicas[3]);
    let in_the_way = Founding::replica_path(dir, 3);
    stranger.write(&in_the_way).unwrap();
    for _ in 0..2 {
        assert!(founding().write(dir).is_err() && !Founding::cluster_path(dir).exists());
        let kept = ReplicaSecrets::read(&in_the_way).unwrap();
        assert_eq!(kept.identity().key(), stranger.identity().key());
    }
    fs::remove_file(in_the_way).unwrap();
    let last = founding();
    last.write(dir).unwrap();
    assert_eq!(fs::read_dir(dir).unwrap().count(), 8);
    assert!(founding().write(dir).is_err());
    assert_eq!(read_key(&Founding::operator_path(dir)).unwrap().key(), last.operator.key());
}
