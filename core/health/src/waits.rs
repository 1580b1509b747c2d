//! Divides a command's time in a follower among the things that it waited for.

use std::fmt;

use liana_model::Millis;

/// A read is late if it takes longer than this, which is the time for all the reads of one render.
pub const LATE_AFTER: Millis = 100;

/// What a command is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    /// One of the follower's threads, or the connection's earlier commands.
    #[default]
    Follower,
    /// The connection's own unanswered writes, which a read must see.
    OwnWrites,
    /// A watermark that meets the read's `SESSION`, `MAXAGE` or `FRESH`.
    Freshness,
    /// The connection's fair share of a leader, which its earlier misses are using.
    Admission,
    /// A leader's answer.
    Leader,
    /// A route to the shard's primary, or the connection's earlier writes to the same item.
    WriteQueue,
    /// The commit of a write, and its arrival at this follower.
    Commit,
}

impl Stage {
    /// Every stage, in the order of the variants.
    pub const ALL: [Stage; 7] = [
        Stage::Follower,
        Stage::OwnWrites,
        Stage::Freshness,
        Stage::Admission,
        Stage::Leader,
        Stage::WriteQueue,
        Stage::Commit,
    ];

    /// The stages of a read, which come first.
    pub const OF_READS: [Stage; 5] =
        [Stage::Follower, Stage::OwnWrites, Stage::Freshness, Stage::Admission, Stage::Leader];

    /// The stage's name in the slow log and in metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Stage::Follower => "follower",
            Stage::OwnWrites => "own_writes",
            Stage::Freshness => "freshness",
            Stage::Admission => "admission",
            Stage::Leader => "leader",
            Stage::WriteQueue => "write_queue",
            Stage::Commit => "commit",
        }
    }

    /// Whether a read waits here because its client asked for consistency. Such a wait takes a commit, which may cross
    /// regions, even when nothing is wrong.
    pub fn is_for_consistency(self) -> bool {
        matches!(self, Stage::OwnWrites | Stage::Freshness)
    }
}

/// One value for each of [`Stage::OF_READS`].
pub type ByReadStage<T> = [T; Stage::OF_READS.len()];

/// The milliseconds that one command has spent in each stage. Every miss carries this, so it is small, and counts
/// only up to a minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    spent: [u16; Stage::ALL.len()],
    total: u16,
    stage: Stage,
}

impl Waits {
    /// Ends the present stage when the command is `age` old, and begins the next.
    #[inline]
    pub fn enter(&mut self, stage: Stage, age: Millis) {
        let total = u16::try_from(age).unwrap_or(u16::MAX).max(self.total);
        self.spent[self.stage as usize] += total - self.total;
        self.total = total;
        self.stage = stage;
    }

    /// Returns the waits of a command that ends when it is `age` old. Any later time counts as the follower's.
    #[inline]
    pub fn until(mut self, age: Millis) -> Waits {
        self.enter(Stage::Follower, age);
        self
    }

    /// The waits of a command that has had these, and then the `later` ones. Both must have ended.
    pub fn followed_by(mut self, later: Waits) -> Waits {
        for stage in Stage::ALL {
            self.stage = stage;
            self.enter(Stage::Follower, self.total() + Millis::from(later.spent[stage as usize]));
        }
        self
    }

    /// The time in all the stages that have ended.
    #[inline]
    pub fn total(&self) -> Millis {
        self.total.into()
    }

    /// The stage that took longest.
    pub fn longest(&self) -> Stage {
        let longest = Stage::ALL.into_iter().max_by_key(|&stage| self.spent[stage as usize]);
        longest.expect("there are stages")
    }
}

/// Lists the stages that took any time, longest first, as in `leader=277ms admission=3ms`.
impl fmt::Display for Waits {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut stages: Vec<_> = Stage::ALL.into_iter().zip(self.spent).collect();
        stages.sort_by_key(|&(_, ms)| std::cmp::Reverse(ms));
        let shown = stages.iter().filter(|(_, ms)| *ms > 0).count().max(1);
        let words = stages[..shown].iter().map(|(stage, ms)| format!("{}={ms}ms", stage.as_str()));
        formatter.write_str(&words.collect::<Vec<_>>().join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_that_is_entered_twice_has_both_of_its_waits() {
        let mut waits = Waits::default();
        waits.enter(Stage::Leader, 2);
        waits.enter(Stage::Freshness, 32);
        waits.enter(Stage::Leader, 72);
        let waits = waits.until(102);
        assert_eq!(waits.to_string(), "leader=60ms freshness=40ms follower=2ms");
        assert_eq!((waits.total(), waits.longest()), (102, Stage::Leader));
    }

    #[test]
    fn an_age_that_goes_back_or_is_huge_does_no_harm() {
        let waits = Waits::default().until(50).until(49);
        assert_eq!(waits.total(), 50);
        assert_eq!(waits.until(Millis::MAX).total(), Millis::from(u16::MAX));
    }
}
