//! The checks that a cluster config must pass. Each error says how to fix the file.

use std::collections::{BTreeMap, BTreeSet};

use super::addresses;
use super::changes::ConfigChanges;
use super::spec::{ClusterSpec, NodeSpec, Role, Survive};
use crate::slot::SLOTS;
use crate::{NodeId, RegionId, name};

const MAX_REGIONS: usize = 32;
/// Each shard needs at least one slot.
const MAX_SHARDS: u16 = SLOTS as u16;
const MAX_NODES: usize = 16_384;
/// Keeps the next epoch from overflowing, whatever a file says.
const EPOCH_LIMIT: u64 = 1 << 62;

/// What is wrong with a cluster file, and how to fix it.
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

impl ClusterSpec {
    /// Checks everything that [`Topology`](super::Topology) relies on. The spec may come from a user or from the
    /// network.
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

    fn validate_regions(&self) -> Result<(), InvalidCluster> {
        let count = self.regions.len();
        require!((1..=MAX_REGIONS).contains(&count), "a cluster has 1 to {MAX_REGIONS} regions, not {count}");
        distinct_names("region", self.regions.iter())?;
        let is_square = self.rtt_ms.len() == count && self.rtt_ms.iter().all(|row| row.len() == count);
        require!(is_square, "the round trips must be {count} rows of {count}, in the order of the regions");
        let is_in_range = self.rtt_ms.iter().flatten().all(|ms| (0.0..=10_000.0).contains(ms));
        require!(is_in_range, "each round trip must be from 0 to 10000 ms");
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
            // Behind a proxy, the node does not itself listen on its peer address.
            let peer = if node.peer_listen.is_none() { node.peer.as_ref() } else { None };
            for address in
                peer.into_iter().chain(&node.client).chain(&node.cluster_client).chain([&node.http])
            {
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

    fn validate_changes(&self, changes: &ConfigChanges) -> Result<(), InvalidCluster> {
        let ConfigChanges { removed, drained, shards, .. } = changes;
        let is_region = |region: RegionId| usize::from(region) < self.regions.len();
        let may_hold = |id: NodeId| {
            !removed.contains(&id)
                && self.nodes.get(usize::from(id)).is_some_and(|node| node.role == Role::Leader)
        };
        let is_consistent = (1..EPOCH_LIMIT).contains(&changes.epoch)
            && changes.first_nodes <= self.nodes.len()
            && changes.follower_changes.len() <= 2 * self.nodes.len()
            && shards.len() == usize::from(self.shards) + 1
            && shards.iter().all(|shard| {
                let distinct = shard.holders().collect::<BTreeSet<_>>().len() == shard.holders().count();
                is_region(shard.home)
                    && !shard.target.voters.is_empty()
                    && distinct
                    && shard.holders().all(may_hold)
            })
            && drained.iter().copied().all(is_region);
        require!(
            is_consistent,
            "the changes do not fit the cluster; write the file again with: liana reconfigure file"
        );
        require!(drained.len() < self.regions.len(), "one region must be left undrained");
        let is_staying_follower =
            |(id, node): (NodeId, &NodeSpec)| node.role == Role::Follower && changes.is_staying(id);
        require!((0..).zip(&self.nodes).any(is_staying_follower), "the cluster must keep a follower");
        self.validate_survival(&self.leaders(|node| changes.is_staying(node)), drained)
    }

    /// Checks that each region has enough `leaders`. A drained region may have none, if enough other regions remain.
    fn validate_survival(
        &self,
        leaders: &[Vec<NodeId>],
        drained: &BTreeSet<RegionId>,
    ) -> Result<(), InvalidCluster> {
        let has_enough_leaders = |(region, nodes): &(RegionId, &Vec<NodeId>)| {
            !drained.contains(region) || nodes.len() >= self.copies
        };
        require!(
            self.survive != Survive::Region || (0..).zip(leaders).filter(has_enough_leaders).count() >= 3,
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
                self.peer.is_some() && self.client.is_none() && self.cluster_client.is_none(),
                "leader {name} must have a peer address, and no client address"
            ),
            Role::Follower => require!(
                self.client.is_some() && self.peer.is_none() && self.peer_listen.is_none(),
                "follower {name} must have a client address, and no peer address"
            ),
        }
        for address in self.addresses() {
            let valid = addresses::split(address).is_some();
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
