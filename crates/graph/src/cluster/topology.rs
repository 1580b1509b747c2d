//! A checked cluster file, with its shards placed.

use xxhash_rust::xxh3::xxh3_64;

use super::placement::{self, Group};
use super::spec::{ClusterSpec, InvalidCluster, NodeSpec, Role};
use crate::command::{Chore, Operation};
use crate::{Id, Key, NodeId, RegionId, ShardId};

#[derive(Debug)]
pub struct Topology {
    spec: ClusterSpec,
    salt: u64,
    regions_of_nodes: Vec<RegionId>,
    /// One for each shard of the graph, and last the catalog's.
    groups: Vec<Group>,
}

impl Topology {
    pub fn new(spec: ClusterSpec) -> Result<Topology, InvalidCluster> {
        spec.validate()?;
        let mut leaders = vec![Vec::new(); spec.regions.len()];
        let mut regions_of_nodes = Vec::new();
        for (id, node) in (0..).zip(&spec.nodes) {
            let region = spec.regions.iter().position(|name| *name == node.region).expect("validated");
            regions_of_nodes.push(region as RegionId);
            leaders[region].extend((node.role == Role::Leader).then_some(id));
        }
        let count = spec.regions.len();
        let group = |shard: usize| {
            let home = shard % count;
            let mut nearest: Vec<_> = (0..count).collect();
            nearest.sort_by_key(|&region| (region != home, spec.rtt_ms[home][region].abs().to_bits()));
            let leaders: Vec<_> = nearest.iter().map(|&region| &leaders[region][..]).collect();
            placement::place(&spec, &leaders, shard / count)
        };
        let groups = (0..=spec.shards.into()).map(group).collect();
        Ok(Topology { salt: xxh3_64(spec.id.as_bytes()), spec, regions_of_nodes, groups })
    }

    pub fn spec(&self) -> &ClusterSpec {
        &self.spec
    }

    /// Differs from cluster to cluster.
    pub fn salt(&self) -> u64 {
        self.salt
    }

    /// Differs between two cluster files that would disagree about which node holds what. Addresses
    /// may change, and followers may be added at the end, without changing it.
    pub fn layout(&self) -> u64 {
        let mut text = self.spec.regions.join(",");
        for group in &self.groups {
            text.extend(group.replicas().map(|id| format!(" {id}={}", self.node(id).name)));
            text += &format!(" {};", group.voters.len());
        }
        xxh3_64(text.as_bytes())
    }

    pub fn regions(&self) -> &[String] {
        &self.spec.regions
    }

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
    pub fn shards(&self) -> std::ops::Range<ShardId> {
        0..self.spec.shards + 1
    }

    pub fn catalog_shard(&self) -> ShardId {
        self.spec.shards
    }

    pub fn group(&self, shard: ShardId) -> &Group {
        &self.groups[usize::from(shard)]
    }

    /// The shard's replicas, nearest to `node` first. Nodes break ties differently, to share the load.
    pub fn replicas_near(&self, shard: ShardId, node: NodeId) -> Vec<NodeId> {
        let mut replicas: Vec<_> = self.group(shard).replicas().collect();
        let tie = |replica| scramble(u64::from(shard) << 32 | u64::from(node) << 16 | u64::from(replica));
        replicas.sort_by_key(|&replica| (self.distance(node, replica), tie(replica)));
        replicas
    }

    pub fn home(&self, shard: ShardId) -> RegionId {
        (usize::from(shard) % self.spec.regions.len()) as RegionId
    }

    #[inline]
    pub fn shard_of(&self, id: Id) -> ShardId {
        if id == Key::CATALOG.id {
            return self.catalog_shard();
        }
        (((scramble(id) >> 32) * u64::from(self.spec.shards)) >> 32) as ShardId
    }

    /// One of the shards homed in a region, chosen by `lot`.
    pub fn shard_in(&self, home: RegionId, lot: u64) -> ShardId {
        let (home, regions) = (u64::from(home), self.spec.regions.len() as u64);
        let homed = (u64::from(self.spec.shards) - home).div_ceil(regions);
        (home + lot % homed * regions) as ShardId
    }

    /// The shard that orders a write, and the one that must mirror it. `None` for [`Operation::Add`],
    /// which any shard can take.
    pub fn shards_for(&self, operation: &Operation) -> Option<(ShardId, Option<ShardId>)> {
        Some(match *operation {
            Operation::Add { .. } => return None,
            Operation::Define { .. } => (self.catalog_shard(), None),
            Operation::Chore { shard, chore: Chore::Drain(to) } => (shard, Some(to)),
            Operation::Chore { shard, .. } => (shard, None),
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

/// SplitMix64's finalizer. Data on disk is placed by it, so it must never change.
#[inline]
pub(crate) fn scramble(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Survive;

    #[test]
    fn losing_any_region_leaves_every_shard_a_majority_and_every_region_has_its_copies() {
        for (regions, copies) in (3..8).flat_map(|regions| [(regions, 1), (regions, 2)]) {
            let spec = ClusterSpec { copies, ..ClusterSpec::uniform(regions, 3, 1, Survive::Region) };
            let topology = Topology::new(spec).unwrap();
            for (shard, region) in topology.shards().flat_map(|s| (0..regions as u8).map(move |r| (s, r))) {
                let (group, inside) =
                    (topology.group(shard), |node: &NodeId| topology.region_of(*node) == region);
                assert!(group.voters.iter().copied().filter(inside).count() * 2 < group.voters.len());
                assert_eq!(group.replicas().filter(inside).count(), copies);
                assert_eq!(topology.region_of(group.voters[0]), topology.home(shard));
            }
        }
    }

    #[test]
    fn surviving_a_node_keeps_three_voters_at_home() {
        let topology = Topology::new(ClusterSpec::uniform(2, 3, 1, Survive::Node)).unwrap();
        for shard in topology.shards() {
            let homes: Vec<_> =
                topology.group(shard).voters.iter().map(|&node| topology.region_of(node)).collect();
            assert_eq!(homes, [topology.home(shard); 3]);
        }
    }

    #[test]
    fn a_shard_drawn_for_a_home_is_homed_there_and_is_not_the_catalogs() {
        let spec = ClusterSpec { shards: 7, ..ClusterSpec::uniform(3, 1, 1, Survive::Region) };
        let topology = Topology::new(spec).unwrap();
        for (home, lot) in (0..3).flat_map(|home| (0..9).map(move |lot| (home, lot))) {
            let shard = topology.shard_in(home, lot);
            assert!(shard < 7 && topology.home(shard) == home);
        }
    }
}
