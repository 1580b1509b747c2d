//! What a member does as time passes.
//!
//! Every tick advances Raft's timers. On a *heartbeat tick*, a primary also shows its group that it is alive.

use liana_model::Now;
use liana_protocol::peer::Connections;

use crate::Consensus;
use crate::election::handover::Workload;
use crate::timeouts::IDLE_AFTER;

/// A primary with this many uncommitted entries adds no more empty ones, so that its log does not grow without a
/// majority.
const MAX_UNCOMMITTED_FOR_EMPTY_ENTRY: u64 = 16;

impl Consensus {
    /// Must be called on each tick, unless the member has diverged.
    pub fn tick(&mut self, workload: Workload, connections: &mut Connections, now: Now) {
        assert!(!self.standing.diverged, "a member that has diverged does not campaign");
        self.tick_raft();
        self.drop_raft_heartbeats_if_idle();
        self.spread_commit();
        self.tick_relays(connections, now);
        if self.node.is_stopping {
            self.begin_handover_to_successor(now);
        }
        self.give_up_on_late_successor(now);
        self.continue_handover(workload, connections, now);
    }

    /// Must follow [`Consensus::tick`] on a heartbeat tick. `wants_entry` says that the owner is waiting for any new entry.
    pub fn heartbeat(&mut self, wants_entry: bool, connections: &mut Connections, now: Now) {
        self.choose_heartbeat(wants_entry, connections, now);
        self.report_slow_sync(connections, now);
        self.advance_membership(now);
    }

    /// A primary has three ways to show that it is alive. It prefers a [heartbeat round](super::replication::idle),
    /// which writes nothing. Otherwise it proposes an empty entry, unless a write has just served the purpose. Raft's
    /// own heartbeat is for the peers that entries are not reaching.
    fn choose_heartbeat(&mut self, wants_entry: bool, connections: &Connections, now: Now) {
        let round_suffices = self.heartbeat_round_suffices(connections, now) && !wants_entry;
        let is_log_closed = self.is_handing_over();
        let Some(primary) = &mut self.as_primary else { return };
        let has_no_recent_entry = primary.last_entry_at.is_none_or(|at| now.since(at) >= IDLE_AFTER);
        primary.rounds.is_idle = has_no_recent_entry && round_suffices;
        if primary.rounds.is_idle {
            return;
        }
        let is_committing =
            self.raft.last_index() - self.raft.commit_index() < MAX_UNCOMMITTED_FOR_EMPTY_ENTRY;
        if is_committing && has_no_recent_entry && !is_log_closed {
            primary.is_entry_due = true;
        }
        if !is_committing || primary.handover.is_some() || !self.raft.all_peers_take_appends() {
            self.raft.send_heartbeats();
        }
    }
}
