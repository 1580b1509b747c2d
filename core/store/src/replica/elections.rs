//! Who stands for election, and when. [`super::recovering`] says whose votes count.
//!
//! Raft would draw each timeout at random, and among many shards some vote would always split. Here voters
//! wait their turn by rank instead. If two still stand at once, the worse one gives way during the pre-vote.
//!
//! The timeouts allow for a round trip, but each vote also needs a sync, which may take any time. So they do not
//! limit an election that is making progress:
//!
//! - A candidate asks for votes at once, and counts them only when its own is on its disk, as etcd does. Otherwise the
//!   others would stand meanwhile, or a primary that is handing over would give up and add to its log.
//! - While a voter's vote waits for its own disk, its timer stands still. It ignores other candidates until the vote has
//!   had time to take effect.
//! - A candidate cannot see the others' disks. It asks for new pre-votes when its time is up, but still counts late votes.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::NodeId;
use liana_model::history::HistoryId;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};
use raft::StateRole;

use super::envelope;
use super::recovering::Ballot;
use super::state::{LEASE_TICKS, Replica};

/// Each rank waits this much longer to stand, which is time enough for the one before it to win.
const TICKS_PER_RANK: usize = 5;
/// Two sets of five voters. It keeps the timeout within what Raft allows.
const MAX_RANK: usize = 9;

/// What a voter knows of the election that is going on.
#[derive(Default)]
pub struct Election {
    pre_votes: Ballot,
    votes: Ballot,
    /// The votes that have come before the candidate's own was saved.
    early_votes: BTreeMap<NodeId, RaftMessage>,
    /// The voter has been a candidate in its present term, and has done nothing since but ask for pre-votes.
    counts_late_votes: bool,
    /// The voters that have answered its last request for pre-votes, and so can hear.
    answered: BTreeSet<NodeId>,
    /// For how many more ticks each better candidate is given the chance to win.
    better_rivals: BTreeMap<NodeId, usize>,
    /// For how many more ticks a vote that was slow to save is given the chance to elect its candidate.
    vote_in_flight: usize,
    /// Some voter is recovering, so a winner may need every other vote.
    any_recovering: bool,
}

impl Election {
    /// The voter asks for pre-votes, and counts them afresh though the term may be the same.
    fn stand(&mut self, former_role: StateRole) {
        self.counts_late_votes = match former_role {
            StateRole::Candidate => true,
            StateRole::PreCandidate => self.counts_late_votes,
            StateRole::Follower | StateRole::Leader => false,
        };
        self.pre_votes = Ballot::default();
        self.answered.clear();
    }

    fn tick(&mut self, has_primary: bool, is_saving_vote: bool) {
        self.vote_in_flight =
            if is_saving_vote { TICKS_PER_RANK } else { self.vote_in_flight.saturating_sub(1) };
        self.better_rivals.values_mut().for_each(|ticks| *ticks -= 1);
        self.better_rivals.retain(|_, ticks| *ticks > 0);
        self.any_recovering &= !has_primary;
    }

    /// Two candidates that need each other's vote would both lose. But a rival that has not answered may be the half-connected
    /// primary that has to be replaced.
    fn gives_way(&self) -> bool {
        self.better_rivals.keys().any(|rival| self.any_recovering || self.answered.contains(rival))
    }
}

impl Replica {
    pub(super) fn tick_raft(&mut self) {
        self.election.tick(self.primary().is_some(), self.is_saving_vote());
        let log = &self.raft.raft.raft_log;
        let may_stand = self.is_recent(log.last_term(), log.last_index()) && self.could_win();
        if !self.is_primary() && !may_stand {
            // It only keeps time, so that a dead leader's lease runs out.
            self.raft.raft.election_elapsed += 1;
            return;
        }
        if self.would_win_unsynced() || self.is_saving_vote() {
            return;
        }
        self.raft.raft.set_randomized_election_timeout(self.election_timeout());
        if self.members().all_voters().eq([self.host.me]) && !self.is_primary() {
            _ = self.raft.campaign();
        }
        let role = self.raft.raft.state;
        if self.raft.tick() {
            self.election.stand(role);
        }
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
    /// several, counting the votes waits for the sync.
    pub(super) fn would_win_unsynced(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        !self.is_primary()
            && log.persisted < log.last_index()
            && self.members().all_voters().eq([self.host.me])
    }

    /// Whether a pre-vote could depose the candidate that this replica has voted for, just as it wins.
    pub(super) fn awaits_winner(&self) -> bool {
        self.is_saving_vote() || self.election.vote_in_flight > 0
    }

    /// Whether a vote that this replica has cast, for itself or for another, is still waiting for its sync.
    fn is_saving_vote(&self) -> bool {
        let is_grant =
            |message: &RaftMessage| message.kind == RaftMessageKind::VoteResponse && message.reject.is_none();
        let mut waiting = self.unsynced.iter().flat_map(|unsynced| &unsynced.messages);
        self.is_saving_own_vote()
            || (self.primary().is_none() && waiting.any(|(_, message)| is_grant(message)))
    }

    fn is_saving_own_vote(&self) -> bool {
        self.raft.raft.state == StateRole::Candidate && self.raft.raft.term > self.synced_term
    }

    /// To be called after each sync.
    pub(super) fn count_early_votes(&mut self) {
        for (from, vote) in std::mem::take(&mut self.election.early_votes) {
            self.count_answer(from, vote);
        }
    }

    /// Fixed timeouts can bring two candidates together again and again, so the worse one gives way. And a
    /// voter with a longer log than a candidate's stands soon, since that candidate cannot win.
    pub(super) fn meet_rival(&mut self, rival: NodeId, request: &RaftMessage) {
        self.election.any_recovering |= self.recovering || request.recovery_nonce.is_some();
        let log = &self.raft.raft.raft_log;
        let (mine, theirs) = ((log.last_term(), log.last_index()), (request.log_term, request.index));
        let outranked = self.rank_of(rival) < self.rank();
        if theirs > mine || (theirs == mine && outranked) {
            self.election.better_rivals.insert(rival, TICKS_PER_RANK);
        } else if theirs < mine && self.election.any_recovering {
            self.stand_soon();
        }
    }

    /// Takes an answer to a request for a vote or a pre-vote.
    pub(super) fn count_answer(&mut self, from: NodeId, answer: RaftMessage) {
        self.election.answered.insert(from);
        if answer.reject.is_some() {
            return self.step(envelope::unwrap(answer, from, self.host.me));
        }
        self.election.any_recovering |= self.recovering || answer.recovery_nonce.is_some();
        let is_pre_vote = answer.kind == RaftMessageKind::PreVoteResponse;
        // A pre-vote is granted for the term after this one.
        let is_for_this_round = answer.term == self.raft.raft.term + u64::from(is_pre_vote);
        if !is_for_this_round || !self.members().is_voter(from) || (is_pre_vote && self.election.gives_way())
        {
            return;
        }
        if !is_pre_vote && self.is_saving_own_vote() {
            self.election.early_votes.insert(from, answer);
            return;
        }
        let (must_be_intact, rebuilding) = (self.must_be_intact(), self.is_rebuilding());
        let ballot = if is_pre_vote { &mut self.election.pre_votes } else { &mut self.election.votes };
        let members = (self.machine.members(), &must_be_intact);
        let grants = ballot.cast((from, answer), members, rebuilding, self.recovering);
        if !is_pre_vote {
            self.resume_candidacy(&grants);
        }
        for (from, grant) in grants {
            self.step(envelope::unwrap(grant, from, self.host.me));
        }
    }

    /// Asking for pre-votes changes neither the term, the vote nor the log. So a candidate that has done only that may
    /// win with late votes, as if its timeout had been longer.
    fn resume_candidacy(&mut self, votes: &[(NodeId, RaftMessage)]) {
        let has_voted = |voter| voter == self.host.me || votes.iter().any(|&(from, _)| from == voter);
        let has_won = self.election.counts_late_votes && self.members().is_quorum(has_voted);
        let raft = &mut self.raft.raft;
        if has_won && raft.state == StateRole::PreCandidate {
            let me = raft.id;
            assert_eq!(raft.vote, me, "a candidate has voted for itself");
            raft.state = StateRole::Candidate;
            raft.mut_prs().reset_votes();
            raft.mut_prs().record_vote(me, true);
        }
    }

    /// A voter that could not be asked for its vote can be now.
    pub(super) fn meet_voter(&mut self) {
        if matches!(self.raft.raft.state, StateRole::PreCandidate) {
            self.stand_soon();
        }
    }

    fn stand_soon(&mut self) {
        if self.primary().is_none() && self.raft.raft.state != StateRole::Candidate {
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
        self.members().all_voters().filter(|&other| order(other) < order(voter)).count()
    }
}
