//! Turns the flags into a cluster config: which nodes there are, and where each node listens.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role};

use crate::cluster_file::{self, ReplicationArgs};
use crate::relay::NodeSet;

/// How many ports a cluster may use. A larger cluster uses the same ports again on the next loopback address.
const PORTS: usize = 1000;
const MAX_PER_REGION: i64 = 4096;

/// The flags that define the cluster. They must be the same whenever its folder is used.
#[derive(Debug, clap::Args)]
pub struct LayoutArgs {
    /// The regions' names
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    #[arg(default_value = "virginia,oregon,frankfurt,singapore,sao-paulo")]
    regions: Vec<String>,
    /// Leaders in each region [default: 1, or as many as --survive and --copies need]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_PER_REGION))]
    leaders: Option<u16>,
    /// Followers in each region
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_PER_REGION))]
    #[arg(default_value_t = 2)]
    followers: u16,
    #[command(flatten)]
    replication: ReplicationArgs,
    /// The first follower's port. Every other port is one of the next 999
    #[arg(long, value_name = "P", default_value_t = 7379, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
}

/// A cluster config, with the addresses that `liana dev` itself uses.
pub struct Plan {
    pub cluster: ClusterSpec,
    pub relay: SocketAddr,
    pub control: SocketAddr,
    /// Every address that something will listen on.
    pub addresses: Vec<SocketAddr>,
}

impl LayoutArgs {
    /// The followers' client ports come first, so that they are P, P+1 and so on. Their cluster ports come last.
    pub fn plan(&self) -> Result<Plan> {
        let needed = self.replication.leaders_needed(self.regions.len());
        let followers = self.each_region(Role::Follower, self.followers.into());
        let leaders = self.each_region(Role::Leader, self.leaders.map_or(needed, usize::from));
        let nodes: Vec<_> = followers.chain(leaders).collect();

        let followers = self.regions.len() * usize::from(self.followers);
        let addresses = loopback_addresses(self.port, ports_for(nodes.len(), followers))?;
        let (services, rest) = addresses.split_at(nodes.len());
        let relay = rest[nodes.len()];
        let control = rest[nodes.len() + 1];
        let mut cluster_ports = rest[nodes.len() + 2..].iter().map(SocketAddr::to_string);
        let nodes =
            nodes.into_iter().zip(services).zip(rest).map(|(((region, role, number), service), http)| {
                let node = cluster_file::node(region, role, number, service.to_string(), http.to_string());
                behind_relay(relay, NodeSpec { cluster_client: cluster_ports.next(), ..node })
            });
        let cluster = self.replication.cluster(self.regions.clone(), nodes.collect(), |regions, nodes| {
            ClusterSpec::default_shards(regions, nodes.iter().filter(|it| it.role == Role::Leader).count())
        })?;
        Ok(Plan { cluster, relay, control, addresses })
    }

    fn each_region(&self, role: Role, count: usize) -> impl Iterator<Item = (&String, Role, usize)> {
        self.regions.iter().flat_map(move |region| (1..=count).map(move |number| (region, role, number)))
    }
}

impl Plan {
    /// Describes the next node with this region and role, on the next unused ports.
    pub fn next_node(&self, current: &ClusterSpec, region: &str, role: Role) -> Result<NodeSpec> {
        let number =
            1 + current.nodes.iter().filter(|node| node.region == region && node.role == role).count();
        let followers = current.nodes.iter().filter(|node| node.role == Role::Follower).count();
        let used = ports_for(current.nodes.len(), followers);
        let addresses = loopback_addresses(self.addresses[0].port(), used + 3)?;
        let address = |number: usize| addresses[used + number].to_string();
        let cluster_client = if role == Role::Follower { Some(address(2)) } else { None };
        let node = cluster_file::node(region, role, number, address(0), address(1));
        Ok(behind_relay(self.relay, NodeSpec { cluster_client, ..node }))
    }
}

/// The nodes that have not been removed.
pub fn active_nodes(cluster: &ClusterSpec) -> NodeSet {
    let is_removed =
        |node: usize| cluster.changes.iter().any(|changes| changes.removed.contains(&(node as u16)));
    (0..cluster.nodes.len()).filter(|&node| !is_removed(node)).collect()
}

/// Whether the node joined after the cluster was created.
pub fn is_added(cluster: &ClusterSpec, node: usize) -> bool {
    cluster.changes.as_ref().is_some_and(|changes| node >= changes.first_nodes)
}

/// Each node has two ports and a follower has a third. The relay and its control take two more.
fn ports_for(nodes: usize, followers: usize) -> usize {
    2 * nodes + followers + 2
}

/// Keeps a leader's listening address, but tells the other nodes to connect to it through the relay.
fn behind_relay(relay: SocketAddr, node: NodeSpec) -> NodeSpec {
    NodeSpec { peer: node.peer.as_ref().map(|_| relay.to_string()), peer_listen: node.peer.clone(), ..node }
}

fn loopback_addresses(first: u16, count: usize) -> Result<Vec<SocketAddr>> {
    let ports = count.min(PORTS);
    let highest = (1 << 16) - ports;
    ensure!(
        usize::from(first) <= highest,
        "this cluster needs {ports} ports, so --port is at most {highest}"
    );
    let host = |index| Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + (index / PORTS) as u32);
    Ok((0..count).map(|index| (host(index), first + (index % PORTS) as u16).into()).collect())
}

/// Compares an existing cluster with the one that the flags describe. Returns the first flag that differs, with the
/// existing cluster's value.
pub fn difference(made: &ClusterSpec, wanted: &ClusterSpec) -> Option<String> {
    let flags = |cluster: &ClusterSpec| {
        let each = |role| cluster.nodes.iter().filter(|n| n.role == role).count() / cluster.regions.len();
        let first = cluster.nodes.iter().find_map(|node| node.client.as_ref()?.rsplit(':').next());
        [
            format!("--regions {}", cluster.regions.join(",")),
            format!("--survive {:?}", cluster.survive).to_lowercase(),
            format!("--copies {}", cluster.copies),
            format!("--region-copies {:?}", cluster.region_copies),
            format!("--leaders {}", each(Role::Leader)),
            format!("--followers {}", each(Role::Follower)),
            format!("--shards {}", cluster.shards),
            format!("--planned-regions {}", cluster.planned_regions.unwrap_or(cluster.regions.len())),
            format!("--port {}", first.unwrap_or_default()),
            format!("an --rtt of {:?}", cluster.rtt_ms),
        ]
    };
    if let Some((flag, _)) = flags(made).into_iter().zip(flags(wanted)).find(|(made, wanted)| made != wanted)
    {
        return Some(flag);
    }
    if made.nodes == wanted.nodes { None } else { Some("other nodes".to_owned()) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::{Args, Command, FromArgMatches};
    use liana_model::cluster::Survive;

    use super::*;

    fn plan(flags: &str) -> Result<Plan> {
        let command = LayoutArgs::augment_args(Command::new("dev").no_binary_name(true));
        LayoutArgs::from_arg_matches(&command.try_get_matches_from(flags.split_whitespace())?)?.plan()
    }

    #[test]
    fn the_default_is_five_regions_whose_leaders_are_reached_through_the_relay() {
        let Plan { cluster, relay, .. } = plan("").unwrap();
        assert_eq!((cluster.survive, cluster.nodes.len()), (Survive::Region, 15));
        assert_eq!(cluster.nodes[0].name, "virginia-follower-1");
        assert_eq!(cluster.nodes[0].client.as_deref(), Some("127.0.0.1:7379"));
        assert!(cluster.nodes[10..].iter().all(|leader| leader.peer == Some(relay.to_string())));
    }

    #[test]
    fn two_regions_survive_a_node_and_so_have_three_leaders_each() {
        let Plan { cluster, .. } = plan("--regions a,b --followers 1").unwrap();
        assert_eq!((cluster.survive, cluster.nodes.len()), (Survive::Node, 8));
    }

    #[test]
    fn a_thousand_nodes_stay_within_a_thousand_ports() {
        let Plan { addresses, .. } = plan("--leaders 40 --followers 160 --port 9000").unwrap();
        assert!(addresses.iter().all(|a| a.ip().is_loopback() && (9000..10_000).contains(&a.port())));
        assert_eq!(BTreeSet::from_iter(addresses).len(), 2802);
    }

    #[test]
    fn a_difference_names_the_flag_that_the_cluster_was_made_with() {
        let made = plan("--followers 3").unwrap().cluster;
        let against = |flags| difference(&made, &plan(flags).unwrap().cluster);
        assert_eq!(against("--followers 3"), None);
        assert_eq!(against("").unwrap(), "--followers 3");
        assert_eq!(against("--followers 3 --survive node").unwrap(), "--survive region");
    }
}
