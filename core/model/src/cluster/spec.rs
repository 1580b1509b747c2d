//! The contents of a cluster file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::changes::ConfigChanges;
use super::upkeep::{Policy, is_default};
use crate::NodeId;
use crate::format::{Format, Formats};

const SHARDS_PER_LEADER: usize = 4;
const MAX_DEFAULT_SHARDS: usize = 4096;
const SHARDS_FOR_GROWTH: usize = 256;
const PLANNED_GROWTH: usize = 10;

/// A cluster file, not yet validated. A node may be started with any file of its cluster that names it, and it then
/// learns of later configs from the other nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    /// A random name that keeps this cluster's nodes and disks apart from any other's.
    pub id: String,
    /// The format that the nodes write and speak. Only `liana upgrade finalize` should change it.
    #[serde(default)]
    pub format: Format,
    /// The largest failure that acknowledged writes must survive.
    pub survive: Survive,
    /// How many shards the graph has, not counting the catalog. It is fixed for the cluster's life.
    pub shards: u16,
    /// How many replicas of each shard a region has, unless `region_copies` names it: 1 to 3. Formats before 13 allow 1 or 2.
    pub copies: usize,
    /// The regions that have another number of them, by name. Formats before 13 have none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub region_copies: BTreeMap<String, usize>,
    /// How many leaders a [cell](super::cells) should have, if not eight.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cell_size: Option<usize>,
    /// Every region that the cluster has ever had. A [`RegionId`](crate::RegionId) is an index into this list.
    pub regions: Vec<String>,
    /// How many regions the shards are divided among, if the cluster is created with fewer. It is fixed for the
    /// cluster's life. See [`Topology::key_shards`](super::Topology::key_shards).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planned_regions: Option<usize>,
    /// The round-trip times between regions, in the order of `regions`. They rank regions by distance, and
    /// tell how much time a write that has waited still needs.
    pub rtt_ms: Vec<Vec<f64>>,
    /// The settings of automatic repair and balancing.
    #[serde(default, skip_serializing_if = "is_default")]
    pub controller: Policy,
    /// Every node that the cluster has ever had. A [`NodeId`] is an index into this list.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeSpec>,
    /// Absent until the first reconfiguration. Only `liana reconfigure` should write it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<ConfigChanges>,
}

/// The largest failure that acknowledged writes must survive. It decides where a shard's voters go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Survive {
    /// The voters are spread over three regions or more, so every write crosses regions.
    Region,
    /// Three voters are in the shard's home region.
    Node,
    /// The shard has one voter.
    Nothing,
}

/// The kind of a node. These are TAO's tiers, and not Raft's roles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Stores replicas on its disk, and serves its region's followers.
    Leader,
    /// Holds only a cache, and serves clients.
    Follower,
}

/// One node of a cluster file. Its addresses have the form `host:port`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    /// Unique in the cluster, and never used again after the node is removed.
    pub name: String,
    /// Whether the node is a leader or a follower.
    pub role: Role,
    /// The name of one of the cluster's regions.
    pub region: String,
    /// The availability zone or rack. A region's copies of a shard go to different zones where there is a choice.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// The machine, if the host in `peer` does not identify it, as behind a proxy or in a container. Two copies of a
    /// shard never share a machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// See [`NodeSpec::weight`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<u16>,
    /// Where other nodes reach a leader. A follower has no such address, because it opens all of its own connections.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
    /// Where a leader listens for other nodes, if a proxy or NAT makes that differ from `peer`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer_listen: Option<String>,
    /// Where clients reach a follower.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client: Option<String>,
    /// The follower's cluster port, which `CLUSTER SLOTS` names to Redis Cluster clients.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_client: Option<String>,
    /// The follower is a *seat*: a place that an autoscaler fills and empties, as often as it likes. It counts as a member only
    /// while it runs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub seat: bool,
    /// Where the node serves the HTTP API, the console and its metrics.
    pub http: String,
}

impl NodeSpec {
    /// Where a tool asks the node about itself: a follower's client address, or a leader's HTTP address.
    pub fn asked_address(&self) -> &str {
        self.client.as_ref().unwrap_or(&self.http)
    }

    /// Describes a node whose `service` address is its peer address if it is a leader, and otherwise its client
    /// address.
    pub fn new(name: String, role: Role, region: &str, service: String, http: String) -> NodeSpec {
        let (peer, client) = match role {
            Role::Leader => (Some(service), None),
            Role::Follower => (None, Some(service)),
        };
        let region = region.to_owned();
        NodeSpec {
            name,
            role,
            region,
            zone: None,
            host: None,
            weight: None,
            peer,
            peer_listen: None,
            client,
            cluster_client: None,
            seat: false,
            http,
        }
    }

    /// Whether the two nodes are a leader and a follower in one process, as those of a standalone server are. They
    /// then have the same HTTP address.
    pub fn shares_process_with(&self, other: &NodeSpec) -> bool {
        self.role != other.role && self.http == other.http
    }
}

impl Role {
    /// The role's name in cluster files and on the command line.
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

impl std::str::FromStr for Survive {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Survive, Self::Err> {
        [Survive::Region, Survive::Node, Survive::Nothing]
            .into_iter()
            .find(|survive| survive.as_str() == word)
            .ok_or("it must be region, node or nothing")
    }
}

impl Survive {
    /// The failure's name in cluster files and on the command line.
    pub fn as_str(self) -> &'static str {
        match self {
            Survive::Region => "region",
            Survive::Node => "node",
            Survive::Nothing => "nothing",
        }
    }

    /// The fewest leaders that a region must have, to hold this many copies and to survive this failure.
    pub fn leaders_needed(self, copies: usize) -> usize {
        if self == Survive::Node { copies.max(3) } else { copies }
    }
}

impl ClusterSpec {
    /// The number of regions for which a new cluster is planned, unless it has more or the operator says otherwise.
    pub const USUAL_PLAN: usize = 5;

    /// The most replicas of one shard that a region may have.
    pub const MAX_COPIES: usize = 3;

    /// How many replicas of each shard the region of this name has, or would have if it were added.
    pub fn copies_in(&self, region: &str) -> usize {
        self.region_copies.get(region).copied().unwrap_or(self.copies)
    }

    /// The fewest leaders that this region must have.
    pub fn leaders_needed_in(&self, region: &str) -> usize {
        self.survive.leaders_needed(self.copies_in(region))
    }

    /// Enough shards to spread evenly over `leaders` nodes in all, and to give each region the same number of homes.
    pub fn default_shards(regions: usize, leaders: usize) -> u16 {
        (SHARDS_PER_LEADER * leaders).next_multiple_of(regions.max(1)).min(MAX_DEFAULT_SHARDS) as u16
    }

    /// Enough shards for the largest region to grow tenfold, and still give each leader a few. Up to 256 cost little, since
    /// every follower then keeps every stream open (`journal/idle-shards.md`).
    pub fn shards_for_growth(regions: usize, nodes: &[NodeSpec]) -> u16 {
        let leaders = || nodes.iter().filter(|node| node.role == Role::Leader);
        let of_region = |node: &NodeSpec| leaders().filter(|it| it.region == node.region).count();
        let grown = PLANNED_GROWTH * leaders().map(of_region).max().unwrap_or(0);
        let least = SHARDS_FOR_GROWTH - SHARDS_FOR_GROWTH % regions.max(1);
        match Self::default_shards(regions, grown.max(leaders().count())).max(least as u16) {
            // A shard is a range of slots, and would be a sixteenth larger than its neighbour.
            many @ 1001.. => many.next_power_of_two(),
            few => few,
        }
    }

    /// A cluster for tests, with made-up addresses. Its regions lie in a row, 40 ms apart. Each has this many leaders
    /// and followers, and is home to one shard.
    pub fn uniform(regions: usize, leaders: usize, followers: usize, survive: Survive) -> ClusterSpec {
        let names: Vec<_> = (0..regions).map(|region| format!("r{region}")).collect();
        let mut nodes = Vec::new();
        for region in &names {
            for (role, count) in [(Role::Leader, leaders), (Role::Follower, followers)] {
                nodes.extend((1..=count).map(|number| {
                    let name = format!("{region}-{}-{number}", role.as_str());
                    let service = format!("{name}:1");
                    let http = format!("{name}:2");
                    NodeSpec::new(name, role, region, service, http)
                }));
            }
        }
        let row = |from: usize| (0..regions).map(|to| 40.0 * from.abs_diff(to) as f64).collect();
        let shards = regions as u16;
        let rtt_ms = (0..regions).map(row).collect();
        ClusterSpec {
            id: "uniform".into(),
            format: Formats::KNOWN.newest,
            survive,
            shards,
            copies: 1,
            region_copies: BTreeMap::new(),
            cell_size: None,
            regions: names,
            planned_regions: None,
            rtt_ms,
            controller: Policy::default(),
            nodes,
            changes: None,
        }
    }

    /// For each region, the leaders for which `is_wanted` returns true.
    pub(super) fn leaders(&self, is_wanted: impl Fn(NodeId) -> bool) -> Vec<Vec<NodeId>> {
        let leaders_in = |region: &String| {
            let nodes = (0..)
                .zip(&self.nodes)
                .filter(|(_, node)| node.role == Role::Leader && node.region == *region);
            nodes.map(|(id, _)| id).filter(|&id| is_wanted(id)).collect()
        };
        self.regions.iter().map(leaders_in).collect()
    }
}
