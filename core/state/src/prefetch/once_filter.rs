//! Knows which `ONCE` keys a shard certainly lacks, so that a write's first attempt needs no read for its key.
//!
//! Each period has a quotient filter, which takes about two bytes for a key, and unlike a Bloom filter can grow. The
//! filters are not saved. They get every key that the state machine files, and a scan adds the keys from before the replica
//! was opened, a page at a time. They answer only once that scan has ended.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use liana_engine::{CopyPrefix, RawKey, Read, Result, Space, keys};
use liana_model::SeededState;
use qfilter::Filter;

/// A page takes a reader about as long as a batch of gets does.
const KEYS_PER_PAGE: usize = 1024;
/// A period of this many keys has 10,000 writes a second. Each halving of the keys halves the false positives.
const MAX_KEYS: u64 = 7_000_000;
const FALSE_POSITIVES_AT_MAX: f64 = 1.0 / 16.0;

/// One replica's filters.
#[derive(Default)]
pub struct OnceFilter {
    /// A period that is not listed has no keys. One whose filter is `None` has outgrown its memory, and may have any key.
    periods: BTreeMap<u64, Option<Filter>>,
    scan: Scan,
}

#[derive(Default)]
enum Scan {
    #[default]
    NotBegun,
    /// The page with this number is being read.
    Reading(u64),
    PausedAt(RawKey),
    Ended,
}

/// Some consecutive keys, each as its period and its fingerprint.
pub struct OncePage {
    keys: Vec<(u64, u64)>,
    next: Option<RawKey>,
}

impl OncePage {
    pub(super) fn read(snapshot: &dyn Read, prefix: CopyPrefix, first: &RawKey) -> Result<OncePage> {
        let mut page = OncePage { keys: Vec::new(), next: None };
        let mut rows = 0;
        snapshot.scan(Space::Graph, &first[..]..&prefix.once_in(0..u64::MAX).end[..], &mut |key, _| {
            rows += 1;
            if rows > KEYS_PER_PAGE {
                page.next = Some(key.into());
            } else {
                page.keys.extend(fingerprint(key));
            }
            page.next.is_none()
        })?;
        Ok(page)
    }
}

/// The period and the fingerprint, if this is the row of a `ONCE` key.
fn fingerprint(key: &[u8]) -> Option<(u64, u64)> {
    keys::parse_once_key(key).map(|(period, digest)| (period, SeededState::default().hash_one(digest)))
}

impl OnceFilter {
    /// Whether this is the row of a `ONCE` key that the shard does not have.
    pub(super) fn excludes(&self, key: &[u8]) -> bool {
        let Some((period, fingerprint)) = fingerprint(key).filter(|_| self.is_complete()) else {
            return false;
        };
        self.periods.get(&period).is_none_or(|filter| {
            filter.as_ref().is_some_and(|filter| !filter.contains_fingerprint(fingerprint))
        })
    }

    fn is_complete(&self) -> bool {
        fail::fail_point!("once-filter-starts-empty", |_| true);
        fail::fail_point!("once-filter-has-one-page", |_| matches!(
            self.scan,
            Scan::Ended | Scan::PausedAt(_)
        ));
        matches!(self.scan, Scan::Ended)
    }

    pub(super) fn note_put(&mut self, key: &[u8]) {
        if let Some(key) = fingerprint(key) {
            self.insert(key);
        }
    }

    fn insert(&mut self, (period, fingerprint): (u64, u64)) {
        if !self.periods.contains_key(&period) {
            // Growing holds the worker up, so a filter starts with the size of the one before.
            let expected = self.periods.values().flatten().next_back().map_or(0, Filter::len);
            let filter =
                Filter::new_resizeable(expected.clamp(1, MAX_KEYS), MAX_KEYS, FALSE_POSITIVES_AT_MAX);
            self.periods.insert(period, Some(filter.expect("the filter's limits are valid")));
        }
        let filter = self.periods.get_mut(&period).expect("the period is listed");
        filter.take_if(|filter| filter.insert_fingerprint(false, fingerprint).is_err());
    }

    /// The rows of all earlier periods have been deleted.
    pub(super) fn forget_before(&mut self, period: u64) {
        self.periods = self.periods.split_off(&period);
    }

    /// Frees the filter that is growing. Its period's keys are then looked up in the engine.
    pub(super) fn give_up_newest(&mut self) {
        if let Some(mut newest) = self.periods.last_entry() {
            newest.insert(None);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.periods.values().flatten().map(Filter::memory_usage).sum()
    }

    /// Returns the first key of the page that must be read next, if any, and gives that page this number.
    pub(super) fn begin_page(&mut self, prefix: CopyPrefix, number: u64) -> Option<RawKey> {
        let first = match &self.scan {
            Scan::NotBegun => prefix.once_in(0..0).start,
            Scan::PausedAt(key) => key.clone(),
            Scan::Reading(_) | Scan::Ended => return None,
        };
        self.scan = Scan::Reading(number);
        Some(first)
    }

    /// A page that an earlier state machine has asked for has another number, and is ignored.
    pub(super) fn finish_page(&mut self, number: u64, page: OncePage) {
        if matches!(self.scan, Scan::Reading(awaited) if awaited == number) {
            page.keys.into_iter().for_each(|key| self.insert(key));
            self.scan = page.next.map_or(Scan::Ended, Scan::PausedAt);
        }
    }
}
