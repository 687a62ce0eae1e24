//! A slower forward pass, which looks at what each node leaves.

use super::Batch;
use crate::processor::saturation::{Format, Observer, Place};
use crate::spec::fixed::saturate_i32;
use crate::spec::ops::{Op, Target};

impl Batch<'_, '_> {
    /// As [`Self::forward`], for slots that all sample, and shows `observer` every number that can saturate.
    pub fn survey(&mut self, observer: &mut impl Observer) {
        assert_eq!(self.samplers, self.slots.len(), "a survey skips no node");
        for (node, op) in self.weights.ops().iter().take_while(|&op| *op != Op::Steer).enumerate() {
            let place = |slot: usize| Place { node, position: self.slots[slot].position };
            let places: Vec<_> = (0..self.slots.len()).map(place).enumerate().collect();
            places.iter().for_each(|&(slot, place)| self.show_input(op, slot, place, observer));
            self.compute(op);
            places.iter().for_each(|&(slot, place)| self.show_result(op, slot, place, observer));
        }
    }

    fn show_input(&self, op: &Op, slot: usize, place: Place, observer: &mut impl Observer) {
        let shape = self.weights.shape();
        let normalised = match op {
            Op::AddNormalised { .. } => shape.width,
            Op::AdjustHeads { gains, .. } if !gains.is_empty() => {
                shape.query_width() + shape.kv_width()
            }
            _ => return,
        };
        observer.see(place, Format::InnerNormInput, &self.grids.product.row(slot)[..normalised]);
    }

    fn show_result(&self, op: &Op, slot: usize, place: Place, observer: &mut impl Observer) {
        let (shape, grids) = (self.weights.shape(), &self.grids);
        let activations = match op {
            Op::Embed { .. }
            | Op::Mix
            | Op::AddNormalised { .. }
            | Op::Project { into: Target::Residual, .. } => {
                return observer.see(place, Format::Residual, grids.residual.row(slot));
            }
            Op::Rotate { .. } => {
                let (keys, values) = grids.cached.row(slot).split_at(shape.kv_width());
                observer.see(place, Format::Query, grids.query.row(slot));
                observer.see(place, Format::Key, keys);
                observer.see(place, Format::Score, &self.own_scores(grids.query.row(slot), keys));
                return observer.see(place, Format::Value, values);
            }
            Op::Project { into: Target::Logits, .. } => {
                return observer.see(place, Format::Activation, self.logits(slot));
            }
            Op::Normalise { .. } => shape.width,
            Op::Project { matrix, into: Target::Product } => matrix.rows,
            Op::AdjustHeads { .. } => shape.qkv_width(),
            Op::Attend { .. } => shape.query_width(),
            Op::Activate if shape.experts.is_some() => shape.active_hidden(),
            Op::Activate => shape.hidden,
            Op::Route { .. } => return,
            Op::ProjectExperts { spread, .. } => spread.results(shape.active_experts()).end,
            Op::Steer | Op::Truncate | Op::Sample | Op::Finish => 0,
        };
        observer.see(place, Format::Activation, &grids.product.row(slot)[..activations]);
    }

    /// Each query's score for the key of its own position. A score that wraps leaves no trace, and all
    /// scores would cost too much to work out twice. But huge ones come from biases, which every key has.
    fn own_scores(&self, queries: &[i16], keys: &[i16]) -> Vec<i32> {
        let shape = self.weights.shape();
        let score = |(head, query): (usize, &[i16])| {
            let key = &keys[head / shape.group() * query.len()..];
            saturate_i32(query.iter().zip(key).map(|(&a, &b)| i64::from(a) * i64::from(b)).sum())
        };
        queries.chunks(shape.padded_head()).enumerate().map(score).collect()
    }
}
