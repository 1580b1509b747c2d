//! What a follower does with what its links bring.

use std::sync::Arc;

use bytes::Bytes;
use liana_model::change::Change;
use liana_model::cluster::{Role, Topology};
use liana_model::command::Outcome;
use liana_model::history::ShardPosition;
use liana_model::{Key, Millis, NodeId, Now, ShardId, Version, Watermark};
use liana_protocol::peer::{HeartbeatEntry, Message, StreamEvent};

use super::Follower;
use crate::job::shard_is_lost;
use crate::partitions::usage::Use;
use crate::reads::State;
use crate::source::Source;
use crate::view::View;

pub(super) struct Fill {
    from: NodeId,
    key: Key,
    depth: u64,
    state: Bytes,
    /// The shard's watermark when the fill came. The stream may have advanced by the time that the readers are answered.
    true_at: Version,
}

impl Follower {
    /// Replies are written once the view has been given back to the sessions, since that takes longer than to change it.
    /// A stream may advance meanwhile: the readers were all waiting when the fill came, so it is new enough for them.
    pub fn answer_fills(&mut self, view: &View) {
        let mut fills = std::mem::take(&mut self.fills);
        for Fill { from, key, depth, state, true_at } in fills.drain(..) {
            let asked_at = self.misses.filled(key, depth, State { bytes: &state, true_at }, &mut self.uplink);
            self.note_miss_wait(from, asked_at, view, self.uplink.now);
        }
        self.fills = fills;
    }

    pub(super) fn link_up(&mut self, peer: NodeId) {
        self.uplink.links.set_connected(peer, true);
        self.uplink.to_poll.extend(self.uplink.awake.shards());
    }

    pub(super) fn link_down(&mut self, peer: NodeId, view: &mut View) {
        self.uplink.links.set_connected(peer, false);
        for (shard, source) in (0..).zip(&mut self.uplink.sources) {
            source.lose(peer, &mut self.uplink.links);
            view.follow(shard, source);
        }
        self.uplink.to_poll.extend(self.uplink.awake.shards());
        self.writes.lose(|route| route.via == peer, &mut self.uplink);
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message, view: &mut View, now: Now) {
        self.misses.note_heard(from, now);
        match message {
            Message::HedgeAnswer(answer) => self.misses.hedge_answered(answer, view, &mut self.uplink),
            Message::Stream { shard, event } => self.hear(shard, from, event, view, now),
            Message::Heartbeat { stamp, replicas } => {
                replicas.into_iter().for_each(|status| self.hear_status(from, status, stamp, view, now))
            }
            Message::Outcome { shard, request, outcome, .. } if self.uplink.requests.contains(&request) => {
                self.decided(shard, request, outcome, view)
            }
            Message::ForwardingFailed { leader } => {
                self.writes.lose(|route| (route.via, route.lead.node) == (from, leader), &mut self.uplink)
            }
            Message::Scanned { request, page } => self.scans.scanned(request, page, &mut self.uplink),
            _ => {}
        }
    }

    fn hear_status(
        &mut self,
        from: NodeId,
        status: HeartbeatEntry,
        stamp: Millis,
        view: &mut View,
        now: Now,
    ) {
        let shard = status.shard;
        let source = &mut self.uplink.sources[usize::from(shard)];
        let was_lost = source.is_lost();
        source.hear(from, status, stamp, &mut self.uplink.links, now);
        view.follow(shard, source);
        if source.is_lost() && !was_lost {
            self.drop_lost_shard(shard, view);
        }
        self.uplink.to_poll.insert(shard);
    }

    fn drop_lost_shard(&mut self, shard: ShardId, view: &mut View) {
        tracing::debug!(shard, "a replica says that the shard is lost");
        self.drop_cache(shard, view);
        let mut reads = self.misses.take(shard);
        reads.extend(self.gates[usize::from(shard)].take());
        reads.into_iter().for_each(|read| read.fail(&shard_is_lost(shard), &mut self.uplink));
    }

    fn drop_cache(&mut self, shard: ShardId, view: &mut View) {
        self.lacks_catalog |= shard == view.topology.catalog_shard();
        fail::fail_point!("cache-kept-after-gap", |_| ());
        view.distrust(shard);
    }

    fn hear(&mut self, shard: ShardId, from: NodeId, event: StreamEvent, view: &mut View, now: Now) {
        let source = &mut self.uplink.sources[usize::from(shard)];
        let have = source.position();
        if let StreamEvent::Opened { applied, .. } | StreamEvent::Advance { applied, .. } = event {
            source.note_reported(from, applied);
        }
        match event {
            StreamEvent::Opened { stream, watermark, applied, missed, health } => {
                if applied.version == watermark.version && source.opened(from, stream, &applied) {
                    source.advanced(applied, health, now);
                    self.opened(shard, (from, have), watermark, missed, view, now);
                }
            }
            _ if source.peer() != Some(from) => {}
            StreamEvent::Advance { follows, watermark, applied, changes, health }
                if follows == have.version
                    && watermark.version >= follows
                    && applied.version == watermark.version =>
            {
                source.advanced(applied, health, now);
                self.advanced(shard, watermark, &changes, view, now);
            }
            StreamEvent::Advance { .. } | StreamEvent::Closed => {
                source.lose(from, &mut self.uplink.links);
                self.uplink.to_poll.insert(shard);
            }
            StreamEvent::Primary(lead) => {
                source.set_lead(lead, now);
                view.follow(shard, source);
                self.uplink.publish_standing(shard);
                self.writes.stir();
            }
            StreamEvent::Fill { key, depth, state } => {
                // An audit is no sign that anyone wants the item.
                if !self.auditor.check(shard, key, &state, view, &mut self.uplink) {
                    view.hold(shard, key);
                    self.uplink.awake.filled(shard);
                }
                view.fill(shard, key, &state);
                self.lacks_catalog &= key != Key::CATALOG;
                self.fills.push(Fill { from, key, depth, state, true_at: have.version });
            }
            StreamEvent::Answer { request, states, is_truncated: is_cut } => {
                let asked_at =
                    self.misses.answered(request, (&states, is_cut), have.version, &mut self.uplink);
                self.note_miss_wait(from, asked_at, view, now);
            }
            StreamEvent::SubscriptionDropped(subscription) => view.release(shard, subscription),
            StreamEvent::Busy { key, request } => self.misses.shed(key, request),
        }
    }

    #[inline]
    fn note_miss_wait(&mut self, from: NodeId, asked_at: Option<Millis>, view: &View, now: Now) {
        if let Some(asked_at) = asked_at {
            let wait = now.since(asked_at).saturating_sub(view.topology.distance(view.me, from));
            let is_near = view.topology.region_of(from) == view.topology.region_of(view.me);
            if is_near {
                let in_flight = || self.uplink.shared.totals.get(Use::WritesInFlight);
                self.uplink.shared.write_window.note_miss(wait, in_flight, now.steady);
            }
            self.miss_wait.note(wait, is_near, self.misses_waiting(), now);
        }
    }

    /// `missed` is `None` if the new source cannot replay every change since the position that the follower `had`.
    fn opened(
        &mut self,
        shard: ShardId,
        (from, had): (NodeId, ShardPosition),
        watermark: Watermark,
        missed: Option<Vec<Change>>,
        view: &mut View,
        now: Now,
    ) {
        let is_same_history = self.uplink.source(shard).position().history == had.history;
        let falls_back = watermark.version < had.version;
        let missed = usable_replay(missed, is_same_history, falls_back);
        let from = &view.topology.node(from).name;
        if falls_back {
            let behind_ms = view.watermark(shard).wall_us.saturating_sub(watermark.wall_us) / 1000;
            tracing::warn!(shard, from, behind_ms, "no replica is current; fell back on an older one");
            self.uplink.activity.fallbacks += 1;
        } else {
            tracing::debug!(shard, from, resumed = missed.is_some(), "opened a stream");
        }
        if falls_back && is_same_history {
            view.fall_back(shard);
            self.lacks_catalog |= shard == view.topology.catalog_shard();
        } else if missed.is_none() {
            self.drop_cache(shard, view);
        }
        if !is_same_history && shard == view.topology.catalog_shard() {
            view.forget_catalog();
        }
        view.advance(shard, watermark, &missed.unwrap_or_default(), now);
        view.follow(shard, self.uplink.source(shard));
        if falls_back || !is_same_history {
            self.recheck_misses(shard, view);
        } else {
            self.misses.resume(shard, &mut self.uplink);
        }
        if shard == view.topology.catalog_shard() {
            self.fetch_catalog(view);
        }
        self.stirred.insert(shard);
    }

    fn advanced(
        &mut self,
        shard: ShardId,
        watermark: Watermark,
        changes: &[Change],
        view: &mut View,
        now: Now,
    ) {
        self.uplink.activity.changes += changes.len() as u64;
        self.uplink.activity.watermarks += 1;
        if let Some(change) = changes.last() {
            self.auditor.saw_change(change.key);
        }
        self.waste.weigh(shard, changes, view, &mut self.uplink);
        view.advance(shard, watermark, changes, now);
        if self.uplink.source(shard).is_ideal(now) && self.uplink.awake.doze(shard, now) {
            self.close_idle_stream(shard, view);
        }
        view.follow(shard, self.uplink.source(shard));
        if self.gates[usize::from(shard)].len() > 0 {
            self.stirred.insert(shard);
        }
    }

    /// The shard's waiting misses were found fresh enough at a watermark that no longer holds, so they start again.
    fn recheck_misses(&mut self, shard: ShardId, view: &View) {
        fail::fail_point!("token-ignored-after-fallback", |_| {
            self.misses.take(shard).into_iter().for_each(|read| self.read(read, view))
        });
        for read in self.misses.take(shard) {
            self.pass_gate(read, view);
        }
    }

    /// Without a stream nothing keeps the shard's entries up to date, so they are invalidated.
    fn close_idle_stream(&mut self, shard: ShardId, view: &mut View) {
        self.uplink.sources[usize::from(shard)].close(&mut self.uplink.links);
        self.uplink.to_poll.insert(shard);
        fail::fail_point!("cache-kept-without-stream", |_| ());
        view.distrust(shard);
    }

    /// Any command that was committed, a write too, serves as a barrier for the reads that came before it.
    fn decided(&mut self, shard: ShardId, request: u64, outcome: Outcome, view: &View) {
        if let Outcome::Done(receipt) = &outcome {
            self.gates[usize::from(shard)].committed(request, receipt.watermark, &view.watermark(shard));
            self.stirred.insert(shard);
        }
        self.writes.decided(shard, request, outcome, &mut self.uplink);
    }

    pub(super) fn adopt(&mut self, topology: Arc<Topology>, view: &mut View) {
        self.uplink.links.grow(topology.nodes().len());
        self.uplink.near_leaders = topology.present_in(topology.region_of(view.me), Role::Leader).collect();
        view.adopt(topology);
        self.waste.reshape(&view.topology, view.me);
        self.uplink.sources.iter_mut().for_each(|source| source.reshape(&view.topology, view.me));
        self.uplink.has_second_copies = self.uplink.sources.iter().any(Source::has_second_copy);
    }
}

/// A replay of missed changes keeps the cache valid only if the new stream continues from the follower's own position.
fn usable_replay(
    missed: Option<Vec<Change>>,
    is_same_history: bool,
    falls_back: bool,
) -> Option<Vec<Change>> {
    fail::fail_point!("cache-across-histories", !is_same_history, |_| Some(Vec::new()));
    if is_same_history && !falls_back { missed } else { None }
}
