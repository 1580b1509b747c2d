//! Which shards a follower keeps streams for.
//!
//! Every stream costs a few watermarks a second. With thousands of shards that is too much for each
//! follower, so a stream is opened when a job needs it, and closed when jobs have stopped coming. Clients
//! that route then leave each follower with little more than its own slice of the shards.

use std::collections::BTreeMap;

use liana_model::cluster::Topology;
use liana_model::{Millis, Now, ShardId};

/// With no more shards than this, all their streams cost less than it would to wait for one to open.
const FEW_SHARDS: usize = 256;
/// With no more nodes than this, a follower may as well keep links to the leaders of every region.
const FEW_NODES: usize = 50;
const LINGER: Millis = 300_000;
/// A stream that has brought no fill was only needed for writes, and nothing is lost by closing it.
const LINGER_UNFILLED: Millis = 5000;
/// Closing a stream forgets its fills, and hits are not jobs. So each fill keeps it open this much longer.
const LINGER_PER_FILL: Millis = 100;
/// A shard that woke less than this long ago may well have no stream yet.
const OPENING: Millis = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interest {
    Everything,
    /// Every shard too, but with no link to a far replica until it is needed.
    Sparing,
    /// `linger` must be longer than any job may take.
    OnDemand {
        linger: Millis,
    },
}

impl Interest {
    pub fn is_sparing(self) -> bool {
        self != Interest::Everything
    }

    pub fn fitting(topology: &Topology) -> Interest {
        match (topology.shards().len() - 1, topology.nodes().len()) {
            (..=FEW_SHARDS, ..=FEW_NODES) => Interest::Everything,
            (..=FEW_SHARDS, _) => Interest::Sparing,
            _ => Interest::OnDemand { linger: LINGER },
        }
    }

    pub(crate) fn is_on_demand(self) -> bool {
        matches!(self, Interest::OnDemand { .. })
    }
}

/// The shards whose streams are wanted. The cache holds nothing of any other.
pub struct Awake {
    interest: Interest,
    catalog: ShardId,
    shards: BTreeMap<ShardId, Use>,
}

#[derive(Default)]
struct Use {
    /// `None` if it has been awake from the start.
    woke_at: Option<Millis>,
    last_job: Millis,
    fills: u64,
}

impl Awake {
    pub fn new(interest: Interest, topology: &Topology, owns: impl Fn(ShardId) -> bool, now: Now) -> Awake {
        let catalog = topology.catalog_shard();
        let standing =
            topology.shards().filter(|&shard| owns(shard) && (!interest.is_on_demand() || shard == catalog));
        Awake {
            interest,
            catalog,
            shards: standing.map(|shard| (shard, Use { last_job: now.steady, ..Use::default() })).collect(),
        }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + '_ {
        self.shards.keys().copied()
    }

    /// Those whose streams have had time to open.
    pub fn expected(&self, now: Now) -> impl Iterator<Item = ShardId> + '_ {
        let settled = move |used: &Use| used.woke_at.is_none_or(|at| now.since(at) >= OPENING);
        self.shards.iter().filter(move |(_, used)| settled(used)).map(|(&shard, _)| shard)
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// Notes a job. Returns whether the shard was asleep.
    #[inline]
    pub fn want(&mut self, shard: ShardId, now: Now) -> bool {
        if !self.interest.is_on_demand() {
            return false;
        }
        let before = self.shards.len();
        let woken = Use { woke_at: Some(now.steady), ..Use::default() };
        self.shards.entry(shard).or_insert(woken).last_job = now.steady;
        self.shards.len() > before
    }

    #[inline]
    pub fn filled(&mut self, shard: ShardId) {
        if self.interest.is_on_demand() {
            self.shards.entry(shard).and_modify(|used| used.fills += 1);
        }
    }

    /// Puts the shard to sleep if it is no longer worth a stream, and returns whether it did.
    pub fn doze(&mut self, shard: ShardId, now: Now) -> bool {
        let Interest::OnDemand { linger } = self.interest else { return false };
        let idle = |used: &Use| match used.fills {
            0 => now.since(used.last_job) > LINGER_UNFILLED,
            fills => now.since(used.last_job) > linger + fills * LINGER_PER_FILL,
        };
        shard != self.catalog
            && self.shards.get(&shard).is_some_and(idle)
            && self.shards.remove(&shard).is_some()
    }
}
