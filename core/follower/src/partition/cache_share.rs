//! Divides the cache's memory among the partitions, as a single cache would have divided it.
//!
//! Traffic is uneven: a region reads its own shards most, and clients that route by slot send a follower only
//! some shards. A single cache keeps every entry for as long as it takes to append the cache's size,
//! whichever shard the entry belongs to. Partitions behave the same way if each has memory in proportion to
//! what it has lately appended, which is its *demand*.
//!
//! A partition that has more than its proportion evicts entries and returns the memory to a pool. A partition
//! that has less takes memory from the pool. So the limits never add up to more than the setting.

use std::sync::atomic::Ordering::Relaxed;

use liana_cache::Cache;

use crate::shared::{Gauge, Shared, Usage};

/// Every partition keeps at least this fraction of an equal share, and the same amount is added to its
/// demand.
const FLOOR_ONE_IN: usize = 8;
/// A limit that is within this fraction of an equal share of its target is left alone.
const TOLERANCE_ONE_IN: usize = 64;
/// The most bytes that are evicted in one tick, which bounds how long sessions cannot read this partition's
/// cache.
const MAX_STEP: usize = 2 << 20;

/// Tracks one partition's demand for memory.
#[derive(Default)]
pub struct CacheShare {
    demand: usize,
    /// What this partition and the whole node had appended at the last tick.
    appended: (usize, usize),
}

impl CacheShare {
    /// Returns a new limit for the cache, if it should have one. Call this on each tick, and pass the result
    /// to `set_limit`.
    pub fn next_limit(&mut self, cache: &Cache, usage: &mut Usage, shared: &Shared) -> Option<usize> {
        let total = shared.settings.cache_bytes;
        let partitions = shared.layout.partitions();
        if partitions == 1 {
            return None;
        }
        self.follow_demand(cache, usage, shared);
        let floor = total / partitions / FLOOR_ONE_IN;
        let limit = cache.limit();
        let all_demand = self.demand + usage.others(Gauge::CacheDemand) + partitions * floor;
        let target = floor + scale(total - partitions * floor, self.demand + floor, all_demand);
        if target.abs_diff(limit) <= total / partitions / TOLERANCE_ONE_IN {
            None
        } else if target < limit {
            Some(target.max(cache.bytes().saturating_sub(MAX_STEP)))
        } else {
            let wanted = target - limit;
            let take = |spare: usize| (spare > 0).then(|| spare.saturating_sub(wanted));
            let spare = shared.spare_cache_bytes.fetch_update(Relaxed, Relaxed, take).ok()?;
            Some(limit + spare.min(wanted))
        }
    }

    /// Applies the limit, and returns any memory that this frees to the pool.
    pub fn set_limit(cache: &mut Cache, limit: usize, shared: &Shared) {
        let before = cache.limit();
        cache.set_limit(limit);
        shared.spare_cache_bytes.fetch_add(before.saturating_sub(cache.limit()), Relaxed);
    }

    /// Old demand decays as the node appends, and not with time, so the shares of an idle node stay as they
    /// are.
    fn follow_demand(&mut self, cache: &Cache, usage: &mut Usage, shared: &Shared) {
        usage.report(Gauge::Appended, cache.appended(), &shared.totals);
        let own = cache.appended();
        let all = cache.appended().wrapping_add(usage.others(Gauge::Appended));
        let (own_before, all_before) = std::mem::replace(&mut self.appended, (own, all));
        let total = shared.settings.cache_bytes;
        let kept = scale(self.demand, total, total + all.wrapping_sub(all_before));
        self.demand = kept + own.wrapping_sub(own_before);
        usage.report(Gauge::CacheDemand, self.demand, &shared.totals);
    }
}

fn scale(amount: usize, part: usize, whole: usize) -> usize {
    (amount as u128 * part as u128 / whole.max(1) as u128) as usize
}

#[cfg(test)]
mod tests {
    use liana_model::Key;
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;
    use crate::{PartitionLayout, Settings};

    const TOTAL: usize = 4 << 20;

    #[test]
    fn memory_moves_to_the_partition_that_is_filled_and_the_limits_never_exceed_the_setting() {
        let spec = ClusterSpec { shards: 3, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
        let topology = Topology::new(spec).unwrap();
        let layout = PartitionLayout::from_table(&[0, 1, 2, 3]);
        let shared = Shared::new(topology.into(), 1, layout, Settings::for_one_thread(TOTAL));
        let mut partitions =
            [(); 4].map(|()| (Cache::new(TOTAL / 4, 4, 1), CacheShare::default(), Usage::default()));
        let mut ids = 1..;
        for busy in [0, 3] {
            for _ in 0..200 {
                for id in ids.by_ref().take(100) {
                    partitions[busy].0.insert(0, Key::object(id), &[0; 1000]);
                }
                for (cache, share, usage) in &mut partitions {
                    if let Some(limit) = share.next_limit(cache, usage, &shared) {
                        CacheShare::set_limit(cache, limit, &shared);
                    }
                }
                assert!(partitions.iter().map(|(cache, ..)| cache.limit()).sum::<usize>() <= TOTAL);
            }
            assert!(partitions[busy].0.bytes() > TOTAL * 3 / 4);
        }
    }
}
