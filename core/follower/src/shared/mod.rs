//! All that a follower's threads share in memory.

pub(crate) mod directory;
mod layout;
mod lock;
mod node_view;
mod partition_view;
mod usage;
mod write_window;

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock};

use liana_model::catalog::Catalog;
use liana_model::cluster::Topology;
use liana_model::owners::SlotOwners;
use liana_model::{Millis, NodeId, RegionId, ShardId, Version};
use liana_protocol::peer::Primary;

use self::directory::FollowerDirectory;
pub use self::layout::PartitionLayout;
use self::lock::BigReaderLocks;
pub use self::node_view::NodeView;
pub(crate) use self::partition_view::{ItemState, PartitionView, ShardFreshness};
use self::usage::Totals;
pub(crate) use self::usage::{Gauge, Usage};
use self::write_window::WriteWindow;
use crate::job::{JobKind, PartitionJob};
use crate::monitoring::Status;
use crate::source::Outage;
use crate::subscriptions::{StreamPolicy, UnsubscribePolicy};

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For all partitions together.
    pub cache_bytes: usize,
    /// For the writes that are unanswered, in all partitions together.
    pub write_bytes: usize,
    /// How much work a near leader is [given at once](crate::admission::Admission), and how large a page of an answer is.
    pub window_bytes: usize,
    pub page_bytes: usize,
    /// How many threads run sessions.
    pub readers: usize,
    pub stream_policy: StreamPolicy,
    pub unsubscribe_policy: UnsubscribePolicy,
}

impl Settings {
    pub fn for_one_thread(cache_bytes: usize) -> Settings {
        Settings {
            cache_bytes,
            write_bytes: 256 << 20,
            window_bytes: 4 << 20,
            page_bytes: 1 << 20,
            readers: 1,
            stream_policy: StreamPolicy::AllShards,
            unsubscribe_policy: UnsubscribePolicy::default(),
        }
    }
}

pub struct Shared {
    pub(crate) me: NodeId,
    pub(crate) layout: PartitionLayout,
    pub(crate) settings: Settings,
    pub(crate) views: BigReaderLocks<PartitionView>,
    schema: RwLock<Arc<Schema>>,
    pub(crate) directory: Arc<Mutex<FollowerDirectory>>,
    /// There is one for each shard.
    route_statuses: Box<[Mutex<RouteStatus>]>,
    /// For each partition, as of its last tick.
    statuses: Box<[Mutex<Status>]>,
    pub(crate) totals: Totals,
    pub(crate) write_window: WriteWindow,
    /// The part of the cache's memory that no partition has.
    pub(crate) spare_cache_bytes: AtomicUsize,
}

/// What a command is parsed against.
pub struct Schema {
    pub topology: Arc<Topology>,
    pub catalog: Catalog,
    /// For each region, once a client has asked.
    owners: Arc<[OnceLock<SlotOwners>]>,
}

/// What other threads may know of a shard's source. It is at most one tick old.
#[derive(Clone, Copy, Default)]
pub(crate) struct RouteStatus {
    pub primary: Option<Primary>,
    pub has_route: bool,
    /// Set if the shard is not about to get a route.
    pub outage: Option<Outage>,
    pub is_cut_off: bool,
    /// The replica whose stream is open, and the version to which the stream has brought the follower.
    pub source: Option<NodeId>,
    pub version: Version,
}

impl Schema {
    pub(crate) fn new(topology: Arc<Topology>, catalog: Catalog) -> Arc<Schema> {
        let owners = topology.regions().iter().map(|_| OnceLock::new()).collect();
        Arc::new(Schema { topology, catalog, owners })
    }

    /// The slots' owners take a millisecond to compute, so they are kept for as long as the shape stays.
    pub(crate) fn updated(&self, topology: Arc<Topology>, catalog: Catalog) -> Arc<Schema> {
        match Arc::ptr_eq(&topology, &self.topology) {
            true => Arc::new(Schema { topology, catalog, owners: self.owners.clone() }),
            false => Schema::new(topology, catalog),
        }
    }

    pub(crate) fn owners(&self, region: RegionId) -> &SlotOwners {
        self.owners[usize::from(region)].get_or_init(|| SlotOwners::new(&self.topology, region))
    }
}

impl Shared {
    pub fn new(
        topology: Arc<Topology>,
        me: NodeId,
        layout: PartitionLayout,
        settings: Settings,
    ) -> Arc<Shared> {
        Arc::new(Shared {
            me,
            views: BigReaderLocks::new(layout.partitions(), settings.readers),
            route_statuses: topology.shards().map(|_| Mutex::default()).collect(),
            statuses: (0..layout.partitions()).map(|_| Mutex::default()).collect(),
            schema: RwLock::new(Schema::new(topology, Catalog::default())),
            directory: Arc::default(),
            totals: Totals::default(),
            write_window: WriteWindow::default(),
            spare_cache_bytes: AtomicUsize::new(0),
            layout,
            settings,
        })
    }

    pub fn partitions(&self) -> usize {
        self.layout.partitions()
    }

    /// The partition that must be given the job.
    #[inline]
    pub fn partition_for(&self, job: &PartitionJob) -> usize {
        let shard = match &job.0 {
            JobKind::Read(read) => read.shard,
            JobKind::Write(write) => write.shard,
            JobKind::Scan(scan) => scan.request.scan.shard,
            JobKind::Feed(feed) => feed.request.streams[0].0,
            JobKind::Activate(shard)
            | JobKind::AwaitWatermark(shard, _)
            | JobKind::Acknowledge(shard, _)
            | JobKind::AcknowledgeBlock(shard, _) => *shard,
            JobKind::Retry { partition } => return *partition,
        };
        self.layout.partition_of(shard)
    }

    pub fn schema(&self) -> Arc<Schema> {
        self.schema.read().expect("a panic ends the process").clone()
    }

    pub(crate) fn set_schema(&self, schema: Arc<Schema>) {
        *self.schema.write().expect("a panic ends the process") = schema;
    }

    pub(crate) fn route_status(&self, shard: ShardId) -> RouteStatus {
        *lock(&self.route_statuses[usize::from(shard)])
    }

    /// Returns the one that it replaces.
    pub(crate) fn set_route_status(&self, shard: ShardId, route_status: RouteStatus) -> RouteStatus {
        std::mem::replace(&mut lock(&self.route_statuses[usize::from(shard)]), route_status)
    }

    pub(crate) fn set_status(&self, partition: usize, status: Status) {
        *lock(&self.statuses[partition]) = status;
    }

    /// Whether every shard that is awake streams from the nearest replica, and is led from its home.
    pub fn is_ready(&self) -> bool {
        self.statuses.iter().all(|status| lock(status).is_ready)
    }

    /// The status of the whole node, as of each partition's last tick.
    pub fn status(&self) -> Status {
        Status::sum(self.statuses.iter().map(|status| lock(status).clone()))
    }

    /// The mean among the partitions whose misses are being answered.
    pub(crate) fn miss_wait(&self) -> Millis {
        (self.totals.get(Gauge::MissWait) / self.totals.get(Gauge::MissWaits).max(1)) as Millis
    }

    pub fn cache_bytes(&self) -> usize {
        self.totals.get(Gauge::CacheBytes)
    }

    pub fn cache_entries(&self) -> usize {
        self.totals.get(Gauge::CacheEntries)
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
