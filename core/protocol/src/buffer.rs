//! Memory management for the buffers of connections.

/// A buffer of up to this capacity is never shrunk.
const ALWAYS_KEPT_BYTES: usize = 2 << 20;

/// Drops the first `count` bytes. It frees the memory that a burst has left behind, but not so eagerly that a busy
/// buffer would have to grow again in every iteration.
pub fn discard(buffer: &mut Vec<u8>, count: usize) {
    buffer.drain(..count);
    if buffer.capacity() > ALWAYS_KEPT_BYTES.max(8 * buffer.len()) {
        buffer.shrink_to(2 * buffer.len());
    }
}
