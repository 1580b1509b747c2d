//! Whether the follower's shards are ready, and how far they lag.

use liana_health::FollowerReport;
use liana_health::admin::SeenPosition;
use liana_model::cluster::Topology;

/// The status of one partition, or the sum for all partitions.
#[derive(Clone, Default)]
pub struct Status {
    /// Every active shard streams from its nearest replica, and has its primary in its home region.
    pub is_ready: bool,
    /// The furthest position that this follower has been shown of each shard. A recovery uses these to tell
    /// what was lost.
    pub seen: Vec<SeenPosition>,
    /// How many shards should have a stream by now.
    pub(crate) expected: usize,
    pub(crate) report: FollowerReport,
}

impl Status {
    /// Combines the statuses of several partitions.
    pub fn sum(parts: impl Iterator<Item = Status>) -> Status {
        let mut sum = Status { is_ready: true, ..Status::default() };
        for Status { is_ready, seen, expected, report } in parts {
            sum.is_ready &= is_ready;
            sum.seen.extend(seen);
            sum.expected += expected;
            sum.report.unreadable += report.unreadable;
            sum.report.remote += report.remote;
            sum.report.unwritable += report.unwritable;
            sum.report.audit_mismatches += report.audit_mismatches;
            for (home, lag) in report.lag_ms {
                let worst = sum.report.lag_ms.entry(home).or_default();
                *worst = lag.max(*worst);
            }
        }
        sum.seen.sort_by_key(|seen| seen.shard);
        sum
    }

    /// The follower's part of the cluster's health report.
    pub fn report(&self, topology: &Topology) -> FollowerReport {
        let mut report = self.report.clone();
        // If no active shard has a stream, the inactive shards could not get one either.
        if report.unreadable == self.expected {
            report.unreadable = topology.shards().len();
        }
        report
    }
}
