//! Lets leaders refuse a write whose new ids were placed by an outdated cluster config.
//!
//! A follower that was cut off while a shard changed its home finds the new primary before gossip brings it the config. It cannot
//! tell that from a failover. So while such a shard's primary is away from home, the follower says what it has assumed.

use liana_model::cluster::{ConfigVersion, Topology};
use liana_model::{RegionId, ShardId};
use serde::{Deserialize, Serialize};

/// The homes by which a follower has chosen the shards of a write's new ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AssumedHomes {
    /// The follower's config.
    pub config: ConfigVersion,
    /// Each of those shards, with its home in that config.
    pub homes: Vec<(ShardId, RegionId)>,
}

impl AssumedHomes {
    /// Whether `topology` is a later config, in which one of the shards has another home.
    pub fn are_outdated(&self, topology: &Topology) -> bool {
        let has_left = |&(shard, home): &(ShardId, RegionId)| {
            topology.shards().contains(&shard) && topology.home(shard) != home
        };
        fail::fail_point!("outdated-homes-trusted", |_| false);
        topology.version().follows(self.config) && self.homes.iter().any(has_left)
    }
}
