//! Congestion control for writes: limits how many a follower keeps in flight.
//!
//! A write that is sent and not answered in time ends in `UNKNOWN`, and still costs every replica its work. A
//! write that waits in the follower can be refused, which is a clear answer and costs nothing. So the window
//! shrinks when writes become slow.
//!
//! A miss waits behind the writes that its leader has received and not yet processed. So the window also
//! shrinks when misses become slow.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use liana_model::{Millis, NodeId};

/// No write takes this long on an idle cluster, however far apart its two shards are.
const SLOW_WRITE: Millis = 1800;
/// A miss that a local leader takes longer than this to answer may have been queued behind writes.
const SLOW_MISS: Millis = 25;
/// How many bytes of writes one shard may have in flight. One write of any size is always allowed.
const QUEUE_BYTES: usize = 2 << 20;
/// How many bytes of writes all shards together may have in flight, beyond an equal share for each. With the largest write
/// more, that does not yet congest a connection.
const NODE_BYTES: usize = 12 << 20;
/// The lower limit for all shards that applies for [`AFTER_SLOW_WRITE`] after a slow write.
const NODE_BYTES_AFTER_SLOW_WRITE: usize = 3 << 20;
const AFTER_SLOW_WRITE: Millis = 3000;
/// A leader that answers in time may have this many bytes in flight and one write more, whatever the others have.
const LEADER_BYTES: usize = 1 << 20;
/// Leaders whose numbers differ by this many count as one.
const LEADER_SLOTS: usize = 256;
/// The lower limit that applies for [`AFTER_SLOW_MISS`] after a slow miss.
const QUEUE_BYTES_AFTER_SLOW_MISS: usize = 256 << 10;
const AFTER_SLOW_MISS: Millis = 1000;
/// The window never shrinks below this many writes, nor grows beyond [`MAX_WRITES`].
const MIN_WRITES: usize = 2048;
const MAX_WRITES: usize = 65_536;
/// The window is counted in quarters of a write.
const QUARTERS: usize = 4;
/// The size of the window when the process starts.
const INITIAL_WRITES: usize = MAX_WRITES / 4;

/// The window of the whole node, which all partitions share.
pub struct WriteWindow {
    size: AtomicUsize,
    /// When a slow miss last halved the window.
    narrowed_at: AtomicU64,
    byte_limit_lowered_until: AtomicU64,
    node_limit_lowered_until: AtomicU64,
    leaders: [LeaderWindow; LEADER_SLOTS],
}

/// The writes in flight to the primaries on one leader.
#[derive(Default)]
pub struct LeaderWindow {
    bytes: AtomicUsize,
    slow_until: AtomicU64,
}

impl LeaderWindow {
    pub fn note_sent(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
    }

    pub fn note_ended(&self, bytes: usize, took: Millis, now: Millis) {
        self.bytes.fetch_sub(bytes, Relaxed);
        if took > SLOW_WRITE {
            self.slow_until.store(now + AFTER_SLOW_WRITE, Relaxed);
        }
    }

    /// Whether the leader may be sent a write even if the writes to other leaders have used up [`WriteWindow::node_bytes`].
    pub fn has_room(&self, now: Millis) -> bool {
        fail::fail_point!("one-leader-takes-all-bytes", |_| false);
        self.bytes.load(Relaxed) < LEADER_BYTES && now >= self.slow_until.load(Relaxed)
    }
}

impl Default for WriteWindow {
    /// The window starts wide enough for a deep pipeline to reach a remote primary in one round trip.
    fn default() -> WriteWindow {
        let size = AtomicUsize::new(INITIAL_WRITES * QUARTERS);
        WriteWindow {
            size,
            narrowed_at: AtomicU64::new(0),
            byte_limit_lowered_until: AtomicU64::new(0),
            node_limit_lowered_until: AtomicU64::new(0),
            leaders: std::array::from_fn(|_| LeaderWindow::default()),
        }
    }
}

impl WriteWindow {
    pub fn leader(&self, node: NodeId) -> &LeaderWindow {
        &self.leaders[usize::from(node) % LEADER_SLOTS]
    }

    /// Notes that a write has ended. A whole window of slow writes halves the window. A whole window of quick
    /// writes adds a quarter, but only while enough writes are `waiting` to fill it.
    pub fn note(&self, took: Millis, waiting: usize, now: Millis) {
        if took > SLOW_WRITE {
            self.node_limit_lowered_until.store(now + AFTER_SLOW_WRITE, Relaxed);
        }
        _ = self.size.fetch_update(Relaxed, Relaxed, |size| {
            if took > SLOW_WRITE {
                Some((size - 2).max(MIN_WRITES * QUARTERS))
            } else if waiting * QUARTERS >= size {
                Some((size + 1).min(MAX_WRITES * QUARTERS))
            } else {
                None
            }
        });
    }

    /// Notes how long a miss waited for a local leader. A slow miss halves the writes in flight, unless it
    /// was sent before the last halving and so says nothing about its effect.
    #[inline]
    pub fn note_miss(&self, wait: Millis, in_flight: impl FnOnce() -> usize, now: Millis) {
        if wait <= SLOW_MISS || now - wait <= self.narrowed_at.load(Relaxed) {
            return;
        }
        let in_flight = in_flight();
        if in_flight > 0 {
            self.byte_limit_lowered_until.store(now + AFTER_SLOW_MISS, Relaxed);
        }
        if in_flight > MIN_WRITES {
            self.narrowed_at.store(now, Relaxed);
            self.size.fetch_min((in_flight / 2).max(MIN_WRITES) * QUARTERS, Relaxed);
        }
    }

    /// A shard is sent no further write while it has this many bytes in flight. A limit on the count alone
    /// would not slow large writes.
    pub fn queue_bytes(&self, now: Millis) -> usize {
        if now < self.byte_limit_lowered_until.load(Relaxed) {
            QUEUE_BYTES_AFTER_SLOW_MISS
        } else {
            QUEUE_BYTES
        }
    }

    /// How many bytes all shards together may have in flight. Beyond that, each must stay within an equal share, so a stalled or
    /// flooded shard holds up only the large writes to its own leader, and to those without [room](LeaderWindow::has_room).
    pub fn node_bytes(&self, now: Millis) -> usize {
        fail::fail_point!("no-limit-on-bytes-in-flight", |_| usize::MAX);
        if now < self.node_limit_lowered_until.load(Relaxed) {
            NODE_BYTES_AFTER_SLOW_WRITE
        } else {
            NODE_BYTES
        }
    }

    /// How many writes one shard may have in flight: an equal share of the window, or the window minus the
    /// `others` (other shards' writes in flight) if that is more. Traffic is uneven, and one hot list can put
    /// half of it on one shard.
    pub fn room(&self, queues: usize, others: usize) -> usize {
        let size = self.size.load(Relaxed) / QUARTERS;
        size.div_ceil(queues.max(1)).max(size.saturating_sub(others))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_has_room_of_its_own_unless_that_is_full_or_it_has_been_slow() {
        let window = WriteWindow::default();
        let has_room = |now| [0, 1].map(|node| window.leader(node).has_room(now));
        window.leader(0).note_sent(LEADER_BYTES);
        assert_eq!(has_room(0), [false, true]);
        window.leader(0).note_ended(LEADER_BYTES, 2000, 2000);
        assert_eq!(has_room(2000), [false, true]);
        assert_eq!(has_room(2000 + AFTER_SLOW_WRITE), [true, true]);
    }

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
