//! Leaves an isolated block the time that it needs to commit, so that it is made or refused before its deadline.
//!
//! Under overload, the blocks that get their turn get it at the last moment, at a lock or at a leader's budget for locks. So all depends
//! on the time that is left for the rest. The cluster config gives its round trips, but knows nothing of slow disks or busy leaders, so
//! it is measured too.

use liana_model::cluster::Topology;
use liana_model::command::{Operation, Outcome};
use liana_model::format::Format;
use liana_model::isolation::MAX_WAIT;
use liana_model::{Millis, NodeId};

use crate::job::{PendingWrite, WriteJob};
use crate::timeouts::{COMMIT_SLACK, LOCK_TIMER_DELAY, TIME_TO_COMMIT, WRITE_TIMEOUT};

/// A measurement is forgotten at the rate of one millisecond in this many.
const FADING: Millis = 20;

#[derive(Default)]
struct RecentTime {
    time: Millis,
    measured_at: Millis,
}

/// The most that one shard's isolated blocks have lately taken beyond the wait for locks that they were allowed.
#[derive(Default)]
pub struct Overrun(RecentTime);

/// The most that a partition's isolated blocks have lately taken, of those that had first been turned away.
#[derive(Default)]
pub struct CrowdedCommit(RecentTime);

impl RecentTime {
    fn get(&self, now: Millis) -> Millis {
        self.time.saturating_sub(now.saturating_sub(self.measured_at) / FADING)
    }

    fn keep_within(&mut self, least: Millis, most: Millis, now: Millis) {
        let before = self.get(now);
        if !(least..=most).contains(&before) {
            *self = RecentTime { time: before.clamp(least, most), measured_at: now };
        }
    }
}

impl Overrun {
    /// For how long the write may wait for locks, if it is sent now.
    #[inline]
    pub fn wait_for(&self, write: &WriteJob, topology: &Topology, me: NodeId, now: Millis) -> Millis {
        let left = write.deadline.earliest().saturating_sub(now);
        let is_single = write.block_shards.is_empty();
        if (is_single && left >= MAX_WAIT + TIME_TO_COMMIT) || topology.format() < Format::BOUNDED {
            return MAX_WAIT;
        }
        let wait_before = |needed| left.saturating_sub(needed + COMMIT_SLACK).min(MAX_WAIT);
        let longest = wait_before(write.round_trips(topology, me) + LOCK_TIMER_DELAY);
        // An outage looks like a slow commit, and must not have the blocks after it refused at the first lock that they meet.
        if is_isolated(write) { wait_before(self.0.get(now)).clamp(longest / 2, longest) } else { longest }
    }

    /// Notes the outcome of a write that was sent, or that its deadline has passed.
    #[inline]
    pub fn note_ended(&mut self, write: &PendingWrite, outcome: &Outcome, now: Millis) {
        if is_isolated(&write.write) {
            let taken = now.saturating_sub(write.sent_at);
            // A block that has been made shows that a commit takes no longer than all of its time.
            let most = if matches!(outcome, Outcome::BlockDone(_)) { taken } else { Millis::MAX };
            self.0.keep_within(taken.saturating_sub(write.max_wait), most, now);
        }
    }
}

impl CrowdedCommit {
    /// Whether a block that has been turned away must now be refused. One that has only just come is always tried again.
    #[inline]
    pub fn is_too_late(&self, write: &PendingWrite, now: Millis) -> bool {
        let needed = || (self.0.get(now) + COMMIT_SLACK).min(WRITE_TIMEOUT - COMMIT_SLACK);
        write.was_shed && is_isolated(&write.write) && write.deadline() < now + needed()
    }

    /// As [`Overrun::note_ended`].
    #[inline]
    pub fn note_ended(&mut self, write: &PendingWrite, outcome: &Outcome, now: Millis) {
        if write.was_shed && is_isolated(&write.write) && !matches!(outcome, Outcome::Refused(_)) {
            let taken = now.saturating_sub(write.sent_at);
            self.0.keep_within(taken, Millis::MAX, now);
        }
    }
}

fn is_isolated(write: &WriteJob) -> bool {
    matches!(write.request.operation, Operation::Isolated(_)) || write.is_in_line()
}
