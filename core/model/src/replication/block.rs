//! A block: the writes between `MULTI` and `EXEC`, which all take effect or none does.
//!
//! # How a block is committed
//!
//! Two-phase commit exists because any participant might refuse. Here only one shard may refuse, since all of a block's
//! conditions must lie on one shard. That shard is the *coordinator*, and one entry in its log decides the block:
//!
//! ```text
//!   follower           coordinator                  participant              shard of an inverse
//!      | --- block --->  1. check the conditions,
//!      |                    make its own writes, and
//!      |                    put a part for each other
//!      |                    shard in its outbox
//!      |                       | ----- part ----->  2. make the part's writes
//!      |                       |                         | --- inverse write --->  3. make it
//!      |                       | <--- receipt -------    | <-----------------------
//!      | <-- receipt ---  4. join the receipts
//! ```
//!
//! A *receipt* holds the results of some writes. Step 1 is atomic, and the [outbox](crate::command::OutboxWrite)
//! delivers each part exactly once through any failure. A participant may delay its part, but never refuses it. So
//! nothing is locked or undone, and a block is not isolated: a reader without the block's token may see one shard's
//! writes before another's.
//!
//! A write to a link with an inverse goes only to the shard that orders that pair of ids, as it would outside a block.
//!
//! # Retries
//!
//! A block with a `ONCE` key has one *digest*, a hash of its keys and its writes, which the coordinator remembers. Each
//! write's reply is remembered under a [digest of its own](digest_of_write), on the shard that made it. A retry sends
//! the parts again, marked as retries. They queue behind the first attempt's parts, and only look the replies up.
//!
//! A recovery can take the digest from the coordinator, while the other shards keep their parts. So every recovery waits until
//! no retry can come any longer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::access::Target;
pub use super::operation::{Block, BlockWrite, WriteIndex};
use super::operation::{Digest, ObjectEdit};
pub use super::outcome::BlockReceipt;
use crate::ShardId;
use crate::cluster::Topology;

/// The most writes in a block.
pub const MAX_WRITES: usize = 1000;
/// The most bytes of data in a block's writes together.
pub const MAX_BYTES: usize = 4 << 20;
/// The most bytes of objects that a block's merges may rewrite. They run in one step, during which the shard does
/// nothing else.
pub const MAX_MERGED_BYTES: usize = 16 << 20;

/// The writes of a block that one shard orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockPart {
    /// The writes, in the block's order.
    pub writes: Vec<(WriteIndex, BlockWrite)>,
    /// The block's digest, if it has a `ONCE` key.
    pub once: Option<Digest>,
    /// An earlier attempt has made these writes, so the shard must only repeat their replies.
    pub is_retry: bool,
}

/// The digest under which a shard remembers the reply to one write of the block with the digest `block`.
pub fn digest_of_write(block: Digest, index: WriteIndex) -> Digest {
    u128::from_le_bytes(block).wrapping_add(u128::from(index) + 1).to_le_bytes()
}

/// The digest under which a [delegate](crate::pipeline) remembers the block. The block's own digest leads to the delegate,
/// which may be the same shard.
pub fn digest_at_delegate(block: Digest) -> Digest {
    digest_of_write(block, MAX_WRITES as WriteIndex)
}

impl Block {
    /// Whether the block's writes make it [isolated](crate::isolation), even if none has the option `ISOLATED`.
    pub fn needs_isolation(&self, topology: &Topology) -> bool {
        let isolates = |write: &BlockWrite| {
            write.limit().is_some() || matches!(write, BlockWrite::Object { edit: ObjectEdit::Check(_), .. })
        };
        self.0.iter().any(isolates) || !self.has_conditions_on_one_shard(topology)
    }

    /// Whether the coordinator can check every condition by itself. A client cannot tell which shard orders a link with an
    /// inverse. So a check of one goes only with others between the same ids, and never passes by luck.
    fn has_conditions_on_one_shard(&self, topology: &Topology) -> bool {
        let place = |write: &BlockWrite| {
            let pair = if let Target::Link { id1, kind, id2, .. } = write.access().target {
                kind.inverse.map(|_| Topology::ordering_id_first(id1, id2))
            } else {
                None
            };
            (write.shards(topology).0, pair)
        };
        let mut places = self.0.iter().filter(|write| write.is_conditional()).map(place);
        places.next().is_none_or(|first| places.all(|other| other == first))
    }

    /// Divides the writes among the shards that order them.
    pub fn into_parts(self, topology: &Topology) -> BTreeMap<ShardId, Vec<(WriteIndex, BlockWrite)>> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for (index, write) in (0..=WriteIndex::MAX).zip(self.0) {
            parts.entry(write.shards(topology).0).or_default().push((index, write));
        }
        parts
    }
}
