//! Memory that is touched before a check needs it.
//!
//! The first touch of a page is a fault, and on a virtual machine the host may only then go and find
//! the page. That bills the thread for some milliseconds, however little its check does. So a thread
//! that checks takes its faults beforehand, when no party's input has a say in how many there are.

use std::cell::Cell;
use std::fs::{self, File};
use std::hint::black_box;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::time::{Duration, Instant};
use std::{env, iter};

/// The smallest that any machine has.
const PAGE_BYTES: usize = 4 << 10;
/// The most that one check allocates, as the rules' test of work holds it to.
const CHECK_BYTES: usize = 512 << 10;
/// Too large for the thread's own cache, which would keep a piece for allocations of its size.
const PIECE_BYTES: usize = 40 << 10;
/// More than any check has been seen to take.
const STACK_BYTES: usize = 256 << 10;
/// Other threads may draw on a reserve too, so after this long it is filled however idle its own is.
const KEEPS: Duration = Duration::from_millis(40);

/// A thread's stock of touched pages.
///
/// The allocator holds them. It hands out pages that were freed before it asks for new ones, if it
/// is set up as in `.cargo/config.toml`, so to allocate, touch and free is all that it takes. The
/// stock is made in pieces, so that the allocator's own records of them are touched and freed too.
#[derive(Clone, Copy)]
pub struct Reserve {
    pieces: usize,
    /// For how much of the thread's working time.
    lasts: Duration,
}

#[derive(Clone, Copy)]
struct Stock {
    reserve: Reserve,
    /// When it runs out, if the thread works from now on.
    used_up_at: Instant,
    filled_at: Instant,
}

thread_local! {
    static OWN: Cell<Option<Stock>> = const { Cell::new(None) };
}

impl Reserve {
    /// For checks that add to the state, at up to a gigabyte a second.
    pub const LARGE: Self = Self { pieces: 128, lasts: Duration::from_millis(4) };
    /// For checks that keep nothing. The allocator still gives idle pages back, in some seconds.
    pub const SMALL: Self = Self { pieces: 32, lasts: Duration::from_millis(100) };

    /// Makes this the calling thread's.
    pub fn keep(self) {
        touch_stack();
        self.fill();
    }

    /// Fills the calling thread's reserve, if it has one and that is due.
    pub fn refill() {
        let now = Instant::now();
        let is_due =
            |it: &Stock| now >= it.used_up_at.min(it.filled_at + KEEPS.max(it.reserve.lasts));
        if let Some(stock) = OWN.get().filter(is_due) {
            stock.reserve.fill();
        }
    }

    /// The calling thread has had no job for `span`, and so has used none of its reserve.
    pub fn handle_rest(span: Duration) {
        OWN.set(OWN.get().map(|it| Stock { used_up_at: it.used_up_at + span, ..it }));
    }

    fn fill(self) {
        let sizes = iter::once(CHECK_BYTES).chain(iter::repeat_n(PIECE_BYTES, self.pieces));
        drop(black_box(sizes.map(touched).collect::<Vec<_>>()));
        let filled_at = Instant::now();
        OWN.set(Some(Stock { reserve: self, used_up_at: filled_at + self.lasts, filled_at }));
    }
}

/// An allocation of `size` bytes, every page of which has been written to.
pub fn touched(size: usize) -> Vec<u8> {
    let mut piece = Vec::with_capacity(size);
    let bytes = piece.spare_capacity_mut();
    // A piece may start anywhere in a page.
    for place in (0..size).step_by(PAGE_BYTES).chain([size - 1]) {
        bytes[place].write(0);
    }
    piece
}

#[inline(never)]
fn touch_stack() {
    black_box(&mut [0u8; STACK_BYTES]);
}

/// Maps all of the program's code and constants, which the first check of each kind would otherwise
/// do, perhaps from the disk.
pub fn touch_program() -> io::Result<()> {
    let (program, mut memory) = (env::current_exe()?, File::open("/proc/self/mem")?);
    let maps = fs::read_to_string("/proc/self/maps")?;
    let own = maps.lines().filter(|line| line.ends_with(&*program.to_string_lossy()));
    for Range { start, end } in own.filter_map(addresses) {
        memory.seek(SeekFrom::Start(start))?;
        io::copy(&mut (&memory).take(end - start), &mut io::sink())?;
    }
    Ok(())
}

fn addresses(mapping: &str) -> Option<Range<u64>> {
    let (start, end) = mapping.split_once(' ')?.0.split_once('-')?;
    Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tollgate_allocator as _;

    use super::*;

    fn faults() -> usize {
        let status = fs::read_to_string("/proc/thread-self/stat").unwrap();
        status.rsplit_once(')').unwrap().1.split_whitespace().nth(7).unwrap().parse().unwrap()
    }

    /// This holds the allocator and its settings to what a reserve relies on.
    #[test]
    fn a_state_that_grows_out_of_a_reserve_takes_hardly_any_page_faults() {
        const ROUNDS: usize = 256;
        const ROWS: usize = 1024;
        const ROW_BYTES: usize = 256;
        rustix::thread::disable_transparent_huge_pages(true).unwrap();
        let (mut state, mut taken) = (vec![vec![]; ROUNDS * ROWS], 0);
        for rows in state.chunks_mut(ROWS) {
            Reserve::LARGE.fill();
            let before = faults();
            rows.fill_with(|| black_box(vec![1u8; ROW_BYTES]));
            taken += faults() - before;
        }
        let pages = ROUNDS * ROWS * ROW_BYTES / PAGE_BYTES;
        assert!(taken < pages / 50, "{taken} faults for {pages} pages");
    }
}
