//! The node on which a member runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_log::LogMemory;
use liana_model::cluster::Topology;
use liana_model::{Millis, NodeId};

/// What all of a store's replicas know about the node on which they run.
#[derive(Clone)]
pub struct LocalNode {
    pub id: NodeId,
    /// The latest cluster config that the store has adopted.
    pub topology: Arc<Topology>,
    pub settings: LogSettings,
    pub log_memory: LogMemory,
    /// The node is shutting down, so its replicas hand the primary's role over and do not accept it.
    pub is_stopping: bool,
    /// The connected leaders that are known to have had no later cluster config than this node's when they connected.
    pub leaders_not_ahead: BTreeSet<NodeId>,
    /// The nodes that an operator has [excused](crate::recovery::excused), which may include this one.
    pub excused: BTreeSet<NodeId>,
}

/// How much of the log a member keeps and sends. The store's settings of the same names explain each.
#[derive(Clone, Copy)]
pub struct LogSettings {
    pub log_age: Millis,
    pub log_entries: usize,
    pub log_tail_bytes: usize,
    pub log_summary_entries: usize,
    pub append_bytes: usize,
    pub min_relayed_bytes: usize,
}
