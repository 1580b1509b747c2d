//! How one cluster config leads to the next.
//!
//! An operator's [`Edit`] only records a desired state. [`Topology::next_step`] then works towards that state, a few
//! shards at a time. All progress is recorded in the config, so an interrupted reconfiguration can be resumed anywhere.

use std::collections::{BTreeMap, BTreeSet};

use super::changes::{ConfigChanges, LogPosition, Placement};
use super::group::Group;
use super::spec::{ClusterSpec, NodeSpec, Role, Survive};
use super::topology::Topology;
use super::validation::{InvalidCluster, require};
use super::voter_changes::Arrival;
use super::{balance, regions};
use crate::format::Format;
use crate::{NodeId, RegionId, ShardId};

/// One change that an operator asks for.
#[derive(Clone, Debug)]
pub enum Edit {
    /// Adds a node. If the cluster already has a node of that name, this changes its addresses and its zone.
    Add(NodeSpec),
    /// Removes a follower at once, or a leader once its replicas have moved.
    Remove(NodeId),
    /// Gives a shard another home region.
    Home(ShardId, RegionId),
    /// Moves all primaries, and as many voters as possible, out of a region.
    Drain(RegionId),
    /// Lets a drained region have its primaries and voters back.
    Undrain(RegionId),
    /// Adds a region, with its round trips in milliseconds to the others. The edits that follow must add its leaders.
    AddRegion(String, Vec<(RegionId, f64)>),
    /// Removes all of a region's nodes, and gives its shards another home.
    RetireRegion(RegionId),
    /// Changes the largest failure that the cluster survives, and so where the voters are.
    Survive(Survive),
    /// Changes how many replicas of each shard each region has.
    Copies(usize),
}

impl Topology {
    /// Returns the next config, with the edits made. Returns `None` if this config already has them all.
    pub fn edited(&self, edits: &[Edit]) -> Result<Option<Topology>, InvalidCluster> {
        let mut draft = Draft::of(self);
        edits.iter().try_for_each(|edit| draft.apply(edit, self))?;
        draft.check_shared_processes()?;
        self.successor(draft)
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

    /// Whether any shard has ever finished a move.
    pub fn has_moved_shards(&self) -> bool {
        self.shards().any(|shard| self.placement(shard).arrived != LogPosition::default())
    }

    /// Whether this config records each shard's last arrival, as `later` does. A voter with such a config refuses every
    /// candidate whose log is from before that arrival.
    pub fn knows_moves_of(&self, later: &Topology) -> bool {
        self.shards().all(|shard| self.placement(shard).arrived == later.placement(shard).arrived)
    }

    /// Whether a reconfiguration has steps left. This may plan every shard's placement, so an event loop must not call it.
    pub fn is_changing(&self) -> bool {
        self.moving().next().is_some() || self.next_step(&BTreeMap::new(), 1).is_some()
    }

    /// Returns the next config of a reconfiguration, or `None` if there is nothing to do for now.
    ///
    /// It ends the moves of the `arrivals`, which are the shards that have reported in this epoch that they have
    /// arrived. It then begins other moves until `at_once` are under way. The leaving leaders that hold nothing are
    /// removed only in a step of their own, when no shard is left to move. So they can record the last arrival first, and
    /// no move waits for that. Once nothing is left to move, the joining regions have all their copies, and become active.
    pub fn next_step(&self, arrivals: &BTreeMap<ShardId, Arrival>, at_once: usize) -> Option<Topology> {
        self.next_step_without(&BTreeSet::new(), arrivals, at_once)
    }

    /// Like [`Topology::next_step`], but the `stalled` shards begin no move, and take no other shard's turn.
    pub fn next_step_without(
        &self,
        stalled: &BTreeSet<ShardId>,
        arrivals: &BTreeMap<ShardId, Arrival>,
        at_once: usize,
    ) -> Option<Topology> {
        let mut draft = Draft::of(self);
        let wanted_moves = self.wanted_moves();
        if self.moving().next().is_none() && wanted_moves.is_empty() {
            draft.remove_emptied_nodes();
        }
        let changes = &mut draft.changes;
        for (&shard, &arrival) in arrivals {
            changes.shards[usize::from(shard)].finish_move(arrival, self.shards().count());
        }
        let mut moving = (0..)
            .zip(&changes.shards)
            .filter(|(shard, it)| it.is_moving() && !stalled.contains(shard))
            .count();
        let leaves_any_behind =
            self.moving().chain(wanted_moves.iter().map(|it| it.0)).any(|it| stalled.contains(&it));
        for (shard, target) in wanted_moves {
            let placement = &mut changes.shards[usize::from(shard)];
            // A shard that is already moving is always redirected, because its present target may include a dead node.
            if !placement.is_moving() {
                if moving >= at_once || stalled.contains(&shard) {
                    continue;
                }
                moving += 1;
            }
            placement.begin_move(target);
        }
        if moving == 0 && !leaves_any_behind {
            changes.joining.clear();
        }
        self.successor(draft).expect("a step keeps a config valid")
    }

    /// Whether `other` is a later config of this cluster.
    pub fn is_succeeded_by(&self, other: &Topology) -> bool {
        other.epoch() > self.epoch() && self.check_successor(other).is_ok()
    }

    /// Checks that `next` can be a later config of this cluster.
    pub fn check_successor(&self, next: &Topology) -> Result<(), InvalidCluster> {
        require!(
            self.salt() == next.salt() && self.fingerprint() == next.fingerprint(),
            "the cluster config is another cluster's"
        );
        require!(self.format() <= next.format(), "the cluster cannot go back from format {}", self.format());
        require!(next.regions().starts_with(self.regions()), "the cluster config leaves out some regions");
        require!(self.nodes().len() <= next.nodes().len(), "the cluster config leaves out some nodes");
        for (old, new) in self.nodes().iter().zip(next.nodes()) {
            let same = (&old.name, old.role, &old.region) == (&new.name, new.role, &new.region);
            require!(same, "{} cannot change its name, its role or its region", old.name);
        }
        Ok(())
    }

    fn successor(&self, Draft { spec, changes }: Draft) -> Result<Option<Topology>, InvalidCluster> {
        if spec == *self.spec() && changes == *self.changes() {
            return Ok(None);
        }
        let cells = if self.format() >= Format::FLEET { self.cells.clone() } else { Vec::new() };
        let changes = Some(ConfigChanges { epoch: changes.epoch + 1, cells, ..changes });
        let next = Topology::new(ClusterSpec { changes, ..spec })?;
        self.check_successor(&next)?;
        Ok(Some(next))
    }
}

/// A config that is being edited, and has not been validated yet. `changes` will replace the spec's own.
struct Draft {
    spec: ClusterSpec,
    changes: ConfigChanges,
}

impl Draft {
    fn of(config: &Topology) -> Draft {
        Draft { spec: config.spec().clone(), changes: config.changes().clone() }
    }

    fn apply(&mut self, edit: &Edit, before: &Topology) -> Result<(), InvalidCluster> {
        match *edit {
            Edit::Add(ref node) => self.add(node, before)?,
            Edit::Remove(node) => self.remove(node),
            Edit::Home(shard, region) => self.changes.shards[usize::from(shard)].home = region,
            Edit::Drain(region) => _ = self.changes.drained.insert(region),
            Edit::Undrain(region) => _ = self.changes.drained.remove(&region),
            Edit::AddRegion(ref name, ref round_trips) => {
                regions::add(&mut self.spec, &mut self.changes, name, round_trips)?
            }
            Edit::RetireRegion(region) => {
                regions::retire(&self.spec, &mut self.changes, region)?;
                for role in [Role::Follower, Role::Leader] {
                    before.present_in(region, role).for_each(|node| self.remove(node));
                }
            }
            Edit::Survive(survive) => {
                require!(
                    survive != Survive::Nothing || self.spec.survive == Survive::Nothing,
                    "a cluster cannot go back to surviving 'nothing', because one old disk could then undo writes"
                );
                self.spec.survive = survive;
            }
            Edit::Copies(copies) => self.spec.copies = copies,
        }
        Ok(())
    }

    fn add(&mut self, node: &NodeSpec, before: &Topology) -> Result<(), InvalidCluster> {
        if let Some(id) = before.find_node(&node.name) {
            require!(
                self.changes.is_staying(id),
                "{} was removed, and a name is never used twice",
                node.name
            );
            self.spec.nodes[usize::from(id)] = node.clone();
            return Ok(());
        }
        // The followers with which a region begins are paired with its leaders evenly, as in a new cluster.
        if node.role == Role::Follower && before.regions().contains(&node.region) {
            self.changes.follower_changes.push(self.spec.nodes.len() as NodeId);
        }
        self.spec.nodes.push(node.clone());
        Ok(())
    }

    fn remove(&mut self, node: NodeId) {
        if !self.changes.is_staying(node) {
            return;
        }
        if self.node(node).role == Role::Leader || self.process_partner(node).is_some() {
            self.changes.leaving.insert(node);
        } else {
            self.finish_removal(node);
        }
    }

    fn finish_removal(&mut self, node: NodeId) {
        self.changes.leaving.remove(&node);
        self.changes.removed.insert(node);
        if self.node(node).role == Role::Follower {
            self.changes.follower_changes.push(node);
        }
    }

    /// Removes the leaving nodes whose processes hold no replica.
    fn remove_emptied_nodes(&mut self) {
        let holders: BTreeSet<_> = self.changes.shards.iter().flat_map(Placement::holders).collect();
        let is_emptied = |&node: &NodeId| {
            [node].into_iter().chain(self.process_partner(node)).all(|node| !holders.contains(&node))
        };
        let emptied: Vec<_> = self.changes.leaving.iter().copied().filter(is_emptied).collect();
        emptied.into_iter().for_each(|node| self.finish_removal(node));
    }

    /// A process stops when it is removed, so its leader and its follower can only leave together.
    fn check_shared_processes(&self) -> Result<(), InvalidCluster> {
        for &node in &self.changes.leaving {
            if let Some(partner) = self.process_partner(node) {
                let (name, other) = (&self.node(node).name, &self.node(partner).name);
                require!(
                    !self.changes.is_staying(partner),
                    "{name} and {other} are one process; remove both"
                );
            }
        }
        Ok(())
    }

    /// The other node of the same process. Only a standalone server has one, so both are among the first nodes. A node
    /// that was added later may have the same address only because it replaces a node that is leaving.
    fn process_partner(&self, node: NodeId) -> Option<NodeId> {
        let first_nodes = 0..self.changes.first_nodes as NodeId;
        let is_partner = |&other: &NodeId| self.node(other).shares_process_with(self.node(node));
        first_nodes.clone().find(is_partner).filter(|_| first_nodes.contains(&node))
    }

    fn node(&self, id: NodeId) -> &NodeSpec {
        &self.spec.nodes[usize::from(id)]
    }
}
