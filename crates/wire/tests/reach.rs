//! Where an offer can make a buyer connect.

use std::net::IpAddr;

use futures::{FutureExt, StreamExt};
use tokio::net::{TcpListener, UnixListener};
use tollgate_protocol::{
    ClusterId, Credits, Economics, GameParams, LogTime, Order, PlacedOrder, Root, Salt, Sampling,
    Tariff, Task,
};
use tollgate_wire::market::{Connections, Reach, Sellers};
use tollgate_wire::{Addresses, Cluster, REPLICAS, found, new_identity};

fn cluster_at(host: &str) -> Cluster {
    let at = |port: usize| format!("{host}:{port}");
    let addresses = |n| Addresses { parties: at(10 + n), peers: at(20 + n), http: at(30 + n) };
    let replicas = (0..REPLICAS).map(addresses).collect();
    found(replicas, GameParams::default(), Economics::default()).unwrap().cluster
}

/// Orders from `endpoint`, and says whether that made `accept` end.
async fn is_dialled(reach: Reach, endpoint: &str, accept: impl Future) -> bool {
    let (user, root) = (new_identity(), Root::from([0; 32]));
    let sampling = Sampling { temperature_q16: 0, top_p_q16: 0, seed: 0 };
    let order = Order {
        nonce: [0; 16],
        server: user.key(),
        model: root,
        task: Task {
            prompt_len: 0,
            steering_len: 0,
            prompt_root: root,
            sampling,
            stop: vec![],
            max_tokens: 0,
            salt: Salt::NONE,
        },
        tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
        expires_at: LogTime(0),
        epoch: 0,
        audit: false,
        shortened_by: 0,
        stop_seal: None,
        replay_price: None,
    };
    let sale = Connections::new(reach)
        .at(user.key(), endpoint)
        .sell(user.place(ClusterId([0; 32]), order), vec![]);
    // Nobody answers, so a sale that was dialled outlasts the accept by seconds.
    tokio::select! { biased; dialled = accept.map(|_| true) => dialled, _ = sale.count() => false }
}

#[tokio::test]
async fn loopback_is_dialled_under_no_name_unless_it_is_allowed_or_the_judge_is_there() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    let reach = |judge, allowed: &[&str]| {
        Reach::for_cluster(
            &cluster_at(judge),
            allowed.iter().map(|it| it.parse().unwrap()).collect(),
        )
    };
    for host in ["127.0.0.1", "localhost", "2130706433", "0x7f.1", "0.0.0.0", "[::ffff:127.0.0.1]"]
    {
        for judge in ["judge.example", "10.0.0.1"] {
            let (reach, endpoint) =
                (reach(judge, &["10.0.0.0/8"]), format!("http://{host}:{port}"));
            assert!(!is_dialled(reach, &endpoint, listener.accept()).await, "{host}");
        }
    }
    for reach in [reach("127.0.0.1", &[]), reach("judge.example", &["127.0.0.1/32"])] {
        assert!(is_dialled(reach, &format!("http://localhost:{port}"), listener.accept()).await);
    }
}

#[tokio::test]
async fn a_unix_socket_is_never_dialled() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("socket");
    let listener = UnixListener::bind(&path).unwrap();
    for scheme in ["unix:", "unix://"] {
        let endpoint = format!("{scheme}{}", path.display());
        assert!(!is_dialled(Reach::anywhere(), &endpoint, listener.accept()).await);
    }
}

#[test]
fn a_local_cluster_opens_no_network_but_loopback() {
    let reach = Reach::for_cluster(&cluster_at("127.0.0.1"), vec![]);
    let allows = |ip: &str| reach.allows(ip.parse::<IpAddr>().unwrap());
    let closed = "10.1.2.3 172.31.0.1 192.168.0.1 169.254.169.254 100.100.100.200 0.0.0.0 224.0.0.1 \
        255.255.255.255 :: fe80::1 fd00:ec2::254 ff02::1 ::ffff:10.0.0.1 64:ff9b::a00:1 2002:a00:1::";
    assert_eq!(closed.split(' ').find(|ip| allows(ip)), None);
    let open = "127.0.0.1 ::1 8.8.8.8 172.32.0.1 2606:4700::1 ::ffff:8.8.8.8 64:ff9b::808:808";
    assert_eq!(open.split(' ').find(|ip| !allows(ip)), None);
}

async fn is_probed(
    connections: &Connections,
    server: tollgate_protocol::PartyKey,
    listener: &TcpListener,
) -> bool {
    let tariff = Tariff { prompt_token: Credits(1), output_token: Credits(1) };
    let (probe, prompt) =
        PlacedOrder::probe(ClusterId([0; 32]), [0; 16], server, Root::default(), tariff);
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let sale = connections.at(server, &endpoint).sell(probe, prompt);
    tokio::select! { biased; _ = listener.accept() => true, _ = sale.count() => false }
}

#[tokio::test]
async fn one_key_sends_a_buyer_to_only_a_few_ports_that_are_not_its_own() {
    let connections = Connections::new(Reach::for_cluster(&cluster_at("127.0.0.1"), vec![]));
    let scanner = new_identity().key();
    let mut listeners = vec![];
    for number in 0..40 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        assert_eq!(
            is_probed(&connections, scanner, &listeners[number]).await,
            number < 16,
            "port {number}"
        );
    }
    assert!(
        is_probed(&connections, new_identity().key(), &listeners[39]).await,
        "another key is held up"
    );
}

#[tokio::test]
#[should_panic(expected = "a stranger's port was dialled")]
async fn an_offer_sends_a_buyer_to_no_port_that_is_not_its_servers() {
    let connections = Connections::new(Reach::for_cluster(&cluster_at("127.0.0.1"), vec![]));
    let stranger = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let is_dialled = is_probed(&connections, new_identity().key(), &stranger).await;
    assert!(!is_dialled, "a stranger's port was dialled");
}
