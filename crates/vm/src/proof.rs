//! Checking a step proof.
//!
//! A proof is the machine, the root of every segment, and then one *opening* for each leaf that the
//! step touches, in the order in which it does: the leaf, and its siblings from the lowest up.
//! It holds no address, length or depth. The step itself says which leaf comes next and the image
//! how long its path is, so there is exactly one proof of each step.

use bytemuck::Pod;
use tollgate_merkle::{self as merkle, LEAF_BYTES, Leaf, Root};

use crate::machine::MACHINE_BYTES;
use crate::memory::{Leaves, Place, Sizes};
use crate::{Depths, Image, Machine, MemoryRoots, Segment};

/// The most leaves of data that one step touches, besides a leaf of sums in scratch.
const MAX_OPERANDS: usize = 2;

/// The root of each segment, in the order of [`Segment::ALL`].
type SegmentRoots = [Root; Segment::ALL.len()];

/// What comes before the openings.
pub(crate) const HEAD_BYTES: usize = MACHINE_BYTES + size_of::<SegmentRoots>();

/// Why a step proof shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadProof {
    /// It is cut short, or runs on after the last leaf that the step touches.
    #[error("the proof has the wrong length; open exactly the leaves that the step touches")]
    Length,
    /// It starts from another machine than the agreed one.
    #[error("the proof starts from another root; prove the step that is in dispute")]
    Start,
    /// One of its leaves is not in the agreed memory.
    #[error("a leaf of the proof is not in the agreed memory; prove the step again")]
    Path,
}

/// What one step did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stepped {
    /// The machine that it began with.
    pub before: Machine,
    /// The machine that it left.
    pub after: Machine,
    /// The segment that it wrote to, if any.
    pub written: Option<Segment>,
    /// The root of the memory that it left.
    pub memory: Root,
    /// The root of that machine over that memory.
    pub root: Root,
}

impl Image {
    /// The size of the largest proof of any step of any program in this address space.
    pub fn max_proof_bytes(&self) -> usize {
        let opening = |of| LEAF_BYTES + size_of::<Root>() * usize::from(self.depths.of(of));
        let largest = Segment::ALL.into_iter().map(opening).fold(0, usize::max);
        HEAD_BYTES + opening(Segment::Program) + MAX_OPERANDS * largest + opening(Segment::Scratch)
    }

    /// The root of the machine one step after `before`. A halted or trapped machine stays where
    /// it is, so every machine has exactly one successor and there is always a proof of it.
    pub fn check_step(&self, before: Root, proof: &[u8]) -> Result<Root, BadProof> {
        self.run_step(before, proof).map(|stepped| stepped.root)
    }

    /// The same, with what people want to see of the step.
    pub fn run_step(&self, before: Root, proof: &[u8]) -> Result<Stepped, BadProof> {
        self.run_step_from(|machine, memory| machine.root(memory) == before, proof)
    }

    /// The same, from any machine and root of memory that `is_start` accepts.
    pub fn run_step_from(
        &self,
        is_start: impl FnOnce(&Machine, Root) -> bool,
        mut proof: &[u8],
    ) -> Result<Stepped, BadProof> {
        let mut machine = Machine::from_bytes(take(&mut proof)?);
        let roots: SegmentRoots = take(&mut proof)?;
        let [program, weights, ..] = roots;
        if Self::new(self.depths, program, weights) != *self
            || !is_start(&machine, self.memory_root(roots))
        {
            return Err(BadProof::Start);
        }

        let (before, mut openings) = (machine, Openings::new(self.depths, roots, proof));
        // A trap changes nothing, and that is its outcome.
        let _ = machine.step(&mut openings);
        let written = openings.written.map(|place| place.segment);
        let memory = self.memory_root(openings.finish()?);
        Ok(Stepped { before, after: machine, written, memory, root: machine.root(memory) })
    }

    fn memory_root(&self, roots: SegmentRoots) -> Root {
        let [_, _, prompt, header, output, cache, scratch] = roots;
        MemoryRoots { model: self.root, prompt, header, output, cache, scratch }.root()
    }
}

pub(crate) fn take<T: Pod>(proof: &mut &[u8]) -> Result<T, BadProof> {
    let bytes = proof.split_off(..size_of::<T>()).ok_or(BadProof::Length)?;
    Ok(bytemuck::pod_read_unaligned(bytes))
}

/// The rest of a proof, as memory. After a bad opening the step runs on to its end over whatever
/// it was given, which is harmless as no data can make a step fail; its result is then discarded.
struct Openings<'a> {
    depths: Depths,
    sizes: Sizes,
    roots: SegmentRoots,
    rest: &'a [u8],
    flaw: Option<BadProof>,
    /// The leaf last opened, and its path.
    leaf: Leaf,
    siblings: &'a [Root],
    written: Option<Place>,
}

impl<'a> Openings<'a> {
    fn new(depths: Depths, roots: SegmentRoots, rest: &'a [u8]) -> Self {
        let (sizes, leaf) = (Sizes::new(depths), [0; LEAF_BYTES]);
        Self { depths, sizes, roots, rest, flaw: None, leaf, siblings: &[], written: None }
    }

    fn open(&mut self, place: Place) -> Result<(), BadProof> {
        assert!(self.written.is_none(), "a step touches no leaf after the one that it writes");
        let path_bytes = size_of::<Root>() * usize::from(self.depths.of(place.segment));
        self.leaf = take(&mut self.rest)?;
        let path = self.rest.split_off(..path_bytes).ok_or(BadProof::Length)?;
        self.siblings = bytemuck::cast_slice(path);
        let root = merkle::climb(&self.leaf, place.leaf, self.siblings);
        if root == self.roots[place.segment.index()] { Ok(()) } else { Err(BadProof::Path) }
    }

    /// The roots after the step.
    fn finish(mut self) -> Result<SegmentRoots, BadProof> {
        if let Some(flaw) = self.flaw {
            return Err(flaw);
        }
        if !self.rest.is_empty() {
            return Err(BadProof::Length);
        }
        if let Some(Place { segment, leaf }) = self.written {
            self.roots[segment.index()] = merkle::climb(&self.leaf, leaf, self.siblings);
        }
        Ok(self.roots)
    }
}

impl Leaves for Openings<'_> {
    fn sizes(&self) -> &Sizes {
        &self.sizes
    }

    fn read(&mut self, place: Place) -> &Leaf {
        self.flaw = self.flaw.or_else(|| self.open(place).err());
        &self.leaf
    }

    fn write(&mut self, place: Place) -> &mut Leaf {
        self.read(place);
        self.written = Some(place);
        &mut self.leaf
    }
}
