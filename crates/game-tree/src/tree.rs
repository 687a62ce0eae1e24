//! The tree's header, and how players come into it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AssertionNo, Side, Span};

use crate::assertion::{Assertion, Reply};
use crate::host::{Foul, Host};
use crate::player::{Player, PlayerId, Stance, Standing, Visit, Walk};
use crate::task::Task;

/// All of one answer's game that is not in its [`Host`]'s rows. Its size is fixed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tree {
    pub(crate) assertions: u32,
    pub(crate) contest: Option<Contest>,
    pub(crate) has_fallen: bool,
}

/// The play from a first challenge until the answer falls or its last challenger is out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Contest {
    /// The assertion at its top, which names it. All later assertions are its own.
    pub claim: AssertionNo,
    /// The server, until it misses a deadline.
    pub server: Option<PlayerId>,
    /// The first challenger, until the backups are called.
    pub lead: Option<PlayerId>,
    /// Those in play, backups included.
    pub challengers: u32,
    /// Those in play, volunteers that have not been called included.
    pub defenders: u32,
}

/// A party that is about to play. The host has checked that it may, and that `id` is new.
#[derive(Clone, Copy, Debug)]
pub struct Entrant<D> {
    /// Its name.
    pub id: PlayerId,
    /// How many fees its reserve holds. A defender's holds none.
    pub fees: u8,
    /// What it puts at risk.
    pub deposit: D,
}

impl<D> Entrant<D> {
    /// The player that it is in `contest`.
    pub fn player(self, contest: AssertionNo, standing: Standing) -> Player<D> {
        Player { id: self.id, contest, standing, fees_left: self.fees, deposit: self.deposit }
    }
}

impl Contest {
    /// The one child of its claim.
    pub fn challenge(&self) -> AssertionNo {
        AssertionNo(self.claim.0 + 1)
    }
}

impl Tree {
    /// One with no contest, whose host has stored [unbacked](Assertion::unbacked) assertions before `next`.
    pub fn starting_at(next: AssertionNo, has_fallen: bool) -> Self {
        Self { assertions: next.0, has_fallen, ..Self::default() }
    }

    /// The contest that is under way.
    pub fn contest(&self) -> Option<Contest> {
        self.contest
    }

    /// The number that the next assertion will have, and so also the name of the next contest.
    pub fn next_assertion(&self) -> AssertionNo {
        AssertionNo(self.assertions)
    }

    /// Whether a player's contest is under way, and its game has not ended.
    pub fn is_in_play<D>(&self, player: &Player<D>) -> bool {
        self.contest.is_some_and(|contest| contest.claim == player.contest)
            && !matches!(player.standing, Standing::Ended(_))
    }

    /// The first challenger opens a contest over the `whole` run, and the server owes its dissection.
    ///
    /// The server is a new player in each contest, and its host gives it a whole allowance. With a
    /// spent one, enrolment would close before a watcher that is briefly away could volunteer.
    pub fn open<H: Host>(
        &mut self,
        host: &mut H,
        whole: Span,
        server: Entrant<H::Deposit>,
        challenger: Entrant<H::Deposit>,
    ) -> Result<(), H::Error> {
        if self.contest.is_some() || self.has_fallen {
            return Err(Foul::OutOfTurn.into());
        }
        let contest = Contest {
            claim: self.next_assertion(),
            server: Some(server.id),
            lead: Some(challenger.id),
            challengers: 1,
            defenders: 1,
        };
        for id in [server.id, challenger.id] {
            host.player(id)?;
            host.stance(id, contest.challenge())?;
        }
        host.stance(server.id, contest.claim)?;
        host.make_room(contest.claim)?;

        let claim = Assertion {
            no: contest.claim,
            reply: None,
            depth: 0,
            span: whole,
            end_asserted_by: Side::Server,
            poster: server.id,
            is_proven: false,
            is_refuted: false,
            backers: 1,
            last_backer: server.id,
            last_idle: None,
            last_child: Some(contest.challenge()),
            previous_sibling: None,
        };
        let challenge = Assertion {
            no: contest.challenge(),
            reply: Some(Reply { to: claim.no, segment: 0, dissection: None }),
            depth: Assertion::CHALLENGE_DEPTH,
            poster: challenger.id,
            last_backer: challenger.id,
            last_idle: Some(challenger.id),
            last_child: None,
            ..claim
        };
        self.assertions += 2;
        self.contest = Some(contest);
        let server = server.player(claim.no, Standing::Playing);
        let challenger = challenger.player(claim.no, Standing::Playing);
        for (player, assertion) in [(server, claim), (challenger, challenge)] {
            host.add_assertion(assertion, Arc::default());
            host.put_player(player);
            host.put_stance(Stance::new(player.id, assertion.no));
        }
        demand(host, &server, &challenge);
        Ok(())
    }

    /// Counts one more backup challenger, unless the backups have been called. Says whether it has.
    ///
    /// No row is touched, so the host may keep backups as compactly as it likes. But each must be
    /// counted here, or a lie would stand once an accomplice in the lead had thrown its game.
    pub fn add_backup(&mut self) -> bool {
        let waiting = self.contest.as_mut().filter(|contest| contest.lead.is_some());
        waiting.map(|contest| contest.challengers += 1).is_some()
    }

    /// Ends the lead, and has every backup challenger start. The host calls this if the lead is slow.
    pub fn call_backups(&mut self, host: &mut impl Host) {
        if let Some(contest) = &mut self.contest
            && contest.lead.take().is_some()
        {
            host.defer(Task::CallBackups { contest: contest.claim });
        }
    }

    /// A further challenger joins the contest, and plays at once.
    pub fn challenge<H: Host>(
        &mut self,
        host: &mut H,
        challenger: Entrant<H::Deposit>,
    ) -> Result<(), H::Error> {
        let contest = self.contest.as_mut().ok_or(Foul::OutOfTurn)?;
        start_challenger(host, *contest, challenger.player(contest.claim, Standing::Playing))?;
        contest.challengers += 1;
        Ok(())
    }

    /// A volunteer backs the claim. It owes nothing unless the server misses a deadline.
    ///
    /// Enrolment ends when the server is out. Otherwise false volunteers could take turns, and each
    /// stall for an allowance of its own.
    pub fn volunteer<H: Host>(
        &mut self,
        host: &mut H,
        volunteer: Entrant<H::Deposit>,
    ) -> Result<(), H::Error> {
        let contest = self.contest.as_mut().ok_or(Foul::OutOfTurn)?;
        if contest.server.is_none() {
            return Err(Foul::Late.into());
        }
        let mut claim = host.assertion(contest.claim)?;
        host.player(volunteer.id)?;
        host.stance(volunteer.id, claim.no)?;

        contest.defenders += 1;
        host.put_player(volunteer.player(claim.no, Standing::Playing));
        host.put_stance(add_backer(&mut claim, volunteer.id));
        host.put_assertion(claim);
        Ok(())
    }
}

/// Puts a challenger in the tree.
pub(crate) fn start_challenger<H: Host>(
    host: &mut H,
    contest: Contest,
    player: Player<H::Deposit>,
) -> Result<(), H::Error> {
    let challenge = host.assertion(contest.challenge())?;
    host.player(player.id)?;
    host.stance(player.id, challenge.no)?;

    let player = Player { standing: Standing::Playing, ..player };
    host.put_player(player);
    back(host, &player, challenge);
    Ok(())
}

/// Has `player` back an assertion that others have backed before, and owe what they owe.
pub(crate) fn back<H: Host>(host: &mut H, player: &Player<H::Deposit>, mut assertion: Assertion) {
    let mut stance = add_backer(&mut assertion, player.id);
    stance.debt = assertion.is_proven_by_its_backers().then(|| host.owe(player, &assertion));
    stance.visit = walk_or_idle(host, player.id, &mut assertion, AssertionNo(0));
    host.put_stance(stance);
    host.put_assertion(assertion);
}

/// Has a backer visit the children from `oldest` on, or wait if there is none yet.
pub(crate) fn walk_or_idle(
    host: &mut impl Host,
    player: PlayerId,
    backed: &mut Assertion,
    oldest: AssertionNo,
) -> Visit {
    let Some(newest) = backed.last_child.filter(|&newest| newest >= oldest) else {
        return Visit::Idle { previous: backed.last_idle.replace(player) };
    };
    host.defer(Task::Walk { player, walk: Walk::over(oldest, newest) });
    Visit::Walking
}

/// Has `player`, which has no stance on `assertion`, owe a move there.
pub(crate) fn demand<H: Host>(host: &mut H, player: &Player<H::Deposit>, assertion: &Assertion) {
    let debt = Some(host.owe(player, assertion));
    host.put_stance(Stance { debt, ..Stance::new(player.id, assertion.no) });
}

fn add_backer<T>(assertion: &mut Assertion, id: PlayerId) -> Stance<T> {
    assertion.backers += 1;
    let previous_backer = Some(std::mem::replace(&mut assertion.last_backer, id));
    Stance { previous_backer, ..Stance::new(id, assertion.no) }
}
