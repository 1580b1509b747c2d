//! Works out how long an object has left to live. As in the cluster, that goes by its shard's [age](liana_model::expiry), so no
//! wall clock can shorten it.
//!
//! The rows of format 11 have no ages. There the backup's own [pace](Pace) stands in, which counts too little time if anything.
//! A step that it cannot count is a *pause*. The time left to an object that has lived through one is a [guess](super::guesses).

use std::collections::HashMap;

use anyhow::Result;
use liana_model::Millis;

use super::boundary::{Boundary, Entry};
use super::history::History;
use super::records::Event;
use super::time::{Time, Uptime};
use crate::cluster::Shard;

/// A backup begins a round every two seconds. A longer step than this between two times of the cluster may be a jump.
const LONGEST_STEP: Millis = 2_500;
/// A round's two clocks are read up to this far apart.
const JITTER: Millis = 500;

/// An age in milliseconds. One that stands in for a missing age can be negative.
pub type Age = i128;

/// The time that one chain's rounds show to have passed. A step of the cluster's clock counts if it is as short as a round. A longer
/// one counts as far as the monotonic clock of the backup's machine shows that it was no jump, and only if every shard has kept its
/// primary, since an age stands still between two.
#[derive(Default)]
pub struct Pace {
    rounds: Vec<Reading>,
    /// The time at which each pause began. The first is all the time before the first round.
    pauses: Vec<Time>,
    stamps: HashMap<Shard, Option<u32>>,
    /// Since the last round.
    has_new_primary: bool,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    settled: Time,
    uptime: Option<Uptime>,
    pace: Millis,
    /// How many pauses have ended by this round.
    pauses: usize,
}

/// When an object expires. It is never before the deadline that the shard has.
#[derive(Clone, Copy)]
pub struct Deadline {
    pub age: Age,
    /// What the object had left when it was saved.
    ttl: Millis,
    /// The number of the first pause since then, if the age leaves one out.
    pub pause: Option<usize>,
}

/// One shard's ages.
#[derive(Clone, Copy)]
pub struct Ages {
    /// Turns a pace into an age, so that the two meet where the shard changed to format 12.
    offset: Age,
    /// The full backup's view is no older than this.
    view: Age,
    /// The age at a boundary.
    pub moment: Age,
    /// How many pauses had ended before the view, unless its age is known.
    pauses_before_view: Option<usize>,
    /// How many had begun by the boundary. None counts once the rows have ages.
    pauses: usize,
    pauses_without_ages: usize,
}

impl Pace {
    /// Takes the stamp of each position in the next segment, which stands for a primary's term.
    pub fn note_stamp(&mut self, shard: Shard, stamp: Option<u32>) {
        self.has_new_primary |= self.stamps.insert(shard, stamp).is_some_and(|before| before != stamp);
    }

    /// Takes the next segment. One that ends no round has the time of the round before it.
    pub fn push(&mut self, settled: Time, uptime: Option<Uptime>) {
        // The change may have come after this round's reading, so the next step cannot use that either.
        let uptime = uptime.filter(|_| !self.has_new_primary);
        let before = self.rounds.last().copied().unwrap_or_default();
        let step = millis_between(before.settled, settled);
        let counted = match uptime.zip(before.uptime).and_then(|(now, then)| now.millis_since(then)) {
            Some(measured) if step <= measured + JITTER => Some(step),
            Some(measured) => Some(measured),
            None => (step <= LONGEST_STEP).then_some(step),
        };
        if settled != before.settled {
            self.has_new_primary = false;
            self.pauses.extend(counted.is_none().then_some(before.settled));
            let pace = before.pace + counted.unwrap_or(0);
            self.rounds.push(Reading { settled, uptime, pace, pauses: self.pauses.len() });
        }
    }

    pub fn rounds(&self) -> usize {
        self.rounds.len()
    }

    /// The last round's time.
    pub fn end(&self) -> Time {
        self.rounds.last().map(|last| last.settled).unwrap_or_default()
    }

    /// The lowest pace that this time can have.
    fn at(&self, time: Time) -> Millis {
        let Some(round) = self.rounds.iter().rposition(|it| it.settled <= time) else { return 0 };
        let by_next = |next: &Reading| next.pace.saturating_sub(millis_between(time, next.settled));
        self.rounds.get(round + 1).map_or(0, by_next).max(self.rounds[round].pace)
    }

    /// The highest pace of a change that was made at this time, and saved after so many rounds. It was made before the second
    /// of the later rounds.
    pub fn of_change(&self, time: Time, rounds: usize) -> Millis {
        let around = self.around(rounds);
        let Some(before) = around.iter().take(2).rposition(|it| it.settled <= time) else {
            return around.last().map_or(0, |it| it.pace);
        };
        let by_clock = around[before].pace + millis_between(around[before].settled, time);
        around.get(before + 1).map_or(by_clock, |next| next.pace.min(by_clock))
    }

    /// How many pauses had ended before such a change. One that is no further from a pause's end than from an ordinary round's
    /// has lost no more time than any other.
    pub fn pauses_before(&self, time: Time, rounds: usize) -> usize {
        let around = self.around(rounds);
        let ended = around.iter().take(2).rfind(|it| millis_between(time, it.settled) <= LONGEST_STEP);
        ended.or(around.first().filter(|_| rounds > 0)).map_or(0, |it| it.pauses)
    }

    /// How many pauses had begun before this time.
    fn pauses_by(&self, time: Time) -> usize {
        let next = self.rounds.iter().rposition(|it| it.settled < time).map_or(0, |round| round + 1);
        self.rounds.get(next).map_or(self.pauses.len(), |it| it.pauses)
    }

    /// The inverses of the writes before the returned time had arrived by `time`, since a round waits for them before the next begins.
    pub fn delivered_by(&self, time: Time) -> Time {
        let mut earlier = self.rounds.iter().rev().skip_while(|it| it.settled > time);
        earlier.nth(1).map(|it| it.settled).unwrap_or_default()
    }

    pub fn start_of_pause(&self, number: usize) -> Time {
        self.pauses[number]
    }

    fn around(&self, rounds: usize) -> &[Reading] {
        &self.rounds[rounds.saturating_sub(1)..self.rounds.len().min(rounds + 2)]
    }
}

fn millis_between(earlier: Time, later: Time) -> Millis {
    (later.0 / 1000).saturating_sub(earlier.0 / 1000)
}

impl Deadline {
    /// An object that is overdue has a millisecond left.
    pub fn left_at(self, age: Age) -> Millis {
        (self.age - age).min(self.ttl.into()).max(1) as Millis
    }
}

impl Ages {
    pub fn read(history: &History, shard: Shard, boundary: &Boundary) -> Result<Ages> {
        let (pace, mut offset, mut view) = (history.pace(shard), None, None);
        let mut first_with_age = Time::END;
        history.events(shard, |event| {
            if offset.is_none() && event.age.is_some() {
                first_with_age = event.made;
            }
            offset = offset
                .or_else(|| Some(Age::from(event.age?) - Age::from(pace.at(event.made).min(event.pace))));
            // The full backup has settled each shard just after it opened the views.
            if !history.is_in_base(shard, &event) && event.made <= history.base.from {
                view = view.or(event.age);
            }
            Ok(())
        })?;
        let offset = offset.unwrap_or(0);
        let paced = |time| offset + Age::from(pace.at(time));
        let pass = boundary.passes[usize::from(shard)];
        let moment = match (pass.last, pass.next.and_then(|next| next.age)) {
            // An age that has stood still gets a row as soon as it runs again.
            (Entry { age: Some(last), time, .. }, next) => {
                next.unwrap_or(last).min(last + millis_between(time, boundary.time)).into()
            }
            (_, next) => paced(boundary.time).min(next.map_or(Age::MAX, Age::from)),
        };
        let rounds =
            pace.rounds.iter().rposition(|it| it.settled <= history.base.from).map_or(0, |last| last + 1);
        let pauses_before_view = view.is_none().then(|| pace.pauses_before(history.base.from, rounds));
        let view =
            view.map_or_else(|| offset + Age::from(pace.of_change(history.base.from, rounds)), Age::from);
        let pauses_without_ages = pace.pauses_by(first_with_age);
        let pauses = pauses_without_ages.min(pace.pauses_by(boundary.time));
        Ok(Ages { offset, view, moment, pauses_before_view, pauses, pauses_without_ages })
    }

    /// Makes the pauses after the boundary count too, for a deadline that is to be compared with the present age.
    pub fn count_later_pauses(&mut self) {
        self.pauses = self.pauses_without_ages;
    }

    /// For an object that has this TTL in the full backup.
    pub fn deadline_in_view(&self, ttl: Millis) -> Deadline {
        Deadline {
            age: self.view + Age::from(ttl),
            ttl,
            pause: self.pauses_before_view.filter(|&it| it < self.pauses),
        }
    }

    /// For an object that the event has left with this TTL.
    pub fn deadline_after(&self, event: &Event, ttl: Millis) -> Deadline {
        let written = event.age.map_or(self.offset + Age::from(event.pace), Age::from);
        let pause = (event.age.is_none() && event.pauses < self.pauses).then_some(event.pauses);
        Deadline { age: written + Age::from(ttl), ttl, pause }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(seconds * 1_000_000)
    }

    /// The rounds have no uptimes, as the program of format 11 wrote them.
    fn pace_of(rounds: &[u64]) -> Pace {
        let mut pace = Pace::default();
        rounds.iter().for_each(|&settled| pace.push(at(settled), None));
        pace
    }

    #[test]
    fn the_pace_counts_no_jump_of_the_clock() {
        assert_eq!(pace_of(&[0, 100, 102, 104, 3706, 3708, 110, 112, 14, 116]).at(Time::END), 8_000);
    }

    #[test]
    fn a_long_step_without_uptimes_is_a_pause_from_its_start_until_just_before_its_end() {
        let pace = pace_of(&[100, 102, 123, 125]);
        assert_eq!([101, 102, 103, 123, 130].map(|time| pace.pauses_by(at(time))), [1, 1, 2, 2, 2]);
        let changes = [(90, 0), (99, 0), (101, 1), (103, 2), (122, 2), (124, 3)];
        assert_eq!(changes.map(|(time, rounds)| pace.pauses_before(at(time), rounds)), [0, 1, 1, 1, 2, 2]);
        assert_eq!(pace.start_of_pause(1), at(102));
    }

    #[test]
    fn a_round_vouches_for_the_inverses_before_it_once_the_next_has_begun() {
        let pace = pace_of(&[100, 102, 123]);
        assert_eq!([101, 102, 122, 130].map(|time| pace.delivered_by(at(time))), [0, 100, 100, 102].map(at));
    }
}
