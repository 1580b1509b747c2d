//! The scratch file in which the values of a very large batch wait.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use liana_store::engine::{DiskError, Result, SpillFile};
use xxhash_rust::xxh3::xxh3_64;

use super::scratch::ScratchFolder;

pub struct ScratchValues {
    file: File,
    places: Vec<Place>,
    _folder: ScratchFolder,
}

struct Place {
    offset: u64,
    length: usize,
    checksum: u64,
}

impl ScratchValues {
    pub fn create(data: &Path) -> Result<ScratchValues> {
        let folder = ScratchFolder::create(data).map_err(failure)?;
        let file = File::create_new(folder.path().join("values")).map_err(failure)?;
        Ok(ScratchValues { file, places: Vec::new(), _folder: folder })
    }
}

impl SpillFile for ScratchValues {
    fn append(&mut self, value: &[u8]) -> Result<usize> {
        let offset = self.places.last().map_or(0, |last| last.offset + last.length as u64);
        self.file.write_all_at(value, offset).map_err(failure)?;
        self.places.push(Place { offset, length: value.len(), checksum: xxh3_64(value) });
        Ok(self.places.len() - 1)
    }

    fn read(&self, number: usize) -> Result<Bytes> {
        let Place { offset, length, checksum } = self.places[number];
        let mut value = vec![0; length];
        self.file.read_exact_at(&mut value, offset).map_err(failure)?;
        if xxh3_64(&value) != checksum {
            return Err(failure(io::Error::other("a value has come back changed")));
        }
        Ok(value.into())
    }
}

/// The file is no part of the store, so the error is never damage.
fn failure(error: io::Error) -> DiskError {
    DiskError::Failed(format!("the scratch file of a large log entry: {error}"))
}
