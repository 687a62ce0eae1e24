//! One run's state.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use tollgate_vm::{MAX_STEERING, MAX_STOP_TOKENS, Task, Token};

use super::device::Placed;
use super::history::History;
use super::scoring::{Score, Scoring};
use crate::backend::{DeviceError, Sampler, Slot};
use crate::model::Model;
use crate::spec::automaton::{START, State};
use crate::spec::layout::CacheLayout;
use crate::spec::memory::Memory;
use crate::spec::sampling::{self, Sample};
use crate::spec::shape::Shape;
use crate::spec::steering::Steering;

/// A task that a model cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TaskError {
    #[error("the prompt is empty; give at least one token")]
    EmptyPrompt,
    #[error("the length limit is 0; allow at least one token")]
    NoOutput,
    #[error(
        "{prompt} prompt tokens and up to {output} more exceed the model's context of {context}; \
         shorten the prompt or lower the length limit"
    )]
    OverContext { prompt: usize, output: usize, context: usize },
    #[error("token {token} is outside the vocabulary; use this model's ids, below {vocabulary}")]
    UnknownToken { token: Token, vocabulary: usize },
    #[error("there are {0} stop tokens; give at most {MAX_STOP_TOKENS}")]
    TooManyStops(usize),
    #[error("the steering has {0} words; give at most {MAX_STEERING}")]
    TooMuchSteering(usize),
    #[error("the prompt is not the one that the task commits to; send that one")]
    WrongPrompt,
}

impl Shape {
    /// Checks that `prompt` is in the vocabulary, and leaves room for `output` more tokens.
    pub fn check_prompt(&self, prompt: &[Token], output: usize) -> Result<(), TaskError> {
        let (context, vocabulary) = (self.context, self.vocabulary);
        if prompt.is_empty() {
            return Err(TaskError::EmptyPrompt);
        }
        if prompt.len().saturating_add(output) > context {
            return Err(TaskError::OverContext { prompt: prompt.len(), output, context });
        }
        match prompt.iter().find(|&&token| token as usize >= vocabulary) {
            Some(&token) => Err(TaskError::UnknownToken { token, vocabulary }),
            None => Ok(()),
        }
    }
}

/// A run's tokens and cache. It takes memory for the positions done, whatever the context.
///
/// The cache may be dropped at any time, and the engine makes again as much of it as it needs.
#[derive(Clone)]
pub struct Run {
    task: Task,
    pub(super) owner: [u8; 32],
    /// The prompt, then the output.
    tokens: Vec<Token>,
    /// The words that follow the prompt in the order, if any do.
    steering: Option<Arc<[u32]>>,
    /// A length of the output, and the state of the steering's automaton after it. It saves reading the
    /// whole output again for each token.
    known_state: (usize, State),
    /// One for each position done that samples. They depend on the task, so they stay out of the cache,
    /// which other runs may take over.
    samples: Vec<Sample>,
    pub(super) scoring: Option<Box<Scoring>>,
    finished: bool,
    position: usize,
    /// What someone says that the output is.
    claimed: Option<Vec<Token>>,
    pub(super) cache: Option<Placed>,
    /// How many of its positions have gone through a batch, each as often as it has.
    pub(super) positions_run: u64,
    /// How many of its first positions it took over from another run.
    pub(super) reused: usize,
    /// The rows that came from outside, and so may not follow from the tokens.
    given: BTreeMap<usize, Vec<i16>>,
}

impl Run {
    /// A run before its first node. The task's steering follows the tokens in `prompt`.
    pub fn new(model: &Model, task: Task, prompt: Vec<Token>) -> Result<Self, TaskError> {
        model.shape().check_prompt(task.prompt_in(&prompt), task.max_tokens as usize)?;
        if task.steering_len as usize > MAX_STEERING {
            return Err(TaskError::TooMuchSteering(task.steering_len as usize));
        }
        if task.max_tokens == 0 {
            return Err(TaskError::NoOutput);
        }
        if task.stop.len() > MAX_STOP_TOKENS {
            return Err(TaskError::TooManyStops(task.stop.len()));
        }
        if !task.has_input(&prompt) {
            return Err(TaskError::WrongPrompt);
        }
        Ok(Self::start(task, prompt))
    }

    /// The run that has `memory`, less its scratch, when `position` begins.
    pub fn from_memory(memory: &Memory, position: usize) -> Self {
        let input = [&memory.prompt[..], &memory.steering].concat();
        let given = memory.cache[..position].iter().cloned().enumerate().collect();
        let mut start = Self::start(memory.task.clone(), input);
        start.tokens.extend(&memory.output);
        let samples = memory.samples.iter().take(position).skip(memory.prompt.len() - 1);
        let samples = samples.copied().collect();
        Self { finished: memory.finished, position, given, samples, ..start }
    }

    pub(super) fn start(task: Task, mut tokens: Vec<Token>) -> Self {
        let steering = tokens.split_off(task.prompt_in(&tokens).len());
        let steering = (!steering.is_empty()).then(|| steering.into());
        let (samples, claimed, cache, given, known_state, scoring) = Default::default();
        let (finished, position, positions_run) = (false, 0, 0);
        Self {
            task,
            owner: [0; 32],
            tokens,
            steering,
            known_state,
            scoring,
            samples,
            finished,
            position,
            positions_run,
            reused: 0,
            claimed,
            cache,
            given,
        }
    }

    /// From now on it shares [prefixes](super::Engine::with_prefixes) only with runs of the same `owner`.
    /// Otherwise the time that it takes would tell its buyer what others have asked.
    pub fn set_owner(&mut self, owner: [u8; 32]) {
        self.owner = owner;
    }

    /// What the order asks for.
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// The prompt's tokens.
    pub fn prompt(&self) -> &[Token] {
        &self.tokens[..self.task.prompt_len as usize]
    }

    /// The words of the order's steering.
    pub fn steering(&self) -> &[u32] {
        self.steering.as_deref().unwrap_or_default()
    }

    /// The prompt and the steering, as [`Self::new`] takes them.
    pub fn input(&self) -> Vec<Token> {
        [self.prompt(), self.steering()].concat()
    }

    /// The header's state at the start of each of `positions`, which ascend. The automaton has then read all
    /// of the output but its last token.
    pub(crate) fn states_at(&self, model: &Model, positions: &[usize]) -> Vec<State> {
        let Some(steering) = Steering::new(self.steering(), model.shape().revision) else {
            return vec![START; positions.len()];
        };
        let (mut read, mut state) = (0, START);
        let at = |&position: &usize| {
            let len = position.saturating_sub(self.prompt().len());
            let tokens = &self.output()[std::mem::replace(&mut read, len)..len];
            state = steering.advance(model.weights().spellings(), state, tokens);
            if self.finished && position == self.position { START } else { state }
        };
        positions.iter().map(at).collect()
    }

    /// A copy of what the steering needs at `slots`, which are its next positions, unless it has none.
    pub(super) fn history(&mut self, model: &Model, slots: &[Slot]) -> Option<History> {
        let words = self.steering.clone()?;
        let (read, state) = self.known_state;
        let unread = &self.output()[read..];
        let state = Steering::new(&words, model.shape().revision)?.advance(
            model.weights().spellings(),
            state,
            unread,
        );
        self.known_state = (self.output().len(), state);
        let guesses = slots.iter().filter(|slot| slot.position >= self.tokens.len());
        let tokens = self.tokens.iter().copied().chain(guesses.map(|slot| slot.token)).collect();
        let (prompt_len, stop) = (self.prompt().len(), self.task.stop.clone());
        Some(History { words, tokens, prompt_len, stop, known_state: self.known_state })
    }

    /// The tokens sampled so far.
    pub fn output(&self) -> &[Token] {
        &self.tokens[self.task.prompt_len as usize..]
    }

    /// The sample in the row of a `position` that is done. It is zero if the position samples nothing.
    pub fn sample(&self, position: usize) -> Sample {
        let sample = self.sampler(position).and_then(|sampler| self.samples.get(sampler.index));
        sample.copied().unwrap_or_default()
    }

    /// Whether the stop rule has fired.
    pub fn is_finished(&self) -> bool {
        self.finished
    }

    /// Lowers the length limit to the output so far, which must not be empty, and so finishes the run. It
    /// is then in the state of a run that had that limit from the start.
    pub fn end_here(&mut self) {
        assert!(!self.output().is_empty(), "a length limit is at least 1");
        self.task.max_tokens = self.output().len() as u32;
        self.finished = true;
    }

    /// How many positions are done.
    pub fn position(&self) -> usize {
        self.position
    }

    /// How many of their rows the cache has now.
    pub fn cache_rows(&self) -> usize {
        self.cache.as_ref().map_or(0, |placed| placed.rows)
    }

    /// Whether a device has its cache.
    pub fn is_on_device(&self) -> bool {
        self.cache.as_ref().is_some_and(|placed| placed.device.is_some())
    }

    /// The memory that the run holds, on the host or on a device.
    pub fn heap_bytes(&self) -> usize {
        let tokens = self.tokens.capacity()
            + self.steering().len()
            + self.claimed.as_ref().map_or(0, Vec::capacity);
        let given = self.given.values().map(|row| size_of_val(&row[..])).sum::<usize>();
        let cache = self.cache.as_ref().map_or(0, Placed::bytes);
        tokens * size_of::<Token>() + self.samples.capacity() * size_of::<Sample>() + given + cache
    }

    /// Lets the engine run ahead on a claimed output, many positions at a time, for as long as it
    /// proves right. This changes the run's speed, and never its result.
    pub fn expect(&mut self, claimed: Vec<Token>) {
        self.claimed = Some(claimed);
    }

    /// Has a run that has not begun score each token of its output against so many `rivals`. `with_prompt`, it
    /// scores the prompt's too, from the second. This changes no result.
    pub fn keep_scores(&mut self, rivals: usize, with_prompt: bool) {
        let first = if with_prompt { 0 } else { self.prompt().len() - 1 };
        self.scoring = Some(Box::new(Scoring { rivals, first, scores: Vec::new() }));
    }

    /// The scores that it has [kept](Self::keep_scores). It keeps no more.
    pub fn take_scores(&mut self) -> Vec<Score> {
        self.scoring.take().map_or_else(Vec::new, |scoring| scoring.scores)
    }

    /// Whether it wants the logits of `position`.
    pub(super) fn scores(&self, position: usize) -> bool {
        self.scoring.as_ref().is_some_and(|scoring| position >= scoring.first)
    }

    /// Whether it has sampled a token that is not the one [expected](Self::expect).
    pub fn has_left_expectation(&self) -> bool {
        self.claimed.as_ref().is_some_and(|claimed| !claimed.starts_with(self.output()))
    }

    /// The tokens of its first `rows`, as far as those rows follow from tokens alone.
    pub(super) fn reusable_tokens(&self, rows: usize) -> &[Token] {
        let given = self.given.keys().next().copied();
        &self.tokens[..given.map_or(rows, |given| given.min(rows))]
    }

    /// Takes over the rows of another run that started with the same tokens.
    pub(super) fn adopt(&mut self, cache: Placed) {
        self.position = self.position.max(cache.rows);
        self.cache = Some(cache);
    }

    /// Gives up all memory that is not needed to go on.
    pub(crate) fn shed(&mut self) {
        self.cache = None;
        self.claimed.take_if(|_| self.finished);
        self.tokens.shrink_to_fit();
        self.samples.shrink_to_fit();
    }

    /// The tokens, known or expected, of the positions whose rows can be written next.
    pub(super) fn upcoming(&self) -> impl Iterator<Item = Token> {
        let claimed = self.claimed.as_deref().unwrap_or_default();
        let expected = claimed.strip_prefix(self.output()).unwrap_or_default();
        let positions = (self.task.prompt_len + self.task.max_tokens.max(1) - 1) as usize;
        let end = if self.finished { self.position } else { positions.max(self.position + 1) };
        self.tokens.iter().chain(expected).copied().take(end).skip(self.cache_rows())
    }

    /// The token at `position`, or 0 like the rest of the segment.
    pub(super) fn token(&self, position: usize) -> Token {
        self.tokens.get(position).copied().unwrap_or(0)
    }

    /// How `position` draws its token from steered logits, if it samples one.
    pub(super) fn sampler(&self, position: usize) -> Option<Sampler<'static>> {
        let index = (position + 1).checked_sub(self.task.prompt_len as usize)?;
        Some(Sampler { sampling: self.task.sampling, index, steered: None, copy: None })
    }

    /// Counts the row of `position` as written. If the position is a new one, it ends with `sampled`.
    pub(super) fn finish_position(&mut self, position: usize, sampled: Option<Sample>) {
        self.cache.as_mut().expect("a run in a batch has a cache").rows = position + 1;
        if position == self.position {
            self.tokens.extend(sampled.map(|sample| sample.token));
            self.samples.extend(sampled);
            self.position += 1;
            self.finished = sampling::is_complete(&self.task, self.output());
        }
    }

    /// Ends `position` as someone else says that it ended, and forgets all later ones.
    pub(super) fn accept(
        &mut self,
        position: usize,
        row: Vec<i16>,
        sample: Sample,
        output: &[Token],
        finished: bool,
    ) {
        self.tokens.truncate(self.task.prompt_len as usize);
        self.tokens.extend(output);
        self.known_state = (0, START);
        let index = self.sampler(position).map(|sampler| sampler.index);
        self.samples.resize(index.unwrap_or(0), Sample::default());
        self.samples.extend(index.map(|_| sample));
        (self.position, self.finished) = (position + 1, finished);
        self.given.retain(|&given, _| given < position);
        self.given.insert(position, row);
        if let Some(placed) = &mut self.cache {
            placed.rows = placed.rows.min(position);
        }
    }

    /// Writes the given rows that the cache has come to.
    pub(super) fn restore_given_rows(&mut self, layout: &CacheLayout) -> Result<(), DeviceError> {
        while let Some(placed) = &mut self.cache
            && let Some(row) = self.given.get(&placed.rows)
        {
            let (position, cache) = (placed.rows, placed.cache_mut()?);
            cache.reserve(position + 1)?;
            for (layer, part) in row.chunks(layout.layer_bytes / size_of::<i16>()).enumerate() {
                cache.write(position, layer, part)?;
            }
            placed.rows += 1;
        }
        Ok(())
    }

    /// The first given row that the cache lacks, or a row that no run reaches.
    pub(super) fn next_given_row(&self) -> usize {
        self.given.range(self.cache_rows()..).next().map_or(usize::MAX, |(&row, _)| row)
    }
}

impl fmt::Debug for Run {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut run = formatter.debug_struct("Run");
        run.field("tokens", &self.tokens).field("position", &self.position).finish_non_exhaustive()
    }
}
