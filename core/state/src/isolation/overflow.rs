//! Keeps on disk the parked writes of plain blocks that have no room in memory. It is new in format 14.
//!
//! Such a write is committed, so it cannot be refused, and it waits for as long as the lock's decider is away. To stop its delivery
//! would stop the rows that free the lock. So once an item's queue is long, its further writes go to the shard's *overflow*, which is
//! one queue of rows. They return in their order, with their tickets, as the writes before them make room.
//!
//! An index on disk has the last ticket that claims each resource there. So a later write to the same item keeps its place, and
//! a write to any other item does not wait.

use liana_engine::{CopyPrefix, RawKey, Result, Space, WriteBatch};
use liana_model::format::Format;
use liana_model::isolation::Ticket;
use liana_model::limit::Limit;
use serde::{Deserialize, Serialize};

use super::lock_table::Claimant;
use super::locks::{Lock, Mode, Resource};
use super::records::{Isolation, Parked, Work};
use super::table::key_of_record;
use crate::applier::Applier;

/// The [weights](Work::weight) of the plain blocks' writes that wait in memory: for one resource, and in a whole shard.
const MAX_FOR_RESOURCE: Limit = Limit::new("the parked parts of an item", 256 << 10, 2 << 10);
const MAX_FOR_SHARD: Limit = Limit::new("the parked parts of a shard", 1 << 20, 4 << 10);

/// The kinds of the queue's rows, and of the index's.
const QUEUE: u8 = b'q';
const INDEX: u8 = b'i';

/// A shard has this record while its overflow is not empty.
#[derive(Serialize, Deserialize)]
pub(crate) struct Overflow {
    /// The number of the first row, and of the one after the last.
    start: u64,
    end: u64,
    first: Claim,
    /// No write that has been in the queue has a lower [cut](Work::Part).
    lowest_cut: u64,
}

/// What decides whether a write may wait in memory.
#[derive(Serialize, Deserialize)]
struct Claim {
    ticket: Ticket,
    locks: Vec<Lock>,
    weight: usize,
}

/// A row of the index. A ticket that is below the first write's has left the queue.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LastClaims {
    exclusive: Ticket,
    any: Ticket,
}

impl Overflow {
    pub(super) fn len(&self) -> usize {
        (self.end - self.start) as usize
    }

    pub(super) fn lowest_cut(&self) -> u64 {
        self.lowest_cut
    }
}

impl Applier<'_> {
    /// Whether a write in the overflow that is older than `ticket` may need a rival of one of these locks.
    pub(super) fn is_behind_overflow(&self, ticket: Ticket, locks: &[Lock]) -> Result<bool> {
        let Some(Overflow { first, .. }) = self.isolation.overflow().filter(|it| it.first.ticket < ticket)
        else {
            return Ok(false);
        };
        for &(resource, mode) in locks {
            let last = self.last_claims(resource)?;
            if first.ticket <= if mode == Mode::Exclusive { last.any } else { last.exclusive } {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Parks a plain block's writes, in memory or on disk.
    pub(super) fn park_part(&mut self, work: Work, cut: u64) -> Result<Ticket> {
        let parked = Parked { work, since: self.lock_clock() };
        let ticket = self.next_version();
        let claim = self.claim_of(ticket, &parked.work);
        if self.applied.format < Format::BOUNDED
            || (self.isolation.has_room_for_part(&claim) && !self.is_behind_overflow(ticket, &claim.locks)?)
        {
            self.isolation.add_parked(ticket, parked, self.no_locks());
            return Ok(ticket);
        }
        for &(resource, mode) in &claim.locks {
            let exclusive =
                if mode == Mode::Exclusive { ticket } else { self.last_claims(resource)?.exclusive };
            self.rows.save(self.index_row(resource), &LastClaims { exclusive, any: ticket });
        }
        let empty = Overflow { start: 0, end: 0, first: claim, lowest_cut: cut };
        let overflow = self.isolation.overflow.remove(()).unwrap_or(empty);
        self.rows.save(queue_row(self.prefix, overflow.end), &(ticket, parked));
        let lowest_cut = overflow.lowest_cut.min(cut);
        self.isolation.overflow.insert((), Overflow { end: overflow.end + 1, lowest_cut, ..overflow });
        Ok(ticket)
    }

    /// Takes writes from the overflow, as long as each has room to wait or can be made at once. Returns whether it took any.
    pub(super) fn take_from_overflow(&mut self) -> Result<bool> {
        let mut has_taken = false;
        while let Some(Overflow { first, .. }) =
            self.isolation.overflow().filter(|_| !self.has_worked_enough())
            && (self.isolation.has_room_for_part(first)
                || !self.keeps_part_waiting(first.ticket, &first.locks))
        {
            let ticket = first.ticket;
            self.metered(|it| {
                let Some(parked) = it.pop_overflow()? else { return Ok(()) };
                it.isolation.add_parked(ticket, parked, it.no_locks());
                it.resume_if_free(ticket)
            })?;
            has_taken = true;
        }
        if has_taken {
            // The index does not say which writes a waiter is behind, so it waits until the queue has passed its own ticket.
            self.isolation.locks.reconsider_all();
        }
        Ok(has_taken)
    }

    /// A row is missing only if a recovery has accepted its loss.
    fn pop_overflow(&mut self) -> Result<Option<Parked>> {
        let overflow = self.isolation.overflow.remove(()).expect("the overflow is not empty");
        let popped = self.read_queue(overflow.start)?;
        self.rows.delete(queue_row(self.prefix, overflow.start));
        for &(resource, _) in &overflow.first.locks {
            if self.last_claims(resource)?.any == overflow.first.ticket {
                self.rows.delete(self.index_row(resource));
            }
        }
        for start in overflow.start + 1..overflow.end {
            if let Some((ticket, Parked { work, .. })) = self.read_queue(start)? {
                let first = self.claim_of(ticket, &work);
                self.isolation.overflow.insert((), Overflow { start, first, ..overflow });
                break;
            }
        }
        Ok(popped.map(|(_, parked)| parked))
    }

    fn read_queue(&self, number: u64) -> Result<Option<(Ticket, Parked)>> {
        self.rows.load(queue_row(self.prefix, number))
    }

    fn claim_of(&self, ticket: Ticket, work: &Work) -> Claim {
        Claim { ticket, locks: work.locks(self.no_locks()).into_vec(), weight: work.weight() }
    }

    fn last_claims(&self, resource: Resource) -> Result<LastClaims> {
        Ok(self.rows.load(self.index_row(resource))?.unwrap_or_default())
    }

    fn index_row(&self, resource: Resource) -> RawKey {
        key_of_record(self.prefix, INDEX, &resource)
    }
}

impl Isolation {
    pub(super) fn overflow(&self) -> Option<&Overflow> {
        self.overflow.get(&())
    }

    /// Only the older writes count. A younger one may be waiting for this one, and would never make room.
    fn has_room_for_part(&self, Claim { ticket, locks, weight }: &Claim) -> bool {
        let older = || self.part_weights.range(..ticket);
        let weight_on = |resource| -> usize {
            let claimants = self
                .locks
                .rivals((resource, Mode::Exclusive), Claimant::Parked(0)..Claimant::Parked(*ticket));
            claimants.filter_map(|claimant| self.part_weights.get(&claimant.ticket()?)).sum()
        };
        let mut resources = locks.iter().map(|lock| lock.0).filter(|&it| it != Resource::ParkedParts);
        !resources.any(|resource| MAX_FOR_RESOURCE.is_passed_by(weight + weight_on(resource)))
            && !MAX_FOR_SHARD.is_passed_by(weight + older().map(|(_, weight)| weight).sum::<usize>())
    }

    /// Damage may have taken the record, and left the rows.
    pub(super) fn drop_overflow(&mut self, prefix: CopyPrefix, batch: &mut WriteBatch) {
        self.overflow.remove(());
        [QUEUE, INDEX].into_iter().for_each(|kind| batch.clear(Space::Graph, prefix.isolation_records(kind)));
    }
}

fn queue_row(prefix: CopyPrefix, number: u64) -> RawKey {
    prefix.isolation_record(QUEUE, number.into())
}
