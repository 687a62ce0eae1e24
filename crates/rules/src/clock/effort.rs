//! What moves take in time.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::Assertion;
use tollgate_protocol::{
    Bisection, Fingerprint, GameParams, Interval, Lengths, Manifest, Root, Side, Work,
};
use tollgate_vm::MAX_PROOF_BYTES;

/// More than any move takes beside its fingerprints or its proof.
pub(crate) const FRAMING_BYTES: usize = 28;

/// What one move takes. A faster party computes it sooner, but cannot deliver it sooner.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(crate) struct Effort {
    /// The time to work it out at floor speed, with nothing cached.
    pub computing: Work,
    /// The time that a judge which is overloaded takes over it: to hand out the answer's tokens or to take the move
    /// in, whichever is longer. It does the two side by side, and the response window covers the round trips.
    pub delivery: Work,
}

impl Effort {
    /// The effort of `side`'s reply to an assertion, or of the proof of its step.
    /// The `bisection` is that of an answer of these `lengths`.
    pub fn of_move(
        settings: &GameParams,
        manifest: &Manifest,
        (lengths, bisection): (Lengths, Bisection<'_>),
        side: Side,
        at: &Assertion,
    ) -> Self {
        // The first segment is among the shortest, so if any is a single node, it is.
        let may_hand_over = at.is_dissected()
            && matches!(bisection.segment(at.span.interval, 0), Some(Interval::Steps { .. }));
        let computing = match at.span.interval {
            Interval::Nodes { .. } if may_hand_over => manifest.worst_move(side, lengths),
            Interval::Nodes { .. } => manifest.floor.work(side, lengths, 0),
            Interval::Steps { end, .. } => manifest.floor.work(side, lengths, end.0),
        };
        let payload_bytes = if at.is_step() {
            MAX_PROOF_BYTES
        } else if may_hand_over && matches!(at.span.interval, Interval::Nodes { .. }) {
            dissection_bytes(bisection.widest_in_steps())
        } else {
            most_cuts(bisection, at) * size_of::<Fingerprint>()
        };
        Self { computing, delivery: settings.delivery(FRAMING_BYTES + payload_bytes) }
            .with_fetch(settings, lengths)
    }

    /// The effort of an auditor's fetch of the tokens, of its replay, and of its pass or challenge.
    pub fn of_audit(settings: &GameParams, manifest: &Manifest, lengths: Lengths) -> Self {
        Self {
            computing: manifest.floor.work(Side::Challenger, lengths, 0),
            delivery: settings.delivery(FRAMING_BYTES + 2 * size_of::<Root>()),
        }
        .with_fetch(settings, lengths)
    }

    /// The same move, by a party that must first get the answer's tokens from the judge. Any move may be such,
    /// since opponents choose more answers than a party can keep.
    pub fn with_fetch(self, settings: &GameParams, lengths: Lengths) -> Self {
        self.taking_at_least(settings.fetch_time(lengths))
    }

    /// No move of `side`'s on an answer of these lengths takes more, but for its [fetch](Self::with_fetch),
    /// if no dissection has over `widest` segments.
    pub fn worst(
        settings: &GameParams,
        manifest: &Manifest,
        (lengths, widest): (Lengths, u8),
        side: Side,
    ) -> Self {
        let payload_bytes = match side {
            Side::Server => dissection_bytes(widest),
            Side::Challenger => MAX_PROOF_BYTES,
        };
        Self {
            computing: manifest.worst_move(side, lengths),
            delivery: settings.delivery(FRAMING_BYTES + payload_bytes),
        }
    }

    /// The same move, if no speed makes it take less than `time`. Delivery is the part that no speed divides.
    pub fn taking_at_least(self, time: Work) -> Self {
        Self { delivery: self.delivery.max(time), ..self }
    }

    /// Both parts, for a party at floor speed.
    pub fn total(self) -> Work {
        Work(self.computing.0.saturating_add(self.delivery.0))
    }
}

/// What the fingerprints between so many `segments` take.
fn dissection_bytes(segments: u8) -> usize {
    usize::from(segments - 1) * size_of::<Fingerprint>()
}

/// The most fingerprints in a reply to `at`, whose segments are not single nodes.
fn most_cuts(bisection: Bisection, at: &Assertion) -> usize {
    let cuts = |interval| bisection.segments(interval) - 1;
    let whole = at.span.interval;
    if !at.is_dissected() {
        return cuts(whole).into();
    }
    // Segments have at most two lengths. The first has the shorter, and the last the longer.
    let ends = [0, cuts(whole)].map(|index| bisection.segment(whole, index).map_or(0, cuts));
    ends[0].max(ends[1]).into()
}
