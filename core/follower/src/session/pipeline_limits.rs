//! Limits how much one session may have unanswered. At a limit it takes no more commands, and TCP holds its
//! client back.

/// A remote shard can commit about this many bytes, and [`MAX_PENDING_REPLIES`] writes, before they time out.
const MAX_WRITE_BYTES: usize = 8 << 20;
const MAX_PENDING_REPLIES: usize = 32_768;
/// An unanswered command takes about this much memory, apart from its data.
const PENDING_REPLY_BYTES: usize = 512;
/// A read of one item takes about this much input.
const READ_BYTES: usize = 64;

/// The limits on each session's unanswered commands. The node lowers them when its clients together take too
/// much memory.
#[derive(Clone, Copy, Debug)]
pub struct PipelineLimits {
    pub(super) pending_replies: usize,
    pub(super) write_bytes: usize,
    /// The memory for the ids of `LINK.GET`s, and for pending plans.
    pub(super) query_bytes: usize,
    /// How much input a session takes while it has too many pending replies. A command takes far less memory
    /// as input than as a job.
    pub(super) read_ahead_limit: usize,
}

impl PipelineLimits {
    /// The limits that keep one session's unanswered commands to about that much memory.
    pub fn within(bytes: usize) -> PipelineLimits {
        PipelineLimits {
            pending_replies: (bytes / 2 / PENDING_REPLY_BYTES).min(MAX_PENDING_REPLIES),
            write_bytes: (bytes / 2).min(MAX_WRITE_BYTES),
            query_bytes: bytes / 2,
            read_ahead_limit: (bytes / 8).min(MAX_PENDING_REPLIES * READ_BYTES),
        }
    }
}

impl Default for PipelineLimits {
    fn default() -> PipelineLimits {
        PipelineLimits::within(usize::MAX)
    }
}
