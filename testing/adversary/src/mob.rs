//! False challengers: attackers of right answers, and the server's accomplices on wrong ones.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tollgate_player::{Line, Strategy, Trace, respond};
use tollgate_player_runtime::Setup;
use tollgate_protocol::{
    AnswerNo, Bisection, Fingerprint, PartyKey, PendingMove, StepProof, Transaction, Transcript,
    Turn,
};

use crate::cheat::{lock, remember};
use crate::moves::{ends_soon, reply, round_of, stating};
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
    /// The common step, by way of the false fingerprints that all others with this number state.
    Vary(u16),
}

impl Aim {
    const COMMON: u16 = 0;

    fn to_line(self) -> Line {
        let (kind, number) = match self {
            Self::Step(number) => (0, number),
            Self::Silence(round) => (1, round),
            Self::Throw(round) => (2, round),
            Self::Vary(number) => (3, number),
        };
        Line(kind << 16 | u32::from(number))
    }

    fn of(line: Line) -> Self {
        [Self::Step, Self::Silence, Self::Throw, Self::Vary][(line.0 >> 16) as usize](line.0 as u16)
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
    fn plays_again(&self) -> bool {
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
            Play::Vary => Aim::Vary(draw()),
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
        let interval = pending_move.interval;
        let aim = Aim::of(line);
        let is_wrong = self.cheat.plot(transcript.id, &transcript.task).is_some();
        let round = round_of(bisection, transcript.lengths(), interval);
        let rounds = u32::from(bisection.round_bound(transcript.lengths()));
        let has_come =
            |draw: u16| round >= u32::from(draw) % rounds || pending_move.turn == Turn::Prove;
        match (aim, &pending_move.turn) {
            (Aim::Silence(draw), _) if has_come(draw) => return None,
            (_, Turn::Reply(_)) => {}
            // After the lie, only the liar's own run opens the agreed state.
            _ if is_wrong => {
                return respond(bisection, self.cheat.trace(transcript).as_mut(), pending_move);
            }
            _ => return respond(bisection, truth, pending_move),
        }

        let draws = |purpose: &[u8], number: u16| {
            let subject = [purpose, &transcript.id.0, &number.to_le_bytes(), &round.to_le_bytes()];
            Rng::new(self.cheat.seed, &subject)
        };
        let mut rng = draws(b"pick", if let Aim::Step(own) = aim { own } else { Aim::COMMON });
        let segments = u32::from(bisection.segments(interval));
        let mut segment = rng.below(segments) as u8;
        if is_wrong {
            let honest = reply(bisection, truth, pending_move)?;
            let towards_the_lie = bisection.segment(interval, honest.segment)?;
            let must_stray = match aim {
                Aim::Throw(draw) if !has_come(draw) && !ends_soon(bisection, towards_the_lie) => {
                    return Some(Transaction::Move(honest));
                }
                Aim::Throw(_) => true,
                _ => towards_the_lie.lone_step().is_some(),
            };
            if must_stray && segment == honest.segment {
                segment = rng.other_than(segment.into(), segments) as u8;
            }
        }

        // The defender picks the first segment whose end it rejects, so the first false fingerprint
        // steers it. A true one just after the lie would let a liar pick the step that it loses.
        let picked = bisection.segment(interval, segment)?;
        let cuts: Vec<_> = bisection.cuts(picked).collect();
        let may_state_truth = !(cuts.is_empty() || is_wrong && ends_soon(bisection, picked));
        let true_cuts = if may_state_truth { rng.below(cuts.len() as u32) as usize } else { 0 };
        let mut stated = match true_cuts {
            0 => Vec::new(),
            _ => truth.fingerprints(picked, &cuts[..true_cuts]),
        };
        let mut rng = draws(b"state", if let Aim::Vary(own) = aim { own } else { Aim::COMMON });
        stated.resize_with(cuts.len(), || Fingerprint(rng.bytes()));
        Some(stating(pending_move, segment, stated.into()))
    }

    fn early_proof(
        &self,
        _: Bisection<'_>,
        _: &mut dyn Trace,
        _: &PendingMove,
        _: &Transaction,
    ) -> Option<Box<StepProof>> {
        None
    }

    fn stagger_ms(&self, _: u32, _: u64) -> u64 {
        0
    }
}
