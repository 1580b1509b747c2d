//! A trial of caching a miss only on its second sight. `LIANA_TRIAL_SIGHT` chooses the policy, for every node.
//!
//! - `skip`: a first miss is neither cached nor subscribed to. Its fetch says so with an odd depth.
//! - `brief`: a first miss is subscribed to, but cached only briefly.

use std::sync::LazyLock;

use liana_model::{Key, mix64};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Policy {
    Always,
    Skip,
    Brief,
}

pub static POLICY: LazyLock<Policy> = LazyLock::new(|| match std::env::var("LIANA_TRIAL_SIGHT").as_deref() {
    Ok("skip") => Policy::Skip,
    Ok("brief") => Policy::Brief,
    _ => Policy::Always,
});

/// The tags of the latest misses, about as many as the cache has entries.
#[derive(Default)]
pub struct Sightings(Vec<u16>);

impl Sightings {
    /// Returns the depth to fetch, which is odd if this is the item's first sight. A cache with room takes everything.
    pub fn mark(&mut self, key: Key, depth: u64, cache: &liana_cache::Cache) -> u64 {
        if *POLICY == Policy::Always || key == Key::CATALOG || cache.bytes() < cache.limit() / 10 * 9 {
            return depth.next_multiple_of(2);
        }
        if self.0.is_empty() {
            self.0.resize(cache.entries().max(1024), 0);
        }
        let hash = mix64(key.id ^ mix64(key.kind.into()));
        let (at, tag) = (hash as usize % self.0.len(), (hash >> 48) as u16);
        if std::mem::replace(&mut self.0[at], tag) == tag { depth.next_multiple_of(2) } else { depth | 1 }
    }
}
