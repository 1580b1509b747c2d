//! The changes that an operator can request, and their translation into edits of the cluster config.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use liana_model::cluster::{Edit, NodeSpec, Role, Topology};
use liana_model::{RegionId, ShardId};

#[derive(clap::Subcommand)]
pub enum Request {
    /// Add a node and give it its share of replicas, or change a node's addresses
    Add(NewNode),
    /// Move the nodes' replicas to other nodes, and then remove them. The nodes need not be running
    Remove {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Make a region the home of these shards, so that their primaries run there. LOCATE gives an id's shard
    Home {
        region: String,
        #[arg(required = true)]
        shards: Vec<ShardId>,
    },
    /// Move a region's primaries and voters to other regions. The region keeps its copies, and still serves reads
    Drain { region: String },
    /// Move primaries and voters back to a drained region
    Undrain { region: String },
    /// Finish a change that was interrupted, or recorded with --no-wait
    Resume,
    /// Print the current cluster config, as a cluster file
    File,
}

#[derive(clap::Args)]
pub struct NewNode {
    /// The node's name, which must never have been used in this cluster unless you are changing its addresses
    name: String,
    /// A leader stores replicas; a follower caches them and serves clients
    #[arg(long, value_name = "leader|follower")]
    role: Role,
    /// One of the cluster's regions
    #[arg(long)]
    region: String,
    /// The address at which other nodes reach a leader, or at which clients reach a follower
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The HTTP address, for metrics and health probes, and on a follower for the console
    #[arg(long, value_name = "HOST:PORT")]
    http: String,
    /// Where Redis Cluster clients reach a follower [default: four ports above --address, or the next that is free]
    #[arg(long, value_name = "HOST:PORT")]
    cluster_address: Option<String>,
    /// The address on which a leader listens, if it is behind a proxy or NAT
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Remove this node in the same step. It need not be running
    #[arg(long, value_name = "NODE")]
    replace: Option<String>,
    /// Where to write the cluster file that the node starts with [default: NAME.toml]
    #[arg(long, value_name = "FILE")]
    write: Option<PathBuf>,
}

impl Request {
    pub fn edits(&self, config: &Topology) -> Result<Vec<Edit>> {
        let remove = |name: &String| {
            config.find_node(name).map(Edit::Remove).with_context(|| format!("there is no node '{name}'"))
        };
        match self {
            Request::Add(new) => {
                let is_new_name = new.replace.as_ref() != Some(&new.name);
                ensure!(is_new_name, "a node cannot replace itself; give the new one a new name");
                let mut edits = vec![Edit::Add(new.spec(config))];
                if let Some(old) = &new.replace {
                    edits.push(remove(old)?);
                }
                Ok(edits)
            }
            Request::Remove { nodes } => nodes.iter().map(remove).collect(),
            Request::Home { region, shards } => {
                let region = find_region(region, config)?;
                let last = config.catalog_shard();
                ensure!(shards.iter().all(|&shard| shard <= last), "shards are numbered from 0 to {last}");
                Ok(shards.iter().map(|&shard| Edit::Home(shard, region)).collect())
            }
            Request::Drain { region } => Ok(vec![Edit::Drain(find_region(region, config)?)]),
            Request::Undrain { region } => Ok(vec![Edit::Undrain(find_region(region, config)?)]),
            Request::Resume | Request::File => Ok(Vec::new()),
        }
    }

    /// Writes a cluster file for a node that has been added, since a node cannot start from a file that lacks it.
    pub fn write_cluster_file(&self, config: &Topology) -> Result<()> {
        let Request::Add(NewNode { name, write, .. }) = self else { return Ok(()) };
        let path = write.clone().unwrap_or_else(|| format!("{name}.toml").into());
        std::fs::write(&path, toml::to_string(config.spec())?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let file = path.display();
        println!(
            "Start or restart it with: liana serve --cluster {file} --node {name} --data DIR --keys KEYS"
        );
        println!(
            "If the cluster has keys, a new node or host first needs: liana keys node {name} --cluster {file}"
        );
        Ok(())
    }
}

impl NewNode {
    fn spec(&self, config: &Topology) -> NodeSpec {
        let node = NodeSpec {
            peer_listen: self.listen.clone(),
            ..NodeSpec::new(
                self.name.clone(),
                self.role,
                &self.region,
                self.address.clone(),
                self.http.clone(),
            )
        };
        let cluster_client =
            self.cluster_address.clone().or_else(|| node.usual_cluster_client(config.nodes()));
        NodeSpec { cluster_client, ..node }
    }
}

fn find_region(name: &str, config: &Topology) -> Result<RegionId> {
    config
        .find_region(name.as_bytes())
        .with_context(|| format!("'{name}' is not one of the regions: {}", config.regions().join(", ")))
}
