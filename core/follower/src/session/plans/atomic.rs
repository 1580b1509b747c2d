//! `ATOMIC`: a plan whose answers must show each isolated block whole. [`liana_model::ledger`] has the rule.
//!
//! The answers are judged once all are there. If some lag, the plan makes another *attempt*, in which the reads of those shards wait for
//! the version that may bring the missing block. The others do not wait, so they are unlikely to get ahead again.

use liana_model::history::HistoryId;
use liana_model::ledger::{self, Lag, Sighting};
use liana_model::{Key, Now, ShardId, Version};
use liana_protocol::resp::{Code, ReadRequest, Reply};

use super::running::RunningPlan;
use crate::gate::Visible;
use crate::job::{ReadJob, error_reply};
use crate::session::batch::PrefetchedItem;
use crate::session::state::Session;
use crate::session::thread_state::ThreadState;
use crate::shared::NodeView;

/// After this many attempts, each waits for twice as many versions as the last. A busy shard has a new one every moment.
const PROMPT_ATTEMPTS: u8 = 8;
/// Versions are microseconds, unless a clock has been wrong.
const FIRST_BACKOFF: Version = 1000;
const LONGEST_BACKOFF: Version = 128 * FIRST_BACKOFF;
const MAX_ATTEMPTS: u8 = 64;

#[derive(Default)]
pub struct Atomic {
    pub is_on: bool,
    is_judged: bool,
    /// The encoded error with which the whole command fails.
    failure: Option<Vec<u8>>,
    attempts: u8,
    /// Those of the present attempt.
    sightings: Vec<(Sighting, HistoryId)>,
    /// What the present attempt waits for.
    lags: Vec<Lag>,
    /// For a `FRESH` command, a version of each shard that has met that option. A later attempt then needs no barrier.
    fresh: Vec<(ShardId, HistoryId, Version)>,
}

impl Atomic {
    #[inline]
    pub fn start(&mut self, options: &ReadRequest) {
        if self.is_on || options.is_atomic {
            let mut sightings = std::mem::take(&mut self.sightings);
            sightings.clear();
            *self = Atomic { is_on: options.is_atomic, sightings, ..Atomic::default() };
        }
    }

    #[inline]
    pub fn awaits_verdict(&self) -> bool {
        self.is_on && !self.is_judged
    }

    #[inline]
    pub fn failure(&self) -> Option<&[u8]> {
        self.failure.as_deref()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.sightings.capacity() * size_of::<(Sighting, HistoryId)>()
    }

    #[inline]
    pub fn note(&mut self, sighting: Sighting, history: HistoryId) {
        self.sightings.push((sighting, history));
    }

    /// A proxy needs these to tell that no item has gone back.
    pub fn write_watermarks(&self, mut reply: Reply) {
        reply.array(3 * self.sightings.len());
        self.sightings
            .iter()
            .for_each(|(it, _)| _ = reply.integer(it.key.id).integer(it.shows).integer(it.has));
    }

    #[inline]
    pub fn may_hit(&self, item: &PrefetchedItem, view: &NodeView) -> bool {
        !self.is_on
            || (view.of(item.shard).is_some_and(|view| view.ledger(item.shard).is_some())
                && item.freshness.watermark.version >= self.awaited(item.shard))
    }

    #[inline]
    pub fn note_hit(&mut self, key: Key, item: &PrefetchedItem, visible: &Visible) {
        if self.is_on {
            self.note(visible.sighting(item.shard, key, 0), item.freshness.versions.history);
        }
    }

    pub fn add_demands(&self, job: &mut ReadJob, now: Now) {
        (job.atomic_from, job.attempt) = (Some(0), self.attempts);
        job.demand.required.version = job.demand.required.version.max(self.awaited(job.shard));
        // A read that has long waited for a version asks for a barrier.
        if self.attempts > 0 {
            job.arrived_at = now.steady;
        }
    }

    #[inline]
    fn awaited(&self, shard: ShardId) -> Version {
        self.lags.iter().find(|lag| lag.0 == shard).map_or(0, |lag| lag.1)
    }

    /// Returns `None` if it cannot tell yet, because some partition's view is withdrawn.
    #[inline]
    fn find_lags(&self, view: &NodeView) -> Option<Vec<Lag>> {
        let (mut is_withdrawn, mut unknown) = (false, Vec::new());
        let lags = ledger::judge(self.sightings.iter().filter_map(|(sighting, history)| {
            let (shard, view) = (sighting.shard, view.of(sighting.shard));
            is_withdrawn |= view.is_none();
            let ledger = view
                .filter(|it| it.shard(shard).versions.history == *history)
                .and_then(|it| it.ledger(shard));
            if ledger.is_none() {
                ledger::raise(&mut unknown, shard, 0);
            }
            Some((sighting, ledger?))
        }));
        (!is_withdrawn).then_some(if unknown.is_empty() { lags } else { unknown })
    }

    /// Whether the answers of an attempt without `FRESH` are as new as those of an earlier one with it.
    fn is_fresh(&self) -> bool {
        self.sightings.iter().all(|(it, history)| {
            self.fresh
                .iter()
                .any(|&(shard, of, version)| (shard, of) == (it.shard, *history) && version <= it.has)
        })
    }

    fn note_fresh(&mut self) {
        for (sighting, history) in &self.sightings {
            if !self.fresh.iter().any(|it| (it.0, it.1) == (sighting.shard, *history)) {
                self.fresh.push((sighting.shard, *history, sighting.has));
            }
        }
    }

    #[cold]
    fn give_up(&mut self) {
        let reason = "an isolated block may have reached only some of these items here; try again";
        self.end(Some(error_reply(&Code::Unavailable.because(reason))));
    }

    fn end(&mut self, failure: Option<Vec<u8>>) {
        (self.is_judged, self.failure) = (true, failure);
    }
}

impl Session {
    /// Judges an `ATOMIC` plan that has all of its answers. Returns whether it has begun another attempt.
    #[inline]
    pub(super) fn begins_again(
        &mut self,
        running: &mut RunningPlan,
        view: &NodeView,
        thread: &mut ThreadState,
    ) -> bool {
        running.atomic.awaits_verdict()
            && running.run.reads().is_empty()
            && self.judge_attempt(running, view, thread)
    }

    #[inline(never)]
    fn judge_attempt(
        &mut self,
        running: &mut RunningPlan,
        view: &NodeView,
        thread: &mut ThreadState,
    ) -> bool {
        let now = thread.now;
        let RunningPlan { plan, run, atomic, deadline, .. } = running;
        if let Some(error) = run.first_failure() {
            atomic.end(Some(error.into()));
            return false;
        }
        let Some(mut lags) = atomic.find_lags(view) else {
            // The plan stays ready, and is judged in a later iteration.
            self.plans.give_way();
            if now.steady >= *deadline {
                atomic.give_up();
            }
            return false;
        };
        let is_fresh = &mut plan.options.freshness.fresh;
        let lacks_barrier = !*is_fresh && !atomic.fresh.is_empty() && !atomic.is_fresh();
        if lags.is_empty() && !lacks_barrier {
            atomic.end(None);
            return false;
        }
        thread.activity.atomic_repeats += u64::from(atomic.attempts == 0);
        atomic.attempts += 1;
        if now.steady >= *deadline || atomic.attempts == MAX_ATTEMPTS {
            atomic.give_up();
            return false;
        }
        if std::mem::replace(is_fresh, lacks_barrier) {
            atomic.note_fresh();
        }
        if let Some(slow_attempts) = atomic.attempts.checked_sub(PROMPT_ATTEMPTS) {
            let backoff = (FIRST_BACKOFF << slow_attempts.min(16)).min(LONGEST_BACKOFF);
            lags.iter_mut().for_each(|(_, version)| *version = version.saturating_add(backoff));
        }
        atomic.lags = lags;
        atomic.sightings.clear();
        running.begin_attempt();
        true
    }
}
