//! Folders for work in progress, inside a data folder. None of them ever holds the only copy of anything.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

const PREFIX: &str = "scratch-";

/// The folder is deleted when this is dropped, or else at the next start.
pub struct Scratch(PathBuf);

impl Scratch {
    /// Chooses a name, for a folder that will be renamed to it.
    pub fn reserve(data: &Path) -> Scratch {
        Scratch(data.join(format!("{PREFIX}{:016x}", rand::random::<u64>())))
    }

    pub fn create(data: &Path) -> io::Result<Scratch> {
        let scratch = Scratch::reserve(data);
        fs::create_dir(&scratch.0).map(|()| scratch)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn is_name(name: &str) -> bool {
        name.starts_with(PREFIX)
    }

    /// Deletes those that a crash left behind.
    pub fn delete_all(data: &Path) -> io::Result<()> {
        for entry in fs::read_dir(data)? {
            let entry = entry?;
            if Scratch::is_name(&entry.file_name().to_string_lossy()) {
                drop(Scratch(entry.path()));
            }
        }
        Ok(())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.0);
    }
}
