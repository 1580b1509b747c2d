//! The primary's part in a snapshot: it chooses the replica that sends it.
//!
//! When Raft finds that the log cannot bring a peer up to date, the primary orders the current replica that is nearest
//! to that peer to send its state. That may be the primary itself. It repeats the order on each beat, and the source
//! answers with its progress. If the source declines or falls silent, the primary sends the snapshot itself. Orders end
//! with the term, or with the link to the peer, but a source keeps its place for a while, and a later order resumes it.

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, SnapshotOrder, SnapshotProgress};
use raft::{ProgressState, SnapshotStatus};

use super::envelope::raft_id;
use super::state::Replica;

/// How long a source may leave its order unanswered.
const SILENCE: Millis = 3000;
/// How long after a snapshot's last reported progress the log is kept for its receiver.
const CATCH_UP: Millis = 30_000;

pub struct Ordered {
    order: SnapshotOrder,
    source: NodeId,
    last_heard: Millis,
}

impl Replica {
    pub(super) fn order_snapshot(&mut self, to: NodeId, now: Now) {
        let (me, topology) = (self.host.me, &self.host.topology);
        let sources = self.members().all().filter(|&node| node == me || (node != to && self.keeps_up(node)));
        let source = sources.min_by_key(|&node| (topology.distance(node, to), node != me)).unwrap_or(me);
        let (history, least_index) = (self.history(), self.raft.raft.raft_log.first_index() - 1);
        let Some(office) = &mut self.office else { return };
        office.orders_given += 1;
        let (term, nonce, number) = (office.term, office.nonce, office.orders_given);
        let order = SnapshotOrder { history, term, nonce, number, to, least_index };
        office.snapshot_orders.insert(to, Ordered { order, source, last_heard: now.steady });
        office.snapshot_bytes.insert(to, 0);
        office.keep_log_until = now.steady + CATCH_UP;
        tracing::info!(self.shard, to, source, "ordered a snapshot");
    }

    /// To be called on each beat.
    pub(super) fn repeat_snapshot_orders(&mut self, links: &mut Connections, now: Now) {
        let Some(office) = &mut self.office else { return };
        let peers = self.raft.raft.prs();
        let is_waiting =
            |to| peers.get(raft_id(to)).is_some_and(|peer| peer.state == ProgressState::Snapshot);
        office.snapshot_orders.retain(|&to, _| is_waiting(to));
        let receivers: Vec<_> = office.snapshot_orders.keys().copied().collect();
        receivers.into_iter().for_each(|to| self.send_snapshot_order(to, links, now));
    }

    pub(super) fn send_snapshot_order(&mut self, to: NodeId, links: &mut Connections, now: Now) {
        let ordered = self.office.as_mut().and_then(|office| office.snapshot_orders.get_mut(&to));
        let Some(ordered) = ordered else { return };
        if now.since(ordered.last_heard) > SILENCE {
            ordered.source = self.host.me;
        }
        let Ordered { order, source, .. } = *ordered;
        if source == self.host.me {
            self.hear_snapshot_order(source, order, links, now);
        } else {
            self.send(source, GroupMessage::SendSnapshot(order), links);
        }
    }

    pub(super) fn hear_snapshot_progress(
        &mut self,
        from: NodeId,
        order: SnapshotOrder,
        progress: SnapshotProgress,
        now: Now,
    ) {
        let Some(office) = &mut self.office else { return };
        let ordered = office.snapshot_orders.get_mut(&order.to);
        let Some(ordered) = ordered.filter(|it| (it.source, it.order) == (from, order)) else { return };
        (ordered.last_heard, office.keep_log_until) = (now.steady, now.steady + CATCH_UP);
        let status = match progress {
            SnapshotProgress::Sent { bytes } => {
                office.snapshot_bytes.insert(order.to, (bytes as usize).min(usize::MAX / 4));
                return;
            }
            SnapshotProgress::Unable if from != self.host.me => {
                ordered.source = self.host.me;
                return;
            }
            SnapshotProgress::Unable | SnapshotProgress::Refused => SnapshotStatus::Failure,
            SnapshotProgress::Finished => SnapshotStatus::Finish,
        };
        office.snapshot_orders.remove(&order.to);
        self.raft.report_snapshot(raft_id(order.to), status);
    }

    /// The size of the largest snapshot whose receiver has yet to catch up from the log.
    pub(super) fn snapshot_awaiting_log(&mut self, now: Now) -> Option<usize> {
        let mut sizes = std::mem::take(&mut self.office.as_mut()?.snapshot_bytes);
        sizes.retain(|&peer, _| self.members().has(peer) && !self.is_level(peer));
        let office = self.office.as_mut().filter(|office| now.steady < office.keep_log_until)?;
        office.snapshot_bytes = sizes;
        office.snapshot_bytes.values().copied().max()
    }
}
