//! The processor-specific part of the engine: one integer product, and a way to vectorise the rest.
//! Two loops that no compiler vectorises well are here too: exponentials and the Hadamard transform.
//!
//! Projections, attention scores and attention's weighted sums are all the same product, of panels
//! and `i16` vectors. Its sums wrap, so every order of addition gives the same bits.

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
mod amx;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx2_codes;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod avx512_codes;
#[cfg(target_arch = "x86_64")]
mod avx512_lanes;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod block_tile;
mod blocks;
mod codes;
mod exponentials;
mod hadamard;
#[cfg(target_arch = "aarch64")]
mod neon;
mod scalar;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod tile;

#[cfg(test)]
mod tests;

use std::fmt;

use bytemuck::Pod;

pub use self::blocks::{BLOCK_COLUMNS, Blocks, MAX_NIBBLE_MULTIPLIER};
pub use self::codes::Codes;
pub use self::exponentials::Exponentials;

/// The rows of a matrix that are stored together, two columns at a time.
pub const PANEL_ROWS: usize = 32;

/// A product's columns come in multiples of this.
pub const COLUMN_STEP: usize = 8;

/// Two columns of a panel: each row's two numbers in turn.
pub type ColumnPair<W> = [W; 2 * PANEL_ROWS];

/// What a panel holds: `i8` for weights, `i16` for cached keys and values.
pub trait Element: Pod + Into<i16> {}
impl Element for i8 {}
impl Element for i16 {}

/// The vectors that panels are multiplied by.
#[derive(Clone, Copy)]
pub struct Vectors<'a> {
    /// From the start of the first.
    pub values: &'a [i16],
    /// The distance from one vector to the next.
    pub stride: usize,
    /// How many there are.
    pub count: usize,
    /// How much of each vector is used, which is also the panels' number of columns.
    pub columns: usize,
}

/// The size of product at which a set of kernels is fastest.
#[derive(Clone, Copy)]
pub struct Blocking {
    /// The vectors that share one reading of the panels: enough to hide memory behind arithmetic,
    /// and few enough to stay in the second-level cache.
    pub vectors: usize,
    /// The panels that go with so many vectors, few enough for their sums to stay in cache too.
    pub panels: usize,
}

/// About how long a product takes. Fetching a weight costs as much as using it for eight vectors.
pub fn product_cycles(weights: usize, vectors: usize) -> usize {
    weights * (vectors + 8) / 64
}

/// Evaluates `$work` compiled for the instruction set `$isa`, as far as what it calls is
/// `#[inline(always)]`. The specification's own formulas are vectorised this way, so there is no
/// second copy of them to drift.
#[macro_export]
macro_rules! vectorised {
    ($isa:expr, $work:expr) => {
        $isa.enable(
            #[inline(always)]
            || $work,
        )
    };
}

/// A set of native kernels. All give the same bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kernels {
    /// Portable code.
    Scalar,
    /// For x86-64 with AVX2.
    Avx2,
    /// For x86-64 with AVX-512 and VNNI.
    Avx512,
    /// For x86-64 with AMX, on a Linux that lets this process use it.
    Amx,
    /// For any 64-bit ARM processor.
    Neon,
    /// For one with the dot-product instructions, such as Apple's M1 or Graviton 2.
    NeonDot,
    /// For one that multiplies matrices of bytes, such as Apple's M2 or Graviton 3.
    NeonI8mm,
}

impl Kernels {
    /// The sets that this processor can run, slowest first.
    pub fn available() -> impl Iterator<Item = Self> {
        use Kernels::*;
        [Scalar, Avx2, Avx512, Amx, Neon, NeonDot, NeonI8mm]
            .into_iter()
            .filter(|set| set.is_available())
    }

    /// The fastest set that this processor can run.
    pub fn best() -> Self {
        Self::available().last().unwrap_or(Self::Scalar)
    }

    /// Whether this processor can run the set.
    pub fn is_available(self) -> bool {
        Isa::detect(self).is_some()
    }
}

impl fmt::Display for Kernels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Scalar => "scalar",
            Self::Avx2 => "avx2",
            Self::Avx512 => "avx512",
            Self::Amx => "amx",
            Self::Neon => "neon",
            Self::NeonDot => "neon-dot",
            Self::NeonI8mm => "neon-i8mm",
        })
    }
}

/// A set of kernels, with the proof that this processor can run it.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the variants are those of `Kernels`")]
pub enum Isa {
    Scalar,
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    Amx(amx::Amx),
    #[cfg(target_arch = "aarch64")]
    Neon(neon::Neon),
    #[cfg(target_arch = "aarch64")]
    NeonDot(neon::Dot),
    #[cfg(target_arch = "aarch64")]
    NeonI8mm(neon::I8mm),
}

impl Isa {
    /// `None` if this processor cannot run the set.
    pub fn detect(kernels: Kernels) -> Option<Self> {
        match kernels {
            Kernels::Scalar => Some(Self::Scalar),
            #[cfg(target_arch = "x86_64")]
            Kernels::Avx2 => avx2::Avx2::detect().map(Self::Avx2),
            #[cfg(target_arch = "x86_64")]
            Kernels::Avx512 => avx512::Avx512::detect().map(Self::Avx512),
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            Kernels::Amx => amx::Amx::detect().map(Self::Amx),
            #[cfg(target_arch = "aarch64")]
            Kernels::Neon => neon::Neon::detect().map(Self::Neon),
            #[cfg(target_arch = "aarch64")]
            Kernels::NeonDot => neon::Dot::detect().map(Self::NeonDot),
            #[cfg(target_arch = "aarch64")]
            Kernels::NeonI8mm => neon::I8mm::detect().map(Self::NeonI8mm),
            _ => None,
        }
    }

    /// AVX-512, if it is among these kernels.
    #[cfg(target_arch = "x86_64")]
    fn avx512(self) -> Option<avx512::Avx512> {
        match self {
            Self::Avx512(isa) => Some(isa),
            #[cfg(target_os = "linux")]
            Self::Amx(isa) => Some(isa.avx512),
            Self::Scalar | Self::Avx2(_) => None,
        }
    }

    /// How large a product should be.
    pub fn blocking(self) -> Blocking {
        match self {
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            Self::Amx(_) => amx::BLOCKING,
            #[cfg(target_arch = "aarch64")]
            Self::NeonDot(_) | Self::NeonI8mm(_) => neon::BLOCKING,
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(_) => Blocking { vectors: 96, panels: 16 },
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(_) => Blocking { vectors: 96, panels: 8 },
            _ => Blocking { vectors: 96, panels: 1 },
        }
    }

    /// The queries that should share one reading of a head's keys and values.
    pub fn queries_together(self, head_size: usize) -> usize {
        /// Whole tiles for every width of register.
        const IN_REGISTERS: usize = 12;
        match (self, head_size) {
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            (Self::Amx(_), amx::MIN_HEAD_SIZE..) => amx::QUERIES_TOGETHER,
            _ => IN_REGISTERS,
        }
    }

    /// Multiplies consecutive `panels` by each of `vectors`. `sums` gets one vector's sums after
    /// another's, [`PANEL_ROWS`] for each panel.
    pub fn multiply<W: Element>(
        self,
        panels: &[ColumnPair<W>],
        vectors: Vectors,
        sums: &mut [i32],
    ) {
        // With one vector, the first half of the panels is read beside the second.
        let twins = if vectors.count == 1 { sums.len() / (2 * PANEL_ROWS) } else { 0 };
        let (both, panels) = panels.split_at(twins * vectors.columns);
        let (their_sums, sums) = sums.split_at_mut(twins * 2 * PANEL_ROWS);
        if twins > 0 {
            let halves = both.split_at(both.len() / 2).into();
            let their_sums = their_sums.split_at_mut(twins * PANEL_ROWS).into();
            self.multiply_twins(halves, vectors, their_sums);
        }
        let product = Checked::new(panels, vectors, sums);
        match self {
            Self::Scalar => scalar::multiply(product),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(isa) => isa.multiply(product),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(isa) => isa.multiply(product),
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            Self::Amx(isa) => isa.multiply(product),
            #[cfg(target_arch = "aarch64")]
            Self::Neon(isa) => isa.multiply(product),
            #[cfg(target_arch = "aarch64")]
            Self::NeonDot(isa) => isa.multiply(product),
            #[cfg(target_arch = "aarch64")]
            Self::NeonI8mm(isa) => isa.multiply(product),
        }
    }

    /// Multiplies two equally long runs of panels by one vector. That is bound by memory, which
    /// gives a core more if it reads in two places at once.
    pub fn multiply_twins<W: Element>(
        self,
        [first, second]: [&[ColumnPair<W>]; 2],
        vector: Vectors,
        [first_sums, second_sums]: [&mut [i32]; 2],
    ) {
        assert!(vector.count == 1 && first.len() == second.len());
        let twins = Twins([
            Checked::new(first, vector, first_sums),
            Checked::new(second, vector, second_sums),
        ]);
        match self {
            Self::Scalar => twins.0.into_iter().for_each(scalar::multiply),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(isa) => isa.multiply_twins(twins),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(isa) => isa.multiply_twins(twins),
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            Self::Amx(isa) => isa.avx512.multiply_twins(twins),
            #[cfg(target_arch = "aarch64")]
            Self::Neon(isa) | Self::NeonDot(neon::Dot(isa)) | Self::NeonI8mm(neon::I8mm(isa)) => {
                isa.multiply_twins(twins)
            }
        }
    }

    /// See [`vectorised`], which sees to it that `work` is inlined.
    #[inline(always)]
    pub fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        match self {
            Self::Scalar => work(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(isa) => isa.enable(work),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(isa) => isa.enable(work),
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            Self::Amx(isa) => isa.avx512.enable(work),
            // All code for this architecture is compiled with NEON.
            #[cfg(target_arch = "aarch64")]
            Self::Neon(_) | Self::NeonDot(_) | Self::NeonI8mm(_) => work(),
        }
    }
}

/// The operands of a product, whose lengths agree. The SIMD kernels' safety rests on that.
struct Checked<'a, W> {
    panels: &'a [ColumnPair<W>],
    vectors: Vectors<'a>,
    sums: &'a mut [i32],
}

/// Two products of as many panels, with the same single vector.
struct Twins<'a, W>([Checked<'a, W>; 2]);

impl<'a, W> Checked<'a, W> {
    #[inline(always)]
    fn new(panels: &'a [ColumnPair<W>], vectors: Vectors<'a>, sums: &'a mut [i32]) -> Self {
        let Vectors { values, stride, count, columns } = vectors;
        assert!(count > 0 && columns > 0 && columns.is_multiple_of(COLUMN_STEP));
        assert!(columns <= stride && values.len() >= (count - 1) * stride + columns);
        assert!(panels.len().is_multiple_of(columns / 2));
        assert_eq!(sums.len() * (columns / 2), count * panels.len() * PANEL_ROWS);
        Self { panels, vectors, sums }
    }
}
