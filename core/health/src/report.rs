//! What one node says of itself. Its size does not grow with the number of other nodes.

use std::collections::BTreeMap;

use liana_model::cluster::Role;
use liana_model::recovery::Loss;
use liana_model::{Millis, ShardId};
use serde::{Deserialize, Serialize};

use crate::hot::HotItem;
use crate::traffic::Traffic;

const STUCK: Millis = 3000;

/// A node that ought to report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub role: Role,
    pub region: String,
    pub client: Option<String>,
    pub http: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub node: String,
    pub version: String,
    /// How many shards the cluster has, the catalog's included.
    pub shards: usize,
    pub uptime_seconds: u64,
    /// How long ago the node's main loop last turned. It may be stuck while this thread still answers.
    pub age_ms: Millis,
    pub memory_bytes: u64,
    pub cache_bytes: u64,
    pub traffic: Traffic,
    pub follower: Option<FollowerReport>,
    pub hot: Vec<HotItem>,
    pub replicas: Vec<ReplicaReport>,
    /// Whether the node holds, or has seen, any part of any shard's history. None does before `liana bootstrap`.
    pub has_history: bool,
    pub damage: DamageReport,
}

/// What damage has done to a leader's disk, or to those of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamageReport {
    /// How many replicas were found damaged, and how many were repaired, since the process started.
    pub found: u64,
    pub repaired: u64,
    /// How many replicas are now being rebuilt from their peers, or wait to be.
    pub rebuilding: usize,
    /// How many damaged or superseded copies the node keeps.
    pub copies_quarantined: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FollowerReport {
    /// For each home region, the age of the follower's oldest watermark among its shards.
    pub lag_ms: BTreeMap<String, Millis>,
    /// How many shards have no stream; have one from another region; and have no route for writes.
    pub unreadable: usize,
    pub remote: usize,
    pub unwritable: usize,
    /// Since it started.
    pub audit_mismatches: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub shard: ShardId,
    pub home: String,
    /// How many replicas its group has.
    pub group: usize,
    pub condition: Condition,
    /// One that has restarted may not answer reads until it has caught up.
    pub may_answer: bool,
    /// The term in which it leads, if it does.
    pub primary_term: Option<u64>,
    /// An operator has recovered the shard, and it takes no writes until a majority of its voters are rebuilt.
    pub awaits_voters: bool,
    pub lag_ms: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Current,
    CatchingUp,
    ReadOnly,
    /// The replica refuses to serve its shard.
    Lost(Loss),
}

impl ReplicaReport {
    pub fn loss(&self) -> Option<Loss> {
        match self.condition {
            Condition::Lost(loss) => Some(loss),
            _ => None,
        }
    }
}

impl DamageReport {
    pub fn plus(self, other: DamageReport) -> DamageReport {
        DamageReport {
            found: self.found + other.found,
            repaired: self.repaired + other.repaired,
            rebuilding: self.rebuilding + other.rebuilding,
            copies_quarantined: self.copies_quarantined + other.copies_quarantined,
        }
    }
}

impl Report {
    /// How far its copies are behind their homes. A home may come more than once.
    pub fn lags(&self) -> impl Iterator<Item = (&str, Millis)> {
        let of_follower = self.follower.iter().flat_map(|follower| &follower.lag_ms);
        let of_replicas = self.replicas.iter().map(|replica| (&replica.home, &replica.lag_ms));
        of_follower.chain(of_replicas).map(|(home, &lag)| (home.as_str(), lag))
    }

    pub fn lag_ms(&self) -> Option<Millis> {
        self.lags().map(|(_, lag)| lag).max()
    }

    /// Whether clients are better off here than nowhere. One that is cut off with its region still is.
    pub fn is_serving(&self) -> bool {
        !self.is_stuck() && self.follower.as_ref().is_none_or(|follower| follower.unreadable < self.shards)
    }

    /// If so, all the rest is old news.
    pub fn is_stuck(&self) -> bool {
        self.age_ms > STUCK
    }
}
