//! Random texts that an automaton accepts.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use rand::seq::IndexedRandom;
use tollgate_model::spec::automaton::{Automaton, DEAD, START};
use tollgate_model::spec::steering::Steering;

/// The states that a state leads to, each with the bytes that do.
type Steps = Vec<(u32, Vec<u8>)>;

pub struct Walker {
    steps: BTreeMap<u32, Steps>,
    /// The fewest bytes from each state to the end of a text.
    distances: BTreeMap<u32, usize>,
}

impl Walker {
    /// Panics if the automaton of `steering` has a state from which no text can end.
    pub fn new(steering: &[u32]) -> Self {
        let steering = Steering::new(steering).unwrap();
        let automaton = steering.automaton().unwrap();
        let mut steps = BTreeMap::new();
        let mut sources = BTreeMap::<u32, Vec<u32>>::new();
        let mut unvisited = vec![START];
        while let Some(state) = unvisited.pop() {
            for (next, _) in steps.entry(state).or_insert_with(|| steps_from(automaton, state)) {
                unvisited.extend((*next != START && !sources.contains_key(next)).then_some(*next));
                sources.entry(*next).or_default().push(state);
            }
        }
        let ends = steps.keys().filter(|&&state| automaton.accepts(state));
        let mut queue = VecDeque::from_iter(ends.map(|&state| (state, 0)));
        let mut distances = BTreeMap::new();
        while let Some((state, distance)) = queue.pop_front() {
            distances.entry(state).or_insert(distance);
            let earlier = sources.remove(&state).unwrap_or_default();
            queue.extend(earlier.into_iter().map(|it| (it, distance + 1)));
        }
        assert_eq!(distances.len(), steps.len(), "some text can begin and never end");
        Self { steps, distances }
    }

    /// Wanders for up to `budget` bytes, and then takes a shortest way to the end.
    pub fn text(&self, rng: &mut impl Rng, budget: usize) -> Vec<u8> {
        let (mut state, mut text) = (START, Vec::new());
        loop {
            let distance = self.distances[&state];
            let is_hurried = text.len() >= budget;
            let steps = self.steps[&state].iter();
            let steps = steps.filter(|(next, _)| !is_hurried || self.distances[next] < distance);
            let steps = Vec::from_iter(steps);
            let ends = distance == 0 && rng.next_u32().is_multiple_of(4);
            let Some((next, bytes)) = steps.choose(rng).filter(|_| !ends) else { return text };
            // The first and the last byte are where a range goes wrong.
            let picks = [bytes[0], bytes[bytes.len() - 1], *bytes.choose(rng).unwrap()];
            text.push(*picks.choose(rng).unwrap());
            state = *next;
        }
    }
}

fn steps_from(automaton: &Automaton, state: u32) -> Steps {
    let mut steps = BTreeMap::<u32, Vec<u8>>::new();
    for byte in 0..=u8::MAX {
        steps.entry(automaton.step(state, byte)).or_default().push(byte);
    }
    steps.remove(&DEAD);
    steps.into_iter().collect()
}
