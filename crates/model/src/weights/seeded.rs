//! Models whose weights are drawn from a seed. They say nothing, but cost what a real one costs.

use std::path::Path;

use tollgate_vm::Token;

use super::source::SOURCE_BITS;
use super::{Blueprint, ImportError, LayerTensor, Rope, Source, Tensor, Weights};
use crate::spec::sampling::random;
use crate::spec::shape::Shape;

const ONE: i64 = 1 << SOURCE_BITS;

impl Weights {
    /// The built-in `tiny`.
    pub fn tiny() -> Self {
        Self::seeded(Shape::TINY, 0).expect("a megabyte of memory and one thread are at hand")
    }

    /// A model of any small shape, in memory.
    pub fn seeded(shape: Shape, seed: u64) -> Result<Self, ImportError> {
        Self::in_memory(&blueprint(shape), &Seeded { seed })
    }

    /// The same model as [`Self::seeded`], in a file as [`Self::import`] writes it.
    pub fn seeded_file(
        path: &Path,
        shape: Shape,
        seed: u64,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Self, ImportError> {
        Self::import(path, &blueprint(shape), &Seeded { seed }, progress)
    }
}

fn blueprint(shape: Shape) -> Blueprint {
    let rope = |theta: u64| Rope {
        theta_q32: theta << 32,
        dimensions: shape.head_size,
        factors_q32: Vec::new(),
    };
    let spellings = (0..shape.vocabulary as Token).map(seeded_spelling).collect();
    Blueprint { local_rope: rope(100), spellings, ..Blueprint::new(shape, rope(10_000)) }
}

/// The bytes of a seeded model's `token`. The first 256 are single bytes, and the next has none. The rest
/// are pronounceable words, so that a person can see when two answers differ.
pub fn seeded_spelling(token: Token) -> Box<[u8]> {
    const CONSONANTS: &[u8; 16] = b"bdfghjklmnprstvz";
    const VOWELS: &[u8; 4] = b"aeio";
    let Some(mut number) = token.checked_sub(256) else { return [token as u8].into() };
    let mut word = Vec::from_iter((number > 0).then_some(b' '));
    while number > 0 {
        word.extend([CONSONANTS[number as usize % 16], VOWELS[number as usize / 16 % 4]]);
        number /= 64;
    }
    word.into()
}

struct Seeded {
    seed: u64,
}

impl Source for Seeded {
    type Error = ImportError;

    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportError> {
        use LayerTensor::*;
        // Uniform within this reach, a row keeps the size of the vector that it multiplies.
        let keeping_size = ((3 << (2 * SOURCE_BITS)) / values.len() as u128).isqrt() as i64;
        let (number, middle, reach) = match tensor {
            Tensor::Embedding => (0, 0, ONE),
            Tensor::OutputNorm => (1, ONE, ONE / 4),
            Tensor::Output => (2, 0, 2 * keeping_size),
            Tensor::Bias(layer, tensor) => {
                ((32 * (layer as u64 + 1) + tensor as u64) << 48, 0, ONE / 2)
            }
            Tensor::Layer(layer, tensor) => {
                let number = 16 * (layer as u64 + 1) + tensor as u64;
                match tensor {
                    AttentionNorm | FeedNorm | QueryNorm | KeyNorm | AttentionPostNorm
                    | FeedPostNorm => (number, ONE, ONE / 4),
                    QueryBias | KeyBias | ValueBias => (number, 0, ONE),
                    // Its number would otherwise be that of the next layer's first tensor.
                    Router => (number << 32, 0, 2 * keeping_size),
                    RouterBias => (number << 32, 0, ONE / 4),
                    Sinks => (number << 32, 0, 4 * ONE),
                    // Sharp and loud attention, or the prompt would average away to nothing.
                    Query | Value => (number, 0, 2 * keeping_size),
                    Key | AttentionOutput | Gate | Up | Down => (number, 0, keeping_size),
                }
            }
        };
        let stream = random(random(self.seed, number), row as u64);
        for (index, values) in values.chunks_mut(8).enumerate() {
            for (value, byte) in values.iter_mut().zip(random(stream, index as u64).to_le_bytes()) {
                *value = middle + (((2 * i64::from(byte) - 255) * reach) >> 8);
            }
        }
        Ok(())
    }
}
