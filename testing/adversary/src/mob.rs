//! False challengers: attackers of right answers, and the server's accomplices on wrong ones.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tollgate_player::{Line, Strategy, Trace, respond};
use tollgate_player_runtime::Setup;
use tollgate_protocol::{
    AnswerNo, Bisection, PartyKey, PendingMove, Transaction, Transcript, Turn,
};

use crate::cheat::{lock, remember};
use crate::tamperer::Tamperer;
use crate::{Cheat, Play, Rng};

/// The [`Strategy`] of challengers who do not mean to win.
pub struct Mob {
    cheat: Arc<Cheat>,
    plays: Mutex<BTreeMap<(AnswerNo, PartyKey), Play>>,
}

/// What sets one false line apart from another. It is all packed into the [`Line`].
#[derive(Clone, Copy)]
enum Aim {
    /// The step that all others with this number head for.
    Step(u16),
    /// The common step, until this round.
    Silence(u16),
    /// The truth, until this round.
    Throw(u16),
}

impl Aim {
    const COMMON: u16 = 0;

    fn to_line(self) -> Line {
        let (kind, number) = match self {
            Self::Step(number) => (0, number),
            Self::Silence(round) => (1, round),
            Self::Throw(round) => (2, round),
        };
        Line(kind << 16 | u32::from(number))
    }

    fn of(line: Line) -> Self {
        [Self::Step, Self::Silence, Self::Throw][(line.0 >> 16) as usize](line.0 as u16)
    }
}

impl Mob {
    /// Challengers who know which answers `cheat` lies in, and how.
    pub fn new(cheat: Arc<Cheat>) -> Arc<Self> {
        Arc::new(Self { cheat, plays: Mutex::default() })
    }

    /// Says how `challenger` will play on `answer`, before it challenges. The default is promptly.
    pub fn enrol(&self, challenger: PartyKey, answer: AnswerNo, play: Play) {
        remember(&self.plays, (answer, challenger), play);
    }

    /// Turns the setup of an honest challenger's player runtime into this mob's.
    pub fn setup(self: &Arc<Self>, honest: Setup) -> Setup {
        let mob = self.clone();
        let courier =
            Tamperer::before(honest.courier.clone(), None, move |key, no| mob.play(key, no));
        Setup { strategy: self.clone(), courier, ..honest }
    }

    fn play(&self, challenger: PartyKey, answer: AnswerNo) -> Play {
        lock(&self.plays).get(&(answer, challenger)).copied().unwrap_or_default()
    }
}

impl Strategy for Mob {
    fn resumes(&self) -> bool {
        false
    }

    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        self.cheat.honest.trace(transcript)
    }

    fn line(&self, challenger: PartyKey, answer: AnswerNo) -> Line {
        let subject = [&challenger.0[..], &answer.0.to_le_bytes()];
        let draw = || u16::from_le_bytes(Rng::new(self.cheat.seed, &subject).bytes());
        let aim = match self.play(challenger, answer) {
            Play::Prompt | Play::LastMoment | Play::Garbage => Aim::Step(Aim::COMMON),
            Play::Scatter => Aim::Step(draw()),
            Play::Silent => Aim::Silence(draw()),
            Play::Throw => Aim::Throw(draw()),
        };
        aim.to_line()
    }

    fn respond(
        &self,
        line: Line,
        transcript: &Transcript,
        bisection: Bisection<'_>,
        truth: &mut dyn Trace,
        pending_move: &PendingMove,
    ) -> Option<Transaction> {
        let PendingMove { answer, interval, round, .. } = *pending_move;
        let (aim, is_wrong) =
            (Aim::of(line), self.cheat.plot(transcript.id, &transcript.task).is_some());
        let rounds = u16::from(bisection.round_bound(transcript.lengths()));
        let has_come =
            |draw: u16| u16::from(round) >= draw % rounds || pending_move.turn == Turn::Prove;
        match (aim, &pending_move.turn) {
            (Aim::Silence(draw), _) if has_come(draw) => return None,
            (_, Turn::Pick(_)) => {}
            // After the lie, only the liar's own run opens the agreed state.
            _ if is_wrong => {
                return respond(bisection, self.cheat.trace(transcript).as_mut(), pending_move);
            }
            _ => return respond(bisection, truth, pending_move),
        }

        let number = if let Aim::Step(number) = aim { number } else { Aim::COMMON };
        let subject = [&transcript.id.0[..], &number.to_le_bytes(), &[round]];
        let mut rng = Rng::new(self.cheat.seed, &subject);
        let segments = u32::from(bisection.segments(interval));
        let mut segment = rng.below(segments) as u8;
        if is_wrong
            && let Some(Transaction::Pick { segment: honest, .. }) =
                respond(bisection, truth, pending_move)
        {
            let would_win = bisection.segment(interval, honest)?.lone_step().is_some();
            let must_stray = match aim {
                Aim::Throw(draw) if !has_come(draw) && !would_win => {
                    return Some(Transaction::Pick { answer, round, segment: honest });
                }
                Aim::Throw(_) => true,
                Aim::Step(_) | Aim::Silence(_) => would_win,
            };
            if must_stray && segment == honest {
                segment = rng.other_than(honest.into(), segments) as u8;
            }
        }
        Some(Transaction::Pick { answer, round, segment })
    }

    fn stagger_ms(&self, _: u32, _: u64) -> u64 {
        0
    }
}
