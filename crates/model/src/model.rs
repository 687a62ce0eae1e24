//! Weights and the program that runs them, under one root.

use tollgate_merkle::{Root, depth_for};
use tollgate_vm::{Depths, Graph, Image, MAX_PROOF_BYTES, NodeIndex, Program};

use crate::routines;
use crate::spec::graph::NodeKind;
use crate::spec::layout::{CacheLayout, ScratchLayout, WeightLayout};
use crate::spec::revision::Revision;
use crate::spec::shape::{Shape, ShapeError};
use crate::weights::Weights;

/// With inputs of 8 bits, `output-norm` has over so many times the steps of `embed`, and otherwise under.
const BYTE_INPUT_STEPS: u32 = 6;

/// All that is the same in every run of a model.
pub struct Model {
    weights: Weights,
    program: Program,
    graph: Graph,
    image: Image,
    cache_layout: CacheLayout,
    scratch_layout: ScratchLayout,
}

impl Model {
    /// Assembles the program for `weights`. Fails if a step of it could have too long a proof.
    pub fn new(weights: Weights) -> Result<Self, ShapeError> {
        let cache_layout = CacheLayout::new(weights.shape());
        let scratch_layout = ScratchLayout::new(weights.shape());
        let (program, graph) = routines::assemble(weights.shape());
        let image = image(weights.shape(), &program, weights.root())?;
        Ok(Self { weights, program, graph, image, cache_layout, scratch_layout })
    }

    /// Fails as [`Self::new`] would for weights of this `shape`, without needing them.
    pub fn check_shape(shape: &Shape) -> Result<(), ShapeError> {
        Self::outline(shape).map(drop)
    }

    /// The image and the graph of any model of this `shape`, but for the root of its weights.
    pub fn outline(shape: &Shape) -> Result<(Image, Graph), ShapeError> {
        shape.check()?;
        let (program, graph) = routines::assemble(shape);
        if !graph.is_valid(shape.context as u32) {
            return Err(ShapeError::TooLarge);
        }
        Ok((image(shape, &program, Root::from([0; 32]))?, graph))
    }

    /// The revision of a model of which only a manifest is at hand. With the vocabulary and the context it
    /// decides the steps of the node `steer`, but for the few that load addresses.
    pub fn revision_of(graph: &Graph, vocabulary: u32, context: u32) -> Revision {
        let from_steer = NodeKind::CLOSING.iter().skip_while(|&&it| it != NodeKind::Steer).count();
        let steps = |graph: &Graph| {
            Some(graph.steps(NodeIndex(graph.nodes_per_position().checked_sub(from_steer as u32)?)))
        };
        let distance = |&revision: &Revision| {
            let (vocabulary, context) = (vocabulary as usize, context as usize);
            let (_, like) =
                Self::outline(&Shape { vocabulary, context, revision, ..Shape::MICRO }).ok()?;
            Some(steps(&like)?.abs_diff(steps(graph)?))
        };
        Revision::ALL.into_iter().min_by_key(distance).unwrap_or(Revision::First)
    }

    /// Whether a model of which only the `graph` is at hand has inputs of 8 bits. The steps of the nodes `embed` and
    /// `output-norm` both grow with the width, and the transform more than doubles the second's.
    pub fn has_byte_inputs(graph: &Graph) -> bool {
        let closing = graph.nodes_per_position().saturating_sub(NodeKind::CLOSING.len() as u32);
        graph.steps(NodeIndex(closing)) / BYTE_INPUT_STEPS > graph.steps(NodeIndex(0))
    }

    /// The built-in `tiny`.
    pub fn tiny() -> Self {
        Self::new(Weights::tiny()).expect("tiny fits the machine")
    }

    /// The model root, which binds the shape, the weights and the program.
    pub fn root(&self) -> Root {
        self.image.root
    }

    /// The dimensions.
    pub fn shape(&self) -> &Shape {
        self.weights.shape()
    }

    /// The weights segment.
    pub fn weights(&self) -> &Weights {
        &self.weights
    }

    /// The program segment.
    pub fn program(&self) -> &Program {
        &self.program
    }

    /// The nodes of a position, and the steps that each may take.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// What the judge knows of the address space.
    pub fn image(&self) -> &Image {
        &self.image
    }

    /// The layout of a run's cache.
    pub fn cache_layout(&self) -> &CacheLayout {
        &self.cache_layout
    }

    /// The layout of a run's scratch.
    pub fn scratch_layout(&self) -> &ScratchLayout {
        &self.scratch_layout
    }
}

fn image(shape: &Shape, program: &Program, weights_root: Root) -> Result<Image, ShapeError> {
    let depths = Depths {
        program: program.depth(),
        weights: depth_for(WeightLayout::new(shape).bytes),
        cache: depth_for(CacheLayout::new(shape).bytes),
        scratch: depth_for(ScratchLayout::new(shape).bytes),
    };
    let image = Image::new(depths, program.root(), weights_root);
    match image.is_valid() {
        true => Ok(image),
        false => {
            Err(ShapeError::ProofTooLong { bytes: image.max_proof_bytes(), limit: MAX_PROOF_BYTES })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_VOCABULARY;

    /// The other limits on a shape keep it short of this one, so the shape here has to break one of them.
    #[test]
    fn a_shape_whose_steps_could_need_too_long_a_proof_is_refused() {
        let deepest = Shape {
            heads: 512,
            kv_heads: 512,
            context: 1 << 15,
            vocabulary: MAX_VOCABULARY,
            ..Shape::LLAMA_2_7B
        };
        assert_eq!(depth_for(CacheLayout::new(&deepest).bytes), tollgate_merkle::MAX_DEPTH);
        assert_eq!(Model::check_shape(&deepest), Ok(()));

        let (program, _) = routines::assemble(&deepest);
        let proof_bytes = |vocabulary| {
            image(&Shape { vocabulary, width: 64, ..deepest }, &program, Root::from([0; 32]))
                .map(|image| image.max_proof_bytes())
        };
        let limit = MAX_PROOF_BYTES;
        assert_eq!(proof_bytes(MAX_VOCABULARY << 7), Ok(limit));
        let bytes = limit + size_of::<Root>();
        assert_eq!(
            proof_bytes(MAX_VOCABULARY << 8),
            Err(ShapeError::ProofTooLong { bytes, limit })
        );
    }
}
