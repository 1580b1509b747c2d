//! `liana init`: writes the cluster file and the keys for a cluster on real machines.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, ensure};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role};
use liana_security::KeyFolder;

use crate::cluster_file::{self, ReplicationArgs};

/// A node's HTTP port is the next one after these, so that one machine can run a leader and a follower.
const FOLLOWER_PORT: u16 = 7379;
const LEADER_PORT: u16 = 7381;

/// The arguments of `liana init`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The file to write
    #[arg(long, value_name = "FILE", default_value = "cluster.toml")]
    cluster: PathBuf,
    /// A leader's machine. Other nodes connect to PORT (default 7381), and HTTP is on PORT + 1. Repeat this for each
    /// leader
    #[arg(long = "leader", value_name = "REGION=HOST[:PORT]", required = true)]
    leaders: Vec<Machine>,
    /// A follower's machine. Clients connect to PORT (default 7379), HTTP is on PORT + 1, and Redis Cluster clients
    /// use PORT + 4 or the next free port. Repeat this for each follower
    #[arg(long = "follower", value_name = "REGION=HOST[:PORT]", required = true)]
    followers: Vec<Machine>,
    /// Create no keys: the cluster will have neither TLS nor passwords
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    replication: ReplicationArgs,
}

#[derive(Clone, Debug, PartialEq)]
struct Machine {
    region: String,
    host: String,
    port: Option<u16>,
}

impl FromStr for Machine {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (region, address) = text.split_once('=').ok_or("write it as REGION=HOST or REGION=HOST:PORT")?;
        let (host, port) = match address.rsplit_once(':') {
            Some((host, port)) if !address.ends_with(']') => {
                let port = port.parse().ok().filter(|port| (1..u16::MAX).contains(port));
                (host, Some(port.ok_or("the port must be from 1 to 65534")?))
            }
            _ => (address, None),
        };
        let bracketed = host.starts_with('[') && host.ends_with(']');
        if host.is_empty() || host.contains(char::is_whitespace) || (host.contains(':') && !bracketed) {
            return Err("the host must be a name, an IPv4 address, or an IPv6 address in [brackets]");
        }
        Ok(Machine { region: region.to_owned(), host: host.to_owned(), port })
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
        let passwords = keys.create(&cluster)?;
        println!(
            "Wrote {file} and {folder}. These users' passwords are not stored anywhere, so save them now:\n"
        );
        passwords.iter().for_each(|(role, password)| println!("  {:6} {password}", role.as_str()));
        println!(
            "\nClients need ca.pem. Copy {file}, ca.pem, users.toml and the node's own file (never ca.key)"
        );
        println!("to every machine, and run there:\n");
        format!("--keys {folder}")
    };
    for (machine, NodeSpec { name, .. }) in args.leaders.iter().chain(&args.followers).zip(&cluster.nodes) {
        println!(
            "liana serve --cluster {file} --node {name} --data liana-data/{name} {security}  # on {}",
            machine.host
        );
    }
    println!("\nThe nodes then wait until you initialize the cluster, once, from this machine:\n");
    println!("liana bootstrap --cluster {file}");
    if cluster.copies == 1 {
        println!(
            "\nWe recommend --copies 2, which needs two leaders in each region and cannot be added later."
        );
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
        let leaders = nodes(&self.leaders, Role::Leader, LEADER_PORT);
        let followers = nodes(&self.followers, Role::Follower, FOLLOWER_PORT);
        let mut nodes: Vec<_> = leaders.chain(followers).collect();
        for index in 0..nodes.len() {
            nodes[index].cluster_client = nodes[index].usual_cluster_client(&nodes);
        }
        self.replication.cluster(regions, nodes, ClusterSpec::shards_for_growth)
    }
}

fn nodes(machines: &[Machine], role: Role, default_port: u16) -> impl Iterator<Item = NodeSpec> {
    machines.iter().enumerate().map(move |(index, Machine { region, host, port })| {
        let number = machines[..=index].iter().filter(|other| other.region == *region).count();
        let port = port.unwrap_or(default_port);
        cluster_file::node(region, role, number, format!("{host}:{port}"), format!("{host}:{}", port + 1))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_a_region_a_host_and_perhaps_a_port() {
        let parse = |text: &str| text.parse().map(|Machine { host, port, .. }| (host, port));
        assert_eq!(parse("eu=db1"), Ok(("db1".into(), None)));
        assert_eq!(parse("eu=db1:9000"), Ok(("db1".into(), Some(9000))));
        assert_eq!(parse("eu=[::1]"), Ok(("[::1]".into(), None)));
        assert_eq!(parse("eu=[::1]:9000"), Ok(("[::1]".into(), Some(9000))));
        for bad in ["db1", "eu=", "eu=:1", "eu=db1:", "eu=db1:0", "eu=db1:65535", "eu=::1", "eu=a b"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
