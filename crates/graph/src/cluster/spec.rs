//! The cluster file, and the checks that it must pass.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::changes::Changes;
use crate::{NodeId, RegionId, name};

const MAX_REGIONS: usize = 32;
const MAX_SHARDS: u16 = 16_384;
const MAX_NODES: usize = 16_384;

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
    /// Written by `liana reshape`, never by hand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<Changes>,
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
    pub http: String,
}

/// What is wrong with a cluster file, and how to mend it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidCluster(pub(super) String);

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(InvalidCluster(format!($($message)+)));
        }
    };
}
pub(super) use require;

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

    /// Like regions in a row, 40 ms apart, with made-up addresses: a cluster for tests.
    pub fn uniform(regions: usize, leaders: usize, followers: usize, survive: Survive) -> ClusterSpec {
        let names: Vec<_> = (0..regions).map(|region| format!("r{region}")).collect();
        let mut nodes = Vec::new();
        for region in &names {
            for (role, count) in [(Role::Leader, leaders), (Role::Follower, followers)] {
                nodes.extend((1..=count).map(|number| {
                    let name = format!("{region}-{}-{number}", role.as_str());
                    let address = |owner| (role == owner).then(|| format!("{name}:1"));
                    let (peer, client) = (address(Role::Leader), address(Role::Follower));
                    let (region, http) = (region.clone(), format!("{name}:2"));
                    NodeSpec { name, role, region, peer, peer_listen: None, client, http }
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

    pub fn validate(&self) -> Result<(), InvalidCluster> {
        require!(name::parse(self.id.as_bytes()).is_some(), "the cluster's id must be {}", name::RULE);
        require!((1..=2).contains(&self.copies), "copies must be 1 or 2, not {}", self.copies);
        self.validate_regions()?;
        self.validate_nodes()?;
        self.validate_survival(&self.first_leaders(), &BTreeSet::new())?;
        self.changes.iter().try_for_each(|changes| self.validate_changes(changes))?;
        let least = self.regions.len();
        require!(
            (least..=MAX_SHARDS.into()).contains(&self.shards.into()),
            "shards must be from {least} (one for each region) to {MAX_SHARDS}, not {}",
            self.shards
        );
        Ok(())
    }

    /// Each region's leaders when the cluster was made.
    pub(super) fn first_leaders(&self) -> Vec<Vec<NodeId>> {
        self.leaders(|node| {
            self.changes.as_ref().is_none_or(|changes| usize::from(node) < changes.first_nodes)
        })
    }

    fn leaders(&self, counts: impl Fn(NodeId) -> bool) -> Vec<Vec<NodeId>> {
        let of = |region: &String| {
            let nodes = (0..)
                .zip(&self.nodes)
                .filter(|(_, node)| node.role == Role::Leader && node.region == *region);
            nodes.map(|(id, _)| id).filter(|&id| counts(id)).collect()
        };
        self.regions.iter().map(of).collect()
    }

    fn validate_regions(&self) -> Result<(), InvalidCluster> {
        let count = self.regions.len();
        require!((1..=MAX_REGIONS).contains(&count), "a cluster has 1 to {MAX_REGIONS} regions, not {count}");
        distinct_names("region", self.regions.iter())?;
        let square = self.rtt_ms.len() == count && self.rtt_ms.iter().all(|row| row.len() == count);
        require!(square, "the round trips must be {count} rows of {count}, in the order of the regions");
        let sane = self.rtt_ms.iter().flatten().all(|ms| (0.0..=10_000.0).contains(ms));
        require!(sane, "each round trip must be from 0 to 10000 ms");
        Ok(())
    }

    fn validate_nodes(&self) -> Result<(), InvalidCluster> {
        require!(self.nodes.len() <= MAX_NODES, "a cluster has at most {MAX_NODES} nodes");
        distinct_names("node", self.nodes.iter().map(|node| &node.name))?;
        let mut listening = BTreeMap::<&String, &NodeSpec>::new();
        for (id, node) in (0..).zip(&self.nodes) {
            let NodeSpec { name, region, .. } = node;
            require!(self.regions.contains(region), "node {name} is in '{region}', which is not a region");
            node.validate_addresses()?;
            if self.changes.as_ref().is_some_and(|changes| !changes.is_staying(id)) {
                continue;
            }
            let peer = node.peer_listen.is_none().then_some(&node.peer).into_iter().flatten();
            for address in peer.chain(&node.client).chain([&node.http]) {
                // A leader and a follower in one process share their HTTP address.
                let shared = |other: &NodeSpec| {
                    other.role != node.role && other.http == node.http && node.http == *address
                };
                require!(
                    listening.insert(address, node).is_none_or(shared),
                    "the address {address} is used twice"
                );
            }
        }
        Ok(())
    }

    fn validate_changes(&self, changes: &Changes) -> Result<(), InvalidCluster> {
        let Changes { removed, drained, shards, .. } = changes;
        let is_region = |region: RegionId| usize::from(region) < self.regions.len();
        let may_hold = |id: NodeId| {
            !removed.contains(&id)
                && self.nodes.get(usize::from(id)).is_some_and(|node| node.role == Role::Leader)
        };
        let sound = (1..1 << 62).contains(&changes.epoch)
            && changes.first_nodes <= self.nodes.len()
            && shards.len() == usize::from(self.shards) + 1
            && shards.iter().all(|shard| {
                let distinct = shard.holders().collect::<BTreeSet<_>>().len() == shard.holders().count();
                is_region(shard.home)
                    && !shard.target.voters.is_empty()
                    && distinct
                    && shard.holders().all(may_hold)
            })
            && drained.iter().copied().all(is_region);
        require!(sound, "the changes do not fit the cluster; write the file again with: liana reshape file");
        require!(drained.len() < self.regions.len(), "one region must be left undrained");
        let serves = |(id, node): (NodeId, &NodeSpec)| node.role == Role::Follower && changes.is_staying(id);
        require!((0..).zip(&self.nodes).any(serves), "the cluster must keep a follower");
        self.validate_survival(&self.leaders(|node| changes.is_staying(node)), drained)
    }

    /// A drained region may do without leaders, if the others are enough.
    fn validate_survival(
        &self,
        leaders: &[Vec<NodeId>],
        drained: &BTreeSet<RegionId>,
    ) -> Result<(), InvalidCluster> {
        let whole = |(region, nodes): &(RegionId, &Vec<NodeId>)| {
            !drained.contains(region) || nodes.len() >= self.copies
        };
        require!(
            self.survive != Survive::Region || (0..).zip(leaders).filter(whole).count() >= 3,
            "surviving the loss of a region takes three regions or more; add regions, or survive 'node'"
        );
        let needed = self.survive.leaders_needed(self.copies);
        let why = match self.survive {
            Survive::Node => "to survive the loss of a node; add leaders, or survive 'nothing'",
            _ => "to hold its copies of each shard; add leaders",
        };
        for (id, (region, leaders)) in (0..).zip(self.regions.iter().zip(leaders.iter().map(Vec::len))) {
            let enough = leaders >= needed || drained.contains(&id);
            require!(enough, "region {region} has {leaders} leader(s), but needs {needed} {why}");
        }
        Ok(())
    }
}

impl NodeSpec {
    fn validate_addresses(&self) -> Result<(), InvalidCluster> {
        let name = &self.name;
        match self.role {
            Role::Leader => require!(
                self.peer.is_some() && self.client.is_none(),
                "leader {name} must have a peer address, and no client address"
            ),
            Role::Follower => require!(
                self.client.is_some() && self.peer.is_none() && self.peer_listen.is_none(),
                "follower {name} must have a client address, and no peer address"
            ),
        }
        for address in self.peer.iter().chain(&self.peer_listen).chain(&self.client).chain([&self.http]) {
            let parts = address.rsplit_once(':');
            let valid = parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
            require!(valid, "node {name} has the address '{address}', which is not host:port");
        }
        Ok(())
    }
}

fn distinct_names<'a>(what: &str, names: impl Iterator<Item = &'a String>) -> Result<(), InvalidCluster> {
    let mut seen = BTreeSet::new();
    for name in names {
        require!(name::parse(name.as_bytes()).is_some(), "the {what} name '{name}' must be {}", name::RULE);
        require!(seen.insert(name), "the {what} name '{name}' is used twice");
    }
    Ok(())
}
