//! A list that grows without ever moving more than a page of it.
//!
//! A vector of 300,000 accounts, or of one entry's 30,000 events, takes over a millisecond to double,
//! and whichever check made it do so would be charged for that.

use std::ops::{Index, IndexMut};

const PAGE_ITEMS: usize = 256;

pub(crate) struct Pages<T>(Vec<Vec<T>>);

impl<T> Pages<T> {
    pub fn len(&self) -> u32 {
        let len = self.0.last().map_or(0, |last| (self.0.len() - 1) * PAGE_ITEMS + last.len());
        len.try_into().expect("memory runs out first")
    }

    pub fn push(&mut self, item: T) {
        if self.0.last().is_none_or(|page| page.len() == PAGE_ITEMS) {
            // Whole from the start, so that its memory is first touched an item at a time.
            self.0.push(Vec::with_capacity(PAGE_ITEMS));
        }
        self.0.last_mut().expect("there is a page with room").push(item);
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.0.into_iter().flatten()
    }
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Index<u32> for Pages<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.0[index as usize / PAGE_ITEMS][index as usize % PAGE_ITEMS]
    }
}

impl<T> IndexMut<u32> for Pages<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.0[index as usize / PAGE_ITEMS][index as usize % PAGE_ITEMS]
    }
}
