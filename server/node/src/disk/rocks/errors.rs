//! Distinguishes damaged data from a failing or full disk, and parses what RocksDB's error messages say about damage.
//!
//! RocksDB's C interface gives only a text for each error, so the text is the only way to learn which file is bad.

use std::io;

use liana_store::engine::DiskError;
use rocksdb::ErrorKind;

use crate::disk::bad_sectors::names_read_error;

/// Converts RocksDB's error. Only evidence about the data itself counts as damage, because damage leads to a repair
/// that gives rows up. A lack of disk space, memory or file descriptors is a failure, which may pass.
pub fn classify(error: rocksdb::Error) -> DiskError {
    let kind = error.kind();
    let text = error.into_string();
    if is_damage(kind, &text) { DiskError::Damaged(text) } else { DiskError::Failed(text) }
}

fn is_damage(kind: ErrorKind, text: &str) -> bool {
    match kind {
        _ if text.contains("Too many open files") => false,
        // A failed read calls for a repair, but only `bad_sectors` may decide that rows are lost to it.
        _ if names_read_error(text) => text.contains("pread") && text.contains(".sst"),
        ErrorKind::Corruption | ErrorKind::NotFound => true,
        ErrorKind::NotSupported => text.contains(".sst"),
        _ => text.contains(".sst") && text.contains("No such file"),
    }
}

/// Converts an error of the operating system, which is never evidence of damage.
pub fn io_failure(error: io::Error) -> DiskError {
    DiskError::Failed(error.to_string())
}

/// Makes a read error a failure of the disk, where damage would cost rows without another look at them.
pub fn read_error_as_failure(error: DiskError) -> DiskError {
    match error {
        DiskError::Damaged(message) if names_read_error(&message) => DiskError::Failed(message),
        other => other,
    }
}

/// Returns the numbers of the table files that an error message mentions.
pub fn tables_named(message: &str) -> impl Iterator<Item = u64> {
    let number_before = |(end, _)| message[..end].rsplit(|c: char| !c.is_ascii_digit()).next()?.parse().ok();
    message.match_indices(".sst").filter_map(number_before)
}

/// Returns the number of the table that RocksDB's repair tool could not list, because the table has no keys.
pub fn empty_table_named(message: &str) -> Option<u64> {
    let line = message.lines().find(|line| line.contains("(bad) .. (bad)"))?;
    line.split_once("AddFile: 0 ")?.1.split(' ').next()?.parse().ok()
}

/// A block of a table that fails its checksum.
#[derive(Debug, PartialEq, Eq)]
pub struct BadBlock<'a> {
    pub offset: u64,
    /// The block's size without its trailer.
    pub size: u64,
    /// The checksum in the block's trailer, minus the part that depends on the file and the offset.
    pub checksum: u32,
    /// RocksDB's name for the kind of block, such as `Data`, `Index` or `Filter`.
    pub kind: &'a str,
}

impl BadBlock<'_> {
    /// Parses RocksDB's message about a checksum mismatch.
    pub fn named_in(message: &str) -> Option<BadBlock<'_>> {
        let (_, details) = message.split_once("block checksum mismatch")?;
        let word_after = |label| details.split_once(label)?.1.split([' ', ',']).next();
        Some(BadBlock {
            offset: word_after(".sst offset ")?.parse().ok()?,
            size: word_after(" size ")?.parse().ok()?,
            checksum: word_after(" = ")?.parse().ok()?,
            kind: word_after("block_type = ")?,
        })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn every_error_of_the_medium_calls_for_a_repair_and_no_error_of_the_process_does() {
        let calls_for_repair = |error: &str| {
            let text = format!("IO error: While pread offset 4096 len 512: store/000012.sst: {error}");
            is_damage(ErrorKind::IOError, &text)
        };
        for error in [
            "Input/output error",
            "No data available",
            "Invalid or incomplete multibyte or wide character",
            "Remote I/O error",
            "Link has been severed",
            "Connection timed out",
            "Structure needs cleaning",
        ] {
            assert!(calls_for_repair(error), "{error}");
        }
        for error in ["Cannot allocate memory", "Invalid argument", "Permission denied"] {
            assert!(!calls_for_repair(error), "{error}");
        }
    }
}
