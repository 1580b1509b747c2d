//! What can happen to a stopped node's data.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;

const SCRATCHES_IN_A_FILE: usize = 4;

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name()))?,
            false => drop(fs::copy(entry.path(), to.join(entry.file_name()))?),
        }
    }
    Ok(())
}

pub fn empty(dir: &Path) -> io::Result<()> {
    if dir.exists() {
        fs::remove_dir_all(dir)?;
    }
    fs::create_dir_all(dir)
}

/// Overwrites a few bytes here and there in every file. Early bytes are hit more often, because
/// the end of a file may be space that is not in use.
pub fn corrupt(dir: &Path, rng: &mut impl Rng) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            corrupt(&entry.path(), rng)?;
            continue;
        }
        let (file, length) = (File::options().write(true).open(entry.path())?, entry.metadata()?.len());
        for scratch in (0..SCRATCHES_IN_A_FILE).filter(|_| length >= 8) {
            let offset = rng.random_range(0..=(length - 8) >> (3 * scratch));
            file.write_all_at(&rng.random::<[u8; 8]>(), offset)?;
        }
    }
    Ok(())
}
