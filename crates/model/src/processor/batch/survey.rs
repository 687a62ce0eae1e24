//! A slower forward pass, which looks at what each node leaves.

use super::Batch;
use crate::processor::saturation::{Format, Saturation};
use crate::spec::ops::{Op, Target};

impl Batch<'_, '_> {
    /// As [`Self::forward`], for slots that all sample, and counts every number that can saturate.
    pub fn survey(&mut self, saturation: &mut Saturation) {
        assert_eq!(self.samplers, self.slots.len(), "a survey skips no node");
        for op in self.weights.ops().iter().take_while(|&op| *op != Op::Sample) {
            self.compute(op);
            (0..self.slots.len()).for_each(|slot| self.count(op, slot, saturation));
        }
    }

    fn count(&self, op: &Op, slot: usize, saturation: &mut Saturation) {
        let (shape, grids) = (self.weights.shape(), &self.grids);
        let activations = match op {
            Op::Embed(_) | Op::Project { into: Target::Residual, .. } => {
                return saturation.count_residual(grids.residual.row(slot));
            }
            Op::Rotate { .. } => {
                let (keys, values) = grids.cached.row(slot).split_at(shape.kv_width());
                saturation.count(Format::Query, grids.query.row(slot));
                saturation.count(Format::Key, keys);
                return saturation.count(Format::Value, values);
            }
            Op::Project { into: Target::Logits, .. } => {
                return saturation.count(Format::Activation, self.logits(slot));
            }
            Op::Normalise { .. } => shape.width,
            Op::Project { matrix, into: Target::Product } => matrix.rows,
            Op::Attend { .. } => shape.query_width(),
            Op::Activate => shape.hidden,
            Op::Sample | Op::Finish => 0,
        };
        saturation.count(Format::Activation, &grids.product.row(slot)[..activations]);
    }
}
