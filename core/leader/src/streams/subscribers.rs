//! The followers that have one shard's stream open, and how far each has been updated.
//!
//! Subscribers are indexed by the slots in which they subscribe to anything. So a change costs work only for the
//! followers that may cache its item, however many others there are.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::block;
use liana_model::change::Change;
use liana_model::limit::Limit;
use liana_model::slot::{Slot, slot_of};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, NodeId, Version};
use liana_protocol::peer::{Connections, StreamEvent};
use smallvec::SmallVec;

use super::context::SendContext;
use super::replay_buffer::ReplayBuffer;
use super::slot_set::SlotSet;

/// The most data in one update. It is what a block may carry, so ordinary writes seldom reach it.
const MAX_BYTES_IN_UPDATE: Limit = Limit::new("an update's bytes", block::MAX_BYTES, 64);

/// The leader's record of one follower's stream.
pub struct Subscriber {
    /// The watermark of the last update that the follower was sent.
    pub sent_version: Version,
    /// A client of the follower waits for the watermark to reach this version.
    pub awaited_version: Version,
    /// The most links that the follower has asked for in one fill of a hot list, since the stream was throttled.
    pub hot_depth: u64,
    /// Answers that are sent after the next update.
    pub queued_answers: Vec<StreamEvent>,
    pub queued_answer_bytes: usize,
    /// Covers every item that the follower has been sent a fill of, and has not been told to drop.
    subscriptions: Subscriptions,
    /// Slots that `subscriptions` is known to cover whole. Most fills and changes are in those, and looking one up there
    /// would wait for memory. The leader has no use for the counts of fills that this leaves behind.
    whole_slots: SlotSet,
    /// Set if a subscribed item has changed since the last update. No such change is at or below this version, so
    /// the next update need not search the replay buffer before it.
    unsent_changes_after: Option<Version>,
    /// The shard has been confirmed to be idle since the last update, so the watermark has a later wall time.
    has_unsent_confirmation: bool,
    /// A stream that was opened on the follower's word alone has no seals, which would turn that word into a proof.
    gets_seals: bool,
}

#[derive(Default)]
pub struct Subscribers {
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// For each slot, the followers that subscribe to it or to any of its items.
    by_slot: Map<Slot, SmallVec<[NodeId; 8]>>,
    /// The followers that may need an update before the next heartbeat tick.
    due: BTreeSet<NodeId>,
}

impl Subscribers {
    pub fn len(&self) -> usize {
        self.subscribers.len()
    }

    pub fn contains(&self, follower: NodeId) -> bool {
        self.subscribers.contains_key(&follower)
    }

    pub fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.subscribers.keys().copied()
    }

    pub fn any_subscribes_to(&self, key: Key) -> bool {
        let Some(followers) = self.by_slot.get(&slot_of(key.id)) else { return false };
        followers.iter().any(|follower| self.subscribers[follower].subscriptions.has(key))
    }

    pub fn add(
        &mut self,
        follower: NodeId,
        sent_version: Version,
        subscriptions: Subscriptions,
        gets_seals: bool,
    ) {
        assert!(!self.contains(follower), "a follower's old stream is closed before its new one opens");
        for slot in subscriptions.slots() {
            self.by_slot.entry(slot).or_default().push(follower);
        }
        let subscriber = Subscriber {
            sent_version,
            awaited_version: 0,
            hot_depth: 0,
            queued_answers: Vec::new(),
            queued_answer_bytes: 0,
            subscriptions,
            whole_slots: SlotSet::default(),
            unsent_changes_after: None,
            has_unsent_confirmation: false,
            gets_seals,
        };
        self.subscribers.insert(follower, subscriber);
    }

    pub fn remove(&mut self, follower: NodeId) {
        let Some(subscriber) = self.subscribers.remove(&follower) else { return };
        for slot in subscriber.subscriptions.slots() {
            self.remove_from_slot(follower, slot);
        }
    }

    /// Returns the subscriber, which the caller is about to give a reason for an update.
    pub fn mark_due(&mut self, follower: NodeId) -> Option<&mut Subscriber> {
        let subscriber = self.subscribers.get_mut(&follower)?;
        self.due.insert(follower);
        Some(subscriber)
    }

    /// Marks the item's subscribers as due, because it has changed at some version above `after`.
    pub fn note_change(&mut self, key: Key, after: Version) {
        let slot = slot_of(key.id);
        let Some(followers) = self.by_slot.get(&slot) else { return };
        for follower in followers {
            let subscriber = self.subscribers.get_mut(follower).expect("the index lists only subscribers");
            if subscriber.unsent_changes_after.is_none()
                && (subscriber.whole_slots.contains(slot) || subscriber.subscriptions.has(key))
            {
                subscriber.unsent_changes_after = Some(after);
                self.due.insert(*follower);
            }
        }
    }

    pub fn note_idle_confirmation(&mut self) {
        for subscriber in self.subscribers.values_mut() {
            subscriber.has_unsent_confirmation = true;
        }
    }

    /// Brings the follower up to the watermark, and then subscribes it to the item. In that order, the update
    /// cannot carry changes that the fill already includes.
    #[inline]
    pub fn prepare_for_fill(
        &mut self,
        follower: NodeId,
        key: Key,
        buffer: &ReplayBuffer,
        context: &mut SendContext,
    ) -> Option<&mut Subscriber> {
        let subscriber = self.subscribers.get_mut(&follower)?;
        subscriber.update_before_fill(follower, buffer, context);
        let slot = slot_of(key.id);
        if !subscriber.whole_slots.contains(slot) {
            let is_first_in_slot = subscriber.subscriptions.insert(key);
            if is_first_in_slot {
                self.by_slot.entry(slot).or_default().push(follower);
            }
            subscriber.note_whether_whole(slot);
        }
        Some(subscriber)
    }

    /// Ends a subscription, and marks that point of the stream, where the follower must drop the cached entries.
    pub fn drop_subscription(
        &mut self,
        follower: NodeId,
        subscription: Subscription,
        buffer: &ReplayBuffer,
        connections: &mut Connections,
    ) {
        let Some(subscriber) = self.subscribers.get_mut(&follower) else { return };
        subscriber.subscriptions.remove(subscription);
        subscriber.note_dropped(subscription.slot());
        buffer.send(follower, StreamEvent::SubscriptionDropped(subscription), connections);
        if !subscriber.still_needs_slot(subscription.slot()) {
            self.remove_from_slot(follower, subscription.slot());
        }
    }

    /// Updates the followers that have a changed item, a waiting client or a queued answer.
    pub fn update_due(&mut self, buffer: &ReplayBuffer, context: &mut SendContext) {
        self.due.retain(|&follower| {
            let Some(subscriber) = self.subscribers.get_mut(&follower) else { return false };
            if subscriber.has_waiting_client()
                || subscriber.unsent_changes_after.is_some()
                || !subscriber.queued_answers.is_empty()
            {
                subscriber.update(follower, buffer, context);
            }
            // A follower stays due until the watermark has reached the version that it awaits.
            subscriber.has_waiting_client()
        });
    }

    /// Updates only the followers that have a waiting client.
    pub fn update_waiting(&mut self, buffer: &ReplayBuffer, context: &mut SendContext) {
        for (&follower, subscriber) in &mut self.subscribers {
            if subscriber.has_waiting_client() {
                subscriber.update(follower, buffer, context);
            }
        }
    }

    pub fn update_all(&mut self, buffer: &ReplayBuffer, context: &mut SendContext) {
        for (&follower, subscriber) in &mut self.subscribers {
            subscriber.update(follower, buffer, context);
        }
    }

    pub fn reset_hot_depths(&mut self) {
        for subscriber in self.subscribers.values_mut() {
            subscriber.hot_depth = 0;
        }
    }

    fn remove_from_slot(&mut self, follower: NodeId, slot: Slot) {
        if let Some(followers) = self.by_slot.get_mut(&slot) {
            followers.retain(|other| *other != follower);
        }
    }
}

impl Subscriber {
    /// Sends the follower an `Advance` to the buffer's watermark, unless it is there already, and then its answers.
    #[inline]
    pub fn update(&mut self, follower: NodeId, buffer: &ReplayBuffer, context: &mut SendContext) {
        let ReplayBuffer { watermark, applied, health, .. } = *buffer;
        if self.sent_version < watermark.version || self.has_unsent_confirmation {
            let mut changes = match self.unsent_changes_after.take() {
                Some(after) => {
                    buffer.changes_after(after, &self.subscriptions, self.hot_depth, context.cache)
                }
                None => Vec::new(),
            };
            invalidate_excess(
                &mut changes,
                context.connections.room(follower).min(MAX_BYTES_IN_UPDATE.get()),
            );
            if self.gets_seals && self.sent_version < watermark.version {
                buffer.send_seal(follower, context.connections);
            }
            let advance =
                StreamEvent::Advance { follows: self.sent_version, watermark, applied, changes, health };
            buffer.send(follower, advance, context.connections);
            self.sent_version = watermark.version;
            self.has_unsent_confirmation = false;
        }
        self.queued_answer_bytes = 0;
        for answer in self.queued_answers.drain(..) {
            buffer.send(follower, answer, context.connections);
        }
    }

    /// Without this update, the follower could serve a fill that is newer than its watermark. It could then move to
    /// a replica that has reached only that watermark, and serve an older version.
    #[inline]
    fn update_before_fill(&mut self, follower: NodeId, buffer: &ReplayBuffer, context: &mut SendContext) {
        fail::fail_point!("fill-ahead-of-watermark", |_| ());
        self.update(follower, buffer, context);
    }

    fn note_whether_whole(&mut self, slot: Slot) {
        self.whole_slots.set(slot, self.subscriptions.has_whole_slot(slot));
    }

    fn note_dropped(&mut self, slot: Slot) {
        fail::fail_point!("dropped-slot-taken-for-whole", |_| ());
        self.note_whether_whole(slot);
    }

    fn has_waiting_client(&self) -> bool {
        self.awaited_version > self.sent_version
    }

    fn still_needs_slot(&self, slot: Slot) -> bool {
        fail::fail_point!("dropped-item-unsubscribes-slot", |_| false);
        self.subscriptions.has_any_in_slot(slot)
    }
}

/// Invalidates the items whose changes do not fit in `room` bytes. Each follower's update is a copy of its own, which
/// stays in memory while the follower is stalled, and a small block of retypes can move 64 MiB of links.
pub fn invalidate_excess(changes: &mut [Change], mut room: usize) {
    for change in changes {
        if change.is_worth_invalidating() && change.data_len() > room {
            change.make_invalidation();
        }
        room = room.saturating_sub(change.data_len());
    }
}
