//! `liana reconfigure add-region`: the flags that describe a region, and the edits that add it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use liana_model::cluster::{Edit, Machine, NodeSpec, Role, Topology};

use super::names::find_region;

#[derive(clap::Args)]
pub struct NewRegion {
    /// The region's name. A retired region may be added again
    pub name: String,
    /// A leader's machine, as for `liana init`. Repeat this for each leader
    #[arg(long = "leader", value_name = "HOST[:PORT][/ZONE]", required_unless_present = "nodes")]
    leaders: Vec<Machine>,
    /// A follower's machine. Repeat this for each follower
    #[arg(long = "follower", value_name = "HOST[:PORT][/ZONE]", required_unless_present = "nodes")]
    followers: Vec<Machine>,
    /// Take the nodes from this file instead, which has a cluster file's node table for each
    #[arg(long, value_name = "FILE", conflicts_with_all = ["leaders", "followers"])]
    nodes: Option<PathBuf>,
    /// The round-trip time to each of the other regions, such as virginia=65,frankfurt=140
    #[arg(long, value_name = "REGION=MS,...", value_delimiter = ',', required = true, value_parser = parse_round_trip)]
    rtt: Vec<(String, f64)>,
    /// Where to write the cluster file that the nodes start with [default: NAME.toml]
    #[arg(long, value_name = "FILE")]
    pub write: Option<PathBuf>,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeFile {
    node: Vec<NodeSpec>,
}

fn parse_round_trip(text: &str) -> Result<(String, f64), &'static str> {
    let parts = text.split_once('=').and_then(|(region, ms)| Some((region.to_owned(), ms.parse().ok()?)));
    parts.ok_or("write each round trip as REGION=MILLISECONDS")
}

impl NewRegion {
    /// If the region already has these nodes, the command is being run again, and only the round trips can change.
    pub fn edits(&self, config: &Topology) -> Result<Vec<Edit>> {
        let name = &self.name;
        let round_trip = |(region, ms): &(String, f64)| Ok((find_region(region, config)?, *ms));
        let region = Edit::AddRegion(name.clone(), self.rtt.iter().map(round_trip).collect::<Result<_>>()?);
        let nodes = match &self.nodes {
            Some(file) => read_nodes(file).with_context(|| format!("cannot read {}", file.display()))?,
            None => self.nodes_on_machines(config),
        };
        ensure!(nodes.iter().all(|node| node.region == *name), "every node must be in the region {name}");
        if config.find_region(name.as_bytes()).is_none() {
            return Ok([region].into_iter().chain(nodes.into_iter().map(Edit::Add)).collect());
        }
        let is_there =
            |node: &NodeSpec| config.present_nodes().any(|it| it.region == *name && it.http == node.http);
        ensure!(
            nodes.iter().all(is_there),
            "{name} is already a region; add nodes to it with: liana reconfigure add"
        );
        Ok(vec![region])
    }

    /// The nodes are numbered after those that the region had before it was retired, since no name is used twice.
    fn nodes_on_machines(&self, config: &Topology) -> Vec<NodeSpec> {
        let mut nodes = Vec::new();
        for (role, machines) in [(Role::Leader, &self.leaders), (Role::Follower, &self.followers)] {
            let used = config.nodes().iter().filter(|node| node.region == self.name && node.role == role);
            nodes.extend(machines.iter().zip(used.count() + 1..).map(|(it, n)| it.node(&self.name, role, n)));
        }
        let mut all: Vec<_> = config.present_nodes().chain(&nodes).cloned().collect();
        for node in &mut nodes {
            node.cluster_client = node.usual_cluster_client(&all);
            all.push(node.clone());
        }
        nodes
    }
}

fn read_nodes(file: &Path) -> Result<Vec<NodeSpec>> {
    Ok(toml::from_str::<NodeFile>(&std::fs::read_to_string(file)?)?.node)
}
