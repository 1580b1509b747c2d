//! Which of a node's workers runs which shard.
//!
//! Each worker has a store of its own, over the node's one engine. The assignment is fixed while the node runs, and is
//! neither saved nor told to other nodes, so a restart may change it.

use std::sync::Arc;

use liana_model::cluster::Topology;
use liana_model::{NodeId, ShardId};

use crate::prefetch_shares::PrefetchShares;
use crate::snapshot_allowance::SnapshotAllowance;

/// Names a worker for each shard. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct WorkerAssignment {
    workers: usize,
    /// This covers every shard of the cluster, since a later cluster config may bring any of them to this node.
    worker_of: Arc<[u16]>,
    snapshot_allowance: Arc<SnapshotAllowance>,
    prefetch_shares: Arc<PrefetchShares>,
}

/// One worker's part of a [`WorkerAssignment`].
#[derive(Clone, Debug)]
pub struct ShardSet {
    assignment: WorkerAssignment,
    worker: usize,
}

impl WorkerAssignment {
    fn new(workers: usize, worker_of: Arc<[u16]>) -> WorkerAssignment {
        WorkerAssignment {
            workers,
            worker_of,
            snapshot_allowance: Arc::default(),
            prefetch_shares: Arc::default(),
        }
    }

    /// Assigns the shards round-robin to at most `workers` workers. The shards whose primary should be on this node go
    /// first, and its other replicas next, so that each kind of work is spread evenly, whatever pattern the placement
    /// has.
    pub fn balanced(topology: &Topology, me: NodeId, workers: usize) -> WorkerAssignment {
        let is_held = |shard| topology.placement(shard).holders().any(|node| node == me);
        let catalog = topology.catalog_shard();
        let mut shards: Vec<_> = topology.shards().collect();
        shards
            .sort_by_key(|&shard| (!is_held(shard), shard == catalog, topology.group(shard).voters[0] != me));
        // A worker without a shard would only waste its share of the memory. A new node's shards are yet to come.
        let useful = match (0..catalog).filter(|&shard| is_held(shard)).count() {
            0 => usize::from(catalog),
            held => held,
        };
        let workers = workers.clamp(1, useful);
        let mut worker_of = vec![0; shards.len()];
        for (order, shard) in shards.into_iter().enumerate() {
            worker_of[usize::from(shard)] = (order % workers) as u16;
        }
        WorkerAssignment::new(workers, worker_of.into())
    }

    /// An assignment that a test spells out: the worker of each shard, in order.
    pub fn from_table(worker_of: &[u16]) -> WorkerAssignment {
        let workers = worker_of.iter().max().map_or(1, |&last| usize::from(last) + 1);
        WorkerAssignment::new(workers, worker_of.into())
    }

    /// How many workers there are, which may be fewer than were asked for.
    pub fn workers(&self) -> usize {
        self.workers
    }

    /// The first worker answers for a shard that does not exist.
    #[inline]
    pub fn worker_of(&self, shard: ShardId) -> usize {
        self.worker_of.get(usize::from(shard)).map_or(0, |&worker| worker.into())
    }

    /// Each worker's shards. The workers' stores must be opened in this order, each once the engine has the writes of
    /// the stores before it.
    pub fn sets(&self) -> impl Iterator<Item = ShardSet> {
        (0..self.workers).map(|worker| ShardSet { assignment: self.clone(), worker })
    }
}

impl ShardSet {
    /// The set of a node's only worker.
    pub fn all() -> ShardSet {
        ShardSet { assignment: WorkerAssignment::from_table(&[]), worker: 0 }
    }

    /// Whether the shard is this worker's. The node need not have a replica of it.
    pub fn contains(&self, shard: ShardId) -> bool {
        self.assignment.worker_of(shard) == self.worker
    }

    /// The worker's number, counted from 0.
    pub fn worker(&self) -> usize {
        self.worker
    }

    /// How many workers share the node's limits.
    pub fn workers(&self) -> usize {
        self.assignment.workers
    }

    pub(crate) fn snapshot_allowance(&self) -> &SnapshotAllowance {
        &self.assignment.snapshot_allowance
    }

    pub(crate) fn prefetch_shares(&self) -> &PrefetchShares {
        &self.assignment.prefetch_shares
    }

    pub(crate) fn is_last(&self) -> bool {
        self.worker + 1 == self.workers()
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    fn cluster(regions: usize, leaders: usize, shards: u16) -> Topology {
        Topology::new(ClusterSpec { shards, ..ClusterSpec::uniform(regions, leaders, 1, Survive::Nothing) })
            .unwrap()
    }

    #[test]
    fn each_worker_orders_as_many_shards_though_the_node_has_only_every_eighth() {
        let topology = cluster(4, 2, 64);
        let assignment = WorkerAssignment::balanced(&topology, 0, 8);
        for set in assignment.sets() {
            let ordered =
                (0..64).filter(|&shard| set.contains(shard) && topology.group(shard).voters[0] == 0);
            let held = (0..64).filter(|&shard| set.contains(shard) && topology.group(shard).has(0));
            assert_eq!((ordered.count(), held.count()), (1, 4));
        }
    }

    #[test]
    fn a_node_has_no_more_workers_than_replicas() {
        assert_eq!(WorkerAssignment::balanced(&cluster(1, 2, 6), 0, 32).workers(), 3);
    }
}
