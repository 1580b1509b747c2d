//! Which follower to ask about an id. Any of them would answer rightly, so this only helps their caches.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::graph::Id;

/// The follower with the highest rank gets the id, so losing one moves only its own share.
pub fn rank(follower: &str, id: Id) -> u64 {
    xxh3_64_with_seed(follower.as_bytes(), id)
}
