//! Picks the shards of a write's new ids.

use liana_model::ShardId;
use liana_model::command::{Digest, Operation};
use liana_protocol::resp::{ObjectPlacement, WriteRequest};

use super::thread_state::ThreadState;
use crate::job::{Placing, WantedHome};
use crate::shared::NodeView;

/// What has been picked so far for one write or block.
#[derive(Default)]
pub(super) struct NewIds {
    /// See [`WriteJob::homes`](crate::job::WriteJob::homes).
    pub homes: Vec<Option<WantedHome>>,
    /// Whether some new id should be homed in a region that has no shard.
    pub lacks_home: bool,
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
        let region = match placement {
            Some(ObjectPlacement::Near(id)) => {
                self.homes.push(None);
                return topology.shard_of(id);
            }
            Some(ObjectPlacement::Home(region)) => region,
            None => topology.region_of(view.me()),
        };
        thread.placement_counter = thread.placement_counter.wrapping_add(1);
        let choice = once.map_or(thread.placement_counter, |digest| u128::from_le_bytes(digest) as u64);
        let shard = if once.is_some() {
            topology.shard_for_key(region, choice)
        } else {
            topology.shard_in(region, choice)
        };
        let home = WantedHome {
            region,
            choice,
            is_named: placement.is_some(),
            assumed: (shard, topology.home(shard)),
        };
        self.lacks_home |= home.lacks_shard(topology);
        self.homes.push(Some(home));
        shard
    }

    /// How the write is sent if all of its key shards are at home.
    pub fn placing(&self, request: &WriteRequest) -> Placing {
        let is_first_keyed = matches!(self.homes.first(), Some(Some(_)));
        match &request.operation {
            _ if request.once.is_none() => Placing::Direct,
            Operation::Block(block) if is_first_keyed && block.0[0].is_new_id() => Placing::DirectByNewId,
            // A placement could turn a block of one shard into one that takes locks.
            Operation::Isolated(_) if self.homes.iter().any(Option::is_some) => Placing::DirectByNewId,
            _ => Placing::Direct,
        }
    }
}
