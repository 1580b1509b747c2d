//! The items of one shard that one follower may have cached, and whose changes it must therefore be sent.
//!
//! Clients route by [slot](crate::slot), so a follower caches much of a few slots, and only a few hot items of the
//! others. A fill therefore subscribes to the single item until its slot has many such items, and from then on to the
//! whole slot. That bounds the memory, however large the cache is.
//!
//! The follower and its source each keep this set, and change it at the same points of the stream, so the two agree.
//! A source in another region may be given a wider set.

use serde::{Deserialize, Serialize};

use crate::slot::{Slot, slot_of};
use crate::{Key, Map};

/// One entry of a follower's [`Subscriptions`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Subscription {
    /// The changes to one item.
    Item(Key),
    /// The changes to every item of a slot.
    WholeSlot(Slot),
}

/// A set of items and whole slots, which covers everything that a follower has cached from one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscriptions {
    slots: Map<Slot, SlotEntry>,
    /// The most single items in one slot. One more turns them into a subscription to the whole slot.
    max_items_per_slot: u8,
}

/// What [`Subscriptions`] has of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotEntry {
    /// Single items. This list is never empty.
    Items(Vec<Key>),
    /// All of the slot.
    Whole {
        /// Counts the slot's fills.
        fills: u64,
    },
}

impl Subscription {
    /// The slot that the subscription covers, or that its item lies in.
    pub fn slot(self) -> Slot {
        match self {
            Subscription::Item(key) => slot_of(key.id),
            Subscription::WholeSlot(slot) => slot,
        }
    }
}

impl Subscriptions {
    /// Creates an empty set that subscribes to at most `max_items_per_slot` single items in each slot.
    pub fn new(max_items_per_slot: u8) -> Subscriptions {
        Subscriptions { slots: Map::default(), max_items_per_slot }
    }

    /// Subscribes to an item that is being filled. Returns whether this is the first subscription in its slot.
    #[inline]
    pub fn insert(&mut self, key: Key) -> bool {
        let before = self.slots.len();
        let entry = self.slots.entry(slot_of(key.id)).or_insert(SlotEntry::Items(Vec::new()));
        match entry {
            SlotEntry::Whole { fills } => *fills = fills.saturating_add(1),
            SlotEntry::Items(items) if items.contains(&key) => {}
            SlotEntry::Items(items) if items.len() < self.max_items_per_slot.into() => items.push(key),
            SlotEntry::Items(items) => *entry = SlotEntry::Whole { fills: items.len() as u64 + 1 },
        }
        self.slots.len() > before
    }

    /// Subscribes to all of a slot.
    pub fn insert_slot(&mut self, slot: Slot) {
        self.slots.insert(slot, SlotEntry::Whole { fills: 0 });
    }

    /// Ends a subscription. A single item cannot be removed from a whole slot, so it then stays subscribed.
    pub fn remove(&mut self, subscription: Subscription) {
        let is_gone = match (subscription, self.slots.get_mut(&subscription.slot())) {
            (Subscription::WholeSlot(_), _) => true,
            (Subscription::Item(key), Some(SlotEntry::Items(items))) => {
                items.retain(|&item| item != key);
                items.is_empty()
            }
            (Subscription::Item(_), _) => false,
        };
        if is_gone {
            self.slots.remove(&subscription.slot());
        }
    }

    /// Whether a set that has come from a follower keeps to its own limit, and to the slots that `is_allowed`.
    pub fn is_valid(&self, is_allowed: impl Fn(Slot) -> bool) -> bool {
        self.slots.iter().all(|(&slot, entry)| {
            is_allowed(slot)
                && !matches!(entry, SlotEntry::Items(items) if items.len() > self.max_items_per_slot.into())
        })
    }

    /// Ends all subscriptions, and frees their memory.
    pub fn clear(&mut self) {
        self.slots = Map::default();
    }

    /// Returns the subscription that covers the item, and how many fills have gone into that subscription.
    #[inline]
    pub fn find(&self, key: Key) -> Option<(Subscription, u64)> {
        let slot = slot_of(key.id);
        match self.slots.get(&slot)? {
            SlotEntry::Whole { fills } => Some((Subscription::WholeSlot(slot), *fills)),
            SlotEntry::Items(items) if items.contains(&key) => Some((Subscription::Item(key), 1)),
            SlotEntry::Items(_) => None,
        }
    }

    /// Whether any subscription covers the item.
    #[inline]
    pub fn has(&self, key: Key) -> bool {
        self.find(key).is_some()
    }

    /// Whether all of the slot is subscribed.
    pub fn has_whole_slot(&self, slot: Slot) -> bool {
        matches!(self.slots.get(&slot), Some(SlotEntry::Whole { .. }))
    }

    /// Whether the slot, or any item in it, is subscribed.
    pub fn has_any_in_slot(&self, slot: Slot) -> bool {
        self.slots.contains_key(&slot)
    }

    /// The slots in which anything is subscribed.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_are_subscribed_one_by_one_until_their_slot_has_too_many() {
        let mut subscriptions = Subscriptions::new(2);
        let [first, second, third, fourth] = [1, 2, 3, 4].map(|kind| Key::list(7, kind));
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
        let mut subscriptions = Subscriptions::new(8);
        let mut most_bytes = 0;
        for id in 0..1_000_000 {
            subscriptions.insert(Key::object((1 << 50) + id));
            if id % 10_000 == 0 {
                most_bytes = most_bytes.max(postcard::to_stdvec(&subscriptions).unwrap().len());
            }
        }
        assert!(most_bytes < 2 << 20, "they took {most_bytes} bytes");
        assert!(subscriptions.slots.values().all(|entry| matches!(entry, SlotEntry::Whole { .. })));
    }
}
