//! Where writers tell readers what they are doing, so that reads aim at the races.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use rand::Rng;

use super::connection::Token;
use crate::history::Item;

#[derive(Default)]
pub struct Board {
    /// Items with a write on its way, or just done. A miss on one races its fill with the change.
    pub busy: Recent<Item, 16>,
    /// The same for longer, to find a stale copy that has stayed.
    pub written: Recent<Item, 2048>,
    /// Tokens, each with an item that it covers a write to.
    pub tokens: Recent<(Item, Token), 16>,
}

pub struct Recent<T, const KEPT: usize>(Mutex<VecDeque<T>>);

impl<T, const KEPT: usize> Default for Recent<T, KEPT> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone, const KEPT: usize> Recent<T, KEPT> {
    pub fn post(&self, note: T) {
        let mut notes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        notes.push_front(note);
        notes.truncate(KEPT);
    }

    pub fn pick(&self, rng: &mut impl Rng) -> Option<T> {
        let notes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        notes.get(rng.random_range(0..notes.len().max(1))).cloned()
    }
}
