//! A surviving copy of a shard, and the witnesses (other copies, and followers) that have seen writes which it lacks.

use liana_model::history::ShardPosition;
use liana_model::recovery::CopyReport;
use serde::Serialize;

/// One node's copy of a shard.
#[derive(Clone, Debug, Serialize)]
pub struct ShardCopy {
    pub node: String,
    pub is_voter: bool,
    #[serde(flatten)]
    pub report: CopyReport,
    /// The writes that some witness has seen and this copy lacks.
    pub missing_writes: Option<TimeSpan>,
}

/// Writes made after `from_us` and up to `to_us`, in Unix microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TimeSpan {
    /// `None` if the start is unknown.
    pub from_us: Option<u64>,
    pub to_us: u64,
}

/// A node that has seen the shard up to `position`, whose last write was made at `wall_us`.
#[derive(Clone, Debug, Serialize)]
pub struct Witness {
    pub node: String,
    pub position: ShardPosition,
    pub wall_us: u64,
}

impl ShardCopy {
    /// Whether the copy can be read, and holds no entry.
    pub fn is_empty(&self) -> bool {
        self.report.position.version == 0 && self.report.unapplied == 0 && self.report.unreadable.is_empty()
    }
}
