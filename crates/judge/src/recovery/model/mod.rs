//! A model check of the rejoin rule, and of the weaker rules that one might be tempted by.
//!
//! A [`Scope`] grants so many proposals, campaigns and faults, and the checker tries them in every
//! order. A minority of disks may be lost at once; one counts as lost until its gate opens. A
//! replica may be replaced while its old process lives on, and then any call may reach either.

mod checks;
mod cluster;
mod histories;
mod log;
mod progress;
mod replacement;
mod rule;
mod stand_ins;

use stateright::{Model, Property};

use self::cluster::{Cluster, Id, Replica, Role};
use self::log::Log;
use self::rule::Rule;
use super::advice::refusal_to_vouch;
use super::gate::barrier_leader;
use crate::{Disk, Report, Standing};

const NO_LOSS: &str = "no committed entry can be lost";
const ONE_LEADER: &str = "a term has one leader";
const CAUGHT_UP: &str = "a replica catches up before it votes";
const PROGRESS: &str = "the cluster can recover";

/// What may still happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    proposals: u8,
    campaigns: u8,
    barriers: u8,
    /// Boots on an intact, an old or an empty disk.
    boots: u8,
    /// Boots of every replica at once, on intact disks.
    power_cuts: u8,
    /// Boots on an empty disk, however many are lost already.
    wipes: u8,
    /// Boots on a copy of any age that is known for one, so long as one disk is not lost.
    copies: u8,
    /// Boots on a restored backup.
    restores: u8,
    /// The operator's word for a disk, which is true unless that is an old copy.
    vouches: u8,
    /// Successors on empty disks, whose predecessors live on. One at most.
    replacements: u8,
    /// The operator stops the successor, and lists its predecessor's address again.
    moves_back: u8,
    /// Runs of `operator wait` that found the judge or go on from a backup.
    waits: u8,
    /// Runs of `operator salvage --accept-loss`.
    salvages: u8,
    /// Boots on a disk that the first salvage gave up. One at most, since two would be a judge of their own.
    returns: u8,
}

#[derive(Clone, Copy, Debug)]
struct Scope {
    rule: Rule,
    replicas: usize,
    /// Begin at the first boot, not with a leader whom all follow.
    fresh: bool,
    /// Begin just after a salvage.
    salvaged: bool,
    /// Without roll calls, barriers can be searched more deeply.
    roll_calls: bool,
    /// Progress costs a hundred times as much a state as safety.
    progress: bool,
    budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Propose(Id),
    Append {
        leader: Id,
        follower: Id,
    },
    Campaign(Id),
    AskVote {
        candidate: Id,
        voter: Id,
    },
    Boot {
        id: Id,
        term: u8,
        log: Log,
        disk: Disk,
    },
    Wipe(Id),
    Copy {
        id: Id,
        term: u8,
        log: Log,
    },
    Restore {
        id: Id,
        log: Log,
    },
    PowerCut,
    Replace(Id),
    MoveBack,
    Wait {
        receiver: Id,
    },
    Salvage,
    BringBack(Id),
    Hear {
        id: Id,
        peer: Id,
    },
    Vouch {
        id: Id,
        silent: Id,
    },
    AskBarrier {
        id: Id,
        leader: Id,
    },
    PassBarrier(Id),
    /// Only under the rules that settle for a quorum.
    AskAllBut {
        id: Id,
        silent: Id,
    },
}

impl Model for Scope {
    type State = (Cluster, Budget);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let fresh = Cluster::fresh(self.replicas, self.rule);
        if self.fresh {
            return vec![(fresh, self.budget)];
        }
        // Only the order of a roll call tells one leader from another.
        let leaders = if self.roll_calls { 0..self.replicas } else { 0..1 };
        let begin = |leader| match fresh.clone().led_by(leader) {
            cluster if self.salvaged => cluster.salvaged(leader),
            cluster => cluster,
        };
        leaders.map(|leader| (begin(leader), self.budget)).collect()
    }

    fn actions(&self, (cluster, budget): &Self::State, steps: &mut Vec<Step>) {
        cluster.processes().for_each(|id| raft_steps(cluster, *budget, id, steps));
        for id in cluster.processes().filter(|&id| Some(id) != cluster.predecessor()) {
            self.rejoin_steps(cluster, *budget, id, steps);
            self.fault_steps(cluster, *budget, id, steps);
        }
        if budget.moves_back > 0 && cluster.predecessor().is_some() {
            steps.push(Step::MoveBack);
        }
        if budget.power_cuts > 0 {
            steps.push(Step::PowerCut);
        }
        if budget.waits > 0 {
            steps.extend(cluster.ids().map(|receiver| Step::Wait { receiver }));
        }
        if budget.salvages > 0 {
            steps.push(Step::Salvage);
        }
    }

    fn next_state(&self, state: &Self::State, step: Step) -> Option<Self::State> {
        let (mut cluster, mut budget) = state.clone();
        budget.spend(step);
        match step {
            Step::Propose(leader) => _ = cluster.propose(leader),
            Step::Append { leader, follower } => cluster.append(leader, follower),
            Step::Campaign(id) => cluster.campaign(id),
            Step::AskVote { candidate, voter } => cluster.ask_vote(candidate, voter),
            Step::Boot { id, term, log, disk } => self.boot(&mut cluster, id, term, log, disk),
            Step::Wipe(id) => cluster.boot_on_new_disk(id, 0, Log::default(), Disk::Blank),
            Step::Copy { id, term, log } => {
                let is_trusted = self.rule == Rule::TrustCopies;
                let disk = if is_trusted { cluster.replicas[id].disk } else { Disk::Blank };
                let history = cluster.replicas[id].history;
                cluster.boot_on_new_disk(id, term, log, disk);
                cluster.replicas[id].history = history;
            }
            Step::Restore { id, log } => {
                cluster.boot_on_new_disk(id, log.last_term(), log, Disk::Restored)
            }
            Step::Wait { receiver } => cluster.operator_wait(receiver),
            Step::Salvage => cluster.salvage(),
            Step::BringBack(id) => cluster.bring_back(id),
            Step::PowerCut => cluster.ids().for_each(|id| {
                let Replica { term, log, disk, .. } = cluster.replicas[id];
                self.boot(&mut cluster, id, term, log, disk);
            }),
            Step::Replace(id) => cluster.replace(id),
            Step::MoveBack => cluster.move_back(),
            Step::Hear { id, peer } => cluster.hear(id, peer),
            Step::Vouch { id, silent } => {
                let answers = answers_of_all_but(&cluster, id, silent);
                let is_refused = refusal_to_vouch(&cluster.report(id), &answers).is_some();
                if is_refused && self.rule != Rule::VouchForEmptyDisks {
                    return None;
                }
                cluster.drive(id, |gate, own| gate.handle_vouch(own, &answers));
            }
            Step::AskBarrier { id, leader } => {
                cluster.exchange_rosters(id, leader);
                cluster.replicas[id].barrier =
                    Some((cluster.propose(leader), cluster.replicas[leader].history));
            }
            Step::PassBarrier(id) => {
                let (barrier, history) = cluster.replicas[id].barrier.take()?;
                cluster.pass_barrier(id, barrier, history);
            }
            Step::AskAllBut { id, silent } => {
                let answers = self.quorum_answers(&cluster, id, silent)?;
                cluster.drive(id, |gate, own| gate.handle_vouch(own, &answers));
            }
        }
        (cluster != state.0).then_some((cluster, budget))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_LOSS, |_, (cluster, _)| !cluster.can_lose_an_entry()),
            Property::<Self>::always(ONE_LEADER, |_, (cluster, _)| !cluster.term_won_twice),
            Property::<Self>::always(CAUGHT_UP, |_, (cluster, _)| !cluster.has_early_vote),
            Property::<Self>::always(PROGRESS, |scope, (cluster, _)| {
                !scope.progress || cluster.can_recover()
            }),
        ]
    }
}

impl Scope {
    fn boot(&self, cluster: &mut Cluster, id: Id, term: u8, log: Log, disk: Disk) {
        match (term, log.len(), disk) {
            (0, 0, Disk::Blank) if cluster.replicas[id].history.is_some() => {
                cluster.boot_on_new_disk(id, term, log, disk)
            }
            _ => cluster.boot(id, term, log, disk),
        }
        if self.rule == Rule::Ungated {
            cluster.drive(id, |gate, own| gate.handle_vouch(own, &[]));
        }
    }

    fn fault_steps(&self, cluster: &Cluster, budget: Budget, id: Id, steps: &mut Vec<Step>) {
        let lost = cluster.peers(id).filter(|&peer| cluster.replicas[peer].lost).count();
        let may_lose = lost + 1 < cluster.quorum();
        if budget.boots > 0 {
            let disk = cluster.replicas[id].disk;
            let copies = disks(cluster, id, may_lose).map(|(term, log)| (term, log, disk));
            // An old copy that holds nothing can do all the harm that an empty disk can.
            let empty = (may_lose && self.progress).then_some((0, Log::default(), Disk::Blank));
            steps.extend(copies.chain(empty).map(|(term, log, disk)| Step::Boot {
                id,
                term,
                log,
                disk,
            }));
        }
        if budget.wipes > 0 {
            steps.push(Step::Wipe(id));
        }
        if budget.copies > 0 && lost + 1 < self.replicas {
            steps.extend(disks(cluster, id, true).map(|(term, log)| Step::Copy { id, term, log }));
        }
        if budget.restores > 0 {
            let backups = (1..=cluster.committed.len()).map(|len| cluster.committed.prefix(len));
            steps.extend(backups.map(|log| Step::Restore { id, log }));
        }
        if budget.returns > 0 && cluster.replicas[id].given_up.is_some() {
            steps.push(Step::BringBack(id));
        }
        if budget.replacements > 0 && may_lose {
            steps.push(Step::Replace(id));
        }
    }

    fn rejoin_steps(&self, cluster: &Cluster, budget: Budget, id: Id, steps: &mut Vec<Step>) {
        let Replica { gate, call, barrier, .. } = &cluster.replicas[id];
        if let Some((barrier, _)) = barrier {
            steps.extend(cluster.committed.holds(*barrier).then_some(Step::PassBarrier(id)));
            return;
        }
        if self.roll_calls && !gate.is_open() {
            let next = cluster.peers(id).nth(call.len());
            let peers = cluster.callees(id).filter(|&peer| Some(cluster.place(peer)) == next);
            steps.extend(peers.map(|peer| Step::Hear { id, peer }));
        }
        if gate.bound().is_some() || !call.is_empty() {
            return;
        }
        for peer in cluster.callees(id) {
            if budget.vouches > 0 {
                steps.push(Step::Vouch { id, silent: peer });
            }
            if budget.barriers > 0 && cluster.leads(peer) {
                steps.push(Step::AskBarrier { id, leader: peer });
            }
            if matches!(self.rule, Rule::AskQuorum | Rule::AskQuorumAndLeader) {
                steps.push(Step::AskAllBut { id, silent: peer });
            }
        }
    }

    fn quorum_answers(&self, cluster: &Cluster, id: Id, silent: Id) -> Option<Vec<Option<Report>>> {
        let answers = answers_of_all_but(cluster, id, silent);
        let heard = || answers.iter().flatten();
        let leader = barrier_leader(&answers).and_then(|slot| answers[slot]);
        let led = leader.is_some_and(|leader| heard().all(|report| report.term <= leader.term));
        let open = heard().all(|report| report.standing >= Standing::Open);
        (open && (led || self.rule == Rule::AskQuorum)).then_some(answers)
    }
}

fn answers_of_all_but(cluster: &Cluster, id: Id, silent: Id) -> Vec<Option<Report>> {
    let answers = |peer| peer != silent && !cluster.are_in_different_histories(id, peer);
    cluster.peers(id).map(|peer| answers(peer).then(|| cluster.report(peer))).collect()
}

fn raft_steps(cluster: &Cluster, budget: Budget, id: Id, steps: &mut Vec<Step>) {
    let replica = &cluster.replicas[id];
    match replica.role {
        Role::Leader { .. } => {
            steps.extend((budget.proposals > 0).then_some(Step::Propose(id)));
            steps.extend(cluster.callees(id).map(|follower| Step::Append { leader: id, follower }));
            return;
        }
        Role::Candidate { .. } => {
            let voters = cluster.callees(id).filter(|&voter| {
                cluster.grants(voter, id, replica.term) || cluster.has_promised(voter, id)
            });
            steps.extend(voters.map(|voter| Step::AskVote { candidate: id, voter }));
        }
        Role::Follower => {}
    }
    steps.extend((budget.campaigns > 0 && replica.gate.is_open()).then_some(Step::Campaign(id)));
}

/// The disks on which `id` may boot: its own, and if one more may be lost, any that it once had.
fn disks(cluster: &Cluster, id: Id, may_lose: bool) -> impl Iterator<Item = (u8, Log)> {
    let Replica { term, log, overwritten, .. } = cluster.replicas[id];
    let prefixes = (0..=log.len()).map(move |len| log.prefix(len));
    let old = prefixes.chain([overwritten]).filter(move |_| may_lose);
    old.map(|log| (log.last_term(), log)).chain([(term, log)])
}

impl Budget {
    fn spend(&mut self, step: Step) {
        match step {
            Step::Propose(_) => self.proposals -= 1,
            Step::Campaign(_) => self.campaigns -= 1,
            Step::AskBarrier { .. } => self.barriers -= 1,
            Step::Boot { .. } => self.boots -= 1,
            Step::PowerCut => self.power_cuts -= 1,
            Step::Wipe(_) => self.wipes -= 1,
            Step::Copy { .. } => self.copies -= 1,
            Step::Restore { .. } => self.restores -= 1,
            Step::Vouch { .. } => self.vouches -= 1,
            Step::Replace(_) => self.replacements -= 1,
            Step::MoveBack => self.moves_back -= 1,
            Step::Wait { .. } => self.waits -= 1,
            Step::Salvage => self.salvages -= 1,
            Step::BringBack(_) => self.returns -= 1,
            _ => {}
        }
    }
}
