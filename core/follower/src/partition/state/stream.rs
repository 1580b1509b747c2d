//! Applies the events of a shard's stream to the cache, in the order in which they arrive.

use std::sync::atomic::Ordering::Relaxed;

use liana_model::change::Change;
use liana_model::history::ShardPosition;
use liana_model::{Key, Millis, NodeId, Now, ShardId, Watermark};
use liana_protocol::peer::{Message, StreamEvent};

use super::{Fill, PartitionState};
use crate::gate::{ItemState, Origin};
use crate::shared::{Gauge, PartitionView};

impl PartitionState {
    pub(super) fn on_stream_event(
        &mut self,
        shard: ShardId,
        from: NodeId,
        event: StreamEvent,
        view: &mut PartitionView,
        now: Now,
    ) {
        let source = &mut self.context.sources[usize::from(shard)];
        let have = source.position();
        if let StreamEvent::Opened { applied, .. } | StreamEvent::Advance { applied, .. } = event {
            if view.topology.is_fork(shard, &applied) {
                source.forget_peer(from, &mut self.context.connections);
                return;
            }
            source.note_reported(from, applied);
        }
        match event {
            StreamEvent::Opened { stream, watermark, applied, missed, health } => {
                if applied.version == watermark.version && source.on_opened(from, stream, &applied, now) {
                    source.on_advanced(applied, health, now);
                    self.context.fallbacks.detours.note_advanced(shard, applied.version);
                    self.on_opened(shard, (from, have), watermark, missed, view, now);
                }
            }
            StreamEvent::Gaps { after, gaps } if source.is_subscribed_to(from) => {
                view.replace_gaps_after(shard, after, gaps)
            }
            StreamEvent::Loaded(load) if source.is_subscribed_to(from) => {
                source.note_loaded(load);
                self.follow_load(shard, view);
            }
            StreamEvent::Gaps { .. } | StreamEvent::Loaded(_) => {}
            StreamEvent::Sealed(sealed) => source.note_sealed(from, sealed),
            // Events from a stream that the follower has left are ignored.
            _ if source.node() != Some(from) => {}
            StreamEvent::Advance { follows, watermark, applied, mut changes, health }
                if follows == have.version
                    && watermark.version >= follows
                    && applied.version == watermark.version =>
            {
                source.on_advanced(applied, health, now);
                self.context.fallbacks.detours.note_advanced(shard, applied.version);
                self.context.fallbacks.sift_changes(shard, &mut changes, view.subscriptions(shard));
                self.on_advanced(shard, watermark, &changes, view, now);
            }
            // An advance that does not continue from the follower's position leaves a gap, so the stream is
            // opened again.
            StreamEvent::Advance { .. } | StreamEvent::Closed => {
                source.forget_peer(from, &mut self.context.connections);
                self.context.to_poll.insert(shard);
            }
            StreamEvent::LedgerOpened(opening) => self.on_ledger_opened(shard, *opening, view),
            StreamEvent::Notes(notes) => view.add_notes(shard, *notes),
            StreamEvent::Ending => source.note_ending(),
            StreamEvent::Primary(primary) => {
                source.set_primary(primary, now);
                view.sync_with_source(shard, source);
                self.context.publish_route_status(shard);
                self.writes.retry_held();
            }
            // A subscription to another shard's item would make every leader refuse this follower's `Subscribe`.
            StreamEvent::Fill { key, .. } if view.topology.shard_of(key.id) != shard => {}
            StreamEvent::Fill { key, depth, state } => {
                self.on_fill(shard, Fill { from, key, depth, state, as_of: view.watermark(shard) }, view)
            }
            StreamEvent::Answer { request, states, is_truncated } => {
                let asked_at = self.misses.answered(request, &states, is_truncated, view, &mut self.context);
                self.note_miss_wait(from, asked_at, view, now);
            }
            StreamEvent::SubscriptionDropped(subscription) => {
                self.context.fallbacks.detours.note_dropped(shard, subscription);
                view.drop_subscription(shard, subscription)
            }
            StreamEvent::Loading => self.on_closed_for_load(shard),
            StreamEvent::Busy { key, request } => {
                self.context.activity.shed.by_leader += 1;
                self.misses.shed(key, request)
            }
        }
    }

    fn on_closed_for_load(&mut self, shard: ShardId) {
        self.context.sources[usize::from(shard)].note_closed_for_load();
        self.misses.source_is_closed(shard, &mut self.context);
    }

    #[inline]
    fn on_fill(&mut self, shard: ShardId, fill: Fill, view: &mut PartitionView) {
        let Fill { key, ref state, as_of, .. } = fill;
        // The fill for an audit does not show that any client wants the item.
        if !self.auditor.check(shard, key, state, view, &mut self.context) {
            view.subscribe(shard, key);
            self.context.active_shards.filled(shard);
        }
        view.fill(shard, key, state);
        self.context.fallbacks.kept_items.note_state(key, state, as_of.version);
        self.needs_catalog &= key != Key::CATALOG;
        self.fills.push(fill);
    }

    /// Answers the reads that waited for the fills of this iteration.
    ///
    /// Encoding replies takes longer than changing the view, so it is put off until the sessions have the
    /// view back. The stream may have advanced meanwhile. That is safe, because every reader was already
    /// waiting when its fill arrived.
    pub fn answer_fills(&mut self, view: &PartitionView) {
        let mut fills = std::mem::take(&mut self.fills);
        fills.iter().for_each(|fill| self.misses.preload(fill.key));
        for Fill { from, key, depth, state, as_of } in fills.drain(..) {
            let state =
                ItemState { bytes: &state, as_of: as_of.version, origin: Origin::Stream { age: as_of.age } };
            let asked_at = self.misses.filled(key, depth, state, view, &mut self.context);
            self.note_miss_wait(from, asked_at, view, self.context.now);
        }
        self.fills = fills;
    }

    /// Tells the write window and the load shedder how long a leader took over a miss, beyond the round trip.
    #[inline]
    fn note_miss_wait(&mut self, from: NodeId, asked_at: Option<Millis>, view: &PartitionView, now: Now) {
        if let Some(asked_at) = asked_at {
            let wait = now.since(asked_at).saturating_sub(view.topology.distance(view.me, from));
            let is_local = view.topology.region_of(from) == view.topology.region_of(view.me);
            if is_local {
                let in_flight = || self.context.shared.totals.get(Gauge::WritesInFlight);
                self.context.shared.write_window.note_miss(wait, in_flight, now.steady);
            }
            self.miss_wait.note(wait, is_local, self.misses_waiting(), now);
        }
    }

    /// Handles a newly opened stream. `had` is the follower's position before it. `missed` is `None` if the
    /// new source cannot replay every change since that position.
    fn on_opened(
        &mut self,
        shard: ShardId,
        (from, had): (NodeId, ShardPosition),
        watermark: Watermark,
        missed: Option<Vec<Change>>,
        view: &mut PartitionView,
        now: Now,
    ) {
        let opened = self.context.source(shard).position();
        let missed = if view.saved_position(shard).is_some() { replay_since_stop(missed) } else { missed };
        let restored = self.prove_saved(shard, missed.is_some(), view);
        let had = restored.unwrap_or(had);
        let is_same_history = opened.history == had.history;
        self.forget_ledger(shard, view);
        self.old_states.forget_shard(shard, view);
        let falls_back = watermark.version < had.version;
        let mut missed = usable_replay(missed, is_same_history, falls_back);
        if falls_back && is_same_history {
            self.context.fallbacks.detours.break_off(shard, view.watermark(shard));
        } else if missed.is_none() || !self.context.source(shard).is_remote() {
            self.context.fallbacks.detours.end(shard);
        }
        if let Some(missed) = &mut missed {
            self.context.fallbacks.sift_changes(shard, missed, view.subscriptions(shard));
        }
        let from = &view.topology.node(from).name;
        if falls_back {
            let behind_ms = view.watermark(shard).wall_us.saturating_sub(watermark.wall_us) / 1000;
            tracing::warn!(shard, from, behind_ms, "no replica is current; fell back on an older one");
            self.context.activity.fallbacks += 1;
        } else {
            tracing::debug!(shard, from, resumed = missed.is_some(), "opened a stream");
        }
        if falls_back && is_same_history {
            view.fall_back(shard);
            self.needs_catalog |= shard == view.topology.catalog_shard();
        } else if missed.is_none() {
            self.drop_cache(shard, view);
        }
        if !is_same_history {
            self.context.fallbacks.forget_changes(shard);
            self.load_barriers.remove(&shard);
        }
        if !is_same_history && shard == view.topology.catalog_shard() {
            view.forget_catalog();
        }
        self.context.watermarks[usize::from(shard)] = watermark;
        let missed = missed.unwrap_or_default();
        view.advance(shard, watermark, &missed, now);
        self.publish_versions(shard, view);
        view.sync_with_source(shard, self.context.source(shard));
        let has_other_load = self.update_load(shard, view);
        let is_first = !is_same_history || restored.is_some();
        if falls_back || is_first || has_other_load || view.shard(shard).is_held(now.steady) {
            self.recheck_misses(shard, view);
        } else {
            self.misses.resume(shard, &mut self.context);
        }
        if shard == view.topology.catalog_shard() {
            self.fetch_catalog(view);
        }
        self.shards_to_check.insert(shard);
    }

    /// Reveals the shard's saved entries, and returns their position, if the stream that has just opened continues from there. A
    /// follower at no position is sent no replay, so one that comes is from the saved position.
    fn prove_saved(
        &mut self,
        shard: ShardId,
        has_replay: bool,
        view: &mut PartitionView,
    ) -> Option<ShardPosition> {
        let (saved, opened) = (view.saved_position(shard)?, self.context.source(shard).position());
        let is_proved = has_replay && saved.history == opened.history && saved.version <= opened.version;
        self.context.shared.kept_shards.fetch_add(if is_proved { 1 } else { -1 }, Relaxed);
        if is_proved {
            view.reveal_saved(shard);
            self.context.activity.saved_shards_kept += 1;
        } else {
            self.context.activity.saved_shards_dropped += 1;
        }
        is_proved.then_some(saved)
    }

    fn on_advanced(
        &mut self,
        shard: ShardId,
        watermark: Watermark,
        changes: &[Change],
        view: &mut PartitionView,
        now: Now,
    ) {
        self.context.activity.changes += changes.len() as u64;
        self.context.activity.watermarks += 1;
        self.context.lag_meters[usize::from(shard)].note_changes(changes, &watermark, now);
        if let Some(change) = changes.last() {
            self.auditor.saw_change(change.key);
        }
        let unsubscribe = |subscription| {
            self.context.send(shard, &Message::DropSubscription { shard, subscription });
        };
        let subscriptions = view.subscriptions(shard);
        self.unsubscriber.observe_changes(
            shard,
            changes,
            &view.cache,
            subscriptions,
            now.steady,
            unsubscribe,
        );
        self.context.watermarks[usize::from(shard)] = watermark;
        self.old_states.keep_replaced(shard, changes, view, now);
        view.advance(shard, watermark, changes, now);
        self.publish_versions(shard, view);
        self.follow_load(shard, view);
        if self.context.source(shard).is_ideal(now)
            && !(self.needs_catalog && shard == view.topology.catalog_shard())
            && self.context.active_shards.deactivate_if_idle(shard, now)
        {
            self.close_idle_stream(shard, view);
        }
        view.sync_with_source(shard, self.context.source(shard));
        // A read of the feed from `$` may be in another partition, and must start after this follower's own writes.
        self.context.publish_route_status(shard);
        if self.freshness_queues[usize::from(shard)].len() > 0 {
            self.shards_to_check.insert(shard);
        }
    }

    /// Any thread may sign a token that has an entry for the shard.
    fn publish_versions(&self, shard: ShardId, view: &mut PartitionView) {
        let known = view.complete_gaps(shard, &self.context.source(shard).position());
        self.context.shared.set_known_versions(shard, known);
    }

    /// The shard's waiting misses were found fresh enough at a watermark that no longer holds, or before the
    /// follower knew that it is behind, so they start again.
    pub(super) fn recheck_misses(&mut self, shard: ShardId, view: &PartitionView) {
        fail::fail_point!("token-ignored-after-fallback", |_| {
            for mut read in self.misses.take(shard) {
                read.demand.required = Default::default();
                self.read(read, view);
            }
        });
        for read in self.misses.take(shard) {
            self.read(read, view);
        }
    }

    /// Without a stream nothing keeps the shard's entries up to date, so they are invalidated.
    fn close_idle_stream(&mut self, shard: ShardId, view: &mut PartitionView) {
        self.context.sources[usize::from(shard)].close(&mut self.context.connections);
        self.context.to_poll.insert(shard);
        self.needs_catalog |= shard == view.topology.catalog_shard();
        fail::fail_point!("cache-kept-without-stream", |_| ());
        view.invalidate_shard(shard);
    }
}

fn replay_since_stop(missed: Option<Vec<Change>>) -> Option<Vec<Change>> {
    fail::fail_point!("saved-cache-not-replayed", |_| missed.as_ref().map(|_| Vec::new()));
    fail::fail_point!("saved-cache-kept-after-gap", |_| Some(missed.clone().unwrap_or_default()));
    missed
}

/// A replay of missed changes keeps the cache valid only if the new stream continues from the follower's own
/// position.
fn usable_replay(
    missed: Option<Vec<Change>>,
    is_same_history: bool,
    falls_back: bool,
) -> Option<Vec<Change>> {
    fail::fail_point!("cache-across-histories", !is_same_history, |_| Some(Vec::new()));
    if is_same_history && !falls_back { missed } else { None }
}
