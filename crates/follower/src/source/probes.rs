//! Which replicas are asked whether they can offer a stream, and when.

use std::collections::BTreeSet;

use liana_graph::{Millis, NodeId, Now};
use liana_wire::peer::{Health, Links, Message};

use super::{LEAVING, Replica, STALLED, Source, Stream};

/// In a large cluster, hundreds of followers would dial every far leader at once. So there, near replicas
/// are given this long to offer a stream, and this long to get over an election.
const NEAR_OFFER: Millis = 350;
const NEAR_ELECTION: Millis = STALLED + 800;
/// Then each far one is tried for this long: time to dial it, and to see it well for long enough to take its offer.
const FAR_TURN: Millis = 2000;

impl Source {
    /// Starts to look for a stream, after a time in which none was wanted. Near replicas that are known to be
    /// `lost` get no head start. In a region that is `cut_off`, reads do not wait in vain for a current replica.
    pub fn wake(&mut self, lost: &BTreeSet<NodeId>, cut_off: bool, links: &mut Links, now: Now) {
        let waited =
            if self.near().iter().all(|replica| lost.contains(&replica.node)) { NEAR_OFFER } else { 0 };
        (self.moved_at, self.routed_at) = (now.steady.saturating_sub(waited), now.steady);
        self.waking = (!cut_off).then_some(now.steady);
        self.probe(links, now);
    }

    /// Whether the near replica's stream has stalled, and no far one can be reached.
    pub fn is_cut_off(&self, links: &Links, now: Now) -> bool {
        let is_reachable = |replica: &Replica| links.is_up(replica.node);
        self.is_near() && now.since(self.moved_at) >= STALLED && !self.far().iter().any(is_reachable)
    }

    /// From the loss of a stream. It takes two round trips to dial a replica, and one to probe it.
    pub(super) fn time_to_far_offer(&self) -> Millis {
        self.far().first().map_or(0, |nearest| NEAR_OFFER + 3 * nearest.cost / 2)
    }

    /// A read that was held up behind its connection's write has less time left to wait for a better stream.
    #[inline]
    pub fn note_read(&mut self, arrived_at: Millis) {
        if let Some(since) = &mut self.waking {
            *since = arrived_at.min(*since);
        }
    }

    /// A probe that waited for the link need not wait for the next round.
    pub fn meet(&mut self, peer: NodeId, links: &mut Links, now: Now) {
        if self.stream == Stream::Absent
            && (self.replicas[0].node == peer || self.far_turn(links, now) == Some(peer))
        {
            links.send(peer, &Message::Probe { shard: self.shard });
        }
    }

    pub(super) fn probe(&mut self, links: &mut Links, now: Now) {
        let nearer_than = if self.is_flowing(now) { self.cost() } else { u64::MAX };
        let turn = self.far_turn(links, now);
        for &Replica { node, cost } in self.replicas.iter().filter(|replica| replica.cost < nearer_than) {
            // Turns are there to spare dials, so a replica that is linked need not wait for its own.
            let is_due = turn.is_some_and(|turn| turn == node || links.is_up(node));
            if !self.sparing || cost <= LEAVING || is_due {
                links.send(node, &Message::Probe { shard: self.shard });
                self.probed_at = Some(now.steady);
            }
        }
    }

    /// The one far replica that a sparing follower may dial now. They take turns, nearest first.
    fn far_turn(&self, links: &Links, now: Now) -> Option<NodeId> {
        let (near, far) = (self.near(), self.far());
        let quiet = now.since(self.moved_at);
        let unwell = || {
            let offers = near.iter().filter_map(|replica| self.offers.get(&replica.node));
            offers.filter(|offer| offer.health != Health::Current)
        };
        let waited = match self.stream {
            Stream::Opening { .. } => return None,
            Stream::Open { .. } if self.cost() > LEAVING => now.steady,
            Stream::Open { .. } if self.health != Health::Current => now.since(self.unwell_at),
            Stream::Open { .. } => quiet.checked_sub(NEAR_ELECTION)?,
            Stream::Absent if self.waking.is_some() && unwell().next().is_some() => quiet,
            // A replica that restarted with the follower would soon be taken as a last resort, however old it is.
            Stream::Absent if self.streams_opened == 0 && unwell().any(|offer| offer.watermark > 0) => quiet,
            Stream::Absent
                if self.streams_opened == 0 && near.iter().any(|replica| links.is_up(replica.node)) =>
            {
                quiet.checked_sub(NEAR_ELECTION)?
            }
            Stream::Absent => quiet.checked_sub(NEAR_OFFER)?,
        };
        let turn = ((waited / FAR_TURN) as usize).checked_rem(far.len())?;
        Some(far[turn].node)
    }
}

#[cfg(test)]
mod tests {
    use liana_graph::cluster::{ClusterSpec, Survive, Topology};
    use liana_graph::holdings::Holdings;

    use super::*;

    const NEAR: NodeId = 0;

    /// A follower of a large cluster, linked to its leader, which has answered its first probe.
    fn started(watermark: u64, health: Health) -> (Source, Links) {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let (mut source, mut links) = (Source::new(&topology, 0, 1, true, at(0)), Links::new(6));
        links.set_up(NEAR, true);
        source.offered(NEAR, watermark, health, 0, at(100));
        (source, links)
    }

    fn at(steady: Millis) -> Now {
        Now { steady, ..Now::default() }
    }

    #[test]
    fn a_new_cluster_waits_for_its_near_replicas_but_a_restarted_follower_looks_beyond_an_old_one() {
        let (source, links) = started(0, Health::InDoubt);
        assert_eq!(source.far_turn(&links, at(200)), None);
        let (source, links) = started(50, Health::InDoubt);
        assert_eq!(source.far_turn(&links, at(200)), Some(source.far()[0].node));
    }

    #[test]
    fn a_far_replica_that_is_linked_is_probed_out_of_turn() {
        let (mut source, mut links) = started(50, Health::InDoubt);
        let farthest = source.far()[1].node;
        links.set_up(farthest, true);
        source.probe(&mut links, at(200));
        assert!(!links.pending(farthest).is_empty());
    }

    #[test]
    fn the_nearest_far_replica_gets_a_whole_turn_whenever_a_stale_stream_opens() {
        let (mut source, mut links) = started(50, Health::Behind);
        source.choose(0, &Holdings::new(1), &mut links, at(100));
        assert!(source.opened(NEAR, 1, Health::Behind, at(1500)));
        source.advanced(Health::Behind, at(3000));
        assert_eq!(source.far_turn(&links, at(3400)), Some(source.far()[0].node));
        assert_eq!(source.far_turn(&links, at(3600)), Some(source.far()[1].node));
    }
}
