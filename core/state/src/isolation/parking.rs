//! Parks the writes of no isolated block that meet a lock, and makes them when it has gone.
//!
//! A parked command is simply executed later, as if it had come then. A delivery goes on past a parked write, since the commit that
//! frees it may be the next row.

use liana_engine::Result;
use liana_model::block::{BlockPart, WriteIndex};
use liana_model::command::{Outcome, Refusal, Write};
use liana_model::format::Format;
use liana_model::isolation::Ticket;
use liana_model::pipeline::{Handling, Pipelining};
use liana_model::purge::{PurgeDelete, PurgeTarget};
use liana_model::{Id, Key};

use super::lock_table::Claimant;
use super::locks::{Lock, Locks, Resource};
use super::records::{Parked, Work, locks_of_command};
use crate::applier::Applier;
use crate::entry::{CommandResult, PendingBlock, Resumed};

/// A purge parks no delete on a shard that has parked this much. A locked list may have millions of links.
const ROOM_FOR_PURGES: usize = 4096;

impl Applier<'_> {
    /// Executes a follower's write, unless it must wait.
    #[inline]
    pub fn write_or_park(&mut self, write: Write, pipelining: Option<Pipelining>) -> Result<CommandResult> {
        if self.isolation.has_locks() {
            let locks = locks_of_command(&write, pipelining, self.no_locks());
            if self.meets_lock(&locks)? {
                return Ok(self.park_or_refuse(Work::Command(write, pipelining)));
            }
        }
        self.execute_write(write, pipelining)
    }

    /// Executes a relayed write, unless it must wait. A relayed block has more than one result, so it is refused instead.
    pub fn apply_or_park_relayed(&mut self, write: Write) -> Result<PendingBlock> {
        if self.isolation.has_locks() {
            let locks = self.no_locks().and_operation(&write.operation);
            if self.meets_lock(&locks)? {
                let is_block = write.operation.block().is_some();
                let result = if is_block { refusal() } else { self.park_or_refuse(Work::Relayed(write)) };
                return Ok(PendingBlock { writes: vec![(0, result)], ..PendingBlock::default() });
            }
        }
        self.apply_relayed(write)
    }

    /// Takes the writes that must wait out of a plain block's part. Each is parked alone, so that it holds up no other item.
    ///
    /// But a block on one shard takes one step, even if a delegate has sent it. So a part that may be all of its block is parked whole.
    pub fn park_locked_writes(
        &mut self,
        part: &mut BlockPart,
        is_late: bool,
    ) -> Result<Vec<(WriteIndex, CommandResult)>> {
        let mut parked = Vec::new();
        if !self.isolation.has_locks() {
            return Ok(parked);
        }
        fail::fail_point!("isolation-part-ignores-locks", |_| Ok(Vec::new()));
        let writes = std::mem::take(&mut part.writes);
        let may_be_whole = (0..).zip(&writes).all(|(place, &(index, _))| place == index);
        for group in writes.chunks(if may_be_whole { writes.len().max(1) } else { 1 }) {
            if !self
                .meets_lock(&group.iter().fold(self.no_locks(), |locks, (_, write)| locks.and_write(write)))?
            {
                part.writes.extend_from_slice(group);
                continue;
            }
            let cut = self.cut_number().saturating_sub(is_late.into());
            let part = BlockPart { writes: group.to_vec(), ..*part };
            let first = self.park_part(Work::Part { part, origin: self.origin(), cut }, cut)?;
            // The further writes get the tickets that follow, which nothing else may have.
            (1..group.len()).for_each(|_| _ = self.next_version());
            parked.extend(
                group.iter().zip(first..).map(|(it, ticket)| (it.0, CommandResult::Deferred(ticket))),
            );
        }
        Ok(parked)
    }

    /// Parks the object's expiry if a block holds it or one of its lists, and returns whether it did.
    pub fn parks_expiry(&mut self, id: Id) -> bool {
        let locks = self.no_locks().and_purge(PurgeTarget { id, kind: None });
        let must_wait =
            locks.as_slice().iter().any(|&lock| self.isolation.locks.holders(lock).next().is_some());
        let is_same = |parked: &Parked| matches!(parked.work, Work::Expiry(other) if other == id);
        if must_wait && !self.isolation.parked.values().any(is_same) {
            self.park(Work::Expiry(id));
        }
        must_wait
    }

    /// Returns whether the delete meets a lock. It is then parked, or else left to the purge's next pass.
    pub fn parks_purge_delete(&mut self, delete: PurgeDelete) -> Result<bool> {
        fail::fail_point!("isolation-purge-deletes-locked-link", |_| Ok(false));
        let must_wait =
            self.isolation.has_locks() && self.meets_lock(&self.no_locks().and_purge_delete(delete))?;
        if must_wait && self.isolation.parked.len() < ROOM_FOR_PURGES {
            self.park(Work::PurgeDelete(delete, self.origin()));
        }
        Ok(must_wait)
    }

    /// Whether a block or a parked write names the object, whose id must then not be handed out.
    #[inline]
    pub fn is_id_claimed(&self, id: Id) -> bool {
        self.isolation.has_locks() && self.isolation.locks.is_claimed(Resource::Item(Key::object(id)))
    }

    /// Whether the present cut includes a block of which a write is parked.
    pub fn has_parked_late_write(&self) -> bool {
        self.isolation
            .parked
            .values()
            .any(|parked| matches!(parked.work, Work::Part { cut, .. } if self.is_before_cut(cut)))
            || self.isolation.overflow.values().any(|queue| self.is_before_cut(queue.lowest_cut()))
    }

    /// From format 14 on, a backup's `Settle` holds up no part. It waits only for those that came before it.
    pub(super) fn keeps_part_waiting(&self, ticket: Ticket, locks: &[Lock]) -> bool {
        let counts = |lock: &&Lock| lock.0 != Resource::ParkedParts || self.applied.format < Format::BOUNDED;
        locks
            .iter()
            .filter(counts)
            .any(|&lock| self.isolation.locks.is_in_way(Claimant::Parked(ticket), &[lock]))
    }

    fn must_stay_parked(&self, ticket: Ticket) -> Result<bool> {
        let claimant = Claimant::Parked(ticket);
        let locks = self.isolation.locks.locks_of(claimant);
        // A part is in memory only if it is behind no write of the overflow.
        if self.isolation.parked[&ticket].work.is_part() {
            return Ok(self.keeps_part_waiting(ticket, locks));
        }
        Ok(self.isolation.locks.keeps_waiting(claimant) || self.is_behind_overflow(ticket, locks)?)
    }

    pub(super) fn resume_if_free(&mut self, ticket: Ticket) -> Result<()> {
        if self.must_stay_parked(ticket)? {
            return Ok(());
        }
        let waited = self.waited_since(self.isolation.parked[&ticket].since);
        let work = self.isolation.remove_parked(ticket).expect("the work has just been read");
        let is_relayed =
            matches!(work, Work::Command(_, Some(Pipelining { handling: Handling::Relayed { .. }, .. })));
        let result = match work {
            Work::Expiry(id) => return self.expire_if_due(id),
            Work::PurgeDelete(delete, origin) => {
                self.set_origin(origin);
                self.resume_purge_delete(delete)?;
                self.set_origin(None);
                return Ok(());
            }
            Work::Command(write, _) if self.is_write_refused_by_load(&write) => {
                Outcome::Refused(Refusal::Loading).into()
            }
            Work::Command(write, pipelining) => {
                self.having_waited(waited, |it| it.execute_write(write, pipelining))?
            }
            Work::Relayed(write) => only_result(self.apply_relayed(write)?),
            Work::Part { part, origin, cut } => {
                let mut late = Vec::new();
                self.set_origin(origin);
                let pending = if self.is_before_cut(cut) {
                    self.apply_late_part(part, &mut late)
                } else {
                    self.apply_block_part(part)
                }?;
                self.set_origin(None);
                self.save_late_writes(late);
                let resumed = |(ticket, (_, result))| Resumed { ticket, result, is_relayed };
                self.isolation.sequels.resumed.extend((ticket..).zip(pending.writes).map(resumed));
                return Ok(());
            }
        };
        self.isolation.sequels.resumed.push(Resumed { ticket, result, is_relayed });
        Ok(())
    }

    /// Gives a waiting command its outcome.
    pub(super) fn answer_ticket(&mut self, ticket: Ticket, outcome: Outcome) {
        self.isolation.sequels.resumed.push(Resumed { ticket, result: outcome.into(), is_relayed: false });
    }

    fn meets_lock(&self, locks: &Locks) -> Result<bool> {
        fail::fail_point!("isolation-write-ignores-locks", |_| Ok(false));
        Ok(self.isolation.locks.is_in_way(Claimant::NEWCOMER, locks.as_slice())
            || self.is_behind_overflow(Ticket::MAX, locks.as_slice())?)
    }

    fn park_or_refuse(&mut self, work: Work) -> CommandResult {
        if self.isolation.has_room() { CommandResult::Deferred(self.park(work)) } else { refusal() }
    }

    fn park(&mut self, work: Work) -> Ticket {
        let ticket = self.next_version();
        let parked = Parked { work, since: self.start_of_wait() };
        self.isolation.add_parked(ticket, parked, self.no_locks());
        ticket
    }
}

/// The follower does not send the write again, so the rest of its run may go ahead.
fn refusal() -> CommandResult {
    Outcome::Refused(Refusal::Locked).into()
}

fn only_result(mut pending: PendingBlock) -> CommandResult {
    pending.writes.pop().map_or(Outcome::Unknown.into(), |(_, result)| result)
}
