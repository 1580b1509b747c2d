//! Judges what another shard's [outbox cursor](crate::state::OutboxCursor) says of this shard, which may show a
//! [loss](super::loss).

use liana_model::Now;
use liana_model::cluster::LogPosition;
use liana_model::command::Lineage;
use liana_model::history::{Relation, ShardPosition};
use liana_protocol::peer::Health;

use crate::replica::Replica;

/// A history's id is the time at which it began. One that is this far in the future came from a wrong clock.
const MAX_HISTORY_LEAD_US: u64 = 10_000_000;

/// What a sender makes of the position in a destination's cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CursorVerdict {
    /// The position shows no loss, so the next delivery may say so.
    Accept,
    /// The position must be [observed](crate::Store::observe_position) like any other node's report.
    Observe,
    /// Only a current primary can tell.
    Wait,
}

impl Replica {
    /// What a delivery from this replica says of its history. `accepted` is the last position that it has accepted.
    pub fn lineage(&self, accepted: Option<ShardPosition>) -> Lineage {
        self.state.lineage(accepted)
    }

    /// Judges a position that a destination has had from this shard.
    pub fn judge_cursor(&self, position: &ShardPosition, now: Now) -> CursorVerdict {
        // A forgotten term can never be judged, and only a delivery moves the cursor on from it.
        if matches!(self.relation(position), Relation::Reached | Relation::Obsolete | Relation::Forgotten) {
            return CursorVerdict::Accept;
        }
        // A recovery that cannot reach the cursor, after the clocks were corrected, starts a history with a lower id.
        let may_have_replaced_it = position.history > self.history()
            && position.history.0 > now.wall_us.saturating_add(MAX_HISTORY_LEAD_US)
            && self.state.has_had_earlier_history();
        match may_have_replaced_it {
            false => CursorVerdict::Observe,
            true if self.is_primary() && self.health(now) == Health::Current => CursorVerdict::Accept,
            true => CursorVerdict::Wait,
        }
    }

    /// Returns whether a destination's cursor can count this replica's writes, which is all that can be told of a cursor
    /// without a position. A cursor above every number that the primary has used is evidence of a loss.
    pub(crate) fn check_cursor(&mut self, received: u64) -> bool {
        let is_possible = received <= self.last_sequence();
        if !is_possible && self.is_primary() && self.applied().term == self.raft.term() {
            let next = LogPosition { term: self.raft.term(), index: self.raft.last_index() + 1 };
            self.evidence.note_cursor_ahead(next);
        }
        is_possible && !self.evidence.has_cursor_ahead()
    }
}
