//! Finds out whether a shard has been recovered while a backup ran. What was read from it may then lack writes from before
//! the backup began.
//!
//! From format 10 on, a shard names its history. In an older format the tool goes by two counters, the last id and the start
//! of the feed. A recovery moves both up to its first version, so one that has stayed behind rules a recovery out.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use liana_model::Version;

use crate::cluster::{Cluster, IdCounter, Shard};

pub const RECOVERED_MEANWHILE: &str = "a shard has been recovered meanwhile";
const MAYBE_RECOVERED: &str = "a shard has been recovered meanwhile, or else both its new ids and the start of its feed have \
    passed the time at which the backup began; only from format 10 on can these be told apart";

/// What each shard has shown of its history. The last is the catalog.
pub struct Histories(Vec<History>);

#[derive(Clone, Copy)]
enum History {
    Named(u64),
    /// The counter, and when it was asked for.
    Unnamed(IdCounter, Instant),
}

impl Histories {
    pub async fn read(cluster: &Cluster) -> Result<Histories> {
        let read = async |shard| match cluster.history(shard).await? {
            Some(id) => Ok(History::Named(id)),
            None => {
                let asked_at = Instant::now();
                Ok::<_, anyhow::Error>(History::Unnamed(cluster.id_counter(shard).await?, asked_at))
            }
        };
        try_join_all((0..=cluster.shards.end).map(read)).await.map(Histories)
    }

    /// Fails unless every shard is known to have the same history still.
    pub async fn check_unchanged(&self, cluster: &Cluster) -> Result<()> {
        let check = async |(shard, history): (Shard, &History)| {
            history.check_unchanged(cluster, shard).await.with_context(|| format!("shard {shard}"))
        };
        try_join_all((0..).zip(&self.0).map(check)).await.map(drop)
    }
}

impl History {
    async fn check_unchanged(self, cluster: &Cluster, shard: Shard) -> Result<()> {
        match self {
            History::Named(id) => ensure!(cluster.history(shard).await? == Some(id), RECOVERED_MEANWHILE),
            History::Unnamed(before, asked_at) => {
                let after = cluster.id_counter(shard).await?;
                ensure!(after.version >= before.version, RECOVERED_MEANWHILE);
                let earliest = earliest_recovery(before, after, asked_at.elapsed());
                if !ids_rule_out_recovery(before, after, earliest) {
                    // The catalog has no feed, and hands out no ids.
                    ensure!(cluster.shards.contains(&shard), RECOVERED_MEANWHILE);
                    ensure!(cluster.feed_start(shard).await? <= earliest, MAYBE_RECOVERED);
                }
            }
        }
        Ok(())
    }
}

/// A recovery between the two readings has begun above this version. It begins below the lost versions if those were ahead
/// of the clock, and no survivor has seen them. But its own have since followed the clock, for no longer than `waited`.
fn earliest_recovery(before: IdCounter, after: IdCounter, waited: Duration) -> Version {
    before.version.min(after.version.saturating_sub(waited.as_micros() as u64))
}

/// A recovery [moves the ids](liana_model::new_ids::above_lost_history) up to the present version. Ids that an import has
/// pushed above the versions are moved on by days' worth of versions instead, or fall back if that import is lost.
fn ids_rule_out_recovery(before: IdCounter, after: IdCounter, earliest: Version) -> bool {
    let Some(risen) = after.last_id.checked_sub(before.last_id) else { return false };
    let Some(elapsed) = after.version.checked_sub(before.version) else { return false };
    risen == 0 || after.last_id <= earliest || (before.last_id > after.version && risen <= elapsed)
}

#[cfg(test)]
mod tests {
    use liana_model::new_ids::{FIRST_ID, above_lost_history};

    use super::*;

    const SECOND: u64 = 1_000_000;
    const BEGAN: u64 = 1_800_000_000 * SECOND;
    const IMPORTED: u64 = 1 << 60;

    fn is_ruled_out(first_id: u64, last_id: u64) -> bool {
        is_ruled_out_with_clock_ahead(first_id, last_id, 0)
    }

    /// The backup takes a minute, and the first version that it sees is so far ahead of the clock.
    fn is_ruled_out_with_clock_ahead(first_id: u64, last_id: u64, ahead: u64) -> bool {
        let before = IdCounter { last_id: first_id, version: BEGAN + ahead };
        let after = IdCounter { last_id, version: BEGAN + 60 * SECOND };
        ids_rule_out_recovery(before, after, earliest_recovery(before, after, Duration::from_secs(60)))
    }

    #[test]
    fn a_recovery_that_begins_below_the_lost_versions_is_not_ruled_out() {
        let first_id = BEGAN - 100 * SECOND;
        let recovered = above_lost_history(first_id, BEGAN - 50 * SECOND, BEGAN + 10 * SECOND);
        assert!(!is_ruled_out_with_clock_ahead(first_id, recovered, 30 * SECOND));
        assert!(is_ruled_out_with_clock_ahead(first_id, first_id + 50_000, 30 * SECOND));
    }

    #[test]
    #[ignore = "a known issue, which testing/defects/tools shows"]
    fn a_recovery_between_two_times_at_which_the_clock_is_ahead_is_not_ruled_out() {
        let before = IdCounter { last_id: BEGAN - 100 * SECOND, version: BEGAN + 30 * SECOND };
        let last_id = above_lost_history(before.last_id, BEGAN - 50 * SECOND, BEGAN + 10 * SECOND);
        let after = IdCounter { last_id, version: BEGAN + 90 * SECOND };
        let earliest = earliest_recovery(before, after, Duration::from_secs(60));
        assert!(!ids_rule_out_recovery(before, after, earliest), "the defect: the recovery is overlooked");
    }

    #[test]
    fn ids_that_are_handed_out_well_behind_or_ahead_of_the_clock_rule_out_a_recovery() {
        for first_id in [FIRST_ID, BEGAN - SECOND, IMPORTED] {
            assert!(is_ruled_out(first_id, first_id) && is_ruled_out(first_id, first_id + 50_000));
        }
    }

    #[test]
    fn the_ids_of_a_recovered_shard_never_rule_it_out() {
        for first_id in [FIRST_ID, BEGAN - SECOND, BEGAN, BEGAN + SECOND, IMPORTED] {
            for id_of_copy in [FIRST_ID, first_id - 1000, first_id] {
                let recovered = above_lost_history(id_of_copy, BEGAN - 5 * SECOND, BEGAN + 10 * SECOND);
                assert!(!is_ruled_out(first_id, recovered), "{first_id} {id_of_copy}");
            }
        }
    }
}
