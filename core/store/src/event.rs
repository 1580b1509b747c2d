//! What the store tells its caller at the end of an event-loop iteration.

use liana_model::change::Change;
use liana_model::scan::ReadViewId;
use liana_model::{NodeId, ShardId, Watermark};
use liana_state::CommandResult;
use liana_state::read::ShardView;

/// Says where a proposal's result must be sent. The store does not look at it, and only hands it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyAddress {
    /// The node that delivered the proposal, and through which the result returns.
    pub via: NodeId,
    /// The node that waits for the result.
    pub origin: NodeId,
    /// The number by which that node knows the proposal.
    pub request: u64,
}

/// Something that has happened to one replica. A shard's events are in order, and the engine already holds their
/// effects.
#[derive(Debug)]
pub enum Event {
    /// The replica has applied entries, and its watermark has a later version.
    Advanced {
        /// The replica's shard.
        shard: ShardId,
        /// What the entries did to items, in the order of their versions. Empty entries leave this empty.
        changes: Vec<Change>,
    },
    /// The primary has confirmed that the shard is idle.
    Confirmed {
        /// The replica's shard.
        shard: ShardId,
        /// The replica's watermark, which has a later wall time than before and the same version.
        watermark: Watermark,
    },
    /// A snapshot has replaced the replica's state, so there is no telling which items have changed.
    SnapshotInstalled {
        /// The replica's shard.
        shard: ShardId,
    },
    /// Takes the place of `Advanced` when a bulk load has closed the shard. The load will add items without announcing any
    /// change, so every cache must drop the shard. None is filled again until the shard has opened.
    ClosedForLoad {
        /// The replica's shard.
        shard: ShardId,
    },
    /// The replica has started again from another copy, or is gone. Nothing known about the old copy holds any more.
    Reset {
        /// The replica's shard.
        shard: ShardId,
    },
    /// The replica has found that its shard is lost, and must serve nobody.
    Lost {
        /// The replica's shard.
        shard: ShardId,
    },
    /// A command that was proposed to this replica has its result.
    Decided {
        /// The replica's shard.
        shard: ShardId,
        /// The address that came with the proposal.
        reply_to: ReplyAddress,
        /// The result may still have to wait for an inverse write.
        result: CommandResult,
        /// The term of the command's entry, if that has been committed in format 10.
        old_format_term: Option<u64>,
    },
    /// The replica has applied an operator's command to open a read view, for a backup or a check.
    ReadViewOpened {
        /// The replica's shard.
        shard: ShardId,
        /// The index of the command's entry, so every replica has the same view under the same id.
        id: ReadViewId,
        /// The engine keeps the view's rows for as long as this value lives.
        view: ShardView,
    },
    /// The replica has learned of another primary or term, or no longer knows of any primary.
    PrimaryChanged {
        /// The replica's shard.
        shard: ShardId,
    },
}
