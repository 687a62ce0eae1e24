//! What parties cost when each has a client and connections of its own, as a process has.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::task::AbortHandle;
use tokio::time::sleep;
use tollgate_client::{Client, Party};
use tollgate_protocol::Topics;
use tollgate_wire::REPLICAS;

use crate::replicas::Replicas;
use crate::test_market::{OUTPUT, PROMPT, identity};
use crate::{Market, Times, beside};

/// Clear of the other scenarios' numbers.
pub const FIRST_PARTY: u32 = 1 << 21;
const SERVERS_PER_WATCHER: u32 = 20;
const PURCHASES_PER_S: u32 = 2300;
const SECOND: Duration = Duration::from_secs(1);

struct Crowd {
    market: Arc<Market>,
    servers: Vec<Party>,
    watchers: Vec<Party>,
}

pub async fn run(replicas: &mut Replicas, market: &Arc<Market>, servers: u32) {
    measure(replicas, "alone", sleep(10 * SECOND)).await;
    let crowd = Crowd::gather(replicas, market, servers).await;
    // Until the lines that the opening took have been closed.
    sleep(25 * SECOND).await;
    measure(replicas, "idle", sleep(10 * SECOND)).await;
    let (_, times) = measure(replicas, "selling", crowd.sell_during(sleep(10 * SECOND))).await;
    println!("receipts at {PURCHASES_PER_S} a second: {times}");

    for (signal, what) in [(Signal::KILL, "killed"), (Signal::STOP, "paused")] {
        let leader = replicas.leader().await;
        for (id, role) in [(leader, "leader"), ((leader + 1) % REPLICAS, "follower")] {
            let leads = replicas.leader().await == id && role == "follower";
            let id = (id + usize::from(leads)) % REPLICAS;
            let outage = async {
                sleep(SECOND).await;
                replicas.signal(id, signal);
                sleep(3 * SECOND).await;
            };
            println!("{role} {what}; receipts: {}", crowd.sell_during(outage).await.1);
            replicas.restart(id, false);
            replicas.serving(id).await;
        }
    }

    (0..REPLICAS).for_each(|id| replicas.signal(id, Signal::KILL));
    sleep(5 * SECOND).await;
    let restarted = Instant::now();
    (0..REPLICAS).for_each(|id| replicas.restart(id, false));
    let is_back = async |party: &Party| {
        party.client().account(party.key()).await;
        restarted.elapsed()
    };
    let all = join_all(crowd.servers.iter().chain(&crowd.watchers).map(is_back));
    let times = measure(replicas, "after a power cut", all).await;
    println!("from the restart until each party has had a reply: {}", Times::new(times));
}

/// Prints the cores that each replica uses during `work`.
pub async fn measure<T>(replicas: &Replicas, what: &str, work: impl Future<Output = T>) -> T {
    let (before, started) = (replicas.cpu(), Instant::now());
    let result = work.await;
    let cores = |((_, before), (_, after)): (&(u32, Duration), (u32, Duration))| {
        format!("{:.3}", (after - *before).div_duration_f64(started.elapsed()))
    };
    let cores = Vec::from_iter(before.iter().zip(replicas.cpu()).map(cores)).join(", ");
    let connection_mib = replicas.highest("connection_bytes").await / f64::from(1 << 20);
    println!("{what}: {cores} cores; connections are charged at most {connection_mib:.0} MiB");
    replicas.print(&before).await;
    result
}

pub fn allow_all_files() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
}

/// Reads `topics` until it is aborted.
pub fn follow(client: &Client, topics: Topics) -> AbortHandle {
    let mut feed = client.feed(topics);
    let reading = async move {
        loop {
            feed.next().await;
        }
    };
    tokio::spawn(reading).abort_handle()
}

impl Crowd {
    /// Each party follows the feeds that its role does.
    async fn gather(replicas: &Replicas, market: &Arc<Market>, servers: u32) -> Arc<Self> {
        allow_all_files();
        let join = async |number| {
            let client = Client::connect_as(&replicas.founding.cluster, &identity(number));
            market.test_market.party(&client, number).await
        };
        let numbers = FIRST_PARTY..FIRST_PARTY + servers + servers / SERVERS_PER_WATCHER;
        let mut parties: Vec<_> = stream::iter(numbers).map(join).buffered(32).collect().await;
        let watchers = parties.split_off(servers as usize);
        for server in &parties {
            follow(server.client(), Topics { servers: [server.key()].into(), ..Topics::default() });
        }
        for watcher in &watchers {
            follow(
                watcher.client(),
                Topics { claim_notes: true, overturnings: true, ..<_>::default() },
            );
            follow(watcher.client(), Topics { games: true, ..Topics::default() });
        }
        Arc::new(Self { market: market.clone(), servers: parties, watchers })
    }

    /// Sells on a schedule until `work` ends. The times include the reads before each claim.
    async fn sell_during<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> (T, Times) {
        let crowd = self.clone();
        beside(PURCHASES_PER_S, move || crowd.clone().sell(), work).await
    }

    /// Asks the judge what a server does: whether the user can pay, and whether it has bought this.
    async fn sell(self: Arc<Self>) -> Duration {
        let nonce = self.market.nonces.fetch_add(1, Ordering::Relaxed);
        let server = &self.servers[nonce as usize % self.servers.len()];
        let (client, claim) = (server.client(), self.market.test_market.claim(server.key(), nonce));
        let ordered = Instant::now();
        client.purchase(claim.order.signer, claim.order.id(client.cluster())).await;
        server.claim(&claim, &PROMPT, &OUTPUT).await.unwrap();
        ordered.elapsed()
    }
}
