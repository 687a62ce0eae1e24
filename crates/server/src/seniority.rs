//! Which run gives way, when those that must grow have filled the server.
//!
//! Runs advance in step, so they also run out of room together. If each just waited, none could end. So room goes
//! to the oldest run that is short of it, and that one has the youngest given up if it must.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// The runs that hold less room than their length limits call for.
#[derive(Default)]
pub(crate) struct Seniority(Mutex<Runs>);

#[derive(Default)]
struct Runs {
    joined: u64,
    /// Oldest first, each with the means to wake it.
    all: BTreeMap<u64, Arc<Notify>>,
    /// Those that other sales keep from growing.
    crowded: BTreeMap<u64, Arc<Notify>>,
    /// One gives way at a time, since its room may be enough.
    giving_way: Option<u64>,
}

/// One run's place. It must be dropped after the run's room.
pub(crate) struct Rank<'a> {
    runs: &'a Mutex<Runs>,
    number: u64,
    wake: Arc<Notify>,
}

impl Seniority {
    pub fn join(&self) -> Rank<'_> {
        let wake = Arc::<Notify>::default();
        let mut runs = self.0.lock();
        let number = runs.joined;
        runs.joined += 1;
        runs.all.insert(number, wake.clone());
        Rank { runs: &self.0, number, wake }
    }
}

impl Runs {
    fn wake_oldest_crowded(&self) {
        if let Some(wake) = self.crowded.values().next() {
            wake.notify_one();
        }
    }
}

impl Rank<'_> {
    /// Whether no older run is waiting for room.
    pub fn may_grow(&self) -> bool {
        self.runs.lock().crowded.range(..self.number).next().is_none()
    }

    pub fn must_give_way(&self) -> bool {
        self.runs.lock().giving_way == Some(self.number)
    }

    pub fn set_crowded(&self, is_crowded: bool) {
        let mut runs = self.runs.lock();
        if is_crowded {
            runs.crowded.insert(self.number, self.wake.clone());
        } else if runs.crowded.remove(&self.number).is_some() {
            runs.wake_oldest_crowded();
        }
    }

    /// Has the youngest run give way, and says whether that is another one.
    pub fn make_room(&self) -> bool {
        let Runs { all, giving_way, .. } = &mut *self.runs.lock();
        let Some((&youngest, wake)) = all.range(self.number + 1..).next_back() else {
            return false;
        };
        if giving_way.is_none() {
            *giving_way = Some(youngest);
            wake.notify_one();
        }
        true
    }

    /// Waits until it is this run's turn to grow, or to give way.
    pub async fn woken(&self) {
        self.wake.notified().await;
    }
}

impl Drop for Rank<'_> {
    fn drop(&mut self) {
        let mut runs = self.runs.lock();
        runs.all.remove(&self.number);
        runs.crowded.remove(&self.number);
        runs.giving_way.take_if(|it| *it == self.number);
        runs.wake_oldest_crowded();
    }
}

#[test]
fn room_goes_to_the_oldest_run_and_the_youngest_give_way_one_at_a_time() {
    let seniority = Seniority::default();
    let [old, middle, young] = [(); 3].map(|()| seniority.join());
    middle.set_crowded(true);
    assert_eq!([&old, &middle, &young].map(Rank::may_grow), [true, true, false]);
    assert!(middle.make_room() && old.make_room() && !young.make_room());
    assert_eq!([&old, &middle, &young].map(Rank::must_give_way), [false, false, true]);
    drop(young);
    assert!(!middle.make_room() && !middle.must_give_way());
    assert!(old.make_room() && middle.must_give_way());
}
