//! Raft as openraft plays it, with the shipped [`Gate`] in front of every replica.
//!
//! A call and its reply are one step. What a late reply would bring lingers all the same: a
//! candidate keeps its votes and a leader its acknowledgements, whatever befalls those who gave them.

use super::log::Log;
use super::rule::Rule;
use crate::consensus::peer::are_different;
use crate::recovery::gate::Gate;
use crate::recovery::roll_call::RollCall;
use crate::recovery::witnesses::{mark_after_roll_call, mark_with_bound, reaches_start};
use crate::{Boot, Disk, HistoryStart, Position, Report, Standing};

pub type Id = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub rule: Rule,
    /// The latest process of each replica, and then the predecessor if there is one.
    pub replicas: Vec<Replica>,
    /// The replica that has been replaced.
    pub replaced: Option<Id>,
    /// Whether its successor has been stopped for good.
    pub is_moved_back: bool,
    /// The longest log that any leader has committed.
    pub committed: Log,
    /// One bit for each term that has been won.
    won: u16,
    pub term_won_twice: bool,
    pub commits_diverged: bool,
    /// Whether a candidate has counted the vote of a replica that had yet to catch up.
    pub has_early_vote: bool,
    /// The operator's founding order, once it is signed.
    pub founding: Option<HistoryStart>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub term: u8,
    pub log: Log,
    /// The log as it was before it was last cut, which an old disk may bring back.
    pub overwritten: Log,
    pub role: Role,
    pub gate: Gate,
    /// The candidate that gets its vote in this term, once it has that one's log.
    promised: Option<Id>,
    boot: u8,
    /// The answers so far to the roll call under way.
    pub call: Vec<Option<Report>>,
    /// The log through the barrier that this replica waits for, and its leader's history.
    pub barrier: Option<(Log, Option<HistoryStart>)>,
    /// Its disk was emptied or rolled back, and its gate has not opened since.
    pub lost: bool,
    pub disk: Disk,
    /// Whether its roster has the successor.
    pub knows: bool,
    /// The run that first used its disk.
    pub born: u8,
    pub history: Option<HistoryStart>,
    /// The term, log, birth and history of the disk that it had before the first salvage.
    pub given_up: Option<(u8, Log, u8, Option<HistoryStart>)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate {
        votes: u8,
    },
    Leader {
        matched: [u8; 5],
    },
}

impl Cluster {
    /// Replicas at their first boot.
    pub fn fresh(replicas: usize, rule: Rule) -> Self {
        Self {
            rule,
            replaced: None,
            is_moved_back: false,
            replicas: vec![Replica::default(); replicas],
            committed: Log::default(),
            won: 0,
            term_won_twice: false,
            commits_diverged: false,
            has_early_vote: false,
            founding: None,
        }
    }

    pub fn ids(&self) -> std::ops::Range<Id> {
        0..self.replicas.len() - usize::from(self.replaced.is_some())
    }

    pub fn peers(&self, id: Id) -> impl Iterator<Item = Id> + use<> {
        self.ids().filter(move |&peer| peer != id)
    }

    pub fn quorum(&self) -> usize {
        self.ids().len() / 2 + 1
    }

    /// The highest term that has had a leader. The operator's record and the clocks keep a new epoch above it.
    pub fn highest_won(&self) -> u64 {
        self.won.checked_ilog2().unwrap_or(0).into()
    }

    pub fn leads(&self, id: Id) -> bool {
        matches!(self.replicas[id].role, Role::Leader { .. })
    }

    pub fn report(&self, id: Id) -> Report {
        let replica = &self.replicas[id];
        Report {
            boot: Boot(replica.boot.into()),
            term: replica.term.into(),
            last: replica.log.last(),
            standing: replica.gate.standing(self.leads(id)),
            disk: if self.rule == Rule::CountEmptyDisks { Disk::Whole } else { replica.disk },
            born: Boot(replica.born.into()),
            history: replica.history.map(|history| match self.rule {
                Rule::IgnoreStart => HistoryStart { from: Position::default(), ..history },
                _ => history,
            }),
        }
    }

    pub fn campaign(&mut self, id: Id) {
        let votes = 1 << self.place(id);
        let replica = &mut self.replicas[id];
        replica.term += 1;
        replica.role = Role::Candidate { votes };
    }

    /// Whether `voter` would vote for `candidate` in `term`.
    pub fn grants(&self, voter: Id, candidate: Id, term: u8) -> bool {
        let (voter, candidate) = (&self.replicas[voter], &self.replicas[candidate]);
        let last = candidate.log.last();
        // The request brings the candidate's history, which the voter moves into before it answers.
        let is_long_enough = [voter, candidate].iter().all(|it| reaches_start(it.history, last));
        (is_long_enough || matches!(self.rule, Rule::VoteByOldBound | Rule::IgnoreStart))
            && voter.gate.admits_vote(term.into(), last)
            && term > voter.term
            && last >= voter.log.last()
    }

    pub fn has_promised(&self, voter: Id, candidate: Id) -> bool {
        let Replica { promised, term, .. } = self.replicas[voter];
        promised == Some(candidate) && term == self.replicas[candidate].term
    }

    /// A voter that is behind only promises its vote. Each further step sends it an entry, and the last gets the vote.
    pub fn ask_vote(&mut self, candidate: Id, voter: Id) {
        let Replica { term, role: Role::Candidate { votes }, .. } = self.replicas[candidate] else {
            return;
        };
        let was_promised = self.has_promised(voter, candidate);
        if !was_promised && !self.grants(voter, candidate, term) {
            return;
        }
        self.exchange_rosters(candidate, voter);
        self.replicas[voter].follow(term);
        let log = self.replicas[candidate].log;
        let waits = !self.replicas[voter].gate.is_open() && self.rule != Rule::VoteEarly;
        if was_promised {
            self.copy_next_entry(log, voter);
        }
        if (was_promised || waits) && self.replicas[voter].log.last() < log.last() {
            self.replicas[voter].promised = Some(candidate);
            return;
        }
        self.has_early_vote |= !self.replicas[voter].gate.is_open();
        let votes = votes | 1 << self.place(voter);
        self.replicas[candidate].role = Role::Candidate { votes };
        if votes.count_ones() as usize >= self.quorum() {
            self.term_won_twice |= self.won & 1 << term != 0;
            self.won |= 1 << term;
            self.replicas[candidate].role = Role::Leader { matched: [0; 5] };
            self.propose(candidate);
        }
    }

    pub fn propose(&mut self, leader: Id) -> Log {
        let Replica { term, log, .. } = &mut self.replicas[leader];
        log.push(*term);
        *log
    }

    /// Sends the next entry that `follower` lacks, or else a heartbeat.
    pub fn append(&mut self, leader: Id, follower: Id) {
        let Replica { term, log, role: Role::Leader { mut matched }, .. } = self.replicas[leader]
        else {
            return;
        };
        let replica = &self.replicas[follower];
        if !replica.gate.admits_leader() || replica.term > term {
            return;
        }
        self.exchange_rosters(leader, follower);
        self.replicas[follower].follow(term);
        let sent = self.copy_next_entry(log, follower);

        let [own, other] = [leader, follower].map(|id| self.place(id));
        matched[own] = log.len();
        matched[other] = matched[other].max(sent.len());
        let holders = matched.iter().filter(|&&len| len >= sent.len()).count();
        if holders >= self.quorum() && sent.last_term() == term {
            self.commit(sent);
            // Which acknowledgements committed it no longer matters, and would only split states.
            matched[self.ids()].iter_mut().for_each(|len| *len = sent.len().max(*len));
        }
        matched[own] = 0;
        self.replicas[leader].role = Role::Leader { matched };
    }

    /// Gives `id` the first entry of `log` that it lacks, and returns `log` up to there.
    fn copy_next_entry(&mut self, log: Log, id: Id) -> Log {
        let replica = &mut self.replicas[id];
        let sent = log.prefix(log.shared(replica.log) + 1);
        if !replica.log.holds(sent) {
            if !sent.holds(replica.log) {
                replica.overwritten = replica.log;
            }
            replica.log = sent;
            self.settle(id);
        }
        sent
    }

    fn commit(&mut self, log: Log) {
        if log.holds(self.committed) {
            self.committed = log;
        }
        self.commits_diverged |= !self.committed.holds(log);
    }

    /// Starts a new run of `id` on a disk that holds `term` and `log`, and bears the mark `disk`.
    pub fn boot(&mut self, id: Id, term: u8, log: Log, disk: Disk) {
        let old = &self.replicas[id];
        let is_intact = (term, log, disk) == (old.term, old.log, old.disk);
        let lost = old.lost || !is_intact;
        let remembers = old.knows && is_intact && self.rule != Rule::ForgetRoster;
        let knows = remembers || self.replaced == Some(id);
        let Replica { overwritten, born, history, given_up, .. } = *old;
        self.replicas[id] = Replica {
            term,
            log,
            overwritten,
            boot: old.boot + 1,
            lost,
            disk,
            knows,
            born,
            history,
            given_up,
            ..Replica::default()
        };
    }

    /// The same on a disk that no run has used, and that is in no history.
    pub fn boot_on_new_disk(&mut self, id: Id, term: u8, log: Log, disk: Disk) {
        self.boot(id, term, log, disk);
        let replica = &mut self.replicas[id];
        replica.born = replica.boot;
        replica.history = None;
        replica.lost = true;
    }

    /// Gives `id` the `barrier` that a leader in `history` has committed.
    pub fn pass_barrier(&mut self, id: Id, barrier: Log, history: Option<HistoryStart>) {
        let replica = &mut self.replicas[id];
        if !are_different(replica.history, history) {
            replica.history = history;
            self.drive(id, |gate, _| gate.handle_barrier(barrier.last()));
        }
    }

    /// Gives `id`'s gate an input, and then does what the driver does.
    pub fn drive(&mut self, id: Id, input: impl FnOnce(&mut Gate, &Report)) {
        let (own, rule) = (self.report(id), self.rule);
        let replica = &mut self.replicas[id];
        input(&mut replica.gate, &own);
        if let Some(bound) = replica.gate.bound().filter(|_| rule != Rule::KeepTerm) {
            replica.term = replica.term.max(bound.term as u8);
        }
        self.settle(id);
    }

    /// Shows `id`'s gate its log, and gives the disk the mark that a bound earns it.
    fn settle(&mut self, id: Id) {
        let own = self.report(id);
        let replica = &mut self.replicas[id];
        replica.gate.handle_log(own.last);
        let is_open = replica.gate.is_open();
        let is_kept = self.rule == Rule::StayRestored && replica.disk == Disk::Restored;
        if replica.gate.bound().is_some() && !is_kept {
            replica.disk = mark_with_bound(replica.disk, is_open);
        }
        if is_open {
            replica.lost = false;
            replica.call.clear();
        }
    }

    /// Gives `id` the answers to a roll call, as the driver does.
    pub fn end_roll_call(&mut self, id: Id, answers: &[Option<Report>]) {
        let mut call = RollCall { own: self.report(id), peers: answers.to_vec(), refusals: vec![] };
        call.keep_one_history(id as u64);
        if self.replicas[id].disk == Disk::Restored {
            self.replicas[id].disk = mark_after_roll_call(&call.own, &call.peers);
        }
        self.drive(id, |gate, _| gate.handle_roll_call(&call.own, &call.peers));
        let replica = &mut self.replicas[id];
        if replica.gate.bound().is_some() {
            replica.history = replica.history.or(call.history());
        }
    }

    /// Hears `peer`, the next in `id`'s roll call, and ends the call after the last.
    ///
    /// The order is fixed, which loses nothing while any replica can play any part.
    pub fn hear(&mut self, id: Id, peer: Id) {
        self.exchange_rosters(id, peer);
        let mut heard = self.report(peer);
        if self.rule == Rule::IgnoreBoots {
            heard.boot = Boot(0);
        }
        let call = &mut self.replicas[id].call;
        call.push(Some(heard));
        // The gate keeps only the maxima, so answers that share them need not be different states.
        // Calling every peer behind lets the gate vote at its most freely.
        let first = call[0].expect("every peer answers");
        for report in call.iter_mut().flatten() {
            report.term = first.term.max(heard.term);
            report.last = first.last.max(heard.last);
            report.standing = Standing::Behind;
        }
        if self.replicas[id].call.len() + 1 == self.ids().len() {
            let mut call = std::mem::take(&mut self.replicas[id].call);
            self.drop_superseded(id, &mut call);
            self.end_roll_call(id, &call);
            if self.rule == Rule::OneCall {
                self.end_roll_call(id, &call);
            }
        }
    }

    /// Whether some replica that lacks a committed entry leads after it, or could be elected now.
    pub fn can_lose_an_entry(&self) -> bool {
        let mut lacking =
            self.processes().filter(|&id| !self.replicas[id].log.holds(self.committed));
        self.commits_diverged
            || lacking.any(|id| {
                let replica = &self.replicas[id];
                let voters = self.callees(id).filter(|&voter| self.grants(voter, id, u8::MAX));
                let votes = voters.fold(0u8, |votes, voter| votes | 1 << self.place(voter));
                self.leads(id) && replica.term >= self.committed.last_term()
                    || replica.gate.is_open() && 1 + votes.count_ones() as usize >= self.quorum()
            })
    }
}

impl Replica {
    pub fn follow(&mut self, term: u8) {
        self.term = term;
        self.role = Role::Follower;
        self.promised = None;
    }
}
