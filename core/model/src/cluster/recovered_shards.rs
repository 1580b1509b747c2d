//! Which shards a config knows to have been recovered, so that a lost config does not send them where they never went.
//!
//! A leader that [carries its config over](super::lineage) keeps that config's moves, since only the catalog may have gone back in
//! time. But a shard that has been recovered has given up those moves with the rest of its lost log. So the controller records each
//! recovered history, and the config that has the later record says where the shard is.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::edit::Draft;
use super::{Placement, Topology};
use crate::format::Format;
use crate::history::HistoryId;
use crate::{NodeId, ShardId};

/// Formats before 14 have none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveredShards {
    /// The latest [marked](HistoryId::is_marked) history in which each shard has had a working majority.
    histories: BTreeSet<(ShardId, HistoryId)>,
    /// The leaders that did not answer when the last of these was recorded.
    unheard: BTreeSet<NodeId>,
}

impl RecoveredShards {
    fn history(&self, shard: ShardId) -> HistoryId {
        let mut records = self.histories.range((shard, HistoryId::NONE)..=(shard, HistoryId(u64::MAX)));
        records.next_back().map_or(HistoryId::NONE, |&(_, history)| history)
    }

    fn record(&mut self, shard: ShardId, history: HistoryId) {
        self.histories.remove(&(shard, self.history(shard)));
        self.histories.insert((shard, history));
    }
}

impl Topology {
    /// Whether a recovery has begun this history of the shard, and the config should record that.
    pub fn lacks_recovery(&self, shard: ShardId, history: HistoryId) -> bool {
        history.is_marked()
            && self.shards().contains(&shard)
            && self.format() >= Format::BOUNDED
            && history > self.changes().recovered.history(shard)
    }

    /// Returns the next config, which records the histories that this one [lacks](Topology::lacks_recovery).
    pub fn with_recoveries(
        &self,
        histories: &BTreeMap<ShardId, HistoryId>,
        unheard: BTreeSet<NodeId>,
    ) -> Option<Topology> {
        let mut draft = Draft::of(self);
        histories.iter().for_each(|(&shard, &history)| draft.changes.recovered.record(shard, history));
        draft.changes.recovered.unheard = unheard;
        self.successor(draft).ok()?
    }

    /// Whether the leaders that were absent from the recoveries could have gone on with a shard so placed. Its recovery was then one
    /// among former voters, and both sides must stop for the operator.
    fn may_have_gone_on_unheard(&self, Placement { target, from, .. }: &Placement) -> bool {
        let is_unheard = |node: &&NodeId| {
            usize::from(**node) >= self.nodes().len() || self.changes().recovered.unheard.contains(node)
        };
        let unheard = BTreeSet::from_iter(target.voters.iter().chain(from).filter(is_unheard));
        2 * unheard.len() > target.voters.len()
    }
}

impl Draft {
    /// Places each shard as `other` does, if only that knows of the shard's last recovery. The draft keeps its homes.
    pub(super) fn take_recovered_shards(&mut self, other: &Topology) {
        fail::fail_point!("lost-move-outlives-recovery", |_| ());
        let (changes, theirs) = (&mut self.changes, &other.changes().recovered);
        for (shard, own) in other.shards().zip(&mut changes.shards) {
            if theirs.history(shard) > changes.recovered.history(shard)
                && !other.may_have_gone_on_unheard(own)
            {
                if own.target != *other.group(shard) {
                    changes.upkeep.pinned.retain(|&(pinned, _)| pinned != shard);
                    changes.upkeep.pinned.extend(other.upkeep().pins_of(shard));
                }
                *own = Placement { home: own.home, ..other.placement(shard).clone() };
                changes.recovered.record(shard, theirs.history(shard));
                changes.recovered.unheard.clone_from(&theirs.unheard);
            }
        }
    }
}
