//! One position, node by node, and the passage between the engine's memory and the VM's.

use std::ops::Range;

use bytemuck::{cast_slice, pod_collect_to_vec, pod_read_unaligned};
use tollgate_merkle::leaf_at;
use tollgate_vm::{Header, NodeIndex, Ram, Segment, Timeline, Token};

use super::{Engine, Run};
use crate::backend::Slot;
use crate::model::Model;
use crate::spec::automaton::{START, State};
use crate::spec::memory::Scratch;
use crate::spec::ops::Op;
use crate::spec::sampling::{self, Sample};
use crate::spec::steering::{Context, Steering};

/// All that a position can write, as it is between two of its nodes or at its end. The run has the rest
/// of the memory: the task, the prompt and the earlier rows of the cache.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Boundary {
    /// The position.
    pub position: usize,
    /// The node that runs next.
    pub next: NodeIndex,
    /// The tokens sampled so far.
    pub output: Vec<Token>,
    /// Whether the stop rule has fired.
    pub finished: bool,
    /// The state of the order's automaton.
    pub state: State,
    /// The keys and values in the position's row of the cache.
    pub row: Vec<i16>,
    /// The sample in that row.
    pub sample: Sample,
    /// Its vectors.
    pub scratch: Scratch,
}

impl Boundary {
    /// The start of `position`, which `run` must have come to.
    pub fn start(model: &Model, run: &Run, position: usize) -> Self {
        let sampled = (position + 1).saturating_sub(run.prompt().len());
        Self {
            position,
            next: model.shape().first_node(position),
            output: run.output()[..sampled].to_vec(),
            finished: run.is_finished() && position == run.position(),
            state: run.states_at(model, &[position])[0],
            row: vec![0; model.cache_layout().row_bytes / size_of::<i16>()],
            sample: Sample::default(),
            scratch: Scratch::zero(model.scratch_layout()),
        }
    }

    /// Makes `ram` the memory as the VM has it, with room for all that the position writes.
    pub fn write(&self, model: &Model, run: &Run, ram: &mut Ram) {
        let (prompt, steering) = (cast_slice(run.prompt()), cast_slice(run.steering()));
        let input = ram.reset(Segment::Prompt, prompt.len() + steering.len());
        input[..prompt.len()].copy_from_slice(prompt);
        input[prompt.len()..].copy_from_slice(steering);
        ram.reset(Segment::Cache, model.cache_layout().half_stride + size_of::<Sample>());
        ram.reset(Segment::Scratch, model.scratch_layout().work.start);
        self.overwrite(model, run, ram);
    }

    /// Adds a moment to a `timeline` of its position. `ram` is empty at first, and then as this has left it,
    /// so that the prompt is copied and compared only once.
    pub fn record(&self, model: &Model, run: &Run, ram: &mut Ram, timeline: &mut Timeline) {
        match ram.get(Segment::Prompt) {
            [] => self.write(model, run, ram),
            _ => self.overwrite(model, run, ram),
        }
        timeline.follow(ram);
    }

    fn overwrite(&self, model: &Model, run: &Run, ram: &mut Ram) {
        let mut header = Header::new(run.task());
        (header.output_len, header.finished) = (self.output.len() as u32, self.finished.into());
        header.state = self.state;
        ram.set(Segment::Header, &header.to_leaf());
        let output: &[u8] = cast_slice(&self.output);
        let room = ram.reset(Segment::Output, output.len() + size_of::<Token>());
        room[..output.len()].copy_from_slice(output);
        let layout = model.cache_layout();
        let row = ram.get_mut(Segment::Cache);
        row[..layout.row_bytes].copy_from_slice(cast_slice(&self.row));
        let sample = bytemuck::bytes_of(&self.sample);
        row[layout.half_stride..][..sample.len()].copy_from_slice(sample);
        self.scratch.write(model.scratch_layout(), ram.get_mut(Segment::Scratch));
    }

    /// The inverse of [`Self::write`].
    pub fn read(&mut self, model: &Model, ram: &Ram) {
        let header = Header::from_leaf(leaf_at(ram.get(Segment::Header), 0));
        self.output = pod_collect_to_vec(ram.get(Segment::Output));
        self.output.truncate(header.output_len as usize);
        self.finished = header.finished != 0;
        self.state = header.state;
        let (layout, row) = (model.cache_layout(), ram.get(Segment::Cache));
        self.row = pod_collect_to_vec(&row[..layout.row_bytes]);
        self.sample = pod_read_unaligned(&row[layout.half_stride..][..size_of::<Sample>()]);
        self.scratch = Scratch::from_bytes(model.scratch_layout(), ram.get(Segment::Scratch));
    }

    /// Where `layer` lies in the row.
    pub(crate) fn part(model: &Model, layer: usize) -> Range<usize> {
        let length = model.cache_layout().layer_bytes / size_of::<i16>();
        layer * length..(layer + 1) * length
    }
}

impl Run {
    /// Goes on from the `end` of a position, whatever the run itself made of that one and later ones.
    pub fn resume(&mut self, end: Boundary) {
        self.accept(end.position, end.row, end.sample, &end.output, end.finished);
    }
}

impl Engine {
    /// Takes `at` to the next boundary. Only the earlier rows of `run` count, and nothing of it changes.
    pub fn apply(&self, run: &mut Run, at: &mut Boundary) {
        let (model, index) = (self.model(), at.next);
        let sampler = run.sampler(at.position);
        at.next.0 += 1;
        if at.finished || model.shape().node(index).kind.serves_sampling() && sampler.is_none() {
            return;
        }
        match model.weights().op(index) {
            Op::Steer => {
                if let Some(steering) = Steering::new(run.steering(), model.shape().revision) {
                    let (spellings, output) = (model.weights().spellings(), &at.output[..]);
                    at.state =
                        steering.advance(spellings, at.state, output.last().copied().as_slice());
                    let (prompt, stop) = (run.prompt(), &run.task().stop[..]);
                    let context = Context { spellings, prompt, output, stop, state: at.state };
                    steering.steer(&context, &mut at.scratch.logits[..model.shape().vocabulary]);
                }
            }
            Op::Truncate => {
                if let Some(steering) = Steering::new(run.steering(), model.shape().revision) {
                    steering.truncate(&mut at.scratch.logits[..model.shape().vocabulary]);
                }
            }
            Op::Sample => {
                let logits = &at.scratch.logits[..model.shape().vocabulary];
                at.sample = sampler.expect("it samples").sample(self.processor.isa, logits);
                at.output.push(at.sample.token);
            }
            Op::Finish => {
                at.finished = sampling::is_complete(run.task(), &at.output);
                at.state = if at.finished { START } else { at.state };
                at.scratch = Scratch::zero(model.scratch_layout());
            }
            op => self.with_crew(|engine| engine.compute(op, run, at)),
        }
    }

    fn compute(&self, op: &Op, run: &mut Run, at: &mut Boundary) {
        let position = at.position;
        let slot = Slot { run: 0, position, token: run.token(position) };
        let earlier = if op.cache_layer().is_some() { position } else { 0 };
        // A device that fails may leave scratch half written.
        let before = self.working_device().map(|_| at.scratch.clone());
        self.with_rows(run, earlier, |backend, placed| {
            let (rows, cache) = (placed.rows, placed.cache_mut()?);
            before.iter().for_each(|before| at.scratch.clone_from(before));
            let Some(layer) = op.cache_layer() else {
                return backend.apply(op, slot, cache, &mut at.scratch);
            };
            // The position's place in the cache is only borrowed.
            let (row, layers) = (position..position + 1, layer..layer + 1);
            let own =
                (position < rows).then(|| cache.read(row.clone(), layers.clone())).transpose()?;
            let part = &mut at.row[Boundary::part(self.model(), layer)];
            cache.reserve(position + 1)?;
            cache.write(position, layer, part)?;
            backend.apply(op, slot, cache, &mut at.scratch)?;
            let written = cache.read(row, layers)?;
            if let Some(own) = own.filter(|own| *own != written) {
                cache.write(position, layer, &own)?;
            }
            part.copy_from_slice(&written);
            Ok(())
        });
    }
}
