//! What other nodes have told a replica that may show a loss.

use std::collections::BTreeMap;

use liana_model::ShardId;
use liana_model::cluster::LogPosition;
use liana_model::history::{Relation, ShardPosition};

/// A replica keeps one unreached position for each primary's nonce, and at most this many. It ignores the positions of
/// further nonces, which their senders will repeat.
const MAX_UNREACHED: usize = 16;

#[derive(Default)]
pub struct LossEvidence {
    /// The reported positions that this replica has not reached, and so cannot judge yet: the furthest one for each
    /// primary's nonce. A single position would not do, since after a divergence, a position from the new writes would
    /// replace the one that shows the lost writes.
    unreached: BTreeMap<u32, UnreachedPosition>,
    cursor_ahead: Option<CursorAhead>,
    /// A reported position that the replica had already gone past without passing through it.
    proof: Option<ShardPosition>,
}

/// Another shard's outbox cursor, which was above every number that this primary had used.
#[derive(Clone, Copy)]
pub struct CursorAhead {
    pub destination: ShardId,
    pub received: u64,
    /// The last entry that may have been committed then. Another replica may have applied that far already, and delivered the rows.
    pub committed: u64,
    /// What was to be the primary's next entry. If no committed entry has used the numbers, either a later primary has, and
    /// this entry will never be committed, or they have been lost.
    pub next_entry: LogPosition,
}

struct UnreachedPosition {
    position: ShardPosition,
    /// This replica's own term when it heard of the position.
    heard_in: u64,
    /// The first entry that this replica proposed in its latest term as the primary, after it had heard of the
    /// position. The position was committed by then, so it must come before that entry. This holds even if the lost
    /// writes had higher terms and versions.
    must_precede: Option<LogPosition>,
}

impl LossEvidence {
    /// `quarantined` is the position of a damaged copy on the same node, which is evidence like any other node's
    /// report.
    pub fn new(quarantined: Option<ShardPosition>) -> LossEvidence {
        fail::fail_point!("quarantined-copy-not-evidence", |_| LossEvidence::default());
        let mut evidence = LossEvidence::default();
        if let Some(position) = quarantined {
            evidence.add_unreached(position, 0);
        }
        evidence
    }

    pub fn is_empty(&self) -> bool {
        self.unreached.is_empty() && self.cursor_ahead.is_none()
    }

    pub fn proof(&self) -> Option<ShardPosition> {
        self.proof
    }

    pub fn set_proof(&mut self, position: ShardPosition) {
        self.proof = Some(position);
    }

    pub fn has_cursor_ahead(&self) -> bool {
        self.cursor_ahead.is_some()
    }

    /// Only the first such cursor is kept, until it is decided.
    pub fn note_cursor_ahead(&mut self, cursor: CursorAhead) {
        self.cursor_ahead.get_or_insert(cursor);
    }

    pub fn forget_cursor_ahead(&mut self, is_explained: impl Fn(&CursorAhead) -> bool) {
        self.cursor_ahead.take_if(|cursor| is_explained(cursor));
    }

    pub fn has_unreached_positions(&self) -> bool {
        !self.unreached.is_empty()
    }

    pub fn unreached_positions(&self) -> impl Iterator<Item = ShardPosition> {
        self.unreached.values().map(|unreached| unreached.position)
    }

    /// The same positions, each with this replica's term when it heard of it.
    pub fn unreached_with_terms_of_hearing(&self) -> impl Iterator<Item = (ShardPosition, u64)> {
        self.unreached.values().map(|unreached| (unreached.position, unreached.heard_in))
    }

    pub fn add_unreached(&mut self, position: ShardPosition, heard_in: u64) {
        let is_wanted = match self.unreached.get(&position.nonce) {
            Some(kept) => kept.position.version < position.version,
            None => self.unreached.len() < MAX_UNREACHED,
        };
        if is_wanted {
            self.unreached
                .insert(position.nonce, UnreachedPosition { position, heard_in, must_precede: None });
        }
    }

    pub fn forget_unreached(&mut self, is_void: impl Fn(&ShardPosition) -> bool) {
        self.unreached.retain(|_, unreached| !is_void(&unreached.position));
    }

    /// This replica is the primary, and has proposed `entry`.
    pub fn note_proposal(&mut self, entry: LogPosition) {
        for unreached in self.unreached.values_mut() {
            if unreached.must_precede.is_none_or(|earlier| earlier.term < entry.term) {
                unreached.must_precede = Some(entry);
            }
        }
    }

    /// Judges the positions for a replica that has applied the entry `applied`, and keeps those that are still to come.
    pub fn shows_divergence(
        &mut self,
        applied: LogPosition,
        relation_to: impl Fn(&ShardPosition) -> Relation,
    ) -> bool {
        self.cursor_ahead.take_if(|cursor| cursor.next_entry.term < applied.term);
        let mut has_diverged = self.cursor_ahead.is_some_and(|cursor| cursor.next_entry <= applied);
        self.unreached.retain(|_, UnreachedPosition { position, must_precede, .. }| {
            let relation = relation_to(position);
            let is_overdue =
                must_precede.is_some_and(|entry| entry.term == applied.term && entry.index <= applied.index);
            if relation == Relation::Diverged || (relation == Relation::NotReached && is_overdue) {
                has_diverged = true;
            }
            relation == Relation::NotReached
        });
        has_diverged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(index: u64) -> LogPosition {
        LogPosition { term: 3, index }
    }

    fn evidence_of_a_later_position() -> LossEvidence {
        LossEvidence::new(Some(ShardPosition { nonce: 7, version: 150, ..ShardPosition::default() }))
    }

    #[test]
    fn a_replica_that_is_merely_behind_keeps_the_position_until_it_reaches_it() {
        let mut evidence = evidence_of_a_later_position();
        assert!(!evidence.shows_divergence(entry(10), |_| Relation::NotReached));
        assert!(evidence.has_unreached_positions());

        assert!(!evidence.shows_divergence(entry(11), |_| Relation::Reached));
        assert!(evidence.is_empty());
    }

    #[test]
    fn a_primary_that_commits_a_new_entry_without_reaching_the_position_has_proof_of_a_loss() {
        let mut evidence = evidence_of_a_later_position();
        evidence.note_proposal(entry(11));
        assert!(!evidence.shows_divergence(entry(10), |_| Relation::NotReached));
        assert!(evidence.shows_divergence(entry(11), |_| Relation::NotReached));
    }
}
