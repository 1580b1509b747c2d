//! Bounds how long ago a client can have sent the input that a follower or a proxy has yet to take.
//!
//! A client that reads its replies slowly, or not at all, makes its later commands wait: in the session, in the backlog,
//! and in the socket buffers of both machines. A write that waits there for minutes would outlive its `ONCE` key.
//!
//! Input that arrives at an empty socket is new. While the socket is left unread, the client's machine may hold older
//! input back, but no more than the buffers take.

use liana_model::Millis;
use smallvec::SmallVec;

/// A write that may have waited for this long behind its connection's earlier commands is not made, because its `ONCE` key
/// has only a minute to spare for such waits. An idle HTTP connection is closed sooner.
pub const MAX_INPUT_AGE: Millis = 45_000;

/// A thread that has not run for this long takes no more writes on its open connections. A `ONCE` key has a minute to spare for such waits.
pub const LONG_FREEZE: Millis = 30_000;

/// After a long freeze, new connections count as old ones for this long, in which the listeners' backlogs are emptied.
pub const BACKLOG_DRAIN_TIME: Millis = 1000;

/// More than Linux buffers at both ends of a connection that is read slowly.
const BUFFERED_BYTES: u64 = 16 << 20;
/// A socket that was left unread for this long may have held its sender back.
const HOLDS_BACK_AFTER: Millis = 100;
/// The time in which such a sender catches up, once it is let go.
const CATCH_UP_TIME: Millis = 1000;
const MARK_EVERY: Millis = 1000;

/// What is known of the age of one connection's input.
#[derive(Default)]
pub struct InputAge {
    /// How many bytes have been read from the socket.
    read: u64,
    /// All input from each of these offsets on was sent after its time. Both rise. Few connections ever need more than two.
    marks: SmallVec<[(u64, Millis); 2]>,
    unread_since: Option<Millis>,
    caught_up_at: Millis,
}

impl InputAge {
    /// Call this whenever the socket may have new input, before reading any of it.
    #[inline]
    pub fn note_event(&mut self, now: Millis) {
        if self.marks.last().is_some_and(|&(_, at)| now < at + MARK_EVERY) {
            return;
        }
        let is_held_back = self.unread_since.is_some() || now < self.caught_up_at;
        let offset = self.read + if is_held_back { BUFFERED_BYTES } else { 0 };
        self.marks.truncate(self.marks.partition_point(|&(earlier, _)| earlier < offset));
        self.marks.push((offset, now));
    }

    /// Counts bytes that have been read from the socket.
    #[inline]
    pub fn note_read(&mut self, bytes: usize) {
        self.read += bytes as u64;
    }

    /// Notes whether the caller has left input in the socket.
    #[inline]
    pub fn note_left_unread(&mut self, is_unread: bool, now: Millis) {
        if is_unread {
            self.unread_since.get_or_insert(now);
        } else if self.unread_since.take().is_some_and(|since| now >= since + HOLDS_BACK_AFTER) {
            self.caught_up_at = now + CATCH_UP_TIME;
        }
    }

    /// The most that the oldest of the last `waiting` bytes that were read can have waited.
    #[inline]
    pub fn age(&mut self, waiting: usize, now: Millis) -> Millis {
        let taken = self.read.saturating_sub(waiting as u64);
        while self.marks.get(1).is_some_and(|&(offset, _)| offset <= taken) {
            self.marks.remove(0);
        }
        self.marks.first().filter(|_| waiting > 0).map_or(0, |&(_, at)| now.saturating_sub(at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads `bytes` every ten seconds for ten minutes, and returns the age of the last of them.
    fn age_after_reading(bytes: usize, holds_back: bool) -> Millis {
        let mut input = InputAge::default();
        for now in (10_000..=600_000).step_by(10_000) {
            input.note_event(now - 9990);
            input.note_left_unread(holds_back, now - 9990);
            input.note_event(now);
            input.note_read(bytes);
            input.note_left_unread(false, now);
        }
        input.age(bytes, 600_000)
    }

    #[test]
    fn input_is_as_old_as_the_buffers_allow_unless_the_socket_is_read_at_once() {
        assert_eq!(age_after_reading(100, false), 0);
        assert_eq!(age_after_reading(100_000, true), 599_990);
        assert_eq!(age_after_reading(BUFFERED_BYTES as usize, true), 10_000);
    }
}
