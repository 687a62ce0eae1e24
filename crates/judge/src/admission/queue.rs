//! The queue in which batches wait for each stage: their signatures, the leader, and the log.
//!
//! Its order is a [`FairQueue`]'s, with two exceptions. Batches that log time is waiting for are
//! [expedited](BatchQueue::expedite) past the other moves and challenges, or each tick would wait for a
//! whole round. Those could take all the service, so an overdue batch can be
//! [rescued](BatchQueue::rescue) past them.
//!
//! The queue refuses nothing. [Credit](super::credit) bounds what each session has in it, and a batch
//! leaves as soon as nobody waits for its result.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_fair_queue::{FairQueue, Policy, Ticket};
use tollgate_protocol::{PartyKey, TrafficClass};

/// The weights are those of the four traffic classes, then of strangers, then of buyers.
const POLICY: Policy = Policy { weights: &[8, 4, 3, 1, 1, 1], ..Policy::PLAIN };
const STRANGERS: usize = TrafficClass::ALL.len();
const BUYERS: usize = STRANGERS + 1;
/// The processor time that one unit of a batch's [cost](tollgate_protocol::Batch::cost) stands for.
const COST_UNIT_NS: u64 = 5;

/// Whose share of the judge a batch comes out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Flow {
    /// One traffic class of a bonded party, over all its connections.
    Bonded(PartyKey, TrafficClass),
    /// Any other connection, by its number. Keys cost nothing, so all strangers have one class between them.
    Stranger(u64),
    /// The equivocation proofs on the connections of a key that has an account and no stake.
    Buyer(PartyKey),
}

/// The two kinds of traffic that must not hold each other up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// What has a deadline: moves, challenges and buyers' proofs.
    Timed,
    /// Claims, and all the rest.
    Untimed,
}

impl Lane {
    fn of(class: usize) -> Self {
        if is_timed(class) { Self::Timed } else { Self::Untimed }
    }
}

impl Flow {
    pub fn lane(self) -> Lane {
        Lane::of(self.class())
    }

    /// Whether it has a guaranteed rate.
    pub fn is_timed(self) -> bool {
        is_timed(self.class())
    }

    fn class(self) -> usize {
        match self {
            Self::Bonded(_, class) => class as usize,
            Self::Stranger(_) => STRANGERS,
            Self::Buyer(_) => BUYERS,
        }
    }
}

fn is_timed(class: usize) -> bool {
    TrafficClass::ALL.get(class).map_or(class == BUYERS, |class| class.is_timed())
}

/// A handle on a queue. Clones are the same queue.
pub struct BatchQueue<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    /// Each item with the time at which it was queued.
    queue: FairQueue<Flow, (Instant, T)>,
    rescued: Option<Ticket<Flow>>,
}

/// Keeps an item in its queue. Dropping it withdraws the item, if that has yet to be served.
#[must_use]
pub struct Place<T> {
    queue: BatchQueue<T>,
    ticket: Ticket<Flow>,
}

impl<T> BatchQueue<T> {
    pub fn push(&self, flow: Flow, cost: u64, value: T) -> Place<T> {
        let cost = Duration::from_nanos(cost * COST_UNIT_NS);
        let ticket = self.0.lock().queue.push(flow.class(), flow, cost, (Instant::now(), value));
        Place { queue: self.clone(), ticket }
    }

    /// Puts the first item of `flow` ahead of all moves and challenges that are not expedited.
    pub fn expedite(&self, flow: Flow) {
        self.0.lock().queue.expedite(flow.class(), flow);
    }

    /// Puts the oldest move or challenge ahead of everything, if it has waited for over `overdue`.
    pub fn rescue(&self, overdue: Duration) {
        let state = &mut *self.0.lock();
        let oldest = state.oldest(is_timed).filter(|(_, queued_at)| queued_at.elapsed() > overdue);
        state.rescued = oldest.map(|(ticket, _)| ticket);
    }

    /// The item whose turn it is.
    pub fn pop(&self) -> Option<T> {
        self.pop_for(false, |_| true)
    }

    /// The same, from the lanes that are open. Moves and challenges that are not expedited are passed
    /// over while any expedited ones wait, and whenever the clock `is_late`.
    pub fn pop_for(&self, is_late: bool, is_open: impl Fn(Lane) -> bool) -> Option<T> {
        let State { queue, rescued } = &mut *self.0.lock();
        let is_urgent = is_late || queue.has_expedited();
        let skips = |class, is_expedited: bool| {
            !is_open(Lane::of(class)) || (is_urgent && is_timed(class) && !is_expedited)
        };
        let rescued = rescued.take_if(|_| is_open(Lane::Timed)).and_then(|it| queue.serve(it));
        Some(rescued.or_else(|| queue.pop_skipping(skips))?.1)
    }

    /// Drops all that is waiting.
    pub fn clear(&self) {
        while self.pop().is_some() {}
    }

    /// The cost of all that is waiting.
    pub fn cost(&self) -> u64 {
        self.0.lock().queue.queued_cost().as_nanos() as u64 / COST_UNIT_NS
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().queue.is_empty()
    }

    /// Whether anything waits in `lane`.
    pub fn has(&self, lane: Lane) -> bool {
        let queue = &self.0.lock().queue;
        let mut classes = (0..POLICY.weights.len()).filter(|&class| Lane::of(class) == lane);
        classes.any(|class| queue.heads(class).next().is_some())
    }

    /// How many items wait, and how long the oldest has.
    pub fn depth_and_age(&self) -> (usize, Duration) {
        let state = self.0.lock();
        (state.queue.len(), state.oldest(|_| true).map_or(Duration::ZERO, |(_, at)| at.elapsed()))
    }
}

impl<T> State<T> {
    /// The item that has waited longest in the chosen classes, and since when.
    fn oldest(&self, is_chosen: fn(usize) -> bool) -> Option<(Ticket<Flow>, Instant)> {
        let classes = (0..POLICY.weights.len()).filter(|&class| is_chosen(class));
        let heads = classes.flat_map(|class| self.queue.heads(class));
        heads.map(|(ticket, &(queued_at, _))| (ticket, queued_at)).min_by_key(|&(_, at)| at)
    }
}

impl<T> Default for BatchQueue<T> {
    fn default() -> Self {
        Self(Arc::new(State { queue: FairQueue::new(POLICY), rescued: None }.into()))
    }
}

impl<T> Clone for BatchQueue<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Drop for Place<T> {
    fn drop(&mut self) {
        // The lock is released before the item is dropped.
        let _withdrawn = self.queue.0.lock().queue.cancel(self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::TrafficClass::{Challenges, Claims, Moves};

    use super::*;

    const LONE: u64 = 10;
    const FULL: u64 = 500;

    fn party(number: u8, class: TrafficClass) -> Flow {
        Flow::Bonded(PartyKey([number; 32]), class)
    }

    fn fill(queue: &BatchQueue<Flow>, flow: Flow, cost: u64, count: usize) -> Vec<Place<Flow>> {
        (0..count).map(|_| queue.push(flow, cost, flow)).collect()
    }

    fn serve(queue: &BatchQueue<Flow>, count: usize) -> Vec<Flow> {
        std::iter::from_fn(|| queue.pop()).take(count).collect()
    }

    #[test]
    fn a_quiet_owner_is_served_next_however_many_others_are_backlogged() {
        let queue = BatchQueue::default();
        let _mob = Vec::from_iter((1..=200).map(|n| fill(&queue, party(n, Moves), FULL, 9)));
        let _quiet = fill(&queue, party(0, Moves), LONE, 1);
        assert_eq!(queue.pop(), Some(party(0, Moves)));
    }

    #[test]
    fn an_expedited_item_goes_first_and_leaves_the_rest_in_their_order() {
        let (light, heavy) = (party(0, Moves), party(1, Moves));
        let queue = BatchQueue::default();
        let _places = [fill(&queue, light, LONE, 100), fill(&queue, heavy, FULL, 3)];
        queue.expedite(heavy);
        assert_eq!(serve(&queue, 4), [heavy, light, light, light]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_item_that_is_overdue_goes_ahead_of_what_is_expedited() {
        let (overdue, owed) = (party(0, Moves), party(1, Moves));
        let queue = BatchQueue::default();
        let _old = [fill(&queue, Flow::Stranger(0), FULL, 1), fill(&queue, overdue, FULL, 5)];
        tokio::time::advance(Duration::from_secs(3)).await;
        let _new = fill(&queue, owed, LONE, 1);
        queue.expedite(owed);
        queue.rescue(Duration::from_secs(2));
        assert_eq!(serve(&queue, 2), [overdue, owed]);
    }

    #[test]
    fn a_large_expedited_challenge_does_not_wait_for_the_turn_of_its_class() {
        let (moves, challenges) = (party(0, Moves), party(1, Challenges));
        let queue = BatchQueue::default();
        let _places = [fill(&queue, moves, LONE, 100), fill(&queue, challenges, FULL, 1)];
        queue.expedite(challenges);
        assert_eq!(queue.pop(), Some(challenges));
    }

    #[test]
    fn what_an_owner_has_withdrawn_does_not_count_against_it() {
        let (fickle, steady) = (party(0, Moves), party(1, Moves));
        let queue = BatchQueue::default();
        let _first = [fill(&queue, fickle, LONE, 1), fill(&queue, steady, LONE, 100)];
        drop(fill(&queue, fickle, FULL, 9));
        let _second = fill(&queue, fickle, LONE, 1);
        assert_eq!(serve(&queue, 4), [fickle, steady, steady, fickle]);
    }

    #[test]
    fn owners_get_equal_work_whatever_the_size_of_their_batches() {
        let (full, lone) = (party(0, Claims), party(1, Claims));
        let queue = BatchQueue::default();
        let _places = [fill(&queue, full, FULL, 100), fill(&queue, lone, LONE, 1000)];
        let served = serve(&queue, 510);
        assert_eq!(served.iter().filter(|&&flow| flow == full).count(), 10);
    }

    #[test]
    fn any_number_of_strangers_get_one_share_and_no_class_is_starved() {
        let queue = BatchQueue::default();
        let _crowd = Vec::from_iter((0..1000).map(|n| fill(&queue, Flow::Stranger(n), LONE, 1)));
        let _classes = TrafficClass::ALL.map(|class| fill(&queue, party(0, class), LONE, 1000));
        let served = serve(&queue, 170);
        let share = |class| served.iter().filter(|&&flow| flow == party(0, class)).count();
        assert_eq!(TrafficClass::ALL.map(share), [80, 40, 30, 10]);
    }

    #[test]
    fn a_class_that_has_been_idle_gets_no_more_than_its_share() {
        let (moves, stranger) = (party(0, Moves), Flow::Stranger(0));
        let queue = BatchQueue::default();
        let _moves = fill(&queue, moves, LONE, 2000);
        serve(&queue, 1000);
        let _late = fill(&queue, stranger, LONE, 1000);
        assert_eq!(serve(&queue, 90).iter().filter(|&&flow| flow == stranger).count(), 10);
    }

    #[test]
    fn a_class_that_has_been_passed_over_does_not_then_starve_the_others() {
        let (moves, claims) = (party(0, Moves), party(0, Claims));
        let queue = BatchQueue::default();
        let _places = [fill(&queue, moves, LONE, 1000), fill(&queue, claims, LONE, 1000)];
        assert!((0..500).all(|_| queue.pop_for(true, |_| true) == Some(claims)));
        assert!(serve(&queue, 11).contains(&claims));
    }

    #[test]
    fn a_closed_lane_gives_nothing_even_if_it_is_expedited_and_the_other_passes_it() {
        let (moves, claims) = (party(0, Moves), party(0, Claims));
        let queue = BatchQueue::default();
        let _places = [fill(&queue, moves, LONE, 1), fill(&queue, claims, FULL, 1)];
        queue.expedite(moves);
        let pop = |open| queue.pop_for(false, |lane| lane == open);
        assert_eq!(
            [Lane::Untimed, Lane::Untimed, Lane::Timed].map(pop),
            [Some(claims), None, Some(moves)]
        );
    }

    #[test]
    fn items_come_out_once_in_each_flows_order_unless_they_are_withdrawn() {
        let queue = BatchQueue::default();
        let push = |number: u8| queue.push(party(number % 7, Moves), number.into(), number);
        let mut places = Vec::from_iter((0..=255).map(push));
        places.truncate(200);
        let mut served = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        served.sort_by_key(|number| number % 7);
        let mut kept = Vec::from_iter(0..200);
        kept.sort_by_key(|number| number % 7);
        assert_eq!((served, queue.cost(), queue.is_empty()), (kept, 0, true));
    }
}
