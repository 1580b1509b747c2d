//! What an operator can ask for.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use liana_model::cluster::{Edit, NodeSpec, Role, Topology};
use liana_model::{RegionId, ShardId};

#[derive(clap::Subcommand)]
pub enum Wish {
    /// Add a node and give it its share of replicas, or change a node's addresses
    Add(Newcomer),
    /// Move the nodes' replicas to others, and then let them go. They need not be running
    Remove {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Have these shards led from a region. LOCATE gives an id's shard
    Home {
        region: String,
        #[arg(required = true)]
        shards: Vec<ShardId>,
    },
    /// Move a region's homes and votes elsewhere. It keeps its copies
    Drain { region: String },
    /// Give a drained region its homes and votes back
    Undrain { region: String },
    /// Finish whatever was begun
    Resume,
    /// Print the present shape, as a cluster file
    File,
}

#[derive(clap::Args)]
pub struct Newcomer {
    name: String,
    #[arg(long, value_name = "leader|follower")]
    role: Role,
    /// One of the cluster's regions
    #[arg(long)]
    region: String,
    /// Where other nodes reach a leader, or clients a follower
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Where it serves its metrics and probes, and a follower the console
    #[arg(long, value_name = "HOST:PORT")]
    http: String,
    /// Where Redis Cluster clients reach a follower [default: four ports above --address, or the next that is free]
    #[arg(long, value_name = "HOST:PORT")]
    cluster_address: Option<String>,
    /// Where a leader listens, if a proxy or NAT stands between
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Remove this node in the same step, whether it is running or gone for good
    #[arg(long, value_name = "NODE")]
    replace: Option<String>,
    /// Where to write the cluster file that the node starts with [default: NAME.toml]
    #[arg(long, value_name = "FILE")]
    write: Option<PathBuf>,
}

impl Wish {
    pub fn edits(&self, shape: &Topology) -> Result<Vec<Edit>> {
        let remove = |name: &String| {
            shape.find_node(name).map(Edit::Remove).with_context(|| format!("there is no node '{name}'"))
        };
        match self {
            Wish::Add(new) => {
                let is_new_name = new.replace.as_ref() != Some(&new.name);
                ensure!(is_new_name, "a node cannot replace itself; give the new one a new name");
                [Ok(Edit::Add(new.spec(shape)))].into_iter().chain(new.replace.iter().map(remove)).collect()
            }
            Wish::Remove { nodes } => nodes.iter().map(remove).collect(),
            Wish::Home { region, shards } => {
                let (region, last) = (find_region(region, shape)?, shape.catalog_shard());
                ensure!(shards.iter().all(|&shard| shard <= last), "shards are numbered from 0 to {last}");
                Ok(shards.iter().map(|&shard| Edit::Home(shard, region)).collect())
            }
            Wish::Drain { region } => Ok(vec![Edit::Drain(find_region(region, shape)?)]),
            Wish::Undrain { region } => Ok(vec![Edit::Undrain(find_region(region, shape)?)]),
            Wish::Resume | Wish::File => Ok(Vec::new()),
        }
    }

    /// A new node needs a cluster file that names it.
    pub fn hand_out(&self, shape: &Topology) -> Result<()> {
        let Wish::Add(Newcomer { name, write, .. }) = self else { return Ok(()) };
        let path = write.clone().unwrap_or_else(|| format!("{name}.toml").into());
        std::fs::write(&path, toml::to_string(shape.spec())?)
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

impl Newcomer {
    fn spec(&self, shape: &Topology) -> NodeSpec {
        let (name, service, http) = (self.name.clone(), self.address.clone(), self.http.clone());
        let node = NodeSpec {
            peer_listen: self.listen.clone(),
            ..NodeSpec::new(name, self.role, &self.region, service, http)
        };
        let cluster_client =
            self.cluster_address.clone().or_else(|| node.usual_cluster_client(shape.nodes()));
        NodeSpec { cluster_client, ..node }
    }
}

fn find_region(name: &str, shape: &Topology) -> Result<RegionId> {
    shape
        .find_region(name.as_bytes())
        .with_context(|| format!("'{name}' is not one of the regions: {}", shape.regions().join(", ")))
}
