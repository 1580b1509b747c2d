//! The memory that holds the entries: a FIFO queue of segments for each size class.
//!
//! An entry's encoding is `id, link type, generation, length, state`, followed by padding if the state is large.

use std::collections::VecDeque;

use liana_model::Key;
use prefetch_index::prefetch_index;

const HEADER: usize = 16;
const OFFSET_BITS: u32 = 18;
const SEGMENT_BITS: u32 = 22;
/// A small cache has about this many segments, so that evicting one frees only a little of it.
const TARGET_SEGMENTS: usize = 256;
const MIN_SEGMENT_BYTES: usize = 128;
/// Eviction allocates segments for the entries that it reinserts, so some segment numbers are kept free.
const SPARE_SEGMENT_NUMBERS: usize = 1024;
const PAD_FROM_BYTES: usize = 1024;
const CPU_CACHE_LINE: usize = 64;
/// How far ahead a walk over a segment prefetches.
const PREFETCH_BYTES: usize = 2048;

/// The classes are for entries under 32 bytes, under 64 bytes, and so on. The last takes every entry of 2 KiB or more,
/// because from there on the cost of a miss grows with its size too.
const SIZE_CLASSES: usize = 8;
/// There is one more queue, for the entries with [`Retention::Brief`].
const QUEUES: usize = SIZE_CLASSES + 1;

/// How long the cache keeps an entry that nobody reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    /// As long as the other entries of its size.
    Full,
    /// An eighth as long as the largest entries. If it is read in that time, it gets full retention.
    Brief,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    segment: u32,
    offset: u32,
}

impl Location {
    pub const BITS: u32 = SEGMENT_BITS + OFFSET_BITS;

    pub fn bits(self) -> u64 {
        u64::from(self.segment) << OFFSET_BITS | u64::from(self.offset)
    }

    /// The inverse of [`Location::bits`]. It ignores any higher bits.
    #[inline]
    pub fn from_bits(bits: u64) -> Location {
        Location {
            segment: (bits >> OFFSET_BITS) as u32 % (1 << SEGMENT_BITS),
            offset: bits as u32 % (1 << OFFSET_BITS),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: Key,
    pub generation: u16,
    pub state: &'a [u8],
}

/// A segment that has left its queue. Its number is not used again until it is released.
pub struct EvictedSegment {
    number: u32,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Queue {
    /// Each segment's number and the arena's clock when it was opened, oldest first.
    segments: VecDeque<(u32, u64)>,
    /// The segment that entries are being appended to.
    open: Option<u32>,
}

pub struct Arena {
    segment_size: usize,
    segments: Vec<Vec<u8>>,
    /// The segment numbers that are free.
    unused: Vec<u32>,
    queues: [Queue; QUEUES],
    bytes: usize,
    /// How many bytes have been appended. Ages are measured by this, so the cache needs no real clock.
    clock: u64,
}

impl Arena {
    pub fn new(limit: usize) -> Arena {
        let segment_size = (limit / TARGET_SEGMENTS).clamp(MIN_SEGMENT_BYTES, 1 << OFFSET_BITS);
        Arena {
            segment_size,
            segments: vec![],
            unused: vec![],
            queues: Default::default(),
            bytes: 0,
            clock: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn clock(&self) -> u64 {
        self.clock
    }

    #[inline]
    pub fn entry(&self, at: Location) -> Entry<'_> {
        Entry::decode(&self.segments[at.segment as usize][at.offset as usize..])
    }

    #[inline]
    pub fn prefetch_start(&self, at: Location) {
        let segment = &self.segments[at.segment as usize];
        prefetch_index(segment, at.offset as usize);
        prefetch_index(segment, at.offset as usize + CPU_CACHE_LINE);
    }

    /// Prefetches the state's first `bytes`, apart from the two lines that [`Arena::prefetch_start`] has loaded.
    #[inline]
    pub fn prefetch_rest(&self, at: Location, bytes: usize) {
        let state = self.entry(at).state;
        let mut ahead = 2 * CPU_CACHE_LINE - HEADER;
        while ahead < state.len().min(bytes) + CPU_CACHE_LINE {
            (0..4).for_each(|line| prefetch_index(state, ahead + line * CPU_CACHE_LINE));
            ahead += 4 * CPU_CACHE_LINE;
        }
    }

    /// Whether the arena is about to run out of numbers for its segments.
    pub fn is_full(&self) -> bool {
        self.segments.len() - self.unused.len() + SPARE_SEGMENT_NUMBERS > 1 << SEGMENT_BITS
    }

    pub fn append(&mut self, entry: Entry, retention: Retention) -> Location {
        let size = entry.size();
        let queue = match retention {
            Retention::Full => ((size / HEADER).ilog2() as usize).min(SIZE_CLASSES - 1),
            Retention::Brief => SIZE_CLASSES,
        };
        self.clock += size as u64;
        let fits = |&open: &u32| self.segments[open as usize].len() + size <= self.segment_size;
        let segment = match self.queues[queue].open.filter(fits) {
            Some(open) => open,
            // A large entry gets a segment to itself, so little is ever left over at the end of one.
            None if size > self.segment_size / 8 => self.allocate(queue, size),
            None => {
                let open = self.allocate(queue, self.segment_size);
                *self.queues[queue].open.insert(open)
            }
        };
        let bytes = &mut self.segments[segment as usize];
        let offset = bytes.len();
        debug_assert!(
            offset + size <= bytes.capacity(),
            "a segment never grows, or the byte count would be wrong"
        );
        bytes.extend_from_slice(&entry.header());
        bytes.extend_from_slice(entry.state);
        bytes.resize(offset + size, 0);
        Location { segment, offset: offset as u32 }
    }

    /// Overwrites the entry if the new one has the same size. Otherwise it appends the new one, and the old bytes are
    /// dead until their segment is evicted.
    pub fn replace(&mut self, at: Location, entry: Entry) -> Location {
        if self.entry(at).size() != entry.size() {
            return self.append(entry, Retention::Full);
        }
        let (header, rest) = self.segments[at.segment as usize][at.offset as usize..].split_at_mut(HEADER);
        header.copy_from_slice(&entry.header());
        rest[..entry.state.len()].copy_from_slice(entry.state);
        at
    }

    /// The entry that holds a byte chosen by `random`.
    pub fn any_entry(&self, random: u64) -> Option<Entry<'_>> {
        let segment = &self.segments[(random as u32 as usize).checked_rem(self.segments.len())?];
        let byte = ((random >> 32) as usize).checked_rem(segment.len())?;
        let mut end = 0;
        loop {
            let entry = Entry::decode(&segment[end..]);
            end += entry.size();
            if end > byte {
                return Some(entry);
            }
        }
    }

    /// Takes the oldest segment of the queue in which age times entry size is greatest.
    pub fn take_victim(&mut self) -> Option<EvictedSegment> {
        let weight = |queue: usize| if queue == SIZE_CLASSES { queue + 2 } else { queue };
        let weighted_age = |queue: usize| {
            Some(u128::from(self.clock - self.queues[queue].segments.front()?.1) << weight(queue))
        };
        let victim = (0..QUEUES).max_by_key(|&queue| weighted_age(queue))?;
        let queue = &mut self.queues[victim];
        let (number, _) = queue.segments.pop_front()?;
        queue.open.take_if(|open| *open == number);
        let bytes = std::mem::take(&mut self.segments[number as usize]);
        self.bytes -= bytes.capacity();
        Some(EvictedSegment { number, bytes })
    }

    /// Frees the segment, and returns its size.
    pub fn release(&mut self, segment: EvictedSegment) -> usize {
        self.unused.push(segment.number);
        segment.bytes.capacity()
    }

    fn allocate(&mut self, queue: usize, size: usize) -> u32 {
        let number = self.unused.pop().unwrap_or_else(|| {
            self.segments.push(Vec::new());
            self.segments.len() as u32 - 1
        });
        let bytes = Vec::with_capacity(size);
        self.queues[queue].segments.push_back((number, self.clock));
        self.bytes += bytes.capacity();
        self.segments[number as usize] = bytes;
        number
    }
}

impl EvictedSegment {
    /// Every entry in the segment, including the dead ones.
    pub fn entries(&self) -> impl Iterator<Item = (Location, Entry<'_>)> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            if offset >= self.bytes.len() {
                return None;
            }
            let entry = Entry::decode(&self.bytes[offset..]);
            // Each header says where the next is, so without prefetching the walk would wait for memory at every step.
            let ahead = offset + PREFETCH_BYTES;
            (ahead..ahead + entry.size().min(PREFETCH_BYTES))
                .step_by(CPU_CACHE_LINE)
                .for_each(|at| prefetch_index(&self.bytes, at));
            let at = Location { segment: self.number, offset: offset as u32 };
            offset += entry.size();
            Some((at, entry))
        })
    }
}

impl<'a> Entry<'a> {
    #[inline]
    fn decode(bytes: &'a [u8]) -> Self {
        let (header, rest) = bytes.split_first_chunk::<HEADER>().expect("a location names an entry");
        let header = u128::from_le_bytes(*header);
        let key = Key { id: header as u64, kind: (header >> 64) as u16 };
        Entry { key, generation: (header >> 80) as u16, state: &rest[..(header >> 96) as usize] }
    }

    fn header(&self) -> [u8; HEADER] {
        let Entry { key, generation, state } = *self;
        let high = u64::from(key.kind) | u64::from(generation) << 16 | (state.len() as u64) << 32;
        (u128::from(key.id) | u128::from(high) << 64).to_le_bytes()
    }

    /// A large state is padded by up to a sixteenth, so that most changes to it are made in place.
    fn size(&self) -> usize {
        match self.state.len() {
            length @ ..PAD_FROM_BYTES => HEADER + length,
            length => HEADER + length.next_multiple_of(1 << (length.ilog2() - 4)),
        }
    }
}
