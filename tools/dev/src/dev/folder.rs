//! The folder of a `liana dev` cluster, which holds the cluster file and a subfolder for each node.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use liana_model::cluster::ClusterSpec;
use rustix::fs::{FlockOperation, flock};

use super::plan;
use crate::cluster_file;

/// Long enough for the nodes of a `liana dev` that was killed just now to be gone.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// This file exists from before a new cluster's file is written until its nodes have synced their first history.
const BOOTSTRAP_PENDING: &str = "bootstrap-pending";

/// A folder that no other `liana dev` is using.
pub struct DevFolder {
    path: PathBuf,
    lock: File,
}

impl DevFolder {
    /// Locks the folder, and creates it if it is missing.
    pub fn lock(path: &Path) -> Result<DevFolder> {
        let unusable = || format!("cannot use {} as a folder", path.display());
        fs::create_dir_all(path).with_context(unusable)?;
        let lock = File::open(path).with_context(unusable)?;
        let absolute = std::path::absolute(path).with_context(unusable)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while flock(&lock, FlockOperation::NonBlockingLockExclusive).is_err() {
            ensure!(
                Instant::now() < deadline,
                "a liana dev is already running in {}; stop it, or use another --dir",
                path.display()
            );
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(DevFolder { path: absolute, lock })
    }

    /// Returns another handle to the lock. The folder stays locked for as long as any process has a handle open.
    pub fn share_lock(&self) -> io::Result<File> {
        self.lock.try_clone()
    }

    /// Fails if the folder holds a cluster that was created with other flags.
    pub fn check(&self, wanted: &ClusterSpec) -> Result<()> {
        let file = self.cluster_file();
        if !file.exists() {
            return Ok(());
        }
        match plan::difference(&read(&file)?, wanted) {
            Some(flag) => bail!(
                "the cluster in {} was made with {flag}; give the same flags again, or use another --dir",
                self.path.display()
            ),
            None => Ok(()),
        }
    }

    /// Saves the file of a new cluster. A cluster that is being resumed keeps its file, and therefore its id.
    pub fn create_cluster_if_new(&self, cluster: &ClusterSpec) -> Result<()> {
        let file = self.cluster_file();
        if file.exists() {
            return Ok(());
        }
        for node in &cluster.nodes {
            let data = self.node_folder(&node.name).join("data");
            ensure!(
                !fs::read_dir(&data).is_ok_and(|mut entries| entries.next().is_some()),
                "{} is missing, but {} is not empty; put the file back, or use another --dir",
                file.display(),
                data.display()
            );
        }
        File::create(self.path.join(BOOTSTRAP_PENDING))?;
        self.lock.sync_all()?;
        cluster_file::save(cluster, &file)?;
        Ok(self.lock.sync_all()?)
    }

    /// Whether the cluster was made in this folder, and has not yet been bootstrapped.
    pub fn awaits_bootstrap(&self) -> bool {
        self.path.join(BOOTSTRAP_PENDING).exists()
    }

    pub fn finish_bootstrap(&self) -> io::Result<()> {
        fs::remove_file(self.path.join(BOOTSTRAP_PENDING))?;
        self.lock.sync_all()
    }

    /// Returns the key folder, which is created on first use. The cluster is only for development, so the admin's
    /// password is saved beside it.
    pub fn keys(&self, cluster: &ClusterSpec) -> Result<liana_security::KeyFolder> {
        let keys = liana_security::KeyFolder::beside(&self.cluster_file());
        if !keys.0.exists() {
            let (_, password) = keys.create(cluster)?.pop().expect("the admin comes last");
            let mut file = File::options()
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(self.client_env_file())?;
            writeln!(
                file,
                "export LIANA_CA='{}'\nexport LIANA_PASSWORD='{password}'",
                keys.authority().display()
            )?;
        }
        Ok(keys)
    }

    /// The newest cluster config that any node has saved, or that was written when a node was added.
    pub fn latest_config(&self) -> Result<ClusterSpec> {
        let epoch = |cluster: &ClusterSpec| cluster.changes.as_ref().map(|changes| changes.epoch);
        let saved = fs::read_dir(&self.path)?.flatten().map(|node| node.path().join("data/shape.toml"));
        let later =
            saved.chain([self.updated_cluster_file()]).filter_map(|file| read(&file).ok()).max_by_key(epoch);
        later.map_or_else(|| read(&self.cluster_file()), Ok)
    }

    /// Whether the operator added this node with `liana reconfigure add`, so that its data is not in this folder.
    pub fn was_added_by_hand(&self, cluster: &ClusterSpec, node: usize) -> bool {
        plan::is_added(cluster, node) && !self.node_folder(&cluster.nodes[node].name).join("pid").exists()
    }

    /// The cluster file for the nodes that `liana fault add` has added.
    pub fn updated_cluster_file(&self) -> PathBuf {
        self.path.join("grown.toml")
    }

    /// The nodes of the region that `liana fault add-region` added last.
    pub fn new_nodes_file(&self) -> PathBuf {
        self.path.join("new-nodes.toml")
    }

    pub fn client_env_file(&self) -> PathBuf {
        self.path.join("client.env")
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.path.join("cluster.toml")
    }

    pub fn node_folder(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }
}

fn read(file: &Path) -> Result<ClusterSpec> {
    let read = || -> Result<ClusterSpec> {
        let text = fs::read_to_string(file)?;
        let cluster: ClusterSpec = toml::from_str(&text).or_else(|error| bail!("{}", error.message()))?;
        cluster.validate()?;
        Ok(cluster)
    };
    read().with_context(|| format!("{} is not a cluster file", file.display()))
}
