//! A leader's record of the cluster config, which it keeps outside its data folder.
//!
//! A disk from before a change of voters names the former voters. If they all return on such disks while they are cut
//! off, nothing on those disks and nothing on the network can stop them from electing a primary. So a leader copies each
//! config to `FILE.NODE.latest`, in the folder of `--record` or else beside its cluster file, and starts from the latest of
//! the two files and its disk. Where it cannot write there, the operator must replace the cluster file. `liana reconfigure`
//! waits for one or the other.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use liana_model::cluster::Topology;

use super::data_folder::{has_checksum, with_checksum};

/// The two files outside the data folder from which a node can learn a config when it starts.
#[derive(Clone)]
pub struct ConfigRecord {
    cluster_file: PathBuf,
    latest: PathBuf,
    /// The operator has named the record's folder, and so vouches that it lasts.
    is_chosen: bool,
}

impl ConfigRecord {
    /// The record goes in the `chosen` folder, or else beside the cluster file. In the data folder it would be restored with
    /// the disk. So that cannot be chosen, and a node whose cluster file is there has no record.
    pub fn locate(
        cluster_file: &Path,
        chosen: Option<&Path>,
        node: &str,
        data: &Path,
    ) -> Result<Option<ConfigRecord>> {
        let cluster_file = std::path::absolute(cluster_file)?;
        let (beside, name) =
            cluster_file.parent().zip(cluster_file.file_name()).context("the cluster file has no name")?;
        let folder = std::path::absolute(chosen.unwrap_or(beside))?;
        ensure!(folder.is_dir(), "--record {} is not a folder", folder.display());
        let resolved = folder.canonicalize()?;
        if data.canonicalize().is_ok_and(|data| resolved.starts_with(data)) {
            ensure!(
                chosen.is_none(),
                "--record must be outside the data folder, so that it outlasts the disk"
            );
            return Ok(None);
        }
        let latest = folder.join(format!("{}.{node}.latest", name.display()));
        Ok(Some(ConfigRecord { cluster_file, latest, is_chosen: chosen.is_some() }))
    }

    /// The config that was last saved, unless it is missing or damaged.
    pub fn saved(&self) -> Option<Topology> {
        has_checksum(&self.latest).then(|| read_cluster_file(&self.latest).ok())?
    }

    /// Replaces the saved config atomically, unless the files are as recent. Fails unless they then know of every move
    /// that `config` knows of.
    pub fn update(&self, config: &Topology) -> Result<()> {
        let files = [read_cluster_file(&self.cluster_file).ok(), self.saved()];
        let of_this_cluster = files.into_iter().flatten().filter(|file| file.salt() == config.salt());
        let recorded = of_this_cluster.max_by_key(Topology::epoch);
        if recorded.as_ref().is_some_and(|recorded| recorded.epoch() >= config.epoch()) {
            return Ok(());
        }
        let saved = self.save(config).with_context(|| format!("cannot write {}", self.latest.display()));
        if recorded.is_some_and(|recorded| recorded.knows_moves_of(config)) { Ok(()) } else { saved }
    }

    fn save(&self, config: &Topology) -> Result<()> {
        let folder = File::open(self.latest.parent().expect("the path is absolute"))?;
        // If only the file is mounted into a container, its folder does not outlast the container.
        let is_one_volume = folder.metadata()?.dev() == fs::metadata(&self.cluster_file)?.dev();
        ensure!(self.is_chosen || is_one_volume, "the cluster file is on another volume than its folder");
        let new = self.latest.with_extension("tmp");
        let mut file = File::create(&new)?;
        file.write_all(with_checksum(&toml::to_string(config.spec())?).as_bytes())?;
        file.sync_all()?;
        fs::rename(new, &self.latest)?;
        Ok(folder.sync_all()?)
    }
}

pub fn read_cluster_file(file: &Path) -> Result<Topology> {
    let text = fs::read_to_string(file)?;
    let spec = toml::from_str(&text).map_err(|error: toml::de::Error| {
        let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
        anyhow!("line {line}: {}", error.message().replace('\n', "; "))
    })?;
    Ok(Topology::new(spec)?)
}
