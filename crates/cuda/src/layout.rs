//! The structs that the kernels take. `kernels/layout.cuh` and its neighbours explain each.
//!
//! The module for rows lacks the last fields of `Activations`, `Attention` and `Projection`. The driver reads only as much
//! of an argument, and only as many arguments, as a kernel takes.

use bytemuck::{Pod, Zeroable};

/// A place in the device's memory. Zero is none.
pub type Address = u64;

/// The rows and columns of a matrix's tile, and the columns of a strip of input.
pub const TILE: usize = 128;

/// The positions in one page of a cache.
pub const PAGE: usize = 64;

/// A byte's place among rows of `width` bytes, stored as the tensor cores read them.
pub const fn core_offset(row: usize, column: usize, width: usize) -> usize {
    row / 8 * 8 * width + column / 16 * 128 + row % 8 * 16 + column % 16
}

macro_rules! plain_data {
    ($($name:ident { $($field:ident: $kind:ty),+ $(,)? })+) => {$(
        #[derive(Clone, Copy, Pod, Zeroable)]
        #[repr(C)]
        pub struct $name {
            $(pub $field: $kind),+
        }
    )+};
}

plain_data! {
    Input { strips: Address, shifts: Address, strip_bytes: u64 }
    Activations {
        sums: Address,
        scales: Address,
        input_shifts: Address,
        width: u32,
        parts: u32,
        part_length: u64,
        biases: Address,
    }
    Slot { first_page: u32, position: u32, token: u32 }
    Stretch { first_slot: u32, slots: u32 }
    Sampler { rate: u64, draw: u64, top_p_q16: u32, is_greedy: u32 }
    Cache { pages: Address, slots: Address, head_size: u32, kv_heads: u32 }
    Rows { cache: Cache, first: u32, count: u32 }
    Attention {
        cache: Cache,
        tables: Address,
        queries: Address,
        means: Address,
        layer: u32,
        heads: u32,
        window: u32,
        score_bits: u32,
        first_fraction: u32,
        fraction_step: u32,
        sinks: Address,
    }
    Adjustment {
        biases: Address,
        gains: Address,
        query_heads: u32,
        kv_heads: u32,
        head_size: u32,
        unpadded_head_size: u32,
        epsilon_q32: u32,
        unused: u32,
    }
    Routing { routes: Address, places: Address, matrices: Address, experts: u32, active: u32 }
    Matrix { tiles: Address, corrections: Address, rows: u32, columns: u32 }
    Projection {
        matrix: Matrix,
        input: Input,
        sums: Address,
        slots: u32,
        groups: u32,
        parts: u32,
        stages: u32,
        matrices: Address,
    }
}

impl Activations {
    /// Activations that need no adding up and no scaling.
    pub fn settled(sums: Address, width: u32) -> Self {
        Self { sums, width, parts: 1, ..Self::zeroed() }
    }
}
