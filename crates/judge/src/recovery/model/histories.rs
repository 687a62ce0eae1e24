//! The operator founds, restores and salvages, by the shipped rules.
//!
//! An order reaches one replica, and spreads from there with the calls that achieve something. The operator
//! sees all reports at one instant.

use super::cluster::{Cluster, Id, Replica};
use super::log::Log;
use super::rule::Rule;
use crate::consensus::peer::are_different;
use crate::recovery::witnesses::{Need, longest_log, need};
use crate::{Disk, FoundingState, HistoryId, HistoryStart, OperatorRecord, Report};

impl Cluster {
    fn reports(&self) -> Vec<Report> {
        self.ids().map(|id| self.report(id)).collect()
    }

    /// `operator wait`. A founding order reaches only `receiver`.
    pub fn operator_wait(&mut self, receiver: Id) {
        let reports = self.reports();
        match need(&reports) {
            Need::Founding => {
                let record = OperatorRecord {
                    founding: match self.founding {
                        Some(_) if self.rule != Rule::FoundAgain => FoundingState::Done,
                        _ => FoundingState::New,
                    },
                    pending: self.founding,
                    ..OperatorRecord::default()
                };
                if let Some(order) = record.founding_order(&reports, HistoryId(0)) {
                    self.founding = Some(order);
                    self.show_history(receiver, order);
                }
            }
            Need::Restore => {
                // A backup on a disk that has since joined the judge is no consent to a loss.
                let is_unused =
                    |it: &Replica| it.disk == Disk::Restored && it.gate.bound().is_none();
                self.begin_history(self.replicas.iter().any(is_unused));
            }
            Need::Nothing | Need::Salvage | Need::OneHistory => {}
        }
    }

    /// `operator salvage --accept-loss`.
    pub fn salvage(&mut self) {
        if need(&self.reports()) == Need::Salvage {
            self.begin_history(true);
        }
    }

    /// If the operator `accepts_loss`, the longest log is from now on what must never be lost.
    fn begin_history(&mut self, accepts_loss: bool) {
        let reports = self.reports();
        let term = reports.iter().map(Report::highest_term).fold(self.highest_won(), u64::max) + 1;
        let source = longest_log(&reports).0 as Id;
        self.replicas[source].follow(term as u8);
        self.show_history(source, HistoryStart::after(&reports, HistoryId(term), term));
        if accepts_loss {
            self.committed = self.replicas[source].log;
        }
    }

    /// Empties a majority of the disks but not that of `survivor`, and has the operator salvage.
    pub fn salvaged(mut self, survivor: Id) -> Self {
        for id in self.peers(survivor).take(self.quorum()) {
            let Replica { term, log, born, history, .. } = self.replicas[id];
            self.replicas[id].given_up = Some((term, log, born, history));
            self.boot_on_new_disk(id, 0, Log::default(), Disk::Blank);
        }
        self.salvage();
        self
    }

    /// Starts `id` on the disk that a salvage gave up.
    pub fn bring_back(&mut self, id: Id) {
        let Some((term, log, born, history)) = self.replicas[id].given_up.take() else { return };
        self.boot(id, term, log, Disk::Whole);
        self.replicas[id].born = born;
        self.replicas[id].history = match self.rule {
            Rule::MixHistories => {
                self.replicas.iter().filter_map(|it| it.history).max_by_key(|it| it.term)
            }
            _ => history,
        };
    }

    /// Whether the two end every call with each other.
    pub fn are_in_different_histories(&self, a: Id, b: Id) -> bool {
        let [of_a, of_b] = [a, b].map(|id| self.replicas[id].history);
        let takes_over = |history: Option<_>, id| history.is_some_and(|it| self.takes_over(it, id));
        are_different(of_a, of_b) && !takes_over(of_a, b) && !takes_over(of_b, a)
    }

    pub fn exchange_histories(&mut self, a: Id, b: Id) {
        for (sender, receiver) in [(a, b), (b, a)] {
            if let Some(history) = self.replicas[sender].history {
                self.show_history(receiver, history);
            }
        }
    }

    fn show_history(&mut self, id: Id, history: HistoryStart) {
        if self.takes_over(history, id) {
            self.replicas[id].history = Some(history);
            self.replicas[id].disk = Disk::Whole;
        }
    }

    fn takes_over(&self, history: HistoryStart, id: Id) -> bool {
        let place = self.place(id) as u64;
        let named = history.first_disk(place).filter(|_| self.rule == Rule::NameAnyDisk);
        history.takes_over(place, named.unwrap_or(self.report(id).born), self.replicas[id].history)
    }
}
