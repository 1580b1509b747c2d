//! The files that record which node owns a data folder, and the folder's format.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use liana_model::NodeId;
use liana_model::cluster::Topology;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The version of the data folder's format. A node refuses a folder that has any other version.
const FORMAT: u32 = 6;
/// There are two copies, so that a damaged one can be restored from the other.
pub const FILES: [&str; 2] = ["identity.toml", "identity-copy.toml"];

/// The contents of an identity file.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub cluster: String,
    pub node: String,
    /// The [fingerprint](Topology::fingerprint) of the cluster's first placement of shards.
    layout: String,
    /// Distinguishes a damaged identity, which is rewritten, from another node's identity, which is refused.
    checksum: String,
}

impl Identity {
    pub fn new(topology: &Topology, me: NodeId) -> Identity {
        let mut identity = Identity {
            format: FORMAT,
            cluster: topology.spec().id.clone(),
            node: topology.node(me).name.clone(),
            layout: format!("{:016x}", topology.fingerprint()),
            checksum: String::new(),
        };
        identity.checksum = identity.compute_checksum();
        identity
    }

    fn compute_checksum(&self) -> String {
        format!(
            "{:016x}",
            xxh3_64(format!("{} {} {} {}", self.format, self.cluster, self.node, self.layout).as_bytes())
        )
    }

    /// Fails if the folder was written by a release with another format.
    pub fn check_format(folder: &Path) -> Result<()> {
        if let Some(format) = Identity::other_format(folder) {
            bail!("{} is in format {format}, and this program reads format {FORMAT}", folder.display());
        }
        Ok(())
    }

    /// Fails unless this identity, which was found in the folder, is the node's own.
    pub fn check_matches(&self, mine: &Identity, folder: &Path) -> Result<()> {
        let Identity { cluster, node, layout, .. } = self;
        let shown = folder.display();
        ensure!(
            *cluster == mine.cluster,
            "{shown} belongs to {node} of another cluster, {cluster}; choose another --data"
        );
        ensure!(
            *node == mine.node,
            "{shown} belongs to the node {node}, not to {}; choose another --data",
            mine.node
        );
        ensure!(
            *layout == mine.layout,
            "{shown} was made with a cluster file that places the shards differently; use that file"
        );
        Ok(())
    }

    /// Returns the format number of an identity that another release wrote. Its other fields may mean nothing to us.
    fn other_format(folder: &Path) -> Option<i64> {
        let mut table: toml::Table = fs::read_to_string(folder.join(FILES[0])).ok()?.parse().ok()?;
        let format = table.insert("format".into(), FORMAT.into())?.as_integer()?;
        // If the checksum is right once the number has been set to ours, then the number itself was damaged.
        let is_ours =
            table.try_into().is_ok_and(|repaired: Identity| repaired.checksum == repaired.compute_checksum());
        if format == i64::from(FORMAT) || is_ours { None } else { Some(format) }
    }

    /// Returns the identity from the first intact file.
    pub fn read(folder: &Path) -> Option<Identity> {
        FILES.into_iter().find_map(|name| Identity::read_file(&folder.join(name)))
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn read_file(file: &Path) -> Option<Identity> {
        let identity: Identity = toml::from_str(&fs::read_to_string(file).ok()?).ok()?;
        (identity.checksum == identity.compute_checksum()).then_some(identity)
    }
}
