//! The rows of a dispute's [tree](tollgate_game_tree), with the money and the clocks that the rules add.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::{Assertion, Ending, PlayerId, Standing};
use tollgate_protocol::{AssertionNo, By, Credits, LogTime, SequenceNo, Side};

use crate::clock::{AnswerAllowance, Debt};
use crate::rows::numbers::AccountNo;
use crate::rows::{Item, Key};

/// One game of one party.
pub(crate) type Player = tollgate_game_tree::Player<Risk>;

/// What one player has to do with one assertion.
pub(crate) type Stance = tollgate_game_tree::Stance<Owed>;

/// What a player has at risk.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Risk {
    Challenge(Challenge),
    Defence(Defence),
    /// A volunteer's, whose bond is not locked. That of its seat stands for it.
    SeatDefence(Defence),
}

impl Risk {
    pub fn defence(self) -> Option<Defence> {
        match self {
            Self::Challenge(_) => None,
            Self::Defence(defence) | Self::SeatDefence(defence) => Some(defence),
        }
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Challenge {
    /// The place of its [`Deposit`] in the dispute's list.
    pub deposit: u16,
    /// How many games on its answer were started before it.
    pub rank: u32,
    /// Whether it took its challenger past its cap.
    pub is_over_cap: bool,
    /// Whether it is an auditor's, for which the seat's bond stands. It locks nothing and pays no fees.
    pub is_backed_by_seat: bool,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Defence {
    /// For this contest alone. To stall on a wrong answer must not cost a defender a right one.
    pub allowance: AnswerAllowance,
    /// A volunteer's. The server and its standby have the answer's collateral at risk instead.
    pub bond: Credits,
}

/// What a challenge puts at risk: see [`Quote`](crate::Quote).
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deposit {
    /// Earlier releases kept the version of the terms here.
    pub unused: u64,
    pub bond: Credits,
    pub fee: Credits,
    pub reserve: Credits,
    /// How many fees the reserve holds.
    pub fees: u8,
}

impl Deposit {
    /// What a challenge locks.
    pub fn locked(self) -> Credits {
        self.bond + self.reserve
    }

    /// What is at risk in one game. Its reserve is what is left of the fees that were set aside.
    pub fn left(self, challenge: Challenge, fees_left: u8) -> Self {
        if challenge.is_backed_by_seat {
            let none = Credits::ZERO;
            return Self { bond: none, fee: none, reserve: none, ..self };
        }
        Self { reserve: self.reserve - self.paid(challenge, fees_left), ..self }
    }

    /// What one game has paid in fees.
    pub fn paid(self, challenge: Challenge, fees_left: u8) -> Credits {
        let fees = if challenge.is_backed_by_seat { 0 } else { self.fees - fees_left };
        self.fee.times(fees.into())
    }
}

/// A move that a player must make.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owed {
    /// None while the demand is [put off](crate::clock::Postponed). The player may move all the same.
    pub demand: Option<(Debt, SequenceNo)>,
    /// The deadline. Before that it is the time after which the move is demanded, or the server counts as late.
    /// Afterwards it is when to look again whether the seats have answered the call for volunteers.
    pub alarm: LogTime,
}

pub(crate) fn account(id: PlayerId) -> AccountNo {
    AccountNo(id.party)
}

pub(crate) fn challenger_id(party: AccountNo, serial: u32) -> PlayerId {
    PlayerId { party: party.0, side: Side::Challenger, serial }
}

/// A server or a volunteer has one game in each contest.
pub(crate) fn defender_id(party: AccountNo, contest: AssertionNo) -> PlayerId {
    PlayerId { party: party.0, side: Side::Server, serial: contest.0 }
}

/// A standby's game is a second one of its server's, so it has the server's speed and outlasts a change
/// of standby. It takes the number of the challenge, which names no contest.
pub(crate) fn standby_id(server: AccountNo, contest: AssertionNo) -> PlayerId {
    defender_id(server, AssertionNo(contest.0 + 1))
}

/// How a player has lost, if it has.
pub(crate) fn loss(player: &Player) -> Option<By> {
    if let Standing::Ended(Ending::Lost(by)) = player.standing { Some(by) } else { None }
}

/// Whether a challenger has lost in a way that gives it no other game on the answer.
pub(crate) fn is_beaten(player: &Player) -> bool {
    loss(player).is_some_and(|by| by != By::Timeout)
}

/// The highest serial that a key has room for. Each takes an assertion or a bond, so none gets there.
pub(crate) const LAST_SERIAL: u32 = u32::MAX >> 1;

/// Players are in the order of their accounts, and each party's games are together.
pub(crate) fn player_key(id: PlayerId) -> u64 {
    u64::from(id.party) << 32 | u64::from(id.side == Side::Challenger) << 31 | u64::from(id.serial)
}

/// Each player's stances are together, in the order of their assertions.
pub(crate) fn stance_key(id: PlayerId, assertion: AssertionNo) -> Key {
    Key::from(player_key(id)) << 32 | Key::from(assertion.0)
}

impl Item for Assertion {
    const TAG: u8 = b'a';
    const PER_PAGE: usize = 24;
    const USUAL: [usize; 2] = [2, 9];

    fn key(&self) -> Key {
        self.no.0.into()
    }

    /// Assertions are numbered without holes.
    #[inline]
    fn search(page: &[Self], key: Key) -> Result<usize, usize> {
        let place = page.first().map_or(0, |first| key - first.key());
        if place < page.len() as Key { Ok(place as usize) } else { Err(page.len()) }
    }

    fn deadline(&self) -> Option<LogTime> {
        None
    }
}

impl Item for Player {
    const TAG: u8 = b'g';
    const PER_PAGE: usize = 64;
    const USUAL: [usize; 2] = [2, 2];

    fn key(&self) -> Key {
        player_key(self.id).into()
    }

    fn deadline(&self) -> Option<LogTime> {
        None
    }
}

impl Item for Stance {
    const TAG: u8 = b's';
    const PER_PAGE: usize = 48;
    const USUAL: [usize; 2] = [3, 18];

    fn key(&self) -> Key {
        stance_key(self.player, self.assertion)
    }

    fn deadline(&self) -> Option<LogTime> {
        self.debt.map(|owed| owed.alarm)
    }
}
