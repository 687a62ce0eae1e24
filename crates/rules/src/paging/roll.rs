//! A dispute's games, or its spots: a sorted list whose pages are rows.
//!
//! Anyone with a stake can add to a dispute, so it has no largest size. A page has, and is read and
//! written alone. So a move costs the same few pages whether or not its dispute was in memory.
//!
//! Nearly every list has only one page. That lies in the dispute's own row, and is never missed.

use std::cell::{Cell, OnceCell};
use std::io;
use std::ops::{Add, Index, IndexMut, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_meter::{Stamp, Unit, charge, prepaid};
use tollgate_protocol::{AnswerNo, LogTime, Refusal};

use super::MISS;
use super::store::{ROW_OVERHEAD_BYTES, Rows, Store, Table, charge_cached_row};
use crate::few::Few;

/// The deadline of whatever has none.
const NEVER: LogTime = LogTime(u64::MAX);

pub(crate) trait Item: BorshSerialize + BorshDeserialize {
    /// Tells its pages' rows from those of the dispute's other roll.
    const TAG: u8;
    /// A few kilobytes' worth.
    const PER_PAGE: usize;

    fn key(&self) -> u32;

    /// Of the move that it stands for, if one is owed.
    fn deadline(&self) -> Option<LogTime>;
}

/// Whatever returns a `Result` may miss a page. Only an item that has been [fetched](Self::fetch) can
/// be indexed.
pub(crate) struct Roll<T> {
    answer: AnswerNo,
    /// There is always one, and the first starts at 0.
    pages: Few<Page<T>>,
    len: u32,
    /// The least of its pages'.
    earliest: LogTime,
    held_bytes: Cell<usize>,
    unsaved_bytes: usize,
    changes: u64,
    /// The place of the page that a rule has asked for in vain.
    missed: Cell<Option<u32>>,
}

/// What the shelf and the pager need of a roll, whatever its items.
pub(super) trait Pages {
    fn pages(&self) -> usize;

    /// About what it takes in the dispute's row.
    fn row_bytes(&self) -> usize;

    fn weight(&self) -> Weight;

    /// Grows with every change to an item.
    fn changes(&self) -> u64;

    /// Loads the page that was last missed, if one was. Says whether the disk gave it.
    fn load_missed(&self, store: &dyn Store) -> Option<bool>;

    /// Writes pages that have changed, until `bytes` have been written. Gives what is left of that.
    fn save(&mut self, store: &mut dyn Store, bytes: usize) -> usize;
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page<T> {
    /// It has the keys from this one up to the next page's.
    from: u32,
    /// No later than any deadline on it. To keep it exact would cost every move a search.
    earliest: LogTime,
    #[borsh(skip, bound(serialize = "", deserialize = ""))]
    items: OnceCell<Vec<T>>,
    /// What it counts for in the roll's figure. Zero if its row is up to date.
    #[borsh(skip)]
    unsaved_bytes: usize,
    /// Where the last search ended.
    #[borsh(skip)]
    searched: Cell<u32>,
    #[borsh(skip)]
    charged: Stamp,
}

/// Roughly what something takes in memory, and what a save would add to the store.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Weight {
    pub held_bytes: usize,
    pub unsaved_bytes: usize,
}

impl<T: Item> Roll<T> {
    pub fn new(answer: AnswerNo) -> Self {
        Self {
            answer,
            pages: Page::new(0, Vec::new()).into(),
            len: 0,
            earliest: NEVER,
            held_bytes: Cell::new(0),
            unsaved_bytes: 0,
            changes: 0,
            missed: Cell::new(None),
        }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    /// No later than any of its deadlines.
    pub fn earliest(&self) -> LogTime {
        self.earliest
    }

    pub fn find(&self, key: u32) -> Result<Option<&T>, Refusal> {
        let page = self.page_of(key);
        let items = self.resident(page)?;
        Ok(self.pages[page].search(key).ok().map(|place| &items[place]))
    }

    pub fn fetch(&self, key: u32) -> Result<&T, Refusal> {
        self.find(key)?.ok_or(Refusal::OutOfTurn)
    }

    /// The page that has `key`, or would have. An act fetches all its pages before it changes any.
    pub fn page_with(&self, key: u32) -> Result<&[T], Refusal> {
        self.resident(self.page_of(key))
    }

    /// The first item whose key is at least `key`.
    pub fn first_from(&self, key: u32) -> Result<Option<&T>, Refusal> {
        for page in self.page_of(key)..self.pages() {
            if let Some(item) = from(self.resident(page)?, key).first() {
                return Ok(Some(item));
            }
        }
        Ok(None)
    }

    /// The items from `key` on, in order. It is for queries, which may wait for the store.
    pub fn iter_from(&self, store: &impl Store, key: u32) -> impl Iterator<Item = &T> {
        let pages = (self.page_of(key)..self.pages()).map_while(|page| self.load(store, page));
        pages.flat_map(move |items| from(items, key))
    }

    /// The items of every page on which a move may be owed. It is for queries too.
    pub fn iter_owing(&self, store: &impl Store) -> impl Iterator<Item = &T> {
        let pages = (0..self.pages()).filter(|&page| self.pages[page].earliest < NEVER);
        pages.map_while(|page| self.load(store, page)).flatten()
    }

    /// The items of its last page, or none if that is not in memory.
    pub(super) fn last_resident(&self) -> &[T] {
        self.pages[self.pages() - 1].items.get().map_or(&[], Vec::as_slice)
    }

    /// Adds or replaces an item whose key has been looked for. Only this may bring a deadline.
    pub fn put(&mut self, item: T) {
        let (mut page, key) = (self.page_of(item.key()), item.key());
        let mut found = self.pages[page].search(key);
        if let Err(place) = found
            && self.pages[page].items().len() == T::PER_PAGE
        {
            self.split(page, place, key);
            page = self.page_of(key);
            found = self.pages[page].search(key);
        }
        let deadline = item.deadline().unwrap_or(NEVER);
        self.earliest = self.earliest.min(deadline);
        self.pages[page].earliest = self.pages[page].earliest.min(deadline);
        let items = self.pages[page].items_mut();
        match found {
            Ok(place) => items[place] = item,
            Err(place) => {
                // To double would leave a third of a storm's memory empty.
                if items.len() == items.capacity() {
                    let before = items.capacity();
                    items.reserve_exact(if before == 0 { 1 } else { before / 2 + 4 });
                    *self.held_bytes.get_mut() += (items.capacity() - before) * size_of::<T>();
                }
                items.insert(place, item);
                self.len += 1;
            }
        }
        self.touch(page);
    }

    /// The item that is due at [`earliest`](Self::earliest), if that bound is exact.
    pub fn first_due(&self) -> Result<Option<&T>, Refusal> {
        let items = self.resident(self.earliest_page())?;
        Ok(items.iter().find(|item| item.deadline() == Some(self.earliest)))
    }

    /// Moves [`earliest`](Self::earliest) on, after no item was found to be due then.
    pub fn tighten_earliest(&mut self) {
        self.tighten(self.pages[self.earliest_page()].from);
    }

    /// Makes the bound on deadlines exact for the page that has `key`.
    pub fn tighten(&mut self, key: u32) {
        charge(Unit::CopiedByte, self.listed_bytes());
        let page = self.page_of(key);
        let exact = earliest(self.pages[page].items());
        if std::mem::replace(&mut self.pages[page].earliest, exact) == self.earliest {
            self.earliest = self.pages.iter().map(|page| page.earliest).min().unwrap_or(NEVER);
        }
    }

    /// What the list of its pages takes in the dispute's row.
    fn listed_bytes(&self) -> usize {
        self.pages() * (size_of::<u32>() + size_of::<LogTime>())
    }

    /// Its only page, if it has no other.
    fn inline(&self) -> Option<&Page<T>> {
        if let [only] = &self.pages[..] { Some(only) } else { None }
    }

    fn earliest_page(&self) -> usize {
        charge(Unit::CopiedByte, self.listed_bytes());
        let page = self.pages.iter().position(|page| page.earliest == self.earliest);
        page.expect("the least of the pages' is one of them")
    }

    fn page_of(&self, key: u32) -> usize {
        self.pages[1..].partition_point(|page| page.from <= key)
    }

    fn resident(&self, page: usize) -> Result<&[T], Refusal> {
        let Some(items) = self.pages[page].items.get() else {
            self.missed.set(Some(page as u32));
            return Err(MISS);
        };
        if self.inline().is_none() && self.pages[page].charged.is_first_use() {
            charge_cached_row(size_of_val(&items[..]));
        }
        Ok(items)
    }

    fn load(&self, store: &dyn Store, place: usize) -> Option<&[T]> {
        let page = &self.pages[place];
        if page.items.get().is_none() {
            let items: Vec<T> = prepaid(|| store.read_kept(Table::Pages, &page.key(self.answer)))?;
            self.held_bytes.update(|bytes| bytes + items.capacity() * size_of::<T>());
            page.items.get_or_init(|| items);
        }
        self.resident(place).ok()
    }

    /// Makes room for `key` at `place` in a full page. Keys that only grow leave full pages behind.
    fn split(&mut self, page: usize, place: usize, key: u32) {
        charge(Unit::CopiedByte, self.pages() * size_of::<Page<T>>());
        let is_last = page + 1 == self.pages() && place == T::PER_PAGE;
        let kept = if is_last { T::PER_PAGE } else { T::PER_PAGE / 2 };
        let moved = self.pages[page].items_mut().split_off(kept);
        *self.held_bytes.get_mut() += moved.capacity() * size_of::<T>();
        self.pages.insert(page + 1, Page::new(moved.first().map_or(key, T::key), moved));
        self.touch(page);
        self.touch(page + 1);
    }

    fn touch(&mut self, page: usize) {
        let page = &mut self.pages[page];
        let bytes = ROW_OVERHEAD_BYTES + size_of_val(page.items());
        self.changes += 1;
        self.unsaved_bytes += bytes;
        self.unsaved_bytes -= std::mem::replace(&mut page.unsaved_bytes, bytes);
    }
}

impl<T: Item> Pages for Roll<T> {
    fn pages(&self) -> usize {
        self.pages.len()
    }

    fn row_bytes(&self) -> usize {
        self.listed_bytes() + self.inline().map_or(0, |_| self.len as usize * size_of::<T>())
    }

    fn weight(&self) -> Weight {
        let held_bytes = self.held_bytes.get() + (self.pages() - 1) * size_of::<Page<T>>();
        Weight { held_bytes, unsaved_bytes: self.unsaved_bytes }
    }

    fn changes(&self) -> u64 {
        self.changes
    }

    fn load_missed(&self, store: &dyn Store) -> Option<bool> {
        self.missed.take().map(|page| self.load(store, page as usize).is_some())
    }

    fn save(&mut self, store: &mut dyn Store, mut bytes: usize) -> usize {
        let is_inline = self.inline().is_some();
        for page in self.pages.iter_mut().filter(|page| page.unsaved_bytes > 0) {
            if bytes == 0 {
                break;
            }
            if !is_inline {
                store.write(Table::Pages, &page.key(self.answer), &page.items());
                bytes = bytes.saturating_sub(page.unsaved_bytes);
            }
            self.unsaved_bytes -= std::mem::take(&mut page.unsaved_bytes);
        }
        bytes
    }
}

impl<T: Item> BorshSerialize for Roll<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.answer, &self.pages, self.len, self.earliest).serialize(writer)?;
        self.inline().map_or(Ok(()), |page| page.items().serialize(writer))
    }
}

impl<T: Item> BorshDeserialize for Roll<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (answer, pages, len, earliest) = BorshDeserialize::deserialize_reader(reader)?;
        let roll = Self { pages, len, earliest, ..Self::new(answer) };
        if let Some(page) = roll.inline() {
            let items = Vec::<T>::deserialize_reader(reader)?;
            roll.held_bytes.set(items.capacity() * size_of::<T>());
            page.items.get_or_init(|| items);
        }
        Ok(roll)
    }
}

impl<T: Item> Page<T> {
    fn new(from: u32, items: Vec<T>) -> Self {
        Self {
            from,
            earliest: earliest(&items),
            items: items.into(),
            unsaved_bytes: 0,
            searched: Cell::new(0),
            charged: Stamp::default(),
        }
    }

    fn key(&self, answer: AnswerNo) -> [u8; 13] {
        let mut key = [T::TAG; 13];
        key[..8].copy_from_slice(&answer.0.to_be_bytes());
        key[9..].copy_from_slice(&self.from.to_be_bytes());
        key
    }

    fn items(&self) -> &[T] {
        self.items.get().expect("the page has been fetched")
    }

    fn items_mut(&mut self) -> &mut Vec<T> {
        self.items.get_mut().expect("the page has been fetched")
    }

    fn search(&self, key: u32) -> Result<usize, usize> {
        let items = self.items();
        // Spots are numbered without holes, and a move asks for the same game several times.
        let guesses = [(key - self.from) as usize, self.searched.get() as usize];
        let has_key = |&place: &usize| items.get(place).is_some_and(|item| item.key() == key);
        // Halving would wait for memory at each step. Counting asks for all of it at once.
        let count = || items.iter().filter(|item| item.key() < key).count();
        let place = guesses.into_iter().find(has_key).unwrap_or_else(count);
        self.searched.set(place as u32);
        if has_key(&place) { Ok(place) } else { Err(place) }
    }
}

fn from<T: Item>(items: &[T], key: u32) -> &[T] {
    &items[items.partition_point(|item| item.key() < key)..]
}

fn earliest(items: &[impl Item]) -> LogTime {
    items.iter().filter_map(Item::deadline).min().unwrap_or(NEVER)
}

impl<T: Item> Index<u32> for Roll<T> {
    type Output = T;

    fn index(&self, key: u32) -> &T {
        let page = &self.pages[self.page_of(key)];
        &page.items()[page.search(key).expect("the item has been fetched")]
    }
}

impl<T: Item> IndexMut<u32> for Roll<T> {
    fn index_mut(&mut self, key: u32) -> &mut T {
        let page = self.page_of(key);
        self.touch(page);
        let place = self.pages[page].search(key).expect("the item has been fetched");
        &mut self.pages[page].items_mut()[place]
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let held_bytes = self.held_bytes + other.held_bytes;
        Self { held_bytes, unsaved_bytes: self.unsaved_bytes + other.unsaved_bytes }
    }
}

impl Sub for Weight {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let held_bytes = self.held_bytes - other.held_bytes;
        Self { held_bytes, unsaved_bytes: self.unsaved_bytes - other.unsaved_bytes }
    }
}

#[cfg(test)]
mod tests;
