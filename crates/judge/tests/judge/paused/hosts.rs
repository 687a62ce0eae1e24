//! Processes that each have their own idea of where the replicas are. Two may run as one replica.

use std::io;
use std::ops::Index;

use parking_lot::Mutex;
use tollgate_judge::{
    Disk, HistoryId, HistoryStart, Operator, OperatorRecord, Peers, Report, Stopped, Vouch,
    restore_onto,
};
use tollgate_protocol::{Credits, Query, Reply, TERMS_PER_EPOCH};
use tollgate_wire::{Addresses, Relocation};

use super::*;
use crate::memory::operator;

/// Time for many elections and roll calls.
pub const A_WHILE: Duration = Duration::from_secs(10);

/// Every process that has been started, in order. The first five are the first of each replica.
pub(super) struct Hosts {
    processes: Vec<(Node, Switch)>,
    /// Leads the operator to each replica's latest process.
    latest: Switch,
    pub record: Arc<Mutex<OperatorRecord>>,
    /// What the operator's own clock reads at a restore.
    pub operators_clock_s: u64,
}

impl Default for Hosts {
    fn default() -> Self {
        let record = Arc::new(OperatorRecord::NEW.into());
        Self { processes: vec![], latest: Switch::default(), record, operators_clock_s: 0 }
    }
}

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
    /// Whether the operator has restored a backup on it, and so runs `operator wait` once it has started.
    pub is_restored: bool,
}

impl Start {
    pub async fn restored(backup: &[u8]) -> Self {
        let start = Self { is_restored: true, ..Self::default() };
        restore_onto(&genesis(), backup, &*start.state, &start.log, start.state.payloads.clone())
            .await
            .unwrap();
        start
    }
}

pub fn random_history_id() -> HistoryId {
    HistoryId(STARTS.fetch_add(1, Ordering::Relaxed))
}

impl Index<usize> for Hosts {
    type Output = Node;

    fn index(&self, process: usize) -> &Node {
        &self.processes[process].0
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
        hosts.operator().begin_when_ready(random_history_id()).await.unwrap();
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
            payloads: start.state.payloads.clone(),
            draw_secret: [7; 32],
            log: log.clone(),
            state: start.state.clone(),
            network: Arc::new(cable),
            cpu: cpu.clone(),
            consensus: tokio::runtime::Handle::current(),
            boot: Boot(self.processes.len() as u64),
            started_us: start.started_us,
            wall_clock_s: start.wall_clock_s,
            relocation: (start.serial > 0).then_some(relocation),
        };
        let identity = replica_identity(id);
        let log_retention_bytes = if start.keeps_short_log { RETENTION_BYTES } else { 64 << 20 };
        let config = Config { id, genesis: genesis(), identity, log_retention_bytes };
        let replica = Replica::start(config, host).await.unwrap();
        self.latest.send_modify(|names| _ = names.insert(id, replica.clone()));
        if start.is_restored {
            self.run_operator_wait(id);
        }
        self.processes.push((
            Node { id, replica, log, state: start.state, cpu, is_mute, loss: <_>::default() },
            names,
        ));
        self.processes.len() - 1
    }

    pub fn operator(&self) -> Operator<&Mutex<OperatorRecord>> {
        operator(&self.latest, &genesis(), identity(0), &self.record)
    }

    /// Does what `operator wait` does, for as long as the disk of replica `id` is marked as restored.
    fn run_operator_wait(&self, id: ReplicaId) {
        let latest = self.latest.clone();
        let record = self.record.clone();
        let clock_s = self.operators_clock_s;
        tokio::spawn(async move {
            let operator =
                Operator { clock_s, ..operator(&latest, &genesis(), identity(0), &record) };
            sleep(MOMENT).await;
            while operator.peers.report(id).await.is_ok_and(|it| it.disk == Disk::Restored) {
                _ = operator.begin_if_due(random_history_id()).await;
                sleep(MOMENT).await;
            }
        });
    }

    pub async fn vouch(&self, process: usize, accepts_loss: bool) -> io::Result<Report> {
        let id = self[process].id;
        let peers = self.peers(process);
        let vouch = Vouch { boot: peers.report(id).await?.boot, accepts_loss, known_epoch: 0 };
        peers.vouch(id, &identity(0).sign(genesis().cluster, vouch)).await
    }

    /// Has `signer` order `process` to salvage the judge from its own log, into `epoch`. The operator's own
    /// checks are left out, so only the replica's can refuse.
    pub async fn salvage_as(
        &self,
        signer: &Identity,
        process: usize,
        epoch: u64,
    ) -> io::Result<Report> {
        let mut reports = vec![];
        for id in 0..5 {
            reports.push(self.operator().peers.report(id).await?);
        }
        let id = self[process].id;
        let start = HistoryStart::after(&reports, random_history_id(), epoch * TERMS_PER_EPOCH);
        let start = HistoryStart { from: reports[id as usize].last, ..start };
        self.peers(process).begin_history(id, &signer.sign(genesis().cluster, start)).await
    }

    /// Salvages the judge from the log of `process`, into epoch 7.
    pub async fn salvage(&self, process: usize) -> io::Result<Report> {
        self.salvage_as(&identity(0), process, 7).await
    }

    pub async fn backup(&self, process: usize) -> Vec<u8> {
        let mut backup = vec![];
        let peers = self.peers(process);
        peers.back_up(self[process].id, genesis().cluster, &mut backup).await.unwrap();
        backup
    }

    /// Kills `process`, and starts another on `backup`.
    pub async fn restore_one(&mut self, process: usize, backup: &[u8]) -> usize {
        self.kill(process);
        self.start(self[process].id as usize, Start::restored(backup).await).await
    }

    pub fn epoch(&self, process: usize) -> u64 {
        self[process].replica.status().term / TERMS_PER_EPOCH
    }

    /// Cuts the power of `process`, and returns its disk.
    pub fn kill(&self, process: usize) -> Start {
        let node = &self[process];
        node.replica.stop();
        self.processes[process].1.send_replace(<_>::default());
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
            self.name(&self.processes[process].1, group);
        }
    }

    /// Has `process` no longer find the replica of `other`.
    pub fn hide(&self, process: usize, other: usize) {
        self.processes[process].1.send_modify(|names| _ = names.remove(&self[other].id));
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
        let (switch, id) = (self.processes[process].1.clone(), self[process].id);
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

    /// Whether `process` has stopped because the judge has gone on without its entries.
    pub fn is_undone(&self, process: usize) -> bool {
        matches!(self[process].replica.stopped().now_or_never(), Some(Stopped::Undone(_)))
    }

    pub fn obstacle(&self, process: usize) -> String {
        self[process].replica.status().waiting_because.unwrap_or_default()
    }
}
