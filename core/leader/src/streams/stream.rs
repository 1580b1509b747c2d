//! One shard's stream: when it opens to a follower, and when its subscribers are updated.

use std::collections::BTreeMap;

use liana_model::change::Change;
use liana_model::history::{Relation, ShardPosition};
use liana_model::ledger::Note;
use liana_model::limit::Limit;
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, Millis, NodeId, Now, Version, Watermark};
use liana_protocol::peer::{Connections, Health, Message, Primary, StreamEvent};
use liana_store::Replica;

use super::context::SendContext;
use super::ledgers::Ledgers;
use super::replay_buffer::{ReplayBuffer, trim_state};
use super::replay_pacer::ReplayPacer;
use super::subscribers::{Subscribers, invalidate_excess};
use crate::timeouts::HOT_UPDATE_INTERVAL;

/// With no more subscribers than this, throttling saves little, so it never delays a waiting client.
const FEW_SUBSCRIBERS: usize = 4;
/// The replay buffer is trimmed on each heartbeat tick, or sooner if it is this many bytes over its limit.
const REPLAY_BUFFER_SLACK: usize = 1 << 20;
/// A follower with this many queued answers, or this many bytes of them, is updated even while the stream is throttled.
const MAX_QUEUED_ANSWERS: Limit = Limit::new("a throttled stream's answers", 1024, 1);
const MAX_QUEUED_ANSWER_BYTES: usize = 256 << 10;
/// So many changes of one item in a tick take about a tenth of a core, and the controller is told of its shard.
const HOT_SHARD_CHANGES: u64 = 500;
/// After a burst of writes, the table of change counts shrinks back to this capacity.
const CHANGE_COUNTS_CAPACITY: usize = 256;

/// A follower's request for the stream. See [`Message::Subscribe`].
pub struct SubscribeRequest {
    /// The follower's number for the new stream.
    pub stream: u64,
    /// How far the follower's cache has come.
    pub from: ShardPosition,
    /// The lowest watermark that the follower accepts.
    pub at_least: Version,
    pub subscriptions: Subscriptions,
}

impl SubscribeRequest {
    /// Only a follower that knew the replica before its restart, and has found that it holds all that it reported then,
    /// asks for more than it has. That proof may be old, so it is good for this stream alone, which moves the follower forward.
    fn vouches_for_replica(&self) -> bool {
        self.at_least > self.from.version
    }
}

pub struct Stream {
    buffer: ReplayBuffer,
    /// The size to which the replay buffer is trimmed.
    pub replay_bytes: usize,
    subscribers: Subscribers,
    ledgers: Ledgers,
    /// Followers wait here until the replica may answer reads, and has reached the watermark that they ask for.
    pending_subscribers: BTreeMap<NodeId, SubscribeRequest>,
    announced_primary: Option<Primary>,
    /// See [`StreamEvent::Loaded`].
    announced_load: u64,
    /// How many times each item has changed in this tick.
    change_counts: Map<Key, u64>,
    /// An item is hot if it changes more often than this in one tick.
    hot_threshold: u64,
    /// One item had [`HOT_SHARD_CHANGES`] in the last tick.
    pub is_hot_with_writes: bool,
    /// The items that were hot in the last tick.
    hot_items: Vec<Key>,
    /// Some item is hot in this tick or was hot in the last, so updates are kept [`HOT_UPDATE_INTERVAL`] apart.
    is_throttled: bool,
    /// When updates were last sent to the subscribers that were waiting for one.
    updated_at: Millis,
    has_deferred_updates: bool,
}

impl Stream {
    pub fn new(replica: &Replica, replay_bytes: usize, hot_threshold: u64) -> Stream {
        assert!(hot_threshold > 0, "one change must not make an item hot");
        Stream {
            buffer: ReplayBuffer::new(replica, hot_threshold),
            replay_bytes,
            subscribers: Subscribers::default(),
            ledgers: Ledgers::default(),
            pending_subscribers: BTreeMap::new(),
            announced_primary: None,
            announced_load: replica.opened_load().number,
            change_counts: Map::default(),
            hot_threshold,
            is_hot_with_writes: false,
            hot_items: Vec::new(),
            is_throttled: false,
            updated_at: 0,
            has_deferred_updates: false,
        }
    }

    pub fn is_open(&self, follower: NodeId) -> bool {
        self.subscribers.contains(follower)
    }

    pub fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.subscribers.followers()
    }

    pub fn has_pending_subscribers(&self) -> bool {
        !self.pending_subscribers.is_empty()
    }

    pub fn has_deferred_updates(&self) -> bool {
        self.has_deferred_updates
    }

    pub fn subscribe(&mut self, follower: NodeId, request: SubscribeRequest) {
        self.unsubscribe(follower);
        self.pending_subscribers.insert(follower, request);
    }

    pub fn unsubscribe(&mut self, follower: NodeId) {
        self.subscribers.remove(follower);
        self.ledgers.close(follower);
        self.pending_subscribers.remove(&follower);
    }

    pub fn open_pending(
        &mut self,
        replica: &Replica,
        primary: Option<Primary>,
        pacer: &mut ReplayPacer,
        context: &mut SendContext,
        now: Now,
    ) {
        // If the replica has just switched to another copy, the buffer describes the old one until the next flush.
        if !replica.is_sound(now) || self.buffer.applied.history != replica.history() {
            return;
        }
        let ReplayBuffer { watermark, applied, .. } = self.buffer;
        let (health, may_answer) = (replica.health(now), replica.may_answer(now));
        for (follower, request) in std::mem::take(&mut self.pending_subscribers) {
            // Histories are compared first, because a later history supersedes whatever the follower has seen.
            let required = (request.from.history, request.at_least.max(1));
            if !(may_answer || request.vouches_for_replica())
                || (replica.history(), watermark.version) < required
                || pacer.is_over_budget(follower)
            {
                self.pending_subscribers.insert(follower, request);
                continue;
            }
            let missed = self.replay(follower, &request, replica, pacer, context);
            let SubscribeRequest { stream, from, mut subscriptions, .. } = request;
            if missed.is_none() {
                // The follower will drop its cache of the shard.
                subscriptions.clear();
            }
            if let Some(gaps) = gaps_for(&from, replica) {
                self.buffer.send(follower, gaps, context.connections);
            }
            if self.announced_load > 0 {
                self.buffer.send(follower, StreamEvent::Loaded(self.announced_load), context.connections);
            }
            if may_answer {
                self.buffer.send_seal(follower, context.connections);
            }
            let opened = StreamEvent::Opened { stream, watermark, applied, missed, health };
            self.buffer.send(follower, opened, context.connections);
            self.buffer.send(follower, StreamEvent::Primary(primary), context.connections);
            self.subscribers.add(follower, watermark.version, subscriptions, may_answer);
        }
    }

    /// Returns the changes that the follower has missed, or `None` if it cannot keep its cache.
    fn replay(
        &self,
        follower: NodeId,
        SubscribeRequest { from, subscriptions, .. }: &SubscribeRequest,
        replica: &Replica,
        pacer: &mut ReplayPacer,
        context: &SendContext,
    ) -> Option<Vec<Change>> {
        if !self.buffer.can_replay_from(from.version) || replica.relation(from) != Relation::Reached {
            return None;
        }
        let mut missed = self.buffer.changes_after(from.version, subscriptions, 0, context.cache);
        invalidate_excess(&mut missed, context.connections.room(follower));
        pacer.admit(follower, missed)
    }

    pub fn advance(
        &mut self,
        replica: &Replica,
        changes: Vec<Change>,
        notes: Vec<Note>,
        context: &mut SendContext,
        now: Now,
    ) {
        let previous_version = self.buffer.watermark.version;
        if let Some(gaps) = gaps_after(previous_version, replica) {
            self.broadcast(gaps, context.connections);
        }
        let load = replica.opened_load().number;
        if std::mem::replace(&mut self.announced_load, load) != load {
            self.broadcast(StreamEvent::Loaded(load), context.connections);
        }
        self.buffer.advance_to(replica, now);
        let mut previous_key = None;
        for change in changes {
            let count = self.change_counts.entry(change.key).or_default();
            *count += 1;
            if *count > self.hot_threshold {
                self.is_throttled = true;
            }
            // A hot item's changes often come in a row, and its subscribers need to be found only once.
            if previous_key != Some(change.key) {
                self.subscribers.note_change(change.key, previous_version);
                previous_key = Some(change.key);
            }
            self.buffer.push(change);
        }
        self.ledgers.advance(replica, notes, &mut self.subscribers, &self.buffer, context);
        self.has_deferred_updates = true;
        if self.buffer.bytes() > self.replay_bytes + REPLAY_BUFFER_SLACK {
            self.update_all_and_trim(context);
        }
        self.send_due_updates(context, now);
        if self.has_deferred_updates && !self.throttles_waiting_clients() {
            self.subscribers.update_waiting(&self.buffer, context);
        }
    }

    pub fn open_ledger(&mut self, replica: &Replica, follower: NodeId, context: &mut SendContext) {
        self.ledgers.open(replica, follower, &mut self.subscribers, &self.buffer, context);
    }

    pub fn confirm_idle(&mut self, watermark: Watermark, health: Health) {
        if watermark.version == self.buffer.watermark.version {
            self.buffer.watermark = watermark;
            self.buffer.health = health;
            self.subscribers.note_idle_confirmation();
        }
    }

    /// Updates the subscribers that have a changed item, a waiting client or a queued answer, unless the stream is
    /// throttled and its last update was too recent.
    pub fn send_due_updates(&mut self, context: &mut SendContext, now: Now) {
        if self.is_throttled && now.since(self.updated_at) < HOT_UPDATE_INTERVAL {
            return;
        }
        self.subscribers.update_due(&self.buffer, context);
        self.updated_at = now.steady;
        self.has_deferred_updates = false;
    }

    pub fn await_watermark(&mut self, follower: NodeId, version: Version, context: &mut SendContext) {
        let must_defer = self.throttles_waiting_clients();
        let Some(subscriber) = self.subscribers.mark_due(follower) else { return };
        if subscriber.sent_version >= version {
            return;
        }
        subscriber.awaited_version = subscriber.awaited_version.max(version);
        if must_defer {
            self.has_deferred_updates = true;
        } else {
            subscriber.update(follower, &self.buffer, context);
        }
    }

    pub fn send_fill(
        &mut self,
        follower: NodeId,
        key: Key,
        depth: u64,
        state: &[u8],
        context: &mut SendContext,
    ) {
        let may_be_hot = self.is_throttled && self.change_counts.get(&key).is_some_and(|&count| count > 1);
        let Some(subscriber) = self.subscribers.prepare_for_fill(follower, key, &self.buffer, context) else {
            return;
        };
        // A coalesced change replaces the follower's entry. If it held fewer links, the follower would miss again.
        if may_be_hot {
            subscriber.hot_depth = subscriber.hot_depth.max(depth);
        }
        context.connections.send_fill(
            follower,
            self.buffer.shard,
            key,
            depth,
            &trim_state(key, state, depth),
        );
    }

    pub fn send_answer(
        &mut self,
        follower: NodeId,
        key: Key,
        answer: StreamEvent,
        context: &mut SendContext,
    ) {
        // Queries about the shard's other items are rare, so they may interrupt the throttling.
        let may_defer = self.throttles_waiting_clients()
            && (self.change_counts.contains_key(&key) || self.hot_items.contains(&key));
        let Some(subscriber) = self.subscribers.mark_due(follower) else { return };
        if let StreamEvent::Answer { states, .. } = &answer {
            subscriber.queued_answer_bytes +=
                states.iter().map(|state| size_of_val(state) + state.len()).sum::<usize>();
        }
        subscriber.queued_answers.push(answer);
        let has_room = !MAX_QUEUED_ANSWERS.is_passed_by(subscriber.queued_answers.len() + 1)
            && subscriber.queued_answer_bytes < MAX_QUEUED_ANSWER_BYTES;
        if may_defer && has_room {
            self.has_deferred_updates = true;
        } else {
            subscriber.update(follower, &self.buffer, context);
        }
    }

    pub fn drop_subscription(
        &mut self,
        follower: NodeId,
        subscription: Subscription,
        connections: &mut Connections,
    ) {
        self.subscribers.drop_subscription(follower, subscription, &self.buffer, connections);
    }

    pub fn restart(&mut self, replica: &Replica, connections: &mut Connections) {
        self.broadcast(StreamEvent::Closed, connections);
        *self = Stream {
            pending_subscribers: std::mem::take(&mut self.pending_subscribers),
            announced_primary: self.announced_primary,
            ..Stream::new(replica, self.replay_bytes, self.hot_threshold)
        };
    }

    pub fn announce_primary(&mut self, primary: Option<Primary>, connections: &mut Connections) {
        if self.announced_primary != primary {
            self.announced_primary = primary;
            self.broadcast(StreamEvent::Primary(primary), connections);
        }
    }

    /// Returns the items that were hot in the last tick, and that some follower subscribes to.
    pub fn tick(&mut self, is_heartbeat_tick: bool, context: &mut SendContext, now: Now) -> Vec<Key> {
        if is_heartbeat_tick {
            self.update_all_and_trim(context);
            self.buffer.expire(now);
        }
        self.is_hot_with_writes = self.change_counts.values().any(|&count| count >= HOT_SHARD_CHANGES);
        let hot = self.change_counts.drain().filter(|&(_, count)| count > self.hot_threshold);
        self.hot_items = hot.map(|(key, _)| key).collect();
        self.change_counts.shrink_to(CHANGE_COUNTS_CAPACITY);
        if self.is_throttled && self.hot_items.is_empty() {
            self.subscribers.reset_hot_depths();
        }
        self.is_throttled = !self.hot_items.is_empty();
        self.hot_items.iter().copied().filter(|&key| self.subscribers.any_subscribes_to(key)).collect()
    }

    pub fn broadcast(&self, event: StreamEvent, connections: &mut Connections) {
        connections
            .broadcast(self.subscribers.followers(), &Message::Stream { shard: self.buffer.shard, event });
    }

    /// Whether even a follower with a waiting client must wait for the end of the interval. A low `hot_threshold`
    /// also lowers the number of subscribers needed, so that small simulated clusters reach this case.
    fn throttles_waiting_clients(&self) -> bool {
        self.is_throttled && self.subscribers.len() > FEW_SUBSCRIBERS.min(self.hot_threshold as usize - 1)
    }

    /// Updates come from the replay buffer, so it can be trimmed only when no subscriber lacks any of it.
    fn update_all_and_trim(&mut self, context: &mut SendContext) {
        self.subscribers.update_all(&self.buffer, context);
        self.buffer.trim(self.replay_bytes);
    }
}

/// The event that tells a follower, which knows the gaps up to `after`, of the others, if there are any.
fn gaps_after(after: Version, replica: &Replica) -> Option<StreamEvent> {
    Some(StreamEvent::Gaps { after, gaps: replica.version_gaps().news_after(after)? })
}

/// The same, for a new subscriber. One that comes from another history must replace all the gaps that it knows.
fn gaps_for(from: &ShardPosition, replica: &Replica) -> Option<StreamEvent> {
    if from.version == 0 || replica.relation(from) == Relation::Reached {
        return gaps_after(from.version, replica);
    }
    Some(StreamEvent::Gaps { after: 0, gaps: replica.version_gaps().clone() })
}
