//! Shows that a follower is up to date although its source cannot say so.
//!
//! A replica dates what it has applied by a round trip to its primary. On a lossy link, retransmissions in both directions
//! add up, so it often stops being current while it is as far as any other replica. Moving to another region would then
//! gain nothing, and would send every miss over the lossy links.
//!
//! So a follower that has reached the position which a current replica reported counts as having had that replica's stream
//! when it asked for the report.

use liana_model::history::ShardPosition;
use liana_model::{Millis, Now};

use super::Source;
use crate::timeouts::HOLD_READS_AFTER;

/// Five replicas answer about this many heartbeats in [`HOLD_READS_AFTER`].
const MAX_POSITIONS: usize = 64;

/// The position of a current replica, and when the follower asked for it.
pub(super) struct CurrentPosition {
    position: ShardPosition,
    asked_at: Millis,
}

impl Source {
    pub(super) fn note_current_position(&mut self, position: ShardPosition, asked_at: Millis, now: Now) {
        self.current_positions.retain(|it| now.since(it.asked_at) < HOLD_READS_AFTER);
        if asked_at > self.behind_since && self.current_positions.len() < MAX_POSITIONS {
            self.current_positions.push(CurrentPosition { position, asked_at });
        }
        self.credit_reached_positions();
    }

    /// A stream that names no primary earns nothing, and one that stands still earns no more than its last advance. Writes
    /// have no route then, so the follower must move as soon as ever.
    pub(super) fn credit_reached_positions(&mut self) {
        fail::fail_point!("keeping-pace-ignored", |_| ());
        if self.primary.is_none() {
            return;
        }
        let own = self.position;
        let reached = self.current_positions.iter().filter(|it| has_reached(&own, &it.position));
        if let Some(asked_at) = reached.map(|it| it.asked_at).max() {
            self.note_up_to_date(asked_at.min(self.advanced_at));
        }
        self.current_positions.retain(|it| it.asked_at > self.behind_since);
    }
}

fn has_reached(own: &ShardPosition, other: &ShardPosition) -> bool {
    fail::fail_point!("any-advance-keeps-pace", |_| true);
    own.history == other.history && own.version >= other.version
}
