//! What a primary remembers of its [orders for snapshots](super::snapshot_orders).

use std::collections::BTreeMap;

use liana_model::{Millis, NodeId};
use liana_protocol::peer::raft::SnapshotOrder;

/// The snapshots that a primary has ordered in its term.
#[derive(Default)]
pub struct SnapshotOrders {
    /// The orders that are in force, by receiver.
    pub(super) active: BTreeMap<NodeId, ActiveOrder>,
    pub(super) orders_given: u64,
    /// A receiver stays here until it has caught up from the log, or has stopped gaining on it.
    pub(super) receivers: BTreeMap<NodeId, Receiver>,
}

/// A member for which the log is kept beyond its limits.
pub(super) struct Receiver {
    /// How much of its snapshot it has been sent.
    pub(super) bytes_sent: usize,
    /// What had been committed shortly before the last order. A new snapshot from a healthy member has at least that.
    pub(super) ordered_at_index: u64,
    /// The fewest entries that it has lacked since the sender's last report.
    pub(super) least_lag: u64,
    pub(super) progress_at: Millis,
    /// How many snapshots it has refused.
    pub(super) refusals: u32,
}

impl SnapshotOrders {
    pub fn cancel(&mut self, receiver: NodeId) {
        self.active.remove(&receiver);
    }
}

pub(super) struct ActiveOrder {
    pub(super) order: SnapshotOrder,
    pub(super) sender: NodeId,
    /// The order is not sent before this time.
    pub(super) due_at: Millis,
    pub(super) last_heard: Millis,
}
