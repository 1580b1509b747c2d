//! Works towards the state that a cluster config asks for, a few shards at a time.
//!
//! All progress is recorded in the config, so an interrupted reconfiguration can be resumed anywhere.

use std::collections::{BTreeMap, BTreeSet};

use super::balance::{Allowance, Layout};
use super::changes::ConfigChanges;
use super::edit::Draft;
use super::failure_domains::FailureDomains;
use super::group::Group;
use super::members::is_majority;
use super::suspended_moves::SuspendedMoves;
use super::topology::Topology;
use super::upkeep::Rebalance;
use super::voter_changes::Arrival;
use super::votes;
use crate::{NodeId, ShardId};

/// Passing a vote copies nothing, so it need not wait for a turn among the moves. But it takes an election, and when a whole
/// region is away, thousands of those at once could overwhelm the rest.
const VOTES_AT_ONCE: usize = 256;

/// The moves that should begin, and whether others must wait for a majority.
struct Plan {
    moves: Vec<(ShardId, Group)>,
    leaves_any_behind: bool,
}

impl Topology {
    /// The shards whose target group should change, each with the group that it should have. Balancing adds to these
    /// once the shards that are moving have arrived. A move that is suspended is still wanted.
    pub fn wanted_moves(&self) -> Vec<(ShardId, Group)> {
        let mut changes = self.changes().clone();
        changes.upkeep.is_held = false;
        let domains = FailureDomains::new(self.spec());
        let layout = Layout::required(self, &domains, &SuspendedMoves::new());
        self.plan(layout, &changes, &BTreeSet::new(), usize::MAX).moves
    }

    /// The shards that should give up the replica of a leader that is away. This plans no balancing, which costs far more.
    pub fn wanted_repairs(&self) -> BTreeSet<ShardId> {
        let moves =
            self.required_moves(&self.feasible_layout(&FailureDomains::new(self.spec())).0, &BTreeSet::new());
        moves
            .iter()
            .filter(|(shard, target)| self.is_repair(*shard, target))
            .map(|&(shard, _)| shard)
            .collect()
    }

    /// An overdue leader stays in a target that needs all of its region's leaders, but a new copy there still makes up for it.
    fn is_repair(&self, shard: ShardId, target: &Group) -> bool {
        let (present, upkeep) = (self.group(shard), self.upkeep());
        let gains_copy_beside = |node| {
            target
                .replicas()
                .any(|it| self.distance(it, node) == 0 && !present.has(it) && !upkeep.is_away(it))
        };
        let mut absences = present.replicas().filter_map(|node| upkeep.absence(node));
        absences.any(|it| !target.has(it.node) || (it.is_overdue && gains_copy_beside(it.node)))
    }

    /// Whether a reconfiguration has steps left. This may plan every shard's placement, so an event loop must not call it.
    pub fn is_changing(&self) -> bool {
        self.moving().next().is_some()
            || self.upkeep().is_held
            || self.next_step(&BTreeMap::new(), 1).is_some()
            || !self.feasible_layout(&FailureDomains::new(self.spec())).1.is_empty()
    }

    /// Whether some of those steps are none that the controller takes. An event loop must not call this either.
    pub fn awaits_operator(&self) -> bool {
        self.upkeep().is_held || !self.changes().leaving.is_empty()
    }

    /// Returns the next config of a reconfiguration, or `None` if there is nothing to do for now. That has the
    /// [next moves](Topology::next_moves), or else [removes the emptied leaders](Topology::without_emptied_nodes).
    pub fn next_step(&self, arrivals: &BTreeMap<ShardId, Arrival>, at_once: usize) -> Option<Topology> {
        self.next_moves(&BTreeSet::new(), arrivals, at_once).or_else(|| self.without_emptied_nodes())
    }

    /// Returns the config that removes the leaving leaders, if no shard is left to move. This is a step of its own, so that
    /// they can record the last arrival first, and no move waits for that.
    pub fn without_emptied_nodes(&self) -> Option<Topology> {
        if self.changes().leaving.is_empty()
            || self.moving().next().is_some()
            || !self.wanted_moves().is_empty()
        {
            return None;
        }
        let mut draft = Draft::of(self);
        draft.remove_emptied_nodes();
        self.successor(draft).expect("a step keeps a config valid")
    }

    /// Ends the moves of the `arrivals`, and begins others until `at_once` are under way. The `stalled` shards begin no
    /// move, and take no other shard's turn. Once nothing is left to move, the joining regions have all their copies, and
    /// become active.
    pub fn next_moves(
        &self,
        stalled: &BTreeSet<ShardId>,
        arrivals: &BTreeMap<ShardId, Arrival>,
        at_once: usize,
    ) -> Option<Topology> {
        let mut draft = Draft::of(self);
        let changes = &mut draft.changes;
        for (&shard, &arrival) in arrivals {
            changes.shards[usize::from(shard)].finish_move(arrival, self.shards().count());
        }
        let domains = FailureDomains::new(self.spec());
        let (layout, suspended) = self.feasible_layout(&domains);
        let plan = self.plan(layout, changes, stalled, at_once);
        plan.moves.into_iter().for_each(|(shard, target)| changes.begin_move(shard, target));
        if !plan.leaves_any_behind
            && suspended.is_empty()
            && !changes.upkeep.is_held
            && !changes.shards.iter().any(|it| it.is_moving())
        {
            changes.conclude();
        }
        self.successor(draft).expect("a step keeps a config valid")
    }

    /// `changes` are this config's, with the latest arrivals.
    fn plan(
        &self,
        mut layout: Layout,
        changes: &ConfigChanges,
        stalled: &BTreeSet<ShardId>,
        at_once: usize,
    ) -> Plan {
        let upkeep = &changes.upkeep;
        let placement = |shard: ShardId| &changes.shards[usize::from(shard)];
        let is_waiting = |shard: ShardId| {
            fail::fail_point!("stalled-shard-takes-a-turn", |_| false);
            stalled.contains(&shard) || placement(shard).awaited_copies().any(|node| upkeep.is_away(node))
        };
        let moving: BTreeSet<_> = self.shards().filter(|&shard| placement(shard).is_moving()).collect();
        let under_way = moving.iter().filter(|&&shard| !is_waiting(shard)).count();
        let (left, mut votes_left) =
            (at_once.saturating_sub(under_way), VOTES_AT_ONCE.saturating_sub(under_way));
        // A move that copies nothing may be waiting for an absent voter, so it takes no repair's turn. Nor does one that
        // may be waiting for room.
        let is_copying = |&&shard: &&ShardId| {
            !is_waiting(shard)
                && placement(shard).awaited_copies().next().is_some()
                && !placement(shard).awaited_copies().any(|node| upkeep.full.contains(&node))
        };
        let mut repairs_left = at_once.saturating_sub(moving.iter().filter(is_copying).count());
        let mut allowance = Allowance { frozen: &moving | stalled, chosen: BTreeSet::new(), left };
        allowance.frozen.extend(self.shards().filter(|&shard| self.lacks_voters(shard)));

        let mut plan = Plan { moves: Vec::new(), leaves_any_behind: false };
        let mut is_any_queued = upkeep.is_held;
        for (shard, target) in self.required_moves(&layout, stalled) {
            let present = self.group(shard);
            let restored = votes::with_lapsed_vote_restored(self, present, &target);
            // A new voter's copy may take long, and the shard would survive no failure meanwhile.
            let votes_come_first = restored.is_some() && target.voters.iter().any(|&it| !present.has(it));
            let given_back = votes::give_back(self, restored.unwrap_or_else(|| present.clone()), &target);
            let passed_on = votes::pass_on(self, shard, given_back);
            let may_copy = !(votes_come_first && passed_on.voters.len() > present.voters.len());
            let has_turn = match self.is_repair(shard, &target) {
                true => repairs_left > 0,
                false => allowance.left > 0 && !upkeep.is_held,
            };
            if stalled.contains(&shard) && !moving.contains(&shard) {
                plan.leaves_any_behind = true;
            } else if moving.contains(&shard) {
                // A shard that is already moving is always redirected, because its present target may include a dead node.
                allowance.chosen.insert(shard);
            } else if may_copy && has_turn {
                (allowance.left, repairs_left) =
                    (allowance.left.saturating_sub(1), repairs_left.saturating_sub(1));
                allowance.chosen.insert(shard);
            } else {
                is_any_queued = true;
                if votes_left > 0 && passed_on != *present {
                    votes_left -= 1;
                    plan.moves.push((shard, passed_on));
                }
            }
        }
        if !is_any_queued {
            layout.even_out(self.means_of_balance(), &mut allowance);
        }
        let chosen = allowance.chosen.into_iter().map(|shard| (shard, layout.group(shard)));
        plan.moves.extend(chosen.filter(|(shard, target)| target != self.group(*shard)));
        plan.moves.sort_by_key(|&(shard, _)| shard);
        plan
    }

    fn means_of_balance(&self) -> Rebalance {
        match self.spec().controller.balancing_paused {
            true => Rebalance::No,
            false => self.upkeep().rebalance,
        }
    }

    /// The shards with the fewest replicas in reach come first. Among equals the receivers take turns, so that they all copy
    /// at once.
    fn required_moves(&self, layout: &Layout, stalled: &BTreeSet<ShardId>) -> Vec<(ShardId, Group)> {
        let mut turns = BTreeMap::<Option<NodeId>, usize>::new();
        let mut moves = Vec::new();
        for shard in self.shards() {
            let (present, target) = (self.group(shard), layout.group(shard));
            // The voters of a move's target say nothing of those that the shard has now.
            let can_turn = self.placement(shard).is_moving()
                && !stalled.contains(&shard)
                && !self.are_most_voters_away(&target);
            let is_stuck = self.lacks_voters(shard) && !can_turn;
            if target == *present || (is_stuck && !self.is_operators_move(shard, &target)) {
                continue;
            }
            let absent = present.replicas().filter(|&node| self.upkeep().is_away(node)).count();
            let turn = turns.entry(target.replicas().find(|&node| !present.has(node))).or_default();
            *turn += 1;
            let urgency =
                if absent == 0 { (usize::MAX, 0) } else { (present.replicas().count() - absent, *turn) };
            moves.push((urgency, shard, target));
        }
        moves.sort_by_key(|&(urgency, ..)| urgency);
        moves.into_iter().map(|(_, shard, target)| (shard, target)).collect()
    }

    /// Whether so many of the shard's voters are away that it can make no move.
    pub fn lacks_voters(&self, shard: ShardId) -> bool {
        self.are_most_voters_away(self.group(shard))
    }

    pub(super) fn are_most_voters_away(&self, Group { voters, .. }: &Group) -> bool {
        !is_majority(voters, |&voter| !self.upkeep().is_away(voter))
    }

    /// An operator's change is not done without such a move, so it counts as wanted even if it cannot be made.
    fn is_operators_move(&self, shard: ShardId, target: &Group) -> bool {
        let present = self.group(shard);
        let (from, to) = (self.primary_region(shard), self.region_of(target.voters[0]));
        present.replicas().count() != target.replicas().count()
            || (from != to && (to == self.placement(shard).home || !self.changes().is_active(from)))
            || present.replicas().any(|node| !self.changes().is_staying(node))
    }
}

impl ConfigChanges {
    pub(super) fn begin_move(&mut self, shard: ShardId, target: Group) {
        self.upkeep.pinned.retain(|&(pinned, node)| pinned != shard || target.has(node));
        self.shards[usize::from(shard)].begin_move(target);
    }

    /// Ends the present stage of a change, in which nothing is left to move.
    fn conclude(&mut self) {
        if !std::mem::take(&mut self.joining).is_empty() {
            return;
        }
        if std::mem::take(&mut self.upkeep.rebalance) == Rebalance::Replicas {
            self.upkeep.away.iter_mut().for_each(|absence| absence.has_missed_balancing = true);
        }
        self.upkeep.at_once = None;
    }
}
