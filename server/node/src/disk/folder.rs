//! A node's data folder: whose it is, and who is using it.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use liana_model::NodeId;
use liana_model::cluster::{Role, Topology};
use xxhash_rust::xxh3::xxh3_64;

use super::identity::{self, Identity};
use super::scratch::Scratch;
use super::synced::{self, Synced};

pub(super) const STORE: &str = "store";
/// A repaired store, for the moment before it takes the place of the original.
pub(super) const NEXT_STORE: &str = "store.next";
/// Starts the name of a folder that keeps the damaged originals of what a repair has replaced.
pub(super) const DAMAGED: &str = "damaged-";
const SHAPE: &str = "shape.toml";
const NEW_SHAPE: &str = "shape.tmp";
/// Marks the folder of a lone server that found it empty, until the server has synced its first history.
const BOOTSTRAP_PENDING: &str = "bootstrap-pending";
const PROBE: &str = "probe.tmp";
/// A new ext4 volume has this folder.
const LOST_AND_FOUND: &str = "lost+found";
/// A disk that failed is tried again once it has this much room, enough to save the write buffers.
const ROOM_TO_RESUME: u64 = 128 << 20;

/// Locked for as long as it lives.
pub struct DataFolder {
    path: PathBuf,
    lock: File,
}

impl DataFolder {
    pub fn cluster_id(path: &Path) -> Option<String> {
        Identity::read(path).map(|identity| identity.cluster)
    }

    /// Says whether the node may use the folder, and changes nothing.
    pub fn check(path: &Path, topology: &Topology, me: NodeId) -> Result<()> {
        Identity::check_format(path)?;
        match Identity::read(path) {
            Some(found) => found.check_is(&Identity::new(topology, me), path),
            None => check_unmarked(path),
        }
    }

    /// `bootstraps_itself` says whether the node may start a history if the folder is missing or empty.
    pub fn claim(
        path: &Path,
        topology: &Topology,
        me: NodeId,
        bootstraps_itself: bool,
    ) -> Result<DataFolder> {
        let using = || format!("cannot use the data folder {}", path.display());
        DataFolder::check(path, topology, me)?;
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path)).with_context(using)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("{} is in use by another running node", path.display()),
            other => other.with_context(using)?,
        }
        let folder = DataFolder { path: path.into(), lock };
        if bootstraps_itself && folder.names().with_context(using)?.iter().all(|name| name == LOST_AND_FOUND)
        {
            folder.write_durably(BOOTSTRAP_PENDING, &[]).with_context(using)?;
        }
        if topology.node(me).role == Role::Leader {
            folder.mark_if_new().with_context(using)?;
        }
        folder.write_identity(&Identity::new(topology, me)).with_context(using)?;
        Ok(folder)
    }

    pub fn awaits_bootstrap(&self) -> bool {
        self.path.join(BOOTSTRAP_PENDING).exists()
    }

    pub fn finish_bootstrap(&self) -> Result<()> {
        fs::remove_file(self.path.join(BOOTSTRAP_PENDING))?;
        Ok(self.lock.sync_all()?)
    }

    /// The paths of the folders that keep the originals of damaged files.
    pub fn damaged_folders(&self) -> Vec<String> {
        let names = self.names().unwrap_or_default().into_iter().filter(|name| name.starts_with(DAMAGED));
        names.map(|name| self.path.join(name).display().to_string()).collect()
    }

    fn names(&self) -> std::io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// The file with the last shape that the node has heard of, unless that is missing or damaged. The store has
    /// the shape too, so the node loses nothing by starting from its cluster file instead.
    pub fn saved_config_file(path: &Path) -> Option<PathBuf> {
        let text = fs::read_to_string(path.join(SHAPE)).ok()?;
        (with_checksum(text.split_once('\n')?.1) == text).then(|| path.join(SHAPE))
    }

    pub fn save_config(&self, shape: &Topology) -> Result<()> {
        self.write_durably(NEW_SHAPE, with_checksum(&toml::to_string(shape.spec())?).as_bytes())?;
        Ok(fs::rename(self.path.join(NEW_SHAPE), self.path.join(SHAPE))?)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Only a folder with this mark is given an empty store. In any other, a missing store is a loss.
    fn mark_if_new(&self) -> std::io::Result<()> {
        let has = |name: &str| self.path.join(name).exists();
        let was_used = identity::FILES.into_iter().chain([STORE, NEXT_STORE, SHAPE]).any(has);
        if !was_used && Synced::read(&self.path)? == Synced::Unknown {
            Synced::NoStore.reset(&self.path)?;
        }
        Ok(())
    }

    fn write_identity(&self, identity: &Identity) -> Result<()> {
        if Identity::read(&self.path).is_none() && self.path.join(STORE).exists() {
            tracing::warn!("no file says whose this data folder is; taking it to be {}'s", identity.node);
        }
        for name in identity::FILES {
            if Identity::read_file(&self.path.join(name)).as_ref() != Some(identity) {
                let written = self.write_durably(name, toml::to_string(identity)?.as_bytes());
                // While one file is intact, a full disk must not keep the node from serving reads.
                written.or_else(|error| Identity::read(&self.path).map(drop).ok_or(error))?;
            }
        }
        Ok(())
    }

    pub fn takes_writes(&self) -> bool {
        let roomy = rustix::fs::fstatvfs(&self.lock)
            .is_ok_and(|disk| disk.f_bavail * disk.f_frsize >= ROOM_TO_RESUME);
        let written = roomy && self.write_durably(PROBE, &[0; 4096]).is_ok();
        fs::remove_file(self.path.join(PROBE)).is_ok() && written
    }

    /// The default limit on the Raft logs. Until the engine has compacted them, they can take three times as much.
    pub fn room_for_log(&self) -> std::io::Result<usize> {
        let disk = rustix::fs::fstatvfs(&self.lock)?;
        Ok(((disk.f_blocks / 10).min(disk.f_bavail / 4) * disk.f_frsize) as usize)
    }

    fn write_durably(&self, name: &str, bytes: &[u8]) -> std::io::Result<()> {
        let mut file = File::create(self.path.join(name))?;
        file.write_all(bytes)?;
        file.sync_all()?;
        self.lock.sync_all()?;
        // The folder itself may be new.
        File::open(self.path.join(".."))?.sync_all()
    }
}

/// Puts a comment with the text's checksum on the first line.
fn with_checksum(toml: &str) -> String {
    format!("# checksum {:016x}\n{toml}", xxh3_64(toml.as_bytes()))
}

/// A folder with no readable identity must be new, or be a node's that was damaged.
fn check_unmarked(path: &Path) -> Result<()> {
    let shown = path.display();
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries.with_context(|| format!("cannot use the data folder {shown}"))?,
    };
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let files = [STORE, NEXT_STORE, SHAPE, NEW_SHAPE, BOOTSTRAP_PENDING, PROBE, LOST_AND_FOUND];
        let ours = files.iter().chain(&identity::FILES).chain(&synced::FILES).any(|ours| *ours == name)
            || name.starts_with(DAMAGED)
            || Scratch::is_name(&name);
        ensure!(ours, "{shown} is not a Liana data folder, and is not empty; choose another --data");
    }
    Ok(())
}
