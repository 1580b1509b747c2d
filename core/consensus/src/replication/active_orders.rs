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
    /// How much of its snapshot each receiver has been sent. A receiver stays here until it has caught up from the log.
    pub(super) bytes_sent: BTreeMap<NodeId, usize>,
    /// Until this time the log is kept for those receivers.
    pub(super) keep_log_until: Millis,
}

impl SnapshotOrders {
    pub fn cancel(&mut self, receiver: NodeId) {
        self.active.remove(&receiver);
    }
}

pub(super) struct ActiveOrder {
    pub(super) order: SnapshotOrder,
    pub(super) sender: NodeId,
    pub(super) last_heard: Millis,
}
