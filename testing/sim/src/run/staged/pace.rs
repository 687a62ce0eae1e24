//! Staged runs in which log time once lost its pace.

use tollgate_judge::Replica;
use tollgate_protocol::LogTime;

use super::{REPLICA, Run};
use crate::faults::Fault;
use crate::scenario::{Kind, Scenario};
use crate::world::Node;

impl Run {
    fn log_time(&self) -> LogTime {
        self.world.network.service::<Replica>(REPLICA).unwrap().status().now
    }

    /// How much log time passes in the next `ms`.
    fn gain_ms(&mut self, ms: u64) -> u64 {
        let began_at = self.log_time();
        self.pass(ms);
        self.log_time().since(began_at)
    }
}

#[test]
fn log_time_regains_its_pace_between_regions_after_a_spell_of_slow_disks() {
    for seed in 0..3 {
        let mut scenario = Scenario::draw(seed, Kind::Leaders);
        scenario.genesis.settings.max_tick_ms = 40;
        scenario.distance_ms = 80;
        scenario.errands.clear();
        let mut run = Run::calm(scenario);
        run.put_off_healing(30_000);
        run.pass(8000);
        let before_ms = run.gain_ms(5000);
        Node::REPLICAS.into_iter().for_each(|node| run.strike(3000, Fault::SlowDisk(node, 150)));
        run.pass(8000);
        let after_ms = run.gain_ms(5000);
        assert!(
            after_ms * 100 >= before_ms * 95,
            "{before_ms} ms and then {after_ms}, with seed {seed}"
        );
    }
}
