//! One shape of a cluster, checked, with its shards placed.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::changes::{ConfigChanges, LogPosition, Placement};
use super::checks::InvalidCluster;
use super::group::Group;
use super::placement;
use super::spec::{ClusterSpec, NodeSpec, Role};
use crate::command::{AdminCommand, Operation};
use crate::slot::{SLOTS, Slot, slot_of};
use crate::{Id, Key, NodeId, RegionId, ShardId};

#[derive(Debug)]
pub struct Topology {
    spec: ClusterSpec,
    salt: u64,
    regions_of_nodes: Vec<RegionId>,
    /// As they are at epoch 0, if the file has none.
    changes: ConfigChanges,
    first_groups: Vec<Group>,
    /// For each region, the shards of the graph that are homed there.
    homed: Vec<Vec<ShardId>>,
}

impl Topology {
    pub fn new(spec: ClusterSpec) -> Result<Topology, InvalidCluster> {
        spec.validate()?;
        let region = |node: &NodeSpec| spec.regions.iter().position(|name| *name == node.region);
        let regions_of_nodes =
            spec.nodes.iter().map(|node| region(node).expect("validated") as RegionId).collect();
        let leaders = spec.first_leaders();
        let first_groups: Vec<_> =
            (0..=spec.shards.into()).map(|shard| placement::first(&spec, &leaders, shard)).collect();
        let unmoved = |(shard, group): (usize, &Group)| Placement {
            home: (shard % leaders.len()) as RegionId,
            target: group.clone(),
            from: Vec::new(),
            arrived: LogPosition::default(),
        };
        let changes = spec.changes.clone().unwrap_or_else(|| ConfigChanges {
            first_nodes: spec.nodes.len(),
            shards: first_groups.iter().enumerate().map(unmoved).collect(),
            ..ConfigChanges::default()
        });
        let (salt, homed) = (xxh3_64(spec.id.as_bytes()), vec![Vec::new(); leaders.len()]);
        let mut topology = Topology { salt, spec, regions_of_nodes, changes, first_groups, homed };
        for shard in 0..topology.catalog_shard() {
            let home = topology.home(shard);
            topology.homed[usize::from(home)].push(shard);
        }
        Ok(topology)
    }

    /// As JSON, which is how a shape travels and is stored.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(&self.spec).expect("a shape always encodes")
    }

    pub fn decode(bytes: &[u8]) -> Result<Topology, InvalidCluster> {
        let spec = serde_json::from_slice(bytes);
        Topology::new(spec.map_err(|error| InvalidCluster(format!("it is not a shape: {error}")))?)
    }

    pub fn epoch(&self) -> u64 {
        self.changes.epoch
    }

    pub fn changes(&self) -> &ConfigChanges {
        &self.changes
    }

    pub fn spec(&self) -> &ClusterSpec {
        &self.spec
    }

    /// Differs from cluster to cluster.
    pub fn salt(&self) -> u64 {
        self.salt
    }

    /// The same for all of a cluster's shapes. It differs between first cluster files that would disagree about
    /// which node is which, or holds what; but addresses may change.
    pub fn fingerprint(&self) -> u64 {
        let mut text = self.spec.regions.join(",");
        text.extend(self.nodes()[..self.changes.first_nodes].iter().map(|node| format!(" {}", node.name)));
        text.extend(self.first_groups.iter().map(|group| format!("{:?}{:?}", group.voters, group.learners)));
        xxh3_64(text.as_bytes())
    }

    pub fn regions(&self) -> &[String] {
        &self.spec.regions
    }

    pub fn present_nodes(&self) -> impl Iterator<Item = &NodeSpec> {
        (0..).zip(self.nodes()).filter(|&(id, _)| !self.is_removed(id)).map(|(_, node)| node)
    }

    /// The region's nodes of one role, without those that were removed.
    pub fn present_in(&self, region: RegionId, role: Role) -> impl Iterator<Item = NodeId> {
        let is_wanted = move |&id: &NodeId| self.region_of(id) == region && self.node(id).role == role;
        (0..self.nodes().len() as NodeId).filter(is_wanted).filter(|&id| !self.is_removed(id))
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.changes.removed.contains(&node)
    }

    /// By id, so the removed ones too.
    pub fn nodes(&self) -> &[NodeSpec] {
        &self.spec.nodes
    }

    pub fn node(&self, id: NodeId) -> &NodeSpec {
        &self.spec.nodes[usize::from(id)]
    }

    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.spec.nodes.iter().position(|node| node.name == name).map(|id| id as NodeId)
    }

    pub fn find_region(&self, name: &[u8]) -> Option<RegionId> {
        self.spec.regions.iter().position(|region| region.as_bytes() == name).map(|id| id as RegionId)
    }

    pub fn region_of(&self, node: NodeId) -> RegionId {
        self.regions_of_nodes[usize::from(node)]
    }

    /// Orders nodes by how far they are from `from`: 0 within a region, and more for any other.
    pub fn distance(&self, from: NodeId, to: NodeId) -> u64 {
        let (from, to) = (usize::from(self.region_of(from)), usize::from(self.region_of(to)));
        if from == to { 0 } else { 1 + self.spec.rtt_ms[from][to] as u64 }
    }

    /// Every shard, the catalog's included.
    pub fn shards(&self) -> Range<ShardId> {
        0..self.spec.shards + 1
    }

    pub fn catalog_shard(&self) -> ShardId {
        self.spec.shards
    }

    pub fn placement(&self, shard: ShardId) -> &Placement {
        &self.changes.shards[usize::from(shard)]
    }

    /// What the shard's group is to be. What it is just now, only its own log can say.
    pub fn group(&self, shard: ShardId) -> &Group {
        &self.placement(shard).target
    }

    pub fn first_group(&self, shard: ShardId) -> &Group {
        &self.first_groups[usize::from(shard)]
    }

    /// The shard's replicas, nearest to `node` first. Nodes break ties differently, to share the load.
    pub fn replicas_near(&self, shard: ShardId, node: NodeId) -> Vec<NodeId> {
        let mut replicas: Vec<_> = self.placement(shard).holders().collect();
        let tie = |replica| scramble(u64::from(shard) << 32 | u64::from(node) << 16 | u64::from(replica));
        replicas.sort_by_key(|&replica| (self.distance(node, replica), tie(replica)));
        replicas
    }

    pub fn home(&self, shard: ShardId) -> RegionId {
        self.region_of(self.group(shard).voters[0])
    }

    /// It never changes, so tokens can be filed by it.
    #[inline]
    pub fn first_home(&self, shard: ShardId) -> RegionId {
        (usize::from(shard) % self.spec.regions.len()) as RegionId
    }

    #[inline]
    pub fn shard_of(&self, id: Id) -> ShardId {
        if id == Key::CATALOG.id {
            return self.catalog_shard();
        }
        self.shard_of_slot(slot_of(id))
    }

    /// Shards divide the slots into ranges, as evenly as they can.
    #[inline]
    pub fn shard_of_slot(&self, slot: Slot) -> ShardId {
        (usize::from(slot) * usize::from(self.spec.shards) / SLOTS) as ShardId
    }

    /// The catalog's shard has none.
    pub fn slots_of(&self, shard: ShardId) -> Range<Slot> {
        let start = |shard: usize| (shard * SLOTS).div_ceil(self.spec.shards.into()).min(SLOTS) as Slot;
        start(shard.into())..start(usize::from(shard) + 1)
    }

    /// One of the shards homed in a region, chosen by `lot`; or if it has none, one that it had at first.
    pub fn shard_in(&self, home: RegionId, lot: u64) -> ShardId {
        let homed = &self.homed[usize::from(home)];
        lot.checked_rem(homed.len() as u64)
            .map_or_else(|| self.shard_for_key(home, lot), |at| homed[at as usize])
    }

    /// One of the shards first homed in a region. It is the same in every shape, so a retry meets its first attempt.
    pub fn shard_for_key(&self, home: RegionId, lot: u64) -> ShardId {
        let (home, regions) = (u64::from(home), self.spec.regions.len() as u64);
        let homed = (u64::from(self.spec.shards) - home).div_ceil(regions);
        (home + lot % homed * regions) as ShardId
    }

    /// The shard that orders a write, and the one that must mirror it. `None` for [`Operation::Add`],
    /// which any shard can take.
    pub fn shards_for(&self, operation: &Operation) -> Option<(ShardId, Option<ShardId>)> {
        Some(match *operation {
            Operation::Add { .. } => return None,
            Operation::Define { .. } | Operation::Reconfigure { .. } => (self.catalog_shard(), None),
            Operation::AdminCommand { shard, admin_command: AdminCommand::DrainOutbox(to) } => {
                (shard, Some(to))
            }
            Operation::AdminCommand { shard, .. } => (shard, None),
            Operation::Object { id, .. } => (self.shard_of(id), None),
            Operation::Link { id1, kind, .. } if kind.inverse.is_none() => (self.shard_of(id1), None),
            Operation::Link { id1, id2, .. } => {
                // Chosen from the unordered pair, so that writes from both ends meet in one log.
                let (low, high) = (id1.min(id2), id1.max(id2));
                let (near, far) =
                    if scramble(low ^ scramble(high)) & 1 == 0 { (low, high) } else { (high, low) };
                let (near, far) = (self.shard_of(near), self.shard_of(far));
                (near, (far != near).then_some(far))
            }
        })
    }
}

/// SplitMix64's finalizer. It chooses the shard that orders a link with an inverse, so it must never change.
#[inline]
pub(crate) fn scramble(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
