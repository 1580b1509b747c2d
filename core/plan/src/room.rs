//! The rules by which a host gives room to one connection's plans.
//!
//! A short plan can make thousands of reads, or megabytes of replies, long after it was taken. So while a connection has too many
//! of either, its plans go on one at a time. The oldest never waits for the others, since its reply must leave first.

/// What one connection may hold.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// Reads that have no answer yet.
    pub reads: usize,
    /// Answers, and replies that have not been sent.
    pub bytes: usize,
}

impl Room {
    /// Whether a plan other than the oldest may go on, when the connection holds this much. The rest of the room is for the
    /// answers that are on their way.
    #[inline]
    pub fn is_ample(self, reads: usize, bytes: usize) -> bool {
        reads <= self.reads && bytes <= self.bytes / 3
    }

    /// Whether a connection that holds this many bytes may keep an answer of that size.
    #[inline]
    pub fn takes_answer(self, bytes: usize, answer: usize) -> bool {
        bytes + answer <= self.bytes
    }
}
