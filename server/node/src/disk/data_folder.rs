//! A node's data folder: checks that the folder belongs to this node, and locks out other processes.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use liana_model::NodeId;
use liana_model::cluster::{Role, Topology};
use liana_model::format::{Format, Formats};
use liana_model::volume::is_system_entry;
use xxhash_rust::xxh3::xxh3_64;

use super::erased_through;
use super::identity::{self, Identity};
use super::rocks;
use super::scratch::ScratchFolder;
use super::space::{self, DiskUsage};
use super::synced_position::{self, SyncedPosition};
use super::token_keys;

pub(super) const STORE: &str = "store";
/// The name of a repaired store, for the moment before it replaces the original.
pub(super) const NEXT_STORE: &str = "store.next";
/// The prefix of the folders in which a repair keeps the damaged originals of the files that it has replaced.
pub(super) const DAMAGED_PREFIX: &str = "damaged-";
/// The folder of the writes that recoveries have not applied.
const UNAPPLIED_WRITES: &str = "unapplied-writes";
/// How the first line of a file [`with_checksum`] begins.
pub(super) const CHECKSUM_LINE: &str = "# checksum ";
/// The saved cluster config. The file's name is part of the disk format.
const CONFIG: &str = "shape.toml";
const NEW_CONFIG: &str = "shape.tmp";
/// A marker that a standalone server writes in an empty folder, and removes once its first history is synced.
const BOOTSTRAP_PENDING: &str = "bootstrap-pending";
/// A marker that keeps a leader from starting again once another process has taken its place.
const REPLACED: &str = "replaced";
/// A marker that keeps a leader from starting again once it was found on a fork. It holds the reason.
const FORKED: &str = "forked";
const WRITE_PROBE: &str = "probe.tmp";

/// A data folder that this process has locked. Dropping the value releases the lock.
pub struct DataFolder {
    path: PathBuf,
    /// The open folder, which holds the lock and is synced after a file has been created or deleted.
    directory: File,
}

impl Drop for DataFolder {
    /// Closing is not enough: a child that another thread is starting shares the lock until it runs its program.
    fn drop(&mut self) {
        _ = self.directory.unlock();
    }
}

impl DataFolder {
    /// Returns the id of the cluster that owns the folder, if the folder has a valid identity.
    pub fn cluster_id(path: &Path) -> Result<Option<String>> {
        Ok(Identity::read(path)?.map(|identity| identity.cluster))
    }

    /// Returns the folder's format, if the folder has a valid identity.
    pub fn format(path: &Path) -> Result<Option<Format>> {
        Ok(Identity::read(path)?.map(|identity| identity.format))
    }

    /// Fails unless the node may use the folder. Changes nothing.
    pub fn check(path: &Path, topology: &Topology, me: NodeId) -> Result<()> {
        Identity::check_format(path)?;
        ensure!(!path.join(REPLACED).exists(), explain_replacement(path));
        if path.join(FORKED).exists() {
            bail!(explain_fork(&fs::read_to_string(path.join(FORKED)).unwrap_or_default(), path));
        }
        Formats::KNOWN.check(topology.format()).map_err(|unknown| anyhow!("the cluster {unknown}"))?;
        let Some(found) = Identity::read(path)? else { return check_has_no_foreign_files(path) };
        found.check_matches(&Identity::new(topology, me), path)?;
        ensure!(
            topology.epoch() > 0 || topology.format() <= found.format.migrated(),
            "the cluster file's format was changed by hand; put back {}, and run: liana upgrade finalize",
            found.format
        );
        Ok(())
    }

    /// Fails if [claiming](Self::claim) the folder would [migrate](Format::migrated) it, unless that `is_allowed`. A rolling
    /// upgrade would otherwise leave a node that can neither reach its peers nor be rolled back.
    pub fn check_migration(path: &Path, is_allowed: bool) -> Result<()> {
        let Some(old) = DataFolder::format(path)?.filter(|format| format.is_retired()) else { return Ok(()) };
        ensure!(
            is_allowed,
            "{} is in format {old}, from which there is no rolling upgrade. Nothing was changed. Stop every node, and then \
             start each with --migrate, which cannot be undone",
            path.display()
        );
        tracing::info!("migrating the data folder from format {old} to format {}", old.migrated());
        Ok(())
    }

    /// Creates the folder if necessary, locks it, and records that it belongs to the node `me`. If the node
    /// `bootstraps_itself` and the folder is empty, this also marks the folder as [awaiting a
    /// bootstrap](Self::awaits_bootstrap).
    pub fn claim(
        path: &Path,
        topology: &Topology,
        me: NodeId,
        bootstraps_itself: bool,
    ) -> Result<DataFolder> {
        let cannot_use = || format!("cannot use the data folder {}", path.display());
        DataFolder::check(path, topology, me)?;
        let directory = open_private_folder(path).with_context(cannot_use)?;
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("{} is in use by another running node", path.display()),
            other => other.with_context(cannot_use)?,
        }
        let folder = DataFolder { path: path.into(), directory };
        // This comes before the identity, so a start that has failed here is followed by one that tries again.
        if DataFolder::format(path)?.is_none() {
            folder.sync_ancestors().with_context(cannot_use)?;
        }
        if bootstraps_itself && folder.is_empty().with_context(cannot_use)? {
            folder.write_durably(BOOTSTRAP_PENDING, &[]).with_context(cannot_use)?;
        }
        if topology.node(me).role == Role::Leader {
            folder.mark_if_new().with_context(cannot_use)?;
        }
        let format = topology.format().max(DataFolder::format(path)?.unwrap_or_default());
        folder.write_identity(&Identity::new(topology, me).with_format(format)).with_context(cannot_use)?;
        Ok(folder)
    }

    pub fn awaits_bootstrap(&self) -> bool {
        self.path.join(BOOTSTRAP_PENDING).exists()
    }

    pub fn finish_bootstrap(&self) -> Result<()> {
        fs::remove_file(self.path.join(BOOTSTRAP_PENDING))?;
        Ok(self.directory.sync_all()?)
    }

    /// Records that another process has taken this leader's place, and returns the error with which to stop. Without
    /// the marker, a supervisor would start the leader again and again, until it caught its successor restarting.
    pub fn mark_replaced(&self) -> anyhow::Error {
        _ = self.write_durably(REPLACED, &[]);
        anyhow!(explain_replacement(&self.path))
    }

    /// Records why this leader's cluster config does not lead to the cluster's, and returns the error with which to stop.
    /// Without the marker, it would take writes after each restart, until the other side had reached it again.
    pub fn mark_forked(&self, reason: &str) -> anyhow::Error {
        if let Err(error) = self.write_durably(FORKED, reason.as_bytes()) {
            tracing::error!("cannot mark the data folder, so do not start this node again: {error}");
        }
        anyhow!(explain_fork(reason, &self.path))
    }

    /// Returns the paths of the folders that keep the originals of damaged files.
    pub fn damaged_folders(&self) -> Vec<String> {
        let names =
            self.names().unwrap_or_default().into_iter().filter(|name| name.starts_with(DAMAGED_PREFIX));
        names.map(|name| self.path.join(name).display().to_string()).collect()
    }

    /// The folder exists only once a recovery has needed it.
    pub fn unapplied_writes(&self) -> PathBuf {
        self.path.join(UNAPPLIED_WRITES)
    }

    fn is_empty(&self) -> std::io::Result<bool> {
        Ok(self.names()?.iter().all(|name| is_system_entry(name)))
    }

    fn names(&self) -> std::io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// Returns the file with the newest cluster config that the node knows, unless that file is missing or damaged.
    /// The catalog has the config too, so the node loses nothing by starting from its cluster file instead.
    pub fn saved_config_file(path: &Path) -> Option<PathBuf> {
        Some(path.join(CONFIG)).filter(|file| has_checksum(file))
    }

    /// Replaces the saved config atomically.
    pub fn save_config(&self, config: &Topology) -> Result<()> {
        Identity::raise_format(&self.path, config.format())?;
        self.write_durably(NEW_CONFIG, with_checksum(&toml::to_string(config.spec())?).as_bytes())?;
        Ok(fs::rename(self.path.join(NEW_CONFIG), self.path.join(CONFIG))?)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Records that a folder which has never been used has no store yet. Only such a folder is given an empty store
    /// without complaint. In any other folder, a missing store means that data has been lost.
    fn mark_if_new(&self) -> std::io::Result<()> {
        let has = |name: &str| self.path.join(name).exists();
        let was_used = identity::FILES.into_iter().chain([STORE, NEXT_STORE, CONFIG]).any(has);
        if !was_used && SyncedPosition::read(&self.path)? == SyncedPosition::Unknown {
            SyncedPosition::NoStore.reset(&self.path)?;
            // Without this record, the first full compaction merely comes at once.
            _ = erased_through::write(&self.path, std::time::SystemTime::now());
        }
        Ok(())
    }

    fn write_identity(&self, identity: &Identity) -> Result<()> {
        if Identity::read(&self.path)?.is_none() && self.path.join(STORE).exists() {
            tracing::warn!("no file says whose this data folder is; taking it to be {}'s", identity.node);
        }
        for name in identity::FILES {
            let written = identity.save_as(&self.path, name);
            // While one of the two identity files is intact, a full disk must not keep the node from serving reads.
            if Identity::read(&self.path)?.is_none() {
                written?;
            }
        }
        Ok(())
    }

    /// Tests whether a disk that had failed now has free space, and can write and sync a small file. The reserve is
    /// released if that is needed.
    pub fn accepts_writes(&self) -> bool {
        let log_bytes = rocks::log_bytes(&self.path);
        let has_room = || DiskUsage::of(&self.path).is_ok_and(|usage| usage.has_room_to_open(log_bytes));
        if !has_room() {
            space::release_reserve(&self.path);
        }
        let is_written = has_room() && self.write_durably(WRITE_PROBE, &[0; 4096]).is_ok();
        let is_removed = fs::remove_file(self.path.join(WRITE_PROBE)).is_ok();
        is_written && is_removed
    }

    /// Returns the default limit on the Raft logs: a tenth of the disk, or a quarter of its free space if that is
    /// less. The margin is needed because the logs can take three times their size until RocksDB has compacted them.
    pub fn default_raft_log_bytes(&self) -> std::io::Result<usize> {
        let disk = rustix::fs::fstatvfs(&self.directory)?;
        Ok(((disk.f_blocks / 10).min(disk.f_bavail / 4) * disk.f_frsize) as usize)
    }

    fn write_durably(&self, name: &str, bytes: &[u8]) -> std::io::Result<()> {
        let mut file = File::create(self.path.join(name))?;
        file.write_all(bytes)?;
        file.sync_all()?;
        self.directory.sync_all()
    }

    /// Makes the folder's name durable, and those of the folders above it on its file system, any of which may be new.
    fn sync_ancestors(&self) -> std::io::Result<()> {
        let device = self.directory.metadata()?.dev();
        for ancestor in self.path.canonicalize()?.ancestors().skip(1) {
            if fs::metadata(ancestor)?.dev() != device {
                break;
            }
            match File::open(ancestor) {
                // A folder that may be entered but not listed can be synced only with its whole file system.
                #[cfg(target_os = "linux")]
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    return Ok(rustix::fs::syncfs(&self.directory)?);
                }
                ancestor => ancestor?.sync_all()?,
            }
        }
        Ok(())
    }
}

fn explain_replacement(path: &Path) -> String {
    format!(
        "another process has taken this leader's place, so this one must stay down. To use this data folder again, \
         stop the other process, and delete {}",
        path.join(REPLACED).display()
    )
}

fn explain_fork(reason: &str, path: &Path) -> String {
    format!(
        "{reason}. To serve from this folder instead, stop every node of the other side, and delete {}",
        path.join(FORKED).display()
    )
}

/// Puts a comment with the text's checksum on the first line.
pub(super) fn with_checksum(toml: &str) -> String {
    format!("{CHECKSUM_LINE}{:016x}\n{toml}", xxh3_64(toml.as_bytes()))
}

/// Whether the file exists, and is as [`with_checksum`] made it.
pub(super) fn has_checksum(file: &Path) -> bool {
    let text = super::bad_sectors::read_text(file).unwrap_or_default();
    text.split_once('\n').is_some_and(|(_checksum_line, toml)| with_checksum(toml) == text)
}

/// Checks a folder that has no valid identity. It must be new, or be a node's folder whose identity has been damaged.
fn check_has_no_foreign_files(path: &Path) -> Result<()> {
    let shown = path.display();
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries.with_context(|| format!("cannot use the data folder {shown}"))?,
    };
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let files = [
            STORE,
            NEXT_STORE,
            erased_through::FILE,
            super::allowance_file::FILE,
            super::evidence_file::FILE,
            CONFIG,
            NEW_CONFIG,
            BOOTSTRAP_PENDING,
            REPLACED,
            FORKED,
            UNAPPLIED_WRITES,
            WRITE_PROBE,
        ];
        let ours = files
            .iter()
            .chain(&identity::FILES)
            .chain(&synced_position::FILES)
            .chain(&token_keys::FILES)
            .any(|ours| *ours == name)
            || name == space::RESERVE
            || is_system_entry(&name)
            || name.starts_with(DAMAGED_PREFIX)
            || ScratchFolder::is_name(&name);
        ensure!(
            ours,
            "{shown} is not a Liana data folder, and is not empty, since it holds {name}; choose another --data"
        );
    }
    Ok(())
}

/// Creates the folder for its owner alone. One that exists keeps its group's rights, and loses everyone else's.
fn open_private_folder(path: &Path) -> std::io::Result<File> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let directory = File::open(path)?;
    let mode = directory.metadata()?.permissions().mode();
    if mode & 0o007 != 0
        && let Err(error) = directory.set_permissions(fs::Permissions::from_mode(mode & !0o007))
    {
        // A mounted volume may belong to another user.
        tracing::warn!("other users can enter {}, and its mode cannot be changed: {error}", path.display());
    }
    Ok(directory)
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    #[test]
    fn a_replaced_leader_does_not_start_again_until_the_marker_is_deleted() {
        let topology = Topology::new(ClusterSpec::uniform(1, 3, 1, Survive::Node)).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let claim = || DataFolder::claim(folder.path(), &topology, 0, false);
        claim().unwrap().mark_replaced();
        assert!(claim().is_err());
        fs::remove_file(folder.path().join(REPLACED)).unwrap();
        assert!(claim().is_ok());
    }

    #[test]
    fn a_folder_whose_identity_cannot_be_read_is_not_taken_for_one_that_has_none() {
        let topology = Topology::new(ClusterSpec::uniform(1, 3, 1, Survive::Node)).unwrap();
        let folder = tempfile::tempdir().unwrap();
        DataFolder::claim(folder.path(), &topology, 0, false).unwrap();
        let is_usable = identity::FILES.map(|name| {
            // A folder can be opened, but not read.
            fs::remove_file(folder.path().join(name)).unwrap();
            fs::create_dir(folder.path().join(name)).unwrap();
            DataFolder::check(folder.path(), &topology, 0).is_ok()
        });
        assert_eq!(is_usable, [true, false]);
    }

    #[test]
    fn an_identity_that_is_cut_short_anywhere_is_restored_from_its_copy() {
        let topology = Topology::new(ClusterSpec::uniform(1, 3, 1, Survive::Node)).unwrap();
        let folder = tempfile::tempdir().unwrap();
        DataFolder::claim(folder.path(), &topology, 0, false).unwrap();
        for file in identity::FILES.map(|name| folder.path().join(name)) {
            let whole = fs::read(&file).unwrap();
            for length in 0..whole.len() - 1 {
                fs::write(&file, &whole[..length]).unwrap();
                Identity::check_format(folder.path()).unwrap();
                DataFolder::claim(folder.path(), &topology, 0, false).unwrap();
                assert_eq!(fs::read(&file).unwrap(), whole);
            }
        }
    }
}
