//! `liana init`: writes the cluster file and the keys for a cluster on real machines.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, ensure};
use liana_model::cluster::{ClusterSpec, Machine, NodeSpec, Role};
use liana_security::KeyFolder;

use crate::cluster_file::{self, ReplicationArgs};

/// The arguments of `liana init`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The file to write
    #[arg(long, value_name = "FILE", default_value = "cluster.toml")]
    cluster: PathBuf,
    /// A leader's machine. Other nodes connect to PORT (default 7381), and HTTP is on PORT + 1. Copies of a shard go
    /// to different hosts, and to different zones where there is a choice. Repeat this for each leader
    #[arg(long = "leader", value_name = "REGION=HOST[:PORT][/ZONE]", required = true)]
    leaders: Vec<MachineInRegion>,
    /// A follower's machine. Clients connect to PORT (default 7379), HTTP is on PORT + 1, and Redis Cluster clients
    /// use PORT + 4 or the next free port. Repeat this for each follower
    #[arg(long = "follower", value_name = "REGION=HOST[:PORT]", required = true)]
    followers: Vec<MachineInRegion>,
    /// The machine of a seat, which is a follower that an autoscaler may start and stop. Repeat this for each seat, as the shell does
    /// with --seat=eu=eu-seat-{1..20}
    #[arg(long = "seat", value_name = "REGION=HOST[:PORT]")]
    seats: Vec<MachineInRegion>,
    /// Create no keys: the cluster will have neither TLS nor passwords
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    replication: ReplicationArgs,
}

#[derive(Clone, Debug)]
struct MachineInRegion {
    region: String,
    machine: Machine,
}

impl FromStr for MachineInRegion {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (region, machine) = text.split_once('=').ok_or("write it as REGION=HOST or REGION=HOST:PORT")?;
        Ok(MachineInRegion { region: region.to_owned(), machine: machine.parse()? })
    }
}

/// Writes the files, and prints the passwords and the commands that start the cluster.
pub fn run(args: Args) -> Result<()> {
    let file = args.cluster.display();
    ensure!(!args.cluster.exists(), "{file} already exists; name another file with --cluster");
    let cluster = args.cluster_spec()?;
    let keys = KeyFolder::beside(&args.cluster);
    let folder = keys.0.display();
    ensure!(args.insecure || !keys.0.exists(), "{folder} already exists; name another file with --cluster");
    cluster_file::save(&cluster, &args.cluster)?;

    let security = if args.insecure {
        println!("Wrote {file}. Copy it to every machine, and run there:\n");
        "--insecure".to_owned()
    } else {
        let passwords = keys.create(&cluster).inspect_err(|_| _ = std::fs::remove_file(&args.cluster))?;
        println!(
            "Wrote {file} and {folder}. These users' passwords are not stored anywhere, so save them now:\n"
        );
        passwords.iter().for_each(|(role, password)| println!("  {:6} {password}", role.as_str()));
        println!(
            "\nClients need ca.pem. Copy {file}, ca.pem, ca.crl, users.toml and the node's own file (never ca.key)"
        );
        println!("to every machine, and run there:\n");
        format!("--keys {folder}")
    };
    for node @ NodeSpec { name, .. } in &cluster.nodes {
        println!(
            "liana serve --cluster {file} --node {name} --data liana-data/{name} {security}  # on {}",
            node.host()
        );
    }
    println!("\nThe nodes then wait until you initialize the cluster, once, from this machine:\n");
    println!("liana bootstrap --cluster {file}");
    if cluster.copies == 1 && cluster.region_copies.is_empty() {
        println!("\nWe recommend --copies 2, which needs two leaders in each region.");
        println!("With one copy, a leader that stalls or restarts makes its region's cache misses late.");
    }
    Ok(())
}

impl Args {
    /// Builds the cluster config. The nodes are in the order of the flags, leaders first, and the regions are in the
    /// order of their first nodes.
    fn cluster_spec(&self) -> Result<ClusterSpec> {
        let mut regions = Vec::new();
        for machine in self.leaders.iter().chain(&self.followers) {
            if !regions.contains(&machine.region) {
                regions.push(machine.region.clone());
            }
        }
        let leaders =
            numbered(&self.leaders).map(|(it, number)| it.machine.node(&it.region, Role::Leader, number));
        let followers =
            numbered(&self.followers).map(|(it, number)| it.machine.node(&it.region, Role::Follower, number));
        let seats = numbered(&self.seats).map(|(it, number)| it.machine.seat(&it.region, number));
        let mut nodes: Vec<_> = leaders.chain(followers).chain(seats).collect();
        for index in 0..nodes.len() {
            nodes[index].cluster_client = nodes[index].usual_cluster_client(&nodes);
        }
        let mut cluster = self.replication.cluster(regions, nodes, ClusterSpec::shards_for_growth)?;
        if !self.replication.sets_shards() && cluster.regions.len() < ClusterSpec::USUAL_PLAN {
            cluster.planned_regions.get_or_insert(ClusterSpec::USUAL_PLAN);
        }
        Ok(cluster)
    }
}

/// Numbers each region's machines from 1.
fn numbered(machines: &[MachineInRegion]) -> impl Iterator<Item = (&MachineInRegion, usize)> {
    let in_region =
        |index: usize| machines[..=index].iter().filter(|it| it.region == machines[index].region).count();
    machines.iter().enumerate().map(move |(index, machine)| (machine, in_region(index)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_cluster_has_shards_for_ten_times_its_leaders() {
        let shards = |regions, leaders| {
            let nodes =
                ClusterSpec::uniform(regions, leaders, 1, liana_model::cluster::Survive::Nothing).nodes;
            ClusterSpec::shards_for_growth(regions, &nodes)
        };
        assert_eq!(
            [(1, 1), (5, 3), (5, 10), (3, 26), (5, 56), (5, 200)].map(|(r, l)| shards(r, l)),
            [256, 255, 400, 2048, 4096, 4096]
        );
    }

    #[test]
    fn a_machine_is_given_with_its_region() {
        let parse = |text: &str| text.parse().map(|it: MachineInRegion| it.region);
        assert_eq!(parse("eu=db1:9000"), Ok("eu".into()));
        assert!(parse("db1").is_err() && parse("eu=").is_err());
    }
}
