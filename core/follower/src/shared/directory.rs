//! Which of the region's followers are working, and so which of them a cluster client should ask about each slot.
//!
//! Followers have no links to each other, but each keeps a link to every leader of its region, and a link that falls
//! silent is closed. So each leader tells its followers which of them it is linked to, whenever that changes. A follower
//! counts as working while any of this follower's leaders is linked to it, so the loss of one leader, or of one path,
//! moves no slot. A follower that has no leader left keeps its last opinion.
//!
//! Followers may disagree for a while. That costs a few misses, since any of them answers for any id.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::NodeId;
use liana_model::owners::SlotOwners;

#[derive(Default)]
pub(crate) struct FollowerDirectory {
    /// For each leader that is linked to this follower, the followers that it has named.
    reports: BTreeMap<NodeId, Vec<NodeId>>,
    /// It is `None` until a leader has reported, and then every follower counts as working.
    working: Option<BTreeSet<NodeId>>,
    /// The last result of [`FollowerDirectory::owners`], with the epoch of its shape.
    owners: Option<(u64, Arc<SlotOwners>)>,
}

impl FollowerDirectory {
    /// `followers` is `None` when the link to that leader has ended.
    pub fn note(&mut self, leader: NodeId, followers: Option<Vec<NodeId>>) {
        match followers {
            Some(followers) => self.reports.insert(leader, followers),
            None => self.reports.remove(&leader),
        };
        let working = Some(self.reports.values().flatten().copied().collect());
        if !self.reports.is_empty() && working != self.working {
            (self.working, self.owners) = (working, None);
        }
    }

    /// `all` has the owners in the shape of that epoch, were every follower working.
    pub fn owners(&mut self, all: &SlotOwners, epoch: u64, me: NodeId) -> Arc<SlotOwners> {
        self.owners.take_if(|(made_for, _)| *made_for != epoch);
        let is_working =
            |follower| follower == me || self.working.as_ref().is_none_or(|it| it.contains(&follower));
        self.owners.get_or_insert_with(|| (epoch, Arc::new(all.among(is_working)))).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;

    #[test]
    fn a_follower_keeps_its_slots_until_no_leader_is_linked_to_it() {
        let all =
            SlotOwners::new(&Topology::new(ClusterSpec::uniform(1, 2, 3, Survive::Nothing)).unwrap(), 0);
        let mut directory = FollowerDirectory::default();
        let mut after = |leader, followers: Option<&[NodeId]>| {
            directory.note(leader, followers.map(Vec::from));
            Vec::from_iter(directory.owners(&all, 0, 2).by_follower().into_keys())
        };
        assert_eq!(after(0, None), [2, 3, 4], "no leader has reported yet");
        assert_eq!(after(0, Some(&[2, 3, 4])), [2, 3, 4]);
        assert_eq!(after(1, Some(&[2, 3])), [2, 3, 4]);
        assert_eq!(after(0, None), [2, 3]);
        assert_eq!(after(1, None), [2, 3], "with no leader, the last opinion stands");
        assert_eq!(after(1, Some(&[2, 3, 4, 999])), [2, 3, 4]);
    }
}
