//! The product with weights that come in blocks.
//!
//! A weight is a *code* of 8 or 4 bits, times its block's multiplier. The kernels make the weights as they
//! load the codes, and then multiply as they do any `i16`.

use super::{COLUMN_STEP, ColumnPair, Isa, PANEL_ROWS, Vectors, scalar};

/// The columns of a row that share a multiplier.
pub const BLOCK_COLUMNS: usize = 32;
/// The largest magnitude of a multiplier of nibbles. With it every weight fits a byte.
pub const MAX_NIBBLE_MULTIPLIER: u8 = 15;

/// Consecutive panels of weights in blocks.
#[derive(Clone, Copy)]
pub struct Blocks<'a> {
    /// Bytes lie as in any panel. Nibbles lie eight columns at a time, each row in turn as two 16-bit
    /// words: its even columns from the lowest nibble up, and its odd ones.
    pub codes: &'a [i8],
    /// For each panel, and within it each block, one for each row.
    pub multipliers: &'a [[i8; PANEL_ROWS]],
    /// Whether a code has 4 bits.
    pub are_nibbles: bool,
}

/// The bytes of one block of a panel.
pub(crate) const fn block_bytes(are_nibbles: bool) -> usize {
    PANEL_ROWS * BLOCK_COLUMNS / if are_nibbles { 2 } else { 1 }
}

const _: () = assert!(COLUMN_STEP == 8, "two words of nibbles are one step");

/// The operands of a product, whose lengths agree. The SIMD kernels' safety rests on that.
pub(crate) struct CheckedBlocks<'a> {
    pub(super) blocks: Blocks<'a>,
    pub(super) vectors: Vectors<'a>,
    pub(super) sums: &'a mut [i32],
}

impl<'a> CheckedBlocks<'a> {
    #[inline(always)]
    fn new(blocks: Blocks<'a>, vectors: Vectors<'a>, sums: &'a mut [i32]) -> Self {
        let Vectors { values, stride, count, columns } = vectors;
        let (all, in_a_panel) = (blocks.multipliers.len(), columns / BLOCK_COLUMNS);
        assert!(count > 0 && columns > 0 && columns.is_multiple_of(BLOCK_COLUMNS));
        assert!(columns <= stride && values.len() >= (count - 1) * stride + columns);
        assert!(all.is_multiple_of(in_a_panel));
        assert_eq!(blocks.codes.len(), all * block_bytes(blocks.are_nibbles));
        assert_eq!(sums.len() * in_a_panel, count * all * PANEL_ROWS);
        Self { blocks, vectors, sums }
    }
}

impl Blocks<'_> {
    fn split_at(self, blocks: usize) -> [Self; 2] {
        let codes = self.codes.split_at(blocks * block_bytes(self.are_nibbles));
        let multipliers = self.multipliers.split_at(blocks);
        [
            Self { codes: codes.0, multipliers: multipliers.0, ..self },
            Self { codes: codes.1, multipliers: multipliers.1, ..self },
        ]
    }
}

impl Isa {
    /// As [`Self::multiply`], for weights in blocks.
    pub fn multiply_blocks(self, blocks: Blocks, vectors: Vectors, sums: &mut [i32]) {
        // With one vector, the first half of the panels is read beside the second.
        let twins = if vectors.count == 1 { sums.len() / (2 * PANEL_ROWS) } else { 0 };
        let half = twins * vectors.columns / BLOCK_COLUMNS;
        let [both, blocks] = blocks.split_at(2 * half);
        let (their_sums, sums) = sums.split_at_mut(twins * 2 * PANEL_ROWS);
        if twins > 0 {
            let their_sums = their_sums.split_at_mut(twins * PANEL_ROWS).into();
            self.multiply_twin_blocks(both.split_at(half), vectors, their_sums);
        }
        let product = CheckedBlocks::new(blocks, vectors, sums);
        match self {
            Self::Scalar => multiply_plainly(product),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(isa) => isa.multiply_blocks(product),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(isa) => isa.multiply_blocks(product),
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            Self::Amx(isa) => isa.multiply_blocks(product),
            #[cfg(target_arch = "aarch64")]
            Self::Neon(isa)
            | Self::NeonDot(super::neon::Dot(isa))
            | Self::NeonI8mm(super::neon::I8mm(isa)) => isa.multiply_blocks(product),
        }
    }

    /// As [`Self::multiply_twins`], for weights in blocks.
    pub fn multiply_twin_blocks(
        self,
        [first, second]: [Blocks; 2],
        vector: Vectors,
        [first_sums, second_sums]: [&mut [i32]; 2],
    ) {
        assert!(vector.count == 1 && first_sums.len() == second_sums.len());
        assert_eq!(first.are_nibbles, second.are_nibbles);
        let twins = [
            CheckedBlocks::new(first, vector, first_sums),
            CheckedBlocks::new(second, vector, second_sums),
        ];
        match self {
            Self::Scalar => twins.into_iter().for_each(multiply_plainly),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(isa) => isa.multiply_twin_blocks(twins),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(isa) => isa.multiply_twin_blocks(twins),
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            Self::Amx(isa) => isa.avx512.multiply_twin_blocks(twins),
            #[cfg(target_arch = "aarch64")]
            Self::Neon(isa)
            | Self::NeonDot(super::neon::Dot(isa))
            | Self::NeonI8mm(super::neon::I8mm(isa)) => {
                twins.into_iter().for_each(|twin| isa.multiply_blocks(twin))
            }
        }
    }
}

/// The form that every other must equal.
fn multiply_plainly(CheckedBlocks { blocks, vectors, sums }: CheckedBlocks) {
    sums.fill(0);
    let (sums, _) = sums.as_chunks_mut::<PANEL_ROWS>();
    let panel_count = sums.len() / vectors.count;
    let in_a_panel = vectors.columns / BLOCK_COLUMNS;
    let codes = blocks.codes.chunks(block_bytes(blocks.are_nibbles));
    for (index, (codes, multipliers)) in codes.zip(blocks.multipliers).enumerate() {
        let weights = weights_of(codes, multipliers, blocks.are_nibbles);
        for vector in 0..vectors.count {
            let start = vector * vectors.stride + index % in_a_panel * BLOCK_COLUMNS;
            let terms = scalar::panel_times(&weights, vectors.values[start..].as_chunks().0);
            for (sum, term) in sums[vector * panel_count + index / in_a_panel].iter_mut().zip(terms)
            {
                *sum = sum.wrapping_add(term);
            }
        }
    }
}

fn weights_of(
    codes: &[i8],
    multipliers: &[i8; PANEL_ROWS],
    are_nibbles: bool,
) -> [ColumnPair<i16>; BLOCK_COLUMNS / 2] {
    let code = |pair: usize, place: usize| match are_nibbles {
        true => {
            codes[(pair / 4 * 2 * PANEL_ROWS + place) * 2 + pair % 4 / 2] << (4 - pair % 2 * 4) >> 4
        }
        false => codes[pair * 2 * PANEL_ROWS + place],
    };
    let weight = |pair, place| i16::from(code(pair, place)) * i16::from(multipliers[place / 2]);
    std::array::from_fn(|pair| std::array::from_fn(|place| weight(pair, place)))
}
