//! Splits a session's input into commands, and keeps the input that cannot be taken yet.

use std::sync::atomic::Ordering::Relaxed;

use liana_model::Millis;
use liana_protocol::buffer::discard;
use liana_protocol::resp::{Code, Error, Frame, Framing, WriteRequest, unquote};

use super::accounting::RawCommand;
use super::read_ahead::ReadAheadBuffer;
use super::state::{CatalogCheck, FEW_COMMANDS, Session};
use super::thread_state::ThreadState;
use crate::shared::NodeView;
use crate::timeouts::READ_TIMEOUT;

/// A session yields to the other sessions once it has made this many bytes of replies in one iteration.
const ITERATION_BYTES: usize = 1 << 20;

/// The most that the hits of one command may take. Its remaining items are deferred like misses, and so are
/// served round-robin.
pub(super) const COMMAND_BYTES: usize = 2 << 20;

impl Session {
    /// Takes bytes from the client, and runs the commands that they complete. A paused session only stores
    /// them. The bytes may end anywhere, and new jobs are left in [`ThreadState::jobs`].
    pub fn receive(&mut self, bytes: &[u8], view: &mut NodeView, thread: &mut ThreadState) {
        self.receive_sent_at(bytes, thread.now.steady, view, thread);
    }

    /// The same, for bytes that may have waited outside the session since `sent_at`.
    pub fn receive_sent_at(
        &mut self,
        bytes: &[u8],
        sent_at: Millis,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) {
        if !self.is_open() {
            return;
        }
        if !view.shared.is_clock_checked.load(Relaxed) {
            self.undated_input_at = Some(thread.now.steady);
        }
        if sent_at < thread.now.steady {
            self.backlogged_at = thread.now.steady;
        }
        if self.paused {
            return self.read_ahead_buffer.push(bytes, sent_at, thread.now.steady);
        }
        self.sent_at = self.sent_at.max(sent_at);
        self.arrived_at = thread.now.steady;
        self.catalog_check.outdate();
        self.past.versions.seen.prune(|shard| view.stable(shard));
        self.take_input(bytes, view, thread);
    }

    /// A write with a `ONCE` key must expire before its key does, even if this machine's clocks are stopped while it
    /// waits. That needs the true time of its arrival, which a clock that no leader has checked may not have given.
    pub(super) fn may_outlive_its_key(&self, write: &WriteRequest) -> bool {
        fail::fail_point!("unchecked-clock-dates-write", |_| false);
        write.once.is_some() && self.undated_input_at.is_some_and(|at| self.arrived_at <= at)
    }

    /// Continues with the stored input of a paused session, until the session must pause again.
    pub fn resume(&mut self, view: &mut NodeView, thread: &mut ThreadState) {
        self.take_kept_input(view, thread);
        while !self.paused
            && !self.ended
            && let Some(piece) = self.read_ahead_buffer.pop()
        {
            self.arrived_at = self.arrived_at.max(piece.arrived_at);
            self.sent_at = self.sent_at.max(piece.sent_at);
            // A finished refresh of the catalog is reused where it can be. With a new refresh for each piece, a
            // long pipeline would fall ever further behind.
            let check_is_reusable = match self.catalog_check {
                CatalogCheck::Done(Err(_)) => thread.now.since(self.arrived_at) >= READ_TIMEOUT,
                _ => piece.is_checked,
            };
            if !check_is_reusable {
                self.catalog_check.outdate();
            }
            self.take_input(&piece.bytes, view, thread);
        }
    }

    #[inline]
    fn take_input(&mut self, bytes: &[u8], view: &mut NodeView, thread: &mut ThreadState) {
        if self.input.is_empty() {
            let taken = self.take_commands(bytes, view, thread);
            self.input.extend_from_slice(&bytes[taken..]);
        } else {
            self.input.extend_from_slice(bytes);
            self.take_kept_input(view, thread);
        }
    }

    fn take_kept_input(&mut self, view: &mut NodeView, thread: &mut ThreadState) {
        if self.input.len() >= self.needed {
            let mut input = std::mem::take(&mut self.input);
            let taken = self.take_commands(&input, view, thread);
            discard(&mut input, taken);
            self.input = input;
        }
    }

    /// Runs as many commands as it may, and returns how many bytes of `input` they took.
    fn take_commands(&mut self, input: &[u8], view: &mut NodeView, thread: &mut ThreadState) -> usize {
        self.still_sending = input.len() + self.read_ahead_buffer.bytes() >= FEW_COMMANDS;
        let unsent = self.output.bytes();
        self.yield_above_bytes = unsent + ITERATION_BYTES;
        self.hit_bytes_limit =
            self.output.text_bytes() + COMMAND_BYTES.min(self.size_limits.replies.saturating_sub(unsent));
        self.plans.begin_iteration(self.can_continue_plans(thread));
        let taken = self.parse_commands(input, view, thread);
        self.answer_batch(input, view, thread);
        self.note_waiting_commands();
        taken
    }

    /// May leave reads in the thread's batch, which the caller must answer.
    pub(super) fn parse_commands(
        &mut self,
        input: &[u8],
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> usize {
        let mut frame = Frame::new();
        let mut taken = 0;
        self.paused = false;
        self.has_yielded = false;
        self.needed = 0;
        self.read_ahead_limit = FEW_COMMANDS;
        loop {
            if let Some(end) = self.take_read(input, taken, view, thread) {
                taken = end;
                continue;
            }
            let framing = Framing::split(&input[taken..], &mut frame);
            let length = match framing {
                Ok(length) | Err(Framing::Incomplete(length) | Framing::Quoted(length))
                    if length > self.size_limits.request =>
                {
                    self.close_with_protocol_error(
                        &format!("a command may be at most {} bytes", self.size_limits.request),
                        input,
                        view,
                        thread,
                    );
                    return input.len();
                }
                Ok(length) | Err(Framing::Quoted(length)) => length,
                Err(Framing::Incomplete(needed)) => {
                    self.needed = needed;
                    return taken;
                }
                Err(Framing::Broken(reason)) => {
                    self.close_with_protocol_error(reason, input, view, thread);
                    return input.len();
                }
            };
            let command = RawCommand { words: &frame, input, start: taken, end: taken + length };
            let is_taken = match framing {
                Ok(_) => frame.is_empty() || self.take_command(command, view, thread),
                Err(_) => self.take_quoted_command(command, view, thread),
            };
            if !is_taken {
                self.paused = true;
                return taken;
            }
            if self.ended {
                return input.len();
            }
            taken += length;
        }
    }

    /// Like [`Session::take_command`], for an inline command whose words are not slices of the input.
    #[cold]
    fn take_quoted_command(
        &mut self,
        line: RawCommand,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> bool {
        match unquote(&line.input[line.start..line.end]) {
            Ok(words) => {
                let words = Vec::from_iter(words.iter().map(Vec::as_slice));
                words.is_empty() || self.take_command(RawCommand { words: &words, ..line }, view, thread)
            }
            Err(reason) => {
                self.close_with_protocol_error(reason, line.input, view, thread);
                true
            }
        }
    }

    #[cold]
    fn close_with_protocol_error(
        &mut self,
        reason: &str,
        input: &[u8],
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) {
        self.answer_batch(input, view, thread);
        self.output.begin();
        self.reply().error(&Code::Err.because(format!("Protocol error: {reason}")));
        self.ended = true;
        self.read_ahead_buffer = ReadAheadBuffer::default();
    }
}

pub(super) fn no_leader_yet() -> Error {
    Code::Unavailable
        .because("this follower had not reached a leader yet, so it cannot take a write with ONCE; try again")
}

impl ThreadState {
    /// Notes that the input which the session has just been given had waited this long behind the session's
    /// earlier input.
    #[inline]
    pub fn note_backlog(&mut self, session: &mut Session, wait: Millis) {
        self.overload.note_backlog(&mut session.load, wait, self.now);
    }
}
