//! Tells a *fork*, which a shard's former voters have written, from writes that its present voters have lost.
//!
//! Former voters that all return on old machines may know nothing of having been replaced, and go on with the shard's log.
//! To the present voters, that branch looks like one of their own that they have lost. So the two are kept apart by their
//! terms. Terms come in *eras*, one for each epoch of the cluster config, and a group that changes its voters skips to
//! the era of that change. No number of elections takes the former voters there.
//!
//! The config then records the era with a version that the shard had in it. Terms and versions both rise along a history,
//! so a position of an earlier era with a later version lies on a fork. A branch that is older than the change was lost
//! before it, and always counts as a loss. A fork counts as one only if it has a client's write.

use serde::{Deserialize, Serialize};

use crate::Version;
use crate::position::{LogPosition, ShardPosition, TERMS_PER_ERA};

/// The shards share these, since a config must fit in a message. A fork that has stayed hidden through more changes than
/// its shard's share may be taken for a loss, which is safe.
const CHANGES_KEPT: usize = 1 << 16;
const MIN_CHANGES_PER_SHARD: usize = 4;

/// A shard's report that it has finished its move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    /// An entry that follows the end of the move.
    pub entry: LogPosition,
    /// A version that the shard has had since that entry.
    pub version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct VoterChange {
    era: u64,
    version: Version,
}

/// The latest changes of one shard's voters, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VoterChanges(Vec<VoterChange>);

impl VoterChanges {
    /// Whether no change has been recorded.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the latest of the other's changes is among these.
    pub(super) fn includes_last_of(&self, other: &VoterChanges) -> bool {
        other.0.last().is_none_or(|last| self.0.contains(last))
    }

    /// The version of the first change that the other lacks.
    pub(super) fn first_version_beyond(&self, other: &VoterChanges) -> Option<Version> {
        self.0.iter().find(|change| !other.0.contains(change)).map(|change| change.version)
    }

    /// Does nothing unless the move has taken the shard to a new era.
    pub(super) fn record(&mut self, arrival: Arrival, shards: usize) {
        let era = arrival.entry.term / TERMS_PER_ERA;
        if era > self.0.last().map_or(0, |last| last.era) {
            self.0.push(VoterChange { era, version: arrival.version });
            let share = (CHANGES_KEPT / shards).max(MIN_CHANGES_PER_SHARD);
            self.0.drain(..self.0.len().saturating_sub(share));
        }
    }

    /// Whether former voters wrote the position after they had been replaced. A history's id is the time at which it
    /// began, and a change says nothing of a history that an operator has started since.
    pub fn is_fork(&self, position: &ShardPosition) -> bool {
        fail::fail_point!("fork-taken-for-loss", |_| false);
        let mut later =
            self.0.iter().rev().take_while(|change| position.entry.term / TERMS_PER_ERA < change.era);
        later.any(|change| position.version > change.version && position.history.began_us() <= change.version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::HistoryId;

    #[test]
    fn only_what_an_earlier_era_wrote_after_the_change_is_a_fork() {
        let mut changes = VoterChanges::default();
        for (era, version) in [(3, 100), (3, 150), (7, 200)] {
            changes.record(
                Arrival { entry: LogPosition { term: era * TERMS_PER_ERA + 1, index: 9 }, version },
                1,
            );
        }
        let is_fork = |history, era, version| {
            let entry = LogPosition { term: era * TERMS_PER_ERA + 50, index: 99 };
            changes.is_fork(&ShardPosition { history: HistoryId(history), nonce: 1, entry, version })
        };
        assert!(is_fork(5, 0, 101) && is_fork(5, 3, 201));
        assert!(!is_fork(5, 0, 100) && !is_fork(5, 3, 200) && !is_fork(5, 7, 900));
        assert!(!is_fork(300, 0, 301));
    }
}
