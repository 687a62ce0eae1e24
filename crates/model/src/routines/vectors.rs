//! The nodes that multiply a vector by a matrix, and those that prepare the vector.

use std::ops::Range;

use tollgate_merkle::LEAF_BYTES;
use tollgate_vm::{LANES, Op, Value};

use super::Author;
use crate::spec::architecture::Activation;
use crate::spec::layout::{MatrixLayout, PANEL_ROWS};
use crate::spec::precision::{BLOCK_COLUMNS, Precision};

/// The columns in one leaf of a panel, which one `mac8` takes.
const TILE_COLUMNS: usize = 4;

const _: () = assert!(PANEL_ROWS == LANES, "a panel's sums must fill one leaf");

impl<'r> Author<'r> {
    pub(super) fn project(&self, matrix: &MatrixLayout, into: &Range<usize>) {
        let results = self.scratch(into);
        self.product(matrix, None, |result| results.write::<i32>(result));
    }

    pub(super) fn project_into_residual(&self, matrix: &MatrixLayout) {
        let residual = self.scratch(&self.scratch.residual);
        self.product(matrix, None, |change| {
            residual.write::<i32>(self.fixed.saturate_i32(residual.load::<i32>(0) + change));
        });
    }

    pub(super) fn normalise(&self, gains: &Range<usize>) {
        let len = self.shape.padded_width();
        let squares = self.squares(self.scratch(&self.scratch.residual), len);
        let by = self.fixed.normaliser(squares, self.shape.width, self.shape.epsilon_q32);
        let (residual, gains) = (self.scratch(&self.scratch.residual), self.weights(gains));
        self.set_input(len, len, || {
            self.fixed.normalise(&by, &residual.read::<i32>(), &gains.read::<i32>())
        });
    }

    pub(super) fn add_normalised(&self, gains: &Range<usize>) {
        let len = self.shape.padded_width();
        let product = self.scratch(&self.scratch.product);
        let squares = self.squares(product.copy(), len);
        let by = self.fixed.normaliser(squares, self.shape.width, self.shape.inner_epsilon_q32);
        let (residual, gains) = (self.scratch(&self.scratch.residual), self.weights(gains));
        self.code.repeat(len, || {
            let change = self.fixed.normalise(&by, &product.read::<i32>(), &gains.read::<i32>());
            residual.write::<i32>(self.fixed.saturate_i32(residual.load::<i32>(0) + change));
        });
    }

    pub(super) fn adjust_heads(&self, biases: &Range<usize>, gains: &Range<usize>) {
        let shape = self.shape;
        if !biases.is_empty() {
            let (product, biases) = (self.scratch(&self.scratch.product), self.weights(biases));
            self.code.repeat(shape.qkv_width(), || {
                let sum = product.load::<i32>(0) + biases.read::<i32>();
                product.write::<i32>(self.fixed.saturate_i32(sum));
            });
        }
        if !gains.is_empty() {
            let (heads, gains) = (self.scratch(&self.scratch.product), self.weights(gains));
            self.code.repeat(shape.heads, || self.normalise_head(&heads, gains.copy()));
            gains.increase(shape.padded_head() * size_of::<i32>());
            self.code.repeat(shape.kv_heads, || self.normalise_head(&heads, gains.copy()));
        }
    }

    /// Moves `head` on to the next.
    fn normalise_head(&self, head: &Value<'r>, gains: Value<'r>) {
        let len = self.shape.padded_head();
        let squares = self.squares(head.copy(), len);
        let by = self.fixed.normaliser(squares, self.shape.head_size, self.shape.inner_epsilon_q32);
        self.code.repeat(len, || {
            head.write::<i32>(self.fixed.normalise(
                &by,
                &head.load::<i32>(0),
                &gains.read::<i32>(),
            ));
        });
    }

    /// The wrapping sum of the squares of `len` activations.
    fn squares(&self, values: Value<'r>, len: usize) -> Value<'r> {
        let squares = self.code.constant(0);
        self.code.repeat(len, || {
            let value = values.read::<i32>();
            squares.increase(&value * &value);
        });
        squares
    }

    pub(super) fn activate(&self) {
        let (len, gates) = (self.shape.active_hidden(), self.scratch(&self.scratch.product));
        let ups = &gates + len * size_of::<i32>();
        self.set_input(len, self.shape.padded_hidden(), || {
            let [mut gate, mut up] = [gates.read::<i32>(), ups.read::<i32>()];
            if self.shape.architecture.activation == Activation::ClampedSilu {
                [gate, up] = self.fixed.clamp_factors(gate, up);
            }
            self.fixed.swiglu(&gate, &up)
        });
    }

    /// Makes `len` activations from `next` the start of `product`, and narrows them into `input` for
    /// matrices of so many `columns`.
    pub(super) fn set_input(&self, len: usize, columns: usize, next: impl Fn() -> Value<'r>) {
        if self.shape.precision == Precision::ByteInputs {
            let product = self.scratch(&self.scratch.product);
            self.code.repeat(len, || product.write::<i32>(next()));
            drop(product);
            return self.code_input(len, columns);
        }
        let has_blocks = self.shape.precision.has_blocks();
        let (largest, sum) = (self.code.constant(0), self.code.constant(0));
        let product = self.scratch(&self.scratch.product);
        self.code.repeat(len, || {
            let value = next();
            product.write::<i32>(&value);
            let magnitude = value.max(-&value);
            if has_blocks {
                sum.increase(self.fixed.coarse_square(magnitude));
            } else {
                largest.update(Op::Max, &magnitude);
                sum.increase(magnitude);
            }
        });

        let bits = match has_blocks {
            true => self.fixed.length_shift(&sum),
            false => self.fixed.narrowing_shift(&largest, &sum),
        };
        self.scratch(&self.scratch.input_shift).store::<u32>(0, &bits);
        let shift = self.fixed.shift(bits);
        let product = self.scratch(&self.scratch.product);
        let input = self.scratch(&self.scratch.input);
        self.code.repeat(len, || {
            input.write::<i16>(self.fixed.narrow(product.read::<i32>(), &shift));
        });
    }

    /// Hands `take` each row of `matrix` times the input. An `expert` has a first row, and a pointer to
    /// its own input.
    pub(super) fn product(
        &self,
        matrix: &MatrixLayout,
        expert: Option<[&Value<'r>; 2]>,
        take: impl Fn(Value<'r>),
    ) {
        let input_shift = self.scratch(&self.scratch.input_shift).load::<u32>(0);
        let shift = self.fixed.product_shift(input_shift);
        let (tiles, scales) = (self.weights(&matrix.panels), self.weights(&matrix.scales));
        let (input, sums) = (self.scratch(&self.scratch.input), self.scratch(&self.scratch.work));
        let precision = matrix.precision;
        let blocks =
            precision.has_blocks().then(|| (self.weights(&matrix.multipliers), &sums + LEAF_BYTES));
        if let Some([first_row, own_input]) = expert {
            tiles.increase(first_row * (matrix.columns / precision.codes_per_byte()));
            scales.increase(first_row * size_of::<i32>());
            if let Some((multipliers, _)) = &blocks {
                multipliers.increase(first_row * precision.multipliers(matrix.columns));
            }
            input.set(own_input);
        }
        let mac = if precision == Precision::Nibbles { Op::Mac4 } else { Op::Mac8 };
        self.code.repeat(matrix.rows / PANEL_ROWS, || {
            let input = input.copy();
            // Columns are padded like rows, so the loop can be unrolled this far.
            self.code.repeat(matrix.columns / BLOCK_COLUMNS, || {
                let into = blocks.as_ref().map_or(&sums, |(_, block_sums)| block_sums);
                for _ in 0..BLOCK_COLUMNS / TILE_COLUMNS / precision.codes_per_byte() {
                    self.code.block(mac, into, &tiles, &input);
                }
                if let Some((multipliers, block_sums)) = &blocks {
                    self.code.block(Op::Fold8, &sums, multipliers, block_sums);
                    self.clear(block_sums.copy(), 1);
                }
            });
            let sum = sums.copy();
            self.code.repeat(PANEL_ROWS, || {
                // Both keep their registers to the end. A model's root binds which are used.
                let (sum, scale) = (sum.read::<i32>(), scales.read::<i32>());
                let result = self.fixed.multiply(&sum, &scale, &shift);
                if matrix.biases.is_empty() {
                    return take(result);
                }
                // The biases follow the scales, whose pointer has just passed this row's.
                let distance = matrix.biases.start - matrix.scales.start - size_of::<i32>();
                take(self.fixed.saturate_i32(result + (&scales + distance).load::<i32>(0)));
            });
            self.clear(sums.copy(), 1);
        });
    }
}
