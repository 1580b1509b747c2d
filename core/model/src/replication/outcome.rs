//! What comes of a command. These types are exported from [`crate::command`], [`crate::block`] and [`crate::pipeline`].
//!
//! They are sent between nodes, so their fields and variants must keep their order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::operation::WriteIndex;
use crate::cut::LateWrite;
use crate::format::Format;
use crate::history::ShardPosition;
use crate::{NodeId, ShardId, TypeId, Version};

/// What came of a [`Command`](crate::command::Command).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The command is committed and applied.
    Done(Receipt),
    /// `IFVERSION` did not match the object's version, which is this. For `IFLINK`, it is the version of the list.
    Conflict(Version),
    /// The write would have replaced an object of this other type, and `KEEPTYPE` forbade that.
    OtherType(String),
    /// The write cannot be applied to what the shard holds. The message is for the client.
    Invalid(String),
    /// The command did not take effect and never will, so it is safe to send again.
    Refused(Refusal),
    /// The command may have taken effect, or may yet.
    Unknown,
    /// The outcome of [`Command::OutboxWrites`](crate::command::Command::OutboxWrites).
    OutboxApplied {
        /// Every write up to this sequence number is committed.
        through: u64,
        /// A copy of the destination has those writes once its watermark reaches this version.
        watermark: Version,
        /// The sequence number and version of each write that had a [`VersionRequest`](crate::command::VersionRequest), and that this command applied.
        versions: Vec<(u64, Version)>,
    },
    /// Every write of an [`Operation::Block`](crate::command::Operation::Block) is committed, and so is every inverse write.
    BlockDone(BlockReceipt),
    /// A further outcome of [`Command::OutboxWrites`](crate::command::Command::OutboxWrites), for one block's part that it applied. It is sent once the part's
    /// inverse writes are committed too.
    PartApplied {
        /// The part's sequence number.
        sequence: u64,
        /// It is `None` if the reply to some write is unknown.
        receipt: Option<BlockReceipt>,
    },
    /// A [`Command::Delivery`](crate::command::Command::Delivery) was not applied, because its lineage does not show that it follows from this position of
    /// the source, which an earlier delivery had.
    LineageUnproven(ShardPosition),
    /// The write was not made, because its new ids belong on these shards. If there are none, they belong on their key
    /// shards. See [`crate::once`].
    Placed(Vec<ShardId>),
    /// The block was not made, because this shard is its [delegate](crate::pipeline).
    Delegated(ShardId),
    /// Takes the place of [`Outcome::PartApplied`] for a relayed write that has changed nothing.
    PartRejected {
        /// The write's sequence number.
        sequence: u64,
        /// What its client must be told.
        rejection: Rejection,
    },
    /// The highest link type that the shard has stored, if only a recovered catalog can have given out that number, or 0.
    HighestType(TypeId),
    /// The outcome of [`AdminCommand::ReadCut`](crate::command::AdminCommand::ReadCut), in the order in which the shard has made the writes.
    LateWrites(Vec<LateWrite>),
    /// As [`Outcome::OutboxApplied`], but the delivery has stopped at a [move](crate::command::OutboxPayload::Move). A recovery has left the
    /// destination with other data or with none, so the source must send the row with the data.
    OutboxNeedsData {
        /// The sequence number before the move's.
        through: u64,
        /// As for `OutboxApplied`.
        watermark: Version,
        /// As for `OutboxApplied`.
        versions: Vec<(u64, Version)>,
    },
    /// Replaces `OutboxApplied` and `OutboxNeedsData` from [`Format::FLEET`](crate::format::Format::FLEET) on.
    Delivered(Delivered),
    /// The block was not made, because this check, or this write's `LIMIT`, did not find what it expects.
    CheckFailed(WriteIndex),
    /// What has come of a delivery that the receiver did not make. It answers no proposal, and is new in format 11.
    Reported(Box<Report>),
    /// The outcome of [`AdminCommand::ReadSurvivor`](crate::command::AdminCommand::ReadSurvivor).
    Survivor(Option<Box<crate::survivor::Survivor>>),
}

/// What a client is told of a committed write, and what its token must cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The first number of the reply, such as a new object's id, or 1 if a link was new.
    pub result: u64,
    /// The version, after the write, of the item that the client named.
    pub version: Version,
    /// A copy of the ordering shard has the write once its watermark reaches this version.
    pub watermark: Version,
    /// The shard that holds the inverse link, if that is another shard, and the watermark that covers the link there.
    pub inverse: Option<(ShardId, Version)>,
}

/// The results of the writes of a block, or of one part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockReceipt {
    /// The result and the version in each write's reply.
    pub replies: BTreeMap<WriteIndex, (u64, Version)>,
    /// For each shard that has some of the writes or their inverses, the watermark that covers them.
    pub watermarks: BTreeMap<ShardId, Version>,
}

/// A destination's answer to a delivery, from [`Format::FLEET`](crate::format::Format::FLEET) on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivered {
    /// Every write up to this sequence number is committed.
    pub through: u64,
    /// A copy of the destination has those writes once its watermark reaches this version.
    pub watermark: Version,
    /// The sequence number and version of each write that had a [`VersionRequest`](crate::command::VersionRequest), and that this delivery applied.
    pub versions: Vec<(u64, Version)>,
    /// The destination has stopped at the next row. If that is a [move](crate::command::OutboxPayload::Move), the destination lacks the link,
    /// so it must come with the data. A step only needs another entry.
    pub needs_data: bool,
    /// The last move that the destination has passed without its link, whoever delivered it.
    pub bare_move: Option<BareMove>,
}

/// Tells one of a source's replicas about a delivery by another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The source had made the rows by this position.
    pub position: ShardPosition,
    /// It comes from the replica that has made the delivery, and not from one of the destination's.
    pub is_from_sender: bool,
    /// What has come of the rows.
    pub outcome: ReportedOutcome,
}

/// The outcomes that a [`Report`] can carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReportedOutcome {
    /// See [`Outcome::Delivered`].
    Delivered(Delivered),
    /// See [`Outcome::PartApplied`].
    PartApplied(u64, Option<BlockReceipt>),
    /// See [`Outcome::PartRejected`].
    PartRejected(u64, Rejection),
    /// The sender has not delivered the rows, and leaves that to the primary.
    Declined,
}

impl ReportedOutcome {
    /// Returns `None` for an outcome that concerns only the sender.
    pub fn of(outcome: &Outcome) -> Option<ReportedOutcome> {
        if let Outcome::Delivered(delivered) = outcome {
            Some(ReportedOutcome::Delivered(Delivered { needs_data: false, ..delivered.clone() }))
        } else if let Outcome::PartApplied { sequence, receipt } = outcome {
            Some(ReportedOutcome::PartApplied(*sequence, receipt.clone()))
        } else if let Outcome::PartRejected { sequence, rejection } = outcome {
            Some(ReportedOutcome::PartRejected(*sequence, rejection.clone()))
        } else {
            None
        }
    }
}

/// A move whose data was gone from both shards. Its link lacks a side until the write that replaced the data has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BareMove {
    /// The move's sequence number.
    pub sequence: u64,
    /// The source had replaced the data by this version, and that of every earlier such move.
    pub replaced_by: Version,
}

/// Why a command was not put in the log, or was skipped there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The command reached no primary, or not the primary of the term that it named.
    NoPrimary,
    /// A queue on the way to the log is full, or the shard has too many unfinished purges, or a backup has
    /// [paused](crate::command::AdminCommand::Pause) writes of this kind.
    Overloaded,
    /// The write was delayed past [`Write::expires`](crate::command::Write::expires).
    Expired,
    /// The write would rewrite much data, and the earlier writes of its log entry have reached the limit for one entry.
    Costly,
    /// The write would add data, and too few of the shard's voters have room for it. The node is one of the voters that lack room.
    DiskFull(NodeId),
    /// The shard has turned away an earlier write of the same [run](crate::pipeline).
    OutOfTurn,
    /// The write would define a new link type in a recovered catalog that has not heard from every shard. It is new in
    /// format 10.
    TypesUnknown,
    /// A [bulk load](crate::load) has closed the shard. It is new in format 11.
    Loading,
    /// The command has waited too long for the [locks](crate::isolation) of isolated blocks, or too many others are waiting. It is
    /// new in format 13.
    Locked,
}

/// The outcomes which say that a relayed write, or an isolated block, has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are those of `Outcome`")]
pub enum Rejection {
    Conflict(Version),
    OtherType(String),
    Invalid(String),
    Refused(Refusal),
    Placed(Vec<ShardId>),
    CheckFailed(WriteIndex),
}

impl Outcome {
    /// The first format that has the outcome, if that is later than the oldest in which nodes serve.
    pub fn format(&self) -> Format {
        let is_locked = |rejection: &Rejection| *rejection == Rejection::Refused(Refusal::Locked);
        let is_new = matches!(self, Outcome::Refused(Refusal::Locked))
            || matches!(self, Outcome::PartRejected { rejection, .. } if is_locked(rejection))
            || matches!(self, Outcome::Reported(it) if matches!(&it.outcome, ReportedOutcome::PartRejected(_, it) if is_locked(it)));
        if is_new { Format::EXACT } else { Format::FIRST }
    }
}

impl BareMove {
    /// Covers both moves. Two primaries may deliver at once, so the later move need not have the later version.
    pub fn and(self, other: Option<BareMove>) -> BareMove {
        let BareMove { sequence, replaced_by } = other.unwrap_or(self);
        BareMove { sequence: sequence.max(self.sequence), replaced_by: replaced_by.max(self.replaced_by) }
    }
}

impl BlockReceipt {
    /// Adds the receipt of one write, which `shard` has ordered.
    pub fn add(&mut self, index: WriteIndex, shard: ShardId, receipt: Receipt) {
        self.replies.insert(index, (receipt.result, receipt.version));
        self.cover(shard, receipt.watermark);
        if let Some((inverse_shard, watermark)) = receipt.inverse {
            self.cover(inverse_shard, watermark);
        }
    }

    /// Adds the receipt of another part.
    pub fn merge(&mut self, part: BlockReceipt) {
        self.replies.extend(part.replies);
        for (shard, watermark) in part.watermarks {
            self.cover(shard, watermark);
        }
    }

    /// Adds what one shard knows of an isolated block's replies. A link's result and version may come from two shards.
    pub fn complete_with(&mut self, mut part: BlockReceipt) {
        for (index, (result, version)) in &mut part.replies {
            let known = self.replies.get(index).copied().unwrap_or_default();
            (*result, *version) = (known.0.max(*result), known.1.max(*version));
        }
        self.merge(part);
    }

    fn cover(&mut self, shard: ShardId, watermark: Version) {
        let known = self.watermarks.entry(shard).or_default();
        *known = watermark.max(*known);
    }
}

impl Rejection {
    /// Returns `None` for an outcome after which the write may have taken effect.
    pub fn of(outcome: Outcome) -> Option<Rejection> {
        match outcome {
            Outcome::Conflict(version) => Some(Rejection::Conflict(version)),
            Outcome::OtherType(kind) => Some(Rejection::OtherType(kind)),
            Outcome::Invalid(reason) => Some(Rejection::Invalid(reason)),
            Outcome::Refused(refusal) => Some(Rejection::Refused(refusal)),
            Outcome::Placed(shards) => Some(Rejection::Placed(shards)),
            Outcome::CheckFailed(index) => Some(Rejection::CheckFailed(index)),
            Outcome::Done(_)
            | Outcome::Unknown
            | Outcome::OutboxApplied { .. }
            | Outcome::BlockDone(_)
            | Outcome::PartApplied { .. }
            | Outcome::LineageUnproven(_)
            | Outcome::Delegated(_)
            | Outcome::PartRejected { .. }
            | Outcome::HighestType(_)
            | Outcome::LateWrites(_)
            | Outcome::Survivor(_)
            | Outcome::OutboxNeedsData { .. }
            | Outcome::Reported(_)
            | Outcome::Delivered(_) => None,
        }
    }
}

impl From<Rejection> for Outcome {
    fn from(rejection: Rejection) -> Outcome {
        match rejection {
            Rejection::Conflict(version) => Outcome::Conflict(version),
            Rejection::OtherType(kind) => Outcome::OtherType(kind),
            Rejection::Invalid(reason) => Outcome::Invalid(reason),
            Rejection::Refused(refusal) => Outcome::Refused(refusal),
            Rejection::Placed(shards) => Outcome::Placed(shards),
            Rejection::CheckFailed(index) => Outcome::CheckFailed(index),
        }
    }
}
