//! What makes a write with a `ONCE` key take effect once, and in the right place.
//!
//! # Digests
//!
//! A follower hashes the key and the command into a [`Digest`]. That hash is frozen, because it also picks the key
//! shard, and a retry may straddle an upgrade. But it is easy to make two commands collide in it. So a shard files the
//! key under a [`strong_digest`] of that hash and the operation.
//!
//! # New ids whose key shard has moved
//!
//! Every attempt of an `OBJ.ADD` must meet the first, so all go to one [key shard](crate::cluster::Topology::key_shards).
//! If that shard is no longer homed in the region that was asked for, the follower first sends it a [`Placement`], which
//! proposes a shard that is. The key shard remembers the first proposal in place of a reply, and answers every later
//! attempt with it. The follower then makes the write on that shard, with the same key.
//!
//! A block is placed as a whole, by the coordinator that it has while all of its new ids are on their key shards.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::ShardId;
use crate::block::BlockWrite;
use crate::command::{Digest, Operation};

/// Asks a key shard where a write's new ids go, or which shard decides a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The shard that would get the write if no key shard had moved.
    pub key_shard: ShardId,
    /// The write's [`strong_digest`].
    pub key: Digest,
    /// The shard that is proposed for each new id, in order.
    pub shards: Vec<ShardId>,
    /// If set, the ids stay where they are, and this shard is proposed as the block's [delegate](crate::pipeline).
    pub delegate: Option<ShardId>,
}

/// The digest under which a shard files a write's key.
pub fn strong_digest(digest: Digest, operation: &Operation) -> Digest {
    if let Operation::Place(placement) = operation {
        return placement.key;
    }
    let hasher = postcard::to_io(&(digest, operation), Sha256::new()).expect("an operation always encodes");
    *hasher.finalize().first_chunk().expect("SHA-256 is longer than a digest")
}

impl Operation {
    /// How many ids the operation hands out.
    pub fn new_ids(&self) -> usize {
        match self {
            Operation::Add { .. } | Operation::NewId => 1,
            Operation::Block(block) => block.0.iter().filter(|write| write.is_new_id()).count(),
            _ => 0,
        }
    }
}

impl BlockWrite {
    /// Whether the write hands out an id.
    pub fn is_new_id(&self) -> bool {
        matches!(self, BlockWrite::Add { .. } | BlockWrite::NewId { .. })
    }
}
