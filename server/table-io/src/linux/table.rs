//! One open table file, which is read either through the page cache or with direct I/O.

use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_getfl, fcntl_setfl, statx};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// An alignment that is enough for the buffers and offsets of direct I/O on every common disk.
pub const PAGE: usize = 4096;

/// The sizes of a compaction's reads, which end with a whole block.
const READAHEAD_BYTES: Range<usize> = 64 << 10..(2 << 20) + (64 << 10);
const MAX_SPARE_BUFFERS: usize = 8;

static BYPASS_PAGE_CACHE: AtomicBool = AtomicBool::new(false);

/// Sets whether all of the process's tables are read with direct I/O from now on. On a file system that refuses
/// direct I/O, reads continue to use the page cache.
pub fn bypass_page_cache(bypass: bool) {
    BYPASS_PAGE_CACHE.store(bypass, Relaxed);
}

pub fn bypasses_page_cache() -> bool {
    BYPASS_PAGE_CACHE.load(Relaxed)
}

/// Fails unless the file, which must exist, can be read with direct I/O.
pub fn check_direct_io(file: &Path) -> io::Result<()> {
    Ok(fcntl_setfl(File::open(file)?, OFlags::DIRECT)?)
}

pub struct Table {
    pub path: PathBuf,
    pub file: File,
    pub size: u64,
    /// The offset and the length of a direct read must be multiples of this size.
    sector: u64,
    /// The last value of [`BYPASS_PAGE_CACHE`] that this file has acted on.
    wanted_direct: AtomicBool,
    /// Whether the file has `O_DIRECT` now. This differs from `wanted_direct` if the file system has refused.
    is_direct: AtomicBool,
    switching: Mutex<()>,
}

impl Table {
    pub fn open(path: &Path) -> io::Result<Table> {
        // Each read would otherwise check the time of the last one. Only the file's owner may switch that off.
        let file = File::options().read(true).custom_flags(libc::O_NOATIME).open(path);
        let file = file.or_else(|_| File::open(path))?;
        // RocksDB reads ahead for itself where that helps.
        _ = fadvise(&file, 0, None, Advice::Random);
        let reported = statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let reported = reported.map_or(0, |stat| stat.stx_dio_offset_align.max(stat.stx_dio_mem_align));
        let sector = if reported == 0 { PAGE as u64 } else { reported.into() };
        let (wanted_direct, is_direct, switching) = Default::default();
        let (path, size) = (path.into(), file.metadata()?.len());
        Ok(Table { path, size, file, sector, wanted_direct, is_direct, switching })
    }

    /// Switches the file as [`bypass_page_cache`] has asked, and returns whether its reads are now direct.
    pub fn is_direct(&self) -> bool {
        let wanted = BYPASS_PAGE_CACHE.load(Relaxed) && self.sector <= PAGE as u64;
        if self.wanted_direct.load(Relaxed) != wanted {
            let _switching = self.switching.lock().expect("no holder panics");
            let switch = |mut flags: OFlags| {
                flags.set(OFlags::DIRECT, wanted);
                fcntl_setfl(&self.file, flags)
            };
            if fcntl_getfl(&self.file).and_then(switch).is_ok() {
                self.is_direct.store(wanted, Relaxed);
            }
            self.wanted_direct.store(wanted, Relaxed);
        }
        self.is_direct.load(Relaxed)
    }

    /// Returns the byte range of the whole sectors that hold these bytes.
    pub fn sectors(&self, offset: u64, length: usize) -> Range<u64> {
        offset / self.sector * self.sector..(offset + length as u64).next_multiple_of(self.sector)
    }

    /// Fills the buffer if the page cache has all of those bytes, and returns whether it did.
    pub fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let length = buffer.len();
        !self.is_direct()
            && preadv2(&self.file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)
                == Ok(length)
    }

    /// Like [`Table::read`], but tells the thread's observer if it has to wait.
    pub fn read_waiting(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        if self.read_cached(offset, buffer) {
            Ok(buffer.len())
        } else {
            crate::waiting(|| self.read(offset, buffer))
        }
    }

    /// Reads, waiting for the disk if necessary. The count is short only at the end of the file.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.is_direct() {
            match self.read_to_end(offset, buffer) {
                // Another thread has just switched the file to direct I/O.
                Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {}
                result => return result,
            }
        }
        let sectors = self.sectors(offset, buffer.len());
        with_aligned_memory((sectors.end - sectors.start) as usize, |memory| {
            let read = self.read_to_end(sectors.start, memory)?;
            Ok(copy_from(&memory[..read], (offset - sectors.start) as usize, buffer))
        })
    }

    fn read_to_end(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut done = 0;
        while done < buffer.len() && offset + (done as u64) < self.size {
            match self.file.read_at(&mut buffer[done..], offset + done as u64) {
                Ok(0) => break,
                Ok(read) => done += read,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(done)
    }
}

/// Lends memory whose contents are arbitrary. A compaction's reads share a few buffers, because the kernel would otherwise map,
/// clear and unmap a page for each page that they read.
fn with_aligned_memory<T>(length: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    static SPARE: Mutex<Vec<AlignedBuffer>> = Mutex::new(Vec::new());
    let spare = || SPARE.lock().expect("no holder panics");
    if !READAHEAD_BYTES.contains(&length) {
        return work(AlignedBuffer::new(length).bytes());
    }
    let reused = spare().pop();
    // Only the pages that a read has filled take memory.
    let mut memory = reused.unwrap_or_else(|| AlignedBuffer::new(READAHEAD_BYTES.end));
    let result = work(&mut memory.bytes()[..length]);
    let mut spare = spare();
    if spare.len() < MAX_SPARE_BUFFERS {
        spare.push(memory);
    }
    result
}

/// Copies `source[start..]` into `buffer`, as far as both reach. Returns the number of bytes copied.
pub fn copy_from(source: &[u8], start: usize, buffer: &mut [u8]) -> usize {
    let available = source.get(start..).unwrap_or_default();
    let length = available.len().min(buffer.len());
    buffer[..length].copy_from_slice(&available[..length]);
    length
}

/// Memory that starts on a page boundary.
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
