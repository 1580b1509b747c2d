//! The record of how far the store has been synced, which tells a torn write from a lost one.
//!
//! The position is written after each sync and before anything is acknowledged, so it is never ahead of what is
//! durable. It is itself synced only once a second and at a clean stop, which keeps a second fsync out of
//! every commit. It therefore survives a crash of the process exactly, and may lag a power cut by a second.
//!
//! There are two files, so that losing one loses nothing. Each has two checksummed slots in different pages:
//! one that every sync overwrites, and one that is overwritten and synced at once, in one file at a time. A
//! power cut cannot tear all four. The highest position in a valid slot counts.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

pub const FILES: [&str; 2] = ["synced-1", "synced-2"];
const LATEST_SLOT: u64 = 0;
const DURABLE_SLOT: u64 = 4096;
const SYNC_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Synced {
    /// No slot is valid.
    Unknown,
    /// The folder is new, and its store has not been created yet.
    NoStore,
    /// The writes up to this sequence number are durable.
    Through(u64),
}

impl Synced {
    pub fn read(data: &Path) -> io::Result<Synced> {
        let mut highest = Synced::Unknown;
        for (name, offset) in FILES.into_iter().flat_map(|name| [(name, LATEST_SLOT), (name, DURABLE_SLOT)]) {
            let mut slot = [0; 16];
            match File::open(data.join(name)).and_then(|file| file.read_exact_at(&mut slot, offset)) {
                Ok(()) => highest = highest.max(Synced::decode(slot)),
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {}
                Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(highest)
    }

    /// Durably replaces every slot, even one with a higher position.
    pub fn reset(self, data: &Path) -> io::Result<Vec<File>> {
        let mut files = Vec::new();
        for name in FILES {
            let file = File::options().write(true).create(true).truncate(false).open(data.join(name))?;
            file.write_all_at(&self.encode(), LATEST_SLOT)?;
            self.save_in(&file)?;
            files.push(file);
        }
        File::open(data)?.sync_all().map(|()| files)
    }

    fn save_in(self, file: &File) -> io::Result<()> {
        file.write_all_at(&self.encode(), DURABLE_SLOT)?;
        file.sync_data()
    }

    fn encode(self) -> [u8; 16] {
        let number = match self {
            Synced::Through(sequence) => sequence + 1,
            Synced::NoStore => 0,
            Synced::Unknown => unreachable!("only a known position is saved"),
        };
        (u128::from(xxh3_64(&number.to_le_bytes())) << 64 | u128::from(number)).to_le_bytes()
    }

    fn decode(slot: [u8; 16]) -> Synced {
        let number = u128::from_le_bytes(slot) as u64;
        let synced = number.checked_sub(1).map_or(Synced::NoStore, Synced::Through);
        if synced.encode() == slot { synced } else { Synced::Unknown }
    }
}

/// Keeps the record up to date while the store is open.
pub struct SyncedRecord {
    shared: Arc<Shared>,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

struct Shared {
    files: Vec<File>,
    latest: Mutex<Synced>,
}

impl SyncedRecord {
    pub fn start(data: &Path, sequence: u64) -> io::Result<SyncedRecord> {
        let mut saved = Synced::Through(sequence);
        let shared = Arc::new(Shared { files: saved.reset(data)?, latest: saved.into() });
        let ((running, stopped), own) = (bounded(0), shared.clone());
        let thread = std::thread::Builder::new().name("synced-record".into()).spawn(move || {
            let mut is_running = true;
            while is_running {
                is_running = stopped.recv_timeout(SYNC_EVERY) == Err(RecvTimeoutError::Timeout);
                let latest = *own.latest.lock().expect("no holder panics");
                // A failure is tried again. The store's own syncs report a disk that has stopped working.
                if latest != saved && own.files.iter().all(|file| latest.save_in(file).is_ok()) {
                    saved = latest;
                }
            }
        })?;
        Ok(SyncedRecord { shared, thread: Some((running, thread)) })
    }

    /// To be called once the writes up to `sequence` are durable.
    pub fn advance(&self, sequence: u64) -> io::Result<()> {
        let mut latest = self.shared.latest.lock().expect("no holder panics");
        *latest = Synced::Through(sequence).max(*latest);
        self.shared.files.iter().try_for_each(|file| file.write_all_at(&latest.encode(), LATEST_SLOT))
    }
}

impl Drop for SyncedRecord {
    fn drop(&mut self) {
        if let Some((running, thread)) = self.thread.take() {
            drop(running);
            _ = thread.join();
        }
    }
}
