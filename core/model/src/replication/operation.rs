//! The writes that a client or a tool can ask for. These types are exported from [`crate::command`] and [`crate::block`].
//!
//! They are stored in logs, so their fields and variants must keep their order.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::catalog::LinkType;
use crate::history::HistoryId;
use crate::load::Load;
use crate::purge::PurgeTarget;
use crate::{Id, Key, Millis, ShardId, TypeId, Version};

/// A hash of a `ONCE` key together with the command that carried it. A shard remembers it to recognise a retry.
pub type Digest = [u8; 16];

/// A write's place in its block, counted from 0.
pub type WriteIndex = u16;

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
    /// Edits a link, together with its inverse.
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
    /// [`Operation::Add`] for an object that [expires](crate::expiry).
    #[expect(missing_docs, reason = "the other fields are those of `Add`")]
    AddWithTtl { kind: String, data: Bytes, ttl: Millis },
    /// A command of a [bulk load](crate::load).
    Load(Load),
    /// A write to an object or a link, which is a conflict unless the item that it names still has this
    /// [watch](AdminCommand::WatchLink). It is new in format 11.
    #[expect(missing_docs, reason = "the variant's comment says it")]
    Watched { watch: u64, write: Box<BlockWrite> },
    /// A block that is [isolated](crate::isolation). It is new in format 13.
    Isolated(Block),
    /// `LINK.REPLACE`, which is new in format 13.
    Replace(super::replacement::Replacement),
}

/// The writes of a block, in the order in which the client sent them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block(pub Vec<BlockWrite>);

/// The operations that a block may hold. It is not an [`Operation`], so that blocks cannot be nested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Operation`")]
pub enum BlockWrite {
    /// [`Operation::Add`], on the shard that the follower has chosen.
    Add { shard: ShardId, kind: String, data: Bytes },
    /// [`Operation::NewId`], on the shard that the follower has chosen.
    NewId { shard: ShardId },
    /// [`Operation::Object`].
    Object { id: Id, if_version: Option<Version>, edit: ObjectEdit },
    /// [`Operation::Link`].
    Link { id1: Id, kind: LinkType, id2: Id, edit: LinkEdit },
    /// [`Operation::AddWithTtl`], on the shard that the follower has chosen.
    AddWithTtl { shard: ShardId, kind: String, data: Bytes, ttl: Millis },
}

/// Asks a key shard where a write's new ids go, or which shard decides a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The shard that would get the write without this placement.
    pub key_shard: ShardId,
    /// The digest under which that shard would file the write's key.
    pub key: Digest,
    /// The shard that is proposed for each new id, in order.
    pub shards: Vec<ShardId>,
    /// If set, the ids stay where they are, and this shard is proposed as the block's [delegate](crate::pipeline).
    pub delegate: Option<ShardId>,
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
    /// place of that side's digest, and which is good for half a minute or until that side is next written. From
    /// format 11 on, the key may be an object's, with the id 0.
    WatchLink(Key, Id),
    /// Begins the [cut](crate::cut) with this number, unless the shard has reached that number. The version is the shard's
    /// latest number. If it has the cut, the result is the read view's id, and is sent once the outbox has been delivered.
    /// Otherwise the result is 0.
    OpenCut(u64),
    /// Changes nothing, and is answered with [`Outcome::LateWrites`](crate::command::Outcome::LateWrites).
    ReadCut {
        /// The cut's read view.
        view: u64,
        /// The pages are numbered from 0, and the first empty one is the last.
        page: u64,
    },
    /// Changes nothing. The result is the id of the shard's [history](crate::history), which a recovery changes.
    History,
    /// Is answered once all that the outbox holds has been delivered. The result is the entry's [time](crate::origin), so every
    /// block that the shard decided before then has reached all of its shards. One of those may have [parked](crate::isolation) a
    /// write of it, and then keeps a further `Settle` waiting until it has made that. It is new in format 11.
    Settle,
    /// Changes nothing, and is answered with [`Outcome::Survivor`](crate::command::Outcome::Survivor), which has only the delivery
    /// from this shard. With a history of that shard, it describes the present copy instead, and the last delivery of that history.
    /// It is new in format 14.
    ReadSurvivor(ShardId, Option<HistoryId>),
    /// Changes nothing. The result is the version of the write that last set this side of a link, or 0 if it is absent. It is new in
    /// format 14.
    ReadLinkVersion(Key, Id),
}

impl AdminCommand {
    /// The highest id that may be reserved. It leaves more ids for `OBJ.ADD` than any cluster can use.
    pub const MAX_RESERVED: Id = 1 << 62;
    /// The longest pause. A tool that dies holds up blocks and purges for no longer than this.
    pub const MAX_PAUSE: Millis = 30_000;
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
    /// `Put` for an object that [expires](crate::expiry).
    #[expect(missing_docs, reason = "the other fields are those of `Put`")]
    PutWithTtl { kind: String, data: Bytes, keep_type: bool, ttl: Millis },
    /// Changes nothing, and refuses its block unless the object is as expected. It cannot be outside an isolated block.
    Check(Expected),
}

/// What `OBJ.CHECK` expects of its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expected {
    /// It exists, at any version.
    Exists,
    /// It has this version. `ABSENT` is version 0.
    Version(Version),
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
    /// `Add` with the option `NX`, or `KEEP`, or both.
    AddWith {
        /// As for `Add`.
        time: Option<u64>,
        /// As for `Add`.
        data: Bytes,
        /// If the link exists, the write changes nothing.
        if_absent: bool,
        /// After the add, the list loses the links that [exceed](crate::list::excess) this cap. The type has no inverse.
        keep: Option<u64>,
    },
    /// [Adds](crate::list::incremented) to the link's time, which is 0 if the link is absent, or a purge has yet to
    /// delete it. The type has no inverse.
    Increment(i64),
    /// Changes nothing, and refuses its block unless the link is as expected. It cannot be outside a block.
    Check {
        /// Whether the link must exist, or must be absent.
        exists: bool,
    },
    /// `Add` with the option `LIMIT`, and perhaps `NX`. It cannot be outside an isolated block.
    AddLimited {
        /// As for `Add`.
        time: Option<u64>,
        /// As for `Add`.
        data: Bytes,
        /// As for `AddWith`.
        if_absent: bool,
        /// The block is refused if the link is new, and the list that the client named has this many links or more.
        limit: u64,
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

impl Operation {
    /// The block, whether it is plain or isolated.
    pub fn block(&self) -> Option<&Block> {
        if let Operation::Block(block) | Operation::Isolated(block) = self { Some(block) } else { None }
    }

    /// Whether a write of this kind can be [fenced](Operation::Fenced).
    pub fn takes_fence(&self) -> bool {
        matches!(
            self,
            Operation::Object { edit: ObjectEdit::Put { .. } | ObjectEdit::Delete, .. }
                | Operation::Link { edit: LinkEdit::Add { .. } | LinkEdit::Delete, .. }
        )
    }

    /// Whether the operation lets a tool scan its shard.
    pub fn opens_view(&self) -> bool {
        use AdminCommand::{OpenCut, OpenReadView};
        matches!(self, Operation::AdminCommand { admin_command: OpenReadView | OpenCut(_), .. })
    }

    /// Whether a write of this kind can be [watched](Operation::Watched).
    pub fn takes_watch(&self) -> bool {
        self.takes_fence() || matches!(self, Operation::Object { edit: ObjectEdit::PutWithTtl { .. }, .. })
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
}

impl BlockWrite {
    /// Returns `None` if a block may not hold the operation. The shard of a new id is left at 0.
    pub fn new(operation: Operation) -> Option<BlockWrite> {
        match operation {
            Operation::Add { kind, data } => Some(BlockWrite::Add { shard: 0, kind, data }),
            Operation::AddWithTtl { kind, data, ttl } => {
                Some(BlockWrite::AddWithTtl { shard: 0, kind, data, ttl })
            }
            Operation::NewId => Some(BlockWrite::NewId { shard: 0 }),
            Operation::Object { id, if_version, edit } => Some(BlockWrite::Object { id, if_version, edit }),
            Operation::Link { id1, kind, id2, edit } => match edit {
                LinkEdit::Add { .. }
                | LinkEdit::AddWith { .. }
                | LinkEdit::AddLimited { .. }
                | LinkEdit::Increment(_)
                | LinkEdit::Check { .. }
                | LinkEdit::Delete
                | LinkEdit::Retype(_) => Some(BlockWrite::Link { id1, kind, id2, edit }),
                LinkEdit::AddIf { .. } => None,
            },
            Operation::Block(_)
            | Operation::Isolated(_)
            | Operation::Purge(_)
            | Operation::Replace(_)
            | Operation::Place(_)
            | Operation::Fenced { .. }
            | Operation::Watched { .. }
            | Operation::Define { .. }
            | Operation::DefineLost { .. }
            | Operation::AdminCommand { .. }
            | Operation::Load(_)
            | Operation::Reconfigure { .. } => None,
        }
    }

    /// Where the follower records the shard that it has chosen, if the write hands out an id.
    pub fn shard_of_new_id(&mut self) -> Option<&mut ShardId> {
        match self {
            BlockWrite::Add { shard, .. }
            | BlockWrite::AddWithTtl { shard, .. }
            | BlockWrite::NewId { shard } => Some(shard),
            BlockWrite::Object { .. } | BlockWrite::Link { .. } => None,
        }
    }

    /// The argument of the write's `LIMIT`, if it has one.
    pub fn limit(&self) -> Option<u64> {
        if let BlockWrite::Link { edit: LinkEdit::AddLimited { limit, .. }, .. } = *self {
            Some(limit)
        } else {
            None
        }
    }

    /// What the write does once its `LIMIT`, if it has one, has been found to hold.
    pub fn without_limit(self) -> BlockWrite {
        let BlockWrite::Link { id1, kind, id2, edit: LinkEdit::AddLimited { time, data, if_absent, .. } } =
            self
        else {
            return self;
        };
        let edit = if if_absent {
            LinkEdit::AddWith { time, data, if_absent, keep: None }
        } else {
            LinkEdit::Add { time, data }
        };
        BlockWrite::Link { id1, kind, id2, edit }
    }

    /// The same write as it would be outside a block.
    pub fn to_operation(&self) -> Operation {
        match self.clone() {
            BlockWrite::Add { kind, data, .. } => Operation::Add { kind, data },
            BlockWrite::AddWithTtl { kind, data, ttl, .. } => Operation::AddWithTtl { kind, data, ttl },
            BlockWrite::NewId { .. } => Operation::NewId,
            BlockWrite::Object { id, if_version, edit } => Operation::Object { id, if_version, edit },
            BlockWrite::Link { id1, kind, id2, edit } => Operation::Link { id1, kind, id2, edit },
        }
    }
}
