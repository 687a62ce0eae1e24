//! One replica, put together. It knows no transport: parties reach it through [`Judge`], and peers
//! through [`Replica::exchange`].

use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use tokio::sync::watch;
use tollgate_protocol::{Identity, LogTime, PartyKey, Query, Reply, Topics, encode};
use tollgate_wire::{
    Ack, Cursor, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace, Submission, Unavailable,
};

use crate::admission::{Admission, Session};
use crate::api::admin_rate_limit::AdminRateLimit;
use crate::api::heartbeat::Heartbeats;
use crate::api::publisher::Publisher;
use crate::clock::Pause;
use crate::clock::ticker::most_in_flight_ms;
use crate::clock_driver::{self, ClockDriver, ConnectionMonitor, PortProbes};
use crate::consensus::append_validation::AppendValidation;
use crate::consensus::peer::others;
use crate::consensus::raft::{self, Leadership, Raft, Supervisor};
use crate::consensus::reads::{Asker, Reads};
use crate::consensus::receipts::Receipts;
use crate::consensus::term_limit::TermLimit;
use crate::halt::{Halt, Stopped};
use crate::host::Pool;
use crate::leadership::{LeaderTransfer, Monitor, void_lost_answers, watch_for_dead_end};
use crate::payloads::Payloads;
use crate::recovery::Rejoin;
use crate::recovery::fencing::{Fenced, Roster};
use crate::recovery::stall_guard::StallGuard;
use crate::recovery::undone_entries::UndoneEntries;
use crate::state::{Command, Machine};
use crate::state_sync::hash_check::HashCheck;
use crate::state_sync::snapshot_quorum::Witness;
use crate::{Config, Disk, Host, Peers, Position, Reading, ReplicaId};

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It orders the log.
    Leader,
    /// It follows a leader.
    Follower,
    /// It knows of no leader that has a quorum.
    Candidate,
    /// It may have forgotten something, and answers nobody until it has caught up.
    Rejoining,
}

/// A replica's own view of itself, which may be stale.
#[derive(Clone, Debug)]
pub struct Status {
    /// What it is doing.
    pub role: Role,
    /// Why it is still rejoining.
    pub waiting_because: Option<String>,
    /// Whether it may lack payloads that its peers have. It serves, but its disk cannot stand in for theirs.
    pub is_refilling: bool,
    /// Whether a new history waits for the operator to reopen it.
    pub is_closed: bool,
    /// Raft's term.
    pub term: u64,
    /// Who leads in it.
    pub leader: Option<ReplicaId>,
    /// Whether its calls to that leader go unanswered, so that it is of no use to parties.
    pub is_unheard: bool,
    /// Whether it has given up the lead because no quorum can exchange large messages with it.
    pub is_cut_off: bool,
    /// How long ago the leader may have had something that it still lacks.
    pub lag: Duration,
    /// The index of the last entry applied.
    pub applied: u64,
    /// Log time as of that entry.
    pub now: LogTime,
    /// Why it is holding log time back, if it leads and is.
    pub clock_pause: Option<Pause>,
    /// What it has counted since it started.
    pub readings: Vec<Reading>,
}

/// A handle on a running replica.
#[derive(Clone)]
pub struct Replica {
    parts: Arc<Parts>,
    /// Whose ticket the holder of this handle counts as having shown.
    party: Option<PartyKey>,
}

/// What the handles share. It is public only because `Deref` names it.
#[doc(hidden)]
pub struct Parts {
    pub(crate) id: ReplicaId,
    pub(crate) identity: Identity,
    pub(crate) host: Host,
    pub(crate) halt: Halt,
    pub(crate) raft: Raft,
    pub(crate) machine: Arc<Machine>,
    pub(crate) payloads: Arc<Payloads>,
    pub(crate) undone_entries: UndoneEntries,
    pub(crate) term_limit: Arc<TermLimit>,
    pub(crate) catch_ups: raft::CatchUps,
    pub(crate) roster: Arc<Roster>,
    pub(crate) rejoin: Arc<Rejoin>,
    pub(crate) stall_guard: Arc<StallGuard>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) hash_check: HashCheck,
    pub(crate) witness: Witness,
    pub(crate) leader_transfer: LeaderTransfer,
    pub(crate) reads: Reads,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) clock: Arc<ClockDriver>,
    pub(crate) publisher: Arc<Publisher>,
    pub(crate) append_validation: AppendValidation,
    pub(crate) admin_rate_limit: Arc<AdminRateLimit>,
    heartbeats: Heartbeats,
    pub(crate) leadership: watch::Receiver<Leadership>,
}

impl Deref for Replica {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl Replica {
    /// Opens the state and starts to rejoin. Parties are served on the calling runtime.
    pub async fn start(config: Config, mut host: Host) -> Result<Self, Stopped> {
        let (id, halt) = (config.id, Halt::default());
        let (leading, leadership) = watch::channel(Leadership::default());
        let roster = Roster::open(&config, &host, &halt)?;
        host.network = Arc::new(Fenced { network: host.network, roster: roster.clone() });
        let term_limit = TermLimit::install(&mut host);
        let peers = Peers::new(host.network.clone());
        let machine = Arc::new(open_machine(config.clone(), host.clone(), halt.clone()).await?);
        refuse_empty_source(&machine, &host, &roster)?;
        // Only now is the disk known to be this judge's, and fit to be written to.
        roster.claim().map_err(|error| Stopped::disk(&error))?;
        let transfers = raft::Transfers::default();
        let votes = raft::VoteStore::new(host.log.clone(), halt.clone());
        let monitor = Monitor::new(id, machine.clone(), votes);
        let payloads = Payloads::start(id, &host, machine.clone(), roster.clone(), &halt);
        let state = (payloads.clone(), Receipts::new(&config, peers.clone()));
        let raft = raft::start(id, &host, state.clone(), transfers.clone(), monitor.clone(), &halt)
            .await?;

        let rejoin = Rejoin::new(id, &host, raft.clone(), roster.clone(), &payloads, &halt);
        let rejoin = Arc::new(rejoin);
        let in_flight_ms = most_in_flight_ms(config.genesis.settings.max_tick_ms);
        let undone_entries =
            UndoneEntries::new(id, &host, raft.clone(), &payloads, in_flight_ms, &halt);
        let clock = ClockDriver::start(id, host.boot, machine.clone(), leadership.clone(), &halt);
        let admission = Admission::start(
            &config,
            &host,
            state,
            rejoin.clone(),
            (raft.clone(), monitor.clone(), leadership.clone()),
            clock.clone(),
            &halt,
        );
        let (reads, reading) = Reads::new(
            id,
            config.identity.clone(),
            raft.clone(),
            peers.clone(),
            rejoin.clone(),
            (payloads.clone(), clock.path_probe.lag.clone()),
            leadership.clone(),
        );
        halt.spawn(reading);
        let leader_transfer = LeaderTransfer {
            id,
            raft: raft.clone(),
            peers: peers.clone(),
            rejoin: rejoin.clone(),
            leadership: leadership.clone(),
        };
        let heartbeats = Heartbeats::new(
            machine.clone(),
            admission.clone(),
            monitor.clone(),
            leadership.clone(),
        );
        halt.spawn(heartbeats.clone().run());
        let publisher = Publisher::new(
            &config,
            &host,
            machine.clone(),
            rejoin.clone(),
            leadership.clone(),
            halt.clone(),
        );
        halt.spawn(publisher.clone().order_snapshots(raft.clone()));
        halt.spawn(publisher.clone().ask_for_snapshots());
        let hash_check =
            HashCheck { id, machine: machine.clone(), host: host.clone(), halt: halt.clone() };
        halt.spawn(hash_check.clone().run(undone_entries.clone()));

        let parts = Arc::new(Parts {
            id,
            identity: config.identity,
            append_validation: AppendValidation::new(id, machine.clone(), &host),
            admin_rate_limit: AdminRateLimit::new().into(),
            stall_guard: StallGuard::new(host.wall_clock_s),
            witness: Witness::new(machine.clone(), halt.clone()),
            host,
            halt,
            raft,
            machine,
            payloads,
            undone_entries,
            term_limit,
            catch_ups: transfers.catch_ups.clone(),
            roster,
            rejoin,
            admission,
            reads,
            hash_check,
            leader_transfer,
            monitor,
            clock,
            publisher,
            heartbeats,
            leadership,
        });
        let replica = Self { parts, party: None };
        replica.tend_raft(leading, transfers, config.log_retention_bytes);
        Ok(replica)
    }

    fn tend_raft(
        &self,
        leading: watch::Sender<Leadership>,
        transfers: raft::Transfers,
        retention_bytes: u64,
    ) {
        let Parts { host, halt, raft, machine, .. } = &*self.parts;
        let lease = self.monitor.lease().clone();
        halt.spawn(raft::expire_leadership(raft.clone(), leading.clone(), lease.clone()));
        let _consensus = host.consensus.enter();
        halt.spawn(raft::watch_leadership(raft.clone(), leading, lease.clone(), halt.clone()));
        let stall_guard = self.stall_guard.clone();
        halt.spawn(lease.clone().pass_over_stalls(move || {
            let stall_guard = stall_guard.clone();
            async move { stall_guard.wait_until_confirmed().await }
        }));
        halt.spawn(lease.keep_entries_flowing(raft.clone()));
        halt.spawn(self.clone().order_hashes(transfers.clone()));
        halt.spawn(raft::compact(
            raft.clone(),
            host.log.clone(),
            machine.clone(),
            transfers,
            retention_bytes,
        ));
        halt.spawn(raft::order_checkpoints(raft.clone(), machine.clone(), retention_bytes));
        let peers = Peers::new(host.network.clone());
        let path_probe = self.clock.path_probe.clone();
        halt.spawn(path_probe.clone().run(peers));
        let monitor = self.monitor.clone();
        halt.spawn(monitor.clone().ping(self.leader_transfer.clone(), self.clock.ping_observer()));
        let clock = self.clock.clone();
        let from_clock = move || (path_probe.quorum_probed_at(), clock.heirs());
        halt.spawn(monitor.clone().run(
            self.leader_transfer.clone(),
            self.payloads.clone(),
            from_clock,
        ));
        let watching =
            watch_for_dead_end(monitor.clone(), raft.clone(), host.clone(), self.payloads.clone());
        halt.spawn(watching.map(drop));
        let lag = move || monitor.lag();
        halt.spawn(self.append_validation.clone().keep_time(
            raft.clone(),
            lag,
            self.leadership.clone(),
        ));
        others(self.id).for_each(|peer| halt.spawn(self.admission.receipts.clone().follow(peer)));
        halt.spawn(void_lost_answers(raft.clone(), self.payloads.clone()));
        halt.spawn(self.term_limit.clone().follow_peers(self.id));
        let replica = self.clone();
        halt.spawn(async move { drop(replica.rejoin.run().await) });
        halt.spawn(self.stall_guard.clone().run(self.id, Peers::new(host.network.clone())));
        let (halt, raft) = (halt.clone(), raft.clone());
        tokio::spawn(async move {
            halt.stopped().await;
            let _ = raft.shutdown().await;
        });
    }

    /// Has every replica hash its rows whenever a follower needs them as a snapshot.
    async fn order_hashes(self, transfers: raft::Transfers) {
        loop {
            transfers.hash_wanted.notified().await;
            self.admin_rate_limit.wait_to_hash(&self.machine).await;
            let commands = raft::Commands::new(encode(&Command::HashState).into());
            let _ = self.raft.client_write(commands).await;
        }
    }

    /// A handle for a caller whom the transport knows to be `party`, as a ticket would show.
    pub fn as_party(&self, party: PartyKey) -> Self {
        Self { party: Some(party), ..self.clone() }
    }

    /// Makes log time wait for a port at which parties connect. It belongs on that port's runtime.
    pub fn watch_port(&self, probes: impl PortProbes) {
        self.halt.spawn(clock_driver::watch_port(self.clock.clone(), probes));
    }

    /// Makes log time wait while most bonded parties are absent. Call it once, on the runtime that reads
    /// the connections given to [`Replica::watch_connection`].
    pub fn track_presence(&self) {
        self.halt.spawn(self.clock.clone().track_presence());
    }

    /// A caller has finished a handshake, which took `round_trip`. None if it need not be watched.
    pub fn watch_connection(
        &self,
        party: Option<PartyKey>,
        round_trip: Duration,
        echoes_padding: bool,
    ) -> Option<Arc<ConnectionMonitor>> {
        self.clock.path_probe.presence.tracker.lock().watch(party, round_trip, echoes_padding)
    }

    /// Which parties this replica would miss if it restarted now. It is only a hint, and may be lost.
    pub fn save_presence(&self) -> Vec<u8> {
        self.clock.path_probe.presence.save(self.clock.path_probe.latest_log_time())
    }

    /// Takes up what an earlier run has saved. Call it before [`Replica::track_presence`].
    pub fn restore_presence(&self, saved: &[u8]) {
        self.clock.path_probe.presence.restore(saved);
    }

    /// Stops it, with no more ceremony than a crash: nothing needs saving.
    pub fn stop(&self) {
        self.halt.stop(Stopped::Asked);
    }

    /// Waits until it has stopped, and says why.
    pub async fn stopped(&self) -> Stopped {
        self.halt.stopped().await
    }

    /// Passes the lead to `heir`, or else to the first peer that is fit for it, and says who leads
    /// then. If none is fit, this replica goes on leading undisturbed.
    pub async fn hand_over(&self, heir: Option<ReplicaId>) -> io::Result<ReplicaId> {
        self.leader_transfer.hand_over(heir).await
    }

    /// How it sees itself.
    pub fn status(&self) -> Status {
        let (progress, waiting_because) =
            (*self.machine.progress().borrow(), self.rejoin.obstacle());
        let Leadership { term, leader } = *self.leadership.borrow();
        let role = match leader {
            _ if waiting_because.is_some() => Role::Rejoining,
            Some(leader) if leader == self.id => Role::Leader,
            Some(_) => Role::Follower,
            None => Role::Candidate,
        };
        let (applied, now) = (progress.applied.index, progress.now);
        let clock_pause = self.clock.governor().pause();
        Status {
            role,
            waiting_because,
            is_refilling: !self.rejoin.is_whole(),
            is_closed: self.rejoin.is_closed(term),
            term,
            leader,
            is_unheard: self.clock.path_probe.is_unheard(now),
            is_cut_off: self.monitor.is_cut_off(),
            lag: self.monitor.lag_under_any_leader(),
            applied,
            now,
            clock_pause,
            readings: [
                self.machine.meters.read(),
                self.clock.readings().into(),
                self.admission.readings().into(),
            ]
            .concat(),
        }
    }

    pub(crate) fn until_stopped<T>(
        &self,
        items: impl Stream<Item = T> + Send + 'static,
    ) -> BoxStream<'static, T> {
        let halt = self.halt.clone();
        items.take_until(async move { drop(halt.stopped().await) }).boxed()
    }
}

/// Fails on a restored disk that has lost its state. The others would copy it as the whole judge.
fn refuse_empty_source(machine: &Machine, host: &Host, roster: &Roster) -> Result<(), Stopped> {
    let is_empty = machine.progress().borrow().applied == Position::default()
        && host.log.state().last == Position::default();
    if is_empty && roster.disk().mark == Disk::Restored {
        let why = "a backup was restored into the data directory, and its state is gone; move the \
            directory aside, and run `tollgate operator restore` again";
        return Err(Stopped::Misconfigured(why.to_owned()));
    }
    Ok(())
}

impl Replica {
    /// The signed log, as a connection that has proven the key `reader` may have it.
    pub(crate) fn log_for(
        &self,
        reader: Option<PartyKey>,
        request: LogRequest,
    ) -> BoxStream<'static, LogPart> {
        self.until_stopped(self.publisher.clone().serve(request, reader))
    }
}

async fn open_machine(config: Config, host: Host, halt: Halt) -> Result<Machine, Stopped> {
    let opening = host.cpu.clone().run(Pool::Rules, move || host.open_machine(&config, halt));
    opening.await.map_err(|error| Stopped::Broken(error.to_string()))?
}

impl Judge for Replica {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.until_stopped(self.heartbeats.at(pace))
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let origin = self.admission.origin();
        self.party.inspect(|&party| origin.assign(party));
        self.until_stopped(Session::new(self.admission.clone(), origin, submissions).acks())
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let replica = self.clone();
        async move { replica.reads.read(query, Asker::Party(replica.party)).await }.boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        if !self.rejoin.is_serving() {
            return stream::empty().boxed();
        }
        self.until_stopped(self.machine.feed.follow(after, topics))
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        self.log_for(self.party, request)
    }
}
