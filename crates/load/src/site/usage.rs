//! What a process costs, as the kernel tells it.

use std::fs;

/// What a process has used since it started, and the memory that it has now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub rss_mib: f64,
    pub peak_rss_mib: f64,
}

impl Usage {
    /// None where there is no `/proc`, or no such process.
    pub fn of(pid: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: f64 = user_and_system.map(|it| it.parse::<f64>().ok()).sum::<Option<_>>()?;
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let mib = |field: &str| {
            let kib: f64 = status.split_once(field)?.1.split_whitespace().next()?.parse().ok()?;
            Some(kib / 1024.0)
        };
        let cpu_s = ticks / rustix::param::clock_ticks_per_second() as f64;
        Some(Self { cpu_s, rss_mib: mib("VmRSS:")?, peak_rss_mib: mib("VmHWM:")? })
    }
}
