//! What the sessions of one thread see of the whole follower.

use std::cell::OnceCell;
use std::sync::Arc;

use liana_model::catalog::Catalog;
use liana_model::cluster::{NodeSpec, Topology};
use liana_model::owners::SlotOwners;
use liana_model::{NodeId, RegionId, ShardId, Version};

use super::lock::ReadGuards;
use super::usage::Gauge;
use super::{PartitionView, Schema, Shared, lock};

/// It holds up every partition's owner, so a thread must not keep it while it does anything but run sessions.
pub struct NodeView<'a> {
    shared: &'a Shared,
    schema: Arc<Schema>,
    views: ReadGuards<'a, PartitionView>,
    /// Fetched only if a cluster client needs it.
    working_owners: OnceCell<Arc<SlotOwners>>,
}

impl<'a> NodeView<'a> {
    /// Each thread has a `reader` number of its own.
    pub fn open(shared: &'a Shared, reader: usize) -> NodeView<'a> {
        NodeView {
            shared,
            schema: shared.schema(),
            views: shared.views.read(reader),
            working_owners: OnceCell::new(),
        }
    }

    /// To be called between batches, so that the owners can change their views.
    #[inline]
    pub(crate) fn renew(&mut self) {
        self.views.renew();
    }

    /// Returns `None` while the view of the shard's partition is being changed.
    #[inline]
    pub(crate) fn of(&self, shard: ShardId) -> Option<&PartitionView> {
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

    pub(crate) fn owners(&self, region: RegionId) -> &SlotOwners {
        self.schema.owners(region)
    }

    /// The owners among the working followers of this follower's region.
    pub(crate) fn working_owners(&self) -> &SlotOwners {
        self.working_owners.get_or_init(|| {
            let all = self.owners(self.topology().region_of(self.me()));
            lock(&self.shared.directory).owners(all, self.topology().epoch(), self.me())
        })
    }

    /// It may be lower than the truth, which only puts off the pruning of a record.
    pub(crate) fn stable(&self, shard: ShardId) -> Version {
        let Some(view) = self.of(shard) else { return 0 };
        fail::fail_point!("seen-versions-pruned-early", |_| view.watermark(shard).version);
        view.shard(shard).stable
    }

    /// A node may come to lead a moment before this follower has the shape that names it.
    pub(crate) fn primary_of(&self, shard: ShardId) -> Option<&NodeSpec> {
        self.topology().nodes().get(usize::from(self.shared.route_status(shard).primary?.node))
    }

    pub(crate) fn total(&self, of: Gauge) -> usize {
        self.shared.totals.get(of)
    }
}
