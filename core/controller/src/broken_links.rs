//! Sends a repair's copy to another leader if the shard's primary cannot reach the receiver, which everybody else may hear.

use std::collections::BTreeMap;

use liana_model::cluster::Topology;
use liana_model::{Millis, NodeId, ShardId};

use crate::controller::Change;
use crate::moves::{Evidence, RECEIVER_AWAY_AFTER};
use crate::observations::Observations;

/// The copies that cannot be sent, each with the time at which that was first seen.
#[derive(Default)]
pub struct BrokenLinks(BTreeMap<BlockedCopy, Millis>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BlockedCopy {
    shard: ShardId,
    primary: NodeId,
    receiver: NodeId,
}

impl BrokenLinks {
    /// Must be called in each round.
    pub fn observe(&mut self, config: &Topology, seen: &Observations) {
        let earlier = std::mem::take(&mut self.0);
        for answer in seen.answers() {
            for shard in answer.primaries.iter().map(|it| it.shard).filter(|&it| needs_repair(config, it)) {
                let is_unheard = |&receiver: &NodeId| answer.neighbours.contains(&(receiver, false));
                for receiver in config.placement(shard).awaited_copies().filter(is_unheard) {
                    let copy = BlockedCopy { shard, primary: answer.leader, receiver };
                    self.0.insert(copy, earlier.get(&copy).copied().unwrap_or(seen.clock));
                }
            }
        }
    }

    pub fn next(&self, config: &Topology, evidence: &Evidence) -> Option<Change> {
        let Evidence { seen, absences, .. } = evidence;
        let is_well = |leader| !absences.is_missed(leader) && !config.upkeep().is_away(leader);
        let mut due = self
            .0
            .iter()
            .filter(|&(copy, since)| seen.clock - since >= RECEIVER_AWAY_AFTER && is_well(copy.receiver));
        due.find_map(|(&BlockedCopy { shard, primary, receiver }, _)| {
            let (neighbours, incoming) = (&seen.answer(primary)?.neighbours, evidence.incoming_bytes(config));
            let is_suitable = |leader| {
                is_well(leader)
                    && !neighbours.contains(&(leader, false))
                    && evidence.has_room(leader, &incoming, 1)
            };
            let next = config.with_other_receiver(shard, receiver, is_suitable)?;
            let (primary, receiver) = (&config.node(primary).name, &config.node(receiver).name);
            let reason =
                format!("{receiver}: not heard by {primary}, so shard {shard} is copied to another leader");
            Some(Change { config: next, reason: Some(reason) })
        })
    }
}

/// Any other move waits for its link, because balancing would choose the same receiver again.
fn needs_repair(config: &Topology, shard: ShardId) -> bool {
    shard <= config.catalog_shard()
        && config
            .placement(shard)
            .holders()
            .any(|it| config.upkeep().is_away(it) || !config.changes().is_staying(it))
}
