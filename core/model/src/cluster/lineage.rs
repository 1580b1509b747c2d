//! Decides which of two cluster configs is the later.
//!
//! Epochs order the configs of one history of the catalog. A catalog that has lost writes uses epochs again, so from
//! format 13 on it records in each config the position at which it has committed that config. The position has two uses:
//!
//! - A config of a later history supersedes every config of an earlier one, whatever their epochs.
//! - Whoever has a config is a witness of the catalog's position. So a catalog on old disks stops, as any other shard does.
//!
//! A leader's epoch must only rise, because the shards' logs have taken their members and their eras from it. Its config may also
//! be the only one that knows where a shard has moved. So if a recovery has overlooked a leader's config, that leader *carries it
//! over* into the new history, and the catalog takes it as the base of the next change.

use serde::{Deserialize, Serialize};

use super::edit::Draft;
use super::{Role, Topology};
use crate::NodeId;
use crate::history::{HistoryId, ShardPosition};

/// Why a change of the config is refused, if a follower's lost config is its base.
pub const LOST_CONFIG: &str = "the change is based on a cluster config that a recovery has lost. If that lasts, start this \
    follower with an empty data folder, and with the leaders' cluster file";

/// Names a cluster config.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigVersion {
    /// The history of the catalog that the config belongs to. A first cluster file has none, and nor has a config that was
    /// committed before format 13.
    pub history: HistoryId,
    /// See [`Topology::epoch`].
    pub epoch: u64,
}

impl ConfigVersion {
    /// Whether this is the later of the two. Where one names no history, only the epochs can tell.
    pub fn follows(self, other: ConfigVersion) -> bool {
        fail::fail_point!("configs-compared-by-epoch", |_| self.epoch > other.epoch);
        if self.history == HistoryId::NONE || other.history == HistoryId::NONE {
            return self.epoch > other.epoch;
        }
        (self.history, self.epoch) > (other.history, other.epoch)
    }
}

/// What a node makes of a config that it is offered.
#[derive(Debug)]
pub enum Succession {
    /// The node keeps its own.
    Keep,
    /// It takes the one that was offered.
    Adopt,
    /// It takes this one, which is its own in the offered one's history.
    CarryOver(Box<Topology>),
    /// A recovery has lost the node's config, and no running node can go from there to the cluster's. It must stop.
    Stranded,
}

impl Topology {
    /// The config's history and epoch.
    pub fn version(&self) -> ConfigVersion {
        let history = self.changes().committed_at.map_or(HistoryId::NONE, |position| position.history);
        ConfigVersion { history, epoch: self.epoch() }
    }

    /// A position that the catalog has had, unless the config records none.
    pub fn catalog_position(&self) -> Option<ShardPosition> {
        fail::fail_point!("config-is-no-witness", |_| None);
        self.changes().committed_at.filter(|position| position.version > 0)
    }

    /// Whether a leader has carried over this config, or the one that it was made from, and the catalog has not committed it.
    pub fn is_carried_over(&self) -> bool {
        self.changes().committed_at.is_some_and(|position| position.version == 0)
    }

    /// The same config, as the catalog commits it at this position.
    pub fn committed_at(&self, position: ShardPosition) -> Option<Topology> {
        let mut spec = self.spec().clone();
        spec.changes.as_mut()?.committed_at = Some(position);
        Topology::new(spec).ok()
    }

    /// The next config, with which a history of the catalog begins at this position.
    pub fn begin_history(&self, position: ShardPosition) -> Option<Topology> {
        let mut draft = Draft::of(self);
        draft.changes.committed_at = Some(position);
        self.successor(draft).ok()?
    }

    /// Whether a recovery has come between a config of that version and this one.
    pub fn supersedes(&self, other: ConfigVersion) -> bool {
        match other.history {
            HistoryId::NONE => self.is_far_above(other.epoch),
            history => self.version().history > history,
        }
    }

    /// What the node `me`, which has this config, must do with one that a leader has offered.
    pub fn succession(&self, offered: &Topology, me: NodeId) -> Succession {
        if !self.is_same_cluster(offered) || !offered.version().follows(self.version()) {
            return Succession::Keep;
        }
        let is_leader = self.node(me).role == Role::Leader;
        if !is_leader || offered.epoch() > self.epoch() {
            if self.check_successor(offered).is_ok() {
                return Succession::Adopt;
            }
        } else if let Some(carried) = self.carried_over(offered) {
            return Succession::CarryOver(carried.into());
        }
        // Machines from before the finalising are recovered in their own format, which names no history and only skips epochs.
        let is_skipped = !is_leader && offered.is_far_above(self.epoch());
        let is_lost = offered.supersedes(self.version()) || self.is_carried_over() || is_skipped;
        // A leader of which the recovery knew nothing may belong to a cluster that has long outgrown the recovered nodes.
        let may_stop = !is_leader || offered.find_node(&self.node(me).name).is_some();
        if is_lost && may_stop { Succession::Stranded } else { Succession::Keep }
    }

    /// Returns `None` if that would undo something that cannot be undone. The recovery has given up this config's settings, and
    /// the recovered cluster's may have been acknowledged since, so those stand. So do all of its [amendments](super::amendments).
    fn carried_over(&self, recovered: &Topology) -> Option<Topology> {
        fail::fail_point!("overlooked-config-not-carried-over", |_| None);
        let mut draft = Draft::of(self);
        draft.take_recovered_shards(recovered);
        let keeps_move = |shard| {
            let (own, theirs) = (&draft.changes.shards[usize::from(shard)], recovered.placement(shard));
            own.arrived >= theirs.arrived && own.voter_changes.includes_last_of(&theirs.voter_changes)
        };
        let keeps_all = recovered.check_successor(self).is_ok()
            && self.changes().removed.is_superset(&recovered.changes().removed)
            && self.shards().all(keeps_move);
        let start = ShardPosition { history: recovered.version().history, ..ShardPosition::default() };
        keeps_all.then_some(())?;
        draft.changes.committed_at = Some(start);
        draft.take_settings(recovered);
        draft.take_amendments(self, recovered)?;
        self.successor(draft).ok()?
    }
}
