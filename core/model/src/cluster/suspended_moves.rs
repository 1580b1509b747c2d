//! Keeps a move that cannot end from holding up a shard's repair.

use std::collections::BTreeMap;

use super::balance::Layout;
use super::edit::Draft;
use super::failure_domains::FailureDomains;
use super::spec::Survive;
use super::topology::Topology;
use crate::{NodeId, RegionId, ShardId};

/// The shards whose voters should move to leaders that are away, each with the region in which they stay meanwhile.
pub(super) type SuspendedMoves = BTreeMap<ShardId, RegionId>;

impl Topology {
    /// The required layout, but without the moves that are suspended.
    pub(super) fn feasible_layout<'a>(&'a self, domains: &'a FailureDomains) -> (Layout<'a>, SuspendedMoves) {
        let wanted = Layout::required(self, domains, &SuspendedMoves::new());
        if self.spec().survive != Survive::Node || self.upkeep().away.is_empty() {
            return (wanted, SuspendedMoves::new());
        }
        let suspend = |shard| {
            let target = Some(wanted.group(shard)).filter(|target| self.are_most_voters_away(target))?;
            Some((shard, self.region_that_it_leaves(shard, self.region_of(target.voters[0]))?))
        };
        let suspended: SuspendedMoves = self.shards().filter_map(suspend).collect();
        (if suspended.is_empty() { wanted } else { Layout::required(self, domains, &suspended) }, suspended)
    }

    /// A region that has three of the shard's replicas. Unless it has three of every shard, it has had the shard's voters.
    fn region_that_it_leaves(&self, shard: ShardId, destination: RegionId) -> Option<RegionId> {
        let voters = Survive::Node.leaders_needed(1);
        let holders = || self.placement(shard).holders();
        let can_keep = |&region: &RegionId| {
            let is_there = |node: &NodeId| self.region_of(*node) == region;
            region != destination
                && holders().filter(is_there).count() >= voters
                && 2 * holders().filter(is_there).filter(|&node| !self.upkeep().is_away(node)).count()
                    > voters
                && self.staying_leaders().iter().copied().filter(is_there).count() >= voters
        };
        holders().map(|node| self.region_of(node)).find(can_keep)
    }

    /// Returns the config in which the copy that `receiver` awaits goes to another leader, if one is fit and `is_suitable`.
    pub fn with_other_receiver(
        &self,
        shard: ShardId,
        receiver: NodeId,
        is_suitable: impl Fn(NodeId) -> bool,
    ) -> Option<Topology> {
        let (mut target, domains) = (self.group(shard).clone(), FailureDomains::new(self.spec()));
        let is_local = |node: &NodeId| self.region_of(*node) == self.region_of(receiver);
        let local = Vec::from_iter(target.replicas().filter(is_local));
        let may_receive = |&node: &NodeId| {
            !target.has(node)
                && !self.upkeep().is_unfit(node)
                && domains.may_replace(receiver, node, &local)
                && is_suitable(node)
        };
        let replicas_on = |node| self.shards().filter(|&shard| self.group(shard).has(node)).count();
        let candidates = self.staying_leaders().iter().copied().filter(is_local).filter(may_receive);
        let other = candidates
            .min_by_key(|&node| (self.cell_of(node) != self.cell_of(receiver), replicas_on(node)))?;
        *target.voters.iter_mut().chain(&mut target.learners).find(|node| **node == receiver)? = other;
        let mut draft = Draft::of(self);
        draft.changes.begin_move(shard, target);
        self.successor(draft).expect("a step keeps a config valid")
    }
}
