//! What a leader says to a node of its cluster that its config does not admit.
//!
//! One of the two has an outdated config, and a bare refusal would leave it so for ever. It would take itself to be cut
//! off, and go on serving old data, or electing primaries among former voters. So the leader completes the handshake
//! with such a *visitor*, and they exchange what settles the matter and nothing else:
//!
//! - A node that was removed is sent the config that removed it, and stops.
//! - A *stranger*, which the config does not name, is asked for its later config, if it proves that it is a leader.
//! - A stranger that a lost config has added is sent the present one. If it is a follower, it stops.
//! - Every stranger is told which histories are lost, so that a new follower does not serve them.
//!
//! The visitor sees an ordinary connection and ordinary [gossip](super::gossip), so it may run any release. The
//! leader's workers never hear of it.

use liana_model::ShardId;
use liana_model::cluster::{Role, Topology};
use liana_model::history::{HistoryId, ShardPosition};

use super::message::{HeartbeatEntry, Message};
use super::stream::Health;

/// A node that has dialled this leader, and that the config does not admit.
#[derive(Debug)]
pub struct Visitor {
    /// The name in the node's greeting.
    pub name: String,
    /// Whether the node has proved that it is a leader. In a cluster without keys, any node may pose as one.
    pub may_be_leader: bool,
    is_removed: bool,
}

impl Visitor {
    /// Returns `None` if the config admits the node of this name.
    pub fn new(topology: &Topology, name: String) -> Option<Visitor> {
        let known = topology.find_node(&name);
        let is_removed = known.is_some_and(|node| topology.is_removed(node));
        (known.is_none() || is_removed).then_some(Visitor { name, may_be_leader: false, is_removed })
    }

    /// What the leader sends straight after its greeting. Epoch 0 asks for a whole config, and not for a difference.
    pub fn first_message(&self, topology: &Topology) -> Option<Message> {
        if self.is_removed {
            fail::fail_point!("removed-node-not-told", |_| None);
            return Some(Message::ClusterConfig(topology.encode().into()));
        }
        self.is_asked_for_config().then_some(Message::Epoch(0))
    }

    /// Only such a visitor has reason to send a large message.
    pub fn is_asked_for_config(&self) -> bool {
        fail::fail_point!("stranger-not-asked", |_| false);
        self.may_be_leader && !self.is_removed
    }

    /// The config in the visitor's message, if the leader should adopt it.
    pub fn later_config(&self, message: &Message, topology: &Topology) -> Option<Topology> {
        self.own_config(message, topology).filter(|config| topology.is_succeeded_by(config))
    }

    /// The config in the message, if the visitor is one of its leaders, and none of `topology`'s. Unless it is a later one, it is a
    /// [rival](Topology::rivalry).
    pub fn own_config(&self, message: &Message, topology: &Topology) -> Option<Topology> {
        let Message::ClusterConfig(bytes) = message else { return None };
        let is_asked = self.is_asked_for_config() && topology.find_node(&self.name).is_none();
        let config = is_asked.then(|| Topology::decode(bytes))?.ok()?;
        let is_its_leader = config.present_nodes().any(|it| it.name == self.name && it.role == Role::Leader);
        is_its_leader.then_some(config)
    }

    /// The reply to an announcement of a config. If only a lost one can have added the visitor, it is sent the present one. A
    /// leader may then carry its own over, and is asked for that.
    pub fn reply_to_announcement(&self, message: &Message, topology: &Topology) -> Option<Message> {
        let theirs = message.announced_config()?;
        if topology.supersedes(theirs) {
            return Some(Message::ClusterConfig(topology.encode().into()));
        }
        let may_be_carried = theirs.history != HistoryId::NONE && theirs.follows(topology.version());
        (may_be_carried && self.is_asked_for_config()).then_some(Message::Epoch(0))
    }

    /// The reply to a request for a heartbeat, if it asks about any of the shards that `lost` lists.
    pub fn notice_of_loss(message: &Message, lost: &[LostHistories]) -> Option<Message> {
        let Message::HeartbeatRequest { stamp, shards } = message else { return None };
        let entry = |&LostHistories { shard, through }| HeartbeatEntry {
            shard,
            position: ShardPosition { history: through, ..ShardPosition::default() },
            health: Health::Lost,
            may_answer: false,
        };
        let replicas: Vec<_> = lost.iter().filter(|it| shards.contains(&it.shard)).map(entry).collect();
        (!replicas.is_empty()).then_some(Message::Heartbeat { stamp: *stamp, replicas })
    }
}

/// The histories of one shard that a follower must not serve.
#[derive(Clone, Copy, Debug)]
pub struct LostHistories {
    shard: ShardId,
    /// A follower ignores the loss of an earlier history than its own. [`HistoryId::NONE`] stands for all.
    through: HistoryId,
}

impl LostHistories {
    /// Those of which a replica knows. `recovered` is its history, if a recovery has begun that. A stranger gets no stream, and
    /// so would never learn that the history in its cache has ended.
    pub fn of(shard: ShardId, is_lost: bool, recovered: Option<HistoryId>) -> Option<LostHistories> {
        fail::fail_point!("recovered-history-called-lost", recovered.is_some(), |_| Some(LostHistories {
            shard,
            through: HistoryId::NONE
        }));
        let through = if is_lost { HistoryId::NONE } else { HistoryId(recovered?.0.saturating_sub(1)) };
        Some(LostHistories { shard, through })
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Edit, NodeSpec, Survive};

    use super::*;

    #[test]
    fn a_config_is_taken_only_from_a_stranger_that_is_a_leader_by_its_certificate_and_by_that_config() {
        let first = Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap();
        let is_taken = |role, may_be_leader| {
            let node = NodeSpec::new("new".into(), role, "r0", "new:1".into(), "new:2".into());
            let config = first.edited(&[Edit::Add(node)]).unwrap().unwrap().encode();
            let visitor = Visitor { may_be_leader, ..Visitor::new(&first, "new".into()).unwrap() };
            visitor.later_config(&Message::ClusterConfig(config.into()), &first).is_some()
        };
        assert!(is_taken(Role::Leader, true));
        assert!(!is_taken(Role::Leader, false));
        assert!(!is_taken(Role::Follower, true));
    }
}
