//! All the games on one answer.
//!
//! Each game is played apart: it has its own interval, its own dissection, and at any time one move
//! that is owed. Games share only their answer's fate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{By, Credits, Interval, LogTime, Root, Status};

use crate::answer::Answer;
use crate::clock::{Allowance, Debt};
use crate::ledger::AccountNo;

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(init = reindex)]
pub(crate) struct Dispute {
    pub answer: Answer,
    /// The server's, for this answer alone.
    pub allowance: Allowance,
    /// Lost games stay, so that a replayed challenge cannot start one again.
    pub games: BTreeMap<AccountNo, Game>,
    pub open_games: u32,
    /// How many games have reached each interval, since there were last none open.
    pub arrivals: BTreeMap<Interval, u32>,
    /// The latest, which spares each new game a quote.
    pub wager: Option<Wager>,
    /// The move that is owed in each open game, by deadline.
    #[borsh(skip)]
    pub deadlines: BTreeSet<(LogTime, AccountNo)>,
    /// What is left to undo, once the answer is settled.
    pub unwinding: Option<Unwinding>,
    /// No later than the next time that there is something to do.
    pub alarm: Option<LogTime>,
    #[borsh(skip)]
    pub unsaved: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Game {
    pub interval: Interval,
    /// How many picks lead there.
    pub round: u8,
    pub lost: Option<By>,
    /// Dropped when the game ends.
    pub board: Option<Box<Board>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Board {
    /// The state at the start of the interval, which the challenger has accepted.
    pub agreed: Root,
    /// The server's state at its end, which the challenger has rejected.
    pub disputed: Root,
    pub owed: Owed,
    pub debt: Debt,
    /// How many games reached this interval first.
    pub ahead: u32,
    pub bond: Credits,
    pub fee: Credits,
    /// What is left of the fees that were set aside.
    pub reserve: Credits,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Owed {
    Dissection,
    /// Among the segments between these roots.
    Pick(Arc<[Root]>),
    Proof,
}

/// What a challenge puts at risk: see [`Quote`](crate::Quote).
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Wager {
    pub terms_version: u64,
    pub bond: Credits,
    pub fee: Credits,
    pub reserve: Credits,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unwinding {
    /// The reward for each game that was still open.
    pub share: Credits,
}

impl Dispute {
    pub fn new(answer: Answer) -> Self {
        Self {
            answer,
            allowance: Allowance::default(),
            games: BTreeMap::new(),
            open_games: 0,
            arrivals: BTreeMap::new(),
            wager: None,
            deadlines: BTreeSet::new(),
            unwinding: None,
            alarm: None,
            unsaved: true,
        }
    }

    /// Makes again what is not saved.
    fn reindex(&mut self) {
        let deadline = |(&no, game): (_, &Game)| Some((game.board.as_ref()?.debt.deadline, no));
        self.deadlines = self.games.iter().filter_map(deadline).collect();
    }

    /// An open game keeps its answer pending, even past the window.
    pub fn status(&self, now: LogTime) -> Status {
        if self.open_games > 0 { Status::Pending } else { self.answer.undisputed_status(now) }
    }

    pub fn is_closed(&self) -> bool {
        self.unwinding.is_some() && self.deadlines.is_empty()
    }

    pub fn game(&mut self, challenger: AccountNo) -> &mut Game {
        self.games.get_mut(&challenger).expect("a game is never forgotten")
    }

    /// Takes up the board of an open game, whose move is then no longer timed.
    pub fn take_board(&mut self, challenger: AccountNo) -> Box<Board> {
        let board = self.game(challenger).board.take().expect("the game is open");
        self.deadlines.remove(&(board.debt.deadline, challenger));
        board
    }

    pub fn set_board(&mut self, challenger: AccountNo, board: Box<Board>) {
        self.deadlines.insert((board.debt.deadline, challenger));
        self.game(challenger).board = Some(board);
    }

    /// Who owes the move on `challenger`'s board.
    pub fn debtor(&self, challenger: AccountNo, board: &Board) -> AccountNo {
        if matches!(board.owed, Owed::Dissection) { self.answer.server } else { challenger }
    }

    /// Counts a game into `interval`, and gives how many were there before it.
    pub fn arrive(&mut self, interval: Interval) -> u32 {
        let arrivals = self.arrivals.entry(interval).or_default();
        std::mem::replace(arrivals, *arrivals + 1)
    }

    /// The key of the row with a game's proof.
    pub fn key(&self, challenger: AccountNo) -> [u8; 12] {
        let mut key = [0; 12];
        key[..8].copy_from_slice(&self.answer.key());
        key[8..].copy_from_slice(&challenger.0.to_be_bytes());
        key
    }
}
