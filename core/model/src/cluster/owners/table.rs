//! The owners that a config records for one region, and how they are handed over.

use std::collections::{BTreeMap, BTreeSet};

use super::assignment::{Shares, SlotAssignment, all_slots};
use super::pools::Holders;
use crate::NodeId;
use crate::slot::{SLOTS, Slot};

/// One step hands over at most this many of a region's slots, so only a few percent of its reads go cold at once.
pub const SLOTS_PER_STEP: usize = SLOTS / 32;
/// A follower needs at least this many steps to gain its share.
const STEPS_PER_SHARE: usize = 4;

/// The first slot of a run, its owner, and its heir. The run ends where the next one begins.
pub type SlotRun = (Slot, NodeId, NodeId);

/// For each slot, its owner and its *heir*: the follower that should own it. It is empty if no follower has slots.
#[derive(Default)]
pub struct SlotTable(Vec<(NodeId, NodeId)>);

impl SlotTable {
    pub fn from_runs(runs: &[SlotRun]) -> SlotTable {
        let ends = runs.iter().skip(1).map(|run| usize::from(run.0)).chain([SLOTS]);
        let mut table = Vec::new();
        runs.iter().zip(ends).for_each(|(&(_, owner, heir), end)| table.resize(end, (owner, heir)));
        SlotTable(table)
    }

    pub fn from_shares(shares: &Shares) -> SlotTable {
        let mut table = vec![(0, 0); if shares.is_empty() { 0 } else { SLOTS }];
        for (&follower, slots) in shares {
            slots.iter().for_each(|&slot| table[usize::from(slot)] = (follower, follower));
        }
        SlotTable(table)
    }

    pub fn runs(&self) -> Vec<SlotRun> {
        let is_first = |&slot: &usize| slot == 0 || self.0[slot] != self.0[slot - 1];
        (0..self.0.len())
            .filter(is_first)
            .map(|slot| (slot as Slot, self.0[slot].0, self.0[slot].1))
            .collect()
    }

    pub fn owned(&self) -> Shares {
        self.shares_by(|(owner, _)| owner)
    }

    /// The shares once every slot has been handed over.
    pub fn planned(&self) -> Shares {
        self.shares_by(|(_, heir)| heir)
    }

    fn shares_by(&self, follower: impl Fn((NodeId, NodeId)) -> NodeId) -> Shares {
        let mut shares = Shares::new();
        let mut slots = all_slots();
        for run in self.0.chunk_by(|one, next| one == next) {
            shares.entry(follower(run[0])).or_default().extend(slots.by_ref().take(run.len()));
        }
        shares
    }

    /// Divides the slots among these heirs, and changes as few heirs as it can. The slots of the owners that are gone cannot
    /// wait, and are handed over at once. Planning again changes nothing.
    pub fn plan(&mut self, holders: &Holders, heirs: &BTreeSet<NodeId>, is_gone: impl Fn(NodeId) -> bool) {
        // A slot that was on its way to a follower that is no heir any more stays where it is.
        self.0.iter_mut().filter(|(_, heir)| !heirs.contains(heir)).for_each(|(owner, heir)| *heir = *owner);
        let before = self.planned();
        let pools = holders.pools(heirs, &before);
        let shares = pools
            .iter()
            .flat_map(|pool| SlotAssignment::adjusted(&holders.leader_of_slot, pool, &before).shares);
        let mut next = SlotTable::from_shares(&shares.collect());
        for ((next_owner, _), &(owner, _)) in next.0.iter_mut().zip(&self.0).filter(|(_, it)| !is_gone(it.0))
        {
            *next_owner = owner;
        }
        *self = next;
    }

    /// Makes each follower the heir of its share. No owner changes yet.
    pub fn name_heirs(&mut self, shares: &Shares) {
        for (&heir, slots) in shares {
            slots.iter().for_each(|&slot| self.0[usize::from(slot)].1 = heir);
        }
    }

    /// Gives a few slots to those of their heirs that can take more.
    pub fn hand_over(&mut self, can_take_more: impl Fn(NodeId) -> bool) {
        let allowance = |(heir, share): (NodeId, Vec<Slot>)| (heir, share.len().div_ceil(STEPS_PER_SHARE));
        let mut allowances =
            BTreeMap::from_iter(self.planned().into_iter().filter(|it| can_take_more(it.0)).map(allowance));
        let mut may_take =
            |heir| allowances.get_mut(&heir).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
        let handed_over = self.0.iter_mut().filter(|(owner, heir)| owner != heir && may_take(*heir));
        handed_over.take(SLOTS_PER_STEP).for_each(|(owner, heir)| *owner = *heir);
    }
}
