//! Decides when to shed load, and which commands to refuse.
//!
//! # When to shed
//!
//! A long queue alone is no reason to shed: a client that pipelines a million commands makes one, and wants
//! every answer. But a queue that *stays* long means that more is arriving than can ever be served. From then
//! on only a short queue is allowed, because a late answer is of no more use than no answer to an application
//! that is rendering a web page. This is the idea of CoDel.
//!
//! # Which commands to refuse
//!
//! A web page needs all of its reads, so refusing a random half of the reads would spoil nearly every page.
//! Instead, a [`PriorityThreshold`] rises until the queue is short, and the commands with a priority below it
//! are refused. A client gives all the reads of one page the same priority. A command that names no priority
//! gets its connection's, which is drawn at random, so a page that stays on one connection is also served or
//! refused whole.
//!
//! Below a threshold, a read is refused if it needs a leader. A read that the cache could answer is refused
//! only while the thread itself is saturated. A write is refused only while reads are being refused.
//!
//! # Whose commands to refuse
//!
//! A wait is charged to whoever causes it. Connections are served round-robin, both by the thread and at the
//! [leaders](crate::admission), so a command's wait has two parts:
//!
//! - The *common* wait is the length of an iteration, plus the time that leaders take over misses. It is long
//!   only if very many connections together ask for too much.
//! - A connection's *own* wait is the time that a command spends behind that connection's earlier commands.
//!
//! Four thresholds follow these waits:
//!
//! | Threshold | Follows | Applies to |
//! |---|---|---|
//! | `Overload::with_priority` | the common wait | commands that name a priority |
//! | `Overload::without_priority` | the common wait | other commands |
//! | `Overload::backlogged` | the longest wait of any connection | other commands of backlogged connections |
//! | `ClientLoad::threshold` | one connection's wait | that connection's commands that name a priority |

mod miss_wait;
#[cfg(test)]
mod tests;
mod threshold;

use liana_model::{Millis, Now};
use liana_protocol::resp::{PRIORITIES, Priority};

pub use self::miss_wait::MissWait;
use self::threshold::{PriorityThreshold, QUIET_PERIOD, SheddingPolicy};
use crate::job::ClientId;

/// The thread is saturated if commands wait this long for it.
const SATURATED_WAIT: Millis = 5;
/// Backlogged connections fill every iteration and every admission window, which can add this much to the
/// common wait. That part of the wait sheds only the backlogged connections' commands.
const BACKLOG_COST: Millis = 80;
/// How often the thresholds are adjusted.
const STEP_EVERY: Millis = 10;
/// A connection's random priority is drawn again this often, so that no connection is refused throughout an
/// overload.
const REDRAW_EVERY: Millis = 8000;

/// A client that names a priority prefers an early refusal to a late answer, so shedding starts quickly.
const WITH_PRIORITY: SheddingPolicy =
    SheddingPolicy { start_wait: 60, start_after: 200, max_dip: 100, target_wait: 18 };
/// Other clients may be sending a large batch, which should be served whole, so shedding starts slowly.
const WITHOUT_PRIORITY: SheddingPolicy =
    SheddingPolicy { start_wait: 150, start_after: 2000, max_dip: 700, target_wait: 18 };
/// The two policies above must tolerate the common wait at the highest sustainable load, or shedding would
/// never end at that load. A connection's own threshold falls whenever its backlog is gone, so its target can
/// be lower, which leaves time for a web page's other rounds of reads.
const OWN_BACKLOG: SheddingPolicy = SheddingPolicy { target_wait: 10, ..WITH_PRIORITY };
/// One adjustment covers at most this much time, so that a stall cannot move a threshold in a single jump.
const MAX_STEP: Millis = 5 * STEP_EVERY;
/// The thread counts as saturated for this long after a long wait.
const SATURATED_FOR: Millis = 5 * STEP_EVERY;

/// The thresholds of one thread.
#[derive(Default)]
pub struct Overload {
    /// The module's table says what these three thresholds follow, and which commands they apply to.
    with_priority: PriorityThreshold,
    without_priority: PriorityThreshold,
    backlogged: PriorityThreshold,
    /// The common wait of the last iteration.
    common_wait: Millis,
    /// The longest that any connection's input has waited in this iteration.
    input_wait: Millis,
    /// The longest own wait of any connection in this iteration, which includes its wait for admission.
    own_wait: Millis,
    saturated_until: Millis,
    has_backlog_until: Millis,
    stepped_at: Millis,
    refused_read_at: Option<Millis>,
}

/// How long one connection has lately waited behind its own commands.
pub struct ClientLoad {
    client: ClientId,
    /// The threshold for this connection's commands that name a priority.
    threshold: PriorityThreshold,
    stepped_at: Millis,
    /// How long the last admitted read had waited, and the time until which that wait counts.
    queued: (Millis, Millis),
    backlogged_until: Millis,
}

impl ClientLoad {
    pub fn new(client: ClientId) -> ClientLoad {
        ClientLoad {
            client,
            threshold: PriorityThreshold::default(),
            stepped_at: 0,
            queued: (0, 0),
            backlogged_until: 0,
        }
    }

    pub fn note_queued(&mut self, wait: Millis, now: Now) {
        self.queued = (wait, now.steady + MissWait::VALID_FOR.max(wait));
    }

    fn step(&mut self, wait: Millis, now: Now) {
        let elapsed = now.since(self.stepped_at);
        if elapsed > QUIET_PERIOD {
            self.threshold = PriorityThreshold::default();
        }
        self.threshold.note(wait);
        if elapsed >= STEP_EVERY {
            self.threshold.step(&OWN_BACKLOG, elapsed.min(MAX_STEP), now);
            self.stepped_at = now.steady;
        }
    }

    /// The threshold moves only while the connection sends commands, so an old level is ignored.
    fn is_below_threshold(&self, priority: Priority, now: Now) -> bool {
        self.threshold.is_above(priority) && now.since(self.stepped_at) <= QUIET_PERIOD
    }
}

impl Overload {
    /// Notes that the connection's latest input had waited this long behind its own earlier input.
    #[inline]
    pub fn note_backlog(&mut self, load: &mut ClientLoad, input_wait: Millis, now: Now) {
        let (admission_wait, counts_until) = load.queued;
        let own_wait = if now.steady < counts_until { input_wait + admission_wait } else { input_wait };
        if own_wait == 0 && !load.threshold.is_on {
            return;
        }
        self.input_wait = self.input_wait.max(input_wait);
        self.own_wait = self.own_wait.max(own_wait);
        if own_wait >= WITH_PRIORITY.start_wait {
            // Shedding takes a connection's backlog away, so the connection must go on counting as backlogged. A backlog
            // that has ended before shedding begins is no cause of it.
            let counts_for = if self.backlogged.is_on { REDRAW_EVERY } else { WITHOUT_PRIORITY.max_dip };
            load.backlogged_until = load.backlogged_until.max(now.steady + counts_for);
        }
        load.step(if own_wait > 0 { own_wait + self.common_wait } else { 0 }, now);
    }

    /// Adjusts the thread's thresholds. Call this after each iteration, with its length.
    pub fn note_iteration(&mut self, length: Millis, miss_wait: Millis, now: Now) {
        self.common_wait = length + miss_wait;
        if self.own_wait > 0 {
            self.has_backlog_until = now.steady + length + QUIET_PERIOD;
        }
        let excused = if now.steady < self.has_backlog_until { BACKLOG_COST } else { 0 };
        self.with_priority.note(self.common_wait.saturating_sub(excused));
        self.without_priority.note(self.common_wait.saturating_sub(excused));
        self.backlogged.note(std::mem::take(&mut self.own_wait) + self.common_wait);
        if length + std::mem::take(&mut self.input_wait) >= SATURATED_WAIT {
            self.saturated_until = now.steady + length + SATURATED_FOR;
        }
        if now.since(self.stepped_at) >= STEP_EVERY {
            let elapsed = now.since(self.stepped_at).min(MAX_STEP);
            self.with_priority.step(&WITH_PRIORITY, elapsed, now);
            self.without_priority.step(&WITHOUT_PRIORITY, elapsed, now);
            self.backlogged.step(&WITHOUT_PRIORITY, elapsed, now);
            self.stepped_at = now.steady;
            self.refused_read_at.take_if(|at| now.since(*at) > REDRAW_EVERY);
        }
    }

    /// Whether to refuse a read without even looking in the cache.
    #[inline]
    pub fn refuses_hit(&mut self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        now.steady < self.saturated_until && self.refuses_miss(priority, load, now)
    }

    /// Whether to refuse a read that the cache could not answer.
    #[inline]
    pub fn refuses_miss(&mut self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        let refused = self.is_below_threshold(priority, load, now);
        if refused && self.refused_read_at.replace(now.steady).is_none() {
            tracing::warn!("overloaded: shedding reads");
        }
        refused
    }

    /// Whether a read has lately been refused.
    pub fn is_shedding(&self, now: Now) -> bool {
        self.refused_read_at.is_some_and(|at| now.since(at) < QUIET_PERIOD)
    }

    /// Writes compete with misses for the leaders' time. While no read is being refused, writes are subject
    /// only to their own limits.
    pub fn refuses_write(&self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        self.is_shedding(now) && self.is_below_threshold(priority, load, now)
    }

    /// A scan or a consumer of the change feed loses nothing by waiting, so their reads have the lowest priority. They are refused
    /// whenever the thread sheds other reads, unless it sheds only those of connections that ask for too much.
    pub fn refuses_background_read(&self, now: Now) -> bool {
        self.is_shedding(now) && (self.with_priority.is_above(0) || self.without_priority.is_above(0))
    }

    #[inline]
    fn is_below_threshold(&self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        match priority {
            Some(priority) => self.with_priority.is_above(priority) || load.is_below_threshold(priority, now),
            None if self.without_priority.is_on || self.backlogged.is_on => {
                let drawn = random_priority(load.client, now);
                self.without_priority.is_above(drawn)
                    || (now.steady < load.backlogged_until && self.backlogged.is_above(drawn))
            }
            None => false,
        }
    }
}

fn random_priority(client: ClientId, now: Now) -> Priority {
    let drawn = crate::random::next(client ^ crate::random::next(now.steady / REDRAW_EVERY));
    (drawn % u64::from(PRIORITIES)) as Priority
}
