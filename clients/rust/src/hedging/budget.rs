//! A token bucket that limits how many reads are hedged.

/// This many reads earn one hedged read.
const READS_PER_HEDGE: usize = 20;
/// The most hedged reads that can be saved up. It covers one stall at a client that makes a million reads a second.
const BURST: usize = 10_000;

/// The hedges that a client has earned. It counts items, because the cost of a `READ` grows with its items.
#[derive(Default)]
pub struct Budget {
    reads: usize,
}

impl Budget {
    /// Earns credit for a read of that many items.
    pub fn note_reads(&mut self, items: usize) {
        self.reads = (self.reads + items).min(BURST * READS_PER_HEDGE);
    }

    /// Pays for a hedge of that many items. Returns false if the credit does not suffice.
    pub fn try_hedge(&mut self, items: usize) -> bool {
        let Some(left) = self.reads.checked_sub(items * READS_PER_HEDGE) else { return false };
        self.reads = left;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_wants_to_hedge_every_read_hedges_one_in_twenty() {
        let mut budget = Budget::default();
        let hedges = (0..1000).filter(|_| {
            budget.note_reads(3);
            budget.try_hedge(3)
        });
        assert_eq!(hedges.count(), 50);
    }

    #[test]
    fn a_long_time_without_hedges_saves_up_only_one_burst() {
        let mut budget = Budget::default();
        budget.note_reads(100_000_000);
        assert!(budget.try_hedge(BURST) && !budget.try_hedge(1));
    }
}
