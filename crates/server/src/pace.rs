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

/// How far a run has come, in work at the floor speed and in time.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    pub work_done: Duration,
    pub work_left: Duration,
    pub time_spent: Duration,
    pub time_left: Duration,
}

impl Outlook {
    /// Whether over half of its time is gone, and a smaller part of its work. A lane that keeps its speed
    /// finishes every run before that.
    fn is_overdue(&self) -> bool {
        self.time_spent > self.time_left
            && self.work_done.div_duration_f64(self.time_spent) < self.needed_speed()
    }

    fn needed_speed(&self) -> f64 {
        self.work_left.div_duration_f64(self.time_left)
    }
}

/// The speed that does so much `work` in the `time_left`.
pub(crate) fn needed_speed(work: Duration, time_left: Duration) -> f64 {
    // No order is taken that needs more. So one run that is late does not keep a whole lane idle.
    work.div_duration_f64(time_left).min(1.0 / CROWDING as f64)
}

impl Pace {
    /// Whether there is time for a run that has this `need`, beside so many other `runs`.
    pub fn admits(&self, runs: u64, need: f64) -> bool {
        runs < CROWDING || (runs + 1) as f64 * self.most_needed.max(need) * MARGIN <= self.speed()
    }

    /// Which of a lane's runs to hand back, so that the others end in time. They would otherwise all be late together.
    ///
    /// Most answers end well before their limits, and most slow spells pass. So a run is given up only once it
    /// is [overdue](Outlook::is_overdue), and its part of the speed will not do either. Of those, the lane keeps the
    /// ones that need the least, as many as it has the speed for and at least one.
    pub fn to_hand_back(&self, runs: &[Outlook]) -> Vec<usize> {
        let fits = |run: &Outlook, count: usize| run.needed_speed() * count as f64 <= self.speed();
        let mut late = Vec::from_iter(
            (0..runs.len()).filter(|&it| runs[it].is_overdue() && !fits(&runs[it], runs.len())),
        );
        late.sort_by(|&a, &b| runs[a].needed_speed().total_cmp(&runs[b].needed_speed()));
        let in_time = runs.len() - late.len();
        let stays = |&(rank, &run): &(usize, &usize)| {
            rank == 0 || fits(&runs[run], (in_time + rank + 1) * MARGIN as usize)
        };
        let kept = late.iter().enumerate().take_while(stays).count();
        late.split_off(kept)
    }

    fn speed(&self) -> f64 {
        if self.busy_s > 0.0 { self.work_s / self.busy_s } else { 1.0 }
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

#[test]
fn a_lane_hands_back_only_overdue_runs_that_it_has_no_speed_for() {
    let seconds = Duration::from_secs;
    let run = |work_done, time_spent| Outlook {
        work_done: seconds(work_done),
        work_left: seconds(100 - work_done),
        time_spent: seconds(time_spent),
        time_left: seconds(100 - time_spent),
    };
    let handed_back = |speed, runs: &[Outlook]| {
        let mut pace = Pace::default();
        pace.handle_progress(seconds(speed), seconds(1), 0.0);
        pace.to_hand_back(runs)
    };
    let behind = [run(10, 75), run(50, 75), run(25, 75), run(50, 75)];
    assert_eq!(handed_back(15, &behind), [0; 0]);
    assert_eq!(handed_back(7, &behind), [3, 2, 0]);
    assert_eq!(handed_back(0, &behind), [3, 2, 0]);
    assert_eq!(handed_back(13, &[run(50, 75); 8]), [3, 4, 5, 6, 7]);
    // A young run may still end early, and one that is nearly done may outlast a stall.
    assert_eq!(handed_back(0, &[run(0, 40), run(0, 40), run(90, 75), run(90, 75)]), [0; 0]);
}
