//! Putting a model on a GPU, or saying why it cannot go there.

use std::sync::Arc;

use parking_lot::FairMutex;
use tollgate_model::backend::DeviceError;
use tollgate_model::{Model, Shape};

use crate::cache::PagePool;
use crate::driver::Gpu;
use crate::kernel::{HEAD_SIZES, Instructions};
use crate::layout::PAGE;
use crate::weights::DeviceWeights;
use crate::workspace::Workspace;
use crate::{BATCH_POSITIONS, Cuda, Device};

/// Why a model cannot run on a GPU.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum OpenError {
    #[error("no NVIDIA driver is installed; install release 580 or later, or use `--device cpu`")]
    NoDriver,
    #[error("the NVIDIA driver is for CUDA {major}.{minor}; install release 580 or later")]
    OldDriver { major: i32, minor: i32 },
    #[error("there is no GPU number {ordinal} among the {count} here; see `nvidia-smi -L`")]
    NoSuchDevice { ordinal: usize, count: usize },
    #[error("the {name} has compute capability {major}.{minor}; use a GPU with 8.0 or later")]
    OldDevice { name: String, major: usize, minor: usize },
    #[error(
        "the {name} has {free_mib} MiB free, and the model needs {needed_mib} MiB with one full \
         context; use a larger GPU or a smaller model"
    )]
    TooSmall { name: String, free_mib: usize, needed_mib: usize },
    #[error("the model's {what} is {value}, and the {name} takes {limit}; use `--device cpu`")]
    Unsupported { name: String, what: &'static str, value: usize, limit: usize },
    #[error("the GPU could not be set up: {0}")]
    Device(#[from] DeviceError),
}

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
        let gpu = Arc::new(Gpu::open(ordinal, most)?);
        let shape = model.shape();
        check_shape(&gpu, shape)?;

        // A game may be about any answer, so the longest must fit.
        let page_bytes = PAGE * model.cache_layout().row_bytes;
        let context_bytes = shape.context.div_ceil(PAGE) * page_bytes;
        let working_bytes = Workspace::bytes(shape, BATCH_POSITIONS);
        let fixed_bytes = DeviceWeights::bytes(model.weights()) + working_bytes;
        let (free, needed) = (gpu.free_bytes()?, fixed_bytes + context_bytes);
        if free < needed {
            let (free_mib, needed_mib) = (free >> 20, needed.div_ceil(1 << 20));
            return Err(OpenError::TooSmall { name: gpu.name.clone(), free_mib, needed_mib });
        }

        let weights = DeviceWeights::upload(&gpu, model.weights())?;
        let workspace = FairMutex::new(Workspace::new(&gpu, shape, BATCH_POSITIONS)?);
        // The driver rounds allocations up, and takes some memory of its own as it goes.
        let cache_bytes = (gpu.free_bytes()? / 16 * 15).max(context_bytes);
        let pages = PagePool::new(gpu.clone(), page_bytes);
        let device = Arc::new(Device { gpu, model: model.clone(), weights, pages, workspace });
        Ok(Self { device, cache_bytes })
    }
}

fn check_shape(gpu: &Gpu, shape: &Shape) -> Result<(), OpenError> {
    let within = |what, value, limit| match value <= limit {
        true => Ok(()),
        false => Err(OpenError::Unsupported { name: gpu.name.clone(), what, value, limit }),
    };
    within("head size", shape.padded_head(), HEAD_SIZES[HEAD_SIZES.len() - 1])?;
    // A block holds a whole vector while it narrows it.
    within("longest vector", Workspace::input_width(shape), gpu.shared_bytes / size_of::<i32>())
}
