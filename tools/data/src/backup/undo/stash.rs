//! Keeps the items' earlier data on the disk until they are written.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};

/// Its file has no name, and so ends with the process.
pub struct Stash {
    file: File,
    end: AtomicU64,
}

/// Where some data lies in the stash.
#[derive(Clone, Copy)]
pub struct Stashed {
    offset: u64,
    pub length: usize,
}

impl Stash {
    pub fn new() -> Result<Stash> {
        Ok(Stash {
            file: tempfile::tempfile().context("cannot make a temporary file")?,
            end: AtomicU64::new(0),
        })
    }

    pub fn put(&self, data: &[u8]) -> Result<Stashed> {
        let offset = self.end.fetch_add(data.len() as u64, Relaxed);
        self.file.write_all_at(data, offset).context("cannot write a temporary file")?;
        Ok(Stashed { offset, length: data.len() })
    }

    pub fn get(&self, Stashed { offset, length }: Stashed) -> Result<Vec<u8>> {
        let mut data = vec![0; length];
        self.file.read_exact_at(&mut data, offset).context("cannot read a temporary file")?;
        Ok(data)
    }
}
