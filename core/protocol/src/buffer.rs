//! Buffers that bytes pass through.

/// Drops the bytes at the front that are done with. Memory that a burst left behind is given back, but
/// not so eagerly that a busy buffer must grow again in every turn.
pub fn discard(buffer: &mut Vec<u8>, count: usize) {
    buffer.drain(..count);
    if buffer.capacity() > (2 << 20).max(8 * buffer.len()) {
        buffer.shrink_to(2 * buffer.len());
    }
}
