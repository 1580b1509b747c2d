//! The rule for promise 11.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::recent::{Ledger, UNCONFIRMED};
use crate::{Key, ShardId, Version};

/// What is known of the state from which an item was answered. The versions are of the item's shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// The item.
    pub key: Key,
    /// Its shard.
    pub shard: ShardId,
    /// The state has every write up to this version.
    pub has: Version,
    /// It has none after this one.
    pub shows: Version,
}

/// The answers cannot go together until that of this item is of this version or a later one.
pub type Lag = (Key, Version);

/// A sighting, with what its own ledger says of it.
struct Answer<'a> {
    sighting: &'a Sighting,
    ledger: &'a Ledger,
    safe: Version,
    has_recent_writes: bool,
}

/// Returns nothing if the answers show every isolated block whole. Each comes with its shard's ledger. An item may have several lags.
#[inline]
pub fn judge<'a>(sightings: impl Iterator<Item = (&'a Sighting, &'a Ledger)>) -> Vec<Lag> {
    let mut lags = Vec::new();
    let mut answers = SmallVec::<[Answer; 16]>::new();
    for (sighting, ledger) in sightings {
        if sighting.has < ledger.start || sighting.shows > ledger.through {
            lags.push((sighting.key, ledger.through.max(sighting.shows)));
        }
        answers.push(Answer::new(sighting, ledger));
    }
    if answers.iter().any(|answer| answer.ledger.has_forgotten_needs()) && !meet_all_forgotten_needs(&answers)
    {
        find_forgotten_lags(&answers, &mut lags);
    }
    let mut written = Vec::from_iter(answers.iter().filter(|answer| answer.has_recent_writes));
    written.sort_unstable_by_key(|answer| answer.sighting.shard);
    for of_shard in written.chunk_by(|a, b| a.sighting.shard == b.sighting.shard) {
        for other in answers.iter().filter(|it| of_shard[0].ledger.count_writes(it.sighting.key) > 0) {
            let version = of_shard.iter().filter_map(|answer| answer.is_ahead_of(other)).max();
            lags.extend(version.map(|version| (other.sighting.key, version)));
        }
    }
    lags
}

/// A quick test, after which there is seldom anything for [`find_forgotten_lags`] to do.
fn meet_all_forgotten_needs(answers: &[Answer]) -> bool {
    /// With more answers than this, it pays to find the least safe of each shard.
    const FEW: usize = 16;
    let mut least_safe = SmallVec::<[&Answer; FEW]>::from_iter(answers);
    if answers.len() > FEW {
        least_safe.sort_unstable_by_key(|answer| (answer.sighting.shard, answer.safe));
        least_safe.dedup_by_key(|answer| answer.sighting.shard);
    }
    least_safe.iter().all(|answer| {
        least_safe.iter().all(|other| answer.ledger.forgotten_needs(other.sighting.shard) <= other.safe)
    })
}

/// A forgotten block may have written any two items of its shards.
#[cold]
fn find_forgotten_lags(answers: &[Answer], lags: &mut Vec<Lag>) {
    let mut by_shard = Vec::from_iter(answers);
    by_shard.sort_unstable_by_key(|answer| (answer.sighting.shard, Reverse(answer.sighting.shows)));
    let shards = || by_shard.chunk_by(|a, b| a.sighting.shard == b.sighting.shard);
    let shown = Vec::from_iter(shards().map(|it| it[0].ledger.forgotten_needs_through(it[0].sighting.shows)));
    for of_shard in shards() {
        let needs = shown.iter().map(|needs_of| needs_of(of_shard[0].sighting.shard)).max().unwrap_or(0);
        let lagging = of_shard.iter().filter(|answer| needs > answer.safe);
        lags.extend(lagging.map(|answer| (answer.sighting.key, answer.version_to_await(needs))));
    }
}

impl<'a> Answer<'a> {
    #[inline]
    fn new(sighting: &'a Sighting, ledger: &'a Ledger) -> Answer<'a> {
        let mut safe = ledger.released_through(sighting.key);
        let has_recent_writes = ledger.count_writes(sighting.key) > 0;
        if has_recent_writes {
            let lacked = ledger.writes(sighting.key).take_while(|block| block.version > sighting.has);
            safe = lacked.fold(safe, |safe, it| safe.min(it.needs_of(sighting.shard).saturating_sub(1)));
        }
        Answer { sighting, ledger, safe, has_recent_writes }
    }

    /// If this may show a remembered block that the other lacks, returns the version that the other must wait for.
    fn is_ahead_of(&self, other: &Answer) -> Option<Version> {
        fail::fail_point!("atomic-recent-blocks-ignored", |_| None);
        let (ours, theirs) = (self.sighting, other.sighting);
        if std::ptr::eq(ours, theirs) || (ours.shard == theirs.shard && ours.shows <= theirs.has) {
            return None;
        }
        // One of the two items may have thousands of blocks.
        let mut keys = [ours.key, theirs.key];
        keys.sort_by_cached_key(|&key| self.ledger.count_writes(key));
        let mut shown = self.ledger.writes(keys[0]).filter(|block| {
            block.version <= ours.shows && block.items.iter().any(|it| it.binary_search(&keys[1]).is_ok())
        });
        shown.find_map(|block| {
            let needs = block.needs_of(theirs.shard);
            if needs <= other.safe {
                return None;
            }
            match other.ledger.version_of(block.id, theirs.key) {
                Some(version) => (version > theirs.has).then_some(version),
                None => Some(other.version_to_await(needs)),
            }
        })
    }

    /// The earliest version at which the item may be safe for a block with these needs.
    fn version_to_await(&self, needs: Version) -> Version {
        let Ledger { through, .. } = *self.ledger;
        if needs <= self.ledger.released_through(self.sighting.key) {
            through
        } else if needs == UNCONFIRMED {
            through.saturating_add(1)
        } else {
            needs.max(through.saturating_add(1))
        }
    }
}
