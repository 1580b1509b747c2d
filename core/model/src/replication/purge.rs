//! Purges, which delete whole lists in the background: `LINK.CLEAR` and `OBJ.PURGE`.
//!
//! A list may have millions of links, whose inverses lie on every shard, so no single log entry can delete them. The
//! client's write only saves a [`Purge`] in the shard's state machine. The purge is replicated like any other row, so
//! it outlives a failover, and travels in a snapshot.
//!
//! # The steps
//!
//! 1. The shard's primary reads the next few ids of the list on a disk thread, and proposes them as a [`PurgeStep`].
//! 2. Every replica applies the step. If this shard orders the link, it deletes the link as `LINK.DEL` would.
//! 3. Otherwise it sends a [`PurgeDelete`] through the outbox to the shard that does order the link. That shard deletes
//!    its own side, and sends an ordinary inverse write back. So all writes to a link still have one order.
//! 4. A pass over the lists that has sent any such delete is followed by another pass, which only checks that those
//!    links are gone. The purge ends when a pass leaves nothing behind.
//!
//! # Which links stay
//!
//! A link that is added again after the purge must stay. So each side of a link is stored with the version of the
//! write that last set it, and a purge deletes only the links whose version is below its own.
//!
//! That check is not enough when another shard orders the link, because a newer write may be on its way from there:
//!
//! ```text
//!   the purged list's shard                    the shard that orders the link
//!   1. A step finds the old link.
//!                                              2. A client adds the link again.
//!                                              3. The delete arrives, and must spare the link.
//!   4. The inverse of the new link arrives.
//! ```
//!
//! So the delete names the newest version that the link may have on the ordering shard: that of the last inverse write
//! which had arrived from there. Inverse writes arrive in order, so a link with a higher version has been written since.

use serde::{Deserialize, Serialize};

use crate::catalog::LinkType;
use crate::{Id, Key, TypeId, Version};

/// Which lists a purge clears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeTarget {
    /// The id whose lists they are.
    pub id: Id,
    /// The type of the one list that `LINK.CLEAR` names. `None` stands for the object and all of its lists.
    pub kind: Option<TypeId>,
}

/// A purge that has not finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// What the client named.
    pub target: PurgeTarget,
    /// Where the next step starts.
    pub cursor: PurgeCursor,
    /// This pass has sent a delete to another shard, so another pass must follow.
    pub has_sent_deletes: bool,
    /// So far this pass has only looked for links that an earlier pass left, and has sent no delete. The old links that
    /// it finds have probably had their deletes sent already.
    pub is_checking: bool,
    /// How many links the lists had when the last step was read, including those that will stay.
    pub links_left: u64,
}

/// A place in a pass, which goes through the lists by type, and through each list by id2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeCursor {
    /// The first type whose list has not been passed.
    pub kind: TypeId,
    /// The first id2 of that list that has not been passed.
    pub id2: Id,
}

/// The next few links of a purge. The state machine checks each one again, so a stale step deletes nothing wrongly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeStep {
    /// The purge's version, which identifies it on its shard.
    pub purge: Version,
    /// The id whose lists are being cleared.
    pub id: Id,
    /// The step is ignored unless the purge's cursor is still here.
    pub from: PurgeCursor,
    /// Where the next step starts, or `None` if this step ends the pass.
    pub next: Option<PurgeCursor>,
    /// For each list, the id2 of each link that is older than the purge.
    pub links: Vec<(LinkType, Vec<Id>)>,
    /// See [`Purge::links_left`].
    pub links_left: u64,
}

/// Asks the shard that orders a link to delete it, unless it has been written again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeDelete {
    /// The id whose list is being cleared. It lies on the sending shard.
    pub id1: Id,
    /// The type of that list.
    pub kind: LinkType,
    /// The link's other end, which lies on the ordering shard.
    pub id2: Id,
    /// The link stays if its version on the ordering shard is above this.
    pub newest_version: Version,
}

impl PurgeTarget {
    /// The item whose version the reply gives: the list, or the object.
    pub fn key(&self) -> Key {
        self.kind.map_or(Key::object(self.id), |kind| Key::list(self.id, kind))
    }
}

impl PurgeStep {
    /// How many links the step names.
    pub fn link_count(&self) -> usize {
        self.links.iter().map(|(_, ids)| ids.len()).sum()
    }

    /// About how many bytes the step takes in a message or a log.
    pub fn size(&self) -> usize {
        size_of::<PurgeStep>() + self.link_count() * size_of::<Id>()
    }
}
