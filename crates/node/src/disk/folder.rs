//! A node's data folder: whose it is, and who is using it.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use liana_graph::NodeId;
use liana_graph::cluster::{Survive, Topology};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u32 = 2;
const IDENTITY: &str = "identity.toml";
const STORE: &str = "store";
const SHAPE: &str = "shape.toml";
const NEW_SHAPE: &str = "shape.tmp";
/// Marks the folder of a lone server that found it empty, until the server has synced its first history.
const BOOTSTRAP_PENDING: &str = "bootstrap-pending";
const PROBE: &str = "probe.tmp";
/// A disk that failed is tried again once it has this much room, enough to save the write buffers.
const ROOM_TO_RESUME: u64 = 128 << 20;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Identity {
    format: u32,
    cluster: String,
    node: String,
    layout: String,
    /// Tells a damaged identity, which is mended, from another node's, which is refused.
    checksum: String,
}

/// Locked for as long as it lives.
pub struct DataFolder {
    path: PathBuf,
    lock: File,
}

impl Identity {
    fn new(topology: &Topology, me: NodeId) -> Identity {
        let (cluster, node) = (topology.spec().id.clone(), topology.node(me).name.clone());
        let identity = Identity {
            format: FORMAT,
            cluster,
            node,
            layout: format!("{:016x}", topology.layout()),
            checksum: String::new(),
        };
        Identity { checksum: identity.sum(), ..identity }
    }

    fn sum(&self) -> String {
        format!(
            "{:016x}",
            xxh3_64(format!("{} {} {} {}", self.format, self.cluster, self.node, self.layout).as_bytes())
        )
    }

    /// Of another release's identity, which must not be taken for a damaged one, only this number is understood.
    fn other_format(folder: &Path) -> Option<i64> {
        let mut table: toml::Table = fs::read_to_string(folder.join(IDENTITY)).ok()?.parse().ok()?;
        let format = table.insert("format".into(), FORMAT.into())?.as_integer()?;
        let is_ours = table.try_into().is_ok_and(|mended: Identity| mended.checksum == mended.sum());
        (format != i64::from(FORMAT) && !is_ours).then_some(format)
    }

    fn read(folder: &Path) -> Option<Identity> {
        let identity: Identity = toml::from_str(&fs::read_to_string(folder.join(IDENTITY)).ok()?).ok()?;
        (identity.checksum == identity.sum()).then_some(identity)
    }
}

impl DataFolder {
    pub fn cluster_of(path: &Path) -> Option<String> {
        Identity::read(path).map(|identity| identity.cluster)
    }

    /// Says whether the node may use the folder, and changes nothing.
    pub fn check(path: &Path, topology: &Topology, me: NodeId) -> Result<()> {
        let (mine, shown) = (Identity::new(topology, me), path.display());
        if let Some(format) = Identity::other_format(path) {
            bail!("{shown} is in format {format}, and this program reads format {FORMAT}");
        }
        let Some(Identity { cluster, node, layout, .. }) = Identity::read(path) else {
            return check_unmarked(path, topology);
        };
        ensure!(
            cluster == mine.cluster,
            "{shown} belongs to {node} of another cluster, {cluster}; choose another --data"
        );
        ensure!(
            node == mine.node,
            "{shown} belongs to the node {node}, not to {}; choose another --data",
            mine.node
        );
        ensure!(
            layout == mine.layout,
            "{shown} was made with a cluster file that places the shards differently; use that file"
        );
        Ok(())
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
        if bootstraps_itself && folder.names().with_context(using)?.iter().all(|name| name == "lost+found") {
            folder.write_durably(BOOTSTRAP_PENDING, &[]).with_context(using)?;
        }
        if Identity::read(path).is_none() {
            if folder.store().exists() {
                folder.set_store_aside("the file that says whose it is cannot be read")?;
            }
            folder
                .write_durably(IDENTITY, toml::to_string(&Identity::new(topology, me))?.as_bytes())
                .with_context(using)?;
        }
        Ok(folder)
    }

    pub fn awaits_bootstrap(&self) -> bool {
        self.path.join(BOOTSTRAP_PENDING).exists()
    }

    pub fn finish_bootstrap(&self) -> Result<()> {
        fs::remove_file(self.path.join(BOOTSTRAP_PENDING))?;
        Ok(self.lock.sync_all()?)
    }

    /// The paths of the stores that were set aside whole.
    pub fn damaged_stores(&self) -> Vec<String> {
        let names = self.names().unwrap_or_default().into_iter().filter(|name| name.starts_with("damaged-"));
        names.map(|name| self.path.join(name).display().to_string()).collect()
    }

    fn names(&self) -> std::io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// A cluster file: the last shape that the node has heard of.
    pub fn shape_in(path: &Path) -> PathBuf {
        path.join(SHAPE)
    }

    pub fn save_shape(&self, shape: &Topology) -> Result<()> {
        self.write_durably(NEW_SHAPE, toml::to_string(shape.spec())?.as_bytes())?;
        Ok(fs::rename(self.path.join(NEW_SHAPE), DataFolder::shape_in(&self.path))?)
    }

    pub fn store(&self) -> PathBuf {
        self.path.join(STORE)
    }

    /// Makes way for an empty store, which the node's peers will fill. Nothing is deleted.
    pub fn set_store_aside(&self, reason: &str) -> Result<()> {
        let aside = self.path.join(format!("damaged-{}", crate::clock::now().wall_us));
        fs::rename(self.store(), &aside)
            .with_context(|| format!("cannot move the damaged store to {}", aside.display()))?;
        let aside = aside.display();
        tracing::error!(
            "the store is damaged ({reason}); rebuilding it from the peers. Delete {aside} once this node is ready"
        );
        Ok(self.lock.sync_all()?)
    }

    pub fn takes_writes(&self) -> bool {
        let roomy = rustix::fs::fstatvfs(&self.lock)
            .is_ok_and(|disk| disk.f_bavail * disk.f_frsize >= ROOM_TO_RESUME);
        let written = roomy && self.write_durably(PROBE, &[0; 4096]).is_ok();
        fs::remove_file(self.path.join(PROBE)).is_ok() && written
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

/// A folder with no readable identity must be new, or be a node's that was damaged.
fn check_unmarked(path: &Path, topology: &Topology) -> Result<()> {
    let shown = path.display();
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries.with_context(|| format!("cannot use the data folder {shown}"))?,
    };
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let ours = [IDENTITY, STORE, SHAPE, NEW_SHAPE, BOOTSTRAP_PENDING, PROBE, "lost+found"]
            .contains(&name.as_str())
            || name.starts_with("damaged-");
        ensure!(ours, "{shown} is not a Liana data folder, and is not empty; choose another --data");
        let sole_copy = name == STORE && topology.spec().survive == Survive::Nothing;
        ensure!(
            !sole_copy,
            "{shown}/{IDENTITY} is missing or damaged, and no other node can rebuild this one; restore the folder"
        );
    }
    Ok(())
}
