//! From a pending move to a move.

use std::sync::Arc;

use tollgate_model::{Engine, Model, Replay};
use tollgate_protocol::{
    AnswerNo, Bisection, Dissection, Interval, Move, PartyKey, PendingMove, Side, Step, StepProof,
    Transaction, Transcript, Turn,
};

use crate::Trace;

/// The honest move for `pending_move`, or none if it is the other side's turn. An audit needs the
/// claim too, so [`Strategy::audit`] makes that move.
///
/// It is the same for both sides: pick the first segment whose end is false, and state the truth about
/// it. The crate `game-tree` says why that wins.
pub fn respond(
    bisection: Bisection<'_>,
    trace: &mut dyn Trace,
    pending_move: &PendingMove,
) -> Option<Transaction> {
    let PendingMove { answer, assertion, interval, .. } = *pending_move;
    let cuts = |interval| bisection.cuts(interval).collect::<Vec<_>>();
    let (segment, picked) = match &pending_move.turn {
        Turn::Wait | Turn::Audit => return None,
        Turn::Prove => {
            let proof = prove(bisection, trace, interval)?;
            return Some(Transaction::Prove { answer, assertion, proof });
        }
        Turn::Reply(stated) if stated.is_empty() => (0, interval),
        Turn::Reply(stated) => {
            let mut preparation = Preparation::new(bisection, pending_move);
            while is_short_of(trace, interval) && preparation.advance(trace) {}
            // If every cut is right, the dispute is in the last segment.
            let segment = early_fault(bisection, trace, pending_move)
                .unwrap_or_else(|| trace.agreed(interval, &cuts(interval), stated));
            (segment as u8, bisection.segment(interval, segment as u8)?)
        }
    };
    let is_step = picked.lone_step().is_some();
    let fingerprints = if is_step { vec![] } else { trace.fingerprints(picked, &cuts(picked)) };
    trace.end_move();
    let dissection = Dissection::Stated(fingerprints.into());
    Some(Transaction::Move(Move { answer, reply_to: assertion, segment, dissection }))
}

/// The proof of an interval that is a single step.
fn prove(
    bisection: Bisection<'_>,
    trace: &mut dyn Trace,
    interval: Interval,
) -> Option<Box<StepProof>> {
    let (node, index) = interval.lone_step()?;
    let step = Step::new(trace.image(), bisection.graph(), trace.start_root(), (node, index));
    Some(StepProof::new(step, trace.prove(node, index).into()).into())
}

/// The re-execution that one move needs, a stretch at a time.
pub struct Preparation<'a> {
    bisection: Bisection<'a>,
    pending_move: &'a PendingMove,
    /// The first cut that has not been compared with the opponent's fingerprint. A cheater can make every stretch
    /// one token long, and to compare costs more than that.
    next_cut: u32,
}

impl<'a> Preparation<'a> {
    /// For the move that `pending_move` asks for.
    pub fn new(bisection: Bisection<'a>, pending_move: &'a PendingMove) -> Self {
        Self { bisection, pending_move, next_cut: 0 }
    }

    /// Re-executes a further stretch, and says whether more may be left.
    pub fn advance(&mut self, trace: &mut dyn Trace) -> bool {
        let Self { bisection, pending_move, .. } = *self;
        if pending_move.turn == Turn::Audit {
            return !trace.refutes_claim() && trace.advance_to_end();
        }
        let reached = trace.reached().0;
        if reached >= self.next_cut {
            if early_fault(bisection, trace, pending_move).is_some() {
                return false;
            }
            self.next_cut = bisection
                .cuts(pending_move.interval)
                .find(|&cut| cut > reached)
                .unwrap_or(u32::MAX);
        }
        trace.advance(pending_move.interval)
    }
}

/// The segment to pick, if the trace already shows a false root short of the interval's end.
///
/// A check stops at the first wrong token, and from there on the true run has to be decoded. Mostly the
/// opponent's fingerprints have gone wrong before that, and then it never is.
fn early_fault(
    bisection: Bisection<'_>,
    trace: &mut dyn Trace,
    pending_move: &PendingMove,
) -> Option<usize> {
    let Turn::Reply(stated) = &pending_move.turn else { return None };
    stated.first()?;
    let reached = is_short_of(trace, pending_move.interval).then(|| trace.reached())?;
    let cuts: Vec<_> =
        bisection.cuts(pending_move.interval).take_while(|&cut| cut <= reached.0).collect();
    Some(trace.agreed(pending_move.interval, &cuts, stated)).filter(|&agreed| agreed < cuts.len())
}

fn is_short_of(trace: &dyn Trace, interval: Interval) -> bool {
    matches!(interval, Interval::Nodes { end, .. } if trace.reached() < end)
}

/// A way through the games on one answer. Challengers that take the same line make the same picks,
/// so each pick is worked out once for all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line(pub u32);

/// How a set of parties plays on one model. The defaults are honest play.
pub trait Strategy: Send + Sync {
    /// The run behind `transcript`, as these parties see it.
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace>;

    /// The line that `challenger` takes on `answer`. The truth has only one.
    fn line(&self, _challenger: PartyKey, _answer: AnswerNo) -> Line {
        Line::default()
    }

    /// The move for `pending_move` on `line`.
    fn respond(
        &self,
        _line: Line,
        _transcript: &Transcript,
        bisection: Bisection<'_>,
        trace: &mut dyn Trace,
        pending_move: &PendingMove,
    ) -> Option<Transaction> {
        respond(bisection, trace, pending_move)
    }

    /// The proof that a challenger will owe once it has `made` its move for `pending_move`, for
    /// [`GameTracker::handle_last_pick`](crate::GameTracker::handle_last_pick). There is none unless that move
    /// picks a single step, and the proof needs no more re-execution.
    fn early_proof(
        &self,
        bisection: Bisection<'_>,
        trace: &mut dyn Trace,
        pending_move: &PendingMove,
        made: &Transaction,
    ) -> Option<Box<StepProof>> {
        let Transaction::Move(Move { segment, .. }) = *made else { return None };
        let picked = bisection.segment(pending_move.interval, segment)?;
        let is_owed_next = pending_move.side == Side::Challenger && picked.lone_step().is_some();
        (is_owed_next && !trace.advance(picked)).then(|| prove(bisection, trace, picked))?
    }

    /// An auditor's move: a pass if the claim is right, and otherwise a challenge.
    fn audit(&self, transcript: &Transcript, trace: &mut dyn Trace) -> Option<Transaction> {
        let answer = transcript.answer;
        Some(match trace.ends_in(transcript.root) {
            true => transcript.pass(trace.cache_children()),
            false => Transaction::Challenge { answer, refunds: true },
        })
    }

    /// Whether a challenger that has timed out puts up another bond for a new game.
    fn plays_again(&self) -> bool {
        true
    }

    /// How long a challenger lets a game stand still before it moves, when `ahead` games reached its
    /// interval before it.
    ///
    /// The first win ends every game, and the reward does not go by who made the moves, so one who
    /// follows loses nothing by letting the leader go on alone. Each of the next few in line steps
    /// in a little later than the one before. Leaders that dawdle on purpose can therefore hold a
    /// round up by a tenth of the response window, unless the judge is slow with our moves too.
    fn stagger_ms(&self, ahead: u32, response_window_ms: u64) -> u64 {
        u64::from(ahead.min(4)) * (response_window_ms / 40)
    }
}

/// Plays by the true runs of a model.
#[derive(Clone)]
pub struct Honest(pub Engine);

impl Honest {
    /// Works each move out on its caller's thread.
    pub fn single_threaded(model: Arc<Model>) -> Self {
        Self(Engine::single_threaded(model))
    }

    /// The true run of the task in `transcript`.
    ///
    /// # Panics
    /// If the model's manifest would not admit the transcript. A judge that holds a manifest that has
    /// passed [`check_fitness`](crate::check_fitness) gives out no such transcript.
    pub fn replay(&self, transcript: &Transcript) -> Replay {
        let Transcript { user, task, prompt, output, .. } = transcript;
        let replay = Replay::new(&self.0, task, prompt, output);
        // No claim says which API key it is for, so a prefix that served another answer would let an audit's timing
        // confirm a guess at that one's prompt. Only replays of one purchase share its secret salt.
        let mut owner = user.0;
        owner.iter_mut().zip(task.salt.0).for_each(|(byte, salt)| *byte ^= salt);
        replay.expect("the judge has admitted the claim").owned_by(owner)
    }
}

impl Strategy for Honest {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        Box::new(self.replay(transcript))
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AssertionNo, Cut, Fingerprint, Lengths, NodeIndex, Root, StepIndex};

    use super::*;

    /// A run that is decoded a position at a time, and agrees with every root.
    struct Decoding {
        reached: u32,
        nodes_a_position: u32,
        comparisons: usize,
    }

    impl Trace for Decoding {
        fn advance(&mut self, interval: Interval) -> bool {
            self.reached += self.nodes_a_position;
            is_short_of(self, interval)
        }

        fn reached(&self) -> NodeIndex {
            NodeIndex(self.reached)
        }

        fn roots(&mut self, _: Interval, cuts: &[u32]) -> Vec<Root> {
            self.comparisons += 1;
            vec![Root::from([0; 32]); cuts.len()]
        }

        fn image(&self) -> tollgate_protocol::Image {
            unreachable!()
        }

        fn start_root(&self) -> Root {
            Root::default()
        }

        fn cache_children(&mut self) -> [Root; 2] {
            unreachable!()
        }

        fn prove(&mut self, _: NodeIndex, _: StepIndex) -> Vec<u8> {
            unreachable!()
        }

        fn shed(&mut self) {}

        fn heap_bytes(&self) -> usize {
            0
        }
    }

    #[test]
    fn a_pick_that_must_decode_compares_once_for_each_cut_and_not_for_each_token() {
        let model = Model::tiny();
        let bisection = Bisection::new(model.graph(), 32);
        let interval = bisection.whole(Lengths::plain(1, 8000));
        let root = Root::default();
        let stated = |cut| Fingerprint::new(root, Cut::inside(interval, cut), root);
        let pending_move = PendingMove {
            answer: AnswerNo(0),
            side: Side::Challenger,
            assertion: AssertionNo(2),
            interval,
            turn: Turn::Reply(bisection.cuts(interval).map(stated).collect()),
            deadline: None,
            sequence: None,
            following: None,
            standby_for: None,
            allowance_ms: None,
        };
        let nodes_a_position = model.graph().nodes_per_position();
        let mut trace = Decoding { reached: 0, nodes_a_position, comparisons: 0 };
        respond(bisection, &mut trace, &pending_move).unwrap();
        // One more dissects the segment that it has picked.
        assert!(trace.comparisons <= 33 + 1, "{} comparisons", trace.comparisons);
    }
}
