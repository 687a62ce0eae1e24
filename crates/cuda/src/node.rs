//! One node of one slot, for a game. The kernels are a batch's own. What the node reads of scratch is sent
//! to the device before them, and what it writes is fetched after.

use tollgate_model::Scratch;
use tollgate_model::backend::DeviceError;
use tollgate_model::spec::ops::{Op, Target};

use crate::layout::{Activations, TILE, core_offset};
use crate::pass::Pass;

impl Pass<'_> {
    pub fn apply(mut self, op: &Op, scratch: &mut Scratch) -> Result<(), DeviceError> {
        let (stream, shape, workspace) = (self.stream, self.shape, self.workspace);
        // One slot's sums take little of their room, so its second half is free.
        let results = workspace.sums.address + (workspace.sums.bytes / 2) as u64;
        self.copy = results;
        match op {
            Op::Embed { .. } => {
                self.queue(op)?;
                stream.download(&mut scratch.residual, workspace.residual.address)
            }
            Op::Normalise { .. } => {
                stream.upload(workspace.residual.address, &scratch.residual)?;
                self.queue(op)?;
                self.fetch_input(shape.padded_width(), scratch)
            }
            Op::Project { matrix, into } => {
                self.send_input(matrix.columns, scratch)?;
                let vector = match into {
                    Target::Product => &mut scratch.product[..matrix.rows],
                    Target::Residual => &mut scratch.residual,
                    Target::Logits => &mut scratch.logits,
                };
                stream.upload(results, vector)?;
                self.settle(self.project(matrix)?, results, *into == Target::Residual)?;
                stream.download(vector, results)
            }
            Op::AdjustHeads { .. } => {
                let heads = &mut scratch.product[..shape.qkv_width()];
                self.send_product(heads)?;
                self.queue(op)?;
                stream.download(heads, self.product.sums)
            }
            Op::AddNormalised { .. } => {
                self.send_product(&scratch.product[..shape.padded_width()])?;
                stream.upload(workspace.residual.address, &scratch.residual)?;
                self.queue(op)?;
                stream.download(&mut scratch.residual, workspace.residual.address)
            }
            Op::Rotate { .. } => {
                self.send_product(&scratch.product[..shape.qkv_width()])?;
                self.queue(op)?;
                stream.download(&mut scratch.query, workspace.queries.address)
            }
            Op::Attend { .. } => {
                stream.upload(workspace.queries.address, &scratch.query)?;
                self.queue(op)?;
                self.fetch_input(shape.query_width(), scratch)
            }
            Op::Activate => {
                self.send_product(&scratch.product[..2 * shape.active_hidden()])?;
                self.queue(op)?;
                self.fetch_input(shape.active_hidden(), scratch)
            }
            Op::Route { .. } => {
                self.send_product(&scratch.product[..shape.routed_experts().next_multiple_of(4)])?;
                self.queue(op)?;
                stream.download(&mut scratch.routes, workspace.experts.routes.address)
            }
            Op::ProjectExperts { matrix, spread } => {
                let ranks = shape.active_experts();
                self.send_input((ranks - 1) * spread.input_stride + matrix.columns, scratch)?;
                stream.upload(workspace.experts.routes.address, &scratch.routes)?;
                self.queue(op)?;
                let first = self.product.sums + (spread.first_result * size_of::<i32>()) as u64;
                stream.download(&mut scratch.product[spread.results(ranks)], first)
            }
            Op::Mix => {
                self.send_product(
                    &scratch.product[..shape.active_experts() * shape.padded_width()],
                )?;
                stream.upload(workspace.experts.routes.address, &scratch.routes)?;
                stream.upload(workspace.residual.address, &scratch.residual)?;
                self.queue(op)?;
                stream.download(&mut scratch.residual, workspace.residual.address)
            }
            Op::Steer | Op::Truncate | Op::Sample | Op::Finish => {
                unreachable!("the engine does {op:?} itself")
            }
        }
    }

    fn send_product(&mut self, product: &[i32]) -> Result<(), DeviceError> {
        self.product = Activations::settled(self.workspace.sums.address, product.len() as u32);
        self.stream.upload(self.product.sums, product)
    }

    fn send_input(&self, width: usize, scratch: &Scratch) -> Result<(), DeviceError> {
        let mut strips = self.empty_strips(width);
        for (column, number) in scratch.input[..width].iter().enumerate() {
            let [low, high] = number.to_le_bytes();
            strips[self.place(0, column)] = low ^ 0x80;
            strips[self.place(1, column)] = high;
        }
        self.stream.upload(self.input.strips, &strips)?;
        self.stream.upload(self.input.shifts, &[scratch.input_shift])
    }

    /// Fetches the input, and the activations that it was narrowed from.
    fn fetch_input(&self, width: usize, scratch: &mut Scratch) -> Result<(), DeviceError> {
        let mut strips = self.empty_strips(width);
        self.stream.download(&mut strips, self.input.strips)?;
        for (column, number) in scratch.input[..width].iter_mut().enumerate() {
            let [low, high] = [0, 1].map(|plane| strips[self.place(plane, column)]);
            *number = i16::from_le_bytes([low ^ 0x80, high]);
        }
        self.stream.download(std::slice::from_mut(&mut scratch.input_shift), self.input.shifts)?;
        self.stream.download(&mut scratch.product[..width], self.copy)
    }

    fn empty_strips(&self, width: usize) -> Vec<u8> {
        vec![0; width.div_ceil(TILE) * self.input.strip_bytes as usize]
    }

    /// Where the strips have a byte of the first slot's input.
    fn place(&self, plane: usize, column: usize) -> usize {
        column / TILE * self.input.strip_bytes as usize + core_offset(plane, column % TILE, TILE)
    }
}
