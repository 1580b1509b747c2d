//! Passes what peers and followers send to the replica that it concerns.

use liana_engine::Result;
use liana_model::cluster::Role;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, HistoryPair};

use super::Store;
use crate::replica::recovery::siblings::HistoryVerdict;
use crate::replica::{Context, Replica};

impl Store {
    /// Passes a peer's message to the shard's replica. The message is dropped if this store has no such replica.
    pub fn receive(
        &mut self,
        from: NodeId,
        shard: ShardId,
        message: GroupMessage,
        connections: &mut Connections,
        now: Now,
    ) -> Result<()> {
        // Messages from any leader node are accepted: a replica that is behind does not know who is in its group now.
        if self.node.topology.node(from).role != Role::Leader || !self.admit_format(&message)? {
            return Ok(());
        }
        if let Some((history, term)) = message.history_and_term() {
            match self.hear_of_history(shard, history, term)? {
                HistoryVerdict::Accept => {}
                HistoryVerdict::Wait => return Ok(()),
                HistoryVerdict::Ask => {
                    let replica = &self.replicas[&shard];
                    let pair = HistoryPair { earlier: replica.history(), later: history };
                    replica.consensus().send(from, GroupMessage::AskSuperseded(pair), connections);
                    return Ok(());
                }
                HistoryVerdict::Refuse => {
                    self.replicas[&shard].consensus().send(
                        from,
                        GroupMessage::HistoryRefused(history),
                        connections,
                    );
                    return Ok(());
                }
            }
        }
        match (&message, self.replicas.get_mut(&shard)) {
            (&GroupMessage::AskSuperseded(pair), Some(replica)) => {
                replica.answer_superseded(from, pair, connections)
            }
            (&GroupMessage::Superseded(pair, answer), Some(replica)) => replica.note_superseded(pair, answer),
            _ => {}
        }
        self.share_append_window(from, shard, now);
        if matches!(message, GroupMessage::Snapshot(_)) {
            self.offer_snapshot_room(shard);
        }
        if self.is_writable()
            && let Some(replica) = self.replicas.get_mut(&shard)
        {
            self.needs_flush.insert(shard);
            let context = &mut Context { now, connections, batch: &mut self.batch, events: &mut self.events };
            replica.receive(from, message, context);
            if replica.take_dropped_snapshot() {
                self.deleted.push(shard);
            }
            if replica.consensus().has_refuted_proposals() {
                self.drop_own_proposals(shard)?;
            }
        } else if let (GroupMessage::Status(status), Some(replica)) = (message, self.replicas.get_mut(&shard))
        {
            replica.judge_status(&status);
        }
        Ok(())
    }

    /// A leader has named a history of the shard, and a term that it has reached. The replica follows a later one, or stops.
    fn hear_of_history(&mut self, shard: ShardId, history: HistoryId, term: u64) -> Result<HistoryVerdict> {
        let verdict =
            self.replica(shard).map_or(HistoryVerdict::Accept, |it| it.judge_history(history, term));
        match verdict {
            HistoryVerdict::Accept => self.follow_history(shard, history)?,
            HistoryVerdict::Wait | HistoryVerdict::Ask => {}
            HistoryVerdict::Refuse => {
                self.replicas.entry(shard).and_modify(Replica::mark_diverged);
                if self.is_writable() {
                    self.needs_flush.insert(shard);
                }
            }
        }
        Ok(verdict)
    }

    /// Raft sends a peer more of the log when it hears from that peer, so this is the moment to
    /// [limit how much](liana_consensus::replication::flow_control).
    fn share_append_window(&mut self, peer: NodeId, shard: ShardId, now: Now) {
        let mut sharers = None;
        if self.replica(shard).is_some_and(|replica| replica.consensus().is_far_ahead_of(peer)) {
            let in_this_store =
                self.replicas().filter(|replica| replica.consensus().is_far_ahead_of(peer)).count();
            // A peer that is far behind here is usually far behind in the other workers' shards too.
            sharers = Some(in_this_store * self.shards.workers());
        }
        if let Some(replica) = self.replicas.get_mut(&shard) {
            replica.consensus_mut().set_append_window(peer, sharers, now);
        }
    }

    /// Takes a position that another shard's leader has seen. That may show a loss, or a later history.
    pub fn observe_leaders_position(&mut self, shard: ShardId, position: ShardPosition) -> Result<()> {
        self.hear_of_history(shard, position.history, position.entry.term)?;
        // That shard has applied a fork's writes under numbers that this one will use for others.
        if let Some(replica) = self.replicas.get_mut(&shard).filter(|replica| replica.is_fork(&position)) {
            replica.mark_diverged();
        }
        self.observe_position(shard, position);
        Ok(())
    }

    /// As [`Store::observe_position`], but the log names the follower if the shard then stops.
    pub fn receive_report(&mut self, follower: NodeId, shard: ShardId, position: ShardPosition) {
        if let Some(replica) = self.replicas.get_mut(&shard) {
            replica.note_reporter(follower, &position);
        }
        self.observe_position(shard, position);
    }

    /// Takes a follower's report that it has seen the shard at this position. That may show a loss.
    ///
    /// A read-only store judges the report too, although it cannot save its verdict. If it went on serving, the follower
    /// would advance along the fork, and forget the only evidence of the loss.
    pub fn observe_position(&mut self, shard: ShardId, position: ShardPosition) {
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        // A follower's key may be stolen, so its word of a later history only stops the replica. A leader must confirm it.
        if position.history > replica.history() && replica.history() != HistoryId::NONE {
            replica.mark_diverged();
        }
        replica.observe_position(position);
        if self.is_writable() {
            self.needs_flush.insert(shard);
        }
    }

    /// Takes a position that a follower was shown `age` ago. If the config takes it for a fork, it may still show a loss.
    pub fn doubt_fork(
        &mut self,
        from: NodeId,
        shard: ShardId,
        position: ShardPosition,
        age: Millis,
        now: Now,
    ) {
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        replica.note_reporter(from, &position);
        replica.doubt_fork(&position, age, now);
        if self.is_writable() {
            self.needs_flush.insert(shard);
        }
    }

    /// Takes a destination's report that it has applied the shard's outbox through this number. Returns whether the
    /// report can be about this replica's writes. If it cannot, it may show a loss.
    pub fn check_cursor(&mut self, shard: ShardId, destination: ShardId, received: u64) -> bool {
        self.replicas.get_mut(&shard).is_some_and(|replica| replica.check_cursor(destination, received))
    }

    /// Tells the store that the connection to a peer has come up or gone down. Either way, messages may have been lost.
    pub fn connection_changed(&mut self, peer: NodeId, is_up: bool, connections: &mut Connections, now: Now) {
        match is_up {
            true => self.connected_since.insert(peer, now.steady),
            false => self.connected_since.remove(&peer),
        };
        if self.node.topology.node(peer).role == Role::Leader {
            self.set_leader_not_ahead(peer, false);
            self.reset_peers_disk_space(peer, is_up, connections);
            self.replicas
                .values_mut()
                .for_each(|replica| replica.connection_changed(peer, is_up, connections));
        }
    }
}
