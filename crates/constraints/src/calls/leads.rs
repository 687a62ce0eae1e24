//! Finding where a call begins in text that is otherwise free.
//!
//! A call's *lead* is the format's opening, a tool's name, the format's middle and the brace of the arguments.
//! White space within it is ignored, but in the opening's first word. The gateway reads an answer by the same
//! rule, so a call is held exactly if it will be delivered as one. A lead with any other name begins free
//! arguments, in which no call begins.

use std::collections::BTreeMap;

use super::Calls;
use crate::nfa::State;

/// How closely the automaton follows leads. Any byte may come at each place in one, so each place takes a
/// whole row, and the leads of many tools do not fit an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watch {
    /// The whole leads of the tools that have schemas.
    HeldCalls,
    /// Enough of such a tool's name to tell it from the others, and then the other bytes of its lead in any
    /// order. An object that only resembles a call may be held to the schema, but it does not become a call.
    Initials,
    /// The whole opening, after which a tool's name must follow. It is for formats with a tag, where the
    /// opening is nothing but the start of a call.
    Opening,
}

/// Where a byte of a lead goes.
#[derive(Clone, Copy)]
pub enum Target {
    /// To another node.
    Node(usize),
    /// It ends the opening, and this state follows.
    Names(State),
    /// It is the brace with which this state begins.
    Held(State),
    /// It is the brace of free arguments.
    Free,
}

#[derive(Default)]
struct Node {
    edges: BTreeMap<u8, Target>,
    skips_space: bool,
}

/// The leads as a graph, whose openings all go on to one trie of names.
pub struct Leads {
    nodes: Vec<Node>,
    /// The nodes before the first byte of an opening.
    starts: Vec<usize>,
}

impl Leads {
    /// `names` is the state before a tool's name, and `arguments` has each tool's state before its brace.
    pub fn new(calls: &Calls, watch: Watch, names: State, arguments: &[State]) -> Self {
        let mut leads = Self { nodes: Vec::new(), starts: Vec::new() };
        let trie = leads.add_node(true);
        let opened =
            if watch == Watch::Opening { Target::Names(names) } else { Target::Node(trie) };
        let mut open = compact(&calls.open);
        if watch == Watch::Opening {
            open.extend(calls.open[calls.open.trim_ascii_end().len()..].bytes());
        }
        let first_word = calls.open.split_ascii_whitespace().next().map_or(0, str::len);
        leads.add_opening(&open, first_word, opened);
        if let Some(between) = later_opening(calls) {
            leads.add_opening(&between, 0, opened);
        }

        let tail = |(name, _): &(String, _)| compact(&format!("{name}{}", calls.middle));
        let tails = Vec::from_iter(calls.tools.iter().map(tail));
        let mut in_names = Vec::new();
        let other_names = calls.follows_free_calls().then(|| leads.add_other_names(calls));
        for (((name, schema), tail), &state) in calls.tools.iter().zip(&tails).zip(arguments) {
            let exact = if watch == Watch::Initials { initials(tail, &tails) } else { tail.len() };
            if schema.is_some() {
                let path = leads.add_tail(trie, tail.split_at(exact), Target::Held(state));
                in_names.extend(path.into_iter().take(name.len() + 1));
            }
        }
        for node in in_names {
            for (&byte, &target) in other_names.iter().flatten() {
                leads.nodes[node].edges.entry(byte).or_insert(target);
            }
        }
        leads
    }

    /// One way to free arguments for every name that no schema holds, so that its size does not grow with the tools.
    /// Gives the edges by which a name takes it, once that has left the names of the held tools.
    fn add_other_names(&mut self, calls: &Calls) -> BTreeMap<u8, Target> {
        let name = self.add_node(true);
        let in_name = (0..=u8::MAX).filter(|&byte| is_name_byte(byte));
        self.nodes[name].edges.extend(in_name.map(|byte| (byte, Target::Node(name))));
        let mut node = name;
        for byte in compact(&calls.middle) {
            let next = self.add_node(true);
            self.nodes[node].edges.insert(byte, Target::Node(next));
            node = next;
        }
        self.nodes[node].edges.insert(b'{', Target::Free);
        self.nodes[name].edges.clone()
    }

    fn add_node(&mut self, skips_space: bool) -> usize {
        self.nodes.push(Node { skips_space, ..Node::default() });
        self.nodes.len() - 1
    }

    /// No white space may come within the `first_word` bytes.
    fn add_opening(&mut self, bytes: &[u8], first_word: usize, mut next: Target) {
        for (index, &byte) in bytes.iter().enumerate().rev() {
            let node = self.add_node(index >= first_word.max(1));
            self.nodes[node].edges.insert(byte, next);
            next = Target::Node(node);
        }
        if let Target::Node(start) = next {
            self.starts.push(start);
        }
    }

    /// The `exact` bytes, then any of the `others`, and then a brace. Gives the node before each exact byte.
    fn add_tail(
        &mut self,
        mut node: usize,
        (exact, others): (&[u8], &[u8]),
        end: Target,
    ) -> Vec<usize> {
        let mut path = Vec::new();
        for &byte in exact {
            path.push(node);
            let next = match self.nodes[node].edges.get(&byte) {
                Some(&Target::Node(known)) => known,
                _ => self.add_node(true),
            };
            self.nodes[node].edges.insert(byte, Target::Node(next));
            node = next;
        }
        let loops = others.iter().map(|&byte| (byte, Target::Node(node)));
        self.nodes[node].edges.extend(loops.chain([(b'{', end)]));
        path
    }

    /// Where `byte` takes the leads that have `reached` these nodes, and those that it begins.
    pub fn step<'a>(&'a self, reached: &'a [usize], byte: u8) -> impl Iterator<Item = Target> {
        reached.iter().chain(&self.starts).filter_map(move |&index| {
            let Node { edges, skips_space } = &self.nodes[index];
            let stays = *skips_space && byte.is_ascii_whitespace();
            edges.get(&byte).copied().or(stays.then_some(Target::Node(index)))
        })
    }
}

/// Whether a tool's name may have this byte.
pub fn is_name_byte(byte: u8) -> bool {
    !byte.is_ascii() || byte.is_ascii_alphanumeric() || b"_-.:/".contains(&byte)
}

/// What opens a further call, unless that ends as a first call begins.
pub fn later_opening(calls: &Calls) -> Option<Vec<u8>> {
    let between = compact(calls.between.as_ref().filter(|_| calls.is_parallel)?);
    (!between.ends_with(&compact(&calls.open))).then_some(between)
}

/// How many bytes tell `tail` from the other `tails`, and leave no brace in the rest of it.
fn initials(tail: &[u8], tails: &[Vec<u8>]) -> usize {
    let shared = |other: &Vec<u8>| tail.iter().zip(other).take_while(|(a, b)| a == b).count();
    let shared = tails.iter().filter(|other| *other != tail).map(shared);
    let last = shared.chain(tail.iter().rposition(|&byte| byte == b'{')).max();
    tail.len().min(last.unwrap_or(0) + 1)
}

fn compact(text: &str) -> Vec<u8> {
    text.bytes().filter(|byte| !byte.is_ascii_whitespace()).collect()
}
