//! Asks every leader what its outbox cursors have seen of this shard, before restarted voters go on.
//!
//! Voters can lose a committed write only if most of them restart, and another shard's cursor may then be the only witness.
//! So there are two rules:
//!
//! 1. A candidate or a primary asks every leader once after it was opened, and again whenever it finds that voters have
//!    restarted. It asks a leader that is out of reach when that one returns.
//! 2. While the voters that have not restarted are no majority, nothing is elected or committed until every leader in reach
//!    has answered. The first entry then turns a position that the shard lacks into a verdict, before any
//!    client sees that entry.
//!
//! Which leaders must be in reach is a matter for [`super::outsiders`].

use liana_model::cluster::{Role as Tier, Topology};
use liana_model::history::HistoryId;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::{Connections, CursorAnswer, CursorQuestion};

use super::unheard::{Contact, UnheardLeader};
use crate::Consensus;
use crate::raft::Role;

/// A leader that takes this long to answer is named in the log.
const SLOW_ANSWER: Millis = 5000;

impl Consensus {
    /// Whether the leader has answered for its cursors since this replica last had a reason to ask.
    pub fn has_heard_cursors_of(&self, leader: NodeId) -> bool {
        self.continuity.inquiry.as_ref().is_some_and(|unheard| !unheard.contains_key(&leader))
    }

    pub fn cursor_question(&self) -> CursorQuestion {
        let restarts = self.restarts_of_voters().to_le_bytes();
        let round = xxhash_rust::xxh3::xxh3_64_with_seed(&restarts, self.boot_nonce);
        CursorQuestion { source: self.shard, history: self.history(), round }
    }

    /// The leaders to which the question must be sent now, and whether the group has stopped waiting for one that is out of reach.
    /// It must be called on each tick.
    pub fn take_leaders_to_ask(&mut self, connections: &mut Connections, now: Now) -> (Vec<NodeId>, bool) {
        if !self.is_inquiring() {
            return (Vec::new(), false);
        }
        let node = &self.node;
        let unheard = self.continuity.inquiry.get_or_insert_with(|| {
            witnesses(&node.topology).map(|leader| (leader, UnheardLeader::default())).collect()
        });
        let (mut due, mut has_lost_contact) = (Vec::new(), false);
        for (&leader, UnheardLeader { contact, .. }) in unheard {
            if leader != node.id && !(connections.is_up(leader) && connections.keep(leader)) {
                has_lost_contact |= std::mem::replace(contact, Contact::OutOfReach) != Contact::OutOfReach;
            } else if !matches!(contact, Contact::Asked(_)) {
                *contact = Contact::Asked(now.steady);
                due.push(leader);
            }
        }
        (due, has_lost_contact && self.go_on_if_heard())
    }

    /// The leaders that cannot be asked until they are connected. The store dials them.
    pub fn witnesses_out_of_reach(&self) -> impl Iterator<Item = NodeId> {
        let unheard = self.continuity.inquiry.iter().filter(|_| self.is_inquiring()).flatten();
        unheard.filter(|(_, it)| it.contact == Contact::OutOfReach).map(|(&leader, _)| leader)
    }

    /// Whether the replica may have a question for some node, or must keep the leaders in reach.
    pub fn seeks_evidence(&self) -> bool {
        let is_answered = self.continuity.inquiry.as_ref().is_some_and(|unheard| unheard.is_empty());
        (!is_answered && self.is_inquiring()) || self.may_need_unanimity()
    }

    fn is_inquiring(&self) -> bool {
        self.may_lead() && self.makes_inquiries()
    }

    pub(super) fn may_lead(&self) -> bool {
        let is_in_line = matches!(self.raft.role(), Role::Candidate | Role::Primary) || self.is_sole_voter();
        is_in_line && !self.standing.diverged
    }

    /// Whether the group must not go on yet, if these of its voters have restarted.
    pub(crate) fn awaits_witnesses(&self, has_restarted: impl Fn(NodeId) -> bool) -> bool {
        self.needs_restarted_voters(has_restarted) && (self.lacks_cursors() || self.lacks_followers())
    }

    fn lacks_cursors(&self) -> bool {
        fail::fail_point!("election-before-cursors", |_| false);
        let is_awaited = |it: &UnheardLeader| it.contact != Contact::OutOfReach && !it.is_asked_again;
        self.makes_inquiries()
            && self.continuity.inquiry.as_ref().is_none_or(|unheard| unheard.values().any(is_awaited))
    }

    pub fn slow_witnesses(&self, now: Now) -> impl Iterator<Item = NodeId> {
        let is_slow =
            move |contact: &Contact| matches!(*contact, Contact::Asked(at) if now.since(at) > SLOW_ANSWER);
        let unheard = self.continuity.inquiry.iter().filter(|_| !self.standing.diverged).flatten();
        unheard.filter(move |(_, it)| is_slow(&it.contact)).map(|(&leader, _)| leader)
    }

    /// Must be called once the answer's cursors have been judged. Returns whether it has left no leader to wait for.
    pub fn note_cursor_answer(&mut self, leader: NodeId, answer: &CursorAnswer) -> bool {
        if !self.is_present_question(answer.question) {
            return false;
        }
        let Some(unheard) = &mut self.continuity.inquiry else { return false };
        let Some(UnheardLeader { workers, contact: Contact::Asked(_), .. }) = unheard.get_mut(&leader) else {
            return false;
        };
        workers.insert(answer.worker);
        if workers.len() < answer.workers as usize || self.standing.diverged {
            return false;
        }
        unheard.remove(&leader);
        self.go_on_if_heard()
    }

    pub(super) fn go_on_if_heard(&mut self) -> bool {
        let is_heard = !self.awaits_witnesses(|_| true);
        if is_heard {
            self.count_early_votes();
            self.count_recovering_acknowledgments();
        }
        is_heard
    }

    fn is_present_question(&self, question: CursorQuestion) -> bool {
        fail::fail_point!("old-cursor-answer-counts", |_| true);
        question == self.cursor_question()
    }

    /// The connection to the leader has changed, so a question or its answer may be lost.
    pub(crate) fn repeat_question(&mut self, leader: NodeId) {
        let Some(unheard) = &mut self.continuity.inquiry else { return };
        fail::fail_point!("absent-leader-never-asked", |_| _ = unheard.remove(&leader));
        if let Some(leader) = unheard.get_mut(&leader) {
            *leader = UnheardLeader { is_asked_again: leader.is_asked_again, ..UnheardLeader::default() };
        }
    }

    /// The leader may have another disk than the one for which it has answered.
    pub fn ask_again(&mut self, leader: NodeId) {
        fail::fail_point!("returned-disk-not-asked", |_| ());
        if let Some(unheard) = &mut self.continuity.inquiry {
            unheard
                .entry(leader)
                .or_insert(UnheardLeader { is_asked_again: true, ..UnheardLeader::default() });
        }
    }

    /// Must be called before a config is adopted. An old disk's config may lack leaders that have long had shards.
    pub(crate) fn follow_leaders(&mut self, next: &Topology) {
        let known = &self.node.topology;
        if next.epoch() != known.epoch() {
            self.continuity.roll_call.unheard = None;
        }
        if let Some(unheard) = self.continuity.inquiry.as_mut().filter(|_| next.epoch() != known.epoch()) {
            unheard.retain(|&leader, _| !next.is_removed(leader) && !next.is_forgotten(leader));
            let added = witnesses(next)
                .filter(|&leader| usize::from(leader) >= known.nodes().len() || known.is_forgotten(leader));
            unheard.extend(added.map(|leader| (leader, UnheardLeader::default())));
        }
    }

    /// The catalog has no outbox, and all the shards of a lone leader go back in time together. A new history
    /// can judge a cursor only once its voters have joined it.
    fn makes_inquiries(&self) -> bool {
        let topology = &self.node.topology;
        self.shard != topology.catalog_shard()
            && self.history() != HistoryId::NONE
            && !self.members().awaits_voters
            && witnesses(topology).any(|leader| leader != self.node.id)
    }
}

/// The leaders that are asked. One that is leaving may still have copies.
pub fn witnesses(topology: &Topology) -> impl Iterator<Item = NodeId> {
    topology.possible_witnesses().filter(|&node| topology.node(node).role == Tier::Leader)
}
