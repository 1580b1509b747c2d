//! Decides which shard's log orders a write.

use crate::catalog::LinkType;
use crate::cluster::Topology;
use crate::command::{AdminCommand, Operation};
use crate::graph::hash::mix64;
use crate::{Id, Millis, NodeId, ShardId};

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
            Operation::Fenced { ref write, .. } => write.shards(self),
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

/// Estimates from the round trips in the cluster config, for shards whose primaries are at home.
impl Topology {
    /// How long the write takes with no load, from `follower` and back. It goes through the logs of `path` in turn, of
    /// which the last decides it.
    pub fn time_to_commit(&self, operation: &Operation, follower: NodeId, path: &[ShardId]) -> Millis {
        let (mut time, mut from) = (0, follower);
        for &shard in path {
            time += self.time_to_log(from, shard);
            from = self.first_voter(shard);
        }
        let remainder = |(shard, inverse_shard): (ShardId, Option<ShardId>)| {
            let part = if path.last() == Some(&shard) { 0 } else { self.time_to_log(from, shard) };
            part + inverse_shard.map_or(0, |other| self.time_to_log(self.first_voter(shard), other))
        };
        let longest = match operation {
            Operation::Block(block) => block.0.iter().map(|write| remainder(write.shards(self))).max(),
            Operation::Link { .. } => self.shards_for(operation).map(remainder),
            _ => None,
        };
        time + longest.unwrap_or(0)
    }

    /// A round trip to the shard's primary, and one from there to a majority of its voters.
    fn time_to_log(&self, from: NodeId, shard: ShardId) -> Millis {
        let (primary, voters) = (self.first_voter(shard), &self.group(shard).voters);
        self.distance(from, primary) + self.distance(primary, voters[voters.len() / 2])
    }

    fn first_voter(&self, shard: ShardId) -> NodeId {
        self.group(shard).voters[0]
    }
}
