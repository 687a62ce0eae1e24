//! A replica's state machine without the replica, for a process that only reads the log.
//!
//! It runs the very code that replicas run, so it makes the same heads and snapshots as an honest one.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tollgate_protocol::{
    Effect, Event, Genesis, Head, PartyKey, Refusal, Snapshot, Topics, Transaction, Verifier,
    all_valid,
};
use tollgate_rules::{Entry, Rules};
use tollgate_wire::{Cursor, EventBatch, Record};

use crate::halt::{Halt, Stopped};
use crate::host::{Cpu, Export, LocalHost, LogEntry, Pool, Staged};
use crate::state::{Buffer, Checkpoint, Command, Effects, Machine};
use crate::store::{FileLog, FileState, claim_directory};
use crate::{Position, Threads};

impl LocalHost {
    /// Real files in `data`, and real threads. Those stop when the second value is dropped.
    pub fn open(data: &Path) -> io::Result<(Self, impl Send + use<>)> {
        let threads = Threads::start(false)?;
        claim_directory(data)?;
        let state = Arc::new(FileState::open(&data.join("state"))?);
        let log = Arc::new(FileLog::open(&data.join("log"))?);
        Ok((Self { log, state, cpu: Arc::new(threads.cpu()) }, threads))
    }
}

/// An entry that has passed every check that needs no state, but for those of withheld evidence.
pub struct CheckedEntry {
    entry: LogEntry,
    commands: Vec<Command>,
    /// Where each lies in the entry.
    spans: Vec<Range<usize>>,
}

impl CheckedEntry {
    /// An honest replica puts no entry in the log that is refused here.
    pub fn new(genesis: &Genesis, record: Record) -> Result<Self, Refusal> {
        let mut commands = vec![];
        let mut signatures = vec![];
        let mut spans = vec![];
        for (span, command) in Command::spans_in(&record.commands) {
            let command = command?;
            if let Command::Rules(entry) = &command {
                entry.check_given_form(genesis.cluster, &mut signatures)?;
            }
            commands.push(command);
            spans.push(span);
        }
        all_valid(&Verifier::default().verify(&signatures))?;
        let position = Position { term: record.term, index: record.index };
        Ok(Self { entry: LogEntry { position, commands: record.commands }, commands, spans })
    }
}

/// The rules, as a [`Witness`] sees them.
pub type LiveRules = Rules<Buffer>;

/// A signer, some of its transactions, and what became of each.
pub type Transactions<'a> = (PartyKey, &'a [Transaction], &'a [Result<Effect, Refusal>]);

/// What an entry held, and what came of it.
pub struct AppliedEntry<'a> {
    /// Its place in the log.
    pub index: u64,
    /// In order.
    pub transactions: Vec<Transactions<'a>>,
    /// In order.
    pub events: &'a [Event],
    /// The leader's wall clock, if the entry tells it.
    pub unix_ms: Option<u64>,
}

/// Waits until what a [`Witness`] had been told is durable.
pub type Durable = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// Keeps a record of its own beside the state. No checkpoint gets ahead of that record, so after a
/// restart the witness is told some entries again, and misses none. It is called on the rules' thread.
pub trait Witness: Send + Sync + 'static {
    /// The state has been opened or replaced, and is as of entry `index`.
    fn resume(&self, index: u64, rules: &mut LiveRules) -> io::Result<()>;

    /// The next entry has been applied.
    fn record(&self, entry: &AppliedEntry, rules: &mut LiveRules) -> io::Result<()>;

    /// Starts to write all that it has been told.
    fn flush(&self, rules: &mut LiveRules) -> io::Result<Durable>;
}

/// The state that a log leads to.
pub struct LogReplayer {
    machine: Arc<Machine>,
    cpu: Arc<dyn Cpu>,
    halt: Halt,
    witness: Option<Arc<dyn Witness>>,
    /// The checkpoint that is being written. The lock is held for every change to the state.
    writing: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl LogReplayer {
    /// The state as of the last checkpoint.
    pub async fn open(
        genesis: Genesis,
        host: LocalHost,
        witness: Option<Arc<dyn Witness>>,
    ) -> io::Result<Self> {
        let halt = Halt::default();
        let cpu = host.cpu.clone();
        let opening = cpu.run(Pool::Rules, {
            let halt = halt.clone();
            move || Machine::open_apart(&genesis, host, halt)
        });
        let machine = Arc::new(opening.await?.map_err(io::Error::other)?);
        let log_replayer = Self { machine, cpu, halt, witness, writing: Mutex::default() };
        log_replayer.resume_witness().await.map(|()| log_replayer)
    }

    /// The index of the last entry that has been applied.
    pub fn applied(&self) -> u64 {
        self.machine.applied().index
    }

    /// The number of the last head that it has made.
    pub fn latest_head(&self) -> u64 {
        self.machine.heads().borrow().latest()
    }

    /// The head that it has made with this number, unless that is hours old.
    pub fn head(&self, number: u64) -> Option<Head> {
        let heads = self.machine.heads();
        let head = heads.borrow().from(number).next().map(|kept| kept.head);
        head.filter(|head| head.number == number)
    }

    /// The snapshot that it has lately made after entry `index`, if it has.
    pub fn snapshot(&self, index: u64) -> Option<Snapshot> {
        *self.machine.hashes().borrow().snapshots.get(&index)?
    }

    /// The same, once it is no longer hashing.
    pub async fn finished_snapshot(&self, index: u64) -> Option<Snapshot> {
        self.machine.hash_at(index).await.ok().and_then(|_| self.snapshot(index))
    }

    /// The rows of the next snapshot that it makes, and their head.
    pub fn next_snapshot(&self) -> impl Future<Output = Option<(Head, Export)>> + use<> {
        let rows = self.machine.next_hashed_rows();
        async { rows.await.ok() }
    }

    /// Whether anyone may read every answer, by the entries that have been applied.
    pub fn is_public(&self) -> bool {
        self.machine.progress().borrow().is_public
    }

    /// As a replica's feed.
    pub fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.machine.feed.follow(after, topics).boxed()
    }

    /// Waits until a disk has failed.
    pub async fn stopped(&self) -> Stopped {
        self.halt.stopped().await
    }

    /// Applies the next entries.
    pub async fn apply(&self, entries: Vec<CheckedEntry>) -> io::Result<()> {
        let mut writing = self.writing.lock().await;
        let (machine, witness) = (self.machine.clone(), self.witness.clone());
        let apply = move || -> io::Result<Vec<_>> {
            let apply = |entry| apply(&machine, entry, witness.as_deref()).transpose();
            entries.into_iter().filter_map(apply).collect()
        };
        for (checkpoint, durable) in self.cpu.run(Pool::Rules, apply).await?? {
            // A disk that cannot keep up holds back the log, instead of filling memory.
            finish(&mut writing).await?;
            let (machine, halt) = (self.machine.clone(), self.halt.clone());
            let witnessed = durable.map(|durable| self.cpu.run(Pool::Disk, durable));
            *writing = Some(tokio::spawn(async move {
                if let Some(witnessed) = witnessed {
                    halt.disk(witnessed.await?)?;
                }
                machine.write(checkpoint).await
            }));
        }
        Ok(())
    }

    /// Replaces the state with the rows of a snapshot at `head`.
    pub async fn install(&self, staged: Box<dyn Staged>, head: Head) -> io::Result<()> {
        let mut writing = self.writing.lock().await;
        finish(&mut writing).await?;
        self.machine.install(staged, Position { term: head.term, index: head.index }).await?;
        self.resume_witness().await
    }

    /// Has the witness write what it has been told, and does not wait for that.
    pub async fn flush_witness(&self) -> io::Result<()> {
        self.tell_witness(|witness, _, rules| witness.flush(rules).map(drop)).await
    }

    async fn resume_witness(&self) -> io::Result<()> {
        self.tell_witness(|witness, index, rules| witness.resume(index, rules)).await
    }

    async fn tell_witness(
        &self,
        tell: fn(&dyn Witness, u64, &mut LiveRules) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(witness) = self.witness.clone() else { return Ok(()) };
        let machine = self.machine.clone();
        let tell = move || tell(&*witness, machine.applied().index, &mut machine.rules());
        self.cpu.run(Pool::Rules, tell).await?
    }
}

impl Drop for LogReplayer {
    fn drop(&mut self) {
        self.halt.stop(Stopped::Asked);
    }
}

async fn finish(writing: &mut Option<JoinHandle<io::Result<()>>>) -> io::Result<()> {
    match writing.take() {
        Some(writing) => writing.await?,
        None => Ok(()),
    }
}

/// Returns the checkpoint that is due after `entry`, and what it must wait for.
fn apply(
    machine: &Machine,
    CheckedEntry { entry, commands, spans }: CheckedEntry,
    witness: Option<&dyn Witness>,
) -> io::Result<Option<(Checkpoint, Option<Durable>)>> {
    let (mut checkpoints, index) = (vec![], entry.position.index);
    let tell = |effects: &[Effects], events: &[Event], rules: &mut LiveRules| {
        witness.map_or(Ok(()), |it| it.record(&describe(index, &commands, effects, events), rules))
    };
    machine.apply_commands(
        &entry,
        spans.into_iter().zip(&commands).map(Ok),
        &mut checkpoints,
        tell,
    )?;
    let Some(checkpoint) = checkpoints.pop() else { return Ok(None) };
    let durable = witness.map(|witness| witness.flush(&mut machine.rules())).transpose()?;
    Ok(Some((checkpoint, durable)))
}

fn describe<'a>(
    index: u64,
    commands: &'a [Command],
    effects: &'a [Effects],
    events: &'a [Event],
) -> AppliedEntry<'a> {
    let mut applied = AppliedEntry { index, transactions: vec![], events, unix_ms: None };
    let mut effects = effects.iter();
    for command in commands {
        match command {
            Command::Rules(entry) => {
                let mut outcomes = &effects.next().expect("each has its effects")[..];
                let Entry::Transactions { batch, skipped } = entry else { continue };
                for transactions in batch.body.without(skipped) {
                    let own =
                        outcomes.split_off(..transactions.len()).expect("each act has an outcome");
                    applied.transactions.push((batch.signer, transactions, own));
                }
            }
            Command::WallClock { unix_ms } => applied.unix_ms = Some(*unix_ms),
            Command::HashState | Command::Checkpoint | Command::BeginHistory { .. } => {}
        }
    }
    applied
}
