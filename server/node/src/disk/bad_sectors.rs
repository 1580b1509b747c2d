//! Tells a bad sector from a read error that passes.
//!
//! The system reports both alike, but the data in a bad sector is given up, whereas a network disk that reconnects
//! has lost nothing. So a sector counts as bad only if it has failed for [`PATIENCE`], and the disk can read other files.
//! A large file of which nothing can be read is never given up, since bad sectors come in short runs.
//!
//! No time is long enough to be sure. So a leader gives up a sector of its store only if [other voters have the
//! rows](super::spare_copies). Otherwise it waits until the read works, or until an operator has replaced the file.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::io::Errno;

use super::spare_copies;

const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const SECTOR: usize = 4096;
/// A file of at least this many sectors is large, and is tried in this many places.
const SAMPLES: u64 = 16;

/// The errors with which the medium fails a read. The page cache turns each error of a device into `EIO`, but a direct read
/// gets the block layer's own. The last two are those of a file system whose own checks have failed.
const READ_ERRORS: &[Errno] = &[
    Errno::IO,
    Errno::NODATA,
    Errno::ILSEQ,
    Errno::NOLINK,
    Errno::TIMEDOUT,
    Errno::TIME,
    Errno::NODEV,
    #[cfg(target_os = "linux")]
    Errno::REMOTEIO,
    #[cfg(target_os = "linux")]
    Errno::BADE,
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
    Errno::BADMSG,
];

/// Like [`retry`], for a file whose bad sectors cost rows. A bad sector is an error unless other voters have those rows.
pub fn retry_rows<T>(path: &Path, read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    let outcome = retry(path, read)?;
    if outcome.is_none() {
        spare_copies::check(path)?;
    }
    Ok(outcome)
}

/// Repeats a read of the file at `path` while the medium fails it. Returns `None` if the read meets a bad sector.
pub fn retry<T>(path: &Path, read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    retry_for(PATIENCE, path, read)
}

/// Returns the contents of a small file, or `None` if it has a bad sector.
pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    retry(path, || fs::read(path))
}

/// Returns the text of a small file, or `None` if it cannot be read.
pub fn read_text(path: &Path) -> Option<String> {
    String::from_utf8(read(path).ok()??).ok()
}

/// Copies the first `size` bytes of a file. Bytes that lie in a bad sector, or beyond the file's end, become zeros.
pub fn copy_readable(from: &Path, to: &Path, size: u64) -> io::Result<()> {
    let source = File::open(from)?;
    let copy = File::create_new(to)?;
    let mut missing: Vec<u64> = (0..size.min(source.metadata()?.len())).step_by(SECTOR).collect();
    let mut sector = [0; SECTOR];
    retry_rows(from, || {
        for offset in std::mem::take(&mut missing) {
            match source.read_at(&mut sector, offset) {
                // An error of the copy must not be taken for one of the source.
                Ok(length) => copy.write_all_at(&sector[..length], offset).map_err(io::Error::other)?,
                Err(error) if is_read_error(&error) => missing.push(offset),
                Err(error) => return Err(error),
            }
        }
        if missing.is_empty() { Ok(()) } else { Err(Errno::IO.into()) }
    })?;
    copy.set_len(size)
}

fn retry_for<T>(
    patience: Duration,
    path: &Path,
    mut read: impl FnMut() -> io::Result<T>,
) -> io::Result<Option<T>> {
    let mut first_failure: Option<Instant> = None;
    loop {
        // The other files are tried before the last read, so that a disk which has just come back gets another chance.
        let is_last = first_failure.is_some_and(|first| first.elapsed() >= patience);
        let disk_works = is_last && can_read_other_file(path) && !is_wholly_unreadable(path);
        match read() {
            Err(error) if is_read_error(&error) => {}
            result => return result.map(Some),
        }
        if disk_works {
            return Ok(None);
        }
        if is_last {
            let shown = path.display();
            return Err(io::Error::other(format!(
                "no part of {shown}, or no file beside it, can be read. If only that file is lost for good, move it away"
            )));
        }
        first_failure.get_or_insert_with(|| {
            tracing::warn!("a read of {} has failed; trying again for {patience:?}", path.display());
            Instant::now()
        });
        std::thread::sleep(RETRY_INTERVAL);
    }
}

/// Whether the medium has failed a read.
pub fn is_read_error(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| READ_ERRORS.contains(&errno))
}

/// Like [`is_read_error`], for a message that quotes the system's description of the error.
pub fn names_read_error(message: &str) -> bool {
    READ_ERRORS.iter().any(|errno| {
        let text = errno.to_string();
        message.contains(text.split_once(" (os error").map_or(&*text, |(description, _)| description))
    })
}

fn is_wholly_unreadable(path: &Path) -> bool {
    let Ok((length, file)) = File::open(path).and_then(|file| Ok((file.metadata()?.len(), file))) else {
        return true;
    };
    fails_throughout(length, |offset| file.read_at(&mut [0], offset).is_err())
}

fn fails_throughout(length: u64, fails_at: impl Fn(u64) -> bool) -> bool {
    length >= SAMPLES * SECTOR as u64 && (0..SAMPLES).all(|sample| fails_at(length / SAMPLES * sample))
}

fn can_read_other_file(path: &Path) -> bool {
    let entries = path.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten();
    entries.flatten().any(|entry| entry.path() != path && read_from_disk(&entry.path()).is_ok())
}

fn read_from_disk(path: &Path) -> io::Result<()> {
    let mut file = File::open(path)?;
    // The page cache would answer for a disk that has gone. It drops only pages that have been synced.
    file.sync_data()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    file.read_exact(&mut [0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_file_that_fails_everywhere_has_more_wrong_with_it_than_bad_sectors() {
        assert!(fails_throughout(1 << 20, |_| true));
        assert!(!fails_throughout(1 << 20, |offset| offset < 900 << 10));
        assert!(!fails_throughout(5000, |_| true));
    }

    #[test]
    fn a_sector_is_bad_only_if_it_keeps_failing_while_the_disk_reads_other_files() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("failing");
        fs::write(&path, "data").unwrap();
        let fail = |times: usize, patience| {
            let mut errors = [Errno::IO, Errno::NODATA, Errno::ILSEQ].into_iter().cycle().take(times);
            retry_for(patience, &path, || errors.next().map_or(Ok(()), |error| Err(error.into())))
        };
        assert_eq!(fail(3, Duration::MAX).unwrap(), Some(()));
        assert!(fail(usize::MAX, Duration::ZERO).is_err());
        fs::write(folder.path().join("working"), "data").unwrap();
        assert_eq!(fail(usize::MAX, Duration::ZERO).unwrap(), None);
    }
}
