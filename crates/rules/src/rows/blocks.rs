//! A list that grows without ever moving more than a block of it.
//!
//! A vector of 300,000 accounts, or of one entry's 30,000 events, takes over a millisecond to double,
//! and whichever check made it do so would be charged for that.

use std::ops::{Index, IndexMut};

const BLOCK_ITEMS: usize = 256;

pub(crate) struct Blocks<T>(Vec<Vec<T>>);

impl<T> Blocks<T> {
    pub fn len(&self) -> u32 {
        let len = self.0.last().map_or(0, |last| (self.0.len() - 1) * BLOCK_ITEMS + last.len());
        len.try_into().expect("memory runs out first")
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        if self.0.last().is_none_or(|block| block.len() == BLOCK_ITEMS) {
            // Whole from the start, so that its memory is first touched an item at a time.
            self.0.push(Vec::with_capacity(BLOCK_ITEMS));
        }
        self.0.last_mut().expect("there is a block with room").push(item);
    }

    pub fn into_vec(self) -> Vec<T> {
        let len = self.len() as usize;
        let mut blocks = self.0.into_iter();
        let mut items = blocks.next().unwrap_or_default();
        items.reserve_exact(len - items.len());
        blocks.for_each(|mut block| items.append(&mut block));
        items
    }
}

impl<T> Default for Blocks<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Index<u32> for Blocks<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.0[index as usize / BLOCK_ITEMS][index as usize % BLOCK_ITEMS]
    }
}

impl<T> IndexMut<u32> for Blocks<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.0[index as usize / BLOCK_ITEMS][index as usize % BLOCK_ITEMS]
    }
}
