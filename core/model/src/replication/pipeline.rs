//! What lets a connection's writes keep their order without waiting for each other's replies.
//!
//! # Runs
//!
//! A log keeps the order of the writes that it takes. But a shard may turn one away for the moment, and that write could
//! not be sent again if the next had been made. So the writes that must keep their order, and that are in flight together,
//! form a *run*. A shard that turns one away turns the rest of its run away too, and the follower sends them again as a
//! new run.
//!
//! # One path for a chain
//!
//! A block reaches an item by way of its coordinator's log and outbox. A later write to that item cannot overtake it if it
//! takes the same path:
//!
//! - A single write is *relayed*. The coordinator only puts it in its outbox. The write's own shard checks its condition,
//!   its `ONCE` key and its expiry, as if it had come straight from the follower. It also expires once the coordinator's primary
//!   no longer waits for its result. The rows behind it cannot be turned away with it, so a merge that is refused for its cost
//!   fails. A follower therefore relays only the merges into objects that it expects to be small.
//! - A block without conditions is *delegated*: the earlier block's coordinator decides it in place of its own.
//!
//! Every attempt of a block with a `ONCE` key must be decided by one shard. So the follower first asks the block's own
//! coordinator to [record the delegate](crate::once::Placement) under the key. A retry that comes there is told of the
//! delegate, and goes there. A follower of an earlier release relays it there instead, if it is in a chain.
//!
//! Retries whose first attempts were decided by many shards can share no chain. But the same question, to the coordinator and then to
//! the delegate, shows whether the block has been made. If so, the retry changes nothing, and is sent out of its turn.
//!
//! # Lines
//!
//! A block with conditions cannot be delegated, so a pipeline of them that all write one item would take a round trip for each. The
//! follower sends a long one to that item's shard instead, as a *line*. That shard commits each as an [isolated](crate::isolation)
//! block which it both opens and decides. It asks for their other locks at once, so only the item's own lock is taken in turn, and that
//! needs no message. A block with a key first has that shard recorded as its delegate, so its retries follow it.

use serde::{Deserialize, Serialize};

use super::access::{Access, Target};
use super::operation::{Block, Digest, Operation};
pub use super::outcome::Rejection;
use crate::cluster::Topology;
use crate::{Millis, ShardId};

/// How a write keeps its place among its connection's other writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pipelining {
    /// The write's run.
    pub run: Run,
    /// What the shard must do with the write.
    pub handling: Handling,
}

/// Names a run. Two runs that had the same id could only cause each other needless refusals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// A number that the follower has chosen.
    pub id: u64,
    /// The write begins the run, so the shard need not look for an earlier refusal.
    pub is_first: bool,
}

/// What the shard that gets a write from a follower does with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handling {
    /// It is the write's own shard.
    Own,
    /// It decides the block in place of the block's own coordinator.
    Delegated,
    /// It passes the write on through its outbox.
    Relayed {
        /// The write's own shard, or a block's delegate.
        to: ShardId,
        /// As [`Write::expires`](crate::command::Write::expires), by the age of that shard.
        expires: Millis,
    },
    /// It opens the block behind the earlier ones of its line. It is new in format 13.
    InLine,
}

impl Run {
    /// The digest under which a shard remembers, among its `ONCE` keys, that it has turned a write of the run away.
    pub fn digest(self) -> Digest {
        u128::from(self.id).to_le_bytes()
    }
}

impl Operation {
    /// Whether the operation may go through another shard's log.
    pub fn can_be_relayed(&self) -> bool {
        let write = match self.access() {
            Access::Block(_) if matches!(self, Operation::Isolated(_)) => return false,
            Access::Block(block) => return block.can_be_delegated(),
            Access::Single(_) if matches!(self, Operation::Fenced { .. } | Operation::Watched { .. }) => {
                return false;
            }
            Access::Single(write) => write,
        };
        match write.target {
            Target::Object(_) | Target::Link { .. } | Target::Placement(_) => true,
            Target::NewObject(_) | Target::NewId(_) | Target::Purge(_) => false,
            Target::LinkTypes | Target::ClusterConfig | Target::Shard(..) | Target::Load(_) => false,
        }
    }
}

impl Block {
    /// Only the shard that holds a block's conditions can decide it.
    pub fn can_be_delegated(&self) -> bool {
        !self.0.iter().any(|write| write.is_conditional())
    }

    /// A merge may be turned away for its cost, and a limit is best judged by its own shard.
    pub fn can_be_in_line(&self) -> bool {
        !self.0.iter().any(|write| write.is_merge() || write.judged_list().is_some())
    }
}

impl Handling {
    /// Whether a working follower could have sent the operation to `shard` with this handling.
    pub fn fits(self, operation: &Operation, shard: ShardId, topology: &Topology) -> bool {
        let holds_ids = |shard| shard < topology.catalog_shard();
        let is_block = matches!(operation, Operation::Block(_));
        match self {
            Handling::Own => true,
            Handling::Delegated => is_block && operation.can_be_relayed() && holds_ids(shard),
            Handling::InLine => operation.block().is_some_and(|block| {
                block.can_be_in_line() && block.0.iter().any(|write| write.shards(topology).0 == shard)
            }),
            Handling::Relayed { to, .. } => {
                operation.can_be_relayed()
                    && to != shard
                    && holds_ids(shard)
                    && holds_ids(to)
                    && (is_block || topology.shards_for(operation).is_some_and(|(own, _)| own == to))
            }
        }
    }
}
