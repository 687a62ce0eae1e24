//! The tile registers: permission to use them, and the few instructions that the product needs.
//!
//! The compiler knows nothing of tiles and never touches them, so they keep their contents from one
//! `asm!` to the next. Linux saves them when it switches threads or delivers a signal.
#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::__cpuid_count;
use std::marker::PhantomData;
use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};

/// The rows of a tile.
pub const TILE_ROWS: usize = 16;

/// The bytes in a row of a tile.
pub const ROW_BYTES: usize = 64;

/// A row of a tile, which is also a cache line and a vector register.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Row([u8; ROW_BYTES]);

/// A tile, as it lies in memory.
pub type Tile = [Row; TILE_ROWS];

/// Proof that the processor multiplies tiles of bytes, and that Linux lets this process do so.
#[derive(Clone, Copy)]
pub struct Permission(());

impl Permission {
    /// Asks once, for all the process's threads. Linux refuses if it is older than 5.16, if a
    /// sandbox filters the call, or if some thread's signal stack is too small to save tiles on.
    pub fn request() -> Option<Self> {
        const ARCH_REQ_XCOMP_PERM: libc::c_long = 0x1023;
        const XFEATURE_XTILEDATA: libc::c_long = 18;
        const AMX_TILE_AND_INT8: u32 = 0b11 << 24;
        static IS_GRANTED: LazyLock<bool> = LazyLock::new(|| {
            // SAFETY: the call takes two numbers, and touches none of our memory.
            let ask = || unsafe {
                libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA)
            };
            __cpuid_count(7, 0).edx & AMX_TILE_AND_INT8 == AMX_TILE_AND_INT8 && ask() == 0
        });
        IS_GRANTED.then_some(Self(()))
    }

    /// Gives all eight of this thread's tiles their full size, for as long as `work` takes.
    /// Afterwards they are released, and a switch of threads need not save 8 KiB.
    ///
    /// # Safety
    /// `work` does not call this again, which would release the tiles under it.
    #[inline(always)]
    pub unsafe fn with_tiles(self, work: impl FnOnce(&mut Tiles)) {
        static CONFIGURATION: Row = {
            let mut bytes = [0; ROW_BYTES];
            bytes[0] = 1; // the palette
            let mut tile = 0;
            while tile < 8 {
                bytes[16 + 2 * tile] = ROW_BYTES as u8;
                bytes[48 + tile] = TILE_ROWS as u8;
                tile += 1;
            }
            Row(bytes)
        };
        // SAFETY: `self` proves the instruction, which reads the 64 bytes of a valid configuration.
        unsafe { asm!("ldtilecfg [{}]", in(reg) &CONFIGURATION, options(nostack, readonly)) };
        work(&mut Tiles(PhantomData));
        // SAFETY: `self` proves the instruction, and no `Tiles` is left on this thread.
        unsafe { asm!("tilerelease", options(nostack, nomem)) };
    }
}

/// Proof that this thread's tiles are configured. Tiles 0 to 3 hold sums, and the rest operands.
pub struct Tiles(PhantomData<*const ()>);

impl Tiles {
    #[inline(always)]
    pub fn clear_sums(&mut self) {
        // SAFETY: the tiles are configured.
        unsafe {
            asm!(
                "tilezero tmm0",
                "tilezero tmm1",
                "tilezero tmm2",
                "tilezero tmm3",
                options(nostack, nomem, preserves_flags),
            );
        }
    }

    /// Adds to the sums, wrapping, the product of each of two `planes` with each of two tiles of
    /// `weights`. The first plane's bytes are unsigned, and so are the first tile's if the weights
    /// are planes too. All others are signed.
    ///
    /// The weights will be used again sooner, so the planes are kept from evicting them.
    #[inline(always)]
    pub fn add_products(&mut self, planes: &[Tile; 2], weights: &[Tile; 2], are_planes: bool) {
        macro_rules! add_products {
            ($first_tile:literal) => {
                // SAFETY: the tiles are configured, and each load reads exactly one `Tile`.
                unsafe {
                    asm!(
                        "tileloaddt1 tmm4, [{planes} + {row}]",
                        "tileloadd tmm6, [{weights} + {row}]",
                        concat!("tdpbu", $first_tile, "d tmm0, tmm4, tmm6"),
                        "tileloadd tmm7, [{weights} + {row} + 1024]",
                        "tdpbusd tmm1, tmm4, tmm7",
                        "tileloaddt1 tmm5, [{planes} + {row} + 1024]",
                        concat!("tdpbs", $first_tile, "d tmm2, tmm5, tmm6"),
                        "tdpbssd tmm3, tmm5, tmm7",
                        planes = in(reg) planes, weights = in(reg) weights, row = in(reg) ROW_BYTES,
                        options(nostack, readonly, preserves_flags),
                    )
                }
            };
        }
        if are_planes { add_products!("u") } else { add_products!("s") }
    }

    /// Leaves the first plane's two tiles of sums, and then the second's.
    #[inline(always)]
    pub fn store_sums(&mut self, sums: &mut [Tile; 4]) {
        // SAFETY: the tiles are configured, and each store writes exactly one `Tile`.
        unsafe {
            asm!(
                "tilestored [{sums} + {row}], tmm0",
                "tilestored [{sums} + {row} + 1024], tmm1",
                "tilestored [{sums} + {row} + 2048], tmm2",
                "tilestored [{sums} + {row} + 3072], tmm3",
                sums = in(reg) sums, row = in(reg) ROW_BYTES,
                options(nostack, preserves_flags),
            );
        }
    }
}
