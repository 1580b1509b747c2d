//! The reports and orders that an operator and a leader node exchange about a lost shard.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::cluster::LogPosition;
use crate::command::{Command, OutboxWrite};
use crate::history::{FailoverLog, HistoryId, ShardPosition};
use crate::{Id, Millis, ShardId, TypeId, Version};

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
    /// How many more entries with writes its log holds, which a recovery would list and not apply.
    #[serde(default)]
    pub set_aside: u64,
    /// The histories that the copy's own supersedes, if it [lists](HistoryId::is_marked) them.
    #[serde(default)]
    pub supersedes: Option<BTreeSet<HistoryId>>,
}

/// What a copy had when a new history began from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCopy {
    /// The recovered shard.
    pub shard: ShardId,
    /// The index of the last entry of the old history that it has applied.
    pub last_index: u64,
    /// The last row that it has had from each other shard's outbox, if it has had any.
    pub cursors: std::collections::BTreeMap<ShardId, u64>,
    /// The format of that entry. Earlier releases do not report it.
    #[serde(default)]
    pub format: crate::format::Format,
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
    /// The copy may also have forgotten `ONCE` keys, or the writes that it has had from other shards, and so could make a write
    /// twice. See [`Remedies`].
    LogAndBookkeeping,
}

/// What an operator has chosen to do about a copy's [`Doubt`], and about the keys that any copy may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remedies {
    /// The doubt that the operator was shown.
    pub accepted: Doubt,
    /// The recovery need not wait until the forgotten `ONCE` keys have run out.
    pub allows_duplicates: bool,
    /// What the other shards hold for this one. It may have been applied already, so the new history's cursors start behind it.
    pub skipped: Vec<BacklogEnd>,
    /// The histories that the new one supersedes. The command of format 12's release sends none. See [`histories_seen`].
    pub seen: Option<BTreeSet<HistoryId>>,
    /// A node of format 13's release declines an order without this.
    pub config: Option<ConfigRemedies>,
}

impl Remedies {
    /// Whether they come from the command of an earlier release, which leaves out something that a recovery relies on.
    pub fn are_outdated(&self) -> bool {
        self.seen.is_none()
    }
}

/// The histories of these copies and positions, which an operator is shown, and those that an earlier operator has given up for one
/// of the copies. Only the latest are kept. A replica of any other stops its shard, until a recovery has seen it.
pub fn histories_seen<'a>(
    copies: impl Iterator<Item = &'a CopyReport>,
    positions: impl Iterator<Item = ShardPosition>,
) -> BTreeSet<HistoryId> {
    const KEPT: usize = 1000;
    let of_copy =
        |copy: &'a CopyReport| copy.supersedes.iter().flatten().copied().chain([copy.position.history]);
    let all = BTreeSet::from_iter(copies.flat_map(of_copy).chain(positions.map(|it| it.history)));
    all.into_iter().rev().take(KEPT).collect()
}

/// What the cluster config of a recovered catalog had to allow for, in format 12. It is now always empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigRemedies {
    /// The shards that lose writes in this recovery.
    pub unrepaired: Vec<ShardId>,
    /// It may have a later config, which the recovered one must supersede.
    pub is_a_follower_silent: bool,
    /// Its config may be the only one that knows where a shard has moved, so nothing is superseded until it has been heard.
    pub is_a_leader_silent: bool,
}

/// The last row that a copy of one shard holds in its outbox for another shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogEnd {
    /// The source shard.
    pub from: ShardId,
    /// The destination shard.
    pub to: ShardId,
    /// The history of the source's copy.
    pub history: HistoryId,
    /// The row's sequence number.
    pub sequence: u64,
    /// What the backlog would remove from the destination's lists.
    pub removals: Removals,
}

/// The sides of links that their ordering shard has deleted, as `(id1, type, inverse type, id2)`. A purge is acknowledged before
/// its deletes arrive, so a shard that skips them asks for them again.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removals(pub BTreeSet<(Id, TypeId, TypeId, Id)>);

/// A node logs its orders, and there can be thousands of these.
impl fmt::Debug for Removals {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} links", self.0.len())
    }
}

/// What a recovery lists for the operator, and does not make.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UnappliedWrite {
    /// A command in the log of the recovered copy.
    Logged {
        /// The recovered shard.
        shard: ShardId,
        /// The index of the command's entry.
        index: u64,
        /// The Unix time of that entry, in microseconds.
        wall_us: u64,
        /// The copy had applied the entry, so it lacks the write only if that was in a lost row.
        was_applied: bool,
        /// It may have been refused, or never committed.
        command: Command,
    },
    /// A row in another shard's outbox, which may have been applied before the loss.
    Skipped {
        /// The source shard.
        from: ShardId,
        /// The recovered shard.
        to: ShardId,
        /// The row's sequence number.
        sequence: u64,
        /// The row.
        write: OutboxWrite,
    },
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
    /// A hash of a copy's list of unreadable parts. `Unverified` counts as `Bookkeeping`, so that the hash stays the same when
    /// the copy's outbox is made readable for another shard's recovery.
    pub fn digest(parts: &[Unreadable]) -> u64 {
        let (bookkeeping, mut kept): (Vec<&Unreadable>, _) =
            parts.iter().partition(|part| matches!(part, Unreadable::Bookkeeping | Unreadable::Unverified));
        kept.extend(bookkeeping.first().map(|_| &Unreadable::Bookkeeping));
        xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&kept).expect("the parts always encode"))
    }
}

/// An operator's order to start a new history of a shard from one copy.
///
/// The new history starts above the highest history, term and version that any node has reported for the shard, so old
/// tokens stay valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// An order of the previous release has none.
    #[serde(default)]
    pub remedies: Remedies,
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
    /// The shard must stay stopped for this much longer, or else a retry could be made a second time.
    #[error("the copy may have lost ONCE keys, which clients may use for {} more seconds", .0.div_ceil(1000))]
    KeysInUse(Millis),
    /// A recovery would delete the only record of some writes.
    #[error("the node cannot save the unapplied writes in its data folder; its log says why")]
    WritesNotSaved,
    /// The order names a node that the node's config does not have.
    #[error("the node knows of no such node")]
    NoSuchLeader,
    /// A node that runs is not gone for good.
    #[error("the node is connected to that node")]
    LeaderIsHeard,
    /// The previous release's command would leave out steps of a recovery that the cluster's format relies on.
    #[error("the command is older than the cluster's format; use the nodes' own release")]
    OlderCommand,
}
