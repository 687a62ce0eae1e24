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
    /// A game is under way, and will seldom miss what its trace can shed.
    Slight,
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
                self.insert(
                    transcript,
                    trace,
                    (if need == Need::Slight { Need::Likely } else { need }, Form::Shed, put),
                );
            }
        }
    }

    pub fn take(&mut self, answer: AnswerNo) -> Option<(Box<dyn Trace>, Form)> {
        self.remove(answer).map(|item| (item.trace, item.rank.1))
    }

    /// Shed traces may not fill the cache, or a server that had run for long would have no whole one
    /// of its latest answers, which are the likeliest to be challenged.
    ///
    /// While they are few, none is dropped as long as any trace can be shed. That would free next to
    /// nothing, and cost a whole replay.
    fn least_needed(&self) -> Option<AnswerNo> {
        let shed_bytes = self.bytes[Form::Shed as usize];
        let oldest =
            |(need, form)| self.by_rank.range((need, form, 0)..=(need, form, u64::MAX)).next();
        let first_choice = if shed_bytes > self.budget_bytes / 4 * 3 {
            oldest((Need::Possible, Form::Shed))
        } else {
            let is_spared = shed_bytes <= self.budget_bytes / 16;
            let needs = [Need::Possible, Need::Slight, Need::Likely];
            let whole = needs.into_iter().take(if is_spared { 3 } else { 2 });
            whole.map(|need| (need, Form::Whole)).find_map(oldest)
        };
        first_choice.or(self.by_rank.first_key_value()).map(|(_, &answer)| answer)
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

#[cfg(test)]
mod tests {
    use tollgate_model::{Engine, Model, Replay, Run};
    use tollgate_protocol::{AnswerId, LogTime, PartyKey, Salt, Sampling, Task};
    use tollgate_vm::{MAX_STEERING, tokens_root};

    use super::*;

    /// What a server keeps of a sale with so many tokens of prompt and words of steering.
    fn sold(engine: &Engine, answer: u64, prompt: u32, steering: u32) -> (Transcript, Replay) {
        let input = [vec![1; prompt as usize], vec![0; steering as usize]].concat();
        let task = Task {
            prompt_len: prompt,
            steering_len: steering,
            prompt_root: tokens_root(&input),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
            salt: Salt::NONE,
        };
        let run = Run::new(engine.model(), task.clone(), input.clone()).unwrap();
        let mut trace = Replay::of_run(engine, run);
        let transcript = Transcript {
            answer: AnswerNo(answer),
            id: AnswerId([0; 32]),
            user: PartyKey([0; 32]),
            server: PartyKey([0; 32]),
            model: engine.model().root(),
            task,
            prompt: input,
            output: trace.output().to_vec(),
            root: trace.cache_root(),
            window_closes_at: LogTime(0),
            pass_lock: tollgate_protocol::PassLock::NONE,
        };
        (transcript, trace)
    }

    #[test]
    fn answers_that_stay_pending_keep_to_the_budget_in_allocated_bytes() {
        const BUDGET_BYTES: usize = 1 << 20;
        let engine = Engine::single_threaded(Model::tiny().into());
        for (prompt, steering, sales) in [(1, MAX_STEERING as u32, 50), (100, 0, 300), (1, 0, 3000)]
        {
            // The engine keeps its scratch.
            sold(&engine, 0, prompt, steering);
            let mut cache = Cache::new(BUDGET_BYTES);
            let heap = allocation_counter::measure(|| {
                for answer in 0..sales {
                    let (transcript, trace) = sold(&engine, answer, prompt, steering);
                    cache.put(transcript.into(), Box::new(trace), Need::Possible);
                }
            });
            assert!(cache.items.len() < sales as usize, "the cache never filled");
            // The maps' spare room and the headers of lists are not charged.
            let held = heap.bytes_current as usize;
            assert!(held < BUDGET_BYTES / 8 * 9, "{held} bytes, with {steering} words of steering");
        }
    }
}
