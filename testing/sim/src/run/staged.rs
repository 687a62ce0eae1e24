//! Runs whose faults are staged by hand, so that any seed meets them.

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
        assert!(run.survey.leader.is_some() && run.survey.leader != slow, "it still leads");
        assert_eq!(run.finish().violation, None);
    }
}

/// Known issue X44. The judge cannot tell a crowd that has left from one that is cut off.
#[test]
#[should_panic(expected = "log time has stood for a crowd that has left")]
fn log_time_soon_goes_on_without_a_crowd_that_left_unseen() {
    assert!(freeze_after_leaving(0, true) <= 5000, "log time has stood for a crowd that has left");
}

/// Known issue S1. Each jump ends a lease, and so costs an election and a grace.
#[test]
#[should_panic(expected = "log time has gained under a second")]
fn log_time_goes_on_while_each_leaders_clock_jumps() {
    let mut run = Run::calm(Scenario::draw(0, Kind::Faults));
    for _ in 0..20 {
        run.strike(0, Fault::ClockJump(run.survey.leader.unwrap(), 500));
        run.pass(1100);
    }
}
