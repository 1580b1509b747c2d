//! Decides how much of its log a replica keeps.
//!
//! The log is for the peers that lack it. Each append says how far *every* member has acknowledged the log, and every
//! replica drops the entries up to there, apart from a short tail. So in a healthy group most entries are deleted while
//! they are still in the engine's write buffer, and never reach a table. When a member falls behind or goes away, that
//! index stops, and the log grows on all the others, whichever of them is the primary when the member returns. It
//! grows up to a limit of age, and to the replica's share of a limit of size for the node.
//!
//! A replica that has diverged leaves its log as it is, for the operator.

use super::envelope::raft_id;
use super::log::Limits;
use super::state::{Context, Replica};
use crate::settings::Settings;

/// For a peer that is connected, the log may have this many times as many entries.
const CATCH_UP_FACTOR: usize = 8;

impl Replica {
    pub fn log_bytes(&self) -> usize {
        self.raft.store().bytes_from(0)
    }

    /// Drops the entries that no member needs. It is cheap enough for every flush.
    pub(super) fn release_log(&mut self, context: &mut Context) {
        if self.inventory.diverged {
            return;
        }
        if self.is_primary() {
            let matched = |node| self.raft.raft.prs().get(raft_id(node)).map_or(0, |peer| peer.matched);
            self.replicated = self.replicated.max(self.members().all().map(matched).min().unwrap_or(0));
        }
        self.raft.mut_store().release(self.replicated, self.host.settings.log_tail_bytes, context.draft);
    }

    /// Drops entries that a member still lacks, if they exceed the limits. `bytes` is this replica's share.
    pub(crate) fn limit_log(&mut self, bytes: usize, context: &mut Context) {
        if self.inventory.diverged {
            return;
        }
        let (limits, age) = (self.log_limits(bytes, context), self.watermark().age);
        let log = self.raft.mut_store();
        log.summarize(self.host.settings.log_summary_entries, age, context.draft);
        log.truncate(limits, context.draft);
    }

    /// A snapshot is of no use unless the log after it is still there when it arrives, however long that takes. But a
    /// log that has outgrown the snapshot is not worth keeping.
    fn log_limits(&mut self, bytes: usize, context: &Context) -> Limits {
        let Settings { log_entries, log_age, .. } = self.host.settings;
        match self.snapshot_awaiting_log(context.now) {
            Some(snapshot) => Limits { entries: usize::MAX / 2, bytes: bytes + snapshot, expired: 0 },
            None => Limits {
                entries: self.longest_lag(context).clamp(log_entries, log_entries * CATCH_UP_FACTOR),
                bytes,
                expired: self.watermark().age.saturating_sub(log_age),
            },
        }
    }

    /// How many entries a peer that is linked to this primary may still lack. A new primary must not truncate them away
    /// while the first answers of its term are on their way.
    fn longest_lag(&self, context: &Context) -> usize {
        let raft = &self.raft.raft;
        let peers = self.members().all().filter(|&peer| self.is_primary() && context.links.is_up(peer));
        let matched = peers.filter_map(|peer| Some(raft.prs().get(raft_id(peer))?.matched));
        matched.min().map_or(0, |least| raft.raft_log.last_index().saturating_sub(least) as usize)
    }
}

/// The size to which the longest logs must be cut for all of them to fit the budget: a max-min fair share.
pub fn fair_share(mut sizes: Vec<usize>, mut budget: usize) -> usize {
    sizes.sort_unstable();
    let mut sharers = sizes.len().max(1);
    for size in sizes {
        if sharers == 1 || size > budget / sharers {
            break;
        }
        (budget, sharers) = (budget - size, sharers - 1);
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
