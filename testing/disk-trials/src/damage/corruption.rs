//! Damages files in the ways that a bad disk or a careless operator would.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::files::files_under;

/// Damages one random file under the folder, and returns a description of the damage.
pub fn damage_a_file(folder: &Path, rng: &mut impl Rng) -> io::Result<String> {
    loop {
        let files = files_under(folder)?;
        // Choosing by size mostly hits data, as a failing disk would. Choosing uniformly also hits the small
        // files.
        let by_size = rng.random_bool(0.5);
        let Ok((path, length)) = files.choose_weighted(rng, |file| if by_size { file.1 } else { 1 }) else {
            return Ok(format!("{} has nothing left to damage", folder.display()));
        };
        match damage(path, *length, rng) {
            // A running node has just deleted the file.
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            other => return other.map(|how| format!("{} ({length} bytes): {how}", path.display())),
        }
    }
}

fn damage(path: &Path, length: u64, rng: &mut impl Rng) -> io::Result<String> {
    let file = File::options().read(true).write(true).open(path)?;
    // A third of the damage targets the end of the file. There, damage to a log looks most like a torn write,
    // and a table keeps its index.
    let span = if rng.random_ratio(1, 3) { length.min(1 << rng.random_range(4..14)) } else { length };
    let offset = length - rng.random_range(1..=span);
    let sector = *[512, 4096].choose(rng).expect("there are two");
    let start = offset / sector * sector;
    let mut bytes = vec![0; sector.min(length - start) as usize];
    Ok(match rng.random_range(0..10) {
        0..3 => {
            let mut byte = [0];
            file.read_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
            format!("flipped a bit at {offset}")
        }
        3..5 => {
            file.write_all_at(&bytes, start).map(|()| format!("zeroed {} bytes at {start}", bytes.len()))?
        }
        5..7 => {
            rng.fill(&mut bytes[..]);
            file.write_all_at(&bytes, start)?;
            format!("wrote {} bytes of garbage at {start}", bytes.len())
        }
        7..9 => {
            let kept = *[offset, offset, start, 0].choose(rng).expect("there are four");
            file.set_len(kept).map(|()| format!("truncated to {kept}"))?
        }
        _ => fs::remove_file(path).map(|()| "deleted".into())?,
    })
}
