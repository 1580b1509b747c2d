//! Records, from the messages on the wire, which watermarks each replica has reported to each follower.
//!
//! A replica that has restarted may be on an old disk. Promise 7 lets it answer only after it has caught up,
//! or after a follower that knew it before the restart has confirmed that it still holds all that it had
//! reported. Until then the replica is *unproven*. The simulator decides that for itself, in
//! `unproven_replicas`, so that it can check the nodes' own decisions.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::{NodeId, ShardId, Version};
use liana_protocol::peer::{Message, StreamEvent};

/// A replica's node and shard, and a follower.
type ReplicaAndFollower = (NodeId, ShardId, NodeId);

#[derive(Default)]
pub struct ReportedWatermarks {
    /// The highest watermark that each replica has reported to each follower since that follower started.
    /// Only a replica that claimed that it may answer is recorded.
    pub(super) told: BTreeMap<ReplicaAndFollower, Version>,
    /// What followers had been told when they were restarted. Such a follower may already have confirmed the log of a
    /// replica that restarted before it did.
    pub(super) forgotten: Vec<(ReplicaAndFollower, Version)>,
    /// The followers that knew each replica when its node last started, or when the replica last said that it
    /// may not answer. The second case covers a replica that is rebuilt while its node keeps running.
    pub(super) knew_before_restart: BTreeSet<ReplicaAndFollower>,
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

    pub(super) fn told_by(&self, node: NodeId, shard: ShardId) -> impl Iterator<Item = (NodeId, Version)> {
        self.told
            .range((node, shard, 0)..=(node, shard, NodeId::MAX))
            .map(|(pair, &version)| (pair.2, version))
    }
}
