//! What moves take in time.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Bisection, GameParams, Interval, Lengths, Manifest, Root, Side, Work};
use tollgate_vm::MAX_PROOF_BYTES;

/// More than any move takes beside its roots or its proof.
pub(crate) const FRAMING_BYTES: usize = 28;

/// What one move takes. A faster party computes it sooner, but cannot deliver it sooner.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(crate) struct Effort {
    /// At floor speed, with nothing cached.
    pub computing: Work,
    /// To a judge that is overloaded.
    pub delivery: Work,
}

impl Effort {
    /// That of `side`'s move at `interval`.
    pub fn of_move(
        settings: &GameParams,
        manifest: &Manifest,
        lengths: Lengths,
        side: Side,
        interval: Interval,
    ) -> Self {
        let steps = match interval {
            Interval::Nodes { .. } => 0,
            Interval::Steps { end, .. } => end.0,
        };
        let payload_bytes = match side {
            Side::Server => {
                let cuts = Bisection::new(&manifest.graph, settings.arity).segments(interval) - 1;
                usize::from(cuts) * size_of::<Root>()
            }
            Side::Challenger if interval.lone_step().is_some() => MAX_PROOF_BYTES,
            Side::Challenger => 0,
        };
        Self {
            computing: manifest.floor.work(side, lengths, steps),
            delivery: settings.delivery(FRAMING_BYTES + payload_bytes),
        }
    }

    /// That of an auditor's replay, and of its pass or challenge.
    pub fn of_audit(settings: &GameParams, manifest: &Manifest, lengths: Lengths) -> Self {
        Self {
            computing: manifest.floor.work(Side::Challenger, lengths, 0),
            delivery: settings.delivery(FRAMING_BYTES + 2 * size_of::<Root>()),
        }
    }

    /// No move of `side`'s on an answer of these lengths takes more.
    pub fn worst(settings: &GameParams, manifest: &Manifest, lengths: Lengths, side: Side) -> Self {
        let payload_bytes = match side {
            Side::Server => usize::from(settings.arity - 1) * size_of::<Root>(),
            Side::Challenger => MAX_PROOF_BYTES,
        };
        Self {
            computing: manifest.worst_move(side, lengths),
            delivery: settings.delivery(FRAMING_BYTES + payload_bytes),
        }
    }

    /// Both parts, for a party at floor speed.
    pub fn total(self) -> Work {
        Work(self.computing.0.saturating_add(self.delivery.0))
    }
}
