//! `--device`: what runs the model, and what a party does when that is unfit or fails.

use std::num::NonZeroUsize;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::Context;
use tollgate_cuda::Cuda;
use tollgate_model::{Engine, Model};
use tollgate_player_runtime::{Setup, equip, is_small};
use tollgate_protocol::Manifest;
use tollgate_service::Probes;

use crate::startup::RETRY;

/// What runs a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Device {
    /// This machine's processor.
    Processor,
    /// The NVIDIA GPU with this number.
    Cuda(usize),
}

impl FromStr for Device {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "cpu" => Ok(Self::Processor),
            "cuda" => Ok(Self::Cuda(0)),
            _ => name
                .strip_prefix("cuda:")
                .and_then(|ordinal| ordinal.parse().ok())
                .map(Self::Cuda)
                .ok_or("use cpu, cuda, or cuda:N for GPU number N"),
        }
    }
}

/// The flag `--device`.
#[derive(Clone, clap::Args)]
pub struct DeviceArg {
    // The GPU is off by default: it needs NVIDIA's driver, and only an H200 has been tried. With
    // older kernels, that replayed a typical 7B answer in 31 ms (journal/runs/benchmarks.md), where a
    // processor takes tens of core-seconds. Turn it on for a large model, once `testing/bench/gpu.sh` has
    // passed on that GPU. See journal/decisions/cuda.md and journal/bugs/bug-X6-kernels-on-no-gpu.md.
    /// What runs the model: cpu, cuda, or cuda:N for GPU number N. No result depends on it
    #[arg(long, env = "TOLLGATE_DEVICE", default_value = "cpu")]
    pub device: Device,
}

impl Device {
    /// Has this device do the work of `engine`.
    pub fn attach(self, engine: Engine) -> anyhow::Result<Engine> {
        let Self::Cuda(ordinal) = self else { return Ok(engine) };
        let gpu = Cuda::open(ordinal, engine.model())?;
        Ok(engine.with_device(Arc::new(gpu)))
    }
}

/// What a server, a standby or a watcher computes with.
#[derive(Clone, clap::Args)]
pub struct Hardware {
    #[command(flatten)]
    device: DeviceArg,
    /// Threads for games and checks; a server has as many again for orders [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Memory for runs that are in dispute, or may come to be [default: a sixteenth of all]
    #[arg(long, value_name = "MIB")]
    cache_mib: Option<u32>,
    // Reuse is off by default only for watching a model as small as `tiny`, where it would hold gigabytes to
    // save a millisecond. On smollm2 it cut the first token of a chat's later turn from 2.7 s to
    // 0.14 s, on one thread. Turn it on for `tiny` only to try reuse itself. See
    // journal/decisions/prefixes.md.
    /// Memory for the starts of recent runs, which later prompts need not run again; 0 keeps none
    /// [default: half of --cache-mib, or for a model as small as tiny 64 at a server and otherwise 0]
    #[arg(long, value_name = "MIB")]
    prefix_mib: Option<u32>,
}

impl Hardware {
    /// The same for a seller of `model`. It keeps some prefixes even of a small one, since it bills those at a discount.
    pub fn for_sales(&self, model: &Model) -> Self {
        Self { prefix_mib: self.prefix_mib.or(is_small(model).then_some(64)), ..self.clone() }
    }

    /// An engine that has shown that it gets the reference's roots, and a setup for honest play on it.
    ///
    /// A device that is missing, too small or wrong is an error. But a party that
    /// `has_pending_moves` must not stay away from its games for that, so it starts on the
    /// processor, as if the device had just failed.
    pub async fn open(
        &self,
        model: Arc<Model>,
        manifest: &Manifest,
        has_pending_moves: impl AsyncFnOnce() -> bool,
        probes: &Probes,
    ) -> anyhow::Result<(Engine, Setup)> {
        let threads = self.threads.map_or_else(std::thread::available_parallelism, Ok)?;
        let processor = Engine::single_threaded(model).with_shared_cores(threads.get());
        let engine = match tested(self.device.device, processor.clone()).await {
            Err(error) if self.device.device != Device::Processor && has_pending_moves().await => {
                tested(Device::Processor, processor).await?.with_failed_device(format!("{error:#}"))
            }
            engine => engine?,
        };
        let engine = equip(engine, threads, self.cache_mib, self.prefix_mib);
        publish(probes, &engine);
        let setup = Setup::honest(manifest.clone(), &engine, threads).with_cache(self.cache_mib);
        Ok((engine, setup))
    }
}

async fn tested(device: Device, processor: Engine) -> anyhow::Result<Engine> {
    let test = move || {
        let engine = device.attach(processor)?;
        engine.self_test()?;
        Ok(engine)
    };
    tokio::task::spawn_blocking(test).await.context("the engine's self-test did not end")?
}

/// Returns once the device has failed, with the reason.
pub async fn failure(engine: &Engine) -> String {
    loop {
        match engine.device_failure() {
            Some(why) => return why.to_owned(),
            None if engine.is_on_device() => tokio::time::sleep(RETRY / 10).await,
            None => std::future::pending().await,
        }
    }
}

fn publish(probes: &Probes, engine: &Engine) {
    let [positions, prefixes, failed, watched] = [(); 4].map(|()| engine.clone());
    let help = "Positions run for checks and games";
    probes.counter("replayed_positions", help, move || positions.positions_run());
    let help = "Memory held by the starts of recent runs";
    probes.gauge("prefix_bytes", help, move || prefixes.prefix_bytes() as f64);
    let help = "1 if the processor has taken over from a device";
    probes.gauge("device_failed", help, move || f64::from(failed.device_failure().is_some()));
    tokio::spawn(async move {
        let why = failure(&watched).await;
        tracing::error!(
            "{why}. Games go on, on the processor, but their deadlines are set for the device, so \
             late moves now spend the allowance; restart this process on a working device"
        );
    });
}
