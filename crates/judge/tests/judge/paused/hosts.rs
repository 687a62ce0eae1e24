//! Processes that each have their own idea of where the replicas are. Two may run as one replica.

use std::ops::Index;

use tollgate_judge::Peers;
use tollgate_protocol::{Credits, Query, Reply};
use tollgate_wire::{Addresses, Relocation};

use super::*;

/// Time for many elections and roll calls.
pub const A_WHILE: Duration = Duration::from_secs(10);

/// Every process that has been started, in order. The first five are the first of each replica.
#[derive(Default)]
pub(super) struct Hosts(Vec<(Node, Switch)>);

/// What a process is started with. The default is an empty disk, the first cluster file and a
/// clock that is far behind.
#[derive(Default)]
pub struct Start {
    pub log: Log,
    pub state: Arc<State>,
    pub serial: u64,
    pub started_us: u64,
    pub wall_clock_s: Option<fn() -> u64>,
    pub keeps_short_log: bool,
}

impl Index<usize> for Hosts {
    type Output = Node;

    fn index(&self, process: usize) -> &Node {
        &self.0[process].0
    }
}

impl Hosts {
    /// Five that have acknowledged a balance of 100, and their numbers with the leader's first.
    pub async fn founded() -> (Self, [usize; 5]) {
        let (mut hosts, mut all) = (Self::default(), [0, 1, 2, 3, 4]);
        for id in all {
            hosts.start(id, Start { started_us: 1000, ..Start::default() }).await;
        }
        hosts.connect(&all);
        assert!(hosts.issue(&all, 100).await);
        hosts.assert_balance(&all, 100).await;
        all.sort_by_key(|&it| hosts[it].replica.status().role != Role::Leader);
        (hosts, all)
    }

    /// Starts a process of replica `id` that can call nobody.
    pub async fn start(&mut self, id: usize, start: Start) -> usize {
        let (id, names, log) = (id as ReplicaId, Switch::default(), Arc::new(start.log));
        let (cpu, is_mute) = (Arc::new(Processor::default()), Arc::<AtomicBool>::default());
        let at = Addresses { parties: "a:1".into(), peers: "a:2".into(), http: "a:3".into() };
        let relocation = Relocation::sign(&genesis(), &identity(0), id, start.serial, at);
        let cable =
            Cable { switch: names.clone(), id, is_mute: is_mute.clone(), delays: Arc::default() };
        let host = Host {
            draw_secret: [7; 32],
            log: log.clone(),
            state: start.state.clone(),
            network: Arc::new(cable),
            cpu: cpu.clone(),
            consensus: tokio::runtime::Handle::current(),
            boot: Boot(self.0.len() as u64),
            started_us: start.started_us,
            wall_clock_s: start.wall_clock_s,
            relocation: (start.serial > 0).then_some(relocation),
        };
        let identity = replica_identity(id);
        let log_retention_bytes = if start.keeps_short_log { RETENTION_BYTES } else { 64 << 20 };
        let config = Config { id, genesis: genesis(), identity, log_retention_bytes };
        let replica = Replica::start(config, host).await.unwrap();
        self.0.push((
            Node { id, replica, log, state: start.state, cpu, is_mute, loss: <_>::default() },
            names,
        ));
        self.0.len() - 1
    }

    /// Cuts the power of `process`, and returns its disk.
    pub fn kill(&self, process: usize) -> Start {
        let node = &self[process];
        node.replica.stop();
        self.0[process].1.send_replace(<_>::default());
        Start { log: node.log.after_power_cut(), state: node.state.clone(), ..Start::default() }
    }

    /// Kills `process`, and starts another on its disk.
    pub async fn restart(&mut self, process: usize) -> usize {
        self.start(self[process].id as usize, self.kill(process)).await
    }

    /// Kills `process`, and starts another on an empty disk.
    pub async fn wipe(&mut self, process: usize) -> usize {
        self.kill(process);
        self.start(self[process].id as usize, Start::default()).await
    }

    /// Has each of `group` find the others, and nobody else. A call that is open stays so, even if
    /// its replica's name now leads to another process.
    pub fn connect(&self, group: &[usize]) {
        for &process in group {
            self.name(&self.0[process].1, group);
        }
    }

    /// Has `process` no longer find the replica of `other`.
    pub fn hide(&self, process: usize, other: usize) {
        self.0[process].1.send_modify(|names| _ = names.remove(&self[other].id));
    }

    /// A client that reaches whichever processes `names` leads to.
    pub fn client(&self, names: &Switch, group: &[usize]) -> Client {
        self.name(names, group);
        Client::new(genesis(), Dialer(names.clone()), 0)
    }

    pub fn name(&self, names: &Switch, group: &[usize]) {
        names.send_replace(
            group.iter().map(|&it| (self[it].id, self[it].replica.clone())).collect(),
        );
    }

    /// The operator's way to `process`.
    pub fn peers(&self, process: usize) -> Peers {
        let (switch, id) = (self.0[process].1.clone(), self[process].id);
        Peers::new(Arc::new(Cable { switch, id, is_mute: Arc::default(), delays: Arc::default() }))
    }

    /// Whether any of `group` acknowledges a balance of `total` within a while.
    pub async fn issue(&self, group: &[usize], total: u64) -> bool {
        let transactions =
            vec![Transaction::Issue { to: identity(9).key(), total: Credits(total) }];
        let trying = async {
            for &process in group.iter().cycle() {
                let mut acks = self[process].submit(&identity(0), transactions.clone(), 1);
                let ack = timeout(SECOND, acks.next()).await.ok().flatten();
                if ack.is_some_and(|ack| matches!(ack.response, Response::Outcomes(_))) {
                    return;
                }
                sleep(MOMENT).await;
            }
        };
        timeout(A_WHILE, trying).await.is_ok()
    }

    /// The balance by a linearizable read of `process`, if it answers one within a while.
    pub async fn balance(&self, process: usize) -> Option<u64> {
        let reading = async {
            loop {
                match self[process].replica.query(Query::Account(identity(9).key())).await {
                    Ok(Reply::Account(account)) => {
                        return account.map_or(0, |it| it.funds.balance.0);
                    }
                    _ => sleep(MOMENT).await,
                }
            }
        };
        timeout(A_WHILE, reading).await.ok()
    }

    pub async fn assert_balance(&self, group: &[usize], balance: u64) {
        for &process in group {
            assert_eq!(self.balance(process).await, Some(balance), "process {process}");
        }
    }

    pub async fn assert_silent(&self, group: &[usize]) {
        for &process in group {
            assert_eq!(self.balance(process).await, None, "process {process}");
        }
    }

    pub fn leads(&self, process: usize) -> bool {
        self[process].replica.status().role == Role::Leader
    }

    pub fn obstacle(&self, process: usize) -> String {
        self[process].replica.status().waiting_because.unwrap_or_default()
    }
}
