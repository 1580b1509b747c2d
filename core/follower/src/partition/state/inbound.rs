//! Handles what arrives from the leaders, apart from the events of a [stream](super::stream).

use std::sync::Arc;

use liana_model::cluster::Topology;
use liana_model::command::Outcome;
use liana_model::format::Format;
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{FollowerAnswer, HeartbeatEntry, Message};
use liana_source::Source;

use super::PartitionState;
use crate::context::PartitionContext;
use crate::gate::Refusal;
use crate::shared::PartitionView;

impl PartitionState {
    pub(super) fn on_connection_up(&mut self, peer: NodeId, format: Format, view: &PartitionView) {
        self.context.connections.set_connected(peer, true);
        self.context.connections.note_format(peer, format);
        self.context.contacts.note_dial(peer, true);
        self.context.contacts.note_heard(view.topology.region_of(peer), self.context.now.steady);
        self.context.attend(peer);
        self.context.to_poll.extend(self.context.active_shards.shards());
    }

    pub(super) fn on_connection_down(&mut self, peer: NodeId, view: &mut PartitionView) {
        self.context.connections.set_connected(peer, false);
        for (shard, source) in (0..).zip(&mut self.context.sources) {
            source.forget_peer(peer, &mut self.context.connections);
            view.sync_with_source(shard, source);
        }
        self.context.to_poll.extend(self.context.active_shards.shards());
        self.writes.abandon_routes(|route| route.via == peer, &mut self.context);
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message, view: &mut PartitionView, now: Now) {
        self.misses.note_heard(from, now);
        match message {
            Message::HedgeAnswer(answer) => self.misses.hedge_answered(answer, view, &mut self.context),
            Message::Stream { shard, event } => self.on_stream_event(shard, from, event, view, now),
            Message::Heartbeat { stamp, replicas } => {
                self.context.contacts.note_heard(view.topology.region_of(from), now.steady);
                replicas.into_iter().for_each(|status| self.on_heartbeat(from, status, stamp, view, now))
            }
            Message::Contacts { stamp, listened_for, silences } => {
                let round_trip = view.topology.distance(view.me, from);
                self.context.contacts.note_report((from, round_trip), stamp, listened_for, &silences, now);
                self.context.contacts.note_heard(view.topology.region_of(from), now.steady);
            }
            Message::AwaitsUnheardNode { shard } => {
                self.context.sources[usize::from(shard)].note_unheard_node(now)
            }
            Message::LastReported { shard, reported } => {
                self.context.sources[usize::from(shard)].on_peers_position(reported, now)
            }
            Message::Outcome { shard, request, outcome, .. } if self.context.requests.contains(&request) => {
                self.on_outcome(shard, request, outcome, view)
            }
            Message::ForwardingFailed { leader } => self
                .writes
                .abandon_routes(|route| (route.via, route.primary.node) == (from, leader), &mut self.context),
            Message::CatalogWord { leader, mark } => self.context.catalog_words.note(leader, mark, now),
            Message::Vouched { shard, sealed } => self.context.sources[usize::from(shard)].keep_proof(sealed),
            Message::FurthestSeen { shard, position } => self.context.sources[usize::from(shard)]
                .keep_evidence(from, position, &mut self.context.connections),
            Message::FollowerQuestion(asked) if asked.follower == self.context.me => {
                let PartitionContext { sources, heartbeat_requests, connections, .. } = &mut self.context;
                let source = &mut sources[usize::from(asked.question.source)];
                // The asker repeats its question.
                if source.consult_muted(heartbeat_requests, connections, now) {
                    let positions = source.evidence(asked.question.history);
                    let answer = FollowerAnswer { asked, epoch: view.topology.epoch(), positions };
                    connections.send(from, &Message::FollowerAnswer(Box::new(answer)));
                }
            }
            Message::FeedPage { request, page } => {
                self.feed_reads.page_arrived(request, page, Default::default(), &[], &mut self.context)
            }
            Message::StampedFeedPage { request, page, stamps } => {
                self.feed_reads.page_arrived(request, Some(*page), stamps, &[], &mut self.context)
            }
            Message::FeedEnd { request, page, earlier } => self.feed_reads.page_arrived(
                request,
                Some(*page),
                Default::default(),
                &earlier,
                &mut self.context,
            ),
            Message::FeedRows { request, page } => self.scans.rows_arrived(request, page, &mut self.context),
            Message::TypeScanned { request, page } => {
                self.type_scans.scanned(request, page, &mut self.context)
            }
            Message::Scanned { request, page } => self.scans.scanned(request, page, &mut self.context),
            _ => {}
        }
    }

    fn on_heartbeat(
        &mut self,
        from: NodeId,
        status: HeartbeatEntry,
        stamp: Millis,
        view: &mut PartitionView,
        now: Now,
    ) {
        let shard = status.shard;
        let source = &mut self.context.sources[usize::from(shard)];
        if view.topology.is_fork(shard, &status.position) {
            source.forget_peer(from, &mut self.context.connections);
            return;
        }
        let was_lost = source.is_lost();
        source.on_heartbeat(from, status, stamp, &mut self.context.connections, now);
        view.sync_with_source(shard, source);
        if source.is_lost() && !was_lost {
            self.drop_lost_shard(shard, view);
        }
        self.context.to_poll.insert(shard);
    }

    /// Invalidates the shard's entries and fails its waiting reads.
    fn drop_lost_shard(&mut self, shard: ShardId, view: &mut PartitionView) {
        tracing::debug!(shard, "a replica says that the shard is lost");
        self.drop_cache(shard, view);
        let mut reads = self.misses.take(shard);
        reads.extend(self.freshness_queues[usize::from(shard)].take());
        for read in reads {
            read.deny(Refusal::ShardLost, &mut self.context);
        }
    }

    pub(super) fn drop_cache(&mut self, shard: ShardId, view: &mut PartitionView) {
        self.needs_catalog |= shard == view.topology.catalog_shard();
        fail::fail_point!("cache-kept-after-gap", |_| ());
        view.invalidate_shard(shard);
    }

    /// Any committed command, including a write, serves as a barrier for the reads that arrived before it was
    /// sent.
    fn on_outcome(&mut self, shard: ShardId, request: u64, outcome: Outcome, view: &mut PartitionView) {
        if let Outcome::Done(receipt) = &outcome {
            self.freshness_queues[usize::from(shard)].committed(
                request,
                receipt.watermark,
                &view.watermark(shard),
            );
            self.shards_to_check.insert(shard);
            self.feed_reads.committed(request, receipt.watermark);
            self.note_load_barrier(shard, request, receipt.watermark, view);
        }
        Source::note_writes(&mut self.context.sources, shard, &outcome);
        self.writes.on_outcome(shard, request, outcome, &mut self.context);
    }

    /// No cache outlives the fork that it came from.
    fn leave_fork(&mut self, shard: ShardId, view: &mut PartitionView) {
        let context = &mut self.context;
        let source = &mut context.sources[usize::from(shard)];
        if source.leave_fork(&view.topology, view.me, &mut context.connections, context.now) {
            view.sync_with_source(shard, source);
            context.fallbacks.detours.end(shard);
            context.fallbacks.detours.forget_broken(shard);
            context.to_poll.insert(shard);
            self.drop_cache(shard, view);
            if shard == view.topology.catalog_shard() {
                view.forget_catalog();
                self.context.need_stream(shard);
            }
        }
    }

    pub(super) fn adopt_config(&mut self, topology: Arc<Topology>, view: &mut PartitionView) {
        self.context.connections.grow(topology.nodes().len());
        self.context.local_leaders.reconfigure(&topology, view.me);
        view.adopt_config(topology);
        self.unsubscriber.reconfigure(&view.topology, view.me);
        for shard in view.topology.shards() {
            self.leave_fork(shard, view);
        }
        for source in &mut self.context.sources {
            source.reconfigure(&view.topology, view.me);
        }
        self.context.has_second_copies = self.context.sources.iter().any(Source::has_second_copy);
    }
}
