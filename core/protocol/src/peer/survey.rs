//! What the controller asks every leader, and what each answers.

use std::collections::BTreeSet;

use liana_model::cluster::{Arrival, Vitals};
use liana_model::history::ShardPosition;
use liana_model::owners::Attendees;
use liana_model::{Millis, NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// The controller's question.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// The leader on which the controller runs.
    pub controller: NodeId,
    /// A timestamp from the controller's own clock, which the answer echoes.
    pub stamp: Millis,
    /// Whether the answer is to have each replica's load.
    pub wants_loads: bool,
    /// The leaders to which the receiver passes the question on, so that the controller needs few connections.
    pub pass_to: Vec<NodeId>,
}

/// How one leader is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SurveyAnswer {
    /// The question's controller.
    pub controller: NodeId,
    /// The question's stamp.
    pub stamp: Millis,
    /// The leader that answers.
    pub leader: NodeId,
    /// The leaders that share a shard with it, each with whether it is connected.
    pub neighbours: Vec<(NodeId, bool)>,
    /// Its disk takes no writes, or hangs.
    pub is_read_only: bool,
    /// How many more bytes it may store, if that is known.
    pub room: Option<u64>,
    /// Its primaries that have a working majority.
    pub primaries: Vec<PrimaryState>,
    /// Its replicas' loads, if they were asked for.
    pub loads: Vec<ReplicaLoad>,
    /// The followers that attend it.
    pub followers: Attendees,
    /// Only [`Message::DetailedSurveyAnswer`](super::Message::DetailedSurveyAnswer) carries these.
    #[serde(skip)]
    pub details: Option<SurveyDetails>,
}

/// What a leader adds to its answer from [`Format::EXACT`](liana_model::format::Format::EXACT) on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SurveyDetails {
    /// The epoch of the cluster config that all of its workers have adopted. It is on the disk, unless that takes no writes.
    pub epoch: u64,
    /// The nodes that are connected to it.
    pub connected: Vec<NodeId>,
    /// Its replicas' positions, while a node may be about to be [forgotten](liana_model::cluster::Absentees). Otherwise only
    /// those of its primaries whose recoveries the config lacks.
    pub positions: Vec<(ShardId, ShardPosition)>,
    /// Its own, and those of the followers that attend it.
    pub vitals: Vec<(NodeId, Vitals)>,
    /// Its replicas in which one item has just had very many writes.
    pub hot: Vec<ShardId>,
    /// The muted leaders that still vote in a shard of which it has the primary.
    pub muted_voters: BTreeSet<NodeId>,
}

impl SurveyDetails {
    /// Adds another worker's part.
    pub fn join(mut self, part: SurveyDetails) -> SurveyDetails {
        self.epoch = self.epoch.min(part.epoch);
        self.positions.extend(part.positions);
        self.hot.extend(part.hot);
        self.muted_voters.extend(part.muted_voters);
        self
    }
}

/// One primary that has a working majority.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrimaryState {
    /// The primary's shard.
    pub shard: ShardId,
    /// Present if the shard is moving, and has reached the target that it has in the config of this epoch.
    pub arrival: Option<(u64, Arrival)>,
}

/// How much work one replica is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaLoad {
    /// The replica's shard.
    pub shard: ShardId,
    /// An estimate of its size on the disk.
    pub bytes: u64,
    /// How many misses it has served since the leader opened its store.
    pub misses: u64,
}

/// What the controller has counted of one leader, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AbsenceTimers {
    /// The leader.
    pub leader: NodeId,
    /// The time for which it was missed, less the time for which it was heard since.
    pub missed_for: u32,
    /// For how long it has answered without a break.
    pub heard_for: u32,
    /// For how long it has been marked as away.
    pub away_for: u32,
}
