//! Keeps a [fork](liana_model::cluster::VoterChanges) of the shard's former voters away from its present voters.
//!
//! A fork's positions are no evidence of a loss, and no other shard takes its deliveries. A replica that finds itself on a
//! fork is quarantined and rebuilt. Its copy may be the last one of the fork's writes, so only an operator deletes it.

use liana_model::NodeId;
use liana_model::cluster::TERMS_PER_ERA;
use liana_model::format::Format;
use liana_model::history::ShardPosition;
use liana_protocol::peer::raft::{GroupMessage, RaftMessageKind};

use crate::replica::Replica;

impl Replica {
    pub(crate) fn is_fork(&self, position: &ShardPosition) -> bool {
        self.node.topology.is_fork(self.shard, position)
    }

    /// Must be called with each new config. A replica stops recovering when it wins an election. If the config now shows that
    /// those were the former voters, its disk is old after all, even if it has written no fork yet.
    pub(crate) fn distrust_election_by_former_voters(&mut self) {
        fail::fail_point!("former-voters-election-trusted", |_| ());
        let has_only_won = self.term_won_while_recovering >= self.applied().term.max(1);
        if has_only_won && !self.includes_last_move(self.raft.last_position()) {
            self.recovering = true;
            self.raft.step_down();
            self.update_role();
        }
    }

    /// The first term of the era to which the primary must skip before the former voters retire, if it has yet to.
    pub(crate) fn era_to_begin(&self) -> Option<u64> {
        let (topology, members) = (&self.node.topology, self.members());
        let first_term = members.epoch.saturating_mul(TERMS_PER_ERA);
        let is_changing_voters = !members.outgoing.is_empty() && topology.placement(self.shard).is_moving();
        let is_due =
            is_changing_voters && topology.format() >= Format::SAFEGUARDS && self.raft.term() < first_term;
        is_due.then_some(first_term)
    }

    /// Whether the message is from a fork, or comes from a later era to a replica that may yet turn out to be on one. The
    /// sender's config, which settles that, is then on its way. Until it comes, the replica gives no vote, acknowledges no
    /// entry that it has not compared, and judges no position.
    pub(crate) fn may_cross_fork(&self, from: NodeId, message: &GroupMessage) -> bool {
        let term = match message {
            GroupMessage::Status(status) if self.is_fork(&status.position) => return true,
            GroupMessage::Status(status) => status.position.entry.term,
            GroupMessage::Raft(message) => match message.kind {
                RaftMessageKind::Append if message.index >= self.raft.commit_index() => return false,
                RaftMessageKind::Heartbeat => return false,
                _ => message.term,
            },
            _ => return false,
        };
        let known_era =
            self.node.topology.epoch().max(self.members().epoch).max(self.applied().term / TERMS_PER_ERA);
        term / TERMS_PER_ERA > known_era && !self.node.leaders_not_ahead.contains(&from)
    }
}
