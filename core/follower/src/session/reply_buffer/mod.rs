//! A connection's replies, in the order of its commands though they are not ready in that order.
//!
//! Whatever can be answered at once is appended to the *text*. Whatever cannot leaves a *hole* at its
//! place. A command's reply goes out when it, and every one before it, has no hole left. It goes out in
//! pieces, from where they lie: a busy connection always has a hole, and joining them would copy every byte.
//!
//! Once a client takes tickets, it gets no more holes, since a push must not wait behind a later command.

mod tickets;

use std::collections::VecDeque;

use liana_protocol::buffer::discard;
use liana_protocol::resp::{Protocol, Reply};

use self::tickets::Tickets;
use crate::job::{ReplyBytes, ReplyId};

/// Text that cannot all be sent is kept in chunks of about this size, each freed as soon as it has gone.
const CHUNK: usize = 16 << 10;

/// Counts bytes of text from the start of the connection.
type Offset = usize;

struct PendingReply {
    at: Offset,
    /// Where its command's reply starts, and that command's first hole.
    command: (Offset, ReplyId),
    /// The size of the write that it is for.
    written: usize,
    bytes: Option<ReplyBytes>,
}

#[derive(Default)]
pub struct ReplyBuffer {
    /// The text is the closed chunks, and then the open one.
    closed: VecDeque<Vec<u8>>,
    open: Vec<u8>,
    /// A chunk that has gone, kept because its memory is warm.
    spare: Vec<u8>,
    /// The offsets of the first chunk, of the open one, and of the first byte not yet sent.
    first_chunk: Offset,
    base: Offset,
    sent: Offset,
    pending: VecDeque<PendingReply>,
    first_reply_id: ReplyId,
    /// How many gaps at the front are filled, and the bytes in all the filled ones.
    filled: usize,
    filled_bytes: usize,
    /// How much of the first gap has been sent.
    sent_of_pending: usize,
    unanswered_writes: usize,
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

    /// Takes back all of the present command's reply.
    pub fn rewind(&mut self) {
        self.open.truncate(self.command.0 - self.base);
        self.pending.truncate((self.command.1 - self.first_reply_id) as usize);
        self.tickets.rewind();
    }

    pub fn reserve(&mut self) -> ReplyId {
        self.reserve_for_write(0)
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

    /// Must not come in the middle of a command's reply.
    pub fn fill(&mut self, reply_id: ReplyId, bytes: ReplyBytes) {
        let Some((number, written)) = self.tickets.answer(reply_id) else {
            return self.fill_pending(reply_id, bytes);
        };
        self.unanswered_writes -= written;
        let mut push = Reply::new(&mut self.open, Protocol::Resp3);
        if let ReplyBytes::Whole(bytes) = &bytes {
            return push.push_ticket_reply(number, bytes);
        }
        // Only the start of the push becomes text. The reply goes into a gap behind it, so that it is not copied.
        push.push_ticket_reply(number, &[]);
        let reply_id = self.add_pending(0);
        self.fill_pending(reply_id, bytes);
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
        reply.bytes = Some(bytes);
        self.unanswered_writes -= reply.written;
        while self.pending.get(self.filled).is_some_and(|reply| reply.bytes.is_some()) {
            self.filled += 1;
        }
    }

    /// The size of the writes whose holes are open.
    pub fn unanswered_writes(&self) -> usize {
        self.unanswered_writes
    }

    /// How many holes there are from the first open one on, filled or not, and how many open tickets.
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

    /// The bytes that take up memory, which include those already sent of the first chunk.
    #[inline]
    pub fn kept_bytes(&self) -> usize {
        self.end() - self.first_chunk + self.filled_bytes
    }

    /// The room in its buffers that their growth so far does not explain.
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

    /// The pieces that may go out now. None is empty.
    pub fn sendable(&self) -> impl Iterator<Item = &[u8]> {
        let everything = (self.end(), self.next_reply_id());
        let (end, end_reply_id) = self.pending.get(self.filled).map_or(everything, |open| open.command);
        let mut pending = self.pending.range(..(end_reply_id - self.first_reply_id) as usize).peekable();
        let mut chunks = self.closed.iter().chain([&self.open]);
        let mut text = &chunks.next().expect("one is open")[self.sent - self.first_chunk..];
        let (mut at, mut sent_of_pending) = (self.sent, self.sent_of_pending);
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

    /// Must not come in the middle of a command's reply.
    pub fn consume(&mut self, mut count: usize) {
        while let Some(reply) = self.pending.front().filter(|reply| reply.at < self.sent + count) {
            let length = reply.bytes.as_ref().expect("it was sendable").len();
            count = count - (reply.at - self.sent) + std::mem::take(&mut self.sent_of_pending);
            self.sent = reply.at;
            if count < length {
                self.sent_of_pending = std::mem::take(&mut count);
            } else {
                self.pending.pop_front();
                (self.first_reply_id, self.filled) = (self.first_reply_id + 1, self.filled - 1);
                (count, self.filled_bytes) = (count - length, self.filled_bytes - length);
            }
        }
        self.sent += count;
        self.recycle();
    }

    #[inline]
    fn end(&self) -> Offset {
        self.base + self.open.len()
    }

    fn next_reply_id(&self) -> ReplyId {
        self.first_reply_id + self.pending.len() as ReplyId
    }

    fn recycle(&mut self) {
        while self.closed.front().is_some_and(|chunk| self.first_chunk + chunk.len() <= self.sent) {
            let mut chunk = self.closed.pop_front().expect("there is a front");
            self.first_chunk += chunk.len();
            if chunk.capacity() <= 8 * CHUNK {
                chunk.clear();
                self.spare = chunk;
            }
        }
        if self.sent == self.end() {
            discard(&mut self.open, self.sent - self.base);
            (self.first_chunk, self.base) = (self.sent, self.sent);
        } else if self.open.len() >= CHUNK {
            self.base = self.end();
            self.spare.reserve(2 * CHUNK);
            self.open.shrink_to((2 * self.open.len()).max(8 * CHUNK));
            self.closed.push_back(std::mem::replace(&mut self.open, std::mem::take(&mut self.spare)));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sendable(output: &ReplyBuffer) -> Vec<u8> {
        output.sendable().flatten().copied().collect()
    }

    fn in_pieces(bytes: &[u8]) -> ReplyBytes {
        ReplyBytes::shared(bytes.chunks(2000).map(<[u8]>::to_vec).collect())
    }

    #[test]
    fn a_ticket_is_redeemed_with_a_reply_in_pieces_between_other_replies() {
        let mut output = ReplyBuffer { gives_tickets: true, ..ReplyBuffer::default() };
        output.begin();
        let reply_id = output.reserve();
        output.fill(reply_id, ReplyBytes::shared(vec![b"ab".into(), Vec::new(), b"cd".into()]));
        output.begin();
        output.buffer().push(b'e');
        let all = b":1\r\n>3\r\n+ticket\r\n:1\r\nabcde";
        for sent in 0..all.len() {
            assert_eq!((sendable(&output), output.pending_replies()), (all[sent..].into(), 0));
            output.consume(1);
        }
        assert_eq!(output.kept_bytes(), 0);
    }

    #[test]
    fn a_reply_waits_for_its_own_holes_and_for_those_before_it() {
        let mut output = ReplyBuffer::default();
        let mut command = |text: &str| {
            output.begin();
            text.bytes().for_each(|byte| {
                if byte == b'_' { _ = output.reserve() } else { output.buffer().push(byte) }
            });
        };
        ["a", "_", "[_b_]", "c"].into_iter().for_each(&mut command);
        output.fill(1, b"1".to_vec().into());
        assert_eq!(sendable(&output), b"a");
        output.fill(0, b"0".to_vec().into());
        assert_eq!(sendable(&output), b"a0");
        output.consume(2);
        output.fill(2, b"2".to_vec().into());
        assert_eq!(sendable(&output), b"[1b2]c");
    }

    #[test]
    fn a_ticket_holds_nothing_up_and_one_that_was_taken_back_is_not_owed() {
        let mut output = ReplyBuffer { gives_tickets: true, ..ReplyBuffer::default() };
        output.begin();
        let first = output.reserve_for_write(9);
        output.begin();
        output.reserve();
        output.rewind();
        output.buffer().push(b'a');
        assert_eq!((sendable(&output), output.pending_replies()), (b":1\r\na".into(), 1));
        output.fill(first, b"b".to_vec().into());
        assert_eq!(
            (sendable(&output), output.pending_replies()),
            (b":1\r\na>3\r\n+ticket\r\n:1\r\nb".into(), 0)
        );
        assert_eq!(output.unanswered_writes(), 0);
    }

    proptest! {
        /// A step is a command of some pieces, each text or a hole; a hole to fill; and how much the socket takes.
        #[test]
        fn every_byte_goes_out_once_and_in_order_however_little_the_socket_takes(
            steps in prop::collection::vec(
                (prop::collection::vec((any::<bool>(), 1..9000usize), 0..4), any::<usize>(), 0..20_000usize), 0..60),
        ) {
            let (mut output, mut pending_replies) = (ReplyBuffer::default(), Vec::new());
            let (mut all, mut gone) = (Vec::new(), Vec::new());
            for (pieces, choice, room) in steps {
                output.begin();
                for (is_pending, length) in pieces {
                    let bytes: Vec<u8> = (all.len()..all.len() + length).map(|at| (at % 251) as u8).collect();
                    all.extend_from_slice(&bytes);
                    if is_pending { pending_replies.push((output.reserve(), bytes)) } else { output.buffer().extend(bytes) }
                }
                if let Some(place) = choice.checked_rem(pending_replies.len()) {
                    let (reply_id, bytes) = pending_replies.swap_remove(place);
                    output.fill(reply_id, in_pieces(&bytes));
                }
                let taken: Vec<u8> = sendable(&output).into_iter().take(room).collect();
                output.consume(taken.len());
                gone.extend(taken);
            }
            pending_replies.into_iter().for_each(|(reply_id, bytes)| output.fill(reply_id, bytes.into()));
            let rest = sendable(&output);
            prop_assert_eq!(output.bytes(), rest.len());
            output.consume(rest.len());
            prop_assert!([gone, rest].concat() == all && output.kept_bytes() == 0);
        }
    }
}
