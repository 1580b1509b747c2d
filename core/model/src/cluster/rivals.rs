//! Decides which of two branches of the cluster config must stop, if neither can succeed the other.
//!
//! A grown cluster's first nodes may come back from old images, out of the newer nodes' reach. If their config is changed before
//! they are reached, it can no longer take the cluster's: a leader's epoch must only rise, and a node's id must keep its meaning.
//! The two configs are then *rivals*. Each side's voters would go on for ever, so the side that has gone back in time stops.

use super::{Role, Topology};
use crate::history::HistoryId;
use crate::{NodeId, ShardId, Version};

/// What a rival config shows to a node.
#[derive(Debug)]
pub struct Rivalry {
    /// The name of a leader of the rival, which the node's own config does not have.
    pub witness: String,
    /// The shards that the rival has given to such leaders, unless it is the rival that has gone back in time.
    outgrown: Vec<ShardId>,
    /// See [`Topology::rival_outranks_until`].
    outranks_until: Version,
    /// The history of the catalog in the node's own config, if a recovery has begun that.
    recovered_catalog: Option<HistoryId>,
}

impl Rivalry {
    /// Whether the node must stop. By a recovery an operator gives up the rival, unless that outranks it. `recovery_of` says
    /// whether a shard that the node serves has been recovered, and with which history. The catalog speaks for any other shard.
    pub fn stops(&self, recovery_of: impl Fn(ShardId) -> Option<Option<HistoryId>>) -> bool {
        let mut recoveries =
            self.outgrown.iter().map(|&it| recovery_of(it).unwrap_or(self.recovered_catalog));
        recoveries.any(|recovered| recovered.is_none_or(|it| it.began_us() <= self.outranks_until))
    }
}

impl Topology {
    /// Returns `None` unless `other` is a config of this cluster that does not succeed this one, and has a leader that this one lacks.
    pub fn rivalry(&self, other: &Topology) -> Option<Rivalry> {
        if !self.is_same_cluster(other) || self.is_succeeded_by(other) {
            return None;
        }
        let shared = self.nodes_shared_with(other);
        let is_unknown = |node: &NodeId| other.node(*node).role == Role::Leader && !other.is_removed(*node);
        let witness = (shared..other.nodes().len() as NodeId).find(is_unknown)?;
        let may_be_carried_over = other.epoch() > self.epoch() && self.check_successor(other).is_ok();
        // Where both have given shards to new leaders, the side that was restored has done so later.
        let is_the_original = self.shards_beyond(shared).next().is_some()
            && self.first_change_unknown_to(other) <= other.first_change_unknown_to(self);
        let mut outgrown = Vec::from_iter(other.shards_beyond(shared));
        // A recovery of the catalog may have lost a move that had not begun.
        outgrown.retain(|&shard| !(self.supersedes(other.version()) && other.placement(shard).is_moving()));
        if may_be_carried_over || is_the_original {
            outgrown.clear();
        }
        let outranks_until = self.rival_outranks_until(other);
        let recovered_catalog = Some(self.version().history).filter(|history| history.is_marked());
        Some(Rivalry {
            witness: other.node(witness).name.clone(),
            outgrown,
            outranks_until,
            recovered_catalog,
        })
    }

    /// A recovery up to this time has not given up the rival: the configs had not parted yet, or an operator has recovered the rival
    /// since. The rival's other changes do not count, because its controller makes some by itself, even if nobody uses it.
    fn rival_outranks_until(&self, rival: &Topology) -> Version {
        let last_change = rival.catalog_position().map_or(Version::MAX, |it| it.version);
        let parted_by = rival.first_change_unknown_to(self).min(last_change);
        // They had parted before any recovery of the catalog that the rival lacks.
        let too_late =
            if self.supersedes(rival.version()) { self.version().history.began_us() } else { Version::MAX };
        let parted_by = if parted_by < too_late { parted_by } else { 0 };
        let is_recovered_since = rival.version().history.is_marked() && rival.supersedes(self.version());
        parted_by.max(if is_recovered_since { rival.version().history.began_us() } else { 0 })
    }

    /// How many of the first nodes are the same in both configs.
    fn nodes_shared_with(&self, other: &Topology) -> NodeId {
        self.nodes().iter().zip(other.nodes()).take_while(|(own, theirs)| own.name == theirs.name).count()
            as NodeId
    }

    /// The shards that have a replica on a node after the first `shared`.
    fn shards_beyond(&self, shared: NodeId) -> impl Iterator<Item = ShardId> {
        self.shards().filter(move |&shard| self.group(shard).replicas().any(|node| node >= shared))
    }

    /// When this config first changed a shard's voters in a way that `other` does not record.
    fn first_change_unknown_to(&self, other: &Topology) -> Version {
        let first = |shard| {
            self.placement(shard).voter_changes.first_version_beyond(&other.placement(shard).voter_changes)
        };
        self.shards().filter_map(first).min().unwrap_or(Version::MAX)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::cluster::{Arrival, ClusterSpec, Edit, LogPosition, NodeSpec, Survive, TERMS_PER_ERA};
    use crate::history::ShardPosition;

    fn first() -> Topology {
        Topology::new(ClusterSpec { shards: 4, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) }).unwrap()
    }

    /// Adds the node, and ends the moves to it at the time `version`.
    fn grown(name: &str, role: Role, version: Version) -> Topology {
        let node = NodeSpec::new(name.into(), role, "r0", format!("{name}:1"), format!("{name}:2"));
        let mut config = first().edited(&[Edit::Add(node)]).unwrap().unwrap();
        loop {
            let entry = LogPosition { term: config.epoch() * TERMS_PER_ERA, index: 1 };
            let arrivals = BTreeMap::from_iter(config.moving().map(|it| (it, Arrival { entry, version })));
            let Some(next) = config.next_step(&arrivals, usize::MAX) else { return config };
            config = next;
        }
    }

    fn stops(own: &Topology, other: &Topology, recovered_at: Option<u64>) -> bool {
        own.rivalry(other).is_some_and(|it| it.stops(|_| Some(recovered_at.map(HistoryId))))
    }

    #[test]
    fn only_the_side_that_was_restored_stops_whatever_it_has_added() {
        let cluster = grown("newer", Role::Leader, 100);
        for fork in [grown("added", Role::Follower, 200), grown("added", Role::Leader, 200)] {
            assert!(stops(&fork, &cluster, None) && !stops(&cluster, &fork, None));
        }
        assert!(first().rivalry(&cluster).is_none() && cluster.rivalry(&first()).is_none());
    }

    #[test]
    fn a_recovery_gives_up_only_a_rival_that_had_parted_by_then() {
        let (cluster, fork) = (grown("newer", Role::Leader, 100), grown("added", Role::Follower, 200));
        assert!(stops(&fork, &cluster, Some(50)) && !stops(&fork, &cluster, Some(150)));
        assert_eq!(fork.rivalry(&cluster).unwrap().witness, "newer");
    }

    fn committed(config: &Topology, history: HistoryId, version: Version) -> Topology {
        config.committed_at(ShardPosition { history, version, ..ShardPosition::default() }).unwrap()
    }

    #[test]
    fn a_rivals_later_recovery_outranks_a_recovery_and_its_controllers_changes_do_not() {
        let (history, fork) = (HistoryId(10), grown("added", Role::Follower, 200));
        let recovered = committed(&fork, history.recovered(150), 200);
        // The rival's voters changed either before the recovery, or only after it.
        for moved_at in [100, 900] {
            let leftovers = committed(&grown("newer", Role::Leader, moved_at), history, 1000);
            assert!(!stops(&recovered, &leftovers, Some(150)) && stops(&recovered, &leftovers, None));
            assert!(stops(&recovered, &committed(&leftovers, history.recovered(2000), 3000), Some(150)));
        }
        let leftovers = committed(&grown("newer", Role::Leader, 100), history, 1000);
        assert!(!stops(&committed(&fork, history, 200), &leftovers, Some(150)));
        assert!(stops(&recovered, &leftovers, Some(50)));
    }
}
