//! One thread's io_uring, and the memory that its reads fill.
#![allow(unsafe_code)]

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;

use super::queue_depth::QUEUE_DEPTH;
use super::refusals::{Submitter, read_all};
use super::table::{AlignedBuffer, Table, copy_from};

/// The maximum number of reads in one batch. Any further read blocks.
const MAX_READS: usize = 256;
/// The maximum bytes that one batch reads.
const BUFFER_BYTES: usize = 1 << 20;
/// The kernel need not pin the pages of each read in a *registered* buffer. Registered memory counts against a limit that
/// is usually 8 MiB, so only a batch's usual size is registered, and only by the first rings that read a large batch.
const REGISTERED_BYTES: usize = 384 << 10;
const MAX_REGISTERED_RINGS: usize = 8;
const MIN_READS_TO_REGISTER: usize = 16;
static REGISTERED_RINGS: AtomicUsize = AtomicUsize::new(0);
/// Whether any direct read has started without waiting. Some devices, such as encrypted ones, refuse them all, and so
/// need the kernel's threads.
static CAN_START_AT_ONCE: AtomicBool = AtomicBool::new(false);
/// A larger read takes so long that batching it saves nothing.
pub const MAX_READ_BYTES: usize = 64 << 10;

/// Fails if this process may not use io_uring. Many containers forbid it.
pub fn check_io_uring() -> io::Result<()> {
    Ring::new().map(drop)
}

pub struct Ring {
    uring: IoUring,
    memory: AlignedBuffer,
    /// The reads of the current batch. The first `finished` of them have completed.
    reads: Vec<QueuedRead>,
    finished: usize,
    /// How many of the first bytes of `memory` are registered, once that has been tried.
    registered: Option<usize>,
}

struct QueuedRead {
    /// Keeps the file open, even if a compaction deletes the table meanwhile.
    table: Arc<Table>,
    sectors: Range<u64>,
    /// Where the sectors go in the ring's memory.
    buffer_offset: usize,
    may_be_refused: bool,
    bytes_read: usize,
}

impl Ring {
    pub fn new() -> io::Result<Ring> {
        // With these flags, the kernel delivers completions only when this thread asks, and never interrupts the
        // thread. They need Linux 6.1.
        let with_deferred_completions =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(MAX_READS as u32);
        let uring = with_deferred_completions.or_else(|_| IoUring::new(MAX_READS as u32))?;
        Ok(Ring {
            uring,
            memory: AlignedBuffer::new(BUFFER_BYTES),
            reads: Vec::new(),
            finished: 0,
            registered: None,
        })
    }

    /// Queues a read for the next [`Ring::run`]. Returns false if the batch has no room for it.
    pub fn queue(&mut self, table: &Arc<Table>, offset: u64, length: usize) -> bool {
        let sectors = table.sectors(offset, length);
        let size = length_of(&sectors);
        let end_of_last = self.reads.last().map_or(0, |last| last.buffer_offset + length_of(&last.sectors));
        let buffer_offset = end_of_last.next_multiple_of(length_of(&table.sectors(0, 1)));
        let has_room =
            self.reads.len() < MAX_READS && size <= MAX_READ_BYTES && buffer_offset + size <= BUFFER_BYTES;
        if has_room {
            let table = table.clone();
            self.reads.push(QueuedRead {
                table,
                sectors,
                buffer_offset,
                may_be_refused: false,
                bytes_read: 0,
            });
        }
        has_room
    }

    /// Submits the queued reads, and waits for all of them.
    pub fn run(&mut self) {
        if self.registered.is_none() && self.reads.len() >= MIN_READS_TO_REGISTER {
            self.registered = Some(if self.register() { REGISTERED_BYTES } else { 0 });
        }
        let queued = self.finished..self.reads.len();
        QUEUE_DEPTH.run(queued.len(), || read_all(self, queued));
        self.finished = self.reads.len();
    }

    fn register(&mut self) -> bool {
        let buffer =
            libc::iovec { iov_base: self.memory.bytes().as_mut_ptr().cast(), iov_len: REGISTERED_BYTES };
        // SAFETY: the memory never moves, and is dropped after the ring.
        let register = || unsafe { self.uring.submitter().register_buffers(&[buffer]) };
        REGISTERED_RINGS.fetch_add(1, Relaxed) < MAX_REGISTERED_RINGS && register().is_ok()
    }

    /// Submits these reads, waits for all of them, and returns those that were refused. Unless the reads `may_wait`, the
    /// kernel refuses a direct one that it would otherwise give to a thread of its own.
    fn submit_and_wait(&mut self, numbers: &[usize], may_wait: bool) -> Vec<usize> {
        let memory = self.memory.bytes().as_mut_ptr();
        for &number in numbers {
            let read = &mut self.reads[number];
            read.may_be_refused = !may_wait && read.table.is_direct();
            let flags = if read.may_be_refused { libc::RWF_NOWAIT } else { 0 };
            let file = types::Fd(read.table.file.as_raw_fd());
            let length = length_of(&read.sectors) as u32;
            let (buffer, offset) = (memory.wrapping_add(read.buffer_offset), read.sectors.start);
            let entry = if read.buffer_offset + length as usize <= self.registered.unwrap_or(0) {
                opcode::ReadFixed::new(file, buffer, length, 0).offset(offset).rw_flags(flags).build()
            } else {
                opcode::Read::new(file, buffer, length).offset(offset).rw_flags(flags).build()
            };
            // SAFETY: `queue` gave this read a part of the memory to itself, and `self.reads` keeps its file open.
            // This function does not return until the kernel has finished with both.
            unsafe { self.uring.submission().push(&entry.user_data(number as u64)) }
                .expect("the ring has an entry for every read");
        }
        let (mut in_flight, mut refused) = (numbers.len(), Vec::new());
        while in_flight > 0 {
            if let Err(error) = self.uring.submit_and_wait(in_flight) {
                let is_transient =
                    matches!(Errno::from_io_error(&error), Some(Errno::INTR | Errno::AGAIN | Errno::BUSY));
                if !is_transient {
                    // The kernel may still write to the memory, so unwinding would not be safe.
                    // The panic hook reports the error, because a node's hook does not wait for a stalled log.
                    let message = format!("io_uring has failed: {error}");
                    _ = std::panic::catch_unwind(|| panic!("{message}"));
                    std::process::abort();
                }
            }
            for completion in self.uring.completion() {
                let (number, result) = (completion.user_data() as usize, completion.result());
                let read = &mut self.reads[number];
                read.bytes_read = result.max(0) as usize;
                if read.may_be_refused && matches!(-result, libc::EAGAIN | libc::EOPNOTSUPP) {
                    refused.push(number);
                } else if read.may_be_refused && result > 0 && !CAN_START_AT_ONCE.load(Relaxed) {
                    CAN_START_AT_ONCE.store(true, Relaxed);
                }
                in_flight -= 1;
            }
        }
        refused
    }

    /// Fills `buffer` from a completed read. Returns `None` if the batch has not read those bytes, and `Some(false)`
    /// if the read failed or was short.
    pub fn copy_finished(&mut self, table: &Arc<Table>, offset: u64, buffer: &mut [u8]) -> Option<bool> {
        let end = offset + buffer.len() as u64;
        let covers = |read: &&QueuedRead| {
            read.sectors.start <= offset && end <= read.sectors.end && Arc::ptr_eq(&read.table, table)
        };
        let read = self.reads[..self.finished].iter().find(covers)?;
        let bytes = &self.memory.bytes()[read.buffer_offset..][..read.bytes_read];
        Some(copy_from(bytes, (offset - read.sectors.start) as usize, buffer) == buffer.len())
    }

    /// Returns some of the bytes of the batch's read with this number, unless that read failed or was short.
    pub fn finished_bytes(&mut self, number: usize, offset: u64, length: usize) -> Option<&[u8]> {
        let read = &self.reads[..self.finished][number];
        let bytes = &self.memory.bytes()[read.buffer_offset..][..read.bytes_read];
        bytes.get((offset - read.sectors.start) as usize..)?.get(..length)
    }

    /// Forgets the batch, and releases its tables.
    pub fn clear(&mut self) {
        self.reads.clear();
        self.finished = 0;
    }
}

impl Submitter for Ring {
    fn offer(&mut self, numbers: &[usize]) -> Vec<usize> {
        let refused = self.submit_and_wait(numbers, false);
        if CAN_START_AT_ONCE.load(Relaxed) { refused } else { self.submit_and_wait(&refused, true) }
    }

    fn read_blocking(&mut self, number: usize) {
        let read = &mut self.reads[number];
        let buffer = &mut self.memory.bytes()[read.buffer_offset..][..length_of(&read.sectors)];
        read.bytes_read = read.table.read(read.sectors.start, buffer).unwrap_or(0);
    }
}

fn length_of(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}
