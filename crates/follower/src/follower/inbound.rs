//! What a follower does with what its links bring.

use liana_graph::change::Change;
use liana_graph::command::Outcome;
use liana_graph::{Key, Millis, NodeId, Now, ShardId, Watermark};
use liana_wire::peer::{Links, Message, StreamEvent, gossip};

use super::Follower;
use crate::source::Source;
use crate::view::View;

impl Follower {
    pub(super) fn link_up(&mut self, peer: NodeId, view: &mut View, now: Now) {
        self.uplink.links.set_up(peer, true);
        self.uplink.lost.remove(&peer);
        gossip::greet(peer, &view.topology, &mut self.uplink.links);
        self.uplink.each_source(|shard, source, links| {
            source.meet(peer, links, now);
            judge(shard, source, links, view, now);
        });
    }

    pub(super) fn link_down(&mut self, peer: NodeId, view: &mut View, now: Now) {
        self.uplink.links.set_up(peer, false);
        if self.uplink.awake.shards().any(|shard| self.uplink.source(shard).peer() == Some(peer)) {
            self.uplink.lost.insert(peer);
        }
        self.uplink.each_source(|shard, source, links| {
            source.lose(peer, links, now);
            view.leads[usize::from(shard)] = source.lead();
            judge(shard, source, links, view, now);
        });
        self.misses.lose(peer);
        self.writes.lose(|route| route.via == peer, &mut self.uplink);
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message, view: &mut View, now: Now) {
        let shards = view.topology.shards();
        match message {
            Message::Stream { shard, event } if shards.contains(&shard) => {
                let may_move = !matches!(event, StreamEvent::Fill { .. } | StreamEvent::Answer { .. });
                self.hear(shard, from, event, view, now);
                if may_move {
                    judge(shard, &mut self.uplink.sources[usize::from(shard)], &self.uplink.links, view, now);
                }
            }
            Message::Offer { shard, watermark, health } if self.uplink.awake.contains(shard) => {
                let (source, own) =
                    (&mut self.uplink.sources[usize::from(shard)], view.watermark(shard).version);
                source.offered(from, watermark, health, own, now);
                source.remind(from, watermark, &mut self.uplink.links);
                source.choose(own, view.holdings(shard), &mut self.uplink.links, now);
                if source.is_lost() && source.peer().is_none() {
                    view.forget(shard);
                }
                judge(shard, source, &self.uplink.links, view, now);
            }
            Message::Outcome { shard, request, outcome, .. }
                if shards.contains(&shard) && self.uplink.requests.contains(&request) =>
            {
                self.decided(shard, request, outcome, view)
            }
            Message::Severed { leader } => {
                self.writes.lose(|route| (route.via, route.lead.node) == (from, leader), &mut self.uplink)
            }
            Message::Consulted { request, watermark, applied, states } => {
                self.misses.consulted(request, (watermark, applied, &states), view, &mut self.uplink)
            }
            Message::Scanned { request, page } => self.scans.scanned(request, page, view, &mut self.uplink),
            other => self.hear_gossip(from, &other, view),
        }
    }

    fn hear(&mut self, shard: ShardId, from: NodeId, event: StreamEvent, view: &mut View, now: Now) {
        let (source, have) = (&mut self.uplink.sources[usize::from(shard)], view.watermark(shard).version);
        match event {
            StreamEvent::Opened { stream, watermark, applied, missed, health } => {
                if watermark.version >= have && source.opened(from, stream, health, now) {
                    source.note_applied(from, watermark.version, applied);
                    let (from, resumed) = (&view.topology.node(from).name, missed.is_some());
                    tracing::debug!(shard, from, resumed, "opened a stream");
                    self.opened(shard, watermark, missed, view, now);
                }
            }
            _ if source.peer() != Some(from) => {}
            StreamEvent::Advance { follows, watermark, applied, changes, health }
                if follows == have && watermark.version > have =>
            {
                source.advanced(health, now);
                source.note_applied(from, watermark.version, applied);
                self.advanced(shard, watermark, &changes, view, now);
            }
            StreamEvent::Advance { .. } | StreamEvent::Closed => {
                source.lose(from, &mut self.uplink.links, now)
            }
            StreamEvent::Lead(lead) => {
                source.set_lead(lead, now);
                view.leads[usize::from(shard)] = source.lead();
                self.writes.stir();
            }
            StreamEvent::Fill { key, depth, state } => {
                // An audit is no sign that anyone wants the item.
                if !self.auditor.check(shard, key, &state, view, &mut self.uplink) {
                    view.hold(shard, key);
                    self.uplink.awake.filled(shard);
                }
                self.uplink.detours.note_state(shard, key, &state);
                view.fill(shard, key, &state);
                self.has_catalog |= key == Key::CATALOG;
                let asked_at = self.misses.filled(key, depth, &state, &mut self.uplink);
                self.note_miss_wait(from, asked_at, view, now);
            }
            StreamEvent::Answer { request, states } => {
                let asked_at = self.misses.answered(request, &states, &mut self.uplink);
                self.note_miss_wait(from, asked_at, view, now);
            }
            StreamEvent::Released(holding) => view.release(shard, holding),
            StreamEvent::Busy { key, request } => self.misses.shed(key, request),
        }
    }

    #[inline]
    fn note_miss_wait(&self, from: NodeId, asked_at: Option<Millis>, view: &mut View, now: Now) {
        if let Some(asked_at) = asked_at {
            let wait = now.since(asked_at).saturating_sub(view.topology.distance(view.me, from));
            let is_near = view.topology.region_of(from) == view.topology.region_of(view.me);
            view.miss_wait.note(wait, is_near, self.misses.len(), now);
        }
    }

    /// `missed` is `None` if the new source no longer has every change since this follower's watermark.
    fn opened(
        &mut self,
        shard: ShardId,
        watermark: Watermark,
        missed: Option<Vec<Change>>,
        view: &mut View,
        now: Now,
    ) {
        let is_near = self.uplink.source(shard).is_near();
        self.uplink.detours.opened(shard, is_near, view.watermark(shard).version);
        view.set_detour(shard, self.uplink.detours.since(shard));
        self.uplink.detours.note_changes(shard, missed.as_deref().unwrap_or_default());
        if missed.is_none() {
            view.distrust(shard);
            self.has_catalog &= shard != view.topology.catalog_shard();
        }
        view.advance(shard, watermark, &missed.unwrap_or_default(), now);
        self.misses.resume(shard, &mut self.uplink);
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
        self.uplink.detours.note_changes(shard, changes);
        self.waste.weigh(shard, changes, view, &mut self.uplink);
        view.advance(shard, watermark, changes, now);
        let source = &mut self.uplink.sources[usize::from(shard)];
        if source.is_ideal(now) && self.uplink.awake.doze(shard, now) {
            source.sleep(&mut self.uplink.links, now);
            view.forget(shard);
        }
        if self.gates[usize::from(shard)].len() > 0 {
            self.stirred.insert(shard);
        }
    }

    /// Any command that was committed, a write too, serves as a barrier for the reads that came before it.
    fn decided(&mut self, shard: ShardId, request: u64, outcome: Outcome, view: &View) {
        if let Outcome::Done(receipt) = &outcome {
            self.gates[usize::from(shard)].committed(request, receipt.watermark, &view.watermark(shard));
            self.stirred.insert(shard);
        }
        self.writes.decided(shard, request, outcome, &mut self.uplink);
    }

    fn hear_gossip(&mut self, from: NodeId, message: &Message, view: &mut View) {
        let Some(next) = gossip::hear(from, message, &view.topology, &mut self.uplink.links) else { return };
        view.adopt(next);
        gossip::spread(&view.topology, &mut self.uplink.links);
        self.waste.reshape(&view.topology, view.me);
        self.uplink.sources.iter_mut().for_each(|source| source.reshape(&view.topology, view.me));
    }
}

/// To be called whenever a shard's watermark, what its replicas offer, or the links to them, may have changed.
fn judge(shard: ShardId, source: &mut Source, links: &Links, view: &mut View, now: Now) {
    source.note_reached(view.watermark(shard).version);
    view.set_unfit(shard, source.unfit_time(links, now));
}
