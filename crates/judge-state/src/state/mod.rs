//! The rules, applied to the log.
//!
//! Applying an entry writes to memory only. Now and then a *checkpoint* takes all those writes to
//! the disk at once, on another thread. The log holds everything since, so a restart opens the last
//! checkpoint and applies the rest again.

mod anchoring;
mod bindings;
mod buffer;
mod chain;
mod checkpoint;
mod command;
mod hashing;
mod headroom;
mod hints;
mod leases;
mod lineage;
mod origin;
mod replay;
mod schedule;
mod withholding;

use std::borrow::Borrow;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use tollgate_protocol::{
    AnswerNo, Effect, Event, Genesis, Head, KeptClaim, LogTime, Page, PartyKey, Query, ReceiptTree,
    Refusal, Reply, SignedDigest, Staffing, Transaction, Verifier, encoded_len,
};
use tollgate_rules::{Entry, Rules, Table};

use self::anchoring::Anchoring;
pub use self::bindings::{Bindings, live_answers};
pub use self::buffer::Buffer;
pub use self::chain::{CHAIN_ROW, STRETCH_BYTES};
pub use self::origin::{ChainStart, ORIGIN_ROW};
use tollgate_segments::Store;
use tollgate_wire::History;

use self::chain::{Chain, Heads};
pub use self::chain::{HEAD_PERIOD_MS, Milestones, head_in};
pub use self::checkpoint::Checkpoint;
pub use self::command::Command;
use self::hashing::Hashes;
use self::headroom::Headroom;
use self::hints::Hints;
pub use self::leases::Lease;
pub use self::lineage::{Fate, Lineage};
pub use self::replay::{Change, with_changes};
pub use self::schedule::ENTRY_OVERHEAD_BYTES;
use self::schedule::Schedule;
use self::withholding::PublicForm;
pub use self::withholding::{
    lacks_evidence, link_record, withhold_commands, withhold_records, withhold_rows,
};
use crate::feed::Feed;
use crate::halt::{Halt, Stopped};
use crate::host::{Export, LocalHost, LogEntry, Pool};
use crate::metrics::Metrics;
use crate::timing::{self, Stopwatch};
use crate::{Position, ReplicaId};

/// A follower meets a party's batch again in the leader's entry. These last a third of a second at full load.
const REMEMBERED_SIGNATURES: usize = 1 << 14;
/// Every server and the busier buyers, in 11 MiB.
const REMEMBERED_KEYS: usize = 1 << 15;
/// How much log a replica keeps by default: ten seconds of a storm, or nearly three minutes of a
/// busy market.
pub const LOG_RETENTION_BYTES: u64 = 512 << 20;

/// How many tables the rules have.
pub const TABLES: usize = Table::ALL.len();

/// What became of each transaction in a command.
pub type Effects = Vec<Result<Effect, Refusal>>;

/// What the rules say to a query.
#[expect(clippy::large_enum_variant, reason = "it is taken apart at once")]
pub enum RulesReply {
    /// The reply.
    Whole(Reply),
    /// A page of transcripts, less their payloads.
    Headers(Page<KeptClaim>),
}

/// What came of one entry.
pub struct AppliedEntry {
    /// The effects of each of its commands for the rules.
    pub effects: Vec<Effects>,
    /// Its receipts, if it gave any.
    pub receipts: Option<ReceiptTree>,
}

/// How far the state has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The last entry that has been applied.
    pub applied: Position,
    /// Log time after that entry.
    pub now: LogTime,
    /// See [`Rules::has_deferred`].
    pub has_deferred: bool,
    /// See [`Rules::awaits_draw`].
    pub awaits_draw: Option<AnswerNo>,
    /// Whether anyone may read every answer.
    pub is_public: bool,
    /// See [`Rules::is_closed`].
    pub is_closed: bool,
    /// See [`Rules::history_epoch`].
    pub history_epoch: u64,
}

/// The state machine: the rules, their hash chain and their checkpoints.
pub struct Machine {
    /// Used on the rules' thread, and for a moment when a checkpoint has been written.
    rules: Mutex<Rules<Buffer>>,
    progress: watch::Sender<Progress>,
    /// It changes before anybody is told of an entry.
    history: Mutex<History>,
    /// The last checkpoint that is durable.
    durable: watch::Sender<Position>,
    /// Held while the rows on the disk change, and by whoever needs them not to.
    rewriting: tokio::sync::Mutex<()>,
    schedule: Mutex<Schedule>,
    /// By how much the process was last found able to grow, until the schedule has taken it.
    spare_memory: Mutex<Option<isize>>,
    /// Only a replica keeps any.
    headroom: Option<Mutex<Headroom>>,
    /// It changes only with the rules locked.
    chain: Mutex<Chain>,
    heads: watch::Sender<Heads>,
    hashes: watch::Sender<Hashes>,
    anchoring: watch::Sender<Anchoring>,
    /// When the making of any hash last began, or came a step further.
    hashed_at: Mutex<Instant>,
    /// Those who wait for the rows that are hashed next.
    readers: Mutex<Vec<oneshot::Sender<(Head, Export)>>>,
    /// What admission may read of the state without locking the rules.
    pub hints: Hints,
    verifier: Verifier,
    /// The events of recent entries.
    pub feed: Feed,
    /// What the judge was founded with.
    pub genesis: Genesis,
    /// The replica's metrics.
    pub meters: Arc<Metrics>,
    /// A machine that only replays the log has no payloads.
    bindings: Option<Arc<Bindings>>,
    host: LocalHost,
    halt: Halt,
}

impl Machine {
    /// The state as of the last checkpoint. Blocks.
    pub fn open(
        genesis: &Genesis,
        id: ReplicaId,
        log_retention_bytes: u64,
        host: LocalHost,
        halt: Halt,
    ) -> Result<Self, Stopped> {
        let schedule = Schedule::new(id, log_retention_bytes);
        let machine = Self::open_with(genesis, schedule, host, halt)?;
        Ok(Self { headroom: Some(Mutex::default()), ..machine })
    }

    /// The same, for a process that is no replica.
    pub fn open_apart(genesis: &Genesis, host: LocalHost, halt: Halt) -> Result<Self, Stopped> {
        Self::open_with(genesis, Schedule::new(0, LOG_RETENTION_BYTES), host, halt)
    }

    fn open_with(
        genesis: &Genesis,
        schedule: Schedule,
        host: LocalHost,
        halt: Halt,
    ) -> Result<Self, Stopped> {
        let position = host.state.position().map_err(|error| Stopped::disk(&error))?;
        let mut rules = open_rules(genesis, &host, &halt)?;
        if position == Position::default() {
            // The rows name the genesis. Without them, another cluster's log would pass for ours.
            rules.save();
            let written = host.state.checkpoint(&rules.store_mut().freeze(), position);
            written.map_err(|error| Stopped::disk(&error))?;
            rules.store_mut().release();
        }
        let chain = Chain::open(rules.store(), genesis);
        let heads = chain.heads(rules.store());
        halt.check().map_err(|error| Stopped::disk(&error))?;
        let progress = Progress::of(&rules, position);
        let feed = Feed::new(chain.cursor(position.index), progress.now, genesis.settings);
        feed.recall(chain.milestones());
        let hints = Hints::default();
        hints.reset_bonds(rules.bonded_parties());
        hints.reset_accounts(&rules);
        Ok(Self {
            rules: Mutex::new(rules),
            progress: watch::Sender::new(progress),
            history: chain.lineage.history(position).into(),
            durable: watch::Sender::new(position),
            rewriting: <_>::default(),
            schedule: Mutex::new(schedule),
            spare_memory: Mutex::default(),
            headroom: None,
            hints,
            verifier: Verifier::remembering(REMEMBERED_SIGNATURES, REMEMBERED_KEYS),
            chain: Mutex::new(chain),
            heads: watch::Sender::new(heads),
            hashes: watch::Sender::default(),
            anchoring: watch::Sender::default(),
            hashed_at: Instant::now().into(),
            readers: Mutex::default(),
            feed,
            genesis: genesis.clone(),
            meters: Arc::default(),
            bindings: None,
            host,
            halt,
        })
    }

    /// Has a machine that has just been opened keep `store` in step with its rules.
    pub fn with_payloads(self, store: Store) -> Self {
        let bindings = Bindings::new(store);
        bindings.handle_durable(self.applied().index, live_answers(&self.rules()));
        Self { bindings: Some(bindings.into()), ..self }
    }

    /// Its payloads, if it has been [given](Self::with_payloads) any.
    pub fn bindings(&self) -> Option<&Arc<Bindings>> {
        self.bindings.as_ref()
    }

    /// What a heartbeat tells parties of the log so far.
    pub fn history(&self) -> History {
        *self.history.lock()
    }

    /// What has become of `entry`, by the log as far as it has been applied.
    pub fn fate_of(&self, entry: Position) -> Fate {
        let chain = self.chain.lock();
        chain.lineage.fate(entry, chain.last())
    }

    /// Follows how far the state has come.
    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// The last entry that has been applied.
    pub fn applied(&self) -> Position {
        self.progress.borrow().applied
    }

    /// Log time after the last applied entry.
    pub fn now(&self) -> LogTime {
        self.progress.borrow().now
    }

    /// Follows the last checkpoint that is durable.
    pub fn checkpoints(&self) -> watch::Receiver<Position> {
        self.durable.subscribe()
    }

    /// Follows the recent heads of the hash chain.
    pub fn heads(&self) -> watch::Receiver<Heads> {
        self.heads.subscribe()
    }

    /// The last applied entry, and the milestones up to it.
    pub fn milestones(&self) -> (Position, Milestones) {
        self.chain.lock().clone().into_milestones()
    }

    /// The same, once the log's entries up to `committed` have been applied too. Blocks.
    pub fn milestones_up_to(&self, committed: Position) -> io::Result<(Position, Milestones)> {
        let mut chain = self.chain.lock().clone();
        chain.link_up_to(&*self.host.log, committed.index)?;
        Ok(chain.into_milestones())
    }

    /// Whether a checkpoint could be saved now without holding up the rules.
    pub fn is_calm(&self) -> bool {
        self.schedule.lock().is_calm()
    }

    /// Whether the last entry left a checkpoint under way. Another would stop the log until that is written.
    pub fn is_checkpointing(&self) -> bool {
        self.schedule.lock().is_under_way()
    }

    /// The host's wall clock, if it has one.
    pub fn unix_ms(&self) -> Option<u64> {
        self.host.cpu.unix_time().map(|time| time.as_millis() as u64)
    }

    /// Times checks that are made outside the log, under the name `subject`.
    pub fn stopwatch(&self, subject: &'static str) -> Stopwatch<'_> {
        Stopwatch::start(&*self.host.cpu, &self.meters, subject)
    }

    /// Makes the checks that need no state, of a command that another replica says has passed them.
    /// It only adds the command's signatures to `signatures`, which the caller must [verify](Self::verify).
    pub fn check_again(
        &self,
        command: &Entry,
        signatures: &mut Vec<SignedDigest>,
    ) -> Result<(), Refusal> {
        let mut stopwatch = self.stopwatch("another replica's check");
        command.check_form(self.genesis.cluster, signatures, &mut stopwatch)
    }

    /// Says of each signature whether it is valid. One that this replica has lately verified costs only a hash.
    pub fn verify(&self, signatures: &[SignedDigest]) -> Vec<bool> {
        if signatures.is_empty() {
            return vec![];
        }
        let mut stopwatch = self.stopwatch("a batch of signatures");
        self.verifier.verify_in_steps(signatures, || stopwatch.lap())
    }

    /// Locks the rules. Only the rules' thread may hold them for long.
    pub fn rules(&self) -> MutexGuard<'_, Rules<Buffer>> {
        self.rules.lock()
    }

    /// Whether `party` was owed a share of the judge when it was last looked at. The operator always is.
    pub fn was_bonded(&self, party: PartyKey) -> bool {
        party == self.genesis.operator || self.hints.was_bonded(party)
    }

    /// Answers from the state as it is, between two entries. The job calls `begin` as it starts, and
    /// keeps it until it has run.
    pub async fn query(
        self: &Arc<Self>,
        query: Query,
        reader: Option<PartyKey>,
        mut begin: impl FnMut() + Send + 'static,
    ) -> io::Result<RulesReply> {
        let answering = self.with_rules(move |rules| {
            begin();
            match rules.screen(reader, query) {
                Ok(Query::Transcripts(scope)) => RulesReply::Headers(rules.kept_claims(&scope)),
                Ok(query) => RulesReply::Whole(rules.query_as(reader, &query)),
                Err(refusal) => RulesReply::Whole(Reply::Refused(refusal)),
            }
        });
        answering.await
    }

    /// Reads the rules on their thread, between two entries.
    pub async fn with_rules<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Rules<Buffer>) -> T + Send + 'static,
    ) -> io::Result<T> {
        let machine = self.clone();
        let found = self.host.cpu.run(Pool::Rules, move || read(&machine.rules())).await?;
        self.halt.check().map(|()| found)
    }

    /// Applies entries. Returns what came of each, and the checkpoints now due.
    pub async fn apply(
        self: &Arc<Self>,
        entries: Vec<LogEntry>,
    ) -> io::Result<(Vec<AppliedEntry>, Vec<Checkpoint>)> {
        let machine = self.clone();
        let apply = move || {
            let (mut effects, mut checkpoints) = (vec![], vec![]);
            for entry in &entries {
                effects.push(machine.apply_entry(entry, &mut checkpoints)?);
            }
            Ok((effects, checkpoints))
        };
        self.host.cpu.run(Pool::Rules, apply).await?
    }

    fn apply_entry(
        &self,
        entry: &LogEntry,
        checkpoints: &mut Vec<Checkpoint>,
    ) -> io::Result<AppliedEntry> {
        // It was checked before it was stored, and the log has checksums. So the disk is not to blame.
        let broken = |_| {
            let why = Stopped::Broken(format!("entry {} does not decode", entry.position.index));
            self.halt.stop(why.clone());
            io::Error::other(why)
        };
        let commands = Command::spans_in(&entry.commands);
        let commands = commands.map(|(span, command)| Ok((span, command.map_err(broken)?)));
        let mut signers = vec![];
        let commands = commands.inspect(|command| match command {
            Ok((_, Command::Rules(Entry::Transactions { batch, .. }))) => {
                signers.push(Some(batch.signer))
            }
            Ok((_, Command::Rules(_))) => signers.push(None),
            _ => {}
        });
        let effects = self.apply_commands(entry, commands, checkpoints, |_, _, _| Ok(()))?;
        let receipts = effects.iter().zip(signers).flat_map(|(effects, signer)| {
            effects.iter().flatten().filter_map(move |effect| effect.receipt().zip(signer))
        });
        Ok(AppliedEntry { receipts: ReceiptTree::new(entry.position.index, receipts), effects })
    }

    /// Applies the `commands` that `entry` holds, each after its place there, and tells `witness` what came of them.
    pub fn apply_commands(
        &self,
        entry: &LogEntry,
        commands: impl Iterator<Item = io::Result<(Range<usize>, impl Borrow<Command>)>>,
        checkpoints: &mut Vec<Checkpoint>,
        witness: impl FnOnce(&[Effects], &[Event], &mut Rules<Buffer>) -> io::Result<()>,
    ) -> io::Result<Vec<Effects>> {
        let (mut effects, mut hash) = (vec![], false);
        let mut is_common = false;
        let mut public = PublicForm::of(&entry.commands);
        let mut time = Duration::ZERO;
        let grace_periods = |rules: &Rules<Buffer>| rules.grace_ms() / HEAD_PERIOD_MS;
        let grace_before = grace_periods(&self.rules());
        let _applying = timing::Applying::entry(entry.position.index);
        for command in commands {
            let (span, command) = command?;
            public.withhold(span, command.borrow());
            match command.borrow() {
                Command::Rules(command) => effects.push(self.apply_command(command, &mut time)),
                Command::HashState => (hash, is_common) = (true, true),
                Command::Checkpoint => is_common = true,
                &Command::BeginHistory { epoch } => {
                    self.rules().begin_history(epoch.min(entry.position.epoch()))
                }
                Command::WallClock { .. } => {}
            }
        }
        self.meters.log_bytes.add(entry.commands.len() as u64);
        let public = public.finish();

        let mut rules = self.rules();
        let (events, insiders) = rules.news();
        self.halt.check().and_then(|()| witness(&effects, &events, &mut rules))?;
        // Mirrors need heads during a grace too, when log time makes none.
        let is_wanted = hash || grace_periods(&rules) < grace_before;
        let head = self.chain.lock().extend(
            (entry.position, &public),
            (&effects, &events),
            &mut rules,
            is_wanted,
        );
        let hashed = head.filter(|_| hash);
        checkpoints.extend(self.checkpoint_if_due(&mut rules, entry, time, hashed, is_common));
        let progress = Progress::of(&rules, entry.position);
        let history = self.history().then(entry.position);
        if head.is_some() {
            self.measure_market(&rules);
        }
        drop(rules);
        self.halt.check()?;
        if let Some(head) = head {
            self.heads.send_modify(|heads| heads.push(head));
        }
        events.iter().for_each(|event| self.hints.note_event(event));
        *self.history.lock() = history;
        let cursor = self.chain.lock().cursor(entry.position.index);
        self.meters.pace.note(progress.now);
        self.feed.publish(cursor, progress.now, events, &insiders);
        self.progress.send_replace(progress);
        Ok(effects)
    }

    fn measure_market(&self, rules: &Rules<Buffer>) {
        let Reply::Overview(overview) = rules.query(&Query::Overview) else { return };
        let Reply::Staffing(models) = rules.query(&Query::Staffing) else { return };
        self.meters.open_games.set(overview.counts.open_games);
        let is_drawing = overview.terms.audit_share_ppm > 0;
        let needs_audits =
            |it: &&Staffing| it.waiting > 0 || is_drawing && !rules.is_retired(it.model);
        let unstaffed = models.iter().filter(|it| it.seats == 0).filter(needs_audits);
        self.meters.models_without_auditor.set(unstaffed.count() as u64);
        self.meters.audits_waiting.set(models.iter().map(|model| model.waiting).sum());
        let frontier = models.iter().map(|model| model.frontier).fold(overview.now, Ord::min);
        let due_at = frontier.after(overview.settings.challenge_window_ms);
        self.meters.finality_delay_ms.set(overview.now.since(due_at));
        self.meters.audit_seats_lost.set(overview.counts.seats_lost);
        self.meters.answers_unaudited.set(overview.counts.unaudited);
    }

    /// Adds the processor time of its checks to `time`.
    fn apply_command(&self, command: &Entry, time: &mut Duration) -> Effects {
        self.host.cpu.prepare_for_checks();
        let mut rules = self.rules();
        match command {
            Entry::Tick { step_ms } => {
                let mut stopwatch = self.stopwatch("a step of deferred work");
                rules.tick_observed(*step_ms, &mut stopwatch);
                *time += stopwatch.stop();
                vec![]
            }
            Entry::Draw { before, entropy } => {
                let mut stopwatch = self.stopwatch("a step of a draw");
                rules.draw_observed(*before, *entropy, &mut stopwatch);
                *time += stopwatch.stop();
                vec![]
            }
            Entry::Void { answer } => {
                let mut stopwatch = self.stopwatch("voiding an answer");
                rules.void(*answer, &mut stopwatch);
                *time += stopwatch.stop();
                vec![]
            }
            Entry::Transactions { batch, skipped } => {
                let signer = &batch.signer;
                let runs = || batch.body.without(skipped);
                let largest_bytes = runs().flatten().map(encoded_len).max().unwrap_or(0);
                self.meters.largest_check_bytes.raise(largest_bytes as u64);
                self.meters
                    .acts
                    .add(runs().flatten().map(|transaction| transaction.checks() as u64).sum());
                let mut effects = Vec::with_capacity(batch.body.transactions.len());
                let mut stopwatch = self.stopwatch("an act");
                for transactions in runs() {
                    for (done, transaction) in transactions.iter().enumerate() {
                        rules.prefetch(transactions, done);
                        stopwatch.subject = timing::subject(transaction);
                        let answer = rules.next_answer();
                        effects.push(rules.transact_observed(*signer, transaction, &mut stopwatch));
                        // A repeated claim gets a receipt too, but no new number.
                        if let (Transaction::Claim(claim), Some(bindings)) =
                            (transaction, &self.bindings)
                            && rules.next_answer() > answer
                        {
                            bindings.handle_accepted(answer, claim);
                        }
                    }
                }
                *time += stopwatch.stop();
                self.hints.note_bond(*signer, rules.is_bonded(*signer));
                for transaction in runs().flatten() {
                    if matches!(transaction, Transaction::Process { .. }) {
                        self.hints.note_processes(*signer, &rules);
                    }
                    if let Some(to) = transaction.newcomer()
                        && rules.has_account(to)
                    {
                        self.hints.note_account(to);
                    }
                }
                // The least stake may have changed.
                if *signer == self.genesis.operator
                    && runs()
                        .flatten()
                        .any(|transaction| matches!(transaction, Transaction::Amend { .. }))
                {
                    self.hints.reset_bonds(rules.bonded_parties());
                }
                effects
            }
        }
    }
}

fn open_rules(genesis: &Genesis, host: &LocalHost, halt: &Halt) -> Result<Rules<Buffer>, Stopped> {
    let buffer = Buffer::new(host.state.clone(), halt.clone()).timed_by(host.cpu.clone());
    let rules = Rules::open(buffer, genesis);
    halt.check().map_err(|error| Stopped::disk(&error))?;
    rules.map_err(|foreign| {
        Stopped::Misconfigured(format!(
            "cannot use the data directory: {foreign}. Keep the directory, since it may hold the \
             last copy of a judge"
        ))
    })
}

impl Progress {
    fn of(rules: &Rules<Buffer>, applied: Position) -> Self {
        Self {
            applied,
            now: rules.now(),
            has_deferred: rules.has_deferred(),
            awaits_draw: rules.awaits_draw(),
            is_public: rules.reads_all(None),
            is_closed: rules.is_closed(),
            history_epoch: rules.history_epoch(),
        }
    }
}
