//! How one cluster config leads to the next.
//!
//! An operator's [`Edit`] only records a desired state. [`Topology::next_step`] then works towards that state, a few
//! shards at a time. All progress is recorded in the config, so an interrupted reconfiguration can be resumed anywhere.

use std::collections::BTreeMap;

use super::balance;
use super::changes::{ConfigChanges, LogPosition};
use super::group::Group;
use super::spec::{ClusterSpec, NodeSpec, Role};
use super::topology::Topology;
use super::validation::{InvalidCluster, require};
use crate::format::Format;
use crate::{NodeId, RegionId, ShardId};

/// One change that an operator asks for.
#[derive(Clone, Debug)]
pub enum Edit {
    /// Adds a node. If the cluster already has a node of that name, this changes its addresses.
    Add(NodeSpec),
    /// Removes a follower at once, or a leader once its replicas have moved.
    Remove(NodeId),
    /// Gives a shard another home region.
    Home(ShardId, RegionId),
    /// Moves all primaries, and as many voters as possible, out of a region.
    Drain(RegionId),
    /// Lets a drained region have its primaries and voters back.
    Undrain(RegionId),
}

impl Topology {
    /// Returns the next config, with the edits made. Returns `None` if this config already has them all.
    pub fn edited(&self, edits: &[Edit]) -> Result<Option<Topology>, InvalidCluster> {
        let mut nodes = self.nodes().to_vec();
        let mut changes = self.changes().clone();
        for edit in edits {
            match *edit {
                Edit::Add(ref node) => match self.find_node(&node.name) {
                    None => {
                        if node.role == Role::Follower {
                            changes.follower_changes.push(nodes.len() as NodeId);
                        }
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
                    changes.follower_changes.push(node);
                }
                Edit::Home(shard, region) => changes.shards[usize::from(shard)].home = region,
                Edit::Drain(region) => _ = changes.drained.insert(region),
                Edit::Undrain(region) => _ = changes.drained.remove(&region),
            }
        }
        self.successor(nodes, changes)
    }

    /// Returns the next config, which finalises an upgrade to the format. The caller must have checked that every node
    /// knows that format.
    pub fn finalized(&self, format: Format) -> Result<Topology, InvalidCluster> {
        let changes = Some(ConfigChanges { epoch: self.epoch() + 1, ..self.changes().clone() });
        let next = Topology::new(ClusterSpec { format, changes, ..self.spec().clone() })?;
        self.check_successor(&next)?;
        Ok(next)
    }

    /// The shards whose target group should change, each with the group that it should have.
    pub fn wanted_moves(&self) -> Vec<(ShardId, Group)> {
        self.shards()
            .zip(balance::desired_groups(self))
            .filter(|(shard, group)| group != self.group(*shard))
            .collect()
    }

    /// The shards that have not yet arrived at their target groups.
    pub fn moving(&self) -> impl Iterator<Item = ShardId> + '_ {
        self.shards().filter(|&shard| self.placement(shard).is_moving())
    }

    /// Returns the next config of a reconfiguration, or `None` if there is nothing to do for now.
    ///
    /// It ends the moves of the `arrivals`, which are the shards that have reported in this epoch that they have
    /// arrived. It then begins other moves until `at_once` are under way, and removes the leaving leaders that hold
    /// nothing.
    pub fn next_step(&self, arrivals: &BTreeMap<ShardId, LogPosition>, at_once: usize) -> Option<Topology> {
        let mut changes = self.changes().clone();
        for (&shard, &arrived) in arrivals {
            changes.shards[usize::from(shard)].finish_move(arrived);
        }
        let mut moving = changes.shards.iter().filter(|shard| shard.is_moving()).count();
        for (shard, target) in self.wanted_moves() {
            let placement = &mut changes.shards[usize::from(shard)];
            // A shard that is already moving is always redirected, because its present target may include a dead node.
            if !placement.is_moving() {
                if moving >= at_once {
                    continue;
                }
                moving += 1;
            }
            placement.from = placement.holders().collect();
            placement.target = target;
        }
        let ConfigChanges { leaving, removed, shards, .. } = &mut changes;
        let is_empty = |&node: &NodeId| shards.iter().all(|shard| shard.holders().all(|other| other != node));
        removed.extend(leaving.iter().copied().filter(is_empty));
        leaving.retain(|node| !removed.contains(node));
        self.successor(self.nodes().to_vec(), changes).expect("a step keeps a config valid")
    }

    /// Checks that `next` can be a later config of this cluster.
    pub fn check_successor(&self, next: &Topology) -> Result<(), InvalidCluster> {
        require!(
            self.salt() == next.salt() && self.fingerprint() == next.fingerprint(),
            "the cluster config is another cluster's"
        );
        require!(self.format() <= next.format(), "the cluster cannot go back from format {}", self.format());
        require!(self.nodes().len() <= next.nodes().len(), "the cluster config leaves out some nodes");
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
        self.check_successor(&next)?;
        Ok(Some(next))
    }
}
