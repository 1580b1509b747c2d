//! How many writes a follower keeps in flight.
//!
//! A write that is sent and not answered in time ends in `UNKNOWN`, and still costs every replica its work.
//! One that waits here can be refused, which is a clear answer and costs nothing. So when writes grow slow, fewer
//! are sent.
//!
//! A miss waits behind the writes that its leader has been sent and has not yet taken. So fewer are sent when misses grow slow too.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use liana_model::Millis;

/// Slower than any write on an idle cluster, however far its two shards are.
const SLOW_WRITE: Millis = 1800;
const SLOW_MISS: Millis = 25;
/// The size of a lane's writes in flight: usually, and for a while after a slow miss. A lane may always have one write.
const QUEUE_BYTES: usize = 2 << 20;
const QUEUE_BYTES_AFTER_SLOW_MISS: usize = 256 << 10;
const AFTER_SLOW_MISS: Millis = 1000;
const MIN_WRITES: usize = 2048;
const MAX_WRITES: usize = 65_536;
/// The size is counted in this fraction of a write.
const QUARTERS: usize = 4;

/// All partitions share one.
pub struct WriteWindow {
    size: AtomicUsize,
    narrowed_at: AtomicU64,
    has_few_bytes_until: AtomicU64,
}

impl Default for WriteWindow {
    /// Wide enough from the start for a deep pipeline to cross the world in one trip.
    fn default() -> WriteWindow {
        let size = AtomicUsize::new(MAX_WRITES / 4 * QUARTERS);
        WriteWindow { size, narrowed_at: AtomicU64::new(0), has_few_bytes_until: AtomicU64::new(0) }
    }
}

impl WriteWindow {
    /// A whole window of slow writes halves it, and one of quick writes adds a quarter, if it was in use.
    pub fn note(&self, took: Millis, waiting: usize) {
        _ = self.size.fetch_update(Relaxed, Relaxed, |size| match took > SLOW_WRITE {
            true => Some((size - 2).max(MIN_WRITES * QUARTERS)),
            false => (waiting * QUARTERS >= size).then_some((size + 1).min(MAX_WRITES * QUARTERS)),
        });
    }

    /// A miss has waited this long for a near leader. A slow one halves the writes in flight, if it was asked for after the
    /// last time that they were halved.
    #[inline]
    pub fn note_miss(&self, wait: Millis, in_flight: impl FnOnce() -> usize, now: Millis) {
        if wait <= SLOW_MISS || now - wait <= self.narrowed_at.load(Relaxed) {
            return;
        }
        let in_flight = in_flight();
        if in_flight > 0 {
            self.has_few_bytes_until.store(now + AFTER_SLOW_MISS, Relaxed);
        }
        if in_flight > MIN_WRITES {
            self.narrowed_at.store(now, Relaxed);
            self.size.fetch_min((in_flight / 2).max(MIN_WRITES) * QUARTERS, Relaxed);
        }
    }

    /// A lane sends no further write while it has this many bytes in flight. The count alone would not slow large writes.
    pub fn queue_bytes(&self, now: Millis) -> usize {
        if now < self.has_few_bytes_until.load(Relaxed) { QUEUE_BYTES_AFTER_SLOW_MISS } else { QUEUE_BYTES }
    }

    /// How many writes a lane may have in flight, beside `others`: its equal share, or all that they leave.
    /// Traffic is uneven, and one hot list can put half of it on one lane.
    pub fn room(&self, queues: usize, others: usize) -> usize {
        let size = self.size.load(Relaxed) / QUARTERS;
        size.div_ceil(queues.max(1)).max(size.saturating_sub(others))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_miss_leaves_room_for_fewer_large_writes_for_a_while() {
        let window = WriteWindow::default();
        window.note_miss(100, || 8, 1000);
        assert!(window.queue_bytes(1000) < 1 << 20);
        assert_eq!(window.queue_bytes(1000 + AFTER_SLOW_MISS), QUEUE_BYTES);
    }

    #[test]
    fn a_slow_miss_halves_the_writes_in_flight_once_and_only_if_they_are_many() {
        let window = WriteWindow::default();
        window.note_miss(100, || MIN_WRITES, 1000);
        assert_eq!(window.room(1, 0), MAX_WRITES / 4);
        window.note_miss(100, || 16_000, 1000);
        window.note_miss(100, || 8000, 1001);
        assert_eq!(window.room(1, 0), 8000);
    }
}
