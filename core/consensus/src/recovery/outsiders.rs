//! Keeps voters that have been replaced from carrying on unanimously.
//!
//! [Unanimity](crate::recovery::quorum) relies on the voters knowing who the voters are. They may all come back as whole machines
//! from before their shard moved, with nothing on them that tells of the move, and so may any number of other leaders.
//! The shard may have moved to any leader, and that may be the only one that knows. So unanimity counts only while every
//! [staying leader](liana_model::cluster::Topology::staying_leaders) is connected, with no later cluster config than
//! this node's. That includes one that has no shard yet, or has never run, since the disks may be from just before it
//! started. Those that do not vote are the shard's *outsiders*.
//!
//! In a large cluster some leader is always down. So from [`Format::FLEET`] on, the catalog can speak for the outsiders that do
//! not hold the shard. It commits an entry after it has been asked, and then names its epoch. That *confirms* the config for
//! the voters that had restarted by then. They first give every leader the time to connect, so that all evidence in reach is
//! [heard](super::inquiry). Nothing can confirm the config to the catalog's own voters.
//!
//! The leaders that have joined since cannot be waited for. The voters only
//! [listen for a moment](crate::election::campaign), in case the cluster has grown.

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::cluster::{LogPosition, Members};
use liana_model::format::Format;
use liana_protocol::peer::ConfigQuestion;

use crate::primary::PrimaryState;
use crate::timeouts::{TICKS_PER_CONFIG_QUESTION, TICKS_TO_REACH_OUTSIDERS};
use crate::{Consensus, LocalNode};

impl LocalNode {
    /// The leaders that may know of a move which this node does not.
    pub fn unheard_leaders(&self) -> impl Iterator<Item = NodeId> {
        self.topology.staying_leaders().iter().copied().filter(|&leader| self.is_unheard(leader))
    }

    fn is_unheard(&self, leader: NodeId) -> bool {
        leader != self.id && !self.leaders_not_ahead.contains(&leader) && !self.excused.contains(&leader)
    }
}

impl Consensus {
    /// The voters of which a majority must be intact for unanimity to count. While it cannot count, there are none.
    pub(crate) fn voters_for_unanimity(&self) -> Members {
        if self.lacks_outsider() { Members::default() } else { self.voters_that_must_be_intact() }
    }

    /// Whether the group may need unanimity to go on, and cannot have it until more leaders are connected.
    pub fn awaits_outsider(&self) -> bool {
        self.may_need_unanimity() && self.lacks_outsider()
    }

    /// The voters and outsiders without which the group's restarted voters cannot go on, and which are not connected. Those for
    /// which the catalog could speak are left to the catalog's voters to name.
    pub fn awaited_leaders(&self) -> BTreeSet<NodeId> {
        if !self.may_need_unanimity() || self.standing.diverged {
            return BTreeSet::new();
        }
        let is_catalog = self.shard == self.node.topology.catalog_shard();
        let outsiders = self.missing_outsiders().filter(|&leader| is_catalog || self.is_holder(leader));
        self.members().all_voters().filter(|&voter| self.node.is_unheard(voter)).chain(outsiders).collect()
    }

    /// Whether the voters that have not restarted may be too few to go on.
    pub fn may_need_unanimity(&self) -> bool {
        let members = self.members();
        match &self.as_primary {
            Some(PrimaryState { recovering_peers, .. }) => {
                let counts = |voter| {
                    !recovering_peers.contains(voter)
                        && !self.is_excused(voter)
                        && !self.node.is_unheard(voter)
                };
                !recovering_peers.is_empty() && !members.is_quorum(counts)
            }
            None => {
                members.is_voter(self.node.id)
                    && !self.is_excused(self.node.id)
                    && self.election_may_need_unanimity()
            }
        }
    }

    fn lacks_outsider(&self) -> bool {
        fail::fail_point!("unanimity-without-outsider", |_| false);
        // An operator has just chosen the sole voter of a new history.
        !self.members().awaits_voters && self.missing_outsiders().next().is_some()
    }

    fn missing_outsiders(&self) -> impl Iterator<Item = NodeId> {
        self.node.unheard_leaders().filter(|&leader| !self.is_config_confirmed() || self.is_holder(leader))
    }

    fn is_holder(&self, leader: NodeId) -> bool {
        self.node.topology.placement(self.shard).holders().any(|node| node == leader)
    }

    fn is_config_confirmed(&self) -> bool {
        fail::fail_point!("any-epoch-confirms-config", |_| self.continuity.confirmed_epoch.is_some());
        self.continuity.confirmed_epoch.is_some_and(|epoch| epoch <= self.node.topology.epoch())
    }

    /// The question that must now be sent to the catalog, if any. It must be called on each tick.
    pub fn take_config_question(&mut self) -> Option<ConfigQuestion> {
        let topology = &self.node.topology;
        // A member counts its voters' restarts only from its first entry on.
        let may_ask = topology.format() >= Format::FLEET
            && self.shard != topology.catalog_shard()
            && self.applied().index > 0;
        if !may_ask || !self.may_need_unanimity() {
            self.continuity.ticks_without_outsider = 0;
            return None;
        }
        if !self.lacks_outsider() || self.is_config_confirmed() {
            return None;
        }
        let (question, continuity) = (self.config_question(), &mut self.continuity);
        continuity.ticks_without_outsider += 1;
        let waited = continuity.ticks_without_outsider.checked_sub(TICKS_TO_REACH_OUTSIDERS)?;
        let is_new = continuity.last_config_question.replace(question) != Some(question);
        (is_new || waited.is_multiple_of(TICKS_PER_CONFIG_QUESTION)).then_some(question)
    }

    fn config_question(&self) -> ConfigQuestion {
        ConfigQuestion { shard: self.shard, round: self.cursor_question().round }
    }

    /// Takes the epoch that the catalog had after it was asked.
    pub fn note_config_answer(&mut self, question: ConfigQuestion, epoch: u64) {
        if question == self.config_question() && !self.is_config_confirmed() && !self.standing.diverged {
            self.continuity.confirmed_epoch = Some(epoch);
            self.voter_became_reachable();
            self.count_recovering_acknowledgments();
        }
    }

    /// On a primary, asks for another entry, and returns the position that it will have.
    pub fn request_entry(&mut self) -> Option<LogPosition> {
        let primary = self.as_primary.as_mut().filter(|_| !self.members.awaits_voters)?;
        // While entries wait for their commit, heartbeats add the next, and they keep the log from growing without a majority.
        primary.is_entry_due |= self.raft.commit_index() == self.raft.last_index();
        Some(LogPosition { term: primary.term, index: self.raft.last_index() + 1 })
    }
}
