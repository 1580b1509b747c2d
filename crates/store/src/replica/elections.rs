//! Keeps elections short. None of this bears on who may win one, only on who stands, and when.
//!
//! Raft would draw each timeout at random, and among many shards some vote would always split. Here voters
//! wait their turn by rank instead.

use liana_graph::NodeId;
use liana_graph::history::HistoryId;
use liana_wire::peer::raft::RaftMessage;
use raft::StateRole;

use super::recovering::Ballot;
use super::state::{LEASE_TICKS, Replica};

/// Each rank waits this much longer to stand, which is time enough for the one before it to win.
const TICKS_PER_RANK: usize = 5;
/// Two sets of five voters. It keeps the timeout within what Raft allows.
const MAX_RANK: usize = 9;

impl Replica {
    pub(super) fn tick_raft(&mut self) {
        let log = &self.raft.raft.raft_log;
        let may_stand = self.is_recent(log.last_term(), log.last_index()) && self.could_win();
        if !self.leads() && !may_stand {
            // It only keeps time, so that a dead leader's lease runs out.
            self.raft.raft.election_elapsed += 1;
            return;
        }
        if self.would_win_unsynced() {
            return;
        }
        self.raft.raft.set_randomized_election_timeout(self.election_timeout());
        if self.members().electorate().eq([self.host.me]) && !self.leads() {
            _ = self.raft.campaign();
        }
        if self.raft.tick() {
            // It stands again, and counts afresh though the term may be the same.
            self.ballot = Ballot::default();
        }
        self.rivalry.giving_way = self.rivalry.giving_way.saturating_sub(1);
        self.rivalry.any_recovering &= self.lead().is_none();
        self.note_role();
        if let Some(office) = &mut self.office {
            office.hearing.tick(self.host.me, self.machine.members());
        }
    }

    /// Raft counts a candidate's own vote without asking, so a sole voter that has lost data must not stand.
    fn could_win(&self) -> bool {
        let is_intact = |voter| voter != self.host.me || !self.is_rebuilding();
        self.history() != HistoryId::NONE && self.members().is_quorum(is_intact)
    }

    /// A sole voter wins the moment that it stands, and Raft panics if its log is not on disk by then. Among
    /// several, asking for votes waits for the sync.
    pub(super) fn would_win_unsynced(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        !self.leads() && log.persisted < log.last_index() && self.members().electorate().eq([self.host.me])
    }

    /// Fixed timeouts can bring two candidates together again and again, so the worse one gives way. And a
    /// voter with a longer log than a candidate's stands soon, since that candidate cannot win.
    pub(super) fn meet_rival(&mut self, rival: NodeId, request: &RaftMessage) {
        self.rivalry.any_recovering |= self.recovering || request.recovery_nonce.is_some();
        let log = &self.raft.raft.raft_log;
        let (mine, theirs) = ((log.last_term(), log.last_index()), (request.log_term, request.index));
        let outranked = self.rank_of(rival) < self.rank();
        if theirs > mine || (theirs == mine && outranked) {
            self.rivalry.giving_way = TICKS_PER_RANK;
        } else if theirs < mine && self.rivalry.any_recovering {
            self.stand_soon();
        }
    }

    /// Whether to pass over a pre-vote that was granted. With no recovering voter nobody gives way, because the
    /// better candidate may be the deaf leader that has to be replaced.
    pub(super) fn gives_way(&mut self, grant: &RaftMessage) -> bool {
        self.rivalry.any_recovering |= self.recovering || grant.recovery_nonce.is_some();
        self.rivalry.any_recovering && self.rivalry.giving_way > 0
    }

    /// A voter that could not be asked for its vote can be now.
    pub(super) fn meet_voter(&mut self) {
        if matches!(self.raft.raft.state, StateRole::PreCandidate) {
            self.stand_soon();
        }
    }

    fn stand_soon(&mut self) {
        if self.lead().is_none() && self.raft.raft.state != StateRole::Candidate {
            let soon = self.election_timeout() - 1 - self.rank();
            self.raft.raft.election_elapsed = self.raft.raft.election_elapsed.max(soon);
        }
    }

    fn election_timeout(&self) -> usize {
        LEASE_TICKS + 2 + self.rank().min(MAX_RANK) * TICKS_PER_RANK
    }

    fn rank(&self) -> usize {
        self.rank_of(self.host.me)
    }

    /// Among those who vote now: in the target's order, and then the ones that it leaves out.
    pub(super) fn rank_of(&self, voter: NodeId) -> usize {
        let target = self.host.topology.group(self.shard);
        let order = |node| (target.rank(node).unwrap_or(usize::MAX), node);
        self.members().electorate().filter(|&other| order(other) < order(voter)).count()
    }
}
