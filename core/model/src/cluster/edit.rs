//! How one cluster config leads to the next.
//!
//! An [`Edit`] only records a desired state, or what the controller has observed. [`Topology::next_step`] then works
//! towards the placement that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use super::absentees::AbsenteeStep;
use super::changes::{ConfigChanges, LogPosition, Placement};
use super::failure_domains::FailureDomains;
use super::owners::{self, SlotRun};
use super::regions;
use super::slowness::Slowness;
use super::spec::{ClusterSpec, NodeSpec, Role, Survive};
use super::topology::Topology;
use super::upkeep::{Absence, Loads, Policy, Rebalance};
use super::validation::{InvalidCluster, USUAL_MAX_NODES, require};
use crate::format::Format;
use crate::{Millis, NodeId, RegionId, ShardId};

/// One change that an operator asks for, or that the controller makes.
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
    /// Changes how many replicas of each shard one region has.
    RegionCopies(RegionId, usize),
    /// Gives one leader's replica of a shard to another leader of its region, and pins it there. If both have one, they
    /// exchange their ranks.
    Move {
        /// The shard to move.
        shard: ShardId,
        /// The leader that gives the replica, or its rank, away.
        from: NodeId,
        /// The leader that gets it.
        to: NodeId,
    },
    /// Lets balancing move the shard's replicas again.
    Unpin(ShardId),
    /// Changes the controller's settings.
    Policy(Policy),
    /// Keeps the moves of an operator's changes from beginning.
    Hold,
    /// Lets those moves begin, this many at once, and evens out the leaders' work.
    Resume(u16),
    /// Records that a leader has been away since this Unix time.
    Away(NodeId, Millis),
    /// Records that a leader has been away for so long that its replicas are to be rebuilt elsewhere.
    Overdue(NodeId),
    /// Records that a leader is no longer away.
    Back(NodeId),
    /// Records whether a leader has room for another replica.
    HasRoom(NodeId, bool),
    /// Records the shards' loads, and evens out the leaders' work by them.
    Measured(Loads),
    /// Takes these nodes one step towards being forgotten, or back.
    Absentees(AbsenteeStep, BTreeSet<NodeId>),
    /// Records that a node is slow, or has recovered.
    Slow(Slowness),
    /// Records how many parts of its slots a follower lends.
    Lend(NodeId, u8),
}

impl Edit {
    /// Whether the edit is an operator's, and may make the leaders' work uneven.
    fn calls_for_balance(&self, config: &Topology) -> bool {
        match self {
            Edit::Add(node) => node.role == Role::Leader,
            Edit::Remove(node) => config.node(*node).role == Role::Leader,
            Edit::Home(..)
            | Edit::Drain(_)
            | Edit::Undrain(_)
            | Edit::AddRegion(..)
            | Edit::RetireRegion(_) => true,
            Edit::Survive(_) | Edit::Copies(_) | Edit::RegionCopies(..) | Edit::Resume(_) => true,
            Edit::Move { .. } | Edit::Unpin(_) | Edit::Policy(_) | Edit::Hold | Edit::Measured(_) => false,
            Edit::Away(..) | Edit::Overdue(_) | Edit::Back(_) | Edit::HasRoom(..) => false,
            Edit::Absentees(..) => false,
            Edit::Slow(_) | Edit::Lend(..) => false,
        }
    }
}

impl Topology {
    /// Returns the next config, with the edits made. Returns `None` if this config already has them all.
    pub fn edited(&self, edits: &[Edit]) -> Result<Option<Topology>, InvalidCluster> {
        let mut draft = Draft::of(self);
        edits.iter().try_for_each(|edit| draft.apply(edit, self))?;
        draft.check_shared_processes()?;
        draft.record_amendments(self);
        let is_resumed = edits.iter().any(|edit| matches!(edit, Edit::Resume(_)));
        let calls_for_balance = edits.iter().any(|edit| edit.calls_for_balance(self));
        if !calls_for_balance || !(is_resumed || draft.differs_from(self)) {
            return self.successor(draft);
        }
        let mut balanced = draft.clone();
        balanced.rebalance(Rebalance::Replicas);
        balanced.changes.upkeep.at_once =
            edits.iter().fold(self.upkeep().at_once, |earlier, edit| match edit {
                Edit::Resume(at_once) => Some(*at_once),
                _ => earlier,
            });
        // A change that moves nothing should not need a further config to conclude it.
        let next = self.successor(balanced)?;
        let has_work = |next: &Topology| {
            next.moving().next().is_some()
                || !next.upkeep().away.is_empty()
                || !next.wanted_moves().is_empty()
        };
        if next.as_ref().is_none_or(has_work) { Ok(next) } else { self.successor(draft) }
    }

    /// Returns the next config, which finalises an upgrade to the format. The caller must have checked that every node
    /// knows that format.
    pub fn finalized(&self, format: Format) -> Result<Topology, InvalidCluster> {
        let mut changes = self.next_changes(self.changes().clone());
        // In the migrated format, voters await every seat that is not forgotten.
        if self.spec().format.is_retired() {
            let is_vacant = |node: &NodeId| self.is_vacant(*node) && !changes.removed.contains(node);
            changes.absentees.forget_unseen((0..self.nodes().len() as NodeId).filter(is_vacant));
        }
        let next = Topology::new(ClusterSpec { format, changes: Some(changes), ..self.spec().clone() })?;
        self.check_successor(&next)?;
        Ok(next)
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

    /// Whether `other` is a later config of this cluster.
    pub fn is_succeeded_by(&self, other: &Topology) -> bool {
        other.version().follows(self.version()) && self.check_successor(other).is_ok()
    }

    pub(super) fn is_same_cluster(&self, other: &Topology) -> bool {
        self.salt() == other.salt() && self.fingerprint() == other.fingerprint()
    }

    /// Checks that `next` can be a later config of this cluster.
    pub fn check_successor(&self, next: &Topology) -> Result<(), InvalidCluster> {
        require!(self.is_same_cluster(next), "the cluster config is another cluster's");
        require!(self.format() <= next.format(), "the cluster cannot go back from format {}", self.format());
        require!(next.regions().starts_with(self.regions()), "the cluster config leaves out some regions");
        require!(self.nodes().len() <= next.nodes().len(), "the cluster config leaves out some nodes");
        for (old, new) in self.nodes().iter().zip(next.nodes()) {
            let same = (&old.name, old.role, &old.region) == (&new.name, new.role, &new.region);
            require!(same, "{} cannot change its name, its role or its region", old.name);
        }
        Ok(())
    }

    /// Returns the next config, in which these regions have these owners.
    pub(super) fn with_slots(&self, tables: BTreeMap<RegionId, Vec<SlotRun>>) -> Option<Topology> {
        if tables.is_empty() {
            return None;
        }
        let mut draft = Draft::of(self);
        draft.changes.slots.resize(self.regions().len(), Vec::new());
        tables.into_iter().for_each(|(region, runs)| draft.changes.slots[usize::from(region)] = runs);
        self.successor(draft).expect("a step keeps a config valid")
    }

    /// Gives the changes the next epoch, and records what this config has only computed, so that the next one starts from it.
    fn next_changes(&self, mut changes: ConfigChanges) -> ConfigChanges {
        changes.epoch += 1;
        if self.spec().format >= Format::FLEET {
            changes.cells.clone_from(&self.cells);
        }
        owners::carry_over(self, &mut changes);
        changes
    }

    pub(super) fn successor(
        &self,
        Draft { spec, changes }: Draft,
    ) -> Result<Option<Topology>, InvalidCluster> {
        if spec == *self.spec() && changes == *self.changes() {
            return Ok(None);
        }
        let changes = Some(self.next_changes(changes));
        let next = Topology::new(ClusterSpec { changes, ..spec })?;
        self.check_successor(&next)?;
        Ok(Some(next))
    }
}

/// A config that is being edited, and has not been validated yet. `changes` will replace the spec's own.
#[derive(Clone)]
pub(super) struct Draft {
    pub spec: ClusterSpec,
    pub changes: ConfigChanges,
}

impl Draft {
    pub fn of(config: &Topology) -> Draft {
        Draft { spec: config.spec().clone(), changes: config.changes().clone() }
    }

    /// Takes the controller's settings and the drains of a config that has no other regions than this one.
    pub fn take_settings(&mut self, other: &Topology) {
        self.spec.controller = other.spec().controller;
        self.changes.drained.retain(|&region| usize::from(region) >= other.regions().len());
        self.changes.drained.extend(&other.changes().drained - &self.changes.retired);
    }

    /// Validates the draft, which keeps its epoch.
    pub fn into_config(self) -> Result<Topology, InvalidCluster> {
        Topology::new(ClusterSpec { changes: Some(self.changes), ..self.spec })
    }

    pub fn differs_from(&self, config: &Topology) -> bool {
        self.spec != *config.spec() || self.changes != *config.changes()
    }

    pub fn apply(&mut self, edit: &Edit, before: &Topology) -> Result<(), InvalidCluster> {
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
            Edit::Copies(copies) => (self.spec.copies, self.spec.region_copies) = (copies, BTreeMap::new()),
            Edit::RegionCopies(region, copies) => self.set_copies(region, copies),
            Edit::Move { shard, from, to } => self.move_replica(shard, from, to, before)?,
            Edit::Unpin(shard) => self.changes.upkeep.pinned.retain(|&(pinned, _)| pinned != shard),
            Edit::Policy(policy) => self.spec.controller = policy,
            Edit::Hold => self.changes.upkeep.is_held = true,
            Edit::Resume(_) => {
                self.changes.upkeep.is_held = false;
                self.changes.upkeep.returned.clear();
            }
            Edit::Away(node, since) if !self.changes.upkeep.is_away(node) => {
                let absence = Absence { node, since, is_overdue: false, has_missed_balancing: false };
                self.changes.upkeep.away.push(absence);
                self.rebalance(Rebalance::Ranks);
            }
            Edit::Away(..) => {}
            Edit::Overdue(node) => {
                let away = &mut self.changes.upkeep.away;
                if let Some(absence) = away.iter_mut().find(|it| it.node == node && !it.is_overdue) {
                    absence.is_overdue = true;
                    self.rebalance(Rebalance::Ranks);
                }
            }
            Edit::Back(node) => {
                if let Some(&Absence { is_overdue, has_missed_balancing, .. }) =
                    self.changes.upkeep.absence(node)
                {
                    self.changes.upkeep.away.retain(|absence| absence.node != node);
                    if self.changes.upkeep.is_held {
                        self.changes.upkeep.returned.insert(node);
                    }
                    let lacks_replicas = is_overdue || has_missed_balancing;
                    self.rebalance(if lacks_replicas { Rebalance::Replicas } else { Rebalance::Ranks });
                }
            }
            Edit::HasRoom(node, true) => _ = self.changes.upkeep.full.remove(&node),
            Edit::HasRoom(node, false) => _ = self.changes.upkeep.full.insert(node),
            Edit::Absentees(ref step, ref nodes) => self.changes.absentees.take_step(step, nodes),
            Edit::Slow(slowness) => self.note_slowness(slowness),
            Edit::Lend(follower, parts) => self.changes.upkeep.lend(follower, parts),
            Edit::Measured(ref loads) => {
                self.changes.upkeep.loads = loads.clone();
                self.rebalance(Rebalance::Replicas);
            }
        }
        Ok(())
    }

    fn set_copies(&mut self, region: RegionId, copies: usize) {
        let name = &self.spec.regions[usize::from(region)];
        match copies == self.spec.copies {
            true => self.spec.region_copies.remove(name),
            false => self.spec.region_copies.insert(name.clone(), copies),
        };
    }

    fn note_slowness(&mut self, slowness: Slowness) {
        self.changes.upkeep.slow.retain(|it| it.node != slowness.node);
        self.changes.upkeep.slow.push(slowness);
        if self.node(slowness.node).role == Role::Leader {
            self.rebalance(Rebalance::Ranks);
        }
    }

    fn rebalance(&mut self, means: Rebalance) {
        self.changes.upkeep.rebalance = self.changes.upkeep.rebalance.max(means);
    }

    fn move_replica(
        &mut self,
        shard: ShardId,
        from: NodeId,
        to: NodeId,
        before: &Topology,
    ) -> Result<(), InvalidCluster> {
        let (giver, taker) = (&before.node(from).name, &before.node(to).name);
        require!(before.staying_leaders().contains(&to), "{taker} is not a leader that is staying");
        require!(
            from != to && before.distance(from, to) == 0,
            "{giver} and {taker} must be two leaders of one region"
        );
        let mut target = before.group(shard).clone();
        let local: Vec<_> = target.replicas().filter(|&node| before.distance(node, to) == 0).collect();
        let rank = |node| local.iter().position(|&other| other == node).unwrap_or(usize::MAX);
        require!(target.has(from) || target.has(to), "{giver} has no replica of shard {shard}");
        if rank(from) < rank(to) {
            require!(!before.upkeep().is_away(to), "{taker} is away");
            require!(target.has(to) || !before.upkeep().is_unfit(to), "{taker} has no room");
            require!(
                target.has(to) || FailureDomains::new(&self.spec).may_replace(from, to, &local),
                "{taker} shares a host or a zone with another copy of shard {shard}"
            );
            for node in target.voters.iter_mut().chain(&mut target.learners) {
                *node = if *node == from {
                    to
                } else if *node == to {
                    from
                } else {
                    *node
                };
            }
            self.changes.shards[usize::from(shard)].begin_move(target);
        }
        self.changes.upkeep.pinned.remove(&(shard, from));
        self.changes.upkeep.pinned.insert((shard, to));
        Ok(())
    }

    fn add(&mut self, node: &NodeSpec, before: &Topology) -> Result<(), InvalidCluster> {
        if let Some(id) = before.find_node(&node.name) {
            require!(
                self.changes.is_staying(id),
                "{} was removed, and a name is never used twice",
                node.name
            );
            self.changes.former_addresses.insert((id, before.node(id).asked_address().into()));
            self.changes.former_addresses.remove(&(id, node.asked_address().into()));
            self.spec.nodes[usize::from(id)] = node.clone();
            return Ok(());
        }
        require!(
            node.role == Role::Leader || self.spec.nodes.len() < USUAL_MAX_NODES,
            "the cluster has had {USUAL_MAX_NODES} nodes, and keeps its remaining names for leaders"
        );
        // The followers with which a region begins are paired with its leaders evenly, as in a new cluster.
        if node.role == Role::Follower && before.regions().contains(&node.region) {
            self.changes.follower_changes.push(self.spec.nodes.len() as NodeId);
        }
        self.spec.nodes.push(node.clone());
        self.changes.absentees.note_new_node(self.spec.nodes.len() as NodeId - 1, &self.spec);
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
        self.changes.upkeep.away.retain(|absence| absence.node != node);
        self.changes.upkeep.full.remove(&node);
        self.changes.absentees.note_removed(node);
        self.changes.upkeep.slow.retain(|it| it.node != node);
        self.changes.upkeep.lend(node, 0);
        if self.node(node).role == Role::Follower {
            self.changes.follower_changes.push(node);
        }
    }

    /// Removes the leaving nodes whose processes hold no replica.
    pub fn remove_emptied_nodes(&mut self) {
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
