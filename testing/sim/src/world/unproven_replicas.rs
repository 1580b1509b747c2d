//! Decides, from the [reported watermarks](super::reported_watermarks), which restarted replicas may answer.
//!
//! A restarted replica is *unproven*, and must not answer, until something has shown that its disk is not an old copy.

use liana_model::{NodeId, ShardId, Version};
use liana_protocol::peer::Health;

use super::state::World;

impl World {
    /// Finds a shard whose replica on the node claims that it may answer, although it is unproven.
    pub fn answers_too_soon(&self, node: NodeId) -> Option<ShardId> {
        let reports = &self.environment.reports;
        let is_unproven = |shard: ShardId, version: Version| {
            let forgotten = reports.forgotten.iter().filter(|(pair, _)| (pair.0, pair.1) == (node, shard));
            let mut told = reports.told_by(node, shard).map(|it| it.1).chain(forgotten.map(|it| it.1));
            let mut knew = reports.knew_before_restart.range((node, shard, 0)..=(node, shard, NodeId::MAX));
            let was_known_nearby = knew.any(|&(.., follower)| self.topology().distance(follower, node) == 0);
            !was_known_nearby || !told.any(|told| told <= version)
        };
        let mut restarted =
            self.store(node)?.replicas().filter(|it| it.health(self.clocks(node)) <= Health::Recovering);
        let found = restarted.find(|replica| {
            let is_sole_voter = replica.members().is_quorum(|voter| voter == node);
            replica.may_answer(self.clocks(node))
                && !is_sole_voter
                && is_unproven(replica.shard(), replica.watermark().version)
        });
        found.map(|replica| replica.shard())
    }

    /// Whether any replica of the shard has told the follower that it may answer. If none has, the follower
    /// must refuse every read of the shard.
    pub fn has_heard_from_caught_up_replica(&self, follower: NodeId, shard: ShardId) -> bool {
        let mut nodes = 0..self.machines.len() as NodeId;
        nodes.any(|node| self.environment.reports.told.contains_key(&(node, shard, follower)))
    }

    /// Whether every replica of the shard in the follower's region is recovering, and is unknown to the
    /// region's running followers. Promise 7 then owes the follower's clients no answer.
    pub fn has_only_unproven_replicas(&self, follower: NodeId, shard: ShardId) -> bool {
        let region = self.region(self.topology().region_of(follower));
        let is_known = |node| {
            let mut told = self.environment.reports.told_by(node, shard);
            told.any(|(follower, _)| region.contains(&follower) && self.is_running(follower))
        };
        let is_unproven = |&node: &NodeId| {
            let replica = self.store(node)?.replica(shard)?;
            Some(replica.health(self.clocks(node)) == Health::Recovering && !is_known(node))
        };
        let replicas: Vec<bool> = region.iter().filter_map(is_unproven).collect();
        !replicas.is_empty() && replicas.iter().all(|&is_unproven| is_unproven)
    }
}
