//! Which shapes the engine can run.

use tollgate_merkle::{LEAF_BYTES, MAX_DEPTH};
use tollgate_vm::MAX_TOKENS;

use super::architecture::Activation;
use super::fixed::{EXPONENT_BITS, SCORE_BITS};
use super::layout::{CacheLayout, WeightLayout};
use super::shape::{
    MAX_ACTIVE_EXPERTS, MAX_ATTENDED, MAX_COLUMNS, MAX_EXPERTS, MAX_LAYERS, MAX_VOCABULARY, Shape,
    ShapeError,
};

/// The most that the weights, or a full cache, may take.
const MAX_SEGMENT_BYTES: usize = LEAF_BYTES << MAX_DEPTH;

impl Shape {
    /// Checks the limits that the arithmetic's bounds rest on.
    pub fn check(&self) -> Result<(), ShapeError> {
        let within = |name, value, limit| match (1..=limit).contains(&value) {
            true => Ok(()),
            false => Err(ShapeError::OutOfRange { name, value, limit }),
        };
        within("layer count", self.layers, MAX_LAYERS)?;
        within("width", self.width, MAX_COLUMNS)?;
        within("feed-forward width", self.hidden, MAX_COLUMNS)?;
        within("head size", self.head_size, MAX_COLUMNS)?;
        within("head count", self.heads, MAX_COLUMNS / self.padded_head())?;
        within("key head count", self.kv_heads, self.heads)?;
        within("vocabulary", self.vocabulary, MAX_VOCABULARY)?;
        let is_short = self.has_global_layer() && !self.precision.allows_long_attention();
        within("context", self.context, if is_short { MAX_ATTENDED } else { MAX_TOKENS })?;
        within("expert count", self.expert_count(), MAX_EXPERTS)?;
        let most_active = MAX_ACTIVE_EXPERTS.min(MAX_COLUMNS / self.padded_hidden());
        within(
            "count of active experts",
            self.active_experts(),
            most_active.min(self.expert_count()),
        )?;
        let unshared = self.active_experts().saturating_sub(self.extras.shared_experts.into());
        within("count of experts that the router chooses", unshared, most_active)?;
        let has_silu_experts =
            self.experts.is_some() && self.architecture.activation == Activation::Silu;
        if self.extras.sigmoid_router && !has_silu_experts {
            return Err(ShapeError::SigmoidRouterWithoutSilu);
        }
        if self.experts.is_some() && self.architecture.post_norms {
            return Err(ShapeError::ExpertsWithPostNorms);
        }
        let finest = (SCORE_BITS - EXPONENT_BITS) as usize;
        within(
            "precision of scores",
            self.score_bits.saturating_sub(EXPONENT_BITS) as usize,
            finest,
        )?;
        if let Some(windows) = self.architecture.windows {
            within("sliding window", windows.positions, MAX_ATTENDED)?;
            within("period of sliding windows", windows.period, MAX_LAYERS)?;
        }
        if !self.heads.is_multiple_of(self.kv_heads) {
            return Err(ShapeError::UnevenGroups { heads: self.heads, kv_heads: self.kv_heads });
        }
        if !self.head_size.is_multiple_of(2) {
            return Err(ShapeError::OddHeadSize(self.head_size));
        }
        if WeightLayout::new(self).bytes.max(CacheLayout::new(self).bytes) > MAX_SEGMENT_BYTES {
            return Err(ShapeError::TooLarge);
        }
        Ok(())
    }
}
