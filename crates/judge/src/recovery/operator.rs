//! The operator's side of recovery: what to sign, given what the replicas report.
//!
//! The command line and the simulator both run this code. It opens no file and draws no random number.
//!
//! Nothing passes between the disks of two restores, so only the operator can say which came last. It
//! keeps a [record](OperatorRecord) of the highest epoch that it has begun, and begins each history above
//! that. Its own clock and the hosts' are only a second lower limit, for the day when that record is an old copy.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready, try_join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{ClusterId, Identity, REPLICAS, TERMS_PER_EPOCH};

use super::advice::{describe_other_history, refusal_to_salvage};
use super::roll_call::list;
use super::witnesses::{Need, longest_log, need};
use crate::consensus::peer::{
    Disk, HistoryId, HistoryStart, Peers, QUORUM, Report, Standing, Vouch, are_different,
};
use crate::{Boot, ReplicaId};

/// The pause between two tries.
const PAUSE: Duration = Duration::from_millis(25);
/// A replica that takes longer over a small call is taken to be missing.
const MISSING_AFTER: Duration = Duration::from_secs(3);
/// How long a leader is given to commit a new entry, before the judge is called stalled.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// What the operator knows of whether its judge has been founded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FoundingState {
    /// The cluster's keys were made beside this very record, and have founded nothing.
    New,
    /// The record is a copy, or there is none. Another may have founded the judge.
    #[default]
    Unknown,
    /// A founding has been ordered, or the judge has been seen to serve.
    Done,
}

/// What the operator keeps beside its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OperatorRecord {
    /// Whether the judge has been founded.
    pub founding: FoundingState,
    /// The highest epoch that the operator has begun.
    pub epoch: u64,
    /// The epoch in which the judge has last served, or may have. Three disks that know nothing of it may be images.
    pub serving_epoch: u64,
    /// The last history that it has begun.
    pub history: Option<HistoryId>,
    /// The last order that it signed, until that is known to have arrived. It is sent again in place of
    /// a new one, which might race it.
    pub pending: Option<HistoryStart>,
}

impl OperatorRecord {
    /// The record beside keys that have just been made.
    pub const NEW: Self = Self {
        founding: FoundingState::New,
        epoch: 0,
        serving_epoch: 0,
        history: None,
        pending: None,
    };

    /// The order that may found a judge on the empty disks of `reports`, if any may.
    pub(crate) fn founding_order(&self, reports: &[Report], id: HistoryId) -> Option<HistoryStart> {
        // While most disks of an order have yet to take it, no judge has served under it.
        let is_unused = |order: &HistoryStart| {
            let named =
                (0..).zip(reports).filter(|(id, it)| order.first_disk(*id) == Some(it.born));
            order.term == 0 && named.count() > reports.len() / 2
        };
        let is_first = self.founding != FoundingState::Done;
        self.pending.filter(is_unused).or(is_first.then(|| HistoryStart::after(reports, id, 0)))
    }
}

/// Where an [`OperatorRecord`] is kept. One command at a time may use it.
pub trait RecordStore {
    /// The last record saved.
    fn load(&self) -> io::Result<OperatorRecord>;

    /// Replaces the record durably.
    fn save(&self, record: OperatorRecord) -> io::Result<()>;
}

impl RecordStore for &Mutex<OperatorRecord> {
    fn load(&self) -> io::Result<OperatorRecord> {
        Ok(*self.lock())
    }

    fn save(&self, record: OperatorRecord) -> io::Result<()> {
        *self.lock() = record;
        Ok(())
    }
}

/// Why a command has done nothing, or may have done only a part.
#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    /// A replica gave no report.
    #[error("replica {0} does not answer; start it first, on its own disk if it has one")]
    Silent(ReplicaId, #[source] io::Error),
    /// The command will not act until the operator has changed something.
    #[error("{0}")]
    Refused(String),
    /// A call has failed, or a replica has turned the order down. It is safe to try again.
    #[error(transparent)]
    Failed(#[from] io::Error),
}

/// What a salvage has done.
#[derive(Clone, Copy, Debug)]
pub struct Salvaged {
    /// The replica whose log the judge goes on from.
    pub source: ReplicaId,
    /// The history that it has begun.
    pub history: HistoryStart,
}

/// The holder of the operator's key.
pub struct Operator<S> {
    /// Its way to the replicas.
    pub peers: Peers,
    /// Its key.
    pub identity: Identity,
    /// The cluster that it signs for.
    pub cluster: ClusterId,
    /// Its record.
    pub store: S,
    /// The Unix time by its own clock, or 0 if it has none.
    pub clock_s: u64,
}

impl<S: RecordStore> Operator<S> {
    /// Finishes what the operator has already asked for, by making a new cluster's keys or by restoring
    /// a backup. Returns the history that this begins, under the name `id`, if one was due.
    ///
    /// It is safe at any time, since it founds a judge only once.
    pub async fn begin_if_due(&self, id: HistoryId) -> Result<Option<HistoryStart>, OperatorError> {
        let reports = self.reports().await?;
        match need(&reports) {
            Need::Founding if self.record()?.founding == FoundingState::Unknown => refuse(format!(
                "{ALL_EMPTY}, and this is not the directory in which `tollgate operator init` \
                     made the cluster. If the judge has never served, run `tollgate operator \
                     found`. {FIND_THE_DATA}"
            )),
            Need::Founding => self.found_on(&reports, id).await.map(Some),
            Need::Restore => self.go_on_from(&reports, id).await.map(|it| Some(it.history)),
            Need::Nothing | Need::Salvage | Need::OneHistory => Ok(None),
        }
    }

    /// Tries [`begin_if_due`](Self::begin_if_due) until all five replicas have answered.
    pub async fn begin_when_ready(
        &self,
        id: HistoryId,
    ) -> Result<Option<HistoryStart>, OperatorError> {
        loop {
            match self.begin_if_due(id).await {
                Err(OperatorError::Silent(..) | OperatorError::Failed(_)) => sleep(PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Founds a judge on five empty disks, unless the record shows that one has been founded before.
    pub async fn found(&self, id: HistoryId) -> Result<HistoryStart, OperatorError> {
        let reports = self.reports().await?;
        if need(&reports) != Need::Founding {
            return refuse("the judge has been founded already; see `tollgate operator status`");
        }
        self.found_on(&reports, id).await
    }

    /// Goes on from the longest log that is left, after three or four disks are lost. Unless the operator
    /// `accepts_loss`, it only says what may be lost.
    pub async fn salvage(
        &self,
        id: HistoryId,
        accepts_loss: bool,
    ) -> Result<Salvaged, OperatorError> {
        let reports = self.reports().await?;
        match need(&reports) {
            Need::Salvage => {}
            Need::OneHistory => return refuse(describe_histories(&reports)),
            Need::Founding => {
                return refuse(format!("{ALL_EMPTY}, so there is nothing to salvage"));
            }
            Need::Restore => {
                return refuse(
                    "the judge needs no salvage, since a backup has been restored; run `tollgate \
                     operator wait`",
                );
            }
            Need::Nothing if self.is_committing().await => {
                return refuse(
                    "the judge needs no salvage, and recovers by itself; see `tollgate operator wait`",
                );
            }
            Need::Nothing => {
                return refuse(format!("too many disks are whole for a salvage, {STALLED}"));
            }
        }
        if let Some(why) = refusal_to_salvage(&reports) {
            return refuse(why);
        }
        if !accepts_loss {
            return refuse(describe_loss(&reports));
        }
        self.go_on_from(&reports, id).await
    }

    /// Lets `replica` rejoin without its silent peers, in a new epoch of the same history.
    pub async fn vouch(
        &self,
        replica: ReplicaId,
        accepts_loss: bool,
    ) -> Result<Report, OperatorError> {
        let found @ Report { boot, standing, .. } = self.report(replica).await?;
        if standing >= Standing::Open {
            return refuse(match self.is_committing().await {
                true => format!("replica {replica} needs no vouching"),
                false => {
                    format!("replica {replica} needs no vouching, {STALLED}")
                }
            });
        }
        let record = self.record()?;
        let history = found.history.map(|it| it.id);
        // Any disk of the later history would stop these, however high their epoch.
        if record.history.zip(history).is_some_and(|(last, own)| last != own)
            && found.highest_term() / TERMS_PER_EPOCH < record.serving_epoch
        {
            return refuse(format!(
                "vouching could lose data, since replica {replica}'s disk is from before your last \
                 restore or salvage. Start it on the disk that it has used since, or on an empty one"
            ));
        }
        let known_epoch = match accepts_loss {
            // Replicas ignore a loss from before their history, and the record may be an old copy.
            true => record.epoch.max(self.highest_epoch().await),
            false => record.serving_epoch,
        };
        let vouch = self.identity.sign(self.cluster, Vouch { boot, accepts_loss, known_epoch });
        let report = self.peers.vouch(replica, &vouch).await?;
        let epoch = report.term / TERMS_PER_EPOCH;
        self.note(epoch, |record| {
            record.serving_epoch = epoch;
            record.history = history;
        });
        Ok(report)
    }

    /// Of the replicas that answer.
    async fn highest_epoch(&self) -> u64 {
        let reports = join_all(replicas().map(|it| timeout(MISSING_AFTER, self.report(it)))).await;
        let terms = reports.into_iter().flatten().flatten().map(|it| it.highest_term());
        terms.max().unwrap_or_default() / TERMS_PER_EPOCH
    }

    /// Whether some replica leads, and commits a new entry. Whole disks do not show that, and nor does a leader
    /// that has applied all its log, since it may have been cut off since.
    async fn is_committing(&self) -> bool {
        let commits = async |replica| {
            let report = self.peers.report(replica).await.ok()?;
            (report.standing == Standing::Leading).then_some(())?;
            while self.peers.applied(replica).await.ok()? <= report.last {
                sleep(PAUSE).await;
            }
            Some(())
        };
        let leaders = FuturesUnordered::from_iter(replicas().map(commits));
        timeout(COMMIT_TIMEOUT, leaders.any(|it| ready(it.is_some()))).await.unwrap_or(false)
    }

    async fn found_on(
        &self,
        reports: &[Report],
        id: HistoryId,
    ) -> Result<HistoryStart, OperatorError> {
        let record = self.record()?;
        let Some(order) = record.founding_order(reports, id) else {
            return refuse(format!(
                "{ALL_EMPTY}, but this cluster has been founded before. {FIND_THE_DATA}. To start \
                 over, make a new cluster in another directory"
            ));
        };
        // The record may be an image from before the founding.
        for replica in replicas().filter(|_| record.pending != Some(order)) {
            if let Some(mark) = self.peers.service_mark(replica).await? {
                return refuse(format!(
                    "{ALL_EMPTY}, but this cluster has been founded before: replica {replica} has \
                     served, as {mark} on its host shows. {FIND_THE_DATA}"
                ));
            }
        }
        // The permission to found is spent before the order leaves, so no crash lets it be used twice.
        let spent =
            OperatorRecord { founding: FoundingState::Done, pending: Some(order), ..record };
        self.store.save(spent).or_else(|why| refuse(format!("cannot write {why}")))?;
        let signed = self.identity.sign(self.cluster, order);
        let answers = join_all(replicas().map(|it| self.peers.begin_history(it, &signed))).await;
        if answers.iter().flatten().count() < QUORUM {
            return Err(answers.into_iter().find_map(Result::err).expect("three failed").into());
        }
        self.note_begun(order);
        Ok(order)
    }

    async fn go_on_from(
        &self,
        reports: &[Report],
        id: HistoryId,
    ) -> Result<Salvaged, OperatorError> {
        let record = self.record()?;
        let term = reports.iter().map(Report::highest_term).max().unwrap_or_default();
        // After the loss of all five disks, only the record knows what is being replaced.
        let order = |id, term| {
            let start = HistoryStart::after(reports, id, term);
            HistoryStart { replaces: start.replaces.or(record.history), ..start }
        };
        let still_fits = |it: &HistoryStart| it.term > term && *it == order(it.id, it.term);
        let history = match record.pending.filter(still_fits) {
            Some(pending) => pending,
            None => {
                // Parties may go on into the very next epoch, and must start again in a new history.
                let next = record.epoch.max(term / TERMS_PER_EPOCH).saturating_add(2);
                let epoch = next.max(self.peers.epoch_by_clocks().await?).max(self.clock_s);
                order(id, epoch.saturating_mul(TERMS_PER_EPOCH))
            }
        };
        self.note(history.epoch(), |record| record.pending = Some(history));
        let (source, _) = longest_log(reports);
        self.peers.begin_history(source, &self.identity.sign(self.cluster, history)).await?;
        self.note_begun(history);
        Ok(Salvaged { source, history })
    }

    fn record(&self) -> Result<OperatorRecord, OperatorError> {
        self.store
            .load()
            .or_else(|why| refuse(format!("cannot read {why}; put back a copy, or remove it")))
    }

    fn note_begun(&self, history: HistoryStart) {
        self.note(history.epoch(), |record| {
            record.serving_epoch = history.epoch();
            record.history = Some(history.id);
            record.pending = None;
        });
    }

    /// Records `epoch`, and makes any other `change`. A read-only record must not keep the judge down, so
    /// a failure is only a warning.
    fn note(&self, epoch: u64, change: impl FnOnce(&mut OperatorRecord)) {
        let saved = self.store.load().and_then(|mut record| {
            record.founding = FoundingState::Done;
            record.epoch = record.epoch.max(epoch);
            change(&mut record);
            self.store.save(record)
        });
        if let Err(why) = saved {
            tracing::warn!(
                "cannot record epoch {epoch} ({why}); set the hosts' clocks before the next restore"
            );
        }
    }

    async fn reports(&self) -> Result<Vec<Report>, OperatorError> {
        try_join_all(replicas().map(|replica| self.report(replica))).await
    }

    async fn report(&self, replica: ReplicaId) -> Result<Report, OperatorError> {
        self.peers.report(replica).await.map_err(|why| OperatorError::Silent(replica, why))
    }
}

impl HistoryStart {
    /// A history that begins in `term` on the disks of `reports`, from the longest of their logs.
    pub fn after(reports: &[Report], id: HistoryId, term: u64) -> Self {
        let disks =
            std::array::from_fn(|replica| reports.get(replica).map_or(Boot(0), |it| it.born));
        let replaces = reports.iter().find_map(|it| Some(it.history?.id));
        Self { id, replaces, term, from: longest_log(reports).1, disks: Some(disks) }
    }
}

const ALL_EMPTY: &str = "all five data directories are empty";
const STALLED: &str = "but the judge is committing nothing. If that lasts, see what each replica waits \
    for and whether log time is paused, in `tollgate operator status` and in their logs. If one \
    keeps logging that no replica has a payload, stop it, move its directory aside and keep it, \
    start it on an empty one, and run `tollgate operator salvage`";
const FIND_THE_DATA: &str =
    "If it has served, check each replica's --data and its volume, or restore a backup";

fn replicas() -> std::ops::Range<ReplicaId> {
    0..REPLICAS as ReplicaId
}

fn refuse<T>(why: impl Into<String>) -> Result<T, OperatorError> {
    Err(OperatorError::Refused(why.into()))
}

fn describe_histories(reports: &[Report]) -> String {
    let first = reports.iter().find_map(|it| it.history);
    let others = (0..).zip(reports).filter(|(_, it)| are_different(it.history, first));
    describe_other_history(&list(others.map(|(replica, _)| replica)))
}

fn describe_loss(reports: &[Report]) -> String {
    let whole = reports.iter().filter(|it| it.disk == Disk::Whole).count();
    let (source, last) = longest_log(reports);
    let tokens = match reports[source as usize].disk {
        Disk::Whole => "",
        Disk::Blank | Disk::Restored => {
            " That disk had yet to refill, so some answers before it may have no tokens left. Nobody \
             could read or check those, so the pending ones would be overturned and refunded."
        }
    };
    format!(
        "only {whole} of {REPLICAS} disks are whole. The longest log is replica {source}'s, and ends \
         at {last}. Every claim, verdict and payment that the judge acknowledged after that would be \
         undone.{tokens} If a lost disk can be brought back, or a backup is newer, use that. Otherwise make \
         sure that the lost replicas' old processes cannot run again, since three of them would go on \
         confirming what this judge never has, and run this again with --accept-loss"
    )
}
