//! Passes what peers and followers send to the replica that it concerns.

use liana_model::cluster::Role;
use liana_model::history::ShardPosition;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::GroupMessage;

use super::Store;
use crate::engine::Result;
use crate::replica::{Context, Replica};

impl Store {
    pub fn receive(
        &mut self,
        from: NodeId,
        shard: ShardId,
        message: GroupMessage,
        links: &mut Connections,
        now: Now,
    ) -> Result<()> {
        // Messages from any leader node are accepted: a replica that is behind does not know who is in its group now.
        if self.host.topology.node(from).role != Role::Leader {
            return Ok(());
        }
        if let Some(history) = message.history() {
            self.follow_history(shard, history)?;
        }
        self.share_window(from, shard);
        self.deliver(from, shard, message, links, now)
    }

    /// Raft sends a peer more of the log when it hears from it.
    fn share_window(&mut self, peer: NodeId, shard: ShardId) {
        let is_far_ahead = |replica: &&Replica| replica.is_far_ahead_of(peer);
        let sharers =
            self.replica(shard).filter(is_far_ahead).map(|_| self.replicas().filter(is_far_ahead).count());
        if let Some(replica) = self.replicas.get_mut(&shard) {
            // A peer that is far behind is usually so in the other workers' shards too.
            replica.share_window(peer, sharers.map(|sharers| sharers * self.shards.workers()));
        }
    }

    pub(super) fn deliver(
        &mut self,
        from: NodeId,
        shard: ShardId,
        message: GroupMessage,
        links: &mut Connections,
        now: Now,
    ) -> Result<()> {
        let takes_part = self.takes_part();
        let Some(replica) = self.replicas.get_mut(&shard).filter(|_| takes_part) else { return Ok(()) };
        self.touched.insert(shard);
        let context = &mut Context { now, links, draft: &mut self.draft, events: &mut self.events };
        let result = replica.receive(from, message, context);
        self.confine(shard, result)
    }

    /// A follower has seen the shard at this position. That may show a loss, or a later history.
    pub fn observe_position(&mut self, shard: ShardId, position: ShardPosition) -> Result<()> {
        self.follow_history(shard, position.history)?;
        let takes_part = self.takes_part();
        if let Some(replica) = self.replicas.get_mut(&shard).filter(|_| takes_part) {
            replica.observe_position(position);
            self.touched.insert(shard);
        }
        Ok(())
    }

    /// Before it restarted, the replica had reported that position to a follower.
    pub fn receive_reminder(&mut self, shard: ShardId, reported: ShardPosition) {
        let takes_part = self.takes_part();
        let replica = self.replicas.get_mut(&shard).filter(|replica| replica.history() == reported.history);
        let Some(replica) = replica else { return };
        replica.note_reported(reported);
        if takes_part {
            replica.receive_reminder(reported.entry);
            self.touched.insert(shard);
        }
    }

    /// The link to the peer has come up, or gone down.
    pub fn connection_changed(&mut self, peer: NodeId, up: bool, links: &mut Connections) {
        if self.host.topology.node(peer).role == Role::Leader {
            self.replicas.values_mut().for_each(|replica| replica.connection_changed(peer, up, links));
        }
    }
}
