//! Keeps the last of the voters' disk space for deletes and backups.
//!
//! A delete and a backup each need a log entry, so a shard whose disks were completely full could never shrink again. Each
//! leader therefore tells the others when its disk is *nearly full*. A primary refuses the writes that add data unless
//! the voters with room are a majority. So one small disk among three stops no write, and is allowed to fill up, just as
//! one voter is allowed to fail.

use std::collections::BTreeMap;

use liana_model::command::{Command, Refusal};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::{Connections, Message};

use super::Store;

/// What a store knows about the leaders' disks.
#[derive(Default)]
pub struct DiskSpace {
    is_nearly_full: bool,
    /// Whether the disk of each connected leader is nearly full.
    peers: BTreeMap<NodeId, bool>,
}

impl Store {
    /// Tells the store whether its own disk is nearly full.
    pub fn set_disk_is_nearly_full(&mut self, is_nearly_full: bool, connections: &mut Connections) {
        if std::mem::replace(&mut self.disk_space.is_nearly_full, is_nearly_full) != is_nearly_full {
            self.disk_space.peers.keys().for_each(|&peer| self.announce_disk_space(peer, connections));
        }
    }

    /// Whether the store has last been told that its disk is nearly full.
    pub fn disk_is_nearly_full(&self) -> bool {
        self.disk_space.is_nearly_full
    }

    /// Takes a peer's [`Message::DiskSpace`].
    pub fn receive_disk_space(&mut self, from: NodeId, is_nearly_full: bool) {
        self.disk_space.peers.entry(from).and_modify(|known| *known = is_nearly_full);
    }

    pub(super) fn reset_peers_disk_space(
        &mut self,
        leader: NodeId,
        is_up: bool,
        connections: &mut Connections,
    ) {
        if !is_up {
            self.disk_space.peers.remove(&leader);
            return;
        }
        self.disk_space.peers.insert(leader, false);
        if self.disk_space.is_nearly_full {
            self.announce_disk_space(leader, connections);
        }
    }

    /// All of a node's workers share one disk, so only the first worker reports it.
    fn announce_disk_space(&self, peer: NodeId, connections: &mut Connections) {
        if self.shards.worker() == 0 {
            connections.send(peer, &Message::DiskSpace { is_nearly_full: self.disk_space.is_nearly_full });
        }
    }

    /// A voter that cannot be reached counts as having no room, since the others would have to store the write.
    pub(super) fn check_disk_space(&self, shard: ShardId, command: &Command) -> Result<(), Refusal> {
        fail::fail_point!("disk-filled-to-the-last-byte", |_| Ok(()));
        let (Command::Write(write), Some(replica)) = (command, self.replicas.get(&shard)) else {
            return Ok(());
        };
        let is_nearly_full = |voter| {
            if voter == self.node.id {
                Some(self.disk_space.is_nearly_full)
            } else {
                self.disk_space.peers.get(&voter).copied()
            }
        };
        let members = replica.members();
        match members.all_voters().find(|&voter| is_nearly_full(voter) == Some(true)) {
            Some(voter)
                if replica.is_primary()
                    && write.operation.adds_data()
                    && !members.is_quorum(|voter| is_nearly_full(voter) == Some(false)) =>
            {
                Err(Refusal::DiskFull(voter))
            }
            _ => Ok(()),
        }
    }
}
