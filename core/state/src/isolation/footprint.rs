//! What the records of isolated blocks take, and what a command would add to that.
//!
//! Applying never looks at a node's memory, since every replica must decide alike. A primary does, before it logs a command.

use std::ops::{AddAssign, SubAssign};

use liana_model::access::Cost;
use liana_model::block::Block;
use liana_model::cluster::Topology;
use liana_model::command::{Command, OutboxWrite, Write};
use liana_model::isolation::{Roles, Share, Step};
use liana_model::ledger::MAX_ITEMS;
use liana_model::list::Link;
use liana_model::pipeline::{Handling, Pipelining};
use liana_model::{Key, ShardId};

use super::lock_table::Claimant;
use super::locks::Locks;
use super::records::{Opened, Piece, Work, locks_of_command};
use crate::StateMachine;

/// The memory of a record apart from its writes, with its places in the tables.
const RECORD_BYTES: usize = 768;
/// The memory of a write or of a link's side, apart from its data. Most of it is that of its locks.
const WRITE_BYTES: usize = 640;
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
    /// two sides. Each piece has the roles, and so have its `Prepare` and its vote.
    fn of_opened(block: &Block, shards: usize) -> Footprint {
        let (nominal, sides) =
            (block.0.iter().map(|write| write.access().cost.bytes).sum(), 2 * block.0.len());
        let of_piece = RECORD_BYTES + 3 * bytes_of_roles(shards, sides.min(MAX_ITEMS));
        let memory = 3 * nominal + sides * WRITE_BYTES + sides.min(shards * shards) * of_piece;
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

    /// About how much the command would add to that, if it were applied now.
    #[inline]
    pub fn lock_memory_for(&self, command: &Command, topology: &Topology) -> usize {
        if let Command::Delivery { writes, .. } = command {
            return writes.iter().map(memory_for_row).sum();
        }
        let pipelining =
            if let Command::Pipelined(_, pipelining) = command { Some(*pipelining) } else { None };
        command.as_write().map_or(0, |write| self.memory_for_write(write, pipelining, topology))
    }

    fn memory_for_write(&self, write: &Write, pipelining: Option<Pipelining>, topology: &Topology) -> usize {
        if let Some(block) = write.operation.block()
            && (pipelining.is_some_and(|it| it.handling == Handling::InLine)
                || write.operation.takes_locks(topology))
        {
            return Footprint::of_opened(block, block.shards(topology).len()).memory;
        }
        let locks = || locks_of_command(write, pipelining, Locks::new(topology, self.prefix.shard));
        let must_wait = self.isolation.has_locks()
            && self.isolation.locks.is_in_way(Claimant::NEWCOMER, locks().as_slice());
        if must_wait { Footprint::of_parked(write).memory } else { 0 }
    }

    /// Whether the next entry may write much data. A step of a few bytes, or a timer, can set off all that the records hold.
    pub fn next_is_large(&self) -> bool {
        self.lookahead.next_is_large() || self.isolation.footprint.output > LARGE_BYTES
    }
}

fn memory_for_row(row: &OutboxWrite) -> usize {
    if let Some(Step::Prepare { roles, share, .. }) = row.step() {
        Footprint::of_piece(roles, share).memory
    } else {
        0
    }
}
