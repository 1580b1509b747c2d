//! Keeps a worker's iterations short, however many of its clients have a backlog.
//!
//! Each client's input [is limited](super::input) in every iteration. The clients also share a quota, which pays for
//! their input and for the replies and jobs that the input causes. Once the quota is spent, only *light* clients are
//! served: those whose input is small and whose last replies were small too. A second quota pays for small inputs
//! from clients that are new or had large replies. All other clients wait, and go first in the next iteration.
//!
//! Bytes only estimate the cost. So a client that is not known to be light runs in a [time
//! slice](liana_follower::TimeSlice), and is charged for its time if that costs more than its bytes.
//!
//! Socket reads and writes have limits too, because hundreds of clients can each have megabytes to move.

use liana_follower::{Micros, Session, ThreadState};

use crate::clock;

/// The quota of one iteration, in bytes of input. Serving that much input from the cache takes about two milliseconds.
const ITERATION_BYTES: usize = 256 << 10;
/// A byte of input takes about as long as this many bytes of replies.
const REPLY_BYTES: usize = 32;
/// A miss or a write takes the thread about as long as this many bytes of commands that are cache hits.
const JOB_BYTES: usize = 64;
/// An item that a plan reads is charged as one that a `READ` names.
const PLANNED_ITEM_BYTES: usize = 32;
/// A microsecond is charged as this many bytes of input, so that four milliseconds spend the quota.
const MICROSECOND_BYTES: usize = 64;
/// The largest input of a light client. Its replies and jobs may cost about as much again.
pub const SMALL_INPUT: usize = 2 << 10;
/// The longest time that a light client's input may take to serve.
const LIGHT_CLIENT_TIME: Micros = 500;
/// An iteration reads about this much into backlogs. After that it reads only a small input from each client that has
/// no backlog.
const READ_AHEAD_BYTES: usize = 4 * ITERATION_BYTES;
/// The most that one client is sent in an iteration, however fast it reads.
const MAX_SEND: usize = 1 << 20;
/// Once sends larger than `SMALL_SEND` have taken this long in an iteration, no client is sent more than
/// `SMALL_SEND`.
const SENDING_TIME: Micros = 4000;
const SMALL_SEND: usize = 64 << 10;

/// The replies and jobs produced so far, and the reads of plans. The difference between two readings is the cost of the work in between.
#[derive(Clone, Copy)]
pub struct Work {
    replies: usize,
    planned_items: usize,
    jobs: usize,
}

impl Work {
    #[inline]
    pub fn of(session: &Session, thread_state: &ThreadState) -> Work {
        Work {
            replies: session.replied_bytes(),
            planned_items: session.planned_items(),
            jobs: thread_state.jobs.len(),
        }
    }

    /// The cost of the work since an earlier reading, in bytes of input.
    #[inline]
    pub fn since(self, earlier: Work) -> usize {
        self.replies.saturating_sub(earlier.replies) / REPLY_BYTES
            + (self.planned_items - earlier.planned_items) * PLANNED_ITEM_BYTES
            + (self.jobs - earlier.jobs) * JOB_BYTES
    }
}

/// What a worker may still spend in the current iteration.
#[derive(Default)]
pub struct Quota {
    left: usize,
    /// The second quota, for small inputs.
    left_for_small_inputs: usize,
    /// Whether the previous iteration spent its quota. If so, new input must not overtake the backlogs.
    was_spent: bool,
    read_ahead: usize,
    sending_time: Micros,
}

impl Quota {
    /// Starts an iteration.
    pub fn renew(&mut self) {
        let was_spent = self.is_spent();
        *self = Quota {
            left: ITERATION_BYTES,
            left_for_small_inputs: ITERATION_BYTES,
            was_spent,
            ..Quota::default()
        };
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
    pub fn send_limit(&self) -> usize {
        if self.sending_time < SENDING_TIME { MAX_SEND } else { SMALL_SEND }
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
        (bytes <= SMALL_INPUT && (is_light || self.left_for_small_inputs > 0))
            || (!self.was_spent && !self.is_spent())
    }

    /// Charges for serving a client, and returns whether the client counts as light. `took` is zero if the client was
    /// not timed.
    #[inline]
    pub fn spend(&mut self, input: usize, work: usize, took: Micros) -> bool {
        let is_light = input + work <= 2 * SMALL_INPUT && took <= LIGHT_CLIENT_TIME;
        let cost = (input + work).max(took as usize * MICROSECOND_BYTES);
        if !is_light {
            self.left = self.left.saturating_sub(cost);
            if input <= SMALL_INPUT {
                self.left_for_small_inputs = self.left_for_small_inputs.saturating_sub(cost);
            }
        }
        is_light
    }
}
