//! All the games on one answer.
//!
//! The intervals that games have reached form a tree, whose nodes are called spots. A dissection
//! belongs to a spot, so the server makes it once for all who come there. A game is no more than a
//! challenger's place in the tree, with its own bond and its own deadline: nothing that one
//! challenger does can move or lose another's game.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::num::NonZeroU64;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{By, Credits, Interval, LogTime, Root, Status, Work};

use crate::answer::Answer;
use crate::clock::{Allowance, Debt};
use crate::ledger::AccountNo;
use crate::pages::Pages;

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(init = reindex)]
pub(crate) struct Dispute {
    pub answer: Answer,
    /// The server's, for this answer alone.
    pub allowance: Allowance,
    pub spots: Pages<Spot>,
    #[borsh(skip)]
    pub by_interval: BTreeMap<Interval, SpotNo>,
    /// Lost games stay, so that a replayed challenge cannot start one again.
    pub games: BTreeMap<AccountNo, Game>,
    pub open_games: u32,
    /// One for each version of the terms under which games have started.
    pub wagers: Vec<Wager>,
    /// Every move that is owed, by deadline.
    #[borsh(skip)]
    pub deadlines: BTreeSet<(LogTime, Debtor)>,
    /// Spots that have changed under the games waiting there.
    pub stirred: Vec<SpotNo>,
    /// What is left to undo, once the answer is settled.
    pub unwinding: Option<Unwinding>,
    /// No later than the next time that there is something to do.
    pub alarm: Option<LogTime>,
    #[borsh(skip)]
    pub unsaved: bool,
}

/// A spot's place in the order in which games first reached them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct SpotNo(pub u32);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Spot {
    pub interval: Interval,
    /// The state at the start of the interval. Every challenger here has accepted it.
    pub agreed: Root,
    /// The server's state at its end. Every challenger here has rejected it.
    pub disputed: Root,
    pub state: SpotState,
    pub parent: Option<SpotNo>,
    /// The segments that have been picked, and where each leads.
    pub children: Vec<(u8, SpotNo)>,
    /// How many picks lead here.
    pub round: u8,
    /// The work of a challenger's move from here.
    pub work: Work,
    /// Whose move made the spot.
    pub first: AccountNo,
    /// How many games have ever arrived.
    pub arrivals: u32,
    /// How many open games are here now.
    pub present: u32,
    /// The challengers to tell when `state` changes. Some may have left since.
    pub waiting: Vec<AccountNo>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum SpotState {
    /// The server owes a dissection.
    Demanded(Debt),
    /// Challengers owe a pick.
    Dissected,
    /// One step is left, and challengers owe its proof.
    Unproven,
    /// The step has been proven to do what the server said. Whoever comes here loses.
    Upheld,
}

/// A storm has millions of these, so it holds nothing that its spot or its wager can tell.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Game {
    pub spot: SpotNo,
    /// In log time, while the challenger's clock is running for a move.
    deadline: Option<NonZeroU64>,
    pub lost: Option<By>,
    wager: u16,
    pub fees_paid: u8,
}

/// What a challenge puts at risk: see [`Quote`](crate::Quote).
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Wager {
    pub terms_version: u64,
    pub bond: Credits,
    pub fee: Credits,
    pub reserve: Credits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Debtor {
    Server(SpotNo),
    Challenger(AccountNo),
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unwinding {
    /// The spots on the way to the server's defeat.
    pub winning_path: Vec<SpotNo>,
    /// The reward for each game that is at one of them.
    pub share: Credits,
    /// The last game that has had its bond back.
    pub games_done: Option<AccountNo>,
    /// How many spots have been cleared away. They come after the games.
    pub spots_done: u32,
}

impl SpotNo {
    /// The whole run.
    pub const TOP: Self = Self(0);
}

impl Game {
    pub fn deadline(self) -> Option<LogTime> {
        self.deadline.map(|deadline| LogTime(deadline.get()))
    }
}

impl Dispute {
    pub fn new(answer: Answer) -> Self {
        Self {
            answer,
            allowance: Allowance::default(),
            spots: Pages::default(),
            by_interval: BTreeMap::new(),
            games: BTreeMap::new(),
            open_games: 0,
            wagers: Vec::new(),
            deadlines: BTreeSet::new(),
            stirred: Vec::new(),
            unwinding: None,
            alarm: None,
            unsaved: true,
        }
    }

    /// Makes again what is not saved.
    fn reindex(&mut self) {
        let spots = || (0..self.spots.len()).map(|no| (SpotNo(no), &self.spots[no]));
        let demands = spots().filter_map(|(no, spot)| match spot.state {
            SpotState::Demanded(debt) => Some((debt.deadline, Debtor::Server(no))),
            _ => None,
        });
        let games = self.games.iter();
        let owed = games.filter_map(|(&no, game)| Some((game.deadline()?, Debtor::Challenger(no))));
        self.deadlines = demands.chain(owed).collect();
        self.by_interval = spots().map(|(no, spot)| (spot.interval, no)).collect();
    }

    /// An open game keeps its answer pending, even past the window.
    pub fn status(&self, now: LogTime) -> Status {
        if self.open_games > 0 { Status::Pending } else { self.answer.undisputed_status(now) }
    }

    pub fn is_closed(&self) -> bool {
        self.unwinding.as_ref().is_some_and(|left| left.spots_done == self.spots.len())
    }

    pub fn game(&mut self, challenger: AccountNo) -> &mut Game {
        self.games.get_mut(&challenger).expect("a game is never forgotten")
    }

    /// The wager for a new game, if that has been worked out. A dispute that has seen the terms
    /// amended more often than a game can count keeps the last.
    pub fn current_wager(&self, terms_version: u64) -> Option<Wager> {
        let is_full = self.wagers.len() > u16::MAX.into();
        self.wagers.last().copied().filter(|last| last.terms_version == terms_version || is_full)
    }

    /// Starts a game at the top, with its first fee paid.
    pub fn enter(&mut self, challenger: AccountNo, wager: Wager) {
        if self.current_wager(wager.terms_version).is_none() {
            self.wagers.push(wager);
        }
        let wager = (self.wagers.len() - 1) as u16;
        let game = Game { spot: SpotNo::TOP, deadline: None, lost: None, wager, fees_paid: 1 };
        self.games.insert(challenger, game);
        self.open_games += 1;
    }

    /// What a game has at risk. Its reserve is what is left of the fees that were set aside.
    pub fn wager(&self, game: Game) -> Wager {
        let wager = self.wagers[usize::from(game.wager)];
        Wager { reserve: wager.reserve - wager.fee.times(game.fees_paid.into()), ..wager }
    }

    /// The move that a challenger's clock is running for.
    pub fn debt(&self, game: Game) -> Option<Debt> {
        game.deadline().map(|deadline| Debt { deadline, work: self[game.spot].work })
    }

    /// A challenger comes to owe the move at its spot.
    pub fn start_clock(&mut self, challenger: AccountNo, deadline: LogTime) {
        let after_zero = NonZeroU64::new(deadline.0).expect("a response window has some length");
        self.game(challenger).deadline = Some(after_zero);
        self.deadlines.insert((deadline, Debtor::Challenger(challenger)));
    }

    /// `spot` and the spots above it, up to the whole run.
    pub fn path(&self, spot: SpotNo) -> impl Iterator<Item = SpotNo> {
        iter::successors(Some(spot), |&spot| self[spot].parent)
    }

    /// Where picking `segment` at `spot` has led before.
    pub fn child(&self, spot: SpotNo, segment: u8) -> Option<SpotNo> {
        self[spot].children.iter().find(|(picked, _)| *picked == segment).map(|&(_, child)| child)
    }

    /// Whether the way to `spot` went through `segment` in `round`.
    pub fn was_picked(&self, spot: SpotNo, round: u8, segment: u8) -> bool {
        let from = self.path(spot).find(|&from| self[from].round == round);
        let to = from.and_then(|from| self.child(from, segment));
        self.path(spot).any(|passed| Some(passed) == to)
    }

    /// Takes a game off its spot, and gives back the move that it owed there.
    pub fn leave(&mut self, challenger: AccountNo) -> Option<Debt> {
        let game = self.game(challenger);
        let left = std::mem::replace(game, Game { deadline: None, ..*game });
        self[left.spot].present -= 1;
        self.debt(left).inspect(|debt| {
            _ = self.deadlines.remove(&(debt.deadline, Debtor::Challenger(challenger)))
        })
    }

    /// The key of the row with a spot's dissection or proof.
    pub fn key(&self, spot: SpotNo) -> [u8; 12] {
        let mut key = [0; 12];
        key[..8].copy_from_slice(&self.answer.key());
        key[8..].copy_from_slice(&spot.0.to_be_bytes());
        key
    }
}

impl Index<SpotNo> for Dispute {
    type Output = Spot;

    fn index(&self, spot: SpotNo) -> &Spot {
        &self.spots[spot.0]
    }
}

impl IndexMut<SpotNo> for Dispute {
    fn index_mut(&mut self, spot: SpotNo) -> &mut Spot {
        &mut self.spots[spot.0]
    }
}
