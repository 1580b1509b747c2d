//! A folder of the process's own user in a shared one, for the files that a node leaves for its next start.

use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

/// Every user can write to `/dev/shm`, and none may plant or withhold a part of another's files.
pub fn private_folder(parent: &Path, prefix: &str) -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let folder = parent.join(format!("{prefix}-{user}"));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let found = folder.symlink_metadata()?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o002 != 0 {
        return Err(io::Error::other(format!("another user can change {}", folder.display())));
    }
    Ok(folder)
}

/// Deletes the files that have not been written for this long.
pub fn delete_older(folder: &Path, limit: Duration) -> io::Result<()> {
    for entry in fs::read_dir(folder)?.flatten() {
        let age = entry.metadata().and_then(|found| found.modified()).ok().and_then(|at| at.elapsed().ok());
        if age > Some(limit) {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}
