//! The memory that holds the entries: a FIFO queue of segments for each size class.

use std::collections::VecDeque;

use liana_model::Key;
use prefetch_index::prefetch_index;

use crate::entry::Entry;
use crate::frames::{Frame, Frames, HUGE_PAGE};
use crate::index::Bucket;

const OFFSET_BITS: u32 = 18;
const SEGMENT_BITS: u32 = 22;
/// A small cache has about this many segments, so that evicting one frees only a little of it.
const TARGET_SEGMENTS: usize = 512;
const MIN_SEGMENT_BYTES: usize = 128;
/// A smaller cache does without huge pages, because the unused part of its last one would be too large a share.
const HUGE_PAGES_FROM_BYTES: usize = 4 * HUGE_PAGE;
/// Eviction allocates segments for the entries that it reinserts, so some segment numbers are kept free.
const SPARE_SEGMENT_NUMBERS: usize = 1024;
pub const CPU_CACHE_LINE: usize = 64;
/// How far ahead a walk over a segment prefetches.
const PREFETCH_BYTES: usize = 2048;

/// The classes are for entries that take, with their buckets, under 32 bytes, under 64 bytes, and so on. The last takes
/// every entry of 2 KiB or more, because from there on the cost of a miss grows with its size too.
const SIZE_CLASSES: usize = 8;
/// Entries of the smaller classes take so little memory that probation would cost more hits than it gains.
const FIRST_CLASS_ON_PROBATION: usize = 3;
/// An entry that is not fully retained is kept as long as one of this many classes higher. See `journal/probation.md`.
const SHORTER_BY_CLASSES: usize = 3;
/// An entry's queue is that of its class, or a higher one if it is to be kept for less long. Each keeps its entries half as long as
/// the one before.
const QUEUES: usize = SIZE_CLASSES + SHORTER_BY_CLASSES;

/// How long the cache keeps an entry that nobody reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    /// As long as the other entries of its size.
    Full,
    /// An eighth as long as those, unless it is small. If it is read in that time, it gets full retention.
    Probation,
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

enum Segment {
    /// The first `len` bytes of the frame hold entries.
    Frame { frame: Frame, len: usize },
    /// A segment of a small cache, or for one large entry.
    Heap(Vec<u8>),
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
    segments: Vec<Segment>,
    has_huge_pages: bool,
    frames: Frames,
    /// The segment numbers that are free.
    unused: Vec<u32>,
    queues: [Queue; QUEUES],
    bytes: usize,
    /// How many bytes have been appended. Ages are measured by this, so the cache needs no real clock.
    clock: u64,
}

impl Arena {
    pub fn new(limit: usize) -> Arena {
        let has_huge_pages = limit >= HUGE_PAGES_FROM_BYTES;
        let size = (limit / TARGET_SEGMENTS).clamp(MIN_SEGMENT_BYTES, 1 << OFFSET_BITS);
        let segment_size = if has_huge_pages { size.next_power_of_two() } else { size };
        Arena {
            segment_size,
            segments: vec![],
            has_huge_pages,
            frames: Frames::new(segment_size),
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
        Entry::decode(self.bytes_from(at))
    }

    /// The rest of a segment's entries.
    #[inline]
    pub fn bytes_from(&self, at: Location) -> &[u8] {
        match &self.segments[at.segment as usize] {
            Segment::Frame { frame, len } => &self.frames.get(*frame)[at.offset as usize..*len],
            Segment::Heap(bytes) => &bytes[at.offset as usize..],
        }
    }

    /// Whether the arena is about to run out of numbers for its segments.
    pub fn is_full(&self) -> bool {
        self.segments.len() - self.unused.len() + SPARE_SEGMENT_NUMBERS > 1 << SEGMENT_BITS
    }

    pub fn append(&mut self, entry: Entry, retention: Retention) -> Location {
        let size = entry.size();
        let class = (((size + size_of::<Bucket>()) / 16).ilog2() as usize).min(SIZE_CLASSES - 1);
        let queue = match retention {
            Retention::Probation if class >= FIRST_CLASS_ON_PROBATION => class + SHORTER_BY_CLASSES,
            Retention::Full | Retention::Probation => class,
            Retention::Brief => QUEUES - 1,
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
        let at = Location { segment, offset: self.segments[segment as usize].len() as u32 };
        match &mut self.segments[segment as usize] {
            Segment::Frame { len, .. } => *len += size,
            Segment::Heap(bytes) => {
                debug_assert!(bytes.len() + size <= bytes.capacity(), "growth would falsify the byte count");
                bytes.resize(bytes.len() + size, 0);
            }
        }
        self.write(at, entry);
        at
    }

    /// Appends a copy of the entry, by way of `buffer`.
    pub fn append_again(&mut self, at: Location, buffer: &mut Vec<u8>) -> Location {
        let Entry { key, generation, state } = self.entry(at);
        state.clone_into(buffer);
        self.append(Entry { key, generation, state: buffer }, Retention::Full)
    }

    /// Overwrites the entry if the new one has the same size. Otherwise it appends the new one, and the old bytes are
    /// dead until their segment is evicted.
    pub fn replace(&mut self, at: Location, entry: Entry) -> Location {
        if self.entry(at).size() != entry.size() {
            return self.append(entry, Retention::Full);
        }
        self.write(at, entry);
        at
    }

    fn write(&mut self, at: Location, entry: Entry) {
        let bytes = match &mut self.segments[at.segment as usize] {
            Segment::Frame { frame, .. } => self.frames.get_mut(*frame),
            Segment::Heap(bytes) => bytes,
        };
        entry.encode(&mut bytes[at.offset as usize..]);
    }

    /// The entry that holds a byte chosen by `random`.
    pub fn any_entry(&self, random: u64) -> Option<Entry<'_>> {
        let segment = (random as u32).checked_rem(self.segments.len() as u32)?;
        let segment = self.bytes_from(Location { segment, offset: 0 });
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

    /// Takes the oldest segment of the queue that has kept it for longest, relative to its retention, and returns its
    /// start. Nothing more is appended to it, and it can be read until it is released.
    pub fn take_victim(&mut self) -> Option<Location> {
        let weighted_age =
            |queue: usize| Some(u128::from(self.clock - self.queues[queue].segments.front()?.1) << queue);
        let victim = (0..QUEUES).max_by_key(|&queue| weighted_age(queue))?;
        let queue = &mut self.queues[victim];
        let (number, _) = queue.segments.pop_front()?;
        queue.open.take_if(|open| *open == number);
        Some(Location { segment: number, offset: 0 })
    }

    /// The start of every segment, oldest first.
    pub fn segments_by_age(&self) -> Vec<Location> {
        let mut segments = Vec::from_iter(self.queues.iter().flat_map(|queue| &queue.segments));
        segments.sort_unstable_by_key(|&&(_, opened_at)| opened_at);
        segments.into_iter().map(|&(segment, _)| Location { segment, offset: 0 }).collect()
    }

    /// Walks over a segment's entries, including the dead ones. Returns the one at the cursor, and moves past it.
    #[inline]
    pub fn step(&self, cursor: &mut Location) -> Option<(Location, Key)> {
        let at = *cursor;
        let bytes = Some(self.bytes_from(at)).filter(|bytes| !bytes.is_empty())?;
        let entry = Entry::decode(bytes);
        // Each header says where the next is, so without prefetching the walk would wait for memory at every step.
        (PREFETCH_BYTES..PREFETCH_BYTES + entry.size().min(PREFETCH_BYTES))
            .step_by(CPU_CACHE_LINE)
            .for_each(|ahead| prefetch_index(bytes, ahead));
        cursor.offset += entry.size() as u32;
        Some((at, entry.key))
    }

    /// Frees a victim, and returns its size.
    pub fn release(&mut self, Location { segment, .. }: Location) -> usize {
        self.unused.push(segment);
        let size = match std::mem::replace(&mut self.segments[segment as usize], Segment::UNUSED) {
            Segment::Frame { frame, .. } => {
                self.frames.release(frame);
                self.segment_size
            }
            Segment::Heap(bytes) => bytes.capacity(),
        };
        self.bytes -= size;
        size
    }

    /// Returns to the system the huge pages that are no longer needed.
    pub fn shrink(&mut self) {
        self.frames.shrink(self.segments.iter_mut().filter_map(|segment| match segment {
            Segment::Frame { frame, .. } => Some(frame),
            Segment::Heap(_) => None,
        }));
    }

    #[cfg(test)]
    pub fn mapped_bytes(&self) -> usize {
        self.frames.bytes()
    }

    fn allocate(&mut self, queue: usize, size: usize) -> u32 {
        let number = self.unused.pop().unwrap_or_else(|| {
            self.segments.push(Segment::UNUSED);
            self.segments.len() as u32 - 1
        });
        let frame = if self.has_huge_pages && size == self.segment_size { self.frames.take() } else { None };
        self.segments[number as usize] = match frame {
            Some(frame) => Segment::Frame { frame, len: 0 },
            None => Segment::Heap(Vec::with_capacity(size)),
        };
        self.queues[queue].segments.push_back((number, self.clock));
        self.bytes += size;
        number
    }
}

impl Segment {
    const UNUSED: Segment = Segment::Heap(Vec::new());

    fn len(&self) -> usize {
        match self {
            Segment::Frame { len, .. } => *len,
            Segment::Heap(bytes) => bytes.len(),
        }
    }
}
