//! Picks the shards of a write's new ids.

use liana_model::ShardId;
use liana_model::command::{Digest, Operation};
use liana_model::format::Format;
use liana_protocol::resp::ObjectPlacement;

use super::thread_state::ThreadState;
use crate::job::Placing;
use crate::shared::NodeView;

/// What has been picked so far for one write or block.
#[derive(Default)]
pub(super) struct NewIds {
    /// For each new id, the shard that it should end up on.
    shards: Vec<ShardId>,
    /// Whether that is not the key shard for some id.
    has_moved: bool,
    /// Whether the first new id is on a key shard.
    is_first_keyed: bool,
    /// Whether some new id should be homed in a region that has no shard.
    lacks_home: bool,
}

impl NewIds {
    /// Picks the shard of the next new id. A retry must meet its first attempt, so with `ONCE` the digest picks it.
    pub fn place(
        &mut self,
        placement: Option<ObjectPlacement>,
        once: Option<Digest>,
        view: &NodeView,
        thread: &mut ThreadState,
    ) -> ShardId {
        let topology = view.topology();
        let home = match placement {
            Some(ObjectPlacement::Near(id)) => {
                self.shards.extend(once.map(|_| topology.shard_of(id)));
                return topology.shard_of(id);
            }
            Some(ObjectPlacement::Home(region)) => region,
            None => topology.region_of(view.me()),
        };
        // In an older format, the retry of a write that was made cannot be told from a first attempt.
        let may_refuse = once.is_none() || topology.format() >= Format::SAFEGUARDS;
        let has_home = if placement.is_some() {
            topology.is_home_to_a_shard(home)
        } else {
            topology.takes_new_ids(home)
        };
        self.lacks_home |= may_refuse && !has_home;
        thread.placement_counter = thread.placement_counter.wrapping_add(1);
        let Some(digest) = once else { return topology.shard_in(home, thread.placement_counter) };
        let choice = u128::from_le_bytes(digest) as u64;
        let key_shard = topology.shard_for_key(home, choice);
        let at_home = topology.shard_at_home(home, key_shard, choice);
        self.is_first_keyed |= self.shards.is_empty();
        self.has_moved |= at_home != key_shard;
        self.shards.push(at_home);
        key_shard
    }

    pub fn lacks_home(&self) -> bool {
        self.lacks_home
    }

    pub fn placing(self, operation: &Operation) -> Placing {
        match operation {
            _ if self.lacks_home => Placing::Proposed(Box::default()),
            _ if self.has_moved => Placing::Proposed(self.shards.into()),
            Operation::Block(block) if self.is_first_keyed && block.0[0].is_new_id() => {
                Placing::DirectByNewId
            }
            _ => Placing::Direct,
        }
    }
}
