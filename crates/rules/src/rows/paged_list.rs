//! A dispute's assertions, players or stances: a sorted list whose pages are rows.
//!
//! Anyone with a stake can add to a dispute, so it has no largest size. A page has, and is read and
//! written alone. So a move costs the same few pages whether or not its dispute was in memory.
//!
//! The list of pages has no largest size either, so it is cut into chapters, which are rows too. The
//! dispute's row then lists only the chapters, with a bound on the deadlines in each.
//!
//! Nearly every list has only one page, the *lone* page. That lies in the dispute's own row, is never
//! missed, and is reached without going through a chapter. An only chapter lies in that row too.

use std::cell::{Cell, OnceCell};
use std::io;
use std::ops::{Add, RangeInclusive, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_meter::{Stamp, Unit, charge, prepaid};
use tollgate_protocol::{AnswerNo, LogTime, Refusal};

use super::MISS;
use super::store::{ROW_OVERHEAD_BYTES, Rows, Store, Table, charge_cached_row};

/// Wide enough for a player and an assertion together.
pub(crate) type Key = u128;

/// The deadline of whatever has none.
pub(crate) const NEVER: LogTime = LogTime(u64::MAX);

/// What a list says of one page or chapter: its first key, and a bound on its deadlines.
const LISTED_BYTES: usize = size_of::<Key>() + size_of::<LogTime>();

pub(crate) trait Item: BorshSerialize + BorshDeserialize + Sized {
    /// Tells its pages' rows from those of the dispute's other lists. Its capital marks the chapters'.
    const TAG: u8;
    /// A few kilobytes' worth.
    const PER_PAGE: usize;
    /// How many a contest has when it opens, and how many a usual game comes to. A page grows by these steps first.
    const USUAL: [usize; 2] = [1, 1];
    /// Their list takes a few kilobytes too.
    const PAGES_PER_CHAPTER: usize = 256;

    fn key(&self) -> Key;

    /// Of the move that it stands for, if one is owed.
    fn deadline(&self) -> Option<LogTime>;

    /// Where `key` is on a page, or where it would be.
    #[inline]
    fn search(page: &[Self], key: Key) -> Result<usize, usize> {
        page.binary_search_by_key(&key, Self::key)
    }
}

/// Each method that returns a `Result` fails with a miss if its page is not in memory.
pub(crate) struct PagedList<T> {
    answer: AnswerNo,
    /// All its items, while it has one page.
    lone: Vec<T>,
    /// There are none while it has one page. The first starts at 0.
    chapters: Vec<Chapter<T>>,
    pages: u32,
    len: u32,
    /// The least of its chapters' bounds on deadlines.
    earliest: LogTime,
    held_bytes: Cell<usize>,
    unsaved_bytes: usize,
    changes: u64,
    /// A key of the page that a rule has asked for in vain.
    missed: Cell<Option<[u8; size_of::<Key>()]>>,
}

/// What the dispute cache and the pager need of a list, whatever its items.
pub(crate) trait Pages {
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
struct Chapter<T> {
    /// Where its first page starts.
    from: Key,
    /// The least of its pages' bounds on deadlines.
    earliest: LogTime,
    #[borsh(skip, bound(serialize = "", deserialize = ""))]
    pages: OnceCell<Vec<Page<T>>>,
    /// Whether its row is out of date. A list's only chapter has no row.
    #[borsh(skip)]
    is_unsaved: bool,
    #[borsh(skip)]
    charged: Stamp,
}

/// A chapter, and a page within it.
#[derive(Clone, Copy)]
struct Place {
    chapter: usize,
    page: usize,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page<T> {
    /// It has the keys from this one up to the next page's.
    from: Key,
    /// No later than any deadline on it. To keep it exact would cost every move a search.
    earliest: LogTime,
    #[borsh(skip, bound(serialize = "", deserialize = ""))]
    items: OnceCell<Vec<T>>,
    /// What it counts for in the list's figure. Zero if its row is up to date.
    #[borsh(skip)]
    unsaved_bytes: usize,
    #[borsh(skip)]
    charged: Stamp,
}

/// Roughly what something takes in memory, and what a save would add to the store.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weight {
    pub held_bytes: usize,
    pub unsaved_bytes: usize,
}

impl<T: Item> PagedList<T> {
    pub fn new(answer: AnswerNo) -> Self {
        Self {
            answer,
            lone: Vec::new(),
            chapters: Vec::new(),
            pages: 1,
            len: 0,
            earliest: NEVER,
            held_bytes: Cell::new(0),
            unsaved_bytes: 0,
            changes: 0,
            missed: Cell::new(None),
        }
    }

    /// A list of one page. Its `items` are in order, and none has a deadline before `earliest`.
    pub fn of(answer: AnswerNo, items: Vec<T>, earliest: LogTime) -> Self {
        assert!(items.len() <= T::PER_PAGE, "the items fit a page");
        Self {
            len: items.len() as u32,
            earliest,
            held_bytes: Cell::new(items.capacity() * size_of::<T>()),
            unsaved_bytes: unsaved_bytes(&items),
            lone: items,
            ..Self::new(answer)
        }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    /// No later than any of its deadlines.
    pub fn earliest(&self) -> LogTime {
        self.earliest
    }

    #[inline]
    pub fn find(&self, key: Key) -> Result<Option<&T>, Refusal> {
        let items = self.page_with(key)?;
        Ok(T::search(items, key).ok().map(|index| &items[index]))
    }

    #[inline]
    pub fn fetch(&self, key: Key) -> Result<&T, Refusal> {
        self.find(key)?.ok_or(Refusal::OutOfTurn)
    }

    /// The page that has `key`, or would have. A transaction fetches all its pages before it
    /// changes any.
    #[inline]
    pub fn page_with(&self, key: Key) -> Result<&[T], Refusal> {
        self.lone_page().map_or_else(|| self.resident(key).ok_or(MISS), Ok)
    }

    /// All its items, if they fit one page.
    #[inline]
    pub fn lone_page(&self) -> Option<&[T]> {
        self.chapters.is_empty().then_some(&self.lone)
    }

    /// The first item whose key is at least `key`.
    pub fn first_from(&self, key: Key) -> Result<Option<&T>, Refusal> {
        let mut next = Some(key);
        while let Some(key) = next {
            if let Some(item) = from(self.page_with(key)?, key).first() {
                return Ok(Some(item));
            }
            next = self.next_page(key);
        }
        Ok(None)
    }

    /// The last item whose key is at most `key`. No item is ever removed, so every page but the first
    /// has one at its start.
    pub fn last_up_to(&self, key: Key) -> Result<Option<&T>, Refusal> {
        let items = self.page_with(key)?;
        Ok(items[..items.partition_point(|item| item.key() <= key)].last())
    }

    /// The items from `key` on, in order. It is for queries, which may wait for the store.
    pub fn iter_from(&self, store: &impl Store, key: Key) -> impl Iterator<Item = &T> {
        let mut next = Some(key);
        let pages = std::iter::from_fn(move || {
            let key = next.take()?;
            let items = self.load(store, key)?;
            next = self.next_page(key);
            Some(from(items, key))
        });
        pages.flatten()
    }

    /// The items among `keys` that have a deadline. It is for queries too, and reads no page that has none.
    pub fn iter_owing(
        &self,
        store: &impl Store,
        keys: RangeInclusive<Key>,
    ) -> impl Iterator<Item = &T> {
        let (first, last) = (*keys.start(), *keys.end());
        let chapters = match self.lone_page() {
            Some(_) => [].iter(),
            None => self.chapters[self.chapter_of(first)..=self.chapter_of(last)].iter(),
        };
        let chapters = chapters.filter(|chapter| chapter.earliest < NEVER);
        let pages = chapters.map_while(|chapter| self.load_chapter(store, chapter));
        let pages =
            pages.flat_map(move |pages| &pages[page_of(pages, first)..=page_of(pages, last)]);
        let pages = pages.filter(|page| page.earliest < NEVER);
        let items = pages.map_while(|page| self.load(store, page.from)).flatten();
        self.lone
            .iter()
            .chain(items)
            .filter(move |item| keys.contains(&item.key()) && item.deadline().is_some())
    }

    /// Adds or replaces an item whose key has been looked for. Only this may bring a deadline.
    #[inline]
    pub fn put(&mut self, item: T) {
        self.changes += 1;
        let earliest = self.earliest;
        self.earliest = earliest.min(item.deadline().unwrap_or(NEVER));
        let found = self.lone_page().map(|page| T::search(page, item.key()));
        match found.filter(|found| found.is_ok() || self.lone.len() < T::PER_PAGE) {
            Some(found) => {
                self.len += u32::from(found.is_err());
                *self.held_bytes.get_mut() += put_at(&mut self.lone, found, item);
                self.unsaved_bytes = unsaved_bytes(&self.lone);
            }
            None => self.put_in_chapter(item, earliest),
        }
    }

    /// The item that is due at [`earliest`](Self::earliest), if that bound is exact.
    pub fn first_due(&self) -> Result<Option<&T>, Refusal> {
        let items = self.page_with(self.earliest_page()?)?;
        Ok(items.iter().find(|item| item.deadline() == Some(self.earliest)))
    }

    /// Moves [`earliest`](Self::earliest) on, after no item was found to be due then.
    pub fn tighten_earliest(&mut self) {
        self.tighten(self.earliest_page().expect("the page has been fetched"));
    }

    /// Makes the bound on deadlines exact for the page that has `key`.
    pub fn tighten(&mut self, key: Key) {
        if let Some(page) = self.lone_page() {
            charge(Unit::CopiedByte, LISTED_BYTES);
            self.earliest = earliest(page);
            return;
        }
        let at = self.place(key);
        self.charge_search(&self.chapters[at.chapter]);
        let exact = earliest(self.page(at).items());
        let chapter = &mut self.chapters[at.chapter];
        let bound = std::mem::replace(&mut chapter.pages_mut()[at.page].earliest, exact);
        if bound == chapter.earliest {
            chapter.tighten();
        }
        if bound == self.earliest {
            self.earliest = self.chapters.iter().map(|it| it.earliest).min().unwrap_or(NEVER);
        }
        if bound != exact {
            self.touch_chapter(at.chapter);
        }
    }

    /// Whether its chapters have rows of their own. The first is split as soon as it is too long.
    fn has_chapters(&self) -> bool {
        self.pages() > T::PAGES_PER_CHAPTER
    }

    /// What the list of its chapters, or else of its pages, takes in the dispute's row.
    fn listed_bytes(&self) -> usize {
        LISTED_BYTES * if self.has_chapters() { self.chapters.len() } else { self.pages() }
    }

    /// Pays for going through the chapters, and through the pages of one.
    fn charge_search(&self, chapter: &Chapter<T>) {
        let apart = if self.has_chapters() { chapter.pages().len() } else { 0 };
        charge(Unit::CopiedByte, self.listed_bytes() + apart * LISTED_BYTES);
    }

    /// The first key of the page whose bound is the list's.
    fn earliest_page(&self) -> Result<Key, Refusal> {
        if self.lone_page().is_some() {
            charge(Unit::CopiedByte, LISTED_BYTES);
            return Ok(0);
        }
        let chapter = self.chapters.iter().find(|chapter| chapter.earliest == self.earliest);
        let chapter = chapter.expect("the least of the chapters' is one of them");
        let pages = self.resident_chapter(chapter, chapter.from).ok_or(MISS)?;
        self.charge_search(chapter);
        let page = pages.iter().find(|page| page.earliest == self.earliest);
        Ok(page.expect("the least of the pages' is one of them").from)
    }

    fn chapter_of(&self, key: Key) -> usize {
        self.chapters[1..].partition_point(|chapter| chapter.from <= key)
    }

    /// Where `key` belongs, if its chapter has been fetched.
    fn place(&self, key: Key) -> Place {
        let chapter = self.chapter_of(key);
        Place { chapter, page: page_of(self.chapters[chapter].pages(), key) }
    }

    fn page(&self, at: Place) -> &Page<T> {
        &self.chapters[at.chapter].pages()[at.page]
    }

    fn page_mut(&mut self, at: Place) -> &mut Page<T> {
        &mut self.chapters[at.chapter].pages_mut()[at.page]
    }

    /// The first key of the page after the one that has `key`, which has been fetched.
    fn next_page(&self, key: Key) -> Option<Key> {
        self.chapters.first()?;
        let at = self.place(key);
        let page = self.chapters[at.chapter].pages().get(at.page + 1);
        page.map(|page| page.from).or_else(|| Some(self.chapters.get(at.chapter + 1)?.from))
    }

    /// Notes a miss if `part`, which has `key`, is not in memory.
    fn or_miss<'a, P>(&self, part: &'a OnceCell<Vec<P>>, key: Key) -> Option<&'a [P]> {
        if part.get().is_none() {
            self.missed.set(Some(key.to_le_bytes()));
        }
        part.get().map(Vec::as_slice)
    }

    fn resident_chapter<'a>(&self, chapter: &'a Chapter<T>, key: Key) -> Option<&'a [Page<T>]> {
        let pages = self.or_miss(&chapter.pages, key)?;
        if self.has_chapters() && chapter.charged.is_first_use() {
            charge_cached_row(pages.len() * LISTED_BYTES);
        }
        Some(pages)
    }

    #[cold]
    fn resident(&self, key: Key) -> Option<&[T]> {
        let pages = self.resident_chapter(&self.chapters[self.chapter_of(key)], key)?;
        let page = &pages[page_of(pages, key)];
        let items = self.or_miss(&page.items, key)?;
        if page.charged.is_first_use() {
            charge_cached_row(size_of_val(items));
        }
        Some(items)
    }

    fn load_chapter<'a>(
        &self,
        store: &dyn Store,
        chapter: &'a Chapter<T>,
    ) -> Option<&'a [Page<T>]> {
        if chapter.pages.get().is_none() {
            let key = chapter.key(self.answer);
            let pages: Vec<Page<T>> = prepaid(|| store.read_kept(Table::Pages, &key))?;
            self.held_bytes.update(|bytes| bytes + size_of_val(&pages[..]));
            chapter.pages.get_or_init(|| pages);
        }
        self.resident_chapter(chapter, chapter.from)
    }

    fn load(&self, store: &dyn Store, key: Key) -> Option<&[T]> {
        if let Some(page) = self.lone_page() {
            return Some(page);
        }
        let pages = self.load_chapter(store, &self.chapters[self.chapter_of(key)])?;
        let page = &pages[page_of(pages, key)];
        if page.items.get().is_none() {
            let items: Vec<T> = prepaid(|| store.read_kept(Table::Pages, &page.key(self.answer)))?;
            self.held_bytes.update(|bytes| bytes + items.capacity() * size_of::<T>());
            page.items.get_or_init(|| items);
        }
        self.page_with(key).ok()
    }

    /// See [`put`](Self::put). A lone page that is full becomes the first of a chapter.
    #[cold]
    fn put_in_chapter(&mut self, item: T, lone_earliest: LogTime) {
        if self.lone_page().is_some() {
            let page = Page {
                earliest: lone_earliest,
                unsaved_bytes: self.unsaved_bytes,
                ..Page::new(0, std::mem::take(&mut self.lone))
            };
            self.chapters = vec![Chapter::new(vec![page])];
            *self.held_bytes.get_mut() += size_of::<Page<T>>();
        }
        let (mut at, key) = (self.place(item.key()), item.key());
        let mut found = T::search(self.page(at).items(), key);
        if let Err(index) = found
            && self.page(at).items().len() == T::PER_PAGE
        {
            self.split(at, index, key);
            at = self.place(key);
            found = T::search(self.page(at).items(), key);
        }
        let deadline = item.deadline().unwrap_or(NEVER);
        if deadline < self.page(at).earliest {
            self.touch_chapter(at.chapter);
        }
        let chapter = &mut self.chapters[at.chapter];
        chapter.earliest = chapter.earliest.min(deadline);
        let page = &mut chapter.pages_mut()[at.page];
        page.earliest = page.earliest.min(deadline);
        self.len += u32::from(found.is_err());
        *self.held_bytes.get_mut() += put_at(page.items_mut(), found, item);
        self.touch(at);
    }

    /// Makes room for `key` at `index` in a full page. Keys that only grow leave full pages behind.
    fn split(&mut self, at: Place, index: usize, key: Key) {
        charge(Unit::CopiedByte, size_of_val(self.chapters[at.chapter].pages()));
        let is_last = self.next_page(key).is_none() && index == T::PER_PAGE;
        let kept = if is_last { T::PER_PAGE } else { T::PER_PAGE / 2 };
        let moved = self.page_mut(at).items_mut().split_off(kept);
        *self.held_bytes.get_mut() += moved.capacity() * size_of::<T>() + size_of::<Page<T>>();
        let page = Page::new(moved.first().map_or(key, T::key), moved);
        self.chapters[at.chapter].pages_mut().insert(at.page + 1, page);
        self.pages += 1;
        self.touch(at);
        self.touch(Place { page: at.page + 1, ..at });
        self.touch_chapter(at.chapter);
        if self.chapters[at.chapter].pages().len() > T::PAGES_PER_CHAPTER {
            self.split_chapter(at.chapter, is_last);
        }
    }

    fn split_chapter(&mut self, place: usize, is_last: bool) {
        charge(Unit::CopiedByte, size_of_val(&self.chapters[..]));
        let chapter = &mut self.chapters[place];
        charge(Unit::CopiedByte, size_of_val(chapter.pages()));
        let kept = if is_last { T::PAGES_PER_CHAPTER } else { T::PAGES_PER_CHAPTER / 2 };
        let moved = chapter.pages_mut().split_off(kept);
        chapter.tighten();
        self.chapters.insert(place + 1, Chapter::new(moved));
        self.touch_chapter(place + 1);
    }

    fn touch(&mut self, at: Place) {
        let page = self.page_mut(at);
        let bytes = unsaved_bytes(page.items());
        let before = std::mem::replace(&mut page.unsaved_bytes, bytes);
        self.unsaved_bytes = self.unsaved_bytes + bytes - before;
    }

    fn touch_chapter(&mut self, place: usize) {
        if self.has_chapters() && !std::mem::replace(&mut self.chapters[place].is_unsaved, true) {
            self.unsaved_bytes += Chapter::<T>::UNSAVED_BYTES;
        }
    }
}

impl<T: Item> Pages for PagedList<T> {
    fn pages(&self) -> usize {
        self.pages as usize
    }

    fn row_bytes(&self) -> usize {
        self.listed_bytes() + size_of_val(&self.lone[..])
    }

    fn weight(&self) -> Weight {
        let held_bytes = self.held_bytes.get() + size_of_val(&self.chapters[..]);
        Weight { held_bytes, unsaved_bytes: self.unsaved_bytes }
    }

    fn changes(&self) -> u64 {
        self.changes
    }

    fn load_missed(&self, store: &dyn Store) -> Option<bool> {
        let key = Key::from_le_bytes(self.missed.get()?);
        self.missed.set(None);
        Some(self.load(store, key).is_some())
    }

    fn save(&mut self, store: &mut dyn Store, mut bytes: usize) -> usize {
        if self.lone_page().is_some() && bytes > 0 {
            self.unsaved_bytes = 0;
        }
        for chapter in self.chapters.iter_mut() {
            let Some(pages) = chapter.pages.get_mut() else { continue };
            for page in pages.iter_mut().filter(|page| page.unsaved_bytes > 0) {
                if bytes == 0 {
                    return 0;
                }
                store.write(Table::Pages, &page.key(self.answer), &page.items());
                bytes = bytes.saturating_sub(page.unsaved_bytes);
                self.unsaved_bytes -= std::mem::take(&mut page.unsaved_bytes);
            }
            if bytes > 0 && std::mem::take(&mut chapter.is_unsaved) {
                store.write(Table::Pages, &chapter.key(self.answer), &chapter.pages());
                bytes = bytes.saturating_sub(Chapter::<T>::UNSAVED_BYTES);
                self.unsaved_bytes -= Chapter::<T>::UNSAVED_BYTES;
            }
        }
        bytes
    }
}

impl<T: Item> BorshSerialize for PagedList<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.answer, self.pages).serialize(writer)?;
        if self.lone_page().is_some() {
            (Key::MIN, self.earliest).serialize(writer)?;
        } else if self.has_chapters() {
            self.chapters.serialize(writer)?;
        } else {
            self.chapters[0].pages().iter().try_for_each(|page| page.serialize(writer))?;
        }
        (self.len, self.earliest).serialize(writer)?;
        self.lone_page().map_or(Ok(()), |page| page.serialize(writer))
    }
}

impl<T: Item> BorshDeserialize for PagedList<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (answer, pages) = BorshDeserialize::deserialize_reader(reader)?;
        let mut list = Self { pages, ..Self::new(answer) };
        if list.has_chapters() {
            list.chapters = Vec::deserialize_reader(reader)?;
        } else {
            let mut listed = Vec::with_capacity(list.pages());
            for _ in 0..pages {
                listed.push(Page::deserialize_reader(reader)?);
            }
            if pages > 1 {
                list.held_bytes.set(size_of_val(&listed[..]));
                list.chapters = vec![Chapter::new(listed)];
            }
        }
        (list.len, list.earliest) = BorshDeserialize::deserialize_reader(reader)?;
        if pages == 1 {
            list.lone = Vec::deserialize_reader(reader)?;
            list.held_bytes.set(list.lone.capacity() * size_of::<T>());
        }
        Ok(list)
    }
}

impl<T: Item> Chapter<T> {
    /// What one that has changed counts for in the list's figure.
    const UNSAVED_BYTES: usize = ROW_OVERHEAD_BYTES + T::PAGES_PER_CHAPTER * LISTED_BYTES;

    fn new(pages: Vec<Page<T>>) -> Self {
        let mut chapter = Self {
            from: pages[0].from,
            earliest: NEVER,
            pages: pages.into(),
            is_unsaved: false,
            charged: Stamp::default(),
        };
        chapter.tighten();
        chapter
    }

    fn key(&self, answer: AnswerNo) -> [u8; 25] {
        row_key(answer, T::TAG.to_ascii_uppercase(), self.from)
    }

    fn pages(&self) -> &[Page<T>] {
        self.pages.get().expect("the chapter has been fetched")
    }

    fn pages_mut(&mut self) -> &mut Vec<Page<T>> {
        self.pages.get_mut().expect("the chapter has been fetched")
    }

    fn tighten(&mut self) {
        self.earliest = self.pages().iter().map(|page| page.earliest).min().unwrap_or(NEVER);
    }
}

impl<T: Item> Page<T> {
    fn new(from: Key, items: Vec<T>) -> Self {
        Self {
            from,
            earliest: earliest(&items),
            items: items.into(),
            unsaved_bytes: 0,
            charged: Stamp::default(),
        }
    }

    fn key(&self, answer: AnswerNo) -> [u8; 25] {
        row_key(answer, T::TAG, self.from)
    }

    fn items(&self) -> &[T] {
        self.items.get().expect("the page has been fetched")
    }

    fn items_mut(&mut self) -> &mut Vec<T> {
        self.items.get_mut().expect("the page has been fetched")
    }
}

/// Replaces the item that was `found`, or adds one. Gives the bytes by which the page's memory has grown.
#[inline]
fn put_at<T: Item>(page: &mut Vec<T>, found: Result<usize, usize>, item: T) -> usize {
    let before = page.capacity();
    match found {
        Ok(place) => page[place] = item,
        Err(place) => {
            // To double would leave a third of a storm's memory empty.
            if page.len() == before {
                let usual = T::USUAL.into_iter().find(|&usual| usual > before);
                page.reserve_exact(usual.map_or(before / 2 + 4, |usual| usual - before));
            }
            page.insert(place, item);
        }
    }
    (page.capacity() - before) * size_of::<T>()
}

/// What a page that has changed counts for in its list's figure.
fn unsaved_bytes<T>(page: &[T]) -> usize {
    ROW_OVERHEAD_BYTES + size_of_val(page)
}

fn row_key(answer: AnswerNo, tag: u8, from: Key) -> [u8; 25] {
    let mut key = [tag; 25];
    key[..8].copy_from_slice(&answer.0.to_be_bytes());
    key[9..].copy_from_slice(&from.to_be_bytes());
    key
}

fn page_of<T>(pages: &[Page<T>], key: Key) -> usize {
    pages[1..].partition_point(|page| page.from <= key)
}

fn from<T: Item>(items: &[T], key: Key) -> &[T] {
    &items[items.partition_point(|item| item.key() < key)..]
}

fn earliest(items: &[impl Item]) -> LogTime {
    items.iter().filter_map(Item::deadline).min().unwrap_or(NEVER)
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
