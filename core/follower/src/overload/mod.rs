//! Decides when to shed load, and which commands to refuse.
//!
//! A long queue alone is no reason: a client that sends a million commands at once makes one, and wants
//! every answer. But a queue that stays long means that more comes in than can ever go out. From then on
//! only a short queue is allowed, since an answer that is late is of no more use to a page than none.
//!
//! A page needs all of its reads, so refusing any half of them would spoil nearly every page. Instead there is
//! a *bar*, which rises until the queue is short, and the commands with a priority below it are refused. A command
//! that names no priority has its connection's, drawn at random, so a page that stays on one connection is also served whole.
//!
//! A wait is charged to whoever causes it. Connections take turns at the thread and at the
//! [leaders](crate::admission::Admission), so a command's wait has two parts:
//!
//! - The *common* wait is the length of a turn, and the time that leaders take over misses. It is long only if very many
//!   connections together ask for too much, and its bars hold for everyone.
//! - A connection's *own* wait is behind its own earlier commands. It raises bars that hold only for that connection, or for
//!   the connections that have such a backlog too.
//!
//! Below a bar, a read is refused if it needs a leader. A read that the cache can answer is refused only while the thread
//! itself is short of time.

mod miss_wait;
#[cfg(test)]
mod tests;
mod threshold;

use liana_model::{Millis, Now};
use liana_protocol::resp::{PRIORITIES, Priority};

pub use self::miss_wait::MissWait;
use self::threshold::{PriorityThreshold, QUIET_PERIOD, SheddingPolicy};
use crate::job::ClientId;

/// The thread is short of time if commands wait this long for it.
const SATURATED_WAIT: Millis = 5;
/// Backlogged connections fill every turn and every window, and can so add this much to the common wait. Only they are shed for it.
const BACKLOG_COST: Millis = 80;
/// The bar is moved this often.
const STEP_EVERY: Millis = 10;
/// A connection's priority is drawn again this often, so that none is refused throughout.
const REDRAW_EVERY: Millis = 8000;

/// To name a priority is to say that an early refusal is better than a late answer.
const WITH_PRIORITY: SheddingPolicy =
    SheddingPolicy { start_wait: 60, start_after: 200, max_dip: 100, target_wait: 18 };
const WITHOUT_PRIORITY: SheddingPolicy =
    SheddingPolicy { start_wait: 150, start_after: 2000, max_dip: 700, target_wait: 18 };
/// The two above must allow more than the common wait at the highest load that can be carried, or shedding would never end there. A
/// connection's own bar falls whenever its backlog is gone, so it can aim lower, and leave a page time for its other rounds.
const OWN_BACKLOG: SheddingPolicy = SheddingPolicy { target_wait: 10, ..WITH_PRIORITY };

/// One thread's bars.
#[derive(Default)]
pub struct Overload {
    /// These follow the common wait, for the commands that name a priority and for the others.
    with_priority: PriorityThreshold,
    without_priority: PriorityThreshold,
    /// This follows the longest wait of any connection, for the commands of backlogged connections that name no priority.
    backlogged: PriorityThreshold,
    /// The common wait of the last turn.
    common_wait: Millis,
    /// The longest in this turn: of a connection's input, and of its input and its misses together.
    input_wait: Millis,
    own_wait: Millis,
    saturated_until: Millis,
    has_backlog_until: Millis,
    stepped_at: Millis,
    refused_read_at: Option<Millis>,
}

/// How one connection has lately been held up by its own commands.
pub struct ClientLoad {
    client: ClientId,
    /// The bar for this connection's commands that name a priority.
    threshold: PriorityThreshold,
    stepped_at: Millis,
    /// The wait of the last read that left its queue for a leader, and until when that counts.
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
            self.threshold.step(&OWN_BACKLOG, elapsed.min(5 * STEP_EVERY), now);
            self.stepped_at = now.steady;
        }
    }

    /// The bar moves only while the connection sends, so an old height means nothing.
    fn is_below_threshold(&self, priority: Priority, now: Now) -> bool {
        self.threshold.is_above(priority) && now.since(self.stepped_at) <= QUIET_PERIOD
    }
}

impl Overload {
    /// The connection's latest input had waited this long behind its own earlier input.
    #[inline]
    pub fn note_backlog(&mut self, load: &mut ClientLoad, input_wait: Millis, now: Now) {
        let own_wait = input_wait + if now.steady < load.queued.1 { load.queued.0 } else { 0 };
        if own_wait == 0 && !load.threshold.is_on {
            return;
        }
        self.input_wait = self.input_wait.max(input_wait);
        self.own_wait = self.own_wait.max(own_wait);
        if own_wait >= WITH_PRIORITY.start_wait {
            load.backlogged_until = now.steady + REDRAW_EVERY;
        }
        load.step(if own_wait > 0 { own_wait + self.common_wait } else { 0 }, now);
    }

    /// To be called after each turn, with its length.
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
            self.saturated_until = now.steady + length + 5 * STEP_EVERY;
        }
        if now.since(self.stepped_at) >= STEP_EVERY {
            let elapsed = now.since(self.stepped_at).min(5 * STEP_EVERY);
            self.with_priority.step(&WITH_PRIORITY, elapsed, now);
            self.without_priority.step(&WITHOUT_PRIORITY, elapsed, now);
            self.backlogged.step(&WITHOUT_PRIORITY, elapsed, now);
            self.stepped_at = now.steady;
            self.refused_read_at.take_if(|at| now.since(*at) > REDRAW_EVERY);
        }
    }

    /// Whether to refuse a read without a look at the cache.
    #[inline]
    pub fn refuses_hit(&mut self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        now.steady < self.saturated_until && self.refuses_miss(priority, load, now)
    }

    #[inline]
    pub fn refuses_miss(&mut self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        let refused = self.is_below_threshold(priority, load, now);
        if refused && self.refused_read_at.replace(now.steady).is_none() {
            tracing::warn!("overloaded: shedding reads");
        }
        refused
    }

    /// Writes take the leaders' time from misses. While no read suffers, they have only their own limits.
    pub fn refuses_write(&self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        self.refused_read_at.is_some_and(|at| now.since(at) < QUIET_PERIOD)
            && self.is_below_threshold(priority, load, now)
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
