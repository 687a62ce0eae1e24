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
    /// The leaves of each that may have changed since a [`Timeline`] last followed it.
    pub(crate) marks: [Marks; Segment::ALL.len()],
}

impl Ram {
    /// What it holds of `segment`, in whole leaves.
    pub fn get(&self, segment: Segment) -> &[u8] {
        self.segments[segment.index()].as_flattened()
    }

    /// What it holds of `segment`, in whole leaves.
    pub fn get_mut(&mut self, segment: Segment) -> &mut [u8] {
        self.marks[segment.index()] = Marks::ALL;
        self.segments[segment.index()].as_flattened_mut()
    }

    /// Makes `segment` hold `bytes`.
    ///
    /// # Panics
    /// If the segment is the model's.
    pub fn set(&mut self, segment: Segment, bytes: &[u8]) {
        self.reset(segment, bytes.len()).copy_from_slice(bytes);
    }

    /// Makes `segment` hold so many zero `bytes`, and gives them to be filled in.
    ///
    /// # Panics
    /// If the segment is the model's.
    pub fn reset(&mut self, segment: Segment, bytes: usize) -> &mut [u8] {
        assert!(OWN.contains(&segment), "{segment:?} belongs to the model");
        let (leaves, len) = (&mut self.segments[segment.index()], bytes.div_ceil(LEAF_BYTES));
        leaves.clear();
        leaves.reserve_exact(len);
        leaves.resize(len, [0; LEAF_BYTES]);
        &mut self.get_mut(segment)[..bytes]
    }

    /// Has the next timeline that [follows](Timeline::follow) it compare all of it.
    pub(crate) fn mark_all(&mut self) {
        self.marks = [Marks::ALL; _];
    }

    /// The leaves to write into `other` to make it like this one, as far as it reaches.
    pub fn differences(&self, other: &Self) -> Vec<(Segment, usize, Leaf)> {
        let within = |segment: Segment| {
            let theirs = other.segments[segment.index()].iter().enumerate();
            theirs.filter_map(move |(index, theirs)| {
                let ours = merkle::leaf_at(self.get(segment), index);
                (ours != *theirs).then_some((segment, index, ours))
            })
        };
        OWN.into_iter().flat_map(within).collect()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.segments.iter().map(|leaves| leaves.capacity() * LEAF_BYTES).sum()
    }
}

/// A set of leaves, or more: those that are 64 apart share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Marks(u64);

impl Marks {
    const ALL: Self = Self(u64::MAX);

    #[inline]
    pub fn insert(&mut self, leaf: usize) {
        self.0 |= 1 << (leaf % 64);
    }

    /// In ascending order.
    fn below(self, len: usize) -> impl Iterator<Item = usize> {
        let rest = |bits: &u64| Some(bits & (bits - 1)).filter(|&rest| rest != 0);
        let bits = move || std::iter::successors(Some(self.0).filter(|&bits| bits != 0), rest);
        let word = move |first| bits().map(move |bits| first + bits.trailing_zeros() as usize);
        // Most segments have none.
        let end = if self.0 == 0 { 0 } else { len };
        (0..end).step_by(64).flat_map(word).take_while(move |&leaf| leaf < len)
    }
}

/// A run's memory at a series of moments within one position, whose roots are hashed together. Each moment
/// costs only what has changed since the last, so it pays to keep a timeline for the rest of a move.
#[derive(Debug)]
pub struct Timeline {
    model: Root,
    histories: [History; OWN.len()],
}

impl Timeline {
    /// A timeline of no moments. The cache starts with the first `rows` nodes of `cache`'s floor.
    pub fn new(image: &Image, cache: &Tree, rows: usize) -> Self {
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

    /// [`Self::record`] for a RAM whose every change since the last moment has left a mark, and that nothing
    /// else follows.
    pub fn follow(&mut self, ram: &mut Ram) {
        for (history, of) in self.histories.iter_mut().zip(OWN) {
            let marks = std::mem::take(&mut ram.marks[of.index()]);
            let tail = &ram.segments[of.index()];
            match marks {
                Marks::ALL => history.record(tail.as_flattened()),
                _ => history.record_among(tail, marks.below(tail.len())),
            }
        }
    }

    /// The root of the memory at each moment since roots were last taken.
    pub fn take_roots(&mut self) -> Vec<Root> {
        MemoryRoots::root_of_each(&self.take_memories())
    }

    /// The RAM as it was at one `moment` of those whose roots have just been taken.
    pub fn ram_at(&self, moment: usize) -> Ram {
        let mut ram = Ram::default();
        for (history, of) in self.histories.iter().zip(OWN) {
            ram.segments[of.index()] = history.tail_in(moment);
        }
        ram
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.histories.iter().map(History::bytes).sum()
    }

    pub(crate) fn take_memories(&mut self) -> Vec<MemoryRoots> {
        let [prompt, header, output, cache, scratch] =
            History::take_roots(self.histories.each_mut());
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

    pub(crate) fn history(&self, segment: Segment) -> &History {
        &self.histories[segment.index() - OWN[0].index()]
    }
}
