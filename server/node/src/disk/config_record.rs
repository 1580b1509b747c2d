//! A leader's record of the cluster config, which it keeps outside its data folder.
//!
//! A disk from before a change of voters names the former voters. If they all return on such disks while they are cut
//! off, nothing on those disks and nothing on the network can stop them from electing a primary. So a leader copies each
//! config to `FILE.NODE.latest`, in the folder of `--record` or else beside its cluster file, and starts from the latest of
//! the two files and its disk. Where it cannot write there, the operator must replace the cluster file. `liana reconfigure`
//! waits for one or the other.
//!
//! The record also keeps an outdated program from starting on an empty disk, because it names the cluster's format.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use liana_model::cluster::Topology;
use liana_model::format::{Format, Formats};
use serde::Deserialize;

use super::data_folder::{CHECKSUM_LINE, has_checksum, with_checksum};

/// The release of format 11 has saved the lines that were new in that format behind this mark.
const MARK: &str = "#11 ";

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

    /// Fails if the record is intact, belongs to this cluster, and names a later format than this program knows. Such a
    /// record may not parse as a config, but must not be ignored and replaced as a damaged one is.
    pub fn check_format(&self, cluster: &Topology) -> Result<()> {
        #[derive(Deserialize)]
        struct Heading {
            id: String,
            format: Format,
        }
        let text = has_checksum(&self.latest).then(|| fs::read_to_string(&self.latest).ok()).flatten();
        match text.and_then(|text| toml::from_str(&text).ok()) {
            Some(Heading { id, format }) if id == cluster.spec().id && format > Formats::KNOWN.newest => {
                Formats::KNOWN.check(format).map_err(|unknown| anyhow!("the cluster {unknown}"))
            }
            _ => Ok(()),
        }
    }

    /// The config that was last saved, unless it is missing or damaged.
    pub fn saved(&self) -> Option<Topology> {
        has_checksum(&self.latest).then(|| read_cluster_file(&self.latest).ok())?
    }

    /// Replaces the saved config atomically, unless the files are as recent. Fails unless they then know of every move
    /// that `config` knows of.
    pub fn update(&self, config: &Topology) -> Result<()> {
        let files = [read_cluster_file(&self.cluster_file).ok(), self.saved()];
        let [given, saved] = files.map(|file| file.filter(|file| file.salt() == config.salt()));
        // An earlier attempt may have failed after its rename.
        if saved.is_some() && !given.as_ref().is_some_and(|given| given.knows_moves_of(config)) {
            let synced = self.folder().and_then(|folder| folder.sync_all());
            synced.with_context(|| format!("cannot sync the folder of {}", self.latest.display()))?;
        }
        let recorded = [given, saved].into_iter().flatten().max_by_key(Topology::epoch);
        if recorded.as_ref().is_some_and(|recorded| recorded.epoch() >= config.epoch()) {
            return Ok(());
        }
        let saved = self.save(config).with_context(|| format!("cannot write {}", self.latest.display()));
        if recorded.is_some_and(|recorded| recorded.knows_moves_of(config)) { Ok(()) } else { saved }
    }

    fn save(&self, config: &Topology) -> Result<()> {
        let folder = self.folder()?;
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

    fn folder(&self) -> std::io::Result<File> {
        File::open(self.latest.parent().expect("the path is absolute"))
    }
}

/// Reads a cluster file, or a saved config.
pub fn read_cluster_file(file: &Path) -> Result<Topology> {
    let text = fs::read_to_string(file)?;
    // A comment in an operator's own file is never a setting, however it begins.
    let text = if text.starts_with(CHECKSUM_LINE) { text.replace(&format!("\n{MARK}"), "\n") } else { text };
    let spec = toml::from_str(&text).map_err(|error: toml::de::Error| {
        let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
        anyhow!("line {line}: {}", error.message().replace('\n', "; "))
    })?;
    Ok(Topology::new(spec)?)
}

#[cfg(test)]
mod tests {

    use liana_model::cluster::{ClusterSpec, Edit, Loads, Policy, Survive};

    use super::*;

    fn first_spec(format: Format) -> ClusterSpec {
        ClusterSpec { shards: 30, format, ..ClusterSpec::uniform(3, 13, 3, Survive::Region) }
    }

    fn record_in(folder: &Path, first: &ClusterSpec) -> ConfigRecord {
        let file = folder.join("cluster.toml");
        fs::write(&file, toml::to_string(first).unwrap()).unwrap();
        ConfigRecord::locate(&file, None, "leader", &folder.join("data")).unwrap().unwrap()
    }

    #[test]
    fn a_record_loses_nothing_whether_or_not_its_lines_are_marked() {
        let mut spec = ClusterSpec { cell_size: Some(4), ..first_spec(Format::FLEET) };
        (spec.nodes[0].weight, spec.nodes[15].seat) = (Some(50), true);
        let folder = tempfile::tempdir().unwrap();
        let record = record_in(folder.path(), &spec);
        let edits = [
            Edit::Policy(Policy { balancing_paused: true, ..Policy::default() }),
            Edit::Away(1, 1000),
            Edit::HasRoom(2, false),
            Edit::Measured(Loads { bytes: vec![1; 31], misses: Vec::new() }),
        ];
        let config = Topology::new(spec).unwrap().edited(&edits).unwrap().unwrap();
        record.update(&config).unwrap();
        assert_eq!(record.saved().unwrap().spec(), config.spec());

        let marked = toml::to_string(config.spec()).unwrap().replace("\nweight", "\n#11 weight");
        assert!(marked.contains(MARK));
        fs::write(&record.latest, with_checksum(&marked)).unwrap();
        assert_eq!(record.saved().unwrap().spec(), config.spec());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_record_does_not_count_while_its_folder_cannot_be_synced() {
        use std::os::fd::AsRawFd;

        let (folder, spec) = (tempfile::tempdir().unwrap(), first_spec(Formats::KNOWN.newest));
        let record = record_in(folder.path(), &spec);
        let config = Topology::new(spec).unwrap().edited(&[Edit::Away(1, 1000)]).unwrap().unwrap();
        record.update(&config).unwrap();
        fs::remove_file(&record.cluster_file).unwrap();
        record.update(&config).unwrap();

        // The same file, in a folder that refuses syncs.
        let file = File::open(&record.latest).unwrap();
        let unsynced =
            ConfigRecord { latest: format!("/proc/self/fd/{}", file.as_raw_fd()).into(), ..record };
        assert!(unsynced.saved().is_some() && unsynced.update(&config).is_err());
    }

    #[test]
    fn a_record_of_a_later_format_is_refused_whatever_its_keys_unless_it_is_damaged_or_another_clusters() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), first_spec(Format::FLEET));
        let (record, cluster) = (record_in(folder.path(), &spec), Topology::new(spec).unwrap());
        let check = |text: String| {
            fs::write(&record.latest, text).unwrap();
            record.check_format(&cluster)
        };
        let later = |id| with_checksum(&format!("id = '{id}'\nformat = 99\nunheard_of = 1\n"));
        assert!(check(later("uniform")).unwrap_err().to_string().contains("the cluster is in format 99"));
        assert!(check(later("other")).is_ok() && check(later("uniform").replace("99", "98")).is_ok());
    }
}
