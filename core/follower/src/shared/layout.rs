//! Assigns the shards to cache partitions.

use std::ops::Range;

use liana_model::ShardId;
use liana_model::cluster::Topology;

/// A smaller cache could not hold the largest items, and would lose much of its memory to half-filled
/// segments.
const MIN_CACHE_BYTES: usize = 16 << 20;
/// A request's number has its partition above these bits, so that a response which names no shard can still
/// be routed.
const REQUEST_BITS: u32 = 48;

/// Which partition owns each shard. It is fixed while the process runs, and no other node knows of it.
#[derive(Clone, Debug)]
pub struct PartitionLayout {
    partitions: usize,
    partition_of: Box<[u16]>,
}

impl PartitionLayout {
    /// Assigns the shards round-robin to at most `partitions` partitions.
    pub fn balanced(topology: &Topology, partitions: usize, cache_bytes: usize) -> PartitionLayout {
        let useful = usize::from(topology.catalog_shard()).min(cache_bytes / MIN_CACHE_BYTES);
        let partitions = partitions.min(useful).max(1);
        // Each round starts one partition further on, because the shards of one region or leader are often
        // every nth shard.
        let assign = |shard: usize| ((shard + shard / partitions) % partitions) as u16;
        PartitionLayout { partitions, partition_of: (0..topology.shards().len()).map(assign).collect() }
    }

    /// Creates a layout from the partition of each shard, in the order of the shards.
    pub fn from_table(partition_of: &[u16]) -> PartitionLayout {
        let partitions = partition_of.iter().max().map_or(1, |&last| usize::from(last) + 1);
        PartitionLayout { partitions, partition_of: partition_of.into() }
    }

    /// How many partitions there are, which is at least one.
    pub fn partitions(&self) -> usize {
        self.partitions
    }

    /// The partition that owns the shard. Panics if the shard does not exist.
    #[inline]
    pub fn partition_of(&self, shard: ShardId) -> usize {
        self.partition_of[usize::from(shard)].into()
    }

    /// An empty range, from which the partition numbers its requests. It starts at random, so that a response
    /// to an earlier process on this node matches no request.
    pub(crate) fn first_requests(partition: usize, nonce: u64) -> Range<u64> {
        let first = (partition as u64) << REQUEST_BITS | nonce >> (u64::BITS + 1 - REQUEST_BITS);
        first..first
    }

    pub(crate) fn partition_of_request(&self, request: u64) -> Option<usize> {
        let partition = (request >> REQUEST_BITS) as usize;
        if partition < self.partitions { Some(partition) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    fn cluster(shards: u16) -> Topology {
        Topology::new(ClusterSpec { shards, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) }).unwrap()
    }

    #[test]
    fn every_eighth_shard_is_spread_over_all_of_eight_partitions() {
        let layout = PartitionLayout::balanced(&cluster(64), 8, 1 << 30);
        let partitions: Vec<_> = (0..64).step_by(8).map(|shard| layout.partition_of(shard)).collect();
        assert_eq!(partitions, [0, 1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn no_partition_is_without_a_shard_or_without_room_for_large_items() {
        assert_eq!(PartitionLayout::balanced(&cluster(4), 32, 1 << 30).partitions(), 4);
        assert_eq!(PartitionLayout::balanced(&cluster(64), 32, 48 << 20).partitions(), 3);
        assert_eq!(PartitionLayout::balanced(&cluster(64), 32, 1 << 10).partitions(), 1);
    }
}
