//! The input of a deep pipeline, which is read ahead so that its commands' deadlines can run from when they were sent.
//!
//! The proxy thus sees as much of a flood as a follower does, and dates it by the same rule. Time in which the client left its
//! replies unread does not count.

use std::collections::VecDeque;

use liana_model::Millis;
use liana_protocol::send_times::{RECEIVE_BUFFER_BYTES, SendTimes};

const MAX_BYTES: usize = 8 << 20;
const PIECE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Backlog {
    /// Each with the earliest time at which it can have been sent, less the time that had been excused by then.
    pieces: VecDeque<(Vec<u8>, Millis)>,
    bytes: usize,
    /// That time for the input that is being taken.
    sent_at: Millis,
    send_times: SendTimes,
    excused: Millis,
    unread_since: Option<Millis>,
}

impl Backlog {
    pub fn new(sent_at: Millis) -> Backlog {
        Backlog { sent_at, ..Backlog::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.bytes() < MAX_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.pieces.capacity() * size_of::<(Vec<u8>, Millis)>()
    }

    /// Takes what a turn has read from the socket. `is_drained` says that the socket was asked, and had nothing.
    pub fn push(&mut self, input: &[u8], is_drained: bool, now: Millis) {
        let now = self.unread_since.unwrap_or(now) - self.excused;
        if !input.is_empty() {
            let sent_at = self.send_times.note_read(input.len(), now);
            self.bytes += input.len();
            match self.pieces.back_mut() {
                Some((last, at)) if *at == sent_at && last.len() < PIECE_BYTES / 2 => last.extend(input),
                _ => self.pieces.push_back((input.into(), sent_at)),
            }
        }
        self.send_times.note_queued(self.bytes);
        self.send_times.note_unread(if is_drained { 0 } else { RECEIVE_BUFFER_BYTES as u64 }, now);
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (piece, sent_at) = self.pieces.pop_front()?;
        self.bytes -= piece.len();
        self.sent_at = sent_at.max(self.sent_at);
        Some(piece)
    }

    /// When the input that is being taken counts as sent.
    pub fn sent_at(&self) -> Millis {
        self.sent_at + self.excused
    }

    /// Notes whether the connection now waits for its client to read.
    pub fn note_unread_replies(&mut self, are_unread: bool, now: Millis) {
        let since = std::mem::replace(&mut self.unread_since, are_unread.then_some(now));
        self.excused += since.map_or(0, |since| now - since);
    }
}
