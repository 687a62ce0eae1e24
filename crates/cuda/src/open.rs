//! Putting a model on a GPU, or saying why it cannot go there.

use std::sync::Arc;

use tollgate_model::backend::{DeviceError, Slot};
use tollgate_model::spec::ops::Op;
use tollgate_model::{Activation, Extras, Model, Shape};

use crate::cache::{PagePool, PagedCache};
use crate::driver::Gpu;
use crate::kernel::{GROUP_SIZES, HEAD_SIZES, Instructions, Module};
use crate::lanes::Lanes;
use crate::layout::PAGE;
use crate::pass::Pass;
use crate::projection::Plan;
use crate::weights::DeviceWeights;

use crate::{Cuda, Device, OpenError};

impl Cuda {
    /// Copies `model` to GPU number `ordinal`.
    pub fn open(ordinal: usize, model: &Arc<Model>) -> Result<Self, OpenError> {
        Self::open_with(ordinal, model, Instructions::Hopper)
    }

    /// The same, with no later instructions than `most`. So one GPU can test every build of the kernels.
    pub fn open_with(
        ordinal: usize,
        model: &Arc<Model>,
        most: Instructions,
    ) -> Result<Self, OpenError> {
        let gpu = Arc::new(Gpu::open(ordinal, most, Module::of(model.shape().precision))?);
        let shape = model.shape();
        check_shape(&gpu, shape)?;

        // A game may be about any answer, so the longest must fit.
        let page_bytes = PAGE * model.cache_layout().row_bytes;
        let context_bytes = shape.context.div_ceil(PAGE) * page_bytes;
        let fixed_bytes = DeviceWeights::bytes(model.weights()) + Lanes::bytes(shape);
        let (free, needed) = (gpu.free_bytes()?, fixed_bytes + context_bytes);
        if free < needed {
            let (free_mib, needed_mib) = (free >> 20, needed.div_ceil(1 << 20));
            return Err(OpenError::TooSmall { name: gpu.name.clone(), free_mib, needed_mib });
        }

        let lanes = Lanes::new(&gpu, shape)?;
        let weights = DeviceWeights::upload(&lanes.for_batch().stream, model.weights())?;
        // The driver rounds allocations up, and takes some memory of its own as it goes.
        let cache_bytes = (gpu.free_bytes()? / 16 * 15).max(context_bytes);
        let pages = PagePool::new(gpu.clone(), page_bytes);
        let device = Arc::new(Device { gpu, model: model.clone(), weights, pages, lanes });
        if !projections_agree(&device)? {
            return Err(OpenError::Inconsistent { name: device.gpu.name.clone() });
        }
        Ok(Self { device, cache_bytes })
    }
}

/// Whether every size of group gives the same sums for the model's first matrix. Each size has
/// instructions of its own, and the engine's self-test, which holds some against the reference, cannot
/// know how to reach them all.
fn projections_agree(device: &Arc<Device>) -> Result<bool, DeviceError> {
    const SLOTS: usize = GROUP_SIZES[GROUP_SIZES.len() - 1];
    let slots = Vec::from_iter((0..SLOTS as u32).map(|token| Slot { run: 0, position: 0, token }));
    let mut workspace = device.lanes.for_batch();
    let no_cache = &mut PagedCache::new(device.clone());
    let mut pass = Pass::new(device, &mut workspace, &[no_cache], &slots, &[])?;
    for op in device.model.weights().ops() {
        let Op::Project { matrix, .. } = op else {
            pass.queue(op)?;
            continue;
        };
        let sums = |group_size| {
            let mut sums = vec![0_i32; SLOTS * matrix.rows];
            let left = pass.project_by(Plan::new(matrix, SLOTS, group_size, 1), matrix)?;
            pass.stream.download(&mut sums, left.sums).map(|()| sums)
        };
        let all: Vec<_> = GROUP_SIZES.into_iter().map(sums).collect::<Result<_, _>>()?;
        return Ok(all.iter().all(|sums| *sums == all[0]));
    }
    unreachable!("every model has a matrix")
}

fn check_shape(gpu: &Gpu, shape: &Shape) -> Result<(), OpenError> {
    let within = |what, value, limit| match value <= limit {
        true => Ok(()),
        false => Err(OpenError::Unsupported { name: gpu.name.clone(), what, value, limit }),
    };
    let is_plain = shape.experts.is_none()
        && shape.extras == Extras::NONE
        && shape.architecture.activation != Activation::ClampedSilu;
    if !is_plain && Module::of(shape.precision) == Module::Rows {
        return Err(OpenError::ExpertsWithoutBlocks);
    }
    if !HEAD_SIZES.contains(&shape.padded_head()) {
        // The nearest size below is as good a limit to name as any.
        let limit = HEAD_SIZES.into_iter().rfind(|&size| size < shape.padded_head());
        within("head size", shape.padded_head(), limit.unwrap_or(0))?;
    }
    // A block holds a whole vector while it narrows it.
    within("longest vector", shape.input_width(), gpu.shared_bytes / size_of::<i32>())
}
