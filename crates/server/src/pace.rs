//! Whether a lane can take one more run, and still finish them all before their orders expire.
//!
//! A lane's runs advance in step, so each gets an equal part of its speed. Speeds here are in floors: seconds of
//! work at the floor speed, done in a second. A lane starts at one floor. A larger batch is faster, so it measures
//! more as it fills, and takes more.

use std::time::Duration;

use tollgate_protocol::CROWDING;

/// A lane may slow down so many times over, as its caches grow or its machine gets busy, and still be in time.
const MARGIN: f64 = 2.0;
/// About how much of its latest running time the speed is measured over.
const MEMORY_S: f64 = 2.0;

#[derive(Default)]
pub(crate) struct Pace {
    work_s: f64,
    busy_s: f64,
    /// The speed that the most pressed of its runs needs.
    most_needed: f64,
}

/// The speed that does so much `work` in the `time_left`.
pub(crate) fn needed_speed(work: Duration, time_left: Duration) -> f64 {
    // No order is taken that needs more. So one run that is late does not keep a whole lane idle.
    work.div_duration_f64(time_left).min(1.0 / CROWDING as f64)
}

impl Pace {
    /// Whether there is time for a run that has this `need`, beside so many other `runs`.
    pub fn admits(&self, runs: u64, need: f64) -> bool {
        let speed = if self.busy_s > 0.0 { self.work_s / self.busy_s } else { 1.0 };
        runs < CROWDING || (runs + 1) as f64 * self.most_needed.max(need) * MARGIN <= speed
    }

    pub fn handle_start(&mut self, need: f64) {
        self.most_needed = self.most_needed.max(need);
    }

    /// The lane has done so much `work` while it was `busy`.
    pub fn handle_progress(&mut self, work: Duration, busy: Duration, most_needed: f64) {
        let kept = (-busy.as_secs_f64() / MEMORY_S).exp().min(MEMORY_S / self.busy_s);
        self.work_s = self.work_s * kept + work.as_secs_f64();
        self.busy_s = self.busy_s * kept + busy.as_secs_f64();
        self.most_needed = most_needed;
    }
}

#[test]
fn a_lane_takes_what_its_speed_allows_its_most_pressed_run_and_soon_forgets_a_pause() {
    let room = |pace: &Pace, need| (0..).take_while(|&runs| pace.admits(runs, need)).count();
    let seconds = Duration::from_secs;
    let mut pace = Pace::default();
    assert_eq!(room(&pace, 0.25), 4);
    pace.handle_progress(seconds(20), seconds(1), 0.125);
    assert_eq!([0.25, 0.125, 0.001].map(|need| room(&pace, need)), [40, 80, 80]);

    pace.handle_progress(seconds(1), seconds(600), 0.0);
    assert_eq!(room(&pace, 0.25), 4);
    (0..10).for_each(|_| pace.handle_progress(seconds(20), seconds(1), 0.0));
    assert_eq!(room(&pace, 0.25), 39);
}
