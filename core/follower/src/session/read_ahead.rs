//! What comes while a session is paused. Left in the socket, its five seconds would pass uncounted.

use std::collections::VecDeque;

use liana_model::Millis;

/// Bytes that come within this time of a piece's first share its time of arrival.
const MERGE_WITHIN: Millis = 20;
/// Enough for five seconds. Only a client that does not read is paused for longer, and its wait is not counted.
const MAX_PIECES: usize = 256;

pub struct Piece {
    pub arrived_at: Millis,
    /// All of it had come when the last check of the catalog began.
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

    pub fn push(&mut self, bytes: &[u8], now: Millis) {
        self.bytes += bytes.len();
        let is_full = self.pieces.len() >= MAX_PIECES;
        match self.pieces.back_mut().filter(|last| is_full || now < last.arrived_at + MERGE_WITHIN) {
            Some(last) => {
                last.bytes.extend_from_slice(bytes);
                last.is_checked = false;
            }
            None => self.pieces.push_back(Piece { arrived_at: now, is_checked: false, bytes: bytes.into() }),
        }
    }

    pub fn pop(&mut self) -> Option<Piece> {
        self.pieces.pop_front().inspect(|piece| self.bytes -= piece.bytes.len())
    }

    /// A check of the catalog begins.
    pub fn mark_checked(&mut self) {
        self.pieces.iter_mut().for_each(|piece| piece.is_checked = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_trickle_is_kept_in_order_in_few_pieces() {
        let (mut read_ahead_buffer, sent) =
            (ReadAheadBuffer::default(), (0..=u8::MAX).cycle().take(10_000).collect::<Vec<_>>());
        (0..).step_by(1000).zip(&sent).for_each(|(now, &byte)| read_ahead_buffer.push(&[byte], now));

        let pieces: Vec<_> =
            std::iter::from_fn(|| read_ahead_buffer.pop()).map(|piece| piece.bytes).collect();
        assert_eq!((pieces.len(), pieces.concat(), read_ahead_buffer.bytes()), (MAX_PIECES, sent, 0));
    }
}
