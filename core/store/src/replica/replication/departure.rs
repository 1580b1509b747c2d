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

/// What a replica has lately seen of the group that would outlive it.
#[derive(Default)]
pub struct Successors {
    /// The replica was current on the last tick, so a majority of the voters had all that it has applied.
    are_committing: bool,
    /// For how many more ticks a holder's answer counts.
    answer_ticks: usize,
}

impl Replica {
    /// Must be called on each tick.
    pub(crate) fn watch_successors(&mut self, now: Now) {
        self.successors.are_committing = self.health(now) == Health::Current;
        self.successors.answer_ticks = self.successors.answer_ticks.saturating_sub(1);
    }

    pub(super) fn is_held_by_successors(&self) -> bool {
        fail::fail_point!("replica-deleted-on-old-arrival", |_| true);
        let saw_arrival = self.successors.are_committing && self.includes_last_move(self.applied());
        self.raft.last_index() == 0 || saw_arrival || self.successors.answer_ticks > 0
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
                self.send(from, GroupMessage::Status(self.status()), context.connections);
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
        is_intact && self.includes_last_move(holder.position.entry) && holder.position.entry >= self.applied()
    }
}
