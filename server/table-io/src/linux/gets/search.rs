//! Looks for a batch of keys in the tables.
//!
//! A get spends most of its time waiting, either for the disk or for memory. So each step is taken for all keys before the
//! next step is taken for any, and their waits overlap.

use std::hint::black_box;
use std::ops::Range;

use super::block::{Block, Extent, Row, Unpacker};
use super::block_index::{BlockIndex, Cursor};
use super::filter::Probe;
use super::levels::{Levels, LiveTable};
use super::sort_key::SortKey;
use super::summary::Summary;
use super::super_version::filter_hash;
use super::tombstones::Cover;
use crate::VisitValue;
use crate::linux::batch::{BlockRead, read_cached, read_each};
use crate::linux::ring::MAX_READ_BYTES;

/// Neighbouring blocks are read together, up to this size. An id's object and lists lie side by side, and are often missed
/// at the same moment.
const MAX_JOINED_BYTES: u64 = 16 << 10;

/// What a search does about a block or a summary that is not in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    Read,
    Avoid,
}

/// A table whose keys span the wanted key.
struct Candidate<'a> {
    table: &'a LiveTable,
    summary: &'a Summary,
    probe: Option<Probe<'a>>,
    cover: Option<Cover>,
}

/// A key that has no answer yet.
#[derive(Clone)]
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

/// Passes a batch's answers on, until no more are wanted.
pub struct Answers<'a> {
    visit: Option<VisitValue<'a>>,
}

impl Answers<'_> {
    pub fn new(visit: VisitValue) -> Answers {
        Answers { visit: Some(visit) }
    }

    pub fn give(&mut self, at: usize, value: Option<&[u8]>) {
        self.visit.take_if(|visit| !visit(at, value));
    }

    pub fn wants_more(&self) -> bool {
        self.visit.is_some()
    }
}

/// What one table says of a key.
enum Verdict<'a> {
    Answer(Option<&'a [u8]>),
    InOlderTable,
    Undecided,
}

pub struct Search<'a> {
    levels: &'a Levels,
    snapshot: u64,
    disk: Disk,
    gets: Vec<Get<'a>>,
    candidates: Vec<Candidate<'a>>,
    /// A summary takes milliseconds to load, so a batch loads at most one.
    may_load: bool,
}

impl<'a> Search<'a> {
    pub fn new(levels: &'a Levels, snapshot: u64, disk: Disk, keys: usize) -> Search<'a> {
        let (gets, candidates) = (Vec::with_capacity(keys), Vec::with_capacity(keys * levels.depth()));
        Search { levels, snapshot, disk, gets, candidates, may_load: disk == Disk::Read }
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
            if table.summary().is_none() && self.may_load {
                self.may_load = !table.load_summary();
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
        let Search { snapshot, disk, mut gets, candidates, .. } = self;
        prefetch(candidates.iter().filter_map(|candidate| Some(candidate.probe?.line[0])));
        let (mut unpacker, mut scratch) = (Unpacker::new(MAX_READ_BYTES), Vec::new());
        // A further round is needed only where a filter was wrong, or a row is newer than the snapshot.
        while !gets.is_empty() && answers.wants_more() {
            let mut descents = Vec::with_capacity(gets.len());
            descents.extend(gets.drain(..).filter_map(|get| get.choose_table(&candidates, answers)));
            find_blocks(&mut descents);
            descents.sort_unstable_by_key(Descent::block);
            let visit = |(start, descents): (u64, &[Descent<'a, '_>]), bytes: &[u8]| {
                for in_block in descents.chunk_by(|a, b| a.block() == b.block()) {
                    let (candidate, Extent { offset, length }) =
                        (in_block[0].candidate, in_block[0].cursor.extent);
                    let stored = &bytes[(offset - start) as usize..][..length as usize];
                    let contents = unpacker.unpack(stored, offset, candidate.summary.salt);
                    let Some(block) = contents.and_then(Block::parse) else { continue };
                    for Descent { get, candidate, .. } in in_block {
                        match block.find(get.key, snapshot, &mut scratch).map(|row| candidate.decide(row)) {
                            Some(Verdict::Answer(value)) => answers.give(get.at, value),
                            Some(Verdict::InOlderTable) => gets.push(get.clone()),
                            Some(Verdict::Undecided) | None => {}
                        }
                    }
                }
                answers.wants_more()
            };
            match disk {
                Disk::Read => read_each(join_reads(&descents), visit),
                Disk::Avoid if read_cached(join_reads(&descents), visit) => {}
                Disk::Avoid => return,
            }
        }
    }
}

impl Descent<'_, '_> {
    /// The table's number and the block's offset, once the cursor is at a data block.
    fn block(&self) -> (u64, u64) {
        (self.candidate.table.listing.number, self.cursor.extent.offset)
    }
}

/// Returns one read for each run of neighbouring blocks, with its offset and its gets. The descents must be sorted.
fn join_reads<'a, 'b, 'c>(
    mut descents: &'c [Descent<'a, 'b>],
) -> impl Iterator<Item = (BlockRead, (u64, &'c [Descent<'a, 'b>]))> {
    let runs = std::iter::from_fn(move || {
        let (table, offset) = descents.first()?.block();
        let mut end = descents[0].cursor.extent.end();
        let joined = descents.iter().take_while(|next| {
            let extent = next.cursor.extent;
            let is_joined = next.block().0 == table
                && (extent.end() == end
                    || (extent.offset == end && extent.end() - offset <= MAX_JOINED_BYTES));
            end = if is_joined { extent.end() } else { end };
            is_joined
        });
        let run = descents.split_off(..joined.count())?;
        Some((offset, (end - offset) as usize, run))
    });
    runs.filter(|&(_, length, _)| length <= MAX_READ_BYTES).filter_map(|(offset, length, run)| {
        Some((BlockRead { table: run[0].candidate.table.file()?, offset, length }, (offset, run)))
    })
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
            if let Verdict::Answer(value) = candidate.decide(Row::Missing) {
                answers.give(self.at, value);
                return None;
            }
        }
        if self.has_all_candidates {
            answers.give(self.at, None);
        }
        None
    }
}

impl Candidate<'_> {
    /// Weighs the table's row against its range tombstones.
    fn decide<'a>(&self, row: Row<'a>) -> Verdict<'a> {
        match row {
            Row::Missing if self.cover.is_none() => Verdict::InOlderTable,
            Row::Missing | Row::Deleted => Verdict::Answer(None),
            Row::Value { sequence, value } => {
                // The rows of an ingested table are numbered 0, and the MANIFEST has their real number.
                let sequence = sequence.max(self.table.listing.smallest_sequence);
                match self.cover {
                    Some(cover) if sequence < cover.oldest => Verdict::Answer(None),
                    Some(cover) if sequence < cover.newest => Verdict::Undecided,
                    _ => Verdict::Answer(Some(value)),
                }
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
