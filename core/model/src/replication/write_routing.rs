//! Decides which shard's log orders a write.

use crate::catalog::LinkType;
use crate::cluster::Topology;
use crate::command::{AdminCommand, Operation};
use crate::graph::hash::mix64;
use crate::{Id, ShardId};

impl Topology {
    /// Returns the shard that orders a write, and the other shard that gets its inverse write, if there is one.
    /// Returns `None` for [`Operation::Add`] and [`Operation::NewId`], which any shard can take. A block is ordered by
    /// its coordinator.
    pub fn shards_for(&self, operation: &Operation) -> Option<(ShardId, Option<ShardId>)> {
        Some(match *operation {
            Operation::Add { .. } | Operation::NewId => return None,
            Operation::Block(ref block) => (block.coordinator(self)?, None),
            Operation::Define { .. } | Operation::DefineLost { .. } | Operation::Reconfigure { .. } => {
                (self.catalog_shard(), None)
            }
            Operation::AdminCommand { shard, admin_command: AdminCommand::DrainOutbox(to) } => {
                (shard, Some(to))
            }
            Operation::AdminCommand { shard, .. } => (shard, None),
            Operation::Place(ref placement) => (placement.key_shard, None),
            Operation::Object { id, .. } => (self.shard_of(id), None),
            Operation::Purge(target) => (self.shard_of(target.id), None),
            Operation::Link { id1, kind, id2, .. } => self.shards_for_link(id1, kind, id2),
        })
    }

    /// The same as [`Topology::shards_for`], for any write to this link.
    pub fn shards_for_link(&self, id1: Id, kind: LinkType, id2: Id) -> (ShardId, Option<ShardId>) {
        if kind.inverse.is_none() {
            (self.shard_of(id1), None)
        } else {
            self.shards_for_link_with_inverse(id1, id2)
        }
    }

    /// The id whose shard orders the links with inverses between two ids, and then the other id.
    ///
    /// The choice depends only on the unordered pair of ids. So the writes to a link and to its inverse meet in one
    /// log, and have one order. It is a hash, so that a popular id's shard does not order all of its links.
    pub fn ordering_id_first(id1: Id, id2: Id) -> (Id, Id) {
        let low = id1.min(id2);
        let high = id1.max(id2);
        if mix64(low ^ mix64(high)) & 1 == 0 { (low, high) } else { (high, low) }
    }

    fn shards_for_link_with_inverse(&self, id1: Id, id2: Id) -> (ShardId, Option<ShardId>) {
        let (ordering_id, other_id) = Topology::ordering_id_first(id1, id2);
        let ordering_shard = self.shard_of(ordering_id);
        let other_shard = self.shard_of(other_id);
        if other_shard == ordering_shard {
            (ordering_shard, None)
        } else {
            (ordering_shard, Some(other_shard))
        }
    }
}
