//! A follower that says that it has flushed an entry which it was never sent.

use tollgate_judge::host::{Link, Network};
use tollgate_judge::proto::{self, appended, response};
use tollgate_judge::{Request, Response};

use super::*;

/// Once it is armed, it alters the next answer to an append.
struct Misled {
    cable: Cable,
    is_armed: Arc<AtomicBool>,
}

impl Network for Misled {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, std::io::Result<Response>> {
        let is_armed = self.is_armed.clone();
        let alter = move |mut response: std::io::Result<Response>| {
            if let Ok(Response { kind: Some(response::Kind::Appended(it)), .. }) = &mut response
                && let Some(appended::Result::Durable(durable)) = &mut it.result
                && matches!(link, Link::Log)
                && is_armed.swap(false, Ordering::Relaxed)
            {
                durable.last = durable.last.map(|last| proto::Position { index: 1 << 63, ..last });
            }
            response
        };
        self.cable.exchange(peer, link, requests).map(alter).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_outlives_a_follower_that_boasts_of_an_entry_that_it_was_never_sent() {
    let (mut bench, is_armed) = (Bench::new().await, Arc::<AtomicBool>::default());
    for node in &mut bench.nodes {
        node.replica.stop();
        let (id, switch) = (node.id, bench.switch.clone());
        let cable = Cable { switch, id, is_mute: Arc::default(), delays: Delays::default() };
        let host = Host {
            payloads: Arc::new(MemoryFiles::default()),
            draw_secret: [7; 32],
            log: Arc::new(node.log.after_power_cut()),
            state: node.state.clone(),
            network: Arc::new(Misled { cable, is_armed: is_armed.clone() }),
            cpu: node.cpu.clone(),
            consensus: tokio::runtime::Handle::current(),
            boot: Boot(u64::from_le_bytes(tollgate_wire::random())),
            started_us: STARTS.fetch_add(1, Ordering::Relaxed),
            wall_clock_s: None,
            relocation: None,
        };
        let config = Config {
            id,
            genesis: genesis(),
            identity: replica_identity(id),
            log_retention_bytes: RETENTION_BYTES,
        };
        node.replica = Replica::start(config, host).await.unwrap();
        bench.switch.send_modify(|plugged| _ = plugged.insert(id, node.replica.clone()));
    }
    bench.sell(0).await;
    sleep(5 * SECOND).await;
    let term = bench.term();
    is_armed.store(true, Ordering::Relaxed);
    sleep(10 * SECOND).await;
    assert!(bench.term() == term, "one false answer has brought the leader down");
}
