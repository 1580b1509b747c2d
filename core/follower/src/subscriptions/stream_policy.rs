//! Which shards a follower keeps streams for.
//!
//! Every stream costs a few watermarks a second. With thousands of shards that is too much, so a shard is
//! *activated* when a job needs it, and deactivated when its jobs have stopped. If clients route their reads
//! by slot, each follower then has streams for little more than its own share of the shards.

use std::collections::BTreeMap;

use liana_model::cluster::Topology;
use liana_model::{Millis, Now, ShardId};

use crate::timeouts::{LINGER_PER_FILL, STREAM_LINGER, STREAM_OPENING_TIME, UNFILLED_STREAM_LINGER};

/// With no more shards than this, keeping every stream open costs less than making reads wait for streams to
/// open.
const FEW_SHARDS: usize = 256;
/// With no more nodes than this, a follower can afford to stay connected to the leaders of every region.
const FEW_NODES: usize = 50;

/// Which streams and connections a follower keeps open before they are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamPolicy {
    /// Every shard has a stream. The follower also stays connected to remote replicas, so that a failover
    /// need not wait for a connection.
    AllShards,
    /// Every shard has a stream, but the follower connects to a remote replica only when it needs that
    /// replica.
    AllShardsLazyConnections,
    /// Only the shards that have had a recent job have a stream. Connections to remote replicas are lazy too.
    OnDemand {
        /// How long a stream that has brought fills stays open after its last job. It must be longer than any
        /// job can take.
        linger: Millis,
    },
}

impl StreamPolicy {
    /// Whether the follower connects to remote leaders only when it needs them.
    pub fn connects_lazily(self) -> bool {
        self != StreamPolicy::AllShards
    }

    /// Chooses the policy that suits the cluster's number of shards, nodes and cells.
    pub fn for_cluster(topology: &Topology) -> StreamPolicy {
        match (topology.shards().len() - 1, topology.nodes().len()) {
            (..=FEW_SHARDS, ..=FEW_NODES) => StreamPolicy::AllShards,
            (..=FEW_SHARDS, _) if topology.most_cells() <= 1 => StreamPolicy::AllShardsLazyConnections,
            _ => StreamPolicy::OnDemand { linger: STREAM_LINGER },
        }
    }

    pub(crate) fn is_on_demand(self) -> bool {
        matches!(self, StreamPolicy::OnDemand { .. })
    }
}

/// The shards that should have a stream. The cache has no valid entry of any other shard.
pub struct ActiveShards {
    stream_policy: StreamPolicy,
    catalog: ShardId,
    shards: BTreeMap<ShardId, ShardActivity>,
}

#[derive(Default)]
struct ShardActivity {
    /// `None` if the shard has been active since the process started.
    activated_at: Option<Millis>,
    last_job: Millis,
    fills: u64,
}

impl ActiveShards {
    pub fn new(
        stream_policy: StreamPolicy,
        topology: &Topology,
        owns: impl Fn(ShardId) -> bool,
        now: Now,
    ) -> ActiveShards {
        let catalog = topology.catalog_shard();
        let always_active = topology
            .shards()
            .filter(|&shard| owns(shard) && (!stream_policy.is_on_demand() || shard == catalog));
        ActiveShards {
            stream_policy,
            catalog,
            shards: always_active
                .map(|shard| (shard, ShardActivity { last_job: now.steady, ..ShardActivity::default() }))
                .collect(),
        }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + '_ {
        self.shards.keys().copied()
    }

    /// The active shards whose streams have had time to open.
    pub fn expected(&self, now: Now) -> impl Iterator<Item = ShardId> + '_ {
        let settled = move |activity: &ShardActivity| {
            activity.activated_at.is_none_or(|at| now.since(at) >= STREAM_OPENING_TIME)
        };
        self.shards.iter().filter(move |(_, activity)| settled(activity)).map(|(&shard, _)| shard)
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// Notes a job for the shard. Returns whether the shard was inactive.
    #[inline]
    pub fn activate(&mut self, shard: ShardId, now: Now) -> bool {
        if !self.stream_policy.is_on_demand() {
            return false;
        }
        let before = self.shards.len();
        let activated = ShardActivity { activated_at: Some(now.steady), ..ShardActivity::default() };
        self.shards.entry(shard).or_insert(activated).last_job = now.steady;
        self.shards.len() > before
    }

    /// Notes a fill, which makes the shard's stream worth keeping for longer.
    #[inline]
    pub fn filled(&mut self, shard: ShardId) {
        if self.stream_policy.is_on_demand() {
            self.shards.entry(shard).and_modify(|activity| activity.fills += 1);
        }
    }

    /// The graph's shards that were activated on demand, and have brought no fill since.
    pub fn unfilled(&self) -> Vec<ShardId> {
        let is_unfilled = |activity: &ShardActivity| activity.activated_at.is_some() && activity.fills == 0;
        self.shards.range(..self.catalog).filter(|(_, it)| is_unfilled(it)).map(|(&shard, _)| shard).collect()
    }

    /// Deactivates the shard if its stream is no longer worth keeping, and returns whether it did.
    pub fn deactivate_if_idle(&mut self, shard: ShardId, now: Now) -> bool {
        let StreamPolicy::OnDemand { linger } = self.stream_policy else { return false };
        let idle = |activity: &ShardActivity| match activity.fills {
            0 => now.since(activity.last_job) > UNFILLED_STREAM_LINGER,
            _ if shard == self.catalog => now.since(activity.last_job) > UNFILLED_STREAM_LINGER,
            fills => now.since(activity.last_job) > linger + fills * LINGER_PER_FILL,
        };
        if !self.shards.get(&shard).is_some_and(idle) {
            return false;
        }
        self.shards.remove(&shard);
        true
    }
}
