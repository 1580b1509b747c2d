//! How much one session may have unanswered. Past that it takes no more commands, and TCP holds its client back.

/// A far shard can commit about this many bytes, and this many writes, before they expire.
const MOST_WRITE_BYTES: usize = 8 << 20;
const MOST_HOLES: usize = 32_768;
/// An unanswered command takes about this much memory, beside its data.
const HOLE_BYTES: usize = 512;
/// A read of one item takes about this much input.
const READ_BYTES: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub(super) holes: usize,
    pub(super) write_bytes: usize,
    /// The input that a session takes while it has too many holes. A command takes far less room there than as a hole.
    pub(super) read_ahead: usize,
}

impl Allowance {
    /// The allowance that keeps a session's unanswered commands to about that much memory.
    pub fn within(bytes: usize) -> Allowance {
        Allowance {
            holes: (bytes / 2 / HOLE_BYTES).min(MOST_HOLES),
            write_bytes: (bytes / 2).min(MOST_WRITE_BYTES),
            read_ahead: (bytes / 8).min(MOST_HOLES * READ_BYTES),
        }
    }
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance::within(usize::MAX)
    }
}
