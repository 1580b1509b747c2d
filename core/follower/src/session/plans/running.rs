//! One plan that a session is carrying out, and the pool from which its memory comes.

use liana_model::{Millis, Now};
use liana_plan::{Plan, Run};
use liana_protocol::resp::{Protocol, Reply};

use super::atomic::Atomic;
use crate::gate::Summary;
use crate::job::{ReadJob, ReplyId, awaited_until};
use crate::monitoring::Trace;
use crate::session::state::Session;
use crate::timeouts::READ_TIMEOUT;

/// The most memory that a thread keeps for later plans.
const MAX_SPARE_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct RunningPlan {
    pub plan: Plan,
    pub run: Run,
    /// The id of its pending reply, if it comes to need one.
    pub place: ReplyId,
    /// The indexes of the round's reads, [by item](Run::order_by_item), and how many of them have been looked for.
    pub order: Vec<u16>,
    pub looked_for: usize,
    /// It has given up its memory, and only waits to be refused.
    pub is_shed: bool,
    /// The present turn's misses.
    pub deferred: Vec<Box<ReadJob>>,
    /// The fold of the plan's options and of its answers in all rounds.
    pub summary: Summary,
    pub atomic: Atomic,
    /// The waits of each round's slowest read.
    pub trace: Trace,
    /// The connection's settings when the plan was taken. A later command may change them.
    pub protocol: Protocol,
    pub dates_absences: bool,
    /// `MAXAGE` counts from this time.
    pub taken_at: Now,
    pub deadline: Millis,
    pub awaited_until: Millis,
}

impl RunningPlan {
    /// Begins the plan that is the session's present command.
    #[inline]
    pub fn start(&mut self, session: &Session, now: Now) {
        self.is_shed = false;
        self.place = session.output.id_of_next_reservation();
        self.atomic.start(&self.plan.options);
        self.summary = session.bulk_loads.demanded_by(&self.plan.options);
        self.begin_attempt();
        self.trace = Trace::default();
        (self.protocol, self.dates_absences) = (session.protocol, session.dates_absences);
        self.taken_at = now;
        self.deadline = session.read_counts_from() + READ_TIMEOUT;
        self.awaited_until = awaited_until(session.sent_at, self.plan.options.timeout);
    }

    #[inline]
    pub fn begin_attempt(&mut self) {
        self.run.start(&self.plan);
        self.begin_round();
    }

    /// Goes on to the next round, if the present one has been answered.
    #[inline]
    pub fn advance(&mut self) {
        if self.run.is_round_answered() {
            self.run.next_round(&self.plan);
            self.begin_round();
        }
    }

    #[inline]
    fn begin_round(&mut self) {
        self.run.order_by_item(&self.plan, &mut self.order);
        self.looked_for = 0;
        fail::fail_point!("plan-splits-item", |_| self.order.sort_unstable());
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        self.run.reads().is_empty() && !self.atomic.awaits_verdict()
    }

    #[inline]
    pub fn has_errors(&self) -> bool {
        self.run.has_errors() || self.atomic.failure().is_some()
    }

    #[inline]
    pub fn write_reply(&self, out: &mut Vec<u8>) {
        match self.atomic.failure() {
            Some(error) => out.extend_from_slice(error),
            None => {
                self.run.write_reply(&self.plan, out, self.protocol);
                if self.plan.options.shows_watermarks {
                    self.atomic.write_watermarks(Reply::new(out, self.protocol));
                }
            }
        }
    }

    #[inline]
    pub fn has_reads_to_look_for(&self) -> bool {
        self.looked_for < self.order.len()
    }

    pub fn shed(&mut self) {
        *self = RunningPlan { place: self.place, trace: self.trace, is_shed: true, ..RunningPlan::default() };
    }

    /// Whether a turn would get anywhere.
    pub fn is_ready(&self) -> bool {
        self.has_reads_to_look_for() || self.run.is_round_answered()
    }

    pub fn bytes(&self) -> usize {
        size_of::<RunningPlan>()
            + self.plan.bytes()
            + self.run.bytes()
            + self.atomic.bytes()
            + self.order.capacity() * size_of::<u16>()
            + self.deferred.capacity() * size_of::<Box<ReadJob>>()
    }
}

/// The plans that a thread has finished, kept for their allocations. The latest is reused first, since it is in the
/// processor's cache.
#[derive(Default)]
pub struct SparePlans {
    plans: Vec<(Box<RunningPlan>, usize)>,
    bytes: usize,
}

impl SparePlans {
    #[inline]
    pub fn take(&mut self) -> Box<RunningPlan> {
        let (plan, bytes) = self.plans.pop().unwrap_or_default();
        self.bytes -= bytes;
        plan
    }

    #[inline]
    pub fn give(&mut self, mut plan: Box<RunningPlan>) {
        plan.deferred.clear();
        let bytes = plan.bytes();
        if self.bytes + bytes <= MAX_SPARE_BYTES {
            self.bytes += bytes;
            self.plans.push((plan, bytes));
        }
    }
}
