//! One shard's subscribers, and how far each has been told.
//!
//! They are indexed by the slots that they hold anything of. So a change costs work only for those who may hold its item,
//! however many others there are.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::slot::{Slot, slot_of};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, NodeId, Version};
use liana_protocol::peer::StreamEvent;
use smallvec::SmallVec;

use super::Outlet;
use super::past::Past;

pub struct Subscriber {
    /// Its watermark, once all that was sent has arrived.
    pub told: Version,
    /// The shard has been confirmed to be idle since it was last told.
    lacks_confirmation: bool,
    pub awaits: Version,
    /// Of the deepest fill since the stream became hot.
    pub depth: u64,
    /// They go after the next telling.
    pub answers: Vec<StreamEvent>,
    /// Has every item that it was filled with, and has not been told to drop.
    subscriptions: Subscriptions,
    /// If it has a change to be told of, a version before the first, and no lower than `told`.
    concerned_after: Option<Version>,
}

#[derive(Default)]
pub struct Audience {
    subscribers: BTreeMap<NodeId, Subscriber>,
    holders: Map<Slot, SmallVec<[NodeId; 8]>>,
    /// Those who may have a reason to be told before the beat.
    due: BTreeSet<NodeId>,
}

impl Audience {
    pub fn len(&self) -> usize {
        self.subscribers.len()
    }

    pub fn has(&self, follower: NodeId) -> bool {
        self.subscribers.contains_key(&follower)
    }

    pub fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.subscribers.keys().copied()
    }

    pub fn holds(&self, key: Key) -> bool {
        let holders = self.holders.get(&slot_of(key.id));
        holders.into_iter().flatten().any(|follower| self.subscribers[follower].subscriptions.has(key))
    }

    /// The follower must not be one already.
    pub fn add(&mut self, follower: NodeId, told: Version, subscriptions: Subscriptions) {
        subscriptions.slots().for_each(|slot| self.holders.entry(slot).or_default().push(follower));
        let subscriber = Subscriber {
            told,
            lacks_confirmation: false,
            awaits: 0,
            depth: 0,
            answers: Vec::new(),
            subscriptions,
            concerned_after: None,
        };
        self.subscribers.insert(follower, subscriber);
    }

    pub fn remove(&mut self, follower: NodeId) {
        let Some(subscriber) = self.subscribers.remove(&follower) else { return };
        subscriber.subscriptions.slots().for_each(|slot| self.unlist(follower, slot));
    }

    /// Makes it due, since the caller is about to give it a reason.
    pub fn stir(&mut self, follower: NodeId) -> Option<&mut Subscriber> {
        self.subscribers.get_mut(&follower).inspect(|_| _ = self.due.insert(follower))
    }

    /// The item has changed after that version.
    pub fn concern(&mut self, key: Key, after: Version) {
        for follower in self.holders.get(&slot_of(key.id)).into_iter().flatten() {
            let subscriber = self.subscribers.get_mut(follower).expect("holders are subscribers");
            if subscriber.concerned_after.is_none() && subscriber.subscriptions.has(key) {
                subscriber.concerned_after = Some(after);
                self.due.insert(*follower);
            }
        }
    }

    /// Readies it for a fill, which must not be ahead of its watermark.
    #[inline]
    pub fn hold(
        &mut self,
        follower: NodeId,
        key: Key,
        past: &Past,
        out: &mut Outlet,
    ) -> Option<&mut Subscriber> {
        let subscriber = self.subscribers.get_mut(&follower)?;
        subscriber.tell(follower, past, out);
        if subscriber.subscriptions.insert(key) {
            self.holders.entry(slot_of(key.id)).or_default().push(follower);
        }
        Some(subscriber)
    }

    pub fn release(&mut self, follower: NodeId, subscription: Subscription, past: &Past, out: &mut Outlet) {
        let Some(subscriber) = self.subscribers.get_mut(&follower) else { return };
        subscriber.subscriptions.remove(subscription);
        past.send(follower, StreamEvent::SubscriptionDropped(subscription), out.links);
        if !subscriber.subscriptions.has_any_in_slot(subscription.slot()) {
            self.unlist(follower, subscription.slot());
        }
    }

    /// Tells those who have a reason to be told.
    pub fn tell_due(&mut self, past: &Past, out: &mut Outlet) {
        self.due.retain(|&follower| {
            let Some(subscriber) = self.subscribers.get_mut(&follower) else { return false };
            if subscriber.is_waiting()
                || subscriber.concerned_after.is_some()
                || !subscriber.answers.is_empty()
            {
                subscriber.tell(follower, past, out);
            }
            subscriber.is_waiting()
        });
    }

    /// Tells only those who have a client waiting.
    pub fn tell_waiting(&mut self, past: &Past, out: &mut Outlet) {
        let waiting = self.subscribers.iter_mut().filter(|(_, subscriber)| subscriber.is_waiting());
        waiting.for_each(|(&follower, subscriber)| subscriber.tell(follower, past, out));
    }

    pub fn tell_all(&mut self, past: &Past, out: &mut Outlet) {
        self.subscribers.iter_mut().for_each(|(&follower, subscriber)| subscriber.tell(follower, past, out));
    }

    pub fn note_confirmed(&mut self) {
        self.subscribers.values_mut().for_each(|subscriber| subscriber.lacks_confirmation = true);
    }

    /// The stream is no longer hot.
    pub fn cool(&mut self) {
        self.subscribers.values_mut().for_each(|subscriber| subscriber.depth = 0);
    }

    fn unlist(&mut self, follower: NodeId, slot: Slot) {
        self.holders.entry(slot).and_modify(|holders| holders.retain(|holder| *holder != follower));
    }
}

impl Subscriber {
    fn is_waiting(&self) -> bool {
        self.awaits > self.told
    }

    #[inline]
    pub fn tell(&mut self, follower: NodeId, past: &Past, out: &mut Outlet) {
        let Past { watermark, applied, health, .. } = *past;
        if self.told < watermark.version || self.lacks_confirmation {
            let merged = |after| past.merged(after, &self.subscriptions, self.depth, out.cache);
            let changes = self.concerned_after.take().map(merged).unwrap_or_default();
            let advance = StreamEvent::Advance { follows: self.told, watermark, applied, changes, health };
            past.send(follower, advance, out.links);
            (self.told, self.lacks_confirmation) = (watermark.version, false);
        }
        self.answers.drain(..).for_each(|answer| past.send(follower, answer, out.links));
    }
}
