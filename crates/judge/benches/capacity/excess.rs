//! More bonded parties than the judge has seats for, and more busy ones than it has time for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_protocol::{Identity, Topics};
use tollgate_wire::{Dial, Pace};

use crate::Market;
use crate::crowd::{FIRST_PARTY, allow_all_files, follow, measure};
use crate::replicas::Replicas;

const SPAN: Duration = Duration::from_secs(10);
const CALLS_PER_HOG: usize = 16;

async fn bond(market: &Market, parties: u32) -> Vec<Identity> {
    allow_all_files();
    let client = market.servers[0].client();
    let numbers = stream::iter(FIRST_PARTY..FIRST_PARTY + parties);
    let bond = async |number| market.test_market.party(client, number).await.identity().clone();
    numbers.map(bond).buffered(256).collect().await
}

/// Prints how log time and a few receipts fare for a while.
async fn observe(replicas: &Replicas, market: &Arc<Market>, what: &str) {
    let client = market.servers[0].client();
    let (before, started) = (client.overview().await.now, Instant::now());
    let ((), times) = measure(replicas, what, market.beside(50, sleep(SPAN))).await;
    let passed = Duration::from_millis(client.overview().await.now.since(before));
    let pace = passed.div_duration_f64(started.elapsed());
    println!("log time ran at {pace:.2}; receipts: {times}");
}

pub async fn too_many(replicas: &Replicas, market: &Arc<Market>, parties: u32) {
    let join = |party: &Identity| {
        let client = Client::connect_as(&replicas.founding.cluster, party);
        let feed = follow(&client, Topics { servers: [party.key()].into(), ..Topics::default() });
        (client, feed)
    };
    let mut clients = vec![];
    // Dials under way hold files too, and this one process has them all.
    for group in bond(market, parties).await.chunks(1000) {
        clients.extend(group.iter().map(join));
        sleep(SPAN / 10).await;
    }
    let served = |clients: &[(Client, _)]| clients.iter().filter(|it| it.0.is_ready()).count();
    for what in ["too many", "still too many"] {
        observe(replicas, market, what).await;
        println!("{} of {parties} are served", served(&clients));
    }
    let left = Instant::now();
    clients.drain(..clients.len() * 3 / 4).for_each(|(_, feed)| feed.abort());
    while served(&clients) < clients.len() {
        sleep(SPAN / 100).await;
    }
    println!("the first three quarters leave; the rest are served after {:.1?}", left.elapsed());
}

/// Each opens streams of heartbeats at the leader, as fast as they are answered.
pub async fn hogs(replicas: &Replicas, market: &Arc<Market>, parties: u32) {
    let leader = replicas.leader().await as u64;
    observe(replicas, market, "calm").await;
    for party in bond(market, parties).await {
        let judge = replicas.founding.cluster.as_party(&party).dial(leader).await.unwrap();
        for judge in std::iter::repeat_n(judge, CALLS_PER_HOG) {
            tokio::spawn(
                async move { while judge.heartbeats(Pace::Quick).next().await.is_some() {} },
            );
        }
    }
    observe(replicas, market, "flooded").await;
}
