//! Lets a replica catch up from a peer while the shard has no primary.
//!
//! Followers hold their reads while they know of a newer replica. That replica may have restarted, and so may not answer,
//! but whatever it has applied was committed. So the replica that is behind asks for it, and gets the log or a snapshot.
//! It takes them as it would from the primary that committed them, except that it acknowledges nothing, follows nobody,
//! and lets its election timer run on.
//!
//! **A voter only [borrows](crate::replica::recovery) from a learner**, whose writes are the evidence if the other voters
//! have gone back to old disks.
//!
//! The request is a [`SnapshotOrder`] that its receiver gives for itself, in no
//! term. The log comes in an append that has a `commit_term`, as no primary's has.

use liana_consensus::timeouts::{CATCH_UP_AFTER, MEMBER_SILENT_AFTER};
use liana_engine::WriteBatch;
use liana_model::cluster::LogPosition;
use liana_model::history::{Relation, ShardPosition};
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, RaftMessage, RaftMessageKind, SnapshotOrder};

use super::catch_up_request::CatchUpRequest;
use crate::replica::{Context, Replica};

/// How much of the log answers one request. The next request waits while this much is still to be applied.
const BYTES_PER_REQUEST: usize = 256 << 10;

impl Replica {
    /// Takes the position that a peer has reported, and catches up with it if no primary is to be expected soon.
    pub(crate) fn note_peer_position(
        &mut self,
        peer: NodeId,
        position: ShardPosition,
        context: &mut Context,
    ) {
        let now = context.now;
        let is_overdue = self.consensus.note_position_of(peer, position, now) >= CATCH_UP_AFTER;
        let is_ahead = position.history == self.history()
            && position.entry.term > 0
            && position.entry.index > self.consensus.raft().commit_index()
            && self.relation(&position) == Relation::NotReached;
        if !is_overdue || !is_ahead || !self.may_catch_up(now) {
            return;
        }
        if !self.consensus.commit_if_in_log(position.entry)
            && self.may_take_from(peer, position.entry, now)
            && !self.is_catching_up_from_other(peer, now)
        {
            self.request_catch_up(peer, context.connections, now);
        }
    }

    /// A rebuilding replica waits for a primary, which alone can tell when it holds all that it has lost.
    fn may_catch_up(&self, now: Now) -> bool {
        let is_intact = self.applied().index > 0 && !self.is_rebuilding() && self.loss(now).is_none();
        is_intact && !self.consensus.has_live_primary() && !self.consensus.raft().has_pending_snapshot()
    }

    /// Whether the log may be replaced by the peer's, which is applied up to `applied`. A log with a later term would have
    /// that entry already, unless the shard has forked.
    pub(crate) fn may_take_from(&self, peer: NodeId, applied: LogPosition, now: Now) -> bool {
        let is_allowed = !self.consensus.must_borrow_from(peer) || self.consensus.may_borrow();
        self.may_catch_up(now)
            && is_allowed
            && self.consensus.may_talk_to(peer)
            && self.consensus.raft().last_position().term <= applied.term
    }

    /// Notes that the log has been given the peer's entries up to `last`. The inventory goes into the batch before they do.
    pub(crate) fn note_taken_from(&mut self, peer: NodeId, last: LogPosition, batch: &mut WriteBatch) {
        if self.consensus.must_borrow_from(peer) {
            self.inventory.borrowed = Some((self.history(), last));
            self.inventory.save(batch);
            self.pass_on_standing();
            self.consensus.note_borrowed();
        }
    }

    fn is_catching_up_from_other(&self, peer: NodeId, now: Now) -> bool {
        let asked = self.catch_up_request.filter(|request| now.since(request.at) < MEMBER_SILENT_AFTER);
        asked
            .map(|request| request.peer)
            .or(self.recent_snapshot_sender(now))
            .is_some_and(|other| other != peer)
    }

    fn request_catch_up(&mut self, peer: NodeId, connections: &mut Connections, now: Now) {
        let least_index = self.consensus.raft().commit_index();
        if self.consensus.raft().log().bytes_between(self.applied().index, least_index) < BYTES_PER_REQUEST {
            let (history, to) = (self.history(), self.node.id);
            let order = SnapshotOrder { history, term: 0, nonce: 0, number: 0, to, least_index };
            self.consensus.send(peer, GroupMessage::SendSnapshot(order), connections);
            self.catch_up_request = Some(CatchUpRequest { peer, at: now.steady });
        }
    }

    /// Sends the peer the applied entries after `order.least_index`, or a snapshot if the log no longer has them.
    pub(crate) fn receive_catch_up_request(&mut self, order: SnapshotOrder, context: &mut Context) {
        let SnapshotOrder { to, least_index, .. } = order;
        let applied = self.applied();
        if least_index >= applied.index
            || order.history != self.history()
            || context.connections.is_congested(to)
            || (self.consensus.last_borrowed().is_some() && self.consensus.may_vote(to))
        {
            return;
        }
        if least_index + 1 < self.consensus.raft().first_index() {
            let order = SnapshotOrder { term: self.consensus.raft().term(), ..order };
            return self.receive_snapshot_order(to, order, context.connections, context.now);
        }
        let Some((log_term, entries)) =
            self.consensus.raft().entries_after(least_index, applied.index, BYTES_PER_REQUEST)
        else {
            return;
        };
        let append = RaftMessage {
            kind: RaftMessageKind::Append,
            recovery_nonce: None,
            rebuilding: false,
            history: self.history(),
            stamp: None,
            term: self.consensus.raft().term(),
            log_term,
            index: least_index,
            commit: applied.index,
            commit_term: applied.term,
            replicated: 0,
            entries,
            reject: None,
        };
        self.consensus.send(to, GroupMessage::Raft(append), context.connections);
    }

    /// Takes the entries that this replica has asked for, and asks for more if the peer has any.
    pub(crate) fn receive_applied_entries(
        &mut self,
        peer: NodeId,
        append: RaftMessage,
        context: &mut Context,
    ) {
        let applied = LogPosition { term: append.commit_term, index: append.commit };
        if append.index != self.consensus.raft().commit_index()
            || !self.may_take_from(peer, applied, context.now)
        {
            return;
        }
        let had = self.consensus.raft().last_position();
        let has_advanced = self.consensus.append_committed(peer, append);
        if self.consensus.raft().last_position() != had {
            self.note_taken_from(peer, self.consensus.raft().last_position(), context.batch);
        }
        if has_advanced && self.consensus.raft().commit_index() < applied.index {
            self.request_catch_up(peer, context.connections, context.now);
        }
    }
}
