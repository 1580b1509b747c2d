//! One turn of a plan: looks for its reads in the cache, in batches, until it must wait or has ended.
//!
//! All of a round's reads of one item must be answered from one version, and the cache may change between two batches. So
//! those reads are taken together. They share one lookup, and are all hits or all parts of one job.

use liana_model::format::Format;
use liana_model::limit::Limit;
use liana_model::query::{MAX_IDS_ASKED, Query};
use liana_model::{Key, Now};
use liana_protocol::peer::first_format_of;
use liana_protocol::resp::{Code, Error};

use super::read_id;
use super::running::RunningPlan;
use crate::job::{ReadJob, error_reply};
use crate::session::batch::{self, PrefetchedItem, PrefetchedItems, ReadOptions};
use crate::session::input::COMMAND_BYTES;
use crate::session::newcomer::no_config_yet;
use crate::session::reads::{BATCH_ITEMS, LARGE_ITEM, charge_queries, too_busy};
use crate::session::state::Session;
use crate::session::thread_state::ThreadState;
use crate::shared::{NodeView, PartitionView};
use crate::timeouts::LATE_ROUNDS;

/// Encoding this many bytes is as much work as finding an item.
const ITEM_BYTES: usize = 1024;

/// A turn can end only between two batches.
const BATCH: Limit = Limit::new("a plan's batch", BATCH_ITEMS, 1);

const _: () = assert!(liana_plan::MAX_STEPS * liana_plan::MAX_IDS <= MAX_IDS_ASKED);

impl Session {
    /// Leaves the misses in [`RunningPlan::deferred`], and returns the number of hits.
    pub(super) fn take_turn(
        &mut self,
        running: &mut RunningPlan,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> u64 {
        let mut hits = 0;
        running.advance();
        while running.has_reads_to_look_for() || self.begins_again(running, view, thread) {
            if running.looked_for == 0 {
                thread.sampler.observe(running.run.reads());
            }
            view.renew();
            self.bulk_loads.begin_batch(view.shared.bulk_loads.latest());
            hits += self.look_for_batch(running, view, thread.now);
            running.advance();
            thread.time_slice.look_at_clock();
            if running.has_reads_to_look_for() && (self.plans.must_stop() || thread.time_slice.is_over()) {
                break;
            }
        }
        hits
    }

    fn look_for_batch(&mut self, running: &mut RunningPlan, view: &NodeView, now: Now) -> u64 {
        let is_blocked = self.blocks(running);
        let order = std::mem::take(&mut running.order);
        let mut prefetched = PrefetchedItems::new();
        let mut ends = [0; BATCH_ITEMS];
        let read = |&index: &u16| &running.run.reads()[usize::from(index)];
        let mut end = running.looked_for;
        for (reads, its_end) in
            order[end..].chunk_by(|a, b| read(a).0 == read(b).0).zip(&mut ends[..BATCH.get()])
        {
            let wants_links = |read: &&(Key, Query)| !matches!(read.1, Query::Count);
            let (key, query) = reads.iter().map(read).find(wants_links).unwrap_or(read(&reads[0]));
            prefetched.push(if is_blocked {
                None
            } else {
                PrefetchedItem::new(*key, query, view, now).filter(|item| running.atomic.may_hit(item, view))
            });
            end += reads.len();
            *its_end = end as u16;
        }
        batch::prefetch(&mut prefetched);

        let RunningPlan { plan, run, place, summary, protocol, dates_absences, taken_at, looked_for, .. } =
            running;
        let options = ReadOptions::new(&plan.options.freshness, view);
        let now = RunningPlan::clock(*taken_at, now, view);
        let (first, held) = (*looked_for, run.answer_bytes());
        let room = self.size_limits.replies.saturating_sub(self.output.bytes() + self.plans.answer_bytes);
        let (mut taken, mut hits, mut start) = (held, 0, first);
        let mut missed = smallvec::SmallVec::<[&[u16]; 16]>::new();
        for (position, &end) in ends[..prefetched.len()].iter().enumerate() {
            let reads = &order[std::mem::replace(&mut start, end.into())..end.into()];
            let key = run.reads()[usize::from(reads[0])].0;
            let is_hit = batch::item_at(&prefetched, position).is_some_and(|item| {
                let Some(visible) = self.find_hit(key, item, &options, view, now) else { return false };
                let state = visible.state().bytes;
                // As in a `READ`, large items beyond the first few are left to their partitions, which serve them in turn.
                let size = state.len() * reads.len();
                if taken + size > room || (size > LARGE_ITEM && taken > COMMAND_BYTES) {
                    return false;
                }
                let absent_at = visible.absent_at().filter(|_| *dates_absences);
                if self.bulk_loads.fold(summary, visible.summary(), *place).is_err() {
                    return false;
                }
                if !run.answer_from_state(plan, reads, state, *protocol, absent_at) {
                    let queries = reads.iter().map(|&index| &run.reads()[usize::from(index)].1);
                    let recall = |view: &PartitionView| view.lookups.recall(item.shard, key, state, queries);
                    let Some(recalled) = view.of(item.shard).and_then(recall) else { return false };
                    taken += recalled.len() * reads.len();
                    if taken > room || !run.answer_from_state(plan, reads, &recalled, *protocol, None) {
                        return false;
                    }
                }
                taken += size;
                running.atomic.note_hit(key, item, &visible, run.round());
                if let Some(seen) = item.unstable(key, &visible) {
                    self.note_seen_by_plan(key, seen);
                }
                true
            });
            if is_hit { hits += reads.len() as u64 } else { missed.push(reads) }
        }
        self.plans.note_work(end - first + run.answer_bytes().saturating_sub(held) / ITEM_BYTES);
        for reads in missed {
            if !running.atomic.answer_again(&running.plan, &mut running.run, reads) {
                self.defer_for_plan(running, reads, view, now);
            }
        }
        (running.order, running.looked_for) = (order, end);
        hits
    }

    /// Makes the job for the reads of one item, or else fails them.
    fn defer_for_plan(&self, running: &mut RunningPlan, reads: &[u16], view: &NodeView, now: Now) {
        let RunningPlan { plan, run, .. } = running;
        let mut job = self.defer(run.reads()[usize::from(reads[0])].0, &plan.options, view, now);
        let id_of = |index: usize| read_id::new(running.place, read_id::first_number(run) + index);
        let part = |&index: &u16| (id_of(index.into()), run.reads()[usize::from(index)].1.clone());
        job.parts.extend(reads.iter().map(part));
        (job.protocol, job.demand.dates_absences) = (running.protocol, running.dates_absences);
        (job.deadline, job.awaited_until) = (running.deadline, running.awaited_until);
        if running.atomic.is_on {
            running.atomic.add_demands(&mut job, now);
        }
        if run.round() > 1 {
            job.arrived_at = now.steady;
            job.deadline = (now.steady + LATE_ROUNDS).clamp(running.deadline, running.deadline + LATE_ROUNDS);
        }
        match refusal(&mut job, run.round(), view, now) {
            None => running.deferred.push(job),
            Some(error) => reads
                .iter()
                .for_each(|&index| run.answer_from_reply(plan, index.into(), &error_reply(&error))),
        }
    }
}

impl RunningPlan {
    /// The time at which a plan's reads are judged. A removed follower's cache only grows older, so there it is the present.
    #[inline]
    fn clock(taken_at: Now, now: Now, view: &NodeView) -> Now {
        if view.is_removed { now } else { Now { wall_us: taken_at.wall_us, ..now } }
    }
}

/// The reason for which a job must not go to its partition.
fn refusal(job: &mut Box<ReadJob>, round: u8, view: &NodeView, now: Now) -> Option<Error> {
    // A partition would notice only on its next tick that a job is overdue, and each further round would add as much.
    if round > 1 && job.deadline <= now.steady {
        return Some(Code::Unavailable.because("the plan's earlier rounds have used up its time; try again"));
    }
    // A leader of the previous release closes a connection on which it is asked for more.
    if round > 1
        && first_format_of(job.parts.iter().map(|part| &part.1)) > view.topology().format().max(Format::EXACT)
    {
        let reason = "until the upgrade is finalised, a round may ask one list for at most 14,000 large ids";
        return Some(if view.is_config_confirmed() { Code::Err.because(reason) } else { no_config_yet() });
    }
    (!charge_queries(std::slice::from_mut(job), view)).then(too_busy)
}
