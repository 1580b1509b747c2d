//! Decides which of a connection's reads may take more memory, by [the rules of a follower](liana_plan::Room).
//!
//! A follower can leave an item in its cache until a connection has room for it. The proxy learns an answer's size only when that
//! comes, and a shared link cannot wait for one client. So an answer that does not fit is dropped, and asked for again in its
//! [turn](super::pacing). Only a reply that is too large by itself is refused.

use liana_model::Millis;
use liana_plan::Room;
use liana_protocol::resp::{Code, Error};

use super::input::MAX_BYTES;
use super::reads::read_of;
use super::{Connection, encoded};
use crate::upstream::{Answer, Upstream};

const ROOM: Room = Room { reads: 32_768, bytes: 3 * MAX_BYTES };
/// An answer for which a follower has had no room this often is taken to be too large by itself.
const MAX_FULL_LINKS: u8 = 2;

/// The reply to a read that has run out of time behind others.
pub(super) fn waited_too_long() -> Vec<u8> {
    encoded(&Code::Overloaded.because("this read has waited too long behind others; keep fewer unanswered"))
}

impl Connection {
    #[inline]
    fn held_bytes(&self) -> usize {
        self.queue.bytes() + self.port.unsent()
    }

    /// Whether the client is so far behind with reading that nothing would be gained by another reply.
    #[inline]
    pub(super) fn has_unread_replies(&self) -> bool {
        self.port.unsent() > MAX_BYTES / 2
    }

    /// Whether the client waits for this read's reply, so that nothing else can make room for it.
    fn is_due(&self, number: u64) -> bool {
        self.queue.is_in_next_reply(number) && !self.has_unread_replies()
    }

    /// Whether more of the read's parts may be sent.
    #[inline]
    pub(super) fn may_send(&self, number: u64) -> bool {
        ROOM.is_ample(0, self.held_bytes()) || self.is_due(number)
    }

    /// Whether the plan may begin its next round.
    #[inline]
    pub(super) fn may_begin_round(&self, number: u64) -> bool {
        ROOM.is_ample(self.window.parts, self.held_bytes()) || self.is_due(number)
    }

    /// Returns whether an answer of this size may be kept. If not, its part has been refused, or waits to be sent again.
    #[inline]
    pub(super) fn admit_answer(
        &mut self,
        number: u64,
        at: usize,
        bytes: usize,
        upstream: &mut Upstream,
    ) -> bool {
        if ROOM.takes_answer(self.held_bytes(), bytes) {
            return true;
        }
        if !self.is_due(number) {
            self.postpone(number, at);
            return false;
        }
        let fits = ROOM.takes_answer(self.queue.bytes_of_next_reply(), bytes);
        if !fits {
            self.shed_rest(number, at, upstream);
        }
        fits
    }

    /// A follower applies its limit on unread replies to the link, which others may have filled. Returns whether the answer is such
    /// a refusal, and its part waits to be sent again.
    #[cold]
    pub(super) fn postpone_if_link_was_full(&mut self, answer: &Answer, at: usize) -> bool {
        let read = read_of(&mut self.queue, answer.waiter.number);
        let part = &mut read.parts[at];
        let is_postponed = part.full_links < MAX_FULL_LINKS
            && answer.values.iter().any(|value| Error::is_too_many_replies(value));
        if is_postponed {
            part.full_links += 1;
            self.pacing.note_full_link(read);
            self.postpone(answer.waiter.number, at);
        }
        is_postponed
    }

    #[cold]
    fn postpone(&mut self, number: u64, at: usize) {
        let read = read_of(&mut self.queue, number);
        self.pacing.release(&mut read.parts[at]);
        read.parts[at].tried.clear();
        read.sent_parts = read.sent_parts.min(at);
        self.pacing.enqueue(number);
    }

    /// Refuses a part whose answer does not fit, and those that have not been sent, whose answers would only be discarded.
    #[cold]
    fn shed_rest(&mut self, number: u64, at: usize, upstream: &mut Upstream) {
        let error = encoded(&Code::Overloaded.because("this reply is too large; ask for less at a time"));
        let read = read_of(&mut self.queue, number);
        let unsent = (read.sent_parts..read.parts.len()).filter(|&it| it != at && read.parts[it].is_unsent());
        for at in Vec::from_iter(unsent.chain([at])) {
            self.fail_part(number, at, &error, upstream);
        }
    }

    /// As at a follower, a read's time does not run while it waits for its client to read.
    pub(super) fn excuse_waiting_reads(&mut self, now: Millis) {
        if self.has_unread_replies() && !ROOM.is_ample(0, self.held_bytes()) {
            self.pacing.backlog.iter().for_each(|&number| self.queue.renew_deadline(number, now));
        }
    }
}
