//! One replica's log and state with no peers, for measuring a store too large to have five of.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tollgate_judge_state::payloads::{pack, read_transcript};
use tollgate_protocol::{Page, Payload, Query, Reply, encode};
use tollgate_rules::Entry;
use tollgate_wire::{Cluster, ReplicaSecrets};

use crate::halt::Halt;
use crate::host::LogEntry;
use crate::host::os::{
    AddressBook, FileLog, FileState, GrpcNetwork, Threads, claim_directory, payload_files,
};
use crate::state::{Bindings, Command, Effects, Machine, RulesReply};
use crate::{Boot, Config, Host, Position};

/// How much of the log is applied at once after a restart.
const REPLAYED_AT_ONCE_BYTES: usize = 256 << 10;

/// The files, threads and checkpoints of a real replica. Whatever it is given counts as committed,
/// and as having had its signatures and payloads checked.
pub struct Solo {
    machine: Arc<Machine>,
    host: Host,
    /// The checkpoint that is being written.
    writing: Option<JoinHandle<io::Result<()>>>,
    _threads: Threads,
}

impl Solo {
    /// Opens `data`, and applies its log since the last checkpoint.
    pub async fn open(
        data: &Path,
        cluster: &Cluster,
        secrets: &ReplicaSecrets,
    ) -> io::Result<Self> {
        let threads = Threads::start(true)?;
        let book = AddressBook::new(cluster, secrets).map_err(io::Error::other)?;
        claim_directory(data)?;
        let host = Host {
            state: Arc::new(FileState::open(&data.join("state"))?),
            log: Arc::new(FileLog::open(&data.join("log"))?),
            payloads: Arc::new(payload_files(data)?),
            network: Arc::new(GrpcNetwork::new(Arc::new(book), None)),
            cpu: Arc::new(threads.cpu()),
            consensus: Handle::current(),
            boot: Boot(0),
            draw_secret: [0; 32],
            started_us: 0,
            wall_clock_s: None,
            relocation: None,
        };
        let config = Config {
            id: secrets.replica,
            genesis: cluster.genesis.clone(),
            identity: secrets.identity(),
            log_retention_bytes: Config::LOG_RETENTION_BYTES,
        };
        let machine = host.open_machine(&config, Halt::default());
        let machine = Arc::new(machine.map_err(io::Error::other)?);
        let mut solo = Self { machine, host, writing: None, _threads: threads };
        while solo.machine.applied().index < solo.host.log.state().last.index {
            let unapplied = solo.machine.applied().index + 1..u64::MAX;
            solo.apply(solo.host.log.read(unapplied, REPLAYED_AT_ONCE_BYTES)?).await?;
        }
        Ok(solo)
    }

    /// Makes `commands` one durable entry, and gives the outcomes of their transactions. `payloads` are
    /// those of their claims, in order.
    pub async fn commit(
        &mut self,
        commands: Vec<Entry>,
        payloads: &[Arc<Payload>],
    ) -> io::Result<Effects> {
        let commands = Vec::from_iter(commands.into_iter().map(Command::Rules));
        let position = Position { term: 1, index: self.machine.applied().index + 1 };
        let ids = commands.iter().flat_map(Command::payload_ids);
        let payloads = Vec::from_iter(ids.zip(payloads.iter().map(|it| pack(it))));
        let store = &self.bindings().store;
        store.append(&payloads).and_then(|()| store.flush())?;
        payloads.iter().for_each(|(id, _)| _ = store.hold(id, position.index));
        let commands = Vec::from_iter(commands.iter().map(encode));
        let entry = LogEntry { position, commands: commands.concat().into() };
        let log = self.host.log.clone();
        log.append(entry.clone())?;
        let (flushed, outcomes) = tokio::join!(log.sync(), self.apply(vec![entry]));
        flushed.and(outcomes)
    }

    /// Answers from the state as it is, to an asker that has shown no key.
    pub async fn query(&self, query: Query) -> io::Result<Reply> {
        let Page { items, next } = match self.machine.query(query, None, || ()).await? {
            RulesReply::Whole(reply) => return Ok(reply),
            RulesReply::Headers(page) => page,
        };
        let read = |claim| {
            let transcript = read_transcript(&self.bindings().store, claim)?;
            transcript.ok_or_else(|| io::Error::other("a payload is missing"))
        };
        let items = items.iter().map(read).collect::<io::Result<_>>()?;
        Ok(Reply::Transcripts(Page { items, next }))
    }

    fn bindings(&self) -> &Bindings {
        self.machine.bindings().expect("a replica's machine has payloads")
    }

    async fn apply(&mut self, entries: Vec<LogEntry>) -> io::Result<Effects> {
        let (effects, checkpoints) = self.machine.apply(entries).await?;
        for checkpoint in checkpoints {
            if let Some(writing) = self.writing.take() {
                writing.await??;
                self.host.log.purge(*self.machine.checkpoints().borrow())?;
                let (index, live) = self.bindings().durable();
                let now = Duration::from_millis(self.machine.now().0);
                self.bindings().store.collect(&live, index, now)?;
            }
            self.writing = Some(tokio::spawn(self.machine.clone().write(checkpoint)));
        }
        Ok(effects.into_iter().flat_map(|entry| entry.effects).flatten().collect())
    }
}
