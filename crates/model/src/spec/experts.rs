//! Mixtures of experts: each layer has many feed-forward networks, and a position uses a few.
//!
//! The experts' matrices of one kind are stored as one tall matrix, so a routine finds its expert's rows by
//! an address that it computes. A node's steps then depend only on how many experts are active.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

use super::fixed::{self, ACTIVATION_BITS, TABLE_BITS};
use super::tables::Tables;

/// The fractional bits of an expert's share.
pub const SHARE_BITS: u32 = 30;
/// The fractional bits of a sigmoid router's biases.
pub const ROUTER_BIAS_BITS: u32 = 22;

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

/// Fills `routes` with the experts that have the highest `scores`, from the best down, and then with the `shared`
/// ones. Of two with the same score, the lower number comes first. A shared expert's share is 1. The others' are
/// in proportion to `2^score`, and add up to about 1.
///
/// A sigmoid router has `biases`. It ranks by the sigmoid of each score plus its bias, and shares by the sigmoid.
pub fn route(scores: &[i32], biases: &[i32], shared: usize, routes: &mut [Route]) {
    let (routes, of_shared) = routes.split_at_mut(routes.len() - shared);
    let sigmoid = |expert: usize| fixed::sigmoid(Tables::get(), scores[expert]);
    let merit = |expert: usize| match biases.get(expert) {
        Some(&bias) => bias.saturating_add(sigmoid(expert) >> (TABLE_BITS - ROUTER_BIAS_BITS)),
        None => scores[expert],
    };
    let mut ranked = Vec::from_iter((0..scores.len()).map(|it| (Reverse(merit(it)), it)));
    ranked.select_nth_unstable(routes.len() - 1);
    ranked.truncate(routes.len());
    ranked.sort_unstable();
    let (Reverse(best), _) = ranked[0];
    let weight = |expert: usize| match biases.is_empty() {
        true => {
            fixed::attention_weight(Tables::get(), scores[expert], best, ACTIVATION_BITS) as u64
        }
        false => sigmoid(expert) as u64,
    };
    let total: u64 = ranked.iter().map(|&(_, expert)| weight(expert)).sum();
    for (route, (_, expert)) in routes.iter_mut().zip(ranked) {
        let share = ((weight(expert) << SHARE_BITS) / total) as i32;
        *route = Route { expert: expert as u32, share };
    }
    for (route, expert) in of_shared.iter_mut().zip(scores.len() as u32..) {
        *route = Route { expert, share: 1 << SHARE_BITS };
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
