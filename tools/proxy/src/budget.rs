//! One thread's part of `--memory`.
//!
//! [The relay](crate::relay) counts what every connection and link has allocated. That takes too long to do for each command, so
//! between two counts, whatever allocates reports how much it has grown. Nothing reports what it frees.

use std::rc::Rc;

/// The memory is counted again whenever it may have grown by this part.
const COUNTS_PER_FILL: usize = 32;

pub struct Budget {
    pub limit: usize,
    counted: usize,
    growth: usize,
    wide_round: WideRound,
}

/// A plan holds this while it is in a round of many reads.
#[derive(Clone, Default)]
pub struct WideRound(Rc<()>);

impl Budget {
    pub fn new(limit: usize) -> Budget {
        Budget { limit, counted: 0, growth: 0, wide_round: WideRound::default() }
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

    /// Without memory to spare, the thread's wide rounds go one at a time.
    pub fn admit_wide_round(&self) -> Option<WideRound> {
        (self.has_spare() || Rc::strong_count(&self.wide_round.0) == 1).then(|| self.wide_round.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_counts_at_once_and_one_wide_round_always_has_room() {
        let mut budget = Budget::new(1000);
        let rounds = [budget.admit_wide_round(), budget.admit_wide_round()];
        assert!(rounds.iter().all(Option::is_some));
        budget.note_growth(500);
        assert!(budget.needs_count() && budget.admit_wide_round().is_none());
        drop(rounds);
        let only = budget.admit_wide_round();
        assert!(only.is_some() && budget.admit_wide_round().is_none());
        budget.note_count(499);
        assert!(!budget.needs_count() && budget.admit_wide_round().is_some());
    }
}
