//! Judges whether the follower's cache of a shard is current enough to serve.

use std::ops::Range;

use liana_model::{Millis, Now};

use crate::progress::Standing;
use crate::replica::Replica;
use crate::source::Source;
use crate::timeouts::{FALL_BACK_AFTER, HOLD_READS_AFTER, READ_TIMEOUT, SILENT_AFTER};
use crate::timers::Timer;

impl Source {
    /// The period in which reads must wait for a better stream, unless a later heartbeat changes it. It is
    /// usually empty.
    ///
    /// The period begins shortly before promise 4 (convergence within five seconds) would forbid serving the
    /// stale cache. It ends when the follower would conclude that its region is cut off, because such a
    /// region must keep answering reads (promise 7).
    pub fn reads_held(&self) -> Range<Millis> {
        // A first stream or a fallback that was not current may be of any age, so it gets no time to catch up.
        let is_of_unknown_age = self.progress.standing() == Standing::OfUnknownAge;
        let start = if is_of_unknown_age { 0 } else { self.catching_up_since() + HOLD_READS_AFTER };
        let doubts = [
            self.timers.get(Timer::NewerSeen),
            self.timers.get(Timer::Backlog),
            self.behind_heard_at(),
            self.known_behind_at(),
            self.timers.get(Timer::SlowVoter),
            self.timers.get(Timer::Resumed),
        ];
        start..doubts.into_iter().flatten().max().map_or(0, |at| at + FALL_BACK_AFTER)
    }

    /// Only the first heal earns time to catch up. Each gap on a lossy link looks like another partition, so the cache could
    /// otherwise age without bound.
    pub(crate) fn catching_up_since(&self) -> Millis {
        fail::fail_point!("each-gap-earns-time", |_| self.timers.at(Timer::Behind));
        self.timers.get(Timer::FirstHealed).unwrap_or(self.timers.at(Timer::Behind))
    }

    /// Whether a hold may have taken some of the time of a read that is now due.
    pub fn has_lately_held_reads(&self, now: Now) -> bool {
        self.timers.is_within(Timer::Held, READ_TIMEOUT, now)
    }

    /// The follower had what a current replica had at that time.
    pub(crate) fn note_up_to_date(&mut self, at: Millis) {
        if at >= self.timers.at(Timer::Behind) {
            self.timers.set(Timer::Behind, at);
            self.timers.clear(Timer::FirstHealed);
            self.progress.note_current();
        }
    }

    /// Credits the follower for [keeping pace](crate::keeping_pace). A stream that names no primary earns nothing, and one that
    /// stands still earns no more than its last advance. Writes have no route then, so the follower must move as soon as ever.
    pub(crate) fn credit_reached_positions(&mut self) {
        fail::fail_point!("keeping-pace-ignored", |_| ());
        if self.primary().is_none() {
            return;
        }
        if let Some(asked_at) = self.current_positions.reached_as_of(&self.position()) {
            self.note_up_to_date(asked_at.min(self.timers.at(Timer::Advanced)));
        }
        self.current_positions.forget_up_to(self.timers.at(Timer::Behind));
    }

    /// The follower has been kept from listening, so it assumes that it is behind until it has had time to find out.
    pub fn note_stall(&mut self, now: Now) {
        self.timers.set(Timer::Resumed, now.steady);
    }

    /// How long the follower has listened without a stall by that time.
    pub(crate) fn listened_for(&self, time: Millis) -> Millis {
        self.timers.get(Timer::Resumed).map_or(Millis::MAX, |at| time.saturating_sub(at))
    }

    /// When the follower last knew both that some replica is ahead of it, and that its region is not cut off. That
    /// replica need not be current, or allowed to answer: whatever it has applied was committed.
    ///
    /// But while a region is away, promise 4 sets no bound, and to wait for a replica that gives no stream, or a poor one, would
    /// break promise 7. A restarted replica that is known to be intact still counts, because only a hold makes the rule take it.
    fn known_behind_at(&self) -> Option<Millis> {
        let (mut ahead_at, mut remote_at) = (None, None);
        for replica in &self.replicas {
            let Some(heartbeat) = &replica.heartbeat else { continue };
            let is_awaited = !self.is_a_region_away || heartbeat.is_known_intact;
            if is_awaited && !self.progress.reaches(&heartbeat.status.position) {
                ahead_at = ahead_at.max(Some(heartbeat.dated));
            }
            if !replica.is_local() {
                remote_at = remote_at.max(Some(heartbeat.dated));
            }
        }
        ahead_at.min(remote_at)
    }

    /// Whether the stream is advancing, and comes from a current replica that is as near as any.
    pub fn is_ideal(&self, now: Now) -> bool {
        let mut nearest =
            self.replicas.iter().filter(|replica| replica.round_trip == self.replicas[0].round_trip);
        nearest.any(|replica| Some(replica.node) == self.node() && replica.is_current(now))
            && !self.has_stalled(now)
    }

    /// Whether the stream has stalled, no replica is current, and no remote replica answers or is only slow.
    pub fn is_cut_off(&self, now: Now) -> bool {
        let is_remote_and_reachable =
            |replica: &Replica| !replica.is_local() && replica.recent_heartbeat(now).is_some();
        self.has_stalled(now)
            && !self.knows_current_replica(now)
            && !self.replicas.iter().any(is_remote_and_reachable)
            && !self.timers.is_within(Timer::SlowVoter, FALL_BACK_AFTER, now)
    }

    /// Whether the stream's replica has lately sent a heartbeat, however delayed. A replica that is only busy has.
    pub fn hears_from_source(&self, now: Now) -> bool {
        self.streaming_replica()
            .and_then(|it| it.heartbeat)
            .is_some_and(|it| now.since(it.arrived_at) < SILENT_AFTER)
    }

    /// Whether a replica has reported the shard as lost. The follower then has no stream, and refuses the
    /// shard's reads and writes.
    #[inline]
    pub fn is_lost(&self) -> bool {
        self.lost.is_some()
    }

    /// Whether reads wait only for the follower to catch up, and not for any replica of its region to become usable.
    pub fn is_catching_up(&self, now: Now) -> bool {
        let has_local_copy =
            self.replicas.iter().any(|replica| replica.is_local() && replica.may_answer(now));
        self.knows_current_replica(now) || (has_local_copy && self.reads_held().contains(&now.steady))
    }

    pub(crate) fn knows_current_replica(&self, now: Now) -> bool {
        self.replicas.iter().any(|replica| replica.is_current(now))
    }
}
