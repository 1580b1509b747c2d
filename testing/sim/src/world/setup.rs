//! What a world is built from.

use liana_follower::{Interest, UnsubscribePolicy};
use liana_model::cluster::{ClusterSpec, Survive};

use crate::time::{MS, Micros};

#[derive(Clone, Debug)]
pub struct Setup {
    pub spec: ClusterSpec,
    pub leader: liana_leader::Settings,
    /// The most workers that a leader may have, and the most partitions of a follower.
    pub workers: u64,
    pub follower_cache_bytes: usize,
    pub follower_window_bytes: usize,
    pub follower_page_bytes: usize,
    pub interest: Interest,
    pub unsubscribe_policy: UnsubscribePolicy,
    /// That of a machine with nothing wrong.
    pub latencies: Latencies,
}

/// The longest that a machine takes to begin a turn, to sync its disk, and to read from it.
#[derive(Clone, Copy, Debug)]
pub struct Latencies {
    pub iteration: Micros,
    pub sync: Micros,
    pub read: Micros,
}

impl Setup {
    /// Regions 40 ms apart, each with one follower and as few leaders as it needs, and limits that a short
    /// run does not reach.
    pub fn standard(regions: usize, survive: Survive) -> Setup {
        Setup {
            spec: ClusterSpec::uniform(regions, survive.leaders_needed(1), 1, survive),
            leader: liana_leader::Settings {
                cache_bytes: 1 << 20,
                replay_bytes: 1 << 20,
                largest_replay_bytes: liana_leader::Settings::LARGEST_REPLAY_BYTES,
                hot_threshold: liana_leader::Settings::HOT_THRESHOLD,
                store: Default::default(),
            },
            workers: 1,
            follower_cache_bytes: 1 << 20,
            follower_window_bytes: 4 << 20,
            follower_page_bytes: 1 << 20,
            interest: Interest::Everything,
            unsubscribe_policy: UnsubscribePolicy::default(),
            latencies: Latencies { iteration: 0, sync: 2 * MS, read: MS },
        }
    }
}
