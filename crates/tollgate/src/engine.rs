//! What the commands share that run a model themselves.

use std::num::NonZero;
use std::sync::Arc;

use anyhow::ensure;
use clap::ValueEnum;
use tollgate_model::{Engine, Kernels, Model, Revision, TaskError};
use tollgate_model_import::{Catalog, ModelName, Tokenizer};
use tollgate_vm::{Salt, Sampling, Task, Token, tokens_root};

use crate::device::DeviceArg;

/// Which model to run, and on what. Only the model can change a result.
#[derive(clap::Args)]
pub struct EngineArgs {
    /// tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file
    #[arg(long)]
    model: ModelName,

    /// Threads to compute on [default: one for each core, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,

    #[command(flatten)]
    device: DeviceArg,

    /// The processor instructions to use
    #[arg(long, value_enum, default_value_t = KernelChoice::Auto)]
    kernels: KernelChoice,
}

#[derive(Clone, Copy, ValueEnum)]
enum KernelChoice {
    Scalar,
    Avx2,
    Avx512,
    Amx,
    Neon,
    Auto,
}

impl EngineArgs {
    /// Opens the model's tokenizer.
    pub fn tokenizer(&self) -> anyhow::Result<Tokenizer> {
        let catalog = Catalog::from_env();
        catalog.check_meaning(&self.model)?;
        Ok(catalog.tokenizer(&self.model)?)
    }

    pub fn revision(&self) -> Revision {
        Catalog::from_env().revision(&self.model)
    }

    /// Opens the model, which may mean importing it, and starts the threads.
    pub fn engine(&self) -> anyhow::Result<Engine> {
        let kernels = match self.kernels {
            KernelChoice::Scalar => Kernels::Scalar,
            KernelChoice::Avx2 => Kernels::Avx2,
            KernelChoice::Avx512 => Kernels::Avx512,
            KernelChoice::Amx => Kernels::Amx,
            KernelChoice::Neon => Kernels::Neon,
            KernelChoice::Auto => Kernels::best(),
        };
        ensure!(
            kernels.is_available(),
            "this machine cannot run the {kernels} kernels; use --kernels auto"
        );
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = self.threads.map_or(cores.min(8), usize::from);
        let model = Arc::new(Catalog::from_env().model(&self.model)?);
        self.device.device.attach(Engine::new(model, kernels, threads))
    }
}

/// The task of answering `prompt` with the likeliest tokens, if `model` can.
pub fn greedy_task(
    model: &Model,
    tokenizer: &Tokenizer,
    prompt: &[Token],
    max_tokens: u32,
) -> Result<Task, TaskError> {
    // A prompt has a root only if it is short enough.
    model.shape().check_prompt(prompt, max_tokens as usize)?;
    if max_tokens == 0 {
        return Err(TaskError::NoOutput);
    }
    Ok(Task {
        prompt_len: prompt.len() as u32,
        steering_len: 0,
        prompt_root: tokens_root(prompt),
        sampling: Sampling::GREEDY,
        stop: tokenizer.stop_tokens().to_vec(),
        max_tokens,
        salt: Salt::NONE,
    })
}
