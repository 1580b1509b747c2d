//! Counts memory that belongs to no one partition, because it passes between sessions and partitions.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The sum of some [`Charge`]s.
#[derive(Default)]
pub(crate) struct Charges(Arc<AtomicUsize>);

/// Some bytes that count until this is dropped, wherever that happens, and even if their connection has closed.
pub(crate) struct Charge {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Charges {
    pub fn total(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn add(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        Charge { total: self.0.clone(), bytes }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}
