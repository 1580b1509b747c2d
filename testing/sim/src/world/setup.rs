//! The settings from which a world is built.

use liana_follower::{StreamPolicy, UnsubscribePolicy};
use liana_model::cluster::{ClusterSpec, Survive};

use crate::time::{MS, Micros};

/// A cluster's first config, the settings of its nodes, and the speed of its machines.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The regions, nodes and shards with which the cluster starts.
    pub spec: ClusterSpec,
    /// The settings of every leader.
    pub leader: liana_leader::Settings,
    /// The most workers that a leader may have, and the most cache partitions that a follower may have.
    pub workers: u64,
    /// The size of each follower's cache.
    pub follower_cache_bytes: usize,
    /// How much work a follower gives a nearby leader at once.
    pub follower_window_bytes: usize,
    /// The size of the pages in which a follower asks for a long answer.
    pub follower_page_bytes: usize,
    /// Which shards a follower streams.
    pub stream_policy: StreamPolicy,
    /// When a follower drops a subscription.
    pub unsubscribe_policy: UnsubscribePolicy,
    /// The latencies of a machine with no fault.
    pub latencies: Latencies,
    /// How long a leader's proof of a current disk lasts.
    pub proofs: Proofs,
    /// Whether leaders look at the clocks for signs of a snapshot. Without that, a story can stage at leisure what follows a
    /// snapshot that is too recent to show there.
    pub notices_lost_time: bool,
}

/// What becomes of the proof that a leader leaves in its machine's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proofs {
    /// None is kept, so every start is like one after a reboot.
    None,
    /// It outlasts a kill.
    UntilPowerCut,
    /// It outlasts every fault. A power cut then stands for a kill that loses queued writes, and a disk is swapped or damaged
    /// while its machine stays up.
    Always,
}

impl Proofs {
    /// `LIANA_PROOF` may be `none` or `always`, so that the same stories run in each way.
    fn from_environment() -> Proofs {
        match std::env::var("LIANA_PROOF").as_deref() {
            Ok("none") => Proofs::None,
            Ok("always") => Proofs::Always,
            _ => Proofs::UntilPowerCut,
        }
    }
}

/// Upper bounds on a machine's delays. Each actual delay is drawn at random.
#[derive(Clone, Copy, Debug)]
pub struct Latencies {
    /// From an event to the iteration of the event loop that handles it.
    pub iteration: Micros,
    /// For one sync of the disk.
    pub sync: Micros,
    /// For the second step of a sync, in which the server saves its synced position.
    pub confirm: Micros,
    /// For one batch of reads from the disk.
    pub read: Micros,
    /// The share of misses that need no such read, because the page cache has their rows.
    pub cached_percent: u64,
    /// How busy the node says that it is.
    pub busy_percent: u8,
}

impl Setup {
    /// Regions that are 40 ms apart, each with one follower and as few leaders as `survive` needs. The limits
    /// are large enough that a short run does not reach them.
    pub fn standard(regions: usize, survive: Survive) -> Setup {
        Setup {
            spec: ClusterSpec::uniform(regions, survive.leaders_needed(1), 1, survive),
            leader: liana_leader::Settings {
                cache_bytes: 1 << 20,
                replay_bytes: 1 << 20,
                runs_controller: false,
                largest_replay_bytes: liana_leader::Settings::LARGEST_REPLAY_BYTES,
                hot_threshold: liana_leader::Settings::HOT_THRESHOLD,
                purge_links_per_tick: liana_leader::Settings::PURGE_LINKS_PER_TICK,
                store: Default::default(),
            },
            workers: 1,
            follower_cache_bytes: 1 << 20,
            follower_window_bytes: 4 << 20,
            follower_page_bytes: 1 << 20,
            stream_policy: StreamPolicy::AllShards,
            unsubscribe_policy: UnsubscribePolicy::default(),
            latencies: Latencies {
                iteration: 0,
                sync: 2 * MS,
                confirm: 0,
                read: MS,
                cached_percent: 0,
                busy_percent: 0,
            },
            proofs: Proofs::from_environment(),
            notices_lost_time: true,
        }
    }
}
