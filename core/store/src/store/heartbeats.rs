//! Gathers the heartbeats of idle shards, so that each peer gets one message for all of them.
//! [`crate::replica::idle`] explains the three steps.

use std::collections::BTreeMap;

use liana_model::cluster::Role;
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::raft::{HeartbeatRound, HeartbeatStep, SharedHeartbeat};
use liana_protocol::peer::{Connections, Message};

use super::Store;
use crate::replica::{Confirmation, Replica};

/// One round's confirmations for each peer.
#[derive(Default)]
struct Confirmations(BTreeMap<NodeId, ForPeer>);

#[derive(Default)]
struct ForPeer {
    /// The latest from that peer.
    stamp: Option<Millis>,
    shards: Vec<(ShardId, u64)>,
}

impl Store {
    /// To be called on each beat, after the replicas have been ticked.
    pub(super) fn begin_round(&mut self, links: &mut Connections, now: Now) {
        let round = HeartbeatRound { began: now.steady, wall_us: now.wall_us };
        let (mut requests, mut confirmations) = (BTreeMap::<_, Vec<_>>::new(), Confirmations::default());
        for (&shard, replica) in &mut self.replicas {
            let Some(term) = replica.heartbeat_request() else { continue };
            for peer in replica.peers() {
                requests.entry(peer).or_default().push((shard, term));
            }
            // A sole voter is a majority by itself.
            if let Some(confirmation) = replica.confirm_if_majority(round, now) {
                confirmations.add(replica, confirmation);
                self.events.push(replica.confirmed_event());
            }
        }
        for (peer, shards) in requests {
            send(peer, HeartbeatStep::Request(round), shards, links);
        }
        confirmations.send(round, links);
    }

    pub fn receive_heartbeat(
        &mut self,
        from: NodeId,
        heartbeat: SharedHeartbeat,
        links: &mut Connections,
        now: Now,
    ) {
        if self.host.topology.node(from).role != Role::Leader || !self.takes_part() {
            return;
        }
        let SharedHeartbeat { step, shards } = heartbeat;
        match step {
            HeartbeatStep::Request(round) => self.respond(from, round, shards, links, now),
            HeartbeatStep::Response { round, stamp } => {
                self.count_responses(from, (round, stamp), shards, links, now)
            }
            HeartbeatStep::Declined => self.propose_entries(shards),
            HeartbeatStep::Confirmation { wall_us, stamp } => {
                self.accept_confirmations(from, wall_us, stamp.map(|stamp| stamp.min(now.steady)), shards)
            }
        }
    }

    fn respond(
        &mut self,
        to: NodeId,
        round: HeartbeatRound,
        shards: Vec<(ShardId, u64)>,
        links: &mut Connections,
        now: Now,
    ) {
        let (agreed, declined) = shards.into_iter().partition(|(shard, term)| {
            self.replicas.get_mut(shard).is_some_and(|replica| replica.hear_heartbeat_request(to, *term))
        });
        send(to, HeartbeatStep::Response { round, stamp: now.steady }, agreed, links);
        send(to, HeartbeatStep::Declined, declined, links);
    }

    fn count_responses(
        &mut self,
        from: NodeId,
        (round, stamp): (HeartbeatRound, Millis),
        shards: Vec<(ShardId, u64)>,
        links: &mut Connections,
        now: Now,
    ) {
        let mut confirmations = Confirmations::default();
        for (shard, term) in shards {
            let Some(replica) = self.replicas.get_mut(&shard) else { continue };
            if replica.hear_heartbeat_response((from, term), (round, stamp), now)
                && let Some(confirmation) = replica.confirm_if_majority(round, now)
            {
                confirmations.add(replica, confirmation);
                self.events.push(replica.confirmed_event());
            }
        }
        confirmations.send(round, links);
    }

    fn propose_entries(&mut self, shards: Vec<(ShardId, u64)>) {
        for (shard, _) in shards {
            if self.replicas.get_mut(&shard).is_some_and(Replica::hear_heartbeat_declined) {
                self.touched.insert(shard);
            }
        }
    }

    fn accept_confirmations(
        &mut self,
        from: NodeId,
        wall_us: u64,
        stamp: Option<Millis>,
        shards: Vec<(ShardId, u64)>,
    ) {
        for (shard, index) in shards {
            let Some(replica) = self.replicas.get_mut(&shard) else { continue };
            if replica.hear_confirmation(from, Confirmation { index, wall_us }, stamp) {
                self.events.push(replica.confirmed_event());
            }
        }
    }
}

impl Confirmations {
    fn add(&mut self, primary: &Replica, confirmation: Confirmation) {
        for peer in primary.peers() {
            let ForPeer { stamp, shards } = self.0.entry(peer).or_default();
            *stamp = primary.stamp_of(peer).max(*stamp);
            shards.push((primary.shard(), confirmation.index));
        }
    }

    fn send(self, round: HeartbeatRound, links: &mut Connections) {
        for (peer, ForPeer { stamp, shards }) in self.0 {
            send(peer, HeartbeatStep::Confirmation { wall_us: round.wall_us, stamp }, shards, links);
        }
    }
}

fn send(peer: NodeId, step: HeartbeatStep, shards: Vec<(ShardId, u64)>, links: &mut Connections) {
    if !shards.is_empty() {
        links.send(peer, &Message::SharedHeartbeat(SharedHeartbeat { step, shards }));
    }
}
