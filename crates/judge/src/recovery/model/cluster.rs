//! Raft as openraft plays it, with the shipped [`Gate`] in front of every replica.
//!
//! A call and its reply are one step. What a late reply would bring lingers all the same: a
//! candidate keeps its votes and a leader its acknowledgements, whatever befalls those who gave them.

use super::Rule;
use super::log::Log;
use crate::recovery::gate::{Gate, mark_with_floor, next_mark};
use crate::{Boot, Disk, Report, Standing};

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
    /// Whether a restored disk has taken its epoch.
    pub is_restored: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub term: u8,
    pub log: Log,
    /// The log as it was before it was last cut, which an old disk may bring back.
    pub overwritten: Log,
    pub role: Role,
    pub gate: Gate,
    boot: u8,
    /// The answers so far to the roll call under way.
    pub call: Vec<Option<Report>>,
    /// The log through the barrier that this replica waits for.
    pub barrier: Option<Log>,
    /// Its disk was emptied or rolled back, and its gate has not opened since.
    pub lost: bool,
    pub disk: Disk,
    /// Whether its roster has the successor.
    pub knows: bool,
    /// Whether it has the disk that it had at the salvage.
    pub is_excused: bool,
    /// Whether it is a source that has yet to meet all its peers.
    pub is_newly_restored: bool,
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
            is_restored: false,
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
            restored: 0,
            born: Boot((replica.is_excused || self.rule == Rule::ExcuseAnyDisk).into()),
            excused: (!replica.is_newly_restored).then_some([Boot(1); _]),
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
        let (voter, last) = (&self.replicas[voter], self.replicas[candidate].log.last());
        voter.gate.admits_vote(term.into(), last) && term > voter.term && last >= voter.log.last()
    }

    pub fn ask_vote(&mut self, candidate: Id, voter: Id) {
        let Replica { term, role: Role::Candidate { votes }, .. } = self.replicas[candidate] else {
            return;
        };
        if !self.grants(voter, candidate, term) {
            return;
        }
        self.exchange_rosters(candidate, voter);
        self.replicas[voter].follow(term);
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
        let replica = &mut self.replicas[follower];
        replica.follow(term);
        let sent = log.prefix(log.shared(replica.log) + 1);
        if !replica.log.holds(sent) {
            if !sent.holds(replica.log) {
                replica.overwritten = replica.log;
            }
            replica.log = sent;
            self.settle(follower);
        }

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
        let (boot, overwritten) = (old.boot + 1, old.overwritten);
        let (is_excused, new) = (old.is_excused && is_intact, Replica::default());
        let is_newly_restored = old.is_newly_restored && disk == Disk::Source;
        self.replicas[id] =
            Replica { term, log, overwritten, boot, lost, disk, knows, is_excused, ..new };
        self.replicas[id].is_newly_restored = is_newly_restored;
    }

    /// Starts a new run of `id` on a backup that holds `log`.
    pub fn restore(&mut self, id: Id, log: Log) {
        self.boot(id, log.last_term(), log, Disk::Source);
        self.replicas[id].is_newly_restored = true;
    }

    /// Empties a majority of the disks, and has the operator go on from `source`, which is not one.
    pub fn salvaged(mut self, source: Id) -> Self {
        for id in self.peers(source).take(self.quorum()) {
            self.boot(id, 0, Log::default(), Disk::Blank);
        }
        self.replicas.iter_mut().for_each(|replica| replica.is_excused = true);
        let source = &mut self.replicas[source];
        source.follow(source.term + 1);
        source.disk = Disk::Source;
        self
    }

    /// Gives `id`'s gate an input, and then does what the driver does.
    pub fn drive(&mut self, id: Id, input: impl FnOnce(&mut Gate, &Report)) {
        let (own, rule) = (self.report(id), self.rule);
        let replica = &mut self.replicas[id];
        input(&mut replica.gate, &own);
        if let Some(floor) = replica.gate.floor().filter(|_| rule != Rule::KeepTerm) {
            replica.term = replica.term.max(floor.term as u8);
        }
        self.settle(id);
    }

    /// Shows `id`'s gate its log, and gives the disk the mark that a floor earns it.
    fn settle(&mut self, id: Id) {
        let own = self.report(id);
        let replica = &mut self.replicas[id];
        replica.gate.handle_log(own.last);
        let is_open = replica.gate.is_open();
        let is_kept = self.rule == Rule::KeepSource && replica.is_newly_restored;
        if replica.gate.floor().is_some() && !is_kept {
            replica.mark(mark_with_floor(&Report { disk: replica.disk, ..own }, is_open));
        }
        if is_open {
            replica.lost = false;
            replica.call.clear();
        }
    }

    /// Gives `id` the answers to a roll call, as the driver does.
    pub fn end_roll_call(&mut self, id: Id, answers: &[Option<Report>]) {
        let is_settled = self.replicas[id].gate.is_settled(answers);
        let mark = next_mark(&self.report(id), answers, is_settled);
        self.drive(id, |gate, own| gate.handle_roll_call(own, answers));
        let replica = &mut self.replicas[id];
        replica.mark(if replica.disk == Disk::Source { mark } else { mark.max(replica.disk) });
        if replica.is_newly_restored && answers.iter().all(Option::is_some) {
            replica.is_newly_restored = false;
            self.is_restored = replica.gate.floor().is_none();
            self.replicas.iter_mut().for_each(|replica| replica.is_excused = true);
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
    fn follow(&mut self, term: u8) {
        self.term = term;
        self.role = Role::Follower;
    }

    fn mark(&mut self, disk: Disk) {
        self.disk = disk;
        self.is_newly_restored &= disk == Disk::Source;
    }
}
