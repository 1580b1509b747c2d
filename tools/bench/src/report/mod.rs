//! The result of a trial: what the load generator saw, and what the servers spent.

mod print;
mod stats;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

pub use stats::{Latencies, Stats};

use crate::check::CONVERGENCE;
use crate::targets::ProcessMetrics;
use crate::workload::Workload;

/// The share of each region's renders that must be on time, and of its writes that must succeed.
const REQUIRED_SHARE: f64 = 0.999;

/// The result of one trial. It is also the format of the `--json` file.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub workload: Workload,
    pub seconds: f64,
    pub regions: BTreeMap<String, Stats>,
    /// The servers' counters, by name. A server that did not answer has `None`.
    pub servers: BTreeMap<String, Option<ProcessMetrics>>,
}

/// The figures that scripts want. They are derived, so they are written but never read back.
#[derive(Serialize)]
struct Summary {
    renders_per_s: f64,
    on_time_worst_region: f64,
    server_cores: f64,
    renders_per_s_per_core: f64,
    load_generator_cores: f64,
    stale_reads: u64,
    wrong_answers: u64,
    passed: bool,
}

impl Report {
    pub fn new(
        workload: Workload,
        length: Duration,
        before: &BTreeMap<String, Option<ProcessMetrics>>,
        mut servers: BTreeMap<String, Option<ProcessMetrics>>,
    ) -> Report {
        for (name, process) in &mut servers {
            let before = before.get(name).cloned().flatten();
            *process = process.take().zip(before).map(|(after, before)| after.since(&before));
        }
        Report { workload, seconds: length.as_secs_f64(), regions: BTreeMap::new(), servers }
    }

    /// Adds the report of a load generator that ran at the same time. Both saw the same servers, so the servers are
    /// counted once.
    pub fn merge(mut self, other: Report) -> anyhow::Result<Report> {
        let is_same_run = self.workload == other.workload && self.seconds == other.seconds;
        ensure!(is_same_run, "the reports differ in workload or length, so they are not from the same run");
        for (region, stats) in other.regions {
            self.regions.entry(region).or_default().add(&stats);
        }
        for (name, process) in other.servers {
            let known = self.servers.entry(name).or_default();
            *known = known.take().or(process);
        }
        Ok(self)
    }

    pub fn finished_per_second(&self) -> f64 {
        let total = self.total();
        (total.overall().renders - total.failed) as f64 / self.seconds
    }

    pub fn renders_per_core(&self) -> f64 {
        self.finished_per_second() / self.server_cores()
    }

    pub fn require_right_answers(&self) -> anyhow::Result<()> {
        let total = self.total();
        let Some(first) = total.first_wrong else { return Ok(()) };
        bail!(
            "{} answers were wrong. (Was the graph loaded with the same --users, --seed and --workload?)\n\
             The first: {first}",
            total.wrong
        )
    }

    /// Fails if a read missed a write that had been acknowledged more than `limit` earlier.
    pub fn require_convergence(&self, limit: Duration) -> anyhow::Result<()> {
        let stalest = self.total().stalest_promised_seconds;
        ensure!(
            stalest <= limit.as_secs_f64(),
            "a read missed a write that had been acknowledged {stalest:.1} s earlier, and the limit is {} s. \
             (If a fault cut a node off, add its length to --stale-limit.)",
            limit.as_secs_f64()
        );
        Ok(())
    }

    /// Why the trial does not count as a pass, if it does not.
    pub fn failure_reason(&self) -> Option<&'static str> {
        let loses_writes =
            |stats: &Stats| stats.failed_writes() as f64 > stats.writes as f64 * (1.0 - REQUIRED_SHARE);
        if self.total().wrong > 0 {
            Some("wrong answers")
        } else if self.worst_share_on_time() < REQUIRED_SHARE {
            Some("too many late renders")
        } else if self.require_convergence(CONVERGENCE).is_err() {
            Some("reads were stale for over 5 s")
        } else if self.regions.values().any(loses_writes) {
            Some("writes failed")
        } else if self.servers.values().any(Option::is_none) {
            Some("a server's CPU is unknown")
        } else {
            None
        }
    }

    pub fn read(path: &Path) -> anyhow::Result<Report> {
        let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("{} is not a report", path.display()))
    }

    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let mut json = serde_json::to_value(self)?;
        json["summary"] = serde_json::to_value(self.summary())?;
        fs::write(path, format!("{json}\n")).with_context(|| format!("cannot write {}", path.display()))
    }

    fn summary(&self) -> Summary {
        let total = self.total();
        Summary {
            renders_per_s: total.overall().renders as f64 / self.seconds,
            on_time_worst_region: self.worst_share_on_time(),
            server_cores: self.server_cores(),
            renders_per_s_per_core: self.renders_per_core(),
            load_generator_cores: total.load_generator_cpu_seconds / self.seconds,
            stale_reads: total.stale_reads,
            wrong_answers: total.wrong,
            passed: self.failure_reason().is_none(),
        }
    }

    fn total(&self) -> Stats {
        let mut total = Stats::default();
        self.regions.values().for_each(|stats| total.add(stats));
        total
    }

    fn worst_share_on_time(&self) -> f64 {
        let shares = self.regions.values().filter(|stats| !stats.has_only_writes());
        shares.map(|stats| stats.overall().share_on_time()).fold(1.0, f64::min)
    }

    fn server_cores(&self) -> f64 {
        self.servers_sum(None, |process| process.cpu_seconds) / self.seconds
    }

    /// A counter's sum over the servers of one region, or of all.
    fn servers_sum(&self, region: Option<&str>, counter: impl Fn(&ProcessMetrics) -> f64) -> f64 {
        let servers = self.servers.values().flatten();
        servers.filter(|process| region.is_none_or(|region| process.region == region)).map(counter).sum()
    }
}
