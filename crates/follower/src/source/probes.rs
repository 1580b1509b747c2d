//! Which replicas are asked whether they can offer a stream, and when.

use std::collections::BTreeSet;

use liana_graph::{Millis, NodeId, Now};
use liana_wire::peer::{Health, Links, Message};

use super::lag::dial_and_probe;
use super::{LEAVING, Offer, Replica, STALLED, Source, Stream};

/// In a large cluster, hundreds of followers would dial every far leader at once. So there, near replicas
/// are given this long to offer a stream, and this long to get over an election.
const NEAR_OFFER: Millis = 350;
const NEAR_ELECTION: Millis = STALLED + 800;
/// Then one more far one is dialled this often, since the nearest may have failed along with the near ones.
const WIDEN_EVERY: Millis = 400;
/// The search stops at one that is current for this long, which is enough to take its offer if it is any good.
const CURRENT_SUFFICES: Millis = 2000;
const ALL_DIALLED: Millis = 2500;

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
        self.is_near() && now.since(self.moved_at) >= STALLED && !self.reaches_far(links)
    }

    pub fn reaches_far(&self, links: &Links) -> bool {
        self.far().iter().any(|replica| links.is_up(replica.node))
    }

    /// A far replica that is linked may only be slow to answer. There is no hope of one that says it is behind the
    /// follower, once the others have had time to be dialled: it has been cut off along with this region.
    pub fn may_get_far_stream(&self, links: &Links, now: Now) -> bool {
        let is_no_use = |offer: &Offer| offer.health != Health::Current && offer.watermark < offer.own;
        let is_hopeless =
            |node| self.outage(now) > ALL_DIALLED && self.offers.get(&node).is_some_and(is_no_use);
        self.far().iter().any(|replica| links.is_up(replica.node) && !is_hopeless(replica.node))
    }

    /// From the loss of a stream.
    pub(super) fn time_to_far_offer(&self) -> Millis {
        self.far().first().map_or(0, |nearest| NEAR_OFFER + dial_and_probe(nearest.round_trip()))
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
        let is_sought = || self.far_sought(links, now).iter().any(|replica| replica.node == peer);
        if self.stream == Stream::Absent && (self.replicas[0].node == peer || is_sought()) {
            links.send(peer, &Message::Probe { shard: self.shard, seen: self.seen });
        }
    }

    pub(super) fn probe(&mut self, links: &mut Links, now: Now) {
        let nearer_than = if self.is_flowing(now) { self.cost() } else { u64::MAX };
        let far = if self.sparing { self.far_sought(links, now).len() } else { self.far().len() };
        let sought = self.near().len() + far;
        for (place, &Replica { node, cost }) in self.replicas.iter().enumerate() {
            // It is dials that are spared, so once any far replica is sought, all that are linked are.
            if cost < nearer_than && (place < sought || (far > 0 && links.is_up(node))) {
                links.send(node, &Message::Probe { shard: self.shard, seen: self.seen });
                self.probed_at = Some(now.steady);
            }
        }
    }

    /// The far replicas that a sparing follower may dial by now. Its search widens, nearest first.
    fn far_sought(&self, links: &Links, now: Now) -> &[Replica] {
        let Some(searched) = self.searched_for(links, now) else { return &[] };
        let reached = &self.far()[..self.far().len().min(1 + (searched / WIDEN_EVERY) as usize)];
        let is_current = |replica: &Replica| {
            self.offers.get(&replica.node).is_some_and(|offer| offer.health == Health::Current)
        };
        let enough = reached.iter().position(is_current).filter(|_| searched < CURRENT_SUFFICES);
        enough.map_or(reached, |last| &reached[..=last])
    }

    /// How long ago the near replicas had had their chance.
    fn searched_for(&self, links: &Links, now: Now) -> Option<Millis> {
        let (near, quiet) = (self.near(), now.since(self.moved_at));
        let unwell = || {
            let offers = near.iter().filter_map(|replica| self.offers.get(&replica.node));
            offers.filter(|offer| offer.health != Health::Current)
        };
        match self.stream {
            Stream::Opening { .. } => None,
            Stream::Open { .. } if self.cost() > LEAVING => Some(Millis::MAX),
            Stream::Open { .. } if self.health != Health::Current => Some(now.since(self.unwell_at)),
            // A stream that opened again without advancing has been quiet for longer than it seems. Its replica knows.
            Stream::Open { .. } => {
                let admitted = unwell().map(|offer| now.since(offer.since)).min();
                quiet.checked_sub(NEAR_ELECTION).max(admitted.filter(|_| quiet >= STALLED))
            }
            Stream::Absent if self.waking.is_some() && unwell().next().is_some() => Some(quiet),
            // A replica that restarted with the follower would soon be taken as a last resort, however old it is.
            Stream::Absent if self.streams_opened == 0 && unwell().any(|offer| offer.watermark > 0) => {
                Some(quiet)
            }
            Stream::Absent
                if self.streams_opened == 0 && near.iter().any(|replica| links.is_up(replica.node)) =>
            {
                quiet.checked_sub(NEAR_ELECTION)
            }
            Stream::Absent => quiet.checked_sub(NEAR_OFFER),
        }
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
        let topology = Topology::new(ClusterSpec::uniform(5, 1, 1, Survive::Region)).unwrap();
        let (mut source, mut links) = (Source::new(&topology, 0, 1, true, at(0)), Links::new(10));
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
        assert!(source.far_sought(&links, at(200)).is_empty());
        let (source, links) = started(50, Health::InDoubt);
        assert_eq!(source.far_sought(&links, at(200)).len(), 1);
    }

    #[test]
    fn the_search_soon_passes_a_far_replica_that_is_old_too_and_rests_at_one_that_is_current() {
        let (mut source, links) = started(50, Health::InDoubt);
        let (nearest, next) = (source.far()[0].node, source.far()[1].node);
        source.offered(nearest, 50, Health::InDoubt, 0, at(300));
        assert_eq!(source.far_sought(&links, at(500)).len(), 2);
        source.offered(next, 90, Health::Current, 0, at(700));
        assert_eq!(source.far_sought(&links, at(1400)).len(), 2);
        assert_eq!(source.far_sought(&links, at(2000)).len(), 4, "it may only think that it is current");
    }

    #[test]
    fn a_stale_stream_that_keeps_advancing_does_not_hold_the_search_back() {
        let (mut source, mut links) = started(50, Health::Behind);
        source.choose(0, &Holdings::new(1), &mut links, at(100));
        assert!(source.opened(NEAR, 1, Health::Behind, at(1500)));
        source.advanced(Health::Behind, at(2600));
        assert_eq!(source.far_sought(&links, at(2700)).len(), 4);
    }

    #[test]
    fn nor_does_one_that_has_stalled_once_its_replica_says_that_it_is_behind() {
        let (mut source, mut links) = started(50, Health::Current);
        source.choose(0, &Holdings::new(1), &mut links, at(100));
        assert!(source.opened(NEAR, 1, Health::Current, at(100)));
        assert!(source.far_sought(&links, at(1700)).is_empty());
        source.offered(NEAR, 50, Health::Behind, 50, at(1700));
        assert_eq!(source.far_sought(&links, at(1700)).len(), 1);
    }

    #[test]
    fn a_far_replica_that_is_linked_is_probed_before_the_search_reaches_it() {
        let (mut source, mut links) = started(50, Health::InDoubt);
        let farthest = source.far()[3].node;
        links.set_up(farthest, true);
        source.probe(&mut links, at(200));
        assert!(!links.pending(farthest).is_empty());
    }
}
