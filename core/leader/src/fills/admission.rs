//! Decides which fills the leader caches.
//!
//! A follower keeps an item for longer than the leader's cache could, so it seldom asks for the same item again. Most
//! fills are therefore useful only to other followers that miss the same item soon. If clients route each id to one
//! follower, there are hardly any such misses, and caching a fill costs more than it saves. So hits pay for those fills.

use liana_cache::Retention;

/// Where a fill was read.
#[derive(Clone, Copy)]
pub enum Source {
    Memory,
    Disk,
}

/// Fills earn the right to be cached for the usual time, which costs this much. A hit saves little if the store has the
/// row in memory, so one such fill in 32 is cached, against one in four from the disk.
const FULL_RETENTION_PRICE: u32 = 32;
const EARNED_FROM_MEMORY: u32 = 1;
const EARNED_FROM_DISK: u32 = 8;
/// A hit saves about as much CPU as it takes to cache and evict this many fills.
const FILLS_PER_HIT: u32 = 8;
/// How many fills may be cached before any hit has paid for them.
const MAX_DEBT: u32 = 4096;

#[derive(Default)]
pub struct Admission {
    debt: u32,
    earned: u32,
}

impl Admission {
    pub fn record_hit(&mut self) {
        self.debt = self.debt.saturating_sub(FILLS_PER_HIT);
    }

    /// Returns how long to cache the next fill, if at all.
    pub fn admit(&mut self, source: Source, is_required: bool) -> Option<Retention> {
        self.earned += match source {
            Source::Memory => EARNED_FROM_MEMORY,
            Source::Disk => EARNED_FROM_DISK,
        };
        if self.earned >= FULL_RETENTION_PRICE {
            self.earned -= FULL_RETENTION_PRICE;
            return Some(Retention::Full);
        }
        let is_affordable = self.debt < MAX_DEBT;
        self.debt += u32::from(is_affordable);
        (is_affordable || is_required).then_some(Retention::Brief)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_without_hits_takes_only_a_sample_and_what_is_required() {
        let mut admission = Admission::default();
        let admitted = |admission: &mut Admission| {
            (0..8_000).filter_map(|_| admission.admit(Source::Disk, false)).count()
        };
        assert_eq!(admitted(&mut admission), 2_000 + MAX_DEBT as usize);
        assert_eq!(admitted(&mut admission), 2_000);
        assert!(admission.admit(Source::Disk, true).is_some());
        admission.record_hit();
        assert_eq!(admitted(&mut admission), 2_000 + FILLS_PER_HIT as usize);
        assert_eq!((0..8_000).filter_map(|_| admission.admit(Source::Memory, false)).count(), 250);
    }
}
