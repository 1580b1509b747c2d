//! Keeps a busy link's packets apart, and a busy leader's syncs, so that each carries more. They cost more than what is in them.
//!
//! Between regions, the wait is small beside the round trip that writes must make anyway.

use liana_model::cluster::{Role, Survive, Topology};
use liana_model::{Millis, NodeId};

/// A gap is this fraction of the round trip, up to the longest.
const GAPS_IN_TRIP: Millis = 4;
const LONGEST_GAP: Millis = 20;
/// This many may follow another at once, so that a lone write never waits.
const BURST: Millis = 3;

#[derive(Default)]
pub struct Pacer {
    gap: Millis,
    /// When the next would be due, had all so far been a gap apart.
    due: Millis,
}

impl Pacer {
    pub fn between(topology: &Topology, me: NodeId, peer: NodeId) -> Pacer {
        match (topology.node(me).role, topology.node(peer).role) {
            (Role::Leader, Role::Leader) => Pacer::within(topology.distance(me, peer)),
            _ => Pacer::default(),
        }
    }

    /// Only where every commit crosses regions.
    pub fn of_syncs(topology: &Topology, me: NodeId) -> Pacer {
        let trips = (0..topology.nodes().len() as NodeId).map(|node| topology.distance(me, node));
        let shortest = trips.filter(|&trip| trip > 0).min();
        Pacer::within(shortest.filter(|_| topology.spec().survive == Survive::Region).unwrap_or(0))
    }

    fn within(trip: Millis) -> Pacer {
        Pacer { gap: LONGEST_GAP.min(trip / GAPS_IN_TRIP), ..Pacer::default() }
    }

    /// How long the next must be held back.
    pub fn wait(&self, now: Millis) -> Millis {
        self.due.saturating_sub(now + BURST * self.gap)
    }

    pub fn note(&mut self, now: Millis) {
        self.due = self.due.clamp(now, now + BURST * self.gap) + self.gap;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has something to send at each of these times, and returns those at which it did.
    fn send(mut spacing: Pacer, times: impl Iterator<Item = Millis>) -> Vec<Millis> {
        let sends = |&now: &Millis| {
            let sends = spacing.wait(now) == 0;
            if sends {
                spacing.note(now);
            }
            sends
        };
        times.filter(sends).collect()
    }

    #[test]
    fn between_regions_a_quiet_link_sends_at_once_and_a_busy_one_a_gap_apart() {
        let sent = send(Pacer::within(100), (0..70).chain(500..502));
        assert_eq!(sent, [0, 1, 2, 3, 20, 40, 60, 500, 501]);
    }
}
