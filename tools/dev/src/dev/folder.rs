//! DIR: the cluster file, and a folder for each node.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use liana_model::cluster::ClusterSpec;
use rustix::fs::{FlockOperation, flock};

use super::plan;
use crate::shape;

/// Long enough for the nodes of a `liana dev` that was killed just now to be gone.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// This file exists from before a new cluster's file is written until its nodes have synced their first history.
const BOOTSTRAP_PENDING: &str = "bootstrap-pending";

/// A folder that no other `liana dev` is using.
pub struct Folder {
    path: PathBuf,
    lock: File,
}

impl Folder {
    /// Takes the folder, and makes it if it is missing.
    pub fn take(path: &Path) -> Result<Folder> {
        let open = || io::Result::Ok((File::open(path)?, std::path::absolute(path)?));
        let (lock, absolute) = (fs::create_dir_all(path).and_then(|()| open()))
            .with_context(|| format!("cannot use {} as a folder", path.display()))?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        while flock(&lock, FlockOperation::NonBlockingLockExclusive).is_err() {
            ensure!(
                Instant::now() < deadline,
                "a liana dev is running in {} already; stop it, or use another --dir",
                path.display()
            );
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(Folder { path: absolute, lock })
    }

    /// The folder stays taken for as long as any process holds this open.
    pub fn share_lock(&self) -> io::Result<File> {
        self.lock.try_clone()
    }

    /// Refuses a folder that holds a cluster of another shape.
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

    /// Saves a new cluster. One that is resumed keeps its file, and so its id.
    pub fn settle(&self, cluster: &ClusterSpec) -> Result<()> {
        let file = self.cluster_file();
        if file.exists() {
            return Ok(());
        }
        for node in &cluster.nodes {
            let data = self.of_node(&node.name).join("data");
            ensure!(
                !fs::read_dir(&data).is_ok_and(|mut entries| entries.next().is_some()),
                "{} is missing, but {} is not empty; put the file back, or use another --dir",
                file.display(),
                data.display()
            );
        }
        File::create(self.path.join(BOOTSTRAP_PENDING))?;
        self.lock.sync_all()?;
        shape::save(cluster, &file)?;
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

    /// Makes the keys the first time. Such a cluster is for trials, so its admin's password is kept beside it.
    pub fn keys(&self, cluster: &ClusterSpec) -> Result<liana_security::KeyFolder> {
        let keys = liana_security::KeyFolder::beside(&self.cluster_file());
        if !keys.0.exists() {
            let (_, password) = keys.create(cluster)?.pop().expect("the admin comes last");
            let mut file = File::options()
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(self.client_settings())?;
            writeln!(
                file,
                "export LIANA_CA='{}'\nexport LIANA_PASSWORD='{password}'",
                keys.authority().display()
            )?;
        }
        Ok(keys)
    }

    /// The latest shape that any node has saved, or was added with.
    pub fn present(&self) -> Result<ClusterSpec> {
        let epoch = |cluster: &ClusterSpec| cluster.changes.as_ref().map(|changes| changes.epoch);
        let saved = fs::read_dir(&self.path)?.flatten().map(|node| node.path().join("data/shape.toml"));
        let later = saved.chain([self.grown_file()]).filter_map(|file| read(&file).ok()).max_by_key(epoch);
        later.map_or_else(|| read(&self.cluster_file()), Ok)
    }

    /// The cluster file of the nodes that were added.
    pub fn grown_file(&self) -> PathBuf {
        self.path.join("grown.toml")
    }

    pub fn client_settings(&self) -> PathBuf {
        self.path.join("client.env")
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.path.join("cluster.toml")
    }

    pub fn of_node(&self, name: &str) -> PathBuf {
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
