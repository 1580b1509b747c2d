//! Sizes and counts at which the code changes its path, and which the simulator may shrink.
//!
//! Few tests are large enough to pass a limit such as 8,192 changes, so the code beyond it seldom runs. As in FoundationDB's
//! simulator, a seed therefore gives some limits tiny values. That needs the feature `shrinkable-limits`. In every other build a
//! [`Limit`] is its constant.

/// A constant, unless a simulation has shrunk it. Its value may cost time, but never a right answer.
#[derive(Clone, Copy)]
#[cfg_attr(not(feature = "shrinkable-limits"), expect(dead_code, reason = "only a simulation shrinks it"))]
pub struct Limit {
    name: &'static str,
    value: usize,
    least: usize,
}

impl Limit {
    /// A simulation may give the limit any value from `least` to four times that, but no more than `value`.
    pub const fn new(name: &'static str, value: usize, least: usize) -> Limit {
        Limit { name, value, least }
    }

    /// The limit's value.
    #[inline(always)]
    pub fn get(self) -> usize {
        #[cfg(feature = "shrinkable-limits")]
        if let Some(value) = shrinking::value_of(self) {
            return value;
        }
        self.value
    }

    /// Whether the amount is over the limit. A simulation counts how often it is.
    #[inline(always)]
    pub fn is_passed_by(self, amount: usize) -> bool {
        let is_passed = amount > self.get();
        #[cfg(feature = "shrinkable-limits")]
        shrinking::count(self, is_passed);
        is_passed
    }
}

/// The simulator runs a whole cluster on one thread, so all of its nodes have the same limits.
#[cfg(feature = "shrinkable-limits")]
pub mod shrinking {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

    use super::Limit;

    thread_local! {
        static SEED: Cell<Option<u64>> = const { Cell::new(None) };
        static PASSES: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
    }

    /// Shrinks about half of the limits, on this thread. Each goes by its own name, so a new limit changes no other.
    pub fn begin(seed: u64) {
        SEED.set(Some(seed));
    }

    /// Restores the limits. Returns how often each was passed, of those that were looked at.
    pub fn end() -> BTreeMap<&'static str, u64> {
        SEED.set(None);
        PASSES.take()
    }

    pub(super) fn value_of(Limit { name, value, least }: Limit) -> Option<usize> {
        let random = xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), SEED.get()?) as usize;
        random.is_multiple_of(2).then(|| value.min(least + random / 2 % (3 * least + 1)))
    }

    pub(super) fn count(limit: Limit, is_passed: bool) {
        if SEED.get().is_some() {
            PASSES.with_borrow_mut(|passes| *passes.entry(limit.name).or_default() += u64::from(is_passed));
        }
    }
}
