//! Looks for a batch of keys in the tables.
//!
//! A get spends most of its time waiting, either for the disk or for memory. So each step is taken for all keys before the
//! next step is taken for any, and their waits overlap.

use std::hint::black_box;
use std::ops::Range;

use bytes::Bytes;

use super::block::{Block, Row, Unpacker};
use super::block_index::{BlockIndex, Cursor};
use super::filter::Probe;
use super::levels::{Levels, LiveTable};
use super::sort_key::SortKey;
use super::summary::Summary;
use super::super_version::filter_hash;
use super::tombstones::Cover;
use crate::Lookup;
use crate::linux::batch::{BlockRead, read_each};
use crate::linux::ring::MAX_READ_BYTES;

/// A table whose keys span the wanted key.
struct Candidate<'a> {
    table: &'a LiveTable,
    summary: &'a Summary,
    probe: Option<Probe<'a>>,
    cover: Option<Cover>,
}

/// A key that has no answer yet.
struct Get<'a> {
    /// Its place in the batch.
    at: usize,
    key: &'a [u8],
    /// The candidates that are still to be searched.
    candidates: Range<usize>,
    /// False if the candidates stop short of a table that only RocksDB can search.
    has_all_candidates: bool,
}

/// A get that is on its way to a block of one table.
struct Descent<'a, 'b> {
    get: Get<'a>,
    candidate: &'b Candidate<'a>,
    index: &'a BlockIndex,
    cursor: Cursor,
}

/// The answers of a batch, all undecided at first.
pub struct Answers {
    pub lookups: Vec<Lookup>,
    bytes: usize,
    max_bytes: usize,
}

impl Answers {
    pub fn new(count: usize, max_bytes: usize) -> Answers {
        Answers { lookups: vec![Lookup::Undecided; count], bytes: 0, max_bytes }
    }

    pub fn set(&mut self, at: usize, lookup: Lookup) {
        if let Lookup::Found(value) = &lookup {
            self.bytes += value.len();
        }
        self.lookups[at] = lookup;
    }

    pub fn has_room(&self) -> bool {
        self.bytes <= self.max_bytes
    }
}

pub struct Search<'a> {
    levels: &'a Levels,
    snapshot: u64,
    gets: Vec<Get<'a>>,
    candidates: Vec<Candidate<'a>>,
    /// A summary takes milliseconds to load, so a batch loads at most one.
    has_loaded: bool,
}

impl<'a> Search<'a> {
    pub fn new(levels: &'a Levels, snapshot: u64, keys: usize) -> Search<'a> {
        let (gets, candidates) = (Vec::with_capacity(keys), Vec::with_capacity(keys * levels.depth()));
        Search { levels, snapshot, gets, candidates, has_loaded: false }
    }

    pub fn add(&mut self, at: usize, key: &'a [u8]) {
        if key.len() > SortKey::EXACT_BYTES {
            return;
        }
        let (sort_key, hash, start) = (SortKey::new(key), filter_hash(key), self.candidates.len());
        let snapshot = self.snapshot;
        let has_all_candidates = self.levels.spanning(sort_key).all(|table| {
            // The rows and tombstones of a table's last key may continue in the next table.
            if sort_key == table.listing.largest {
                return false;
            }
            if table.listing.smallest_sequence > snapshot {
                return true;
            }
            if table.summary().is_none() && !self.has_loaded {
                self.has_loaded = table.load_summary();
            }
            let Some(summary) = table.summary() else { return false };
            let (probe, cover) = (summary.filter.probe(&sort_key, hash), summary.tombstones.cover(&sort_key));
            if cover.is_some_and(|cover| cover.newest > snapshot) {
                return false;
            }
            self.candidates.push(Candidate { table, summary, probe, cover });
            true
        });
        self.gets.push(Get { at, key, candidates: start..self.candidates.len(), has_all_candidates });
    }

    pub fn run(self, answers: &mut Answers) {
        let Search { snapshot, mut gets, candidates, .. } = self;
        prefetch(candidates.iter().filter_map(|candidate| Some(candidate.probe?.line[0])));
        let (mut unpacker, mut scratch) = (Unpacker::new(MAX_READ_BYTES), Vec::new());
        // A further round is needed only where a filter was wrong, or a row is newer than the snapshot.
        while !gets.is_empty() {
            let mut descents = Vec::with_capacity(gets.len());
            descents.extend(gets.drain(..).filter_map(|get| get.choose_table(&candidates, answers)));
            find_blocks(&mut descents);
            let reads = descents.into_iter().filter_map(|Descent { get, candidate, cursor, .. }| {
                let (offset, length) = (cursor.extent.offset, cursor.extent.length as usize);
                let table = candidate.table.file().filter(|_| length <= MAX_READ_BYTES)?;
                Some((BlockRead { table, offset, length }, (get, candidate, offset)))
            });
            read_each(reads, |(get, candidate, offset), stored| {
                let contents = unpacker.unpack(stored, offset, candidate.summary.salt);
                let row = contents.and_then(|it| Block::parse(it)?.find(get.key, snapshot, &mut scratch));
                match row.filter(|_| answers.has_room()).map(|row| candidate.decide(row)) {
                    Some(Some(lookup)) => answers.set(get.at, lookup),
                    Some(None) => gets.push(get),
                    None => {}
                }
            });
        }
    }
}

impl<'a> Get<'a> {
    /// Goes to the next table whose filter matches, unless the answer is known before that.
    fn choose_table<'b>(
        mut self,
        all: &'b [Candidate<'a>],
        answers: &mut Answers,
    ) -> Option<Descent<'a, 'b>> {
        while let Some(candidate) = self.candidates.next().map(|at| &all[at]) {
            if candidate.probe.is_some_and(Probe::may_match) {
                let index = candidate.summary.blocks.as_ref().expect("a table with a filter has blocks");
                return Some(Descent { get: self, candidate, index, cursor: index.root() });
            }
            if let Some(lookup) = candidate.decide(Row::Missing) {
                answers.set(self.at, lookup);
                return None;
            }
        }
        if self.has_all_candidates {
            answers.set(self.at, Lookup::Absent);
        }
        None
    }
}

impl Candidate<'_> {
    /// Weighs the table's row against its range tombstones. Returns `None` if the answer lies in an older table.
    fn decide(&self, row: Row) -> Option<Lookup> {
        match row {
            Row::Missing => self.cover.map(|_| Lookup::Absent),
            Row::Deleted => Some(Lookup::Absent),
            Row::Value { sequence, value } => {
                // The rows of an ingested table are numbered 0, and the MANIFEST has their real number.
                let sequence = sequence.max(self.table.listing.smallest_sequence);
                Some(match self.cover {
                    Some(cover) if sequence < cover.oldest => Lookup::Absent,
                    Some(cover) if sequence < cover.newest => Lookup::Undecided,
                    _ => Lookup::Found(Bytes::copy_from_slice(value)),
                })
            }
        }
    }
}

/// Moves every cursor down to its data block.
fn find_blocks(descents: &mut [Descent]) {
    for _ in 0..descents.iter().map(|it| it.cursor.height).max().unwrap_or(0) {
        let nodes = descents.iter().filter(|it| it.cursor.height > 0).map(|it| it.index.node(it.cursor));
        prefetch(nodes.map(|node| node[0] | node[node.len() / 2] | node[node.len() - 1]));
        for descent in descents.iter_mut().filter(|it| it.cursor.height > 0) {
            descent.cursor = descent.index.descend(descent.cursor, descent.get.key);
        }
    }
}

/// Loads bytes on which no branch depends, so that the processor fetches their cache lines at the same time.
fn prefetch(bytes: impl Iterator<Item = u8>) {
    black_box(bytes.fold(0, |all, byte| all | byte));
}
