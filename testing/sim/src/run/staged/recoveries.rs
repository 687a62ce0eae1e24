//! Staged runs in which replicas lose their disks, or the operator begins epochs.

use tollgate_judge::{Replica, Role};

use super::Run;
use crate::faults::{Fault, Loss};
use crate::rng::SharedRng;
use crate::scenario::{Kind, Scenario};
use crate::world::{Node, Outage};

fn crash(node: Node, loss: Loss) -> Fault {
    Fault::Crash(node, Outage::PowerCut, loss)
}

#[test]
fn a_mirror_that_is_down_through_two_vouches_and_a_purge_goes_on() {
    let mut scenario = Scenario::draw(0, Kind::Vouches);
    scenario.log_retention_bytes = 16 << 10;
    let mut run = Run::calm(scenario);
    let [restarted, _, _, missing @ ..] = Node::REPLICAS;
    missing.into_iter().for_each(|node| run.strike(90_000, crash(node, Loss::Unflushed)));
    run.milestones.lock().healed_at_ms = None;
    while run.milestones.lock().mirrored == 0 {
        run.pass(100);
    }
    // Its own troubles might empty its disk meanwhile.
    run.strike(80_000, crash(Node::MIRROR, Loss::Unflushed));
    run.pass(100);
    let disk = run.world.disks[Node::MIRROR.index()].lock().clone();
    for _ in 0..2 {
        run.strike(100, crash(restarted, Loss::Unflushed));
        run.pass(39_000);
    }
    *run.world.disks[Node::MIRROR.index()].lock() = disk;
    let record = run.finish();
    assert_eq!(record.violation, None, "{}", record.account);
    assert!(record.tally["vouches"] >= 2, "{}", record.account);
    assert!(record.tally["snapshots that the mirror took"] > 0);
}

/// The run itself keeps a disk if two others are not whole. Its auditor reads every token back.
#[test]
fn any_order_of_lagging_emptying_and_restarting_ends_in_a_judge_with_every_token() {
    for seed in 0..8 {
        let mut run = Run::calm(Scenario::draw(seed, Kind::Tokens));
        let rng = SharedRng::new(seed, "order");
        // The faults are not over while this lasts.
        run.strike(100_000, crash(Node::MIRROR, Loss::Unflushed));
        run.milestones.lock().healed_at_ms = None;
        for _ in 0..12 {
            let node = rng.choose(&Node::REPLICAS);
            match rng.within(0..=3) {
                0 => run.strike(rng.within(1000..=6000), crash(node, Loss::Unflushed)),
                1 => run.strike(50, crash(node, Loss::Everything)),
                2 => {
                    run.strike(50, crash(node, Loss::Everything));
                    run.strike(rng.within(500..=4000), Fault::StalledSegments(node));
                }
                _ => Node::REPLICAS.into_iter().for_each(|node| {
                    let loss = if rng.one_in(4) { Loss::Everything } else { Loss::Unflushed };
                    run.strike(50, crash(node, loss));
                }),
            }
            run.pass(rng.within(100..=3000));
        }
        run.in_force.clear();
        run.strike(0, crash(Node::MIRROR, Loss::Unflushed));
        let record = run.finish();
        assert_eq!(record.violation, None, "seed {seed}: {}", record.account);
    }
}

#[test]
fn four_replicas_on_slow_disks_get_the_fifths_state_and_elect_it() {
    let mut scenario = Scenario::draw(0, Kind::Tokens);
    scenario.log_retention_bytes = 16 << 10;
    let mut run = Run::calm(scenario);
    let [holder, voters @ ..] = Node::REPLICAS;
    run.milestones.lock().healed_at_ms = None;
    voters[..2].iter().for_each(|&node| run.strike(10_200, crash(node, Loss::Unflushed)));
    run.pass(10_000);
    run.strike(200, crash(holder, Loss::Unflushed));
    voters[2..].iter().for_each(|&node| run.strike(200, crash(node, Loss::Everything)));
    voters.into_iter().for_each(|node| run.strike(60_000, Fault::SlowDisk(node, 1000)));
    run.pass(55_000);
    let serves = |node| {
        let role = run.world.network.service::<Replica>(node).map(|it| it.status().role);
        matches!(role, Some(Role::Leader | Role::Follower))
    };
    assert!(voters.into_iter().filter(|&node| serves(node)).count() >= 2, "nobody is elected");
    let record = run.finish();
    assert_eq!(record.violation, None, "{}", record.account);
}
