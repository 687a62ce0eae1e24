//! Challengers who let the first one play for them, for as long as it plays briskly.
//!
//! The first challenger of a contest is its *lead*. The next ones are *backups*. Each has locked its
//! own bond, and wins if the answer falls. But it has no clock and no row in the tree, so a move costs
//! the judge nothing for it.
//!
//! A backup starts from the top when it moves, which it may do at any time, or when all are *called*.
//! So it is never late for a move that it was not told of, whatever the lead does.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use tollgate_game_tree::{PlayerId, Standing};
use tollgate_protocol::LogTime;

use crate::disputes::players::{Challenge, Player, Risk, account, challenger_id};
use crate::rows::numbers::AccountNo;
use crate::rows::{prefetch, prefetch_line};

/// Backups are part of their dispute's row, so only so many challengers can be one. Later ones play
/// from the start.
const MOST_BACKUPS: u16 = 512;

/// The least and the most places by which the list grows.
const GROWTH: Range<usize> = 16..64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = fill_filter)]
#[repr(C)]
pub(crate) struct Backups {
    /// The [`bit`] of each that there has been. It spares a new backup a look at the others.
    #[borsh(skip)]
    filter: [u64; 2],
    /// A new one goes last. Rows of earlier releases have them in order of account.
    list: Vec<Backup>,
    /// The lead as it entered. A backup has its contest and its deposit.
    lead: Option<Player>,
    /// The backups are called unless the lead has moved by then.
    called_after: Option<LogTime>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Backup {
    challenger: AccountNo,
    rank: u16,
    is_over_cap: bool,
}

/// A word of the filter, and the bit in it that stands for `challenger`.
fn bit(challenger: AccountNo) -> (usize, u64) {
    (challenger.0 as usize / 64 % 2, 1 << (challenger.0 % 64))
}

impl Backups {
    /// An empty list, for a contest that `lead` has just opened.
    pub fn behind(lead: Player) -> Self {
        Self { lead: Some(lead), ..Self::default() }
    }

    pub fn len(&self) -> u32 {
        self.list.len() as u32
    }

    /// Asks the processor for the place of the next one.
    #[inline]
    pub fn prefetch_end(&self) {
        prefetch_line(self.list.as_ptr_range().end);
    }

    /// Asks it for all of them.
    pub fn prefetch(&self) {
        prefetch(&self.list);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.list[..])
    }

    /// The last moment before they are called.
    pub fn called_after(&self) -> Option<LogTime> {
        self.called_after
    }

    /// The lead must move by `due_at`, or has no move to make. One that has been slow stays so, or it
    /// could be slow in every round by moving just before the call.
    pub fn pace_lead(&mut self, now: LogTime, due_at: Option<LogTime>) {
        self.called_after = self.called_after.filter(|&slow_after| slow_after < now).or(due_at);
    }

    pub fn end_lead(&mut self) {
        self.called_after = None;
    }

    /// The player that `challenger` is, if it is a backup.
    pub fn find(&self, challenger: AccountNo) -> Option<Player> {
        self.player(self.list[self.place(challenger)?])
    }

    /// The backups from `challenger` on, in order of account.
    pub fn iter_from(&self, challenger: AccountNo) -> impl Iterator<Item = Player> {
        let backups = self.list.iter().filter(|backup| backup.challenger >= challenger);
        backups.sorted_by_key(|backup| backup.challenger).filter_map(|&backup| self.player(backup))
    }

    /// The backup with the highest account number.
    pub fn last(&self) -> Option<Player> {
        self.player(*self.list.iter().max_by_key(|backup| backup.challenger)?)
    }

    /// The ranks and accounts of the backups at `places` in the list, with the player that the first is. The others
    /// have risked and paid the same.
    pub fn alike(&self, places: Range<u32>) -> (Player, impl Iterator<Item = (u32, AccountNo)>) {
        let backups = &self.list[places.start as usize..places.end as usize];
        let first = self.player(backups[0]).expect("backups have a lead");
        (first, backups.iter().map(|backup| (backup.rank.into(), backup.challenger)))
    }

    /// Whether a game differs so little from the lead's that it can be kept here, and is not here yet.
    #[inline]
    pub fn has_room_for(&self, id: PlayerId, challenge: Challenge) -> bool {
        let has_leads_deposit = matches!(
            self.lead,
            Some(Player { deposit: Risk::Challenge(lead), .. }) if lead.deposit == challenge.deposit
        );
        has_leads_deposit
            && id.serial == 0
            && !challenge.is_backed_by_seat
            && Self::takes_rank(challenge.rank)
            && !self.contains(account(id))
    }

    /// Whether a game after so many others can be kept here.
    #[inline]
    pub fn takes_rank(rank: u32) -> bool {
        rank < MOST_BACKUPS.into()
    }

    #[inline]
    pub fn contains(&self, challenger: AccountNo) -> bool {
        self.place(challenger).is_some()
    }

    /// Keeps a challenger that there [is room for](Self::has_room_for).
    #[inline]
    pub fn insert(&mut self, challenger: AccountNo, challenge: Challenge) {
        // One backup is seldom alone, and each move of the list costs more than several backups do.
        if self.list.len() == self.list.capacity() {
            self.list.reserve_exact((3 * self.list.len()).clamp(GROWTH.start, GROWTH.end));
        }
        let Challenge { rank, is_over_cap, .. } = challenge;
        self.list.push(Backup { challenger, rank: rank as u16, is_over_cap });
        let (word, bit) = bit(challenger);
        self.filter[word] |= bit;
    }

    /// Forgets a backup that has started.
    pub fn remove(&mut self, challenger: AccountNo) {
        self.list.remove(self.place(challenger).expect("only a backup is removed"));
    }

    fn player(&self, Backup { challenger, rank, is_over_cap }: Backup) -> Option<Player> {
        let lead @ Player { deposit: Risk::Challenge(Challenge { deposit, .. }), .. } = self.lead?
        else {
            return None;
        };
        let challenge =
            Challenge { deposit, rank: rank.into(), is_over_cap, is_backed_by_seat: false };
        Some(Player {
            id: challenger_id(challenger, 0),
            standing: Standing::Backup,
            deposit: Risk::Challenge(challenge),
            ..lead
        })
    }

    #[inline]
    fn place(&self, challenger: AccountNo) -> Option<usize> {
        let (word, bit) = bit(challenger);
        let search = || self.list.iter().position(|backup| backup.challenger == challenger);
        (self.filter[word] & bit != 0).then(search)?
    }

    fn fill_filter(&mut self) {
        for (word, bit) in self.list.iter().map(|backup| bit(backup.challenger)) {
            self.filter[word] |= bit;
        }
    }
}
