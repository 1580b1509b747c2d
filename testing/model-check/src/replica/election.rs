//! Elections, with the filter on recovering voters' votes.

use super::{Body, Config, History, Index, Membership, Message, Replica, Role, Term};
use crate::Rule;
use crate::node_set::{Node, NodeSet};

/// The peers that have granted one round of votes or pre-votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ballot {
    pub granted: NodeSet,
    pub not_recovering: NodeSet,
    pub not_rebuilding: NodeSet,
}

impl Ballot {
    pub fn add(&mut self, voter: Node, recovering: bool, rebuilding: bool) {
        self.granted.set(voter, true);
        self.not_recovering.set(voter, !recovering);
        self.not_rebuilding.set(voter, !rebuilding);
    }
}

impl Replica {
    pub fn may_stand(&self, config: Config) -> bool {
        self.disk.history != History::None
            && self.disk.membership != Membership::Learner
            && (!self.disk.rebuilding || config.rules.has(Rule::RebuildingMayStand))
    }

    /// The election timeout. A recovering replica must win a round of pre-votes before it stands. Any other stands
    /// at once, as it does when a primary hands over to it, and a pre-vote could only hold it back.
    pub fn time_out(&mut self, config: Config) {
        self.become_follower();
        if !self.recovering || self.wins(config, self.ballot) {
            self.become_candidate(config);
        }
    }

    /// Whether this replica wins with its own vote and those in the ballot.
    pub fn wins(&self, config: Config, mut ballot: Ballot) -> bool {
        ballot.add(config.me, self.recovering, self.disk.rebuilding);
        let voters = self.voters(config);
        if !config.rules.has(Rule::VoteFilter) {
            return ballot.granted.is_majority_of(voters);
        }
        let by_majority = !self.recovering && ballot.not_recovering.is_majority_of(voters);
        let is_intact =
            ballot.not_rebuilding.is_majority_of(voters) || !config.rules.has(Rule::IntactMajorityVotes);
        by_majority || (ballot.granted.includes_all_of(voters) && is_intact)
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
            (Body::PreVoteGranted, Role::Follower) => {
                self.recovering && self.may_stand(config) && grant.term == self.disk.term + 1
            }
            (Body::VoteGranted, Role::Candidate) => true,
            _ => false,
        };
        if !is_awaited {
            return;
        }
        // A recovering candidate needs every vote, so whether the voter is recovering makes no difference to it.
        self.ballot.add(grant.from, grant.recovering.is_some() || self.recovering, grant.rebuilding);
        if self.wins(config, self.ballot) {
            match self.role {
                Role::Follower => self.become_candidate(config),
                _ => self.become_primary(),
            }
        }
    }

    fn become_candidate(&mut self, config: Config) {
        self.disk.term += 1;
        self.disk.vote = Some(config.me);
        self.role = Role::Candidate;
        self.ballot = Ballot::default();
        if self.wins(config, self.ballot) {
            self.become_primary();
        }
    }

    /// A recovering winner had every vote, so no voter holds anything that the winner lacks.
    fn become_primary(&mut self) {
        self.role = Role::Primary;
        self.ballot = Ballot::default();
        self.finish_recovering();
    }
}
