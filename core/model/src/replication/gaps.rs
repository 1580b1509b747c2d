//! The versions that a shard's history has skipped between two primaries.
//!
//! Versions follow the clock. If every voter goes back to an old disk, the next primary continues from the present time,
//! and the versions of the lost writes lie between the last entry on that disk and its own first entry. No version in
//! such a *gap* was ever handed out by this history. So a session token or a feed position that names one is evidence
//! of a loss, even if no node remembers the write. An ordinary failover leaves a gap too, which nothing names.

use serde::{Deserialize, Serialize};

use crate::Version;

/// How many gaps are remembered.
const KEPT: usize = 256;

/// For each gap, the versions just before and just after it. The oldest gap comes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionGaps(Vec<(Version, Version)>);

impl VersionGaps {
    /// Records that the history went straight from one version to another.
    pub fn push(&mut self, before: Version, after: Version) {
        if self.0.len() >= KEPT {
            self.0.remove(0);
        }
        self.0.push((before, after));
    }

    /// Whether the history has skipped the version.
    #[inline]
    pub fn contains(&self, version: Version) -> bool {
        // Nearly every read has no token, or one that is newer than the last failover.
        if version == 0 || self.0.last().is_none_or(|&(_, after)| version >= after) {
            return false;
        }
        self.0.get(self.ending_by(version)).is_some_and(|&(before, _)| before < version)
    }

    /// The gaps that end after the version.
    pub fn after(&self, version: Version) -> VersionGaps {
        VersionGaps(self.0[self.ending_by(version)..].to_vec())
    }

    /// Replaces the gaps that end after the version.
    pub fn replace_after(&mut self, version: Version, gaps: VersionGaps) {
        self.0.truncate(self.ending_by(version));
        gaps.0.into_iter().for_each(|(before, after)| self.push(before, after));
    }

    /// Whether there is no gap.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn ending_by(&self, version: Version) -> usize {
        self.0.partition_point(|&(_, after)| after <= version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_has_neither_of_its_ends_and_a_copy_can_be_brought_up_to_date() {
        let gaps = VersionGaps(vec![(2, 5), (5, 7), (9, 11)]);
        assert_eq!(Vec::from_iter((0..13).filter(|&version| gaps.contains(version))), [3, 4, 6, 10]);

        let mut copy = VersionGaps(vec![(2, 5), (5, 8)]);
        copy.replace_after(5, gaps.after(5));
        assert_eq!(copy, gaps);
    }
}
