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

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::LinkType;
use crate::cluster::Topology;
use crate::command::{Digest, LinkEdit, ObjectEdit, Operation, Receipt, WRITE_HEADER_BYTES};
use crate::{Id, ShardId, Version};

/// The most writes in a block.
pub const MAX_WRITES: usize = 1000;
/// The most bytes of data in a block's writes together.
pub const MAX_BYTES: usize = 4 << 20;
/// The most bytes of objects that a block's merges may rewrite. They run in one step, during which the shard does
/// nothing else.
pub const MAX_MERGED_BYTES: usize = 16 << 20;

/// A write's place in its block, counted from 0.
pub type WriteIndex = u16;

/// The writes of a block, in the order in which the client sent them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block(pub Vec<BlockWrite>);

/// The operations that a block may hold. It is not an [`Operation`], so that blocks cannot be nested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Operation`")]
pub enum BlockWrite {
    /// [`Operation::Add`], on the shard that the follower has chosen.
    Add { shard: ShardId, kind: String, data: Bytes },
    /// [`Operation::NewId`], on the shard that the follower has chosen.
    NewId { shard: ShardId },
    /// [`Operation::Object`].
    Object { id: Id, if_version: Option<Version>, edit: ObjectEdit },
    /// [`Operation::Link`].
    Link { id1: Id, kind: LinkType, id2: Id, edit: LinkEdit },
}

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

/// The results of the writes of a block, or of one part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockReceipt {
    /// The result and the version in each write's reply.
    pub replies: BTreeMap<WriteIndex, (u64, Version)>,
    /// For each shard that has some of the writes or their inverses, the watermark that covers them.
    pub watermarks: BTreeMap<ShardId, Version>,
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
    /// The shard that decides the block: that of its conditions, or else that of its first write. The choice depends on
    /// the writes alone, so a retry meets its first attempt. An empty block has no coordinator.
    pub fn coordinator(&self, topology: &Topology) -> Option<ShardId> {
        let deciding = self.0.iter().find(|write| write.is_conditional()).or(self.0.first())?;
        Some(deciding.shards(topology).0)
    }

    /// Whether the coordinator can check every condition by itself.
    pub fn has_conditions_on_one_shard(&self, topology: &Topology) -> bool {
        let coordinator = self.coordinator(topology);
        let mut conditional = self.0.iter().filter(|write| write.is_conditional());
        conditional.all(|write| Some(write.shards(topology).0) == coordinator)
    }

    /// Every shard that gets one of the writes or an inverse write, in order.
    pub fn shards(&self, topology: &Topology) -> Vec<ShardId> {
        let mut shards = Vec::new();
        for write in &self.0 {
            let (shard, inverse_shard) = write.shards(topology);
            shards.push(shard);
            shards.extend(inverse_shard);
        }
        shards.sort_unstable();
        shards.dedup();
        shards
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

impl BlockWrite {
    /// Returns `None` if a block may not hold the operation. The shard of a new id is left at 0.
    pub fn new(operation: Operation) -> Option<BlockWrite> {
        match operation {
            Operation::Add { kind, data } => Some(BlockWrite::Add { shard: 0, kind, data }),
            Operation::NewId => Some(BlockWrite::NewId { shard: 0 }),
            Operation::Object { id, if_version, edit } => Some(BlockWrite::Object { id, if_version, edit }),
            Operation::Link { edit: LinkEdit::AddIf { .. }, .. } => None,
            Operation::Link { id1, kind, id2, edit } => Some(BlockWrite::Link { id1, kind, id2, edit }),
            _ => None,
        }
    }

    /// The same write as it would be outside a block.
    pub fn to_operation(&self) -> Operation {
        match self.clone() {
            BlockWrite::Add { kind, data, .. } => Operation::Add { kind, data },
            BlockWrite::NewId { .. } => Operation::NewId,
            BlockWrite::Object { id, if_version, edit } => Operation::Object { id, if_version, edit },
            BlockWrite::Link { id1, kind, id2, edit } => Operation::Link { id1, kind, id2, edit },
        }
    }

    /// The shard that orders the write, and the other shard that gets its inverse write, if there is one.
    pub fn shards(&self, topology: &Topology) -> (ShardId, Option<ShardId>) {
        match *self {
            BlockWrite::Add { shard, .. } | BlockWrite::NewId { shard } => (shard, None),
            BlockWrite::Object { id, .. } => (topology.shard_of(id), None),
            BlockWrite::Link { id1, kind, id2, .. } => topology.shards_for_link(id1, kind, id2),
        }
    }

    /// Whether the write can be refused because of what it finds.
    pub fn is_conditional(&self) -> bool {
        let BlockWrite::Object { if_version, edit, .. } = self else { return false };
        if_version.is_some() || matches!(edit, ObjectEdit::Merge(_) | ObjectEdit::Put { keep_type: true, .. })
    }

    /// Whether the write is an `OBJ.MERGE`.
    pub fn is_merge(&self) -> bool {
        matches!(self, BlockWrite::Object { edit: ObjectEdit::Merge(_), .. })
    }

    pub(crate) fn is_retype(&self) -> bool {
        matches!(self, BlockWrite::Link { edit: LinkEdit::Retype(_), .. })
    }

    /// The length of the write's data, which counts towards [`MAX_BYTES`].
    pub fn data_len(&self) -> usize {
        use ObjectEdit::{Merge, Put, Update};
        match self {
            BlockWrite::Add { data, .. }
            | BlockWrite::Object { edit: Put { data, .. } | Update(data) | Merge(data), .. }
            | BlockWrite::Link { edit: LinkEdit::Add { data, .. } | LinkEdit::AddIf { data, .. }, .. } => {
                data.len()
            }
            _ => 0,
        }
    }

    /// About how many bytes the write takes in a message or a log.
    pub fn size(&self) -> usize {
        WRITE_HEADER_BYTES + self.data_len()
    }
}

impl BlockReceipt {
    /// Adds the receipt of one write, which `shard` has ordered.
    pub fn add(&mut self, index: WriteIndex, shard: ShardId, receipt: Receipt) {
        self.replies.insert(index, (receipt.result, receipt.version));
        self.cover(shard, receipt.watermark);
        if let Some((inverse_shard, watermark)) = receipt.inverse {
            self.cover(inverse_shard, watermark);
        }
    }

    /// Adds the receipt of another part.
    pub fn merge(&mut self, part: BlockReceipt) {
        self.replies.extend(part.replies);
        for (shard, watermark) in part.watermarks {
            self.cover(shard, watermark);
        }
    }

    fn cover(&mut self, shard: ShardId, watermark: Version) {
        let known = self.watermarks.entry(shard).or_default();
        *known = watermark.max(*known);
    }
}
