//! The state that the sessions of one thread share.

use liana_model::{Millis, Now};

use super::batch::Batch;
use super::pipeline_limits::PipelineLimits;
use super::plans::running::SparePlans;
use super::sampler::Sampler;
use super::time_slice::{Micros, TimeSlice};
use crate::job::{ClientId, HitCounts, PartitionJob};
use crate::monitoring::{Activity, CommandCounters};
use crate::overload::Overload;
use crate::shared::{Gauge, Shared};

/// Fewer reads than this may be queued only because their connection is new.
const LONG_QUEUE: usize = 64;

/// The clock, outgoing jobs, counters and load shedder of one thread. It is passed to every call that runs a
/// session.
#[derive(Default)]
pub struct ThreadState {
    /// The time of the present iteration. The caller must keep it up to date.
    pub now: Now,
    /// New jobs, which the caller must pass to their partitions in this order.
    pub jobs: Vec<PartitionJob>,
    /// The hits that sessions have answered by themselves.
    pub hit_counts: HitCounts,
    /// Samples of the items that are read, from which hot items are reported.
    pub sampler: Sampler,
    /// The commands that sessions have shed or have found slow.
    pub activity: Activity,
    /// The answered commands of each kind.
    pub commands: CommandCounters,
    /// How long the thread was kept from its sockets before the present iteration. New input may have waited that long.
    pub stall: Millis,
    /// The clients that have given a wrong password. The caller must take them, to count and log them.
    pub failed_logins: Vec<ClientId>,
    /// Spreads new objects over the shards of their home region. It should start at a random value.
    pub placement_counter: u64,
    pub(super) batch: Batch,
    pub(super) spare_plans: SparePlans,
    pub(super) overload: Overload,
    /// The limits for the session that is about to be run.
    pub pipeline_limits: PipelineLimits,
    /// The time slice of the session that is running.
    pub time_slice: TimeSlice,
}

impl ThreadState {
    /// Call this after each iteration, with its length. Input that arrived just after the iteration began has
    /// waited that long.
    pub fn note_iteration(&mut self, length: Millis, shared: &Shared) {
        self.overload.note_iteration(length, &shared.miss_waits, self.now);
    }

    /// Call this whenever the thread has had nothing to do. A thread that never sleeps counts as overloaded once its waits are long.
    #[inline]
    pub fn note_sleep(&mut self, length: Micros) {
        self.overload.note_sleep(length);
    }

    /// Whether reads are being shed, or wait for room in a leader's window. Any further delay then costs throughput.
    pub fn is_falling_behind(&self, shared: &Shared) -> bool {
        self.overload.is_shedding(self.now) || shared.totals.get(Gauge::Queued) >= LONG_QUEUE
    }
}
