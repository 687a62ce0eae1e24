//! Whether a lane can take one more run, and still finish them all before their orders expire.
//!
//! A lane's runs advance in step, so each gets an equal part of its speed. Speeds here are in floors: seconds of
//! work at the floor speed, done in a second. A lane starts at one floor. A larger batch is faster, so it measures
//! more as it fills, and takes more.
//!
//! A lane that slows down after it has taken its runs would finish none of them. So some give way to the others.

use std::time::Duration;

use tollgate_protocol::CROWDING;

/// A lane may slow down so many times over, as its caches grow or its machine gets busy, and still be in time.
const MARGIN: f64 = 2.0;
/// About how much of its latest running time the speed is measured over.
const MEMORY_S: f64 = 2.0;
/// Runs give way once some have been too slow for so long. The speed recovers sooner than that from a pause.
const PATIENCE: Duration = Duration::from_secs(10);
/// No one measurement counts for more of that, since it may span a pause.
const LONGEST_SPELL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Pace {
    work_s: f64,
    busy_s: f64,
    /// The speed that the most pressed of its runs needs.
    most_needed: f64,
    /// For how long some run has been too slow to end in time.
    behind_for: Duration,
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

    fn speed(&self) -> f64 {
        if self.busy_s > 0.0 { self.work_s / self.busy_s } else { 1.0 }
    }

    /// Which of the runs with these `needs`, oldest first, must give way after this `spell`. They are listed
    /// youngest first. Only one that would itself be late does.
    pub fn poll_late(&mut self, needs: &[f64], spell: Duration) -> Vec<usize> {
        let speed = self.speed();
        let is_late = |&place: &usize| needs[place] * needs.len() as f64 > speed;
        let mut late = Vec::from_iter((0..needs.len()).rev().filter(is_late));
        self.behind_for = if late.is_empty() {
            Duration::ZERO
        } else {
            self.behind_for + spell.min(LONGEST_SPELL)
        };
        if self.behind_for < PATIENCE {
            return vec![];
        }
        self.behind_for = Duration::ZERO;
        let mut runs = needs.len() as u64;
        late.retain(|&place| {
            let must_go = runs > CROWDING && runs as f64 * needs[place] * MARGIN > speed;
            runs -= u64::from(must_go);
            must_go
        });
        late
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
fn the_youngest_runs_give_way_after_a_lasting_fall_in_speed_and_none_after_a_pause() {
    let seconds = Duration::from_secs;
    let mut pace = Pace::default();
    // The last is so short that it ends in time at either speed.
    let needs = [&[0.0625; 99][..], &[0.001]].concat();
    let mut late_after = |work_s, busy_s| {
        pace.handle_progress(seconds(work_s), seconds(busy_s), needs[0]);
        pace.poll_late(&needs, seconds(busy_s))
    };
    assert!(late_after(1, 600).is_empty());
    assert!((0..30).all(|_| late_after(13, 1).is_empty()));
    let late = (0..15).map(|_| late_after(1, 1)).find(|late| !late.is_empty());
    assert_eq!(late, Some(Vec::from_iter((7..99).rev())));
}
