//! How long the disk keeps the store waiting. An idle replica stays current without its disk, so its health does not show that.

use liana_consensus::timeouts::TICK;
use liana_model::Millis;

use super::Store;

/// A disk that has kept a sync or a read waiting for this long can serve no command in time.
const HANGS_AFTER_TICKS: u64 = 50;
/// A wait is remembered until the next test of the disk has had time to hang too.
const MEMORY_TICKS: u64 = HANGS_AFTER_TICKS + 20;

/// The longer of the waits for a sync and for a read, in ticks.
#[derive(Default)]
pub(super) struct DiskWait {
    present: u64,
    longest: u64,
    since_longest: u64,
}

impl DiskWait {
    pub(super) fn tick(&mut self, wait: u64) {
        self.present = wait;
        self.since_longest += 1;
        if wait >= self.longest || self.since_longest > MEMORY_TICKS {
            (self.longest, self.since_longest) = (wait, 0);
        }
    }
}

impl Store {
    /// Whether a sync or a read has been waiting for longer than any command may.
    pub fn disk_hangs(&self) -> bool {
        self.disk_wait.present >= HANGS_AFTER_TICKS
    }

    /// The longest wait for a sync or a read in the last few seconds, whether or not it has ended.
    pub fn longest_disk_wait(&self) -> Millis {
        self.disk_wait.longest * TICK
    }
}
