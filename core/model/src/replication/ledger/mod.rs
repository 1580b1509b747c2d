//! How a follower tells that a reply shows each [isolated block](crate::isolation) whole. It is new in format 13.
//!
//! Items carry nothing for this. Instead, a follower that serves `ATOMIC` reads keeps a [`Ledger`] for each shard: the blocks
//! that the shard has lately applied, each with all the items that it writes, on any shard. The source sends that on the stream,
//! as [`Notes`], ahead of the watermarks that cover it. Each answer is a [`Sighting`], and [`judge()`] looks for one that lacks
//! a block which another may show.
//!
//! A block locks every shard before any shard applies it. It *needs*, of each shard, the version at which it locked that. An answer is
//! *safe* up to a version if it has every block that had locked its item by then. So an answer has a block if it is safe for what the
//! block needs, or else if its own ledger says so.
//!
//! A ledger forgets a block after some seconds, and keeps only the highest needs of all that it has forgotten, one for each other
//! shard. Every answer must be safe for those, which it is unless its cache is very stale or its item has long been locked. A block
//! that is forgotten early, for lack of room, counts for those seconds only against the states that are late enough to show it. A shard
//! stores the same numbers, so a new ledger starts as one that has forgotten everything. A version is only ever compared with
//! one of the same shard, so no clock matters, and an idle shard is asked nothing.
//!
//! A block of one pair of ids takes no locks. Its inverses arrive later, so its shard learns what it needs of the other only when
//! those are confirmed.

mod forgotten;
mod judge;
mod recent;

use serde::{Deserialize, Serialize};

pub use self::judge::{Lag, Sighting, judge};
pub use self::recent::Ledger;
use super::access::{Action, Target};
use super::operation::Block;
use crate::{Key, Millis, ShardId, Version};

/// A block that writes more items does not list them, and is forgotten at once.
pub const MAX_ITEMS: usize = 128;
/// A ledger forgets a block after this long.
pub const REMEMBERED_FOR: Millis = 3000;
/// A lock that is older is [listed](Holds::old), so that it holds up only the readers of its own items. That must be so before
/// the blocks that came after it are forgotten.
pub const OLD_LOCK: Millis = 1000;

/// The shard that has opened a block, and a version of that shard which it has used for nothing else.
pub type BlockId = (ShardId, Version);

/// The items that a block writes, in order. `None` stands for any.
pub type Items = Option<Vec<Key>>;

/// A version for each of some shards.
pub type Needs = Vec<(ShardId, Version)>;

/// A block, as one shard has applied it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedBlock {
    /// It is the same on all of the block's shards.
    pub id: BlockId,
    /// The states of the block's items have it from this version on.
    pub version: Version,
    /// Also those that a write has left as they were, since a later state of such an item shows the block too.
    pub items: Items,
    /// It includes the shard itself.
    pub needs: Needs,
    /// For a block of one pair, the other shard, and the sequence number of the block's first row for that.
    pub unconfirmed: Option<(ShardId, u64)>,
}

/// One event that a ledger must know of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// The shard has applied a block.
    Applied(AppliedBlock),
    /// The shard `to` had applied this shard's rows up to `through` by its own `version`.
    #[expect(missing_docs, reason = "the variant's comment says it")]
    Confirmed { to: ShardId, through: u64, version: Version },
}

/// The locks of the blocks that a shard may yet apply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds {
    /// The version of the earliest lock that is not listed.
    pub earliest: Option<Version>,
    /// The items that have [long](OLD_LOCK) been locked, in order, each with the version of its earliest lock.
    pub old: Vec<(Key, Version)>,
}

/// What all the blocks that a shard has applied need of one other shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The highest version that is known to be needed.
    pub needs: Version,
    /// The sequence number of the last block of one pair, if that has yet to be confirmed.
    pub unconfirmed: Option<u64>,
}

/// Brings a ledger up to a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// The source's version. Until the next notes, no watermark brings any change to these.
    pub through: Version,
    /// The Unix time of that version.
    pub wall_us: u64,
    /// The events since the last notes.
    pub notes: Vec<Note>,
    /// The locks at that version.
    pub holds: Holds,
}

/// The state from which a ledger starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The source's version.
    pub version: Version,
    /// The shards with which the shard has shared a block.
    pub peers: Vec<(ShardId, Peer)>,
    /// The locks at that version.
    pub holds: Holds,
}

impl Note {
    /// Whether a ledger that takes this can no longer judge any earlier state of its shard.
    pub fn forgets_all(&self) -> bool {
        matches!(self, Note::Applied(AppliedBlock { items: None, .. }))
    }
}

impl Block {
    /// A new object could be any item, since it has no id until the block is applied.
    pub fn written_items(&self) -> Items {
        let mut items = Vec::new();
        for access in self.0.iter().map(|write| write.access()) {
            if matches!(access.target, Target::NewObject(_)) {
                return None;
            }
            items.extend(access.target.items().into_iter().filter(|_| access.action != Action::Nothing));
        }
        items.sort_unstable();
        items.dedup();
        (items.len() <= MAX_ITEMS).then_some(items)
    }
}

/// Raises the version that is needed of a shard.
pub fn raise(needs: &mut Needs, shard: ShardId, version: Version) {
    match needs.iter_mut().find(|it| it.0 == shard) {
        Some((_, needed)) => *needed = version.max(*needed),
        None => needs.push((shard, version)),
    }
}
