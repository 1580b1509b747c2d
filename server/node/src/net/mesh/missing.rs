//! Notices the peers that a node keeps dialling in vain, for `liana status`.

use std::collections::BTreeMap;

use liana_model::{Millis, NodeId, Now};

/// A peer is missing once it has been wanted for this long, which is several attempts at any distance.
const MISSING_AFTER: Millis = 10_000;
/// A peer that has not been asked for in this time is no longer wanted.
const FORGET_AFTER: Millis = 1000;

/// For each peer that is wanted and not connected: when it was first and last asked for.
#[derive(Default)]
pub struct MissingPeers(BTreeMap<NodeId, (Millis, Millis)>);

impl MissingPeers {
    pub fn note_wanted(&mut self, peer: NodeId, now: Now) {
        let is_recent = |&&(_, last): &&(Millis, Millis)| now.since(last) <= FORGET_AFTER;
        let first = self.0.get(&peer).filter(is_recent).map_or(now.steady, |&(first, _)| first);
        self.0.insert(peer, (first, now.steady));
    }

    pub fn note_connected(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    pub fn list(&self, now: Now) -> impl Iterator<Item = NodeId> {
        let is_missing =
            move |(first, last)| last - first >= MISSING_AFTER && now.since(last) <= FORGET_AFTER;
        self.0.iter().filter(move |&(_, &times)| is_missing(times)).map(|(&peer, _)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_missing_only_while_it_has_long_been_wanted() {
        let at = |steady| Now { steady, wall_us: 0 };
        let mut peers = MissingPeers::default();
        for time in (0..=MISSING_AFTER).step_by(100) {
            assert_eq!(peers.list(at(time)).count(), 0);
            [1, 2].into_iter().for_each(|peer| peers.note_wanted(peer, at(time)));
        }
        peers.note_connected(2);
        assert!(peers.list(at(MISSING_AFTER)).eq([1]));
        assert_eq!(peers.list(at(2 * MISSING_AFTER)).count(), 0);
    }
}
