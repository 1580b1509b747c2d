//! The changes that an operator can request, and their translation into edits of the cluster config.

use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use liana_model::cluster::{Edit, NodeSpec, Policy, Role, Survive, Topology, host_and_port};
use liana_model::{RegionId, ShardId};

use super::names::{find_node, find_region};
use super::new_region::NewRegion;
use super::standalone;
use anyhow::Context;

#[derive(clap::Subcommand)]
pub enum Request {
    /// Add a node and give it its share of replicas, or change a node's addresses
    Add(NewNode),
    /// Move the nodes' replicas to other nodes, and then remove them. The nodes need not be running
    Remove {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Say that nodes are gone for good, so that restarted voters stop waiting for them. If those voters' disks have been
    /// rolled back, acknowledged writes will be lost
    Excuse {
        #[arg(required_unless_present = "absent")]
        nodes: Vec<String>,
        /// Excuse every node that restarted voters would wait for, and that does not answer now
        #[arg(long, conflicts_with = "nodes")]
        absent: bool,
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
    /// Add a region with its nodes, copy every shard to it, and make it home to its share of the shards
    AddRegion(NewRegion),
    /// Move a region's homes and voters to other regions, and remove all of its nodes. They need not be running
    RetireRegion { region: String },
    /// Change the largest failure that the cluster survives and still takes writes
    Survive {
        #[arg(value_name = "region|node")]
        failure: Survive,
    },
    /// Change the number of copies of each shard in every region, or only in the regions that are named
    Copies {
        #[arg(value_name = "1|2|3")]
        copies: usize,
        regions: Vec<String>,
    },
    /// Say which zone these leaders are in, and move apart the copies that share a zone
    Zone {
        zone: String,
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Give these leaders a share of their region's work that is in proportion to WEIGHT. The default is 100
    Weight {
        #[arg(value_parser = clap::value_parser!(u16).range(1..))]
        weight: u16,
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Move one replica to another leader of its region, and keep balancing from moving it again. If that leader has the
    /// shard too, the two exchange their ranks, and with them the misses and the primary
    Move { shard: ShardId, from: String, to: String },
    /// Let balancing move these shards again
    Unpin {
        #[arg(required = true)]
        shards: Vec<ShardId>,
    },
    /// Pause or resume the balancing of the leaders' work. Repairs go on
    Balancing {
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        is_on: bool,
    },
    /// Set how long a leader must be away before its replicas are rebuilt elsewhere. The default is 5m
    RepairAfter {
        #[arg(value_name = "DURATION", value_parser = parse_seconds)]
        seconds: u32,
    },
    /// Set how long the leaders' measured work must be uneven before shards move. The default is 10m
    BalanceAfter {
        #[arg(value_name = "DURATION", value_parser = parse_seconds)]
        seconds: u32,
    },
    /// Set how long a node must be away before restarted voters stop waiting for it, and its votes lapse. The default is off
    #[command(long_flag = "forget-after")]
    ForgetAfter {
        #[arg(value_name = "DURATION|off")]
        time: crate::ForgetAfter,
    },
    /// Give a standalone server the address at which other machines reach it, so that they can join it
    Advertise { host: String },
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
    /// A leader's availability zone or rack. Copies of a shard go to different zones where there is a choice
    #[arg(long)]
    zone: Option<String>,
    /// A leader's machine, if --address does not identify it. Copies of a shard never share a machine
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// A leader's share of its region's work is in proportion to this [default: 100]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    weight: Option<u16>,
    /// Make the follower a seat, which an autoscaler may start and stop with no further command
    #[arg(long)]
    seat: bool,
    /// Remove this node in the same step. It need not be running
    #[arg(long, value_name = "NODE")]
    replace: Option<String>,
    /// Where to write the cluster file that the node starts with [default: NAME.toml]
    #[arg(long, value_name = "FILE")]
    write: Option<PathBuf>,
}

pub(crate) fn parse_seconds(text: &str) -> Result<u32> {
    u32::try_from(humantime::parse_duration(text)?.as_secs()).context("that is too long")
}

fn check_shards(shards: &[ShardId], config: &Topology) -> Result<()> {
    let last = config.catalog_shard();
    ensure!(shards.iter().all(|&shard| shard <= last), "shards are numbered from 0 to {last}");
    Ok(())
}

impl Request {
    /// A mere setting neither waits for any move, nor releases a change that was recorded with `--no-wait`.
    pub fn moves_shards(&self) -> bool {
        use Request::*;
        !matches!(
            self,
            Unpin { .. } | Balancing { .. } | RepairAfter { .. } | BalanceAfter { .. } | ForgetAfter { .. }
        )
    }

    /// Whether the change is unfinished until the leaders that were added have been started.
    pub fn awaits_new_leaders(&self) -> bool {
        matches!(
            self,
            Request::Add(NewNode { role: Role::Leader, .. }) | Request::AddRegion(_) | Request::Resume
        )
    }

    pub fn edits(&self, config: &Topology) -> Result<Vec<Edit>> {
        let remove = |name: &String| find_node(name, config).map(Edit::Remove);
        let policy = config.spec().controller;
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
                check_shards(shards, config)?;
                Ok(shards.iter().map(|&shard| Edit::Home(shard, region)).collect())
            }
            Request::Drain { region } => Ok(vec![Edit::Drain(find_region(region, config)?)]),
            Request::Undrain { region } => Ok(vec![Edit::Undrain(find_region(region, config)?)]),
            Request::AddRegion(new) => new.edits(config),
            Request::RetireRegion { region } => {
                // A region that is already retired is found too, so that the command can be run again.
                let known = config.regions().iter().position(|name| name == region);
                let region = known.map_or_else(|| find_region(region, config), |id| Ok(id as RegionId))?;
                Ok(vec![Edit::RetireRegion(region)])
            }
            Request::Survive { failure } => Ok(vec![Edit::Survive(*failure)]),
            Request::Copies { copies, regions } if regions.is_empty() => Ok(vec![Edit::Copies(*copies)]),
            Request::Copies { copies, regions } => regions
                .iter()
                .map(|name| Ok(Edit::RegionCopies(find_region(name, config)?, *copies)))
                .collect(),
            Request::Zone { zone, nodes } => {
                let in_zone =
                    |id| Edit::Add(NodeSpec { zone: Some(zone.clone()), ..config.node(id).clone() });
                nodes.iter().map(|name| find_node(name, config).map(in_zone)).collect()
            }
            Request::Weight { weight, nodes } => {
                let weighted = |id| Edit::Add(NodeSpec { weight: Some(*weight), ..config.node(id).clone() });
                nodes.iter().map(|name| find_node(name, config).map(weighted)).collect()
            }
            &Request::Move { shard, ref from, ref to } => {
                check_shards(&[shard], config)?;
                Ok(vec![Edit::Move { shard, from: find_node(from, config)?, to: find_node(to, config)? }])
            }
            Request::Unpin { shards } => {
                check_shards(shards, config)?;
                Ok(shards.iter().copied().map(Edit::Unpin).collect())
            }
            Request::Balancing { is_on } => {
                Ok(vec![Edit::Policy(Policy { balancing_paused: !is_on, ..policy })])
            }
            &Request::RepairAfter { seconds } => {
                Ok(vec![Edit::Policy(Policy { repair_after_seconds: Some(seconds), ..policy })])
            }
            &Request::BalanceAfter { seconds } => {
                Ok(vec![Edit::Policy(Policy { balance_after_seconds: Some(seconds), ..policy })])
            }
            Request::ForgetAfter { time } => {
                Ok(vec![Edit::Policy(Policy { forget_after_seconds: time.seconds, ..policy })])
            }
            Request::Advertise { host } => standalone::advertise(host, config),
            Request::Resume | Request::File | Request::Excuse { .. } => Ok(Vec::new()),
        }
    }

    /// Where the cluster file of the nodes that are added goes.
    fn file_for_new_nodes(&self) -> Option<PathBuf> {
        let (Request::Add(NewNode { name, write, .. }) | Request::AddRegion(NewRegion { name, write, .. })) =
            self
        else {
            return None;
        };
        Some(write.clone().unwrap_or_else(|| format!("{name}.toml").into()))
    }

    /// Fails if that file cannot be written, and leaves it as it was. A leader that is added and never started holds up the
    /// cluster after a power cut.
    pub fn check_cluster_file(&self) -> Result<()> {
        let Some(path) = self.file_for_new_nodes() else { return Ok(()) };
        let tried = match File::create_new(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                File::options().append(true).open(&path).map(drop)
            }
            created => created.and_then(|_| std::fs::remove_file(&path)),
        };
        tried.with_context(|| format!("cannot write {}; name another file with --write", path.display()))
    }

    /// Writes a cluster file for the nodes that have been added, since a node cannot start from a file that lacks it.
    pub fn write_cluster_file(&self, config: &Topology) -> Result<()> {
        let Some(path) = self.file_for_new_nodes() else { return Ok(()) };
        let is_new = |node: &&NodeSpec| match self {
            Request::AddRegion(region) => node.region == region.name,
            _ => matches!(self, Request::Add(new) if new.name == node.name),
        };
        let nodes = config.present_nodes().filter(is_new).map(|node| &node.name);
        std::fs::write(&path, toml::to_string(config.spec())?).with_context(|| {
            format!(
                "the change has been recorded, but {} cannot be written; run this command again with another --write",
                path.display()
            )
        })?;
        let file = path.display();
        for name in nodes {
            println!(
                "Start or restart {name} with: liana serve --cluster {file} --node {name} --data DIR --keys KEYS"
            );
            println!(
                "If the cluster has keys, a new node or host first needs: liana keys node {name} --cluster {file}"
            );
        }
        Ok(())
    }
}

impl NewNode {
    /// A node that the config has already keeps every setting that the command does not name.
    fn spec(&self, config: &Topology) -> NodeSpec {
        let old = config.find_node(&self.name).map(|id| config.node(id));
        let named = NodeSpec::new(
            self.name.clone(),
            self.role,
            &self.region,
            self.address.clone(),
            self.http.clone(),
        );
        let chosen_cluster_client = || {
            let old = old.filter(|old| old.cluster_client != old.usual_cluster_client(config.nodes()))?;
            Some(self.carry_over(old.cluster_client.as_ref()?, old))
        };
        let cluster_client = self.cluster_address.clone().or_else(chosen_cluster_client);
        // Every field is listed, so that a new one cannot be left out.
        NodeSpec {
            cluster_client: cluster_client.or_else(|| named.usual_cluster_client(config.nodes())),
            peer_listen: self
                .listen
                .clone()
                .or_else(|| Some(self.carry_over(old?.peer_listen.as_ref()?, old?))),
            zone: self.zone.clone().or_else(|| old?.zone.clone()),
            host: self.host.clone().or_else(|| old?.host.clone()),
            weight: self.weight.or_else(|| old?.weight),
            seat: self.seat || old.is_some_and(|old| old.seat),
            name: named.name,
            role: named.role,
            region: named.region,
            peer: named.peer,
            client: named.client,
            http: named.http,
        }
    }

    /// A further address of the `old` node. If it shared the host of the main one, it moves with that, and keeps its port.
    fn carry_over(&self, address: &str, old: &NodeSpec) -> String {
        let (host, port) = host_and_port(address);
        let shared_host = old.peer.iter().chain(&old.client).any(|main| host_and_port(main).0 == host);
        match self.address.rsplit_once(':') {
            Some((new_host, _)) if shared_host => format!("{new_host}:{port}"),
            _ => address.to_owned(),
        }
    }
}
