//! A fixed hash of one number, and the seeded hash of the tables in memory.

use std::hash::BuildHasher;
use std::sync::OnceLock;

use foldhash::SharedSeed;
use foldhash::fast::{FoldHasher, SeedableRandomState};

/// The hash map of all logic in `core/`. Its order of iteration differs between nodes, so nothing that is replicated
/// may depend on that order.
pub type Map<K, V> = std::collections::HashMap<K, V, SeededState>;

static SEEDS: OnceLock<(u64, SharedSeed)> = OnceLock::new();

/// Gives the process's hash tables random seeds, so that a client cannot choose ids that collide (*hash flooding*).
///
/// A server calls this before it creates any table. The simulator does not, so that its runs replay exactly. Only the
/// first call has any effect.
pub fn seed_hash_tables([first, second]: [u64; 2]) {
    SEEDS.get_or_init(|| (first, SharedSeed::from_u64(second)));
}

/// Hashes with the seeds that were given to [`seed_hash_tables`], or else with fixed ones.
#[derive(Clone, Debug)]
pub struct SeededState(SeedableRandomState);

impl Default for SeededState {
    #[inline]
    fn default() -> SeededState {
        SeededState(match SEEDS.get() {
            Some((seed, shared)) => SeedableRandomState::with_seed(*seed, shared),
            None => SeedableRandomState::fixed(),
        })
    }
}

impl BuildHasher for SeededState {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> FoldHasher<'static> {
        self.0.build_hasher()
    }
}

/// SplitMix64's finalizer. It chooses the shard that orders a link with an inverse, so it must never change.
#[inline]
pub fn mix64(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
