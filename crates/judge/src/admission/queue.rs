//! The fair queue in which batches wait, for their signatures and then for the log.
//!
//! It is self-clocked fair queueing, on two levels: between classes by weight, and inside a class
//! equally between owners. An item is tagged with the service that its flow will have had once the
//! item is served, and the lowest tag goes first. So a small item of a quiet owner is served almost
//! at once, however much the others have waiting. Items that log time is waiting for are
//! [expedited](FairQueue::expedite) past the other moves and challenges, or each tick would wait for
//! a whole round. Those could take all the service, so the rest have a [way past](FairQueue::rescue) them.
//!
//! The queue refuses nothing. [Credit](super::credit) bounds what each session has in it, and an
//! item leaves as soon as nobody waits for its result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{PartyKey, TrafficClass};

/// Whose share of the judge a batch comes out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Flow {
    /// One lane of a bonded party, over all its connections.
    Bonded(PartyKey, TrafficClass),
    /// Any other connection, by its number. Keys cost nothing, so all strangers have one class between them.
    Stranger(u64),
    /// The contradictions on the connections of a key that has an account and no stake.
    Buyer(PartyKey),
}

/// Each class's part of the service when all have items waiting, in the order of [`Flow::class`].
const WEIGHTS: [u64; 6] = [8, 4, 3, 1, 1, 1];
/// A multiple of every weight.
const WEIGHT_SCALE: u64 = 24;

impl Flow {
    /// Whether it has a guaranteed rate.
    pub fn is_timed(self) -> bool {
        match self {
            Self::Bonded(_, lane) => lane.is_timed(),
            Self::Stranger(_) => false,
            Self::Buyer(_) => true,
        }
    }

    fn class(self) -> usize {
        match self {
            Self::Bonded(_, lane) => lane as usize,
            Self::Stranger(_) => TrafficClass::ALL.len(),
            Self::Buyer(_) => TrafficClass::ALL.len() + 1,
        }
    }
}

/// A handle on a queue. Clones are the same queue.
pub struct FairQueue<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    classes: [Class<T>; WEIGHTS.len()],
    /// The weighted service of the class that was served last.
    served: u64,
    /// The class and the key of an item that goes first.
    rescued: Option<(usize, Key)>,
    pushed: u64,
    cost: u64,
}

struct Class<T> {
    items: BTreeMap<Key, Item<T>>,
    flows: BTreeMap<Flow, Backlog>,
    expedited: BTreeSet<Key>,
    /// The tag of the item that was last served in its turn.
    tag: u64,
    /// The service that it has had, divided by its weight.
    served: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    tag: u64,
    number: u64,
}

struct Item<T> {
    flow: Flow,
    cost: u64,
    queued_at: Instant,
    value: T,
}

#[derive(Default)]
struct Backlog {
    last_tag: u64,
    keys: BTreeSet<Key>,
}

/// Keeps an item in its queue. Dropping it withdraws the item, if that has yet to be served.
#[must_use]
pub struct Place<T> {
    queue: FairQueue<T>,
    class: usize,
    key: Key,
}

impl<T> FairQueue<T> {
    pub fn push(&self, flow: Flow, cost: u64, value: T) -> Place<T> {
        let state = &mut *self.0.lock();
        let class = &mut state.classes[flow.class()];
        if class.items.is_empty() {
            // A class saves up nothing while it is idle.
            class.served = class.served.max(state.served);
        }
        let backlog = class.flows.entry(flow).or_default();
        backlog.last_tag = backlog.last_tag.max(class.tag) + cost;
        let key = Key { tag: backlog.last_tag, number: state.pushed };
        backlog.keys.insert(key);
        class.items.insert(key, Item { flow, cost, queued_at: Instant::now(), value });
        state.pushed += 1;
        state.cost += cost;
        Place { queue: self.clone(), class: flow.class(), key }
    }

    /// Puts the first item of `flow` ahead of all moves and challenges that are not expedited.
    pub fn expedite(&self, flow: Flow) {
        let class = &mut self.0.lock().classes[flow.class()];
        if let Some(backlog) = class.flows.get(&flow) {
            class.expedited.extend(backlog.keys.first());
        }
    }

    /// Puts the move or challenge that has waited longest ahead of everything, if that is over `overdue`.
    pub fn rescue(&self, overdue: Duration) {
        let state = &mut *self.0.lock();
        let now = Instant::now();
        let is_overdue = |item: &Item<T>| item.flow.is_timed() && now - item.queued_at > overdue;
        let items = state.classes.iter().flat_map(|class| &class.items);
        let oldest = items.filter(|(_, item)| is_overdue(item)).min_by_key(|(key, _)| key.number);
        state.rescued = oldest.map(|(&key, item)| (item.flow.class(), key));
    }

    /// The item whose turn it is.
    pub fn pop(&self) -> Option<T> {
        self.pop_for(false)
    }

    /// The same. Moves and challenges that are not expedited are passed over while any that are have
    /// yet to be served, and whenever the clock `is_late`.
    pub fn pop_for(&self, is_late: bool) -> Option<T> {
        let state = &mut *self.0.lock();
        if let Some(value) = state.rescued.take().and_then(|(class, key)| state.remove(class, key))
        {
            return Some(value);
        }
        let is_urgent = is_late || state.classes.iter().any(|class| !class.expedited.is_empty());
        let head = |(at, (class, weight)): (usize, (&mut Class<T>, u64))| {
            let &key = class.expedited.first().or(class.items.keys().next())?;
            let Item { flow, cost, .. } = class.items[&key];
            if class.expedited.is_empty() && is_urgent && flow.is_timed() {
                // Like an idle class it saves up nothing, or it would later starve the others.
                class.served = class.served.max(state.served);
                return None;
            }
            Some((class.served + cost * (WEIGHT_SCALE / weight), at, key))
        };
        let heads = state.classes.iter_mut().zip(WEIGHTS).enumerate().filter_map(head);
        let (served, at, key) = heads.min()?;
        state.served = served;
        let class = &mut state.classes[at];
        class.served = served;
        if class.expedited.is_empty() {
            class.tag = key.tag;
        }
        state.remove(at, key)
    }

    /// Drops all that is waiting.
    pub fn clear(&self) {
        while self.pop().is_some() {}
    }

    /// The cost of all that is waiting.
    pub fn cost(&self) -> u64 {
        self.0.lock().cost
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().classes.iter().all(|class| class.items.is_empty())
    }

    /// How many items wait, and how long the oldest has.
    pub fn depth_and_age(&self) -> (usize, Duration) {
        let state = self.0.lock();
        let items = || state.classes.iter().flat_map(|class| class.items.values());
        let oldest = items().map(|item| item.queued_at).min();
        (items().count(), oldest.map_or(Duration::ZERO, |at| at.elapsed()))
    }
}

impl<T> State<T> {
    fn remove(&mut self, class: usize, key: Key) -> Option<T> {
        let class = &mut self.classes[class];
        let Item { flow, cost, value, .. } = class.items.remove(&key)?;
        let backlog = class.flows.get_mut(&flow).expect("every item is in its flow's backlog");
        class.expedited.remove(&key);
        backlog.keys.remove(&key);
        match backlog.keys.last() {
            // What is withdrawn from the end of a flow must not delay what comes after it.
            Some(last) => backlog.last_tag = last.tag,
            None => drop(class.flows.remove(&flow)),
        }
        self.cost -= cost;
        Some(value)
    }
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let class = |_| Class {
            items: [].into(),
            flows: [].into(),
            expedited: [].into(),
            tag: 0,
            served: 0,
        };
        Self(Arc::new(
            State { classes: WEIGHTS.map(class), served: 0, rescued: None, pushed: 0, cost: 0 }
                .into(),
        ))
    }
}

impl<T> Clone for FairQueue<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Drop for Place<T> {
    fn drop(&mut self) {
        // The lock is let go before the item is dropped.
        let _withdrawn = self.queue.0.lock().remove(self.class, self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONE: u64 = 10;
    const FULL: u64 = 500;

    fn party(number: u8, lane: TrafficClass) -> Flow {
        Flow::Bonded(PartyKey([number; 32]), lane)
    }

    fn fill(queue: &FairQueue<Flow>, flow: Flow, cost: u64, count: usize) -> Vec<Place<Flow>> {
        (0..count).map(|_| queue.push(flow, cost, flow)).collect()
    }

    fn serve(queue: &FairQueue<Flow>, count: usize) -> Vec<Flow> {
        std::iter::from_fn(|| queue.pop()).take(count).collect()
    }

    #[test]
    fn a_quiet_owner_is_served_next_however_many_others_are_backlogged() {
        let queue = FairQueue::default();
        let _mob =
            Vec::from_iter((1..=200).map(|n| fill(&queue, party(n, TrafficClass::Moves), FULL, 9)));
        let _quiet = fill(&queue, party(0, TrafficClass::Moves), LONE, 1);
        assert_eq!(queue.pop(), Some(party(0, TrafficClass::Moves)));
    }

    #[test]
    fn an_expedited_item_goes_first_and_leaves_the_rest_in_their_order() {
        let (light, heavy) = (party(0, TrafficClass::Moves), party(1, TrafficClass::Moves));
        let queue = FairQueue::default();
        let _places = [fill(&queue, light, LONE, 100), fill(&queue, heavy, FULL, 3)];
        queue.expedite(heavy);
        assert_eq!(serve(&queue, 4), [heavy, light, light, light]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_item_that_is_overdue_goes_ahead_of_what_is_expedited() {
        let (overdue, owed) = (party(0, TrafficClass::Moves), party(1, TrafficClass::Moves));
        let queue = FairQueue::default();
        let _old = [fill(&queue, Flow::Stranger(0), FULL, 1), fill(&queue, overdue, FULL, 5)];
        tokio::time::advance(Duration::from_secs(3)).await;
        let _new = fill(&queue, owed, LONE, 1);
        queue.expedite(owed);
        queue.rescue(Duration::from_secs(2));
        assert_eq!(serve(&queue, 2), [overdue, owed]);
    }

    #[test]
    fn a_large_expedited_challenge_does_not_wait_for_its_lanes_turn() {
        let (moves, challenges) =
            (party(0, TrafficClass::Moves), party(1, TrafficClass::Challenges));
        let queue = FairQueue::default();
        let _places = [fill(&queue, moves, LONE, 100), fill(&queue, challenges, FULL, 1)];
        queue.expedite(challenges);
        assert_eq!(queue.pop(), Some(challenges));
    }

    #[test]
    fn what_an_owner_has_withdrawn_does_not_count_against_it() {
        let (fickle, steady) = (party(0, TrafficClass::Moves), party(1, TrafficClass::Moves));
        let queue = FairQueue::default();
        let _first = [fill(&queue, fickle, LONE, 1), fill(&queue, steady, LONE, 100)];
        drop(fill(&queue, fickle, FULL, 9));
        let _second = fill(&queue, fickle, LONE, 1);
        assert_eq!(serve(&queue, 4), [fickle, steady, steady, fickle]);
    }

    #[test]
    fn owners_get_equal_work_whatever_the_size_of_their_batches() {
        let (full, lone) = (party(0, TrafficClass::Claims), party(1, TrafficClass::Claims));
        let queue = FairQueue::default();
        let _places = [fill(&queue, full, FULL, 100), fill(&queue, lone, LONE, 1000)];
        let served = serve(&queue, 510);
        assert_eq!(served.iter().filter(|&&flow| flow == full).count(), 10);
    }

    #[test]
    fn any_number_of_strangers_get_one_share_and_no_lane_is_starved() {
        let queue = FairQueue::default();
        let _crowd = Vec::from_iter((0..1000).map(|n| fill(&queue, Flow::Stranger(n), LONE, 1)));
        let _lanes = TrafficClass::ALL.map(|lane| fill(&queue, party(0, lane), LONE, 1000));
        let served = serve(&queue, 170);
        let share = |lane| served.iter().filter(|&&flow| flow == party(0, lane)).count();
        assert_eq!(TrafficClass::ALL.map(share), [80, 40, 30, 10]);
    }

    #[test]
    fn a_class_that_has_been_idle_gets_no_more_than_its_share() {
        let (moves, stranger) = (party(0, TrafficClass::Moves), Flow::Stranger(0));
        let queue = FairQueue::default();
        let _moves = fill(&queue, moves, LONE, 2000);
        serve(&queue, 1000);
        let _late = fill(&queue, stranger, LONE, 1000);
        assert_eq!(serve(&queue, 90).iter().filter(|&&flow| flow == stranger).count(), 10);
    }

    #[test]
    fn a_class_that_has_been_passed_over_does_not_then_starve_the_others() {
        let (moves, claims) = (party(0, TrafficClass::Moves), party(0, TrafficClass::Claims));
        let queue = FairQueue::default();
        let _places = [fill(&queue, moves, LONE, 1000), fill(&queue, claims, LONE, 1000)];
        assert!((0..500).all(|_| queue.pop_for(true) == Some(claims)));
        assert!(serve(&queue, 11).contains(&claims));
    }

    #[test]
    fn items_come_out_once_in_each_flows_order_unless_they_are_withdrawn() {
        let queue = FairQueue::default();
        let push =
            |number: u8| queue.push(party(number % 7, TrafficClass::Moves), number.into(), number);
        let mut places = Vec::from_iter((0..=255).map(push));
        places.truncate(200);
        let mut served = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        served.sort_by_key(|number| number % 7);
        let mut kept = Vec::from_iter(0..200);
        kept.sort_by_key(|number| number % 7);
        assert_eq!((served, queue.cost(), queue.is_empty()), (kept, 0, true));
    }
}
