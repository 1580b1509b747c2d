//! What the sessions of one thread see of the whole follower.

use std::cell::OnceCell;
use std::sync::Arc;

use liana_model::catalog::Catalog;
use liana_model::cluster::{NodeSpec, Topology};
use liana_model::gaps::Fate;
use liana_model::owners::SlotOwners;
use liana_model::token::{Entry, Token};
use liana_model::token_keys::TokenKeys;
use liana_model::{NodeId, RegionId, ShardId, Version};

use super::lock::ReadGuards;
use super::usage::Gauge;
use super::{PartitionView, Schema, Shared};
use crate::mutex::lock;

/// Read access to every partition's cache, and to the schema.
///
/// No partition can apply a change while a thread holds this, except between the batches of a session. So a
/// thread must hold it only while it runs sessions.
pub struct NodeView<'a> {
    pub(crate) shared: &'a Shared,
    schema: Arc<Schema>,
    /// Whether the cluster config has removed this follower.
    pub(crate) is_removed: bool,
    views: ReadGuards<'a, PartitionView>,
    /// Computed only if a cluster client needs it.
    working_owners: OnceCell<Arc<SlotOwners>>,
}

impl<'a> NodeView<'a> {
    /// Locks the published views for reading. Each thread must use its own `reader` number, below
    /// [`Settings::readers`](crate::Settings::readers).
    pub fn open(shared: &'a Shared, reader: usize) -> NodeView<'a> {
        let schema = shared.schema();
        NodeView {
            shared,
            is_removed: schema.topology.is_removed(shared.me),
            schema,
            views: shared.views.read(reader),
            working_owners: OnceCell::new(),
        }
    }

    /// Call this between batches, so that the partitions can change their views.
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

    /// The cluster config as it was when this view was opened.
    #[inline]
    pub fn topology(&self) -> &Arc<Topology> {
        &self.schema.topology
    }

    #[inline]
    pub(crate) fn is_config_confirmed(&self) -> bool {
        fail::fail_point!("cluster-file-trusted", |_| true);
        self.schema.is_config_confirmed
    }

    /// The link types as they were when this view was opened.
    #[inline]
    pub fn catalog(&self) -> &Catalog {
        &self.schema.catalog
    }

    #[inline]
    pub(crate) fn token_keys(&self) -> &TokenKeys {
        &self.shared.token_keys
    }

    pub(crate) fn sign(&self, token: Token) -> String {
        self.shared.sign(token, self.topology())
    }

    /// Like [`Shared::fate_of`], but takes no lock unless the shard's view is withdrawn.
    #[inline]
    pub(crate) fn fate_of(&self, entry: &Entry) -> Fate {
        let shard = entry.shard().filter(|shard| self.topology().shards().contains(shard));
        match shard.and_then(|shard| Some(self.of(shard)?.shard(shard))) {
            Some(shard) => shard.versions.fate_of(entry.version, entry.stamp),
            None => self.shared.fate_of(entry),
        }
    }

    pub(crate) fn owners(&self, region: RegionId) -> &SlotOwners {
        self.topology().slot_owners(region)
    }

    /// The owners among the working followers of this follower's region.
    pub(crate) fn working_owners(&self) -> &SlotOwners {
        self.working_owners.get_or_init(|| lock(&self.shared.directory).owners(self.topology(), self.me()))
    }

    /// The shard's stable version, or zero while its view is withdrawn. A low value only delays the pruning
    /// of seen versions.
    pub(crate) fn stable(&self, shard: ShardId) -> Version {
        let Some(view) = self.of(shard) else { return 0 };
        fail::fail_point!("seen-versions-pruned-early", |_| view.watermark(shard).version);
        view.shard(shard).stable
    }

    /// Returns `None` if no primary is known, or if this follower's cluster config does not have the
    /// primary's node yet.
    pub(crate) fn primary_of(&self, shard: ShardId) -> Option<&NodeSpec> {
        self.topology().nodes().get(usize::from(self.shared.route_status(shard).primary?.node))
    }

    pub(crate) fn total(&self, of: Gauge) -> usize {
        self.shared.totals.get(of)
    }
}
