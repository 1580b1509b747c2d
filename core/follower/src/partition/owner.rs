//! The interface through which a thread drives the partition that it owns.

use std::io::{self, Read, Write};
use std::sync::Arc;

use liana_model::Now;
use liana_protocol::peer::{ConnectionEvent, Message};

use super::cache_share::CacheShare;
use super::saved_cache::{self, UnusableCache};
use super::stalls::StallDetector;
use super::{Input, Output};
use crate::job::{Answer, HitCounts, PartitionJob};
use crate::monitoring::{Activity, Status};
use crate::partition::state::PartitionState;
use crate::shared::{PartitionView, Schema, Shared};

/// What more inputs than this need would have left the processor's cache again before it was used.
const MAX_PRELOADED: usize = 512;

/// One share of a follower's shards, with their cache.
///
/// All threads read the cache through a shared view. To change the cache, the owner *withdraws* that view from
/// the readers, and afterwards *publishes* it again.
///
/// In each iteration the owner calls [`handle`](Partition::handle), [`publish`](Partition::publish),
/// [`submit`](Partition::submit) for each job, [`tick`](Partition::tick) if a tick is due, and
/// [`flush`](Partition::flush). It then collects [`take_jobs`](Partition::take_jobs) and
/// [`take_output`](Partition::take_output).
pub struct Partition {
    shared: Arc<Shared>,
    number: usize,
    state: PartitionState,
    /// Sessions hold clones of this while it is published. It is changed only while it is withdrawn.
    view: Arc<PartitionView>,
    is_published: bool,
    /// The partition has been given inputs, jobs or a tick since the last flush.
    is_unflushed: bool,
    cache_share: CacheShare,
    stalls: StallDetector,
}

impl Partition {
    /// Creates the partition with that `number` in the layout. `nonce` must be random, and new at every
    /// start.
    pub fn new(shared: &Arc<Shared>, number: usize, nonce: u64, now: Now) -> Partition {
        let cache_bytes = shared.settings.cache_bytes / shared.partitions();
        let topology = shared.schema().topology.clone();
        let view =
            PartitionView::new(topology, shared.me, cache_bytes, shared.settings.unsubscribe_policy, nonce);
        let mut partition = Partition {
            shared: shared.clone(),
            number,
            state: PartitionState::new(&view, shared.clone(), number, nonce, now),
            view: Arc::new(view),
            is_published: false,
            is_unflushed: true,
            cache_share: CacheShare::default(),
            stalls: StallDetector::new(now),
        };
        partition.view.note_tick(now);
        partition.publish();
        partition
    }

    /// Writes the cache for the node's next process. Whatever has been written is of use, even if `out` fails.
    pub fn save(&mut self, out: impl Write, now: Now) -> io::Result<()> {
        saved_cache::save(self.state.context(), &self.view, out, now)
    }

    /// Takes its own shards from what any partition of an earlier process has saved, and returns the number of their entries.
    /// Call this only before the first iteration.
    pub fn restore(&mut self, saved: impl Read, now: Now) -> Result<usize, UnusableCache> {
        let (state, view) = self.withdraw();
        let restored = saved_cache::restore(state.context(), view, saved, now);
        self.publish();
        restored
    }

    /// Starts the timers again after the time that restoring has taken, which was no stall.
    pub fn end_restore(&mut self, now: Now) {
        self.stalls = StallDetector::new(now);
        self.view.note_tick(now);
        self.state.context().restart_sources(now);
    }

    /// Loads what the first few of the inputs will change into the processor's cache, so that those waits overlap.
    pub fn preload(&self, inputs: &[Input]) {
        for input in inputs.iter().take(MAX_PRELOADED) {
            if let Input::Connection(_, ConnectionEvent::Message(Message::Stream { shard, event })) = input {
                self.view.preload(*shard, event);
            }
        }
    }

    /// Applies what the leaders have sent. If there is any input but marks, the view stays withdrawn until
    /// [`Partition::publish`]. The calling thread must not hold a [`NodeView`](crate::NodeView), or it would
    /// wait for itself.
    pub fn handle(&mut self, inputs: impl IntoIterator<Item = Input>, now: Now) {
        self.hold_reads_after_a_stall(now);
        let mut stalls = self.stalls.clone();
        let take_mark = |input: &Input| {
            let &Input::ReadThrough(time) = input else { return true };
            stalls.note_mark(time);
            false
        };
        let mut inputs = inputs.into_iter().filter(take_mark).peekable();
        if inputs.peek().is_some() || self.state.has_unpublished_holds() {
            self.is_unflushed = true;
            let (state, view) = self.withdraw();
            for input in inputs {
                state.handle(input, view, now);
            }
            state.publish_holds(view);
        }
        self.stalls = stalls;
    }

    /// Gives the view back to the sessions, and then answers the reads whose fills have just arrived.
    pub fn publish(&mut self) {
        if self.is_published {
            return;
        }
        let view = Arc::get_mut(&mut self.view).expect("the view is withdrawn");
        let has_catalog = self.shared.layout.partition_of(view.topology.catalog_shard()) == self.number;
        if std::mem::take(&mut view.has_new_schema) && has_catalog {
            self.shared.set_schema(Schema::new(
                view.topology.clone(),
                view.is_config_confirmed,
                view.catalog.clone(),
            ));
        }
        self.shared.views.publish(self.number, &self.view);
        self.is_published = true;
        self.state.answer_fills(&self.view);
    }

    /// Starts a job from a session or from another partition. Its answers come out of a later
    /// [`Partition::flush`].
    #[inline]
    pub fn submit(&mut self, job: PartitionJob, now: Now) {
        self.is_unflushed = true;
        self.hold_reads_after_a_stall(now);
        self.state.submit(job, &self.view, now);
    }

    /// Runs the timers, and adjusts the cache's share of memory. Call this every [`TICK`](crate::TICK).
    pub fn tick(&mut self, now: Now) {
        self.is_unflushed = true;
        self.hold_reads_after_a_stall(now);
        self.view.note_tick(now);
        self.state.tick(&self.view, now);
        let shared = self.shared.clone();
        if let Some(limit) = self.cache_share.next_limit(&self.view.cache, self.state.usage(), &shared) {
            CacheShare::set_limit(&mut self.withdraw().1.cache, limit, &shared);
            self.publish();
        }
        shared.set_status(self.number, self.status(now));
    }

    /// Ends an iteration, and returns its answers. They must reach each session in this order.
    pub fn flush(&mut self, now: Now) -> std::vec::Drain<'_, Answer> {
        assert!(self.is_published, "the view must be published before any answer that depends on it");
        self.is_unflushed = false;
        self.state.flush(&self.view, now)
    }

    /// Whether a flush could do anything. After an iteration of nothing but hits it cannot, unless a miss is
    /// waiting and may have become due for a hedge.
    pub fn needs_flush(&self) -> bool {
        self.is_unflushed || self.state.is_busy() || self.state.has_misses()
    }

    /// Whether the partition has deferred work, so that its thread should start another iteration without
    /// sleeping.
    pub fn is_busy(&self) -> bool {
        self.state.is_busy()
    }

    /// Removes the jobs that this partition has made for other partitions.
    pub fn take_jobs(&mut self) -> std::vec::Drain<'_, PartitionJob> {
        self.state.take_jobs()
    }

    /// Removes what this partition has for the [`Dispatcher`](crate::Dispatcher).
    pub fn take_output(&mut self) -> Output {
        let connections = self.state.connections();
        Output { outgoing: connections.take_outgoing(), wanted: connections.take_wanted() }
    }

    /// Returns and resets the counts of the reads that came as jobs.
    pub fn take_hit_counts(&mut self) -> HitCounts {
        self.state.take_hit_counts()
    }

    /// Returns and resets the counters for the metrics.
    pub fn take_activity(&mut self) -> Activity {
        self.state.take_activity()
    }

    /// The present status of this partition's shards.
    pub fn status(&self, now: Now) -> Status {
        self.state.status(&self.view, now)
    }

    /// A partition that has not ticked has asked for no heartbeats, so that counts as a [stall](super::stalls) too.
    #[inline]
    fn hold_reads_after_a_stall(&mut self, now: Now) {
        if self.stalls.is_due(now) || self.view.is_unattended(now) {
            let (state, view) = self.withdraw();
            state.note_stall(view, now);
            view.note_tick(now);
            self.publish();
        }
    }

    fn withdraw(&mut self) -> (&mut PartitionState, &mut PartitionView) {
        if self.is_published {
            self.is_published = false;
            self.shared.views.withdraw(self.number);
        }
        (&mut self.state, Arc::get_mut(&mut self.view).expect("no reader holds a withdrawn view"))
    }
}
