//! What one follower may hold of one shard, and so must hear the changes to.
//!
//! Clients route by [slot](crate::slot). So a follower holds much of a few slots, and of the others only a few hot items. Items
//! are named exactly until a slot has many, and from then on the whole slot is held. That bounds the memory, however
//! large the cache.
//!
//! The follower and its source each keep a copy, and change it only at the same points of the stream.

use serde::{Deserialize, Serialize};

use crate::slot::{Slot, slot_of};
use crate::{Key, Map};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Subscription {
    Item(Key),
    WholeSlot(Slot),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscriptions {
    slots: Map<Slot, Held>,
    /// With one item more than this, the follower subscribes to the whole slot.
    most_items: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Held {
    /// Never empty.
    Items(Vec<Key>),
    Whole {
        fills: u64,
    },
}

impl Subscription {
    pub fn slot(self) -> Slot {
        match self {
            Subscription::Item(key) => slot_of(key.id),
            Subscription::WholeSlot(slot) => slot,
        }
    }
}

impl Subscriptions {
    pub fn new(most_items: u8) -> Subscriptions {
        Subscriptions { slots: Map::default(), most_items }
    }

    /// Notes a fill. Returns whether nothing of its slot was held before.
    #[inline]
    pub fn insert(&mut self, key: Key) -> bool {
        let before = self.slots.len();
        let held = self.slots.entry(slot_of(key.id)).or_insert(Held::Items(Vec::new()));
        match held {
            Held::Whole { fills } => *fills = fills.saturating_add(1),
            Held::Items(items) if items.contains(&key) => {}
            Held::Items(items) if items.len() < self.most_items.into() => items.push(key),
            Held::Items(items) => *held = Held::Whole { fills: items.len() as u64 + 1 },
        }
        self.slots.len() > before
    }

    /// An item cannot be taken out of a whole slot, and stays held.
    pub fn remove(&mut self, subscription: Subscription) {
        let is_gone = match (subscription, self.slots.get_mut(&subscription.slot())) {
            (Subscription::WholeSlot(_), _) => true,
            (Subscription::Item(key), Some(Held::Items(items))) => {
                items.retain(|&item| item != key);
                items.is_empty()
            }
            (Subscription::Item(_), _) => false,
        };
        if is_gone {
            self.slots.remove(&subscription.slot());
        }
    }

    pub fn clear(&mut self) {
        self.slots = Map::default();
    }

    /// The subscription that the item is part of, and how many fills went into that.
    #[inline]
    pub fn find(&self, key: Key) -> Option<(Subscription, u64)> {
        let slot = slot_of(key.id);
        match self.slots.get(&slot)? {
            Held::Whole { fills } => Some((Subscription::WholeSlot(slot), *fills)),
            Held::Items(items) => items.contains(&key).then_some((Subscription::Item(key), 1)),
        }
    }

    #[inline]
    pub fn has(&self, key: Key) -> bool {
        self.find(key).is_some()
    }

    pub fn has_any_in_slot(&self, slot: Slot) -> bool {
        self.slots.contains_key(&slot)
    }

    /// The slots of which anything is held.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_are_held_one_by_one_until_their_slot_has_too_many() {
        let (mut subscriptions, [first, second, third, fourth]) =
            (Subscriptions::new(2), [1, 2, 3, 4].map(|kind| Key::list(7, kind)));
        assert_eq!([first, second, first].map(|key| subscriptions.insert(key)), [true, false, false]);
        subscriptions.remove(Subscription::Item(first));
        assert_eq!([first, second, third].map(|key| subscriptions.has(key)), [false, true, false]);

        [first, third].into_iter().for_each(|key| _ = subscriptions.insert(key));
        subscriptions.remove(Subscription::Item(fourth));
        assert_eq!(subscriptions.find(fourth), Some((Subscription::WholeSlot(slot_of(7)), 3)));
        assert!(!subscriptions.has(Key::object(8)));

        subscriptions.remove(Subscription::WholeSlot(slot_of(7)));
        assert_eq!(subscriptions, Subscriptions::new(2));
    }

    #[test]
    fn however_many_items_are_filled_only_a_few_for_each_slot_are_ever_named() {
        let (mut subscriptions, mut most_bytes) = (Subscriptions::new(8), 0);
        for id in 0..1_000_000 {
            subscriptions.insert(Key::object((1 << 50) + id));
            if id % 10_000 == 0 {
                most_bytes = most_bytes.max(postcard::to_stdvec(&subscriptions).unwrap().len());
            }
        }
        assert!(most_bytes < 2 << 20, "they took {most_bytes} bytes");
        assert!(subscriptions.slots.values().all(|held| matches!(held, Held::Whole { .. })));
    }
}
