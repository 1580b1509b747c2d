//! `ATOMIC`: a plan whose answers must show each isolated block whole. [`liana_model::ledger`] has the rule.
//!
//! The answers are judged once all are there. If some lag, the plan makes another *attempt*, in which the reads of those items wait for
//! the version that may bring the missing block. The first attempt is mostly the last, so it takes hits and keeps nothing. The later ones
//! read through the partitions. They [keep](super::kept) the answers that do not lag, and take the [earliest
//! state](crate::reads::OldStates) that will do for the others. So they rise to the first states that are whole, and chase no newer block.

use liana_model::history::HistoryId;
use liana_model::ledger::{self, Lag, Ledger, Sighting};
use liana_model::query::Query;
use liana_model::{Key, Map, Now, ShardId, Version};
use liana_plan::{Plan, Run};
use liana_protocol::resp::{Code, ReadRequest, Reply};

use super::kept::{KeptAnswers, Sighted};
use super::running::RunningPlan;
use crate::gate::Visible;
use crate::job::{ReadJob, error_reply};
use crate::session::batch::PrefetchedItem;
use crate::session::state::Session;
use crate::session::thread_state::ThreadState;
use crate::shared::NodeView;

/// After this many waits, each is for twice as many versions as the last. A busy shard has a new one every moment.
const PROMPT_WAITS: u8 = 8;
/// Versions are microseconds, unless a clock has been wrong.
const FIRST_BACKOFF: Version = 1000;
const LONGEST_BACKOFF: Version = 128 * FIRST_BACKOFF;
const MAX_ATTEMPTS: u8 = u8::MAX;

#[derive(Default)]
pub struct Atomic {
    pub is_on: bool,
    is_judged: bool,
    /// The encoded error with which the whole command fails.
    failure: Option<Vec<u8>>,
    attempts: u8,
    /// Those of the present attempt.
    sightings: Vec<Sighted>,
    kept: KeptAnswers,
    /// The versions that the present attempt's reads wait for.
    awaited: Map<Key, Version>,
    /// How many attempts have waited for a stream.
    waits: u8,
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
        self.sightings.capacity() * size_of::<Sighted>()
            + self.awaited.capacity() * size_of::<Lag>()
            + self.kept.bytes()
    }

    #[inline]
    pub fn note(&mut self, sighting: Sighting, history: HistoryId, round: u8) {
        let sighted = Sighted { sighting, history, round, watermark: sighting.has };
        self.sightings.push(sighted);
        if self.attempts > 0 {
            self.kept.add(sighted);
        }
    }

    /// The reply must follow its [sighting](Atomic::note).
    #[inline]
    pub fn note_reply(&mut self, read: &(Key, Query), reply: &[u8]) {
        if self.attempts > 0 {
            self.kept.add_reply(read, reply);
        }
    }

    /// Answers the reads with these indexes, which are of one item, as the last attempt did. Returns false if it must be read again.
    #[inline]
    pub fn answer_again(&mut self, plan: &Plan, run: &mut Run, reads: &[u16]) -> bool {
        if self.attempts == 0 {
            return false;
        }
        let read = |&index: &u16| &run.reads()[usize::from(index)];
        let queries = reads.iter().map(|index| &read(index).1);
        let Some((sighted, replies)) = self.kept.find(read(&reads[0]).0, run.round(), queries) else {
            return false;
        };
        self.sightings.push(sighted);
        for (&index, reply) in reads.iter().zip(replies) {
            run.answer_from_reply(plan, index.into(), reply);
        }
        true
    }

    /// A proxy needs these to tell that no item has gone back.
    pub fn write_watermarks(&self, mut reply: Reply) {
        reply.array(3 * self.sightings.len());
        for Sighted { sighting, watermark, .. } in &self.sightings {
            reply.integer(sighting.key.id).integer(sighting.shows).integer(*watermark);
        }
    }

    #[inline]
    pub fn may_hit(&self, item: &PrefetchedItem, view: &NodeView) -> bool {
        !self.is_on
            || (self.attempts == 0 && view.of(item.shard).is_some_and(|it| it.ledger(item.shard).is_some()))
    }

    #[inline]
    pub fn note_hit(&mut self, key: Key, item: &PrefetchedItem, visible: &Visible, round: u8) {
        if self.is_on {
            self.note(visible.sighting(item.shard, key, 0), item.freshness.versions.history, round);
        }
    }

    pub fn add_demands(&self, job: &mut ReadJob, now: Now) {
        (job.atomic_from, job.attempt) = (Some(0), self.attempts);
        if self.attempts > 0 {
            let awaited = self.awaited.get(&job.key).copied().unwrap_or(0);
            job.demand.required.version = job.demand.required.version.max(awaited);
            job.old_state_from = self.kept.floor(job.key).unwrap_or(Version::MAX);
            // A read that has long waited for a version asks for a barrier.
            job.arrived_at = now.steady;
        }
    }

    /// Returns `None` if it cannot tell yet, because some partition's view is withdrawn.
    #[inline]
    fn find_lags(&self, view: &NodeView) -> Option<Verdict> {
        let (mut is_withdrawn, mut lacks_ledger) = (false, false);
        let lags = ledger::judge(self.sightings.iter().filter_map(|sighted| {
            let ledger = ledger_of(sighted, view);
            is_withdrawn |= ledger.is_none() && view.of(sighted.sighting.shard).is_none();
            lacks_ledger |= ledger.is_none();
            Some((&sighted.sighting, ledger?))
        }));
        (!is_withdrawn).then_some(Verdict { lags, lacks_ledger })
    }

    /// Prepares the attempt that follows such a verdict.
    fn prepare_attempt(&mut self, lags: Vec<Lag>, view: &NodeView) {
        self.kept.retain(self.sightings.drain(..).map(|mut sighted| {
            ledger_of(&sighted, view).into_iter().for_each(|ledger| ledger.renew(&mut sighted.sighting));
            sighted
        }));
        let slow_waits = self.waits.checked_sub(PROMPT_WAITS);
        let backoff = slow_waits.map_or(0, |waits| (FIRST_BACKOFF << waits.min(16)).min(LONGEST_BACKOFF));
        self.awaited.clear();
        let mut has_wait = false;
        for (key, version) in lags {
            self.kept.reject(key, version);
            let shard = view.topology().shard_of(key.id);
            let must_wait = view.of(shard).is_none_or(|it| it.watermark(shard).version < version);
            has_wait |= must_wait;
            let awaited = self.awaited.entry(key).or_default();
            *awaited = version.saturating_add(if must_wait { backoff } else { 0 }).max(*awaited);
        }
        self.waits += u8::from(has_wait);
    }

    /// Whether the answers of an attempt without `FRESH` are as new as those of an earlier one with it.
    fn is_fresh(&self) -> bool {
        self.sightings.iter().all(|it| {
            self.fresh.iter().any(|&(shard, history, version)| {
                (shard, history) == (it.sighting.shard, it.history) && version <= it.watermark
            })
        })
    }

    fn note_fresh(&mut self) {
        for &Sighted { sighting, history, watermark, .. } in &self.sightings {
            if !self.fresh.iter().any(|it| (it.0, it.1) == (sighting.shard, history)) {
                self.fresh.push((sighting.shard, history, watermark));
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

struct Verdict {
    lags: Vec<Lag>,
    /// Some shard's stream has been replaced, so its answers could not be judged.
    lacks_ledger: bool,
}

#[inline]
fn ledger_of<'v>(sighted: &Sighted, view: &'v NodeView) -> Option<&'v Ledger> {
    let shard = sighted.sighting.shard;
    view.of(shard).filter(|it| it.shard(shard).versions.history == sighted.history)?.ledger(shard)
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
        let Some(Verdict { lags, lacks_ledger }) = atomic.find_lags(view) else {
            // The plan stays ready, and is judged in a later iteration.
            self.plans.give_way();
            if now.steady >= *deadline {
                atomic.give_up();
            }
            return false;
        };
        let is_fresh = &mut plan.options.freshness.fresh;
        let lacks_barrier = !*is_fresh && !atomic.fresh.is_empty() && !atomic.is_fresh();
        if lags.is_empty() && !lacks_ledger && !lacks_barrier {
            atomic.end(None);
            return false;
        }
        thread.activity.atomic_repeats += u64::from(atomic.attempts == 0);
        atomic.attempts += 1;
        if now.steady >= *deadline || atomic.attempts == MAX_ATTEMPTS {
            atomic.give_up();
            return false;
        }
        let was_fresh = std::mem::replace(is_fresh, lacks_barrier);
        if was_fresh {
            atomic.note_fresh();
        }
        if was_fresh || lacks_barrier || lacks_ledger {
            atomic.kept = KeptAnswers::default();
        }
        atomic.prepare_attempt(lags, view);
        running.begin_attempt();
        true
    }
}
