//! What the records of isolated blocks take, and what a command would add to that.
//!
//! Applying never looks at a node's memory, since every replica must decide alike. A primary does, before it logs a command.

use std::collections::BTreeMap;
use std::ops::{AddAssign, SubAssign};

use liana_engine::Engine;
use liana_model::access::{Cost, Target};
use liana_model::block::{Block, BlockWrite, MAX_MERGED_BYTES};
use liana_model::cluster::Topology;
use liana_model::command::{Command, OutboxWrite, Write};
use liana_model::isolation::{PATIENCE, Roles, Share, Step};
use liana_model::list::Link;
use liana_model::object::MAX_DATA;
use liana_model::pipeline::Handling;
use liana_model::{Id, Key, ShardId};

use super::lock_table::Claimant;
use super::locks::Locks;
use super::records::{Opened, Piece, Work, locks_of_command};
use crate::StateMachine;

/// The memory of a record apart from its writes, with its places in the tables.
const RECORD_BYTES: usize = 768;
/// The memory of a write or of a link's side, apart from its data. Most of it is that of its locks.
const WRITE_BYTES: usize = 640;
/// The weight of a parked write, apart from its data.
const WRITE_WEIGHT: usize = 1024;
/// A block's retypes count for no more than this. It is enough to keep a node from opening two such blocks, and leaves room for the pieces
/// of one.
const MAX_MOVED_BYTES: usize = 16 << 20;
/// While a shard's records could write more than this, any of its entries may be [large](crate::large_entries).
const LARGE_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct Footprint {
    /// The size by which a shard limits its own records. It decides outcomes, and so is frozen with the formats.
    pub nominal: usize,
    /// About how much memory they take.
    memory: usize,
    /// At most how much data they will write.
    output: usize,
}

impl Footprint {
    fn of(nominal: usize, writes: usize, cost: Cost) -> Footprint {
        let memory = RECORD_BYTES + writes * WRITE_BYTES + cost.bytes;
        Footprint { nominal, memory, output: cost.bytes + cost.retypes * Link::MAX_DATA }
    }

    fn of_piece(roles: &Roles, share: &Share) -> Footprint {
        let writes = match share {
            Share::Writes(writes) => writes.len(),
            Share::Inverses(sides) => sides.len(),
        };
        let cost = share.cost();
        let own = Footprint::of(cost.footprint(), writes, cost);
        Footprint {
            memory: own.memory + bytes_of_roles(roles.shards.len(), roles.items.as_ref().map_or(0, Vec::len)),
            ..own
        }
    }

    fn of_parked(write: &Write) -> Footprint {
        let (writes, cost) =
            (write.operation.block().map_or(1, |it| it.0.len()), write.operation.access().cost());
        Footprint::of(cost.footprint(), writes, cost)
    }

    /// Only its opener can turn a block away cheaply, so that shard is charged for what all the others will hold. Each write has up to
    /// two sides. Each piece has the roles, and so have its `Prepare` and its vote. The data of a retyped link with an inverse is in a
    /// `Prepare` and a piece too, and its size is not known yet.
    fn of_opened(block: &Block, shards: usize) -> Footprint {
        let (nominal, sides) =
            (block.0.iter().map(|write| write.access().cost.bytes).sum(), 2 * block.0.len());
        let pieces = shards + block.0.len().min(shards * shards);
        let of_piece =
            RECORD_BYTES + 3 * bytes_of_roles(shards, block.written_items().map_or(0, |it| it.len()));
        let moves_two_sides = |write: &&BlockWrite| matches!(write.access().target, Target::Link { kind, new_kind: Some(_), .. } if kind.inverse.is_some());
        let moved = MAX_MOVED_BYTES.min(2 * Link::MAX_DATA * block.0.iter().filter(moves_two_sides).count());
        let memory = 3 * nominal + moved + sides * WRITE_BYTES + pieces * of_piece;
        Footprint { nominal, memory, output: 0 }
    }
}

fn bytes_of_roles(shards: usize, items: usize) -> usize {
    2 * shards * size_of::<ShardId>() + items * size_of::<Key>()
}

impl AddAssign for Footprint {
    fn add_assign(&mut self, other: Footprint) {
        self.nominal += other.nominal;
        self.memory += other.memory;
        self.output += other.output;
    }
}

impl SubAssign for Footprint {
    fn sub_assign(&mut self, other: Footprint) {
        self.nominal -= other.nominal;
        self.memory -= other.memory;
        self.output -= other.output;
    }
}

impl Piece {
    pub(super) fn footprint(&self) -> Footprint {
        Footprint::of_piece(&self.roles, &self.share)
    }
}

impl Opened {
    pub(super) fn footprint(&self) -> Footprint {
        self.block.as_ref().map(|block| Footprint::of_opened(block, self.shards)).unwrap_or_default()
    }
}

impl Work {
    /// What a plain block's write counts towards the [room](super::overflow) in memory. It is frozen with the formats.
    pub(super) fn weight(&self) -> usize {
        let Work::Part { part, .. } = self else { return 0 };
        part.writes.iter().map(|(_, write)| WRITE_WEIGHT + write.access().cost.bytes).sum()
    }

    pub(super) fn footprint(&self) -> Footprint {
        match self {
            Work::Command(write, _) | Work::Relayed(write) => Footprint::of_parked(write),
            Work::Part { part, .. } => {
                let costs = || part.writes.iter().map(|(_, write)| write.access().cost);
                Footprint::of(costs().map(Cost::footprint).sum(), part.writes.len(), costs().sum())
            }
            Work::Expiry(_) | Work::PurgeDelete(..) => {
                Footprint { memory: RECORD_BYTES + WRITE_BYTES, ..Footprint::default() }
            }
        }
    }
}

impl StateMachine {
    /// About how much memory the shard's locks, open blocks and parked writes take.
    pub fn lock_memory(&self) -> usize {
        self.isolation.footprint.memory
    }

    /// Whether the oldest piece has outlasted every timer, so that the shard's records stay until some other shard returns.
    pub fn are_locks_stuck(&self) -> bool {
        let now = self.applied.watermark.age.saturating_add(self.isolation.stopped);
        self.isolation
            .pieces
            .values()
            .next()
            .is_some_and(|piece| now.saturating_sub(piece.since) >= 2 * PATIENCE)
    }

    /// About how much the command would add to [`StateMachine::lock_memory`], if it were applied now.
    #[inline]
    pub fn lock_memory_for(&self, command: &Command, topology: &Topology, engine: &dyn Engine) -> usize {
        let of_row = |row: &OutboxWrite| {
            let Some((roles, share)) = row.step().and_then(Step::piece) else { return 0 };
            let writes = if let Share::Writes(writes) = share { &writes[..] } else { &[] };
            let merged = self.merged_bytes(writes.iter().map(|(_, write)| write), topology, engine);
            Footprint::of_piece(roles, share).memory + merged
        };
        if let Command::Delivery { writes, .. } = command {
            return writes.iter().map(of_row).sum();
        }
        let Some(write) = command.as_write() else { return 0 };
        let pipelining = command.pipelining();
        if let Some(block) = write.operation.block()
            && (pipelining.is_some_and(|it| it.handling == Handling::InLine)
                || write.operation.takes_locks(topology))
        {
            let merged = self.merged_bytes(block.0.iter(), topology, engine);
            return Footprint::of_opened(block, block.shards(topology).len()).memory + merged;
        }
        let locks = || locks_of_command(write, pipelining, Locks::new(topology, self.prefix.shard));
        let must_wait = self.isolation.has_locks()
            && self.isolation.locks.is_in_way(Claimant::NEWCOMER, locks().as_slice());
        if must_wait { Footprint::of_parked(write).memory } else { 0 }
    }

    /// Each merge of a piece becomes a whole object when the piece gets its locks. This must not wait for the disk, so an object that is
    /// not in memory counts as one of the largest.
    fn merged_bytes<'a>(
        &self,
        writes: impl Iterator<Item = &'a BlockWrite> + Clone,
        topology: &Topology,
        engine: &dyn Engine,
    ) -> usize {
        let own_objects = writes.filter_map(|write| {
            let BlockWrite::Object { id, .. } = *write else { return None };
            (topology.shard_of(id) == self.prefix.shard).then_some((id, write))
        });
        let ids = Vec::from_iter(own_objects.clone().filter(|(_, write)| write.is_merge()).map(|(id, _)| id));
        if ids.is_empty() {
            return 0;
        }
        let mut sizes = BTreeMap::from_iter(ids.into_iter().map(|id| (id, MAX_DATA)));
        let (keys, mut stored): (Vec<_>, Vec<_>) =
            sizes.iter_mut().map(|(&id, size)| (self.prefix.item(Key::object(id)), size)).unzip();
        engine.get_from_memory(&keys, &mut |at, row| {
            *stored[at] = row.map_or(0, <[u8]>::len);
            true
        });
        let after = |(id, write): (Id, &BlockWrite)| {
            let size = sizes.get_mut(&id)?;
            *size = MAX_DATA.min(*size + write.data_len());
            write.is_merge().then_some(*size)
        };
        own_objects.filter_map(after).sum::<usize>().min(MAX_MERGED_BYTES)
    }

    /// Whether the next entry may write much data. A step of a few bytes, or a timer, can set off all that the records hold.
    pub fn next_is_large(&self) -> bool {
        self.lookahead.next_is_large()
            || self.isolation.footprint.output > LARGE_BYTES
            || !self.isolation.overflow.is_empty()
    }
}
