//! Faults, and the text that tells of those that someone else injected.

use std::fmt;

use anyhow::{Context, anyhow, bail, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::{Micros, SECOND, Setup, seconds};

/// A fault is certainly in force from `in_force` to `healing`, and certainly not outside `begun`
/// to `healed`. Each check takes the reading that favours the cluster.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// Nodes and regions.
    pub targets: Vec<String>,
    pub begun: Micros,
    pub in_force: Micros,
    pub healing: Micros,
    pub healed: Micros,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// Also a power cut.
    Kill,
    Pause,
    Isolate,
    /// Nothing that the target sends to other nodes arrives.
    Mute,
    /// Nothing that other nodes send to the target arrives.
    Deafen,
    /// Any other broken link.
    Cut,
    /// Slow or lossy links, or slow disks.
    Degrade,
    /// Killed, and started with no data.
    EmptyDisk,
    /// Killed, and started with an earlier copy of its data.
    OldDisk,
    /// Killed, and started with damaged data.
    CorruptDisk,
    /// The node was found dead, though nobody had struck it.
    Crash,
    /// A follower left the cluster, and stopped for good.
    Removal,
}

impl FaultKind {
    /// Whether the target's processes do not run.
    pub fn stops(self) -> bool {
        !matches!(self, Self::Isolate | Self::Mute | Self::Deafen | Self::Cut | Self::Degrade)
    }

    /// Whether the target is lost to the rest of the cluster.
    pub fn loses(self) -> bool {
        !matches!(self, Self::Cut | Self::Degrade | Self::Crash | Self::Removal)
    }
}

impl Fault {
    pub fn touches(&self, from: Micros, to: Micros) -> bool {
        self.begun <= to && from <= self.healed
    }

    pub fn holds_throughout(&self, from: Micros, to: Micros) -> bool {
        self.in_force <= from && to <= self.healing
    }

    /// Reads lines of `START END KIND TARGET[,TARGET...]`, in Unix seconds that may be off by `slack`.
    pub fn parse_all(text: &str, setup: &Setup, slack: Micros) -> anyhow::Result<Vec<Self>> {
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        lines.map(|line| Self::parse(line, setup, slack).with_context(|| format!("in `{line}`"))).collect()
    }

    fn parse(line: &str, setup: &Setup, slack: Micros) -> anyhow::Result<Self> {
        let [start, end, kind, targets] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            bail!("expected START END KIND TARGET[,TARGET...]");
        };
        let since_began = |unix: &str| {
            unix.parse::<f64>().map(|unix| ((unix * SECOND as f64) as u64).saturating_sub(setup.began))
        };
        let (start, end) = (since_began(start)?, since_began(end)?);
        ensure!(start <= end, "the fault ends before it starts");
        let targets: Vec<String> = targets.split(',').map(String::from).collect();
        for target in &targets {
            let known = setup.is_region(target) || setup.nodes.iter().any(|node| node.name == *target);
            ensure!(known, "`{target}` is not a region, a leader, or a follower that was watched");
        }
        Ok(Self {
            kind: FaultKind::from_str(kind, true).map_err(|error| anyhow!(error))?,
            targets,
            begun: start.saturating_sub(slack),
            in_force: start.saturating_add(slack),
            healing: end.saturating_sub(slack).max(start),
            healed: end.saturating_add(slack),
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (from, to) = (seconds(self.in_force), seconds(self.healed));
        write!(f, "{:?} of {} ({from} to {to})", self.kind, self.targets.join(", "))
    }
}
