//! Tells damaged data from a disk that refuses to work, and reads what RocksDB's messages say about the damage.

use std::io;

use liana_store::engine::DiskError;
use rocksdb::ErrorKind;
use rustix::io::Errno;

/// Only evidence about the data counts as damage. A lack of space, memory or file descriptors does not.
pub fn classify(error: rocksdb::Error) -> DiskError {
    let (kind, text) = (error.kind(), error.into_string());
    let is_bad_sector = text.contains("pread") && text.contains("Input/output error");
    let is_damage = match kind {
        _ if text.contains("Too many open files") => false,
        ErrorKind::Corruption | ErrorKind::NotFound => true,
        ErrorKind::NotSupported => text.contains(".sst"),
        _ => text.contains(".sst") && (is_bad_sector || text.contains("No such file")),
    };
    if is_damage { DiskError::Damaged(text) } else { DiskError::Failed(text) }
}

pub fn failed(error: io::Error) -> DiskError {
    DiskError::Failed(error.to_string())
}

pub fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// The numbers of the table files that a message mentions.
pub fn tables_named(message: &str) -> impl Iterator<Item = u64> {
    let number_before = |(end, _)| message[..end].rsplit(|c: char| !c.is_ascii_digit()).next()?.parse().ok();
    message.match_indices(".sst").filter_map(number_before)
}

/// The number of a table that RocksDB could not add to a MANIFEST for lack of keys.
pub fn empty_table_named(message: &str) -> Option<u64> {
    let line = message.lines().find(|line| line.contains("(bad) .. (bad)"))?;
    line.split_once("AddFile: 0 ")?.1.split(' ').next()?.parse().ok()
}

/// A block of a table that fails its checksum.
#[derive(Debug, PartialEq, Eq)]
pub struct BadBlock<'a> {
    pub offset: u64,
    /// Without the block's trailer.
    pub size: u64,
    /// The checksum in the trailer, less the part that depends on the file and the offset.
    pub checksum: u32,
    /// RocksDB's name for it, such as `Data`, `Index` or `Filter`.
    pub kind: &'a str,
}

impl BadBlock<'_> {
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
