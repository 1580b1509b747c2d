//! Time, as the logic sees it: always an argument, never a system call.

use serde::{Deserialize, Serialize};

/// A place in a shard's write order: the proposer's microseconds, or the shard's last version plus
/// one if that is greater.
pub type Version = u64;

pub type Millis = u64;

/// A reading of both of a node's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Never jumps, and means nothing on another node. Every timeout uses it.
    pub steady: Millis,
    /// Unix microseconds. It may be wrong, and may jump either way.
    pub wall_us: u64,
}

impl Now {
    pub fn since(self, earlier: Millis) -> Millis {
        self.steady.saturating_sub(earlier)
    }
}

/// How far a copy of a shard has come: it holds every write up to `version`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub version: Version,
    /// When the last entry was proposed. It is kept apart from the version, which one bad clock can
    /// push far ahead for good.
    pub wall_us: u64,
    /// The steady time that the shard's leaders have seen pass. It runs slow across failovers but
    /// never fast, so it can say that "at least this long" has gone by.
    pub age: Millis,
}

impl Watermark {
    /// How long ago its last entry was proposed, give or take clock skew. An empty copy has been behind
    /// for as long as its node has run.
    pub fn lag(&self, now: Now) -> Millis {
        if self.version == 0 { now.steady } else { now.wall_us.saturating_sub(self.wall_us) / 1000 }
    }
}
