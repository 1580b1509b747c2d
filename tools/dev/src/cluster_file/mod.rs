//! The flags that `liana init` and `liana dev` share, and the cluster file that results from them.

pub mod round_trips;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role, Survive};
use liana_model::format::{Format, Formats};

/// How a cluster divides and replicates its data.
#[derive(Debug, clap::Args)]
pub struct ReplicationArgs {
    /// The largest failure that the cluster survives and still takes writes [default: region with three regions or
    /// more, else node]
    #[arg(long, value_name = "region|node|nothing")]
    survive: Option<Survive>,
    /// Copies of each shard in each region
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=3))]
    copies: u8,
    /// Another number of copies for one region. Repeat the flag for each
    #[arg(long, value_name = "REGION=N", value_parser = parse_region_copies)]
    region_copies: Vec<(String, usize)>,
    /// The number of shards, which cannot be changed later [default: for `init`, enough for a tenfold growth, and at
    /// least about 256; for `dev`, four for each leader]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// How many regions to divide the shards among, so that a region which is added later has shards of its own
    /// [default: at least 5 for `init` without --shards, and otherwise the number of regions]
    #[arg(long, value_name = "N")]
    planned_regions: Option<usize>,
    /// A JSON file with a square array of round-trip times in ms, in the order of the regions [default: realistic
    /// figures]
    #[arg(long, value_name = "FILE")]
    rtt: Option<PathBuf>,
    /// How long a node must be away before restarted voters stop waiting for it, and its votes lapse
    #[arg(long, value_name = "DURATION|off", default_value = "off")]
    forget_after: liana_admin::ForgetAfter,
    /// The format of a new cluster. An older one lets an older release run it too [default: the newest]
    #[arg(long, value_name = "N", value_parser = parse_format)]
    format: Option<Format>,
}

fn parse_format(text: &str) -> Result<Format, String> {
    let format = text.parse().ok().map(Format).filter(|&format| Formats::KNOWN.contains(format));
    format.ok_or_else(|| format!("this program knows only {}", Formats::KNOWN.in_words()))
}

fn parse_region_copies(text: &str) -> Result<(String, usize), &'static str> {
    let parsed =
        text.split_once('=').and_then(|(region, copies)| Some((region.into(), copies.parse().ok()?)));
    let is_in_range = |(_, copies): &(String, usize)| (1..=ClusterSpec::MAX_COPIES).contains(copies);
    parsed.filter(is_in_range).ok_or("it must be a region and a number from 1 to 3, such as oregon=2")
}

impl ReplicationArgs {
    /// The fewest leaders that would do for any of that many regions.
    pub fn leaders_needed(&self, regions: usize) -> usize {
        let most = self.region_copies.iter().map(|&(_, copies)| copies).fold(self.copies.into(), usize::max);
        self.survive(regions).leaders_needed(most)
    }

    pub fn sets_shards(&self) -> bool {
        self.shards.is_some()
    }

    fn survive(&self, regions: usize) -> Survive {
        self.survive.unwrap_or(if regions >= 3 { Survive::Region } else { Survive::Node })
    }

    /// Builds and validates the config of a new cluster. `default_shards` is called with the number of regions, and
    /// the nodes.
    pub fn cluster(
        &self,
        regions: Vec<String>,
        nodes: Vec<NodeSpec>,
        default_shards: fn(usize, &[NodeSpec]) -> u16,
    ) -> Result<ClusterSpec> {
        let planned = self.planned_regions.unwrap_or(regions.len());
        let cluster = ClusterSpec {
            id: format!("{:016x}", rand::random::<u64>()),
            format: self.format.unwrap_or(Formats::KNOWN.newest),
            survive: self.survive(regions.len()),
            shards: self.shards.unwrap_or_else(|| default_shards(planned, &nodes)),
            copies: self.copies.into(),
            region_copies: self.region_copies.iter().cloned().collect(),
            cell_size: None,
            rtt_ms: match &self.rtt {
                Some(file) => round_trips::read(file)?,
                None => round_trips::realistic(&regions),
            },
            regions,
            planned_regions: self.planned_regions,
            controller: liana_model::cluster::Policy {
                forget_after_seconds: self.forget_after.seconds,
                ..Default::default()
            },
            nodes,
            changes: None,
        };
        cluster.validate()?;
        // A fault's target may be a region or a node, so no name may be both.
        for NodeSpec { name, .. } in &cluster.nodes {
            ensure!(!cluster.regions.contains(name), "'{name}' would name both a region and a node");
        }
        self.forget_after.warn();
        Ok(cluster)
    }
}

/// Describes the node `REGION-ROLE-NUMBER`. Its `service` address is for other nodes if it is a leader, and for
/// clients if it is a follower.
pub fn node(region: &str, role: Role, number: usize, service: String, http: String) -> NodeSpec {
    NodeSpec::new(format!("{region}-{}-{number}", role.as_str()), role, region, service, http)
}

/// Writes a new cluster file. It never replaces an existing file, because nodes refuse disks that have another cluster
/// id.
pub fn save(cluster: &ClusterSpec, path: &Path) -> Result<()> {
    let text = toml::to_string(cluster)?;
    let write = |mut file: File| file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    File::create_new(path).and_then(write).with_context(|| format!("cannot write {}", path.display()))
}
