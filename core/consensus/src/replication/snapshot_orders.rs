//! The primary's part in a snapshot: it chooses the sender, and keeps the log that the receiver will need afterwards.
//!
//! The primary repeats its order on each heartbeat tick, and the sender responds with its progress. If the sender
//! declines or falls silent, the primary sends the snapshot itself. An order ends with the term, or with the connection
//! to the receiver. But a sender remembers its progress for a while, so a later order resumes the transfer.

use liana_model::{NodeId, Now};
use liana_protocol::peer::raft::{SnapshotOrder, SnapshotProgress};

use super::active_orders::{ActiveOrder, Receiver};
use crate::Consensus;
use crate::raft::PeerProgress;
use crate::timeouts::{KEEP_LOG_AFTER_SNAPSHOT, SNAPSHOT_REFUSED_PAUSE, SNAPSHOT_SENDER_TIMEOUT};

/// A peer reports the size of a snapshot, and the size is added to a limit of the log, which must not overflow.
const MAX_REPORTED_BYTES: usize = usize::MAX / 4;
/// A restart or a new term makes a receiver refuse once or twice. One that lacks room goes on refusing.
const REFUSALS_BEFORE_PAUSE: u32 = 3;

impl Consensus {
    /// Orders the healthy member that is nearest to `to` to send it a snapshot. On a tie, the primary sends it. One that
    /// is slow comes last, since the copy would add to the load that it is meant to relieve.
    pub fn order_snapshot(&mut self, to: NodeId, now: Now) {
        let me = self.node.id;
        let senders =
            self.members().all().filter(|&node| node == me || (node != to && self.is_healthy_member(node)));
        let topology = &self.node.topology;
        let cost =
            |&node: &NodeId| (topology.upkeep().is_slow(node), topology.distance(node, to), node != me);
        let sender = senders.min_by_key(cost).unwrap_or(me);
        let history = self.history();
        let Some(primary) = &mut self.as_primary else { return };
        let ordered_at_index = primary.earlier_commit_index();
        let snapshots = &mut primary.snapshots;
        snapshots.orders_given += 1;
        let order = SnapshotOrder {
            history,
            term: primary.term,
            nonce: primary.nonce,
            number: snapshots.orders_given,
            to,
            least_index: self.raft.first_index() - 1,
        };
        let refusals = snapshots.receivers.get(&to).map_or(0, |receiver| receiver.refusals);
        let due_at = now.steady + if refusals >= REFUSALS_BEFORE_PAUSE { SNAPSHOT_REFUSED_PAUSE } else { 0 };
        snapshots.active.insert(to, ActiveOrder { order, sender, due_at, last_heard: due_at });
        let receiver = Receiver {
            bytes_sent: 0,
            ordered_at_index,
            least_lag: u64::MAX,
            progress_at: now.steady,
            refusals,
        };
        snapshots.receivers.insert(to, receiver);
        tracing::info!(self.shard, to, sender, "ordered a snapshot");
    }

    /// The receivers whose orders must be sent again on this heartbeat tick.
    pub fn orders_to_repeat(&mut self) -> Vec<NodeId> {
        let Some(primary) = &mut self.as_primary else { return Vec::new() };
        let active = &mut primary.snapshots.active;
        active.retain(|&to, _| self.raft.peer(to).is_some_and(PeerProgress::awaits_snapshot));
        active.keys().copied().collect()
    }

    /// The sender of the receiver's snapshot, which may be this member, and the order that it must be given.
    pub fn snapshot_order_for(&mut self, to: NodeId, now: Now) -> Option<(NodeId, SnapshotOrder)> {
        let active =
            self.as_primary.as_mut()?.snapshots.active.get_mut(&to).filter(|it| it.due_at <= now.steady)?;
        if now.since(active.last_heard) > SNAPSHOT_SENDER_TIMEOUT {
            active.sender = self.node.id;
        }
        Some((active.sender, active.order))
    }

    pub fn receive_snapshot_progress(
        &mut self,
        from: NodeId,
        order: SnapshotOrder,
        progress: SnapshotProgress,
        now: Now,
    ) {
        let Some(primary) = &mut self.as_primary else { return };
        let snapshots = &mut primary.snapshots;
        let Some(active) = snapshots.active.get_mut(&order.to) else { return };
        if active.sender != from || active.order != order {
            return;
        }
        active.last_heard = now.steady;
        if let Some(receiver) = snapshots.receivers.get_mut(&order.to) {
            (receiver.least_lag, receiver.progress_at) = (u64::MAX, now.steady);
            receiver.refusals += u32::from(matches!(progress, SnapshotProgress::Refused));
            if let SnapshotProgress::Sent { bytes } = progress {
                receiver.bytes_sent = (bytes as usize).min(MAX_REPORTED_BYTES);
            }
        }
        match progress {
            SnapshotProgress::Sent { .. } => {}
            SnapshotProgress::Unable if from != self.node.id => active.sender = self.node.id,
            SnapshotProgress::Unable | SnapshotProgress::Refused => {
                snapshots.cancel(order.to);
                self.raft.report_snapshot_failed(order.to);
            }
            SnapshotProgress::Finished => {
                snapshots.cancel(order.to);
                self.raft.report_snapshot_finished(order.to);
            }
        }
    }

    /// How many bytes of log the receivers of snapshots need beyond its limit, if there are any. Those that have caught up, or
    /// have made no progress for long, are forgotten here.
    ///
    /// Each needs all that has been written since its order. A transfer that is resumed began earlier, and that part of
    /// the log is worth keeping up to the size of what has been sent. Only that size is granted beyond the `spare` bytes.
    pub(crate) fn log_bytes_for_receivers(&mut self, spare: usize, now: Now) -> Option<usize> {
        let mut receivers = std::mem::take(&mut self.as_primary.as_mut()?.snapshots.receivers);
        receivers.retain(|&to, receiver| {
            let lag = self.raft.last_index().saturating_sub(self.raft.matched(to));
            if lag < receiver.least_lag {
                (receiver.least_lag, receiver.progress_at) = (lag, now.steady);
            }
            self.members().has(to)
                && !self.is_caught_up(to)
                && now.since(receiver.progress_at) < KEEP_LOG_AFTER_SNAPSHOT
        });
        let kept_for = |it: &Receiver| {
            let needed = it.bytes_sent + self.raft.log().bytes_from(it.ordered_at_index);
            needed.min(spare).max(it.bytes_sent)
        };
        let bytes = receivers.values().map(kept_for).max();
        self.as_primary.as_mut()?.snapshots.receivers = receivers;
        bytes
    }
}
