//! A map from leaders, for the inner loops of the planner.

use std::ops::Index;

use crate::NodeId;

/// One plan looks leaders up tens of millions of times, so the values are indexed by node id.
pub(super) struct ByLeader<T> {
    leaders: Vec<NodeId>,
    values: Vec<Option<T>>,
}

impl<T> ByLeader<T> {
    /// In ascending order.
    pub fn leaders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.leaders.iter().copied()
    }

    pub fn get(&self, leader: NodeId) -> Option<&T> {
        self.values.get(usize::from(leader))?.as_ref()
    }

    pub fn get_mut(&mut self, leader: NodeId) -> Option<&mut T> {
        self.values.get_mut(usize::from(leader))?.as_mut()
    }
}

impl<T> Index<NodeId> for ByLeader<T> {
    type Output = T;

    fn index(&self, leader: NodeId) -> &T {
        self.get(leader).expect("the leader is one of the region's")
    }
}

impl<T> FromIterator<(NodeId, T)> for ByLeader<T> {
    fn from_iter<I: IntoIterator<Item = (NodeId, T)>>(pairs: I) -> ByLeader<T> {
        let (mut leaders, mut values) = (Vec::new(), Vec::new());
        for (leader, value) in pairs {
            values.resize_with(values.len().max(usize::from(leader) + 1), || None);
            if values[usize::from(leader)].replace(value).is_none() {
                leaders.push(leader);
            }
        }
        leaders.sort_unstable();
        ByLeader { leaders, values }
    }
}
