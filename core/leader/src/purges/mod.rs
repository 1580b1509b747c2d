//! Drives the [purges](liana_model::purge) of the shards whose primaries are on this worker.
//!
//! On each tick the worker starts at most one read, which finds the next links of as many purges as its *budget*, a
//! number of links, allows. So a worker deletes at most ten budgets a second, however many purges it has. The links are
//! then proposed a few in each event-loop iteration. That makes several small log entries, between which every replica
//! can serve cache misses.
//!
//! Objects can expire far faster than that, and each leaves a purge. So the budget grows with the number of those that wait.
//!
//! The shards take turns, and so do the purges of each shard, so a small purge never waits for a large one to finish.
//! All progress is in the shard's log. This module keeps only whose turn it is, which a new primary does not need.

mod expiry;
mod expiry_budget;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use liana_model::cluster::Topology;
use liana_model::command::Command;
use liana_model::purge::{Purge, PurgeStep};
use liana_model::{Id, Millis, Now, ShardId, Version};
use liana_store::engine::{CopyPrefix, Result};
use liana_store::{Reader, Replica, Store};

pub use self::expiry::{ExpiryDriver, ExpiryRead};
use crate::damage::unless_damaged;
use crate::timeouts::{PURGE_RESEND, PURGE_STEP_TIMEOUT};

/// A log entry has about one part in this many of a read's budget.
const ENTRIES_PER_READ: usize = 8;
/// One read of the store may cover only so many links. Each purge in the read has a fixed cost of this many, so that
/// many empty purges fill a read too.
const LINKS_PER_PURGE: usize = 4;
/// A read gets one more budget for each of this many purges of expired objects, up to [`MAX_BUDGETS`].
const EXPIRIES_PER_BUDGET: usize = 512;
const MAX_BUDGETS: usize = 128;
/// A purge pauses while the outbox has this many rows for a destination that it needs, so that it cannot fill the outbox
/// while that destination is away.
const MAX_OUTBOX_ROWS: u64 = 16_384;

/// Reads and proposes the steps of one worker's purges.
pub struct PurgeDriver {
    /// How many links one read may look at.
    budget: usize,
    /// The shards whose primaries are here, and which have purges.
    shards: BTreeMap<ShardId, ShardTurn>,
    /// The shard that the next read starts with.
    next_shard: ShardId,
    is_read_due: bool,
    is_reading: bool,
    /// Every purge of the last read waited for another shard, so a larger budget would be wasted.
    is_stalled: bool,
    /// How many links the steps that this worker has proposed have named.
    pub links_proposed: u64,
}

#[derive(Default)]
struct ShardTurn {
    /// The shard's next read starts with the first purge after this one.
    last_purge: Version,
    /// The steps that have been read and not yet proposed, the term in which they were read, and when.
    queued: VecDeque<PurgeStep>,
    term: u64,
    read_at: Millis,
    /// What the replica's count of applied commands will be, once it has applied all that have been proposed.
    commands_proposed: u64,
    /// For each purge that is scanning its list again, to see that the deletes which it sent to other shards have
    /// come back, when this primary first saw it in that scan.
    checking_since: BTreeMap<Version, Millis>,
}

/// The next steps of some purges, to be read on any thread.
pub struct PurgeRead {
    reader: Reader,
    topology: Arc<Topology>,
    /// The most that one purge may take, and how many times that the whole read may.
    budget: usize,
    budgets: usize,
    started_at: Millis,
    shards: Vec<ShardRead>,
}

struct ShardRead {
    shard: ShardId,
    term: u64,
    prefix: CopyPrefix,
    /// The destinations for which the outbox has [`MAX_OUTBOX_ROWS`], in order.
    full_destinations: Vec<ShardId>,
    /// Each purge's version and state, and whether it should wait for the deletes that it has already sent.
    purges: Vec<(Version, Purge, bool)>,
}

/// The result of a [`PurgeRead`]. It leaves out the shards that the budget did not reach.
pub struct PurgeResult {
    started_at: Millis,
    shards: Vec<ShardSteps>,
}

struct ShardSteps {
    shard: ShardId,
    term: u64,
    last_purge: Version,
    steps: Vec<PurgeStep>,
}

impl PurgeDriver {
    pub fn new(budget: usize) -> PurgeDriver {
        assert!(budget > 0, "a purge must be able to advance");
        let shards = BTreeMap::new();
        PurgeDriver {
            budget,
            shards,
            next_shard: 0,
            is_read_due: false,
            is_reading: false,
            is_stalled: false,
            links_proposed: 0,
        }
    }

    pub fn tick(&mut self) {
        self.is_read_due = !self.is_reading;
    }

    /// It must be called straight after the store's flush, so that the read sees every purge that it is given.
    pub fn start_read(&mut self, store: &Store, now: Now) -> Option<PurgeRead> {
        if !std::mem::take(&mut self.is_read_due) {
            return None;
        }
        let mut replicas: Vec<_> = store.replicas().filter(|replica| has_purges_to_drive(replica)).collect();
        self.shards.retain(|&shard, _| store.replica(shard).is_some_and(has_purges_to_drive));
        let earlier_shards = replicas.partition_point(|replica| replica.shard() < self.next_shard);
        replicas.rotate_left(earlier_shards);

        let expiries: usize = replicas.iter().map(|replica| replica.purges().expiries()).sum();
        let budgets = if self.is_stalled { 1 } else { (1 + expiries / EXPIRIES_PER_BUDGET).min(MAX_BUDGETS) };
        let mut room = (budgets * self.budget).div_ceil(LINKS_PER_PURGE);
        let mut shards = Vec::new();
        for replica in replicas {
            let turn = self.shards.entry(replica.shard()).or_default();
            if room > 0 && turn.is_ready(replica, now) {
                let purges = turn.next_purges(replica, room, now);
                room -= purges.len();
                let term = replica.primary()?.term;
                let full = replica
                    .outbox_backlogs()
                    .iter()
                    .filter(|(_, backlog)| backlog.count() >= MAX_OUTBOX_ROWS);
                let full_destinations = full.map(|(&to, _)| to).collect();
                shards.push(ShardRead {
                    shard: replica.shard(),
                    term,
                    prefix: replica.prefix(),
                    full_destinations,
                    purges,
                });
            }
        }
        if shards.is_empty() {
            return None;
        }
        self.is_reading = true;
        Some(PurgeRead {
            reader: store.reader(),
            topology: store.topology().clone(),
            budget: self.budget,
            budgets,
            started_at: now.steady,
            shards,
        })
    }

    /// Queues the steps that have been read.
    pub fn finish(&mut self, result: PurgeResult, store: &Store) {
        self.is_reading = false;
        self.is_stalled = result.shards.iter().all(|shard| shard.steps.is_empty());
        for ShardSteps { shard, term, last_purge, steps } in result.shards {
            self.next_shard = shard.wrapping_add(1);
            let (Some(turn), Some(replica)) = (self.shards.get_mut(&shard), store.replica(shard)) else {
                continue;
            };
            for step in steps.iter().filter(|step| !step.links.is_empty()) {
                turn.checking_since.remove(&step.purge);
            }
            turn.last_purge = last_purge;
            turn.queued = steps.into();
            turn.term = term;
            turn.read_at = result.started_at;
            turn.commands_proposed = replica.purges().commands_applied;
        }
    }

    /// Proposes one entry's worth of each shard's queued steps. Steps that are refused, or lost, are simply read again.
    pub fn propose(&mut self, store: &mut Store) {
        for (&shard, turn) in &mut self.shards {
            let mut steps = Vec::new();
            let mut links = 0;
            // A read with many budgets has many steps, and must not take as many more iterations.
            let limit = links_per_entry(self.budget).max(turn.queued.len().min(self.budget));
            while links < limit
                && steps.len() < self.budget
                && let Some(step) = turn.queued.pop_front()
            {
                links += step.link_count();
                steps.push(step);
            }
            if steps.is_empty() {
                continue;
            }
            if store.propose(shard, Some(turn.term), None, Command::PurgeSteps(steps)).is_ok() {
                turn.commands_proposed += 1;
                self.links_proposed += links as u64;
            } else {
                turn.queued.clear();
            }
        }
    }

    /// Whether some steps were left for a later iteration, which should come within milliseconds.
    pub fn has_queued_steps(&self) -> bool {
        self.shards.values().any(|turn| !turn.queued.is_empty())
    }
}

fn links_per_entry(budget: usize) -> usize {
    budget.div_ceil(ENTRIES_PER_READ)
}

fn has_purges_to_drive(replica: &Replica) -> bool {
    !replica.purges().unfinished.is_empty() && replica.is_primary()
}

impl ShardTurn {
    /// A read that began before the last steps were applied would find the same links again.
    fn is_ready(&self, replica: &Replica, now: Now) -> bool {
        let awaits_steps = replica.purges().commands_applied < self.commands_proposed
            && now.since(self.read_at) < PURGE_STEP_TIMEOUT;
        self.queued.is_empty() && !awaits_steps
    }

    /// At most `limit` purges, in the order of their turns.
    fn next_purges(&mut self, replica: &Replica, limit: usize, now: Now) -> Vec<(Version, Purge, bool)> {
        let unfinished = &replica.purges().unfinished;
        self.checking_since
            .retain(|version, _| unfinished.get(version).is_some_and(|purge| purge.is_checking));
        let in_turn = unfinished
            .range((Excluded(self.last_purge), Unbounded))
            .chain(unfinished.range(..=self.last_purge));
        let mut purges = Vec::new();
        for (&version, &purge) in in_turn.take(limit) {
            let should_wait = purge.is_checking
                && now.since(*self.checking_since.entry(version).or_insert(now.steady)) < PURGE_RESEND;
            purges.push((version, purge, should_wait));
        }
        purges
    }
}

impl PurgeRead {
    pub fn run(self) -> Result<PurgeResult> {
        let mut budget = self.budgets * self.budget;
        let mut shards = Vec::new();
        for shard in &self.shards {
            let mut read =
                ShardSteps { shard: shard.shard, term: shard.term, last_purge: 0, steps: Vec::new() };
            for &turn @ (version, ..) in &shard.purges {
                if budget == 0 {
                    break;
                }
                read.last_purge = version;
                let allowed = budget.min(self.budget);
                let mut unused = allowed;
                // The store quarantines a damaged copy on its next tick, and the next primary goes on with the purge.
                read.steps
                    .extend(unless_damaged(self.read_steps(shard, turn, &mut unused))?.unwrap_or_default());
                budget = budget.saturating_sub(allowed - unused + LINKS_PER_PURGE);
            }
            shards.push(read);
            if budget == 0 {
                break;
            }
        }
        Ok(PurgeResult { started_at: self.started_at, shards })
    }

    /// Reads consecutive steps of one purge, until its pass or the budget ends.
    fn read_steps(
        &self,
        shard: &ShardRead,
        (version, mut purge, should_wait): (Version, Purge, bool),
        budget: &mut usize,
    ) -> Result<Vec<PurgeStep>> {
        let mut steps = Vec::new();
        while *budget > 0 {
            let allowed = links_per_entry(self.budget).min(*budget);
            let mut unused = allowed;
            let step = self.reader.purge_step(shard.prefix, (version, &purge), &mut unused)?;
            *budget -= allowed - unused;
            if (should_wait && !step.links.is_empty()) || self.needs_full_destination(shard, &step) {
                break;
            }
            let next = step.next;
            steps.push(step);
            let Some(cursor) = next else { break };
            purge.cursor = cursor;
        }
        Ok(steps)
    }

    fn needs_full_destination(&self, shard: &ShardRead, step: &PurgeStep) -> bool {
        let is_full = |&id2: &Id| shard.full_destinations.binary_search(&self.topology.shard_of(id2)).is_ok();
        step.links.iter().any(|(kind, ids)| kind.inverse.is_some() && ids.iter().any(is_full))
    }
}
