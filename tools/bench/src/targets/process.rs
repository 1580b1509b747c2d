//! The resources that a server process has used.

use std::fs;

use serde::{Deserialize, Serialize};

/// One server process's counters, or their growth during a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessMetrics {
    pub region: String,
    pub cpu_seconds: f64,
    pub hits: f64,
    pub misses: f64,
    pub fills: f64,
    pub store_reads: f64,
    pub changes: f64,
    pub watermarks: f64,
    /// The bytes that a leader sent within its region, nearly all of them to followers.
    pub streamed_bytes: f64,
    /// The bytes sent to other regions.
    pub exported_bytes: f64,
    pub peer_connections: f64,
    pub resident_bytes: f64,
    pub cache_bytes: f64,
    pub cache_entries: f64,
}

impl ProcessMetrics {
    /// Subtracts an earlier sample's counters, and keeps the gauges. A process that has restarted counts from zero.
    pub fn since(mut self, before: &ProcessMetrics) -> ProcessMetrics {
        if self.cpu_seconds >= before.cpu_seconds {
            self.cpu_seconds -= before.cpu_seconds;
            self.hits -= before.hits;
            self.misses -= before.misses;
            self.fills -= before.fills;
            self.changes -= before.changes;
            self.watermarks -= before.watermarks;
            self.streamed_bytes -= before.streamed_bytes;
            self.exported_bytes -= before.exported_bytes;
            self.store_reads -= before.store_reads;
        }
        self
    }
}

/// The CPU and memory of a process on this machine, with its children's. Linux only.
pub fn process_tree_usage(parent: u32) -> Option<ProcessMetrics> {
    // A child that exits during the scan moves its time to the parent, so repeat the scan until no child has exited.
    (0..10).find_map(|_| {
        let reaped = Stat::of(parent)?.reaped_ticks;
        let pids =
            fs::read_dir("/proc").ok()?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let stats = pids.filter_map(|pid| Some((pid, Stat::of(pid)?)));
        let tree: Vec<_> =
            stats.filter(|(pid, stat)| *pid == parent || stat.parent == u64::from(parent)).collect();
        let ticks = reaped + tree.iter().map(|(_, stat)| stat.own_ticks).sum::<u64>();
        (Stat::of(parent)?.reaped_ticks == reaped).then(|| ProcessMetrics {
            cpu_seconds: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            resident_bytes: tree.iter().filter_map(|&(pid, _)| proportional_bytes(pid)).sum(),
            ..ProcessMetrics::default()
        })
    })
}

struct Stat {
    parent: u64,
    own_ticks: u64,
    reaped_ticks: u64,
}

impl Stat {
    fn of(pid: u32) -> Option<Stat> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let after_name: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
        // Fields are numbered as in proc(5).
        let field = |number: usize| after_name.get(number - 3)?.parse::<u64>().ok();
        Some(Stat {
            parent: field(4)?,
            own_ticks: field(14)? + field(15)?,
            reaped_ticks: field(16)? + field(17)?,
        })
    }
}

/// Resident memory, with each shared page divided among the processes that share it.
fn proportional_bytes(pid: u32) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let kibibytes = text.lines().find_map(|line| line.strip_prefix("Pss:"))?.split_whitespace().next()?;
    Some(kibibytes.parse::<f64>().ok()? * 1024.0)
}
