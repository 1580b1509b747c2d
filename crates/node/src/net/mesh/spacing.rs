//! Keeps a busy link's packets apart, so that each carries more. Between regions the wait is small beside the round
//! trip, and a packet costs a leader more than the messages in it.

use liana_graph::cluster::{Role, Topology};
use liana_graph::{Millis, NodeId};

const GAPS_IN_TRIP: Millis = 4;
const LONGEST_GAP: Millis = 20;
/// This many may follow a packet at once, so that a lone write never waits.
const BURST: Millis = 3;
/// So many bytes are worth sending at once.
const FULL: usize = 32 << 10;

#[derive(Default)]
pub struct Spacing {
    gap: Millis,
    /// When the next packet would be due, had all so far been a gap apart.
    due: Millis,
}

impl Spacing {
    /// A follower's links carry misses, which never wait.
    pub fn between(topology: &Topology, me: NodeId, peer: NodeId) -> Spacing {
        let leaders = [me, peer].iter().all(|&node| topology.node(node).role == Role::Leader);
        let trip = if leaders { topology.distance(me, peer) } else { 0 };
        Spacing { gap: LONGEST_GAP.min(trip / GAPS_IN_TRIP), due: 0 }
    }

    pub fn holds(&self, bytes: usize, now: Millis) -> bool {
        self.due > now + BURST * self.gap && (1..FULL).contains(&bytes)
    }

    pub fn note_packet(&mut self, now: Millis) {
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
            if !spacing.holds(100, now) {
                spacing.note_packet(now);
                sent.push(now);
            }
        }
        assert_eq!(sent, [0, 1, 2, 3, 20, 40, 60, 500, 501]);
    }
}
