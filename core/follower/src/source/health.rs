//! Judges whether the follower's copy of a shard is current enough to serve.

use std::ops::Range;

use liana_model::{Millis, Now};

use super::Source;
use super::replica::Replica;
use crate::timeouts::{FALL_BACK_AFTER, HOLD_READS_AFTER};

impl Source {
    /// When reads must wait for a better stream, unless something is heard before then. They wait while promise 4 is
    /// about to forbid the follower's copy, but only until the follower would conclude that it is cut off.
    pub fn reads_held(&self) -> Range<Millis> {
        self.behind_since + HOLD_READS_AFTER..self.newer_seen_at.map_or(0, |at| at + FALL_BACK_AFTER)
    }

    /// Whether there could be no better source.
    pub fn is_ideal(&self, now: Now) -> bool {
        let mut nearest = self.replicas.iter().filter(|it| it.round_trip == self.replicas[0].round_trip);
        nearest.any(|it| Some(it.node) == self.node() && it.is_current(now)) && !self.has_stalled(now)
    }

    /// Whether the stream has stalled, no replica is current, and no far one answers.
    pub fn is_cut_off(&self, now: Now) -> bool {
        let is_remote_and_reachable =
            |replica: &Replica| !replica.is_local() && replica.recent_heartbeat(now).is_some();
        self.has_stalled(now)
            && !self.knows_current_replica(now)
            && !self.replicas.iter().any(is_remote_and_reachable)
    }

    /// If so, the follower has no stream, and refuses the shard's reads and writes.
    pub fn is_lost(&self) -> bool {
        self.lost.is_some()
    }

    pub fn knows_current_replica(&self, now: Now) -> bool {
        self.replicas.iter().any(|replica| replica.is_current(now))
    }
}
