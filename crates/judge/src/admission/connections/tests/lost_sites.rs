//! Log time waits for parties that are lost together with the replicas near them.

use super::*;

/// Three bonded parties that can reach only one replica each, and a guest that gets in elsewhere.
struct Site {
    bench: Bench,
    parties: [Identity; 3],
    connections: Vec<Arc<dyn Judge>>,
    /// Those that are left, once the site is lost.
    others: Vec<ReplicaId>,
    /// The longest that this thread, which answers for the parties, was held up before the site had stopped.
    longest_stall: Duration,
}

impl Site {
    /// The site's replicas, so many places after the leader, stop together with its parties.
    async fn lose(places: &[ReplicaId]) -> Self {
        let mut site = Self::stop(places).await;
        site.let_a_guest_in().await;
        site
    }

    async fn stop(places: &[ReplicaId]) -> Self {
        let (mut bench, parties) = (Bench::new().await, [(); 3].map(|()| new_identity()));
        bench.bond(&parties).await;
        let leader = bench.judge.ready().await;
        let near = Vec::from_iter(places.iter().map(|it| (leader + it) % REPLICAS as ReplicaId));
        let others = Vec::from_iter((0..REPLICAS as ReplicaId).filter(|id| !near.contains(id)));
        let mut connections = vec![];
        let getting_in = async {
            for (party, &id) in parties.iter().zip(near.iter().cycle()) {
                connections.push(bench.judge.cluster().as_party(party).dial(id).await.unwrap());
            }
            let path_probe = |id: &ReplicaId| &bench.judge.replica(*id).unwrap().clock.path_probe;
            let settled = || {
                near.iter().map(|id| path_probe(id).presence.tracker.lock().settled_connections())
            };
            until(|| settled().sum::<usize>() == 3).await;
            until(|| {
                others.iter().all(|id| {
                    path_probe(id).presence.listed_parties(path_probe(id).latest_log_time()) >= 3
                })
            })
            .await;
        };
        let (mut woke_at, mut longest_stall) = (std::time::Instant::now(), Duration::ZERO);
        let timing = async {
            loop {
                tokio::time::sleep(Duration::from_millis(10)).await;
                longest_stall = longest_stall.max(woke_at.elapsed());
                woke_at = std::time::Instant::now();
            }
        };
        tokio::select! {
            () = getting_in => {}
            () = timing => {}
        }
        bench.ports.clear();
        // Waiting for one to end blocks this thread, so its parties would fall silent at the rest.
        near.iter().for_each(|&id| bench.judge.replica(id).unwrap().stop());
        near.iter().for_each(|&id| bench.judge.stop(id));
        let longest_stall = longest_stall.max(woke_at.elapsed());
        Self { bench, parties, connections, others, longest_stall }
    }

    /// Whether a replica has saved that a party fell silent, as one does if this thread is starved.
    fn has_saved_a_silence(&self) -> bool {
        (0..REPLICAS as ReplicaId).filter(|id| !self.others.contains(id)).any(|id| {
            let file = std::fs::read(self.bench.judge.data(id).join("attendance"));
            file.is_ok_and(|it| {
                MissedParties::deserialize(&mut &*it).is_ok_and(|it| it.has_silences())
            })
        })
    }

    async fn let_a_guest_in(&mut self) {
        self.bench.judge.ready().await;
        self.connections.push(self.bench.judge.cluster().dial(self.others[0]).await.unwrap());
    }

    async fn restart(&mut self, replicas: &[ReplicaId]) {
        replicas.iter().for_each(|&id| self.bench.judge.stop(id));
        for &id in replicas {
            // The small port's tasks hold the replica's files until they have seen it stop.
            while self.bench.judge.restart(id).is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        self.let_a_guest_in().await;
    }

    /// The parties get in at another replica, and the clock goes on.
    async fn fail_over(mut self) {
        let (judge, id) = (&self.bench.judge, self.others[0]);
        for party in &self.parties {
            self.connections.push(judge.cluster().as_party(party).dial(id).await.unwrap());
        }
        let replica = judge.replica(id).unwrap();
        let before = replica.machine.now();
        until(|| replica.machine.now().since(before) > 1000).await;
    }
}

#[tokio::test]
async fn log_time_stands_still_for_parties_that_are_lost_with_one_follower_or_two() {
    for places in [&[1][..], &[1, 2]] {
        let site = Site::lose(places).await;
        site.bench.assert_clock_waits_within(5000).await;
        site.fail_over().await;
    }
}

#[tokio::test]
async fn log_time_stands_still_for_parties_that_are_lost_with_the_leader_whoever_leads_next() {
    let mut site = Site::lose(&[0]).await;
    site.bench.assert_clock_waits_within(5000).await;
    for _ in 0..2 {
        let leader = site.bench.judge.ready().await;
        site.restart(&[leader]).await;
        site.bench.assert_clock_waits_within(3000).await;
    }
    site.fail_over().await;
}

#[tokio::test]
async fn log_time_stands_still_for_stranded_parties_after_every_replica_has_restarted() {
    let mut site = Site::lose(&[0, 1]).await;
    site.bench.assert_clock_waits_within(5000).await;
    let file = site.bench.judge.data(site.others[0]).join("attendance");
    until(|| file.metadata().is_ok_and(|it| it.len() > 16 + 3 * 8)).await;
    site.restart(&Vec::from_iter(0..REPLICAS as ReplicaId)).await;
    site.bench.assert_clock_waits_within(3000).await;
    site.fail_over().await;
}

#[tokio::test]
async fn log_time_goes_on_after_parties_have_failed_over_and_left_while_there_was_no_leader() {
    let mut site = Site::stop(&[0, 1, 2]).await;
    // Parties that were cut off before their replicas stopped are another case, which this test avoids.
    for _ in 0..4 {
        if site.has_saved_a_silence() && site.longest_stall >= Duration::from_millis(100) {
            site = Site::stop(&[0, 1, 2]).await;
        }
    }
    assert!(!site.has_saved_a_silence(), "parties that were heard are saved as silent");
    let judge = &site.bench.judge;
    for (party, &id) in site.parties.iter().zip(site.others.iter().cycle()) {
        let presence = &judge.replica(id).unwrap().clock.path_probe.presence;
        let connection = judge.cluster().as_party(party).dial(id).await.unwrap();
        until(|| {
            presence.tracker.lock().settled_connections() == 1
                && !presence.report().present.is_empty()
        })
        .await;
        drop(connection);
        until(|| presence.tracker.lock().settled_connections() == 0).await;
    }
    let stopped = (0..REPLICAS as ReplicaId).filter(|id| !site.others.contains(id));
    site.restart(&Vec::from_iter(stopped)).await;
    let machine = &site.bench.judge.replica(site.others[0]).unwrap().machine;
    let before = machine.now();
    until(|| machine.now().since(before) > MISSED_MS).await;
}
