//! Elections, including the rule that limits when a recovering voter's vote counts.

use super::{Body, Config, History, Index, Membership, Message, Replica, Role, Term};
use crate::Rule;
use crate::node_set::{Node, NodeSet};

/// The votes, or the pre-votes, that peers have granted in one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct VoteTally {
    /// Every voter that granted its vote.
    pub granted: NodeSet,
    /// The granting voters that were not recovering.
    pub not_recovering: NodeSet,
    /// The granting voters that were not rebuilding.
    pub not_rebuilding: NodeSet,
}

impl VoteTally {
    /// Records a granted vote, with the voter's state when it voted.
    pub fn add(&mut self, voter: Node, recovering: bool, rebuilding: bool) {
        self.granted.set(voter, true);
        self.not_recovering.set(voter, !recovering);
        self.not_rebuilding.set(voter, !rebuilding);
    }
}

impl Replica {
    /// Whether the replica is allowed to become a candidate.
    pub fn may_campaign(&self, config: Config) -> bool {
        self.disk.history != History::None
            && self.disk.membership != Membership::Learner
            && (!self.disk.rebuilding || config.rules.has(Rule::RebuildingMayCampaign))
    }

    /// Handles the election timeout. A recovering replica must win a round of pre-votes before it campaigns.
    /// Any other replica campaigns at once, as it does when a primary transfers to it. A pre-vote could only
    /// prevent that campaign, so omitting it hides no behaviour.
    pub fn time_out(&mut self, config: Config) {
        self.become_secondary();
        if !self.recovering || self.wins(config, self.votes) {
            self.become_candidate(config);
        }
    }

    /// Whether this replica wins with its own vote and the votes in `ballot`. It needs either a majority of
    /// voters that are not recovering, or all voters with a majority of them not rebuilding.
    pub fn wins(&self, config: Config, mut votes: VoteTally) -> bool {
        votes.add(config.me, self.recovering, self.disk.rebuilding);
        let voters = self.voters(config);
        if !config.rules.has(Rule::VoteFilter) {
            return votes.granted.is_majority_of(voters);
        }
        let by_majority = !self.recovering && votes.not_recovering.is_majority_of(voters);
        let is_intact =
            votes.not_rebuilding.is_majority_of(voters) || !config.rules.has(Rule::IntactMajorityVotes);
        by_majority || (votes.granted.includes_all_of(voters) && is_intact)
    }

    pub(super) fn answer_pre_vote(&self, config: Config, request: &Message, last: (Term, Index)) -> Body {
        let is_free = request.term > self.disk.term
            || (!config.rules.has(Rule::RefuseSameTermPreVote) && self.disk.vote == Some(request.from));
        if is_free && last >= self.disk.last() { Body::PreVoteGranted } else { Body::Refused }
    }

    pub(super) fn answer_vote(&mut self, request: &Message, last: (Term, Index)) -> Body {
        if self.disk.vote.is_some_and(|vote| vote != request.from) || last < self.disk.last() {
            return Body::Refused;
        }
        self.disk.vote = Some(request.from);
        Body::VoteGranted
    }

    pub(super) fn count_grant(&mut self, config: Config, grant: &Message) {
        let is_awaited = match (grant.body, self.role) {
            (Body::PreVoteGranted, Role::Secondary) => {
                self.recovering && self.may_campaign(config) && grant.term == self.disk.term + 1
            }
            (Body::VoteGranted, Role::Candidate) => true,
            _ => false,
        };
        if !is_awaited {
            return;
        }
        // A recovering candidate needs every vote, so it need not remember which voters were recovering.
        self.votes.add(grant.from, grant.recovering.is_some() || self.recovering, grant.rebuilding);
        if self.wins(config, self.votes) {
            match self.role {
                Role::Secondary => self.become_candidate(config),
                _ => self.become_primary(),
            }
        }
    }

    fn become_candidate(&mut self, config: Config) {
        self.disk.term += 1;
        self.announced = Default::default();
        self.disk.vote = Some(config.me);
        self.role = Role::Candidate;
        self.votes = VoteTally::default();
        if self.wins(config, self.votes) {
            self.become_primary();
        }
    }

    /// A recovering winner had every vote, so no voter has an entry that it lacks, and it can stop
    /// recovering.
    fn become_primary(&mut self) {
        self.role = Role::Primary;
        self.votes = VoteTally::default();
        self.finish_recovering();
    }
}
