//! Staged runs in which log time once lost its pace.

use tollgate_judge::Replica;
use tollgate_protocol::LogTime;

use super::{REPLICA, Run};
use crate::faults::Fault;
use crate::scenario::{Attack, Crowd, Kind, Scenario};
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
            before_ms >= 4500 && after_ms * 100 >= before_ms * 95,
            "{before_ms} ms and then {after_ms}, with seed {seed}"
        );
    }
}

/// The leader goes on waiting for the keys that it has refused, since they may yet ask again.
#[test]
fn log_time_does_not_stand_for_a_crowd_that_has_left_the_ports_with_room() {
    let scenarios = (0..).map(|seed| Scenario::draw(seed, Kind::Crowd));
    for mut scenario in scenarios.filter(|it| it.crowd().unwrap().keys > 32).take(2) {
        let crowd = Crowd { disputants: 0, greedy: 0, redial_ms: 300, ..scenario.crowd().unwrap() };
        scenario.attack = Some(Attack::Crowd(crowd));
        scenario.genesis.settings.max_tick_ms = 40;
        scenario.errands.clear();
        let mut run = Run::calm(scenario);
        run.put_off_healing(4000);
        run.milestones.lock().healed_at_ms = None;
        run.pass(6000);
        let gains_ms = [(); 4].map(|()| run.gain_ms(2000));
        let is_slow = |&gain_ms: &u64| (1..1000).contains(&gain_ms);
        assert!(gains_ms.iter().all(is_slow), "{gains_ms:?}");
    }
}
