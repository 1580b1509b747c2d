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
        let is_due =
            |&&Replica { node, cost }: &&Replica| !self.sparing || cost <= LEAVING || Some(node) == turn;
        for &Replica { node, .. } in
            self.replicas.iter().filter(|replica| replica.cost < nearer_than).filter(is_due)
        {
            links.send(node, &Message::Probe { shard: self.shard });
            self.probed_at = Some(now.steady);
        }
    }

    /// The one far replica that a sparing follower may probe now. They take turns, nearest first.
    fn far_turn(&self, links: &Links, now: Now) -> Option<NodeId> {
        let (near, far) = (self.near(), self.far());
        let quiet = now.since(self.moved_at);
        let is_unwell = |replica: &Replica| {
            self.offers.get(&replica.node).is_some_and(|offer| offer.health != Health::Current)
        };
        let waited = match self.stream {
            Stream::Opening { .. } => return None,
            Stream::Open { .. } if self.health != Health::Current || self.cost() > LEAVING => now.steady,
            Stream::Open { .. } => quiet.checked_sub(NEAR_ELECTION)?,
            Stream::Absent if self.waking.is_some() && near.iter().any(is_unwell) => quiet,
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
