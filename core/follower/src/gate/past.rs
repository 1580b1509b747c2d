//! What a connection has written and seen. Its reads, plans, scans and reads of the feed all ask here what follows from that.

use std::collections::BTreeSet;

use liana_model::{Map, ShardId, Version};
use liana_protocol::resp::Freshness;

use crate::fallback::{ConnectionVersions, SeenVersion};
use crate::job::ReplyId;

/// The place of the command that is being taken, which comes after every write so far.
pub const NEW_COMMAND: ReplyId = ReplyId::MAX;

/// Only the writes without `SESSION` are the connection's own.
#[derive(Default)]
pub struct ConnectionPast {
    unanswered_writes: BTreeSet<ReplyId>,
    /// What a read of one item must not go back from.
    pub versions: ConnectionVersions,
    /// For each shard, the last own write that a replica may lack. It binds the reads that name no items.
    shard_floors: ShardFloors,
}

/// A version of each shard that the watermark must reach, unless a barrier shows that the shard never will.
#[derive(Clone, Default)]
pub struct ShardFloors(Map<ShardId, Version>);

impl ShardFloors {
    pub fn of(&self, shard: ShardId) -> Version {
        self.0.get(&shard).copied().unwrap_or(0)
    }
}

impl ConnectionPast {
    pub fn begin_write(&mut self, write: ReplyId) {
        self.unanswered_writes.insert(write);
    }

    /// Notes a version that a write has made, before that write ends.
    pub fn note_write(&mut self, write: ReplyId, shard: ShardId, version: Version) {
        if self.unanswered_writes.contains(&write) {
            self.raise_floor(shard, version);
        }
    }

    pub fn end_write(&mut self, write: ReplyId) {
        self.unanswered_writes.remove(&write);
    }

    pub fn raise_floor(&mut self, shard: ShardId, version: Version) {
        let floor = self.shard_floors.0.entry(shard).or_default();
        *floor = version.max(*floor);
    }

    pub fn shard_floors(&self) -> &ShardFloors {
        &self.shard_floors
    }

    /// What a page of the shard must not go back from. It may hold any of the items that the connection has seen there.
    pub fn seen_of_shard(&self, shard: ShardId) -> SeenVersion {
        SeenVersion::written(shard, self.versions.seen.newest_of(shard))
    }

    /// Whether an unanswered write precedes the command with this place among the replies. A command that takes several
    /// turns must ask in each.
    #[inline]
    pub fn has_write_before(&self, place: ReplyId) -> bool {
        self.unanswered_writes.first().is_some_and(|&write| write < place)
    }

    /// Whether a read with these options must wait for such a write. One with a token belongs to another session.
    #[inline]
    pub fn blocks(&self, options: &Freshness, place: ReplyId) -> bool {
        options.session.is_none() && self.has_write_before(place)
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.versions.bytes() + self.shard_floors.0.capacity() * size_of::<(ShardId, Version)>()
    }
}
