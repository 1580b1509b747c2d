//! One connection's queue of reads for one leader, and the estimate of what its reads cost.

use std::collections::VecDeque;

use liana_model::Millis;

use crate::job::ReadJob;

/// Costs are counted in bytes of answer. Even the smallest read takes a leader as long as sending this many.
pub(super) const MIN_COST: usize = 4 << 10;

/// What a new flow's reads are assumed to cost.
const INITIAL_COST: usize = 1 << 20;

/// No single answer counts for more than this in the estimate.
const MAX_COST: usize = 4 << 20;

/// However many flows have a queue, each may have this many bytes of work at the leader, and always one read.
const MIN_SHARE: usize = 8 * MIN_COST;

/// Each answer moves the estimate of a flow's cost by this fraction of the difference.
const COST_WEIGHT: usize = 16;

/// A new flow is *calibrating* until its estimate has fallen to what its reads really cost. Meanwhile each
/// answer divides the estimate by at least this, and leaves it at most this many times the answer's own cost.
const CALIBRATION_FACTOR: usize = 4;

/// A flow with a shorter queue than this is served before the others, and may have this many small reads at
/// the leader.
pub(super) const SHORT_QUEUE: usize = 32;

/// One connection's reads from one leader.
pub(super) struct Flow {
    /// The reads are boxed, so that a long queue can grow and shrink without copying megabytes in one
    /// iteration.
    pub queue: VecDeque<Box<ReadJob>>,
    pub in_flight: usize,
    /// The estimated cost of one read, in bytes.
    cost: usize,
    /// Every answer so far has been far cheaper than the estimate.
    pub is_calibrating: bool,
    /// When a read last left the queue during calibration. Until then, reads were waiting only for the
    /// estimate to fall.
    pub calibrated_at: Millis,
    /// The flow has a queue but has filled its share, so it is left out of the round-robin until one of its
    /// reads ends.
    pub is_blocked: bool,
    /// No queued read has an earlier deadline.
    pub first_deadline: Millis,
    pub window: usize,
    pub used_at: Millis,
}

impl Flow {
    pub fn new(window: usize) -> Flow {
        Flow {
            queue: VecDeque::new(),
            in_flight: 0,
            cost: INITIAL_COST,
            is_calibrating: true,
            calibrated_at: 0,
            is_blocked: false,
            first_deadline: Millis::MAX,
            window,
            used_at: 0,
        }
    }

    #[inline]
    pub fn note_cost(&mut self, cost: usize) {
        let cost = cost.clamp(MIN_COST, MAX_COST);
        self.is_calibrating &= cost <= self.cost / CALIBRATION_FACTOR;
        self.cost = if self.is_calibrating {
            (self.cost / CALIBRATION_FACTOR).min(cost * CALIBRATION_FACTOR)
        } else {
            (self.cost * (COST_WEIGHT - 1) + cost) / COST_WEIGHT
        };
    }

    /// Moves the reads that may not stay in the queue to `leaving`.
    pub fn keep_queued(&mut self, stays: impl Fn(&ReadJob) -> bool, leaving: &mut VecDeque<Box<ReadJob>>) {
        // Reads mostly leave in the order in which they arrived, and then the remaining reads need not be
        // moved.
        let first_to_stay = self.queue.iter().position(|read| stays(read)).unwrap_or(self.queue.len());
        leaving.extend(self.queue.drain(..first_to_stay));
        if !self.queue.iter().all(|read| stays(read)) {
            let (kept, left): (VecDeque<_>, VecDeque<_>) = self.queue.drain(..).partition(|read| stays(read));
            self.queue = kept;
            leaving.extend(left);
        }
        self.first_deadline = self.queue.iter().map(|read| read.deadline).min().unwrap_or(Millis::MAX);
    }

    pub fn has_room(&self, queued_flows: usize) -> bool {
        let least = if self.queue.len() < SHORT_QUEUE { SHORT_QUEUE * MIN_COST } else { MIN_SHARE };
        let share = (self.window / queued_flows.max(1)).max(least);
        self.in_flight == 0 || (self.in_flight + 1) * self.cost <= share
    }
}
