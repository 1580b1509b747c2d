//! Keeps a connection's replies in the order of its commands, though they do not become ready in that order.
//!
//! A reply that is ready at once is appended to the *text*. A reply that is not ready becomes a
//! [`PendingReply`], which remembers its offset in the text and is filled later:
//!
//! ```text
//!  text:     [ reply A ][ start of B ]         [ end of B ][ reply C ]
//!  pending:                           (B's miss)
//! ```
//!
//! A command's reply may be sent once it, and every reply before it, has nothing pending. Here A can go, and
//! B and C cannot. The pieces are sent from where they lie, because a busy connection always has a pending
//! reply, and joining the pieces would copy every byte.
//!
//! A client that has asked for [tickets] is sent a ticket in place of each pending reply, so that nothing
//! waits.

#[cfg(test)]
mod tests;
mod tickets;

use std::collections::VecDeque;
use std::ops::Range;

use liana_protocol::buffer::discard;
use liana_protocol::resp::{Protocol, Reply};

use self::tickets::Tickets;
use crate::job::{ReplyBytes, ReplyId};

/// Text that cannot all be sent is kept in chunks of about this size. Each chunk is freed as soon as it has
/// been sent.
const CHUNK: usize = 16 << 10;
/// A chunk that has grown larger than this is not reused.
const MAX_KEPT_CAPACITY: usize = 8 * CHUNK;

/// A position in the text, counted in bytes from the start of the connection.
type Offset = usize;

/// A place in the text for a reply that a partition will supply.
struct PendingReply {
    at: Offset,
    /// Where its command's reply starts in the text, and the id of that command's first pending reply.
    command: (Offset, ReplyId),
    /// The size of the write that this is the reply to, or zero for a read.
    written: usize,
    /// `None` until the reply has been filled.
    bytes: Option<ReplyBytes>,
}

/// The unsent replies of one connection.
#[derive(Default)]
pub struct ReplyBuffer {
    /// The text is the closed chunks, and then the open one.
    closed: VecDeque<Vec<u8>>,
    open: Vec<u8>,
    /// A chunk that has been sent, kept for reuse because its memory is in the processor's cache.
    spare: Vec<u8>,
    /// The offset of the first chunk that is kept.
    first_chunk: Offset,
    /// The offset of the open chunk.
    base: Offset,
    /// The offset of the first byte that has not been sent.
    sent: Offset,
    /// The pending replies that have not been sent, whether filled or not. The first has the id
    /// `first_reply_id`.
    pending: VecDeque<PendingReply>,
    first_reply_id: ReplyId,
    /// How many replies at the front of `pending` are filled.
    filled: usize,
    /// The size of all the filled replies.
    filled_bytes: usize,
    /// How much of the first pending reply has been sent.
    sent_of_pending: usize,
    unanswered_writes: usize,
    /// Where the present command's reply starts, as in [`PendingReply::command`].
    command: (Offset, ReplyId),
    pub gives_tickets: bool,
    tickets: Tickets,
}

impl ReplyBuffer {
    /// Starts a command's reply.
    #[inline]
    pub fn begin(&mut self) {
        self.command = (self.end(), self.next_reply_id());
        self.tickets.begin();
    }

    #[inline]
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.open
    }

    /// Discards all of the present command's reply.
    pub fn rewind(&mut self) {
        self.open.truncate(self.command.0 - self.base);
        self.pending.truncate((self.command.1 - self.first_reply_id) as usize);
        self.tickets.rewind();
    }

    /// Reserves the present place for a reply that will be passed to [`ReplyBuffer::fill`].
    pub fn reserve(&mut self) -> ReplyId {
        self.reserve_for_write(0)
    }

    /// The id that [`ReplyBuffer::reserve`] would return.
    #[inline]
    pub fn id_of_next_reservation(&self) -> ReplyId {
        self.reserved_by_command().end
    }

    pub fn reserve_for_write(&mut self, written: usize) -> ReplyId {
        self.unanswered_writes += written;
        if self.gives_tickets {
            let (number, reply_id) = self.tickets.give(written);
            Reply::new(&mut self.open, Protocol::Resp3).integer(number);
            return reply_id;
        }
        self.add_pending(written)
    }

    /// The ids of the replies that the present command has reserved.
    #[inline]
    pub fn reserved_by_command(&self) -> Range<ReplyId> {
        if self.gives_tickets { self.tickets.of_command() } else { self.command.1..self.next_reply_id() }
    }

    /// Whether the present command's reply is an error.
    pub fn command_has_failed(&self) -> bool {
        self.open.get(self.command.0 - self.base) == Some(&b'-')
    }

    /// Supplies a reserved reply. Must not be called in the middle of a command's reply.
    pub fn fill(&mut self, reply_id: ReplyId, bytes: ReplyBytes) {
        let Some((number, written)) = self.tickets.answer(reply_id) else {
            return self.fill_pending(reply_id, bytes);
        };
        self.unanswered_writes -= written;
        let mut push = Reply::new(&mut self.open, Protocol::Resp3);
        if let ReplyBytes::Whole(bytes) = &bytes {
            return push.push_ticket_reply(number, bytes);
        }
        // Only the start of the push becomes text. The reply follows it as a filled pending reply, so that it
        // is not copied.
        push.push_ticket_reply(number, &[]);
        let reply_id = self.add_pending(0);
        self.fill_pending(reply_id, bytes);
    }

    /// The same for the reply to a read, which `write` appends. That of a ticket is then never copied.
    pub fn fill_with(&mut self, reply_id: ReplyId, write: impl FnOnce(&mut Vec<u8>)) {
        if let Some((number, _)) = self.tickets.answer(reply_id) {
            Reply::new(&mut self.open, Protocol::Resp3).push_ticket_reply(number, &[]);
            return write(&mut self.open);
        }
        let mut reply = Vec::new();
        write(&mut reply);
        self.fill_pending(reply_id, reply.into());
    }

    #[inline]
    fn add_pending(&mut self, written: usize) -> ReplyId {
        self.pending.push_back(PendingReply { at: self.end(), command: self.command, written, bytes: None });
        self.next_reply_id() - 1
    }

    #[inline]
    fn fill_pending(&mut self, reply_id: ReplyId, bytes: ReplyBytes) {
        self.filled_bytes += bytes.len();
        let reply = &mut self.pending[(reply_id - self.first_reply_id) as usize];
        debug_assert!(reply.bytes.is_none(), "a pending reply is filled only once");
        reply.bytes = Some(bytes);
        self.unanswered_writes -= reply.written;
        while self.pending.get(self.filled).is_some_and(|reply| reply.bytes.is_some()) {
            self.filled += 1;
        }
    }

    /// The size of the writes that have not been answered.
    pub fn unanswered_writes(&self) -> usize {
        self.unanswered_writes
    }

    /// How many pending replies there are from the first unfilled one on, plus the unanswered tickets.
    pub fn pending_replies(&self) -> usize {
        self.pending.len() - self.filled + self.tickets.open()
    }

    /// The bytes that are ready and not yet sent.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.end() - self.sent + self.filled_bytes - self.sent_of_pending
    }

    /// How much text there has been since the start of the connection.
    #[inline]
    pub fn text_bytes(&self) -> usize {
        self.end()
    }

    /// The bytes that take up memory, which include the part of the first chunk that has been sent.
    #[inline]
    pub fn kept_bytes(&self) -> usize {
        self.end() - self.first_chunk + self.filled_bytes
    }

    /// The capacity of the buffers beyond what their normal doubling explains.
    #[inline]
    pub fn spare_bytes(&self) -> usize {
        let pending =
            self.pending.capacity().saturating_sub(2 * self.pending.len()) * size_of::<PendingReply>();
        self.open.capacity().saturating_sub(2 * self.open.len()) + pending + self.spare.capacity()
    }

    pub fn free_spare_bytes(&mut self) {
        self.spare = Vec::new();
        self.open.shrink_to(2 * self.open.len());
        self.pending.shrink_to(2 * self.pending.len());
    }

    /// The pieces that may be sent now. No piece is empty.
    pub fn sendable(&self) -> impl Iterator<Item = &[u8]> {
        let everything = (self.end(), self.next_reply_id());
        let (end, end_reply_id) = self.pending.get(self.filled).map_or(everything, |open| open.command);
        let mut pending = self.pending.range(..(end_reply_id - self.first_reply_id) as usize).peekable();
        let mut chunks = self.closed.iter().chain([&self.open]);
        let mut text = &chunks.next().expect("one is open")[self.sent - self.first_chunk..];
        let mut at = self.sent;
        let mut sent_of_pending = self.sent_of_pending;
        let mut rest_of_pending: &[Vec<u8>] = &[];
        std::iter::from_fn(move || {
            if rest_of_pending.is_empty()
                && let Some(reply) = pending.next_if(|reply| reply.at == at)
            {
                rest_of_pending = reply.bytes.as_ref()?.pieces();
            }
            while let Some(piece) = rest_of_pending.split_off_first() {
                if sent_of_pending < piece.len() {
                    return Some(&piece[std::mem::take(&mut sent_of_pending)..]);
                }
                sent_of_pending -= piece.len();
            }
            if text.is_empty() {
                text = chunks.next()?;
            }
            let length = (pending.peek().map_or(end, |reply| reply.at) - at).min(text.len());
            at += length;
            text.split_off(..length).filter(|piece| !piece.is_empty())
        })
    }

    /// Notes that `count` bytes have been sent. Must not be called in the middle of a command's reply.
    pub fn consume(&mut self, mut count: usize) {
        while let Some(reply) = self.pending.front().filter(|reply| reply.at < self.sent + count) {
            let length = reply.bytes.as_ref().expect("it was sendable").len();
            count = count - (reply.at - self.sent) + std::mem::take(&mut self.sent_of_pending);
            self.sent = reply.at;
            if count < length {
                self.sent_of_pending = std::mem::take(&mut count);
            } else {
                self.pending.pop_front();
                self.first_reply_id += 1;
                self.filled -= 1;
                count -= length;
                self.filled_bytes -= length;
            }
        }
        self.sent += count;
        self.recycle();
    }

    #[inline]
    fn end(&self) -> Offset {
        self.base + self.open.len()
    }

    /// Every pending reply before this one has been filled.
    #[inline]
    pub fn first_unfilled(&self) -> ReplyId {
        self.first_reply_id + self.filled as ReplyId
    }

    /// The id that the next pending reply will have.
    #[inline]
    pub fn next_reply_id(&self) -> ReplyId {
        self.first_reply_id + self.pending.len() as ReplyId
    }

    /// Frees the chunks that have been sent, and closes the open chunk if it is full.
    fn recycle(&mut self) {
        while self.closed.front().is_some_and(|chunk| self.first_chunk + chunk.len() <= self.sent) {
            let mut chunk = self.closed.pop_front().expect("there is a front");
            self.first_chunk += chunk.len();
            if chunk.capacity() <= MAX_KEPT_CAPACITY {
                chunk.clear();
                self.spare = chunk;
            }
        }
        if self.sent == self.end() {
            discard(&mut self.open, self.sent - self.base);
            self.first_chunk = self.sent;
            self.base = self.sent;
        } else if self.open.len() >= CHUNK {
            self.base = self.end();
            self.spare.reserve(2 * CHUNK);
            self.open.shrink_to((2 * self.open.len()).max(MAX_KEPT_CAPACITY));
            self.closed.push_back(std::mem::replace(&mut self.open, std::mem::take(&mut self.spare)));
        }
    }
}
