//! All the games on one answer. One that is audited has a dispute too, even with no game.
//!
//! A game is no more than a challenger's place in the tree of subgames, with its own bond and its
//! own deadline: nothing that one challenger does can move or lose another's game.

use std::num::NonZeroU64;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{By, Credits, LogTime, Refusal, SequenceNo, Status};

use crate::answer::Answer;
use crate::clock::{AnswerAllowance, Debt};
use crate::followers::Followers;
use crate::inline_vec::InlineVec;
use crate::ledger::AccountNo;
use crate::paging::{Dissections, Item, PagedList};
use crate::payout::Payout;
use crate::standby::Cover;
use crate::subgame::{Queue, Subgame, SubgameNo};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Dispute {
    pub answer: Answer,
    /// The server's, for this answer alone.
    pub slack: AnswerAllowance,
    pub cover: Cover,
    pub subgames: PagedList<Subgame>,
    /// Lost games stay, so that a replayed challenge cannot start one again.
    pub games: PagedList<Game>,
    pub followers: Followers,
    #[borsh(skip)]
    pub dissections: Dissections,
    /// A follower counts as one.
    pub open_games: u32,
    /// Each takes a place in the order of games, as a new game does.
    resumptions: u32,
    /// The sum of [`fees_of`](Self::fees_of) over the games that have not been lost.
    pub fees_advanced: Credits,
    /// One for each version of the terms under which games have started.
    pub deposits: InlineVec<Deposit>,
    /// Subgames that have changed under the games queued there. No game joins such a queue.
    pub stirred: InlineVec<SubgameNo>,
    /// What is left to undo, once the answer is settled.
    pub payout: Option<Payout>,
    /// No later than the next time that there is something to do.
    pub alarm: Option<LogTime>,
}

/// A storm has millions of these, so it holds nothing that its subgame or its deposit can tell. It
/// is changed by putting a copy back.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Game {
    pub challenger: AccountNo,
    pub subgame: SubgameNo,
    /// In log time, while the challenger's clock is running for a move. A lost game has here the time
    /// of its loss.
    deadline: Option<NonZeroU64>,
    /// The sequence number of its move, if that was owed as soon as it arrived at its subgame.
    own_sequence: Option<NonZeroU64>,
    pub standing: Standing,
    /// The game before it in its queue, if there is one.
    behind: AccountNo,
    deposit: u16,
    /// Whether it took its challenger past its cap.
    pub is_over_cap: bool,
    /// Whether it is an auditor's, for which the seat's bond stands. It locks nothing and pays no fees.
    pub is_backed_by_seat: bool,
    pub fees_paid: u8,
    pub resumptions: u8,
    /// How many games on its answer were started or resumed before it.
    pub earlier_games: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Standing {
    /// It is not in the roll, and stands for one of the dispute's followers.
    Following,
    Playing,
    /// In a subgame's queue. It may move before it is told to, but joins no other until then.
    Queued,
    Lost(By),
}

/// What a challenge puts at risk: see [`Quote`](crate::Quote).
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deposit {
    pub terms_version: u64,
    pub bond: Credits,
    pub fee: Credits,
    pub reserve: Credits,
}

impl Game {
    /// What a follower comes to: a game at the top, with its first fee paid.
    pub fn following(challenger: AccountNo, earlier_games: u32, is_over_cap: bool) -> Self {
        Self {
            challenger,
            subgame: SubgameNo::TOP,
            deadline: None,
            own_sequence: None,
            standing: Standing::Following,
            behind: AccountNo::default(),
            deposit: 0,
            is_over_cap,
            is_backed_by_seat: false,
            fees_paid: 1,
            resumptions: 0,
            earlier_games,
        }
    }

    pub fn is_leader(self) -> bool {
        self.earlier_games == 0
    }

    pub fn has_first_deposit(self) -> bool {
        self.deposit == 0
    }

    pub fn lost(self) -> Option<By> {
        match self.standing {
            Standing::Lost(by) => Some(by),
            Standing::Following | Standing::Playing | Standing::Queued => None,
        }
    }

    /// Whether it is lost, and can never be resumed.
    pub fn is_beaten(self) -> bool {
        self.lost().is_some_and(|by| by != By::Timeout)
    }

    pub fn lost_at(self) -> Option<LogTime> {
        self.lost().map(|_| LogTime(self.deadline.map_or(0, NonZeroU64::get)))
    }

    pub fn lose(&mut self, by: By, now: LogTime) {
        (self.standing, self.deadline) = (Standing::Lost(by), NonZeroU64::new(now.0));
    }

    pub fn set_own_sequence(&mut self, sequence: Option<SequenceNo>) {
        self.own_sequence = sequence.and_then(|sequence| NonZeroU64::new(sequence.0));
    }

    pub fn start_clock(&mut self, deadline: LogTime) {
        self.deadline = Some(NonZeroU64::new(deadline.0).expect("a window has some length"));
    }
}

impl Item for Game {
    const TAG: u8 = b'g';
    const PER_PAGE: usize = 128;

    fn key(&self) -> u32 {
        self.challenger.0
    }

    fn deadline(&self) -> Option<LogTime> {
        self.deadline.filter(|_| self.lost().is_none()).map(|deadline| LogTime(deadline.get()))
    }
}

impl Dispute {
    pub fn new(answer: Answer) -> Self {
        Self {
            slack: AnswerAllowance::default(),
            cover: Cover::Unused,
            subgames: PagedList::new(answer.no),
            games: PagedList::new(answer.no),
            followers: Followers::default(),
            dissections: Dissections::default(),
            answer,
            open_games: 0,
            resumptions: 0,
            fees_advanced: Credits::ZERO,
            deposits: InlineVec::default(),
            stirred: InlineVec::default(),
            payout: None,
            alarm: None,
        }
    }

    /// An open game or audit keeps its answer pending, even past the window.
    pub fn status(&self, now: LogTime) -> Status {
        let is_open =
            self.open_games > 0 || self.answer.audit.as_ref().is_some_and(|it| it.is_open());
        if is_open { Status::Pending } else { self.answer.undisputed_status(now) }
    }

    /// No later than any deadline in it.
    pub fn earliest(&self) -> LogTime {
        self.subgames.earliest().min(self.games.earliest())
    }

    /// Whether it holds nothing that the answer's row does not.
    pub fn is_empty(&self) -> bool {
        !self.was_challenged() && self.answer.audit.is_none()
    }

    pub fn was_challenged(&self) -> bool {
        self.games.len() > 0
    }

    pub fn is_live(&self) -> bool {
        self.alarm.is_some()
    }

    /// Whether a challenger may know of a move that it has to make, and have no clock running for it.
    pub fn is_stirred(&self) -> bool {
        (!self.stirred.is_empty() || self.followers.are_called()) && self.payout.is_none()
    }

    /// A challenger's game, or what stands for it while it follows.
    pub fn find_game(&self, challenger: AccountNo) -> Result<Option<Game>, Refusal> {
        let game = self.games.find(challenger.0)?.copied();
        Ok(game.or_else(|| self.followers.find(challenger)))
    }

    /// The same, having fetched its subgame too.
    pub fn game(&self, challenger: AccountNo) -> Result<Game, Refusal> {
        let game = self.find_game(challenger)?.ok_or(Refusal::OutOfTurn)?;
        self.subgames.fetch(game.subgame.0).map(|_| game)
    }

    /// The deposit for a new game, if that has been worked out. A dispute that has seen the terms
    /// amended more often than a game can count keeps the last.
    pub fn current_deposit(&self, terms_version: u64) -> Option<Deposit> {
        let is_full = self.deposits.len() > u16::MAX.into();
        self.deposits.last().copied().filter(|last| last.terms_version == terms_version || is_full)
    }

    /// Starts a game at the top, with its first fee paid. It stands as a follower until it arrives there.
    pub fn enter(
        &mut self,
        challenger: AccountNo,
        deposit: Deposit,
        is_over_cap: bool,
        is_backed_by_seat: bool,
    ) -> Game {
        if self.current_deposit(deposit.terms_version).is_none() {
            self.deposits.push(deposit);
        }
        self.open_games += 1;
        let earlier_games = self.games.len() + self.followers.len() + self.resumptions;
        let game = Game {
            deposit: (self.deposits.len() - 1) as u16,
            is_backed_by_seat,
            ..Game::following(challenger, earlier_games, is_over_cap)
        };
        self.fees_advanced += self.deposit(game).fee;
        game
    }

    /// Puts `entered` in the place of the same challenger's `lost` game. The fees that it paid before stay lost.
    pub fn reenter(&mut self, entered: Game, lost: Game) -> Game {
        self.fees_advanced -= self.fees_of(entered);
        self.resumptions += 1;
        let resumptions = lost.resumptions.saturating_add(1);
        Game { subgame: lost.subgame, behind: lost.behind, fees_paid: 0, resumptions, ..entered }
    }

    /// What a game has at risk. Its reserve is what is left of the fees that were set aside.
    pub fn deposit(&self, game: Game) -> Deposit {
        let deposit = self.listed_deposit(game);
        if game.is_backed_by_seat {
            return Deposit {
                bond: Credits::ZERO,
                fee: Credits::ZERO,
                reserve: Credits::ZERO,
                ..deposit
            };
        }
        let reserve = deposit.reserve - deposit.fee.times(game.fees_paid.into());
        Deposit { reserve, ..deposit }
    }

    /// What any challenge had to put at risk when `game` started.
    pub fn listed_deposit(&self, game: Game) -> Deposit {
        self.deposits[usize::from(game.deposit)]
    }

    /// What a game has paid in fees.
    pub fn fees_of(&self, game: Game) -> Credits {
        self.deposit(game).fee.times(game.fees_paid.into())
    }

    /// The move that a challenger's clock is running for.
    pub fn debt(&self, game: Game) -> Option<Debt> {
        game.deadline().map(|deadline| Debt { deadline, effort: self[game.subgame].effort })
    }

    /// The sequence number of the move that a game owes, whether or not its clock has been started.
    pub fn sequence(&self, game: Game) -> Option<SequenceNo> {
        let subgame = &self[game.subgame];
        let own = game.own_sequence.map(|own| SequenceNo(own.get()));
        if game.standing == Standing::Following {
            return own;
        }
        subgame.state.is_challengers_turn().then(|| own.unwrap_or(subgame.sequence))
    }

    /// Takes a game off its subgame, and gives back the move that it owed there.
    pub fn leave(&self, game: &mut Game) -> Option<Debt> {
        let debt = self.debt(*game);
        game.deadline = None;
        debt
    }

    /// Has a game told when its subgame changes.
    pub fn enqueue(&mut self, game: &mut Game) {
        let queue = &mut self[game.subgame].queue;
        (game.standing, game.behind) = (Standing::Queued, queue.last);
        *queue = Queue { last: game.challenger, len: queue.len + 1 };
    }

    /// Has the games that are queued at `subgame` told that it has changed.
    pub fn wake(&mut self, subgame: SubgameNo) {
        if self[subgame].queue.len > 0 {
            self.stirred.push(subgame);
        }
    }

    /// Takes a game out of the queue at `subgame`, which was the last to be stirred.
    pub fn dequeue(&mut self, subgame: SubgameNo) -> Result<Game, Refusal> {
        let Queue { last, len } = self.subgames.fetch(subgame.0)?.queue;
        let game = self.game(last)?;
        self[subgame].queue = Queue { last: game.behind, len: len - 1 };
        if len == 1 {
            self.stirred.pop();
        }
        Ok(game)
    }
}

impl Index<SubgameNo> for Dispute {
    type Output = Subgame;

    fn index(&self, subgame: SubgameNo) -> &Subgame {
        &self.subgames[subgame.0]
    }
}

impl IndexMut<SubgameNo> for Dispute {
    fn index_mut(&mut self, subgame: SubgameNo) -> &mut Subgame {
        &mut self.subgames[subgame.0]
    }
}
