//! Keeps the last of the voters' disk space for deletes and backups.
//!
//! A delete and a backup each need a log entry, so a shard whose disks were completely full could never shrink again. Each
//! leader therefore tells the others when its disk is *nearly full*. A primary refuses the writes that add data unless
//! the voters with room are a majority. So one small disk among three stops no write, and is allowed to fill up, just as
//! one voter is allowed to fail.
//!
//! An inverse or a block's part cannot be refused once its write is committed. So the primary that orders a write also
//! checks the voters of the write's other shards. It is seldom connected to those, so the leaders pass on which disks are nearly
//! full. Only if one of the voters is among them does it dial the others.

use liana_consensus::timeouts::TICKS_PER_HEARTBEAT;
use liana_model::command::{Command, Refusal};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::{Connections, Message};

use super::Store;
use crate::{FeedAllowances, TICK};

/// Another shard's voter counts as unreachable if it has not connected within this many ticks.
const DIAL_TICKS: u64 = 3000 / TICK;
/// Word of a full disk is dropped at this age. It needs three heartbeats at most to reach every leader.
const RUMOUR_TICKS: u64 = 2400 / TICK;
/// A retype is small in the log, but may move 64 KiB on each of a link's two sides. Until a block of them is applied, those bytes
/// are in the feed, a spill file, a table, the write-ahead log and a flush. A small disk's headroom does not hold that.
const DISK_PER_RETYPE: u64 = 2 * 5 * (64 << 10);
/// A log may exceed its limit by a quarter, and takes up to three times its size until it is compacted. This lets it have half of the room.
const DISK_PER_LOG_BYTE: u64 = 8;

impl Store {
    /// Tells the store how many bytes of its own disk are `free`, how many are `usable` before the disk needs its reserve, and how
    /// many it has `room` for before the disk is nearly full.
    pub fn set_free_disk(&mut self, free: Option<u64>, usable: Option<u64>, room: Option<u64>) {
        (self.disk_space.free, self.disk_space.usable, self.disk_space.room) = (free, usable, room);
    }

    /// How many more bytes the store may take before its disk is nearly full, if that is known.
    pub fn room(&self) -> Option<u64> {
        if self.disk_space.is_nearly_full { Some(0) } else { self.disk_space.room }
    }

    /// How far the node's logs together may exceed their limit for the receivers of snapshots. Dropping a log frees space only after
    /// more has been written, so this must run out well before the room does.
    pub(super) fn room_for_rebuilds(&self) -> usize {
        (self.room().unwrap_or(u64::MAX) / DISK_PER_LOG_BYTE) as usize
    }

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

    /// Tells the store its node's [allowance](crate::FeedSpace::allowance) for each feed. It ignores a change of under an
    /// eighth, so that the other leaders are seldom told.
    pub fn set_feed_allowance(&mut self, bytes: u64, connections: &mut Connections) {
        let known = self.disk_space.feed_allowances.get(&self.node.id);
        if known.is_none_or(|&known| known.abs_diff(bytes) > known / 8) {
            self.disk_space.feed_allowances.insert(self.node.id, bytes);
            self.disk_space.peers.keys().for_each(|&peer| self.announce_feed_allowance(peer, connections));
        }
    }

    /// Takes a peer's [`Message::FeedAllowance`].
    pub fn receive_feed_allowance(&mut self, from: NodeId, bytes: u64) {
        fail::fail_point!("feed-outgrows-members-disk", |_| ());
        self.disk_space.feed_allowances.insert(from, bytes);
    }

    /// The other leaders' last allowances, which the node must keep through a restart.
    pub fn peers_feed_allowances(&self) -> FeedAllowances {
        let mut allowances = self.disk_space.feed_allowances.clone();
        allowances.remove(&self.node.id);
        allowances
    }

    fn announce_feed_allowance(&self, peer: NodeId, connections: &mut Connections) {
        if let Some(&bytes) = self.disk_space.feed_allowances.get(&self.node.id)
            && self.shards.worker() == 0
            && connections.is_up(peer)
        {
            connections.send(peer, &Message::FeedAllowance(bytes));
        }
    }

    /// Takes a peer's [`Message::FullDisks`].
    pub fn receive_full_disks(&mut self, leaders: &[(NodeId, u64)]) {
        let nodes = self.topology().nodes().len();
        for &(leader, age) in leaders.iter().filter(|it| it.0 != self.node.id && usize::from(it.0) < nodes) {
            let known = self.disk_space.rumours.entry(leader).or_insert(RUMOUR_TICKS);
            *known = age.min(*known);
        }
    }

    /// Must be called on each heartbeat tick.
    pub(super) fn spread_full_disks(&mut self, connections: &mut Connections) {
        fail::fail_point!("full-disk-not-passed-on", |_| ());
        let space = &mut self.disk_space;
        space.rumours.values_mut().for_each(|age| *age += TICKS_PER_HEARTBEAT);
        space.rumours.retain(|_, age| *age < RUMOUR_TICKS);
        let own = space.is_nearly_full.then_some((self.node.id, 0));
        let leaders = Vec::from_iter(space.rumours.iter().map(|(&leader, &age)| (leader, age)).chain(own));
        if self.shards.worker() == 0 && !leaders.is_empty() {
            connections.broadcast(space.peers.keys().copied(), &Message::FullDisks(leaders));
        }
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
        self.disk_space.sought_since.remove(&leader);
        self.announce_feed_allowance(leader, connections);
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
    pub(super) fn check_disk_space(&mut self, shard: ShardId, command: &Command) -> Result<(), Refusal> {
        fail::fail_point!("disk-filled-to-the-last-byte", |_| Ok(()));
        let (Some(write), Some(replica)) = (command.as_write(), self.replicas.get(&shard)) else {
            return Ok(());
        };
        if replica.term_for_commands().is_none() || !write.operation.access().adds_data() {
            return Ok(());
        }
        let needed = write.operation.access().cost().retypes as u64 * DISK_PER_RETYPE;
        if self.disk_space.free.is_some_and(|free| free < needed) {
            return Err(Refusal::DiskFull(self.node.id));
        }
        let members = replica.members();
        if let Some(voter) = members.all_voters().find(|&voter| self.is_nearly_full(voter) == Some(true))
            && !members.is_quorum(|voter| self.is_nearly_full(voter) == Some(false))
        {
            return Err(Refusal::DiskFull(voter));
        }
        let topology = self.topology().clone();
        let check = |other: ShardId| {
            let placement = topology.placement(other);
            let mut sets = [&placement.from, &placement.target.voters].into_iter().filter(|_| other != shard);
            sets.try_for_each(|voters| self.check_other_voters(voters))
        };
        // Only a faulty leader names a shard that does not exist. The write is refused as it is applied.
        let shards = write.operation.access().shards(&topology);
        shards.into_iter().filter(|it| topology.shards().contains(it)).try_for_each(check)
    }

    /// These voters may share no shard with this node, so one that is not connected is dialled, and is at first assumed to
    /// have room.
    fn check_other_voters(&mut self, voters: &[NodeId]) -> Result<(), Refusal> {
        let full_voter = voters.iter().find(|&&voter| self.is_nearly_full(voter) == Some(true));
        if full_voter.is_none() {
            return Ok(());
        }
        let mut with_room = 0;
        for &voter in voters {
            if voter != self.node.id && !self.disk_space.rumours.contains_key(&voter) {
                self.disk_space.to_dial.insert(voter);
            }
            let has_room =
                self.is_nearly_full(voter).map(|is_nearly_full| !is_nearly_full).unwrap_or_else(|| {
                    self.ticks < *self.disk_space.sought_since.entry(voter).or_insert(self.ticks) + DIAL_TICKS
                });
            with_room += usize::from(has_room);
        }
        match full_voter {
            Some(&voter) if 2 * with_room <= voters.len() => Err(Refusal::DiskFull(voter)),
            _ => Ok(()),
        }
    }

    /// Returns `None` for a leader that is neither connected nor said to be nearly full.
    fn is_nearly_full(&self, leader: NodeId) -> Option<bool> {
        if leader == self.node.id {
            return Some(self.disk_space.is_nearly_full);
        }
        let is_rumoured = || self.disk_space.rumours.contains_key(&leader).then_some(true);
        self.disk_space.peers.get(&leader).copied().or_else(is_rumoured)
    }

    pub(super) fn dial_other_voters(&mut self, connections: &mut Connections) {
        for voter in std::mem::take(&mut self.disk_space.to_dial) {
            connections.keep(voter);
        }
    }
}
