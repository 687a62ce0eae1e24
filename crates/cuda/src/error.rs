//! Why a GPU cannot be used.

use tollgate_model::backend::DeviceError;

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
    #[error(
        "the {name} gets different sums for one product, and would lose its games; use other hardware"
    )]
    Inconsistent { name: String },
    #[error(
        "a GPU runs no mixture of experts, sinks or clamps as `+rows`; leave that off the model's name"
    )]
    ExpertsWithoutBlocks,
    #[error("the GPU could not be set up: {0}")]
    Device(#[from] DeviceError),
}
