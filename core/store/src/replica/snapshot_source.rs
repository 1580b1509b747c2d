//! Sends this replica's state to a peer, on the [primary's order](super::snapshot_orders).
//!
//! The receiver will tell that primary that it has the log up to the snapshot's index, so the snapshot must be a prefix
//! of *that primary's* log. A source that is not the primary knows this for as long as the last entry that it applied
//! is one that the primary proposed. Any earlier state of the source is then a prefix too, so a transfer that began
//! under another primary can go on.

use liana_model::{NodeId, Now};
use liana_protocol::peer::raft::{GroupMessage, SnapshotOrder, SnapshotProgress};
use liana_protocol::peer::{Connections, Message};

use super::chunk_read::{ChunkRead, ChunkReadResult};
use super::state::{Context, Replica};
use super::transfer::Outgoing;
use crate::engine::Engine;

impl Replica {
    pub fn is_transferring(&self) -> bool {
        self.transfers.values().any(Outgoing::is_active)
    }

    /// How many chunks each receiver has yet to acknowledge.
    pub(crate) fn chunks_in_flight(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.transfers.iter().map(|(&to, transfer)| (to, transfer.unacknowledged()))
    }

    pub(super) fn hear_snapshot_order(
        &mut self,
        primary: NodeId,
        order: SnapshotOrder,
        links: &mut Connections,
        now: Now,
    ) {
        if !self.can_serve(primary, &order) {
            return self.report_progress(primary, order, SnapshotProgress::Unable, links, now);
        }
        if !self.transfers.get_mut(&order.to).is_some_and(|transfer| transfer.renew(primary, order, now)) {
            self.transfers_begun += 1;
            let id = self.nonce.wrapping_add(self.transfers_begun << 32);
            self.transfers.insert(order.to, Outgoing::new(id, primary, order, now));
            tracing::info!(self.shard, order.to, "sending a snapshot");
        }
        let transfer = self.transfers.get_mut(&order.to).expect("it was renewed or begun");
        let progress = if transfer.is_finished() {
            SnapshotProgress::Finished
        } else if transfer.has_stalled(now) {
            transfer.pause();
            SnapshotProgress::Unable
        } else {
            SnapshotProgress::Sent { bytes: transfer.bytes_sent as u64 }
        };
        self.report_progress(primary, order, progress, links, now);
    }

    fn can_serve(&self, primary: NodeId, order: &SnapshotOrder) -> bool {
        if primary == self.host.me {
            return self.office.as_ref().is_some_and(|office| office.term == order.term);
        }
        let position = self.position();
        (position.history, position.entry.term, position.nonce) == (order.history, order.term, order.nonce)
            && self.raft.raft.raft_log.committed >= order.least_index
            && !self.inventory.diverged
            && order.to != self.host.me
            && self.members().has(order.to)
    }

    /// Reads for the first receiver that has room, as many chunks as that says. The engine must have all that has been
    /// applied.
    pub(crate) fn start_chunk_read(
        &mut self,
        room: impl Fn(NodeId) -> usize,
        engine: &dyn Engine,
    ) -> Option<ChunkRead> {
        let state = (self.prefix(), self.applied().index);
        let is_due = |transfer: &&Outgoing| {
            let Outgoing { primary, order, .. } = transfer;
            transfer.has_more()
                && self.can_serve(*primary, order)
                && state.1 >= order.least_index
                && room(order.to) > 0
        };
        let to = self.transfers.values().find(is_due)?.order.to;
        Some(self.transfers.get_mut(&to)?.next_read(
            engine,
            state,
            room(to),
            self.host.settings.snapshot_chunk_bytes,
        ))
    }

    /// Sends the chunks, and returns their size.
    pub(crate) fn finish_chunk_read(&mut self, found: ChunkReadResult, context: &mut Context) -> usize {
        let ChunkReadResult { purpose, chunks, .. } = found;
        let Some(transfer) = self.transfers.get_mut(&purpose.to).filter(|it| it.purpose() == purpose) else {
            return 0;
        };
        let Some(chunks) = chunks else {
            self.abandon_transfer(purpose.to, SnapshotProgress::Unable, context);
            return 0;
        };
        let bytes = chunks.iter().map(|rows| rows.bytes).sum();
        for rows in chunks {
            let message = GroupMessage::Snapshot(transfer.next_chunk(rows, context.now));
            context.links.send(purpose.to, &Message::Group { shard: self.shard, message });
        }
        bytes
    }

    pub(super) fn chunks_received(
        &mut self,
        from: NodeId,
        id: u64,
        chunks: Option<u64>,
        context: &mut Context,
    ) {
        let Some(transfer) = self.transfers.get_mut(&from).filter(|transfer| transfer.id == id) else {
            return;
        };
        let Some(chunks) = chunks else {
            return self.abandon_transfer(from, SnapshotProgress::Refused, context);
        };
        let (primary, order, links, now) =
            (transfer.primary, transfer.order, &mut *context.links, context.now);
        transfer.acknowledge(chunks, now);
        if transfer.is_finished() {
            let bytes = transfer.bytes_sent as u64;
            self.report_progress(primary, order, SnapshotProgress::Sent { bytes }, links, now);
            self.report_progress(primary, order, SnapshotProgress::Finished, links, now);
        }
    }

    pub(super) fn tick_transfers(&mut self, links: &Connections, now: Now) {
        self.transfers.retain(|&to, transfer| transfer.tick(links.is_up(to), now));
        self.incoming.take_if(|incoming| incoming.is_abandoned(now));
    }

    fn abandon_transfer(&mut self, to: NodeId, why: SnapshotProgress, context: &mut Context) {
        if let Some(Outgoing { primary, order, .. }) = self.transfers.remove(&to) {
            self.report_progress(primary, order, why, context.links, context.now);
        }
    }

    fn report_progress(
        &mut self,
        primary: NodeId,
        order: SnapshotOrder,
        progress: SnapshotProgress,
        links: &mut Connections,
        now: Now,
    ) {
        if primary == self.host.me {
            self.hear_snapshot_progress(primary, order, progress, now);
        } else {
            self.send(primary, GroupMessage::SnapshotProgress(order, progress), links);
        }
    }
}
