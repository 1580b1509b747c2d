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

use crate::timeouts::HOLD_READS_AFTER;

/// Five replicas answer about this many heartbeats in [`HOLD_READS_AFTER`].
const MAX_POSITIONS: usize = 64;

/// What current replicas have lately reported, each with the time at which the follower asked for it.
#[derive(Default)]
pub struct CurrentPositions(Vec<(ShardPosition, Millis)>);

impl CurrentPositions {
    /// A report that was asked for by `behind_since` can earn nothing.
    pub fn note(&mut self, position: ShardPosition, asked_at: Millis, behind_since: Millis, now: Now) {
        self.0.retain(|&(_, at)| now.since(at) < HOLD_READS_AFTER);
        if asked_at > behind_since && self.0.len() < MAX_POSITIONS {
            self.0.push((position, asked_at));
        }
    }

    /// The latest time as of which a follower at this position has what a current replica had.
    pub fn reached_as_of(&self, own: &ShardPosition) -> Option<Millis> {
        self.0.iter().filter(|(position, _)| has_reached(own, position)).map(|&(_, at)| at).max()
    }

    pub fn forget_up_to(&mut self, time: Millis) {
        self.0.retain(|&(_, at)| at > time);
    }
}

fn has_reached(own: &ShardPosition, other: &ShardPosition) -> bool {
    fail::fail_point!("any-advance-keeps-pace", |_| true);
    own.history == other.history && own.version >= other.version
}
