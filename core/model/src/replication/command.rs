//! The commands that a shard's log holds, and their outcomes.
//!
//! A client's write becomes an [`Operation`], which travels to the primary as a [`Command`]. Every replica applies the
//! command and computes the same [`Outcome`]. These types are stored in logs, so their fields and variants must keep
//! their order.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use super::outbox::{InverseWrite, Lineage, LinkAssignment, OutboxPayload, OutboxWrite, VersionRequest};
use crate::block::{Block, BlockReceipt, BlockWrite};
use crate::catalog::LinkType;
use crate::cut::LateWrite;
use crate::history::ShardPosition;
use crate::once::{EncodedOnce, Once, Placement};
use crate::pipeline::{Pipelining, Rejection};
use crate::purge::{PurgeStep, PurgeTarget};
use crate::{Id, Key, Millis, NodeId, ShardId, TypeId, Version};

/// A hash of a `ONCE` key together with the command that carried it. A shard remembers it to recognise a retry.
pub type Digest = [u8; 16];

/// The memory that a node needs to track an unanswered write, beyond the write's own size.
const OVERHEAD: usize = 448;
/// Generous estimates of the bytes that a write, and any other command, take besides their data.
pub(super) const WRITE_HEADER_BYTES: usize = 64;
const COMMAND_HEADER_BYTES: usize = 16;

/// A log entry, or a delivery from an outbox, takes no further write once it has this many [retypes](Command::retypes).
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
}

/// A client's write, with what makes it safe to retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// What to write.
    pub operation: Operation,
    /// Set if the write has a `ONCE` key, so that it takes effect at most once.
    #[serde(serialize_with = "EncodedOnce::write", deserialize_with = "EncodedOnce::read")]
    pub once: Option<Once>,
    /// The write is refused once the shard's [age](crate::Watermark::age) has passed this. Otherwise a retry that was
    /// delayed for long enough would arrive after its `ONCE` key had been forgotten.
    pub expires: Millis,
}

/// The write commands of the client protocol, parsed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates an object, with an id that the shard chooses.
    Add {
        /// The object's type.
        kind: String,
        /// The object's data.
        data: Bytes,
    },
    /// Replaces, updates or deletes an object.
    Object {
        /// The object's id.
        id: Id,
        /// If set, the write is a conflict unless the object has this version. An absent object has version 0.
        if_version: Option<Version>,
        /// What to do to the object.
        edit: ObjectEdit,
    },
    /// Adds, deletes or retypes a link, together with its inverse.
    Link {
        /// The id that the link starts from.
        id1: Id,
        /// The link's type.
        kind: LinkType,
        /// The id that the link leads to.
        id2: Id,
        /// What to do to the link.
        edit: LinkEdit,
    },
    /// Adds a link type to the catalog.
    Define {
        /// The type's name.
        name: String,
        /// The name of its inverse type, which is defined with it.
        inverse: Option<String>,
    },
    /// A command from an operator's tool.
    AdminCommand {
        /// The shard that carries the command out.
        shard: ShardId,
        /// What the shard should do.
        admin_command: AdminCommand,
    },
    /// Commits a new cluster config to the catalog, if the config has the next epoch.
    Reconfigure {
        /// The [encoded](crate::cluster::Topology::encode) config.
        config: Bytes,
    },
    /// Hands out an id as [`Operation::Add`] would, and creates no object.
    NewId,
    /// Makes several writes, on any shards, so that all of them take effect or none does.
    Block(Block),
    /// Starts to clear one list, or deletes an object and starts to clear all of its lists.
    Purge(PurgeTarget),
    /// Decides where the new ids of a write with a `ONCE` key go, and makes no write.
    Place(Placement),
    /// [`Operation::Define`] for a type that a recovery has lost, which gets its lists back with its number.
    #[expect(missing_docs, reason = "the other fields are those of `Define`")]
    DefineLost { name: String, inverse: Option<String>, number: TypeId },
    /// A write to an object or a link, which is refused if the ordering shard has seen a higher number of the fence.
    #[expect(missing_docs, reason = "the variant's comment says it")]
    Fenced { fence: Fence, write: Box<BlockWrite> },
}

/// A fencing token, by which shards refuse a tool's write that arrives after a later one. It needs format 10.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// Tells the fences of different tools apart.
    pub name: u64,
    /// A version, which rises with each group of writes that must follow the earlier ones.
    pub number: u64,
}

impl Fence {
    /// How the error for a write that is too late begins.
    pub const REFUSAL: &str = "the write is too late, since the fence";
    /// A write raises a fence to at most this far beyond its shard's version, so that a hostile one can shut the tool out
    /// for no longer.
    pub const MAX_LEAD: Version = 60_000_000;
}

/// What the tools that copy, check and reconfigure a cluster ask of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// Every replica keeps its state as of this entry, to be [scanned](crate::scan). The result is the read view's id,
    /// and the version is that of the last change before it.
    OpenReadView,
    /// Is answered once the named shard has applied every inverse write that this shard's outbox has for it.
    DrainOutbox(ShardId),
    /// `OBJ.ADD` will hand out no id up to this one. The result is the highest id that is now reserved or used.
    ReserveIds(Id),
    /// Asks whether the shard's group matches its target in the config of this epoch. If it does, the result and the
    /// version are this entry's index and term. Otherwise both are 0.
    CheckArrived(u64),
    /// For this long, the shard refuses the writes that take effect on several shards at different moments: purges, their
    /// steps, and blocks that reach another shard. It is answered once all that the outbox holds has been delivered. The
    /// result counts the writes of those kinds that the shard has ever made, and the version is the number of its
    /// unfinished purges. A duration of 0 ends the pause, and is answered at once.
    Pause(Millis),
    /// Sets the fence up, or raises it, and is answered once all that the outbox holds has been delivered. The result is
    /// the fence's number, and the version is the shard's. The number 0 removes the fence.
    RaiseFence(Fence),
    /// Starts to watch the link to this id in this list. The result is an odd number, which [`LinkEdit::AddIf`] takes in
    /// place of that side's digest, and which is good for half a minute or until that side is next written.
    WatchLink(Key, Id),
    /// Begins the [cut](crate::cut) with this number, unless the shard has reached that number. The version is the shard's
    /// latest number. If it has the cut, the result is the read view's id, and is sent once the outbox has been delivered.
    /// Otherwise the result is 0.
    OpenCut(u64),
    /// Changes nothing, and is answered with [`Outcome::LateWrites`].
    ReadCut {
        /// The cut's read view.
        view: u64,
        /// The pages are numbered from 0, and the first empty one is the last.
        page: u64,
    },
    /// Changes nothing. The result is the id of the shard's [history](crate::history), which a recovery changes.
    History,
}

/// What a write does to an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectEdit {
    /// Creates the object, or replaces it.
    Put {
        /// The object's type.
        kind: String,
        /// The object's data.
        data: Bytes,
        /// Refuses the write if it would replace an object of another type.
        keep_type: bool,
    },
    /// Replaces the data of an object that exists.
    Update(Bytes),
    /// Applies a [JSON merge patch](crate::json) to the data of an object that exists.
    Merge(Bytes),
    /// Deletes the object, and leaves its lists.
    Delete,
}

/// What a write does to a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkEdit {
    /// Adds the link, or replaces it.
    Add {
        /// The link's time. If it is absent, the shard supplies the present time.
        time: Option<u64>,
        /// The link's data.
        data: Bytes,
    },
    /// Deletes the link.
    Delete,
    /// Moves the link to the list of another type.
    Retype(LinkType),
    /// As `Add`, but it is a conflict if the link is not as the writer saw it. It needs format 10, and cannot be in a block.
    AddIf {
        /// As for `Add`.
        time: Option<u64>,
        /// As for `Add`.
        data: Bytes,
        /// The [digests](link_digest) of the link and of its inverse. The ordering shard compares those that it holds,
        /// which is enough, since every write to the link passes through them. An odd number names a
        /// [watch](AdminCommand::WatchLink) instead.
        expected: [u64; 2],
    },
}

impl LinkEdit {
    /// Whether the edit only makes the two sides of a link agree, which is so if it names a watch. A side that exists then
    /// counts as no newer than it was, so that an unfinished purge still deletes the link.
    pub fn is_repair(&self) -> bool {
        matches!(self, LinkEdit::AddIf { expected, .. } if expected.iter().any(|side| side % 2 == 1))
    }
}

/// Sums up one side of a link by its time and data, and is 0 if that side is absent. It is never odd.
pub fn link_digest(side: Option<(u64, &[u8])>) -> u64 {
    side.map_or(0, |(time, data)| (xxh3_64_with_seed(data, time) >> 2).max(1) * 2)
}

/// What came of a [`Command`].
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
    /// The outcome of [`Command::OutboxWrites`].
    OutboxApplied {
        /// Every write up to this sequence number is committed.
        through: u64,
        /// A copy of the destination has those writes once its watermark reaches this version.
        watermark: Version,
        /// The sequence number and version of each write that had a [`VersionRequest`], and that this command applied.
        versions: Vec<(u64, Version)>,
    },
    /// Every write of an [`Operation::Block`] is committed, and so is every inverse write.
    BlockDone(BlockReceipt),
    /// A further outcome of [`Command::OutboxWrites`], for one block's part that it applied. It is sent once the part's
    /// inverse writes are committed too.
    PartApplied {
        /// The part's sequence number.
        sequence: u64,
        /// It is `None` if the reply to some write is unknown.
        receipt: Option<BlockReceipt>,
    },
    /// A [`Command::Delivery`] was not applied, because its lineage does not show that it follows from this position of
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
    /// The outcome of [`AdminCommand::ReadCut`], in the order in which the shard has made the writes.
    LateWrites(Vec<LateWrite>),
    /// As [`Outcome::OutboxApplied`], but the delivery has stopped at a [move](OutboxPayload::Move). A recovery has left the
    /// destination with other data or with none, so the source must send the row with the data.
    OutboxNeedsData {
        /// The sequence number before the move's.
        through: u64,
        /// As for `OutboxApplied`.
        watermark: Version,
        /// As for `OutboxApplied`.
        versions: Vec<(u64, Version)>,
    },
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

/// Why a command was not put in the log, or was skipped there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The command reached no primary, or not the primary of the term that it named.
    NoPrimary,
    /// A queue on the way to the log is full, or the shard has too many unfinished purges, or a backup has
    /// [paused](AdminCommand::Pause) writes of this kind.
    Overloaded,
    /// The write was delayed past [`Write::expires`].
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
}

impl AdminCommand {
    /// The highest id that may be reserved. It leaves more ids for `OBJ.ADD` than any cluster can use.
    pub const MAX_RESERVED: Id = 1 << 62;
    /// The longest pause. A tool that dies holds up blocks and purges for no longer than this.
    pub const MAX_PAUSE: Millis = 30_000;
}

impl Operation {
    /// Whether a write of this kind can be [fenced](Operation::Fenced). Merges and retypes cannot, because the limits on
    /// their cost would have to know of fences.
    pub fn takes_fence(&self) -> bool {
        matches!(
            self,
            Operation::Object { edit: ObjectEdit::Put { .. } | ObjectEdit::Delete, .. }
                | Operation::Link { edit: LinkEdit::Add { .. } | LinkEdit::Delete, .. }
        )
    }

    /// Whether the operation has been added in [`Format::SAFEGUARDS`](crate::format::Format::SAFEGUARDS) for the tools.
    pub fn is_fence_or_watch(&self) -> bool {
        use AdminCommand::{RaiseFence, WatchLink};
        matches!(
            self,
            Operation::Fenced { .. }
                | Operation::AdminCommand { admin_command: RaiseFence(_) | WatchLink(..), .. }
        )
    }

    /// Whether the operation may make the graph larger. The others are taken even when the disks are nearly full.
    pub fn adds_data(&self) -> bool {
        match self {
            Operation::Add { .. } => true,
            Operation::Object { edit, .. } => *edit != ObjectEdit::Delete,
            Operation::Link { edit, .. } => *edit != LinkEdit::Delete,
            Operation::Fenced { write, .. } => write.to_operation().adds_data(),
            Operation::Block(block) => !block.0.iter().all(|write| {
                matches!(
                    write,
                    BlockWrite::Object { edit: ObjectEdit::Delete, .. }
                        | BlockWrite::Link { edit: LinkEdit::Delete, .. }
                )
            }),
            Operation::Define { .. }
            | Operation::DefineLost { .. }
            | Operation::AdminCommand { .. }
            | Operation::Reconfigure { .. }
            | Operation::NewId
            | Operation::Place(_)
            | Operation::Purge(_) => false,
        }
    }

    /// See [`Command::retypes`].
    pub fn retypes(&self) -> usize {
        match self {
            Operation::Link { edit: LinkEdit::Retype(_), .. } => 1,
            Operation::Block(block) => block.0.iter().filter(|write| write.is_retype()).count(),
            _ => 0,
        }
    }

    /// About how much memory a node needs for the write until it is answered.
    pub fn footprint(&self) -> usize {
        self.size() + OVERHEAD
    }

    /// About how many bytes the operation takes in a message or a log.
    pub fn size(&self) -> usize {
        use ObjectEdit::{Merge, Put, Update};
        WRITE_HEADER_BYTES
            + match self {
                Operation::Add { data, .. }
                | Operation::Reconfigure { config: data }
                | Operation::Object { edit: Put { data, .. } | Update(data) | Merge(data), .. }
                | Operation::Link {
                    edit: LinkEdit::Add { data, .. } | LinkEdit::AddIf { data, .. }, ..
                } => data.len(),
                Operation::Block(block) => block.0.iter().map(BlockWrite::size).sum(),
                Operation::Fenced { write, .. } => write.size(),
                Operation::Place(placement) => size_of_val(&placement.shards[..]),
                _ => 0,
            }
    }
}

impl Command {
    /// The client's write, if the command is one.
    pub fn as_write(&self) -> Option<&Write> {
        match self {
            Command::Write(write) | Command::Pipelined(write, _) => Some(write),
            _ => None,
        }
    }

    /// How many `LINK.RETYPE`s the command has. Each is small in the log, but moves up to 64 KiB of stored data.
    pub fn retypes(&self) -> usize {
        match self {
            Command::Write(write) | Command::Pipelined(write, _) => write.operation.retypes(),
            Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => {
                writes.iter().map(OutboxWrite::retypes).sum()
            }
            _ => 0,
        }
    }

    /// At most how many ids the shard that applies the command hands out.
    pub fn new_ids(&self) -> usize {
        let of_row = |row: &OutboxWrite| match &row.payload {
            OutboxPayload::BlockPart(part) => {
                part.writes.iter().filter(|(_, write)| write.is_new_id()).count()
            }
            OutboxPayload::Relayed(write) => write.operation.new_ids(),
            _ => 0,
        };
        match self {
            Command::Write(write) | Command::Pipelined(write, _) => write.operation.new_ids(),
            Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => {
                writes.iter().map(of_row).sum()
            }
            _ => 0,
        }
    }

    /// How many `OBJ.MERGE`s the command has inside a block. Each may parse and rewrite a megabyte.
    pub fn merges_in_block(&self) -> usize {
        let Some(Write { operation: Operation::Block(block), .. }) = self.as_write() else { return 0 };
        block.0.iter().filter(|write| write.is_merge()).count()
    }

    /// Whether the command can change anything that a client or an operator has written.
    pub fn may_change_data(&self) -> bool {
        match self {
            Command::Barrier | Command::TrimOutbox { .. } | Command::HighestType => false,
            Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => !writes.is_empty(),
            _ => true,
        }
    }

    /// About how much memory a primary needs for the command until it is committed.
    pub fn footprint(&self) -> usize {
        self.size() + OVERHEAD
    }

    /// About how many bytes the command takes in a message or a log.
    pub fn size(&self) -> usize {
        match self {
            Command::Write(write) | Command::Pipelined(write, _) => write.operation.size(),
            Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => {
                COMMAND_HEADER_BYTES + writes.iter().map(OutboxWrite::size).sum::<usize>()
            }
            Command::PurgeSteps(steps) => {
                COMMAND_HEADER_BYTES + steps.iter().map(PurgeStep::size).sum::<usize>()
            }
            Command::Barrier
            | Command::TrimOutbox { .. }
            | Command::HighestType
            | Command::ReserveTypes(_) => COMMAND_HEADER_BYTES,
        }
    }
}
