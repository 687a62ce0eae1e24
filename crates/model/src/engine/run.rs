//! One run's state.

use tollgate_vm::{MAX_STOP_TOKENS, NodeIndex, Past, Sampling, Task, Token, tokens_root};

use super::cache::Cache;
use crate::kernels::{Isa, vectorised};
use crate::model::Model;
use crate::spec::memory::{Memory, Scratch};
use crate::spec::sampling;
use crate::spec::shape::Shape;
use crate::spec::tables::Tables;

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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    task: Task,
    /// The prompt, then the output.
    tokens: Vec<Token>,
    finished: bool,
    position: usize,
    /// What someone says that the output is.
    claimed: Option<Vec<Token>>,
    pub(super) cache: Cache,
}

impl Run {
    /// A run before its first node.
    pub fn new(model: &Model, task: Task, prompt: Vec<Token>) -> Result<Self, TaskError> {
        model.shape().check_prompt(&prompt, task.max_tokens as usize)?;
        if task.max_tokens == 0 {
            return Err(TaskError::NoOutput);
        }
        if task.stop.len() > MAX_STOP_TOKENS {
            return Err(TaskError::TooManyStops(task.stop.len()));
        }
        if (prompt.len(), tokens_root(&prompt)) != (task.prompt_len as usize, task.prompt_root) {
            return Err(TaskError::WrongPrompt);
        }
        Ok(Self::start(model.shape(), task, prompt))
    }

    pub(super) fn start(shape: &Shape, task: Task, tokens: Vec<Token>) -> Self {
        Self { task, tokens, finished: false, position: 0, claimed: None, cache: Cache::new(shape) }
    }

    /// What the order asks for.
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// The prompt's tokens.
    pub fn prompt(&self) -> &[Token] {
        &self.tokens[..self.task.prompt_len as usize]
    }

    /// The tokens sampled so far.
    pub fn output(&self) -> &[Token] {
        &self.tokens[self.task.prompt_len as usize..]
    }

    /// Whether the stop rule has fired.
    pub fn is_finished(&self) -> bool {
        self.finished
    }

    /// How many positions are done.
    pub fn position(&self) -> usize {
        self.position
    }

    /// The memory that the run holds.
    pub fn heap_bytes(&self) -> usize {
        let tokens = self.tokens.capacity() + self.claimed.as_ref().map_or(0, Vec::capacity);
        tokens * size_of::<Token>() + self.cache.heap_bytes()
    }

    /// Lets the engine run ahead on a claimed output, many positions at a time, for as long as it
    /// proves right. This changes the run's speed, and never its result.
    pub fn expect(&mut self, claimed: Vec<Token>) {
        self.claimed = Some(claimed);
    }

    /// The tokens, known or expected, of the positions that can be run together next.
    pub(super) fn upcoming(&self) -> impl Iterator<Item = Token> {
        let claimed = self.claimed.as_deref().unwrap_or_default();
        let expected = claimed.strip_prefix(self.output()).unwrap_or_default();
        let positions = (self.task.prompt_len + self.task.max_tokens.max(1) - 1) as usize;
        let left = if self.finished { 0 } else { positions.saturating_sub(self.position).max(1) };
        self.tokens[self.position..].iter().chain(expected).copied().take(left)
    }

    /// The token at `position`, or 0 like the rest of the segment.
    pub(super) fn token(&self, position: usize) -> Token {
        self.tokens.get(position).copied().unwrap_or(0)
    }

    /// The index of the output token that `position` samples, if it samples one.
    pub(super) fn sampled_at(&self, position: usize) -> Option<usize> {
        (position + 1).checked_sub(self.task.prompt_len as usize)
    }

    /// How `position`, which must be one that samples, chooses its token.
    pub(super) fn sampler(&self, position: usize) -> Sampler {
        let index = self.sampled_at(position).expect("the position samples");
        Sampler { sampling: self.task.sampling, index }
    }

    pub(super) fn push_output(&mut self, token: Token) {
        self.tokens.push(token);
    }

    /// Ends `position`, by applying the stop rule.
    pub(super) fn finish_position(&mut self, position: usize) {
        self.position = position + 1;
        self.finished = sampling::is_complete(&self.task, self.output());
    }
}

/// All that one token of the output depends on, besides its logits.
pub(super) struct Sampler {
    sampling: Sampling,
    index: usize,
}

impl Sampler {
    pub fn sample(&self, isa: Isa, logits: &[i32]) -> Token {
        let tables = Tables::get();
        vectorised!(isa, sampling::sample(tables, logits, &self.sampling, self.index))
    }
}

/// The run as the specification's memory, for those who dispute it node by node.
impl Run {
    /// Shows `visit` the run as it was when `position` began, for it to apply that position's nodes.
    /// Later rows stay in the cache, where no node of an earlier position looks.
    pub(crate) fn revisit<T>(&mut self, position: usize, visit: impl FnOnce(&mut Self) -> T) -> T {
        if position >= self.position {
            return visit(self);
        }
        let known = (position + 1).clamp(self.prompt().len(), self.tokens.len());
        let (rows, later) = (self.cache.positions(), self.tokens.split_off(known));
        let end = (self.position, self.finished);
        self.cache.extend(position + 1);
        let row = self.cache.row(position);
        self.cache.set_row(position, &vec![0; row.len()]);
        (self.position, self.finished) = (position, false);

        let seen = visit(self);

        self.cache.set_row(position, &row);
        self.cache.resize(rows);
        self.tokens.truncate(known);
        self.tokens.extend(later);
        (self.position, self.finished) = end;
        seen
    }

    /// Gives up the cache of a run that will go no further. [`Engine::refill`](super::Engine::refill)
    /// makes it again.
    pub(crate) fn shed_cache(&mut self, shape: &Shape) {
        (self.cache, self.claimed) = (Cache::new(shape), None);
        self.tokens.shrink_to_fit();
    }

    /// Sets the row of `position`.
    pub(crate) fn set_cache_row(&mut self, position: usize, row: &[i16]) {
        self.cache.extend(position + 1);
        self.cache.set_row(position, row);
    }

    /// How many of the cache's rows have been begun. The rest are zeros.
    pub fn cache_rows(&self) -> usize {
        self.cache.positions()
    }

    /// One of those rows, as [`CacheLayout`](crate::spec::layout::CacheLayout) has it.
    pub fn cache_row(&self, position: usize) -> Vec<i16> {
        self.cache.row(position)
    }

    /// Overwrites all that follows from tokens.
    pub(crate) fn set_output(&mut self, output: &[Token], finished: bool) {
        self.tokens.truncate(self.task.prompt_len as usize);
        self.tokens.extend(output);
        self.finished = finished;
    }

    /// The cache as the VM reads it.
    pub fn past(&self) -> &impl Past {
        &self.cache
    }

    /// A copy of the run's whole memory, given its scratch.
    pub fn to_memory(&self, scratch: Scratch) -> Memory {
        Memory {
            task: self.task.clone(),
            prompt: self.prompt().to_vec(),
            output: self.output().to_vec(),
            finished: self.finished,
            cache: (0..self.cache_rows()).map(|position| self.cache_row(position)).collect(),
            scratch,
        }
    }

    /// The run that has `memory`, less its scratch, at boundary `index`.
    pub fn from_memory(shape: &Shape, memory: &Memory, index: NodeIndex) -> Self {
        let tokens = [&memory.prompt[..], &memory.output].concat();
        let mut run = Self::start(shape, memory.task.clone(), tokens);
        run.finished = memory.finished;
        run.position = shape.node(index).position.min(memory.cache.len());
        run.cache.resize(memory.cache.len());
        for (position, row) in memory.cache.iter().enumerate() {
            run.cache.set_row(position, row);
        }
        run
    }
}
