//! Decides which shard's log orders a write.

use smallvec::SmallVec;

use super::access::{Access, Target};
use super::operation::{AdminCommand, Block, BlockWrite, Operation};
use crate::catalog::LinkType;
use crate::cluster::Topology;
use crate::graph::hash::mix64;
use crate::{Id, Millis, NodeId, ShardId};

impl Target {
    /// The same as [`Topology::shards_for`], for any write to this target.
    #[inline(always)]
    fn shards(self, topology: &Topology) -> Option<(ShardId, Option<ShardId>)> {
        Some(match self {
            Target::NewObject(shard) | Target::NewId(shard) => (shard?, None),
            Target::Object(id) => (topology.shard_of(id), None),
            Target::Link { id1, kind, id2, new_kind: _ } => topology.shards_for_link(id1, kind, id2),
            Target::Purge(target) => (topology.shard_of(target.id), None),
            Target::LinkTypes | Target::ClusterConfig => (topology.catalog_shard(), None),
            Target::Shard(shard, AdminCommand::DrainOutbox(to)) => (shard, Some(to)),
            Target::Shard(shard, _) | Target::Placement(shard) | Target::Load(shard) => (shard, None),
        })
    }
}

impl Access<'_> {
    /// Every shard that gets one of the writes or an inverse write, in order.
    #[inline]
    pub fn shards(self, topology: &Topology) -> SmallVec<[ShardId; 8]> {
        let mut shards = SmallVec::new();
        self.writes().filter_map(|write| write.target.shards(topology)).for_each(|(shard, inverse_shard)| {
            shards.push(shard);
            shards.extend(inverse_shard);
        });
        shards.sort_unstable();
        shards.dedup();
        shards
    }
}

impl BlockWrite {
    /// The shard that orders the write, and the other shard that gets its inverse write, if there is one.
    pub fn shards(&self, topology: &Topology) -> (ShardId, Option<ShardId>) {
        self.access().target.shards(topology).expect("a block names the shard of each new id")
    }
}

impl Block {
    /// The shard that decides the block: that of its conditions, or else that of its first write. The choice depends on
    /// the writes alone, so a retry meets its first attempt. An empty block has no coordinator.
    pub fn coordinator(&self, topology: &Topology) -> Option<ShardId> {
        let deciding = self.0.iter().find(|write| write.is_conditional()).or(self.0.first())?;
        Some(deciding.shards(topology).0)
    }

    /// The shard that [opens](crate::isolation) the block if it is isolated. It depends on the writes alone, as the coordinator does.
    ///
    /// A link's inverse is prepared after the link, so the shard that orders one saves a commit by going first. Otherwise the
    /// lowest id goes first, so that blocks of the same items queue on one shard, in whatever order they name them.
    pub fn opener(&self, topology: &Topology) -> Option<ShardId> {
        let rank = |write: &BlockWrite| {
            let (shard, inverse_shard) = write.shards(topology);
            (write.is_new_id(), inverse_shard.is_none(), write.access().target.subjects().next(), shard)
        };
        self.0.iter().map(rank).min().map(|(.., shard)| shard)
    }

    /// See [`Access::shards`].
    pub fn shards(&self, topology: &Topology) -> Vec<ShardId> {
        Access::Block(self).shards(topology).to_vec()
    }
}

impl Topology {
    /// Returns the shard that orders a write, and the other shard that gets its inverse write, if there is one.
    /// Returns `None` for [`Operation::Add`] and [`Operation::NewId`], which any shard can take. A block is ordered by
    /// its coordinator, and an isolated one by its opener.
    pub fn shards_for(&self, operation: &Operation) -> Option<(ShardId, Option<ShardId>)> {
        match operation.access() {
            Access::Single(write) => write.target.shards(self),
            Access::Block(block) if matches!(operation, Operation::Isolated(_)) => {
                Some((block.opener(self)?, None))
            }
            Access::Block(block) => Some((block.coordinator(self)?, None)),
        }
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
        let longest =
            operation.access().writes().filter_map(|write| write.target.shards(self)).map(remainder).max();
        // The locks are taken along the way that a plain block's writes go, and the commit goes it again.
        time + longest.unwrap_or(0) * if operation.takes_locks(self) { 2 } else { 1 }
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
