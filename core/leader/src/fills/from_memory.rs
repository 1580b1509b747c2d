//! Answers an iteration's fetches on the worker itself, as far as the store has their rows in memory.
//!
//! Such a fill needs no other thread and no record of its own, and its row is copied straight to the connection. No
//! change can come between the read and the fill, so there is nothing to bring up to date.

use liana_model::limit::Limit;
use liana_model::{Key, NodeId, Now, ShardId};
use liana_protocol::peer::Connections;
use liana_store::Store;

use super::admission::Source;
use super::{Fills, Replies, is_deep_enough};
use crate::streams::Streams;

/// One flush reads at most this much itself, which takes a millisecond or two. Other threads read the rest.
const MAX_FETCHES: usize = 512;
const MAX_BYTES: Limit = Limit::new("a flush's fills from memory", 1 << 20, 64);

/// A fetch that the leader's cache could not answer.
pub struct Fetch {
    pub follower: NodeId,
    pub shard: ShardId,
    pub key: Key,
    pub depth: u64,
}

impl Fills {
    /// Answers the fetches since the last flush, or else queues reads for them. It must be called when the streams have
    /// been told of every change that the store has.
    pub fn serve_fetches(
        &mut self,
        store: &Store,
        streams: &mut Streams,
        connections: &mut Connections,
        now: Now,
    ) {
        let mut fetches = std::mem::take(&mut self.fetches);
        fetches.retain(|fetch| streams.is_open(fetch.shard, fetch.follower));
        let mut is_answered = [false; MAX_FETCHES];
        // Asking for an evicted page makes the kernel queue a read, for which a stalled disk may have no room.
        if !fetches.is_empty() && !self.reads.is_disk_slow(now) {
            let item = |fetch: &Fetch| Some((store.replica(fetch.shard)?.prefix(), fetch.key));
            let wanted: Vec<_> = fetches.iter().take(MAX_FETCHES).map_while(item).collect();
            let mut bytes = 0;
            store.states_from_memory(&wanted, |at, state| {
                let Fetch { follower, shard, key, depth } = fetches[at];
                if is_deep_enough(key, state, depth) {
                    is_answered[at] = true;
                    self.read_from_memory += 1;
                    if let Some(retention) = self.admission.admit(Source::Memory, false) {
                        self.cache.insert_for(retention, shard, key, state);
                    }
                    fail::fail_point!("fill-from-memory-skips-stream", |_| connections
                        .send_fill(follower, shard, key, depth, state));
                    Replies { shard, streams, connections }.fill(follower, key, depth, state, &self.cache);
                }
                bytes += state.len();
                !MAX_BYTES.is_passed_by(bytes)
            });
        }
        for (at, Fetch { follower, shard, key, depth }) in fetches.drain(..).enumerate() {
            if is_answered.get(at) != Some(&true) {
                self.wait_for_store(follower, key, depth, &mut Replies { shard, streams, connections });
            }
        }
        fetches.shrink_to(MAX_FETCHES);
        self.fetches = fetches;
    }
}
