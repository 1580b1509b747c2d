//! Adds up the partitions' gauges, so that each limit can apply to the whole node.
//!
//! A partition sees its own value at once, and the other partitions' values as of its previous iteration. So
//! a limit may be exceeded by one iteration's work, and checking it touches no shared memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A quantity that each partition reports once in each iteration.
#[derive(Clone, Copy)]
pub enum Gauge {
    /// The reads that are waiting for a leader, or have been deferred.
    Misses,
    /// The reads that have been deferred to the next tick.
    Deferred,
    /// The reads that are waiting for admission.
    Queued,
    /// The unanswered writes.
    Writes,
    /// The memory that unanswered writes take.
    WriteBytes,
    WritesInFlight,
    BytesInFlight,
    /// The shards that have unanswered writes.
    BusyWriteQueues,
    Scans,
    CacheBytes,
    CacheEntries,
    /// All the bytes that were ever appended to the cache. This count wraps around.
    Appended,
    /// How much the partition has lately appended, by which the cache's memory is divided.
    CacheDemand,
}

const GAUGES: usize = Gauge::CacheDemand as usize + 1;

/// The sum of each gauge over all partitions.
#[derive(Default)]
#[repr(align(64))]
pub struct Totals([AtomicUsize; GAUGES]);

impl Totals {
    pub fn get(&self, of: Gauge) -> usize {
        self.0[of as usize].load(Relaxed)
    }
}

/// One partition's contribution to the [`Totals`].
#[derive(Default)]
pub struct Usage {
    own: [usize; GAUGES],
    others: [usize; GAUGES],
}

impl Usage {
    /// What the other partitions had in use when [`Usage::report`] was last called.
    #[inline]
    pub fn others(&self, of: Gauge) -> usize {
        self.others[of as usize]
    }

    /// Adds the change in this partition's value to the total, and notes the other partitions' sum.
    #[inline]
    pub fn report(&mut self, of: Gauge, own: usize, totals: &Totals) {
        let total = &totals.0[of as usize];
        let before = std::mem::replace(&mut self.own[of as usize], own);
        let total = if own == before {
            total.load(Relaxed)
        } else {
            total.fetch_add(own.wrapping_sub(before), Relaxed)
        };
        self.others[of as usize] = total.wrapping_sub(before);
    }
}
