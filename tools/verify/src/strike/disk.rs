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

/// Damages every file, or more often only the large ones: a node that trips over a small file at
/// its start never gets to show whether it notices damage deep inside its data.
pub fn corrupt(dir: &Path, rng: &mut impl Rng) -> io::Result<()> {
    scratch(dir, if rng.random_ratio(1, 4) { 8 } else { 64 << 10 }, rng)
}

/// Early bytes are hit more often, because the end of a file may be space that is not in use.
fn scratch(dir: &Path, smallest: u64, rng: &mut impl Rng) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            scratch(&entry.path(), smallest, rng)?;
            continue;
        }
        let (file, length) = (File::options().write(true).open(entry.path())?, entry.metadata()?.len());
        for count in (0..SCRATCHES_IN_A_FILE).filter(|_| length >= smallest) {
            let offset = rng.random_range(0..=(length - 8) >> (3 * count));
            file.write_all_at(&rng.random::<[u8; 8]>(), offset)?;
        }
    }
    Ok(())
}
