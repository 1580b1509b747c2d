//! Temporary folders inside a data folder. A scratch folder never holds the only copy of any data.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

const PREFIX: &str = "scratch-";
/// The folder of an unfinished large batch outlives a crash. An earlier release, which would write past it, deletes it as
/// a scratch folder.
pub const LARGE_BATCH_PREFIX: &str = "scratch-large-batch-";

/// A temporary folder, which is deleted when this value is dropped, or after a crash at the next start.
pub struct ScratchFolder(PathBuf);

impl ScratchFolder {
    /// Chooses a name without creating the folder, so that an existing folder can be renamed to it.
    pub fn reserve(data: &Path) -> ScratchFolder {
        ScratchFolder(data.join(format!("{PREFIX}{:016x}", rand::random::<u64>())))
    }

    pub fn create(data: &Path) -> io::Result<ScratchFolder> {
        let scratch = ScratchFolder::reserve(data);
        fs::create_dir(&scratch.0).map(|()| scratch)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn is_name(name: &str) -> bool {
        name.starts_with(PREFIX)
    }

    /// Deletes the scratch folders that a crash has left behind.
    pub fn delete_all(data: &Path) -> io::Result<()> {
        for entry in fs::read_dir(data)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if ScratchFolder::is_name(&name) && !name.starts_with(LARGE_BATCH_PREFIX) {
                drop(ScratchFolder(entry.path()));
            }
        }
        Ok(())
    }
}

impl Drop for ScratchFolder {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.0);
    }
}
