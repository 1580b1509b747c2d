//! Judges whether the follower's cache of a shard is current enough to serve.

use std::ops::Range;

use liana_model::history::ShardPosition;
use liana_model::{Millis, Now};

use super::Source;
use super::replica::{Replica, reaches};
use crate::timeouts::{FALL_BACK_AFTER, HOLD_READS_AFTER, READ_TIMEOUT, SILENT_AFTER};

impl Source {
    /// The period in which reads must wait for a better stream, unless a later heartbeat changes it. It is
    /// usually empty.
    ///
    /// The period begins shortly before promise 4 (convergence within five seconds) would forbid serving the
    /// stale cache. It ends when the follower would conclude that its region is cut off, because such a
    /// region must keep answering reads (promise 7).
    pub fn reads_held(&self) -> Range<Millis> {
        // A first stream or a fallback that was not current may be of any age, so it gets no time to catch up.
        let is_of_unknown_age = !self.awaits_first_stream && !self.has_been_current;
        let start = if is_of_unknown_age { 0 } else { self.catching_up_since() + HOLD_READS_AFTER };
        let doubts = [
            self.newer_seen_at,
            self.backlog_at,
            self.behind_heard_at(),
            self.known_behind_at(),
            self.slow_voter_at,
            self.resumed_at,
        ];
        start..doubts.into_iter().flatten().max().map_or(0, |at| at + FALL_BACK_AFTER)
    }

    /// Only the first heal earns time to catch up. Each gap on a lossy link looks like another partition, so the cache could
    /// otherwise age without bound.
    pub(super) fn catching_up_since(&self) -> Millis {
        fail::fail_point!("each-gap-earns-time", |_| self.behind_since);
        self.first_healed_at.unwrap_or(self.behind_since)
    }

    /// Whether a hold may have taken some of the time of a read that is now due.
    pub fn has_lately_held_reads(&self, now: Now) -> bool {
        self.held_at.is_some_and(|at| now.since(at) < READ_TIMEOUT)
    }

    /// If the follower is about to go back to this position, that it was lately up to date no longer counts.
    pub(super) fn note_fallback(&mut self, position: &ShardPosition) {
        fail::fail_point!("fallback-passes-for-recent", |_| ());
        self.has_been_current &= reaches(position, &self.position);
    }

    /// The follower had what a current replica had at that time.
    pub(super) fn note_up_to_date(&mut self, at: Millis) {
        if at >= self.behind_since {
            (self.behind_since, self.first_healed_at) = (at, None);
            self.has_been_current = true;
        }
    }

    /// The follower has been kept from listening, so it assumes that it is behind until it has had time to find out.
    pub fn note_stall(&mut self, now: Now) {
        self.resumed_at = Some(now.steady);
    }

    /// How long the follower has listened without a stall by that time.
    pub(super) fn listened_for(&self, time: Millis) -> Millis {
        self.resumed_at.map_or(Millis::MAX, |at| time.saturating_sub(at))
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
            if is_awaited && !reaches(&self.position, &heartbeat.status.position) {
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
            && self.slow_voter_at.is_none_or(|at| now.since(at) >= FALL_BACK_AFTER)
    }

    /// Whether the stream's replica has lately sent a heartbeat, however delayed. A replica that is only busy has.
    pub fn hears_from_source(&self, now: Now) -> bool {
        let source = self.replicas.iter().find(|replica| Some(replica.node) == self.node());
        source.and_then(|it| it.heartbeat).is_some_and(|it| now.since(it.arrived_at) < SILENT_AFTER)
    }

    /// Whether a replica has reported the shard as lost. The follower then has no stream, and refuses the
    /// shard's reads and writes.
    pub fn is_lost(&self) -> bool {
        self.lost.is_some()
    }

    /// Whether reads wait only for the follower to catch up, and not for any replica of its region to become usable.
    pub fn is_catching_up(&self, now: Now) -> bool {
        let has_local_copy =
            self.replicas.iter().any(|replica| replica.is_local() && replica.may_answer(now));
        self.knows_current_replica(now) || (has_local_copy && self.reads_held().contains(&now.steady))
    }

    pub(super) fn knows_current_replica(&self, now: Now) -> bool {
        self.replicas.iter().any(|replica| replica.is_current(now))
    }
}
