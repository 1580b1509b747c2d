//! Keeps a worker's turn short, however many clients have a backlog.
//!
//! Each client has a [share](super::intake) of a turn, and they also have a quota between them, which is spent on their input
//! and on the replies and jobs that it makes. Once the quota is spent, a client is served only if it has sent very little and its
//! last replies were small. A second quota is for those that have sent very little, but are new or had large replies. The others come first in the next turn.
//!
//! Bytes only estimate the cost. So a client that is not known to be light runs in a [time slice](liana_follower::TimeSlice), and is
//! charged for the time that it took if that comes to more.
//!
//! Reading and writing sockets has limits too, because hundreds of clients can each have megabytes to move.

use liana_follower::{Micros, Session, ThreadState};

use crate::clock;

/// About two milliseconds of hits.
const TURN_BYTES: usize = 256 << 10;
/// A byte of input takes about as long as this many bytes of replies.
const REPLY_BYTES: usize = 32;
/// A miss or a write takes the thread about as long as this many bytes of input that hits.
const JOB_BYTES: usize = 64;
/// A microsecond is charged as this many bytes of input, so that four milliseconds spend the quota.
const MICROSECOND_BYTES: usize = 64;
/// A light client sends no more than this at a time, and gets no more than the replies that cost as much.
pub const LITTLE: usize = 2 << 10;
/// Nor does a light client take longer than this.
const LITTLE_TIME: Micros = 500;
/// A turn reads about this much into backlogs, and then only a little from each client that has none.
const READ_AHEAD_BYTES: usize = 4 * TURN_BYTES;
/// A client is sent this much in a turn at most, however fast it reads.
const MOST_SENT: usize = 1 << 20;
/// Once sends of more than `SMALL_SEND` have taken this long in a turn, no client is sent more than `SMALL_SEND`.
const SENDING_TIME: Micros = 4000;
const SMALL_SEND: usize = 64 << 10;

/// What a session has made so far. Two of these tell what it has cost in between.
#[derive(Clone, Copy)]
pub struct Work {
    replies: usize,
    jobs: usize,
}

impl Work {
    #[inline]
    pub fn of(session: &Session, thread_state: &ThreadState) -> Work {
        Work { replies: session.replied_bytes(), jobs: thread_state.jobs.len() }
    }

    /// In bytes of input.
    #[inline]
    pub fn since(self, earlier: Work) -> usize {
        self.replies.saturating_sub(earlier.replies) / REPLY_BYTES + (self.jobs - earlier.jobs) * JOB_BYTES
    }
}

#[derive(Default)]
pub struct Quota {
    left: usize,
    left_for_little: usize,
    /// The last turn spent it all, so new input must not pass the backlogs.
    was_spent: bool,
    read_ahead: usize,
    sending_time: Micros,
}

impl Quota {
    pub fn renew(&mut self) {
        let was_spent = self.is_spent();
        *self = Quota { left: TURN_BYTES, left_for_little: TURN_BYTES, was_spent, ..Quota::default() };
    }

    #[inline]
    pub fn may_read_ahead(&self) -> bool {
        self.read_ahead < READ_AHEAD_BYTES
    }

    pub fn note_read_ahead(&mut self, bytes: usize) {
        self.read_ahead += bytes;
    }

    /// How many bytes the next client may be sent.
    #[inline]
    pub fn room_to_send(&self) -> usize {
        if self.sending_time < SENDING_TIME { MOST_SENT } else { SMALL_SEND }
    }

    /// Runs a send of that many bytes, and charges its time if it is large.
    #[inline]
    pub fn time_send<T>(&mut self, bytes: usize, send: impl FnOnce() -> T) -> T {
        let began = if bytes > SMALL_SEND { Some(clock::micros()) } else { None };
        let result = send();
        if let Some(began) = began {
            self.sending_time += clock::micros() - began;
        }
        result
    }

    pub fn is_spent(&self) -> bool {
        self.left == 0
    }

    /// Returns whether new input of that size may be taken without joining a backlog.
    #[inline]
    pub fn admits(&self, bytes: usize, is_light: bool) -> bool {
        (bytes <= LITTLE && (is_light || self.left_for_little > 0)) || (!self.was_spent && !self.is_spent())
    }

    /// Returns whether a client that cost this much counts as light. `took` is zero if the client was not timed.
    #[inline]
    pub fn spend(&mut self, input: usize, work: usize, took: Micros) -> bool {
        let is_light = input + work <= 2 * LITTLE && took <= LITTLE_TIME;
        let cost = (input + work).max(took as usize * MICROSECOND_BYTES);
        if !is_light {
            self.left = self.left.saturating_sub(cost);
            if input <= LITTLE {
                self.left_for_little = self.left_for_little.saturating_sub(cost);
            }
        }
        is_light
    }
}
