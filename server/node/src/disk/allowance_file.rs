//! Keeps the other leaders' allowances for their feeds through a restart.
//!
//! A leader that is away cannot repeat its allowance, but must have room for the feeds when it returns. The file is only a
//! hint, so it is not synced, and a damaged one is ignored.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use liana_store::FeedAllowances;
use xxhash_rust::xxh3::xxh3_64;

pub const FILE: &str = "feed-allowances";

pub struct AllowanceFile {
    path: PathBuf,
    allowances: FeedAllowances,
}

impl AllowanceFile {
    pub fn open(data: &Path) -> AllowanceFile {
        let path = data.join(FILE);
        let bytes = fs::read(&path).unwrap_or_default();
        let body =
            bytes.split_first_chunk().filter(|(checksum, body)| xxh3_64(body).to_le_bytes() == **checksum);
        let allowances = body.and_then(|(_, body)| postcard::from_bytes(body).ok()).unwrap_or_default();
        AllowanceFile { path, allowances }
    }

    pub fn allowances(&self) -> &FeedAllowances {
        &self.allowances
    }

    /// Replaces the allowances, unless they are the same.
    pub fn save(&mut self, allowances: FeedAllowances) -> io::Result<()> {
        if allowances != self.allowances {
            let body = postcard::to_stdvec(&allowances).expect("numbers always encode");
            fs::write(&self.path, [&xxh3_64(&body).to_le_bytes()[..], &body].concat())?;
            self.allowances = allowances;
        }
        Ok(())
    }
}
