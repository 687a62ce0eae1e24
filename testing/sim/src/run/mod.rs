//! One run: the loop that starts, stops and takes turns among the processes.

#[cfg(test)]
mod staged;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tollgate_judge::{Replica, Stopped};
use tollgate_protocol::{Batch, LogTime, encode};
use tollgate_wire::{Judge, Submission};

use crate::cast::{Actor, Milestones};
use crate::checks::{Knowledge, Promise, RunRecord, Survey, check_meters, require};
use crate::disaster::{Disaster, Event};
use crate::faults::{Fault, Loss, Nemesis, Spell};
use crate::rng::SharedRng;
use crate::scenario::{Attack, Junk, Kind, Scenario, Standby};
use crate::world::{Conditions, Disk, Node, Outage, Process, World};

const SURVEY_MS: u64 = 20;
const BACKUP_MS: u64 = 1000;
/// How long after a replica stops of its own accord it is started again.
const RESTART_MS: u64 = 300;
/// How long the mirror goes between kills, on average.
const MIRROR_LIFE_MS: u64 = 8000;
/// How long the replicas are down for a restore. All that they had sent arrives meanwhile.
const RESTORING_MS: u64 = 1000;
const OPENING_MS: u64 = 20_000;
/// The most replicas that may be without what they once had on disk.
const LOST_DISKS: usize = 2;

struct Run {
    world: Arc<World>,
    milestones: Arc<Mutex<Milestones>>,
    machines: [Machine; Node::COUNT],
    /// From when the market is open.
    nemesis: Option<Nemesis>,
    rng: SharedRng,
    mirror_rng: SharedRng,
    coming: Vec<Spell>,
    in_force: Vec<Spell>,
    /// The replicas whose disks have failed them, and that have yet to say that they are whole again.
    bereft: BTreeSet<Node>,
    /// What had been acknowledged when each of those was given an empty disk.
    owed: BTreeMap<Node, Knowledge>,
    /// Whether the run is to have a restore, which has yet to begin.
    awaits_restore: bool,
    /// From when the market is open, in the runs that have one.
    disaster: Option<Disaster>,
    survey: Survey,
}

#[derive(Default)]
struct Machine {
    process: Option<Process>,
    starts_at_ms: u64,
    paused_ms: u64,
    backups: Vec<Disk>,
}

/// Plays out `seed`, up to the first broken promise.
pub fn simulate(seed: u64, kind: Kind) -> RunRecord {
    if kind == Kind::Books {
        return crate::books::simulate(seed);
    }
    if kind == Kind::Retries {
        return crate::retries::simulate(seed);
    }
    Run::new(Scenario::draw(seed, kind)).finish()
}

impl Run {
    fn new(scenario: Scenario) -> Self {
        let Scenario { seed, kind, .. } = scenario;
        Self {
            world: Arc::new(World::new(scenario)),
            milestones: Arc::default(),
            machines: Default::default(),
            nemesis: None,
            rng: SharedRng::new(seed, "losses"),
            mirror_rng: SharedRng::new(seed, "mirror"),
            coming: vec![],
            in_force: vec![],
            bereft: BTreeSet::new(),
            owed: BTreeMap::new(),
            awaits_restore: kind == Kind::Restores,
            disaster: None,
            survey: Survey::default(),
        }
    }

    fn finish(mut self) -> RunRecord {
        self.introduce();
        while !self.milestones.lock().is_audited
            && self.world.history.lock().story.violation.is_none()
        {
            self.step();
        }
        Node::all().for_each(|node| self.kill(node, Outage::PowerCut));
        self.world.network.close();
        let mut story = std::mem::take(&mut self.world.history.lock().story);
        story.tell(format_args!(
            "log time's longest freeze was {} ms",
            self.survey.freezes.longest_ms
        ));
        story.count_many("simulated seconds", story.now_ms / 1000);
        story
    }

    fn introduce(&self) {
        let Scenario { genesis, step_ms, log_retention_bytes, plays, .. } = &self.world.scenario;
        let story = &mut self.world.history.lock().story;
        story.tell(format_args!("{:?}", genesis.settings));
        story.tell(format_args!("{step_ms} ms a hop; {log_retention_bytes} B of log; {plays:?}"));
        let Scenario { party_machine, judge_machine, watcher_stake, attack, .. } =
            &self.world.scenario;
        if let Some(machine) = party_machine {
            let min_stake = genesis.terms.min_stake;
            story.tell(format_args!("{machine:?}; watchers stake {watcher_stake} of {min_stake}"));
        }
        judge_machine.inspect(|machine| story.tell(format_args!("{machine:?}")));
        self.world
            .scenario
            .auditing
            .inspect(|it| story.tell(format_args!("{it:?}; {:?}", genesis.terms)));
        attack.as_ref().inspect(|attack| story.tell(format_args!("{attack:?}")));
        self.world.scenario.standby.inspect(|it| story.tell(format_args!("standby: {it:?}")));
    }

    fn step(&mut self) {
        self.world.advance();
        let now_ms = self.world.now_ms();
        self.update_faults(now_ms);
        self.trouble_mirror(now_ms);
        Node::all().for_each(|node| self.take_turn(node));
        self.bury_stopped_replicas();
        self.restart_outlived_parties();
        if now_ms.is_multiple_of(SURVEY_MS) {
            self.take_stock(now_ms);
        }
    }

    /// Kills it at any point. Now and then it loses its disk, or stays down while the log is compacted.
    fn trouble_mirror(&mut self, now_ms: u64) {
        let (rng, step_ms) = (&self.mirror_rng, self.world.scenario.step_ms);
        if rng.one_in(MIRROR_LIFE_MS / step_ms) && self.milestones.lock().healed_at_ms.is_none() {
            let (down_ms, is_wiped) = (rng.choose(&[0, 0, 300, 15_000]), rng.one_in(8));
            self.kill(Node::MIRROR, Outage::PowerCut);
            self.machines[Node::MIRROR.index()].starts_at_ms = now_ms + down_ms;
            if is_wiped {
                self.swap_disk(Node::MIRROR, Loss::Everything);
            }
            self.world.history.lock().story.count("kills of the mirror");
        }
    }

    /// A salvage has kept the entries up to `kept`. A mirror that has no others must go on by itself.
    fn replace_mirror_if_past(&mut self, kept: u64) {
        self.kill(Node::MIRROR, Outage::Killed);
        let stored = self.world.disks[Node::MIRROR.index()].lock().last_flushed().index;
        if stored.max(self.milestones.lock().mirror_has_heard_of) > kept {
            return self.replace_mirror();
        }
        self.world.history.lock().story.count("mirrors that follow a salvage");
    }

    fn replace_mirror(&mut self) {
        self.kill(Node::MIRROR, Outage::Killed);
        self.swap_disk(Node::MIRROR, Loss::Everything);
        self.milestones.lock().mirrored = 0;
    }

    fn take_turn(&mut self, node: Node) {
        let (world, machine) = (&self.world, &mut self.machines[node.index()]);
        let (health, step_ms) = (world.conditions.lock()[node], world.scenario.step_ms);
        if health.is_paused {
            machine.paused_ms += step_ms;
            return;
        }
        let has_part = match node {
            Node::ATTACKER => world.scenario.parties().iter().any(|&(host, _)| host == node),
            Node::STANDBY => world.scenario.standby.is_some(),
            _ => true,
        };
        let is_wanted = node <= Node::AUDITOR || (self.nemesis.is_some() && has_part);
        if health.outage.is_some() || world.now_ms() < machine.starts_at_ms || !is_wanted {
            return;
        }
        let process = machine.process.get_or_insert_with(|| {
            let actor = Actor { world: world.clone(), milestones: self.milestones.clone(), node };
            Process::start(world.rng.number(), actor.main())
        });
        let _span = tracing::error_span!("at", ms = world.now_ms(), %node).entered();
        // A stopped process finds that time has passed. A suspended machine does not.
        if machine.paused_ms > 0 && !self.rng.one_in(4) {
            process.jump(machine.paused_ms);
        }
        machine.paused_ms = 0;
        process.run(step_ms, health.drift_percent);
        if Process::take_panic() {
            world.history.lock().story.fail(Promise::Survival, format!("{node} has panicked"));
        }
    }

    fn kill(&mut self, node: Node, outage: Outage) {
        if let Some(replica) = self.world.network.service::<Replica>(node) {
            let status = replica.status();
            check_meters(&self.world, node, &status);
            let story = &mut self.world.history.lock().story;
            for tally in ["snapshots installed", "payloads refilled", "pushed bytes"] {
                let reading = status.readings.iter().find(|it| it.name == tally.replace(' ', "_"));
                story.count_many(tally, reading.map_or(0, |it| it.value));
            }
        }
        self.world.network.handle_death(node, outage);
        self.machines[node.index()].process = None;
        self.world.history.lock().forget_findings(node);
        self.world.disks[node.index()].lock().crash(&self.rng);
    }

    fn bury_stopped_replicas(&mut self) {
        let stopped = std::mem::take(&mut self.milestones.lock().stopped);
        for (node, why) in stopped {
            if matches!(why, Stopped::Undone(_)) && self.bury_given_up_disk(node) {
                continue;
            }
            let has_cause = self.world.disks[node.index()].lock().has_failed;
            self.kill(node, Outage::Killed);
            self.machines[node.index()].starts_at_ms = self.world.now_ms() + RESTART_MS;
            let story = &mut self.world.history.lock().story;
            require!(story, Survival, has_cause, "{node} has stopped: {why}");
            story.tell(format_args!("{node} stops, for its disk has failed"));
        }
    }

    fn restart_outlived_parties(&mut self) {
        let outlived = std::mem::take(&mut self.milestones.lock().outlived);
        for node in outlived {
            self.kill(node, Outage::Killed);
            let story = &mut self.world.history.lock().story;
            story.tell(format_args!("{node} starts again, in a new epoch"));
            story.count("restarts in a new epoch");
        }
    }

    fn plan_restore(&mut self, now_ms: u64) {
        if !self.awaits_restore || self.milestones.lock().backup.is_none() {
            return;
        }
        self.awaits_restore = false;
        let outage = self.rng.choose(&[Outage::Killed, Outage::PowerCut]);
        let crashes = Node::REPLICAS.map(|node| Fault::Crash(node, outage, Loss::Unflushed));
        let spell = |fault| Spell { from_ms: now_ms, until_ms: now_ms + RESTORING_MS, fault };
        self.coming.extend(crashes.into_iter().chain([Fault::Restore]).map(spell));
    }

    /// As the operator's guide has it: one disk from the backup, four empty ones, and a new mirror.
    fn restore(&mut self) {
        let (file, known) = self.milestones.lock().backup.take().expect("a backup was taken");
        for node in Node::REPLICAS {
            self.swap_disk(node, Loss::Everything);
        }
        self.milestones.lock().restoring = Some((self.rng.choose(&Node::REPLICAS), file));
        self.replace_mirror();
        self.go_back_to(known);
    }

    /// From here on the judge need only hold what was `known`.
    fn go_back_to(&mut self, known: Knowledge) {
        self.world.history.lock().go_back_to(known);
        self.owed.clear();
        self.survey.handle_restore();
    }

    fn advance_disaster(&mut self) {
        if self.nemesis.is_none() || self.world.scenario.kind != Kind::Salvages {
            return;
        }
        let disaster = self.disaster.get_or_insert_with(|| Disaster::new(&self.world));
        if let Some(node) = disaster.returned() {
            let is_shut_out = self
                .world
                .network
                .service::<Replica>(node)
                .is_none_or(|it| it.status().waiting_because.is_some());
            let story = &mut self.world.history.lock().story;
            require!(story, Durability, is_shut_out, "{node} serves on a disk that was given up");
        }
        let has_recovered = !self.milestones.lock().is_salvage_due
            && Node::REPLICAS.into_iter().all(|it| self.survey.is_serving(it));
        match disaster.poll(&self.world, has_recovered) {
            Some(Event::Faults(spells)) => self.coming.extend(spells),
            Some(Event::Disks(mut disks)) => {
                for (node, disk) in &mut disks {
                    self.kill(*node, Outage::Killed);
                    std::mem::swap(&mut *self.world.disks[node.index()].lock(), disk);
                }
            }
            Some(Event::Salvage { known, kept }) => {
                self.replace_mirror_if_past(kept);
                self.go_back_to(known);
                self.milestones.lock().is_salvage_due = true;
            }
            None => {}
        }
    }

    /// If `node` ran on a disk that a salvage gave up, does as its last words advise, and says so.
    fn bury_given_up_disk(&mut self, node: Node) -> bool {
        let Some(disaster) = self.disaster.as_mut().filter(|it| it.returned() == Some(node)) else {
            return false;
        };
        disaster.handle_stop();
        self.kill(node, Outage::Killed);
        self.swap_disk(node, Loss::Everything);
        let story = &mut self.world.history.lock().story;
        story.tell(format_args!("{node} stops, for its disk was given up"));
        story.count("given-up disks that stopped");
        true
    }

    /// Whether a restore or a disaster has yet to run its course.
    fn is_recovering(&self) -> bool {
        self.awaits_restore || self.disaster.as_ref().is_some_and(|it| !it.is_over())
    }

    fn update_faults(&mut self, now_ms: u64) {
        self.plan_restore(now_ms);
        if std::mem::take(&mut self.milestones.lock().is_server_doomed) {
            let fault = Fault::Crash(Node::SERVER, Outage::Killed, Loss::Unflushed);
            self.coming.push(Spell { from_ms: now_ms, until_ms: now_ms + RESTART_MS, fault });
        }
        self.advance_disaster();
        let is_recovering = self.is_recovering();
        let Some(nemesis) = &mut self.nemesis else { return };
        self.coming.extend(nemesis.poll(now_ms, self.survey.leader));
        let is_quiet = self.coming.is_empty() && self.in_force.is_empty() && !is_recovering;
        if nemesis.is_done() && is_quiet {
            self.milestones.lock().healed_at_ms.get_or_insert(now_ms);
        }
        let ended = Vec::from_iter(self.in_force.extract_if(.., |spell| spell.until_ms <= now_ms));
        let begun = Vec::from_iter(self.coming.extract_if(.., |spell| spell.from_ms <= now_ms));
        if ended.is_empty() && begun.is_empty() {
            return;
        }
        for spell in ended {
            match spell.fault {
                Fault::CorruptBlocks(node) => self.replace_damaged_disk(node),
                Fault::Restore => self.restore(),
                Fault::Expect(expected) => self.survey.end_expectation(&self.world, expected),
                _ => {}
            }
        }
        begun.into_iter().for_each(|spell| self.begin(spell));
        let mut conditions = Conditions::default();
        self.in_force.iter().for_each(|spell| spell.impose(&mut conditions));
        *self.world.conditions.lock() = conditions;
    }

    fn begin(&mut self, mut spell: Spell) {
        match spell.fault {
            Fault::Crash(node, outage, ref mut loss) => {
                self.kill(node, outage);
                if *loss != Loss::Unflushed && self.may_lose_disk(node) {
                    self.swap_disk(node, *loss);
                } else {
                    *loss = Loss::Unflushed;
                }
            }
            Fault::CorruptBlocks(node) if self.may_lose_disk(node) => {
                self.world.disks[node.index()].lock().is_damaged = true;
            }
            Fault::FlipBits(node) if self.is_calm() => {
                let files = self.world.disks[node.index()].lock().payloads.0.clone();
                (0..self.rng.within(1..=4)).for_each(|_| drop(files.flip_bit(self.rng.number())));
            }
            Fault::StalledSegments(node) if self.bereft.contains(&node) => {}
            Fault::CorruptBlocks(_) | Fault::FlipBits(_) | Fault::StalledSegments(_) => return,
            Fault::ClockJump(node, ms) => self.machines[node.index()].paused_ms += ms,
            Fault::StalledMove(node) => self.send_a_move(node),
            Fault::Expect(_) => self.survey.begin_expectation(),
            Fault::HandOver(heir) => self.hand_over(heir),
            Fault::Lose(node) => {
                self.kill(node, Outage::Killed);
                self.machines[node.index()].starts_at_ms = u64::MAX;
                let allowance_ms = self.world.scenario.genesis.settings.allowance_ms;
                self.world.history.lock().handle_cut_off(node, LogTime(u64::MAX), allowance_ms + 1);
            }
            _ => {}
        }
        let story = &mut self.world.history.lock().story;
        story.tell(format_args!("{} ({} ms)", spell.fault, spell.until_ms - spell.from_ms));
        story.count(spell.fault.kind());
        self.in_force.push(spell);
    }

    fn hand_over(&mut self, heir: Node) {
        if let Some(leader) = self.survey.leader
            && let Some(replica) = self.world.network.service::<Replica>(leader)
            && let Some(process) = &self.machines[leader.index()].process
            && leader != heir
        {
            self.survey.freezes.handle_hand_over(self.world.now_ms());
            process.spawn(async move { drop(replica.hand_over(heir.replica()).await) });
        }
    }

    /// Puts a move of the honest server's into `node`'s queue. It is for no game, and will be refused.
    fn send_a_move(&self, node: Node) {
        let scenario = &self.world.scenario;
        let server = &scenario.identities(Node::SERVER)[0];
        let pick = Junk::Picks.transact();
        let batch = server.sign_batch(scenario.genesis.cluster, Batch { transactions: vec![pick] });
        let submission = Submission::new(0, None, encode(&batch).into());
        if let Some(replica) = self.world.network.service::<Replica>(node)
            && let Some(process) = &self.machines[node.index()].process
        {
            let replica = replica.as_party(server.key());
            let submissions = stream::iter([submission]).boxed();
            process.spawn(async move { _ = replica.submit(submissions).count().await });
        }
    }

    fn is_calm(&self) -> bool {
        self.in_force.is_empty() && Node::REPLICAS.into_iter().all(|it| self.survey.is_whole(it))
    }

    fn may_lose_disk(&mut self, node: Node) -> bool {
        if node.replica().is_some() && self.bereft.len() < LOST_DISKS {
            let refilling =
                self.bereft.iter().filter(|&&it| it != node && self.survey.is_serving(it));
            let story = &mut self.world.history.lock().story;
            story.count_many("disks lost during a refill", refilling.count() as u64);
            self.bereft.insert(node);
        }
        node.replica().is_none() || self.bereft.contains(&node)
    }

    fn replace_damaged_disk(&mut self, node: Node) {
        if self.world.disks[node.index()].lock().is_damaged {
            self.kill(node, Outage::Killed);
            self.swap_disk(node, Loss::Everything);
        }
    }

    fn swap_disk(&mut self, node: Node, loss: Loss) {
        // An old disk may have flipped bits, which only a later scrub finds.
        self.owed.remove(&node);
        if loss == Loss::Everything && self.bereft.contains(&node) {
            self.owed.insert(node, self.world.history.lock().knowledge());
        }
        let backups = &self.machines[node.index()].backups;
        let backup = backups.get(self.rng.within(0..=backups.len() as u64) as usize);
        let mut disk = backup.filter(|_| loss == Loss::Recent).cloned().unwrap_or_default();
        disk.crash(&self.rng);
        *self.world.disks[node.index()].lock() = disk;
    }

    fn take_stock(&mut self, now_ms: u64) {
        let (world, milestones) = (&self.world, self.milestones.lock());
        let given_up = self.disaster.as_ref().and_then(Disaster::returned);
        self.survey.take(world, milestones.healed_at_ms, given_up);
        let is_damaged = |node: Node| world.disks[node.index()].lock().is_damaged;
        self.bereft.retain(|&node| is_damaged(node) || !self.survey.is_whole(node));
        for (node, owed) in self.owed.extract_if(.., |node, _| !self.bereft.contains(node)) {
            owed.require_tokens_on(node, world);
        }
        if now_ms.is_multiple_of(BACKUP_MS) && milestones.healed_at_ms.is_none() {
            for node in Node::REPLICAS.into_iter().filter(|&node| !is_damaged(node)) {
                self.machines[node.index()].backups.push(world.disks[node.index()].lock().clone());
            }
        }
        let due_ms = match (milestones.opened_at_ms, milestones.healed_at_ms) {
            (None, _) => OPENING_MS,
            (_, Some(healed_at_ms)) => healed_at_ms + world.scenario.settling_ms(),
            (Some(_), None) => {
                if self.nemesis.is_none() && matches!(world.scenario.attack, Some(Attack::Flood(_)))
                {
                    let (from_ms, until_ms) = (now_ms + 1000, now_ms + world.scenario.trouble_ms);
                    self.coming.push(Spell { from_ms, until_ms, fault: Fault::Flood });
                }
                if self.nemesis.is_none()
                    && let Some(Standby::Honest { server_lost_at_ms, wiped_at_ms, down_ms }) =
                        world.scenario.standby
                {
                    let spell = |after_ms, for_ms, fault| {
                        let from_ms = now_ms + after_ms;
                        Spell { from_ms, until_ms: from_ms + for_ms, fault }
                    };
                    let wipe = Fault::Crash(Node::STANDBY, Outage::Killed, Loss::Everything);
                    self.coming.push(spell(server_lost_at_ms, 0, Fault::Lose(Node::SERVER)));
                    self.coming.push(spell(wiped_at_ms, down_ms, wipe));
                }
                self.nemesis.get_or_insert_with(|| Nemesis::new(&world.scenario, now_ms));
                if self.is_recovering() { world.scenario.settling_ms() } else { u64::MAX }
            }
        };
        let (story, awaited) = (&mut world.history.lock().story, &milestones.awaited);
        require!(story, Progress, now_ms <= due_ms, "the auditor still waits for {awaited}");
    }
}
