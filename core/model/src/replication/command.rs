//! The commands that a shard's log holds, and their outcomes.
//!
//! A client's write becomes an [`Operation`], which travels to the primary as a [`Command`]. Every replica applies the
//! command and computes the same [`Outcome`]. These types are stored in logs, so their fields and variants must keep
//! their order.

use serde::{Deserialize, Serialize};

use super::access::Cost;
pub use super::once::Write;
pub use super::operation::{
    AdminCommand, Digest, Expected, Fence, LinkEdit, ObjectEdit, Operation, link_digest,
};
pub use super::outbox::{
    InverseWrite, Lineage, LinkAssignment, OutboxNote, OutboxPayload, OutboxWrite, VersionRequest,
};
pub use super::outcome::{BareMove, Delivered, Outcome, Receipt, Refusal, Report, ReportedOutcome};
pub use super::replacement::Replacement;
use crate::expiry::Expiry;
use crate::format::Format;
use crate::isolation::Step;
use crate::pipeline::{Handling, Pipelining};
use crate::purge::PurgeStep;
use crate::{Millis, ShardId, TypeId, Version};

/// A generous estimate of the bytes that a command other than a write takes besides its data.
const COMMAND_HEADER_BYTES: usize = 16;

/// A log entry, or a delivery from an outbox, takes no further write once it has this many [retypes](Cost::retypes).
/// Those move 4 MiB at most.
pub const RETYPES_PER_BATCH: usize = 64;

/// One command of a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// A client's write.
    Write(Write),
    /// Changes nothing. Its outcome names a version that covers every write acknowledged before it, which is what a
    /// `FRESH` read needs.
    Barrier,
    /// A batch of writes from another shard's outbox.
    OutboxWrites {
        /// The shard whose outbox holds the writes.
        from: ShardId,
        /// The sender will never send this sequence number or a lower one again. The receiver already has all such
        /// writes, unless an operator has recovered one of the two shards.
        confirmed: u64,
        /// The sequence number of the first write.
        first: u64,
        /// The writes, with consecutive sequence numbers.
        writes: Vec<OutboxWrite>,
    },
    /// Deletes from this shard's outbox the writes that their destination has applied.
    TrimOutbox {
        /// The destination shard.
        to: ShardId,
        /// The highest sequence number to delete.
        through: u64,
    },
    /// Advances some of the shard's [purges](crate::purge).
    PurgeSteps(Vec<PurgeStep>),
    /// [`Command::OutboxWrites`] with its lineage, which replaces it from
    /// [`Format::SAFEGUARDS`](crate::format::Format::SAFEGUARDS) on.
    #[expect(missing_docs, reason = "the other fields are those of `OutboxWrites`")]
    Delivery { from: ShardId, confirmed: u64, first: u64, writes: Vec<OutboxWrite>, lineage: Box<Lineage> },
    /// A client's write that must [keep its place](crate::pipeline) among its connection's other writes.
    Pipelined(Write, Pipelining),
    /// Changes nothing, and is answered with [`Outcome::HighestType`]. It is new in format 10, as is the next command.
    HighestType,
    /// Tells a recovered catalog the highest link type that any shard has stored, so that it may define types again.
    ReserveTypes(TypeId),
    /// Purges the objects that still have these deadlines, if those have passed. It is new in format 11.
    Expire(Vec<Expiry>),
    /// Says that no object has an earlier deadline, so that writes to links need not look for overdue ones. It is new in format 12.
    ExpiredUpTo(Millis),
    /// [`Command::TrimOutbox`] with a version of the destination that has the writes, which the [ledgers](crate::ledger) need while a
    /// block of one pair is unconfirmed. It is new in format 13.
    #[expect(missing_docs, reason = "the other fields are those of `TrimOutbox`")]
    TrimOutboxAt { to: ShardId, through: u64, version: Version },
    /// [`Command::Write`] or [`Command::Pipelined`], if its deadline leaves it less than [`MAX_WAIT`](crate::isolation::MAX_WAIT) to
    /// wait for locks. It counts as having waited for this long already. It is new in format 14.
    Hurried(Write, Option<Pipelining>, Millis),
}

impl Command {
    /// The client's write, if the command is one.
    pub fn as_write(&self) -> Option<&Write> {
        match self {
            Command::Write(write) | Command::Pipelined(write, _) | Command::Hurried(write, ..) => Some(write),
            Command::Barrier
            | Command::OutboxWrites { .. }
            | Command::TrimOutbox { .. }
            | Command::TrimOutboxAt { .. }
            | Command::Expire(_)
            | Command::PurgeSteps(_)
            | Command::Delivery { .. }
            | Command::HighestType
            | Command::ExpiredUpTo(_)
            | Command::ReserveTypes(_) => None,
        }
    }

    /// How the client's write keeps its place, if it must.
    #[inline]
    pub fn pipelining(&self) -> Option<Pipelining> {
        if let Command::Pipelined(_, pipelining) | Command::Hurried(_, Some(pipelining), _) = *self {
            Some(pipelining)
        } else {
            None
        }
    }

    /// What the command counts towards the limits of a log.
    #[inline(always)]
    pub fn cost(&self) -> Cost {
        let header = Cost::of_bytes(COMMAND_HEADER_BYTES);
        match self {
            Command::Write(write) | Command::Pipelined(write, _) | Command::Hurried(write, ..) => {
                write.operation.access().cost()
            }
            Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => {
                writes.iter().map(OutboxWrite::cost).chain([header]).sum()
            }
            Command::Expire(due) => Cost::of_bytes(header.bytes + size_of_val(&due[..])),
            Command::PurgeSteps(steps) => {
                Cost::of_bytes(header.bytes + steps.iter().map(PurgeStep::size).sum::<usize>())
            }
            Command::Barrier
            | Command::TrimOutbox { .. }
            | Command::TrimOutboxAt { .. }
            | Command::HighestType
            | Command::ExpiredUpTo(_)
            | Command::ReserveTypes(_) => header,
        }
    }

    /// The first format that has the command's write, or all the rows that it delivers.
    #[inline]
    pub fn format(&self) -> Format {
        let of_row = |row: &OutboxWrite| match (row.step(), row.inverse_of()) {
            (_, Some(_))
            | (Some(Step::HurriedPrepare { .. } | Step::StopWaiting(_) | Step::InverseVote { .. }), _) => {
                Format::BOUNDED
            }
            (Some(_), None) => Format::EXACT,
            (None, None) => Format::FIRST,
        };
        if let Command::Delivery { writes, .. } = self {
            return writes.iter().map(of_row).fold(Format::FIRST, Format::max);
        }
        if matches!(self, Command::Hurried(..)) {
            return Format::BOUNDED;
        }
        if matches!(
            self,
            Command::Pipelined(_, Pipelining { handling: Handling::InLine, .. })
                | Command::TrimOutboxAt { .. }
        ) {
            return Format::EXACT;
        }
        self.as_write().map_or(Format::FIRST, |write| write.operation.format())
    }

    /// Whether the command can change anything that a client or an operator has written.
    pub fn may_change_data(&self) -> bool {
        match self {
            Command::Barrier
            | Command::TrimOutbox { .. }
            | Command::TrimOutboxAt { .. }
            | Command::HighestType
            | Command::ExpiredUpTo(_) => false,
            Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => !writes.is_empty(),
            Command::Write(_)
            | Command::Pipelined(..)
            | Command::Hurried(..)
            | Command::PurgeSteps(_)
            | Command::Expire(_)
            | Command::ReserveTypes(_) => true,
        }
    }

    /// See [`Cost::footprint`].
    pub fn footprint(&self) -> usize {
        self.cost().footprint()
    }

    /// See [`Cost::bytes`].
    pub fn size(&self) -> usize {
        self.cost().bytes
    }
}
