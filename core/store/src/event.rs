//! What the store tells its owner.

use liana_model::change::Change;
use liana_model::scan::ReadViewId;
use liana_model::{NodeId, ShardId, Watermark};

use crate::scan::PinnedShard;
use crate::state::CommandResult;

/// Says where a proposal's outcome must go. The store only hands it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyAddress {
    /// The node that delivered the proposal.
    pub via: NodeId,
    pub origin: NodeId,
    pub request: u64,
}

#[derive(Debug)]
pub enum Event {
    /// The replica's watermark has moved on, with these changes.
    Advanced {
        shard: ShardId,
        changes: Vec<Change>,
    },
    /// The shard is idle, and its watermark has a later wall time and the same version.
    Confirmed {
        shard: ShardId,
        watermark: Watermark,
    },
    /// The replica's state was replaced by a snapshot, so there is no telling what changed.
    SnapshotInstalled {
        shard: ShardId,
    },
    /// The replica has started again from another copy, or is gone. Nothing known of the old copy holds any more.
    Reset {
        shard: ShardId,
    },
    /// The replica has found that its shard is lost, and must serve nobody.
    Lost {
        shard: ShardId,
    },
    Decided {
        shard: ShardId,
        reply_to: ReplyAddress,
        result: CommandResult,
    },
    Pinned {
        shard: ShardId,
        pin: ReadViewId,
        pinned: PinnedShard,
    },
    /// Who leads the group may have changed.
    PrimaryChanged {
        shard: ShardId,
    },
}
