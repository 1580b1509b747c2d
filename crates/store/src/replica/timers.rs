//! What a replica does as time passes: ticks, and truncation.

use liana_graph::{Millis, Now};
use liana_wire::peer::Health;
use raft::ProgressState;

use super::envelope::raft_id;
use super::state::{Context, Replica};
use crate::settings::Settings;

/// How often the store must be ticked.
pub const TICK: Millis = 100;
/// A shard that has had no entry for this long gets an empty one, at the next beat.
const IDLE: Millis = 150;
/// A leader that cannot commit stops adding ticks, so that its log does not grow.
const MAX_UNCOMMITTED_FOR_TICK: u64 = 16;
/// While a peer catches up from a snapshot, the log may grow to this many times its size, and the snapshot's besides.
const CATCH_UP_FACTOR: usize = 8;

impl Replica {
    /// All of a node's replicas `beat` on the same tick, so their entries share packets and one sync.
    pub(crate) fn tick(&mut self, beat: bool, context: &mut Context) {
        let has_evidence = self.evidence.unjudged().next().is_some();
        if beat && (has_evidence || self.health(context.now) != Health::Current) {
            self.send_status(|_| true, context.links);
        }
        if self.inventory.diverged {
            return;
        }
        self.tick_raft();
        if self.host.stopping {
            self.abdicate(context.now);
        }
        self.continue_handover(context.now);
        self.expire_transfers(context.now);
        if beat {
            self.beat(context.now);
            self.regroup(context.now);
            self.claim_if_fit(context);
            self.truncate(context);
        }
    }

    fn beat(&mut self, now: Now) {
        let Some(office) = &mut self.office else { return };
        let raft = &self.raft.raft;
        let flowing = raft.raft_log.last_index() - raft.raft_log.committed < MAX_UNCOMMITTED_FOR_TICK;
        office.tick_due |= flowing && office.last_entry_at.is_none_or(|at| now.since(at) >= IDLE);
        // Entries serve as heartbeats for the peers that are being sent them.
        let stuck =
            |progress: &raft::Progress| progress.state != ProgressState::Replicate || progress.ins.full();
        if !flowing || office.handover.is_some() || raft.prs().iter().any(|(_, progress)| stuck(progress)) {
            self.raft.ping();
        }
    }

    /// A snapshot is of no use unless the log after it is still there when it arrives, however long that takes. But a
    /// log that has outgrown the snapshot is not worth keeping.
    fn truncate(&mut self, context: &mut Context) {
        let Settings { log_entries, log_bytes, .. } = self.host.settings;
        let (entries, bytes) = match self.snapshot_awaiting_log(context.now) {
            Some(snapshot) => (usize::MAX / 2, log_bytes * CATCH_UP_FACTOR + snapshot),
            None => (self.longest_lag(context).clamp(log_entries, log_entries * CATCH_UP_FACTOR), log_bytes),
        };
        self.raft.mut_store().truncate(entries, bytes, context.draft);
    }

    /// How many entries a peer that is linked to this leader may still lack. A new leader must not truncate them away
    /// while the first answers of its term are on their way.
    fn longest_lag(&self, context: &Context) -> usize {
        let raft = &self.raft.raft;
        let peers = self.members().all().filter(|&peer| self.leads() && context.links.is_up(peer));
        let matched = peers.filter_map(|peer| Some(raft.prs().get(raft_id(peer))?.matched));
        matched.min().map_or(0, |least| raft.raft_log.last_index().saturating_sub(least) as usize)
    }
}
