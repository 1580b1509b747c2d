//! Records, from the messages on the wire, which watermarks each replica has reported to each follower.
//!
//! A replica that has restarted may be on an old disk. Promise 7 lets it answer only after it has caught up,
//! or after a follower that knew it before the restart has confirmed that it still holds all that it had
//! reported. Until then the replica is *unproven*. This module decides that for itself, so that it can check
//! the nodes' own decisions.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::{NodeId, ShardId, Version};
use liana_protocol::peer::{Health, Message, StreamEvent};

use super::state::World;

/// A replica's node and shard, and a follower.
type ReplicaAndFollower = (NodeId, ShardId, NodeId);

#[derive(Default)]
pub struct ReportedWatermarks {
    /// The highest watermark that each replica has reported to each follower since that follower started.
    /// Only a replica that claimed that it may answer is recorded.
    told: BTreeMap<ReplicaAndFollower, Version>,
    /// What followers had been told when they were restarted. Such a follower may already have vouched for a
    /// replica that restarted before it did.
    forgotten: Vec<(ReplicaAndFollower, Version)>,
    /// The followers that knew each replica when its node last started, or when the replica last said that it
    /// may not answer. The second case covers a replica that is rebuilt while its node keeps running.
    knew_before_restart: BTreeSet<ReplicaAndFollower>,
}

impl ReportedWatermarks {
    pub fn record_message(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Heartbeat { replicas, .. } => {
                for status in replicas.iter().filter(|status| status.may_answer) {
                    let told = self.told.entry((from, status.shard, to)).or_default();
                    *told = status.position.version.max(*told);
                }
                for status in replicas.iter().filter(|status| !status.may_answer) {
                    if self.told.contains_key(&(from, status.shard, to)) {
                        self.knew_before_restart.insert((from, status.shard, to));
                    }
                }
            }
            Message::Stream {
                shard,
                event: StreamEvent::Opened { watermark, .. } | StreamEvent::Advance { watermark, .. },
            } => {
                if let Some(told) = self.told.get_mut(&(from, *shard, to)) {
                    *told = watermark.version.max(*told);
                }
            }
            _ => {}
        }
    }

    /// Records that the node's process has started, whether the node is a leader or a follower.
    pub fn record_start(&mut self, node: NodeId) {
        self.forgotten.retain(|((replica, ..), _)| *replica != node);
        self.knew_before_restart.retain(|(replica, ..)| *replica != node);
        self.knew_before_restart.extend(self.told.keys().filter(|(replica, ..)| *replica == node));
        let is_own = |pair: &ReplicaAndFollower| pair.2 == node;
        self.forgotten
            .extend(self.told.iter().filter(|(pair, _)| is_own(pair)).map(|(&pair, &told)| (pair, told)));
        self.told.retain(|pair, _| !is_own(pair));
    }

    fn told_by(&self, node: NodeId, shard: ShardId) -> impl Iterator<Item = (NodeId, Version)> {
        self.told
            .range((node, shard, 0)..=(node, shard, NodeId::MAX))
            .map(|(pair, &version)| (pair.2, version))
    }
}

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
