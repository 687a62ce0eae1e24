//! The kernels that there are, and how many threads to give them.

use std::ffi::CString;

use miniz_oxide::inflate::decompress_to_vec_zlib;
use tollgate_model::Precision;

use crate::layout::TILE;

/// A build of the kernels. They differ only in `kernels/hardware`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Instructions {
    /// Those of compute capability 8.0, which every later GPU has too.
    Ampere,
    /// Those that only compute capability 9.0 has: the H100 and H200.
    Hopper,
}

/// The kernels for one kind of model. A GPU loads only those that its model needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Module {
    Rows,
    Blocks,
}

impl Module {
    pub fn of(precision: Precision) -> Self {
        if precision == Precision::Rows { Self::Rows } else { Self::Blocks }
    }

    /// `STORED_TILE_BYTES` in the kernels.
    pub fn tile_bytes(self) -> usize {
        match self {
            Self::Rows => TILE * TILE,
            Self::Blocks => TILE * TILE + Precision::Blocks.multipliers(TILE * TILE),
        }
    }

    /// The first of [`Kernel::all`].
    pub fn kernels(self) -> impl Iterator<Item = Kernel> {
        Kernel::all()
            .filter(move |kernel| self == Self::Blocks || !Kernel::OF_EXPERTS.contains(kernel))
    }
}

impl Instructions {
    pub(crate) fn best_for(major: usize, minor: usize) -> Option<Self> {
        match (major, minor) {
            (9, 0) => Some(Self::Hopper),
            (8.., _) => Some(Self::Ampere),
            _ => None,
        }
    }

    pub(crate) fn ptx(self, module: Module) -> CString {
        let packed: &[u8] = match (self, module) {
            (Self::Ampere, Module::Rows) => include_bytes!("../ptx/ampere.ptx.zlib"),
            (Self::Hopper, Module::Rows) => include_bytes!("../ptx/hopper.ptx.zlib"),
            (Self::Ampere, Module::Blocks) => include_bytes!("../ptx/ampere-blocks.ptx.zlib"),
            (Self::Hopper, Module::Blocks) => include_bytes!("../ptx/hopper-blocks.ptx.zlib"),
        };
        let text = decompress_to_vec_zlib(packed).expect("`compile` wrote it");
        CString::new(text).expect("PTX is text")
    }
}

/// How many slots a block of a projection may take at a time.
pub const GROUP_SIZES: [usize; 6] = [8, 16, 32, 64, 96, 128];

/// The stored sizes of head that attention has a kernel for.
pub const HEAD_SIZES: [usize; 5] = [32, 64, 96, 128, 256];

/// How many blocks of `attend_tile` share a head, and how many sheets each holds at a time.
pub fn slices_and_stages(head_size: usize) -> (usize, usize) {
    if head_size > 128 { (head_size / 64, 2) } else { (1, 4) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kernel {
    /// One that has a single form, by its name.
    Plain(&'static str),
    Project {
        group_size: usize,
    },
    AttendTile {
        head_size: usize,
    },
}

impl Kernel {
    pub const ACTIVATE: Self = Self::Plain("activate");
    pub const ADD_NORMALISED: Self = Self::Plain("add_normalised");
    pub const ADJUST_HEADS: Self = Self::Plain("adjust_heads");
    pub const ATTEND_LONE: Self = Self::Plain("attend_lone");
    pub const CUT_TILES: Self = Self::Plain("cut_tiles");
    pub const EMBED: Self = Self::Plain("embed");
    pub const HASH_LEAVES: Self = Self::Plain("hash_leaves");
    pub const HASH_PARENTS: Self = Self::Plain("hash_parents");
    pub const NARROW_MEANS: Self = Self::Plain("narrow_means");
    pub const NORMALISE: Self = Self::Plain("normalise");
    pub const READ_ROWS: Self = Self::Plain("read_rows");
    pub const ROTATE: Self = Self::Plain("rotate");
    pub const SAMPLE: Self = Self::Plain("sample");
    pub const SETTLE: Self = Self::Plain("settle");
    pub const WRITE_ROW: Self = Self::Plain("write_row");

    pub const GATHER_INPUTS: Self = Self::Plain("gather_inputs");
    pub const MIX: Self = Self::Plain("mix_experts");
    pub const ROUTE: Self = Self::Plain("route");
    pub const SCATTER_RESULTS: Self = Self::Plain("scatter_results");
    pub const SORT_ROUTES: Self = Self::Plain("sort_routes");
    const OF_EXPERTS: [Self; 5] =
        [Self::GATHER_INPUTS, Self::MIX, Self::ROUTE, Self::SCATTER_RESULTS, Self::SORT_ROUTES];

    pub fn all() -> impl Iterator<Item = Self> {
        let plain = [
            Self::ACTIVATE,
            Self::ADD_NORMALISED,
            Self::ADJUST_HEADS,
            Self::ATTEND_LONE,
            Self::CUT_TILES,
            Self::EMBED,
            Self::HASH_LEAVES,
            Self::HASH_PARENTS,
            Self::NARROW_MEANS,
            Self::NORMALISE,
            Self::READ_ROWS,
            Self::ROTATE,
            Self::SAMPLE,
            Self::SETTLE,
            Self::WRITE_ROW,
        ];
        let projections = GROUP_SIZES.map(|group_size| Self::Project { group_size });
        let tiles = HEAD_SIZES.map(|head_size| Self::AttendTile { head_size });
        plain.into_iter().chain(projections).chain(tiles).chain(Self::OF_EXPERTS)
    }

    /// Its place in [`Self::all`].
    pub fn index(self) -> usize {
        Self::all().position(|kernel| kernel == self).expect("there is such a kernel")
    }

    pub fn name(self) -> String {
        match self {
            Self::Plain(name) => name.into(),
            Self::Project { group_size } => format!("project_{group_size}"),
            Self::AttendTile { head_size } => format!("attend_tile_{head_size}"),
        }
    }
}

/// The threads of one launch.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    pub blocks: (usize, usize),
    /// In each block.
    pub threads: usize,
    pub shared_bytes: usize,
}

impl Grid {
    /// `rows` rows of at least `threads`, which have nothing to do with each other.
    pub fn flat(threads: usize, rows: usize) -> Self {
        const BLOCK: usize = 256;
        Self { blocks: (threads.div_ceil(BLOCK), rows), threads: BLOCK, shared_bytes: 0 }
    }
}
