//! Takes the reconciler's steps, but begins a copy only on a leader that answers and has room for it.

use std::collections::BTreeMap;

use liana_model::cluster::{Edit, Topology};
use liana_model::{Millis, NodeId, Now};

use crate::absences::Absences;
use crate::balance::Balance;
use crate::controller::Change;
use crate::observations::Observations;
use crate::reconciler::{DEFAULT_AT_ONCE, Reconciler};

/// A leader that is to get a copy is away sooner than another, because the shard would wait for it.
pub const RECEIVER_AWAY_AFTER: Millis = 6000;

pub struct Evidence<'a> {
    pub seen: &'a Observations,
    pub absences: &'a Absences,
    pub balance: &'a Balance,
    pub now: Now,
}

pub fn next(reconciler: &mut Reconciler, evidence: &Evidence) -> Option<Change> {
    let config = reconciler.config().clone();
    let incoming = evidence.incoming_bytes(&config);
    if let Some(change) = evidence.lost_receivers(incoming.keys().copied(), &config) {
        return Some(change);
    }
    let regained = config.upkeep().full.iter().filter(|&&it| evidence.has_room(it, &incoming, 2));
    let regained = regained.map(|&leader| (leader, Edit::HasRoom(leader, true))).collect();
    if let Some(change) = Change::about(regained, "has room again", &config) {
        return Some(change);
    }
    // A copy that has begun may not fit after all, and an operator's command begins them without asking.
    let is_stuck = |&&leader: &&NodeId| {
        !config.upkeep().is_unfit(leader) && evidence.seen.answer(leader).is_some_and(|it| it.room == Some(0))
    };
    let stuck =
        incoming.keys().filter(is_stuck).map(|&leader| (leader, Edit::HasRoom(leader, false))).collect();
    if let Some(change) = Change::about(stuck, "has no room for the replicas that it is sent", &config) {
        return Some(change);
    }
    let mut at_once = usize::from(config.upkeep().at_once.unwrap_or(DEFAULT_AT_ONCE));
    loop {
        let next = reconciler.next_step(at_once, evidence.seen.clock)?;
        let planned = evidence.incoming_bytes(&next);
        // A leader that is known to be unfit is chosen only for an operator's change that has no other choice.
        let is_new = |leader: &NodeId| {
            planned.get(leader) > incoming.get(leader) && !config.upkeep().is_unfit(*leader)
        };
        let receivers: Vec<_> = planned.keys().copied().filter(is_new).collect();
        if receivers.iter().any(|&it| evidence.seen.answer(it).is_none() || evidence.absences.is_missed(it)) {
            fail::fail_point!("copy-sent-to-silent-leader", |_| Some(Change::step(next)));
            return evidence.lost_receivers(receivers.into_iter(), &config);
        }
        let full = receivers.iter().filter(|&&leader| !evidence.has_room(leader, &incoming, 1));
        let full = full.map(|&leader| (leader, Edit::HasRoom(leader, false))).collect();
        if let Some(change) = Change::about(full, "has no room for another replica", &config) {
            return Some(change);
        }
        if at_once == 1 || receivers.iter().all(|&leader| evidence.has_room(leader, &planned, 0)) {
            return Some(Change::step(next));
        }
        at_once /= 2;
    }
}

impl Evidence<'_> {
    /// What each leader is being sent. A shard counts as at least one byte.
    pub fn incoming_bytes(&self, config: &Topology) -> BTreeMap<NodeId, u64> {
        let mut incoming = BTreeMap::new();
        for shard in config.moving() {
            for leader in config.placement(shard).awaited_copies() {
                *incoming.entry(leader).or_default() += self.balance.size_of(shard).max(1);
            }
        }
        incoming
    }

    /// Whether the leader has room for what it is being sent, and for this many of the largest shard.
    pub fn has_room(&self, leader: NodeId, incoming: &BTreeMap<NodeId, u64>, shards: u64) -> bool {
        let needed = incoming.get(&leader).unwrap_or(&0) + shards * self.balance.largest_size().max(1);
        self.seen.answer(leader).is_some_and(|answer| answer.room.is_none_or(|room| room >= needed))
    }

    /// A receiver that only the controller cannot hear is not away. But its room is unknown, so it is given no replica.
    fn lost_receivers(&self, receivers: impl Iterator<Item = NodeId>, config: &Topology) -> Option<Change> {
        let absent_for = |leader| self.seen.silence(leader).max(self.absences.missed_for(leader));
        let lost =
            receivers.filter(|&it| !config.upkeep().is_away(it) && absent_for(it) >= RECEIVER_AWAY_AFTER);
        let (missed, unheard): (Vec<_>, Vec<_>) = lost.partition(|&it| self.absences.is_missed(it));
        let away = |leader| {
            (leader, Edit::Away(leader, (self.now.wall_us / 1000).saturating_sub(absent_for(leader))))
        };
        let unfit = unheard.into_iter().map(|leader| (leader, Edit::HasRoom(leader, false))).collect();
        Change::about(
            missed.into_iter().map(away).collect(),
            "away, since it was to get a copy and does not answer",
            config,
        )
        .or_else(|| Change::about(unfit, "given no replica, since the controller cannot hear it", config))
    }
}
