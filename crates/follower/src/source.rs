//! Chooses the replica that a shard's stream comes from.
//!
//! The nearest current replica is best. A follower that has it asks nobody anything. Any other follower
//! probes the replicas that might be better, and moves when one proves to be. With nothing better, it
//! keeps what it has, which is how a region that is cut off goes on serving.

use std::collections::{BTreeMap, BTreeSet};

use liana_graph::cluster::Topology;
use liana_graph::filter::Filter;
use liana_graph::{Millis, NodeId, Now, ShardId, Version};
use liana_wire::peer::{Health, Lead, Links, Message};

/// Watermarks come several times a second, so a stream that is quiet for this long has stalled.
const STALLED: Millis = 1500;
const PROBE_EVERY: Millis = 200;
const OFFER_LASTS: Millis = 1000;
const OPEN_WITHIN: Millis = 1500;
/// After an election every replica wakes within a moment. A far one must be well for this long before
/// it takes the place of a near one, whose stream would keep the cache warm and the misses local.
const PATIENCE: Millis = 1100;
/// The same, while the near one is visibly catching up.
const PATIENCE_WITH_PROGRESS: Millis = 1600;
/// How long to look for a sound replica before taking one whose disk may be old.
const LAST_RESORT: Millis = 1500;
/// In a large cluster, hundreds of followers would dial every far leader at once. So there, near replicas
/// are given this long to offer a stream, and this long to get over an election.
const NEAR_OFFER: Millis = 500;
const NEAR_ELECTION: Millis = STALLED + 800;
/// Then each far one is tried for this long: time to dial it, and to see it well for [`PATIENCE`].
const FAR_TURN: Millis = 2000;
/// A replica that is moving away counts as this much farther, so that its followers go over to the new one, with
/// their caches intact, before it is deleted.
const LEAVING: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stream {
    Absent,
    Opening { from: NodeId, number: u64 },
    Open { from: NodeId },
}

#[derive(Clone, Copy)]
struct Offer {
    watermark: Version,
    health: Health,
    heard_at: Millis,
    /// Since when its health has been the same.
    since: Millis,
    /// The follower's own watermark when it came, and whether it has reached what that was at the offer before.
    own: Version,
    keeps_up: bool,
}

/// The one path that a shard's writes take for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub via: NodeId,
    pub term: u64,
}

pub struct Source {
    shard: ShardId,
    /// Nearest first, with their [`costs`].
    replicas: Vec<(NodeId, u64)>,
    stream: Stream,
    streams_opened: u64,
    /// The highest version that this stream was asked to hurry for.
    awaited: Version,
    /// When the stream last changed state, or advanced.
    moved_at: Millis,
    health: Health,
    lead: Option<Lead>,
    /// When writes last had a route.
    routed_at: Millis,
    offers: BTreeMap<NodeId, Offer>,
    probed_at: Option<Millis>,
    /// The route that was last left, if it was working, and was left only for a nearer one.
    outdone: Option<Route>,
    /// Whether far replicas are left alone at first.
    sparing: bool,
}

impl Source {
    pub fn new(topology: &Topology, shard: ShardId, me: NodeId, sparing: bool, now: Now) -> Source {
        Source {
            shard,
            replicas: costs(topology, shard, me),
            stream: Stream::Absent,
            streams_opened: 0,
            awaited: 0,
            moved_at: now.steady,
            health: Health::Behind,
            lead: None,
            routed_at: now.steady,
            offers: BTreeMap::new(),
            probed_at: None,
            outdone: None,
            sparing,
        }
    }

    pub fn reshape(&mut self, topology: &Topology, me: NodeId) {
        self.replicas = costs(topology, self.shard, me);
    }

    /// The replica whose stream is open. Nothing that another sends about the shard may be believed.
    pub fn peer(&self) -> Option<NodeId> {
        if let Stream::Open { from } = self.stream { Some(from) } else { None }
    }

    pub fn lead(&self) -> Option<Lead> {
        self.lead
    }

    pub fn route(&self, now: Now) -> Option<Route> {
        let route = Route { via: self.peer()?, term: self.lead?.term };
        (now.since(self.moved_at) < STALLED).then_some(route)
    }

    pub fn outdone(&self) -> Option<Route> {
        self.outdone
    }

    /// For how long writes have had no route.
    pub fn outage(&self, now: Now) -> Millis {
        if self.route(now).is_some() { 0 } else { now.since(self.routed_at) }
    }

    /// A replica that says it cannot write to its disk.
    pub fn read_only_replica(&self) -> Option<NodeId> {
        self.offers.iter().find(|(_, offer)| offer.health == Health::ReadOnly).map(|(&node, _)| node)
    }

    /// Whether there could be no better source.
    pub fn is_ideal(&self, now: Now) -> bool {
        self.is_flowing(now) && self.distance() <= self.replicas[0].1 + LEAVING
    }

    /// Returns whether this is the stream that was asked for.
    pub fn opened(&mut self, from: NodeId, number: u64, health: Health, now: Now) -> bool {
        let awaited = self.stream == Stream::Opening { from, number };
        if awaited {
            (self.stream, self.awaited) = (Stream::Open { from }, 0);
            self.advanced(health, now);
        }
        awaited
    }

    pub fn advanced(&mut self, health: Health, now: Now) {
        (self.health, self.moved_at) = (health, now.steady);
    }

    /// A watermark that comes with no change for this follower is sent only on a beat, unless it is awaited.
    pub fn hurry(&mut self, version: Version, links: &mut Links) {
        if let Some(peer) = self.peer().filter(|_| version > self.awaited) {
            self.awaited = version;
            links.send(peer, &Message::Await { shard: self.shard, version });
        }
    }

    pub fn set_lead(&mut self, lead: Option<Lead>) {
        self.lead = lead;
    }

    /// Starts to look for a stream, after a time in which none was wanted. Near replicas that are known to be
    /// `lost` get no head start.
    pub fn wake(&mut self, lost: &BTreeSet<NodeId>, links: &mut Links, now: Now) {
        let mut near = self.replicas.iter().take_while(|replica| replica.1 <= LEAVING);
        let waited = if near.all(|replica| lost.contains(&replica.0)) { NEAR_OFFER } else { 0 };
        (self.moved_at, self.routed_at) = (now.steady.saturating_sub(waited), now.steady);
        self.probe(links, now);
    }

    pub fn sleep(&mut self, links: &mut Links, now: Now) {
        self.close(links, now);
        self.offers.clear();
    }

    /// A probe that waited for the link need not wait for the next round.
    pub fn meet(&mut self, peer: NodeId, links: &mut Links) {
        if self.stream == Stream::Absent && self.replicas[0].0 == peer {
            links.send(peer, &Message::Probe { shard: self.shard });
        }
    }

    /// Leaves the stream, if it comes from that peer, and looks for another at once.
    pub fn lose(&mut self, peer: NodeId, links: &mut Links, now: Now) {
        self.offers.remove(&peer);
        if matches!(self.stream, Stream::Open { from } | Stream::Opening { from, .. } if from == peer) {
            self.close(links, now);
            self.probe(links, now);
        }
    }

    pub fn offered(&mut self, from: NodeId, watermark: Version, health: Health, own: Version, now: Now) {
        let keeps_up = watermark >= self.offers.get(&from).map_or(own, |offer| offer.own);
        let earlier = self.offers.get(&from).filter(|offer| offer.health == health);
        let since = earlier.map_or(now.steady, |offer| offer.since);
        self.offers.insert(from, Offer { watermark, health, heard_at: now.steady, since, own, keeps_up });
    }

    pub fn tick(&mut self, links: &mut Links, now: Now) {
        if self.route(now).is_some() {
            self.routed_at = now.steady;
        }
        if matches!(self.stream, Stream::Opening { .. }) && now.since(self.moved_at) > OPEN_WITHIN {
            self.close(links, now);
        }
        self.offers.retain(|_, offer| now.since(offer.heard_at) < OFFER_LASTS);
        // A link to each of the region's replicas is kept ready, so that losing one costs no dial.
        self.replicas
            .iter()
            .take_while(|replica| replica.1 <= LEAVING)
            .for_each(|replica| _ = links.want(replica.0));
        if self.probed_at.is_none_or(|at| now.since(at) >= PROBE_EVERY) {
            self.probe(links, now);
        }
    }

    /// Moves to the nearest replica whose offer is worth it. `watermark` and `holdings` are the follower's own.
    pub fn choose(&mut self, watermark: Version, holdings: &Filter, links: &mut Links, now: Now) {
        let worthy = |&&(node, distance): &&(NodeId, u64)| {
            let offer = self.offers.get(&node).filter(|_| Some(node) != self.peer());
            offer.is_some_and(|offer| self.is_worth_taking(offer, distance, watermark, now))
        };
        let current = |&&(node, _): &&(NodeId, u64)| self.offers[&node].health == Health::Current;
        let best =
            self.replicas.iter().filter(worthy).find(current).or_else(|| self.replicas.iter().find(worthy));
        let Some(&(from, _)) = best else { return };
        self.outdone = self.route(now).filter(|_| self.is_flowing(now));
        self.close(links, now);
        self.streams_opened += 1;
        self.stream = Stream::Opening { from, number: self.streams_opened };
        links.send(
            from,
            &Message::Subscribe {
                shard: self.shard,
                stream: self.streams_opened,
                from: watermark,
                holdings: holdings.clone(),
            },
        );
    }

    fn is_worth_taking(&self, offer: &Offer, distance: u64, watermark: Version, now: Now) -> bool {
        let (current, level) = (offer.health == Health::Current, offer.watermark >= watermark.max(1));
        match self.stream {
            Stream::Opening { .. } => false,
            Stream::Absent => {
                current
                    || (level && (offer.health == Health::Behind || now.since(self.moved_at) >= LAST_RESORT))
            }
            // There is no stream until the new source has caught up with the old, so that must be a matter of moments.
            Stream::Open { .. } if distance < self.distance() => {
                (current && offer.keeps_up) || (level && !self.is_flowing(now))
            }
            Stream::Open { .. } if self.is_flowing(now) || offer.watermark <= watermark => false,
            Stream::Open { .. } => {
                let patience =
                    if now.since(self.moved_at) < PATIENCE { PATIENCE_WITH_PROGRESS } else { PATIENCE };
                distance == self.distance() || (current && now.since(offer.since) >= patience)
            }
        }
    }

    fn probe(&mut self, links: &mut Links, now: Now) {
        let nearer_than = if self.is_flowing(now) { self.distance() } else { u64::MAX };
        let turn = self.far_turn(links, now);
        let is_due = |&&(node, cost): &&(NodeId, u64)| !self.sparing || cost <= LEAVING || Some(node) == turn;
        for &(node, _) in self.replicas.iter().filter(|replica| replica.1 < nearer_than).filter(is_due) {
            links.send(node, &Message::Probe { shard: self.shard });
            self.probed_at = Some(now.steady);
        }
    }

    /// The one far replica that a sparing follower may probe now. They take turns, nearest first.
    fn far_turn(&self, links: &Links, now: Now) -> Option<NodeId> {
        let (near, far) =
            self.replicas.split_at(self.replicas.partition_point(|replica| replica.1 <= LEAVING));
        let grace = match self.stream {
            Stream::Open { .. } if self.health != Health::Current || self.distance() > LEAVING => 0,
            Stream::Opening { .. } => return None,
            _ if self.streams_opened == 0 && near.iter().any(|replica| links.is_up(replica.0)) => {
                NEAR_ELECTION
            }
            Stream::Open { .. } => NEAR_ELECTION,
            _ => NEAR_OFFER,
        };
        let waited = if grace == 0 { now.steady } else { now.since(self.moved_at).checked_sub(grace)? };
        Some(far[((waited / FAR_TURN) as usize).checked_rem(far.len())?].0)
    }

    fn close(&mut self, links: &mut Links, now: Now) {
        if let Stream::Open { from } | Stream::Opening { from, .. } = self.stream {
            links.send(from, &Message::Unsubscribe { shard: self.shard });
        }
        (self.stream, self.lead, self.moved_at) = (Stream::Absent, None, now.steady);
    }

    fn is_flowing(&self, now: Now) -> bool {
        self.peer().is_some() && self.health == Health::Current && now.since(self.moved_at) < STALLED
    }

    fn distance(&self) -> u64 {
        self.replicas
            .iter()
            .find(|replica| Some(replica.0) == self.peer())
            .map_or(u64::MAX, |replica| replica.1)
    }
}

/// Twice each replica's distance, and more if it is leaving.
fn costs(topology: &Topology, shard: ShardId, me: NodeId) -> Vec<(NodeId, u64)> {
    let cost =
        |node| 2 * topology.distance(me, node) + if topology.group(shard).has(node) { 0 } else { LEAVING };
    let mut replicas: Vec<_> =
        topology.replicas_near(shard, me).into_iter().map(|node| (node, cost(node))).collect();
    replicas.sort_by_key(|replica| replica.1);
    replicas
}
