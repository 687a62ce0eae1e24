//! The leader's queues: who gets in, and in what order they get out.
//!
//! All amounts are in a batch's *weight*, which is at least its bytes and stands for its cost.

use std::collections::{BTreeMap, VecDeque};

use tollgate_protocol::{GUARANTEED_BATCHES, Lane, PartyKey};

/// Who has a share of their own: a bonded party, or the operator. Keys cost nothing, so all other
/// signers have one share between them.
pub type Sharer = Option<PartyKey>;

/// What a waiting batch costs beyond its weight.
const OVERHEAD: usize = 128;

/// How much a lane sends in one turn. A round of turns is less than an entry, so every entry has
/// room for every lane, and a claim never waits for a storm's backlog.
fn turn(lane: Lane) -> usize {
    match lane {
        Lane::Moves => 128 << 10,
        Lane::Challenges => 64 << 10,
        Lane::Claims => 48 << 10,
        Lane::Other => 16 << 10,
    }
}

pub struct Admission<T> {
    lanes: [Queue<T>; Lane::ALL.len()],
    lane_room: usize,
}

struct Queue<T> {
    shares: BTreeMap<Sharer, Share<T>>,
    /// Everyone with a batch waiting, next to be served first.
    turns: VecDeque<Sharer>,
    weight: usize,
}

struct Share<T> {
    batches: VecDeque<(usize, T)>,
    weight: usize,
}

impl<T> Admission<T> {
    pub fn new(lane_room: usize) -> Self {
        Self {
            lane_room,
            lanes: Lane::ALL.map(|_| Queue {
                shares: BTreeMap::new(),
                turns: VecDeque::new(),
                weight: 0,
            }),
        }
    }

    /// Queues `batch`, or gives it back if there is no room.
    ///
    /// Beyond the guarantee, nobody may hold more of a lane than is still free. One greedy party
    /// thus gets half, and any number of them leave about one share for whoever comes next.
    pub fn offer(&mut self, lane: Lane, sharer: Sharer, weight: usize, batch: T) -> Result<(), T> {
        let (queue, weight) = (&mut self.lanes[lane as usize], weight + OVERHEAD);
        let held = queue.shares.get(&sharer);
        let (held_batches, held_weight) =
            held.map_or((0, 0), |share| (share.batches.len(), share.weight));
        let guaranteed = lane.is_timed() && sharer.is_some() && held_batches < GUARANTEED_BATCHES;
        if !guaranteed && held_weight + weight > self.lane_room.saturating_sub(queue.weight) {
            return Err(batch);
        }
        let share = queue.shares.entry(sharer).or_insert_with(|| {
            queue.turns.push_back(sharer);
            Share { batches: VecDeque::new(), weight: 0 }
        });
        share.batches.push_back((weight, batch));
        share.weight += weight;
        queue.weight += weight;
        Ok(())
    }

    /// What is waiting in all lanes.
    pub fn weight(&self) -> usize {
        self.lanes.iter().map(|queue| queue.weight).sum()
    }

    /// Takes whole rounds of turns, until about `weight` has been taken or nothing is left.
    pub fn take(&mut self, weight: usize) -> Vec<T> {
        let (mut taken, until) = (vec![], self.weight().saturating_sub(weight));
        while self.weight() > until {
            for (lane, queue) in Lane::ALL.into_iter().zip(&mut self.lanes) {
                let until = queue.weight.saturating_sub(turn(lane));
                while queue.weight > until {
                    taken.push(queue.pop());
                }
            }
        }
        taken
    }
}

impl<T> Queue<T> {
    fn pop(&mut self) -> T {
        let sharer = self.turns.pop_front().expect("the weight waiting is someone's");
        let share = self.shares.get_mut(&sharer).expect("whoever has a turn has a share");
        let (weight, batch) = share.batches.pop_front().expect("an empty share is removed");
        share.weight -= weight;
        self.weight -= weight;
        if share.batches.is_empty() {
            self.shares.remove(&sharer);
        } else {
            self.turns.push_back(sharer);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANE_ROOM: usize = crate::Config::LANE_ROOM;
    const BATCH: usize = 8192;

    fn party(number: u16) -> Sharer {
        let mut key = [0; 32];
        key[..2].copy_from_slice(&number.to_be_bytes());
        Some(PartyKey(key))
    }

    /// Offers full batches until one is refused, and says how many got in.
    fn flood(admission: &mut Admission<(Lane, Sharer)>, lane: Lane, sharer: Sharer) -> usize {
        let mut offer = || admission.offer(lane, sharer, BATCH, (lane, sharer)).ok();
        std::iter::from_fn(&mut offer).count()
    }

    #[test]
    fn a_full_lane_still_takes_the_guaranteed_batches_and_no_more() {
        let mut admission = Admission::new(LANE_ROOM);
        for number in 0..2000 {
            flood(&mut admission, Lane::Moves, party(number));
        }
        assert_eq!(flood(&mut admission, Lane::Moves, party(2000)), GUARANTEED_BATCHES);
        assert_eq!(flood(&mut admission, Lane::Moves, None), 0);
    }

    #[test]
    fn greedy_parties_leave_room_for_a_newcomer_and_stay_within_the_lane() {
        let mut admission = Admission::new(LANE_ROOM);
        for _ in 0..100 {
            for number in 0..100 {
                let _ = admission.offer(Lane::Claims, party(number), BATCH, (Lane::Claims, None));
            }
        }
        assert!(admission.weight() <= LANE_ROOM);
        assert!(flood(&mut admission, Lane::Claims, party(100)) > 0);
    }

    #[test]
    fn a_newcomer_is_served_in_the_next_entry_however_much_is_waiting() {
        let mut admission = Admission::new(LANE_ROOM);
        for lane in Lane::ALL {
            flood(&mut admission, lane, party(0));
            admission.offer(lane, party(1), 100, (lane, party(1))).unwrap();
        }
        let entry = admission.take(512 << 10);
        assert!(Lane::ALL.iter().all(|&lane| entry.contains(&(lane, party(1)))));
        let count = |wanted| entry.iter().filter(|(lane, _)| *lane == wanted).count();
        assert!(Lane::ALL.map(count).is_sorted_by(|urgent, later| urgent > later));
    }

    #[test]
    fn everything_admitted_comes_out_once_and_in_each_partys_order() {
        let mut admission = Admission::new(LANE_ROOM);
        for number in 0..300 {
            admission.offer(Lane::Moves, party(number % 7), usize::from(number), number).unwrap();
        }
        let mut taken = admission.take(usize::MAX);
        taken.sort_by_key(|number| number % 7);
        let mut offered = Vec::from_iter(0..300);
        offered.sort_by_key(|number| number % 7);
        assert_eq!((taken, admission.weight()), (offered, 0));
    }
}
