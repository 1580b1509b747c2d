//! One partition, as its owner drives it. A turn is: [`Partition::handle`], [`Partition::publish`], any number of jobs, a tick
//! if one is due, and [`Partition::flush`].

use std::sync::Arc;

use liana_model::Now;

use super::cache_share::CacheShare;
use super::{Input, Output};
use crate::job::{Answer, HitCounts, PartitionJob};
use crate::monitoring::{Activity, Status};
use crate::partition::state::PartitionState;
use crate::shared::{PartitionView, Shared};

pub struct Partition {
    shared: Arc<Shared>,
    number: usize,
    state: PartitionState,
    view: Arc<PartitionView>,
    is_published: bool,
    /// The partition has been given inputs, jobs or a tick since the last flush.
    is_unflushed: bool,
    cache_share: CacheShare,
}

impl Partition {
    /// `nonce` must be random, and new at every start.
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
        };
        partition.publish();
        partition
    }

    /// Leaves the view withdrawn from the sessions, until [`Partition::publish`].
    pub fn handle(&mut self, inputs: impl IntoIterator<Item = Input>, now: Now) {
        let mut inputs = inputs.into_iter().peekable();
        if inputs.peek().is_some() {
            self.is_unflushed = true;
            let (state, view) = self.withdraw();
            inputs.for_each(|input| state.handle(input, view, now));
        }
    }

    pub fn publish(&mut self) {
        if self.is_published {
            return;
        }
        let view = Arc::get_mut(&mut self.view).expect("the view is withdrawn");
        let has_catalog = self.shared.layout.partition_of(view.topology.catalog_shard()) == self.number;
        if std::mem::take(&mut view.has_new_schema) && has_catalog {
            self.shared.set_schema(self.shared.schema().updated(view.topology.clone(), view.catalog.clone()));
        }
        self.shared.views.publish(self.number, &self.view);
        self.is_published = true;
        self.state.answer_fills(&self.view);
    }

    #[inline]
    pub fn submit(&mut self, job: PartitionJob, now: Now) {
        self.is_unflushed = true;
        self.state.submit(job, &self.view, now);
    }

    /// To be called every [`TICK`](crate::TICK).
    pub fn tick(&mut self, now: Now) {
        self.is_unflushed = true;
        self.state.tick(&self.view, now);
        let shared = self.shared.clone();
        if let Some(limit) = self.cache_share.next_limit(&self.view.cache, self.state.usage(), &shared) {
            CacheShare::set_limit(&mut self.withdraw().1.cache, limit, &shared);
            self.publish();
        }
        shared.set_status(self.number, self.status(now));
    }

    /// Ends a turn. The answers must reach each session in this order.
    pub fn flush(&mut self, now: Now) -> std::vec::Drain<'_, Answer> {
        assert!(self.is_published, "an answer may tell of what only the new view or catalog has");
        self.is_unflushed = false;
        self.state.flush(&self.view, now)
    }

    /// Whether a flush could do anything. After a turn of nothing but hits it cannot, unless a miss is waiting, since
    /// that may have become due for a hedge.
    pub fn needs_flush(&self) -> bool {
        self.is_unflushed || self.state.is_busy() || self.state.has_misses()
    }

    /// Whether it should be given another turn at once.
    pub fn is_busy(&self) -> bool {
        self.state.is_busy()
    }

    /// The jobs that the turn has left for other partitions.
    pub fn take_jobs(&mut self) -> std::vec::Drain<'_, PartitionJob> {
        self.state.take_jobs()
    }

    pub fn take_output(&mut self) -> Output {
        let connections = self.state.connections();
        Output { outgoing: connections.take_outgoing(), wanted: connections.take_wanted() }
    }

    /// Counts the reads that came as jobs, since the last call.
    pub fn take_hit_counts(&mut self) -> HitCounts {
        self.state.take_hit_counts()
    }

    /// Returns what has been counted since the last call.
    pub fn take_activity(&mut self) -> Activity {
        self.state.take_activity()
    }

    pub fn status(&self, now: Now) -> Status {
        self.state.status(&self.view, now)
    }

    fn withdraw(&mut self) -> (&mut PartitionState, &mut PartitionView) {
        if std::mem::take(&mut self.is_published) {
            self.shared.views.withdraw(self.number);
        }
        (&mut self.state, Arc::get_mut(&mut self.view).expect("no reader holds a withdrawn view"))
    }
}
