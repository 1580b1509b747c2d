//! What a cluster config records of the nodes whose machines are slow, and of the slots that followers have lent.
//!
//! A slow leader ranks last among its region's copies, so it serves no misses and has no primaries unless a shard has no other
//! local copy. A slow follower *lends* its slots: it still owns them, but clients take them to its substitutes, as if it were down.

use serde::{Deserialize, Serialize};

use super::spec::{ClusterSpec, Role};
use super::upkeep::Upkeep;
use crate::slot::Slot;
use crate::{Millis, NodeId, ShardId};

/// A follower lends its slots, and takes them back, in this many parts.
pub const LENT_PARTS: u8 = 4;
/// The parts take turns in runs of this many slots, which keeps the reply to `CLUSTER SLOTS` short.
const LENT_RUN: Slot = 16;

/// What a node measures of itself and its machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// The *scheduling delay*: by how much a thread that does nothing else has lately overslept, on average. It hardly depends on the
    /// node's own load, so taking work from a slow node does not make it look well.
    pub delay_us: u32,
    /// How much of its threads' time the node has lately used.
    pub busy_percent: u8,
    /// The node is a follower that has just started, and has kept most of its cache from before.
    pub has_started_warm: bool,
}

/// A node that is slow, or has lately been.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slowness {
    /// The leader or follower.
    pub node: NodeId,
    /// How far it is relieved.
    pub stage: SlowStage,
    /// The Unix time at which it entered that stage.
    pub since: Millis,
    /// How often in a row it has become slow again soon after it had recovered.
    pub relapses: u8,
    /// The shard whose writes keep the leader busy, if that is the cause. It stays, since it would slow any other leader too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hot_shard: Option<ShardId>,
}

/// How far a node is relieved of its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SlowStage {
    /// Not at all. It is listed only so that a relapse is noticed.
    Recovered,
    /// It gives up what needs no copying: its ranks, or its slots.
    Slow,
    /// A shard whose local copies are all on such leaders also moves one of them.
    Lasting,
}

/// Whether a follower that lends this many parts has lent the slot.
pub fn is_lent(slot: Slot, parts: u8) -> bool {
    slot / LENT_RUN % Slot::from(LENT_PARTS) < Slot::from(parts)
}

impl Upkeep {
    /// How far the node is relieved.
    pub fn slow_stage(&self, node: NodeId) -> SlowStage {
        self.slow.iter().find(|it| it.node == node).map_or(SlowStage::Recovered, |it| it.stage)
    }

    /// Whether the node is relieved at all.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.slow_stage(node) > SlowStage::Recovered
    }

    /// How many parts of its slots the follower has lent.
    pub fn lent_by(&self, follower: NodeId) -> u8 {
        self.lent.iter().find(|it| it.0 == follower).map_or(0, |it| it.1)
    }

    pub(super) fn lend(&mut self, follower: NodeId, parts: u8) {
        self.lent.retain(|it| it.0 != follower);
        self.lent.extend((parts > 0).then_some((follower, parts)));
    }
}

impl ClusterSpec {
    pub(super) fn fits_slowness(&self, Upkeep { slow, lent, .. }: &Upkeep) -> bool {
        let role = |node: NodeId| self.nodes.get(usize::from(node)).map(|it| it.role);
        slow.iter().all(|it| role(it.node).is_some())
            && lent.iter().all(|&(node, parts)| role(node) == Some(Role::Follower) && parts <= LENT_PARTS)
    }
}
