//! All the games on one answer. One that is audited has a dispute too, even with no game.

use std::io;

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

/// Its fields up to `answer` are all that a new backup needs beside that, and lie together for the processor's cache.
#[repr(C)]
pub(crate) struct Dispute {
    pub tree: Tree,
    /// How many games challengers have started.
    pub challenges: u32,
    /// The sum of [`fees_of`](Self::fees_of) over the games that have not been lost.
    pub fees_advanced: Credits,
    /// No later than the next time that there is something to do.
    pub alarm: Option<LogTime>,
    /// One for each version of the terms under which games have started.
    pub deposits: InlineVec<Deposit>,
    pub backups: Backups,
    pub answer: Answer,
    pub assertions: PagedList<Assertion>,
    /// Games that have ended stay, so that a replayed transaction cannot start one again.
    pub players: PagedList<Player>,
    pub stances: PagedList<Stance>,
    pub tasks: Stack<Task, b't'>,
    /// They are no part of its row.
    pub dissections: Dissections,
    /// What is left to undo, once the answer is settled.
    pub payout: Option<Payout>,
    pub forfeits: Stack<Forfeit, b'f'>,
    /// When volunteers were last asked for.
    pub called_at: LogTime,
    /// The defender that has saved the answer in its server's place. It is paid if the answer becomes final.
    pub defended_by: Option<AccountNo>,
    /// Those before this one have been [imported](crate::disputes::import) by an upgrade.
    pub imported: AssertionNo,
    /// Whether volunteers have been asked for in the present contest.
    pub is_server_late: bool,
}

/// Encodes a dispute's row as these fields, in this order.
macro_rules! row {
    ($($field:ident),*) => {
        impl BorshSerialize for Dispute {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                $(self.$field.serialize(writer)?;)*
                Ok(())
            }
        }

        impl BorshDeserialize for Dispute {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                Ok(Self {
                    $($field: BorshDeserialize::deserialize_reader(reader)?,)*
                    dissections: Dissections::default(),
                })
            }
        }
    };
}

row! {
    answer, tree, assertions, imported, players, stances, backups, tasks, challenges, fees_advanced,
    deposits, is_server_late, defended_by, payout, alarm, called_at, forfeits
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
#[derive(Default, BorshSerialize, BorshDeserialize)]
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

    /// The lead, if every other challenger that the answer has ever had is still a backup.
    pub fn sole_lead(&self) -> Option<PlayerId> {
        self.tree.contest()?.lead.filter(|_| self.challenges == 1 + self.backups.len())
    }

    /// A party's latest game as a challenger.
    pub fn last_challenge(&self, party: AccountNo) -> Result<Option<Player>, Refusal> {
        if self.sole_lead().is_some_and(|lead| account(lead) != party) {
            return Ok(self.backups.find(party));
        }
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

    /// The deposit for a new game and its place in the list, if it is there. A dispute that has seen the
    /// terms amended more often than a game can count keeps the last.
    pub fn current_deposit(&self, terms_version: u64) -> Option<(u16, Deposit)> {
        let is_full = self.deposits.len() > u16::MAX.into();
        let last =
            self.deposits.last().filter(|last| last.terms_version == terms_version || is_full);
        last.map(|&last| ((self.deposits.len() - 1) as u16, last))
    }

    /// What any challenger had to put at risk when this one started.
    pub fn listed_deposit(&self, challenge: Challenge) -> Deposit {
        self.deposits[usize::from(challenge.deposit)]
    }

    /// What a challenger has at risk. Its reserve is what is left of the fees that were set aside.
    pub fn deposit(&self, challenge: Challenge, fees_left: u8) -> Deposit {
        let listed = self.listed_deposit(challenge);
        if challenge.is_backed_by_seat {
            let none = Credits::ZERO;
            return Deposit { bond: none, fee: none, reserve: none, ..listed };
        }
        let paid = listed.fee.times((listed.fees - fees_left).into());
        Deposit { reserve: listed.reserve - paid, ..listed }
    }

    /// What a player has paid in fees.
    pub fn fees_of(&self, player: &Player) -> Credits {
        let Risk::Challenge(challenge) = player.deposit else { return Credits::ZERO };
        let Deposit { fee, fees, .. } = self.deposit(challenge, player.fees_left);
        fee.times((fees - player.fees_left).into())
    }
}
