//! Keeps a busy link's packets apart, and a busy leader's syncs, so that each carries more. They cost more than what is in them.
//!
//! Between regions, the wait is small beside the round trip that writes must make anyway. A follower waits only until
//! its leader next says something. A busy leader would not have read the packet before that, so misses lose little, and
//! the slower a leader is, the fewer packets it gets.

use liana_graph::cluster::{Role, Survive, Topology};
use liana_graph::{Millis, NodeId};

/// A gap is this fraction of the round trip, up to the longest.
const GAPS_IN_TRIP: Millis = 4;
const LONGEST_GAP: Millis = 20;
/// Longer than a busy leader's turn, so that it is the leader that sets the pace.
const FOLLOWERS_GAP: Millis = 8;
/// This many may follow another at once, so that a lone write never waits.
const BURST: Millis = 3;

#[derive(Default)]
pub struct Spacing {
    gap: Millis,
    /// When the next would be due, had all so far been a gap apart.
    due: Millis,
    /// Whether a reply ends the wait, and whether one has come since the last packet.
    awaits_replies: bool,
    has_reply: bool,
}

impl Spacing {
    pub fn between(topology: &Topology, me: NodeId, peer: NodeId) -> Spacing {
        match (topology.node(me).role, topology.node(peer).role) {
            (Role::Follower, _) => Spacing::of_follower(),
            (Role::Leader, Role::Follower) => Spacing::default(),
            (Role::Leader, Role::Leader) => Spacing::within(topology.distance(me, peer)),
        }
    }

    /// Only where every commit crosses regions.
    pub fn of_syncs(topology: &Topology, me: NodeId) -> Spacing {
        let trips = (0..topology.nodes().len() as NodeId).map(|node| topology.distance(me, node));
        let shortest = trips.filter(|&trip| trip > 0).min();
        Spacing::within(shortest.filter(|_| topology.spec().survive == Survive::Region).unwrap_or(0))
    }

    fn within(trip: Millis) -> Spacing {
        Spacing { gap: LONGEST_GAP.min(trip / GAPS_IN_TRIP), ..Spacing::default() }
    }

    fn of_follower() -> Spacing {
        Spacing { gap: FOLLOWERS_GAP, awaits_replies: true, ..Spacing::default() }
    }

    pub fn holds(&self, now: Millis) -> bool {
        self.due > now + BURST * self.gap && !self.has_reply
    }

    pub fn note(&mut self, now: Millis) {
        self.due = self.due.clamp(now, now + BURST * self.gap) + self.gap;
        self.has_reply = false;
    }

    pub fn note_reply(&mut self) {
        self.has_reply = self.awaits_replies;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has something to send at each of these times, and returns those at which it did.
    fn send(mut spacing: Spacing, times: impl Iterator<Item = Millis>, reply_every: Millis) -> Vec<Millis> {
        let sends = |&now: &Millis| {
            if now % reply_every == 0 {
                spacing.note_reply();
            }
            let sends = !spacing.holds(now);
            if sends {
                spacing.note(now);
            }
            sends
        };
        times.filter(sends).collect()
    }

    #[test]
    fn between_regions_a_quiet_link_sends_at_once_and_a_busy_one_a_gap_apart() {
        let sent = send(Spacing::within(100), (0..70).chain(500..502), 1);
        assert_eq!(sent, [0, 1, 2, 3, 20, 40, 60, 500, 501]);
    }

    #[test]
    fn a_follower_that_asks_one_thing_at_a_time_never_waits() {
        assert_eq!(send(Spacing::of_follower(), 0..100, 1).len(), 100);
    }

    #[test]
    fn a_busy_follower_keeps_its_leaders_pace() {
        assert_eq!(send(Spacing::of_follower(), 0..30, 6), [0, 1, 2, 3, 6, 12, 18, 24]);
    }

    #[test]
    fn a_silent_leader_holds_nothing_back_for_more_than_a_gap() {
        assert_eq!(send(Spacing::of_follower(), 0..30, 1000), [0, 1, 2, 3, 8, 16, 24]);
    }
}
