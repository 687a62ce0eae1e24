//! Which slots attend together.

use tollgate_model::backend::Slot;

use crate::driver::{Address, Gpu};
use crate::layout::{PAGE, Stretch};
use crate::workspace::Description;

/// The most threads in a block.
const MOST_THREADS: usize = 1024;

/// A list of stretches on the device.
#[derive(Clone, Copy)]
pub struct List {
    /// From the start of the batch's description.
    pub offset: Address,
    pub count: usize,
}

/// A batch's slots, cut into stretches for the two kernels of attention.
#[derive(Clone, Copy)]
pub struct Stretches {
    pub tiles: List,
    pub lone: List,
    /// What `attend_lone` needs for the furthest of its slots.
    pub lone_shared_bytes: usize,
}

fn lone_shared_bytes(position: usize) -> usize {
    6 * (position + 1).next_multiple_of(PAGE) + MOST_THREADS * size_of::<u32>()
}

impl Stretches {
    /// Cuts `slots`, and adds the lists to `description`.
    pub fn new(gpu: &Gpu, slots: &[Slot], description: &mut Description) -> Self {
        let follows = |before: &Slot, slot: &Slot| {
            let is_next = (slot.run, slot.position) == (before.run, before.position + 1);
            is_next && !slot.position.is_multiple_of(PAGE)
        };
        let mut stretches = Vec::new();
        let mut first_slot = 0;
        for stretch in slots.chunk_by(follows) {
            stretches.push(Stretch { first_slot, slots: stretch.len() as u32 });
            first_slot += stretch.len() as u32;
        }
        // Blocks start in order, and a long one that started last would keep the rest waiting.
        let position = |stretch: &Stretch| slots[stretch.first_slot as usize].position;
        stretches.sort_by_key(|stretch| std::cmp::Reverse(position(stretch)));
        let (lone, tiles): (Vec<_>, Vec<_>) = stretches.into_iter().partition(|stretch| {
            stretch.slots == 1 && lone_shared_bytes(position(stretch)) <= gpu.shared_bytes
        });
        let mut list =
            |list: &[Stretch]| List { offset: description.push(list), count: list.len() };
        let lone_shared_bytes = lone_shared_bytes(lone.first().map_or(0, position));
        Self { tiles: list(&tiles), lone: list(&lone), lone_shared_bytes }
    }
}
