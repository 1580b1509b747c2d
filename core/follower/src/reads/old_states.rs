//! The recent states of the items that `ATOMIC` commands have had to read again.
//!
//! One stream is always ahead of another. So if blocks keep writing two items, their newest states are never whole, and the one that is
//! ahead must be answered from an older state. Only the items that such a command has lately asked for pay for this.

use std::collections::VecDeque;

use liana_model::change::Change;
use liana_model::ledger::REMEMBERED_FOR;
use liana_model::limit::Limit;
use liana_model::{Key, Map, Millis, Now, ShardId, Version, Watermark};

use crate::gate::{ItemState, Origin};
use crate::shared::PartitionView;

/// With more, the oldest states are dropped early.
const STATE_BYTES: Limit = Limit::new("the bytes of a partition's old states", 16 << 20, 256);
const WATCHED_ITEMS: Limit = Limit::new("the items whose old states are kept", 16_384, 1);

#[derive(Default)]
pub struct OldStates {
    /// Until when each item's states are kept as they are replaced.
    watched: Map<Key, Millis>,
    /// Oldest first.
    states: Map<Key, VecDeque<OldState>>,
    /// The item of each state, and when that was replaced, oldest first.
    order: VecDeque<(Key, Millis)>,
    bytes: usize,
}

struct OldState {
    bytes: Box<[u8]>,
    /// The last one at which the cache had this state.
    watermark: Watermark,
    bulk_load: u64,
}

impl OldState {
    fn size(&self) -> usize {
        self.bytes.len() + size_of::<OldState>() + size_of::<(Key, Millis)>()
    }
}

impl OldStates {
    pub fn watch(&mut self, key: Key, now: Now) {
        if self.watched.contains_key(&key) || !WATCHED_ITEMS.is_passed_by(self.watched.len() + 1) {
            self.watched.insert(key, now.steady + REMEMBERED_FOR);
        }
    }

    /// Must come just before the changes are applied.
    #[inline]
    pub fn keep_replaced(&mut self, shard: ShardId, changes: &[Change], view: &PartitionView, now: Now) {
        if !self.watched.is_empty() {
            changes.iter().for_each(|change| self.keep_if_watched(shard, change.key, view, now));
        }
    }

    fn keep_if_watched(&mut self, shard: ShardId, key: Key, view: &PartitionView, now: Now) {
        let Some(bytes) = self.watched.get(&key).and_then(|_| view.cache.peek(shard, key)) else { return };
        let (watermark, bulk_load) = (view.watermark(shard), view.shard(shard).bulk_load);
        let states = self.states.entry(key).or_default();
        if states.back().is_some_and(|last| last.watermark.version == watermark.version) {
            return;
        }
        let state = OldState { bytes: bytes.into(), watermark, bulk_load };
        self.bytes += state.size();
        states.push_back(state);
        self.order.push_back((key, now.steady));
        while STATE_BYTES.is_passed_by(self.bytes) {
            self.drop_oldest();
        }
    }

    /// The item's earliest state that has every write up to the version, unless that is its present one.
    pub fn earliest_from(
        &self,
        shard: ShardId,
        key: Key,
        version: Version,
        view: &PartitionView,
    ) -> Option<ItemState<'_>> {
        let states = self.states.get(&key)?;
        let OldState { bytes, watermark, bulk_load } =
            states.get(states.partition_point(|it| it.watermark.version < version))?;
        let origin = Origin::Stream { age: watermark.age };
        (*bulk_load == view.shard(shard).bulk_load).then_some(ItemState {
            bytes,
            as_of: watermark.version,
            origin,
        })
    }

    /// A new stream may be of another history, or further back in this one.
    pub fn forget_shard(&mut self, shard: ShardId, view: &PartitionView) {
        let is_of_shard = |key: &Key| view.topology.shard_of(key.id) == shard;
        self.order.retain(|(key, _)| !is_of_shard(key));
        let states = self.states.extract_if(|key, _| is_of_shard(key)).flat_map(|(_, states)| states);
        self.bytes -= states.map(|state| state.size()).sum::<usize>();
    }

    pub fn tick(&mut self, now: Now) {
        self.watched.retain(|_, until| *until > now.steady);
        while self.order.front().is_some_and(|&(_, replaced_at)| now.since(replaced_at) > REMEMBERED_FOR) {
            self.drop_oldest();
        }
        // The tables would keep the size of their busiest moment.
        if self.watched.is_empty() && self.order.is_empty() {
            *self = OldStates::default();
        }
    }

    fn drop_oldest(&mut self) {
        let (key, _) = self.order.pop_front().expect("only a state takes bytes, or is old");
        let states = self.states.get_mut(&key).expect("each place in the order is of a state");
        self.bytes -= states.pop_front().map_or(0, |state| state.size());
        if states.is_empty() {
            self.states.remove(&key);
        }
    }
}
