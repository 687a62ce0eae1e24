//! A slower forward pass, which looks at what each node leaves.

use tollgate_vm::NodeIndex;

use super::Batch;
use crate::engine::saturation::{Format, Saturation};
use crate::spec::graph::NodeKind;

impl Batch<'_, '_> {
    /// As [`Self::forward`], for slots that all sample, and counts every number that can saturate.
    pub fn survey(&mut self, saturation: &mut Saturation) {
        assert_eq!(self.samplers, self.slots.len(), "a survey skips no node");
        let shape = self.weights.shape();
        let nodes = (0..).map(|index| shape.node(NodeIndex(index)));
        for node in nodes.take_while(|node| node.kind != NodeKind::Sample) {
            self.compute(node);
            (0..self.slots.len()).for_each(|slot| self.count(node.kind, slot, saturation));
        }
    }

    fn count(&self, kind: NodeKind, slot: usize, saturation: &mut Saturation) {
        let (shape, grids) = (self.weights.shape(), &self.grids);
        let activations = match kind {
            NodeKind::Embed | NodeKind::AttentionOutput | NodeKind::Down => {
                return saturation.count_residual(grids.residual.row(slot));
            }
            NodeKind::Rotate => {
                let (keys, values) = grids.cached.row(slot).split_at(shape.kv_width());
                saturation.count(Format::Query, grids.query.row(slot));
                saturation.count(Format::Key, keys);
                return saturation.count(Format::Value, values);
            }
            NodeKind::Logits => return saturation.count(Format::Activation, self.logits(slot)),
            NodeKind::AttentionNorm | NodeKind::FeedNorm | NodeKind::OutputNorm => shape.width,
            NodeKind::Qkv => shape.qkv_width(),
            NodeKind::Attend => shape.query_width(),
            NodeKind::GateUp => 2 * shape.padded_hidden(),
            NodeKind::Activate => shape.hidden,
            NodeKind::Sample | NodeKind::Finish => 0,
        };
        saturation.count(Format::Activation, &grids.product.row(slot)[..activations]);
    }
}
