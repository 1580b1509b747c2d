//! Weighs the replicas' answers to probes, and takes up the best.

use liana_graph::holdings::Holdings;
use liana_graph::{Millis, NodeId, Now, Version};
use liana_wire::peer::{Health, Links, Message};

use super::lag::{MOVE_AFTER, dial_and_probe};
use super::{Offer, Replica, Source, Stream};

/// After an election every replica wakes within a moment. A far one must be well for this long before
/// it takes the place of a near one, whose stream would keep the cache warm and the misses local.
const PATIENCE: Millis = 1100;
/// The same, while the near one is visibly catching up.
const PATIENCE_WITH_PROGRESS: Millis = 1600;
/// A stream that has been quiet for this long, with no replica to offer a better one, was cut off.
const CUT: Millis = 3000;
/// How long to look for a sound replica before taking one whose disk may be old.
const LAST_RESORT: Millis = 1500;
/// The same for a shard that wakes, before taking any that is not current. It may have to dial a far one.
const LAST_RESORT_ON_WAKING: Millis = 2500;

impl Source {
    pub fn offered(&mut self, from: NodeId, watermark: Version, health: Health, own: Version, now: Now) {
        let earlier = self.offers.get(&from);
        let keeps_up = watermark >= earlier.map_or(own, |offer| offer.own);
        let since = earlier.filter(|offer| offer.health == health).map_or(now.steady, |offer| offer.since);
        let ends_cut = now.since(self.moved_at) > CUT && !self.sparing;
        let healed_at = earlier.map_or(ends_cut.then_some(now.steady), |offer| offer.healed_at);
        let heard_at = now.steady;
        self.offers.insert(from, Offer { watermark, health, heard_at, since, healed_at, own, keeps_up });
        if watermark > own && health != Health::InDoubt && health != Health::Lost {
            let replica = self.replicas.iter().find(|replica| replica.node == from);
            self.lag.note_offer(from, replica.map_or(0, Replica::round_trip), watermark, own, now);
        }
    }

    /// Whether a replica says that the shard is lost, and none says that it is current.
    pub fn is_lost(&self) -> bool {
        let any = |health| self.offers.values().any(|offer| offer.health == health);
        any(Health::Lost) && !any(Health::Current)
    }

    pub fn note_reached(&mut self, own: Version) {
        self.lag.note_reached(own);
    }

    /// Moves to the nearest replica whose offer is worth it. `watermark` and `holdings` are the follower's own.
    pub fn choose(&mut self, watermark: Version, holdings: &Holdings, links: &mut Links, now: Now) {
        let worthy = |replica: &&Replica| {
            let offer = self.offers.get(&replica.node).filter(|_| Some(replica.node) != self.peer());
            offer.is_some_and(|offer| self.is_worth_taking(offer, replica, watermark, now))
        };
        let current = |replica: &&Replica| self.offers[&replica.node].health == Health::Current;
        let called_for = |replica: &&Replica| self.lag.calls_for(self.offers[&replica.node].watermark, now);
        let choices = || self.replicas.iter().filter(worthy);
        let best =
            choices().find(current).or_else(|| choices().find(called_for)).or_else(|| choices().next());
        let Some(&Replica { node: from, .. }) = best else { return };
        self.close(links, now);
        self.streams_opened += 1;
        let (shard, stream, holdings) = (self.shard, self.streams_opened, holdings.clone());
        self.stream = Stream::Opening { from, number: stream };
        links.send(from, &Message::Subscribe { shard, stream, from: watermark, seen: self.seen, holdings });
    }

    fn is_worth_taking(&self, offer: &Offer, replica: &Replica, watermark: Version, now: Now) -> bool {
        let (current, level) = (offer.health == Health::Current, offer.watermark >= watermark.max(1));
        match self.stream {
            Stream::Opening { .. } => false,
            _ if offer.health == Health::Lost || self.is_lost() => false,
            _ if offer.health != Health::InDoubt && self.lag.calls_for(offer.watermark, now) => true,
            Stream::Absent if self.let_down && !level => false,
            Stream::Absent if self.waking.is_some() => {
                current
                    || (level && self.waking.is_some_and(|since| now.since(since) >= LAST_RESORT_ON_WAKING))
            }
            Stream::Absent => {
                let has_looked = self.left_unwell || self.let_down || now.since(self.moved_at) >= LAST_RESORT;
                current || (level && (offer.health == Health::Behind || has_looked))
            }
            // There is no stream until the new source has caught up with the old, so that must be a matter of moments.
            Stream::Open { .. } if replica.cost < self.cost() => {
                (current && offer.keeps_up) || (level && !self.is_flowing(now))
            }
            Stream::Open { .. } if self.is_flowing(now) || offer.watermark <= watermark => false,
            Stream::Open { .. } => {
                replica.cost == self.cost() || (current && self.has_waited_enough(offer, replica, now))
            }
        }
    }

    /// After a cut, the near replica has all of it to catch up with, and is given as long as healing allows.
    fn has_waited_enough(&self, offer: &Offer, replica: &Replica, now: Now) -> bool {
        let usual = if now.since(self.moved_at) < PATIENCE { PATIENCE_WITH_PROGRESS } else { PATIENCE };
        now.since(offer.since) >= usual
            && offer
                .healed_at
                .is_none_or(|at| now.since(at) + dial_and_probe(replica.round_trip()) >= MOVE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use liana_graph::cluster::{ClusterSpec, Survive, Topology};

    use super::*;

    /// A deposed leader that has just woken takes itself for current, and will never catch up.
    #[test]
    fn a_replica_that_did_not_catch_up_with_the_follower_is_passed_over_for_one_that_has() {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let (near, me, far, own) = (0, 1, 2, 100);
        let (mut source, mut links) = (Source::new(&topology, 0, me, false, Now::default()), Links::new(6));
        for (steady, chosen) in [(0, near), (1600, far)] {
            let now = Now { steady, ..Now::default() };
            source.tick(&mut links, now);
            source.offered(near, own - 50, Health::Current, own, now);
            source.offered(far, own, Health::Behind, own, now);
            source.choose(own, &Holdings::new(1), &mut links, now);
            assert!(matches!(source.stream, Stream::Opening { from, .. } if from == chosen));
        }
    }
}
