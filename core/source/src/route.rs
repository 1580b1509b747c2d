//! The route that a shard's writes take: through the stream's replica, to the primary that it names.

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::{Health, Primary};

use crate::replica::Replica;
use crate::source::Source;
use crate::timeouts::{
    FALL_BACK_AFTER, GIVE_UP_AFTER, GIVE_UP_MISSES_AFTER, LONG_OUTAGE, READ_TIMEOUT, SILENT_AFTER,
    WRITE_TIMEOUT,
};
use crate::timers::Timer;

/// The path of a shard's writes. One route never reorders writes, but two different routes may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The follower's source, which forwards the writes.
    pub via: NodeId,
    /// The primary that it forwards them to.
    pub primary: Primary,
}

impl Source {
    /// The shard's primary, as last named by the open stream.
    pub fn primary(&self) -> Option<Primary> {
        self.stream.primary()
    }

    /// The open stream has named this primary.
    pub fn set_primary(&mut self, primary: Option<Primary>, now: Now) {
        if primary != self.primary() {
            self.timers.set(Timer::LagsPrimary, now.steady);
        }
        self.stream.set_primary(primary);
        if let Some(primary) = primary.filter(|primary| primary.term > self.highest_term) {
            self.highest_term = primary.term;
            self.timers.set(Timer::Elected, now.steady);
        }
    }

    /// The present route for writes, if there is one.
    ///
    /// Writes are not routed through a stream that has stalled. The exception is a primary that has just been
    /// elected: its stream cannot advance until its first commit, and writes need not wait for that. On slow disks that
    /// commit takes as long as any write, so the exception lasts that long if the source is alive.
    pub fn route(&self, now: Now) -> Option<Route> {
        let route = Route { via: self.node()?, primary: self.primary()? };
        let is_live_source =
            |replica: &Replica| replica.node == route.via && replica.recent_heartbeat(now).is_some();
        let is_newly_elected = || match self.timers.since(Timer::Elected, now) {
            ..SILENT_AFTER => true,
            SILENT_AFTER..WRITE_TIMEOUT => self.replicas.iter().any(is_live_source),
            _ => false,
        };
        if !self.has_stalled(now) || is_newly_elected() { Some(route) } else { None }
    }

    /// How long writes have had no route.
    pub fn outage(&self, now: Now) -> Millis {
        if self.route(now).is_some() { 0 } else { self.timers.since(Timer::Routed, now) }
    }

    /// Whether the shard has no route, and an ordinary failover would have ended by now. A follower that has just been
    /// in a stall cannot tell.
    pub fn is_stuck(&self, now: Now) -> bool {
        let is_overdue =
            self.timers.since(Timer::Behind, now) >= GIVE_UP_AFTER || self.outage(now) > LONG_OUTAGE;
        is_overdue && self.route(now).is_none() && self.listened_for(now.steady) >= FALL_BACK_AFTER
    }

    /// The misses that arrived before this time can expect no answer, not even from a fallback. That is all of them if the
    /// shard is stuck, and no replica has been allowed to answer for longer than a leader takes to restart.
    ///
    /// It is also so if reads have been held for longer than it takes to get the writes of a replica that is ahead. But a hold
    /// ends once the region is cut off, so it strands a read only if another region has been reached since the read arrived.
    pub fn stranded_before(&self, now: Now) -> Option<Millis> {
        if !self.is_stuck(now) {
            return None;
        }
        if !self.replicas.iter().any(|replica| replica.may_answer(now)) {
            return (self.timers.since(Timer::Answerable, now) >= GIVE_UP_MISSES_AFTER)
                .then_some(Millis::MAX);
        }
        let stays_held = self.reads_held().contains(&now.steady)
            && self.timers.since(Timer::Behind, now) >= READ_TIMEOUT
            && !self.knows_current_replica(now);
        stays_held.then_some(self.timers.at(Timer::RemoteReached))
    }

    /// Whether the shard is between two streams, and a current replica may still turn up.
    pub fn is_changing(&self, now: Now) -> bool {
        self.node().is_none() && now.steady < self.timers.at(Timer::FallBack)
    }

    /// A replica that has lately reported that it cannot write to its disk.
    pub fn read_only_replica(&self, now: Now) -> Option<NodeId> {
        let is_read_only = |replica: &&Replica| {
            replica.recent_heartbeat(now).is_some_and(|heartbeat| heartbeat.status.health == Health::ReadOnly)
        };
        self.replicas.iter().find(is_read_only).map(|replica| replica.node)
    }
}
