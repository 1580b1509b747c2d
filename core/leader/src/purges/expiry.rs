//! Proposes the [expiries](liana_model::expiry) of the shards whose primaries are on this worker.
//!
//! The purges' read of each tick also covers the shards' indexes of deadlines. A proposal may be lost, so a shard's
//! reads return to its earliest deadline until that is gone. Nothing here needs to outlive a primary.

use std::collections::BTreeMap;

use liana_model::command::Command;
use liana_model::expiry::Expiry;
use liana_model::{Millis, Now, ShardId};
use liana_store::engine::{CopyPrefix, Result};
use liana_store::{Reader, Replica, Store};

use crate::damage::unless_damaged;

/// How many small objects one read may find. So a worker expires at most ten times as many a second.
const BUDGET: usize = 2048;
/// How long a shard rests after a read that has found all that was due. By then its proposal has normally been applied.
const REST: Millis = 500;
/// A new primary cannot count the time since the last entry. So a shard with deadlines is never idle for longer than this.
const MAX_UNLOGGED_AGE: Millis = 1500;

/// Reads and proposes one worker's expiries.
#[derive(Default)]
pub struct ExpiryDriver {
    /// The shards whose primaries are here, and which have ever had a deadline.
    shards: BTreeMap<ShardId, Progress>,
}

#[derive(Default)]
struct Progress {
    term: u64,
    /// The shard's age as of its last entry, and when that was first seen. An idle shard's entries are many seconds apart.
    age: (Millis, Millis),
    /// The index has no earlier deadline, so no read need walk over the deleted rows before this one.
    earliest: Millis,
    /// Where the next read starts, if the budget ended the last one.
    resume: Option<Expiry>,
    next_read_at: Millis,
}

/// A read of some shards' indexes, to be run on any thread. Afterwards it holds what it has found.
pub struct ExpiryRead {
    shards: Vec<ShardRead>,
    started_at: Millis,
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
}

impl ExpiryDriver {
    /// It must be called straight after the store's flush, so that the read sees every entry that has been applied.
    pub fn start_read(&mut self, store: &Store, now: Now) -> Option<ExpiryRead> {
        self.shards
            .retain(|&shard, progress| store.replica(shard).and_then(term_to_drive) == Some(progress.term));
        let mut shards = Vec::new();
        for replica in store.replicas() {
            let Some(term) = term_to_drive(replica) else { continue };
            let (shard, applied_age) = (replica.shard(), replica.watermark().age);
            let age = (applied_age, now.steady);
            let progress = self.shards.entry(shard).or_insert(Progress { term, age, ..Progress::default() });
            if progress.age.0 != applied_age {
                progress.age = age;
            }
            if now.steady >= progress.next_read_at
                && progress.earliest <= replica.latest_deadline()
                && replica.purges().room_for_expiries() >= BUDGET
            {
                let from = progress.resume.unwrap_or(Expiry { deadline: progress.earliest, id: 0 });
                let age = applied_age.saturating_add(now.since(progress.age.1));
                shards.push(ShardRead {
                    shard,
                    term,
                    prefix: replica.prefix(),
                    from,
                    applied_age,
                    age,
                    found: None,
                });
            }
        }
        shards.sort_by_key(|read| self.shards[&read.shard].next_read_at);
        (!shards.is_empty()).then_some(ExpiryRead { shards, started_at: now.steady })
    }

    /// Proposes what a read has found.
    pub fn finish(&mut self, read: ExpiryRead, store: &mut Store) {
        for ShardRead { shard, term, applied_age, age, found, .. } in read.shards {
            let (Some((due, is_all)), Some(progress)) = (found, self.shards.get_mut(&shard)) else {
                continue;
            };
            if progress.resume.is_none() {
                // A write that the view lacks has a deadline after the view's age.
                progress.earliest = due.first().map_or(applied_age, |first| first.deadline.min(applied_age));
            }
            if due.is_empty() && age - applied_age >= MAX_UNLOGGED_AGE {
                _ = store.propose(shard, Some(term), None, Command::Barrier);
            }
            let next = due.last().filter(|_| !is_all).map(|last| Expiry { id: last.id + 1, ..*last });
            let is_proposed =
                !due.is_empty() && store.propose(shard, Some(term), None, Command::Expire(due)).is_ok();
            progress.resume = next.filter(|_| is_proposed);
            progress.next_read_at = read.started_at + if progress.resume.is_some() { 1 } else { REST };
        }
    }
}

fn term_to_drive(replica: &Replica) -> Option<u64> {
    if replica.latest_deadline() > 0 && replica.is_primary() { Some(replica.primary()?.term) } else { None }
}

impl ExpiryRead {
    pub fn run(mut self, reader: &Reader) -> Result<ExpiryRead> {
        let mut budget = BUDGET;
        for shard in &mut self.shards {
            // The store quarantines a damaged copy on its next tick, and the next primary reads its own index.
            let due = unless_damaged(reader.due_expiries(shard.prefix, shard.from, shard.age, &mut budget))?;
            shard.found = due.map(|due| (due, budget > 0));
            if budget == 0 {
                break;
            }
        }
        Ok(self)
    }
}
