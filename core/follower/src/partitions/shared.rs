//! All that a follower's threads share in memory.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock};

use liana_model::catalog::Catalog;
use liana_model::cluster::Topology;
use liana_model::owners::SlotOwners;
use liana_model::{Millis, NodeId, RegionId, ShardId};
use liana_protocol::peer::Primary;

use super::directory::Directory;
use super::layout::Layout;
use super::lock::Locks;
use super::usage::{Totals, Use};
use crate::interest::Interest;
use crate::job::{Job, Work};
use crate::outage::Outage;
use crate::status::Status;
use crate::unsubscribe_policy::UnsubscribePolicy;
use crate::view::View;
use crate::write_window::Window;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For all partitions together.
    pub cache_bytes: usize,
    /// For the writes that are unanswered, in all partitions together.
    pub write_bytes: usize,
    /// How much work a near leader is [given at once](crate::reads::Admission), and how large a page of an answer is.
    pub window_bytes: usize,
    pub page_bytes: usize,
    /// How many threads run sessions.
    pub readers: usize,
    pub interest: Interest,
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
            interest: Interest::Everything,
            unsubscribe_policy: UnsubscribePolicy::default(),
        }
    }
}

pub struct Shared {
    pub(crate) me: NodeId,
    pub(crate) layout: Layout,
    pub(crate) settings: Settings,
    pub(super) views: Locks<View>,
    schema: RwLock<Arc<Schema>>,
    pub(super) directory: Arc<Mutex<Directory>>,
    /// There is one for each shard.
    standings: Box<[Mutex<Standing>]>,
    /// For each partition, as of its last tick.
    statuses: Box<[Mutex<Status>]>,
    pub(crate) totals: Totals,
    pub(crate) write_window: Window,
    /// The part of the cache's memory that no partition has.
    pub(super) spare_cache_bytes: AtomicUsize,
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
pub(crate) struct Standing {
    pub lead: Option<Primary>,
    pub has_route: bool,
    /// Set if the shard is not about to get a route.
    pub outage: Option<Outage>,
    pub is_cut_off: bool,
}

impl Schema {
    pub(super) fn new(topology: Arc<Topology>, catalog: Catalog) -> Arc<Schema> {
        let owners = topology.regions().iter().map(|_| OnceLock::new()).collect();
        Arc::new(Schema { topology, catalog, owners })
    }

    /// The slots' owners take a millisecond to compute, so they are kept for as long as the shape stays.
    pub(super) fn updated(&self, topology: Arc<Topology>, catalog: Catalog) -> Arc<Schema> {
        match Arc::ptr_eq(&topology, &self.topology) {
            true => Arc::new(Schema { topology, catalog, owners: self.owners.clone() }),
            false => Schema::new(topology, catalog),
        }
    }

    pub(super) fn owners(&self, region: RegionId) -> &SlotOwners {
        self.owners[usize::from(region)].get_or_init(|| SlotOwners::new(&self.topology, region))
    }
}

impl Shared {
    pub fn new(topology: Arc<Topology>, me: NodeId, layout: Layout, settings: Settings) -> Arc<Shared> {
        Arc::new(Shared {
            me,
            views: Locks::new(layout.partitions(), settings.readers),
            standings: topology.shards().map(|_| Mutex::default()).collect(),
            statuses: (0..layout.partitions()).map(|_| Mutex::default()).collect(),
            schema: RwLock::new(Schema::new(topology, Catalog::default())),
            directory: Arc::default(),
            totals: Totals::default(),
            write_window: Window::default(),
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
    pub fn partition_for(&self, job: &Job) -> usize {
        let shard = match &job.0 {
            Work::Read(read) => read.shard,
            Work::Write(write) => write.shard,
            Work::Scan(scan) => scan.request.scan.shard,
            Work::Wake(shard) | Work::Hurry(shard, _) | Work::Acknowledge(shard, _) => *shard,
            Work::Retry { partition } => return *partition,
        };
        self.layout.partition_of(shard)
    }

    pub fn schema(&self) -> Arc<Schema> {
        self.schema.read().expect("a panic ends the process").clone()
    }

    pub(super) fn set_schema(&self, schema: Arc<Schema>) {
        *self.schema.write().expect("a panic ends the process") = schema;
    }

    pub(crate) fn standing(&self, shard: ShardId) -> Standing {
        *lock(&self.standings[usize::from(shard)])
    }

    /// Returns the one that it replaces.
    pub(crate) fn set_standing(&self, shard: ShardId, standing: Standing) -> Standing {
        std::mem::replace(&mut lock(&self.standings[usize::from(shard)]), standing)
    }

    pub(super) fn set_status(&self, partition: usize, status: Status) {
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
        (self.totals.get(Use::MissWait) / self.totals.get(Use::MissWaits).max(1)) as Millis
    }

    pub fn cache_bytes(&self) -> usize {
        self.totals.get(Use::CacheBytes)
    }

    pub fn cache_entries(&self) -> usize {
        self.totals.get(Use::CacheEntries)
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
