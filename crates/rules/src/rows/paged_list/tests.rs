use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use tollgate_meter::{INSTRUCTIONS_PER_NS, Meter};
use tollgate_protocol::encode;

use super::*;
use crate::MemoryStore;

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Entry {
    key: Key,
    deadline: Option<u64>,
}

impl Item for Entry {
    const TAG: u8 = b'e';
    const PER_PAGE: usize = 6;

    fn key(&self) -> Key {
        self.key
    }

    fn deadline(&self) -> Option<LogTime> {
        self.deadline.map(LogTime)
    }
}

/// An entry of which a few fill several chapters.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Large(Entry);

impl Item for Large {
    const TAG: u8 = b'l';
    const PER_PAGE: usize = 2;
    const PAGES_PER_CHAPTER: usize = 3;

    fn key(&self) -> Key {
        self.0.key()
    }

    fn deadline(&self) -> Option<LogTime> {
        self.0.deadline()
    }
}

/// Loads pages until `read` misses none.
fn paged<T>(
    list: &PagedList<impl Item>,
    store: &MemoryStore,
    read: impl Fn() -> Result<T, Refusal>,
) -> T {
    loop {
        match read() {
            Ok(found) => return found,
            Err(_) => assert_eq!(list.load_missed(store), Some(true)),
        }
    }
}

fn filled(keys: impl IntoIterator<Item = Key>) -> PagedList<Entry> {
    let mut list = PagedList::new(AnswerNo(0));
    keys.into_iter().for_each(|key| list.put(Entry { key, deadline: None }));
    list
}

fn page_lens(list: &PagedList<Entry>) -> Vec<usize> {
    list.chapters[0].pages().iter().map(|page| page.items().len()).collect()
}

proptest! {
    #[test]
    fn it_behaves_as_a_tree_and_knows_its_weight_whenever_it_is_saved_and_read_again(
        steps in vec((0..40_u128, any::<Option<u8>>(), prop::bool::weighted(0.2)), 0..80),
    ) {
        let (mut list, mut store) = (filled([]), MemoryStore::default());
        let mut tree = BTreeMap::new();
        for (key, deadline, restarts) in steps {
            let entry = Entry { key, deadline: deadline.map(u64::from) };
            let next = paged(&list, &store, || list.first_from(key)).copied();
            prop_assert_eq!(next, tree.range(key..).next().map(|(_, &entry)| entry));
            prop_assert_eq!(paged(&list, &store, || list.find(key)), tree.get(&key));
            let last = paged(&list, &store, || list.last_up_to(key));
            prop_assert_eq!(last, tree.range(..=key).next_back().map(|(_, entry)| entry));
            let changes = list.changes();
            list.put(entry);
            tree.insert(key, entry);
            prop_assert!(list.changes() > changes && list.len() as usize == tree.len());

            let pages = list.chapters.first().map_or(&[][..], Chapter::pages);
            let held = pages.iter().filter_map(|page| page.items.get()).chain([&list.lone]).map(Vec::capacity);
            let list_bytes = size_of_val(pages) + size_of_val(&list.chapters[..]);
            let held_bytes = held.sum::<usize>() * size_of::<Entry>() + list_bytes;
            prop_assert_eq!(list.weight().held_bytes, held_bytes);
            if restarts {
                list.save(&mut store, usize::MAX);
                prop_assert_eq!(list.weight().unsaved_bytes, 0);
                list = borsh::from_slice(&encode(&list)).unwrap();
            }
        }
        let earliest = tree.values().filter_map(Item::deadline).min().unwrap_or(NEVER);
        while list.earliest() < earliest {
            let bound = list.earliest();
            for _ in 0..list.pages() {
                if list.earliest() == bound {
                    prop_assert_eq!(paged(&list, &store, || list.first_due()), None);
                    list.tighten_earliest();
                }
            }
            prop_assert!(list.earliest() > bound);
        }
        prop_assert_eq!(list.earliest(), earliest);
        let is_owed = |entry: &&Entry| entry.deadline.is_some();
        prop_assert!(list.iter_owing(&store, 0..=Key::MAX).eq(tree.values().filter(is_owed)));
        prop_assert!(list.iter_from(&store, 20).eq(tree.range(20..).map(|(_, entry)| entry)));
    }
}

proptest! {
    /// One copy stays in memory. The other is saved in small portions, and forgotten, at any time.
    #[test]
    fn chapters_behave_as_a_tree_and_cost_the_same_whatever_is_in_memory(
        steps in vec((0..90_u128, any::<Option<u8>>(), 0..4_u8, prop::bool::weighted(0.3)), 0..150),
    ) {
        let mut copies = [(); 2].map(|()| (PagedList::new(AnswerNo(0)), MemoryStore::default()));
        let mut tree = BTreeMap::new();
        for (key, deadline, then, restarts) in steps {
            let entry = Large(Entry { key, deadline: deadline.map(u64::from) });
            let next = tree.range(key..).next().map(|(_, &entry)| entry);
            tree.insert(key, entry);
            let mut seen = Vec::new();
            for (list, store) in &mut copies {
                prop_assert_eq!(paged(list, store, || list.first_from(key)).copied(), next);
                paged(list, store, || list.first_due());
                let mut meter = Meter::start();
                list.find(key).unwrap();
                list.put(entry);
                if then == 0 {
                    list.tighten(key);
                }
                let cost_ns = meter.lap();
                let due = paged(list, store, || list.first_due()).copied();
                if then == 1 && due.is_none() {
                    list.tighten_earliest();
                }
                let least = tree.values().filter_map(Item::deadline).min().unwrap_or(NEVER);
                prop_assert!(list.earliest() <= least && list.len() as usize == tree.len());
                prop_assert!(due.is_none_or(|due| due.deadline() == Some(least)));
                seen.push((cost_ns, due, list.earliest(), list.pages(), list.row_bytes()));
            }
            prop_assert_eq!(seen[0], seen[1]);
            if restarts {
                let (list, store) = &mut copies[1];
                while list.save(store, 1) == 0 {}
                prop_assert_eq!(list.weight().unsaved_bytes, 0);
                *list = borsh::from_slice(&encode(list)).unwrap();
            }
        }
        for (list, store) in &mut copies {
            let is_owed = |entry: &&Large| entry.deadline().is_some();
            prop_assert!(list.iter_owing(store, 20..=70).eq(tree.range(20..=70).map(|it| it.1).filter(is_owed)));
            prop_assert!(list.iter_from(store, 20).eq(tree.range(20..).map(|(_, entry)| entry)));
            list.save(store, usize::MAX);
        }
        let [(kept, kept_rows), (forgotten, rows)] = &copies;
        prop_assert_eq!((encode(kept), kept_rows), (encode(forgotten), rows));
    }
}

#[test]
fn a_disputes_row_lists_only_the_chapters_once_there_are_several() {
    let full = (Entry::PER_PAGE * Entry::PAGES_PER_CHAPTER) as Key;
    assert_eq!(filled(0..full).row_bytes(), Entry::PAGES_PER_CHAPTER * LISTED_BYTES);
    assert_eq!(filled(0..=2 * full).row_bytes(), 3 * LISTED_BYTES);
}

#[test]
fn keys_that_only_grow_leave_full_pages_and_any_other_key_halves_a_full_page() {
    assert_eq!(page_lens(&filled(0..14)), [6, 6, 2]);
    assert_eq!(page_lens(&filled([1, 2, 3, 4, 5, 6, 0])), [4, 3]);
    assert_eq!(page_lens(&filled([0, 1, 2, 3, 4, 5, 9, 6])), [3, 4, 1]);
}

#[test]
fn a_save_stops_after_the_page_that_uses_up_its_bytes() {
    let page_bytes = ROW_OVERHEAD_BYTES + 6 * size_of::<Entry>();
    let (mut list, mut store) = (filled(0..18), MemoryStore::default());
    assert_eq!(list.weight().unsaved_bytes, 3 * page_bytes);
    assert_eq!(list.save(&mut store, page_bytes + 1), 0);
    assert_eq!(list.weight().unsaved_bytes, page_bytes);
    assert_eq!(list.save(&mut store, page_bytes + 7), 7);
}

#[test]
fn no_page_is_read_for_what_is_owed_unless_it_has_a_deadline() {
    let mut list = filled(0..18);
    list.put(Entry { key: 7, deadline: Some(1) });
    let mut store = MemoryStore::default();
    list.save(&mut store, usize::MAX);
    let list: PagedList<Entry> = borsh::from_slice(&encode(&list)).unwrap();
    assert!(list.iter_owing(&store, 0..=Key::MAX).map(Item::key).eq([7]));
    let is_read = list.chapters[0].pages().iter().map(|page| page.items.get().is_some());
    assert!(is_read.eq([false, true, false]));
}

#[test]
fn a_page_grows_by_about_half_so_little_of_it_is_empty() {
    let capacity = |len| filled(0..len).lone.capacity();
    assert_eq!([1, 2, 5, 6].map(capacity), [1, 5, 5, 11]);
}

#[test]
fn a_lone_page_counts_toward_its_disputes_row_and_of_several_only_the_list_does() {
    const LISTED_BYTES: usize = 24;
    assert_eq!(filled(0..5).row_bytes(), LISTED_BYTES + 5 * size_of::<Entry>());
    assert_eq!(filled(0..14).row_bytes(), 3 * LISTED_BYTES);
}

#[test]
fn a_check_pays_once_for_each_page_that_it_uses_unless_that_is_in_its_disputes_row() {
    let cost_ns = |list: &PagedList<Entry>, keys: &[Key]| {
        let mut meter = Meter::start();
        keys.iter().for_each(|&key| assert!(list.page_with(key).unwrap().len() == 6));
        meter.lap() - Meter::start().lap()
    };
    let list = filled(0..12);
    let one = cost_ns(&list, &[0]);
    assert!(one > 0);
    assert_eq!([cost_ns(&list, &[0, 1]), cost_ns(&list, &[0, 6])], [one, 2 * one]);
    assert_eq!(cost_ns(&filled(0..6), &[0]), 0);
}

#[test]
fn a_split_pays_for_moving_the_whole_list_of_pages() {
    let mut list = filled(0..60);
    let mut meter = Meter::start();
    list.put(Entry { key: 60, deadline: None });
    let instructions = (meter.lap() - Meter::start().lap()) * INSTRUCTIONS_PER_NS;
    assert_eq!(instructions as usize, 10 * size_of::<Page<Entry>>());
}
