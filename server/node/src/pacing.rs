//! Keeps a minimum gap between the packets of a busy connection, and between the syncs of a busy leader.
//!
//! The fixed cost of a packet or a sync is larger than the cost of its contents, so fewer and fuller ones save CPU.
//! Pacing applies only across regions, where the gap is small beside the round trip that a write makes anyway. The
//! algorithm is a token bucket in its virtual scheduling form (GCRA).

use liana_model::cluster::{Role, Survive, Topology};
use liana_model::{Millis, NodeId};

/// The gap is the round trip divided by this number, and at most [`MAX_GAP`].
const GAPS_PER_ROUND_TRIP: Millis = 4;
const MAX_GAP: Millis = 20;
/// This many events may follow the first without a gap, so that a single write never waits.
const BURST: Millis = 3;

/// Paces one series of events. The default has no gap, and never delays an event.
#[derive(Default)]
pub struct Pacer {
    gap: Millis,
    /// When the next event would be due if all earlier events had been one gap apart.
    due: Millis,
}

impl Pacer {
    /// Paces the packets to a peer, if both nodes are leaders.
    pub fn between(topology: &Topology, me: NodeId, peer: NodeId) -> Pacer {
        match (topology.node(me).role, topology.node(peer).role) {
            (Role::Leader, Role::Leader) => Pacer::for_round_trip(topology.distance(me, peer)),
            _ => Pacer::default(),
        }
    }

    /// Paces a leader's syncs, if every commit has to cross regions.
    pub fn for_syncs(topology: &Topology, me: NodeId) -> Pacer {
        if topology.spec().survive != Survive::Region {
            return Pacer::default();
        }
        let round_trips = (0..topology.nodes().len() as NodeId).map(|node| topology.distance(me, node));
        Pacer::for_round_trip(round_trips.filter(|&round_trip| round_trip > 0).min().unwrap_or(0))
    }

    fn for_round_trip(trip: Millis) -> Pacer {
        Pacer { gap: MAX_GAP.min(trip / GAPS_PER_ROUND_TRIP), ..Pacer::default() }
    }

    /// Returns how long the next event must be delayed.
    pub fn wait(&self, now: Millis) -> Millis {
        self.due.saturating_sub(now + BURST * self.gap)
    }

    /// Records that an event has happened.
    pub fn note(&mut self, now: Millis) {
        self.due = self.due.clamp(now, now + BURST * self.gap) + self.gap;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a packet at each of these times, and returns the times at which the pacer let one through.
    fn send(mut pacer: Pacer, times: impl Iterator<Item = Millis>) -> Vec<Millis> {
        let sends = |&now: &Millis| {
            let sends = pacer.wait(now) == 0;
            if sends {
                pacer.note(now);
            }
            sends
        };
        times.filter(sends).collect()
    }

    #[test]
    fn between_regions_a_quiet_connection_sends_at_once_and_a_busy_connection_keeps_a_gap() {
        let sent = send(Pacer::for_round_trip(100), (0..70).chain(500..502));
        assert_eq!(sent, [0, 1, 2, 3, 20, 40, 60, 500, 501]);
    }
}
