//! What the judge knows of a model's address space, and the roots that it derives from that.

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use tollgate_merkle::{self as merkle, Domain, Root};

use crate::{Header, Segment, TOKEN_DEPTH, Task};

/// The size of the largest step proof: 4 KiB, less room for the move that carries it.
pub const MAX_PROOF_BYTES: usize = 4096 - 128;

const MODEL: Domain = Domain::new("tollgate model");
const MEMORY: Domain = Domain::new("tollgate memory");

/// The depths of the segments whose size depends on the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Depths {
    /// Of [`Segment::Program`].
    pub program: u8,
    /// Of [`Segment::Weights`].
    pub weights: u8,
    /// Of [`Segment::Cache`].
    pub cache: u8,
    /// Of [`Segment::Scratch`].
    pub scratch: u8,
}

impl Depths {
    /// The depth of `segment`.
    pub fn of(self, segment: Segment) -> u8 {
        let Self { program, weights, cache, scratch } = self;
        let (prompt, header, output) = (TOKEN_DEPTH, 0, TOKEN_DEPTH);
        [program, weights, prompt, header, output, cache, scratch][segment.index()]
    }
}

/// All that the judge knows of a model's address space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Image {
    /// The model root. It binds the depths, the weights and the program, and so the model's shape.
    pub root: Root,
    /// The sizes of the segments.
    pub depths: Depths,
}

impl Image {
    /// The image of the model with these segments.
    pub fn new(depths: Depths, program_root: Root, weights_root: Root) -> Self {
        let sizes = [depths.program, depths.weights, depths.cache, depths.scratch];
        let parts: [&[u8]; 3] = [&sizes, program_root.as_bytes(), weights_root.as_bytes()];
        Self { root: MODEL.hash(&parts.concat()), depths }
    }

    /// Whether every step of any program has a proof of at most [`MAX_PROOF_BYTES`]. The other
    /// methods may panic on an image that is not valid.
    pub fn is_valid(&self) -> bool {
        Segment::ALL.into_iter().all(|segment| self.depths.of(segment) <= merkle::MAX_DEPTH)
            && self.max_proof_bytes() <= MAX_PROOF_BYTES
    }

    /// The memory before the first node of a run of `task`.
    pub fn start_root(&self, task: &Task) -> Root {
        self.start_memory(task).root()
    }

    /// The memory after a finished run of `task`. Only the cache's root is the server's to choose,
    /// so no other tokens than these can ride on the result.
    pub fn final_root(
        &self,
        task: &Task,
        output_len: u32,
        output_root: Root,
        cache_root: Root,
    ) -> Root {
        let header = Header::finished(task, output_len).root();
        let (output, cache) = (output_root, cache_root);
        MemoryRoots { header, output, cache, ..self.start_memory(task) }.root()
    }

    /// The segments before the first node of a run of `task`.
    pub fn start_memory(&self, task: &Task) -> MemoryRoots {
        MemoryRoots {
            model: self.root,
            prompt: task.prompt_root,
            header: Header::new(task).root(),
            output: merkle::empty(TOKEN_DEPTH),
            cache: merkle::empty(self.depths.cache),
            scratch: merkle::empty(self.depths.scratch),
        }
    }
}

/// The roots that make up the root of a run's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct MemoryRoots {
    /// The [`Image::root`], which stands for the program and the weights.
    pub model: Root,
    /// Of [`Segment::Prompt`].
    pub prompt: Root,
    /// Of [`Segment::Header`].
    pub header: Root,
    /// Of [`Segment::Output`].
    pub output: Root,
    /// Of [`Segment::Cache`].
    pub cache: Root,
    /// Of [`Segment::Scratch`].
    pub scratch: Root,
}

impl MemoryRoots {
    /// The root of the whole memory.
    pub fn root(&self) -> Root {
        MEMORY.hash(bytemuck::bytes_of(self))
    }

    /// [`MemoryRoots::root`] of each, side by side.
    pub fn root_of_each(memories: &[Self]) -> Vec<Root> {
        MEMORY.hash_each::<{ size_of::<Self>() }>(bytemuck::cast_slice(memories))
    }
}
