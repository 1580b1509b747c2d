//! Versions and time. The logic always takes the time as an argument, so the simulator can control it.

use serde::{Deserialize, Serialize};

/// A write's place in its shard's order. It is the primary's Unix time in microseconds, or the shard's last version
/// plus one if that is greater. So it always rises, even if a clock goes back.
pub type Version = u64;

/// A duration in milliseconds, or a reading of the steady (monotonic) clock.
pub type Millis = u64;

/// A reading of both of a node's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// The monotonic clock, which every timeout uses. Its readings mean nothing on another node.
    pub steady: Millis,
    /// The Unix time in microseconds. It may be wrong, and may jump either way.
    pub wall_us: u64,
}

impl Now {
    /// The time since an earlier reading of the steady clock.
    pub fn since(self, earlier: Millis) -> Millis {
        self.steady.saturating_sub(earlier)
    }
}

/// How far a replica or a cache has applied a shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// Every write up to this version has been applied.
    pub version: Version,
    /// The Unix time at which the last entry was proposed, or the idle shard was last confirmed to be current. It is
    /// separate from the version, because one bad clock can push the version far ahead for good.
    pub wall_us: u64,
    /// The steady time that the shard's primaries have seen pass. It does not count the time during a failover, and
    /// never runs fast, so it can prove that at least some duration has gone by.
    pub age: Millis,
}

impl Watermark {
    /// How stale the copy may be, give or take clock skew. An empty copy has been stale for as long as its node has
    /// run.
    pub fn staleness(&self, now: Now) -> Millis {
        if self.version == 0 { now.steady } else { now.wall_us.saturating_sub(self.wall_us) / 1000 }
    }
}
