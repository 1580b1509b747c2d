//! Inspects the files of a data folder, with no knowledge of their formats.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// The paths and lengths of all nonempty files under the folder, sorted by path.
pub fn files_under(folder: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let entry = entry?;
        match entry.metadata() {
            Ok(found) if found.is_dir() => files.extend(files_under(&entry.path())?),
            Ok(found) if found.len() > 0 => files.push((entry.path(), found.len())),
            _ => {}
        }
    }
    files.sort();
    Ok(files)
}

/// Whether any file ends in a sector of zeros. That happens when a file's length reaches the disk before its
/// data.
pub fn has_torn_file(folder: &Path) -> io::Result<bool> {
    let mut sector = [0; 512];
    for (path, length) in files_under(folder)? {
        let Some(start) = length.checked_sub(sector.len() as u64) else { continue };
        File::open(path)?.read_exact_at(&mut sector, start)?;
        if sector.iter().all(|&byte| byte == 0) {
            return Ok(true);
        }
    }
    Ok(false)
}
