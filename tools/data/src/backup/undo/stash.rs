//! Keeps the items' plans and earlier data on the disk.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::cached_file::CachedFile;

const CACHE_BYTES: usize = 32 << 20;
/// A saved value has this much room to grow in its place.
const SPARE_BYTES: usize = 48;

pub struct Stash {
    file: Mutex<CachedFile>,
    end: AtomicU64,
}

/// Where some data lies in the stash.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stashed {
    offset: u64,
    pub length: usize,
}

impl Stash {
    pub fn new() -> Result<Stash> {
        Ok(Stash {
            file: CachedFile::new(CACHE_BYTES).context("cannot make a temporary file")?.into(),
            end: AtomicU64::new(0),
        })
    }

    pub fn put(&self, data: &[u8]) -> Result<Stashed> {
        let offset = self.end.fetch_add(data.len() as u64, Relaxed);
        self.file().write(offset, data).context("cannot write a temporary file")?;
        Ok(Stashed { offset, length: data.len() })
    }

    pub fn get(&self, Stashed { offset, length }: Stashed) -> Result<Vec<u8>> {
        self.file().read(offset, length).context("cannot use a temporary file")
    }

    pub fn save(&self, value: &impl Serialize) -> Result<Stashed> {
        let mut data = postcard::to_stdvec(value)?;
        data.extend([0; SPARE_BYTES]);
        self.put(&data)
    }

    pub fn load<T: DeserializeOwned>(&self, place: Stashed) -> Result<T> {
        Ok(postcard::from_bytes(&self.get(place)?)?)
    }

    /// Moves the value only if it has outgrown its place.
    pub fn replace(&self, place: &mut Stashed, value: &impl Serialize) -> Result<()> {
        let data = postcard::to_stdvec(value)?;
        if data.len() > place.length {
            *place = self.save(value)?;
            return Ok(());
        }
        self.file().write(place.offset, &data).context("cannot write a temporary file")
    }

    fn file(&self) -> MutexGuard<'_, CachedFile> {
        self.file.lock().expect("no thread panics with it")
    }
}
