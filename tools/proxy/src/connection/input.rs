//! Splits a connection's input into commands, and starts as many of them as it may.
//!
//! A connection pauses for two reasons. If a command *waits* for earlier ones, it goes on receiving, and notes when each command
//! arrived. If it is *full*, the deadlines of a few further commands do not run yet. More input than that becomes a
//! [`Backlog`], whose commands are refused once they have waited too long to be answered in time.

use std::collections::VecDeque;

use liana_model::Millis;
use liana_protocol::input_age::{InputAge, MAX_INPUT_AGE};
use liana_protocol::resp::{
    Code, Error, Frame, Framing, MAX_BLOCK, Outline, ReadRequest, Request, no_auth, unquote,
};
use liana_protocol::send_times::{MAX_BACKLOG_WAIT, backlog_refusal};

use super::backlog::Backlog;
use super::queue::State;
use super::read::Read;
use super::{Connection, plans};
use crate::prefetch::prefetch_ends;
use crate::upstream::{Fit, Upstream};

/// Those that have their answers count only by their size.
const MAX_UNANSWERED: usize = 16_384;
/// The commands and unsent replies at which a connection is full.
pub const MAX_BYTES: usize = 32 << 20;
const FEW_COMMANDS: usize = 64 << 10;
/// Like [`MAX_BACKLOG_WAIT`], for a command that changes nothing.
pub const MAX_BACKLOG_WAIT_OF_READ: Millis = 3500;
/// The same behind a read that has asked to block, whose wait is no sign of too much load.
const MAX_BACKLOG_WAIT_BEHIND_BLOCKING_READ: Millis = MAX_BLOCK + 500;
/// Reads that have waited this long for a write may never be sent, so they no longer keep later commands in the socket.
const STUCK_AFTER: Millis = 1500;
/// The limit on a command, and on the replies, of a client that has not logged in.
const MAX_STRANGER_BYTES: usize = 16 << 10;

/// What became of a command.
pub enum Step {
    Taken,
    /// It must be taken again when an earlier command has been answered.
    Waits,
    /// The same, but the connection counts as full meanwhile.
    LacksRoom,
    /// It is replaced by these commands.
    Becomes(Vec<u8>),
    /// The connection takes nothing after it.
    Ends,
}

#[derive(Default)]
pub struct Intake {
    is_full: bool,
    pub is_waiting: bool,
    backlog: Option<Box<Backlog>>,
    /// The thread had memory to spare for a backlog, at the last turn.
    may_read_ahead: bool,
    /// When the connection was last found full.
    full_at: Millis,
    /// When it was last found full behind a blocking read.
    blocked_at: Millis,
    /// The next command is at least this long.
    needed: usize,
    /// How many bytes have been received, and what that count was at each time when some arrived.
    received: usize,
    arrivals: VecDeque<(usize, Millis)>,
    /// When the command that is being taken arrived.
    pub arrived_at: Millis,
    /// No input has arrived behind that command.
    is_last: bool,
    /// How many of the next commands belong to a block of reads. Their replies leave together, so they never fill the queue.
    pub block_commands: usize,
    age: InputAge,
    /// The proxy was frozen, so any further input may be of any age.
    may_be_old: bool,
    /// The client itself may have held its input up. A write without a key of its own is then still made, as at a follower.
    may_have_old_keys: bool,
}

impl Intake {
    pub fn is_paused(&self) -> bool {
        self.is_full || self.is_waiting
    }

    pub fn prefetch(&self) {
        prefetch_ends(&self.arrivals);
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some()
    }

    pub fn bytes(&self) -> usize {
        self.backlog_bytes() + self.arrivals.capacity() * size_of::<(usize, Millis)>()
    }

    pub fn shrink(&mut self) {
        super::shrink(&mut self.arrivals);
    }

    fn backlog_bytes(&self) -> usize {
        self.backlog.as_ref().map_or(0, |backlog| backlog.bytes())
    }

    /// The refusal of the command that is being taken, if the connection's own earlier commands have kept it too long.
    pub fn refusal(&self, changes_nothing: bool) -> Option<Error> {
        let backlog = self.backlog.as_ref()?;
        let waited = self.full_at.saturating_sub(backlog.sent_at());
        let is_excused =
            backlog.sent_at() <= self.blocked_at && waited < MAX_BACKLOG_WAIT_BEHIND_BLOCKING_READ;
        match changes_nothing {
            true => (waited >= MAX_BACKLOG_WAIT_OF_READ && !is_excused)
                .then(|| Code::Overloaded.because("keep fewer reads unanswered")),
            false => (waited >= MAX_BACKLOG_WAIT).then(backlog_refusal),
        }
    }

    /// Whether a write that is taken now may have waited for longer than its `ONCE` key can spare.
    pub fn distrusts_write(&self, has_key: bool) -> bool {
        self.may_be_old || (self.may_have_old_keys && has_key)
    }

    /// `buffered` counts the input outside the backlog, of which `received` bytes are new.
    fn check_age(&mut self, received: usize, buffered: usize, is_drained: bool, now: Millis) {
        if self.may_have_old_keys {
            return;
        }
        self.age.note_event(now);
        self.age.note_read(received);
        self.age.note_left_unread(!is_drained, now);
        self.may_have_old_keys = self.age.age(buffered + self.backlog_bytes(), now) > MAX_INPUT_AGE;
    }

    fn note_received(&mut self, bytes: usize, now: Millis) {
        if bytes > 0 || self.is_full {
            self.received += bytes;
            if self.is_full {
                self.arrivals.clear();
            }
            match self.arrivals.back_mut() {
                Some((received, at)) if *at == now => *received = self.received,
                _ => self.arrivals.push_back((self.received, now)),
            }
        }
    }

    /// Finds when the command arrived that has this many bytes behind it.
    fn date(&mut self, bytes_behind: usize) {
        self.is_last = bytes_behind == 0 && self.backlog.is_none();
        if let Some(backlog) = &self.backlog {
            self.arrived_at = backlog.sent_at();
            return;
        }
        while let Some(&(received, at)) = self.arrivals.front() {
            self.arrived_at = at;
            if received + bytes_behind >= self.received {
                return;
            }
            self.arrivals.pop_front();
        }
    }
}

impl Connection {
    /// Reads are still answered, and the next write ends the connection with no reply.
    pub fn distrust_input(&mut self) {
        self.intake.may_be_old = true;
    }

    /// For a lease. The client sends nothing more until it has the reply, so what follows has not waited through a freeze.
    /// One that has sent more gains nothing.
    pub(super) fn trust_input(&mut self) {
        self.intake.may_be_old &= !self.intake.is_last;
    }

    pub fn can_take_backlog(&self) -> bool {
        self.intake.has_backlog() && !self.intake.is_paused()
    }

    pub fn wants_input(&self) -> bool {
        let has_room = match &self.intake.backlog {
            Some(backlog) => self.intake.may_read_ahead && backlog.has_room(),
            None if self.is_stranger() && self.intake.is_full => false,
            None => !self.intake.is_paused() || self.port.input.len() < FEW_COMMANDS,
        };
        !self.port.has_input_ended && has_room
    }

    /// Starts the commands in the input, of which the last `received` bytes are new. `is_drained` says that the socket was asked,
    /// and had nothing. `read` is scratch space. Returns how much it took from the backlog, which is one piece at most.
    pub fn take_input(
        &mut self,
        received: usize,
        is_drained: bool,
        read: &mut ReadRequest,
        upstream: &mut Upstream,
    ) -> usize {
        let (now, is_paused) = (upstream.now, self.intake.is_paused());
        self.intake.check_age(received, self.port.input.len(), is_drained, now);
        if self.intake.is_full {
            self.intake.full_at = now;
            if matches!(self.queue.front(), Some(State::Ordered(it)) if it.blocking_read.is_some()) {
                self.intake.blocked_at = now;
            }
        }
        let mut piece = Vec::new();
        if let Some(backlog) = &mut self.intake.backlog {
            let old = self.port.input.len() - received;
            backlog.push(self.port.input.drain(old..).as_slice(), is_drained, now);
            backlog.note_unread_replies(false, now);
            if !is_paused {
                piece = backlog.pop().unwrap_or_default();
                self.port.input.extend(&piece);
            }
        } else {
            self.intake.note_received(received, now);
        }
        self.send_backlog(upstream);
        self.take_commands(read, upstream);
        self.review_backlog(upstream);
        // This comes before the reply to a login is sent, so that no client is evicted after it.
        if !self.is_stranger() {
            self.stranger = None;
        }
        piece.len()
    }

    fn review_backlog(&mut self, upstream: &Upstream) {
        let (is_stranger, has_unread_replies) = (self.is_stranger(), self.has_unread_replies());
        let intake = &mut self.intake;
        if !intake.is_paused() {
            if intake.backlog.take_if(|backlog| backlog.is_empty()).is_some() {
                intake.arrivals.clear();
                self.pacing.is_outrun = false;
            }
        } else if self.port.input.len() >= FEW_COMMANDS && !is_stranger {
            let sent_at = intake.arrivals.front().map_or(upstream.now, |&(_, at)| at);
            intake.backlog.get_or_insert_with(|| Backlog::new(sent_at).into());
        }
        if let Some(backlog) = &mut intake.backlog {
            intake.may_read_ahead = upstream.memory.has_spare();
            backlog.note_unread_replies(intake.is_full && has_unread_replies, upstream.now);
        }
    }

    fn take_commands(&mut self, read: &mut ReadRequest, upstream: &mut Upstream) {
        if self.port.input.len() < self.intake.needed {
            return self.intake.date(0);
        }
        (self.intake.is_full, self.intake.is_waiting, self.intake.needed) = (false, false, 0);
        let mut input = std::mem::take(&mut self.port.input);
        let mut taken = 0;
        while let Some((step, length)) = self.take_next(&input[taken..], read, upstream) {
            match step {
                Step::Taken => {
                    taken += length;
                    self.intake.block_commands = self.intake.block_commands.saturating_sub(1);
                }
                Step::Becomes(commands) => _ = input.splice(taken..taken + length, commands),
                Step::Ends => {
                    (taken, self.port.has_input_ended, self.intake.backlog) = (input.len(), true, None)
                }
                Step::LacksRoom => {
                    self.intake.is_full = true;
                    break;
                }
                Step::Waits => {
                    self.intake.is_waiting = true;
                    break;
                }
            }
        }
        input.drain(..taken);
        self.port.input = input;
    }

    /// Returns what became of the first command, and its length, unless it is incomplete or the connection is full.
    fn take_next(
        &mut self,
        input: &[u8],
        read: &mut ReadRequest,
        upstream: &mut Upstream,
    ) -> Option<(Step, usize)> {
        if !input.is_empty() && self.is_full(upstream.now) {
            self.intake.is_full = true;
            return None;
        }
        let unquoted;
        let mut words = Frame::new();
        let length = match Framing::split(input, &mut words) {
            Ok(length) | Err(Framing::Incomplete(length) | Framing::Quoted(length))
                if length > MAX_STRANGER_BYTES && self.account.is_none() && !self.is_logging_in() =>
            {
                Err("log in before you send a long command")
            }
            Ok(length) => Ok(length),
            Err(Framing::Incomplete(needed)) => {
                self.intake.needed = needed;
                self.intake.date(0);
                return None;
            }
            Err(Framing::Quoted(length)) => {
                unquoted = unquote(&input[..length]);
                words = unquoted.iter().flatten().map(Vec::as_slice).collect();
                unquoted.as_ref().map(|_| length).map_err(|reason| *reason)
            }
            Err(Framing::Broken(reason)) => Err(reason),
        };
        let outcome = match length {
            Ok(length) if words.is_empty() => (Step::Taken, length),
            Ok(length) => {
                self.intake.date(input.len() - length);
                (self.take_command(&words, read, upstream), length)
            }
            Err(reason) => {
                self.refuse(&Code::Err.because(format!("Protocol error: {reason}")), upstream);
                (Step::Ends, 0)
            }
        };
        Some(outcome)
    }

    fn is_full(&mut self, now: Millis) -> bool {
        let will_soon_send = self.own_writes.blocked_reads.front().is_some_and(|&read| {
            self.queue.get(read).is_some() && now < self.queue.arrived_at(read) + STUCK_AFTER
        });
        let max_bytes = if self.account.is_some() { MAX_BYTES } else { MAX_STRANGER_BYTES };
        let unanswered = self.order.unanswered + self.own_writes.blocked_reads.len() + self.window.in_flight;
        let holds_too_much =
            unanswered >= MAX_UNANSWERED || self.queue.bytes() + self.port.unsent() > max_bytes;
        (holds_too_much && self.intake.block_commands == 0)
            || self.window.is_full(!self.pacing.backlog.is_empty() || will_soon_send)
            || self.order.is_full()
    }

    fn take_command(&mut self, words: &[&[u8]], read: &mut ReadRequest, upstream: &mut Upstream) -> Step {
        if self.is_logging_in() {
            return Step::Waits;
        }
        if self.account.is_none() && !Outline::may_precede_login(words[0]) {
            self.refuse(&no_auth(), upstream);
            return Step::Taken;
        }
        match upstream.fit_of(words) {
            // A block's commands were measured when they were queued, and its reply needs them all.
            _ if self.intake.block_commands > 0 => {}
            Fit::Fits => {}
            Fit::NotKnownYet => return Step::Waits,
            Fit::Exceeds(limit) => {
                let reason = format!("Protocol error: a command may be at most {limit} bytes");
                self.refuse(&Code::Err.because(reason), upstream);
                return Step::Ends;
            }
        }
        let outline = Outline::parse(words, read);
        if self.block.is_some() {
            let outline = outline.and_then(|mut outline| {
                if matches!(outline.request, Some(Request::Plan)) {
                    outline.link_types = plans::parse(&words[1..])?.1;
                }
                Ok(outline)
            });
            return self.take_command_in_block(words, outline, upstream);
        }
        let Outline { request, link_types } = match outline {
            Ok(outline) => outline,
            Err(error) => {
                self.refuse(&error, upstream);
                return Step::Taken;
            }
        };
        if matches!(request, Some(Request::Read))
            && let Some(error) = self.intake.refusal(true)
        {
            self.refuse(&error, upstream);
            return Step::Taken;
        }
        let is_private = !upstream.knows_types(&link_types);
        match request {
            Some(Request::Read) if read.is_atomic => {
                let ids = read.items.iter().map(|item| item.0.id).collect();
                self.take_atomic(words, (read, ids), read.items.len(), is_private, upstream)
            }
            Some(Request::Read) => self.take_read(Read::new(words, read, is_private), read.timeout, upstream),
            Some(Request::Plan) => self.take_plan(words, upstream),
            Some(Request::Write(write)) => self.take_write(words, &write, is_private, upstream),
            Some(Request::Control(control)) => self.take_control(words, control, upstream),
            _ => self.forward(words, upstream),
        }
    }
}
