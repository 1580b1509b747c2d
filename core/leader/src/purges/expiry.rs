//! Proposes the [expiries](liana_model::expiry) of the shards whose primaries are on this worker.
//!
//! A shard's index of deadlines is read in *passes*, from its earliest deadline up to its age. Within a pass one read follows
//! another as fast as the log takes their proposals, because any fixed rate can be lower than that of the puts. A proposal
//! may be lost, so the next pass returns to the earliest deadline. Nothing here needs to outlive a primary.

use std::collections::BTreeMap;

use liana_model::command::Command;
use liana_model::expiry::{Expiry, OVERDUE_AFTER};
use liana_model::format::Format;
use liana_model::{Millis, Now, ShardId};
use liana_store::engine::{CopyPrefix, Result};
use liana_store::{Reader, Replica, Store};

use super::expiry_budget::{ExpiryBudget, MAX_BUDGET, Proposed};
use crate::damage::unless_damaged;
use crate::timeouts::PURGE_STEP_TIMEOUT;

/// A worker with this many commands on their way reads only once a tick. They fill a round trip between regions, and a
/// client's write may wait behind all of them.
const MAX_IN_FLIGHT: usize = 16;
/// How long a shard rests after a pass.
const REST: Millis = 500;
/// A new primary cannot count the time since the last entry. So a shard with deadlines is never idle for longer than this.
const MAX_UNLOGGED_AGE: Millis = 1500;

/// Reads and proposes one worker's expiries.
#[derive(Default)]
pub struct ExpiryDriver {
    /// The shards whose primaries are here, and which have ever had a deadline.
    shards: BTreeMap<ShardId, Progress>,
    budget: ExpiryBudget,
    is_tick_due: bool,
    is_reading: bool,
    /// The last read used up its budget, so the next does not wait for a tick.
    is_behind: bool,
    /// What has been read and not yet proposed.
    finished: Option<ExpiryRead>,
}

#[derive(Default)]
struct Progress {
    term: u64,
    /// The shard's age as of its last entry, and when that was first seen. An idle shard's entries are many seconds apart.
    age: (Millis, Millis),
    /// The index has no earlier deadline, so no read need walk over the deleted rows before this one.
    earliest: Millis,
    /// Where the pass goes on, if the budget ended the last read.
    resume: Option<Expiry>,
    next_read_at: Millis,
    barrier_at: Millis,
    /// What the replica's count of applied commands will be once it has applied all that have been proposed, and when the
    /// last of those was.
    commands_proposed: u64,
    proposed_at: Millis,
}

/// A read of some shards' indexes, to be run on any thread. Afterwards it holds what it has found.
pub struct ExpiryRead {
    reader: Reader,
    shards: Vec<ShardRead>,
    budget: usize,
}

struct ShardRead {
    shard: ShardId,
    term: u64,
    prefix: CopyPrefix,
    from: Expiry,
    /// The shard's age in the view, and an estimate of its age now, which is never too high.
    applied_age: Millis,
    age: Millis,
    /// `None` if the budget did not reach the shard. Otherwise what is due, and whether that is all.
    found: Option<(Vec<Expiry>, bool)>,
    cost: usize,
}

impl ExpiryDriver {
    /// Followers hide objects by the age in the log, so that must not wait for a read.
    pub fn tick(&mut self, store: &mut Store, now: Now) {
        self.is_tick_due = true;
        // In a burst, each entry also waits for the reads of the expiries before it.
        let unlogged = if self.is_behind { REST } else { MAX_UNLOGGED_AGE };
        for (&shard, progress) in &mut self.shards {
            let Some(replica) = store.replica(shard) else { continue };
            progress.note_age(replica, now);
            if progress.earliest <= replica.latest_deadline()
                && now.since(progress.age.1) >= unlogged
                && now.since(progress.barrier_at) >= REST
            {
                progress.barrier_at = now.steady;
                _ = store.propose(shard, Some(progress.term), None, Command::Barrier);
            }
        }
    }

    /// It must be called straight after the store's flush, so that the read sees every entry that has been applied.
    pub fn start_read(&mut self, store: &Store, now: Now) -> Option<ExpiryRead> {
        if self.is_reading || !(self.is_tick_due || self.is_behind && self.has_room(store, now)) {
            return None;
        }
        let budget = Some(self.budget.of_next_read(store, now)).filter(|&budget| budget > 0)?;
        self.is_tick_due = false;
        self.shards
            .retain(|&shard, progress| store.replica(shard).and_then(term_to_drive) == Some(progress.term));
        let mut shards = Vec::new();
        for replica in store.replicas() {
            let Some(term) = term_to_drive(replica) else { continue };
            let progress =
                self.shards.entry(replica.shard()).or_insert(Progress { term, ..Progress::default() });
            shards.extend(progress.next_read(replica, now));
        }
        shards.sort_by_key(|read| self.shards[&read.shard].next_read_at);
        self.is_reading = !shards.is_empty();
        self.is_reading.then(|| ExpiryRead { reader: store.reader(), shards, budget })
    }

    fn has_room(&self, store: &Store, now: Now) -> bool {
        let in_flight =
            |(&shard, progress): (_, &Progress)| Some(progress.in_flight(store.replica(shard)?, now));
        self.shards.iter().filter_map(in_flight).sum::<usize>() < MAX_IN_FLIGHT
    }

    pub fn finish(&mut self, read: ExpiryRead) {
        self.finished = Some(read);
    }

    /// Proposes what the last read has found.
    pub fn propose(&mut self, store: &mut Store, now: Now) {
        let Some(read) = self.finished.take() else { return };
        self.is_reading = false;
        self.is_behind = read.budget == 0;
        for ShardRead { shard, term, applied_age, found, cost, .. } in read.shards {
            let (Some((mut due, is_all)), Some(progress), Some(replica)) =
                (found, self.shards.get_mut(&shard), store.replica(shard))
            else {
                continue;
            };
            let commands = replica.purges().expiry_commands_applied + progress.in_flight(replica, now) as u64;
            if progress.resume.is_none() {
                // A write that the view lacks has a deadline after the view's age.
                progress.earliest = due.first().map_or(applied_age, |first| first.deadline.min(applied_age));
            }
            let room = replica.purges().room_for_expiries();
            if let Some(command) = progress.report(replica) {
                _ = store.propose(shard, Some(term), None, command);
            }
            // Even a command that finds no room raises the age, by which followers hide the objects.
            let has_more = !is_all && due.len() <= room;
            due.truncate(room.max(1));
            let next = due.last().filter(|_| has_more).map(|last| Expiry { id: last.id + 1, ..*last });
            let is_proposed =
                !due.is_empty() && store.propose(shard, Some(term), None, Command::Expire(due)).is_ok();
            if is_proposed {
                (progress.commands_proposed, progress.proposed_at) = (commands + 1, now.steady);
                self.budget.note(Proposed { shard, number: commands + 1, cost, at: now.steady });
            }
            progress.resume = next.filter(|_| is_proposed);
            progress.next_read_at = now.steady + if progress.resume.is_some() { 0 } else { REST };
        }
    }
}

fn term_to_drive(replica: &Replica) -> Option<u64> {
    if replica.latest_deadline() > 0 && replica.is_primary() { Some(replica.primary()?.term) } else { None }
}

impl Progress {
    fn in_flight(&self, replica: &Replica, now: Now) -> usize {
        let commands = self.commands_proposed.saturating_sub(replica.purges().expiry_commands_applied);
        if now.since(self.proposed_at) < PURGE_STEP_TIMEOUT { commands as usize } else { 0 }
    }

    /// What the log should be told after a read, apart from the expiries.
    fn report(&self, replica: &Replica) -> Option<Command> {
        let has_advanced = self.earliest.saturating_sub(replica.earliest_deadline()) >= OVERDUE_AFTER / 2;
        let is_finished = self.earliest > replica.latest_deadline();
        (replica.format() >= Format::STRICT && self.resume.is_none() && (has_advanced || is_finished))
            .then_some(Command::ExpiredUpTo(self.earliest))
    }

    fn note_age(&mut self, replica: &Replica, now: Now) {
        if self.age.0 != replica.watermark().age || self.age.1 == 0 {
            self.age = (replica.watermark().age, now.steady);
        }
    }

    fn next_read(&mut self, replica: &Replica, now: Now) -> Option<ShardRead> {
        self.note_age(replica, now);
        let applied_age = self.age.0;
        let earliest =
            if replica.format() >= Format::STRICT { replica.earliest_deadline() } else { self.earliest };
        let has_room =
            replica.purges().room_for_expiries() >= MAX_BUDGET * (self.in_flight(replica, now) + 1);
        let is_due = now.steady >= self.next_read_at
            && earliest <= replica.latest_deadline()
            && (has_room || now.since(self.proposed_at) >= REST);
        is_due.then(|| ShardRead {
            shard: replica.shard(),
            term: self.term,
            prefix: replica.prefix(),
            from: self.resume.unwrap_or(Expiry { deadline: self.earliest, id: 0 }),
            applied_age,
            age: applied_age.saturating_add(now.since(self.age.1)),
            found: None,
            cost: 0,
        })
    }
}

impl ExpiryRead {
    pub fn run(mut self) -> Result<ExpiryRead> {
        for shard in &mut self.shards {
            let before = self.budget;
            // The store quarantines a damaged copy on its next tick, and the next primary reads its own index.
            let due = self.reader.due_expiries(shard.prefix, shard.from, shard.age, &mut self.budget);
            shard.found = unless_damaged(due)?.map(|due| (due, self.budget > 0));
            shard.cost = before - self.budget;
            if self.budget == 0 {
                break;
            }
        }
        Ok(self)
    }
}
