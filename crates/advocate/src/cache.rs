//! Traces kept in memory, within a budget. Any of them can be made again from its transcript.
//!
//! To make room, a trace is first told to shed what it can, and only later dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tollgate_player::Trace;
use tollgate_protocol::{AnswerNo, Transcript};

/// Why a trace is kept. Those that come first here give way first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// A game might start.
    Possible,
    /// A game is under way.
    Likely,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Form {
    Whole,
    Shed,
}

/// The last part counts puts, so that the oldest gives way first.
type Rank = (Need, Form, u64);

pub(crate) struct Cache {
    budget_bytes: usize,
    /// For each form.
    bytes: [usize; 2],
    items: FxHashMap<AnswerNo, Item>,
    by_rank: BTreeMap<Rank, AnswerNo>,
    puts: u64,
}

struct Item {
    transcript: Arc<Transcript>,
    trace: Box<dyn Trace>,
    bytes: usize,
    rank: Rank,
}

impl Cache {
    pub fn new(budget_bytes: usize) -> Self {
        let (bytes, items, by_rank) = Default::default();
        Self { budget_bytes, bytes, items, by_rank, puts: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    pub fn transcript(&self, answer: AnswerNo) -> Option<&Arc<Transcript>> {
        self.items.get(&answer).map(|item| &item.transcript)
    }

    pub fn put(&mut self, transcript: Arc<Transcript>, trace: Box<dyn Trace>, need: Need) {
        self.remove(transcript.answer);
        self.puts += 1;
        self.insert(transcript, trace, (need, Form::Whole, self.puts));
        while self.bytes() > self.budget_bytes
            && let Some(item) = self.least_needed().and_then(|answer| self.remove(answer))
        {
            if let Item { transcript, mut trace, rank: (need, Form::Whole, put), .. } = item {
                trace.shed();
                self.insert(transcript, trace, (need, Form::Shed, put));
            }
        }
    }

    pub fn take(&mut self, answer: AnswerNo) -> Option<(Box<dyn Trace>, Form)> {
        self.remove(answer).map(|item| (item.trace, item.rank.1))
    }

    /// Shed traces may not fill the cache, or a server that had run for long would have no whole one
    /// of its latest answers, which are the likeliest to be challenged.
    fn least_needed(&self) -> Option<AnswerNo> {
        let is_crowded = self.bytes[Form::Shed as usize] > self.budget_bytes / 4 * 3;
        let from = (Need::Possible, if is_crowded { Form::Shed } else { Form::Whole }, 0);
        let ranked = self.by_rank.range(from..(Need::Likely, Form::Whole, 0));
        ranked.chain(&self.by_rank).next().map(|(_, &answer)| answer)
    }

    fn insert(&mut self, transcript: Arc<Transcript>, trace: Box<dyn Trace>, rank: Rank) {
        let tokens = size_of_val(&*transcript.prompt) + size_of_val(&*transcript.output);
        let bytes = trace.heap_bytes() + tokens + size_of::<(Item, Transcript)>();
        self.bytes[rank.1 as usize] += bytes;
        self.by_rank.insert(rank, transcript.answer);
        self.items.insert(transcript.answer, Item { transcript, trace, bytes, rank });
    }

    fn remove(&mut self, answer: AnswerNo) -> Option<Item> {
        let item = self.items.remove(&answer)?;
        self.by_rank.remove(&item.rank);
        self.bytes[item.rank.1 as usize] -= item.bytes;
        Some(item)
    }
}
