//! Counts the waits that show a [slow disk](super::slow_disk).

use crate::timeouts::{DISK_WAIT_MEMORY_TICKS, STALLED_AFTER_TICKS, TICKS_PER_HEARTBEAT};

/// For how many ticks a rising number has been short of the value that was wanted when the wait began.
#[derive(Default)]
pub struct Wait {
    pub(super) target: u64,
    pub(super) ticks: u64,
}

impl Wait {
    /// Must be called on each tick. Returns the length of the wait so far.
    pub fn tick(&mut self, reached: u64, wanted: u64) -> u64 {
        if reached >= self.target.min(wanted) {
            *self = Wait { target: wanted, ticks: 0 };
        } else {
            self.ticks += 1;
        }
        self.ticks
    }
}

/// How long a replica has been waiting for its disk, and how long its primary has.
#[derive(Default)]
pub struct DiskWaits {
    pub(super) ticks: u64,
    /// The wait to apply what is committed, which covers both the sync and the reads.
    pub(super) apply: Wait,
    /// The node's wait for the reads of any shard.
    pub(super) read: u64,
    /// The longest wait of the present period of [`DISK_WAIT_MEMORY_TICKS`], and that of the period before.
    pub(super) longest: [u64; 2],
    pub(super) period_began: u64,
    /// The first and the latest tick of an unbroken run of statuses that showed the primary to need relief.
    pub(super) primary_behind: Option<(u64, u64)>,
    /// The replica gave up the primary's role because of its disk, which has not been fast since.
    pub(super) was_relieved: bool,
}

impl DiskWaits {
    pub fn note_relieved(&mut self) {
        self.was_relieved = true;
    }

    pub fn was_relieved(&self) -> bool {
        self.was_relieved
    }

    pub(super) fn note_wait(&mut self, ticks: u64) {
        self.ticks += 1;
        // A period does not end during a stall, or a disk whose waits are far longer than a period would seem fast at
        // the start of each.
        if self.ticks - self.period_began >= DISK_WAIT_MEMORY_TICKS && ticks < STALLED_AFTER_TICKS {
            self.period_began = self.ticks;
            self.longest = [0, self.longest[0]];
        }
        self.longest[0] = self.longest[0].max(ticks);
        self.was_relieved &= self.longest_recent() >= STALLED_AFTER_TICKS / 2;
    }

    pub fn longest_recent(&self) -> u64 {
        self.longest[0].max(self.longest[1])
    }

    /// Returns for about how many ticks the primary has been waiting. It had stalled before its first status.
    pub(super) fn note_primary_behind(&mut self) -> u64 {
        let run = self.primary_behind.filter(|&(_, latest)| self.ticks - latest <= 2 * TICKS_PER_HEARTBEAT);
        let first = run.map_or(self.ticks, |(first, _)| first);
        self.primary_behind = Some((first, self.ticks));
        STALLED_AFTER_TICKS + self.ticks - first
    }
}
