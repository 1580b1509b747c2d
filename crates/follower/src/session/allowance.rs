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
}

impl Allowance {
    /// The allowance that keeps a session's unanswered commands to about that much memory.
    pub fn within(bytes: usize) -> Allowance {
        Allowance {
            holes: (bytes / 2 / HOLE_BYTES).min(MOST_HOLES),
            write_bytes: (bytes / 2).min(MOST_WRITE_BYTES),
        }
    }

    /// About how much input holds as many reads as the session may have unanswered.
    pub(super) fn command_bytes(&self) -> usize {
        self.holes * READ_BYTES
    }
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance::within(usize::MAX)
    }
}
