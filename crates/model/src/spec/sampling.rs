//! Choosing the next token, and knowing when to stop.
//!
//! Nothing here sorts, so the work is a fixed number of passes over the logits, whatever they are.

use bytemuck::{Pod, Zeroable};
use tollgate_vm::{MAX_STOP_TOKENS, Sampling, Task, Token};

use super::fixed::{ACTIVATION_BITS, EXPONENT_BITS, exp2_minus};
use super::tables::{LOG2_E_Q32, Tables};

/// The length in bits of an exponent beyond which every weight is zero.
pub const CUTOFF_BITS: u32 = EXPONENT_BITS + 5;

/// log2(e), as an activation, times the 2^16 of a temperature.
pub const RATE_AT_UNIT_TEMPERATURE: u64 = LOG2_E_Q32 >> (32 - ACTIVATION_BITS - 16);

/// SplitMix64's increment, and then its two multipliers.
pub const SPLITMIX: [u64; 3] =
    [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb];

/// What a sampling node leaves in its position's row of the cache.
///
/// Keys and values show only that the tokens went through the layers. This shows that the logits were
/// worked out too, at every position that samples. So nobody can open the cache's root, as an auditor
/// must, without the whole replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Sample {
    /// The token's [`random`] number.
    pub draw: u64,
    /// The softmax sum of the tokens that were drawn from. It is 0 at temperature 0.
    pub mass: u64,
    /// The wrapping sum of the squares of all logits. Unlike `mass`, it is as hard to guess at any temperature.
    pub squares: u64,
    /// The token that was chosen.
    pub token: Token,
    /// Zero.
    pub padding: u32,
}

/// Output number `index`, from 0, of SplitMix64 started at `seed`.
#[inline(always)]
pub fn random(seed: u64, index: u64) -> u64 {
    let z = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(SPLITMIX[0]));
    let z = (z ^ (z >> 30)).wrapping_mul(SPLITMIX[1]);
    let z = (z ^ (z >> 27)).wrapping_mul(SPLITMIX[2]);
    z ^ (z >> 31)
}

/// Output token number `index`, given a logit for each token in the vocabulary.
///
/// At temperature 0 it is the first of the likeliest tokens.
#[inline(always)]
pub fn sample(tables: &Tables, logits: &[i32], sampling: &Sampling, index: usize) -> Sample {
    let best = logits.iter().fold(i32::MIN, |best, &logit| best.max(logit));
    let square = |&logit: &i32| u64::from(logit.unsigned_abs()).pow(2);
    let squares = logits.iter().map(square).fold(0, u64::wrapping_add);
    let draw = random(sampling.seed, index as u64);
    if sampling.temperature_q16 == 0 {
        let token = logits.iter().take_while(|&&logit| logit != best).count() as Token;
        return Sample { draw, mass: 0, squares, token, padding: 0 };
    }
    let rate = RATE_AT_UNIT_TEMPERATURE / u64::from(sampling.temperature_q16);
    // As one loop, these two are not vectorised.
    let mut weights = vec![0; logits.len()];
    for (place, &logit) in weights.iter_mut().zip(logits) {
        *place = exponent(best.wrapping_sub(logit) as u32, rate) as i32;
    }
    for place in &mut weights {
        *place = exp2_minus(tables, *place as u32);
    }

    let least = least_weight_in_nucleus(tables, &weights, sampling.top_p_q16);
    let mass = mass(&weights, least);
    let target = ((u128::from(draw) * u128::from(mass)) >> 64) as u64;
    Sample { draw, mass, squares, token: first_past(&weights, least, target), padding: 0 }
}

/// The first token at which the sum of the weights that are at least `least` exceeds `target`.
#[inline(always)]
fn first_past(weights: &[i32], least: i32, mut target: u64) -> Token {
    let mut token = 0;
    // Whole blocks first, since their sums are vectorised.
    for size in [256, 1] {
        for block in weights[token..].chunks(size) {
            let Some(rest) = target.checked_sub(mass(block, least)) else { break };
            target = rest;
            token += block.len();
        }
    }
    token as Token
}

/// The softmax weight of a token whose logit is so far `behind` the best. `rate` is log2(e) over the temperature.
#[inline(always)]
pub(crate) fn weight(tables: &Tables, behind: u32, rate: u64) -> i32 {
    exp2_minus(tables, exponent(behind, rate))
}

#[inline(always)]
fn exponent(behind: u32, rate: u64) -> u32 {
    let exponent = u64::from(behind).wrapping_mul(rate) >> (2 * ACTIVATION_BITS - EXPONENT_BITS);
    exponent.min((1 << CUTOFF_BITS) - 1) as u32
}

/// The sum of the weights that are at least `least`.
#[inline(always)]
fn mass(weights: &[i32], least: i32) -> u64 {
    let kept = |weight: i32| if weight >= least { weight as u32 } else { 0 };
    weights.iter().fold(0, |sum: u64, &weight| sum.wrapping_add(kept(weight).into()))
}

/// The highest threshold that keeps at least `top_p` of the mass. Tied tokens are all kept.
#[inline(always)]
fn least_weight_in_nucleus(tables: &Tables, weights: &[i32], top_p_q16: u32) -> i32 {
    if top_p_q16 >= 1 << 16 {
        return 0;
    }
    let needed = (mass(weights, 0) * u64::from(top_p_q16)) >> 16;
    // The least exponent whose weight is a low enough threshold, from its highest bit down.
    let mut exponent = 0;
    for bit in (0..CUTOFF_BITS).rev() {
        if mass(weights, exp2_minus(tables, exponent + (1 << bit) - 1)) < needed {
            exponent += 1 << bit;
        }
    }
    exp2_minus(tables, exponent)
}

/// The stop rule: whether `output` is the whole answer.
pub fn is_complete(task: &Task, output: &[Token]) -> bool {
    let stop = &task.stop[..task.stop.len().min(MAX_STOP_TOKENS)];
    let is_last = |token| stop.contains(token) || output.len() >= task.max_tokens as usize;
    output.last().is_some_and(is_last)
}
