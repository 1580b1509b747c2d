//! The ways from one shape to the next.
//!
//! An operator's [`Edit`] only records a wish. [`Topology::next_step`] then works towards all the wishes that the
//! shape records, a few shards at a time, so anyone can pick up where another left off.

use std::collections::BTreeMap;

use super::balance;
use super::changes::{ConfigChanges, LogPosition};
use super::checks::{InvalidCluster, require};
use super::group::Group;
use super::spec::{ClusterSpec, NodeSpec, Role};
use super::topology::Topology;
use crate::{NodeId, RegionId, ShardId};

#[derive(Clone, Debug)]
pub enum Edit {
    /// For a node that the cluster has already, this changes its addresses.
    Add(NodeSpec),
    Remove(NodeId),
    Home(ShardId, RegionId),
    Drain(RegionId),
    Undrain(RegionId),
}

impl Topology {
    /// Returns `None` if the shape has all the edits already.
    pub fn edited(&self, edits: &[Edit]) -> Result<Option<Topology>, InvalidCluster> {
        let (mut nodes, mut changes) = (self.nodes().to_vec(), self.changes().clone());
        for edit in edits {
            match *edit {
                Edit::Add(ref node) => match self.find_node(&node.name) {
                    None => {
                        changes
                            .turnover
                            .extend((node.role == Role::Follower).then_some(nodes.len() as NodeId));
                        nodes.push(node.clone());
                    }
                    Some(id) => {
                        let name = &node.name;
                        require!(
                            changes.is_staying(id),
                            "{name} was removed, and a name is never used twice"
                        );
                        nodes[usize::from(id)] = node.clone();
                    }
                },
                Edit::Remove(node) if !changes.is_staying(node) => {}
                Edit::Remove(node) if self.node(node).role == Role::Leader => {
                    _ = changes.leaving.insert(node)
                }
                Edit::Remove(node) => {
                    changes.removed.insert(node);
                    changes.turnover.push(node);
                }
                Edit::Home(shard, region) => changes.shards[usize::from(shard)].home = region,
                Edit::Drain(region) => _ = changes.drained.insert(region),
                Edit::Undrain(region) => _ = changes.drained.remove(&region),
            }
        }
        self.successor(nodes, changes)
    }

    /// The shards that are not yet even on their way to the group that they should have.
    pub fn wanted_moves(&self) -> Vec<(ShardId, Group)> {
        self.shards()
            .zip(balance::groups(self))
            .filter(|(shard, group)| group != self.group(*shard))
            .collect()
    }

    pub fn moving(&self) -> impl Iterator<Item = ShardId> + '_ {
        self.shards().filter(|&shard| self.placement(shard).is_moving())
    }

    /// Ends the moves of the shards that have said, in this epoch, that they have arrived; begins others until
    /// `at_once` are moving; and removes the leaders that have nothing left. `None` if there is nothing to do now.
    pub fn next_step(&self, arrivals: &BTreeMap<ShardId, LogPosition>, at_once: usize) -> Option<Topology> {
        let mut changes = self.changes().clone();
        for (&shard, &arrived) in arrivals {
            changes.shards[usize::from(shard)].finish_move(arrived);
        }
        let mut room =
            at_once.saturating_sub(changes.shards.iter().filter(|shard| shard.is_moving()).count());
        for (shard, target) in self.wanted_moves() {
            let placement = &mut changes.shards[usize::from(shard)];
            // One that is moving is always turned round, since it may be on its way to a dead node.
            if placement.is_moving() || room > 0 {
                room -= usize::from(!placement.is_moving());
                (placement.from, placement.target) = (placement.holders().collect(), target);
            }
        }
        let ConfigChanges { leaving, removed, shards, .. } = &mut changes;
        let is_empty = |&node: &NodeId| shards.iter().all(|shard| shard.holders().all(|other| other != node));
        removed.extend(leaving.iter().copied().filter(is_empty));
        leaving.retain(|node| !removed.contains(node));
        self.successor(self.nodes().to_vec(), changes).expect("a step keeps a shape valid")
    }

    /// Whether `next` can be a later shape of this cluster.
    pub fn check_successor(&self, next: &Topology) -> Result<(), InvalidCluster> {
        require!(
            self.salt() == next.salt() && self.fingerprint() == next.fingerprint(),
            "the shape is another cluster's"
        );
        require!(self.nodes().len() <= next.nodes().len(), "the shape leaves out some nodes");
        for (old, new) in self.nodes().iter().zip(next.nodes()) {
            let same = (&old.name, old.role, &old.region) == (&new.name, new.role, &new.region);
            require!(same, "{} cannot change its name, its role or its region", old.name);
        }
        Ok(())
    }

    fn successor(
        &self,
        nodes: Vec<NodeSpec>,
        changes: ConfigChanges,
    ) -> Result<Option<Topology>, InvalidCluster> {
        if nodes == self.nodes() && changes == *self.changes() {
            return Ok(None);
        }
        let changes = Some(ConfigChanges { epoch: changes.epoch + 1, ..changes });
        let next = Topology::new(ClusterSpec { nodes, changes, ..self.spec().clone() })?;
        self.check_successor(&next).map(|()| Some(next))
    }
}
