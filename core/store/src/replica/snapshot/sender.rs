//! Sends this replica's state to a peer, on the [primary's order](liana_consensus::replication::snapshot_orders).
//!
//! The receiver will tell that primary that it has the log up to the snapshot's index, so the snapshot must be the
//! result of a prefix of *that primary's* log. A sender other than the primary knows this for as long as the last entry
//! that it applied is one that the primary proposed. Any earlier state of the sender then qualifies too, so a transfer
//! that began under another primary can go on.
//!
//! A replica that is [catching up](crate::replica::replication::catch_up) without a primary gives the order itself. It
//! tells nobody what it has, so any state will do.

use liana_engine::Engine;
use liana_model::{NodeId, Now};
use liana_protocol::peer::raft::{GroupMessage, SnapshotOrder, SnapshotProgress};
use liana_protocol::peer::{Connections, Message};

use super::chunk_read::{ChunkRead, ChunkReadResult};
use super::transfer::OutgoingSnapshot;
use crate::replica::{Context, Replica};

impl Replica {
    /// Whether the replica is sending a snapshot, and has neither paused nor finished.
    pub fn is_transferring(&self) -> bool {
        self.snapshots.outgoing.values().any(OutgoingSnapshot::is_active)
    }

    /// How many chunks each receiver has yet to acknowledge.
    pub(crate) fn chunks_in_flight(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.snapshots.outgoing.iter().map(|(&to, transfer)| (to, transfer.chunks_in_flight()))
    }

    pub(crate) fn order_snapshot(&mut self, to: NodeId, connections: &mut Connections, now: Now) {
        self.consensus.order_snapshot(to, now);
        self.send_snapshot_order(to, connections, now);
    }

    /// Must be called on each heartbeat tick.
    pub(crate) fn repeat_snapshot_orders(&mut self, connections: &mut Connections, now: Now) {
        for to in self.consensus.orders_to_repeat() {
            self.send_snapshot_order(to, connections, now);
        }
    }

    fn send_snapshot_order(&mut self, to: NodeId, connections: &mut Connections, now: Now) {
        let Some((sender, order)) = self.consensus.snapshot_order_for(to, now) else { return };
        if sender == self.node.id {
            self.receive_snapshot_order(sender, order, connections, now);
        } else {
            self.consensus.send(sender, GroupMessage::SendSnapshot(order), connections);
        }
    }

    /// Starts, resumes or continues a transfer, and tells the primary how far it has come.
    pub(crate) fn receive_snapshot_order(
        &mut self,
        primary: NodeId,
        order: SnapshotOrder,
        connections: &mut Connections,
        now: Now,
    ) {
        if !self.can_follow_order(primary, &order) {
            // An order can overtake the news that its receiver's membership is committed, and the primary will repeat it.
            let is_early =
                !self.members().has(order.to) && self.consensus.logged_members().any(|it| it.has(order.to));
            if !is_early {
                self.report_progress(primary, order, SnapshotProgress::Unable, connections, now);
            }
            return;
        }
        let existing = self.snapshots.outgoing.get_mut(&order.to);
        let is_renewed = existing.is_some_and(|transfer| transfer.renew(primary, order, now));
        if !is_renewed {
            let id = self.snapshots.next_id(self.consensus.boot_nonce());
            self.snapshots.outgoing.insert(order.to, OutgoingSnapshot::new(id, primary, order, now));
            tracing::info!(self.shard, order.to, "sending a snapshot");
        }
        let transfer = self.snapshots.outgoing.get_mut(&order.to).expect("the transfer was renewed or begun");
        let progress = if transfer.is_finished() {
            SnapshotProgress::Finished
        } else if transfer.has_stalled(now) {
            transfer.pause();
            SnapshotProgress::Unable
        } else {
            SnapshotProgress::Sent { bytes: transfer.bytes_sent as u64 }
        };
        self.report_progress(primary, order, progress, connections, now);
    }

    fn can_follow_order(&self, primary: NodeId, order: &SnapshotOrder) -> bool {
        if primary == self.node.id {
            return self.consensus.primary_term() == Some(order.term);
        }
        if primary == order.to {
            return !self.inventory.diverged && self.members().has(order.to);
        }
        let position = self.position();
        let last_applied_is_primarys = position.history == order.history
            && position.entry.term == order.term
            && position.nonce == order.nonce;
        last_applied_is_primarys
            && self.consensus.raft().commit_index() >= order.least_index
            && !self.inventory.diverged
            && order.to != self.node.id
            && self.members().has(order.to)
    }

    /// Prepares a read for the first receiver that has room. `room_for` says how many chunks a receiver may be sent.
    /// The engine must have been given every write of the entries that have been applied.
    pub(crate) fn start_chunk_read(
        &mut self,
        room_for: impl Fn(NodeId) -> usize,
        engine: &dyn Engine,
    ) -> Option<ChunkRead> {
        let prefix = self.prefix();
        let applied = self.applied().index;
        let is_due = |transfer: &&OutgoingSnapshot| {
            let OutgoingSnapshot { primary, order, .. } = transfer;
            transfer.has_more_to_send()
                && self.can_follow_order(*primary, order)
                && applied >= order.least_index
                && room_for(order.to) > 0
        };
        let to = self.snapshots.outgoing.values().find(is_due)?.order.to;
        let transfer = self.snapshots.outgoing.get_mut(&to)?;
        Some(transfer.next_read(engine, prefix, applied, room_for(to), self.settings.snapshot_chunk_bytes))
    }

    /// Sends the chunks that have been read, and returns their size.
    pub(crate) fn finish_chunk_read(&mut self, result: ChunkReadResult, context: &mut Context) -> usize {
        let ChunkReadResult { id, chunks, .. } = result;
        let Some(transfer) =
            self.snapshots.outgoing.get_mut(&id.to).filter(|transfer| transfer.read_id() == id)
        else {
            return 0;
        };
        let Some(chunks) = chunks else {
            self.abandon_transfer(id.to, SnapshotProgress::Unable, context);
            return 0;
        };
        let bytes = chunks.iter().map(|rows| rows.bytes).sum();
        for rows in chunks {
            let message = GroupMessage::Snapshot(transfer.next_chunk(rows, self.state.format(), context.now));
            context.connections.send(id.to, &Message::Group { shard: self.shard, message });
        }
        bytes
    }

    /// The receiver has the transfer's first `chunks` chunks, or has given the transfer up if that is `None`.
    pub(crate) fn receive_chunk_acknowledgment(
        &mut self,
        from: NodeId,
        transfer_id: u64,
        chunks: Option<u64>,
        context: &mut Context,
    ) {
        let Some(transfer) =
            self.snapshots.outgoing.get_mut(&from).filter(|transfer| transfer.id == transfer_id)
        else {
            return;
        };
        let Some(chunks) = chunks else {
            self.abandon_transfer(from, SnapshotProgress::Refused, context);
            return;
        };
        transfer.acknowledge(chunks, context.now);
        if transfer.is_finished() {
            let OutgoingSnapshot { primary, order, bytes_sent, .. } = *transfer;
            for progress in [SnapshotProgress::Sent { bytes: bytes_sent as u64 }, SnapshotProgress::Finished]
            {
                self.report_progress(primary, order, progress, context.connections, context.now);
            }
        }
    }

    /// Pauses the transfers whose orders have lapsed, and drops the snapshots that can no longer be resumed.
    pub(crate) fn tick_snapshots(&mut self, connections: &Connections, now: Now) {
        self.snapshots.outgoing.retain(|&to, transfer| transfer.tick(connections.is_up(to), now));
        self.snapshots.incoming.take_if(|incoming| incoming.is_abandoned(now));
    }

    fn abandon_transfer(&mut self, to: NodeId, reason: SnapshotProgress, context: &mut Context) {
        if let Some(OutgoingSnapshot { primary, order, .. }) = self.snapshots.outgoing.remove(&to) {
            self.report_progress(primary, order, reason, context.connections, context.now);
        }
    }

    fn report_progress(
        &mut self,
        primary: NodeId,
        order: SnapshotOrder,
        progress: SnapshotProgress,
        connections: &mut Connections,
        now: Now,
    ) {
        if primary == self.node.id {
            self.consensus.receive_snapshot_progress(primary, order, progress, now);
        } else {
            self.consensus.send(primary, GroupMessage::SnapshotProgress(order, progress), connections);
        }
    }
}
