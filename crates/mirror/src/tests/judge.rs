//! Five replicas' keys, and two real state machines: one runs the log, and one what deviants run instead.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tempfile::TempDir;
use tokio::sync::watch;
use tollgate_judge_state::host::StateDisk;
use tollgate_judge_state::state::{CHAIN_ROW, ChainStart, ORIGIN_ROW, withhold_commands};
use tollgate_judge_state::{CheckedEntry, LocalHost, LogReplayer};
use tollgate_protocol::*;
use tollgate_rules::{Entry, FORMAT};
use tollgate_wire::{Record, *};

const CLUSTER: ClusterId = ClusterId([1; 32]);
const OPERATOR: u8 = 9;
/// How the log marks a command of the rules, and one that asks for a snapshot.
const RULES: u8 = 0;
const HASH_STATE: u8 = 1;

fn key(no: u8) -> Identity {
    Identity::from_secret([no; 32])
}

pub fn sign<T: Signable>(replica: usize, body: T) -> Signed<T> {
    key(replica as u8).sign(CLUSTER, body)
}

fn issue_signed_by(signer: u8, to: u8, total: u64) -> Vec<u8> {
    let transactions = vec![Transaction::Issue { to: key(to).key(), total: Credits(total) }];
    let batch = key(signer).sign_batch(CLUSTER, Batch { transactions }).for_the_log();
    let batch = LoggedBatch { signer: key(OPERATOR).key(), ..batch };
    encode(&(RULES, Entry::Transactions { batch, skipped: vec![] }))
}

/// Commands of about this size that change nothing.
pub fn filler(bytes: usize) -> Vec<u8> {
    let tick = encode(&(RULES, Entry::Tick { step_ms: 0 }));
    tick.repeat(bytes / tick.len())
}

pub fn issue(total: u64) -> Vec<u8> {
    issue_to(20, total)
}

pub fn issue_to(party: u8, total: u64) -> Vec<u8> {
    issue_signed_by(OPERATOR, party, total)
}

pub fn party(no: u32) -> PartyKey {
    let mut secret = [0xff; 32];
    secret[..4].copy_from_slice(&no.to_le_bytes());
    Identity::from_secret(secret).key()
}

pub fn issue_to_each(parties: Range<u32>) -> Vec<u8> {
    let transactions =
        Vec::from_iter(parties.map(|no| Transaction::Issue { to: party(no), total: Credits(1) }));
    let command = |transactions: &[Transaction]| {
        let batch = key(OPERATOR)
            .sign_batch(CLUSTER, Batch { transactions: transactions.to_vec() })
            .for_the_log();
        encode(&(RULES, Entry::Transactions { batch, skipped: vec![] }))
    };
    transactions.chunks(50).flat_map(command).collect()
}

/// The operator sends `transaction`.
pub fn operators(transaction: Transaction) -> Vec<u8> {
    let batch = Batch { transactions: vec![transaction] };
    let batch = key(OPERATOR).sign_batch(CLUSTER, batch).for_the_log();
    encode(&(RULES, Entry::Transactions { batch, skipped: vec![] }))
}

/// It names the operator, and a replica has signed it.
pub fn forged_issue(total: u64) -> Vec<u8> {
    issue_signed_by(0, 20, total)
}

/// What the replicas serve.
#[derive(Clone, Default)]
pub struct Script {
    pub records: Vec<Record>,
    /// Each replica's heads and snapshots.
    pub signed: [Vec<LogPart>; REPLICAS],
    /// Entries up to this one are not served.
    pub compacted: u64,
    pub snapshot: Option<(Snapshot, Vec<Row>)>,
    /// How often a replica has been asked for a snapshot.
    pub snapshot_requests: watch::Sender<u64>,
    /// These replicas alter the entries and the rows that they send.
    pub garbling: Range<usize>,
    /// These send only the seals of step proofs and contradictions.
    pub withholding: Range<usize>,
    /// These do not answer.
    pub down: Range<usize>,
    /// These serve no part of the log, and say so before their first heartbeat.
    pub rejoining: Range<usize>,
    /// Streams end when this changes.
    pub boots: u64,
    /// The term that a replica's heartbeats name, if it sends any. It sends one for each change of
    /// this.
    pub pulsed_term: Option<u64>,
    /// The leader that they name.
    pub leader: Option<ReplicaId>,
    /// These replicas' heartbeats name the next epoch.
    pub boasting: Range<usize>,
}

struct Machine {
    log_replayer: LogReplayer,
    state: Arc<dyn StateDisk>,
    _files: (Box<dyn Send + Sync>, TempDir),
}

pub struct Scripted {
    pub genesis: Genesis,
    pub script: watch::Sender<Script>,
    /// They sign the results of the second machine.
    pub deviants: Range<usize>,
    pub term: u64,
    /// Whether a mirror that is started now is told that its key is admitted.
    pub admits_mirrors: bool,
    log: Root,
    machines: [Machine; 2],
}

impl Scripted {
    pub async fn new() -> Self {
        let genesis = Genesis {
            cluster: CLUSTER,
            operator: key(OPERATOR).key(),
            replicas: std::array::from_fn(|replica| key(replica as u8).key()),
            settings: GameParams::default(),
            terms: Economics::default(),
        };
        let machine = async || {
            let data = tempfile::tempdir().unwrap();
            let (host, threads) = LocalHost::open(data.path()).unwrap();
            let state = host.state.clone();
            let log_replayer = LogReplayer::open(genesis.clone(), host, None).await.unwrap();
            Machine {
                log_replayer,
                state,
                _files: (Box::new(parking_lot::Mutex::new(threads)), data),
            }
        };
        let (machines, log) =
            ([machine().await, machine().await], Head::first(&genesis, FORMAT).log);
        Self {
            genesis,
            script: <_>::default(),
            deviants: 0..0,
            term: 1,
            admits_mirrors: false,
            log,
            machines,
        }
    }

    /// One that has issued 1, 2 and so on in its first seconds.
    pub async fn after(seconds: u64) -> Self {
        let mut judge = Self::new().await;
        for total in 1..=seconds {
            judge.second(issue(total)).await;
        }
        judge
    }

    pub fn network(&self) -> Network {
        Network(self.script.clone())
    }

    pub fn last_index(&self) -> u64 {
        self.script.borrow().records.len() as u64
    }

    pub fn last_head(&self) -> Head {
        let log_replayer = &self.machines[0].log_replayer;
        log_replayer.head(log_replayer.latest_head()).unwrap()
    }

    pub fn edit(&self, change: impl FnOnce(&mut Script)) {
        self.script.send_modify(change);
    }

    /// Commits `commands`, and then ticks as far as the next head.
    pub async fn second(&mut self, commands: Vec<u8>) -> Head {
        self.second_as(commands.clone(), [commands.clone(), commands]).await
    }

    /// The log says one thing, and each machine runs its own.
    pub async fn second_as(&mut self, logged: Vec<u8>, run: [Vec<u8>; 2]) -> Head {
        self.commit(logged, run).await;
        let step_ms = self.genesis.settings.max_tick_ms;
        let ticks = encode(&(RULES, Entry::Tick { step_ms })).repeat((1000 / step_ms) as usize);
        self.commit(ticks.clone(), [ticks.clone(), ticks]).await;
        self.sign_head()
    }

    /// The deviants sign other rows.
    pub async fn snapshot(&mut self) -> Snapshot {
        let rows = self.machines[0].log_replayer.next_snapshot();
        self.commit(vec![HASH_STATE], [vec![HASH_STATE], vec![HASH_STATE]]).await;
        let (head, (_, export)) = (self.sign_head(), rows.await.unwrap());
        let snapshot = self.machines[0].log_replayer.finished_snapshot(head.index).await.unwrap();
        self.edit(|script| {
            script.snapshot = Some((snapshot, export.rows.map(Result::unwrap).collect()));
            for (replica, signed) in script.signed.iter_mut().enumerate() {
                let rows = if self.deviants.contains(&replica) { head.log } else { snapshot.rows };
                signed.push(LogPart::Snapshot(sign(replica, Snapshot { head, rows }).into()));
            }
        });
        snapshot
    }

    /// Begins a new chain, as an upgrade does. Returns its start, and the rows there.
    pub async fn upgrade(&mut self) -> (Head, Vec<Row>) {
        self.snapshot().await;
        let (_, mut rows) = self.script.borrow().snapshot.clone().unwrap();
        let is_of_chain = |row: &mut Row| row.table == 0 && row.key.starts_with(CHAIN_ROW);
        let old_chain = Vec::from_iter(rows.extract_if(.., is_of_chain)).remove(0);
        let add = |rows: &mut Vec<Row>, key: &'static [u8], value: Vec<u8>| {
            rows.push(Row { table: 0, key: key.into(), value: value.into() });
            rows.sort_by_key(|row| (row.table, row.key.clone()));
        };
        add(&mut rows, ORIGIN_ROW, [&encode(&(FORMAT - 1))[..], &old_chain.value].concat());
        let start = ChainStart::of(rows.iter().cloned().map(Ok)).unwrap().unwrap();
        add(&mut rows, CHAIN_ROW, start.chain_row);
        for machine in &self.machines {
            let mut staged = machine.state.stage().unwrap();
            staged.extend(rows.clone()).unwrap();
            machine.log_replayer.install(staged, start.head).await.unwrap();
        }
        self.log = start.head.log;
        self.edit(|script| {
            script.signed = <_>::default();
            script.snapshot = None;
            script.compacted = start.head.index;
        });
        (start.head, rows)
    }

    pub async fn commit(&mut self, logged: Vec<u8>, run: [Vec<u8>; 2]) {
        let (term, index) = (self.term, self.last_index() + 1);
        let record = |commands: Vec<u8>| Record { term, index, commands: commands.into() };
        for (machine, commands) in self.machines.iter().zip(run) {
            let entry = CheckedEntry::new(&self.genesis, record(commands)).unwrap();
            machine.log_replayer.apply(vec![entry]).await.unwrap();
        }
        self.log = Head::link(FORMAT, self.log, term, index, &withhold_commands(&logged));
        self.edit(|script| script.records.push(record(logged)));
    }

    fn sign_head(&self) -> Head {
        let heads = self.machines.each_ref().map(|Machine { log_replayer, .. }| Head {
            log: self.log,
            ..log_replayer.head(log_replayer.latest_head()).unwrap()
        });
        self.edit(|script| {
            for (replica, signed) in script.signed.iter_mut().enumerate() {
                let head = heads[usize::from(self.deviants.contains(&replica))];
                signed.push(LogPart::Heads(vec![sign(replica, head)]));
            }
        });
        heads[0]
    }
}

pub struct Network(watch::Sender<Script>);

impl Dial for Network {
    fn replicas(&self) -> u64 {
        REPLICAS as u64
    }

    fn dial(&self, no: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let replica = Replica { no: no as usize, script: self.0.clone() };
        match self.0.borrow().down.contains(&replica.no) {
            true => ready(Err(Unavailable("it is down".to_owned()))).boxed(),
            false => ready(Ok(Arc::new(replica) as _)).boxed(),
        }
    }
}

struct Replica {
    no: usize,
    script: watch::Sender<Script>,
}

impl Replica {
    /// The items that `nth` finds, as they come.
    fn each(
        &self,
        first: usize,
        nth: impl Fn(&Script, usize) -> Option<LogPart> + Copy + Send + Sync + 'static,
    ) -> BoxStream<'static, LogPart> {
        let boots = self.script.borrow().boots;
        let next = move |(mut script, n): (watch::Receiver<Script>, usize)| async move {
            let found =
                script.wait_for(|it| it.boots != boots || nth(it, n).is_some()).await.ok()?;
            let part = nth(&found, n).filter(|_| found.boots == boots);
            drop(found);
            Some((part?, (script, n + 1)))
        };
        stream::unfold((self.script.subscribe(), first), next).boxed()
    }
}

impl Judge for Replica {
    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let (no, script) = (self.no, self.script.borrow().clone());
        let is_garbling = script.garbling.contains(&no);
        match request {
            _ if script.rejoining.contains(&no) => stream::empty().boxed(),
            LogRequest::Heads { from: u64::MAX } => {
                let latest =
                    script.signed[no].iter().rposition(|it| matches!(it, LogPart::Heads(_)));
                self.each(latest.unwrap_or(0), move |it, n| it.signed[no].get(n).cloned())
            }
            LogRequest::Heads { .. } => self.each(0, move |it, n| it.signed[no].get(n).cloned()),
            LogRequest::Entries { after } => self.each(after as usize, move |script, n| {
                let record = script.records.get(n)?.clone();
                Some(match record.index <= script.compacted {
                    true => LogPart::Compacted,
                    false if is_garbling => {
                        LogPart::Entries(vec![Record { commands: issue(1 << 40).into(), ..record }])
                    }
                    false if script.withholding.contains(&no) => {
                        let commands = withhold_commands(&record.commands).into_owned().into();
                        LogPart::Entries(vec![Record { commands, ..record }])
                    }
                    false => LogPart::Entries(vec![record]),
                })
            }),
            LogRequest::Snapshot => {
                script.snapshot_requests.send_modify(|count| *count += 1);
                let parts = script.snapshot.into_iter().flat_map(move |(snapshot, mut rows)| {
                    rows.truncate(rows.len() - usize::from(is_garbling));
                    let signed = LogPart::Snapshot(sign(no, snapshot).into());
                    [LogPart::Start(snapshot.head), LogPart::Rows(rows), signed]
                });
                stream::iter(parts).boxed()
            }
        }
    }

    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        let no = self.no;
        let next = move |(mut script, last): (watch::Receiver<Script>, Option<u64>)| async move {
            if script.borrow().rejoining.contains(&no) {
                tokio::task::yield_now().await;
            }
            let is_new = |it: &Script| it.pulsed_term.is_some() && it.pulsed_term != last;
            let found = script.wait_for(is_new).await.ok()?;
            let Script { pulsed_term, leader, .. } = *found;
            let term = pulsed_term? + TERMS_PER_EPOCH * u64::from(found.boasting.contains(&no));
            drop(found);
            let heartbeat = Heartbeat {
                term,
                leader,
                now: <_>::default(),
                lag_ms: 0,
                history: None,
                pause: None,
            };
            Some((heartbeat, (script, pulsed_term)))
        };
        stream::unfold((self.script.subscribe(), None), next).boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        unreachable!("a mirror sends no acts")
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        unreachable!("a mirror believes no reply")
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        unreachable!("a mirror makes its own feed")
    }
}
