//! One thread's state for the Rust client's [hedging policy](liana_client::hedging).
//!
//! The load generator is slightly simpler than that client: once it has hedged a read, it ignores the first
//! follower's answer. It also demands no floors, and spreads a hot id as many clients together would.

use std::time::Instant;

use liana_client::hedging::{Budget, Monitor, Older, RETRIES_BEFORE_FRESH, Versions};
use liana_client::routing::Routes;

use super::rounds::{Part, ReadIndexes, Round};
use crate::op::{Answer, Answers};
use crate::targets::Hedges;

pub struct Hedger {
    pub monitor: Monitor,
    pub next_tick: Instant,
    pub budget: Budget,
    /// Each follower's `OVERLOADED` replies.
    pub overloaded: Vec<u64>,
    pub counts: Hedges,
    pub versions: Versions,
}

impl Hedger {
    pub fn new(followers: usize) -> Hedger {
        Hedger {
            monitor: Monitor::new(followers),
            next_tick: Instant::now(),
            budget: Budget::default(),
            overloaded: vec![0; followers],
            counts: Hedges::default(),
            versions: Versions::default(),
        }
    }

    /// Fails if an answer is older than an answer that was returned before, unless its id is hot.
    pub fn admit(
        &mut self,
        round: &Round,
        part: Part,
        answers: &Answers,
        follower: u64,
        routes: &Routes,
    ) -> Result<(), Older> {
        for (at, (index, answer)) in part.indexes.iter().zip(&answers.items).enumerate() {
            let read = &round.reads[index];
            let version = match *answer {
                Answer::Absent if answers.tickets.iter().any(|ticket| ticket.0 == at) => continue,
                Answer::Absent => None,
                Answer::Object { version, .. } | Answer::List { version, .. } => Some(version),
            };
            let outcome = if part.is_fresh {
                self.versions.admit_fresh(read.key(), version, follower, round.known[index])
            } else {
                self.versions.admit(read.key(), version, follower)
            };
            if outcome.is_err() && !routes.is_hot(read.subject().0) {
                return outcome;
            }
        }
        Ok(())
    }

    /// Returns whether the next attempt must be `FRESH`.
    pub fn note_discard(&mut self, round: &mut Round, indexes: ReadIndexes) -> bool {
        round.discards = round.discards.saturating_add(1);
        indexes.iter().for_each(|index| round.known[index] = self.versions.known(round.reads[index].key()));
        self.counts.discarded += indexes.len() as u64;
        round.discards > RETRIES_BEFORE_FRESH
    }
}
