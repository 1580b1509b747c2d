//! Looks for a batch of keys in the tables.
//!
//! A get spends most of its time waiting, either for the disk or for memory. So each step is taken for all keys before the
//! next step is taken for any, and their waits overlap.

use super::block::{Block, Extent, Row, Unpacker};
use super::block_index::{BlockIndex, Cursor};
use super::candidates::{Candidate, Get, find_candidates};
use super::levels::Levels;
use super::prefetch::prefetch;
use super::sort_key::SortKey;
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
}

impl<'a> Search<'a> {
    pub fn new(levels: &'a Levels, snapshot: u64, disk: Disk, keys: usize) -> Search<'a> {
        Search { levels, snapshot, disk, gets: Vec::with_capacity(keys) }
    }

    pub fn add(&mut self, at: usize, key: &'a [u8]) {
        if key.len() <= SortKey::EXACT_BYTES {
            self.gets.push(Get { at, key, candidates: 0..0, has_all_candidates: true });
        }
    }

    pub fn run(self, answers: &mut Answers) {
        let Search { levels, snapshot, disk, mut gets } = self;
        let candidates = find_candidates(levels, snapshot, disk == Disk::Read, &mut gets);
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
            if candidate.may_have_row {
                let index = candidate.summary.blocks.as_ref().expect("a table with a filter has blocks");
                prefetch(index.node(index.root()));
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
        for Descent { get, index, cursor, .. } in descents.iter_mut().filter(|it| it.cursor.height > 0) {
            *cursor = index.descend(*cursor, get.key);
            if cursor.height > 0 {
                prefetch(index.node(*cursor));
            }
        }
    }
}
