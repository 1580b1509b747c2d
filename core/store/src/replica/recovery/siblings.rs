//! Stops a shard of which two recoveries have started *sibling* histories, because the later one knew nothing of the earlier.
//!
//! A later history supersedes an earlier one because an operator has seen the earlier one's copies, and has accepted the loss.
//! That is not true of a sibling, whose higher id says only that its order arrived later. So a replica whose history may have
//! acknowledged writes does not follow a sibling. It reports a [loss](super::loss), and makes the sibling's replicas report one.
//! The next recovery sees both histories, and supersedes both. A recovery among restored former voters, which knew nothing
//! of the present ones, is refused in the same way.
//!
//! A [marked](HistoryId::is_marked) history lists those that its operator saw, and a replica asks for that before it follows. For
//! any other, it goes by [the count of recoveries](HistoryId::is_sibling_of). Every history supersedes the shard's first.
//!
//! A history answers nothing until a majority of its voters have joined it. Until then it has nothing to lose, and gives way.

use liana_lineage::read_superseded;
use liana_model::NodeId;
use liana_model::cluster::TERMS_PER_ERA;
use liana_model::history::HistoryId;
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, HistoryPair};

use crate::replica::Replica;

/// A replica keeps the answers about this many histories, and asks again about any other.
const MAX_LATER_HISTORIES: usize = 16;

/// What a replica makes of a history that a peer has named.
#[derive(Clone, Copy)]
pub enum HistoryVerdict {
    /// The history is not later than the replica's, or it supersedes the replica's.
    Accept,
    /// To follow it could lose writes that no operator was shown.
    Refuse,
    /// Only a peer that has some of the history can tell.
    Wait,
    /// The same, and the peer must be asked.
    Ask,
}

impl Replica {
    /// `term` is one that the history has reached, or 0 if the peer is empty.
    pub(crate) fn judge_history(&self, history: HistoryId, term: u64) -> HistoryVerdict {
        fail::fail_point!("sibling-supersedes-by-date", |_| HistoryVerdict::Accept);
        if history <= self.history() {
            return HistoryVerdict::Accept;
        }
        if self.state.has_had_earlier_history() && self.may_have_been_joined() {
            match self.is_superseded_by(history) {
                Some(true) => {}
                Some(false) => return HistoryVerdict::Refuse,
                None => return HistoryVerdict::Ask,
            }
        }
        // A recovery starts above every term that its operator was shown, and above the last move in its node's config.
        let era_of_voters = self.node.topology.placement(self.shard).arrived.term / TERMS_PER_ERA;
        match term / TERMS_PER_ERA < era_of_voters && self.consensus.includes_last_move(self.applied()) {
            false => HistoryVerdict::Accept,
            true if term == 0 => HistoryVerdict::Wait,
            true => HistoryVerdict::Refuse,
        }
    }

    /// Whether the operator who started that history was shown this replica's, if that is known.
    fn is_superseded_by(&self, later: HistoryId) -> Option<bool> {
        let by_count = Some(!later.is_sibling_of(self.history()));
        fail::fail_point!("unseen-history-superseded", |_| by_count);
        if !later.is_marked() {
            return by_count;
        }
        self.recovery.later_histories.get(&later).copied()
    }

    /// Answers a peer, if this replica has the later history's list. If it cannot be read, another replica will answer.
    pub(crate) fn answer_superseded(&self, from: NodeId, pair: HistoryPair, connections: &mut Connections) {
        if let Ok(Some(seen)) =
            read_superseded(self.consensus.raft().log().engine(), self.prefix(), pair.later)
        {
            self.consensus.send(
                from,
                GroupMessage::Superseded(pair, seen.contains(&pair.earlier)),
                connections,
            );
        }
    }

    /// Keeps a peer's answer, by which its next message is judged.
    pub(crate) fn note_superseded(&mut self, pair: HistoryPair, is_superseded: bool) {
        if pair.earlier == self.history() {
            let known = &mut self.recovery.later_histories;
            if known.len() >= MAX_LATER_HISTORIES {
                known.pop_first();
            }
            known.insert(pair.later, is_superseded);
        }
    }

    /// The id from which a recovery on this node counts on, if `seen` covers the histories that its operator was shown.
    ///
    /// To repeat a recovery that no voter has joined does not count. An operator who is cut off would otherwise outnumber a
    /// sibling merely by trying again.
    pub(crate) fn predecessor_of_recovery(&self, seen: HistoryId) -> HistoryId {
        fail::fail_point!("repeated-recovery-counts", |_| seen);
        let is_unjoined = self.is_sole_voter_of_new_history() && !self.may_have_been_joined();
        if is_unjoined && seen == self.history() { seen.uncounted() } else { seen }
    }

    /// A voter may have acknowledged writes, and have forgotten in a crash that it had applied the entry which made it one.
    fn may_have_been_joined(&self) -> bool {
        let mut logged = self.consensus.logged_members();
        !self.members().awaits_voters || logged.any(|members| !members.awaits_voters)
    }

    /// A peer has refused to follow this history.
    pub(crate) fn note_history_refused(&mut self, history: HistoryId) {
        fail::fail_point!("refused-sibling-serves", |_| ());
        if history == self.history() {
            self.mark_diverged();
        }
    }
}
