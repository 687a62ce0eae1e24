//! Random texts that an automaton accepts.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use rand::seq::IndexedRandom;
use tollgate_model::Revision;
use tollgate_model::spec::automaton::{Automaton, COUNT_SHIFT, DEAD, MAX_BOUND, START, State};
use tollgate_model::spec::steering::Steering;

/// The states that a state leads to, each with the bytes that do.
type Steps = Vec<(State, Vec<u8>)>;

pub struct Walker<'a> {
    automaton: Automaton<'a>,
    /// The fewest bytes from each state to the end of a text, with the counts that suit it best.
    distances: BTreeMap<State, usize>,
}

impl<'a> Walker<'a> {
    /// Panics if the automaton of `steering` has a state from which no text can end.
    pub fn new(steering: &'a [u32]) -> Self {
        let steering = Steering::new(steering, Revision::LATEST).unwrap();
        let automaton = steering.automaton().unwrap().clone();
        let mut sources = BTreeMap::from([(START, Vec::new())]);
        let mut unvisited = vec![START];
        while let Some(state) = unvisited.pop() {
            let extremes = [0, State::from(MAX_BOUND)].map(|count| count << COUNT_SHIFT | state);
            for (next, _) in extremes.into_iter().flat_map(|it| steps_from(&automaton, it)) {
                let next = without_count(next);
                unvisited.extend((!sources.contains_key(&next)).then_some(next));
                sources.entry(next).or_default().push(state);
            }
        }
        let states = sources.len();
        let ends = sources.keys().filter(|&&state| automaton.accepts(state));
        let mut queue = VecDeque::from_iter(ends.map(|&state| (state, 0)));
        let mut distances = BTreeMap::new();
        while let Some((state, distance)) = queue.pop_front() {
            distances.entry(state).or_insert(distance);
            let earlier = sources.remove(&state).unwrap_or_default();
            queue.extend(earlier.into_iter().map(|it| (it, distance + 1)));
        }
        assert_eq!(distances.len(), states, "some text can begin and never end");
        Self { automaton, distances }
    }

    /// Wanders for up to `budget` bytes, and then takes a shortest way to the end. Panics at a dead end.
    pub fn text(&self, rng: &mut impl Rng, budget: usize) -> Vec<u8> {
        let (mut state, mut text) = (START, Vec::new());
        let distance = |state| self.distances[&without_count(state)];
        loop {
            let is_hurried = text.len() >= budget;
            let mut steps = steps_from(&self.automaton, state);
            if distance(state) == 0
                && (is_hurried || steps.is_empty() || rng.next_u32().is_multiple_of(4))
            {
                return text;
            }
            let nearest = steps.iter().map(|it| distance(it.0)).min().expect("a dead end");
            steps.retain(|it| !is_hurried || distance(it.0) == nearest);
            let (next, bytes) = steps.choose(rng).unwrap();
            // The first and the last byte are where a range goes wrong.
            let picks = [bytes[0], bytes[bytes.len() - 1], *bytes.choose(rng).unwrap()];
            text.push(*picks.choose(rng).unwrap());
            state = *next;
        }
    }
}

fn without_count(state: State) -> State {
    state % (1 << COUNT_SHIFT)
}

fn steps_from(automaton: &Automaton, state: State) -> Steps {
    let mut steps = BTreeMap::<State, Vec<u8>>::new();
    for byte in 0..=u8::MAX {
        steps.entry(automaton.step(state, byte)).or_default().push(byte);
    }
    steps.remove(&DEAD);
    steps.into_iter().collect()
}
