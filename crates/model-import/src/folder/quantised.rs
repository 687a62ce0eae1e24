//! Checkpoints in FP8 and MXFP4, whose matrices each have a second tensor of scales.
//!
//! The import takes the weights that the two stand for. How other engines round activations is no part of them.

use std::collections::HashMap;
use std::sync::Arc;

use serde_json::Value as Json;

use crate::gguf::{BlockScales, Tensor};
use crate::refusal::{Refusal, missing};

/// The columns that share a scale in MXFP4.
pub(super) const MXFP4_BLOCK: u32 = 32;
/// What follows a matrix's name in that of its scales. Both are multiplied by, whatever the second says.
const FP8_SCALES: [&str; 2] = ["_scale", "_scale_inv"];
/// The ends of the names of scales for activations and caches.
const UNUSED_SCALES: [&str; 6] =
    [".input_scale", ".input_scale_ub", ".activation_scale", ".q_scale", ".k_scale", ".v_scale"];

/// What `quantization_config` says of the weights.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Quantisation {
    None,
    /// With a scale for each matrix, for each row, or for each block of so many rows and columns.
    Fp8 {
        block: [u32; 2],
    },
    Mxfp4,
}

impl Quantisation {
    /// There is none for a method that the import cannot read.
    pub fn read(settings: &Json) -> Option<Self> {
        let fp8 = |block: &Json| {
            let side = |at: usize| match &block[at] {
                Json::Null => Some(128),
                side => u32::try_from(side.as_u64()?).ok().filter(|&side| side > 0),
            };
            Some(Self::Fp8 { block: [side(0)?, side(1)?] })
        };
        if settings.is_null() || *settings == false {
            return Some(Self::None);
        }
        match settings["quant_method"].as_str()? {
            "fp8" | "fbgemm_fp8" => fp8(&settings["weight_block_size"]),
            "mxfp4" => Some(Self::Mxfp4),
            "compressed-tensors" => {
                let is_empty = |key: &str| settings[key].as_object().is_none_or(|it| it.is_empty());
                let mut groups = settings["config_groups"].as_object()?.values();
                let weights = &groups.next()?["weights"];
                let is_plain = settings["format"] == "float-quantized"
                    && weights["group_size"].is_null()
                    && groups.all(|other| other["weights"] == *weights)
                    && is_empty("transform_config")
                    && is_empty("sparsity_config");
                fp8(&weights["block_structure"]).filter(|_| is_plain)
            }
            _ => None,
        }
    }

    /// Gives each of the `coded` tensors its scales, which leave the list.
    pub(super) fn attach_scales(
        self,
        coded: Vec<String>,
        tensors: &mut HashMap<String, Tensor>,
    ) -> Result<(), Refusal> {
        for name in coded {
            let (names, block) = match self {
                Self::Fp8 { block } => (FP8_SCALES.map(|end| name.clone() + end).to_vec(), block),
                _ => (vec![name.replace("_blocks", "_scales")], [1, MXFP4_BLOCK]),
            };
            let factors = names.iter().find_map(|name| tensors.remove(name));
            let factors = factors.ok_or_else(|| missing(&format!("the scale of {name:.80}")))?;
            let tensor = tensors.get_mut(&name).ok_or_else(|| missing(&name))?;
            let side = |size: u32, scales: u32, stated: u32| {
                let mut sides = [stated, size, 1].into_iter().filter(|&side| side > 0);
                sides.find(|&side| size.div_ceil(side) == scales)
            };
            let height = side(tensor.rows, factors.rows, block[0]);
            let Some(block) = height.zip(side(tensor.columns, factors.columns, block[1])) else {
                return Err(Refusal::Damaged(format!("the scales of {name:.80} do not fit it")));
            };
            tensor.scales = Some(Arc::new(BlockScales { factors, block: block.into() }));
        }
        if self != Self::None {
            tensors.retain(|name, _| !UNUSED_SCALES.iter().any(|end| name.ends_with(end)));
        }
        Ok(())
    }
}
