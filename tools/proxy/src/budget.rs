//! One thread's part of `--memory`.
//!
//! [The relay](crate::relay) counts what every connection and link has allocated. That takes too long to do for each command, so
//! between two counts, whatever allocates reports how much it has grown. Nothing reports what it frees.

use std::cell::Cell;
use std::rc::Rc;

/// The memory is counted again whenever it may have grown by this part.
const COUNTS_PER_FILL: usize = 32;
/// About what a round takes for each of its ids.
const BYTES_PER_ID: usize = 320;
/// Without memory to spare, the wide rounds together may take this part of it.
const WIDE_ROUNDS_TAKE_ONE_IN: usize = 8;

pub struct Budget {
    pub limit: usize,
    counted: usize,
    growth: usize,
    /// The ids of all wide rounds.
    wide_ids: Rc<Cell<usize>>,
}

/// A plan holds this while it is in a round of many reads.
pub struct WideRound {
    ids: usize,
    all_ids: Rc<Cell<usize>>,
}

impl Drop for WideRound {
    fn drop(&mut self) {
        self.all_ids.set(self.all_ids.get() - self.ids);
    }
}

impl Budget {
    pub fn new(limit: usize) -> Budget {
        Budget { limit, counted: 0, growth: 0, wide_ids: Rc::default() }
    }

    #[inline]
    pub fn note_growth(&mut self, bytes: usize) {
        self.growth += bytes;
    }

    #[inline]
    pub fn needs_count(&self) -> bool {
        self.growth > self.limit / COUNTS_PER_FILL
    }

    pub fn note_count(&mut self, bytes: usize) {
        (self.counted, self.growth) = (bytes, 0);
    }

    /// Work that can wait does so unless this holds. The other half is for work that cannot.
    #[inline]
    pub fn has_spare(&self) -> bool {
        self.counted + self.growth < self.limit / 2
    }

    /// Without memory to spare, the thread's wide rounds share a small part of it, or go one at a time.
    pub fn admit_wide_round(&self, ids: usize) -> Option<WideRound> {
        let others = self.wide_ids.get();
        let fits = (others + ids) * BYTES_PER_ID <= self.limit / WIDE_ROUNDS_TAKE_ONE_IN;
        (self.has_spare() || others == 0 || fits).then(|| {
            self.wide_ids.set(others + ids);
            WideRound { ids, all_ids: self.wide_ids.clone() }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_counts_at_once_and_one_wide_round_always_has_room() {
        let mut budget = Budget::new(1000);
        let rounds = [budget.admit_wide_round(300), budget.admit_wide_round(300)];
        assert!(rounds.iter().all(Option::is_some));
        budget.note_growth(500);
        assert!(budget.needs_count() && budget.admit_wide_round(300).is_none());
        drop(rounds);
        let only = budget.admit_wide_round(300);
        assert!(only.is_some() && budget.admit_wide_round(300).is_none());
        budget.note_count(499);
        assert!(!budget.needs_count() && budget.admit_wide_round(300).is_some());
    }

    #[test]
    fn rounds_that_wait_for_a_shard_keep_out_only_those_that_do_not_fit_beside_them() {
        let mut budget = Budget::new(32 << 20);
        budget.note_count(24 << 20);
        let stuck = [300; 3].map(|ids| budget.admit_wide_round(ids));
        assert!(stuck.iter().all(Option::is_some));
        assert!(budget.admit_wide_round(300).is_some() && budget.admit_wide_round(19_000).is_none());
    }
}
