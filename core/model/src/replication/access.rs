//! The one description of each write: what it names, whether it has a condition, and what it costs.
//!
//! Only the parser, the validation of a follower's messages and the state machine need to know one command from another.
//! Everything between them reads [`Operation::access`]:
//!
//! | Reader | What it takes |
//! |---|---|
//! | Routing, outbox limits and disk space | The [shards](Access::shards) of the [`Target`] |
//! | The order of a connection's writes | Its [`Subject`]s |
//! | Prefetch, and a follower's record of what it has written | Its [items](Target::items) |
//! | The choice of a block's coordinator, and relays | [`SingleAccess::is_conditional`] |
//! | The limits of queues, blocks, log entries and deliveries | The [`Cost`] |
//! | Upgrades | [`SingleAccess::format`] |
//!
//! A description has no default, so a new write does not compile until it has answered each question. Making one allocates
//! nothing. It is inlined, so a reader pays only for the part that it uses.

use std::iter::Sum;

use smallvec::{SmallVec, smallvec};

use super::operation::{AdminCommand, Block, BlockWrite, LinkEdit, ObjectEdit, Operation};
use crate::catalog::LinkType;
use crate::format::Format;
use crate::load::{Load, LoadCommand};
use crate::purge::PurgeTarget;
use crate::{Id, Key, ShardId};

/// A generous estimate of the bytes that a write takes besides its data.
pub(super) const WRITE_HEADER_BYTES: usize = 64;
/// The most that a link's id2, time and length take.
const LINK_HEADER_BYTES: usize = 24;
/// The memory that a node needs to track an unanswered write, beyond the write's own size.
const OVERHEAD: usize = 448;

/// Describes an [`Operation`].
#[derive(Clone, Copy, Debug)]
pub enum Access<'a> {
    /// Any operation but a block.
    Single(SingleAccess),
    /// A block, which is described by its writes.
    Block(&'a Block),
}

/// Describes one write, alone or in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SingleAccess {
    /// What the write names.
    pub target: Target,
    /// What it may do to that.
    pub action: Action,
    /// The write can be refused because of what it finds in the graph.
    /// In a plain block, its shard must therefore be the coordinator.
    pub is_conditional: bool,
    /// The log may turn the write away for the moment and yet make the next, as when an entry has cost too much. Such a
    /// write keeps its order only as part of a [run](crate::pipeline).
    pub may_be_turned_away: bool,
    /// What the write counts towards limits.
    pub cost: Cost,
    /// The first format that has the write. Followers and leaders refuse it until the cluster has reached that format,
    /// because a replica of an earlier release could not decode it.
    pub format: Format,
}

/// What a write names. Its shards, items and subjects all follow from this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// An object whose id the shard chooses. Outside a block, any shard can take the write, so none is named.
    NewObject(Option<ShardId>),
    /// The same, for an id without an object.
    NewId(Option<ShardId>),
    /// An object.
    Object(Id),
    /// A link and its inverse. With `new_kind`, also the link of that type between the same ids, and its inverse.
    #[expect(missing_docs, reason = "the variant's comment says it")]
    Link { id1: Id, kind: LinkType, id2: Id, new_kind: Option<LinkType> },
    /// One list, or an object with all of its lists.
    Purge(PurgeTarget),
    /// What this key shard remembers of [another write's new ids](crate::once).
    Placement(ShardId),
    /// The catalog's link types.
    LinkTypes,
    /// The catalog's cluster config.
    ClusterConfig,
    /// A shard as a whole.
    Shard(ShardId, AdminCommand),
    /// A shard's part of a [bulk load](crate::load).
    Load(ShardId),
}

/// What a write may do to objects and links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// It may make the graph larger, so it is refused when the disks are nearly full.
    Store,
    /// It can only make the graph smaller.
    Delete,
    /// It changes none of them.
    Nothing,
}

/// What it means for two writes to name *the same item*: a connection's writes that share a subject take effect in the
/// order sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    /// An object.
    Object(Id),
    /// The links between two ids, of which the lower comes first. Type and direction are ignored, since an inverse or a
    /// change of type reaches other lists.
    Link(Id, Id),
    /// All the links of an id. It overlaps every [`Subject::Link`] with that id.
    Lists(Id),
}

/// What a write, a row of an outbox or a command counts towards limits. It is known before any row is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// About how many bytes it takes in a message or a log.
    pub bytes: usize,
    /// How many stored links it moves. Each is small in the log, but has up to 64 KiB of data.
    pub retypes: usize,
    /// How many stored objects it parses and rewrites. Each has up to a megabyte.
    pub merges: usize,
    /// At most how many ids it hands out.
    pub new_ids: usize,
}

impl Operation {
    /// Describes the operation.
    #[inline(always)]
    pub fn access(&self) -> Access<'_> {
        let outside_graph = SingleAccess::outside_graph;
        Access::Single(match self {
            Operation::Block(block) | Operation::Isolated(block) => return Access::Block(block),
            Operation::Add { kind: _, data } => SingleAccess::of_new_object(None, data),
            Operation::AddWithTtl { kind: _, data, ttl: _ } => {
                SingleAccess { format: Format::FLEET, ..SingleAccess::of_new_object(None, data) }
            }
            Operation::NewId => SingleAccess::of_new_id(None),
            Operation::Object { id, if_version, edit } => edit.access(*id, if_version.is_some()),
            Operation::Link { id1, kind, id2, edit } => edit.access(*id1, *kind, *id2, false),
            Operation::Purge(target) => SingleAccess {
                target: Target::Purge(*target),
                action: Action::Delete,
                is_conditional: false,
                may_be_turned_away: true,
                cost: Cost::of_write(0),
                format: Format::FIRST,
            },
            Operation::Replace(replacement) => SingleAccess {
                target: Target::Purge(replacement.target()),
                action: if replacement.links.is_empty() { Action::Delete } else { Action::Store },
                is_conditional: false,
                may_be_turned_away: true,
                cost: Cost::of_write(replacement.data_len() + replacement.links.len() * LINK_HEADER_BYTES),
                format: Format::EXACT,
            },
            Operation::Fenced { fence: _, write } => {
                let write = write.access();
                let cost = Cost { bytes: WRITE_HEADER_BYTES + write.cost.bytes, ..write.cost };
                SingleAccess { cost, format: write.format.max(Format::SAFEGUARDS), ..write }
            }
            Operation::Watched { watch: _, write } => {
                SingleAccess { is_conditional: true, format: Format::FLEET, ..write.access() }
            }
            Operation::Place(placement) => {
                let bytes = size_of_val(&placement.shards[..]);
                outside_graph(Target::Placement(placement.key_shard), bytes, Format::SAFEGUARDS)
            }
            Operation::Define { .. } => outside_graph(Target::LinkTypes, 0, Format::FIRST),
            Operation::DefineLost { .. } => outside_graph(Target::LinkTypes, 0, Format::SAFEGUARDS),
            Operation::Reconfigure { config } => {
                outside_graph(Target::ClusterConfig, config.len(), Format::FIRST)
            }
            Operation::Load(Load { shard, number: _, command }) => {
                let fills_disk = matches!(command, LoadCommand::Stage(..) | LoadCommand::Advance(_));
                let action = if fills_disk { Action::Store } else { Action::Nothing };
                SingleAccess {
                    action,
                    ..outside_graph(Target::Load(*shard), command.data_len(), Format::FLEET)
                }
            }
            Operation::AdminCommand { shard, admin_command } => {
                outside_graph(Target::Shard(*shard, *admin_command), 0, admin_command.format())
            }
        })
    }

    /// The first format that has the operation, and all of its writes.
    #[inline]
    pub fn format(&self) -> Format {
        let own = if matches!(self, Operation::Isolated(_)) { Format::EXACT } else { Format::FIRST };
        self.access().writes().map(|write| write.format).fold(own, Format::max)
    }

    /// See [`Cost::bytes`].
    pub fn size(&self) -> usize {
        self.access().cost().bytes
    }

    /// See [`Cost::footprint`].
    pub fn footprint(&self) -> usize {
        self.access().cost().footprint()
    }

    /// How many ids the operation hands out.
    pub fn new_ids(&self) -> usize {
        self.access().cost().new_ids
    }
}

impl BlockWrite {
    /// Describes the write.
    #[inline(always)]
    pub fn access(&self) -> SingleAccess {
        match self {
            BlockWrite::Add { shard, kind: _, data } => SingleAccess::of_new_object(Some(*shard), data),
            BlockWrite::AddWithTtl { shard, kind: _, data, ttl: _ } => {
                SingleAccess { format: Format::FLEET, ..SingleAccess::of_new_object(Some(*shard), data) }
            }
            BlockWrite::NewId { shard } => SingleAccess::of_new_id(Some(*shard)),
            BlockWrite::Object { id, if_version, edit } => edit.access(*id, if_version.is_some()),
            BlockWrite::Link { id1, kind, id2, edit } => edit.access(*id1, *kind, *id2, true),
        }
    }

    /// See [`SingleAccess::is_conditional`].
    pub fn is_conditional(&self) -> bool {
        self.access().is_conditional
    }

    /// Whether the write hands out an id.
    pub fn is_new_id(&self) -> bool {
        self.access().cost.new_ids > 0
    }

    /// Whether the write parses and rewrites a stored object.
    pub fn is_merge(&self) -> bool {
        self.access().cost.merges > 0
    }

    /// The length of the write's data, which counts towards [`MAX_BYTES`](crate::block::MAX_BYTES).
    pub fn data_len(&self) -> usize {
        self.access().cost.bytes - WRITE_HEADER_BYTES
    }
}

impl ObjectEdit {
    #[inline(always)]
    fn access(&self, id: Id, has_if_version: bool) -> SingleAccess {
        use Action::{Delete, Nothing, Store};
        let (action, is_conditional, cost, format) = match self {
            ObjectEdit::Put { kind: _, data, keep_type } => {
                (Store, *keep_type, Cost::of_write(data.len()), Format::FIRST)
            }
            ObjectEdit::PutWithTtl { kind: _, data, keep_type, ttl: _ } => {
                (Store, *keep_type, Cost::of_write(data.len()), Format::FLEET)
            }
            ObjectEdit::Update(data) => (Store, false, Cost::of_write(data.len()), Format::FIRST),
            ObjectEdit::Merge(patch) => {
                (Store, true, Cost { merges: 1, ..Cost::of_write(patch.len()) }, Format::FIRST)
            }
            ObjectEdit::Delete => (Delete, false, Cost::of_write(0), Format::FIRST),
            ObjectEdit::Check(_) => (Nothing, true, Cost::of_write(0), Format::EXACT),
        };
        let is_conditional = is_conditional || has_if_version;
        // Every edit reads the stored object, which counts towards its entry's limit.
        SingleAccess {
            target: Target::Object(id),
            action,
            is_conditional,
            may_be_turned_away: true,
            cost,
            format,
        }
    }
}

impl LinkEdit {
    #[inline(always)]
    fn access(&self, id1: Id, kind: LinkType, id2: Id, is_in_block: bool) -> SingleAccess {
        use Action::{Delete, Nothing, Store};
        let (new_kind, action, is_conditional, cost, format) = match self {
            LinkEdit::Add { time: _, data } => {
                (None, Store, false, Cost::of_write(data.len()), Format::FIRST)
            }
            LinkEdit::AddIf { time: _, data, expected: _ } => {
                (None, Store, true, Cost::of_write(data.len()), Format::SAFEGUARDS)
            }
            LinkEdit::AddWith { time: _, data, if_absent: _, keep: _ } => {
                (None, Store, false, Cost::of_write(data.len()), Format::FLEET)
            }
            LinkEdit::AddLimited { time: _, data, if_absent: _, limit: _ } => {
                (None, Store, true, Cost::of_write(data.len()), Format::EXACT)
            }
            LinkEdit::Increment(_) => {
                (None, Store, false, Cost { retypes: is_in_block.into(), ..Cost::of_write(0) }, Format::FLEET)
            }
            LinkEdit::Check { exists: _ } => (None, Nothing, true, Cost::of_write(0), Format::FLEET),
            LinkEdit::Delete => (None, Delete, false, Cost::of_write(0), Format::FIRST),
            LinkEdit::Retype(new) => {
                (Some(*new), Store, false, Cost { retypes: 1, ..Cost::of_write(0) }, Format::FIRST)
            }
        };
        let target = Target::Link { id1, kind, id2, new_kind };
        // The cost of these edits is limited before they enter the log. An increment moves its link's data as a retype does,
        // but a counter seldom has any. So outside a block it is charged for what it finds.
        let may_be_turned_away = matches!(self, LinkEdit::Increment(_)) && !is_in_block;
        SingleAccess { target, action, is_conditional, may_be_turned_away, cost, format }
    }
}

impl AdminCommand {
    #[inline]
    fn format(self) -> Format {
        use AdminCommand::*;
        match self {
            OpenReadView | DrainOutbox(_) | ReserveIds(_) | CheckArrived(_) | Pause(_) => Format::FIRST,
            RaiseFence(_) | WatchLink(..) | OpenCut(_) | ReadCut { .. } | History => Format::SAFEGUARDS,
            Settle => Format::FLEET,
            ReadSurvivor(..) | ReadLinkVersion(..) => Format::BOUNDED,
        }
    }
}

impl SingleAccess {
    #[inline]
    fn outside_graph(target: Target, data_bytes: usize, format: Format) -> SingleAccess {
        let (action, cost) = (Action::Nothing, Cost::of_write(data_bytes));
        SingleAccess { target, action, is_conditional: false, may_be_turned_away: false, cost, format }
    }

    #[inline]
    fn of_new_object(shard: Option<ShardId>, data: &[u8]) -> SingleAccess {
        SingleAccess {
            target: Target::NewObject(shard),
            action: Action::Store,
            is_conditional: false,
            may_be_turned_away: false,
            cost: Cost { new_ids: 1, ..Cost::of_write(data.len()) },
            format: Format::FIRST,
        }
    }

    #[inline]
    fn of_new_id(shard: Option<ShardId>) -> SingleAccess {
        let object = SingleAccess::of_new_object(shard, &[]);
        SingleAccess { target: Target::NewId(shard), action: Action::Nothing, ..object }
    }
}

impl<'a> Access<'a> {
    /// The write, unless the operation is a block.
    #[inline(always)]
    pub fn single(self) -> Option<SingleAccess> {
        if let Access::Single(write) = self { Some(write) } else { None }
    }

    /// The one write, or the block's writes in their order.
    #[inline(always)]
    pub fn writes(self) -> impl Iterator<Item = SingleAccess> + 'a {
        let (single, of_block) = match self {
            Access::Single(write) => (Some(write), &[][..]),
            Access::Block(block) => (None, &block.0[..]),
        };
        single.into_iter().chain(of_block.iter().map(BlockWrite::access))
    }

    /// The cost of the whole operation.
    #[inline(always)]
    pub fn cost(self) -> Cost {
        match self {
            Access::Single(write) => write.cost,
            Access::Block(block) => {
                block.0.iter().map(|write| write.access().cost).chain([Cost::of_write(0)]).sum()
            }
        }
    }

    /// The subjects of all the writes, in order, and each once.
    pub fn subjects(self) -> SmallVec<[Subject; 1]> {
        match self {
            Access::Single(write) => write.target.subjects().collect(),
            Access::Block(block) => {
                let mut subjects = SmallVec::with_capacity(block.0.len());
                subjects.extend(self.writes().flat_map(|write| write.target.subjects()));
                subjects.sort_unstable();
                subjects.dedup();
                subjects.shrink_to_fit();
                subjects
            }
        }
    }

    /// Whether the operation may make the graph larger.
    #[inline]
    pub fn adds_data(self) -> bool {
        self.writes().any(|write| write.action == Action::Store)
    }

    /// Whether only an admin may ask for the operation. These are also the only operations that the catalog's shard takes.
    #[inline]
    pub fn needs_admin(self) -> bool {
        self.single().is_some_and(|write| write.target.needs_admin())
    }

    /// Whether the operation adds a link type to the catalog.
    #[inline]
    pub fn defines_type(self) -> bool {
        self.single().is_some_and(|write| matches!(write.target, Target::LinkTypes))
    }
}

impl Target {
    /// The subjects, in order. Only the purge of an object has more than one.
    #[inline]
    pub fn subjects(self) -> impl Iterator<Item = Subject> {
        let (item, lists) = match self {
            Target::Object(id) => (Some(Subject::Object(id)), None),
            Target::Link { id1, kind: _, id2, new_kind: _ } => {
                (Some(Subject::Link(id1.min(id2), id1.max(id2))), None)
            }
            Target::Purge(PurgeTarget { id, kind }) => {
                (kind.is_none().then_some(Subject::Object(id)), Some(Subject::Lists(id)))
            }
            Target::NewObject(_) | Target::NewId(_) | Target::Placement(_) => (None, None),
            Target::LinkTypes | Target::ClusterConfig | Target::Shard(..) | Target::Load(_) => (None, None),
        };
        item.into_iter().chain(lists)
    }

    /// The objects and lists that the write may change as it is applied, or whose state its reply reveals. The one that the
    /// client named comes first. A new object is left out, since it has no id yet.
    #[inline]
    pub fn items(self) -> SmallVec<[Key; 4]> {
        match self {
            Target::Object(id) => smallvec![Key::object(id)],
            Target::Purge(target) => smallvec![target.key()],
            Target::Link { id1, kind, id2, new_kind } => {
                let mut lists = SmallVec::new();
                for kind in std::iter::once(kind).chain(new_kind) {
                    lists.push(Key::list(id1, kind.id));
                    lists.extend(kind.inverse.map(|inverse| Key::list(id2, inverse)));
                }
                lists
            }
            Target::NewObject(_) | Target::NewId(_) | Target::Placement(_) => SmallVec::new(),
            Target::LinkTypes | Target::ClusterConfig | Target::Shard(..) | Target::Load(_) => {
                SmallVec::new()
            }
        }
    }

    #[inline]
    fn needs_admin(self) -> bool {
        match self {
            Target::Object(_) | Target::Link { .. } | Target::Purge(_) => false,
            Target::NewObject(_) | Target::NewId(_) | Target::Placement(_) => false,
            Target::LinkTypes | Target::ClusterConfig | Target::Shard(..) | Target::Load(_) => true,
        }
    }
}

impl Cost {
    /// The cost of something that takes this much room, and rewrites no stored data.
    #[inline]
    pub(super) fn of_bytes(bytes: usize) -> Cost {
        Cost { bytes, retypes: 0, merges: 0, new_ids: 0 }
    }

    /// The same, for a write with this much data.
    #[inline]
    pub(super) fn of_write(data_bytes: usize) -> Cost {
        Cost::of_bytes(WRITE_HEADER_BYTES + data_bytes)
    }

    /// About how much memory a node needs for the write until it is answered.
    #[inline]
    pub fn footprint(self) -> usize {
        self.bytes + OVERHEAD
    }
}

impl Sum for Cost {
    #[inline]
    fn sum<I: Iterator<Item = Cost>>(costs: I) -> Cost {
        costs.fold(Cost::of_bytes(0), |total, cost| Cost {
            bytes: total.bytes + cost.bytes,
            retypes: total.retypes + cost.retypes,
            merges: total.merges + cost.merges,
            new_ids: total.new_ids + cost.new_ids,
        })
    }
}
