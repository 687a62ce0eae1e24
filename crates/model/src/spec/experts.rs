//! Mixtures of experts: each layer has many feed-forward networks, and a position uses a few.
//!
//! The experts' matrices of one kind are stored as one tall matrix, so a routine finds its expert's rows by
//! an address that it computes. A node's steps then depend only on how many experts are active.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

use super::fixed::{self, ACTIVATION_BITS};
use super::tables::Tables;

/// The fractional bits of an expert's share.
pub const SHARE_BITS: u32 = 30;

/// How many experts a layer has. Each has a hidden vector of [`Shape::hidden`](super::shape::Shape::hidden).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Experts {
    /// All of them.
    pub count: u32,
    /// Those that one position uses.
    pub active: u32,
}

/// One of the experts that a position uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Route {
    /// Its number; see [`Self::expert_among`].
    pub expert: u32,
    /// What its result is multiplied by.
    pub share: i32,
}

impl Route {
    /// A number beyond the last expert counts as the last, so that no memory can trap a node.
    pub fn expert_among(self, count: usize) -> usize {
        (self.expert as usize).min(count - 1)
    }
}

/// Fills `routes` with the experts that have the highest `scores`, from the best down. Of two with the same
/// score, the lower number comes first. Their shares are in proportion to `2^score`, and add up to about 1.
pub fn route(scores: &[i32], routes: &mut [Route]) {
    let mut ranked: Vec<_> = scores.iter().map(|&score| Reverse(score)).zip(0..).collect();
    ranked.select_nth_unstable(routes.len() - 1);
    ranked.truncate(routes.len());
    ranked.sort_unstable();
    let (Reverse(best), _) = ranked[0];
    let weight = |Reverse(score)| {
        fixed::attention_weight(Tables::get(), score, best, ACTIVATION_BITS) as u64
    };
    let total: u64 = ranked.iter().map(|&(score, _)| weight(score)).sum();
    for (route, (score, expert)) in routes.iter_mut().zip(ranked) {
        *route = Route { expert, share: ((weight(score) << SHARE_BITS) / total) as i32 };
    }
}

/// Adds each expert's share of its `results` to the residual stream, in the order of `routes`.
#[inline(always)]
pub fn mix(routes: &[Route], results: &[i32], residual: &mut [i32]) {
    for (route, results) in routes.iter().zip(results.chunks(residual.len())) {
        for (value, &result) in residual.iter_mut().zip(results) {
            *value = value.saturating_add(fixed::multiply(result, route.share, SHARE_BITS));
        }
    }
}
