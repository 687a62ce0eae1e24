//! Log time waits while parties are cut off from every replica.

use tollgate_client::Client;
use tollgate_protocol::Transaction;

use super::*;

in_either_speech!(
    log_time_stands_still_while_the_parties_are_cut_off_though_a_cheater_gets_in,
    log_time_goes_on_once_parties_that_fell_silent_have_been_killed,
    log_time_stands_still_while_no_large_packet_gets_from_a_party_to_any_replica,
    a_replica_tells_a_party_whose_echo_is_lost_that_it_cannot_hear_it,
    log_time_stands_still_once_no_large_packet_gets_from_any_replica_to_an_idle_party,
    log_time_still_stands_still_after_all_five_have_restarted_during_an_outage,
);

/// Carries connections to `address`, and drops their packets while `is_cut`. Gives its own address.
async fn cable_to(address: String, is_cut: tokio::sync::watch::Receiver<bool>) -> String {
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = socket.local_addr().unwrap().to_string();
    let carry = async |mut caller, address, mut is_cut: tokio::sync::watch::Receiver<bool>| {
        let mut port = TcpStream::connect::<String>(address).await.ok()?;
        let mut carrying = std::pin::pin!(tokio::io::copy_bidirectional(&mut caller, &mut port));
        loop {
            is_cut.wait_for(|&is_cut| !is_cut).await.ok()?;
            tokio::select! {
                biased;
                changed = is_cut.changed() => changed.ok()?,
                ended = &mut carrying => return ended.ok(),
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((caller, _)) = socket.accept().await {
            tokio::spawn(carry(caller, address.clone(), is_cut.clone()));
        }
    });
    own
}

async fn log_time_stands_still_while_the_parties_are_cut_off_though_a_cheater_gets_in(
    speech: Speech,
) {
    let (bench, parties) = (Bench::new().await, [(); 3].map(|()| new_identity()));
    bench.bond(&parties).await;
    let (cluster, is_cut) = (bench.judge.cluster(), tokio::sync::watch::Sender::new(false));
    let [cheater, honest @ ..] = &parties;
    let mut connections = vec![speech.directory(cluster, cheater).dial(0).await.unwrap()];
    for (replica, party) in (1..).zip(honest) {
        let port = cluster.replicas[replica as usize].parties.clone();
        let address = cable_to(port, is_cut.subscribe()).await;
        let key = speech.key(party, cluster.genesis.replicas[replica as usize]);
        connections.push(cluster.dial_at(replica, &address, key).await.unwrap());
    }
    let replicas = || bench.ports.iter().map(|port| &port.replica);
    until(|| {
        replicas()
            .take(3)
            .all(|it| it.clock.path_probe.presence.tracker.lock().settled_connections() == 1)
    })
    .await;

    is_cut.send_replace(true);
    let held_ms = || replicas().map(|it| reading(it, "absence_held_clock_ms")).sum::<u64>();
    // On a busy machine, an earlier hold may have been for a moment's silence.
    loop {
        let (before, began_at) = (held_ms(), bench.now());
        until(|| held_ms() >= before + 4000).await;
        if bench.now() == began_at {
            break;
        }
    }
    is_cut.send_replace(false);
    bench.wait_for_clock().await;
}

async fn log_time_goes_on_once_parties_that_fell_silent_have_been_killed(speech: Speech) {
    let (bench, parties) = (Bench::new().await, [(); 3].map(|()| new_identity()));
    bench.bond(&parties).await;
    let (cluster, is_cut) = (bench.judge.cluster(), tokio::sync::watch::Sender::new(false));
    let [survivor, doomed @ ..] = &parties;
    let mut connections = vec![speech.directory(cluster, survivor).dial(0).await.unwrap()];
    for (replica, party) in (1..).zip(doomed) {
        let port = cluster.replicas[replica as usize].parties.clone();
        let address = cable_to(port, is_cut.subscribe()).await;
        let key = speech.key(party, cluster.genesis.replicas[replica as usize]);
        connections.push(cluster.dial_at(replica, &address, key).await.unwrap());
    }
    let replicas = || bench.ports.iter().map(|port| &port.replica);
    until(|| {
        replicas()
            .take(3)
            .all(|it| it.clock.path_probe.presence.tracker.lock().settled_connections() == 1)
    })
    .await;

    is_cut.send_replace(true);
    let held_ms = || replicas().map(|it| reading(it, "absence_held_clock_ms")).sum::<u64>();
    let before = held_ms();
    until(|| held_ms() >= before + 1000).await;
    // The cables close their sockets, with pings unread.
    drop(is_cut);
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn log_time_goes_on_once_processes_that_fell_silent_have_stopped_by_way_of_another_replica() {
    let (bench, parties) = (Bench::new().await, [(); 2].map(|()| new_identity()));
    bench.bond(&parties).await;
    let (mut cabled, is_cut) =
        (bench.judge.cluster().clone(), tokio::sync::watch::Sender::new(false));
    for replica in &mut cabled.replicas {
        replica.parties = cable_to(replica.parties.clone(), is_cut.subscribe()).await;
    }
    let processes = parties.clone().map(|party| Client::connect_as(&cabled, &party).party(party));
    for process in &processes {
        process.start_process().await.unwrap();
    }
    let trackers =
        || bench.ports.iter().map(|port| &port.replica.clock.path_probe.presence.tracker);
    until(|| trackers().all(|tracker| tracker.lock().are_all_introduced())).await;

    is_cut.send_replace(true);
    bench.assert_clock_waits_within(5000).await;
    let elsewhere = Client::connect(bench.judge.cluster());
    for party in parties {
        let number = elsewhere.account(party.key()).await.unwrap().processes.started;
        _ = elsewhere
            .party(party)
            .transact(Transaction::Process { number, is_running: false })
            .await;
    }
    until(|| trackers().all(|tracker| !tracker.lock().missed.has_silences())).await;
    bench.wait_for_clock().await;
}

/// It was cut off, or it has started again with an old file, and it has yet to catch up with the log.
#[tokio::test]
async fn a_follower_that_lags_causes_no_pause_for_parties_that_it_missed_long_ago() {
    let mut bench = Bench::new().await;
    until(|| bench.ports[0].replica.machine.now() > LogTime(3000)).await;
    bench.judge.stop(1);
    let (machine, path_probe) =
        (&bench.ports[0].replica.machine, &bench.ports[0].replica.clock.path_probe);
    let (caller, absent) = (1, vec![1, 2]);
    let sounding = Sounding { caller, was_echoed: true, absent, missed_at_ms: 0, ..<_>::default() };
    path_probe.handle_probe(sounding).unwrap();
    let now = std::time::Instant::now();
    assert!(!OutageBudget::new(&machine.genesis.settings, now).pauses(now, path_probe.headcount()));
}

/// Its parties can reach no other replica, and fall silent while its rules are stalled.
#[tokio::test]
async fn a_follower_that_lags_begins_a_pause_for_a_new_silence_and_keeps_it_once_it_has_caught_up()
{
    let (bench, parties) = (Bench::new().await, [(); 2].map(|()| new_identity()));
    bench.bond(&parties).await;
    let id = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let (cluster, follower) = (bench.judge.cluster(), &bench.ports[id as usize].replica);
    let (is_cut, mut connections) = (tokio::sync::watch::Sender::new(false), vec![]);
    for party in &parties {
        let port = cluster.replicas[id as usize].parties.clone();
        let address = cable_to(port, is_cut.subscribe()).await;
        let key = TicketKey::of_party(party, cluster.genesis.replicas[id as usize]);
        connections.push(cluster.dial_at(id, &address, key).await.unwrap());
    }
    until(|| follower.clock.path_probe.presence.tracker.lock().settled_connections() == 2).await;
    let ((resume, stall), machine) = (std::sync::mpsc::channel::<()>(), follower.machine.clone());
    tokio::spawn(
        async move { machine.query(Query::Overview, None, move || _ = stall.recv()).await },
    );
    until(|| bench.now().since(follower.machine.now()) > 6000).await;

    is_cut.send_replace(true);
    let replicas = || bench.ports.iter().map(|port| &port.replica);
    let held_ms = || replicas().map(|it| reading(it, "absence_held_clock_ms")).sum::<u64>();
    let assert_held = async || {
        let (before, began_at) = (held_ms(), bench.now());
        // That is longer than a grace.
        until(|| held_ms() >= before + 3500 || bench.now().since(began_at) > 10_000).await;
        assert!(held_ms() >= before + 3500, "log time ran on");
    };
    assert_held().await;
    drop(resume);
    bench.judge.ready().await;
    assert_held().await;
    is_cut.send_replace(false);
    bench.wait_for_clock().await;
}

const MTU: usize = 1280;

/// Copies until more than [`MTU`] bytes come at once while the way `is_narrow`. That blocks it for good.
async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    is_narrow: Arc<AtomicBool>,
) -> io::Result<()> {
    let mut packet = [0; MTU + 1];
    loop {
        match from.read(&mut packet).await? {
            0 => return Ok(()),
            length if length > MTU && is_narrow.load(Relaxed) => std::future::pending().await,
            length => to.write_all(&packet[..length]).await?,
        }
    }
}

/// A way between the parties and the first replica, on which large packets can be lost.
#[derive(Default)]
struct NarrowPath {
    is_narrow_in: Arc<AtomicBool>,
    is_narrow_out: Arc<AtomicBool>,
}

impl NarrowPath {
    async fn dial(&self, bench: &Bench, party: &Identity, speech: Speech) -> Arc<dyn Judge> {
        let cluster = bench.judge.cluster();
        loop {
            let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = socket.local_addr().unwrap().to_string();
            let port = cluster.replicas[0].parties.clone();
            let (inward, outward) = (self.is_narrow_in.clone(), self.is_narrow_out.clone());
            tokio::spawn(async move {
                let (from_party, to_party) = socket.accept().await?.0.into_split();
                let (from_door, to_door) = TcpStream::connect(port).await?.into_split();
                tokio::spawn(carry(from_door, to_party, outward));
                carry(from_party, to_door, inward).await
            });
            let key = speech.key(party, cluster.genesis.replicas[0]);
            if let Ok(connection) = cluster.dial_at(0, &address, key).await {
                return connection;
            }
        }
    }
}

async fn log_time_stands_still_while_no_large_packet_gets_from_a_party_to_any_replica(
    speech: Speech,
) {
    let (bench, party, path) = (Bench::new().await, new_identity(), NarrowPath::default());
    bench.bond(std::slice::from_ref(&party)).await;
    path.is_narrow_in.store(true, Relaxed);
    let connections =
        [path.dial(&bench, &party, speech).await, path.dial(&bench, &party, speech).await];
    let large = Submission::new(0, None, vec![0; 8 * MTU].into());
    let mut acks = connections[0].submit(stream::iter([large]).boxed());
    tokio::spawn(async move { acks.next().await });
    bench.assert_clock_waits_within(3000).await;

    path.is_narrow_in.store(false, Relaxed);
    let _connection = path.dial(&bench, &party, speech).await;
    bench.wait_for_clock().await;
}

async fn a_replica_tells_a_party_whose_echo_is_lost_that_it_cannot_hear_it(speech: Speech) {
    let (bench, party, path) = (Bench::new().await, new_identity(), NarrowPath::default());
    bench.bond(std::slice::from_ref(&party)).await;
    let connection = path.dial(&bench, &party, speech).await;
    tokio::spawn(connection.heartbeats(Pace::Resting).count());
    let presence = &bench.ports[0].replica.clock.path_probe.presence;
    until(|| presence.tracker.lock().settled_connections() == 1 && !connection.is_unheard()).await;
    path.is_narrow_in.store(true, Relaxed);
    until(|| connection.is_unheard()).await;
}

async fn log_time_stands_still_once_no_large_packet_gets_from_any_replica_to_an_idle_party(
    speech: Speech,
) {
    let (bench, party, path) = (Bench::new().await, new_identity(), NarrowPath::default());
    bench.bond(std::slice::from_ref(&party)).await;
    let _connection = path.dial(&bench, &party, speech).await;
    until(|| {
        bench.ports[0].replica.clock.path_probe.presence.tracker.lock().settled_connections() == 1
    })
    .await;
    path.is_narrow_out.store(true, Relaxed);
    bench.assert_clock_waits_within(5000).await;

    path.is_narrow_out.store(false, Relaxed);
    let _connection = path.dial(&bench, &party, speech).await;
    bench.wait_for_clock().await;
}

async fn log_time_still_stands_still_after_all_five_have_restarted_during_an_outage(
    speech: Speech,
) {
    let (mut bench, party, path) = (Bench::new().await, new_identity(), NarrowPath::default());
    bench.bond(std::slice::from_ref(&party)).await;
    path.is_narrow_in.store(true, Relaxed);
    let _connection = path.dial(&bench, &party, speech).await;
    bench.assert_clock_waits_within(5000).await;
    until(|| bench.judge.data(0).join("attendance").metadata().is_ok_and(|it| it.len() > 16)).await;

    bench.ports.clear();
    // Only the first has heard of the party.
    (0..REPLICAS as ReplicaId).rev().for_each(|id| bench.judge.stop(id));
    for id in 0..REPLICAS as ReplicaId {
        // The small port's tasks hold the replica's files until they have seen it stop.
        while bench.judge.restart(id).is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    bench.judge.ready().await;
    bench.assert_clock_waits_within(5000).await;
}
