//! A shard's recent changes, from which each follower's updates and replays are built.
//!
//! A long run of changes to one item is *merged*: it is replaced by one change that carries the item's present
//! state. So a burst of likes costs a follower at most one page of links in each update.

use std::borrow::Cow;
use std::collections::VecDeque;

use liana_cache::Cache;
use liana_model::change::{Change, Effect};
use liana_model::history::ShardPosition;
use liana_model::list::{Capacity, FIRST_PAGE, List};
use liana_model::seal::SealedPosition;
use liana_model::subscriptions::Subscriptions;
use liana_model::{Key, Map, Millis, NodeId, Now, ShardId, Version, Watermark};
use liana_protocol::peer::{Connections, Health, Message, StreamEvent};
use liana_store::Replica;

use crate::timeouts::REPLAY_LIFETIME;

/// A list's state is never trimmed to fewer links than this before it is sent.
const MIN_LINKS_SENT: u64 = 2 * FIRST_PAGE;

pub struct ReplayBuffer {
    pub shard: ShardId,
    /// The replica's watermark, position and health as of the newest change in the buffer.
    pub watermark: Watermark,
    pub applied: ShardPosition,
    pub health: Health,
    sealed: SealedPosition,
    /// Every change after `start`, in the order of their versions.
    changes: VecDeque<Change>,
    start: Version,
    bytes: usize,
    /// The buffer had reached this version at this time, so the changes up to it are at least that old.
    aging: Option<(Version, Millis)>,
    /// A run is merged only if it has more changes than this.
    hot_threshold: u64,
}

/// The changes to one item within one update.
#[derive(Default)]
struct Run {
    changes: u64,
    last_version: Version,
}

impl ReplayBuffer {
    /// Creates an empty buffer, which starts at the replica's watermark.
    pub fn new(replica: &Replica, hot_threshold: u64) -> ReplayBuffer {
        ReplayBuffer {
            shard: replica.shard(),
            watermark: replica.watermark(),
            applied: replica.position(),
            health: Health::Behind,
            sealed: replica.sealed_position(),
            changes: VecDeque::new(),
            start: replica.watermark().version,
            bytes: 0,
            aging: None,
            hot_threshold,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the buffer has every change after `version`. A follower at version 0 has no cache to keep.
    pub fn can_replay_from(&self, version: Version) -> bool {
        version >= self.start && version > 0
    }

    /// Moves the end of the buffer to where the replica is now. The caller then pushes the changes in between.
    pub fn advance_to(&mut self, replica: &Replica, now: Now) {
        self.watermark = replica.watermark();
        self.applied = replica.position();
        self.health = replica.health(now);
        self.sealed = replica.sealed_position();
    }

    pub fn push(&mut self, change: Change) {
        self.bytes += change.size();
        self.changes.push_back(change);
    }

    /// Drops the oldest changes until the rest fit in `max_bytes`. Every subscriber must be up to date.
    pub fn trim(&mut self, max_bytes: usize) {
        while self.bytes > max_bytes {
            self.drop_oldest();
        }
    }

    /// Drops each change after one to two times [`REPLAY_LIFETIME`]. Every subscriber must be up to date.
    pub fn expire(&mut self, now: Now) {
        if let Some((version, _)) = self.aging.take_if(|(_, since)| now.since(*since) >= REPLAY_LIFETIME) {
            while self.changes.front().is_some_and(|change| change.version <= version) {
                self.drop_oldest();
            }
        }
        self.aging.get_or_insert((self.watermark.version, now.steady));
    }

    fn drop_oldest(&mut self) {
        let oldest = self.changes.pop_front().expect("the byte count is that of the buffered changes");
        self.bytes -= oldest.size();
        self.start = oldest.version;
    }

    /// Sends an event on this shard's stream.
    pub fn send(&self, follower: NodeId, event: StreamEvent, connections: &mut Connections) {
        connections.send(follower, &Message::Stream { shard: self.shard, event });
    }

    /// Must come before each event that tells the follower of a new position.
    pub fn send_seal(&self, follower: NodeId, connections: &mut Connections) {
        let sealed = liana_model::seal::WITNESS_KEY.seal(self.shard, self.applied, 0);
        connections.send(follower, &Message::Vouched { shard: self.shard, sealed });
        self.send(follower, StreamEvent::Sealed(self.sealed), connections);
    }

    /// Returns the changes after `version` to the subscribed items, with long runs merged.
    ///
    /// `depth` is how many links of a hot list the follower has asked for. A coalesced change holds that many.
    pub fn changes_after(
        &self,
        version: Version,
        subscriptions: &Subscriptions,
        depth: u64,
        cache: &Cache,
    ) -> Vec<Change> {
        let first = self.changes.partition_point(|change| change.version <= version);
        let changes = self.changes.range(first..).filter(|change| subscriptions.has(change.key));
        let may_have_long_run = changes.clone().nth(self.hot_threshold as usize).is_some();
        if !may_have_long_run {
            return changes.cloned().collect();
        }

        let merged = self.merge_long_runs(changes.clone(), depth, cache);
        let keep_or_replace = |change: &Change| match merged.get(&change.key) {
            Some(merged) if takes_place_of(merged, change) => Some(merged.clone()),
            Some(_) => None,
            None => Some(change.clone()),
        };
        let mut changes: Vec<_> = changes.filter_map(keep_or_replace).collect();
        // A run may end in several changes of one write, which share a version.
        changes.dedup_by(|next, last| next.key == last.key && merged.contains_key(&next.key));
        changes
    }

    /// Returns one change for each item whose run is longer than its state would be, and whose state is cached.
    fn merge_long_runs<'a>(
        &self,
        changes: impl Iterator<Item = &'a Change>,
        depth: u64,
        cache: &Cache,
    ) -> Map<Key, Change> {
        let mut runs = Map::<Key, Run>::default();
        for change in changes {
            let run = runs.entry(change.key).or_default();
            run.changes += 1;
            run.last_version = change.version;
        }
        let mut merged = Map::default();
        for (key, run) in runs {
            // The leader's cache is at the same watermark as this buffer, so its state is the result of the run.
            if run.changes > self.hot_threshold.max(depth)
                && let Some(state) = cache.get(self.shard, key)
            {
                let effect = Effect::State(trim_state(key, state, depth).into_owned().into());
                merged.insert(key, Change { key, version: run.last_version, effect });
            }
        }
        merged
    }
}

/// A coalesced change takes the place of the last change of its run, which keeps an update in the order of versions.
fn takes_place_of(merged: &Change, change: &Change) -> bool {
    fail::fail_point!("merged-changes-dropped", |_| change.version > merged.version);
    change.version == merged.version
}

/// Returns as much of a state as is sent to a follower that asks for `depth` links.
pub fn trim_state(key: Key, state: &[u8], depth: u64) -> Cow<'_, [u8]> {
    let links = depth.max(MIN_LINKS_SENT);
    let list = List::decode(state);
    if key.is_object() || list.held <= links {
        state.into()
    } else {
        list.trimmed(Capacity { links, ..Capacity::CACHE }).encode().into()
    }
}
