//! What a store knows of the nodes that lack [disk space](super::disk_space).

use std::collections::{BTreeMap, BTreeSet};

use liana_model::NodeId;

use crate::replica::writes::feed_allowance::FeedAllowances;

/// What a store knows about the leaders' disks.
#[derive(Default)]
pub struct DiskSpace {
    pub(super) is_nearly_full: bool,
    /// The free bytes of its own disk, if it has been told.
    pub(super) free: Option<u64>,
    /// How many of those it may take before the disk needs its reserve.
    pub(super) usable: Option<u64>,
    /// How many it may take before the disk is nearly full.
    pub(super) room: Option<u64>,
    /// Whether the disk of each connected leader is nearly full.
    pub(super) peers: BTreeMap<NodeId, bool>,
    /// The other leaders that are said to be nearly full, each with the age in ticks of its own last word.
    pub(super) rumours: BTreeMap<NodeId, u64>,
    /// The voters of other shards that a write has needed while they were not connected, each with the tick of the first
    /// such write.
    pub(super) sought_since: BTreeMap<NodeId, u64>,
    /// Those of them that are to be dialled at the next tick.
    pub(super) to_dial: BTreeSet<NodeId>,
    pub(super) feed_allowances: FeedAllowances,
}
