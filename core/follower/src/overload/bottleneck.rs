//! The thresholds that guard one thread or one leader.

use liana_model::{Millis, Now};
use liana_protocol::resp::{PRIORITIES, Priority};

use super::threshold::{PriorityThreshold, QUIET_PERIOD, SheddingPolicy};
use super::{MAX_STEP, STEP_EVERY};
use crate::job::ClientId;

/// A connection's random priority is drawn again this often, so that no connection is refused throughout an
/// overload.
pub const REDRAW_EVERY: Millis = 8000;

/// A client that names a priority prefers an early refusal to a late answer, so shedding starts quickly.
const WITH_PRIORITY: SheddingPolicy =
    SheddingPolicy { start_wait: 60, start_after: 200, max_dip: 100, target_wait: 18, is_coarse: false };
/// Other clients may be sending a large batch, which should be served whole, so shedding starts slowly.
pub const WITHOUT_PRIORITY: SheddingPolicy =
    SheddingPolicy { start_wait: 150, start_after: 2000, max_dip: 700, target_wait: 18, is_coarse: true };
/// The two policies above must tolerate the common wait at the highest sustainable load, or shedding would
/// never end at that load. A connection's own threshold sheds nobody else, so its target can
/// be lower, which leaves time for a web page's other rounds of reads.
pub const OWN_BACKLOG: SheddingPolicy = SheddingPolicy { target_wait: 10, ..WITH_PRIORITY };

/// A thread or a leader. [The table](super) says what each threshold follows, and which commands it applies to.
#[derive(Default)]
pub struct Bottleneck {
    with_priority: PriorityThreshold,
    without_priority: PriorityThreshold,
    backlogged: PriorityThreshold,
    /// The common wait of the last step.
    common_wait: Millis,
    /// It has not caught up lately. Otherwise its waits are [no sign of overload](super::room).
    is_full: bool,
    lately_full_until: Millis,
    /// The longest own wait of any connection in this step.
    own_wait: Millis,
    has_backlog_until: Millis,
    refused_read_at: Option<Millis>,
}

/// How long one connection has lately waited behind its own commands at one bottleneck.
#[derive(Default)]
pub struct Backlog {
    /// The threshold for this connection's commands that name a priority.
    threshold: PriorityThreshold,
    stepped_at: Millis,
    waited_at: Millis,
    backlogged_until: Millis,
}

/// Who asks for a command, and at what priority.
#[derive(Clone, Copy)]
pub struct Asker {
    pub client: ClientId,
    pub priority: Option<Priority>,
}

impl Backlog {
    #[inline]
    pub fn is_shed(&self) -> bool {
        self.threshold.is_on
    }

    pub fn is_over(&self, now: Now) -> bool {
        !self.is_shed() && self.backlogged_until <= now.steady
    }

    fn step(&mut self, wait: Millis, is_full: bool, now: Now) {
        let elapsed = now.since(self.stepped_at);
        if elapsed > QUIET_PERIOD {
            self.threshold = PriorityThreshold::default();
        }
        self.threshold.note(wait);
        if elapsed >= STEP_EVERY {
            self.threshold.step(&OWN_BACKLOG, is_full, elapsed.min(MAX_STEP), now);
            self.stepped_at = now.steady;
        }
    }

    /// The threshold moves only while the connection sends commands, so an old level is ignored.
    fn is_below_threshold(&self, priority: Priority, now: Now) -> bool {
        self.threshold.is_above(priority) && now.since(self.stepped_at) <= QUIET_PERIOD
    }
}

impl Bottleneck {
    pub fn note_backlog(&mut self, backlog: &mut Backlog, own_wait: Millis, now: Now) {
        self.own_wait = self.own_wait.max(own_wait);
        if own_wait >= WITH_PRIORITY.start_wait {
            // Shedding takes a connection's backlog away, so the connection must go on counting as backlogged. A backlog
            // that has ended before shedding begins is no cause of it.
            let counts_for = if self.backlogged.is_on { REDRAW_EVERY } else { WITHOUT_PRIORITY.max_dip };
            backlog.backlogged_until = backlog.backlogged_until.max(now.steady + counts_for);
        }
        if own_wait > 0 {
            backlog.waited_at = now.steady;
            self.has_backlog_until = now.steady + self.common_wait + QUIET_PERIOD;
        }
        // A connection that is shed only until its own wait is gone would still keep the common wait long.
        let is_cause = now.since(backlog.waited_at) < REDRAW_EVERY;
        backlog.step(if is_cause { own_wait + self.common_wait } else { 0 }, self.is_full, now);
    }

    /// Whether some connection has lately waited here behind its own commands.
    pub fn has_backlog(&self, now: Now) -> bool {
        now.steady < self.has_backlog_until
    }

    /// Adjusts the thresholds. The `excused` part of the common wait sheds only the backlogged connections' commands.
    pub fn step(&mut self, common_wait: Millis, excused: Millis, is_full: bool, elapsed: Millis, now: Now) {
        (self.common_wait, self.is_full) = (common_wait, is_full);
        if is_full {
            self.lately_full_until = now.steady + QUIET_PERIOD;
        }
        let was_lately_full = self.was_lately_full(now);
        for (threshold, policy, wait) in [
            (&mut self.with_priority, &WITH_PRIORITY, common_wait.saturating_sub(excused)),
            (&mut self.without_priority, &WITHOUT_PRIORITY, common_wait.saturating_sub(excused)),
            (&mut self.backlogged, &WITHOUT_PRIORITY, common_wait + std::mem::take(&mut self.own_wait)),
        ] {
            threshold.note(wait);
            // The room that a coarse threshold makes in each of its swings is no sign that the overload is over.
            let is_full = if policy.is_coarse && threshold.is_on { was_lately_full } else { is_full };
            threshold.step(policy, is_full, elapsed, now);
        }
    }

    pub fn was_lately_full(&self, now: Now) -> bool {
        now.steady < self.lately_full_until
    }

    /// Whether the connection is one of those that are being shed here for their backlogs.
    pub fn sheds_backlog(&self, backlog: &Backlog, now: Now) -> bool {
        self.backlogged.is_on && now.steady < backlog.backlogged_until
    }

    /// Whether any threshold is on, apart from those of single connections.
    pub fn is_on(&self) -> bool {
        self.with_priority.is_on || self.without_priority.is_on || self.backlogged.is_on
    }

    #[inline]
    pub fn refuses_read(&mut self, asker: Asker, backlog: Option<&Backlog>, now: Now) -> bool {
        let is_refused = self.is_below_threshold(asker, backlog, now);
        if is_refused {
            self.refused_read_at = Some(now.steady);
        }
        is_refused
    }

    /// While no read is being refused, writes are subject only to their own limits.
    #[inline]
    pub fn refuses_write(&self, asker: Asker, backlog: Option<&Backlog>, now: Now) -> bool {
        self.is_shedding(now) && self.is_below_threshold(asker, backlog, now)
    }

    /// Whether reads are being refused, other than those of connections that ask for too much.
    pub fn sheds_ordinary_reads(&self, now: Now) -> bool {
        self.is_shedding(now) && (self.with_priority.is_above(0) || self.without_priority.is_above(0))
    }

    #[inline]
    fn is_shedding(&self, now: Now) -> bool {
        self.refused_read_at.is_some_and(|at| now.since(at) < QUIET_PERIOD)
    }

    #[inline]
    fn is_below_threshold(&self, asker: Asker, backlog: Option<&Backlog>, now: Now) -> bool {
        match asker.priority {
            Some(priority) => {
                self.with_priority.is_above(priority)
                    || backlog.is_some_and(|it| it.is_below_threshold(priority, now))
            }
            None if self.without_priority.is_on || self.backlogged.is_on => {
                let drawn = random_priority(asker.client, now);
                let is_backlogged = backlog.is_some_and(|it| now.steady < it.backlogged_until);
                self.without_priority.is_above(drawn) || (is_backlogged && self.backlogged.is_above(drawn))
            }
            None => false,
        }
    }
}

fn random_priority(client: ClientId, now: Now) -> Priority {
    let drawn = crate::random::next(client ^ crate::random::next(now.steady / REDRAW_EVERY));
    (drawn % u64::from(PRIORITIES)) as Priority
}
