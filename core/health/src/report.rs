//! What one node reports about itself. A report's size does not grow with the number of other nodes.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::{Role, Survive};
use liana_model::format::{Format, Formats};
use liana_model::history::HistoryId;
use liana_model::recovery::Loss;
use liana_model::{Millis, ShardId};
use serde::{Deserialize, Serialize};

use crate::controller::ControllerReport;
use crate::hot::HotItem;
use crate::keys::KeysReport;
use crate::traffic::Traffic;

/// A node whose event loop has not run for this long is stuck.
const STUCK_AFTER: Millis = 3000;
/// No command may take this long.
const DISK_HANGS_AFTER: Millis = 5000;

/// A node that the cluster config lists, and that should therefore answer with a report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    /// The node's name in the cluster config.
    pub name: String,
    /// Whether the node is a leader or a follower.
    pub role: Role,
    /// The name of the node's region.
    pub region: String,
    /// A follower's address for clients.
    pub client: Option<String>,
    /// The address from which the report is fetched.
    pub http: String,
}

/// One node's view of itself at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The node's name.
    pub node: String,
    /// The id of the node's cluster. The release of format 11 does not give it.
    #[serde(default)]
    pub cluster: Option<String>,
    /// The release of Liana that the node runs.
    pub version: String,
    /// The formats that this release knows.
    pub known_formats: Formats,
    /// The format in the node's cluster config.
    pub format: Format,
    /// The epoch of the node's cluster config.
    #[serde(default)]
    pub epoch: u64,
    /// The history of the catalog that this config belongs to, if it names one.
    #[serde(default)]
    pub config_history: HistoryId,
    /// A leader of a [rival](liana_model::cluster::Rivalry) config, if the node has lately been offered one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rival: Option<String>,
    /// What that config is set to survive. The release of format 13 does not give it.
    #[serde(default)]
    pub survive: Option<Survive>,
    /// How many shards the cluster has, the catalog's included.
    pub shards: usize,
    /// How long the process has run.
    pub uptime_seconds: u64,
    /// How long ago the node's event loop made this report. The HTTP thread can still serve it while that loop is
    /// stuck.
    pub age_ms: Millis,
    /// How far the machine's clock is at least ahead of most other nodes' clocks. It is negative if the clock is behind.
    pub clock_offset_ms: i64,
    /// The machine's [scheduling delay](liana_model::cluster::Vitals::delay_us). Earlier releases do not give it.
    #[serde(default)]
    pub scheduling_delay_ms: Option<f64>,
    /// The process's resident memory.
    pub memory_bytes: u64,
    /// The part of that memory that the node's cache uses.
    pub cache_bytes: u64,
    /// The recent rates and latencies of commands.
    pub traffic: Traffic,
    /// Present if the node is a follower.
    pub follower: Option<FollowerReport>,
    /// The items that the node's clients read most.
    pub hot: Vec<HotItem>,
    /// The node's replicas, if it is a leader.
    pub replicas: Vec<ReplicaReport>,
    /// Whether the node holds, or has seen, any part of any shard's history. This is false on every node until `liana
    /// bootstrap` has been run.
    pub has_history: bool,
    /// Whether a reconfiguration has steps left that need `liana reconfigure`. Only the leader that [has the catalog's primary](Self::leads_catalog) says so.
    #[serde(default)]
    pub has_unfinished_change: bool,
    /// Present if the node runs the controller.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controller: Option<ControllerReport>,
    /// Present if the node is a leader of a release that keeps such a record.
    #[serde(default)]
    pub config_record: Option<ConfigRecordReport>,
    /// Some of the leaders that a leader needs, and has long failed to connect to.
    #[serde(default)]
    pub missing_peers: Vec<String>,
    /// The leaders that hold up a leader's elections, or have been excused from them.
    #[serde(default)]
    pub elections: ElectionReport,
    /// The size of a leader's tables, without the change feed's.
    #[serde(default)]
    pub graph_bytes: u64,
    /// Whether a leader keeps the rest of its disk's space for deletes.
    pub disk_is_nearly_full: bool,
    /// The free space of a leader's disk, if that is known.
    #[serde(default)]
    pub disk_free_bytes: Option<u64>,
    /// A leader's longest wait for a sync or a read in the last few seconds. The release of format 11 does not give it.
    #[serde(default)]
    pub disk_wait_ms: Millis,
    /// The damage that a leader has found on its disk.
    pub damage: DamageReport,
    /// Whether a leader may be giving up rows that it cannot read, which the rest of the report does not show yet.
    #[serde(default)]
    pub may_lack_rows: bool,
    /// Whether the leader has closed its store since this report, and is opening it again.
    #[serde(default)]
    pub is_reopening: bool,
    /// Present if the node has keys.
    pub keys: Option<KeysReport>,
}

/// The other leaders that matter to one leader's elections, by name. In a healthy cluster there are none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ElectionReport {
    /// Those that its restarted voters must hear, and are not connected to.
    pub awaited: BTreeSet<String>,
    /// Those that are connected, and have long left a question about their cursors unanswered.
    pub slow_witnesses: BTreeSet<String>,
    /// Those that an operator has excused, and that are still in the cluster.
    pub excused: BTreeSet<String>,
    /// The vacant seats that may only be cut off, and so would be awaited after a reboot.
    #[serde(default)]
    pub silent_seats: BTreeSet<String>,
    /// The nodes that are told nothing of the graph, apart from seats, each with whether it is forgotten.
    #[serde(default)]
    pub muted: BTreeMap<String, bool>,
}

/// Whether a leader would still know where the shards have moved if it came back on an old or an empty disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigRecordReport {
    /// The epoch of the cluster config that this is about.
    pub epoch: u64,
    /// Whether a file outside the data folder has all the moves of that config.
    pub is_recorded: bool,
}

/// What damage has done to a leader's disk, or to those of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamageReport {
    /// How many times a replica has been found damaged since the process started.
    pub found: u64,
    /// How many of those replicas have been rebuilt.
    pub repaired: u64,
    /// How many replicas are now being rebuilt from their peers, or wait to be.
    pub rebuilding: usize,
    /// How many damaged or superseded copies the node keeps.
    pub copies_quarantined: usize,
}

/// The part of a report that only a follower has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FollowerReport {
    /// For each home region, the follower's worst [lag](crate::LagMeter) among its shards.
    pub lag_ms: BTreeMap<String, Millis>,
    /// How many shards have no stream.
    pub unreadable: usize,
    /// How many shards are streamed from another region.
    pub remote: usize,
    /// How many shards have no route to their primary.
    pub unwritable: usize,
    /// How many cache entries the auditor has found to differ from the store, since the process started.
    pub audit_mismatches: u64,
}

/// The condition of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The replica's shard.
    pub shard: ShardId,
    /// The name of the shard's home region.
    pub home: String,
    /// How many replicas the shard should have.
    pub group: usize,
    /// Whether the replica is up to date.
    pub condition: Condition,
    /// The format of the last entry that the replica has applied.
    pub format: Format,
    /// Whether the replica answers reads. After a restart, it does not until it has caught up.
    pub may_answer: bool,
    /// The replica's term, if it is the primary.
    pub primary_term: Option<u64>,
    /// The names of the voters, unless the replica follows a primary or is being rebuilt. While they change there are two sets, and each needs a majority.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voters: Vec<Vec<String>>,
    /// An operator has recovered the shard, and it takes no writes until a majority of its voters are rebuilt.
    pub awaits_voters: bool,
    /// The history that the replica follows. The release of format 12 does not give it.
    #[serde(default)]
    pub history: HistoryId,
    /// An operator has recovered the shard at some time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_recovered: bool,
    /// A bulk load or a restore has closed the shard to clients.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_closed_for_load: bool,
    /// The number of that load, or of one that is still sending its rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<u64>,
    /// The replica needs a snapshot, and the disk had no room for the last one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_room: bool,
    /// The replica is none of those that the shard should have, and is kept only until they have its data.
    #[serde(default)]
    pub is_leaving: bool,
    /// The shard's move is over, and the replica gets no more entries.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_left: bool,
    /// The replica's [lag](crate::LagMeter).
    pub lag_ms: Millis,
    /// If the replica is the primary, and an isolated block has held a lock there for over 5 s, the shard that must decide it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_decider: Option<ShardId>,
    /// Present if the replica is the primary, and the shard has unfinished purges.
    pub purges: Option<PurgeReport>,
}

/// The unfinished work of `LINK.CLEAR` and `OBJ.PURGE` on one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeReport {
    /// How many such commands have not finished.
    pub unfinished: usize,
    /// How many links their lists still have.
    pub links_left: u64,
    /// The id that the oldest of them named. It is text because JavaScript would round it.
    pub oldest_id: String,
}

/// A replica's health, as an operator is shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// The replica has lately confirmed that it lacks no committed write.
    Current,
    /// The replica is behind, or has restarted, or cannot reach a majority.
    CatchingUp,
    /// The node cannot write to its disk.
    ReadOnly,
    /// The replica refuses to serve its shard.
    Lost(Loss),
}

/// The nodes that have answered, each with its report.
pub(crate) fn answered(answers: &[(Member, Result<Report, String>)]) -> Vec<(&Member, &Report)> {
    answers.iter().filter_map(|(member, report)| Some((member, report.as_ref().ok()?))).collect()
}

impl ReplicaReport {
    /// Why the replica refuses to serve, if it does.
    pub fn loss(&self) -> Option<Loss> {
        match self.condition {
            Condition::Lost(loss) => Some(loss),
            _ => None,
        }
    }
}

impl DamageReport {
    /// Adds up the counts of two leaders.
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
    /// "ahead of" or "behind", if the machine's clock is so far off that the node uses the other nodes' time instead.
    pub fn clock_error(&self) -> Option<&'static str> {
        let is_wrong = self.clock_offset_ms.unsigned_abs() > liana_model::ClockBounds::TOLERANCE;
        is_wrong.then_some(if self.clock_offset_ms > 0 { "ahead of" } else { "behind" })
    }

    /// Whether the node has the primary of the catalog, and so the latest cluster config.
    pub fn leads_catalog(&self) -> bool {
        self.catalog().is_some_and(|replica| replica.primary_term.is_some())
    }

    /// The node's replica of the catalog, if it has one.
    pub fn catalog(&self) -> Option<&ReplicaReport> {
        self.replicas.iter().find(|replica| usize::from(replica.shard) + 1 == self.shards)
    }

    /// Leaves out those that have left, or are leaving and answer nothing. A node keeps such a replica until an operator discards its
    /// quarantined copies, and it never catches up.
    pub fn replicas_in_use(&self) -> impl Iterator<Item = &ReplicaReport> {
        self.replicas.iter().filter(|it| !it.has_left && (it.may_answer || !it.is_leaving))
    }

    /// Each lag of the node, with the home region of its shards. A region may appear more than
    /// once.
    pub fn lags(&self) -> impl Iterator<Item = (&str, Millis)> {
        let of_follower = self.follower.iter().flat_map(|follower| &follower.lag_ms);
        let of_replicas = self.replicas_in_use().map(|replica| (&replica.home, &replica.lag_ms));
        of_follower.chain(of_replicas).map(|(home, &lag)| (home.as_str(), lag))
    }

    /// The node's worst lag.
    pub fn lag_ms(&self) -> Option<Millis> {
        self.lags().map(|(_, lag)| lag).max()
    }

    /// Whether a load balancer should send clients here. A follower that is partitioned together with its region still
    /// serves.
    pub fn is_serving(&self) -> bool {
        !self.is_stuck() && self.follower.as_ref().is_none_or(|follower| follower.unreadable < self.shards)
    }

    /// Whether the node's disk is too slow for any write. Its idle replicas may still be current.
    pub(crate) fn disk_hangs(&self) -> bool {
        self.disk_wait_ms >= DISK_HANGS_AFTER
    }

    /// Whether the node's event loop has stopped, in which case the rest of the report is out of date.
    pub(crate) fn is_stuck(&self) -> bool {
        self.age_ms > STUCK_AFTER
    }
}
