//! Says for how long a write may wait for the locks of isolated blocks, so that it is made or refused before its deadline.
//!
//! Under contention, the blocks that get their turn get it at the last moment. So all depends on the time that is left for the rest.
//! The cluster config gives its round trips, but knows nothing of slow disks or queues, so it is measured too.

use liana_model::cluster::Topology;
use liana_model::format::Format;
use liana_model::isolation::MAX_WAIT;
use liana_model::{Millis, NodeId};

use crate::job::{PendingWrite, WriteJob};
use crate::timeouts::{COMMIT_SLACK, LOCK_TIMER_DELAY, TIME_TO_COMMIT};

/// An overrun is forgotten at the rate of one millisecond in this many.
const FADING: Millis = 20;

/// The most that one shard's blocks have lately taken beyond the wait that they were allowed.
#[derive(Default)]
pub struct LockWait {
    overrun: Millis,
    measured_at: Millis,
}

impl LockWait {
    /// The wait that the write may have if it is sent now.
    #[inline]
    pub fn allowed_to(&self, write: &WriteJob, topology: &Topology, me: NodeId, now: Millis) -> Millis {
        let left = write.deadline.earliest().saturating_sub(now);
        let is_block = !write.block_shards.is_empty();
        if (!is_block && left >= MAX_WAIT + TIME_TO_COMMIT) || topology.format() < Format::BOUNDED {
            return MAX_WAIT;
        }
        let expected = write.round_trips(topology, me) + LOCK_TIMER_DELAY;
        let needed = if is_block { expected.max(self.overrun(now)) } else { expected };
        left.saturating_sub(needed + COMMIT_SLACK).min(MAX_WAIT)
    }

    /// Notes the outcome of a write that was sent, or that its deadline has passed.
    #[inline]
    pub fn note_ended(&mut self, write: &PendingWrite, now: Millis) {
        let overrun = now.saturating_sub(write.sent_at + write.max_wait);
        if overrun > self.overrun(now) && !write.write.block_shards.is_empty() {
            *self = LockWait { overrun, measured_at: now };
        }
    }

    fn overrun(&self, now: Millis) -> Millis {
        self.overrun.saturating_sub(now.saturating_sub(self.measured_at) / FADING)
    }
}
