//! The *synced position*: a record, kept outside RocksDB, of the sequence number up to which the store is durable.
//!
//! # Why it exists
//!
//! Suppose that a node starts, and its write-ahead log is valid up to write 100, followed by garbage or by nothing.
//! The log alone cannot say which of two things has happened:
//!
//! - A power cut tore write 101 before it was synced. Nothing after write 100 was acknowledged, so nothing is lost.
//! - The disk damaged writes that had been synced and acknowledged. The node must not vote as though it had them.
//!
//! The synced position decides. If it is at most 100, the end was torn; if it is higher, writes have been lost.
//!
//! # How it is kept
//!
//! 1. RocksDB syncs its write-ahead log.
//! 2. [`SyncedPositionWriter::advance`] writes the new position, without syncing it.
//! 3. [`SyncedPositionWriter::save`] syncs it in one of the files.
//! 4. The node acknowledges the writes.
//!
//! The position is therefore never ahead of what is durable, so it raises no false alarm, and never behind what was
//! acknowledged. The other voters cannot stand in for step 3, since one power cut may damage the end of every log. The
//! files are synced in turn. Even an idle store syncs every few seconds, so neither lags for long, and a clean stop
//! syncs both.
//!
//! There are two files, so that losing one loses nothing. Each file has two checksummed slots in different pages:
//!
//! ```text
//! offset 0      latest slot    overwritten after every sync of the store
//! offset 4096   durable slot   overwritten and synced in one file at a time
//! ```
//!
//! A power cut can tear only slots that are being written, so at least one of the four stays valid. The highest
//! position in a valid slot counts.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;

use xxhash_rust::xxh3::xxh3_64;

use super::{bad_sectors, spare_copies};

pub const FILES: [&str; 2] = ["synced-1", "synced-2"];
const LATEST_SLOT: u64 = 0;
const DURABLE_SLOT: u64 = 4096;
/// A slot holds a number and its checksum, as two little-endian 64-bit integers.
const SLOT_BYTES: usize = 16;

/// What the files say. The variants are in ascending order, so that the best of several slots is their maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncedPosition {
    /// No slot is valid.
    Unknown,
    /// The folder is new, and its store has not been created yet.
    NoStore,
    /// The writes up to this sequence number are durable.
    Through(u64),
}

impl SyncedPosition {
    /// Returns the highest position in any valid slot. A slot that is missing or lies in a bad sector is skipped.
    pub fn read(data: &Path) -> io::Result<SyncedPosition> {
        let mut highest = SyncedPosition::Unknown;
        let mut unreadable = None;
        for (name, offset) in FILES.into_iter().flat_map(|name| [(name, LATEST_SLOT), (name, DURABLE_SLOT)]) {
            let mut slot = [0; SLOT_BYTES];
            let path = data.join(name);
            match bad_sectors::retry(&path, || File::open(&path)?.read_exact_at(&mut slot, offset)) {
                Ok(Some(())) => highest = highest.max(SyncedPosition::decode(slot)),
                Ok(None) => unreadable = Some(path),
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {}
                Err(error) => return Err(error),
            }
        }
        if let (SyncedPosition::Unknown, Some(path)) = (highest, unreadable) {
            spare_copies::check(&path)?;
        }
        Ok(highest)
    }

    /// Durably overwrites every slot, even a slot with a higher position, and returns the open files.
    pub fn reset(self, data: &Path) -> io::Result<Vec<File>> {
        let mut files = Vec::new();
        for name in FILES {
            let file = File::options().write(true).create(true).truncate(false).open(data.join(name))?;
            file.write_all_at(&self.encode(), LATEST_SLOT)?;
            self.save_durably(&file)?;
            files.push(file);
        }
        File::open(data)?.sync_all()?;
        Ok(files)
    }

    fn save_durably(self, file: &File) -> io::Result<()> {
        file.write_all_at(&self.encode(), DURABLE_SLOT)?;
        file.sync_data()
    }

    fn encode(self) -> [u8; SLOT_BYTES] {
        let number = match self {
            SyncedPosition::Through(sequence) => sequence + 1,
            SyncedPosition::NoStore => 0,
            SyncedPosition::Unknown => unreachable!("only a known position is saved"),
        };
        (u128::from(xxh3_64(&number.to_le_bytes())) << 64 | u128::from(number)).to_le_bytes()
    }

    fn decode(slot: [u8; SLOT_BYTES]) -> SyncedPosition {
        let number = u128::from_le_bytes(slot) as u64;
        let synced = number.checked_sub(1).map_or(SyncedPosition::NoStore, SyncedPosition::Through);
        if synced.encode() == slot { synced } else { SyncedPosition::Unknown }
    }
}

/// Keeps the synced position up to date while the store is open.
pub struct SyncedPositionWriter {
    files: Vec<File>,
    latest: Mutex<SyncedPosition>,
    /// What each file's durable slot holds. The lock is held while one of them is written and synced.
    saved: Mutex<[SyncedPosition; FILES.len()]>,
}

impl SyncedPositionWriter {
    pub fn start(data: &Path, sequence: u64) -> io::Result<SyncedPositionWriter> {
        let position = SyncedPosition::Through(sequence);
        let saved = Mutex::new([position; FILES.len()]);
        Ok(SyncedPositionWriter { files: position.reset(data)?, latest: Mutex::new(position), saved })
    }

    /// Records that the writes up to `sequence` are durable. Call this after their sync, and before acknowledging
    /// them.
    pub fn advance(&self, sequence: u64) -> io::Result<()> {
        let mut latest = self.latest.lock().expect("no holder panics");
        *latest = SyncedPosition::Through(sequence).max(*latest);
        self.files.iter().try_for_each(|file| file.write_all_at(&latest.encode(), LATEST_SLOT))
    }

    /// Makes the latest position durable, in the file that has the older one.
    pub fn save(&self) -> io::Result<()> {
        let mut saved = self.saved.lock().expect("no holder panics");
        let latest = *self.latest.lock().expect("no holder panics");
        let older = saved.iter_mut().zip(&self.files).min_by_key(|(saved, _)| **saved);
        if let Some((saved, file)) = older.filter(|(saved, _)| **saved < latest) {
            latest.save_durably(file)?;
            *saved = latest;
        }
        Ok(())
    }
}

impl Drop for SyncedPositionWriter {
    fn drop(&mut self) {
        // One file already covers all that was acknowledged, so a failure loses nothing.
        _ = self.files.iter().try_for_each(|_| self.save());
    }
}
