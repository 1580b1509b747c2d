//! Takes a session's commands in order, and its answers as they come.

use liana_protocol::buffer::discard;
use liana_protocol::resp::{
    Access, Code, Control, FeedRequest, Frame, Framing, ParseError, ReadRequest, Request, ScanRequest,
};

use super::read_ahead::ReadAheadBuffer;
use super::reads::{not_reading, too_busy};
use super::state::{CatalogCheck, FEW_COMMANDS, Session, ThreadState};
use crate::job::{Answer, AnswerContent, FeedJob, JobKind, PartitionJob, ScanJob, error_reply};
use crate::shared::NodeView;
use crate::timeouts::READ_TIMEOUT;

/// A session stops for other sessions once it has made this many bytes of replies in a turn.
const ITERATION_BYTES: usize = 1 << 20;
/// One command's hits may take this much. Its other items are passed on as if they had missed, and so take turns too.
const COMMAND_BYTES: usize = 2 << 20;

impl Session {
    pub fn receive(&mut self, bytes: &[u8], view: &mut NodeView, thread: &mut ThreadState) {
        if !self.is_open() {
            return;
        }
        if self.paused {
            return self.read_ahead_buffer.push(bytes, thread.now.steady);
        }
        self.arrived_at = thread.now.steady;
        self.catalog_check.outdate();
        self.seen_versions.prune(|shard| view.stable(shard));
        self.take_input(bytes, view, thread);
    }

    pub fn resume(&mut self, view: &mut NodeView, thread: &mut ThreadState) {
        self.take_kept_input(view, thread);
        while !self.paused
            && !self.ended
            && let Some(piece) = self.read_ahead_buffer.pop()
        {
            self.arrived_at = self.arrived_at.max(piece.arrived_at);
            // With a check for each piece, a long pipeline would fall ever further behind.
            let check_stands = match self.catalog_check {
                CatalogCheck::Done(Err(_)) => thread.now.since(self.arrived_at) >= READ_TIMEOUT,
                _ => piece.is_checked,
            };
            if !check_stands {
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

    pub fn deliver(&mut self, answer: Answer, thread: &mut ThreadState) {
        if matches!(answer.content, AnswerContent::Read(..) | AnswerContent::Write(..)) {
            self.note_reply_size(answer.read_bytes());
        }
        match answer.content {
            AnswerContent::Read(reply_id, bytes)
                if self.output.bytes() + bytes.len() > self.size_limits.replies =>
            {
                self.output.fill(reply_id, error_reply(&not_reading()).into())
            }
            AnswerContent::Read(reply_id, bytes) => self.output.fill(reply_id, bytes),
            AnswerContent::Write(reply_id, bytes) => self.finish_write(reply_id, bytes, thread),
            AnswerContent::Seen(key, seen) => self.seen_versions.note(key, seen),
            AnswerContent::Queued(wait) => self.load.note_queued(wait, thread.now),
            AnswerContent::Catalog(_) if matches!(self.catalog_check, CatalogCheck::Outdated) => {
                self.catalog_check = CatalogCheck::None
            }
            AnswerContent::Catalog(result) => self.catalog_check = CatalogCheck::Done(result),
        }
    }

    /// Lets go the reads that have no unanswered write before them.
    pub(super) fn release_blocked_reads(&mut self, thread: &mut ThreadState) {
        let oldest = self.own_writes.first().copied();
        while self
            .blocked_reads
            .front()
            .is_some_and(|read| oldest.is_none_or(|write| read.parts[0].0 < write))
        {
            thread.jobs.extend(self.blocked_reads.pop_front().map(|read| self.job_for(read)));
        }
    }

    /// Returns how many bytes it took.
    fn take_commands(&mut self, input: &[u8], view: &mut NodeView, thread: &mut ThreadState) -> usize {
        self.still_sending = input.len() + self.read_ahead_buffer.bytes() >= FEW_COMMANDS;
        let unsent = self.output.bytes();
        self.yield_above_bytes = unsent + ITERATION_BYTES;
        self.hit_bytes_limit =
            self.output.text_bytes() + COMMAND_BYTES.min(self.size_limits.replies.saturating_sub(unsent));
        let taken = self.parse_commands(input, view, thread);
        self.answer_batch(view, thread);
        taken
    }

    /// May leave reads in the desk's batch.
    pub(super) fn parse_commands(
        &mut self,
        input: &[u8],
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> usize {
        let (mut frame, mut taken) = (Frame::new(), 0);
        (self.paused, self.has_yielded, self.needed) = (false, false, 0);
        self.read_ahead_limit = FEW_COMMANDS;
        loop {
            let length = match Framing::split(&input[taken..], &mut frame) {
                Ok(length) | Err(Framing::Incomplete(length)) if length > self.size_limits.request => {
                    self.close_with_protocol_error(
                        &format!("a command may be at most {} bytes", self.size_limits.request),
                        view,
                        thread,
                    );
                    return input.len();
                }
                Ok(length) => length,
                Err(Framing::Incomplete(needed)) => {
                    self.needed = needed;
                    return taken;
                }
                Err(Framing::Broken(reason)) => {
                    self.close_with_protocol_error(reason, view, thread);
                    return input.len();
                }
            };
            if !frame.is_empty() && !self.take_command(&frame, view, thread) {
                self.paused = true;
                return taken;
            }
            if self.ended {
                return input.len();
            }
            taken += length;
        }
    }

    #[cold]
    fn close_with_protocol_error(&mut self, reason: &str, view: &mut NodeView, thread: &mut ThreadState) {
        self.answer_batch(view, thread);
        self.output.begin();
        self.reply().error(&Code::Err.because(format!("Protocol error: {reason}")));
        (self.ended, self.read_ahead_buffer) = (true, ReadAheadBuffer::default());
    }

    /// Returns false if the command must wait.
    #[inline]
    fn take_command(&mut self, words: &[&[u8]], view: &mut NodeView, thread: &mut ThreadState) -> bool {
        if self.must_wait(words[0], thread) && !self.multi.forbids_pause {
            return false;
        }
        if self.multi.is_open() {
            return self.take_command_in_block(words, view, thread);
        }
        let mut request = self.parse(words, view, thread.batch.next_request_buffer());
        if matches!(request, Ok(Request::Read))
            && let Some(moved) = self.redirect(thread.batch.next_request_buffer(), view, thread.now)
        {
            request = Err(ParseError::Invalid(moved));
        }
        if matches!(request, Ok(Request::Read)) {
            self.admit_read(view, thread);
            if thread.batch.items() < self.batch_items {
                return true;
            }
        }
        self.answer_batch(view, thread);
        thread.time_slice.look_at_clock();
        self.output.begin();
        let may_shed = request.as_ref().is_ok_and(|request| request.access() == Access::Write);
        match request {
            Ok(Request::Read) => {}
            Ok(Request::Write(request)) if may_shed && self.sheds_write(&request, thread) => {
                _ = self.reply().error(&too_busy())
            }
            Ok(Request::Write(request)) => {
                let is_own = request.session.is_none();
                self.submit_write(request, is_own, view, thread)
            }
            // The feed must show the connection's own earlier writes, so the command waits for their replies.
            Ok(Request::Feed(_)) if !self.own_writes.is_empty() => return false,
            Ok(Request::Feed(request)) => self.read_feed(*request, thread),
            Ok(Request::Scan(request)) => self.scan(*request, thread),
            Ok(Request::Control(Control::LinkTypes)) if view.catalog().names().len() == 0 => {
                return self.no_link_types(view, thread);
            }
            Ok(Request::Control(control)) => self.control(control, view),
            Err(ParseError::Invalid(error)) => _ = self.reply().error(&error),
            Err(ParseError::UndefinedType(name)) => return self.undefined_type(&name, view, thread),
        }
        true
    }

    /// Whether the session must pause before it takes the command with this name.
    #[inline]
    fn must_wait(&mut self, name: &[u8], thread: &mut ThreadState) -> bool {
        if self.has_too_much_unsent() {
            // Time that the client loses by not reading is not counted against its commands.
            self.arrived_at = thread.now.steady;
            return true;
        }
        if self.output.bytes() > self.yield_above_bytes || thread.time_slice.is_over() {
            self.has_yielded = true;
            return true;
        }
        if self.output.unanswered_writes() > thread.pipeline_limits.write_bytes
            || !(self.defines.is_empty() || name.eq_ignore_ascii_case(b"LINK.DEFINE"))
        {
            return true;
        }
        // With tickets, replies do not pile up behind a slow one, and no hit may wait for other commands.
        let max_pending_replies =
            if self.output.gives_tickets { usize::MAX } else { self.max_pending_replies };
        if self.output.pending_replies() > thread.pipeline_limits.pending_replies.min(max_pending_replies) {
            // A command's deadline runs only once it has left the socket, so the session goes on taking input.
            self.read_ahead_limit = thread.pipeline_limits.read_ahead_limit.max(FEW_COMMANDS);
            return true;
        }
        false
    }

    /// Puts the read that has just been parsed into the batch, even if it is shed. To refuse it here would cut the
    /// batch short, and make hits dearer just when there is no time to spare.
    #[inline]
    fn admit_read(&mut self, view: &NodeView, thread: &mut ThreadState) {
        let ThreadState { now, overload, refusals, batch, .. } = thread;
        let ReadRequest { priority, ref items, .. } = *batch.next_request_buffer();
        if overload.refuses_hit(priority, &self.load, *now) {
            refusals.read(items.len(), 0, Some(Code::Overloaded));
            batch.keep_shed();
        } else {
            batch.keep(view);
        }
    }

    fn read_feed(&mut self, request: FeedRequest, thread: &mut ThreadState) {
        let reply_id = self.output.reserve();
        let job = FeedJob {
            client: self.client,
            protocol: self.protocol,
            reply_id,
            request,
            arrived_at: self.arrived_at,
        };
        thread.jobs.push(PartitionJob(JobKind::Feed(Box::new(job))));
    }

    fn scan(&mut self, request: ScanRequest, thread: &mut ThreadState) {
        let (reply_id, deadline) = (self.output.reserve(), self.arrived_at + READ_TIMEOUT);
        let job = ScanJob { client: self.client, protocol: self.protocol, reply_id, request, deadline };
        thread.jobs.push(PartitionJob(JobKind::Scan(Box::new(job))));
    }
}
