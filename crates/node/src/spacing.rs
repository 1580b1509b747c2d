//! Keeps a busy leader's packets to other regions apart, and its syncs, so that each carries more. They cost more
//! than the writes in them, and the wait is small beside the round trip that those writes must make anyway.

use liana_graph::cluster::{Role, Survive, Topology};
use liana_graph::{Millis, NodeId};

/// A gap is this fraction of the round trip, up to the longest.
const GAPS_IN_TRIP: Millis = 4;
const LONGEST_GAP: Millis = 20;
/// This many may follow another at once, so that a lone write never waits.
const BURST: Millis = 3;

#[derive(Default)]
pub struct Spacing {
    gap: Millis,
    /// When the next would be due, had all so far been a gap apart.
    due: Millis,
}

impl Spacing {
    /// A follower's links carry misses, which never wait.
    pub fn between(topology: &Topology, me: NodeId, peer: NodeId) -> Spacing {
        let leaders = [me, peer].iter().all(|&node| topology.node(node).role == Role::Leader);
        Spacing::within(if leaders { topology.distance(me, peer) } else { 0 })
    }

    /// Only where every commit crosses regions.
    pub fn of_syncs(topology: &Topology, me: NodeId) -> Spacing {
        let trips = (0..topology.nodes().len() as NodeId).map(|node| topology.distance(me, node));
        let shortest = trips.filter(|&trip| trip > 0).min();
        Spacing::within(shortest.filter(|_| topology.spec().survive == Survive::Region).unwrap_or(0))
    }

    fn within(trip: Millis) -> Spacing {
        Spacing { gap: LONGEST_GAP.min(trip / GAPS_IN_TRIP), due: 0 }
    }

    pub fn holds(&self, now: Millis) -> bool {
        self.due > now + BURST * self.gap
    }

    pub fn note(&mut self, now: Millis) {
        self.due = self.due.clamp(now, now + BURST * self.gap) + self.gap;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_link_sends_at_once_and_a_busy_one_a_gap_apart() {
        let mut spacing = Spacing { gap: 20, due: 0 };
        let mut sent = Vec::new();
        for now in (0..70).chain(500..502) {
            if !spacing.holds(now) {
                spacing.note(now);
                sent.push(now);
            }
        }
        assert_eq!(sent, [0, 1, 2, 3, 20, 40, 60, 500, 501]);
    }
}
