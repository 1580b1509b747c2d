//! Faults as a history records them, and the parser for the `--faults` file.

use std::fmt;

use anyhow::{Context, anyhow, bail, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::{Micros, SECOND, Setup, seconds};

/// How many of a fault's targets a report names.
const NAMED_TARGETS: usize = 4;

/// One fault, and when it was active.
///
/// Injecting and healing a fault both take time, so a fault has four timestamps. Each checker uses the
/// timestamps that favour the cluster.
///
/// ```text
///  inject_started     injected         heal_started     healed
///        |--- maybe ---|--- certainly active ---|--- maybe ---|
/// ```
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What was done to the targets.
    pub kind: FaultKind,
    /// The names of the affected nodes and regions.
    pub targets: Vec<String>,
    /// The fault was certainly not active before this time.
    pub inject_started: Micros,
    /// The fault was certainly active from this time on.
    pub injected: Micros,
    /// The fault was certainly active until this time.
    pub heal_started: Micros,
    /// The fault was certainly not active after this time.
    pub healed: Micros,
}

/// The ways in which a node or a region can fail.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// The target was killed, or lost power.
    Kill,
    /// The target's processes were suspended.
    Pause,
    /// A network partition separated the target from all other nodes. Clients could still reach it.
    Isolate,
    /// Nothing that the target sends to other nodes arrives.
    Mute,
    /// Nothing that other nodes send to the target arrives.
    Deafen,
    /// Any other network partition.
    Cut,
    /// The network was slow or lost packets, or the disks were slow.
    Degrade,
    /// The target was killed and restarted with no data.
    EmptyDisk,
    /// The target was killed and restarted with an earlier copy of its data.
    OldDisk,
    /// The target was killed and restarted with damaged data.
    CorruptDisk,
    /// The node was found dead, although no fault had been injected into it.
    Crash,
    /// A follower was removed from the cluster and stopped permanently.
    Removal,
}

impl FaultKind {
    /// Whether the target's processes stop running.
    pub fn stops_process(self) -> bool {
        !matches!(self, Self::Isolate | Self::Mute | Self::Deafen | Self::Cut | Self::Degrade)
    }

    /// Whether the rest of the cluster loses the target completely, so that promise 6 requires a failover.
    pub fn requires_failover(self) -> bool {
        !matches!(self, Self::Cut | Self::Degrade | Self::Crash | Self::Removal)
    }
}

impl Fault {
    /// Whether the fault may have been active at some moment between the two times.
    pub fn may_overlap(&self, from: Micros, to: Micros) -> bool {
        self.inject_started <= to && from <= self.healed
    }

    /// Whether the fault was certainly active at every moment between the two times.
    pub fn is_active_throughout(&self, from: Micros, to: Micros) -> bool {
        self.injected <= from && to <= self.heal_started
    }

    /// Parses lines of `START END KIND TARGET[,TARGET...]`. The times are Unix seconds, accurate to within
    /// `slack`.
    pub fn parse_all(text: &str, setup: &Setup, slack: Micros) -> anyhow::Result<Vec<Self>> {
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        lines.map(|line| Self::parse(line, setup, slack).with_context(|| format!("in `{line}`"))).collect()
    }

    fn parse(line: &str, setup: &Setup, slack: Micros) -> anyhow::Result<Self> {
        let [start, end, kind, targets] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            bail!("expected START END KIND TARGET[,TARGET...]");
        };
        let since_start = |unix: &str| {
            unix.parse::<f64>().map(|unix| ((unix * SECOND as f64) as u64).saturating_sub(setup.started_at))
        };
        let start = since_start(start)?;
        let end = since_start(end)?;
        ensure!(start <= end, "the fault ends before it starts");
        let targets: Vec<String> = targets.split(',').map(String::from).collect();
        for target in &targets {
            let known = setup.is_region(target) || setup.all_nodes().any(|node| node.name == *target);
            ensure!(known, "`{target}` is not a region or a node of the cluster");
        }
        Ok(Self {
            kind: FaultKind::from_str(kind, true).map_err(|error| anyhow!(error))?,
            targets,
            inject_started: start.saturating_sub(slack),
            injected: start.saturating_add(slack),
            heal_started: end.saturating_sub(slack).max(start),
            healed: end.saturating_add(slack),
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (from, to) = (seconds(self.injected), seconds(self.healed));
        let (named, others) = self.targets.split_at(self.targets.len().min(NAMED_TARGETS));
        write!(f, "{:?} of {}", self.kind, named.join(", "))?;
        if !others.is_empty() {
            write!(f, " and {} more", others.len())?;
        }
        write!(f, " ({from} to {to})")
    }
}
