//! A copy of the unsynced end of the write-ahead log, which lets a slow disk sync the log and the
//! [synced position](super::synced_position) at the same time.
//!
//! A power cut may then leave the position ahead of the log, which looks just like damage to acknowledged writes. With the copy,
//! the next start need not tell the two apart: it puts the missing batches back.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Serialize, Deserialize)]
pub struct LogTail {
    /// The sequence number of the last batch's last write.
    pub through: u64,
    /// Consecutive records of one file of the log. The first was durable before the copy was made, so a log that the
    /// copy continues ends with one of them.
    pub batches: Vec<Vec<u8>>,
}

impl LogTail {
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("batches always encode");
        [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
    }

    /// Returns `None` if the copy is absent or torn. Any bytes may follow it.
    pub fn decode(bytes: &[u8]) -> Option<LogTail> {
        let (checksum, bytes) = bytes.split_first_chunk()?;
        let (tail, rest) = postcard::take_from_bytes(bytes).ok()?;
        (xxh3_64(&bytes[..bytes.len() - rest.len()]) == u64::from_le_bytes(*checksum)).then_some(tail)
    }
}
