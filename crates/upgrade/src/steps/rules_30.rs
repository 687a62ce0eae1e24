//! From version 30 of the rules to 35.
//!
//! Version 35 only adds fields, and each gets the value that says that nothing of its kind has happened.
//! Two things have changed their form: an audit that was put off waits for the next draw, and the list of
//! a very large dispute's pages is cut into chapters.

use std::collections::BTreeMap;
use std::io;
use std::iter::Peekable;

use tollgate_judge_state::host::Rows;
use tollgate_protocol::encode;
use tollgate_wire::Row;

use super::State;
use super::frozen::*;
use super::rewriter::Rewriter;

const ACCOUNTS: u8 = 1;
const ANSWERS: u8 = 2;
const LIVE_DISPUTES: u8 = 6;
const ENDED_DISPUTES: u8 = 7;
const PAGES: u8 = 8;
/// A page's key is its answer's number, one of these, and its first item's key.
const GAMES_TAG: u8 = b'g';
const SPOTS_TAG: u8 = b's';
const PAGES_PER_CHAPTER: usize = 256;
/// `None`, `false`, or an enum's first case.
const NOTHING: u8 = 0;

pub fn convert(mut state: State) -> io::Result<State> {
    let head = Rewriter::row(&state.take(b"head")?, head)?;
    state.put(b"head", head);
    let chain = Rewriter::row(&state.take(b"chain")?, chain)?;
    state.put(b"chain", chain);
    let old = state.others;
    state.others = Box::new(move || {
        Ok(Box::new(Converted { old: old()?.peekable(), chapters: Chapters::new() }))
    });
    Ok(state)
}

/// New rows of the table of pages, by key. Disputes come before that table, and very few have any.
type Chapters = BTreeMap<Vec<u8>, Vec<u8>>;

struct Converted {
    old: Peekable<Rows>,
    chapters: Chapters,
}

impl Iterator for Converted {
    type Item = io::Result<Row>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.old.peek().and_then(|row| row.as_ref().ok());
        let is_due = |key: &[u8]| next.is_none_or(|row| (PAGES, key) < (row.table, &row.key));
        if let Some(chapter) = self.chapters.first_entry().filter(|it| is_due(it.key())) {
            let (key, value) = chapter.remove_entry();
            return Some(Ok(Row { table: PAGES, key: key.into(), value: value.into() }));
        }
        Some(self.old.next()?.and_then(|row| convert_row(row, &mut self.chapters)))
    }
}

fn convert_row(row: Row, chapters: &mut Chapters) -> io::Result<Row> {
    let value = match (row.table, row.key.get(size_of::<u64>())) {
        (ACCOUNTS, _) => Rewriter::row(&row.value, account),
        (ANSWERS, _) => Rewriter::row(&row.value, answer),
        (LIVE_DISPUTES | ENDED_DISPUTES, _) => {
            Rewriter::row(&row.value, |it| dispute(it, chapters))
        }
        (PAGES, Some(&GAMES_TAG)) => Rewriter::row(&row.value, |it| it.each(game)),
        (PAGES, Some(&SPOTS_TAG)) => Rewriter::row(&row.value, |it| it.each(spot)),
        _ => return Ok(row),
    };
    Ok(Row { value: value?.into(), ..row })
}

fn chain(row: &mut Rewriter) -> io::Result<()> {
    let [_number, _term, index, _now] = row.keep::<[u64; 4]>()?;
    row.keep::<([Hash; 2], u64)>()?;
    // Where the term began, and no milestones.
    row.add((index, 0_u32))
}

fn head(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<(u64, Terms, u64)>()?;
    // A model has no tokenizer until the operator registers it again.
    row.each(|row| row.keep::<Manifest>().and_then(|_| row.add(NOTHING)))?;
    // Stretches, counts, the claims' hash, a sequence number and two cursors.
    row.keep::<(Vec<u64>, [u64; 9], Hash, [u64; 3])>()?;
    // An empty queue of tokens that are due to expire.
    row.add([0_u64; 2])?;
    row.keep::<u64>()?;
    row.each(|undrawn| {
        undrawn.keep::<u64>()?;
        commission(undrawn)?;
        undrawn.keep::<u64>().map(drop)
    })?;
    row.keep::<(u64, Vec<u64>, bool)>().map(drop)
}

fn account(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<AccountStart>()?;
    // No raises.
    row.add(NOTHING)?;
    row.keep::<Offering>()?;
    // It may sell any model.
    row.add(NOTHING)?;
    row.keep::<(Option<Hash>, u64)>()?;
    row.optional(|auditor| {
        auditor.keep::<Option<(u64, bool)>>()?;
        // No audit waits for the seat, and it has tried none that was put off.
        auditor.each(|seat| seat.keep::<Seat>().and_then(|_| seat.add((NOTHING, 0_u64))))
    })
}

fn commission(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<(Hash, u64, bool)>()?;
    // No auditor has refunded it.
    row.add(NOTHING)
}

fn answer(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<AnswerStart>()?;
    row.optional(|audit| {
        commission(audit)?;
        audit.keep::<(u64, Option<AccountNo>)>()?;
        match audit.peek()? {
            AuditStage::Deferred(..) => audit.take::<AuditStage>().and_then(|_| audit.add(NOTHING)),
            _ => audit.keep::<AuditStage>().map(drop),
        }
    })?;
    row.keep::<([u64; 2], Status, bool)>()?;
    // It is not known to be late.
    row.add(NOTHING)
}

fn dispute(row: &mut Rewriter, chapters: &mut Chapters) -> io::Result<()> {
    const TAKEN_OVER: u8 = 2;
    answer(row)?;
    // The server's allowance and lag.
    row.keep::<[u64; 3]>()?;
    if row.keep::<u8>()? == TAKEN_OVER {
        // The standby got no allowance of its own, so every move counts as demanded after the takeover.
        row.add(0_u64)?;
    }
    paged_list(row, SPOTS_TAG, spot, chapters)?;
    paged_list(row, GAMES_TAG, game, chapters)?;
    row.keep::<(Followers, u32)>()?;
    // No resumptions.
    row.add(0_u32)?;
    row.keep::<DisputeEnd>().map(drop)
}

fn paged_list(
    row: &mut Rewriter,
    tag: u8,
    item: fn(&mut Rewriter) -> io::Result<()>,
    chapters: &mut Chapters,
) -> io::Result<()> {
    let answer = row.keep::<u64>()?;
    let pages = row.peek::<Vec<Page>>()?;
    if pages.len() <= PAGES_PER_CHAPTER {
        row.keep::<Vec<Page>>()?;
    } else {
        row.take::<Vec<Page>>()?;
        let mut listed = vec![];
        for chapter in pages.chunks(PAGES_PER_CHAPTER) {
            let from = chapter[0].0;
            listed.push((from, chapter.iter().fold(u64::MAX, |least, page| least.min(page.1))));
            let key = encode(&(answer.to_be_bytes(), tag.to_ascii_uppercase(), from.to_be_bytes()));
            chapters.insert(key, encode(&chapter.to_vec()));
        }
        row.add((pages.len() as u32, listed))?;
    }
    // Its length, and a bound on its deadlines.
    row.keep::<(u32, u64)>()?;
    if pages.len() == 1 { row.each(item) } else { Ok(()) }
}

fn spot(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<SpotStart>()?;
    // A standby has no grace there.
    row.add(NOTHING)?;
    row.keep::<SpotEnd>().map(drop)
}

fn game(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<GameStart>()?;
    // It has never been resumed.
    row.add(0_u8)?;
    row.keep::<u32>().map(drop)
}

#[test]
fn a_long_list_of_pages_becomes_chapters_that_are_rows_in_their_place_among_the_pages() {
    let pages = Vec::from_iter((0..257_u32).map(|page| (page * 128, 900 - u64::from(page))));
    let mut chapters = Chapters::new();
    let old = encode(&(7_u64, &pages, 32_800_u32, 644_u64));
    let new = Rewriter::row(&old, |row| paged_list(row, GAMES_TAG, game, &mut chapters)).unwrap();
    let listed: Vec<Page> = vec![(0, 645), (32_768, 644)];
    assert_eq!(new, encode(&(7_u64, 257_u32, listed, 32_800_u32, 644_u64)));

    let row = |answer: u64, tag: u8, from: u32, value: Vec<u8>| {
        let key = encode(&(answer.to_be_bytes(), tag, from.to_be_bytes()));
        Row { table: PAGES, key: key.into(), value: value.into() }
    };
    let [before, after] = [6, 7].map(|answer| row(answer, GAMES_TAG, 0, encode(&0_u32)));
    let old: Rows = Box::new([before.clone(), after.clone()].into_iter().map(Ok));
    let rows = Vec::from_iter(Converted { old: old.peekable(), chapters }.map(Result::unwrap));
    let first = row(7, b'G', 0, encode(&pages[..256].to_vec()));
    let second = row(7, b'G', 32_768, encode(&pages[256..].to_vec()));
    assert_eq!(rows, [before, first, second, after]);
}
