//! What this process has used of the machine.

use anyhow::Context;
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};

use super::clock::seconds;
use crate::history::Event;

/// Counts a process's use from one moment on. The default counts from its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    cpu_seconds: f64,
    sent_bytes: u64,
}

/// A reading of a [`Meter`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The most memory that was resident.
    pub peak_rss_bytes: u64,
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    /// TCP payload sent.
    pub sent_bytes: u64,
}

impl Meter {
    /// Starts counting. It also resets the kernel's record of this process's peak memory.
    pub fn start() -> anyhow::Result<Self> {
        std::fs::write("/proc/self/clear_refs", "5").context("cannot reset the peak memory")?;
        let sent_bytes = kinfold::process_traffic().sent_bytes;
        Ok(Self { cpu_seconds: seconds(ClockId::ProcessCPUTime), sent_bytes })
    }

    /// The use since the start.
    pub fn read(&self) -> anyhow::Result<Usage> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        let peak_kib: u64 = peak.context("the kernel reports no peak memory")?.trim().parse()?;
        Ok(Usage {
            peak_rss_bytes: peak_kib << 10,
            cpu_seconds: seconds(ClockId::ProcessCPUTime) - self.cpu_seconds,
            sent_bytes: kinfold::process_traffic().sent_bytes - self.sent_bytes,
        })
    }
}

impl Usage {
    /// Its line of a history.
    pub fn event(self, process: String) -> Event {
        let Self { peak_rss_bytes, cpu_seconds, sent_bytes } = self;
        Event::Stats { process, peak_rss_bytes, cpu_seconds, sent_bytes }
    }
}
