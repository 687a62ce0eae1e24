//! What a replica takes of its machine, for operators to watch.

use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;
use tollgate_service::Probes;

/// Adds metrics for the processor time and memory of this process, and for the files of both stores.
pub fn report_footprint(probes: &Probes, state: &Path, log: &Path) {
    probes.seconds("judge_cpu_seconds", "Processor time used", || cpu_time().as_secs_f64());
    let memory = [
        ("judge_resident_bytes", "Memory in use; 0 where the system does not say", "VmRSS:"),
        ("judge_peak_resident_bytes", "The most that it has been", "VmHWM:"),
    ];
    for (name, help, field) in memory {
        probes.gauge(name, help, move || memory_bytes(field).unwrap_or(0) as f64);
    }
    let files = [
        ("judge_state_disk_bytes", "Disk taken by the state, and by any snapshot arriving", state),
        ("judge_log_disk_bytes", "Disk taken by the log", log),
    ];
    for (name, help, directory) in files {
        let directory = directory.to_owned();
        probes.gauge(name, help, move || disk_bytes(&directory) as f64);
    }
}

/// Adds the processor time and memory of this process to a replica's `status`.
pub fn describe_footprint(status: &mut Value) {
    status["cpu_ms"] = (cpu_time().as_millis() as u64).into();
    status["resident_bytes"] = memory_bytes("VmRSS:").into();
    status["peak_resident_bytes"] = memory_bytes("VmHWM:").into();
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// The memory that this process has in use, if the system says.
pub fn resident_bytes() -> Option<u64> {
    memory_bytes("VmRSS:")
}

fn memory_bytes(field: &str) -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.split_once(field)?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}

/// Files come and go while they are listed, so one that cannot be read is left out.
pub fn files_under(directory: &Path) -> Vec<(PathBuf, Metadata)> {
    let files = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => files_under(&entry.path()),
        found => Vec::from_iter(found.map(|file| (entry.path(), file))),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().flat_map(files).collect()
}

/// The length of all files under `directory`.
pub fn disk_bytes(directory: &Path) -> u64 {
    files_under(directory).iter().map(|(_, file)| file.len()).sum()
}
