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
//! On a slow disk, step 3 runs during step 1 instead, and saves a [copy of the batches](super::log_tail) that are being
//! synced. The end of an intact copy counts as a position, since those batches are durable in the copy.
//!
//! There are two files, so that losing one loses nothing. Each file has two checksummed slots in different pages:
//!
//! ```text
//! offset 0      latest slot    overwritten after every sync of the store
//! offset 4096   durable slot   overwritten and synced in one file at a time
//! offset 8192   the copy       written or erased together with the durable slot, from format 12 on
//! ```
//!
//! A power cut can tear only slots that are being written, so at least one of the four stays valid. The highest
//! position in a valid slot counts.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;

use xxhash_rust::xxh3::xxh3_64;

use super::log_tail::LogTail;
use super::{bad_sectors, spare_copies};

pub const FILES: [&str; 2] = ["synced-1", "synced-2"];
const LATEST_SLOT: u64 = 0;
const DURABLE_SLOT: u64 = 4096;
const LOG_TAIL: u64 = 8192;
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

    /// Returns the position together with the intact copies, oldest first.
    pub fn read_with_tails(data: &Path) -> io::Result<(SyncedPosition, Vec<LogTail>)> {
        let in_slots = SyncedPosition::read(data)?;
        let mut tails = Vec::new();
        for path in FILES.map(|name| data.join(name)) {
            let read = || {
                let (mut file, mut bytes) = (File::open(&path)?, Vec::new());
                file.seek(SeekFrom::Start(LOG_TAIL))?;
                file.read_to_end(&mut bytes).map(|_| LogTail::decode(&bytes))
            };
            match bad_sectors::retry(&path, read) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                tail => tails.extend(tail?.flatten()),
            }
        }
        tails.sort_by_key(|tail| tail.through);
        let in_tails = tails.iter().map(|tail| SyncedPosition::Through(tail.through));
        Ok((in_tails.fold(in_slots, SyncedPosition::max), tails))
    }

    /// Durably overwrites every slot, even a slot with a higher position, drops the copies, and returns the open files.
    pub fn reset(self, data: &Path) -> io::Result<Vec<File>> {
        let mut files = Vec::new();
        for name in FILES {
            let file = File::options().write(true).create(true).truncate(false).open(data.join(name))?;
            file.set_len(DURABLE_SLOT + SLOT_BYTES as u64)?;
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
    /// The sequence number through which the log is durable.
    latest: Mutex<u64>,
    /// The lock is held while one of the files is written and synced.
    saved: Mutex<[Saved; FILES.len()]>,
}

/// What one file durably holds.
#[derive(Clone, Copy)]
struct Saved {
    /// The position in its durable slot, or the end of its copy.
    through: u64,
    tail_bytes: usize,
}

impl SyncedPositionWriter {
    pub fn start(data: &Path, sequence: u64) -> io::Result<SyncedPositionWriter> {
        let files = SyncedPosition::Through(sequence).reset(data)?;
        let saved = Mutex::new([Saved { through: sequence, tail_bytes: 0 }; FILES.len()]);
        Ok(SyncedPositionWriter { files, latest: Mutex::new(sequence), saved })
    }

    /// Records that the writes up to `sequence` are durable. Call this after their sync, and before acknowledging
    /// them.
    pub fn advance(&self, sequence: u64) -> io::Result<()> {
        let mut latest = self.latest.lock().expect("no holder panics");
        *latest = sequence.max(*latest);
        let slot = SyncedPosition::Through(*latest).encode();
        self.files.iter().try_for_each(|file| file.write_all_at(&slot, LATEST_SLOT))
    }

    /// Makes the position `wanted` durable, if the log has been synced that far. If it has not, `copy_tail` is given the
    /// position that the log has reached. Without a copy from it, only that position is saved.
    pub fn save(&self, wanted: u64, copy_tail: impl FnOnce(u64) -> Option<LogTail>) -> io::Result<()> {
        let mut saved = self.saved.lock().expect("no holder panics");
        let latest = *self.latest.lock().expect("no holder panics");
        let tail = if wanted > latest { copy_tail(latest) } else { None };
        let possible = tail.as_ref().map_or(latest, |tail| tail.through);
        if saved.iter().any(|saved| saved.through >= wanted.min(possible)) {
            return Ok(());
        }
        self.overwrite_older(&mut *saved, latest, tail)
    }

    /// The other file covers all that has been acknowledged, so a power cut may tear this one.
    fn overwrite_older(&self, saved: &mut [Saved], latest: u64, tail: Option<LogTail>) -> io::Result<()> {
        let older = saved.iter_mut().zip(&self.files).min_by_key(|(saved, _)| saved.through);
        let (saved, file) = older.expect("there are two files");
        if tail.is_none() && saved.through >= latest {
            return Ok(());
        }
        // The earlier copy is erased, since it may have data that is deleted later. To shorten the file would slow the sync.
        let mut bytes = tail.as_ref().map_or(Vec::new(), LogTail::encode);
        let earlier_bytes = std::mem::replace(&mut saved.tail_bytes, bytes.len());
        bytes.resize(earlier_bytes.max(bytes.len()), 0);
        // A disk that has no room for the copy can still take the position.
        let has_room = file.write_all_at(&bytes, LOG_TAIL).is_ok();
        SyncedPosition::Through(latest).save_durably(file)?;
        saved.through = tail.filter(|_| has_room).map_or(latest, |tail| tail.through);
        Ok(())
    }
}

impl Drop for SyncedPositionWriter {
    fn drop(&mut self) {
        let mut saved = self.saved.lock().expect("no holder panics");
        let latest = *self.latest.lock().expect("no holder panics");
        // One file already covers all that was acknowledged, so a failure loses nothing.
        _ = FILES.iter().try_for_each(|_| self.overwrite_older(&mut *saved, latest, None));
    }
}
