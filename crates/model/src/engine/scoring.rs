//! How likely the model found a run's tokens. Nothing here is part of a root.

use tollgate_vm::Token;

use crate::spec::sampling::{RATE_AT_UNIT_TEMPERATURE, weight};
use crate::spec::tables::Tables;

/// One token of a run, and its rivals, by the model's own logits: before any steering or temperature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Score {
    /// The token, and then the likeliest ones in order. Each has how far its logit is behind the best.
    pub behind: Vec<(Token, u32)>,
    /// The softmax sum of all tokens.
    pub mass: u64,
    /// The best token's part of that.
    pub best_weight: u64,
}

/// Which tokens a run scores, and their scores so far.
#[derive(Clone, Debug)]
pub(super) struct Scoring {
    pub rivals: usize,
    /// The first position whose logits are kept. They score the token after it.
    pub first: usize,
    pub scores: Vec<Score>,
}

impl Score {
    pub(super) fn new(logits: &[i32], token: Token, rivals: usize) -> Self {
        let best = logits.iter().fold(i32::MIN, |best, &logit| best.max(logit));
        let tables = Tables::get();
        let weight = |behind| weight(tables, behind, RATE_AT_UNIT_TEMPERATURE >> 16) as u64;
        let mut ranked: Vec<(u32, Token)> =
            logits.iter().map(|&logit| best.abs_diff(logit)).zip(0..).collect();
        let mass = ranked.iter().map(|&(behind, _)| weight(behind)).sum();
        let own = ranked[(token as usize).min(logits.len() - 1)];
        if rivals < ranked.len() {
            ranked.select_nth_unstable(rivals);
            ranked.truncate(rivals);
        }
        ranked.sort_unstable();
        let behind = [own].into_iter().chain(ranked).map(|(behind, token)| (token, behind));
        Self { behind: behind.collect(), mass, best_weight: weight(0) }
    }
}
