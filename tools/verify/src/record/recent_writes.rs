//! The most recent writes, which writers share with readers so that reads target the items where races are
//! likely.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use rand::Rng;

use super::connection::Token;
use crate::history::Item;

#[derive(Default)]
pub struct RecentWrites {
    /// Items with a write in flight or just finished. A cache miss on such an item makes a fill race with a
    /// change.
    pub in_flight: Recent<Item, 16>,
    /// A longer list of written items. Reading these items finds a stale cache entry that was never replaced.
    pub written: Recent<Item, 2048>,
    /// Recent tokens, each with an item that its write changed.
    pub tokens: Recent<(Item, Token), 16>,
}

/// The last `KEPT` values that any client added.
pub struct Recent<T, const KEPT: usize>(Mutex<VecDeque<T>>);

impl<T, const KEPT: usize> Default for Recent<T, KEPT> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone, const KEPT: usize> Recent<T, KEPT> {
    pub fn push(&self, value: T) {
        let mut values = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        values.push_front(value);
        values.truncate(KEPT);
    }

    /// Returns one of the values at random, or `None` if there are none yet.
    pub fn pick(&self, rng: &mut impl Rng) -> Option<T> {
        let values = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        values.get(rng.random_range(0..values.len().max(1))).cloned()
    }
}
