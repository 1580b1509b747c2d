//! The numbers of the [bulk loads](liana_model::load) that the follower's shards have, over all partitions.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::mutex::lock;

pub(crate) struct KnownLoads {
    of_partitions: Mutex<Vec<u64>>,
    /// The latest load that any shard in use has now. It falls if they all fall back to before that load.
    latest: AtomicU64,
    highest_ever: AtomicU64,
}

impl KnownLoads {
    pub fn new(partitions: usize) -> KnownLoads {
        KnownLoads { of_partitions: vec![0; partitions].into(), latest: 0.into(), highest_ever: 0.into() }
    }

    #[inline]
    pub fn latest(&self) -> u64 {
        self.latest.load(Relaxed)
    }

    /// No connection has been shown a later load than this.
    pub fn highest_ever(&self) -> u64 {
        self.highest_ever.load(Relaxed)
    }

    /// Sets the latest load among one partition's shards.
    pub fn publish(&self, partition: usize, load: u64) {
        let mut of_partitions = lock(&self.of_partitions);
        if std::mem::replace(&mut of_partitions[partition], load) != load {
            self.highest_ever.fetch_max(load, Relaxed);
            self.latest.store(of_partitions.iter().copied().fold(0, u64::max), Relaxed);
        }
    }
}
