//! The history of a run: what the clients sent and received, and which faults were active meanwhile.

mod clock;
mod fault;
mod feed;
mod file;
mod item;
mod operation;
mod purge;

use serde::{Deserialize, Serialize};

pub use clock::Clock;
pub use fault::{Fault, FaultKind};
pub use feed::{Consumer, ConsumerEnding, FeedEntry};
pub use item::{BODY, Edge, Item, Link, LinkType, MERGED, Query, ReadResult, Selection};
pub use operation::{
    Ack, Answer, Change, Exchange, Failure, FailureCode, Freshness, Operation, OperationId, Placement,
    Purpose, Read, Write,
};
pub use purge::{PurgeTrial, Remains};

/// A duration in microseconds, or a time in microseconds since the recording began.
pub type Micros = u64;

/// One millisecond, in [`Micros`].
pub const MILLISECOND: Micros = 1_000;
/// One second, in [`Micros`].
pub const SECOND: Micros = 1_000_000;

/// Formats a time or a duration as seconds, for reports.
pub fn seconds(time: Micros) -> String {
    format!("{:.3} s", time as f64 / SECOND as f64)
}

/// Everything that was recorded in one run. The checkers need no other input.
#[derive(Debug, Clone, PartialEq)]
pub struct History {
    /// The cluster and the workload's settings.
    pub setup: Setup,
    /// The faults that were injected or detected.
    pub faults: Vec<Fault>,
    /// Every operation, sorted by id. On each connection, that is the order of sending.
    pub operations: Vec<Operation>,
    /// What each consumer of the change feed received.
    pub consumers: Vec<Consumer>,
    /// The purges, whose commands are not among the operations.
    pub purges: Vec<PurgeTrial>,
    /// The same goes for the contests of isolated blocks.
    pub contests: Vec<ContestRecord>,
}

/// One contest of isolated blocks.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ContestRecord {
    /// What its clients sent and received, and its changes.
    pub history: liana_isolation::History,
    /// Whether every contest's ids could be purged afterwards, which waits for all their locks.
    pub is_free: bool,
    /// What the `ATOMIC` reads beside it have found.
    #[serde(default)]
    pub findings: liana_isolation::Findings,
}

/// The facts about a run that are fixed before the load starts.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    /// The Unix time, in microseconds, that all other times count from.
    pub started_at: u64,
    /// The seed from which the workload and the faults were drawn.
    pub seed: u64,
    /// The failure that the cluster is configured to survive.
    pub survive: Survive,
    /// Whether about half of the connections use tickets.
    #[serde(default)]
    pub uses_tickets: bool,
    /// All leaders, and the followers that received load.
    pub nodes: Vec<Node>,
    /// The followers that received no load. A fault may name them too.
    #[serde(default)]
    pub unwatched_followers: Vec<Node>,
    /// The probes that time failovers.
    pub probes: Vec<Probe>,
}

/// The largest failure after which a cluster promises to resume writes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Survive {
    /// The loss of any one region or node.
    Region,
    /// The loss of any one node.
    Node,
    /// No loss, as with a single server.
    Nothing,
}

/// One node, as the `TOPOLOGY` command describes it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// The name by which faults and operations refer to the node.
    pub name: String,
    /// The name of the node's region.
    pub region: String,
    /// The address for clients. A leader has none.
    pub client_address: Option<String>,
    /// The address at which the node serves `/ready`.
    pub http_address: String,
}

/// An object that is written periodically through one follower, to measure how long its shard's failover
/// takes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// The id of the object. No other client writes it.
    pub object: u64,
    /// The shard that holds the object.
    pub shard: u64,
    /// That shard's home region.
    pub home: String,
    /// The leader that held the shard's primary when the recording began, if the follower knew it.
    #[serde(default)]
    pub primary: Option<String>,
    /// The name of the follower that receives the writes.
    pub follower: String,
    /// Whether the probe exists only to cover its leader. A large cluster has hundreds of these, so they are polled less
    /// often than the others.
    #[serde(default)]
    pub is_for_leader: bool,
}

impl Probe {
    /// The time from one of a probe's writes to the next.
    pub const WRITE_INTERVAL: Micros = 250 * MILLISECOND;
}

impl Setup {
    /// Every node of the cluster, whether or not it received load.
    pub fn all_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().chain(&self.unwatched_followers)
    }

    /// The followers that received load.
    pub fn followers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.client_address.is_some())
    }

    /// The nodes that store replicas and accept no clients.
    pub fn leaders(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.client_address.is_none())
    }

    /// The names of the regions, sorted.
    pub fn regions(&self) -> Vec<&str> {
        let mut regions: Vec<&str> = self.nodes.iter().map(|node| node.region.as_str()).collect();
        regions.sort_unstable();
        regions.dedup();
        regions
    }

    /// Whether a fault's target names a region, and not a node.
    pub fn is_region(&self, target: &str) -> bool {
        self.nodes.iter().any(|node| node.region == target)
    }

    /// Whether the fault's targets include this node or its region.
    pub fn affects(&self, fault: &Fault, node: &str) -> bool {
        let region = self.all_nodes().find(|known| known.name == node).map(|known| &known.region);
        fault.targets.iter().any(|target| target == node || Some(target) == region)
    }
}

impl History {
    /// Whether no fault can have been in force at any moment between the two times.
    pub fn is_fault_free(&self, from: Micros, to: Micros) -> bool {
        !self.failures().any(|fault| fault.may_overlap(from, to))
    }

    /// Whether the operation's follower had been removed, and was stopping. It need not answer then, but what it does
    /// answer must be right.
    pub fn is_leaving(&self, op: &Operation) -> bool {
        let mut removals = self.faults.iter().filter(|fault| fault.kind == FaultKind::Removal);
        removals.any(|fault| self.setup.affects(fault, &op.follower) && fault.inject_started <= op.answered)
    }

    /// The faults other than removals, during which every promise holds as usual.
    fn failures(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(|fault| fault.kind != FaultKind::Removal)
    }

    /// The faults that had one target and overlapped no other fault, and before which the cluster had been
    /// free of faults for `quiet_period`. Each fault is returned with its target.
    pub fn single_faults(&self, quiet_period: Micros) -> impl Iterator<Item = (&Fault, &str)> {
        self.faults.iter().filter_map(move |fault| {
            let from = fault.inject_started.saturating_sub(quiet_period);
            let overlapping =
                self.failures().filter(|other| other.may_overlap(from, fault.heal_started)).count();
            match &fault.targets[..] {
                [target] if overlapping == 1 => Some((fault, target.as_str())),
                _ => None,
            }
        })
    }
}
