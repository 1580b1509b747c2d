//! Disk faults, which are applied to the data directory of a stopped node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;

const CORRUPTIONS_PER_FILE: usize = 4;
const CORRUPTION_BYTES: u64 = 8;
const LARGE_FILE_BYTES: u64 = 64 << 10;

/// Replaces the directory `to` with a recursive copy of `from`.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let destination = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &destination)?;
        } else {
            fs::copy(entry.path(), destination)?;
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

/// Damages every file one time in four, and otherwise only the large files. A node that rejects a small file
/// at startup never shows whether it would notice damage deep inside its data.
pub fn corrupt(dir: &Path, rng: &mut impl Rng) -> io::Result<()> {
    let smallest = if rng.random_ratio(1, 4) { CORRUPTION_BYTES } else { LARGE_FILE_BYTES };
    overwrite_bytes(dir, smallest, rng)
}

/// Overwrites a few random places in each file of at least `smallest` bytes.
fn overwrite_bytes(dir: &Path, smallest: u64, rng: &mut impl Rng) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            overwrite_bytes(&entry.path(), smallest, rng)?;
            continue;
        }
        let file = File::options().write(true).open(entry.path())?;
        let length = entry.metadata()?.len();
        if length < smallest {
            continue;
        }
        for count in 0..CORRUPTIONS_PER_FILE {
            // Each range is the first eighth of the previous range, because the end of a file may be unused
            // space.
            let offset = rng.random_range(0..=(length - CORRUPTION_BYTES) >> (3 * count));
            file.write_all_at(&rng.random::<[u8; CORRUPTION_BYTES as usize]>(), offset)?;
        }
    }
    Ok(())
}
