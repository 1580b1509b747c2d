//! Bounds when a client sent the bytes that are being read from its socket, so that their deadlines can run from then.
//!
//! Input that is left unread waits in the socket, and once that is full, in the client's own send buffer. The first can be
//! measured. The second cannot be seen, but holds no more than `SEND_BUFFER_BYTES`.
//! To assume that much would refuse a client with a modest window. So it is assumed only of one that has visibly sent as much
//! ahead, or whose socket has stalled.

use std::collections::VecDeque;

use liana_model::Millis;

use crate::resp::{Code, Error};

/// A write that may have waited this long to be taken from its connection is shed. It would have to queue for its shard too,
/// and its reply would queue behind those of a full socket.
pub const MAX_BACKLOG_WAIT: Millis = 2500;

/// The size to give a client's socket. Linux would let it grow to many megabytes, which take seconds even to refuse.
pub const RECEIVE_BUFFER_BYTES: usize = 256 << 10;
/// The most to which Linux and macOS let a send buffer grow by default.
const SEND_BUFFER_BYTES: u64 = 4 << 20;
/// A socket with less than this unread is not full, so it holds no sender back.
const LEAST_FULL_BYTES: u64 = 32 << 10;
/// The time in which a sender that was held back is heard again, once it is let go.
const CATCH_UP_TIME: Millis = 100;
/// A socket that has not been read for this long has stalled.
const STALL: Millis = 1000;
const MARK_EVERY: Millis = 20;
/// Every deadline has passed by then, so older times need not be told apart.
const HORIZON: Millis = 5000;

/// The refusal of a write that has waited for [`MAX_BACKLOG_WAIT`]. Its text is short, because the client may have hundreds of thousands of these to read in what is left of their time.
pub fn backlog_refusal() -> Error {
    Code::Overloaded.because("keep fewer writes unanswered")
}

/// What is known of when one connection's unread input was sent.
#[derive(Default)]
pub struct SendTimes {
    /// How many bytes have been read from the socket.
    read: u64,
    read_at: Millis,
    queued: u64,
    /// All input beyond each of these offsets was sent after its time. Both rise.
    marks: VecDeque<(u64, Millis)>,
    has_unread: bool,
    was_full: bool,
    /// Rises while the socket is full, and falls while it is not. A socket that is full only for moments holds nobody back.
    held_back_for: Millis,
    updated_at: Millis,
}

impl SendTimes {
    /// Notes how many bytes have been read ahead, and still wait.
    #[inline]
    pub fn note_queued(&mut self, bytes: usize) {
        self.queued = bytes as u64;
    }

    /// Must be called after each turn in which the socket was, or could have been, read.
    #[inline]
    pub fn note_unread(&mut self, unread: u64, now: Millis) {
        self.catch_up(now);
        let may_hide_more = self.queued >= SEND_BUFFER_BYTES || now >= self.read_at + STALL;
        (self.has_unread, self.was_full) = (unread > 0, unread >= LEAST_FULL_BYTES && may_hide_more);
        let is_held_back = self.was_full || self.held_back_for > 0;
        match self.marks.back() {
            None if unread == 0 => return,
            None => self.marks.push_back((self.read, now)),
            Some(&(_, at)) if now < at + MARK_EVERY => return,
            Some(_) => {}
        }
        let offset = self.read + unread + if is_held_back { SEND_BUFFER_BYTES } else { 0 };
        self.marks.truncate(self.marks.partition_point(|&(earlier, _)| earlier < offset));
        self.marks.push_back((offset, now));
        if self.marks.get(1).is_some_and(|&(_, at)| at + HORIZON < now) {
            self.marks.remove(1);
        }
    }

    /// Counts bytes that have just been read, and returns the earliest time at which the last of them can have been sent.
    #[inline]
    pub fn note_read(&mut self, bytes: usize, now: Millis) -> Millis {
        self.catch_up(now);
        self.read += bytes as u64;
        self.read_at = now;
        while self.marks.get(1).is_some_and(|&(offset, _)| offset < self.read) {
            self.marks.pop_front();
        }
        self.marks.front().map_or(now, |&(_, at)| at)
    }

    #[inline]
    fn catch_up(&mut self, now: Millis) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        if self.was_full {
            self.held_back_for = (self.held_back_for + elapsed).min(CATCH_UP_TIME);
            return;
        }
        self.held_back_for = self.held_back_for.saturating_sub(elapsed);
        if !self.has_unread && self.held_back_for == 0 {
            self.marks.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads `bytes` every 50 ms for a minute, leaves `unread` each time, and returns the age of the last bytes.
    fn age_after_reading(times: &mut SendTimes, bytes: usize, unread: u64) -> Millis {
        let mut age = 0;
        for now in (50..=60_000).step_by(50) {
            age = now - times.note_read(bytes, now);
            times.note_unread(unread, now);
        }
        age
    }

    #[test]
    fn input_is_as_old_as_the_buffers_that_it_can_have_waited_in() {
        let age = |bytes, unread| age_after_reading(&mut flooded(), bytes, unread);
        assert_eq!(age(1000, 0), 0);
        assert_eq!(age(1000, 10_000), 550);
        assert_eq!(age(1 << 20, 1 << 20), 300);
        assert!(age(1000, 1 << 20) >= HORIZON);
    }

    fn flooded() -> SendTimes {
        SendTimes { queued: 8 << 20, ..SendTimes::default() }
    }

    #[test]
    fn a_modest_backlog_is_dated_only_by_what_is_measured() {
        let mut times = SendTimes { queued: 1 << 20, ..SendTimes::default() };
        assert!(age_after_reading(&mut times, 20_000, 300_000) < 1000);
    }

    #[test]
    fn bursts_that_are_read_at_once_hold_no_sender_back() {
        let mut times = flooded();
        for now in (0..10_000).step_by(50) {
            for (now, unread) in [(now, 40_000), (now + 1, 0)] {
                assert!(now - times.note_read(40_000, now) <= 1, "at {now}");
                times.note_unread(unread, now);
            }
        }
    }

    #[test]
    fn input_is_new_again_once_its_sender_has_caught_up() {
        let mut times = flooded();
        age_after_reading(&mut times, 1000, 1 << 20);
        assert!(times.marks.len() < 110);
        times.note_read(1 << 20, 60_050);
        times.note_unread(0, 60_050);
        assert!(times.note_read(1000, 60_051) < 55_100);
        times.note_unread(0, 60_051);
        assert_eq!(times.note_read(1000, 60_200), 60_200);
    }
}
