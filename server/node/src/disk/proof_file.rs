//! Keeps the [proof](liana_leader::Fence::resume) that a leader's disk is current.
//!
//! The file must go back in time with no disk, so it lies in a tmpfs, and begins with the kernel's boot id. A missing proof is
//! always safe, and an outdated one never is. So after any error the file is deleted, before the leader sends anything more.
//!
//! A snapshot of the machine's memory takes the tmpfs back in time too. If the wall clock stays behind afterwards, the leader's
//! peers show that. If it is put right, the boot seems to have been later than it was. So a second file has the boot's time, and
//! a proof counts only while that has not moved ahead.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use liana_leader::ProofUpdate;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::private_folder::{delete_older, private_folder};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
/// A running leader writes its proof every second, so one of this age belongs to a leader that is gone.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);
/// A gradual correction moves both clocks alike, so only a step changes the time of the boot.
const LONG_STEP_MS: u64 = 1000;

pub struct ProofFile {
    path: PathBuf,
    boot_id: Vec<u8>,
    /// The time of the boot when the leader last started, in Unix milliseconds.
    booted_at: u64,
    /// It is `None` until the first whole proof has been written, and after an error until the next.
    file: Option<File>,
}

impl ProofFile {
    /// Finds the proof's place under `tmpfs`. Its name comes from the data folder, whose lock therefore covers it too.
    pub fn locate(tmpfs: &Path, data: &Path) -> io::Result<ProofFile> {
        if rustix::fs::statfs(tmpfs)?.f_type != TMPFS_MAGIC {
            return Err(io::Error::other("it is not a tmpfs"));
        }
        let folder = private_folder(tmpfs, "liana")?;
        delete_older(&folder, ABANDONED_AFTER)?;
        let name = xxh3_64_with_seed(data.canonicalize()?.as_os_str().as_bytes(), data.metadata()?.ino());
        let path = folder.join(format!("{name:016x}"));
        Ok(ProofFile { path, boot_id: fs::read(BOOT_ID)?, booted_at: time_of_boot(), file: None })
    }

    /// The proof that an earlier process has left since the machine booted.
    pub fn read(&self) -> Option<Vec<u8>> {
        let earlier = fs::read(self.path.with_extension("booted")).ok()?;
        if time_of_boot().saturating_sub(u64::from_le_bytes(earlier.try_into().ok()?)) > LONG_STEP_MS {
            return None;
        }
        fs::read(&self.path).ok()?.strip_prefix(&self.boot_id[..]).map(<[u8]>::to_vec)
    }

    /// Fails only if the file can be neither written nor deleted.
    pub fn update(&mut self, update: ProofUpdate) -> io::Result<()> {
        let was_written = self.file.is_some();
        let Err(error) = self.write(update) else { return Ok(()) };
        if was_written {
            tracing::warn!(
                "cannot write {}, so a restart will have to catch up before it votes: {error}",
                self.path.display()
            );
        }
        self.delete()
    }

    fn write(&mut self, update: ProofUpdate) -> io::Result<()> {
        match update {
            ProofUpdate::Append(bytes) => self.file.iter_mut().try_for_each(|file| file.write_all(bytes)),
            ProofUpdate::Replace(bytes) => {
                let new = self.path.with_extension("new");
                self.file.insert(File::create(&new)?).write_all(&[&self.boot_id, bytes].concat())?;
                fs::rename(&new, &self.path)?;
                fs::write(&new, self.booted_at.to_le_bytes())?;
                fs::rename(new, self.path.with_extension("booted"))
            }
        }
    }

    pub fn delete(&mut self) -> io::Result<()> {
        (self.file, self.booted_at) = (None, time_of_boot());
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(io::Error::other(format!("cannot delete {}: {error}", self.path.display())))
            }
            _ => Ok(()),
        }
    }
}

fn time_of_boot() -> u64 {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let since_boot = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    wall.saturating_sub(since_boot).as_millis() as u64
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_proof_is_read_only_for_its_own_folder_and_boot_and_not_after_a_failed_write() {
        let tmpfs = tempfile::tempdir_in("/dev/shm").unwrap();
        let [data, other_data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let locate = |data: &tempfile::TempDir| ProofFile::locate(tmpfs.path(), data.path()).unwrap();
        let mut proof = locate(&data);
        proof.update(ProofUpdate::Replace(b"ab")).unwrap();
        proof.update(ProofUpdate::Append(b"c")).unwrap();
        assert_eq!(locate(&data).read().unwrap(), b"abc");
        assert_eq!(locate(&other_data).read(), None);
        assert_eq!(ProofFile { boot_id: b"another".into(), ..locate(&data) }.read(), None);

        proof.file = Some(File::open(&proof.path).unwrap());
        [b"d", b"e"].into_iter().for_each(|bytes| proof.update(ProofUpdate::Append(bytes)).unwrap());
        assert_eq!(proof.read(), None);
        proof.update(ProofUpdate::Replace(b"f")).unwrap();
        assert_eq!(proof.read().unwrap(), b"f");
    }

    #[test]
    fn a_proof_does_not_count_once_the_wall_clock_has_stepped_ahead() {
        let (tmpfs, data) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
        let locate = || ProofFile::locate(tmpfs.path(), data.path()).unwrap();
        let mut before_snapshot = ProofFile { booted_at: time_of_boot() - 60_000, ..locate() };
        before_snapshot.update(ProofUpdate::Replace(b"old")).unwrap();
        assert_eq!(locate().read(), None);

        locate().update(ProofUpdate::Replace(b"new")).unwrap();
        assert_eq!(locate().read().unwrap(), b"new");
    }

    #[test]
    fn no_proof_is_kept_outside_a_tmpfs_or_where_others_could_change_it() {
        let tmpfs = tempfile::tempdir_in("/dev/shm").unwrap();
        assert!(ProofFile::locate(Path::new("/proc"), tmpfs.path()).is_err());
        fs::set_permissions(
            private_folder(tmpfs.path(), "liana").unwrap(),
            fs::Permissions::from_mode(0o777),
        )
        .unwrap();
        assert!(ProofFile::locate(tmpfs.path(), tmpfs.path()).is_err());
    }
}
