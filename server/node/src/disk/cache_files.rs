//! The files in which a follower leaves its cache for its next start, one for each partition.
//!
//! They lie in a tmpfs unless the operator chooses otherwise, so they cost memory, and a follower that stays down keeps deleted
//! data in them. So a start removes them before it reads them, and every node on the machine removes those that are too old to use.
//! Since there may be no other node, a follower also leaves a small process behind that does so.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use liana_follower::SAVED_CACHE_LIFETIME;

use super::private_folder::{delete_older, private_folder};
use crate::memory;

const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// Deletes the files in the folder `$1` that are over `$2` minutes old, until none is left. As a shell script it takes little
/// memory, keeps no replaced program on the disk, and is not taken for a node.
const SWEEPER: &str =
    r#"while find "$1" -type f -mmin "+$2" -delete; [ -n "$(find "$1" -type f)" ]; do sleep 5; done"#;

/// The place of one follower's files.
pub struct CacheFiles {
    folder: PathBuf,
    /// Each file's name is this, and its partition's number.
    prefix: String,
}

/// The time and the room that all of a follower's files may take together. Other processes may be saving too, so the free
/// space and the machine's memory are looked at again for each block.
pub struct Allowance {
    deadline: Instant,
    bytes: AtomicU64,
    space_to_leave: u64,
    memory_to_leave: u64,
}

impl CacheFiles {
    pub fn locate(parent: &Path, cluster: &str, node: &str) -> io::Result<CacheFiles> {
        let cluster = xxhash_rust::xxh3::xxh3_64(cluster.as_bytes());
        Ok(CacheFiles { folder: own_folder(parent)?, prefix: format!("{cluster:016x}.{node}.") })
    }

    /// Deletes any follower's files that are too old, for as long as this process runs.
    pub async fn sweep(parent: PathBuf) {
        loop {
            let parent = parent.clone();
            let lifetime = Duration::from_millis(SAVED_CACHE_LIFETIME);
            _ = tokio::task::spawn_blocking(move || delete_older(&own_folder(&parent)?, lifetime)).await;
            tokio::time::sleep(SWEEP_INTERVAL).await;
        }
    }

    /// Starts a process that outlives this one, and deletes the folder's files once they are too old, unless one is running.
    pub fn leave_sweeper(&self) -> io::Result<()> {
        let folder = File::open(&self.folder)?;
        if let Err(fs::TryLockError::WouldBlock) = folder.try_lock() {
            return Ok(());
        }
        Command::new("sh")
            .args(["-c", SWEEPER, "liana-cache-sweeper"])
            .arg(std::path::absolute(&self.folder)?)
            // Some kinds of `find` round a file's age up.
            .arg((SAVED_CACHE_LIFETIME / 60_000 + 1).to_string())
            // It needs none of the node's secrets, and holds the lock as its input.
            .env_clear()
            .envs(std::env::var_os("PATH").map(|path| ("PATH", path)))
            .stdin(folder)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .current_dir("/")
            .process_group(0)
            .spawn()
            .map(drop)
    }

    /// Opens the files, and deletes them, so that no later process finds them whatever becomes of this one.
    pub fn take(&self) -> io::Result<Vec<SavedFile>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.folder)?.flatten() {
            let name = entry.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix(&self.prefix));
            if number.is_some_and(|it| it.parse::<usize>().is_ok()) && entry.file_type()?.is_file() {
                let file = File::open(entry.path());
                fs::remove_file(entry.path())?;
                files.extend(file.map(SavedFile));
            }
        }
        Ok(files)
    }

    /// Half of the folder's free space, and three quarters of the spare memory.
    pub fn allowance(&self, deadline: Instant) -> io::Result<Allowance> {
        Ok(Allowance {
            deadline,
            bytes: AtomicU64::new(memory::spare_in_process() / 4 * 3),
            space_to_leave: free_space(&File::open(&self.folder)?)? / 2,
            memory_to_leave: memory::spare_in_machine().unwrap_or(0) / 4,
        })
    }

    /// Creates a partition's file, which takes no writes beyond the allowance.
    pub fn create<'a>(&self, partition: usize, allowance: &'a Allowance) -> io::Result<impl Write + use<'a>> {
        let path = self.folder.join(format!("{}{partition}", self.prefix));
        let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        Ok(LimitedFile { file, allowance })
    }
}

fn own_folder(parent: &Path) -> io::Result<PathBuf> {
    private_folder(parent, "liana-caches")
}

fn free_space(file: &File) -> io::Result<u64> {
    let found = rustix::fs::fstatvfs(file)?;
    Ok(found.f_bavail.saturating_mul(found.f_frsize))
}

struct LimitedFile<'a> {
    file: File,
    allowance: &'a Allowance,
}

impl Write for LimitedFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (Allowance { deadline, bytes: left, space_to_leave, memory_to_leave }, size) =
            (self.allowance, bytes.len() as u64);
        if Instant::now() >= *deadline {
            Err(io::Error::other("the time to stop has run out"))
        } else if free_space(&self.file)? < space_to_leave + size {
            Err(io::Error::other("half of the folder's free space is taken"))
        } else if left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(size)).is_err()
            || memory::spare_in_machine().is_some_and(|spare| spare < memory_to_leave + size)
        {
            Err(io::Error::other("most of the spare memory is taken"))
        } else {
            self.file.write(bytes)
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A file that several threads may read at once.
pub struct SavedFile(File);

impl SavedFile {
    /// The file seems to end at the deadline.
    pub fn read_until(&self, deadline: Instant) -> impl Read {
        Reader { file: &self.0, offset: 0, deadline }
    }
}

struct Reader<'a> {
    file: &'a File,
    offset: u64,
    deadline: Instant,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = if Instant::now() < self.deadline { self.file.read_at(buffer, self.offset)? } else { 0 };
        self.offset += read as u64;
        Ok(read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn soon() -> Instant {
        Instant::now() + Duration::from_secs(600)
    }

    #[test]
    fn a_followers_files_are_taken_once_and_by_no_other_follower() {
        let parent = tempfile::tempdir().unwrap();
        let locate = |cluster, node| CacheFiles::locate(parent.path(), cluster, node).unwrap();
        let own = locate("a", "f");
        own.create(1, &own.allowance(soon()).unwrap()).unwrap().write_all(b"saved").unwrap();
        assert!([locate("b", "f"), locate("a", "f.1")].iter().all(|it| it.take().unwrap().is_empty()));
        let files = own.take().unwrap();
        assert!(own.take().unwrap().is_empty());
        assert_eq!(io::read_to_string(files[0].read_until(soon())).unwrap(), "saved");
        assert_eq!(io::read_to_string(files[0].read_until(Instant::now())).unwrap(), "");
    }

    #[test]
    fn nothing_is_written_beyond_the_allowance() {
        let parent = tempfile::tempdir().unwrap();
        let files = CacheFiles::locate(parent.path(), "a", "f").unwrap();
        let ample =
            || Allowance { deadline: soon(), bytes: 100.into(), space_to_leave: 0, memory_to_leave: 0 };
        let allowances = [
            ample(),
            Allowance { deadline: Instant::now(), ..ample() },
            Allowance { bytes: 99.into(), ..ample() },
            Allowance { space_to_leave: 1 << 60, ..ample() },
            Allowance { memory_to_leave: 1 << 60, ..ample() },
        ];
        let write =
            |(partition, allowance)| files.create(partition, allowance).unwrap().write_all(&[0; 100]).is_ok();
        assert_eq!(Vec::from_iter((0..).zip(&allowances).map(write)), [true, false, false, false, false]);
    }
}
