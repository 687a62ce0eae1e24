//! Going through one position again and again, with no cache.
//!
//! A game spends several rounds inside one position, and the cache that this reads may be gigabytes. But
//! only two nodes of a layer touch it. So the first walk notes what those nodes wrote, which is about as
//! much as three rows of the cache, and later walks copy that in their place.

use std::ops::ControlFlow;

use tollgate_vm::NodeIndex;

use super::Replay;
use super::record::Record;
use crate::{Boundary, Scratch};

pub struct Focus {
    pub position: usize,
    /// The position's whole row of the cache.
    row: Vec<i16>,
    /// For each node that uses the cache, in order, the start of each vector as far as the node changed it.
    changes: Vec<Scratch>,
}

impl Focus {
    pub fn bytes(&self) -> usize {
        let bytes = |it: &Scratch| {
            let wide = it.residual.len() + it.product.len() + it.logits.len();
            size_of::<Scratch>() + 4 * wide + 2 * (it.input.len() + it.query.len())
        };
        size_of_val(&self.row[..]) + self.changes.iter().map(bytes).sum::<usize>()
    }
}

impl Replay {
    /// Shows `visit` each of `nodes`, which are ascending boundaries of a `position` that has been reached,
    /// until it has seen enough.
    pub(super) fn walk(
        &mut self,
        position: usize,
        nodes: &[NodeIndex],
        mut visit: impl FnMut(&Record, &Boundary) -> ControlFlow<()>,
    ) {
        let model = self.record.engine.model().clone();
        let known = self.focus.as_ref().filter(|focus| focus.position == position);
        let mut at = Boundary::start(&model, &self.record.run, position);
        // A first walk goes on to the last node that uses the cache.
        let ops = model.weights().ops();
        let last_use = ops.iter().rposition(|op| op.cache_layer().is_some());
        let noted_by = at.next.0 + last_use.map_or(0, |last| last as u32 + 1);
        let is_noting = known.is_none() && nodes.last().is_some_and(|&last| last > at.next);
        let (mut changes, mut uses) = (Vec::new(), 0);
        let mut nodes = nodes;
        loop {
            while let [node, later @ ..] = nodes
                && *node == at.next
            {
                nodes = if visit(&self.record, &at).is_continue() { later } else { &[] };
            }
            if nodes.is_empty() && !(is_noting && at.next.0 < noted_by) {
                break;
            }
            let Record { engine, run, .. } = &mut self.record;
            match (model.weights().op(at.next).cache_layer(), known) {
                (None, _) => engine.apply(run, &mut at),
                (Some(_), None) => {
                    let before = at.scratch.clone();
                    engine.apply(run, &mut at);
                    changes.push(changed(&before, &at.scratch));
                }
                (Some(layer), Some(focus)) => {
                    let part = Boundary::part(&model, layer);
                    at.row[part.clone()].copy_from_slice(&focus.row[part]);
                    overwrite(&mut at.scratch, &focus.changes[uses]);
                    at.next.0 += 1;
                    uses += 1;
                }
            }
        }
        if is_noting {
            self.focus = Some(Focus { position, row: at.row, changes });
        }
    }
}

fn changed(before: &Scratch, after: &Scratch) -> Scratch {
    fn start<T: Copy + PartialEq>(before: &[T], after: &[T]) -> Vec<T> {
        const CHUNK: usize = 32;
        let last = before.chunks(CHUNK).zip(after.chunks(CHUNK)).rposition(|(old, new)| old != new);
        after[..last.map_or(0, |last| after.len().min((last + 1) * CHUNK))].to_vec()
    }
    Scratch {
        residual: start(&before.residual, &after.residual),
        input: start(&before.input, &after.input),
        input_shift: after.input_shift,
        query: start(&before.query, &after.query),
        product: start(&before.product, &after.product),
        logits: start(&before.logits, &after.logits),
        routes: after.routes.clone(),
    }
}

fn overwrite(scratch: &mut Scratch, changes: &Scratch) {
    let Scratch { residual, input, input_shift, query, product, logits, routes } = changes;
    scratch.residual[..residual.len()].copy_from_slice(residual);
    scratch.input[..input.len()].copy_from_slice(input);
    scratch.input_shift = *input_shift;
    scratch.query[..query.len()].copy_from_slice(query);
    scratch.product[..product.len()].copy_from_slice(product);
    scratch.logits[..logits.len()].copy_from_slice(logits);
    scratch.routes.copy_from_slice(routes);
}
