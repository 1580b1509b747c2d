//! The files that record which node owns a data folder, and the folder's format.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Result, anyhow, ensure};
use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::format::{Format, Formats};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::metrics::lock;

use super::bad_sectors;

/// There are two copies, so that a damaged one can be restored from the other.
pub const FILES: [&str; 2] = ["identity.toml", "identity-copy.toml"];

/// Each of a leader's workers, and the main thread, may raise the format at the same moment. It holds the folders in which
/// that has failed. Their files may show the new format without being durable.
static RAISING_FORMAT: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// The contents of an identity file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    /// The folder holds nothing of a newer format. Every release must keep this field, so that the others can refuse it.
    pub format: Format,
    pub cluster: String,
    pub node: String,
    /// The [fingerprint](Topology::fingerprint) of the cluster's first placement of shards.
    layout: String,
    /// Distinguishes a damaged identity, which is rewritten, from another node's identity, which is refused.
    checksum: String,
}

impl Identity {
    pub fn new(topology: &Topology, me: NodeId) -> Identity {
        let identity = Identity {
            format: topology.format(),
            cluster: topology.spec().id.clone(),
            node: topology.node(me).name.clone(),
            layout: format!("{:016x}", topology.fingerprint()),
            checksum: String::new(),
        };
        identity.with_format(topology.format())
    }

    pub fn with_format(mut self, format: Format) -> Identity {
        self.format = format;
        self.checksum = self.compute_checksum();
        self
    }

    fn compute_checksum(&self) -> String {
        format!(
            "{:016x}",
            xxh3_64(format!("{} {} {} {}", self.format, self.cluster, self.node, self.layout).as_bytes())
        )
    }

    /// Fails if either file names a format that this program does not know.
    pub fn check_format(folder: &Path) -> Result<()> {
        let mut formats = FILES.into_iter().filter_map(|name| Identity::format_in(&folder.join(name)));
        formats.try_for_each(|format| Formats::KNOWN.check(format.migrated())).map_err(|unknown| {
            anyhow!("{} {unknown}. Nothing was changed; run the release that wrote it", folder.display())
        })
    }

    /// Durably records the format in both files, unless they record a newer one. If both are damaged, the next start
    /// writes them again, and takes the format from the store.
    pub fn raise_format(folder: &Path, format: Format) -> io::Result<()> {
        let mut unfinished = lock(&RAISING_FORMAT);
        let is_due = |found: &Identity| found.format < format || unfinished.contains(folder);
        let Some(found) = Identity::read(folder)?.filter(is_due) else { return Ok(()) };
        let format = format.max(found.format);
        let raised = found.with_format(format);
        unfinished.insert(folder.into());
        FILES.into_iter().try_for_each(|name| raised.save_as(folder, name))?;
        unfinished.remove(folder);
        tracing::info!(%format, "the data folder has a new format, so older releases will refuse it");
        Ok(())
    }

    /// Writes one of the files durably. An existing file is overwritten in place, which takes no free space. That is so even if it
    /// has this identity, since after a failed sync the kernel shows the new bytes, and never writes them.
    pub fn save_as(&self, folder: &Path, name: &str) -> io::Result<()> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        let mut file = File::options().write(true).create(true).truncate(false).open(folder.join(name))?;
        file.write_all(text.as_bytes())?;
        file.set_len(text.len() as u64)?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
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
            "{shown} was made with a cluster file that places the shards differently, or with other --shards; use those"
        );
        Ok(())
    }

    /// Returns the format that a file names, even if another release wrote it and its other fields are unknown to this one.
    fn format_in(file: &Path) -> Option<Format> {
        // Only whole lines count, since a number that is cut short is another number.
        let table: toml::Table = bad_sectors::read_text(file)?.rsplit_once('\n')?.0.parse().ok()?;
        let named: Format = table.get("format")?.clone().try_into().ok()?;
        let Ok(identity) = table.try_into::<Identity>() else { return Some(named) };
        // If the checksum is right for another number, then the number itself was damaged.
        let fits_checksum =
            |format: &Format| identity.clone().with_format(*format).checksum == identity.checksum;
        Some((0..=u8::MAX).map(Format).find(fits_checksum).unwrap_or(named))
    }

    /// Returns the identity from an intact file. A crash can leave the two with different formats, and then the newer
    /// one counts. Fails if only a file that cannot be read may have it, since that error may pass.
    pub fn read(folder: &Path) -> io::Result<Option<Identity>> {
        let files = FILES.map(|name| Identity::read_file(&folder.join(name)));
        let intact = files.iter().rev().flatten().flatten().max_by_key(|identity| identity.format).cloned();
        match files.into_iter().find_map(Result::err) {
            Some(error) if intact.is_none() => Err(error),
            _ => Ok(intact),
        }
    }

    /// Returns `None` if the file is missing or damaged.
    fn read_file(file: &Path) -> io::Result<Option<Identity>> {
        let bytes = match bad_sectors::read(file).and_then(|bytes| bytes.ok_or(Errno::IO.into())) {
            Ok(bytes) => bytes,
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(None);
            }
            Err(error) => {
                let advice = "If its sector is bad for good, move it away";
                return Err(io::Error::other(format!("cannot read {}: {error}. {advice}", file.display())));
            }
        };
        let identity = str::from_utf8(&bytes).ok().and_then(|text| toml::from_str::<Identity>(text).ok());
        Ok(identity.filter(|identity| identity.checksum == identity.compute_checksum()))
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    #[test]
    fn a_raise_of_the_format_that_has_failed_is_made_again_although_a_file_shows_it() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), ClusterSpec::uniform(1, 1, 1, Survive::Nothing));
        let (folder, newest) = (folder.path(), Formats::KNOWN.newest);
        let identity = Identity::new(&Topology::new(spec).unwrap(), 0).with_format(Formats::KNOWN.oldest);
        identity.save_as(folder, FILES[0]).unwrap();
        std::fs::create_dir(folder.join(FILES[1])).unwrap();
        (0..2).for_each(|_| assert!(Identity::raise_format(folder, newest).is_err()));

        std::fs::remove_dir(folder.join(FILES[1])).unwrap();
        Identity::raise_format(folder, newest).unwrap();
        assert_eq!(FILES.map(|name| Identity::format_in(&folder.join(name))), [Some(newest); 2]);
    }
}
