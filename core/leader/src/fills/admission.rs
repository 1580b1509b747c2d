//! Decides which fills the leader caches.
//!
//! A follower keeps an item for longer than the leader's cache could, so it seldom asks for the same item again. Most
//! fills are therefore useful only to other followers that miss the same item soon. If clients route each id to one
//! follower, there are hardly any such misses, and caching a fill costs more than it saves. So hits pay for those fills.

use liana_cache::Retention;

/// One fill in this many is always cached, and for the usual time.
const FULL_RETENTION_ONE_IN: u64 = 4;
/// A hit saves about as much CPU as it takes to cache and evict this many fills.
const FILLS_PER_HIT: u32 = 8;
/// How many fills may be cached before any hit has paid for them.
const MAX_DEBT: u32 = 4096;

#[derive(Default)]
pub struct Admission {
    debt: u32,
}

impl Admission {
    pub fn record_hit(&mut self) {
        self.debt = self.debt.saturating_sub(FILLS_PER_HIT);
    }

    /// Returns how long to cache the fill with this number, if at all.
    pub fn admit(&mut self, number: u64, is_required: bool) -> Option<Retention> {
        if number.is_multiple_of(FULL_RETENTION_ONE_IN) {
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
        let admitted =
            |admission: &mut Admission| (0..8_000).filter_map(|it| admission.admit(it, false)).count();
        assert_eq!(admitted(&mut admission), 2_000 + MAX_DEBT as usize);
        assert_eq!(admitted(&mut admission), 2_000);
        assert!(admission.admit(1, true).is_some());
        admission.record_hit();
        assert_eq!(admitted(&mut admission), 2_000 + FILLS_PER_HIT as usize);
    }
}
