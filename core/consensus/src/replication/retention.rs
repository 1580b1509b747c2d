//! Decides how much of its log a replica keeps.
//!
//! Applied entries are kept only for the peers that lack them. Each append says how far *every* member has acknowledged
//! the log, and every replica drops the entries up to there, apart from a short tail. So in a healthy group most
//! entries are deleted while they are still in the engine's write buffer, and never reach a table file.
//!
//! When a member falls behind or goes away, that index stops, and the log grows on all the other members, since any of
//! them may be the primary when the member returns. The log grows up to a limit of age, and up to the replica's share
//! of the node's limit of size. A member that needs more than that is sent a [snapshot](super::snapshot_orders).
//!
//! The limit of age also applies to the short tail, so that the log does not keep deleted data for ever.
//!
//! A replica that has diverged leaves its log as it is, for the operator.

use liana_engine::WriteBatch;
use liana_log::LogLimits;
use liana_model::{Millis, Now};
use liana_protocol::peer::Connections;

use crate::Consensus;
use crate::LogSettings;
use crate::raft::PeerProgress;

/// For a peer that is connected, the log may have this many times the usual limit of entries.
const CATCH_UP_FACTOR: usize = 8;
/// An entry's age is known to within two periods, so no entry outlives the limit of age by more than half of it.
const PERIODS_PER_LOG_AGE: u64 = 4;
/// This stands for no limit, and leaves room for the quarter by which a log may exceed its limits.
const UNLIMITED_ENTRIES: usize = usize::MAX / 2;

/// What the disk has for one replica's log.
#[derive(Clone, Copy)]
pub struct LogSpace {
    /// The replica's share of the node's limit, in bytes.
    pub share: usize,
    /// How many more bytes the disk can spare for the receivers of snapshots.
    pub spare: usize,
}

impl Consensus {
    /// Drops the entries that every member has. This is cheap enough for every flush.
    pub fn truncate_replicated_log(&mut self, batch: &mut WriteBatch) {
        if self.standing.diverged {
            return;
        }
        if self.is_primary() {
            let on_every_member = self.members().all().map(|node| self.raft.matched(node)).min().unwrap_or(0);
            self.replicated = self.replicated.max(on_every_member);
        }
        self.raft.log_mut().truncate_through(self.replicated, self.node.settings.log_tail_bytes, batch);
    }

    /// Drops entries that a member still lacks, if they exceed the limits. `age` is the shard's own clock.
    pub fn limit_log(
        &mut self,
        space: LogSpace,
        age: Millis,
        connections: &Connections,
        batch: &mut WriteBatch,
        now: Now,
    ) {
        if self.standing.diverged {
            return;
        }
        let limits = self.log_limits(space, age, connections, now);
        let period = (self.node.settings.log_age / PERIODS_PER_LOG_AGE).max(1);
        let log = self.raft.log_mut();
        log.summarize(self.node.settings.log_summary_entries, age, period, batch);
        log.truncate_to_limits(limits, batch);
    }

    /// A snapshot is of no use unless the log after it is still there when it arrives, however long that takes. The next
    /// snapshot would be outrun just the same, so only a lack of disk space is a reason to give it up.
    fn log_limits(&mut self, space: LogSpace, age: Millis, connections: &Connections, now: Now) -> LogLimits {
        let LogSettings { log_entries, log_age, .. } = self.node.settings;
        let bytes = space.share;
        match self.log_bytes_for_receivers(space.spare, now) {
            Some(more) => LogLimits { entries: UNLIMITED_ENTRIES, bytes: bytes + more, min_age: 0 },
            None => LogLimits {
                entries: self.longest_lag(connections).clamp(log_entries, log_entries * CATCH_UP_FACTOR),
                bytes,
                min_age: age.saturating_sub(log_age),
            },
        }
    }

    /// On a primary, how many entries a connected peer may still lack. A new primary must not truncate those entries
    /// while the first responses of its term are on their way.
    fn longest_lag(&self, connections: &Connections) -> usize {
        if !self.is_primary() {
            return 0;
        }
        let connected = self.members().all().filter(|&peer| connections.is_up(peer));
        let least_matched =
            connected.filter_map(|peer| self.raft.peer(peer)).map(PeerProgress::matched).min();
        least_matched.map_or(0, |matched| self.raft.last_index().saturating_sub(matched) as usize)
    }
}

/// The size to which the longest logs must be truncated for all of them to fit the budget: a max-min fair share.
pub fn fair_share(mut sizes: Vec<usize>, mut budget: usize) -> usize {
    sizes.sort_unstable();
    let mut sharers = sizes.len().max(1);
    for size in sizes {
        if sharers == 1 || size > budget / sharers {
            break;
        }
        budget -= size;
        sharers -= 1;
    }
    budget / sharers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_shards_divide_what_the_quiet_ones_leave() {
        assert_eq!(fair_share(vec![900, 10, 30, 700], 1000), 480);
        assert_eq!(fair_share(vec![10, 20, 30], 1000), 970);
        assert_eq!(fair_share(vec![], 1000), 1000);
    }
}
