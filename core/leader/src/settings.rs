//! A leader node's limits.

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub cache_bytes: usize,
    /// For recent changes, from which a follower that was away for a moment can resume.
    pub replay_bytes: usize,
    /// The most of those changes that a follower is sent at once.
    pub largest_replay_bytes: usize,
    /// An item is hot with more changes than this in a tick, or more searches for a link in a second.
    pub hot_threshold: u64,
    pub store: liana_store::Settings,
}

impl Settings {
    /// As many as a merged change has links.
    pub const HOT_THRESHOLD: u64 = 64;
    /// Three quarters of what a link may hold.
    pub const LARGEST_REPLAY_BYTES: usize = 96 << 20;

    /// The limits of one of this many workers.
    pub(crate) fn divided(self, workers: usize) -> Settings {
        Settings {
            cache_bytes: self.cache_bytes / workers,
            replay_bytes: self.replay_bytes / workers,
            largest_replay_bytes: self.largest_replay_bytes / workers,
            ..self
        }
    }
}
