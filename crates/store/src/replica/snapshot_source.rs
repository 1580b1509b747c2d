//! Sends this replica's state to a peer, on the [primary's order](super::snapshot_orders).
//!
//! The receiver will tell that primary that it has the log up to the snapshot's index, so the snapshot must be a prefix
//! of *that primary's* log. A source that is not the primary knows this for as long as the last entry that it applied
//! is one that the primary proposed. Any earlier state of the source is then a prefix too, so a transfer that began
//! under another primary can go on.

use liana_graph::{NodeId, Now};
use liana_wire::peer::Links;
use liana_wire::peer::raft::{GroupMessage, SnapshotOrder, SnapshotProgress};

use super::state::{Context, Replica};
use super::transfer::Outgoing;
use crate::disk::{DiskError, Result};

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
        links: &mut Links,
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

    /// Sends a chunk to each peer that has room for one, and returns their size. The draft must be empty.
    pub(crate) fn send_chunks(
        &mut self,
        has_room: impl Fn(NodeId) -> bool,
        context: &mut Context,
    ) -> Result<usize> {
        let (state, history) = ((self.area(), self.applied().index), self.history());
        let is_due = |to: NodeId, transfer: &Outgoing| {
            transfer.has_more()
                && self.can_serve(transfer.primary, &transfer.order)
                && self.applied().index >= transfer.order.least_index
                && has_room(to)
                && context.links.is_up(to)
                && !context.links.is_congested(to)
        };
        let due: Vec<_> =
            self.transfers.iter().filter(|(to, it)| is_due(**to, it)).map(|(&to, _)| to).collect();
        let mut total = 0;
        for to in due {
            let (engine, size) = (&**context.draft.engine(), self.host.settings.snapshot_chunk_bytes);
            let transfer = self.transfers.get_mut(&to).expect("it was just listed");
            match transfer.next_chunk(engine, state, history, size, context.now) {
                Ok((chunk, size)) => {
                    self.send(to, GroupMessage::Snapshot(chunk), context.links);
                    total += size;
                }
                // The transfer reads an older view of the engine, whose damage need not be this replica's. If it is,
                // the engine reports it, and the next tick sets the replica aside.
                Err(DiskError::Damaged(_)) => self.abandon_transfer(to, SnapshotProgress::Unable, context),
                Err(error) => return Err(error),
            }
        }
        Ok(total)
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

    pub(super) fn tick_transfers(&mut self, links: &Links, now: Now) {
        self.transfers.retain(|&to, transfer| transfer.tick(links.is_up(to), now));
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
        links: &mut Links,
        now: Now,
    ) {
        if primary == self.host.me {
            self.hear_snapshot_progress(primary, order, progress, now);
        } else {
            self.send(primary, GroupMessage::SnapshotProgress(order, progress), links);
        }
    }
}
