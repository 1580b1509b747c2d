//! One thread's state for the Rust client's [hedging policy](liana_client::hedging).
//!
//! The generator does a little less than that client. Once it has hedged a read, it ignores the first follower's answer.

use std::time::Instant;

use liana_client::hedging::{Budget, Monitor, Older, RETRIES_BEFORE_FRESH, Versions};
use liana_client::routing::Routes;

use super::rounds::{Part, Places, Round};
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

    /// Fails if an answer is older than one that was returned before, unless its id is hot.
    pub fn admit(
        &mut self,
        round: &Round,
        part: Part,
        answers: &Answers,
        follower: u16,
        routes: &Routes,
    ) -> Result<(), Older> {
        for (at, (place, answer)) in part.places.iter().zip(&answers.items).enumerate() {
            let read = &round.reads[place];
            let version = match *answer {
                Answer::Absent if answers.tickets.iter().any(|ticket| ticket.0 == at) => continue,
                Answer::Absent => None,
                Answer::Object { version, .. } | Answer::List { version, .. } => Some(version),
            };
            let outcome = match part.is_fresh {
                true => self.versions.admit_fresh(read.key(), version, follower, round.known[place]),
                false => self.versions.admit(read.key(), version, follower),
            };
            if outcome.is_err() && !routes.is_hot(read.subject().0) {
                return outcome;
            }
        }
        Ok(())
    }

    /// Returns whether the next attempt must be `FRESH`.
    pub fn note_discard(&mut self, round: &mut Round, places: Places) -> bool {
        round.discards = round.discards.saturating_add(1);
        places.iter().for_each(|place| round.known[place] = self.versions.known(round.reads[place].key()));
        self.counts.discarded += places.len() as u64;
        round.discards > RETRIES_BEFORE_FRESH
    }
}
