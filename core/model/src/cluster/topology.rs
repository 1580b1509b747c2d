//! A validated cluster config, with the lookups that the rest of Liana needs.

use std::ops::Range;
use std::sync::OnceLock;

use xxhash_rust::xxh3::xxh3_64;

use super::cells::{self, Cell};
use super::changes::{ConfigChanges, Placement};
use super::group::Group;
use super::owners::SlotOwners;
use super::placement;
use super::spec::{ClusterSpec, NodeSpec, Role, Survive};
use super::validation::InvalidCluster;
use crate::format::Format;
use crate::graph::hash::mix64;
use crate::history::ShardPosition;
use crate::slot::{Slot, shard_of_slot, slot_of, slots_of_shard};
use crate::{Id, Key, NodeId, RegionId, ShardId};

/// One cluster config: a validated [`ClusterSpec`], with its shards placed. It is immutable, and a reconfiguration
/// replaces it as a whole.
#[derive(Debug)]
pub struct Topology {
    spec: ClusterSpec,
    salt: u64,
    regions_of_nodes: Vec<RegionId>,
    /// The spec's changes, or those of epoch 0 if it has none.
    changes: ConfigChanges,
    first_homes: Vec<RegionId>,
    /// For each region, the graph's shards whose home it is. Those that will leave are left out, unless all will.
    homed: Vec<Vec<ShardId>>,
    staying_leaders: Vec<NodeId>,
    /// Indexed by region.
    pub(super) cells: Vec<Vec<Cell>>,
    /// Indexed by region. They take a millisecond to compute, and most nodes need at most one region's.
    slot_owners: Vec<OnceLock<SlotOwners>>,
}

impl Topology {
    /// Validates the spec, and places its shards.
    pub fn new(spec: ClusterSpec) -> Result<Topology, InvalidCluster> {
        spec.validate()?;
        let region = |node: &NodeSpec| spec.regions.iter().position(|name| *name == node.region);
        let regions_of_nodes =
            spec.nodes.iter().map(|node| region(node).expect("validated") as RegionId).collect();
        let changes = spec.changes.clone().unwrap_or_else(|| placement::initial(&spec));
        let planned = spec.planned_regions.unwrap_or(changes.first_regions);
        // In a single region it does not matter how shards are grouped, so they are grouped by their future homes.
        let homes = if changes.first_regions == 1 { planned } else { changes.first_regions };
        let first_homes =
            (0..=spec.shards).map(|shard| placement::initial_home(shard, homes, planned)).collect();
        let salt = xxh3_64(spec.id.as_bytes());
        let homed = vec![Vec::new(); spec.regions.len()];
        let staying_leaders = Vec::new();
        let cells = cells::arrange(&spec, &changes);
        let slot_owners = spec.regions.iter().map(|_| OnceLock::new()).collect();
        let mut topology = Topology {
            salt,
            spec,
            regions_of_nodes,
            changes,
            first_homes,
            homed,
            staying_leaders,
            cells,
            slot_owners,
        };
        topology.staying_leaders = topology.find_staying_leaders();
        for shard in 0..topology.catalog_shard() {
            let home = topology.home(shard);
            topology.homed[usize::from(home)].push(shard);
        }
        for (region, shards) in (0..).zip(&mut topology.homed) {
            let will_stay = |shard: &ShardId| topology.changes.shards[usize::from(*shard)].home == region;
            if shards.iter().any(will_stay) {
                shards.retain(will_stay);
            }
        }
        Ok(topology)
    }

    /// Encodes the config as JSON, which is how it is sent and stored.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(&self.spec).expect("a cluster config always encodes")
    }

    /// Parses and validates what [`Topology::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Topology, InvalidCluster> {
        let spec = serde_json::from_slice(bytes);
        Topology::new(spec.map_err(|error| InvalidCluster(format!("it is not a cluster config: {error}")))?)
    }

    /// The config's number. It orders the configs of one history of the catalog. See [`Topology::version`].
    pub fn epoch(&self) -> u64 {
        self.changes.epoch
    }

    /// The format that the cluster was created with, or was last finalised at or migrated to.
    pub fn format(&self) -> Format {
        self.spec.format.migrated()
    }

    /// The desired state that reconfigurations have recorded. At epoch 0, it holds the initial placement.
    pub fn changes(&self) -> &ConfigChanges {
        &self.changes
    }

    /// The cluster file that this config was made from.
    pub fn spec(&self) -> &ClusterSpec {
        &self.spec
    }

    /// A hash of the cluster's id. It is no secret.
    pub fn salt(&self) -> u64 {
        self.salt
    }

    /// A hash of the first cluster file's regions, node names and placement, which is the same in all of a cluster's
    /// configs. Nodes compare it to detect files that disagree on which node is which. Addresses are left out.
    pub fn fingerprint(&self) -> u64 {
        let regions = self.spec.regions[..self.changes.first_regions].join(",");
        let mut text = format!("{regions} {}", self.planned_regions());
        text.extend(self.nodes()[..self.changes.first_nodes].iter().map(|node| format!(" {}", node.name)));
        let groups = self.shards().map(|shard| self.first_group(shard));
        text.extend(groups.map(|group| format!("{:?}{:?}", group.voters, group.learners)));
        xxh3_64(text.as_bytes())
    }

    /// The regions' names, indexed by [`RegionId`]. The retired regions are included.
    pub fn regions(&self) -> &[String] {
        &self.spec.regions
    }

    /// How many regions the shards were divided among when the cluster was created. It never changes.
    pub fn planned_regions(&self) -> usize {
        self.spec.planned_regions.unwrap_or(self.changes.first_regions)
    }

    /// The nodes that have not been removed.
    pub fn present_nodes(&self) -> impl Iterator<Item = &NodeSpec> {
        (0..).zip(self.nodes()).filter(|&(id, _)| !self.is_removed(id)).map(|(_, node)| node)
    }

    /// The region's nodes of one role, without those that were removed.
    pub fn present_in(&self, region: RegionId, role: Role) -> impl Iterator<Item = NodeId> {
        let is_wanted = move |&id: &NodeId| self.region_of(id) == region && self.node(id).role == role;
        (0..self.nodes().len() as NodeId).filter(is_wanted).filter(|&id| !self.is_removed(id))
    }

    /// Whether the node has left the cluster for good. Its id is never used again.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.changes.removed.contains(&node)
    }

    /// Every node, indexed by [`NodeId`]. The removed nodes are included.
    pub fn nodes(&self) -> &[NodeSpec] {
        &self.spec.nodes
    }

    /// Looks a node up by its id, and panics if this config has no such node.
    pub fn node(&self, id: NodeId) -> &NodeSpec {
        &self.spec.nodes[usize::from(id)]
    }

    /// Looks a node up by its name. A removed node is found too.
    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.spec.nodes.iter().position(|node| node.name == name).map(|id| id as NodeId)
    }

    /// Looks a region up by its name. A retired region is not found.
    pub fn find_region(&self, name: &[u8]) -> Option<RegionId> {
        self.present_regions().find(|(_, region)| region.as_bytes() == name).map(|(id, _)| id)
    }

    /// The node's region, which never changes.
    pub fn region_of(&self, node: NodeId) -> RegionId {
        self.regions_of_nodes[usize::from(node)]
    }

    /// A number for sorting nodes by their distance from `from`: 0 within its region, and otherwise one more than the
    /// round-trip time in milliseconds.
    pub fn distance(&self, from: NodeId, to: NodeId) -> u64 {
        let from = usize::from(self.region_of(from));
        let to = usize::from(self.region_of(to));
        if from == to { 0 } else { 1 + self.spec.rtt_ms[from][to] as u64 }
    }

    /// Whether the replicas of each region commit, deliver and answer writes without waiting to hear from the primary. That gains
    /// only if a majority lies across regions.
    pub fn regions_commit_locally(&self) -> bool {
        self.spec.survive == Survive::Region
    }

    /// Every shard, including the catalog.
    pub fn shards(&self) -> Range<ShardId> {
        0..self.spec.shards + 1
    }

    /// The catalog comes after the graph's shards, so its number is also their count.
    pub fn catalog_shard(&self) -> ShardId {
        self.spec.shards
    }

    /// Where the shard should be, and where it is moving from.
    pub fn placement(&self, shard: ShardId) -> &Placement {
        &self.changes.shards[usize::from(shard)]
    }

    /// The group that the shard should have. Only the shard's own log knows its members at this moment.
    pub fn group(&self, shard: ShardId) -> &Group {
        &self.placement(shard).target
    }

    /// Whether former voters of the shard wrote the position after they had been replaced. An unknown shard has none.
    pub fn is_fork(&self, shard: ShardId, position: &ShardPosition) -> bool {
        self.changes.shards.get(usize::from(shard)).is_some_and(|it| it.voter_changes.is_fork(position))
    }

    /// The group with which the shard's log began.
    pub fn first_group(&self, shard: ShardId) -> &Group {
        let placement = self.placement(shard);
        placement.first.as_ref().unwrap_or(&placement.target)
    }

    /// The leaders that are neither leaving nor removed. A later config may give any of them a shard.
    pub fn staying_leaders(&self) -> &[NodeId] {
        &self.staying_leaders
    }

    fn find_staying_leaders(&self) -> Vec<NodeId> {
        let leaders = (0..self.nodes().len() as NodeId).filter(|&node| self.node(node).role == Role::Leader);
        leaders.filter(|&node| self.changes.is_staying(node)).collect()
    }

    /// The nodes that hold the shard, nearest to `node` first. Each node breaks ties differently, to spread the load.
    pub fn replicas_near(&self, shard: ShardId, node: NodeId) -> Vec<NodeId> {
        let mut replicas: Vec<_> = self.placement(shard).holders().collect();
        let tie_breaker =
            |replica| mix64(u64::from(shard) << 32 | u64::from(node) << 16 | u64::from(replica));
        replicas.sort_by_key(|&replica| (self.distance(node, replica), tie_breaker(replica)));
        replicas
    }

    /// The shard's home, as clients know it.
    ///
    /// If the cluster survives a region, a shard does not depend on its home, and keeps it while its primary is elsewhere,
    /// whether for a failover, a drain or a move. Otherwise all the voters are in one region, and that is the home.
    pub fn home(&self, shard: ShardId) -> RegionId {
        fail::fail_point!("drain-moves-homes", |_| self.primary_region(shard));
        match self.spec.survive {
            Survive::Region => self.placement(shard).home,
            Survive::Node | Survive::Nothing => self.primary_region(shard),
        }
    }

    /// The region of the shard's best-ranked voter, where its primary should be now.
    pub fn primary_region(&self, shard: ShardId) -> RegionId {
        self.region_of(self.group(shard).voters[0])
    }

    /// The shard's home when the cluster was created. It never changes, so tokens group shards by it. It is below
    /// [`Topology::planned_regions`]. In a cluster that began in one region, it is the home that was planned.
    /// A client's token may name a shard that does not exist, which counts as the first region's.
    #[inline]
    pub fn first_home(&self, shard: ShardId) -> RegionId {
        self.first_homes.get(usize::from(shard)).copied().unwrap_or(0)
    }

    /// The shard that holds the id's object and lists.
    #[inline]
    pub fn shard_of(&self, id: Id) -> ShardId {
        if id == Key::CATALOG.id {
            return self.catalog_shard();
        }
        self.shard_of_slot(slot_of(id))
    }

    /// The shards divide the slots into ranges, as evenly as they can.
    #[inline]
    pub fn shard_of_slot(&self, slot: Slot) -> ShardId {
        shard_of_slot(slot, self.spec.shards)
    }

    /// The shard's range of slots. The catalog's is empty.
    pub fn slots_of(&self, shard: ShardId) -> Range<Slot> {
        slots_of_shard(shard, self.spec.shards)
    }

    /// Which of the region's followers owns each slot, while all of them are working.
    pub fn slot_owners(&self, region: RegionId) -> &SlotOwners {
        self.slot_owners[usize::from(region)].get_or_init(|| SlotOwners::new(self, region))
    }

    /// Whether any shard has its home in the region.
    pub fn is_home_to_a_shard(&self, region: RegionId) -> bool {
        !self.homed[usize::from(region)].is_empty()
    }

    /// Uses the number `choice` to pick one of the shards whose home is the region. If the region has none, it picks
    /// one that will return to the region, or else one of its key shards.
    pub fn shard_in(&self, home: RegionId, choice: u64) -> ShardId {
        let homed = &self.homed[usize::from(home)];
        if homed.is_empty() {
            return self.shard_while_away(home, choice);
        }
        homed[(choice % homed.len() as u64) as usize]
    }
}
