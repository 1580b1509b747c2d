//! Decides when to shed load, and which commands to refuse.
//!
//! # When to shed
//!
//! A long queue alone is no reason to shed: a client that pipelines a million commands makes one, and wants
//! every answer. But a queue that *stays* long means that more is arriving than can ever be served. From then
//! on only a short queue is allowed, because a late answer is of no more use than no answer to an application
//! that is rendering a web page. This is the idea of CoDel.
//!
//! A queue forms at a [*bottleneck*](bottleneck): the follower's thread, or one leader. Each has its own thresholds, which
//! apply only to the commands that need it. Its waits count only while it has no [room], and only as far as they are
//! [due to a queue](miss_wait).
//!
//! # Which commands to refuse
//!
//! A web page needs all of its reads, so refusing a random half of the reads would spoil nearly every page.
//! Instead, a [threshold] rises until the queue is short, and the commands with a priority below it
//! are refused. A client gives all the reads of one page the same priority. A command that names no priority
//! gets its connection's, which is drawn at random, so a page that stays on one connection is also served or
//! refused whole.
//!
//! A hit needs only the thread, and is refused only while that is saturated. A miss needs its shard's source too. So does a write,
//! which is refused only while reads are being refused there.
//!
//! # Whose commands to refuse
//!
//! A wait is charged to whoever causes it. Connections are served round-robin, both by the thread and at the
//! [leaders](crate::admission), so a command's wait at a bottleneck has two parts:
//!
//! - The *common* wait is long only if very many connections together ask for too much. At a leader it is the wait of a miss. At
//!   the thread it is the length of an iteration, plus the wait of a miss at the quickest leader, since a busy thread delays those too.
//! - A connection's *own* wait is the time that a command spends behind that connection's earlier commands.
//!
//! Four thresholds follow these waits:
//!
//! | Threshold | Follows | Applies to |
//! |---|---|---|
//! | `Bottleneck::with_priority` | the common wait | commands that name a priority |
//! | `Bottleneck::without_priority` | the common wait | other commands |
//! | `Bottleneck::backlogged` | the longest wait of any connection | other commands of backlogged connections |
//! | `Backlog::threshold` | one connection's wait | that connection's commands that name a priority |
//!
//! A connection that is shed at a leader sends its next commands sooner, so its backlog moves to the thread. It is no batch that could
//! still be served whole, so there its late reads are refused at once.

mod bottleneck;
mod miss_wait;
mod room;
#[cfg(test)]
mod tests;
mod threshold;

use liana_model::{Map, Millis, NodeId, Now};
use liana_protocol::resp::Priority;

use self::bottleneck::{Asker, Backlog, Bottleneck, OWN_BACKLOG, REDRAW_EVERY};
pub use self::miss_wait::{Answers, MissWaits};
use self::room::Room;
use self::threshold::QUIET_PERIOD;
use crate::job::ClientId;
use crate::session::Micros;

/// A thread or a leader has a queue if commands wait this long for it.
const SATURATED_WAIT: Millis = 5;
/// A thread that sleeps for one part in this many of a step has caught up.
const SLEEPS_ONE_IN: u64 = 10;
/// Backlogged connections fill every iteration and every admission window, which can add this much to the
/// common wait. That part of the wait sheds only the backlogged connections' commands.
const BACKLOG_COST: Millis = 80;
/// How often the thresholds are adjusted.
const STEP_EVERY: Millis = 10;
/// One adjustment covers at most this much time, so that a stall cannot move a threshold in a single jump.
const MAX_STEP: Millis = 5 * STEP_EVERY;
/// The thread counts as saturated for this long after a long wait.
const SATURATED_FOR: Millis = 5 * STEP_EVERY;

/// The thresholds by which one thread sheds.
#[derive(Default)]
pub struct Overload {
    thread: Bottleneck,
    room: Room,
    leaders: Map<NodeId, Bottleneck>,
    /// Some leader has a threshold that is on.
    sheds_for_leaders: bool,
    step: Step,
    /// The longest that any connection's input has waited in this iteration.
    input_wait: Millis,
    saturated_until: Millis,
    refused_read_at: Option<Millis>,
}

/// What the thread has done since the thresholds were last adjusted.
#[derive(Default)]
struct Step {
    began_at: Millis,
    longest_iteration: Millis,
    was_saturated: bool,
    slept: Micros,
}

/// How long one connection has lately waited behind its own commands.
pub struct ClientLoad {
    client: ClientId,
    at_thread: Backlog,
    /// Only the leaders for which its reads have lately been queued.
    at_leaders: Vec<LeaderBacklog>,
    /// Until then its reads without a priority are refused, since it is shed at a leader and is behind at the thread too.
    late_until: Millis,
}

#[derive(Default)]
struct LeaderBacklog {
    leader: NodeId,
    backlog: Backlog,
    /// How long the last admitted read had waited, and the time until which that wait counts.
    wait: Millis,
    counts_until: Millis,
}

impl ClientLoad {
    pub fn new(client: ClientId) -> ClientLoad {
        ClientLoad { client, at_thread: Backlog::default(), at_leaders: Vec::new(), late_until: 0 }
    }

    /// Notes that a read has waited this long for admission to the leader.
    pub fn note_queued(&mut self, leader: NodeId, wait: Millis, now: Now) {
        let counts_until = now.steady + miss_wait::VALID_FOR.max(wait);
        match self.at_leaders.iter_mut().find(|it| it.leader == leader) {
            Some(known) => (known.wait, known.counts_until) = (wait, counts_until),
            None if wait == 0 => {}
            None => self.at_leaders.push(LeaderBacklog { leader, wait, counts_until, ..Default::default() }),
        }
    }

    fn at(&self, leader: NodeId) -> Option<&Backlog> {
        self.at_leaders.iter().find(|it| it.leader == leader).map(|it| &it.backlog)
    }

    fn asks(&self, priority: Option<Priority>) -> Asker {
        Asker { client: self.client, priority }
    }
}

impl Overload {
    /// Notes that the connection's latest input had waited this long behind its own earlier input.
    #[inline]
    pub fn note_backlog(&mut self, load: &mut ClientLoad, input_wait: Millis, now: Now) {
        if input_wait > 0 || load.at_thread.is_shed() {
            self.input_wait = self.input_wait.max(input_wait);
            self.thread.note_backlog(&mut load.at_thread, input_wait, now);
        }
        load.at_leaders.retain_mut(|it| {
            let wait = if now.steady < it.counts_until { it.wait } else { 0 };
            if wait > 0 || it.backlog.is_shed() {
                self.leaders.entry(it.leader).or_default().note_backlog(&mut it.backlog, wait, now);
            }
            now.steady < it.counts_until || !it.backlog.is_over(now)
        });
        let is_shed_at = |it: &LeaderBacklog| {
            self.leaders.get(&it.leader).is_some_and(|leader| leader.sheds_backlog(&it.backlog, now))
        };
        let is_late = input_wait > OWN_BACKLOG.target_wait
            && self.thread.was_lately_full(now)
            && load.at_leaders.iter().any(is_shed_at);
        load.late_until = if is_late { now.steady + SATURATED_FOR } else { 0 };
    }

    /// Notes that the thread has had nothing to do for this long.
    #[inline]
    pub fn note_sleep(&mut self, length: Micros) {
        self.step.slept += length;
    }

    /// Call this after each iteration, with its length.
    pub fn note_iteration(&mut self, length: Millis, miss_waits: &MissWaits, now: Now) {
        if length + std::mem::take(&mut self.input_wait) >= SATURATED_WAIT {
            self.saturated_until = now.steady + length + SATURATED_FOR;
            self.step.was_saturated = true;
        }
        self.step.longest_iteration = self.step.longest_iteration.max(length);
        if now.since(self.step.began_at) >= STEP_EVERY {
            self.adjust_thresholds(miss_waits, now);
        }
    }

    fn adjust_thresholds(&mut self, miss_waits: &MissWaits, now: Now) {
        let step = std::mem::replace(&mut self.step, Step { began_at: now.steady, ..Step::default() });
        let length = now.since(step.began_at);
        self.room.note_step(step.was_saturated && step.slept * SLEEPS_ONE_IN < length * 1000);
        let has_backlog = self.leaders.values().chain([&self.thread]).any(|it| it.has_backlog(now));
        let excused = if has_backlog { BACKLOG_COST } else { 0 };
        let (recent, elapsed) = (miss_waits.recent(now), length.min(MAX_STEP));
        let thread_wait = step.longest_iteration + recent.iter().map(|it| it.wait).min().unwrap_or(0);
        self.thread.step(thread_wait, excused, !self.room.is_left(), elapsed, now);
        recent.iter().for_each(|it| _ = self.leaders.entry(it.leader).or_default());
        for (&leader, bottleneck) in &mut self.leaders {
            let found = recent.iter().find(|it| it.leader == leader);
            let (wait, is_full) = found.map_or((0, false), |it| (it.wait, !it.has_room));
            // A miss leaves at the end of one iteration, and its answer waits for the end of another.
            let excused =
                if bottleneck.has_backlog(now) { excused } else { excused.min(2 * step.longest_iteration) };
            bottleneck.step(wait, excused, is_full, elapsed, now);
        }
        self.sheds_for_leaders = self.leaders.values().any(Bottleneck::is_on);
        self.refused_read_at.take_if(|at| now.since(*at) > REDRAW_EVERY);
    }

    /// Whether to refuse a read without even looking in the cache.
    #[inline]
    pub fn refuses_hit(&mut self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        now.steady < self.saturated_until && self.refuses_miss(priority, load, std::iter::empty(), now)
    }

    /// Whether to refuse a read that the cache could not answer. `leaders` are those that it needs. They are looked at only
    /// during an overload.
    #[inline]
    pub fn refuses_miss(
        &mut self,
        priority: Option<Priority>,
        load: &ClientLoad,
        mut leaders: impl Iterator<Item = NodeId>,
        now: Now,
    ) -> bool {
        let asker = load.asks(priority);
        let is_refused = (now.steady < load.late_until && priority.is_none())
            || self.thread.refuses_read(asker, Some(&load.at_thread), now)
            || (self.may_shed_for_leaders(load)
                && leaders.any(|leader| {
                    self.leaders
                        .get_mut(&leader)
                        .is_some_and(|it| it.refuses_read(asker, load.at(leader), now))
                }));
        if is_refused && self.refused_read_at.replace(now.steady).is_none() {
            tracing::warn!("overloaded: shedding reads");
        }
        is_refused
    }

    #[inline]
    fn may_shed_for_leaders(&self, load: &ClientLoad) -> bool {
        self.sheds_for_leaders || load.at_leaders.iter().any(|it| it.backlog.is_shed())
    }

    /// Whether a read has lately been refused.
    #[inline]
    pub fn is_shedding(&self, now: Now) -> bool {
        self.refused_read_at.is_some_and(|at| now.since(at) < QUIET_PERIOD)
    }

    /// Writes compete with misses for the time of the `leaders` that apply them.
    pub fn refuses_write(
        &self,
        priority: Option<Priority>,
        load: &ClientLoad,
        mut leaders: impl Iterator<Item = NodeId>,
        now: Now,
    ) -> bool {
        let asker = load.asks(priority);
        let is_refused_at = |leader| {
            self.leaders.get(&leader).is_some_and(|it| it.refuses_write(asker, load.at(leader), now))
        };
        self.is_shedding(now)
            && (self.thread.refuses_write(asker, Some(&load.at_thread), now) || leaders.any(is_refused_at))
    }

    /// A scan or a consumer of the change feed loses nothing by waiting, so their reads have the lowest priority. They are refused
    /// whenever a bottleneck of theirs sheds other reads, unless it sheds only those of connections that ask for too much.
    pub fn refuses_background_read(&self, mut leaders: impl Iterator<Item = NodeId>, now: Now) -> bool {
        let is_refused_at = |leader| self.leaders.get(&leader).is_some_and(|it| it.sheds_ordinary_reads(now));
        self.is_shedding(now) && (self.thread.sheds_ordinary_reads(now) || leaders.any(is_refused_at))
    }
}
