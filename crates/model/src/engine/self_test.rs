//! Showing that a backend gets the reference's roots, on this machine and for this model.
//!
//! Tests show that for the source. They cannot speak for a driver, a faulty chip or a copy of the weights
//! that went wrong, and a party that stakes on one of those loses every game.
//!
//! The reference would take hours over a run of a large model. So the backend makes the runs, and the
//! reference checks the nodes of one position, each from the backend's own memory before it. That position
//! must then give the row and the token that the batch gave. A device must also agree with the processor on
//! the whole of each run, which reads every weight. A device cuts its work by the size of a batch and the
//! length of a cache, so it must agree on a long prompt and on a full batch of many runs too.

use bytemuck::cast_slice;
use tollgate_merkle::{Root, root_of};
use tollgate_vm::{Salt, Sampling, Task, Token, tokens_root};

use super::{Boundary, Engine, Run};
use crate::spec::graph::Node;
use crate::spec::memory::Memory;
use crate::spec::reference;
use crate::spec::sampling::random;

/// Long enough for the kernels of a batch, and for more than two panels of the cache.
const PROMPTS: [usize; 2] = [70, 19];

/// More than one batch of a GPU, so that a second batch attends to the whole of the first.
const LONG_PROMPT: usize = 2100;

/// The most runs that a server decodes together.
const CROWD: usize = 256;

/// The runs of a crowd share this many prompts, so that the processor need run only those.
const CROWD_PROMPTS: usize = 7;

/// The most rows in the cache of a crowd's run. A GPU allots them in pages of this size.
const CROWD_ROWS: usize = 64;

/// A crowd takes this much of a device, or a full context's memory if that is more. Other processes may
/// share the device.
const CROWD_BYTES: usize = 1 << 30;

const OUTPUT: usize = 3;

/// It takes every branch of the sampler.
const SAMPLING: Sampling = Sampling { temperature_q16: 50_000, top_p_q16: 60_000, seed: 7 };

/// The reference reads about so many weights in a second. In a larger model it skips the middle layers.
const REFERENCE_BYTES: usize = 256 << 20;

/// Why a party must not stake on a backend.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BackendError {
    #[error(
        "{name} has {has_mib} MiB left beside the weights, and a full context needs {needs_mib}; \
         use a larger device"
    )]
    TooSmall { name: String, has_mib: usize, needs_mib: usize },
    #[error("{0}; use another device")]
    Failed(String),
    #[error("{name} gets {what} wrong, and would lose its games; use other hardware")]
    Wrong { name: String, what: String },
}

impl Engine {
    /// Checks the processor, and the device if there is one. It takes about as long as the processor takes
    /// to read a prompt: of 100 tokens with no device, and of 2,500 with one.
    pub fn self_test(&self) -> Result<(), BackendError> {
        let engine = self.clone().with_prefixes(0).with_own_count();
        let processor = engine.without_device();
        let expected = processor.with_crew(Self::test_backend)?;
        let Some(device) = &self.device else { return Ok(()) };

        let (shape, layout) = (self.model().shape(), self.model().cache_layout());
        let (name, needs) = (self.backend(Some(device)).name(), shape.context * layout.row_bytes);
        if let Some(has) = self.device_bytes().filter(|&has| has < needs) {
            let (has_mib, needs_mib) = (has >> 20, needs.div_ceil(1 << 20));
            return Err(BackendError::TooSmall { name, has_mib, needs_mib });
        }
        let room = needs.max(CROWD_BYTES).min(self.device_bytes().unwrap_or(usize::MAX));
        let verdict = engine.test_device(&processor, &expected, room);
        // After a failure it was the processor that went on with the test.
        self.device_failure().map_or(verdict, |why| Err(BackendError::Failed(why.to_owned())))
    }

    /// Holds the device against the `processor`, which made the `expected` short runs. Its caches may take
    /// `room` bytes.
    fn test_device(
        &self,
        processor: &Self,
        expected: &[Run],
        room: usize,
    ) -> Result<(), BackendError> {
        let roots =
            |runs: &[Run]| Vec::from_iter(runs.iter().map(|run| processor.commit(run).root));
        let of_prompts =
            |length, count| roots(&processor.with_crew(|it| it.test_runs(length, count)));
        self.compare(&self.test_backend()?, &roots(expected), "a run's root")?;
        self.compare(
            &self.test_runs(LONG_PROMPT, 1),
            &of_prompts(LONG_PROMPT, 1),
            "a long prompt",
        )?;

        let run_bytes = CROWD_ROWS * self.model().cache_layout().row_bytes;
        let crowd = (room / run_bytes).clamp(1, CROWD);
        let length = self.batch_positions().div_ceil(crowd).min(CROWD_ROWS - OUTPUT);
        let expected = of_prompts(length, CROWD_PROMPTS);
        self.compare(&self.test_runs(length, crowd), &expected, "a full batch")
    }

    /// Checks that the device made `runs`, and that they have the `expected` roots, over and over.
    fn compare(&self, runs: &[Run], expected: &[Root], what: &str) -> Result<(), BackendError> {
        if !runs.iter().all(Run::is_on_device) {
            let name = self.backend(self.working_device()).name();
            return Err(BackendError::Failed(format!("{name} ran out of memory")));
        }
        let mut pairs = runs.iter().zip(expected.iter().cycle());
        match pairs.all(|(run, expected)| self.commit(run).root == *expected) {
            true => Ok(()),
            false => Err(self.wrong(what)),
        }
    }

    /// Finishes `count` runs with prompts of this `length`, together and in full batches.
    fn test_runs(&self, length: usize, count: usize) -> Vec<Run> {
        let run = |number| self.test_run(length, (number % CROWD_PROMPTS) as u64);
        let mut runs = Vec::from_iter((0..count).map(run));
        while !runs.iter().all(Run::is_finished) {
            self.advance(&mut Vec::from_iter(&mut runs), self.batch_positions());
        }
        runs
    }

    /// Makes some runs, and checks the first of them.
    fn test_backend(&self) -> Result<[Run; 2], BackendError> {
        let mut runs = PROMPTS.map(|length| self.test_run(length, length as u64));
        while !runs.iter().all(Run::is_finished) {
            self.advance(&mut runs.each_mut(), PROMPTS.iter().sum());
            // One run then decodes alone.
            if runs[0].output().len() + 1 >= OUTPUT {
                runs.iter_mut().for_each(|run| self.finish(run));
            }
        }
        // The clone shares its cache, so this has the backend fork one too.
        let run = &mut runs[0].clone();
        self.test_position(run, run.prompt().len() - 1, true)?;
        self.test_position(run, run.position() - 1, false)?;
        Ok(runs)
    }

    fn test_run(&self, length: usize, seed: u64) -> Run {
        let shape = self.model().shape();
        let output = OUTPUT.min(shape.context.saturating_sub(1)).max(1);
        let token = |index| (random(seed, index as u64) % shape.vocabulary as u64) as Token;
        let prompt: Vec<_> = (0..length.min(shape.context - output).max(1)).map(token).collect();
        let (prompt_len, prompt_root) = (prompt.len() as u32, tokens_root(&prompt));
        let (sampling, max_tokens) = (SAMPLING, output as u32);
        Run::start(
            Task {
                prompt_len,
                steering_len: 0,
                prompt_root,
                sampling,
                stop: Vec::new(),
                max_tokens,
                salt: Salt::NONE,
            },
            prompt,
        )
    }

    /// Goes through a position that samples node by node, and holds the result against the run's.
    fn test_position(
        &self,
        run: &mut Run,
        position: usize,
        by_reference: bool,
    ) -> Result<(), BackendError> {
        let (model, shape) = (self.model(), self.model().shape());
        let mut memory = Memory::start(shape, run.task().clone(), run.input());
        memory.cache =
            (0..=position).map(|row| self.read(run, row..row + 1, 0..shape.layers)).collect();
        let row = memory.cache[position].clone();
        let is_large = model.weights().active_bytes() > REFERENCE_BYTES;
        let is_checked =
            |node: Node| by_reference && !(is_large && (1..shape.layers - 1).contains(&node.layer));

        let mut at = Boundary::start(model, run, position);
        while at.next < shape.first_node(position + 1) {
            let (index, before) = (at.next, is_checked(shape.node(at.next)).then(|| at.clone()));
            self.apply(run, &mut at);
            let Some(Boundary { output, row, scratch, .. }) = before else { continue };
            (memory.output, memory.cache[position], memory.scratch) = (output, row, scratch);
            reference::apply(model.weights(), &mut memory, index);
            if (&memory.output, &memory.cache[position], memory.samples[position], &memory.scratch)
                != (&at.output, &at.row, at.sample, &at.scratch)
            {
                return Err(self.wrong(shape.node(index)));
            }
        }
        if (&at.row, at.sample) != (&row, run.sample(position))
            || !run.output().starts_with(&at.output)
        {
            return Err(self.wrong("a batch"));
        }
        let layout = model.cache_layout();
        let root = root_of(cast_slice(&layout.whole_row(&row, at.sample)), layout.row_depth());
        match self.row_roots(run, 0..position + 1)[position] == root {
            true => Ok(()),
            false => Err(self.wrong("the root of a row")),
        }
    }

    fn wrong(&self, what: impl ToString) -> BackendError {
        BackendError::Wrong {
            name: self.backend(self.working_device()).name(),
            what: what.to_string(),
        }
    }
}
