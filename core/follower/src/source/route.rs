//! The route that a shard's writes take: through the stream's replica, to the primary that it names.

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::{Health, Primary};

use super::Source;
use super::replica::Replica;
use crate::timeouts::SILENT_AFTER;

/// The one path that a shard's writes take for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub via: NodeId,
    pub primary: Primary,
}

impl Source {
    pub fn primary(&self) -> Option<Primary> {
        self.primary
    }

    pub fn set_primary(&mut self, primary: Option<Primary>, now: Now) {
        self.primary = primary;
        if let Some(primary) = primary.filter(|primary| primary.term > self.elected.0) {
            self.elected = (primary.term, now.steady);
        }
    }

    /// Writes are not routed through a stream that has stalled, unless a primary has just been elected: its first commit
    /// is still a round trip away, and they need not wait for that.
    pub fn route(&self, now: Now) -> Option<Route> {
        let route = Route { via: self.node()?, primary: self.primary? };
        (!self.has_stalled(now) || now.since(self.elected.1) < SILENT_AFTER).then_some(route)
    }

    /// For how long writes have had no route.
    pub fn outage(&self, now: Now) -> Millis {
        if self.route(now).is_some() { 0 } else { now.since(self.routed_at) }
    }

    /// Whether it is between two streams, and the next can still be expected.
    pub fn is_changing(&self, now: Now) -> bool {
        self.node().is_none() && now.steady < self.fall_back_at
    }

    /// A replica that says it cannot write to its disk.
    pub fn read_only_replica(&self, now: Now) -> Option<NodeId> {
        let is_read_only =
            |it: &&Replica| it.recent_heartbeat(now).is_some_and(|it| it.status.health == Health::ReadOnly);
        self.replicas.iter().find(is_read_only).map(|replica| replica.node)
    }
}
