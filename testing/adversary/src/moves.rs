//! The parts from which dishonest strategies build their moves.

use std::sync::Arc;

use tollgate_player::{Trace, respond};
use tollgate_protocol::{
    Bisection, Dissection, Fingerprint, Interval, Lengths, Move, PendingMove, Transaction, Turn,
};

use crate::Rng;

/// The reply of a player that believes in `trace`. None if no reply is due.
pub(crate) fn reply(
    bisection: Bisection<'_>,
    trace: &mut dyn Trace,
    pending_move: &PendingMove,
) -> Option<Move> {
    match respond(bisection, trace, pending_move)? {
        Transaction::Move(made) => Some(made),
        _ => None,
    }
}

/// The interval that a reply has to dissect if it picks `segment`.
pub(crate) fn picked(
    bisection: Bisection<'_>,
    pending_move: &PendingMove,
    segment: u8,
) -> Option<Interval> {
    match &pending_move.turn {
        Turn::Reply(stated) if stated.is_empty() => Some(pending_move.interval),
        _ => bisection.segment(pending_move.interval, segment),
    }
}

/// The reply that picks `segment` and states these `fingerprints` about it.
pub(crate) fn stating(
    pending_move: &PendingMove,
    segment: u8,
    fingerprints: Arc<[Fingerprint]>,
) -> Transaction {
    Transaction::Move(Move {
        answer: pending_move.answer,
        reply_to: pending_move.assertion,
        segment,
        dissection: Dissection::Stated(fingerprints),
    })
}

/// A well-formed reply with a random pick and random fingerprints.
pub fn made_up_reply(
    bisection: Bisection<'_>,
    pending_move: &PendingMove,
    rng: &mut Rng,
) -> Transaction {
    let cuts = if let Turn::Reply(stated) = &pending_move.turn { stated.len() } else { 0 };
    let segment = rng.below(cuts as u32 + 1) as u8;
    made_up_dissection(bisection, pending_move, segment, rng)
}

/// The reply that picks `segment`, and states random fingerprints about it.
pub(crate) fn made_up_dissection(
    bisection: Bisection<'_>,
    pending_move: &PendingMove,
    segment: u8,
    rng: &mut Rng,
) -> Transaction {
    let cuts =
        picked(bisection, pending_move, segment).into_iter().flat_map(|it| bisection.cuts(it));
    stating(pending_move, segment, cuts.map(|_| Fingerprint(rng.bytes())).collect())
}

/// How many picks lead to `interval`.
pub(crate) fn round_of(bisection: Bisection<'_>, lengths: Lengths, interval: Interval) -> u32 {
    let leads_there = |outer: &Interval| match (*outer, interval) {
        (Interval::Nodes { start, end }, Interval::Nodes { start: node, .. })
        | (Interval::Nodes { start, end }, Interval::Steps { node, .. }) => {
            (start..end).contains(&node)
        }
        (Interval::Steps { node, start, end }, Interval::Steps { node: own, start: step, .. }) => {
            node == own && (start..end).contains(&step)
        }
        (Interval::Steps { .. }, Interval::Nodes { .. }) => false,
    };
    let inner = |&outer: &Interval| {
        let segments = (0..).map_while(|index| bisection.segment(outer, index));
        segments.filter(|_| outer != interval).find(leads_there)
    };
    std::iter::successors(Some(bisection.whole(lengths)), inner).count() as u32 - 1
}

/// Whether `interval` is a single step, or the next pick can lead to one.
pub(crate) fn ends_soon(bisection: Bisection<'_>, interval: Interval) -> bool {
    // No segment is shorter than the first.
    interval.lone_step().or_else(|| bisection.segment(interval, 0)?.lone_step()).is_some()
}
