//! When a replica whose shard has moved to other nodes may be deleted.
//!
//! The cluster config says that the shard once arrived elsewhere, which may be long ago. Its new holders may have lost
//! their disks since, and this replica may be the last copy. So it stays until it has recent word that they hold all of
//! it. A replica that saw the move through has that from its own log. Any other sends its status to the holders, as every
//! replica does that is not current, and a holder that is current answers with its own.

use liana_consensus::timeouts::LEASE_TICKS;
use liana_model::history::Relation;
use liana_model::{NodeId, Now};
use liana_protocol::peer::Health;
use liana_protocol::peer::raft::{GroupMessage, ReplicaStatus};

use crate::replica::{Context, Replica};

impl Replica {
    /// Must be called on each tick.
    pub(crate) fn watch_successors(&mut self, now: Now) {
        self.successors.are_committing = self.health(now) == Health::Current;
        self.successors.answer_ticks = self.successors.answer_ticks.saturating_sub(1);
    }

    /// Whether the cluster config has moved the shard away from this node, and it is safe to delete the replica.
    pub(crate) fn should_be_deleted(&self) -> bool {
        let is_holder = self.node.topology.placement(self.shard).holders().any(|node| node == self.node.id);
        // The sole voter of a new history may have the last copy.
        !is_holder
            && !self.keeps_quarantined_copy()
            && !self.is_sole_voter_of_new_history()
            && !self.is_voter_since_last_move()
            && !self.config_is_older_than_log()
            && self.is_held_by_successors()
    }

    /// A recovery can make a voter of a node that the cluster config does not name. The group needs that node's vote
    /// until it has left the joint configuration in which the proper voters take over.
    fn is_voter_since_last_move(&self) -> bool {
        fail::fail_point!("replica-deleted-by-old-config", |_| false);
        self.members().is_voter(self.node.id) && self.consensus.includes_last_move(self.applied())
    }

    /// No cluster config may delete a quarantined copy, because the same damage may have taken the node back to an old
    /// config.
    fn keeps_quarantined_copy(&self) -> bool {
        fail::fail_point!("copy-deleted-by-old-config", |_| false);
        !self.inventory.quarantined().is_empty()
    }

    /// If the log has followed a later cluster config than this node has, that config may have made this replica a
    /// voter.
    fn config_is_older_than_log(&self) -> bool {
        fail::fail_point!("replica-deleted-by-old-config", |_| false);
        let logged = self.consensus.logged_members();
        let latest_epoch = logged.map(|members| members.epoch).fold(self.members().epoch, u64::max);
        self.node.topology.epoch() < latest_epoch
    }

    fn is_held_by_successors(&self) -> bool {
        fail::fail_point!("replica-deleted-on-old-arrival", |_| true);
        let saw_arrival = self.successors.are_committing && self.consensus.includes_last_move(self.applied());
        self.consensus.raft().last_index() == 0 || saw_arrival || self.successors.answer_ticks > 0
    }

    /// Takes a status that has already been judged for evidence of a loss.
    pub(crate) fn compare_with_departed(
        &mut self,
        from: NodeId,
        status: &ReplicaStatus,
        context: &mut Context,
    ) {
        let placement = self.node.topology.placement(self.shard);
        let is_holder = |node| placement.holders().any(|holder| holder == node);
        match (is_holder(self.node.id), is_holder(from)) {
            (true, false) if self.vouches_for(status, context.now) => {
                self.consensus.send(from, GroupMessage::Status(self.status()), context.connections);
            }
            (false, true) if self.is_covered_by(status) => self.successors.answer_ticks = LEASE_TICKS,
            _ => {}
        }
    }

    /// A copy of an earlier history is answered too, so that its node quarantines it as superseded.
    fn vouches_for(&self, departed: &ReplicaStatus, now: Now) -> bool {
        let has_it_all = matches!(self.relation(&departed.position), Relation::Reached | Relation::Obsolete);
        has_it_all && self.health(now) == Health::Current
    }

    fn is_covered_by(&self, holder: &ReplicaStatus) -> bool {
        let is_intact = !holder.rebuilding && !holder.diverged && holder.position.history == self.history();
        is_intact
            && self.consensus.includes_last_move(holder.position.entry)
            && holder.position.entry >= self.applied()
    }
}
