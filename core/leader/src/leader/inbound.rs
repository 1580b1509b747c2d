//! What a leader does with what its links bring.

use liana_model::cluster::Role;
use liana_model::query::MAX_ANSWER;
use liana_model::{Key, Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{Health, HeartbeatEntry, Message};
use liana_store::Replica;
use liana_store::engine::Result;

use super::Leader;
use crate::fills::Fills;
use crate::replies::Replies;
use crate::routing::Router;
use crate::streams::{Applicant, Outlet};

impl Leader {
    pub(super) fn link_changed(&mut self, peer: NodeId, up: bool) {
        self.router.links.set_connected(peer, up);
        self.router.store.connection_changed(peer, up, &mut self.router.links);
        match self.topology.node(peer).role {
            Role::Follower => self.streams.forget(peer),
            Role::Leader => {
                self.router.link_changed(peer);
                self.topology.shards().for_each(|shard| self.announce_lead(shard))
            }
        }
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message, now: Now) -> Result<()> {
        let Router { store, links, .. } = &mut self.router;
        match message {
            Message::Group { shard, message } => store.receive(from, shard, message, links, now)?,
            Message::SharedHeartbeat(heartbeat) => store.receive_heartbeat(from, heartbeat, links, now),
            Message::HeartbeatRequest { stamp, shards } => self.send_heartbeat(from, stamp, &shards, now),
            Message::LastReported { shard, reported } => store.receive_reminder(shard, reported),
            Message::FurthestSeen { shard, position } => store.observe_position(shard, position)?,
            Message::Subscribe { shard, stream, from: position, at_least, subscriptions } => {
                let applicant = Applicant { number: stream, from: position, at_least, subscriptions };
                self.streams.subscribe(shard, from, applicant);
                self.admit_subscribers(shard, now);
            }
            Message::AwaitWatermark { shard, version } => {
                self.streams.awaits(shard, from, version, &mut Outlet { links, cache: &self.fills.cache })
            }
            Message::DropSubscription { shard, subscription } => self.streams.release(
                shard,
                from,
                subscription,
                &mut Outlet { links, cache: &self.fills.cache },
            ),
            Message::Unsubscribe { shard } => self.streams.unsubscribe(shard, from),
            Message::Fetch { key, depth } => {
                self.serve(from, key, |fills, replies| fills.fetch(from, key, depth, replies))
            }
            Message::Query { request, key, queries, max_bytes: room } => {
                let question = (queries, MAX_ANSWER.min(room as usize));
                self.serve(from, key, |fills, replies| fills.ask(from, request, key, question, replies))
            }
            Message::Hedge(hedge) => {
                if let Some(replica) = store.replica(self.topology.shard_of(hedge.key.id)) {
                    self.fills.hedge(from, hedge, replica, links, now);
                }
            }
            Message::Propose(proposal) => self.router.propose(from, proposal),
            Message::Outcome { shard, origin, request, outcome } => {
                self.router.pass_back(shard, origin, request, outcome)
            }
            Message::Scan { request, scan } => self.scans.ask((from, request), scan, store, links, now),
            // The dispatcher passes none of these on.
            Message::Ping
            | Message::Epoch(_)
            | Message::ClusterConfig(_)
            | Message::Followers(_)
            | Message::Heartbeat { .. }
            | Message::ForwardingFailed { .. }
            | Message::Stream { .. }
            | Message::HedgeAnswer(_)
            | Message::Scanned { .. } => {}
        }
        Ok(())
    }

    fn send_heartbeat(&mut self, follower: NodeId, stamp: Millis, shards: &[ShardId], now: Now) {
        let status = |&shard: &ShardId| {
            let replica = self.router.store.replica(shard);
            let replica = replica.filter(|replica| !self.shutdown.dismisses(replica, &self.router));
            HeartbeatEntry {
                shard,
                position: replica.map(Replica::position).unwrap_or_default(),
                health: replica.map_or(Health::Recovering, |replica| replica.health(now)),
                may_answer: replica.is_some_and(|replica| replica.may_answer(now)),
            }
        };
        let replicas = shards.iter().map(status).collect();
        self.router.links.send(follower, &Message::Heartbeat { stamp, replicas });
    }

    /// A miss is answered on the stream of its shard, so a follower that has none is not served.
    #[inline]
    fn serve(&mut self, follower: NodeId, key: Key, answer: impl FnOnce(&mut Fills, &mut Replies)) {
        let shard = self.topology.shard_of(key.id);
        if self.streams.has(shard, follower) {
            let (streams, links) = (&mut self.streams, &mut self.router.links);
            answer(&mut self.fills, &mut Replies { shard, streams, links });
        }
    }
}
