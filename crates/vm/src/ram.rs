//! The part of a run's memory that a prover holds for itself, and its roots over time.

use tollgate_merkle::{self as merkle, History, LEAF_BYTES, Leaf, Root, Tree};

use crate::{Image, MemoryRoots, Segment};

/// The segments that belong to a run rather than to its model.
const OWN: [Segment; 5] =
    [Segment::Prompt, Segment::Header, Segment::Output, Segment::Cache, Segment::Scratch];

/// The start of each of a run's own segments; zeros follow. Of the cache it holds only what comes
/// after the earlier positions, so that a copy stays cheap however long the run.
#[derive(Clone, Debug, Default)]
pub struct Ram {
    pub(crate) segments: [Vec<Leaf>; Segment::ALL.len()],
}

impl Ram {
    /// What it holds of `segment`, in whole leaves.
    pub fn get(&self, segment: Segment) -> &[u8] {
        self.segments[segment.index()].as_flattened()
    }

    /// What it holds of `segment`, in whole leaves.
    pub fn get_mut(&mut self, segment: Segment) -> &mut [u8] {
        self.segments[segment.index()].as_flattened_mut()
    }

    /// Makes `segment` hold `bytes`.
    ///
    /// # Panics
    /// If the segment is the model's.
    pub fn set(&mut self, segment: Segment, bytes: &[u8]) {
        assert!(OWN.contains(&segment), "{segment:?} belongs to the model");
        let (leaves, (whole, rest)) = (&mut self.segments[segment.index()], bytes.as_chunks());
        whole.clone_into(leaves);
        leaves.extend((!rest.is_empty()).then(|| merkle::leaf_at(rest, 0)));
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.segments.iter().map(|leaves| leaves.capacity() * LEAF_BYTES).sum()
    }
}

/// A run's memory at a series of moments within one position, whose roots are hashed together.
#[derive(Debug)]
pub struct Timeline<'a> {
    model: Root,
    histories: [History<'a>; OWN.len()],
}

impl<'a> Timeline<'a> {
    /// A timeline of no moments. The cache starts with the first `rows` nodes of `cache`'s floor.
    pub fn new(image: &Image, cache: &'a Tree, rows: usize) -> Self {
        let histories = OWN.map(|segment| match segment {
            Segment::Cache => History::after(cache, rows),
            _ => History::new(image.depths.of(segment)),
        });
        Self { model: image.root, histories }
    }

    /// Adds a moment.
    pub fn record(&mut self, ram: &Ram) {
        self.histories.iter_mut().zip(OWN).for_each(|(history, of)| history.record(ram.get(of)));
    }

    /// The root of the memory at each moment.
    pub fn roots(&self) -> Vec<Root> {
        MemoryRoots::root_of_each(&self.memories())
    }

    pub(crate) fn memories(&self) -> Vec<MemoryRoots> {
        let [prompt, header, output, cache, scratch] =
            History::roots_of_each(self.histories.each_ref());
        let memory = |at: usize| MemoryRoots {
            model: self.model,
            prompt: prompt[at],
            header: header[at],
            output: output[at],
            cache: cache[at],
            scratch: scratch[at],
        };
        (0..header.len()).map(memory).collect()
    }

    pub(crate) fn history(&self, segment: Segment) -> &History<'a> {
        &self.histories[segment.index() - OWN[0].index()]
    }
}
