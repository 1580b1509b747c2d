//! A connection's replies, in the order of its commands though they are not ready in that order.
//!
//! Whatever can be answered at once is appended to one buffer. Whatever cannot leaves a *hole* at its
//! place. A command's reply goes out when it, and every one before it, has no hole left.

use std::collections::VecDeque;

use liana_wire::buffer::discard;

use crate::job::Hole;

/// Replies are joined up for sending only while less than this is waiting to go.
const SEND_AHEAD: usize = 256 << 10;

/// Counts bytes from the start of the connection.
type Offset = usize;

struct Gap {
    at: Offset,
    /// Where its command's reply starts, and that command's first hole.
    command: (Offset, Hole),
    /// The size of the write that it is for.
    written: usize,
    bytes: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Output {
    held: Vec<u8>,
    /// The offsets of `held[0]`, and of the first byte not yet moved to `ready`.
    base: Offset,
    released: Offset,
    gaps: VecDeque<Gap>,
    first_hole: Hole,
    /// How many gaps at the front are filled, and the bytes in all the filled ones.
    filled: usize,
    filled_bytes: usize,
    unanswered_writes: usize,
    command: (Offset, Hole),
    ready: Vec<u8>,
    sent: usize,
}

impl Output {
    /// Starts a command's reply.
    #[inline]
    pub fn begin(&mut self) {
        self.command = (self.base + self.held.len(), self.next_hole());
    }

    #[inline]
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.held
    }

    /// Takes back all of the present command's reply.
    pub fn rewind(&mut self) {
        self.held.truncate(self.command.0 - self.base);
        self.gaps.truncate((self.command.1 - self.first_hole) as usize);
    }

    pub fn hole(&mut self) -> Hole {
        self.hole_for_write(0)
    }

    pub fn hole_for_write(&mut self, written: usize) -> Hole {
        self.unanswered_writes += written;
        self.gaps.push_back(Gap {
            at: self.base + self.held.len(),
            command: self.command,
            written,
            bytes: None,
        });
        self.next_hole() - 1
    }

    pub fn fill(&mut self, hole: Hole, bytes: Vec<u8>) {
        self.filled_bytes += bytes.len();
        let gap = &mut self.gaps[(hole - self.first_hole) as usize];
        gap.bytes = Some(bytes);
        self.unanswered_writes -= gap.written;
        while self.gaps.get(self.filled).is_some_and(|gap| gap.bytes.is_some()) {
            self.filled += 1;
        }
    }

    /// In bytes.
    pub fn unanswered_writes(&self) -> usize {
        self.unanswered_writes
    }

    /// Counts from the first that is still open.
    pub fn holes(&self) -> usize {
        self.gaps.len() - self.filled
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.base + self.held.len() - self.released + self.filled_bytes + self.ready.len() - self.sent
    }

    /// The bytes that may go out now.
    pub fn sendable(&mut self) -> &[u8] {
        if self.gaps.is_empty() && self.ready.is_empty() && self.released == self.base {
            std::mem::swap(&mut self.held, &mut self.ready);
            self.base += self.ready.len();
            self.released = self.base;
        } else if self.ready.len() - self.sent < SEND_AHEAD {
            self.release();
        }
        &self.ready[self.sent..]
    }

    pub fn consume(&mut self, count: usize) {
        self.sent += count;
        if self.sent * 2 >= self.ready.len() {
            discard(&mut self.ready, self.sent);
            self.sent = 0;
        }
    }

    fn next_hole(&self) -> Hole {
        self.first_hole + self.gaps.len() as Hole
    }

    fn release(&mut self) {
        let everything = (self.base + self.held.len(), self.next_hole());
        let (end, end_hole) = self.gaps.get(self.filled).map_or(everything, |open| open.command);
        while self.first_hole < end_hole {
            let Gap { at, bytes, .. } = self.gaps.pop_front().expect("it is before the end");
            let bytes = bytes.expect("it is before the first open one");
            self.release_held(at);
            self.ready.extend_from_slice(&bytes);
            (self.first_hole, self.filled, self.filled_bytes) =
                (self.first_hole + 1, self.filled - 1, self.filled_bytes - bytes.len());
        }
        self.release_held(end);
        if (self.released - self.base) * 4 >= self.held.len() * 3 {
            discard(&mut self.held, self.released - self.base);
            self.base = self.released;
        }
    }

    fn release_held(&mut self, until: Offset) {
        self.ready.extend_from_slice(&self.held[self.released - self.base..until - self.base]);
        self.released = until;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_waits_for_its_own_holes_and_for_those_before_it() {
        let mut output = Output::default();
        let mut command = |text: &str| {
            output.begin();
            text.bytes()
                .for_each(|byte| if byte == b'_' { _ = output.hole() } else { output.buffer().push(byte) });
        };
        ["a", "_", "[_b_]", "c"].into_iter().for_each(&mut command);
        output.fill(1, b"1".into());
        assert_eq!(output.sendable(), b"a");
        output.fill(0, b"0".into());
        assert_eq!(output.sendable(), b"a0");
        output.consume(2);
        output.fill(2, b"2".into());
        assert_eq!(output.sendable(), b"[1b2]c");
    }
}
