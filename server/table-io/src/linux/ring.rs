//! One thread's io_uring, and the memory that its reads fill.
#![allow(unsafe_code)]

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;

use super::table::{AlignedBuffer, Table, copy_from};

/// How many reads one batch may make, and how many bytes they may fetch. Any further read blocks.
const MAX_READS: usize = 256;
const MEMORY: usize = 1 << 20;
/// A read of more than this takes so long that a batch saves nothing.
const LARGEST_READ: usize = 64 << 10;

/// Whether this process may use io_uring. Many containers forbid it.
pub fn check_io_uring() -> io::Result<()> {
    Ring::new().map(drop)
}

pub struct Ring {
    uring: IoUring,
    memory: AlignedBuffer,
    /// The batch's reads so far. The first `finished` have been done.
    reads: Vec<Read>,
    finished: usize,
}

struct Read {
    /// Keeps the file open, even if a compaction deletes the table meanwhile.
    table: Arc<Table>,
    sectors: Range<u64>,
    /// Where the sectors go in the ring's memory, and how many of their bytes have arrived.
    at: usize,
    arrived: usize,
}

impl Ring {
    pub fn new() -> io::Result<Ring> {
        // With these flags, completions wait for this thread to ask, and interrupt nothing. They need Linux 6.1.
        let quiet = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(MAX_READS as u32);
        let uring = quiet.or_else(|_| IoUring::new(MAX_READS as u32))?;
        Ok(Ring { uring, memory: AlignedBuffer::new(MEMORY), reads: Vec::new(), finished: 0 })
    }

    /// Notes a read for the next [`Ring::run`]. Returns false if the batch has no room for it.
    pub fn queue(&mut self, table: &Arc<Table>, offset: u64, length: usize) -> bool {
        let sectors = table.sectors(offset, length);
        let size = length_of(&sectors);
        let end_of_last = self.reads.last().map_or(0, |last| last.at + length_of(&last.sectors));
        let at = end_of_last.next_multiple_of(length_of(&table.sectors(0, 1)));
        let has_room = self.reads.len() < MAX_READS && size <= LARGEST_READ && at + size <= MEMORY;
        if has_room {
            self.reads.push(Read { table: table.clone(), sectors, at, arrived: 0 });
        }
        has_room
    }

    /// Does the queued reads, and waits for all of them.
    pub fn run(&mut self) {
        let memory = self.memory.bytes().as_mut_ptr();
        for (number, read) in self.reads.iter().enumerate().skip(self.finished) {
            let (file, length) = (types::Fd(read.table.file.as_raw_fd()), length_of(&read.sectors) as u32);
            let entry =
                opcode::Read::new(file, memory.wrapping_add(read.at), length).offset(read.sectors.start);
            // SAFETY: `queue` gave this read a part of the memory to itself, and `self.reads` keeps its file open.
            // This function does not return until the kernel has finished with both.
            unsafe { self.uring.submission().push(&entry.build().user_data(number as u64)) }
                .expect("the ring has an entry for every read");
        }
        while self.finished < self.reads.len() {
            if let Err(error) = self.uring.submit_and_wait(self.reads.len() - self.finished) {
                let is_transient = [Errno::INTR, Errno::AGAIN, Errno::BUSY]
                    .map(Some)
                    .contains(&Errno::from_io_error(&error));
                if !is_transient {
                    // The kernel may still write to the memory, so unwinding would not be safe.
                    eprintln!("error: io_uring has failed: {error}");
                    std::process::abort();
                }
            }
            for completion in self.uring.completion() {
                self.reads[completion.user_data() as usize].arrived = completion.result().max(0) as usize;
                self.finished += 1;
            }
        }
    }

    /// `None` if the batch has not read those bytes. Otherwise, whether they all arrived and fill the buffer.
    pub fn take(&mut self, table: &Arc<Table>, offset: u64, buffer: &mut [u8]) -> Option<bool> {
        let end = offset + buffer.len() as u64;
        let covers = |read: &&Read| {
            read.sectors.start <= offset && end <= read.sectors.end && Arc::ptr_eq(&read.table, table)
        };
        let read = self.reads[..self.finished].iter().find(covers)?;
        let arrived = &self.memory.bytes()[read.at..][..read.arrived];
        Some(copy_from(arrived, (offset - read.sectors.start) as usize, buffer) == buffer.len())
    }

    pub fn clear(&mut self) {
        self.reads.clear();
        self.finished = 0;
    }
}

fn length_of(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}
