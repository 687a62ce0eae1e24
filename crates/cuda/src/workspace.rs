//! What lies between two nodes, for every slot of a batch.

use bytemuck::{Pod, cast_slice};
use tollgate_model::backend::DeviceError;
use tollgate_model::{Route, Sample, Shape};

use crate::driver::{Address, Buffer, Stream};
use crate::grouping::Grouping;
use crate::kernel::GROUP_SIZES;
use crate::layout::{Input, TILE};

/// The room for a batch's description, unless one needs more.
const DESCRIPTION_BYTES: usize = 1 << 20;

/// So many slots, of which so many sample.
#[derive(Clone, Copy)]
pub struct Room {
    pub slots: usize,
    pub samplers: usize,
}

/// The buffers are made for a full batch at the start, when a lack of memory is only an error.
/// They grow if a batch is larger still.
pub struct Workspace {
    pub stream: Stream,
    shape: Shape,
    pub residual: Buffer,
    input: Buffer,
    input_shifts: Buffer,
    pub queries: Buffer,
    pub means: Buffer,
    /// What the last projection left. Calls that project nothing use it as they like.
    pub sums: Buffer,
    pub logits: Buffer,
    pub samples: Buffer,
    pub experts: ExpertBuffers,
    description: Buffer,
}

/// What only a mixture needs; see `Routing` in the kernels.
pub struct ExpertBuffers {
    pub routes: Buffer,
    pub places: Buffer,
    pub matrices: Buffer,
    /// The input of each place.
    pub inputs: Buffer,
    /// The sums of each place.
    pub sums: Buffer,
}

impl Workspace {
    pub fn new(stream: Stream, shape: &Shape, room: Room) -> Result<Self, DeviceError> {
        let gpu = stream.gpu.clone();
        let empty = || gpu.allocate(0);
        let mut workspace = Self {
            stream,
            shape: *shape,
            residual: empty()?,
            input: empty()?,
            input_shifts: empty()?,
            queries: empty()?,
            means: empty()?,
            sums: empty()?,
            logits: empty()?,
            samples: empty()?,
            experts: ExpertBuffers {
                routes: empty()?,
                places: empty()?,
                matrices: empty()?,
                inputs: empty()?,
                sums: empty()?,
            },
            description: gpu.allocate(DESCRIPTION_BYTES)?,
        };
        workspace.make_room(room)?;
        Ok(workspace)
    }

    /// The memory that [`Self::new`] takes.
    pub fn bytes(shape: &Shape, room: Room) -> usize {
        sizes(shape, room).iter().chain(&expert_sizes(shape, room)).sum::<usize>()
            + DESCRIPTION_BYTES
    }

    pub fn make_room(&mut self, room: Room) -> Result<(), DeviceError> {
        let Self { residual, input, input_shifts, queries, means, sums, logits, samples, .. } =
            self;
        let buffers = [residual, input, input_shifts, queries, means, sums, logits, samples];
        let ExpertBuffers { routes, places, matrices, inputs, sums } = &mut self.experts;
        let of_experts = [routes, places, matrices, inputs, sums]
            .into_iter()
            .zip(expert_sizes(&self.shape, room));
        let mut sized = buffers.into_iter().zip(sizes(&self.shape, room)).chain(of_experts);
        sized.try_for_each(|(buffer, bytes)| grow(&self.stream, buffer, bytes))
    }

    /// The input of a batch of so many slots.
    pub fn input(&self, slots: usize) -> Input {
        let strip_bytes = strip_bytes(slots) as u64;
        Input { strips: self.input.address, shifts: self.input_shifts.address, strip_bytes }
    }

    /// Sends `description` to the device in one copy, and says where it is.
    pub fn describe(&mut self, description: &Description) -> Result<Address, DeviceError> {
        grow(&self.stream, &mut self.description, description.0.len())?;
        self.stream.upload(self.description.address, &description.0)?;
        Ok(self.description.address)
    }
}

/// The lists that tell the kernels what a batch is, one after another.
#[derive(Default)]
pub struct Description(Vec<u8>);

impl Description {
    /// Adds `list`, and says how far in it lies.
    pub fn push<T: Pod>(&mut self, list: &[T]) -> u64 {
        let start = self.0.len().next_multiple_of(size_of::<u64>());
        self.0.resize(start, 0);
        self.0.extend_from_slice(cast_slice(list));
        start as u64
    }
}

fn grow(stream: &Stream, buffer: &mut Buffer, bytes: usize) -> Result<(), DeviceError> {
    if buffer.bytes < bytes {
        *buffer = stream.gpu.allocate(bytes)?;
    }
    Ok(())
}

pub fn strip_bytes(slots: usize) -> usize {
    2 * slots.next_multiple_of(GROUP_SIZES[0]) * TILE
}

/// The bytes of each buffer, in the order of the fields.
fn sizes(shape: &Shape, Room { slots, samplers }: Room) -> [usize; 8] {
    const WORD: usize = size_of::<i32>();
    // A projection fetches a whole group of slots, even at the end of the last strip.
    let overhang = strip_bytes(GROUP_SIZES[GROUP_SIZES.len() - 1]);
    let product = shape.product_width();
    let logits = samplers * shape.padded_vocabulary() * WORD;
    [
        slots * shape.padded_width() * WORD,
        shape.input_width().div_ceil(TILE) * strip_bytes(slots) + overhang,
        slots * WORD,
        slots * shape.query_width() * size_of::<i16>(),
        slots * shape.query_width() * WORD,
        logits.max(slots * product * WORD),
        logits,
        samplers * size_of::<Sample>(),
    ]
}

/// The same for [`ExpertBuffers`].
fn expert_sizes(shape: &Shape, room: Room) -> [usize; 5] {
    if shape.experts.is_none() {
        return [0; 5];
    }
    let grouping = Grouping::new(shape, room.slots);
    let longest = shape.padded_width().max(shape.padded_hidden());
    [
        grouping.routes * size_of::<Route>(),
        grouping.routes * size_of::<u32>(),
        // The slots that sample may take more groups than the whole batch, since theirs are smaller.
        grouping.places() / GROUP_SIZES[0] * size_of::<u32>(),
        longest.div_ceil(TILE) * strip_bytes(grouping.places()),
        grouping.places() * longest * size_of::<i32>(),
    ]
}
