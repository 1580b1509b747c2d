//! How much of each of the node's limits is in use. A partition sees its own part at once, and the others' a turn late.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[derive(Clone, Copy)]
pub enum Gauge {
    Misses,
    /// The misses that have been put off to the next tick.
    Deferred,
    /// The reads that wait for their connection's turn.
    Queued,
    Writes,
    /// The memory that unanswered writes take.
    WriteBytes,
    WritesInFlight,
    BusyWriteQueues,
    Scans,
    /// How long leaders have lately taken to answer misses, and how many partitions have had an answer lately.
    MissWait,
    MissWaits,
    CacheBytes,
    CacheEntries,
    /// All the bytes that were ever appended to the cache. This count wraps round.
    Appended,
    /// See [`super::cache_share`].
    CacheDemand,
}

const GAUGES: usize = Gauge::CacheDemand as usize + 1;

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

    #[inline]
    pub fn report(&mut self, of: Gauge, own: usize, totals: &Totals) {
        let (total, before) = (&totals.0[of as usize], std::mem::replace(&mut self.own[of as usize], own));
        let total = match own == before {
            true => total.load(Relaxed),
            false => total.fetch_add(own.wrapping_sub(before), Relaxed),
        };
        self.others[of as usize] = total.wrapping_sub(before);
    }
}
