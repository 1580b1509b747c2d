//! Prefetching. The replies that pass through a thread evict the state of its renders from the CPU's caches, and loads
//! of that state overlap only if they are asked for together.

use std::ops::{Deref, DerefMut};

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;

/// A value that starts a cache line, and can be prefetched whole.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Prefetchable<T> {
    start: [u8; 0],
    value: T,
}

impl<T> Prefetchable<T> {
    pub fn new(value: T) -> Prefetchable<T> {
        Prefetchable { start: [], value }
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_end(&self.start, size_of::<T>());
    }
}

/// Prefetches the place where this many more items would be appended.
#[inline]
pub fn prefetch_end<T>(items: &[T], more: usize) {
    let step = (CACHE_LINE / size_of::<T>()).max(1);
    (0..more).step_by(step).for_each(|ahead| prefetch_index(items, items.len() + ahead));
}

impl<T> Deref for Prefetchable<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Prefetchable<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}
