//! Decides when a store tries to read its entries' rows from memory, by exponential backoff.
//!
//! A try that fails has been wasted, so a store that is mostly on disk must seldom make one. But a store in memory also has
//! a failure after each of the engine's flushes, and must soon try again.

/// The longest pause, in entries.
const MAX_PAUSE: u64 = 256;

/// Time is counted in the entries that the store has prepared.
#[derive(Default)]
pub struct MemoryTries {
    has_succeeded: bool,
    pause: u64,
    next: u64,
}

impl MemoryTries {
    /// Whether the last try found all of its rows.
    pub fn has_succeeded(&self) -> bool {
        self.has_succeeded
    }

    pub fn is_due(&self, now: u64) -> bool {
        now >= self.next
    }

    pub fn note(&mut self, now: u64, has_succeeded: bool) {
        self.has_succeeded = has_succeeded;
        if has_succeeded {
            self.pause = self.pause * 3 / 4;
        } else {
            self.pause = (2 * self.pause + 1).min(MAX_PAUSE);
            self.next = now + self.pause;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 entries are tried, if these have all their rows in memory.
    fn tried(is_in_memory: impl Fn(u64) -> bool) -> usize {
        let mut tries = MemoryTries::default();
        let is_tried = |&now: &u64| {
            let is_due = tries.is_due(now);
            if is_due {
                tries.note(now, is_in_memory(now));
            }
            is_due
        };
        (0..10_000).filter(is_tried).count()
    }

    #[test]
    fn rare_failures_cost_few_tries_and_frequent_ones_nearly_all() {
        assert!(tried(|entry| entry % 500 > 1) > 9900);
        assert!(tried(|entry| liana_model::mix64(entry).is_multiple_of(2)) < 200);
        assert!(tried(|_| false) < 50);
    }
}
