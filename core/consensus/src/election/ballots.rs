//! What a voter has seen of the votes and the rivals in a [campaign](super::campaign).

use std::collections::{BTreeMap, BTreeSet};

use liana_model::NodeId;
use liana_protocol::peer::raft::RaftMessage;

use crate::raft::Role;
use crate::recovery::quorum::VoteTally;
use crate::timeouts::TICKS_PER_RANK;

/// What a voter knows of the election that is going on.
#[derive(Default)]
pub struct Election {
    /// How many ticks have passed since the replica was opened.
    pub(super) ticks: u64,
    pub(super) pre_votes: VoteTally,
    pub(super) votes: VoteTally,
    /// The votes that arrived before the candidate's own vote was synced, or before its inquiry was answered.
    pub(super) early_votes: BTreeMap<NodeId, RaftMessage>,
    /// The voter has been a candidate in its present term, and has done nothing since but ask for pre-votes.
    pub(super) counts_late_votes: bool,
    /// The voters that have responded since the last request for pre-votes, which shows that they can hear this voter.
    pub(super) responded: BTreeSet<NodeId>,
    /// For how many more ticks each better candidate is given the chance to win.
    pub(super) better_rivals: BTreeMap<NodeId, usize>,
    /// For how many more ticks a vote that was slow to sync is given the chance to elect its candidate.
    pub(super) vote_in_flight_ticks: usize,
    /// The voter has been slow to sync a vote, and has had no primary since.
    pub(super) has_voted_slowly: bool,
    /// Some voter is recovering, so a winner may need every other vote.
    pub(super) any_recovering: bool,
}

impl Election {
    /// The voter has asked for pre-votes. It counts them afresh, although the term may be the same as last time.
    pub(super) fn begin_campaign(&mut self, former_role: Role) {
        self.counts_late_votes = match former_role {
            Role::Candidate => true,
            Role::PreCandidate => self.counts_late_votes,
            Role::Secondary | Role::Primary => false,
        };
        self.pre_votes = VoteTally::default();
        self.responded.clear();
    }

    pub(super) fn tick(&mut self, has_primary: bool, is_syncing_vote: bool) {
        self.ticks += 1;
        self.vote_in_flight_ticks =
            if is_syncing_vote { TICKS_PER_RANK } else { self.vote_in_flight_ticks.saturating_sub(1) };
        self.better_rivals.values_mut().for_each(|ticks| *ticks -= 1);
        self.better_rivals.retain(|_, ticks| *ticks > 0);
        self.has_voted_slowly = !has_primary && (self.has_voted_slowly || is_syncing_vote);
        if has_primary {
            self.any_recovering = false;
        }
    }

    /// Two candidates that need each other's vote would both lose, so the worse one yields. It does not yield to a
    /// rival that has not responded, because that may be the former primary, which can send but not receive.
    pub(super) fn yields_to_rival(&self) -> bool {
        self.better_rivals.keys().any(|rival| self.any_recovering || self.responded.contains(rival))
    }
}
