//! The files that record which node owns a data folder, and the folder's format.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use liana_model::NodeId;
use liana_model::cluster::Topology;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u32 = 4;
/// There are two copies, so that a damaged one can be restored from the other.
pub const FILES: [&str; 2] = ["identity.toml", "identity-copy.toml"];

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub cluster: String,
    pub node: String,
    layout: String,
    /// Tells a damaged identity, which is rewritten, from another node's, which is refused.
    checksum: String,
}

impl Identity {
    pub fn new(topology: &Topology, me: NodeId) -> Identity {
        let (cluster, node) = (topology.spec().id.clone(), topology.node(me).name.clone());
        let identity = Identity {
            format: FORMAT,
            cluster,
            node,
            layout: format!("{:016x}", topology.fingerprint()),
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

    /// Fails if the folder was written by a release with another format.
    pub fn check_format(folder: &Path) -> Result<()> {
        if let Some(format) = Identity::other_format(folder) {
            bail!("{} is in format {format}, and this program reads format {FORMAT}", folder.display());
        }
        Ok(())
    }

    /// Fails unless this identity, which was found in the folder, is the node's own.
    pub fn check_is(&self, mine: &Identity, folder: &Path) -> Result<()> {
        let (Identity { cluster, node, layout, .. }, shown) = (self, folder.display());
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

    /// Of another release's identity, which must not be taken for a damaged one, only this number is understood.
    fn other_format(folder: &Path) -> Option<i64> {
        let mut table: toml::Table = fs::read_to_string(folder.join(FILES[0])).ok()?.parse().ok()?;
        let format = table.insert("format".into(), FORMAT.into())?.as_integer()?;
        let is_ours = table.try_into().is_ok_and(|repaired: Identity| repaired.checksum == repaired.sum());
        (format != i64::from(FORMAT) && !is_ours).then_some(format)
    }

    pub fn read(folder: &Path) -> Option<Identity> {
        FILES.into_iter().find_map(|name| Identity::read_file(&folder.join(name)))
    }

    pub fn read_file(file: &Path) -> Option<Identity> {
        let identity: Identity = toml::from_str(&fs::read_to_string(file).ok()?).ok()?;
        (identity.checksum == identity.sum()).then_some(identity)
    }
}
