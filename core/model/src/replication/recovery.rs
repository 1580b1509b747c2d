//! The reports and orders that an operator and a leader node exchange about a lost shard.

use serde::{Deserialize, Serialize};

use crate::cluster::LogPosition;
use crate::history::{FailoverLog, HistoryId, ShardPosition};
use crate::{Id, ShardId, TypeId, Version};

/// Distinguishes the copies of one shard on one node.
pub type CopyNumber = u8;

/// Why a shard refuses to serve, as one replica sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Too many voters are empty, damaged or rolled back for the others to form a majority. This is also the
    /// state of a new cluster before `liana bootstrap`.
    Majority,
    /// A node has seen committed writes that the voters no longer have.
    Divergence,
}

/// What a copy is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    /// The replica's working copy, with no known damage.
    Live,
    /// The replica's working copy, which is known to lack writes that the replica once acknowledged.
    Rebuilding,
    /// Quarantined because part of it cannot be read. The node deletes it once the replica has been rebuilt.
    Damaged,
    /// Quarantined because an operator started a new history from another copy. Only an operator deletes it.
    Superseded,
}

/// One copy of a shard that survives on a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    /// The shard that this is a copy of.
    pub shard: ShardId,
    /// The copy's number on its node, by which an order names it.
    pub number: CopyNumber,
    /// Whether the copy is in use or quarantined.
    pub state: CopyState,
    /// How far the copy has applied its log. Only the history is set if that cannot be read.
    pub position: ShardPosition,
    /// The Unix time, in microseconds, of the last entry that it applied.
    pub wall_us: u64,
    /// How many more entries of its log a recovery would apply.
    pub unapplied: u64,
    /// The last of those entries, or else the last entry applied. It is before `position` if no row can be read, and
    /// the log cannot restore them all.
    pub last_entry: LogPosition,
    /// The highest term that it has heard of.
    pub term: u64,
    /// The highest sequence number that any other shard's outbox has delivered to it.
    pub highest_cursor: u64,
    /// The highest link type that it has stored, if only a recovered catalog can have given out that number.
    #[serde(default)]
    pub highest_type: TypeId,
    /// The copy's failover log, which shows whether it has diverged from other copies.
    pub failovers: FailoverLog,
    /// How many changes the copy has had, with the writes in the rest of its log. Earlier releases do not report it.
    #[serde(default)]
    pub changes: Option<u64>,
    /// The parts of the copy that are damaged, and that its log cannot restore.
    pub unreadable: Vec<Unreadable>,
    /// What a recovery from the copy could not rely on.
    #[serde(default)]
    pub doubt: Doubt,
}

/// What a recovery cannot rely on, because the copy has lost rows or may have. Each variant includes the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// The copy has all of its rows, or a verified log that restores them.
    #[default]
    None,
    /// The log holds commands and not their outcomes. Without the rows that first decided a write, one that was refused could
    /// be made. So the log is not run.
    Log,
    /// Nor does the copy know which writes it has exchanged with other shards.
    LogAndDeliveries,
}

/// A part of a copy that cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unreadable {
    /// The shard's objects and lists with ids in a range.
    Items {
        /// The lowest id affected.
        first: Id,
        /// The highest id affected.
        last: Id,
    },
    /// Some links of the shard's long lists with ids in a range.
    Links {
        /// The lowest `id1` affected.
        first: Id,
        /// The highest `id1` affected.
        last: Id,
    },
    /// Counters, `ONCE` keys, the change feed, or inverse writes that were still to be delivered.
    Bookkeeping,
    /// Part of the log, which may hold the newest writes.
    Log,
    /// The node could not verify the copy, so any part of it may be missing.
    Unverified,
}

impl Unreadable {
    /// A hash of a copy's list of unreadable parts. `Unverified` is left out, since only a restart changes it.
    pub fn digest(parts: &[Unreadable]) -> u64 {
        let ranges: Vec<_> = parts.iter().filter(|part| **part != Unreadable::Unverified).collect();
        xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&ranges).expect("the parts always encode"))
    }
}

/// An operator's order to start a new history of a shard from one copy.
///
/// The new history starts above the highest history, term and version that any node has reported for the shard, so old
/// tokens stay valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The lost shard.
    pub shard: ShardId,
    /// The copy, on the node that gets the order, to start from.
    pub copy: CopyNumber,
    /// The highest history that any node has reported.
    pub above_history: HistoryId,
    /// The highest term that any node has reported.
    pub above_term: u64,
    /// The highest version that any node has reported.
    pub above_version: Version,
    /// The highest outbox cursor that any node has reported, of any shard.
    pub above_cursor: u64,
    /// The highest link type that any node has reported, of any shard.
    #[serde(default)]
    pub above_type: TypeId,
    /// The [`Unreadable::digest`] of the parts that the operator was shown, and so has agreed to lose.
    pub accepted_damage: u64,
}

/// Why a node refused an operator's order. Nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Declined {
    /// A bootstrap would replace existing data.
    #[error("the node already has a history")]
    HasHistory,
    /// The order names a copy that the node does not hold.
    #[error("the node has no such copy")]
    NoSuchCopy,
    /// The damage is no longer what the operator agreed to lose.
    #[error("more of the copy has proved unreadable since it was listed; run `liana recover` again")]
    MoreDamage,
    /// A recovery would needlessly discard writes.
    #[error("the shard is working, so it needs no recovery")]
    ShardIsWorking,
    /// Discarding the copy could destroy the only data that is left.
    #[error("the copy may be the last one, because the shard has not been rebuilt on this node")]
    MayBeLastCopy,
    /// The order's numbers are so high that the new history could overflow.
    #[error("the order names a term or a version that no shard can have reached")]
    OutOfRange,
    /// The order could not be saved.
    #[error("the node cannot write to its disk")]
    ReadOnly,
    /// The order was planned before another recovery, whose history it would supersede.
    #[error("the shard has been recovered since its copies were listed; run `liana recover` again")]
    Outdated,
    /// A new history would begin with the first config, which the nodes no longer have.
    #[error(
        "the cluster file is that of a cluster that has been reconfigured, so it is not new. Put the disks back, or \
         start with no data by running `liana recover --all --empty --accept-loss`"
    )]
    Reconfigured,
}
