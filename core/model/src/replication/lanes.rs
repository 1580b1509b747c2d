//! Keeps the changes of a lost history and of its successor from having the same versions.
//!
//! A position in the change feed is only a version and a count. A new history starts above every version that a survivor
//! has seen, but a fast clock may have given the lost changes higher ones, which the new history reaches later. So each
//! kind of history gives its changes only some of the remainders modulo 16, which are its *lane*. A position
//! may also be the version just before a change, so the version before a lane belongs to no other.
//!
//! Old disks continue their history, and so its lane. If its versions are ahead of the clock, they would go on from the
//! very version at which the lost changes did. So each new primary then [leaps](leap) by a random distance.

use std::ops::RangeInclusive;

use crate::history::HistoryId;
use crate::{ClockBounds, Id, Version, new_ids};

/// A lane repeats after this many versions, so none of its steps is longer.
pub const PERIOD: Version = 16;
/// About a minute.
const LONGEST_LEAP: Version = 1 << 26;

/// The versions that a history gives to its changes.
pub struct Lane(RangeInclusive<Version>);

impl Lane {
    /// The lane of a history whose ids have come to `last_id`. `recovered` is its id, if a recovery began it. That id and
    /// its predecessor's [differ in their lowest bit](HistoryId::successor).
    pub fn of(recovered: Option<HistoryId>, last_id: Id) -> Lane {
        Lane(match recovered {
            Some(HistoryId(id)) if id % 2 == 0 => 10..=11,
            Some(_) => 13..=14,
            None if new_ids::follows_lost_history(last_id) => 6..=8,
            None => 0..=4,
        })
    }

    /// The lane's lowest version above `version`.
    pub fn next_after(&self, version: Version) -> Version {
        let next = version.saturating_add(1);
        let remainder = next % PERIOD;
        let distance =
            if self.0.contains(&remainder) { 0 } else { (PERIOD + self.0.start() - remainder) % PERIOD };
        next.saturating_add(distance)
    }
}

/// How many versions a new primary skips, if the shard is at `version`. Ordinary skew between clocks causes no leap.
pub fn leap(version: Version, wall_us: u64, nonce: u32) -> Version {
    let lead = version.saturating_sub(wall_us);
    if lead > 2 * ClockBounds::TOLERANCE * 1000 { u64::from(nonce) % lead.min(LONGEST_LEAP) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_of_one_lane_is_at_or_just_before_a_change_of_another() {
        let recovered = HistoryId(40).successor(7);
        let again = recovered.successor(recovered.0 + 2);
        let lanes = [(None, 0), (None, 1 << 51), (Some(recovered), 0), (Some(again), 0)];
        let mut taken = std::collections::BTreeMap::new();
        for (number, (history, last_id)) in lanes.into_iter().enumerate() {
            for next in (1..100).map(|version| Lane::of(history, last_id).next_after(version)) {
                assert!(
                    [next - 1, next].iter().all(|&version| *taken.entry(version).or_insert(number) == number)
                );
            }
        }
    }
}
