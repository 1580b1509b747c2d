//! Makes a connection's reads without `SESSION` see its writes without `SESSION`, at whichever follower they are.
//!
//! Such a read is *blocked* while an earlier such write is unanswered. It then demands, with `UPTO`, the version of the
//! connection's last write in its slot. Passing the writes' tokens on would do too, but a pooled connection soon has written
//! to every shard, and each of its reads would carry a kilobyte for a follower to check.

use std::collections::{BTreeSet, VecDeque};

use liana_model::slot::{Slot, shard_of_slot, slot_of};
use liana_model::token::Token;
use liana_model::{Id, Map, Millis, ShardId, Version};
use liana_protocol::resp::Value;

/// Beyond this many slots, the older half are remembered only by shard. Every copy has normally passed those versions.
const MAX_SLOTS: usize = 200;
/// Promise 4.
const VISIBLE_WITHIN: Millis = 5000;

#[derive(Default)]
pub struct OwnWrites {
    /// The numbers of the writes that have not been answered.
    pub unanswered: BTreeSet<u64>,
    pub blocked_reads: VecDeque<u64>,
    by_slot: Map<Slot, Version>,
    by_shard: Map<ShardId, Version>,
    /// The last write on each shard that some follower may still lack.
    recent: Map<ShardId, RecentWrite>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RecentWrite {
    version: Version,
    id: Id,
    answered_at: Millis,
}

impl OwnWrites {
    pub fn bytes(&self) -> usize {
        (self.by_slot.capacity() + self.by_shard.capacity()) * size_of::<(ShardId, Version)>()
            + (2 * self.unanswered.len() + self.blocked_reads.capacity()) * size_of::<u64>()
            + self.recent.capacity() * size_of::<(ShardId, RecentWrite)>()
    }

    /// For each shard that has been written to lately, one of its ids, and the version that its feed must have reached.
    pub fn recent(&self) -> Vec<(Id, Version)> {
        self.recent.values().map(|write| (write.id, write.version)).collect()
    }

    /// For each shard, the version that covers all of the connection's writes there.
    pub fn of_each_shard(&self, shards: ShardId) -> Map<ShardId, Version> {
        let mut versions = self.by_shard.clone();
        for (&slot, &version) in &self.by_slot {
            raise(&mut versions, shard_of_slot(slot, shards), version);
        }
        versions
    }

    pub fn cover(&mut self, shard: ShardId, version: Version) {
        raise(&mut self.by_shard, shard, version);
    }

    pub fn keep_up(&mut self, now: Millis) {
        self.recent.retain(|_, write| now < write.answered_at + VISIBLE_WITHIN);
        self.recent.shrink_to(2 * self.recent.len());
    }

    /// The version that a read of the slot must demand, or 0.
    pub fn floor(&self, slot: Slot, shards: ShardId) -> Version {
        self.by_slot.get(&slot).max(self.by_shard.get(&shard_of_slot(slot, shards))).copied().unwrap_or(0)
    }

    /// Returns a blocked read that no longer has an unanswered write before it.
    pub fn unblock(&mut self) -> Option<u64> {
        let read = self.blocked_reads.front()?;
        if self.unanswered.first().is_some_and(|write| write < read) {
            None
        } else {
            self.blocked_reads.pop_front()
        }
    }

    /// Records the reply to a write or a block that named these ids. An error changes nothing.
    pub fn note(&mut self, mut reply: &[u8], named: impl Iterator<Item = Id>, shards: ShardId, now: Millis) {
        let Some(reply) = Value::take(&mut reply) else { return };
        let is_block = matches!(reply.parts(), [Value::Array(_), ..]);
        let writes = if is_block { reply.parts() } else { std::slice::from_ref(&reply) };
        let [.., Value::Bulk(token)] = writes[0].parts() else { return };
        let Some(token) = Token::parse_trusted(token) else { return };
        // A write changes only the items of the ids that it names, and of its new ids, which are among its results.
        let results = writes.iter().filter_map(|write| match write.parts() {
            [Value::Integer(result), ..] => Some(*result),
            _ => None,
        });
        for id in named.chain(results) {
            let slot = slot_of(id);
            let shard = shard_of_slot(slot, shards);
            // A large block's token has floors in place of some shards.
            let exact = token.exact(shard);
            let version = if exact > 0 { exact } else { token.highest_floor() };
            raise(&mut self.by_slot, slot, version);
            if version > 0 {
                let write = RecentWrite { version, id, answered_at: now };
                self.recent.entry(shard).and_modify(|last| *last = write.max(*last)).or_insert(write);
            }
        }
        if self.by_slot.len() > MAX_SLOTS {
            let mut slots = Vec::from_iter(self.by_slot.drain());
            slots.sort_unstable_by_key(|&(_, version)| version);
            self.by_slot = slots.split_off(slots.len() - MAX_SLOTS / 2).into_iter().collect();
            for (slot, version) in slots {
                self.cover(shard_of_slot(slot, shards), version);
            }
        }
    }
}

fn raise(versions: &mut Map<u16, Version>, key: u16, version: Version) {
    let known = versions.entry(key).or_default();
    *known = version.max(*known);
}
