//! The encoded reply to one item of a read.

use std::sync::Arc;

/// A reply can be 64 MiB, and copying that much would hold up the thread's other connections. So a large
/// reply stays in the pieces in which it was built until the socket takes it. If a command repeats an item,
/// the replies share those pieces.
#[derive(Clone)]
pub(crate) enum ReplyBytes {
    Whole(Vec<u8>),
    Shared(Arc<Pieces>),
}

pub(crate) struct Pieces {
    pieces: Vec<Vec<u8>>,
    len: usize,
}

impl ReplyBytes {
    /// Joins the pieces without copying them. A clone of the result copies nothing either.
    pub fn shared(mut pieces: Vec<Vec<u8>>) -> ReplyBytes {
        pieces.retain(|piece| !piece.is_empty());
        let len = pieces.iter().map(Vec::len).sum();
        ReplyBytes::Shared(Arc::new(Pieces { pieces, len }))
    }

    #[inline]
    pub fn len(&self) -> usize {
        match self {
            ReplyBytes::Whole(bytes) => bytes.len(),
            ReplyBytes::Shared(shared) => shared.len,
        }
    }

    #[inline]
    pub fn is_error(&self) -> bool {
        self.pieces().first().is_some_and(|piece| piece.starts_with(b"-"))
    }

    /// The reply's bytes, in order. No piece is empty.
    #[inline]
    pub fn pieces(&self) -> &[Vec<u8>] {
        match self {
            ReplyBytes::Whole(bytes) => std::slice::from_ref(bytes),
            ReplyBytes::Shared(shared) => &shared.pieces,
        }
    }
}

impl From<Vec<u8>> for ReplyBytes {
    #[inline]
    fn from(bytes: Vec<u8>) -> ReplyBytes {
        ReplyBytes::Whole(bytes)
    }
}
