//! The checks that a cluster config must pass. Each error says how to fix the file.

use std::collections::{BTreeMap, BTreeSet};

use super::addresses;
use super::changes::{ConfigChanges, Placement};
use super::failure_domains::FailureDomains;
use super::owners::SlotRun;
use super::spec::{ClusterSpec, NodeSpec, Role, Survive};
use crate::slot::SLOTS;
use crate::{NodeId, RegionId, name};

const MAX_REGIONS: usize = 32;
/// Each shard needs at least one slot.
const MAX_SHARDS: u16 = SLOTS as u16;
/// Leaders may be added beyond this, so that past followers never keep a dead leader from being replaced.
pub(super) const USUAL_MAX_NODES: usize = 16_384;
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
        self.validate_copies()?;
        self.validate_regions()?;
        self.validate_nodes()?;
        self.validate_plan()?;
        self.validate_upkeep()?;
        let no_changes = ConfigChanges::default();
        self.changes.iter().try_for_each(|changes| self.validate_changes(changes))?;
        let changes = self.changes.as_ref().unwrap_or(&no_changes);
        self.validate_hosts(changes)?;
        self.validate_survival(changes)
    }

    fn validate_copies(&self) -> Result<(), InvalidCluster> {
        for &copies in self.region_copies.values().chain([&self.copies]) {
            let most = ClusterSpec::MAX_COPIES;
            require!((1..=most).contains(&copies), "copies must be from 1 to {most}, not {copies}");
            let needed = self.survive.leaders_needed(copies);
            require!(
                self.cell_size.is_none_or(|size| (needed..=USUAL_MAX_NODES).contains(&size)),
                "cell_size must be from {needed}, so that a cell can hold a shard's copies, to {USUAL_MAX_NODES}"
            );
        }
        for region in self.region_copies.keys() {
            require!(self.regions.contains(region), "copies are given for '{region}', which is not a region");
        }
        Ok(())
    }

    fn validate_plan(&self) -> Result<(), InvalidCluster> {
        let first_regions = self.changes.as_ref().map_or(self.regions.len(), |changes| changes.first_regions);
        let planned = self.planned_regions.unwrap_or(first_regions);
        require!(
            (first_regions..=MAX_REGIONS).contains(&planned),
            "the planned regions must be from {first_regions} to {MAX_REGIONS}, not {planned}"
        );
        require!(
            (planned..=MAX_SHARDS.into()).contains(&self.shards.into()),
            "shards must be from {planned} (one for each region) to {MAX_SHARDS}, not {}",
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
        let most = 2 * USUAL_MAX_NODES;
        require!(self.nodes.len() <= most, "a cluster has at most {most} nodes");
        distinct_names("node", self.nodes.iter().map(|node| &node.name))?;
        let mut listening = BTreeMap::<&String, &NodeSpec>::new();
        for (id, node) in (0..).zip(&self.nodes) {
            let NodeSpec { name, region, .. } = node;
            require!(self.regions.contains(region), "node {name} is in '{region}', which is not a region");
            node.validate_addresses()?;
            require!(
                !node.seat || node.role == Role::Follower,
                "{name} is a leader, and only a follower can be a seat"
            );
            if let Some(zone) = &node.zone {
                require!(
                    name::parse(zone.as_bytes()).is_some(),
                    "the zone name '{zone}' must be {}",
                    name::RULE
                );
            }
            if self.changes.as_ref().is_some_and(|changes| !changes.is_staying(id)) {
                continue;
            }
            // Behind a proxy, the node does not itself listen on its peer address.
            let peer = if node.peer_listen.is_none() { node.peer.as_ref() } else { None };
            for address in
                peer.into_iter().chain(&node.client).chain(&node.cluster_client).chain([&node.http])
            {
                let shared = |other: &NodeSpec| other.shares_process_with(node) && node.http == *address;
                require!(
                    listening.insert(address, node).is_none_or(shared),
                    "the address {address} is used twice"
                );
            }
        }
        Ok(())
    }

    fn validate_changes(&self, changes: &ConfigChanges) -> Result<(), InvalidCluster> {
        require!(
            self.is_consistent_with(changes),
            "the changes do not fit the cluster; write the file again with: liana reconfigure file"
        );
        let mut regions = 0..self.regions.len() as RegionId;
        require!(regions.any(|region| changes.is_active(region)), "one region must be left undrained");
        let staying =
            || (0..).zip(&self.nodes).filter(|&(id, _)| changes.is_staying(id)).map(|(_, node)| node);
        let is_always_there = |node: &NodeSpec| node.role == Role::Follower && !node.seat;
        require!(staying().any(is_always_there), "the cluster must keep a follower that is not a seat");
        for &region in &changes.retired {
            let name = &self.regions[usize::from(region)];
            let is_in_use = staying().any(|node| node.region == *name)
                || changes.shards.iter().any(|shard| shard.home == region)
                || changes.drained.contains(&region);
            require!(
                !is_in_use,
                "region {name} is retired; bring it back with: liana reconfigure add-region"
            );
        }
        Ok(())
    }

    /// Whether every number in the changes names something that exists.
    fn is_consistent_with(&self, changes: &ConfigChanges) -> bool {
        let ConfigChanges { leaving, removed, drained, joining, retired, shards, .. } = changes;
        let is_region = |&region: &RegionId| usize::from(region) < self.regions.len();
        let is_leader =
            |id: NodeId| self.nodes.get(usize::from(id)).is_some_and(|node| node.role == Role::Leader);
        let is_placed = |shard: &Placement| {
            let distinct = shard.holders().collect::<BTreeSet<_>>().len() == shard.holders().count();
            is_region(&shard.home)
                && !shard.target.voters.is_empty()
                && distinct
                && shard.holders().all(|id| is_leader(id) && !removed.contains(&id))
                && shard.first.iter().all(|first| !first.voters.is_empty() && first.replicas().all(is_leader))
        };
        let planned = self.planned_regions.unwrap_or(changes.first_regions);
        let are_key_shards =
            |shards: &Vec<u16>| !shards.is_empty() && shards.iter().all(|&shard| shard < self.shards);
        let mut in_cells = BTreeSet::new();
        (1..EPOCH_LIMIT).contains(&changes.epoch)
            && changes.first_nodes <= self.nodes.len()
            && (1..=self.regions.len()).contains(&changes.first_regions)
            && changes.follower_changes.len() <= 2 * self.nodes.len()
            && changes.cells.iter().flatten().flatten().all(|&id| in_cells.insert(id))
            && changes.slots.len() <= self.regions.len()
            && self
                .regions
                .iter()
                .zip(&changes.slots)
                .all(|(region, runs)| self.are_owners(runs, region, changes))
            && changes.former_addresses.iter().all(|&(id, _)| usize::from(id) < self.nodes.len())
            && changes.absentees.is_consistent_with(self)
            && changes.committed_at.is_none_or(|it| it.is_possible())
            && leaving.iter().all(|&id| usize::from(id) < self.nodes.len())
            && changes.unplanned_key_shards.len() == self.regions.len().saturating_sub(planned)
            && changes.unplanned_key_shards.iter().all(are_key_shards)
            && shards.len() == usize::from(self.shards) + 1
            && shards.iter().all(is_placed)
            && drained.iter().chain(joining).chain(retired).all(is_region)
    }

    /// Whether the runs give each slot to one of the region's followers, if there are any runs.
    fn are_owners(&self, runs: &[SlotRun], region: &str, changes: &ConfigChanges) -> bool {
        let is_follower = |id: NodeId| {
            let node = self.nodes.get(usize::from(id)).filter(|_| !changes.removed.contains(&id));
            node.is_some_and(|node| node.role == Role::Follower && node.region == region)
        };
        runs.first().is_none_or(|run| run.0 == 0)
            && runs.is_sorted_by(|one, next| one.0 < next.0)
            && runs.iter().all(|&(first, owner, heir)| {
                usize::from(first) < SLOTS && is_follower(owner) && is_follower(heir)
            })
    }

    /// Every region has a copy of every shard, so a host with the leaders of two regions would have two copies.
    fn validate_hosts(&self, changes: &ConfigChanges) -> Result<(), InvalidCluster> {
        let mut first_on_host = BTreeMap::new();
        for (id, node) in (0..).zip(&self.nodes) {
            if node.role == Role::Leader && changes.is_staying(id) && !node.is_on_loopback() {
                let other: &NodeSpec = first_on_host.entry(node.host()).or_insert(node);
                require!(
                    other.region == node.region,
                    "{} and {} are in different regions, but both on the host {}; give each region its own hosts",
                    other.name,
                    node.name,
                    node.host()
                );
            }
        }
        Ok(())
    }

    /// Checks that each region has enough leaders. A drained region may have none, if enough other regions remain.
    fn validate_survival(&self, changes: &ConfigChanges) -> Result<(), InvalidCluster> {
        let domains = FailureDomains::new(self);
        let leaders = self.leaders(|node| changes.is_staying(node));
        let hosts: Vec<_> = leaders.iter().map(|leaders| domains.capacity(leaders)).collect();
        let is_exempt = |region| changes.drained.contains(&region) || changes.retired.contains(&region);
        let has_copies = |&(region, &hosts): &(RegionId, &usize)| {
            !is_exempt(region) || hosts >= self.copies_in(&self.regions[usize::from(region)])
        };
        require!(
            self.survive != Survive::Region || (0..).zip(&hosts).filter(has_copies).count() >= 3,
            "surviving the loss of a region takes three regions or more; add regions, or survive 'node'"
        );
        let why = match self.survive {
            Survive::Node => {
                "to survive the loss of a node; add leaders (only a new cluster may survive 'nothing')"
            }
            _ => "to hold its copies of each shard; add leaders",
        };
        for (index, region) in self.regions.iter().enumerate().filter(|&(id, _)| !is_exempt(id as RegionId)) {
            let (leaders, hosts, needed) =
                (leaders[index].len(), hosts[index], self.leaders_needed_in(region));
            require!(leaders >= needed, "region {region} has {leaders} leader(s), but needs {needed} {why}");
            require!(
                hosts >= needed,
                "the leaders of region {region} are on {hosts} host(s), but need {needed}, because two copies of a \
                 shard never share a host"
            );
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
