//! Staged runs in which some replicas' disks are steadily slower than the others'.

use tollgate_judge::{Replica, Role, Status};

use super::Run;
use crate::faults::{Fault, Loss};
use crate::scenario::{Kind, Scenario};
use crate::world::{Node, Outage};

impl Run {
    fn status_of(&self, node: Node) -> Option<Status> {
        self.world.network.service::<Replica>(node).map(|it| it.status())
    }
}

#[test]
fn the_log_goes_on_within_ten_seconds_with_one_slow_disk_and_any_two_other_replicas_lost() {
    for seed in 0..4 {
        let mut run = Run::calm(Scenario::draw(seed, Kind::Tokens));
        run.milestones.lock().healed_at_ms = None;
        let mut replicas = Node::REPLICAS;
        replicas.sort_by_key(|&it| run.status_of(it).is_none_or(|it| it.role != Role::Leader));
        // The leader is lost in two runs, and is the slow one in another.
        replicas.rotate_left([0, 4, 3, 1][seed as usize]);
        let [lost @ .., slow, _, other] = replicas;
        run.strike(21_000, Fault::SteadilySlowDisk { node: slow, flush_ms: 1000, read_ms: 0 });
        run.pass(10_000);
        for node in lost {
            run.strike(11_000, Fault::Crash(node, Outage::Killed, Loss::Unflushed));
        }
        run.pass(1000);
        let applied = |run: &Run| run.status_of(other).unwrap().applied;
        let before = applied(&run);
        run.pass(9000);
        assert!(applied(&run) > before + 3, "seed {seed}: nothing is committed");
        let record = run.finish();
        assert_eq!(record.violation, None, "seed {seed}: {}", record.account);
    }
}

#[test]
#[should_panic(expected = "it serves before it has a token")]
fn an_empty_disk_serves_only_once_peers_that_read_slowly_have_refilled_it() {
    let mut scenario = Scenario::draw(0, Kind::Tokens);
    scenario.log_retention_bytes = 16 << 10;
    let mut run = Run::calm(scenario);
    run.milestones.lock().healed_at_ms = None;
    let [emptied, peers @ ..] = Node::REPLICAS;
    run.put_off_healing(10_000);
    run.pass(9000);
    for node in peers {
        run.strike(20_000, Fault::SteadilySlowDisk { node, flush_ms: 0, read_ms: 100 });
    }
    run.strike(200, Fault::Crash(emptied, Outage::PowerCut, Loss::Everything));
    run.pass(300);
    let until_ms = run.world.now_ms() + 19_000;
    while run.status_of(emptied).is_none_or(|it| it.role == Role::Rejoining) {
        assert!(run.world.now_ms() < until_ms, "it is not refilled");
        run.pass(10);
    }
    let readings = run.status_of(emptied).unwrap().readings;
    let has_refilled = readings.iter().any(|it| it.name == "payloads_refilled" && it.value > 0);
    assert!(has_refilled, "it serves before it has a token");
    let record = run.finish();
    assert_eq!(record.violation, None, "{}", record.account);
}
