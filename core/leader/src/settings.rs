//! A leader node's limits. Its durations are in [`crate::timeouts`].

/// The limits of a whole leader node, which its workers share equally.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The memory for the leader's cache of items.
    pub cache_bytes: usize,
    /// The memory for all the replay buffers, from which followers resume broken streams.
    pub replay_bytes: usize,
    /// The largest replay of one shard. A follower that has missed more drops its cache of the shard instead.
    pub largest_replay_bytes: usize,
    /// An item is *hot* if it has more changes than this in a tick, or more lookups by id in a second. It must
    /// be at least 1.
    pub hot_threshold: u64,
    /// How many links each worker's purges may delete in a tick. It must be at least 1.
    pub purge_links_per_tick: usize,
    /// Whether the node runs the controller while it has the catalog's primary. Only tests that make every config
    /// themselves turn this off.
    pub runs_controller: bool,
    /// The limits of the node's replicas.
    pub store: liana_store::Settings,
}

impl Settings {
    /// The server's `hot_threshold`. A hot list's changes are replaced by one change that holds this many links, so
    /// replacing fewer changes would save nothing.
    pub const HOT_THRESHOLD: u64 = 64;
    /// The server's `purge_links_per_tick`, which is 10,000 links a second.
    pub const PURGE_LINKS_PER_TICK: usize = 1000;
    /// The server's `largest_replay_bytes`: three quarters of what the connections may buffer before one is closed.
    pub const LARGEST_REPLAY_BYTES: usize = 96 << 20;

    /// Returns one worker's share of the limits. The store divides its own.
    pub(crate) fn per_worker(self, workers: usize) -> Settings {
        Settings {
            cache_bytes: self.cache_bytes / workers,
            replay_bytes: self.replay_bytes / workers,
            largest_replay_bytes: self.largest_replay_bytes / workers,
            ..self
        }
    }
}
