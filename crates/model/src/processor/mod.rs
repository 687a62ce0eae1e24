//! The backend that every machine has.
//!
//! Every scale belongs to one token and every sum wraps. So it may batch, thread and vectorise as it
//! likes, and still leave the bytes that the reference leaves.
//!
//! It has two interpreters of the graph: [`Batch`], and [`lone`] for one position on many threads. Both
//! are made of [`elementwise`], [`attention`] and the
//! [kernels](tollgate_kernels)' one product.

mod attention;
mod batch;
mod cache;
mod elementwise;
mod grid;
mod inputs;
mod lone;
mod product;
mod saturation;
mod shares;
mod threads;

use std::any::Any;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Zeroable, cast_slice};
use tollgate_kernels::{Isa, Kernels, product_cycles, vectorised};
use tollgate_merkle::{Root, Tree};
use tollgate_vm::Token;

use self::batch::Batch;
use self::cache::Cache;
use self::grid::cut;
use self::lone::Plan;
pub use self::saturation::{Format, Saturation, Tally};
pub(crate) use self::saturation::{Observer, Place};
use self::threads::{Pass, Threads};
use crate::backend::{self, Backend, DeviceError, Sampler, Slot};
use crate::model::Model;
use crate::spec::layout::PANEL_ROWS;
use crate::spec::memory::Scratch;
use crate::spec::ops::Op;
use crate::spec::sampling::{self, Sample};
use crate::spec::tables::Tables;

/// Rows are gathered a panel at a time, or fewer if those would not stay in cache until hashed.
const GATHERED_BYTES: usize = 512 << 10;

const _: () =
    assert!(PANEL_ROWS == tollgate_kernels::PANEL_ROWS, "the kernels read the spec's panels");

const FOREIGN: &str = "a backend is given only its own caches";

/// A model, a set of kernels and some threads. Clones share the threads. It never fails.
#[derive(Clone)]
pub struct Processor {
    pub(crate) model: Arc<Model>,
    pub(crate) isa: Isa,
    threads: Threads,
}

impl Processor {
    /// With one thread, the work is done on the caller's. Kernels that
    /// [are not available](Kernels::is_available) give way to the scalar ones.
    pub fn new(model: Arc<Model>, kernels: Kernels, threads: usize) -> Self {
        let isa = Isa::detect(kernels).unwrap_or(Isa::Scalar);
        Self { model, isa, threads: Threads::new(threads) }
    }

    /// How many bands of positions keep its threads busy.
    pub(crate) fn bands(&self) -> usize {
        self.threads.count().div_ceil(2).min(4)
    }

    /// The same kernels, on so many other threads.
    pub(crate) fn with_threads(&self, threads: usize) -> Self {
        Self { threads: Threads::new(threads), ..self.clone() }
    }

    /// Begins to take so many `slots` through the graph.
    fn begin_pass(&self, slots: usize) -> Pass<'_> {
        self.threads.begin_pass(product_cycles(self.model.weights().active_bytes(), slots))
    }

    /// Gives each slot a row of its run's cache. A cache that grows is copied to fresh memory, whose
    /// first touch is slow, so one thread doing it all would hold up the rest.
    fn make_room(&self, caches: &mut [&mut Cache], slots: &[Slot]) {
        let mut ends = vec![0; caches.len()];
        slots.iter().for_each(|slot| ends[slot.run] = ends[slot.run].max(slot.position + 1));
        let growth = caches.iter().zip(&ends).filter(|&(cache, &end)| end > cache.positions());
        let shape = self.model.shape();
        let cycles =
            growth.map(|(_, end)| end).sum::<usize>() * shape.layers * shape.kv_width() * 4;
        let pieces = caches.iter_mut().zip(ends).flat_map(|(cache, end)| cache.growing(end));
        self.threads.begin_pass(cycles).for_each(cycles, pieces, |piece| piece());
    }

    /// Shows `observe` each position of `tokens` in turn, with its logits for the next token.
    pub(crate) fn survey(
        &self,
        tokens: &[Token],
        observer: &mut impl Observer,
        mut observe: impl FnMut(usize, &[i32]),
    ) {
        let caches = &mut [&mut Cache::new(self.model.shape())];
        caches[0].grow(tokens.len());
        let slot = |(position, &token)| Slot { run: 0, position, token };
        let slots: Vec<_> = tokens.iter().enumerate().map(slot).collect();
        for slots in slots.chunks(self.batch_positions()) {
            let mut batch = Batch::new(self, caches, slots, slots.len());
            batch.survey(observer);
            for (index, slot) in slots.iter().enumerate() {
                observe(slot.position, batch.logits(index));
            }
        }
    }
}

impl Backend for Processor {
    fn name(&self) -> String {
        "the processor".to_owned()
    }

    fn batch_positions(&self) -> usize {
        self.isa.blocking().vectors * self.bands()
    }

    fn cache_bytes(&self) -> Option<usize> {
        None
    }

    fn new_cache(&self) -> Box<dyn backend::Cache> {
        Box::new(Cache::new(self.model.shape()))
    }

    fn forward(&self, batch: backend::Batch<'_, '_>) -> Result<Vec<Sample>, DeviceError> {
        let backend::Batch { caches, slots, samplers } = batch;
        let mut caches: Vec<_> = caches.iter_mut().map(|cache| own(*cache)).collect();
        self.make_room(&mut caches, slots);
        if let (&[slot], &[sampler]) = (slots, samplers) {
            let pass = self.begin_pass(1);
            if pass.threads() > 1
                && let Some(plan) = Plan::new(self.model.weights())
            {
                return Ok(vec![lone::decode(self, &plan, &pass, caches[slot.run], slot, sampler)]);
            }
        }
        let mut batch = Batch::new(self, &mut caches, slots, samplers.len());
        batch.forward();
        Ok(batch.sample(samplers))
    }

    fn apply(
        &self,
        op: &Op,
        slot: Slot,
        cache: &mut dyn backend::Cache,
        scratch: &mut Scratch,
    ) -> Result<(), DeviceError> {
        let cache = own(cache);
        if op.cache_layer().is_some() {
            cache.grow(slot.position + 1);
        }
        Batch::new(self, &mut [cache], &[slot], 1).apply(op, scratch);
        Ok(())
    }

    fn row_roots(
        &self,
        cache: &dyn backend::Cache,
        rows: Range<usize>,
    ) -> Result<Vec<Root>, DeviceError> {
        let cache: &Cache = (cache as &dyn Any).downcast_ref().expect(FOREIGN);
        let (layout, layers) = (self.model.cache_layout(), self.model.shape().layers);
        // Gathering and hashing take about a cycle a byte.
        let cycles = rows.len() * layout.half_stride;
        let pass = self.threads.begin_pass(cycles);
        let share = rows.len().div_ceil(pass.threads_for(cycles));
        let together = share.min(GATHERED_BYTES / layout.half_stride).clamp(1, PANEL_ROWS);
        let mut roots = vec![Root::zeroed(); rows.len()];
        let pieces = cut(rows, together).zip(roots.chunks_mut(together));
        pass.for_each(cycles, pieces, |(rows, roots)| {
            let stride = layout.half_stride / size_of::<i16>();
            let rows = vectorised!(self.isa, cache.rows(rows, 0..layers, stride));
            roots.copy_from_slice(&Tree::floor_of(cast_slice(&rows), layout.half_depth()));
        });
        Ok(roots)
    }
}

fn own(cache: &mut dyn backend::Cache) -> &mut Cache {
    (cache as &mut dyn Any).downcast_mut().expect(FOREIGN)
}

impl Sampler<'_> {
    pub(crate) fn sample(&self, isa: Isa, logits: &[i32]) -> Sample {
        let (tables, mut logits) = (Tables::get(), Cow::Borrowed(logits));
        if self.needs_host() {
            self.prepare(logits.to_mut());
        }
        vectorised!(isa, sampling::sample(tables, &logits, &self.sampling, self.index))
    }
}
