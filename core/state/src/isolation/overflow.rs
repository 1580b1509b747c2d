//! Keeps on disk the parked writes of plain blocks that have no room in memory. It is new in format 14.
//!
//! Such a write is committed, so it cannot be refused, and it waits for as long as the lock's decider is away. To stop its delivery
//! would stop the rows that free the lock. So once an item's queue is long, its further writes go to the shard's *overflow*, which has
//! a few queues of rows. They return in their order, with their tickets, as the writes before them make room.
//!
//! The writes of one queue wait for the same deciders, so one that is away holds up only the writes that need it.
//!
//! An index on disk has, for each resource, the last ticket that claims it in each queue. So a later write to the same item keeps its
//! place, and a write to any other item does not wait.

use std::collections::{BTreeMap, BTreeSet};

use liana_engine::{CopyPrefix, RawKey, Result, Space, WriteBatch};
use liana_model::ShardId;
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
/// Each queue keeps its first write's locks in memory. Beyond this many, writes share the last queue, whatever they wait for.
const MAX_QUEUES: QueueId = 64;

/// The kinds of the queues' rows, and of the index's.
const QUEUE: u8 = b'q';
const INDEX: u8 = b'i';

pub(crate) type QueueId = u8;

/// A queue of the overflow that is not empty.
#[derive(Serialize, Deserialize)]
pub(crate) struct Overflow {
    /// The number of the first row, and of the one after the last.
    start: u64,
    end: u64,
    first: Claim,
    /// No write that has been in the queue has a lower [cut](Work::Part).
    lowest_cut: u64,
    /// The shards that decide the blocks for whose locks the writes were waiting when they came.
    deciders: BTreeSet<ShardId>,
}

/// What decides whether a write may wait in memory.
#[derive(Serialize, Deserialize)]
struct Claim {
    ticket: Ticket,
    locks: Vec<Lock>,
    weight: usize,
    behind: Rivals,
}

/// The last write of each queue that must be made before some other write.
type Rivals = BTreeMap<QueueId, Ticket>;

#[derive(Serialize, Deserialize)]
pub(crate) struct QueuedWrite {
    ticket: Ticket,
    behind: Rivals,
    parked: Parked,
}

/// A row of the index has these for each queue. A ticket that is below the first write's has left the queue.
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
        let is_older = |queue: &Overflow| queue.first.ticket < ticket;
        Ok(self.isolation.overflow.values().any(is_older)
            && self.rivals_on_disk(locks)?.keys().any(|id| is_older(&self.isolation.overflow[id])))
    }

    fn rivals_on_disk(&self, locks: &[Lock]) -> Result<Rivals> {
        let mut rivals = Rivals::new();
        for &(resource, mode) in locks.iter().filter(|_| !self.isolation.overflow.is_empty()) {
            for (id, last) in self.last_claims(resource)? {
                let ticket = if mode == Mode::Exclusive { last.any } else { last.exclusive };
                if self.isolation.is_on_disk(id, ticket) {
                    rivals.entry(id).and_modify(|last| *last = ticket.max(*last)).or_insert(ticket);
                }
            }
        }
        Ok(rivals)
    }

    /// Parks a plain block's writes, in memory or on disk.
    pub(super) fn park_part(&mut self, work: Work, cut: u64) -> Result<Ticket> {
        let parked = Parked { work, since: self.lock_clock() };
        let ticket = self.next_version();
        let mut claim = self.claim_of(ticket, &parked.work, Rivals::new());
        claim.behind = self.rivals_on_disk(&claim.locks)?;
        if self.applied.format < Format::BOUNDED
            || (claim.behind.is_empty() && self.isolation.has_room_for_part(&claim))
        {
            self.isolation.add_parked(ticket, parked, self.no_locks());
            return Ok(ticket);
        }
        let deciders = self.isolation.deciders_awaited_by(&claim);
        let id = self.isolation.queue_for(&deciders);
        for &(resource, mode) in &claim.locks {
            let mut claims = self.last_claims(resource)?;
            let last = claims.entry(id).or_default();
            last.any = ticket;
            if mode == Mode::Exclusive {
                last.exclusive = ticket;
            }
            self.rows.save(self.index_row(resource), &claims);
        }
        let write = QueuedWrite { ticket, behind: claim.behind.clone(), parked };
        let empty = Overflow { start: 0, end: 0, first: claim, lowest_cut: cut, deciders };
        let queue = self.isolation.overflow.remove(id).unwrap_or(empty);
        self.rows.save(queue_row(self.prefix, id, queue.end), &write);
        let lowest_cut = queue.lowest_cut.min(cut);
        self.isolation.overflow.insert(id, Overflow { end: queue.end + 1, lowest_cut, ..queue });
        Ok(ticket)
    }

    /// Takes writes from the overflow, as long as any has room to wait or can be made at once. Returns whether it took any.
    pub(super) fn take_from_overflow(&mut self) -> Result<bool> {
        let mut has_taken = false;
        for id in self.isolation.overflow.keys_where(|_, _| true) {
            while let Some(Overflow { first, .. }) = self.isolation.overflow.get(&id)
                && !self.has_worked_enough()
                && self.may_leave_disk(first)
            {
                let ticket = first.ticket;
                self.metered(|it| {
                    let Some(parked) = it.pop_overflow(id)? else { return Ok(()) };
                    it.isolation.add_parked(ticket, parked, it.no_locks());
                    it.resume_if_free(ticket)
                })?;
                has_taken = true;
            }
        }
        if has_taken {
            // The index does not say which writes a waiter is behind, so it waits until their queues have passed its own ticket.
            self.isolation.locks.reconsider_all();
        }
        Ok(has_taken)
    }

    fn may_leave_disk(&self, first: &Claim) -> bool {
        !first.behind.iter().any(|(&id, &ticket)| self.isolation.is_on_disk(id, ticket))
            && (self.isolation.has_room_for_part(first)
                || !self.keeps_part_waiting(first.ticket, &first.locks))
    }

    /// A row is missing only if a recovery has accepted its loss.
    fn pop_overflow(&mut self, id: QueueId) -> Result<Option<Parked>> {
        let queue = self.isolation.overflow.remove(id).expect("the queue is not empty");
        let popped = self.read_queue(id, queue.start)?;
        self.rows.delete(queue_row(self.prefix, id, queue.start));
        for &(resource, _) in &queue.first.locks {
            let mut claims = self.last_claims(resource)?;
            if claims.get(&id).is_some_and(|last| last.any == queue.first.ticket) {
                claims.remove(&id);
                match claims.is_empty() {
                    true => self.rows.delete(self.index_row(resource)),
                    false => self.rows.save(self.index_row(resource), &claims),
                }
            }
        }
        for start in queue.start + 1..queue.end {
            if let Some(QueuedWrite { ticket, behind, parked }) = self.read_queue(id, start)? {
                let first = self.claim_of(ticket, &parked.work, behind);
                self.isolation.overflow.insert(id, Overflow { start, first, ..queue });
                break;
            }
        }
        Ok(popped.map(|write| write.parked))
    }

    fn read_queue(&self, id: QueueId, number: u64) -> Result<Option<QueuedWrite>> {
        self.rows.load(queue_row(self.prefix, id, number))
    }

    fn claim_of(&self, ticket: Ticket, work: &Work, behind: Rivals) -> Claim {
        Claim { ticket, locks: work.locks(self.no_locks()).into_vec(), weight: work.weight(), behind }
    }

    fn last_claims(&self, resource: Resource) -> Result<BTreeMap<QueueId, LastClaims>> {
        Ok(self.rows.load(self.index_row(resource))?.unwrap_or_default())
    }

    fn index_row(&self, resource: Resource) -> RawKey {
        key_of_record(self.prefix, INDEX, &resource)
    }
}

impl Isolation {
    /// Whether a write that has joined that queue is still in it.
    fn is_on_disk(&self, id: QueueId, ticket: Ticket) -> bool {
        self.overflow.get(&id).is_some_and(|queue| queue.first.ticket <= ticket)
    }

    fn deciders_awaited_by(&self, claim: &Claim) -> BTreeSet<ShardId> {
        let holders = self.locks.holders_before_newcomer(&claim.locks);
        let of_queues = claim.behind.keys().flat_map(|id| &self.overflow[id].deciders).copied();
        holders.iter().map(|piece| self.pieces[piece].roles.decider).chain(of_queues).collect()
    }

    fn queue_for(&self, deciders: &BTreeSet<ShardId>) -> QueueId {
        let same = self.overflow.iter().find(|(_, queue)| queue.deciders == *deciders).map(|(&id, _)| id);
        same.or_else(|| (0..MAX_QUEUES).find(|id| !self.overflow.contains_key(id))).unwrap_or(MAX_QUEUES - 1)
    }

    /// Only the older writes count. A younger one may be waiting for this one, and would never make room.
    fn has_room_for_part(&self, Claim { ticket, locks, weight, .. }: &Claim) -> bool {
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

    /// Damage may have taken the records, and left the rows.
    pub(super) fn drop_overflow(&mut self, prefix: CopyPrefix, batch: &mut WriteBatch) {
        self.overflow.keys_where(|_, _| true).into_iter().for_each(|id| _ = self.overflow.remove(id));
        [QUEUE, INDEX].into_iter().for_each(|kind| batch.clear(Space::Graph, prefix.isolation_records(kind)));
    }
}

fn queue_row(prefix: CopyPrefix, id: QueueId, number: u64) -> RawKey {
    prefix.isolation_record(QUEUE, (u128::from(id) << 64) | u128::from(number))
}
