//! The cluster file.

use serde::{Deserialize, Serialize};

use super::changes::ConfigChanges;
use crate::NodeId;

/// A cluster file. A node may be started with any of its cluster's that names it, and learns of later ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    /// A random name that keeps this cluster's nodes, disks and tokens apart from any other's.
    pub id: String,
    pub survive: Survive,
    /// Fixed for the cluster's life.
    pub shards: u16,
    /// Copies of each shard in each region.
    pub copies: usize,
    pub regions: Vec<String>,
    /// Round trips in the order of `regions`. They only rank regions by nearness.
    pub rtt_ms: Vec<Vec<f64>>,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeSpec>,
    /// Written by `liana reconfigure`, never by hand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<ConfigChanges>,
}

/// The largest loss that writes must outlive. It decides where a shard's voters go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Survive {
    /// Voters in three regions or more.
    Region,
    /// Three voters in the home region.
    Node,
    /// One voter.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Leader,
    Follower,
}

/// One process. Addresses are `host:port`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    pub name: String,
    pub role: Role,
    pub region: String,
    /// Where other nodes reach a leader. Nobody dials a follower.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
    /// Where a leader listens for them, if a proxy or NAT stands between.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer_listen: Option<String>,
    /// Where clients reach a follower.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client: Option<String>,
    /// The follower's cluster port, which `CLUSTER SLOTS` names to Redis Cluster clients.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_client: Option<String>,
    pub http: String,
}

impl NodeSpec {
    /// The `service` address is for peers if the node is a leader, and otherwise for clients.
    pub fn new(name: String, role: Role, region: &str, service: String, http: String) -> NodeSpec {
        let (peer, client) = match role {
            Role::Leader => (Some(service), None),
            Role::Follower => (None, Some(service)),
        };
        let region = region.to_owned();
        NodeSpec { name, role, region, peer, peer_listen: None, client, cluster_client: None, http }
    }
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Role::Leader => "leader",
            Role::Follower => "follower",
        }
    }
}

impl std::str::FromStr for Role {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Role, Self::Err> {
        [Role::Leader, Role::Follower]
            .into_iter()
            .find(|role| role.as_str() == word)
            .ok_or("it must be leader or follower")
    }
}

impl Survive {
    /// The fewest leader nodes that each region must have.
    pub fn leaders_needed(self, copies: usize) -> usize {
        if self == Survive::Node { copies.max(3) } else { copies }
    }
}

impl ClusterSpec {
    /// Enough shards to spread over `leaders` nodes in all, and to give each region as many homes.
    pub fn default_shards(regions: usize, leaders: usize) -> u16 {
        (4 * leaders).next_multiple_of(regions.max(1)).min(4096) as u16
    }

    /// Enough shards for a real cluster to grow to over a hundred leaders in each region. Up to this many, every follower keeps every
    /// stream open, and `journal/idle-shards.md` shows that they cost little.
    pub fn shards_for_growth(regions: usize, leaders: usize) -> u16 {
        let regions = regions.max(1);
        Self::default_shards(regions, leaders).max((256 / regions * regions) as u16)
    }

    /// Like regions in a row, 40 ms apart, with made-up addresses: a cluster for tests.
    pub fn uniform(regions: usize, leaders: usize, followers: usize, survive: Survive) -> ClusterSpec {
        let names: Vec<_> = (0..regions).map(|region| format!("r{region}")).collect();
        let mut nodes = Vec::new();
        for region in &names {
            for (role, count) in [(Role::Leader, leaders), (Role::Follower, followers)] {
                nodes.extend((1..=count).map(|number| {
                    let name = format!("{region}-{}-{number}", role.as_str());
                    let (service, http) = (format!("{name}:1"), format!("{name}:2"));
                    NodeSpec::new(name, role, region, service, http)
                }));
            }
        }
        let row = |from: usize| (0..regions).map(|to| 40.0 * from.abs_diff(to) as f64).collect();
        let (shards, rtt_ms) = (regions as u16, (0..regions).map(row).collect());
        ClusterSpec {
            id: "uniform".into(),
            survive,
            shards,
            copies: 1,
            regions: names,
            rtt_ms,
            nodes,
            changes: None,
        }
    }

    /// Each region's leaders when the cluster was made.
    pub(super) fn first_leaders(&self) -> Vec<Vec<NodeId>> {
        self.leaders(|node| {
            self.changes.as_ref().is_none_or(|changes| usize::from(node) < changes.first_nodes)
        })
    }

    /// Those of each region's leaders that count.
    pub(super) fn leaders(&self, counts: impl Fn(NodeId) -> bool) -> Vec<Vec<NodeId>> {
        let of = |region: &String| {
            let nodes = (0..)
                .zip(&self.nodes)
                .filter(|(_, node)| node.role == Role::Leader && node.region == *region);
            nodes.map(|(id, _)| id).filter(|&id| counts(id)).collect()
        };
        self.regions.iter().map(of).collect()
    }
}
