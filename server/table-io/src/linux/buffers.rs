//! Memory for direct I/O.
//!
//! The large buffers of flushes and compactions are used again and again. The kernel would otherwise map, clear and unmap
//! a page for each page that they read or write.

use std::ops::Range;
use std::sync::Mutex;

/// An alignment that is enough for the buffers and offsets of direct I/O on every common disk.
pub const PAGE: usize = 4096;

/// The sizes of a compaction's reads, which end with a whole block.
const REUSED_BYTES: Range<usize> = 64 << 10..(2 << 20) + (64 << 10);
/// Sizes are rounded up to this, so that a buffer also fits a read that ends with a larger block.
const SIZE_STEP: usize = 64 << 10;
const MAX_SPARE_BYTES: usize = 8 << 20;

static SPARE: Mutex<Vec<AlignedBuffer>> = Mutex::new(Vec::new());

/// Memory that starts on a page boundary.
#[derive(Default)]
pub struct AlignedBuffer {
    memory: Vec<u8>,
    aligned: Range<usize>,
}

impl AlignedBuffer {
    pub fn new(length: usize) -> AlignedBuffer {
        let memory = vec![0; length + PAGE];
        let start = memory.as_ptr().align_offset(PAGE);
        AlignedBuffer { memory, aligned: start..start + length }
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        &mut self.memory[self.aligned.clone()]
    }
}

/// Aligned memory whose contents are arbitrary at first.
pub struct ReusedBuffer {
    memory: AlignedBuffer,
    length: usize,
}

impl ReusedBuffer {
    pub fn new(length: usize) -> ReusedBuffer {
        if !REUSED_BYTES.contains(&length) {
            return ReusedBuffer { memory: AlignedBuffer::new(length), length };
        }
        let mut spare = SPARE.lock().expect("no holder panics");
        // The last one is the likeliest to be in the processor's cache.
        let reused = spare.iter().rposition(|it| it.aligned.len() >= length).map(|at| spare.remove(at));
        drop(spare);
        let memory = reused.unwrap_or_else(|| AlignedBuffer::new(length.next_multiple_of(SIZE_STEP)));
        ReusedBuffer { memory, length }
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        &mut self.memory.bytes()[..self.length]
    }
}

impl Drop for ReusedBuffer {
    fn drop(&mut self) {
        if !REUSED_BYTES.contains(&self.length) {
            return;
        }
        let mut spare = SPARE.lock().expect("no holder panics");
        spare.push(std::mem::take(&mut self.memory));
        while spare.iter().map(|it| it.aligned.len()).sum::<usize>() > MAX_SPARE_BYTES {
            spare.remove(0);
        }
    }
}
