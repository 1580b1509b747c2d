//! A connection's pending plans, and what they count against its limits.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::limit::Limit;

use super::running::RunningPlan;
use crate::job::{ReadJob, ReplyId};

/// In one iteration a session's plans may do about the work of the largest `READ`, counted in items. A plan that has begun
/// by then may do as much again, so that a small one is seldom suspended.
const SHARE: Limit = Limit::new("the work of a connection's plans", 1000, 1);

#[derive(Default)]
pub struct PendingPlans {
    by_place: BTreeMap<ReplyId, Box<RunningPlan>>,
    /// The places of those that are [ready](RunningPlan::is_ready).
    ready: BTreeSet<ReplyId>,
    /// How many of their reads the partitions have yet to answer.
    pub reads: usize,
    /// The size of the answers that they hold, and all of their memory.
    pub answer_bytes: usize,
    pub bytes: usize,
    /// The work of all the connection's plans, since it was opened and in this iteration.
    pub work: usize,
    recent_work: usize,
}

impl PendingPlans {
    pub fn insert(&mut self, running: Box<RunningPlan>) {
        self.answer_bytes += running.run.answer_bytes();
        self.bytes += running.bytes();
        if running.is_ready() {
            self.ready.insert(running.place);
        }
        self.by_place.insert(running.place, running);
    }

    pub fn remove(&mut self, place: ReplyId) -> Box<RunningPlan> {
        let running = self.by_place.remove(&place).expect("only a pending plan is continued");
        self.ready.remove(&place);
        self.answer_bytes -= running.run.answer_bytes();
        self.bytes -= running.bytes();
        running
    }

    /// Does nothing if the plan has been shed.
    pub fn change(&mut self, place: ReplyId, change: impl FnOnce(&mut RunningPlan)) {
        let Some(running) = self.by_place.get_mut(&place).filter(|running| !running.is_shed) else { return };
        self.answer_bytes -= running.run.answer_bytes();
        self.bytes -= running.bytes();
        change(running);
        self.answer_bytes += running.run.answer_bytes();
        self.bytes += running.bytes();
        if running.is_ready() {
            self.ready.insert(place);
        }
    }

    /// The place and the memory of the plan that has the most.
    pub fn largest(&self) -> Option<(ReplyId, usize)> {
        self.by_place.iter().map(|(&place, running)| (place, running.bytes())).max_by_key(|it| it.1)
    }

    #[inline]
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The oldest plan that is ready, and whether it is the oldest of all.
    pub fn first_ready(&self) -> Option<(&RunningPlan, bool)> {
        let place = self.ready.first()?;
        Some((&self.by_place[place], self.by_place.keys().next() == Some(place)))
    }

    /// The memory of the plans and of their jobs.
    #[inline]
    pub fn bytes_with_jobs(&self) -> usize {
        self.bytes + self.reads * size_of::<ReadJob>()
    }

    /// Renews the session's share of work, unless that `is_reserved` for the plans that have begun.
    #[inline]
    pub fn begin_iteration(&mut self, is_reserved: bool) {
        self.recent_work = if is_reserved { SHARE.get() } else { 0 };
    }

    #[inline]
    pub fn note_work(&mut self, items: usize) {
        self.work += items;
        self.recent_work += items;
    }

    /// Ends the session's share of this iteration.
    pub fn give_way(&mut self) {
        self.recent_work = self.recent_work.max(SHARE.get());
    }

    /// Whether the session must begin no further command or turn in this iteration.
    #[inline]
    pub fn has_done_its_share(&self) -> bool {
        SHARE.is_passed_by(self.recent_work + 1)
    }

    /// Whether the present turn must end too.
    #[inline]
    pub fn must_stop(&self) -> bool {
        self.recent_work >= 2 * SHARE.get()
    }
}
