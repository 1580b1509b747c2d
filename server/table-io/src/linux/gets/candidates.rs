//! Finds the tables that may decide about each key of a batch.
//!
//! The way from a key to its line of a table's filter leads through five places in memory, most of which are in no cache. So
//! each step is taken for all keys and tables, and prefetches what the next step reads.

use std::ops::Range;

use super::filter::{KeyBits, Partition, Probe};
use super::levels::{Levels, LiveTable};
use super::prefetch::prefetch;
use super::sort_key::SortKey;
use super::summary::Summary;
use super::super_version::filter_hash;
use super::tombstones::Cover;

/// A table whose filter matches the wanted key, or whose range tombstones cover it.
pub struct Candidate<'a> {
    pub table: &'a LiveTable,
    pub summary: &'a Summary,
    pub may_have_row: bool,
    pub cover: Option<Cover>,
}

/// A key that has no answer yet.
#[derive(Clone)]
pub struct Get<'a> {
    /// Its place in the batch.
    pub at: usize,
    pub key: &'a [u8],
    /// The candidates that are still to be searched, the newest first.
    pub candidates: Range<usize>,
    /// False if the candidates stop short of a table that only RocksDB can search.
    pub has_all_candidates: bool,
}

/// One key's way into one table.
struct Path<'a> {
    get: usize,
    table: &'a LiveTable,
    /// `None` if only RocksDB can search the table.
    summary: Option<&'a Summary>,
    /// `None` if the key is beyond the table's last row.
    partition: Option<&'a Partition>,
    probe: Option<Probe<'a>>,
}

/// Returns the candidates of all the gets, and tells each get which are its own.
pub fn find_candidates<'a>(
    levels: &'a Levels,
    snapshot: u64,
    mut may_load: bool,
    gets: &mut [Get],
) -> Vec<Candidate<'a>> {
    let keys = Vec::from_iter(gets.iter().map(|get| (SortKey::new(get.key), filter_hash(get.key))));
    let mut paths = Vec::with_capacity(keys.len() * levels.depth());
    for (get, (key, _)) in keys.iter().enumerate() {
        for table in levels.reaching(*key) {
            prefetch(table);
            paths.push(Path { get, table, summary: None, partition: None, probe: None });
        }
    }
    paths.retain(|Path { get, table, .. }| {
        table.prefetch_summary();
        let (key, listing) = (&keys[*get].0, &table.listing);
        listing.smallest <= *key && (listing.smallest_sequence <= snapshot || *key == listing.largest)
    });
    for path in &mut paths {
        // The rows and tombstones of a table's last key may continue in the next table.
        if keys[path.get].0 != path.table.listing.largest {
            path.summary =
                path.table.summary_or_load(&mut may_load).inspect(|it| it.filter.partitions.prefetch());
        }
    }
    for path in &mut paths {
        let partition = path.summary.and_then(|it| it.filter.partitions.from(&keys[path.get].0).first());
        path.partition = partition.inspect(|it| prefetch(*it));
    }
    for path in &mut paths {
        let probe =
            path.summary.zip(path.partition).map(|(it, part)| it.filter.probe(part, keys[path.get].1));
        path.probe = probe.inspect(|probe| prefetch(probe.line));
    }

    let mut candidates = Vec::with_capacity(2 * keys.len());
    for paths in paths.chunk_by(|a, b| a.get == b.get) {
        let (get, (key, hash)) = (&mut gets[paths[0].get], &keys[paths[0].get]);
        let (mut bits, first) = (KeyBits::new(*hash), candidates.len());
        get.has_all_candidates = paths.iter().all(|&Path { table, summary, probe, .. }| {
            let Some(summary) = summary else { return false };
            let cover = summary.tombstones.cover(key);
            if cover.is_some_and(|cover| cover.newest > snapshot) {
                return false;
            }
            let may_have_row = probe.is_some_and(|probe| bits.may_be_in(probe));
            if may_have_row || cover.is_some() {
                candidates.push(Candidate { table, summary, may_have_row, cover });
            }
            true
        });
        get.candidates = first..candidates.len();
    }
    candidates
}
