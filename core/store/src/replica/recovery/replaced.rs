//! Keeps a primary from committing entries that a lost term had replaced.
//!
//! A former primary may hold entries that were never committed. If its peers go back to disks from before the term that
//! replaced them, it can lead again. A new entry would prove the [loss](super::loss), but too late: the old entries come
//! before it, so every replica would apply them first, and might show them.
//!
//! So a primary does not go on while its log has nothing of a later term that somebody has seen. If it heard of that term before
//! it campaigned, the loss is proven, because a winner holds all that was committed by then. Otherwise it may only have been
//! deposed, so it steps down, and the next election decides.

use liana_consensus::EntryHeader;
use liana_model::history::{Relation, ShardPosition};

use crate::replica::Replica;

impl Replica {
    /// Must be called when a position is reported, and at the start of each flush.
    pub(crate) fn withhold_replaced_entries(&mut self) {
        fail::fail_point!("replaced-entries-committed", |_| ());
        if !self.recovery.evidence.has_unreached_positions() || !self.consensus.may_lead_by_old_disks() {
            return;
        }
        let reports = self.recovery.evidence.unreached_with_terms_of_hearing();
        match reports.filter(|(position, _)| self.lacks_term_of(position)).map(|(_, term)| term).min() {
            Some(heard_in) if heard_in < self.consensus.raft().term() => self.mark_diverged(),
            Some(_) => self.consensus.step_down(),
            None => {}
        }
    }

    /// Whether the position's primary wrote none of this log, and came after some entry that is still to be applied.
    fn lacks_term_of(&self, position: &ShardPosition) -> bool {
        let log = self.consensus.raft().log();
        let unapplied = || log.unapplied_after(self.applied().index).filter(|entry| !entry.data.is_empty());
        position.nonce != self.position().nonce
            && unapplied().next().is_some_and(|entry| entry.term < position.entry.term)
            && unapplied().all(|it| EntryHeader::decode(&it.data).is_ok_and(|it| it.nonce != position.nonce))
            && !log.has_read_error()
            && self.relation(position) == Relation::NotReached
    }
}
