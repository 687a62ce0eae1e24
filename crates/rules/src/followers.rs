//! Challengers who let the first one play for them, for as long as it plays briskly.
//!
//! The first challenger of an answer is its *leader*, and has an ordinary game. The next ones are
//! *followers*. Each has locked its own bond, and wins if the answer falls. But it has no clock and
//! no place in the tree, so a round costs the judge nothing for it.
//!
//! A follower becomes a game, at the top, in one of two ways:
//!
//! - It picks, which it may do at any time. It then walks down the dissections that are there, and
//!   can leave the leader's path at any of them.
//! - It is *called*, because the leader has lost or has been slow over a move. Its clock starts then.
//!
//! So a follower is never late for a move that it was not told of, whatever the leader does. Nor can
//! followers add one game's length to another's. They wait for the leader alone, which has no
//! allowance for that. They are all called at once, and whoever challenges after that has a game.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Event, Insider, LogTime, Refusal, SequenceNo};

use crate::dispute::{Dispute, Game};
use crate::effort::Effort;
use crate::ledger::AccountNo;
use crate::state::State;

/// Followers are part of their dispute's row, so only so many challengers can be one. Later ones
/// have games from the start.
const MOST_FOLLOWERS: u16 = 512;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Followers {
    /// In order of account.
    list: Vec<Follower>,
    lead: Lead,
}

/// It has the leader's deposit.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Follower {
    challenger: AccountNo,
    earlier_games: u16,
    is_over_cap: bool,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
enum Lead {
    /// The leader has no move to make, or is yet to come.
    #[default]
    Waiting,
    /// The followers are called unless it has moved by then.
    Moving(LogTime),
    /// Those that are left owe their picks under this number, and deferred steps are starting their
    /// clocks.
    Called(SequenceNo),
}

impl Followers {
    pub fn len(&self) -> u32 {
        self.list.len() as u32
    }

    /// For the processor to fetch ahead.
    pub fn as_slice(&self) -> &[impl Sized] {
        &self.list
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.list[..])
    }

    /// The last moment before they are called.
    pub fn due_at(&self) -> Option<LogTime> {
        if let Lead::Moving(due_at) = self.lead { Some(due_at) } else { None }
    }

    /// Whether some have been called, and are still to be given their games.
    pub fn are_called(&self) -> bool {
        matches!(self.lead, Lead::Called(_)) && !self.list.is_empty()
    }

    /// The game that `challenger` would have, if it is a follower.
    pub fn find(&self, challenger: AccountNo) -> Option<Game> {
        self.iter_from(challenger).next().filter(|game| game.challenger == challenger)
    }

    /// The same for each from `challenger` on, in order.
    pub fn iter_from(&self, challenger: AccountNo) -> impl Iterator<Item = Game> {
        self.list[self.place(challenger)..].iter().map(|&follower| self.game(follower))
    }

    /// The same for the last one.
    pub fn last(&self) -> Option<Game> {
        self.list.last().map(|&follower| self.game(follower))
    }

    /// The same for the one at `place` in the list.
    pub fn get(&self, place: u32) -> Game {
        self.game(self.list[place as usize])
    }

    /// Keeps a new challenger as a follower if it can be one, and says whether it has.
    pub fn enrol(&mut self, game: Game) -> bool {
        let Game { challenger, is_over_cap, .. } = game;
        let is_open = game.has_first_deposit()
            && !game.is_backed_by_seat
            && !matches!(self.lead, Lead::Called(_));
        let Ok(earlier_games @ 1..MOST_FOLLOWERS) = game.earlier_games.try_into() else {
            return false;
        };
        if is_open {
            let follower = Follower { challenger, earlier_games, is_over_cap };
            self.list.insert(self.place(challenger), follower);
        }
        is_open
    }

    /// Forgets a follower that has become a game.
    pub fn remove(&mut self, challenger: AccountNo) {
        let removed = self.list.remove(self.place(challenger));
        assert_eq!(removed.challenger, challenger, "only a follower is removed");
    }

    fn game(&self, Follower { challenger, earlier_games, is_over_cap }: Follower) -> Game {
        let mut game = Game::following(challenger, earlier_games.into(), is_over_cap);
        if let Lead::Called(sequence) = self.lead {
            game.set_own_sequence(Some(sequence));
        }
        game
    }

    fn place(&self, challenger: AccountNo) -> usize {
        if self.list.last().is_none_or(|last| last.challenger < challenger) {
            return self.list.len();
        }
        // Halving would wait for memory at each step. Counting asks for all of it at once.
        self.list.iter().filter(|follower| follower.challenger < challenger).count()
    }
}

impl State {
    /// `game` now has a move of this `effort` to make, or none. If it is the leader's, its followers
    /// wait a response window and the time for that move alone. Neither its other debts nor its
    /// allowance count, since it could choose those.
    pub fn pace_leader(&self, dispute: &mut Dispute, game: Game, effort: Option<Effort>) {
        let lead = &mut dispute.followers.lead;
        if game.is_leader() && !matches!(lead, Lead::Called(_)) {
            let due_at = self.head.now.after(self.genesis.settings.response_window_ms);
            *lead = effort.map_or(Lead::Waiting, |it| Lead::Moving(due_at.after(it.total().ms())));
        }
    }

    /// Has the feed tell `game` of each round at once. After a call it tells everybody.
    pub fn keep_informed(&mut self, dispute: &Dispute, game: Game) {
        if !matches!(dispute.followers.lead, Lead::Called(_)) {
            self.events.push_insider(Insider {
                answer: dispute.answer.no,
                challenger: self.ledger[game.challenger].key,
                is_leader: game.is_leader(),
            });
        }
    }

    /// Ends the lead. The top has been dissected, or the leader could be neither slow nor beaten.
    pub fn call_followers(&mut self, dispute: &mut Dispute) {
        if !matches!(dispute.followers.lead, Lead::Called(_)) {
            let sequence = self.next_sequence();
            dispute.followers.lead = Lead::Called(sequence);
            self.events.push(Event::Called { answer: dispute.answer.no, sequence });
        }
    }

    /// Gives a follower that has been called its game, and starts its clock.
    pub fn start_follower(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let follower = dispute.followers.last().expect("one has been called");
        let game = dispute.game(follower.challenger)?;
        dispute.followers.remove(game.challenger);
        self.prompt(dispute, game);
        Ok(())
    }
}
