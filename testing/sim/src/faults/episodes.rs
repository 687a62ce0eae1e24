//! Faults come in episodes, which overlap freely.
//!
//! Some of what a replicated log must survive takes three or four faults in the right order on the
//! right replicas, which independent draws would all but never produce.

use super::{Expected, Fault, Loss, Spell};
use crate::rng::SharedRng;
use crate::scenario::{Comeback, Kind, SLOWEST_READ_MS, Scenario};
use crate::world::{Node, Obstacle, Outage};

/// The most that a fault lasts: longer than a response window and an allowance together.
const LONGEST_MS: u64 = 12_000;
/// How long a leader whose links are half broken may take to give way.
const NOTICING_MS: u64 = 5000;
/// Its parties are honest.
const HONEST: [Node; 4] = [Node::SERVER, Node::WATCHERS[0], Node::WATCHERS[1], Node::GATEWAY];

type Episode = fn(&mut Script<'_>);

const EPISODES: [Episode; 12] = [
    |script| script.stop_some(),
    |script| script.stop_all(),
    |script| script.lose_disks(),
    |script| script.strand_the_majority(),
    |script| script.partition(),
    |script| script.cut_links(),
    |script| script.trouble_a_party(),
    |script| script.trouble_a_party(),
    |script| script.skew_clocks(),
    |script| script.strain(),
    |script| script.add(0, script.duration_ms(), Fault::Noise),
    |script| script.flood(),
];

const HAND_OVER: Episode = |script| script.add(0, 0, Fault::HandOver(script.replicas[1]));

const HALF_BREAK: Episode = |script| script.half_break();

const HANGS: [Episode; 4] = [
    |script| script.hang_a_disk(),
    |script| script.hang_a_flush(),
    |script| script.deafen(),
    |script| script.narrow_the_ways_in(),
];

/// Those that no party notices, so that all of them meet a restore at once.
const BESIDE_A_RESTORE: [Episode; 2] = [HAND_OVER, |script| script.stop_some()];

/// Those that make a party dial again, or a replica forget who was waiting.
const IN_A_CROWD: [Episode; 3] = [
    HAND_OVER,
    |script| script.stop_some(),
    |script| {
        let party = script.rng.choose(&HONEST);
        script.add(0, 200, Fault::Crash(party, Outage::Killed, Loss::Unflushed));
    },
];

/// Those that keep replicas waiting, and roll no disk back. A vouch for an old image would be false.
const FOR_VOUCHES: [Episode; 5] = [
    |script| script.lose_a_quorum(),
    |script| script.lose_a_quorum(),
    |script| script.lose_a_quorum(),
    |script| script.stop_all(),
    |script| script.partition(),
];

/// Those that leave tokens on few disks.
const FOR_TOKENS: [Episode; 8] = [
    |script| script.replace_disks_in_turn(),
    |script| script.replace_disks_in_turn(),
    |script| script.lose_disks(),
    |script| script.strand_the_majority(),
    |script| script.stop_all(),
    |script| script.cut_links(),
    |script| script.add(0, script.duration_ms(), Fault::Noise),
    |script| script.add(0, 0, Fault::FlipBits(ROTTING)),
];

/// Two lost disks leave two sound copies of whatever this one has lost.
const ROTTING: Node = Node::REPLICAS[0];

/// Those that leave a party at floor speed as fast as that, by the judge's clock.
const OUTAGES: [Episode; 7] = [
    HAND_OVER,
    |script| script.stop_some(),
    |script| script.stop_all(),
    |script| script.partition(),
    |script| script.cut_links(),
    |script| script.trouble_a_party(),
    |script| script.add(0, script.duration_ms(), Fault::Noise),
];

/// Longer than a response window.
const OBSTACLE_MS: u64 = 7000;
/// How long a buyer waits for each turn at a slow port. A turn pays for 400 ms of log time.
const BUYERS_TURN_MS: u64 = 2000;

/// A lost replica's report stays fresh for a second, and followers report every 200 ms.
const CUT_OFF: Obstacle =
    Obstacle { what: "the parties are cut off", at: None, noticing_ms: 1200, pace_percent: 0 };

/// Faults of the judge's own, for which log time must wait. One strikes at a time.
const OBSTACLES: [Episode; 11] = [
    HAND_OVER,
    |script| script.slow_every_disk(),
    |script| script.deafen_the_leader_to_its_peers(),
    |script| script.jam_the_leaders_port(),
    |script| script.keep_buyers_waiting(),
    |script| script.stall_a_move_at_the_leader(),
    |script| script.stall_moves_at_most_followers(),
    |script| script.cut_the_parties_off(),
    |script| script.lose_replicas_with_the_parties(),
    |script| script.lose_the_only_replicas_in_reach(),
    |script| script.restart_the_judge_in_an_outage(),
];

/// Raft by itself waits 600 ms from the leader's last message.
const FAST_ELECTION_MS: u64 = 500;
/// The rules stop for this long again and again, which is never long enough to count as stuck.
const STALL_MS: u64 = 1700;
const BETWEEN_STALLS_MS: u64 = 40;

/// Faults that make the leader unfit, and others that only seem to. Each comes with what the replicas
/// must have done by a deadline, which follows from the documented thresholds.
const LEADERS: [Episode; 7] = [
    |script| {
        let leader = script.replicas[0];
        let crash = script.crash(leader, Loss::Unflushed);
        script.add(0, 2000, if script.rng.one_in(2) { Fault::Pause(leader) } else { crash });
        script.expect(FAST_ELECTION_MS, Expected::Election);
    },
    |script| {
        script.add(0, OBSTACLE_MS, Fault::StalledRules(script.replicas[0]));
        script.expect(3500, Expected::NewLeader);
    },
    |script| {
        script.slow_the_rules(1);
        script.expect(OBSTACLE_MS, Expected::NewLeader);
    },
    |script| {
        script.cut_the_leader_from(2);
        script.expect(OBSTACLE_MS, Expected::NewLeader);
    },
    |script| {
        script.slow_the_rules(5);
        script.expect(OBSTACLE_MS, Expected::NoElection);
    },
    |script| {
        script.cut_the_leader_from(1);
        script.expect(OBSTACLE_MS, Expected::NoElection);
    },
    |script| {
        for follower in [script.replicas[1], script.replicas[2]] {
            script.add(0, OBSTACLE_MS, script.crash(follower, Loss::Unflushed));
        }
        script.expect(OBSTACLE_MS, Expected::NoElection);
    },
];

/// Decides a run's faults.
pub struct Nemesis {
    rng: SharedRng,
    episodes: Vec<Episode>,
    /// Faults that were fixed at the start.
    planned: Vec<Spell>,
    /// The most between two episodes.
    gap_ms: u64,
    next_ms: u64,
    last_ms: u64,
    /// Whether each episode is aimed at the leader of a judge that has got over the last.
    strikes_alone: bool,
}

impl Nemesis {
    pub fn new(scenario: &Scenario, now_ms: u64) -> Self {
        let rng = SharedRng::new(scenario.seed, "faults");
        let (episodes, gaps_ms) = match scenario.kind {
            Kind::Siege => (&[HAND_OVER][..], [6000, 24_000, 24_000]),
            Kind::Links => (&[HALF_BREAK][..], [1500, 3000, 6000]),
            Kind::Hangs => (&HANGS[..], [1500, 3000, 6000]),
            Kind::Books | Kind::Retries => unreachable!("such a run has no market"),
            Kind::Leaders => (&LEADERS[..], [500, 1000, 2000]),
            Kind::Crowd => (&IN_A_CROWD[..], [6000, 12_000, 24_000]),
            Kind::Clock => (&OBSTACLES[..], [500, 1000, 2000]),
            Kind::Reads | Kind::Batches | Kind::Comebacks => {
                (&[HAND_OVER][..], [6000, 24_000, 24_000])
            }
            Kind::Restores | Kind::Salvages => (&BESIDE_A_RESTORE[..], [3000, 6000, 24_000]),
            Kind::Tokens => (&FOR_TOKENS[..], [1500, 3000, 6000]),
            Kind::Vouches => (&FOR_VOUCHES[..], [3000, 6000, 12_000]),
            Kind::Faults
            | Kind::Transfers
            | Kind::Amendments
            | Kind::Rematches
            | Kind::Audits
            | Kind::Steered
            | Kind::Shortened
            | Kind::Customers
            | Kind::Forgeries => (&EPISODES[..], [1500, 3000, 6000]),
            Kind::Standby if scenario.party_machine.is_none() => {
                (&EPISODES[..], [3000, 6000, 12_000])
            }
            _ if scenario.has_outages => (&OUTAGES[..], [6000, 12_000, 24_000]),
            Kind::Deadlines
            | Kind::Overload
            | Kind::Standby
            | Kind::Orphans
            | Kind::Finality
            | Kind::Calls
            | Kind::Backlogs
            | Kind::Consents => (&[HAND_OVER][..], [3000, 6000, 24_000]),
        };
        let (episodes, gap_ms) = (rng.some_of(episodes), rng.choose(&gaps_ms));
        // Only parties that have staked and connected can be missed.
        let strikes_alone = matches!(scenario.kind, Kind::Clock | Kind::Leaders);
        let next_ms = now_ms + rng.within(0..=gap_ms) + if strikes_alone { NOTICING_MS } else { 0 };
        let mut script = Script { rng: &rng, replicas: Node::REPLICAS, now_ms, spells: vec![] };
        if scenario.kind == Kind::Siege {
            Node::HONEST_PLAYERS
                .into_iter()
                .for_each(|party| script.use_allowance(party, scenario));
        }
        if scenario.kind == Kind::Reads {
            script.slow_the_reads(scenario);
        }
        if let Some(at_ms) = scenario.server_lost_at_ms {
            script.add(at_ms, 0, Fault::Lose(Node::SERVER));
        }
        if let Some(reporting) = &scenario.reporting {
            for &watcher in &reporting.absent {
                let fault = match rng.within(0..=2) {
                    0 => Fault::Pause(watcher),
                    1 => Fault::Cut(vec![watcher], Node::REPLICAS.into()),
                    _ => script.crash(watcher, Loss::Unflushed),
                };
                script.add(reporting.away_at_ms, reporting.away_ms, fault);
            }
        }
        scenario.comeback.iter().for_each(|comeback| script.stage(comeback));
        let planned = script.spells;
        Self {
            rng,
            episodes,
            planned,
            gap_ms,
            next_ms,
            last_ms: now_ms + scenario.trouble_ms,
            strikes_alone,
        }
    }

    pub fn is_done(&self) -> bool {
        self.next_ms > self.last_ms
    }

    /// The faults of the episode that begins now, if one does.
    pub fn poll(&mut self, now_ms: u64, leader: Option<Node>) -> Vec<Spell> {
        if self.is_done() || now_ms < self.next_ms {
            return std::mem::take(&mut self.planned);
        }
        let (rng, mut replicas) = (&self.rng, Node::REPLICAS);
        self.next_ms += rng.within(0..=self.gap_ms);
        rng.shuffle(&mut replicas);
        if self.strikes_alone || !rng.one_in(3) {
            replicas.sort_by_key(|&replica| Some(replica) != leader);
        }
        let mut script =
            Script { rng, replicas, now_ms, spells: std::mem::take(&mut self.planned) };
        rng.choose(&self.episodes)(&mut script);
        let stands_alone =
            |it: &Spell| matches!(it.fault, Fault::Unnoticed | Fault::NarrowForParties(_));
        if script.spells.iter().any(stands_alone) {
            self.next_ms += LONGEST_MS + NOTICING_MS;
        }
        if self.strikes_alone {
            let ends_at_ms = script.spells.iter().map(|it| it.until_ms).fold(now_ms, u64::max);
            self.next_ms += OBSTACLE_MS.max(ends_at_ms - now_ms) + NOTICING_MS;
        }
        script.spells
    }
}

struct Script<'a> {
    rng: &'a SharedRng,
    /// More often than not, the leader comes first.
    replicas: [Node; 5],
    now_ms: u64,
    spells: Vec<Spell>,
}

impl Script<'_> {
    fn add(&mut self, after_ms: u64, for_ms: u64, fault: Fault) {
        let from_ms = self.now_ms + after_ms;
        self.spells.push(Spell { from_ms, until_ms: from_ms + for_ms, fault });
    }

    /// Spread over the scales of a message, an election, a response window and an allowance.
    fn duration_ms(&self) -> u64 {
        self.rng.within(20..=self.rng.choose(&[200, 1000, 1000, 3000, 3000, 6000, LONGEST_MS]))
    }

    fn first(&self, most: u64) -> Vec<Node> {
        self.replicas[..self.rng.within(1..=most) as usize].to_vec()
    }

    fn stage(&mut self, comeback: &Comeback) {
        const SLOW_FOR_MS: u64 = 40_000;
        let kill = |node| Fault::Crash(node, Outage::Killed, Loss::Unflushed);
        for &(node, from_ms, until_ms) in &comeback.pauses {
            self.add(from_ms, until_ms - from_ms, Fault::Pause(node));
        }
        for &(node, from_ms, until_ms) in &comeback.crashes {
            self.add(from_ms, until_ms - from_ms, kill(node));
        }
        if let Some((from_ms, read_ms)) = comeback.slow_disks {
            Node::REPLICAS.into_iter().for_each(|replica| self.add(from_ms, 200, kill(replica)));
            self.add(from_ms, SLOW_FOR_MS, Fault::SlowTokens(read_ms));
        }
    }

    fn half_break(&mut self) {
        let node = self.replicas[0];
        let faults = [Fault::Deaf(node), Fault::NarrowIn(node), Fault::NarrowOut(node)];
        self.add(0, LONGEST_MS, faults[self.rng.within(0..=2) as usize].clone());
        self.add(0, NOTICING_MS, Fault::Unnoticed);
    }

    fn hang_a_flush(&mut self) {
        self.add(0, 2 * LONGEST_MS, Fault::HungFlush(self.replicas[0]));
        self.add(0, NOTICING_MS, Fault::Unnoticed);
    }

    fn hang_a_disk(&mut self) {
        self.add(0, 2 * LONGEST_MS, Fault::HungDisk(self.rng.choose(&self.replicas[..2])));
        self.add(0, NOTICING_MS, Fault::Unnoticed);
    }

    /// For long enough that a move which falls due at any time in the first half can be lost.
    fn deafen(&mut self) {
        self.add(0, 2 * LONGEST_MS, Fault::Deaf(self.replicas[0]));
        self.add(0, NOTICING_MS, Fault::Unnoticed);
    }

    /// At least one way stays open.
    fn narrow_the_ways_in(&mut self) {
        for replica in self.first(4) {
            self.add(0, 2 * LONGEST_MS, Fault::NarrowForParties(replica));
        }
    }

    /// For longer than any deadline, and through a restart of the server, which then holds no transcript.
    fn slow_the_reads(&mut self, scenario: &Scenario) {
        let settings = scenario.genesis.settings;
        let for_ms = scenario.trouble_ms + settings.challenge_window_ms;
        let ms = self.rng.within(SLOWEST_READ_MS / 2..=SLOWEST_READ_MS);
        if self.rng.one_in(2) {
            self.add(0, for_ms, Fault::SlowTranscripts(ms));
        } else {
            self.rng.shuffle(&mut self.replicas);
            self.first(4).into_iter().for_each(|it| self.add(0, for_ms, Fault::SlowReads(it, ms)));
        }
        let crash = self.crash(Node::SERVER, Loss::Unflushed);
        self.add(self.rng.within(0..=scenario.trouble_ms), self.rng.within(20..=1000), crash);
    }

    fn crash(&self, node: Node, loss: Loss) -> Fault {
        Fault::Crash(node, self.rng.choose(&[Outage::Killed, Outage::PowerCut]), loss)
    }

    fn disk_loss(&self) -> Loss {
        self.rng.choose(&[Loss::Recent, Loss::Everything])
    }

    fn cut(&self, some: Vec<Node>, others: Vec<Node>) -> Fault {
        match self.rng.within(0..=3) {
            0 => Fault::OneWayCut(some, others),
            1 => Fault::OneWayCut(others, some),
            _ => Fault::Cut(some, others),
        }
    }

    fn stop_some(&mut self) {
        for node in self.first(3) {
            let pauses = self.rng.one_in(2);
            let fault = if pauses { Fault::Pause(node) } else { self.crash(node, Loss::Unflushed) };
            self.add(self.rng.within(0..=500), self.duration_ms(), fault);
        }
    }

    /// At one instant, and perhaps while the disks are behind.
    fn stop_all(&mut self) {
        let (at_ms, for_ms) = (self.rng.within(0..=600), self.duration_ms());
        let (pauses, are_disks_slow) = (self.rng.one_in(3), self.rng.one_in(2));
        for node in self.replicas {
            if are_disks_slow {
                self.add(0, at_ms, Fault::SlowDisk(node, 400));
            }
            let power_cut = Fault::Crash(node, Outage::PowerCut, Loss::Unflushed);
            let fault = if pauses { Fault::Pause(node) } else { power_cut };
            self.add(at_ms, for_ms + self.rng.within(0..=300), fault);
        }
    }

    fn lose_disks(&mut self) {
        for node in self.first(2) {
            let crash = self.crash(node, self.disk_loss());
            let fault = if self.rng.one_in(4) { Fault::CorruptBlocks(node) } else { crash };
            self.add(self.rng.within(0..=300), self.duration_ms(), fault);
        }
    }

    /// Each new disk is slow, so the next is lost while it is still being refilled.
    fn replace_disks_in_turn(&mut self) {
        self.add(0, 0, Fault::FlipBits(ROTTING));
        let mut at_ms = 0;
        for node in self.replicas {
            at_ms += self.rng.within(200..=2500);
            self.add(at_ms, 50, self.crash(node, Loss::Everything));
            self.add(at_ms, self.duration_ms(), Fault::StalledSegments(node));
        }
    }

    /// Three replicas go on alone. Then one of them forgets, and is left with the two that missed it.
    fn strand_the_majority(&mut self) {
        let alone_ms = self.rng.within(300..=2000);
        let (majority, minority) = self.replicas.split_at(3);
        let (mut majority, mut minority) = (majority.to_vec(), minority.to_vec());
        self.add(0, alone_ms, Fault::Cut(majority.clone(), minority.clone()));
        let forgetful = majority.swap_remove(self.rng.within(0..=2) as usize);
        self.add(alone_ms, self.rng.within(20..=200), self.crash(forgetful, self.disk_loss()));
        minority.push(forgetful);
        self.add(alone_ms, self.duration_ms(), Fault::Cut(majority, minority));
    }

    /// Three replicas go on alone. Two of them are then gone for long, and the third restarts, perhaps on an
    /// empty disk. Only a vouch lets it rejoin, and only its own disk makes that safe.
    fn lose_a_quorum(&mut self) {
        let alone_ms = self.rng.within(0..=3000);
        let [gone @ .., third, _, _] = self.replicas;
        let (majority, minority) = self.replicas.split_at(3);
        self.add(0, alone_ms, Fault::Cut(majority.to_vec(), minority.to_vec()));
        let loss = self.rng.choose(&[Loss::Unflushed, Loss::Unflushed, Loss::Everything]);
        self.add(alone_ms, self.rng.within(20..=500), self.crash(third, loss));
        for node in gone {
            self.add(
                alone_ms,
                self.rng.within(3000..=LONGEST_MS),
                self.crash(node, Loss::Unflushed),
            );
        }
    }

    fn partition(&mut self) {
        let some = self.first(2);
        let fault = self.cut(some.clone(), self.replicas[some.len()..].to_vec());
        self.add(0, self.duration_ms(), fault);
    }

    /// Nodes that cannot reach each other, and can both reach a third.
    fn cut_links(&mut self) {
        let for_ms = self.duration_ms();
        for replica in self.first(4) {
            let others = [self.replicas[4], self.replicas[3], self.rng.choose(&HONEST)];
            self.add(0, for_ms, self.cut(vec![replica], self.rng.some_of(&others)));
        }
    }

    fn trouble_a_party(&mut self) {
        let party = if self.rng.one_in(8) { Node::CHEATER } else { self.rng.choose(&HONEST) };
        let fault = self.outage(party);
        self.add(0, self.duration_ms(), fault);
    }

    /// Up to three outages, which come to the whole allowance but for what the ticks may add to each.
    fn use_allowance(&mut self, party: Node, scenario: &Scenario) {
        let settings = scenario.genesis.settings;
        let outages = self.rng.within(1..=3);
        let mut left_ms = settings.allowance_ms - outages * (settings.max_tick_ms / 2);
        let mut at_ms = 0;
        for later in (0..outages).rev() {
            at_ms += self.rng.within(0..=scenario.trouble_ms / outages);
            let for_ms = if later == 0 { left_ms } else { self.rng.within(0..=left_ms) };
            self.add(at_ms, for_ms, self.outage(party));
            at_ms += for_ms;
            left_ms -= for_ms;
        }
    }

    fn outage(&self, party: Node) -> Fault {
        let others = Node::all().filter(|&other| other != party).collect();
        match self.rng.within(0..=3) {
            0 => Fault::Pause(party),
            1 => self.cut(vec![party], others),
            2 => self.crash(party, Loss::Unflushed),
            _ => self.crash(party, Loss::Everything),
        }
    }

    fn skew_clocks(&mut self) {
        for node in [self.replicas[0], self.replicas[1], self.rng.choose(&HONEST)] {
            let jump_ms = self.rng.within(1..=self.rng.choose(&[1000, 30_000, 3_600_000]));
            let drift = Fault::ClockDrift(node, self.rng.choose(&[-20, -5, 5, 20]));
            match self.rng.one_in(2) {
                true => self.add(self.rng.within(0..=500), 0, Fault::ClockJump(node, jump_ms)),
                false => self.add(0, self.duration_ms(), drift),
            }
        }
    }

    fn strain(&mut self) {
        for node in self.first(5) {
            let ms = self.rng.choose(&[50, 200, 800]);
            let fault = match self.rng.within(0..=4) {
                0 => Fault::FullDisk(node),
                1 | 2 => Fault::SlowCpu(node, ms),
                _ => Fault::SlowDisk(node, ms),
            };
            self.add(0, self.duration_ms(), fault);
        }
    }

    fn flood(&mut self) {
        let for_ms = self.duration_ms();
        self.add(0, for_ms, Fault::Flood);
        self.add(0, for_ms, Fault::SlowCpu(self.replicas[0], self.rng.choose(&[10, 30, 100])));
    }
}

/// The episodes of [`OBSTACLES`].
impl Script<'_> {
    /// An obstacle that lasts only while the present leader leads, and lets no log time pass once it has
    /// been noticed.
    fn at_leader(&self, what: &'static str, noticing_ms: u64) -> Obstacle {
        Obstacle { what, at: Some(self.replicas[0]), noticing_ms, pace_percent: 0 }
    }

    fn strike(&mut self, faults: impl IntoIterator<Item = Fault>, obstacle: Obstacle) {
        for fault in faults.into_iter().chain([Fault::Obstacle(obstacle)]) {
            self.add(0, OBSTACLE_MS, fault);
        }
    }

    /// A commit takes about ten ticks' time.
    fn slow_every_disk(&mut self) {
        let obstacle =
            Obstacle { what: "commits are slow", at: None, noticing_ms: 0, pace_percent: 40 };
        self.strike(self.replicas.map(|it| Fault::SlowDisk(it, 1600)), obstacle);
    }

    fn deafen_the_leader_to_its_peers(&mut self) {
        let obstacle = self.at_leader("no follower can call the leader", 900);
        self.strike([Fault::DeafToPeers(self.replicas[0])], obstacle);
    }

    fn jam_the_leaders_port(&mut self) {
        let obstacle = self.at_leader("no party can connect to the leader", 500);
        self.strike([Fault::JammedPort(self.replicas[0])], obstacle);
    }

    /// One turn may have been paid in advance, and 600 ms are tolerated.
    fn keep_buyers_waiting(&mut self) {
        let obstacle = self.at_leader("buyers wait to be read at the leader", 400 + 600);
        let fault = Fault::SlowPort(self.replicas[0], BUYERS_TURN_MS);
        self.strike([fault], Obstacle { pace_percent: 100 * 400 / BUYERS_TURN_MS, ..obstacle });
    }

    /// The party's earlier moves may have paid for a quarter of a response window.
    fn stall_a_move_at_the_leader(&mut self) {
        let obstacle = self.at_leader("a move waits at the leader", 1000);
        self.strike([Fault::StalledMove(self.replicas[0])], obstacle);
    }

    /// Besides that quarter, 600 ms are tolerated, and a follower reports every 200 ms.
    fn stall_moves_at_most_followers(&mut self) {
        let obstacle = self.at_leader("moves wait at most followers", 1000 + 600 + 200);
        let followers = self.replicas[self.rng.within(1..=2) as usize..].to_vec();
        self.strike(followers.into_iter().map(Fault::StalledMove), obstacle);
    }

    /// The cheater may still get in.
    fn cut_the_parties_off(&mut self) {
        let mut parties = vec![Node::SERVER, Node::GATEWAY, Node::MOB];
        parties.extend(Node::WATCHERS);
        parties.extend(self.rng.one_in(2).then_some(Node::CHEATER));
        self.strike([self.cut(parties, self.replicas.to_vec())], CUT_OFF);
    }

    fn lose_replicas_with_the_parties(&mut self) {
        self.cut_the_parties_off();
        self.rng.shuffle(&mut self.replicas);
        for replica in self.first(2) {
            self.add(0, OBSTACLE_MS, Fault::Crash(replica, Outage::PowerCut, Loss::Unflushed));
        }
    }

    /// The parties have long reached only two replicas, so no other sees them fall silent.
    fn lose_the_only_replicas_in_reach(&mut self) {
        self.rng.shuffle(&mut self.replicas);
        let (near, far) = self.replicas.split_at(2);
        let parties = Vec::from_iter(HONEST.into_iter().chain([Node::MOB, Node::CHEATER]));
        let (near, cut) = (near.to_vec(), Fault::Cut(parties, far.to_vec()));
        self.add(0, LONGEST_MS + OBSTACLE_MS, cut);
        self.now_ms += LONGEST_MS;
        let crash = |replica| Fault::Crash(replica, Outage::PowerCut, Loss::Unflushed);
        self.strike(
            near.into_iter().map(crash),
            Obstacle { what: "the parties' replicas are lost", ..CUT_OFF },
        );
    }

    fn restart_the_judge_in_an_outage(&mut self) {
        self.cut_the_parties_off();
        for replica in self.replicas {
            self.add(2000, 200, self.crash(replica, Loss::Unflushed));
        }
    }
}

impl Script<'_> {
    fn expect(&mut self, within_ms: u64, expected: Expected) {
        self.add(0, within_ms, Fault::Expect(expected));
    }

    /// Of so many replicas, the leader first.
    fn slow_the_rules(&mut self, count: usize) {
        for at_ms in (0..OBSTACLE_MS - STALL_MS).step_by((STALL_MS + BETWEEN_STALLS_MS) as usize) {
            for replica in self.replicas.into_iter().take(count) {
                self.add(at_ms, STALL_MS, Fault::StalledRules(replica));
            }
        }
    }

    fn cut_the_leader_from(&mut self, followers: usize) {
        let cut = Fault::Cut(vec![self.replicas[0]], self.replicas[1..=followers].to_vec());
        self.add(0, OBSTACLE_MS, cut);
    }
}
