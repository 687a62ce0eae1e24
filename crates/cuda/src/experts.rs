//! The nodes of a mixture of experts. `kernels/experts.cuh` says how they go about it.

use std::ops::Range;

use tollgate_model::backend::DeviceError;
use tollgate_model::spec::layout::MatrixLayout;
use tollgate_model::spec::ops::Spread;

use crate::driver::{Address, launch};
use crate::grouping::Grouping;
use crate::kernel::{Grid, Kernel};
use crate::layout::{Activations, Input, Projection, Routing};
use crate::pass::Pass;
use crate::projection::Plan;
use crate::workspace::strip_bytes;

impl Pass<'_> {
    pub fn route(&self, biases: &Range<usize>) -> Result<(), DeviceError> {
        let grid = Grid { threads: 32, ..self.block_for_each_slot(self.product.width as usize) };
        launch!(
            self.stream,
            Kernel::ROUTE,
            grid,
            self.product,
            self.routing(),
            self.tables(),
            self.device.weights.region(biases),
            u32::from(self.shape.extras.shared_experts),
        )
    }

    pub fn project_experts(
        &mut self,
        matrix: &MatrixLayout,
        spread: &Spread,
    ) -> Result<(), DeviceError> {
        let grouping = Grouping::new(self.shape, self.live_slots());
        let (routing, sums) = (self.routing(), self.workspace.experts.sums.address);
        let own = MatrixLayout { rows: spread.rows, ..matrix.clone() };
        let plan = Plan::new(&own, grouping.places(), grouping.group_size, 1);
        let projection = Projection {
            matrix: self.device.weights.matrix(matrix, spread.rows),
            input: self.gather(&grouping, matrix.columns, spread)?,
            sums,
            slots: grouping.places() as u32,
            groups: plan.groups as u32,
            parts: 1,
            stages: plan.stages(&self.device.gpu) as u32,
            matrices: routing.matrices,
        };
        let kernel = Kernel::Project { group_size: plan.group_size };
        launch!(self.stream, kernel, plan.grid(&self.device.gpu), projection)?;

        // Gates and their operands share an input, and lie side by side.
        let width = self.shape.active_experts()
            * spread.rows
            * if spread.input_stride == 0 { 2 } else { 1 };
        self.product = Activations::settled(self.workspace.sums.address, width as u32);
        let from_first_row = |region: &Range<usize>| match region.is_empty() {
            true => 0,
            false => self.device.weights.region(region) + words(spread.first_row),
        };
        let sums = Activations {
            scales: from_first_row(&matrix.scales),
            biases: from_first_row(&matrix.biases),
            input_shifts: self.input.shifts,
            ..Activations::settled(sums, spread.rows as u32)
        };
        let results = self.product.sums + words(spread.first_result);
        let grid = grouping.block_for_each_route(spread.rows / 4);
        launch!(self.stream, Kernel::SCATTER_RESULTS, grid, routing, sums, results, width as u32)
    }

    /// Sorts the routes, and returns the input of their places.
    fn gather(
        &self,
        grouping: &Grouping,
        columns: usize,
        spread: &Spread,
    ) -> Result<Input, DeviceError> {
        let Grouping { routes, group_size, groups } = *grouping;
        let threads = routes.max(self.shape.expert_count()).next_multiple_of(32).min(1024);
        let (grid, first_matrix) =
            (Grid { blocks: (1, 1), threads, shared_bytes: 0 }, spread.first_row / spread.rows);
        launch!(
            self.stream,
            Kernel::SORT_ROUTES,
            grid,
            self.routing(),
            routes as u32,
            group_size as u32,
            groups as u32,
            first_matrix as u32
        )?;
        let gathered = Input {
            strips: self.workspace.experts.inputs.address,
            shifts: 0,
            strip_bytes: strip_bytes(grouping.places()) as u64,
        };
        let grid = grouping.block_for_each_route(columns / 16);
        launch!(
            self.stream,
            Kernel::GATHER_INPUTS,
            grid,
            self.routing(),
            self.input,
            gathered,
            columns as u32,
            spread.input_stride as u32
        )?;
        Ok(gathered)
    }

    pub fn mix(&self) -> Result<(), DeviceError> {
        let (width, residual) = (self.shape.padded_width(), self.workspace.residual.address);
        launch!(
            self.stream,
            Kernel::MIX,
            self.block_for_each_slot(width),
            self.routing(),
            self.product.sums,
            width as u32,
            residual
        )
    }

    fn routing(&self) -> Routing {
        let buffers = &self.workspace.experts;
        Routing {
            routes: buffers.routes.address,
            places: buffers.places.address,
            matrices: buffers.matrices.address,
            experts: self.shape.expert_count() as u32,
            active: self.shape.active_experts() as u32,
        }
    }
}

/// The distance that so many `i32` span.
fn words(count: usize) -> Address {
    (count * size_of::<i32>()) as Address
}
