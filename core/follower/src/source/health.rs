//! Judges whether the follower's cache of a shard is current enough to serve.

use std::ops::Range;

use liana_model::{Millis, Now};

use super::Source;
use super::replica::Replica;
use crate::timeouts::{FALL_BACK_AFTER, HOLD_READS_AFTER};

impl Source {
    /// The period in which reads must wait for a better stream, unless a later heartbeat changes it. It is
    /// usually empty.
    ///
    /// The period begins shortly before promise 4 (convergence within five seconds) would forbid serving the
    /// stale cache. It ends when the follower would conclude that its region is cut off, because such a
    /// region must keep answering reads (promise 7).
    pub fn reads_held(&self) -> Range<Millis> {
        self.behind_since + HOLD_READS_AFTER..self.newer_seen_at.map_or(0, |at| at + FALL_BACK_AFTER)
    }

    /// Whether the stream is advancing, and comes from a current replica that is as near as any.
    pub fn is_ideal(&self, now: Now) -> bool {
        let mut nearest =
            self.replicas.iter().filter(|replica| replica.round_trip == self.replicas[0].round_trip);
        nearest.any(|replica| Some(replica.node) == self.node() && replica.is_current(now))
            && !self.has_stalled(now)
    }

    /// Whether the stream has stalled, no replica is current, and no remote replica answers.
    pub fn is_cut_off(&self, now: Now) -> bool {
        let is_remote_and_reachable =
            |replica: &Replica| !replica.is_local() && replica.recent_heartbeat(now).is_some();
        self.has_stalled(now)
            && !self.knows_current_replica(now)
            && !self.replicas.iter().any(is_remote_and_reachable)
    }

    /// Whether a replica has reported the shard as lost. The follower then has no stream, and refuses the
    /// shard's reads and writes.
    pub fn is_lost(&self) -> bool {
        self.lost.is_some()
    }

    pub fn knows_current_replica(&self, now: Now) -> bool {
        self.replicas.iter().any(|replica| replica.is_current(now))
    }
}
