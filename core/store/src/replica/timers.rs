//! What a replica does as time passes: ticks, and the beats on which a shard with no writes shows that it is current.

use liana_model::{Millis, Now};
use liana_protocol::peer::{Connections, Health};
use raft::ProgressState;

use super::state::{Context, Replica};

/// How often the store must be ticked.
pub const TICK: Millis = 100;
/// A shard that has had no entry for this long gets an empty one at the next beat, or a [heartbeat](super::idle).
const IDLE: Millis = 150;
/// A leader that cannot commit stops adding ticks, so that its log does not grow.
const MAX_UNCOMMITTED_FOR_TICK: u64 = 16;

impl Replica {
    /// All of a node's replicas `beat` on the same tick, so their entries share packets and one sync.
    pub(crate) fn tick(&mut self, beat: bool, context: &mut Context) {
        let has_evidence = self.evidence.unjudged().next().is_some();
        if beat && (has_evidence || self.health(context.now) != Health::Current) {
            self.send_status(|_| true, context.links);
        }
        self.tick_transfers(context.links, context.now);
        if self.inventory.diverged {
            return;
        }
        self.tick_raft();
        self.drop_raft_heartbeats_if_idle();
        if self.host.stopping {
            self.abdicate(context.now);
        }
        self.continue_handover(context.now);
        if beat {
            self.beat(context.links, context.now);
            self.report_slow_sync(context.links, context.now);
            self.regroup(context.now);
            self.repeat_snapshot_orders(context.links, context.now);
            self.claim_if_fit(context);
        }
    }

    fn beat(&mut self, links: &Connections, now: Now) {
        let may_skip_entry = self.may_skip_entry(links, now);
        let Some(office) = &mut self.office else { return };
        let is_due = office.last_entry_at.is_none_or(|at| now.since(at) >= IDLE);
        office.rounds.is_idle = is_due && may_skip_entry;
        if office.rounds.is_idle {
            return;
        }
        let raft = &self.raft.raft;
        let flowing = raft.raft_log.last_index() - raft.raft_log.committed < MAX_UNCOMMITTED_FOR_TICK;
        office.tick_due |= flowing && is_due;
        // Entries serve as heartbeats for the peers that are being sent them.
        let stuck =
            |progress: &raft::Progress| progress.state != ProgressState::Replicate || progress.ins.full();
        if !flowing || office.handover.is_some() || raft.prs().iter().any(|(_, progress)| stuck(progress)) {
            self.raft.ping();
        }
    }
}
