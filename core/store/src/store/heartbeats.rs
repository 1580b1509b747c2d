//! Gathers the heartbeats of idle shards, so that each peer gets one message for all of them.
//! [`liana_consensus::replication::idle`] explains the three steps.

use std::collections::BTreeMap;

use liana_consensus::replication::rounds::Confirmation;
use liana_model::cluster::Role;
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::raft::{HeartbeatRound, HeartbeatStep, SharedHeartbeat};
use liana_protocol::peer::{Connections, Message};

use super::Store;
use crate::replica::Replica;

/// One round's confirmations for each peer.
#[derive(Default)]
struct Confirmations(BTreeMap<NodeId, PeerConfirmations>);

#[derive(Default)]
struct PeerConfirmations {
    /// The latest reading of the peer's clock that any of these primaries has had.
    stamp: Option<Millis>,
    shards: Vec<(ShardId, u64)>,
}

impl Store {
    /// Sends a request for each idle shard whose primary is here. Must be called on each heartbeat tick, after the
    /// replicas' own ticks.
    pub(super) fn begin_round(&mut self, connections: &mut Connections, now: Now) {
        let round = HeartbeatRound { began: now.steady, wall_us: now.wall_us };
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        let mut confirmations = Confirmations::default();
        for (&shard, replica) in &mut self.replicas {
            let Some(term) = replica.consensus().heartbeat_request() else { continue };
            for peer in replica.consensus().peers() {
                requests.entry(peer).or_default().push((shard, term));
            }
            // A sole voter is a majority by itself.
            if let Some(confirmation) = replica.confirm_if_majority(round, now) {
                confirmations.add(replica, confirmation);
                self.events.push(replica.confirmed_event());
            }
        }
        for (peer, shards) in requests {
            send(peer, HeartbeatStep::Request(round), shards, connections);
        }
        confirmations.send(round, connections);
    }

    /// Takes one step of a heartbeat round, for all the idle shards that the message lists.
    pub fn receive_heartbeat(
        &mut self,
        from: NodeId,
        heartbeat: SharedHeartbeat,
        connections: &mut Connections,
        now: Now,
    ) {
        if self.node.topology.node(from).role != Role::Leader || !self.is_writable() {
            return;
        }
        let SharedHeartbeat { step, shards } = heartbeat;
        match step {
            HeartbeatStep::Request(round) => self.respond(from, round, shards, connections, now),
            HeartbeatStep::Response { round, stamp } => {
                self.count_responses(from, round, stamp, shards, connections, now)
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
        connections: &mut Connections,
        now: Now,
    ) {
        let (agreed, declined) = shards.into_iter().partition(|(shard, term)| {
            self.replicas.get_mut(shard).is_some_and(|replica| replica.receive_heartbeat_request(to, *term))
        });
        send(to, HeartbeatStep::Response { round, stamp: now.steady }, agreed, connections);
        send(to, HeartbeatStep::Declined, declined, connections);
    }

    fn count_responses(
        &mut self,
        from: NodeId,
        round: HeartbeatRound,
        stamp: Millis,
        shards: Vec<(ShardId, u64)>,
        connections: &mut Connections,
        now: Now,
    ) {
        let mut confirmations = Confirmations::default();
        for (shard, term) in shards {
            let Some(replica) = self.replicas.get_mut(&shard) else { continue };
            if replica.consensus_mut().receive_heartbeat_response(from, term, round, stamp, now)
                && let Some(confirmation) = replica.confirm_if_majority(round, now)
            {
                confirmations.add(replica, confirmation);
                self.events.push(replica.confirmed_event());
            }
        }
        confirmations.send(round, connections);
    }

    /// A member has declined the round, so each of these primaries proposes an empty entry in the next flush.
    fn propose_entries(&mut self, shards: Vec<(ShardId, u64)>) {
        for (shard, _) in shards {
            if self
                .replicas
                .get_mut(&shard)
                .is_some_and(|replica| replica.consensus_mut().receive_heartbeat_declined())
            {
                self.needs_flush.insert(shard);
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
            if replica.receive_confirmation(from, Confirmation { index, wall_us }, stamp) {
                self.events.push(replica.confirmed_event());
            }
        }
    }
}

impl Confirmations {
    fn add(&mut self, primary: &Replica, confirmation: Confirmation) {
        for peer in primary.consensus().peers() {
            let PeerConfirmations { stamp, shards } = self.0.entry(peer).or_default();
            *stamp = primary.consensus().timestamp_of(peer).max(*stamp);
            shards.push((primary.shard(), confirmation.index));
        }
    }

    fn send(self, round: HeartbeatRound, connections: &mut Connections) {
        for (peer, PeerConfirmations { stamp, shards }) in self.0 {
            send(peer, HeartbeatStep::Confirmation { wall_us: round.wall_us, stamp }, shards, connections);
        }
    }
}

fn send(peer: NodeId, step: HeartbeatStep, shards: Vec<(ShardId, u64)>, connections: &mut Connections) {
    if !shards.is_empty() {
        connections.send(peer, &Message::SharedHeartbeat(SharedHeartbeat { step, shards }));
    }
}
