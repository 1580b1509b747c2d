//! What `liana bootstrap` and `liana recover` ask of a node over HTTP, and the orders that they give it.

use liana_model::history::{HistoryId, ShardPosition};
use liana_model::recovery::{BacklogEnd, CopyNumber, CopyReport, Declined, Recovery};
use liana_model::scan::Scan;
use liana_model::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// A GET returns one [`Inventory`] for each node that the process holds.
pub const INVENTORY_PATH: &str = "/v1/admin/inventory";
/// A POST of an [`Order`] returns its [`Outcome`].
pub const ORDERS_PATH: &str = "/v1/admin/orders";
/// A POST of a cluster config, by a leader or an admin, makes the node adopt it if it is a later one. It returns the
/// epoch that the node then has.
pub const CONFIG_PATH: &str = "/v1/admin/config";
/// A POST of a [`PageRequest`] to a leader returns a [`Page`](liana_model::scan::Page), or else a
/// [`ScanError`](liana_model::scan::ScanError), as a `Result` in postcard's encoding.
pub const PAGE_PATH: &str = "/v1/admin/page";

/// A backup's request for one page of a read view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    /// A view is named by a log index, which another cluster at the same address may have too.
    pub cluster: String,
    /// So may another history of the shard.
    pub history: HistoryId,
    /// The page.
    pub scan: Scan,
}

/// Everything on one node that bears on a shard's history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// The node's name.
    pub node: String,
    /// A random number that a leader draws each time it opens its store. Every [`Order`] must repeat it.
    pub boot_nonce: u64,
    /// The shards in which a leader is meant to vote.
    pub votes_in: Vec<ShardId>,
    /// A leader's copies, the quarantined ones included.
    pub copies: Vec<CopyReport>,
    /// How far a follower has seen each shard. A shard that it has never seen is left out.
    pub seen: Vec<SeenPosition>,
    /// The paths of the folders in which a leader keeps the originals of damaged files.
    pub damaged_folders: Vec<String>,
    /// The path of the folder in which a leader has saved writes that a recovery did not apply, if it has one.
    #[serde(default)]
    pub unapplied_writes: Option<String>,
    /// The nodes to which this one is connected, by their numbers in the cluster config.
    #[serde(default)]
    pub connected: Vec<NodeId>,
    /// The nodes that a leader knows to be excused. Its report shows that only a moment later.
    #[serde(default)]
    pub excused: Vec<NodeId>,
    /// The copies from which a leader has recovered shards since it opened its store.
    #[serde(default)]
    pub kept_copies: Vec<liana_model::recovery::KeptCopy>,
}

/// The furthest point of a shard's history that a follower has been shown.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SeenPosition {
    /// The shard that was seen.
    pub shard: ShardId,
    /// The furthest position that any replica has reported to the follower.
    pub position: ShardPosition,
    /// The Unix time, in microseconds, of the entry at that position.
    pub wall_us: u64,
}

/// A change that an operator's command asks one leader to make.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    /// The nonce in the inventory on which the order is based. An order that is delayed or replayed therefore
    /// cannot act on a node that has been restarted or wiped since.
    pub boot_nonce: u64,
    /// What the leader should do.
    pub action: Action,
}

/// The changes that only an operator may ask for, because each could lose data if it were made by mistake.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Starts this history on every empty replica, in a new cluster.
    Bootstrap(HistoryId),
    /// Starts a new history of a lost shard from one copy.
    Recover(Recovery),
    /// Saves the writes that wait in some outboxes, so that a recovery can skip them. Its outcome is [`Outcome::Backlogs`].
    SaveBacklogs {
        /// The shard and the number of each copy whose outbox is read.
        copies: Vec<(ShardId, CopyNumber)>,
        /// The shards that are about to be recovered.
        destinations: Vec<ShardId>,
    },
    /// Deletes a quarantined copy.
    Discard {
        /// The copy's shard.
        shard: ShardId,
        /// The copy's number on this node.
        copy: CopyNumber,
    },
    /// Makes this shard, or else every shard, refuse until it is recovered, because it has gone back to old disks.
    DeclareRestored(Option<ShardId>),
    /// Says that the leader with this number in the cluster config is gone for good.
    Excuse(NodeId),
}

/// A leader's reply to an [`Order`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The order has been carried out, and synced to the disk.
    Done,
    /// The order has another boot nonce than the node. Nothing has changed.
    Restarted,
    /// The order is unsafe or makes no sense. Nothing has changed.
    Declined(Declined),
    /// The writes have been saved, and their backlogs end here.
    Backlogs(Vec<BacklogEnd>),
}

impl Inventory {
    /// The position of each copy, and the furthest position seen of each shard.
    pub fn positions(&self) -> impl Iterator<Item = &ShardPosition> {
        self.copies.iter().map(|copy| &copy.position).chain(self.seen.iter().map(|seen| &seen.position))
    }
}
