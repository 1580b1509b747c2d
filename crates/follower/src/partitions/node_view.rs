//! What the sessions of one thread see of the whole follower.

use std::sync::Arc;

use liana_graph::catalog::Catalog;
use liana_graph::cluster::{NodeSpec, Topology};
use liana_graph::owners::Owners;
use liana_graph::{NodeId, RegionId, ShardId, Version};

use super::lock::Held;
use super::shared::{Schema, Shared};
use super::usage::Use;
use crate::view::View;

/// It holds up every partition's owner, so a thread must not keep it while it does anything but run sessions.
pub struct NodeView<'a> {
    shared: &'a Shared,
    schema: Arc<Schema>,
    views: Held<'a, View>,
}

impl<'a> NodeView<'a> {
    /// Each thread has a `reader` number of its own.
    pub fn open(shared: &'a Shared, reader: usize) -> NodeView<'a> {
        NodeView { shared, schema: shared.schema(), views: shared.views.read(reader) }
    }

    /// To be called between batches, so that the owners can change their views.
    #[inline]
    pub(crate) fn renew(&mut self) {
        self.views.renew();
    }

    /// Returns `None` while the view of the shard's partition is being changed.
    #[inline]
    pub(crate) fn of(&self, shard: ShardId) -> Option<&View> {
        self.views.get(self.shared.layout.partition_of(shard))
    }

    pub(crate) fn me(&self) -> NodeId {
        self.shared.me
    }

    #[inline]
    pub fn topology(&self) -> &Arc<Topology> {
        &self.schema.topology
    }

    #[inline]
    pub fn catalog(&self) -> &Catalog {
        &self.schema.catalog
    }

    pub(crate) fn owners(&self, region: RegionId) -> &Owners {
        self.schema.owners(region)
    }

    /// It may be lower than the truth, which only puts off the pruning of a record.
    pub(crate) fn stable(&self, shard: ShardId) -> Version {
        self.of(shard).map_or(0, |view| view.shard(shard).stable)
    }

    /// A node may come to lead a moment before this follower has the shape that names it.
    pub(crate) fn leader_of(&self, shard: ShardId) -> Option<&NodeSpec> {
        self.topology().nodes().get(usize::from(self.shared.standing(shard).lead?.node))
    }

    pub(crate) fn total(&self, of: Use) -> usize {
        self.shared.totals.get(of)
    }
}
