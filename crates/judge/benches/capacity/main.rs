//! What the judge alone can take: five processes with two cores each, TLS, signatures and fsync on,
//! and parties that compute nothing.
//!
//! ```text
//! cargo bench -p tollgate-judge -- claims [COUNT]   throughput, of short and of long claims
//! cargo bench -p tollgate-judge -- claims-and-etcd [COUNT] the same, then etcd with rows as long
//! cargo bench -p tollgate-judge -- backlog [COUNT]  memory and disk, then restarts and wipes
//! cargo bench -p tollgate-judge -- pending [COUNT] [TOKENS] the same on one replica's store alone
//! cargo bench -p tollgate-judge -- storm [ANSWERS]  50 games on each, all played to the last step
//! cargo bench -p tollgate-judge -- moves [ANSWERS]  named moves, then whole games, then the same for etcd
//! cargo bench -p tollgate-judge -- games [GAMES]    whole games alone, 40,000 open at a time
//! cargo bench -p tollgate-judge -- followed [ANSWERS] the same with 49 followers to each, all open at once
//! cargo bench -p tollgate-judge -- failover [TIMES] the leader is killed, or paused, under claims
//! cargo bench -p tollgate-judge -- crowd [SERVERS]  a client for each: idle, selling, and in faults
//! cargo bench -p tollgate-judge -- sampling [WATCHERS] real traffic, with and without watchers that fetch 1%
//! cargo bench -p tollgate-judge -- excess [PARTIES] more clients than there are seats, and then fewer
//! cargo bench -p tollgate-judge -- hogs [PARTIES]   log time and receipts while they ask without pause
//! cargo bench -p tollgate-judge -- refusals [PARTIES] how far moves that are refused slow log time
//! ```
//!
//! After the count, `backlog` can be given the directory that `tollgate operator init` wrote for an
//! empty judge on other machines. It then says when a replica is to be killed, and waits for that.
//!
//! Replicas run as they are shipped. Set `TIME_CHECKS=1` to have them time each check, which costs a fifth.
//!
//! It reads `/proc` and needs a dozen cores, so it is for Linux.

mod backlog;
mod claims;
mod crowd;
mod etcd;
mod excess;
mod goods;
mod moves;
mod pending;
mod refusals;
mod replicas;
mod sampling;
mod storm;
#[path = "../../tests/judge/test_market.rs"]
mod test_market;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::task::JoinSet;
use tollgate_client::{Client, Party};

use crate::replicas::Replicas;
use crate::test_market::TestMarket;
use tollgate_allocator as _;

const SERVERS: u32 = 400;

fn main() {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let number =
        |place: usize, default| args.get(place).map_or(default, |it| it.parse().expect("a number"));
    let size = |default| number(1, default);
    let scenario = args.first().map_or("claims", String::as_str);
    match scenario {
        "replica" => return replicas::be_replica(size(0), args[2].as_ref()),
        "pending" => return pending::run(size(50_000_000), number(2, 127)),
        "solo" => {
            let solo = pending::be_solo([1, 2, 3].map(|place| number(place, 0)), args[4].as_ref());
            return tokio::runtime::Runtime::new().unwrap().block_on(solo);
        }
        _ => {}
    }
    let elsewhere = args.get(2).map(Path::new);
    if elsewhere.is_none() {
        replicas::leave_their_cores();
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut replicas = elsewhere.map_or_else(Replicas::start, Replicas::attach);
        let market = Market::open(&replicas).await;
        match scenario {
            "claims" => claims::run(replicas, &market, size(300_000), false).await,
            "claims-and-etcd" => claims::run(replicas, &market, size(300_000), true).await,
            "backlog" => backlog::run(&mut replicas, &market, size(14_000_000)).await,
            "storm" => storm::run(&replicas, &market, size(8000)).await,
            "refusals" => refusals::run(&replicas, &market, size(200) as usize).await,
            "crowd" => crowd::run(&mut replicas, &market, size(4000) as u32).await,
            "sampling" => sampling::run(&replicas, &market, size(200) as u32).await,
            "excess" => excess::too_many(&replicas, &market, size(20_000) as u32).await,
            "hogs" => excess::hogs(&replicas, &market, size(200) as u32).await,
            "moves" => moves::run(replicas, &market, size(8000)).await,
            "games" => moves::whole_games(&mut replicas, &market, size(40_000)).await,
            "followed" => moves::followed_games(&mut replicas, &market, size(80_000)).await,
            "failover" => failover(&mut replicas, &market, size(5)).await,
            other => panic!("there is no scenario `{other}`"),
        }
    });
}

struct Market {
    test_market: TestMarket,
    servers: Vec<Party>,
    nonces: AtomicU64,
}

impl Market {
    async fn open(replicas: &Replicas) -> Arc<Self> {
        let connect = |n| Client::connect_as(&replicas.founding.cluster, &test_market::identity(n));
        let clients = Vec::from_iter((0..8).map(connect));
        let test_market = TestMarket::open(&clients[0], &replicas.founding.operator).await;
        let servers = (0..SERVERS)
            .zip(clients.iter().cycle())
            .map(|(n, client)| test_market.party(client, n));
        let servers = futures::future::join_all(servers).await;
        Arc::new(Self { test_market, servers, nonces: AtomicU64::new(0) })
    }

    /// Files one claim, as the next server in turn, and gives the time to its receipt.
    async fn sell(self: Arc<Self>) -> Duration {
        let nonce = self.nonces.fetch_add(1, Ordering::Relaxed);
        let server = &self.servers[nonce as usize % self.servers.len()];
        let claim = self.test_market.claim(server.key(), nonce);
        let ready = Instant::now();
        server.claim(&claim).await.unwrap();
        ready.elapsed()
    }

    /// Files claims on a schedule until `work` ends, and gives their receipt times.
    async fn beside<T>(
        self: &Arc<Self>,
        per_second: u32,
        work: impl Future<Output = T>,
    ) -> (T, Times) {
        let market = self.clone();
        beside(per_second, move || market.clone().sell(), work).await
    }
}

/// Starts a sale on a schedule until `work` ends, and gives the times that they report.
async fn beside<T, S: Future<Output = Duration> + Send + 'static>(
    per_second: u32,
    sell: impl Fn() -> S + Send + 'static,
    work: impl Future<Output = T>,
) -> (T, Times) {
    let sales = Arc::new(Mutex::new(JoinSet::new()));
    let selling = sales.clone();
    let schedule = tokio::spawn(async move {
        let mut due = tokio::time::interval(Duration::from_secs(1) / per_second);
        loop {
            due.tick().await;
            selling.lock().spawn(sell());
        }
    });
    let result = work.await;
    schedule.abort();
    let sales = std::mem::take(&mut *sales.lock());
    (result, Times::new(sales.join_all().await))
}

struct Times(Vec<Duration>);

impl Times {
    fn new(mut times: Vec<Duration>) -> Self {
        times.sort();
        Self(times)
    }

    fn percentile(&self, percent: usize) -> Duration {
        self.0[(self.0.len() - 1) * percent / 100]
    }
}

impl std::fmt::Display for Times {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.percentile(percent));
        write!(f, "{} with p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", self.0.len())
    }
}

async fn failover(replicas: &mut Replicas, market: &Arc<Market>, times: u64) {
    for (signal, what) in [(Signal::KILL, "killed"), (Signal::STOP, "paused")] {
        for _ in 0..times {
            let leader = replicas.leader().await;
            let outage = async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                replicas.signal(leader, signal);
                tokio::time::sleep(Duration::from_secs(2)).await;
            };
            println!("leader {what}; receipts: {}", market.beside(2300, outage).await.1);
            replicas.restart(leader, false);
            replicas.serving(leader).await;
        }
    }
}
