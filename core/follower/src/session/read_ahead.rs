//! Stores the input that arrives while a session is paused, with its time of arrival.

use std::collections::VecDeque;

use liana_model::Millis;

/// Bytes that arrive within this time of a piece's first byte join that piece, and share its time of arrival.
const MERGE_WITHIN: Millis = 20;
/// Enough pieces for five seconds. Only a client that does not read is paused for longer, and its wait is not
/// counted.
const MAX_PIECES: usize = 256;

/// Input that arrived at about the same time.
pub struct Piece {
    pub arrived_at: Millis,
    pub sent_at: Millis,
    /// All of the piece had arrived when the last refresh of the catalog began, so the piece's commands need no
    /// new check.
    pub is_checked: bool,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct ReadAheadBuffer {
    pieces: VecDeque<Piece>,
    bytes: usize,
}

impl ReadAheadBuffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, bytes: &[u8], sent_at: Millis, now: Millis) {
        self.bytes += bytes.len();
        let is_full = self.pieces.len() >= MAX_PIECES;
        let is_recent =
            |last: &Piece| now < last.arrived_at + MERGE_WITHIN && sent_at < last.sent_at + MERGE_WITHIN;
        match self.pieces.back_mut().filter(|last| is_full || is_recent(last)) {
            Some(last) => {
                last.bytes.extend_from_slice(bytes);
                last.is_checked = false;
            }
            None => self.pieces.push_back(Piece {
                arrived_at: now,
                sent_at,
                is_checked: false,
                bytes: bytes.into(),
            }),
        }
    }

    pub fn pop(&mut self) -> Option<Piece> {
        let piece = self.pieces.pop_front()?;
        self.bytes -= piece.bytes.len();
        Some(piece)
    }

    /// Call this when a refresh of the catalog begins.
    pub fn mark_checked(&mut self) {
        for piece in &mut self.pieces {
            piece.is_checked = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_trickle_is_kept_in_order_in_few_pieces() {
        let mut read_ahead_buffer = ReadAheadBuffer::default();
        let sent = (0..=u8::MAX).cycle().take(10_000).collect::<Vec<_>>();
        for (now, &byte) in (0..).step_by(1000).zip(&sent) {
            read_ahead_buffer.push(&[byte], now, now);
        }

        let pieces: Vec<_> =
            std::iter::from_fn(|| read_ahead_buffer.pop()).map(|piece| piece.bytes).collect();
        assert_eq!((pieces.len(), pieces.concat(), read_ahead_buffer.bytes()), (MAX_PIECES, sent, 0));
    }
}
