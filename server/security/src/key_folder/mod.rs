//! Creates and updates the folder that holds a cluster's keys.

mod authorities;
mod certificates;
mod users;

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use liana_model::cluster::ClusterSpec;
use liana_protocol::resp::Access;

pub use self::certificates::{DEFAULT_VALIDITY, Revoke};

const AUTHORITY_KEYS: &str = "ca.key";
const AUTHORITY_CERTIFICATES: &str = "ca.pem";
const REVOCATION_LISTS: &str = "ca.crl";
const ISSUED: &str = "issued.toml";
const USERS: &str = "users.toml";

/// The path of a key folder. The crate's documentation lists the files in it.
#[derive(Clone, Debug)]
pub struct KeyFolder(pub PathBuf);

impl KeyFolder {
    /// The default folder for a cluster file: `cluster.keys` for `cluster.toml`.
    pub fn beside(cluster_file: &Path) -> KeyFolder {
        KeyFolder(cluster_file.with_extension("keys"))
    }

    /// Creates the folder, with an authority, a certificate for each node, and a user named after each role. Returns
    /// the users' passwords, which are not stored anywhere.
    pub fn create(&self, cluster: &ClusterSpec) -> Result<Vec<(Access, String)>> {
        let made = DirBuilder::new().mode(0o700).create(&self.0);
        made.with_context(|| format!("cannot make {}", self.0.display()))?;
        self.fill(cluster).inspect_err(|_| _ = fs::remove_dir_all(&self.0))
    }

    fn fill(&self, cluster: &ClusterSpec) -> Result<Vec<(Access, String)>> {
        self.write(ISSUED, "")?;
        self.create_authority()?;
        cluster.nodes.iter().try_for_each(|node| self.certify(node, DEFAULT_VALIDITY))?;
        self.write(USERS, "")?;
        Access::ALL.into_iter().map(|role| Ok((role, self.set_user(role.as_str(), role)?))).collect()
    }

    /// Whether the folder has `ca.key`, and so can sign certificates.
    pub fn has_authority_key(&self) -> bool {
        self.0.join(AUTHORITY_KEYS).exists()
    }

    /// The path of `ca.pem`, which holds the certificates of the trusted authorities.
    pub fn authority(&self) -> PathBuf {
        self.0.join(AUTHORITY_CERTIFICATES)
    }

    /// The path of `ca.crl`, which holds each authority's list of revoked certificates.
    pub fn revocation_lists(&self) -> PathBuf {
        self.0.join(REVOCATION_LISTS)
    }

    /// The path of a node's certificate and private key.
    pub fn node(&self, name: &str) -> PathBuf {
        self.0.join(node_file(name))
    }

    fn read(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Writes a file atomically, readable only by its owner.
    fn write(&self, name: &str, text: &str) -> Result<()> {
        let temporary = self.0.join(format!("{name}.new"));
        let path = self.0.join(name);
        let write = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&temporary)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            fs::rename(&temporary, &path)?;
            // A certificate must not survive a power loss that the key of its authority does not survive.
            File::open(&self.0)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

fn node_file(name: &str) -> String {
    format!("{name}.node")
}
