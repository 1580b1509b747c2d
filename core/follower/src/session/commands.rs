//! Takes a session's commands in order, and its answers as they come.

use liana_model::ShardId;
use liana_model::command::Operation;
use liana_protocol::buffer::discard;
use liana_protocol::resp::{
    Access, Code, Control, Frame, Framing, ObjectPlacement, ParseError, ReadRequest, Request, ScanRequest,
    WriteRequest,
};

use super::ahead::Ahead;
use super::reads::{not_reading, too_busy};
use super::state::{CatalogCheck, Desk, FEW_COMMANDS, Session};
use crate::job::{Answer, Content, Job, READ_TIME, ScanJob, WRITE_TIME, Work, Write, error_reply};
use crate::partitions::NodeView;

/// A session stops for other sessions once it has made this many bytes of replies in a turn.
const TURN_BYTES: usize = 1 << 20;
/// One command's hits may take this much. Its other items are passed on as if they had missed, and so take turns too.
const COMMAND_BYTES: usize = 2 << 20;
/// A connection with no more than this in unanswered writes is not the cause of a full queue of writes.
const LIGHT_WRITES: usize = 16 << 10;

impl Session {
    pub fn receive(&mut self, bytes: &[u8], view: &mut NodeView, desk: &mut Desk) {
        if !self.is_open() {
            return;
        }
        if self.paused {
            return self.ahead.push(bytes, desk.now.steady);
        }
        self.arrived_at = desk.now.steady;
        self.catalog_check.outdate();
        self.record.prune(|shard| view.stable(shard));
        self.take_input(bytes, view, desk);
    }

    pub fn resume(&mut self, view: &mut NodeView, desk: &mut Desk) {
        self.take_kept_input(view, desk);
        while !self.paused
            && !self.ended
            && let Some(piece) = self.ahead.pop()
        {
            self.arrived_at = self.arrived_at.max(piece.arrived_at);
            // With a check for each piece, a long pipeline would fall ever further behind.
            let check_stands = match self.catalog_check {
                CatalogCheck::Done(Err(_)) => desk.now.since(self.arrived_at) >= READ_TIME,
                _ => piece.is_checked,
            };
            if !check_stands {
                self.catalog_check.outdate();
            }
            self.take_input(&piece.bytes, view, desk);
        }
    }

    #[inline]
    fn take_input(&mut self, bytes: &[u8], view: &mut NodeView, desk: &mut Desk) {
        if self.input.is_empty() {
            let taken = self.take_commands(bytes, view, desk);
            self.input.extend_from_slice(&bytes[taken..]);
        } else {
            self.input.extend_from_slice(bytes);
            self.take_kept_input(view, desk);
        }
    }

    fn take_kept_input(&mut self, view: &mut NodeView, desk: &mut Desk) {
        if self.input.len() >= self.needed {
            let mut input = std::mem::take(&mut self.input);
            let taken = self.take_commands(&input, view, desk);
            discard(&mut input, taken);
            self.input = input;
        }
    }

    pub fn deliver(&mut self, answer: Answer, desk: &mut Desk) {
        if matches!(answer.content, Content::Read(..) | Content::Write(..)) {
            self.note_reply_size(answer.read_bytes());
        }
        match answer.content {
            Content::Read(hole, bytes) if self.output.bytes() + bytes.len() > self.sizes.replies => {
                self.output.fill(hole, error_reply(&not_reading()).into())
            }
            Content::Read(hole, bytes) => self.output.fill(hole, bytes),
            Content::Write(hole, bytes) => {
                self.output.fill(hole, bytes.into());
                self.defines.remove(&hole);
                self.own_writes.remove(&hole);
                self.unpark(desk);
            }
            Content::Seen(key, seen) => self.record.note(key, seen),
            Content::Queued(wait) => self.load.note_queued(wait, desk.now),
            Content::Catalog(_) if matches!(self.catalog_check, CatalogCheck::Outdated) => {
                self.catalog_check = CatalogCheck::None
            }
            Content::Catalog(result) => self.catalog_check = CatalogCheck::Done(result),
        }
    }

    /// Lets go the reads that have no unanswered write before them.
    fn unpark(&mut self, desk: &mut Desk) {
        let oldest = self.own_writes.first().copied();
        while self.parked.front().is_some_and(|read| oldest.is_none_or(|write| read.parts[0].0 < write)) {
            desk.jobs.extend(self.parked.pop_front().map(|read| self.job_for(read)));
        }
    }

    /// Returns how many bytes it took.
    fn take_commands(&mut self, input: &[u8], view: &mut NodeView, desk: &mut Desk) -> usize {
        self.still_sending = input.len() + self.ahead.bytes() >= FEW_COMMANDS;
        let unsent = self.output.bytes();
        self.turn_ends_at = unsent + TURN_BYTES;
        self.hits_end_at =
            self.output.text_bytes() + COMMAND_BYTES.min(self.sizes.replies.saturating_sub(unsent));
        let taken = self.parse_commands(input, view, desk);
        self.answer_batch(view, desk);
        taken
    }

    /// May leave reads in the desk's batch.
    fn parse_commands(&mut self, input: &[u8], view: &mut NodeView, desk: &mut Desk) -> usize {
        let (mut frame, mut taken) = (Frame::new(), 0);
        (self.paused, self.has_yielded, self.needed) = (false, false, 0);
        self.read_ahead = FEW_COMMANDS;
        loop {
            let length = match Framing::split(&input[taken..], &mut frame) {
                Ok(length) | Err(Framing::Incomplete(length)) if length > self.sizes.request => {
                    self.break_off(
                        &format!("a command may be at most {} bytes", self.sizes.request),
                        view,
                        desk,
                    );
                    return input.len();
                }
                Ok(length) => length,
                Err(Framing::Incomplete(needed)) => {
                    self.needed = needed;
                    return taken;
                }
                Err(Framing::Broken(reason)) => {
                    self.break_off(reason, view, desk);
                    return input.len();
                }
            };
            if !frame.is_empty() && !self.take_command(&frame, view, desk) {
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
    fn break_off(&mut self, reason: &str, view: &mut NodeView, desk: &mut Desk) {
        self.answer_batch(view, desk);
        self.output.begin();
        self.reply().error(&Code::Err.because(format!("Protocol error: {reason}")));
        (self.ended, self.ahead) = (true, Ahead::default());
    }

    /// Returns false if the command must wait.
    #[inline]
    fn take_command(&mut self, words: &[&[u8]], view: &mut NodeView, desk: &mut Desk) -> bool {
        if self.is_too_far_ahead() {
            // Time that the client loses by not reading is not counted against its commands.
            self.arrived_at = desk.now.steady;
            return false;
        }
        if self.output.bytes() > self.turn_ends_at || desk.time_slice.is_over() {
            self.has_yielded = true;
            return false;
        }
        if self.output.unanswered_writes() > desk.allowance.write_bytes
            || !(self.defines.is_empty() || words[0].eq_ignore_ascii_case(b"LINK.DEFINE"))
        {
            return false;
        }
        // With tickets, replies do not pile up behind a slow one, and no hit may wait for other commands.
        let most_holes = if self.output.gives_tickets { usize::MAX } else { self.most_holes };
        if self.output.holes() > desk.allowance.holes.min(most_holes) {
            // A command's deadline runs only once it has left the socket, so the session goes on taking input.
            self.read_ahead = desk.allowance.read_ahead.max(FEW_COMMANDS);
            return false;
        }
        let mut request = self.parse(words, view, desk.batch.vacancy());
        if matches!(request, Ok(Request::Read))
            && let Some(moved) = self.redirect(desk.batch.vacancy(), view, desk.now)
        {
            request = Err(ParseError::Invalid(moved));
        }
        if matches!(request, Ok(Request::Read)) {
            self.admit_read(view, desk);
            if desk.batch.items() < self.batch_items {
                return true;
            }
        }
        self.answer_batch(view, desk);
        desk.time_slice.look_at_clock();
        self.output.begin();
        let may_shed = request.as_ref().is_ok_and(|request| request.access() == Access::Write);
        match request {
            Ok(Request::Read) => {}
            Ok(Request::Write(request)) if may_shed && self.sheds_write(&request, desk) => {
                _ = self.reply().error(&too_busy())
            }
            Ok(Request::Write(request)) => self.write(request, view, desk),
            Ok(Request::Scan(request)) => self.scan(*request, desk),
            Ok(Request::Control(Control::LinkTypes)) if view.catalog().names().len() == 0 => {
                return self.no_link_types(view, desk);
            }
            Ok(Request::Control(control)) => self.control(control, view),
            Err(ParseError::Invalid(error)) => _ = self.reply().error(&error),
            Err(ParseError::UndefinedType(name)) => return self.undefined_type(&name, view, desk),
        }
        true
    }

    /// Puts the read that has just been parsed into the batch, even if it is shed. To refuse it here would cut the
    /// batch short, and make hits dearer just when there is no time to spare.
    #[inline]
    fn admit_read(&mut self, view: &NodeView, desk: &mut Desk) {
        let Desk { now, overload, refusals, batch, .. } = desk;
        let ReadRequest { priority, ref items, .. } = *batch.vacancy();
        if overload.refuses_hit(priority, &self.load, *now) {
            refusals.read(items.len(), 0, Some(Code::Overloaded));
            batch.keep_shed();
        } else {
            batch.keep(view);
        }
    }

    fn sheds_write(&mut self, write: &WriteRequest, desk: &mut Desk) -> bool {
        let is_shed = desk.overload.refuses_write(write.priority, &self.load, desk.now);
        if is_shed {
            desk.refusals.wrote(0, Some(Code::Overloaded));
        }
        is_shed
    }

    fn write(&mut self, request: Box<WriteRequest>, view: &NodeView, desk: &mut Desk) {
        let hole = self.output.hole_for_write(request.operation.size());
        if matches!(request.operation, Operation::Define { .. }) {
            self.defines.insert(hole);
        } else if request.session.is_none() {
            self.own_writes.insert(hole);
        }
        let shards = view.topology().shards_for(&request.operation);
        let (shard, far) = shards.unwrap_or_else(|| (self.place(&request, view, desk), None));
        desk.jobs.push(Job(Work::Write(Write {
            client: self.client,
            hole,
            request,
            shard,
            far,
            is_light: self.output.unanswered_writes() <= LIGHT_WRITES,
            deadline: self.arrived_at + WRITE_TIME,
        })));
    }

    /// Picks the shard of a new object. A retry must meet its first attempt, so with `ONCE` the key picks it.
    fn place(&self, request: &WriteRequest, view: &NodeView, desk: &mut Desk) -> ShardId {
        let topology = view.topology();
        let home = match request.place {
            Some(ObjectPlacement::Near(id)) => return topology.shard_of(id),
            Some(ObjectPlacement::Home(region)) => region,
            None => topology.region_of(view.me()),
        };
        desk.added = desk.added.wrapping_add(1);
        match request.once {
            Some(digest) => topology.shard_for_key(home, u128::from_le_bytes(digest) as u64),
            None => topology.shard_in(home, desk.added),
        }
    }

    fn scan(&mut self, request: ScanRequest, desk: &mut Desk) {
        let (hole, deadline) = (self.output.hole(), self.arrived_at + READ_TIME);
        let job = ScanJob { client: self.client, protocol: self.protocol, hole, request, deadline };
        desk.jobs.push(Job(Work::Scan(Box::new(job))));
    }
}
