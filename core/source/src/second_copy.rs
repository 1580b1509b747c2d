//! Orders a shard's replicas by preference, and names those that may be sent a hedge when the source is slow.

use liana_model::history::ShardPosition;
use liana_model::{NodeId, Now};

use crate::replica::{Replica, reaches};
use crate::source::Source;
use crate::timeouts::AVOID_FOR;
use crate::timers::Timer;

impl Source {
    /// Whether the follower's region has a replica of the shard.
    pub fn has_local_replica(&self) -> bool {
        self.replicas[0].is_local()
    }

    /// Whether the follower's region has at least two replicas of the shard.
    #[inline]
    pub fn has_second_copy(&self) -> bool {
        self.replicas.get(1).is_some_and(Replica::is_local)
    }

    /// The current local replicas other than the source. There are none while the source is remote.
    pub fn second_copies(&self, now: Now) -> impl Iterator<Item = NodeId> {
        let local = self.replicas.iter().take_while(|replica| replica.is_local());
        let is_source_local =
            self.node().is_none_or(|peer| local.clone().any(|replica| replica.node == peer));
        let may_ask = self.has_second_copy() && is_source_local && self.may_hedge();
        local
            .filter(move |replica| may_ask && Some(replica.node) != self.node() && replica.is_current(now))
            .map(|replica| replica.node)
    }

    /// A local replica that has reached this position, and may be sent a hedge although it need not be current.
    pub fn local_copy_at(&self, position: &ShardPosition, now: Now) -> Option<NodeId> {
        let will_do = |it: &&Replica| it.is_local() && it.may_answer(now) && reaches(&it.reported, position);
        self.replicas.iter().find(will_do).filter(|_| self.may_hedge() && !self.is_lost()).map(|it| it.node)
    }

    /// A hedge is answered at the follower's watermark, so no connection may have seen beyond that watermark.
    fn may_hedge(&self) -> bool {
        !self.awaits_first_stream() && self.position().version >= self.furthest().version
    }

    /// If `leader` is the source, makes the rule prefer the region's other replicas for [`AVOID_FOR`].
    pub fn avoid(&mut self, leader: NodeId, now: Now) {
        if self.node() == Some(leader) {
            self.avoided = Some(leader);
            self.timers.set(Timer::AvoidUntil, now.steady + AVOID_FOR);
        }
    }

    /// A replica with a lower key is a better source. Of two regions that are equally far, the shard's home
    /// wins, because it saves each write a hop.
    pub(crate) fn preference_key(&self, replica: &Replica, now: Now) -> impl Ord + use<> {
        let is_avoided = self.avoided == Some(replica.node) && now.steady < self.timers.at(Timer::AvoidUntil);
        (replica.round_trip, replica.is_leaving, !replica.is_at_home, is_avoided, !replica.is_paired)
    }
}
