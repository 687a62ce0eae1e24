//! Reads the disputes of version 35, each from its rows in four tables.
//!
//! The fifth has the server's dissections in open games. Those games start again, so it is not read.

use std::collections::BTreeMap;
use std::io;
use std::iter::{self, Peekable};

use borsh::BorshDeserialize;
use bytes::Bytes;
use tollgate_judge_state::host::Rows;
use tollgate_protocol::{By, Credits, Interval, Root, Work};
use tollgate_rules::{EarlierDispute, EarlierGame, EarlierPayout, EarlierRound};

use super::fields;
use crate::backup::damaged;
use crate::steps::frozen::{AccountNo, Lead, Page};
use crate::steps::rewriter::Rewriter;
use crate::steps::spill::Spill;

const LIVE: u8 = 6;
const ENDED: u8 = 7;
const PAGES: u8 = 8;
const PROOFS: u8 = 10;
const PAGES_PER_CHAPTER: u32 = 256;

/// One answer's rows in one table, by what their keys have after its number.
type AnswersRows = BTreeMap<Bytes, Bytes>;

#[derive(BorshDeserialize)]
struct Subgame {
    no: u32,
    interval: Interval,
    roots: [Root; 2],
    state: SubgameState,
    _standby: (Option<AccountNo>, Grace),
    _sequence_and_parent: (u64, Option<u32>),
    branches: Vec<(u8, u32)>,
    _round_and_picks: (u8, u128),
    challengers_effort: [Work; 2],
    _arrivals_and_queue: [u32; 3],
}

#[derive(BorshDeserialize)]
enum SubgameState {
    Demanded { _deadline: u64, effort: [Work; 2] },
    Dissected,
    Unproven,
    Upheld,
}

#[derive(BorshDeserialize)]
enum Grace {
    None,
    Unused { _ms: u64 },
    Added { _ms: u64 },
}

#[derive(BorshDeserialize)]
enum Cover {
    Unused,
    Lodged,
    TakenOver { _sequence: u64 },
}

#[derive(BorshDeserialize)]
struct Game {
    challenger: AccountNo,
    subgame: u32,
    /// A lost game has the time of its loss here.
    deadline: Option<u64>,
    _sequence: Option<u64>,
    standing: Standing,
    _behind: AccountNo,
    deposit: u16,
    is_over_cap: bool,
    is_backed_by_seat: bool,
    fees_paid: u8,
    resumptions: u8,
    rank: u32,
}

#[derive(BorshDeserialize)]
enum Standing {
    Following,
    Playing,
    Queued,
    Lost(By),
}

/// It releases the followers, then the games, and then clears the subgames away.
#[derive(Default, BorshDeserialize)]
struct Payout {
    reward: [Credits; 3],
    auditor: Option<AccountNo>,
    finder: Option<(u32, AccountNo)>,
    followers_done: u32,
    games_from: AccountNo,
    subgames_done: u32,
}

/// Joins the tables, each of which is in order of answer.
pub struct Disputes {
    live: Peekable<Rows>,
    ended: Peekable<Rows>,
    pages: Peekable<Rows>,
    proofs: Peekable<Rows>,
}

impl Disputes {
    pub fn new(mut tables: BTreeMap<u8, Spill>) -> io::Result<Self> {
        let mut open = |table| match tables.remove(&table) {
            Some(spill) => spill.finish()?().map(Iterator::peekable),
            None => Ok((Box::new(iter::empty()) as Rows).peekable()),
        };
        Ok(Self {
            live: open(LIVE)?,
            ended: open(ENDED)?,
            pages: open(PAGES)?,
            proofs: open(PROOFS)?,
        })
    }

    /// The next dispute, with its answer's key.
    pub fn next(&mut self) -> io::Result<Option<(Bytes, EarlierDispute)>> {
        let is_live = match (self.live.peek(), self.ended.peek()) {
            (Some(Ok(live)), Some(Ok(ended))) => live.key < ended.key,
            (live, _) => live.is_some(),
        };
        let table = if is_live { &mut self.live } else { &mut self.ended };
        let Some(row) = table.next().transpose()? else { return Ok(None) };
        let pages = rows_of(&row.key, &mut self.pages)?;
        let proofs = rows_of(&row.key, &mut self.proofs)?;
        let mut dispute = None;
        let answer = Rewriter::row(&row.value, |row| {
            fields::answer(row)?;
            read_dispute(row, &pages, &proofs).map(|read| dispute = Some(read))
        })?;
        Ok(dispute.map(|dispute| (row.key, EarlierDispute { answer, ..dispute })))
    }
}

fn rows_of(answer: &[u8], table: &mut Peekable<Rows>) -> io::Result<AnswersRows> {
    let mut rows = AnswersRows::new();
    let is_later = |key: &[u8]| key > answer && !key.starts_with(answer);
    while let Some(row) = table.next_if(|row| !row.as_ref().is_ok_and(|row| is_later(&row.key))) {
        let row = row?;
        if !row.key.starts_with(answer) {
            return Err(damaged());
        }
        rows.insert(row.key.slice(answer.len()..), row.value);
    }
    Ok(rows)
}

/// All of a dispute but its answer.
fn read_dispute(
    row: &mut Rewriter,
    pages: &AnswersRows,
    proofs: &AnswersRows,
) -> io::Result<EarlierDispute> {
    let _allowance: ([u64; 3], Cover) = row.take()?;
    let subgames: Vec<Subgame> = read_list(row, pages, b's')?;
    let games: Vec<Game> = read_list(row, pages, b'g')?;
    let followers: Vec<(AccountNo, u16, bool)> = row.take()?;
    let _lead_and_counts: (Lead, [u32; 2]) = row.take()?;
    let fees_advanced = row.take()?;
    let deposits = row.take()?;
    let _stirred: Vec<u32> = row.take()?;
    let payout: Option<Payout> = row.take()?;
    let alarm: Option<u64> = row.take()?;

    let mut dispute = EarlierDispute {
        answer: Vec::new(),
        is_live: alarm.is_some(),
        rounds: rounds(&subgames, proofs),
        games: Vec::new(),
        deposits,
        fees_advanced,
        debts: Vec::new(),
        payout: payout.as_ref().map(
            |&Payout { reward, auditor, finder, subgames_done, .. }| EarlierPayout {
                reward,
                auditor,
                finder,
                is_complete: subgames_done > 0,
            },
        ),
    };
    let done = payout.unwrap_or_default();
    for (place, (challenger, rank, is_over_cap)) in (0..).zip(followers) {
        dispute.games.push(EarlierGame {
            challenger,
            is_released: place < done.followers_done,
            fees_paid: 1,
            rank: rank.into(),
            is_over_cap,
            ..EarlierGame::default()
        });
    }
    for game in games {
        let loss = if let Standing::Lost(by) = game.standing { Some(by) } else { None };
        let is_released = game.challenger < done.games_from;
        let subgame = subgames.get(game.subgame as usize).ok_or_else(damaged)?;
        if game.deadline.is_some() && loss.is_none() && !is_released {
            dispute.debts.push((Some(game.challenger), subgame.challengers_effort));
        }
        dispute.games.push(EarlierGame {
            challenger: game.challenger,
            round: game.subgame,
            loss,
            is_released,
            timeouts: game.resumptions,
            deposit: game.deposit,
            fees_paid: game.fees_paid,
            rank: game.rank,
            is_over_cap: game.is_over_cap,
            is_backed_by_seat: game.is_backed_by_seat,
        });
    }
    for subgame in subgames.iter().skip(done.subgames_done as usize) {
        if let SubgameState::Demanded { effort, .. } = subgame.state {
            dispute.debts.push((None, effort));
        }
    }
    Ok(dispute)
}

fn rounds(subgames: &[Subgame], proofs: &AnswersRows) -> Vec<EarlierRound> {
    let mut picks = BTreeMap::new();
    let round = |subgame: &Subgame| {
        picks.extend(subgame.branches.iter().map(|&(segment, to)| (to, (subgame.no, segment))));
        EarlierRound {
            pick: picks.remove(&subgame.no),
            interval: subgame.interval,
            roots: subgame.roots,
            proof: proofs.get(&subgame.no.to_be_bytes()[..]).map(|proof| proof[..].into()),
        }
    };
    subgames.iter().map(round).collect()
}

/// A list's only page is in the dispute's row. Otherwise each is a row, whose key has the list's `tag`.
fn read_list<T: BorshDeserialize>(
    row: &mut Rewriter,
    pages: &AnswersRows,
    tag: u8,
) -> io::Result<Vec<T>> {
    let _answer: u64 = row.take()?;
    let page_count: u32 = row.peek()?;
    if page_count > PAGES_PER_CHAPTER {
        row.take::<u32>()?;
    }
    let _pages_or_chapters: Vec<Page> = row.take()?;
    let (length, _earliest): (u32, u64) = row.take()?;
    let mut items = if page_count == 1 { row.take()? } else { Vec::new() };
    for (_, page) in pages.iter().filter(|(key, _)| key.first() == Some(&tag)) {
        items.extend(Vec::<T>::try_from_slice(page)?);
    }
    if items.len() == length as usize { Ok(items) } else { Err(damaged()) }
}
