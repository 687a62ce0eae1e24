//! What parties have been told of one answer's games. The judge may forget or rewrite none of it.

use std::collections::BTreeMap;
use std::iter;

use tollgate_protocol::{
    AnswerView, AssertionNo, AssertionView, By, Dissection, DissectionHash, Effect, GameView,
    Outcome, PartyKey, PendingMove, Refusal, Side, Status, Transaction, Turn, Verdict,
};

use super::record::Moment;

/// Names a game: its party, its side and its serial.
pub(super) type GameId = (PartyKey, Side, u32);

/// What the judge has lost or changed, if anything.
type Check = Result<(), String>;

/// Each fact comes with the moment at which it was first learned.
#[derive(Clone, Default)]
pub(super) struct Games {
    /// By the key that signed the challenge or the enrolment.
    entered: BTreeMap<GameId, Moment>,
    verdicts: BTreeMap<GameId, (Verdict, Moment)>,
    /// How many timeouts each challenger has tried to play on after. It may have had one game more than that.
    timeouts: BTreeMap<PartyKey, u32>,
    /// The assertions that a key has backed in reply to another, one for each game that came there.
    replies: BTreeMap<(PartyKey, AssertionNo), Vec<(AssertionNo, Moment)>>,
    /// The parent, the pick and the dissection of each assertion that a move has made.
    assertions: BTreeMap<AssertionNo, (AssertionNo, u8, DissectionHash)>,
}

impl Games {
    /// The judge accepts a move once in a game and calls any copy a repeat, unless it has forgotten the
    /// first. A key that `has_standby` may also sign for its standby's game.
    pub fn learn_outcome(
        &mut self,
        now: Moment,
        (by, has_standby): (PartyKey, bool),
        transaction: &Transaction,
        outcome: &Outcome,
    ) -> Check {
        let mut enter = |side, serial| self.entered.insert((by, side, serial), now).is_none();
        let is_new = match (transaction, outcome) {
            (Transaction::Challenge { .. }, Ok(_)) => enter(Side::Challenger, 0),
            (Transaction::ChallengeAgain { serial, .. }, Ok(_)) => enter(Side::Challenger, *serial),
            (Transaction::StandBy { contest, .. } | Transaction::Defend { contest, .. }, Ok(_)) => {
                enter(Side::Server, contest.0)
            }
            (Transaction::Move(made), &Ok(Effect::Backed { assertion, .. })) => {
                self.learn_reply(assertion, (made.reply_to, made.segment, made.dissection.hash()))?;
                let backed = self.replies.entry((by, made.reply_to)).or_default();
                backed.push((assertion, now));
                backed.len() <= self.most_games(by, has_standby)
            }
            (_, &Err(Refusal::TimedOut { next_serial })) => {
                self.learn_timeouts(by, next_serial);
                true
            }
            _ => true,
        };
        ensure(is_new, || format!("{transaction:?} has been accepted twice"))
    }

    /// `challenger` has asked for its game with this `serial`. That may begin unacknowledged, but only after a timeout.
    pub fn handle_second_challenge(&mut self, challenger: PartyKey, serial: u32) {
        let last = serial.checked_sub(1).map(|last| (challenger, Side::Challenger, last));
        let verdict = last.and_then(|game| self.verdicts.get(&game));
        if verdict.is_some_and(|(it, _)| (it.winner, it.by) == (Side::Server, By::Timeout)) {
            self.learn_timeouts(challenger, serial);
        }
    }

    fn learn_timeouts(&mut self, challenger: PartyKey, count: u32) {
        let timeouts = self.timeouts.entry(challenger).or_default();
        *timeouts = count.max(*timeouts);
    }

    fn most_games(&self, party: PartyKey, has_standby: bool) -> usize {
        1 + self.timeouts.get(&party).map_or(0, |&it| it as usize) + usize::from(has_standby)
    }

    pub fn learn_assertion(&mut self, view: &AssertionView) -> Check {
        let is_challenge = view.dissection.is_empty() && view.interval.lone_step().is_none();
        if is_challenge {
            return Ok(());
        }
        let hash = Dissection::Stated(view.dissection.clone()).hash();
        self.learn_reply(view.no, (view.parent, view.segment, hash))
    }

    fn learn_reply(&mut self, no: AssertionNo, reply: (AssertionNo, u8, DissectionHash)) -> Check {
        let known = *self.assertions.entry(no).or_insert(reply);
        ensure(known == reply, || format!("{no:?} was {known:?}, and is {reply:?}"))
    }

    pub fn learn_verdict(&mut self, now: Moment, game: GameId, verdict: Verdict) -> Check {
        let (known, _) = *self.verdicts.entry(game).or_insert((verdict, now));
        ensure(known == verdict, || format!("{game:?} ended in {known:?}, and now in {verdict:?}"))
    }

    /// How the server has lost a game of its own, if the feed has told of that. No view lists such a game.
    ///
    /// A standby's game has its server's key too, and a view of a pending answer may predate it. So a verdict
    /// that came after such a view was `asked` for is left to a later view. The last view is of a settled answer.
    pub fn servers_loss(&self, asked: Moment, view: &AnswerView) -> Option<By> {
        let is_listed = |serial| {
            view.games.items.iter().any(|it| (it.party, it.serial) == (view.server, serial))
        };
        let is_own = |&(party, side, serial): &GameId| {
            (party, side) == (view.server, Side::Server) && !is_listed(serial)
        };
        let is_covered = |learned| learned <= asked || view.status != Status::Pending;
        let mut covered = self.verdicts.iter().filter(|&(_, &(_, learned))| is_covered(learned));
        covered.find(|(game, _)| is_own(game)).map(|(_, (verdict, _))| verdict.by)
    }

    /// No page is too short for the games of a simulated answer. The game of the `standby` is listed
    /// under its server's key.
    pub fn check_view(
        &mut self,
        (asked, now): (Moment, Moment),
        standby: Option<PartyKey>,
        view: &AnswerView,
    ) -> Check {
        let id = |game: &GameView| (game.party, game.side, game.serial);
        let games = || view.games.items.iter();
        for game in games() {
            let had_ended = self.verdicts.get(&id(game)).is_some_and(|&(_, at)| at <= asked);
            match game.verdict {
                Some(verdict) => self.learn_verdict(now, id(game), verdict)?,
                None => {
                    ensure(!had_ended, || format!("{game:?} had a verdict, and is open again"))?
                }
            }
        }
        // The server's own game is not listed.
        let ended = self.verdicts.iter().filter(|((party, ..), _)| *party != view.server);
        let known = self.entered.iter().chain(ended.map(|(game, (_, at))| (game, at)));
        for (&known, _) in known.filter(|&(_, &at)| at <= asked) {
            let is_standbys = Some(known.0) == standby;
            let is_it = |game| id(game) == known || (is_standbys && game.party == view.server);
            ensure(games().any(is_it), || format!("the game {known:?} is gone"))?;
        }
        // With volunteers a game has several branches, and its newest assertion may be on a shorter one.
        let has_branches = games().any(|game| game.side == Side::Server && game.moves > 0);
        for (&(party, _), backed) in &self.replies {
            for &(assertion, _) in backed.iter().filter(|&&(_, at)| at <= asked) {
                let moves = self.least_moves_to(assertion);
                let listed = if Some(party) == standby { view.server } else { party };
                let shows = |game: &GameView| {
                    (game.party == party || game.party == listed)
                        && assertion <= game.newest
                        && (has_branches || moves <= game.moves.into())
                };
                ensure(party == view.server || games().any(shows), || {
                    format!("{party}'s move {moves} is gone")
                })?;
            }
        }
        Ok(())
    }

    /// How many of the moves that lead to `assertion` anyone has heard of.
    fn least_moves_to(&self, assertion: AssertionNo) -> usize {
        let first = self.assertions.get(&assertion);
        iter::successors(first, |(parent, ..)| self.assertions.get(parent)).count()
    }

    pub fn check_pending_move(
        &self,
        asked: Moment,
        (party, has_standby): (PartyKey, bool),
        pending_move: &PendingMove,
    ) -> Check {
        let Turn::Reply(stated) = &pending_move.turn else { return Ok(()) };
        let backed = self.replies.get(&(party, pending_move.assertion)).into_iter().flatten();
        let made = backed.filter(|&&(_, at)| at <= asked).count();
        ensure(made < self.most_games(party, has_standby), || {
            format!("an accepted move is owed again: {pending_move:?}")
        })?;
        let hash = Dissection::Stated(stated.clone()).hash();
        let accepted = self.assertions.get(&pending_move.assertion);
        ensure(accepted.is_none_or(|&(.., accepted)| accepted == hash), || {
            format!("other fingerprints are in {pending_move:?}")
        })
    }
}

fn ensure(holds: bool, evidence: impl FnOnce() -> String) -> Check {
    if holds { Ok(()) } else { Err(evidence()) }
}

#[test]
fn a_move_may_be_accepted_again_only_once_its_challenger_has_asked_for_a_second_game() {
    use tollgate_protocol::{AnswerNo, Move};

    let (now, challenger) = (Moment::default(), PartyKey([1; 32]));
    let (reply_to, dissection) = (AssertionNo(2), Dissection::Stated(vec![].into()));
    let made = Transaction::Move(Move { answer: AnswerNo(0), reply_to, segment: 0, dissection });
    let backed = Ok(Effect::Backed { assertion: AssertionNo(3), ahead: 0 });
    let accept = |games: &mut Games| games.learn_outcome(now, (challenger, false), &made, &backed);
    for has_asked in [false, true] {
        let mut games = Games::default();
        accept(&mut games).unwrap();
        let timeout = Verdict { winner: Side::Server, by: By::Timeout };
        games.learn_verdict(now, (challenger, Side::Challenger, 0), timeout).unwrap();
        if has_asked {
            games.handle_second_challenge(challenger, 1);
        }
        assert_eq!(accept(&mut games).is_ok(), has_asked);
    }
}
