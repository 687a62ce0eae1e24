//! All the games on one answer. One that is audited has a dispute too, even with no game.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::{Assertion, PlayerId, Task, Tree};
use tollgate_protocol::{AssertionNo, Credits, LogTime, Refusal, Side};

use crate::answers::answer::Answer;
use crate::disputes::backups::Backups;
use crate::disputes::players::{
    Challenge, Deposit, LAST_SERIAL, Player, Risk, Stance, account, challenger_id, defender_id,
    player_key, standby_id,
};
use crate::rows::inline_vec::InlineVec;
use crate::rows::numbers::AccountNo;
use crate::rows::{Dissections, PagedList, Stack};

/// The long form, which holds any play. The short one is a [`Duel`](crate::disputes::duel::Duel).
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Dispute {
    pub answer: Answer,
    pub tree: Tree,
    pub assertions: PagedList<Assertion>,
    /// Those before this one have been [imported](crate::disputes::import) by an upgrade.
    pub imported: AssertionNo,
    /// Games that have ended stay, so that a replayed transaction cannot start one again.
    pub players: PagedList<Player>,
    pub stances: PagedList<Stance>,
    pub backups: Backups,
    pub tasks: Stack<Task, b't'>,
    /// How many games challengers have started.
    pub challenges: u32,
    /// The sum of [`fees_of`](Self::fees_of) over the games that have not been lost.
    pub fees_advanced: Credits,
    /// What a challenger puts at risk. Earlier releases added one more for each change of the terms.
    pub deposits: InlineVec<Deposit>,
    /// Whether volunteers have been asked for in the present contest.
    pub is_server_late: bool,
    /// The defender that has saved the answer in its server's place. It is paid if the answer becomes final.
    pub defended_by: Option<AccountNo>,
    /// What is left to undo, once the answer is settled.
    pub payout: Option<Payout>,
    /// No later than the next time that there is something to do.
    pub alarm: Option<LogTime>,
    /// When volunteers were last asked for.
    pub called_at: LogTime,
    pub forfeits: Stack<Forfeit, b'f'>,
    #[borsh(skip)]
    pub dissections: Dissections,
}

/// What stays locked of a lost bond until the answer's verdict says [who gets it](crate::disputes::forfeits).
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Forfeit {
    pub loser: AccountNo,
    /// Whose claim on it is looked at next.
    pub claimant: Claimant,
    /// The winner's share.
    pub award: Credits,
    /// The share to be burned, if the loser has timed out. It gets both back if its side wins.
    pub unburned: Option<Credits>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Claimant {
    /// It was the first to make the move that the loser lost against.
    Poster(PlayerId),
    /// It is another defender in the contest of a poster that has lost.
    Heir(PlayerId),
}

/// How far the [payout](crate::disputes::payout) of a settled answer has come.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payout {
    /// What the server has lost and is not burned. It is zero for an answer that is final.
    pub reward: Credits,
    /// The most of that which may go to fees.
    pub for_fees: Credits,
    /// How much has been paid out for fees.
    pub repaid: Credits,
    /// The finder, if the answer fell with its audit in a seat's hands.
    pub auditor: Option<AccountNo>,
    /// Otherwise, the finder among the games released so far, after its number of earlier games.
    pub finder: Option<(u32, AccountNo)>,
    /// How many backups have had their bonds back. The tree has released every other player before them.
    pub backups_done: u32,
    /// How many assertions' dissections have been cleared away. They come last.
    pub assertions_done: u32,
}

impl Dispute {
    pub fn new(answer: Answer) -> Self {
        Self {
            tree: Tree::default(),
            assertions: PagedList::new(answer.no),
            imported: AssertionNo(0),
            players: PagedList::new(answer.no),
            stances: PagedList::new(answer.no),
            backups: Backups::default(),
            tasks: Stack::new(),
            dissections: Dissections::unsaved(),
            answer,
            challenges: 0,
            fees_advanced: Credits::ZERO,
            deposits: InlineVec::default(),
            is_server_late: false,
            defended_by: None,
            payout: None,
            alarm: None,
            called_at: LogTime(0),
            forfeits: Stack::new(),
        }
    }

    /// The challengers in play. A backup counts as one.
    pub fn open_games(&self) -> u32 {
        self.tree.contest().map_or(0, |contest| contest.challengers)
    }

    /// Whether it holds nothing that the answer's row does not.
    pub fn is_empty(&self) -> bool {
        self.challenges == 0 && self.answer.audit.is_none()
    }

    pub fn is_live(&self) -> bool {
        self.alarm.is_some()
    }

    pub fn assertion(&self, no: AssertionNo) -> Result<&Assertion, Refusal> {
        self.assertions.fetch(no.0.into())
    }

    pub fn player(&self, id: PlayerId) -> Result<Option<Player>, Refusal> {
        let player = self.players.find(player_key(id).into())?.copied();
        Ok(player.or_else(|| self.backups.find(account(id)).filter(|backup| backup.id == id)))
    }

    /// A party's latest game as a challenger.
    pub fn last_challenge(&self, party: AccountNo) -> Result<Option<Player>, Refusal> {
        let last = self.players.last_up_to(player_key(challenger_id(party, LAST_SERIAL)).into())?;
        let last = last.filter(|it| account(it.id) == party && it.id.side == Side::Challenger);
        Ok(last.copied().or_else(|| self.backups.find(party)))
    }

    /// The defender in the present contest for which `party` signs. The server and its standby both sign
    /// for the standby's game once the server's own is over.
    pub fn defender(&self, party: AccountNo, is_standby: bool) -> Result<Option<Player>, Refusal> {
        let Some(contest) = self.tree.contest() else { return Ok(None) };
        let server = self.answer.server;
        let own = self.player(defender_id(party, contest.claim))?;
        let is_playing = own.is_some_and(|own| self.tree.is_in_play(&own));
        if is_playing || !(is_standby || party == server) {
            return Ok(own);
        }
        Ok(self.player(standby_id(server, contest.claim))?.or(own))
    }

    /// The deposit for a new game, if one has started before.
    pub fn deposit_for_newcomers(&self) -> Option<Deposit> {
        self.deposits.first().copied()
    }

    /// What any challenger had to put at risk when this one started.
    pub fn listed_deposit(&self, challenge: Challenge) -> Deposit {
        self.deposits[usize::from(challenge.deposit)]
    }

    /// What a challenger has at risk. Its reserve is what is left of the fees that were set aside.
    pub fn deposit(&self, challenge: Challenge, fees_left: u8) -> Deposit {
        self.listed_deposit(challenge).left(challenge, fees_left)
    }

    /// What a player has paid in fees.
    pub fn fees_of(&self, player: &Player) -> Credits {
        let Risk::Challenge(challenge) = player.deposit else { return Credits::ZERO };
        self.listed_deposit(challenge).paid(challenge, player.fees_left)
    }
}
