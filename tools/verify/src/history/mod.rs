//! What clients sent and got, and what was done to the cluster meanwhile.

mod call;
mod clock;
mod fault;
mod file;
mod item;

use serde::{Deserialize, Serialize};

pub use call::{
    Ack, Answer, Call, CallId, Change, Code, Exchange, Failure, Freshness, Placement, Purpose, Read, Write,
};
pub use clock::Clock;
pub use fault::{Fault, FaultKind};
pub use item::{Ask, BODY, Edge, Item, Link, LinkType, MERGED, Part, View};

/// Microseconds since the recording began, on the recorder's one monotonic clock.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

/// A time or a duration as people read it.
pub fn seconds(time: Micros) -> String {
    format!("{:.3} s", time as f64 / SECOND as f64)
}

#[derive(Debug, Clone, PartialEq)]
pub struct History {
    pub setup: Setup,
    pub faults: Vec<Fault>,
    /// In the order of their ids, which on each connection is the order of sending.
    pub calls: Vec<Call>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    /// The Unix time, in microseconds, that all other times count from.
    pub began: u64,
    pub seed: u64,
    pub survive: Survive,
    /// Whether about half of the connections take tickets.
    #[serde(default)]
    pub takes_tickets: bool,
    pub nodes: Vec<Node>,
    pub lanes: Vec<Lane>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Survive {
    Region,
    Node,
    Nothing,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    /// Only followers take clients.
    pub client_address: Option<String>,
    pub http_address: String,
}

/// An object that one follower is asked to write at a steady beat, to time its shard's failover.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Lane {
    pub object: u64,
    pub shard: u64,
    pub home: String,
    pub follower: String,
}

impl Setup {
    pub fn followers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.client_address.is_some())
    }

    pub fn leaders(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.client_address.is_none())
    }

    pub fn regions(&self) -> Vec<&str> {
        let mut regions: Vec<&str> = self.nodes.iter().map(|node| node.region.as_str()).collect();
        regions.sort_unstable();
        regions.dedup();
        regions
    }

    pub fn is_region(&self, target: &str) -> bool {
        self.nodes.iter().any(|node| node.region == target)
    }

    /// Whether the fault struck this node, by name or with its region.
    pub fn struck(&self, fault: &Fault, node: &str) -> bool {
        let region = self.nodes.iter().find(|known| known.name == node).map(|known| &known.region);
        fault.targets.iter().any(|target| target == node || Some(target) == region)
    }
}

impl History {
    /// Whether no fault can have been in force at any moment between the two times.
    pub fn is_calm(&self, from: Micros, to: Micros) -> bool {
        !self.faults.iter().any(|fault| fault.touches(from, to))
    }

    /// The faults that struck one target alone, in a cluster that had been whole for `rest`.
    pub fn lone_faults(&self, rest: Micros) -> impl Iterator<Item = (&Fault, &str)> {
        self.faults.iter().filter_map(move |fault| {
            let from = fault.begun.saturating_sub(rest);
            let company = self.faults.iter().filter(|other| other.touches(from, fault.healing)).count();
            match &fault.targets[..] {
                [target] if company == 1 => Some((fault, target.as_str())),
                _ => None,
            }
        })
    }
}
