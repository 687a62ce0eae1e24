//! Runs whose faults are staged by hand, so that any seed meets them.

mod buyers;
mod last_credits;
mod pace;
mod recoveries;
mod seats;
mod unequal_disks;

use std::time::Duration;

use futures::StreamExt;
use futures::channel::oneshot;
use tokio::time::sleep;
use tollgate_judge::Replica;
use tollgate_wire::{Dial, Pace};

use super::Run;
use crate::faults::{Fault, Loss, Spell};
use crate::scenario::{Attack, Crowd, Kind, Scenario};
use crate::world::links::Interface;
use crate::world::{Node, Outage};

const REPLICA: Node = Node::REPLICAS[0];

impl Run {
    /// Every replica has room for all of it.
    fn with_a_harmless_crowd(seed: u64) -> Self {
        let mut scenario = Scenario::draw(seed, Kind::Crowd);
        let crowd = Crowd {
            connections: 1000,
            handshake_ms: 5,
            keys: scenario.crowd().unwrap().keys,
            disputants: 0,
            greedy: 0,
            accounts: 0,
            redial_ms: 1000,
        };
        scenario.attack = Some(Attack::Crowd(crowd));
        scenario.errands.iter_mut().for_each(|errand| errand.at_ms /= 10);
        Self::calm(scenario)
    }

    /// An open market with no faults of its own.
    fn calm(mut scenario: Scenario) -> Self {
        scenario.trouble_ms = 0;
        let mut run = Self::new(scenario);
        while run.nemesis.is_none() {
            run.pass(1);
        }
        run
    }

    fn strike(&mut self, for_ms: u64, fault: Fault) {
        let from_ms = self.world.now_ms();
        self.coming.push(Spell { from_ms, until_ms: from_ms + for_ms, fault });
    }

    /// The parties are not told for so long that the faults are over.
    fn put_off_healing(&mut self, for_ms: u64) {
        self.strike(for_ms, Fault::Cut(vec![], vec![]));
    }

    /// Runs until `node` has fetched some payloads by their answers' numbers, and is whole.
    fn pass_until_refilled(&mut self, node: Node) {
        let has_refilled = |run: &Self| {
            let status = run.world.network.service::<Replica>(node).map(|it| it.status());
            let readings =
                status.filter(|it| !it.is_refilling).into_iter().flat_map(|it| it.readings);
            readings.filter(|it| it.name == "payloads_refilled").any(|it| it.value > 0)
        };
        let until_ms = self.world.now_ms() + 20_000;
        while !(has_refilled(self) && self.survey.is_whole(node)) {
            assert!(self.world.now_ms() < until_ms, "{node} has refilled nothing");
            self.pass(100);
        }
    }

    fn pass(&mut self, ms: u64) {
        let until_ms = self.world.now_ms() + ms;
        while self.world.now_ms() < until_ms {
            self.step();
        }
        let story = &self.world.history.lock().story;
        assert_eq!(story.violation, None, "{}", story.account);
    }
}

#[test]
fn a_connection_does_not_outlive_its_replicas_power() {
    for loses_power in [false, true] {
        let mut run = Run::with_a_harmless_crowd(0);
        let interface = Interface::new(&run.world, Node::AUDITOR);
        let (teller, mut is_served) = oneshot::channel();
        run.machines[Node::AUDITOR.index()].process.as_ref().unwrap().spawn(async move {
            let judge = interface.dial(0).await.unwrap();
            sleep(Duration::from_secs(4)).await;
            _ = teller.send(judge.heartbeats(Pace::Quick).next().await.is_some());
        });
        run.pass(1000);
        if loses_power {
            run.strike(200, Fault::Crash(REPLICA, Outage::PowerCut, Loss::Unflushed));
        }
        run.pass(3800);
        assert_eq!(is_served.try_recv(), Ok(Some(!loses_power)));
    }
}

/// The longest freeze after a crowd, which reaches only one replica, has left.
fn freeze_after_leaving(seed: u64, is_replica_down: bool) -> u64 {
    let mut run = Run::with_a_harmless_crowd(seed);
    run.strike(10_000, Fault::Cut(vec![Node::ATTACKER], Node::REPLICAS[1..].to_vec()));
    run.pass(8000);
    if is_replica_down {
        run.strike(1000, Fault::Crash(REPLICA, Outage::Killed, Loss::Unflushed));
    }
    // The crowd leaves once it is told that the faults are over.
    run.milestones.lock().healed_at_ms = Some(run.world.now_ms());
    run.pass(if is_replica_down { 70_000 } else { 10_000 });
    let longest_ms = run.survey.freezes.longest_ms;
    assert_eq!(run.finish().violation, None);
    longest_ms
}

#[test]
fn log_time_waits_one_minute_for_a_crowd_that_left_unseen_and_not_for_one_that_said_goodbye() {
    for seed in 0..3 {
        let [seen, unseen] = [false, true].map(|is_down| freeze_after_leaving(seed, is_down));
        assert!(seen < 3000 && (59_000..63_000).contains(&unseen), "{seen} and {unseen} ms");
    }
}

/// Two replicas are refilled with entries whose payloads the leader no longer finds by id, while a third is
/// away. Then all five restart, and the other two have lost their disks.
#[test]
fn refilled_replicas_that_restart_as_the_last_holders_bring_the_judge_back() {
    for seed in 0..3 {
        let mut scenario = Scenario::draw(seed, Kind::Tokens);
        scenario.log_retention_bytes = tollgate_judge::Config::LOG_RETENTION_BYTES;
        scenario.errands.iter_mut().for_each(|errand| errand.at_ms /= 10);
        let mut run = Run::calm(scenario);
        let [refilled @ .., away, lost, also_lost] = Node::REPLICAS;
        let crash = |node, loss| Fault::Crash(node, Outage::PowerCut, loss);
        run.strike(100_000, crash(away, Loss::Unflushed));
        run.pass(2000);
        run.strike(0, Fault::HandOver(lost));
        run.pass(4000);

        // Once it has repaired a payload, it finds that only by its answer's number.
        let files = run.world.disks[lost.index()].lock().payloads.0.clone();
        (0..32).for_each(|nth| drop(files.flip_bit(nth)));
        run.pass_until_refilled(lost);
        for node in refilled {
            run.strike(50, crash(node, Loss::Everything));
            run.pass(100);
            run.pass_until_refilled(node);
        }
        run.in_force.clear();
        refilled.into_iter().for_each(|node| run.strike(50, crash(node, Loss::Unflushed)));
        for node in [lost, also_lost] {
            run.strike(50, crash(node, Loss::Everything));
        }
        let record = run.finish();
        assert_eq!(record.violation, None, "{}", record.account);
    }
}

#[test]
fn any_order_of_lagging_emptying_and_restarting_ends_in_a_judge_with_every_token() {
    // The digits of each number choose the steps and their victims.
    for (seed, plan) in [(0, "9265358979"), (1, "3238462643"), (2, "3832795028"), (3, "8419716939")]
    {
        let mut scenario = Scenario::draw(seed, Kind::Tokens);
        scenario.errands.iter_mut().for_each(|errand| errand.at_ms /= 4);
        let mut run = Run::calm(scenario);
        let crash = |node, loss| Fault::Crash(node, Outage::PowerCut, loss);
        run.put_off_healing(22_000);
        for digit in plan.bytes().map(|it| usize::from(it - b'0')) {
            let victim = Node::REPLICAS[digit % 5];
            let others = Node::REPLICAS.into_iter().filter(|&node| node != victim);
            let may_lose = others.clone().filter(|&node| run.survey.is_whole(node)).count() >= 3;
            let loss = if may_lose { Loss::Everything } else { Loss::Unflushed };
            match digit % 3 {
                0 => run.strike(1500, crash(victim, Loss::Unflushed)),
                1 => run.strike(50, crash(victim, loss)),
                _ => {
                    others.for_each(|node| run.strike(50, crash(node, Loss::Unflushed)));
                    run.strike(50, crash(victim, loss));
                }
            }
            run.pass(2000);
        }
        let record = run.finish();
        assert_eq!(record.violation, None, "seed {seed}: {}", record.account);
    }
}

#[test]
fn a_leader_whose_disk_alone_is_slow_gives_way() {
    let busy =
        (0..).map(|seed| Scenario::draw(seed, Kind::Tokens)).filter(|it| it.errands.len() > 16);
    for mut scenario in busy.take(2) {
        // So that each claim has a flush of its own.
        (0..).zip(&mut scenario.errands).for_each(|(nth, errand)| errand.at_ms = 1500 * nth);
        let mut run = Run::calm(scenario);
        let slow = run.survey.leader;
        // Each purchase begins with one of these, so its flush takes most of that time.
        for from_ms in (run.world.now_ms()..).step_by(1500).take(22) {
            let fault = Fault::HungFlush(slow.unwrap());
            run.coming.push(Spell { from_ms, until_ms: from_ms + 1300, fault });
        }
        run.pass(32_000);
        let account = run.world.history.lock().story.account.clone();
        assert!(
            run.survey.leader.is_some() && run.survey.leader != slow,
            "it still leads: {account}"
        );
        assert_eq!(run.finish().violation, None);
    }
}

/// Known issue X44. The judge cannot tell a crowd that has left from one that is cut off.
#[test]
#[should_panic(expected = "log time has stood for a crowd that has left")]
fn log_time_soon_goes_on_without_a_crowd_that_left_unseen() {
    assert!(freeze_after_leaving(0, true) <= 5000, "log time has stood for a crowd that has left");
}

#[test]
fn five_slow_disks_leave_log_time_a_fifth_of_its_pace_while_nobody_moves() {
    for seed in 0..2 {
        let mut scenario = Scenario::draw(seed, Kind::Faults);
        scenario.genesis.settings.max_tick_ms = 40;
        scenario.errands.clear();
        let mut run = Run::calm(scenario);
        Node::REPLICAS.into_iter().for_each(|node| run.strike(40_000, Fault::SlowDisk(node, 350)));
        let log_time_after = |run: &mut Run, ms| {
            run.pass(ms);
            run.world.network.service::<Replica>(REPLICA).unwrap().status().now
        };
        let began_at = log_time_after(&mut run, 5000);
        let gained_ms = log_time_after(&mut run, 30_000).since(began_at);
        println!("seed {seed}: {gained_ms} ms");
        assert!(gained_ms >= 6000, "{gained_ms} ms with seed {seed}");
    }
}

#[test]
fn log_time_goes_on_while_each_leaders_clock_jumps() {
    for jump_ms in [500, 1500, 30_000] {
        let mut run = Run::calm(Scenario::draw(0, Kind::Faults));
        for _ in 0..20 {
            run.strike(0, Fault::ClockJump(run.survey.leader.unwrap(), jump_ms));
            run.pass(1100);
        }
    }
}

/// The crowd's one replica restarts, and reads its goodbyes, while there is no quorum.
#[test]
fn log_time_does_not_wait_for_a_crowd_that_left_a_restarted_replica_while_nobody_led() {
    for seed in 0..3 {
        let mut run = Run::with_a_harmless_crowd(seed);
        run.strike(20_000, Fault::Cut(vec![Node::ATTACKER], Node::REPLICAS[1..].to_vec()));
        run.pass(8000);
        for (node, for_ms) in Node::REPLICAS.into_iter().zip([200, 7000, 7000]) {
            run.strike(for_ms, Fault::Crash(node, Outage::Killed, Loss::Unflushed));
        }
        run.pass(5000);
        run.milestones.lock().healed_at_ms = Some(run.world.now_ms() + 2000);
        run.pass(12_000);
        assert!(run.survey.freezes.longest_ms <= 5000, "{} ms", run.survey.freezes.longest_ms);
    }
}

#[test]
fn log_time_waits_one_minute_in_all_for_a_crowd_that_is_cut_off_whoever_leads() {
    let mut run = Run::with_a_harmless_crowd(0);
    run.put_off_healing(8000);
    run.pass(7000);
    run.strike(75_000, Fault::Cut(vec![Node::ATTACKER], Node::REPLICAS.to_vec()));
    for heir in Node::REPLICAS {
        run.pass(10_000);
        run.strike(0, Fault::HandOver(heir));
    }
    run.pass(22_000);
    let longest_ms = run.survey.freezes.longest_ms;
    assert!((59_000..64_000).contains(&longest_ms), "{longest_ms} ms");
}

#[test]
fn a_leader_whose_port_is_jammed_gives_way_unless_every_port_is() {
    for is_alone in [true, false] {
        let mut run = Run::calm(Scenario::draw(0, Kind::Clock));
        run.pass(2000);
        let leader = run.survey.leader;
        for node in Node::REPLICAS.into_iter().filter(|&it| !is_alone || Some(it) == leader) {
            run.strike(4000, Fault::JammedPort(node));
        }
        run.pass(3900);
        assert_eq!(run.survey.leader != leader, is_alone);
    }
}

#[test]
fn a_region_that_is_cut_off_150_ms_away_freezes_log_time_for_five_seconds_at_most() {
    for seed in 0..12 {
        let mut scenario = Scenario::draw(seed, Kind::Leaders);
        scenario.distance_ms = 75;
        let mut run = Run::calm(scenario);
        run.put_off_healing(28_000);
        run.pass(8000);
        // Each third run cuts the leader's region.
        let region = run.survey.leader.and_then(Node::region).map(|it| (it + seed) % 3);
        let (inside, outside) = Node::all().partition(|it| it.region() == region);
        run.strike(20_000, Fault::Cut(inside, outside));
        run.pass(28_000);
        let longest_ms = run.survey.freezes.longest_ms;
        println!("seed {seed}: {longest_ms} ms");
        assert!(longest_ms <= 5000);
        let record = run.finish();
        assert_eq!(record.violation, None, "{}", record.account);
    }
}
