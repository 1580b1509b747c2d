//! Which shards a follower keeps streams for.
//!
//! Every stream costs a few watermarks a second. With thousands of shards that is too much for each
//! follower, so a stream is opened when a job needs it, and closed when jobs have stopped coming. Clients
//! that route then leave each follower with little more than its own slice of the shards.

use std::collections::BTreeMap;

use liana_model::cluster::Topology;
use liana_model::{Millis, Now, ShardId};

use crate::timeouts::{LINGER_PER_FILL, STREAM_LINGER, STREAM_OPENING_TIME, UNFILLED_STREAM_LINGER};

/// With no more shards than this, all their streams cost less than it would to wait for one to open.
const FEW_SHARDS: usize = 256;
/// With no more nodes than this, a follower may as well keep links to the leaders of every region.
const FEW_NODES: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamPolicy {
    AllShards,
    /// Every shard too, but with no link to a far replica until it is needed.
    AllShardsLazyConnections,
    /// `linger` must be longer than any job may take.
    OnDemand {
        linger: Millis,
    },
}

impl StreamPolicy {
    pub fn connects_lazily(self) -> bool {
        self != StreamPolicy::AllShards
    }

    pub fn for_cluster(topology: &Topology) -> StreamPolicy {
        match (topology.shards().len() - 1, topology.nodes().len()) {
            (..=FEW_SHARDS, ..=FEW_NODES) => StreamPolicy::AllShards,
            (..=FEW_SHARDS, _) => StreamPolicy::AllShardsLazyConnections,
            _ => StreamPolicy::OnDemand { linger: STREAM_LINGER },
        }
    }

    pub(crate) fn is_on_demand(self) -> bool {
        matches!(self, StreamPolicy::OnDemand { .. })
    }
}

/// The shards whose streams are wanted. The cache holds nothing of any other.
pub struct ActiveShards {
    stream_policy: StreamPolicy,
    catalog: ShardId,
    shards: BTreeMap<ShardId, ShardActivity>,
}

#[derive(Default)]
struct ShardActivity {
    /// `None` if it has been awake from the start.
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

    /// Those whose streams have had time to open.
    pub fn expected(&self, now: Now) -> impl Iterator<Item = ShardId> + '_ {
        let settled = move |activity: &ShardActivity| {
            activity.activated_at.is_none_or(|at| now.since(at) >= STREAM_OPENING_TIME)
        };
        self.shards.iter().filter(move |(_, activity)| settled(activity)).map(|(&shard, _)| shard)
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// Notes a job. Returns whether the shard was asleep.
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

    #[inline]
    pub fn filled(&mut self, shard: ShardId) {
        if self.stream_policy.is_on_demand() {
            self.shards.entry(shard).and_modify(|activity| activity.fills += 1);
        }
    }

    /// Puts the shard to sleep if it is no longer worth a stream, and returns whether it did.
    pub fn deactivate_if_idle(&mut self, shard: ShardId, now: Now) -> bool {
        let StreamPolicy::OnDemand { linger } = self.stream_policy else { return false };
        let idle = |activity: &ShardActivity| match activity.fills {
            0 => now.since(activity.last_job) > UNFILLED_STREAM_LINGER,
            fills => now.since(activity.last_job) > linger + fills * LINGER_PER_FILL,
        };
        shard != self.catalog
            && self.shards.get(&shard).is_some_and(idle)
            && self.shards.remove(&shard).is_some()
    }
}
