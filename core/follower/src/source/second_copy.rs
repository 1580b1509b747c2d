//! Which of a region's replicas a follower prefers, and which it may ask when that one is slow.

use liana_model::{NodeId, Now};

use super::Source;
use super::replica::Replica;
use crate::timeouts::AVOID_FOR;

impl Source {
    #[inline]
    pub fn has_second_copy(&self) -> bool {
        self.replicas.get(1).is_some_and(Replica::is_local)
    }

    /// The region's current replicas other than the source, if the source is in the region too or there is none.
    pub fn second_copies(&self, now: Now) -> impl Iterator<Item = NodeId> {
        let local = self.replicas.iter().take_while(|replica| replica.is_local());
        let is_source_local =
            self.node().is_none_or(|peer| local.clone().any(|replica| replica.node == peer));
        // The watermark must be one that no connection has seen beyond.
        let is_caught_up = !self.awaits_first_stream && self.position.version >= self.furthest.version;
        let may_ask = self.has_second_copy() && is_source_local && is_caught_up;
        local
            .filter(move |it| may_ask && Some(it.node) != self.node() && it.is_current(now))
            .map(|it| it.node)
    }

    /// If that leader is the source, the rule prefers the region's other replicas for a while.
    pub fn avoid(&mut self, leader: NodeId, now: Now) {
        if self.node() == Some(leader) {
            self.avoided = Some((leader, now.steady + AVOID_FOR));
        }
    }

    /// Lower is better. Of two regions that are equally far, the shard's home saves each write a hop.
    pub(super) fn rank(&self, replica: &Replica, now: Now) -> impl Ord + use<> {
        let is_avoided = self.avoided.is_some_and(|(node, until)| node == replica.node && now.steady < until);
        (replica.round_trip, replica.is_leaving, !replica.is_at_home, is_avoided, !replica.is_paired)
    }
}
