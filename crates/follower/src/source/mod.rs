//! Chooses the replica that a shard's stream comes from.
//!
//! The nearest current replica is best. A follower that has it asks nobody anything. Any other follower
//! probes the replicas that might be better, and moves when one proves to be. With nothing better, it
//! keeps what it has, which is how a region that is cut off goes on serving.

mod lag;
mod offers;
mod probes;
mod reminder;
mod suspense;

use std::collections::BTreeMap;

use liana_graph::cluster::Topology;
use liana_graph::history::Position;
use liana_graph::{Millis, NodeId, Now, ShardId, Version};
use liana_wire::peer::{Health, Lead, Links, Message};

use self::lag::Lag;
use self::reminder::Reminder;
use self::suspense::LastWell;

/// Watermarks come several times a second, so a stream that is quiet for this long has stalled.
const STALLED: Millis = 1500;
const PROBE_EVERY: Millis = 200;
const OFFER_LASTS: Millis = 1000;
/// A change of source takes less than this, unless the other regions are very far.
const LONG_LOST: Millis = 1100;
const OPEN_WITHIN: Millis = 1500;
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
struct Replica {
    node: NodeId,
    /// Twice its distance, and more if it is leaving.
    cost: u64,
}

impl Replica {
    fn round_trip(&self) -> Millis {
        self.cost / 2
    }
}

#[derive(Clone, Copy)]
struct Offer {
    watermark: Version,
    health: Health,
    heard_at: Millis,
    /// Since when its health has been the same.
    since: Millis,
    /// When its replica was heard again, if the stream had long been silent by then, as when a cut heals.
    healed_at: Option<Millis>,
    /// The follower's own watermark when it came, and whether it has reached what that was at the offer before.
    own: Version,
    keeps_up: bool,
}

/// The one path that a shard's writes take for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub via: NodeId,
    pub lead: Lead,
}

pub struct Source {
    shard: ShardId,
    /// Nearest first.
    replicas: Vec<Replica>,
    stream: Stream,
    streams_opened: u64,
    /// The last stream that was asked for never opened, so the next is not asked of a replica that has yet to catch up.
    let_down: bool,
    /// The last stream had stopped flowing before it closed, so the search for a better one is not new.
    left_unwell: bool,
    /// The highest version that this stream was asked to hurry for.
    awaited: Version,
    /// When the stream last changed state, or advanced.
    moved_at: Millis,
    health: Health,
    /// When the stream opened, or its replica last stopped being current.
    unwell_at: Millis,
    last_well: LastWell,
    lead: Option<Lead>,
    /// The highest term heard of, and when it first was.
    elected: (u64, Millis),
    /// When writes last had a route.
    routed_at: Millis,
    offers: BTreeMap<NodeId, Offer>,
    lag: Lag,
    reminder: Reminder,
    /// The furthest position that any replica has shown this follower.
    seen: Position,
    probed_at: Option<Millis>,
    /// Whether far replicas are left alone at first.
    sparing: bool,
    /// Since when a client has waited, if it has slept and has had no stream since. Its own watermark is then no
    /// measure of how stale an offer is.
    waking: Option<Millis>,
}

impl Source {
    pub fn new(topology: &Topology, shard: ShardId, me: NodeId, sparing: bool, now: Now) -> Source {
        Source {
            shard,
            replicas: replicas(topology, shard, me),
            stream: Stream::Absent,
            streams_opened: 0,
            let_down: false,
            left_unwell: false,
            awaited: 0,
            moved_at: now.steady,
            health: Health::Behind,
            unwell_at: now.steady,
            last_well: LastWell::Never { started_at: now.steady },
            lead: None,
            elected: (0, 0),
            routed_at: now.steady,
            offers: BTreeMap::new(),
            lag: Lag::new(now),
            reminder: Reminder::default(),
            seen: Position::default(),
            probed_at: None,
            sparing,
            waking: None,
        }
    }

    pub fn reshape(&mut self, topology: &Topology, me: NodeId) {
        self.replicas = replicas(topology, self.shard, me);
    }

    /// The replica whose stream is open. Nothing that another sends about the shard may be believed.
    pub fn peer(&self) -> Option<NodeId> {
        if let Stream::Open { from } = self.stream { Some(from) } else { None }
    }

    pub fn lead(&self) -> Option<Lead> {
        self.lead
    }

    /// A stream that has stalled is no way for writes, unless a leader has just been elected: its first commit
    /// is still a round trip away, and they need not wait for that.
    pub fn route(&self, now: Now) -> Option<Route> {
        let route = Route { via: self.peer()?, lead: self.lead? };
        (now.since(self.moved_at.max(self.elected.1)) < STALLED).then_some(route)
    }

    /// For how long writes have had no route.
    pub fn outage(&self, now: Now) -> Millis {
        if self.route(now).is_some() { 0 } else { now.since(self.routed_at) }
    }

    /// Whether it has been without a stream for longer than a change of source takes, and no far one is on its way.
    pub fn is_long_lost(&self, now: Now) -> bool {
        match self.stream {
            Stream::Open { .. } => false,
            Stream::Opening { from, .. } if self.far().iter().any(|replica| replica.node == from) => false,
            _ => self.outage(now) > LONG_LOST.max(self.time_to_far_offer()),
        }
    }

    /// Whether it is between two streams, and the next can still be expected.
    pub fn is_changing(&self, now: Now) -> bool {
        self.peer().is_none() && !self.is_long_lost(now)
    }

    /// Whether the stream comes from the follower's own region.
    pub fn is_near(&self) -> bool {
        self.cost() <= LEAVING
    }

    /// The near replica that has come furthest, and how far.
    pub fn best_near_offer(&self) -> Option<(NodeId, Version)> {
        let offer = |replica: &Replica| Some((replica.node, self.offers.get(&replica.node)?.watermark));
        self.near().iter().filter_map(offer).max_by_key(|offer| offer.1)
    }

    /// A replica that says it cannot write to its disk.
    pub fn read_only_replica(&self) -> Option<NodeId> {
        self.offers.iter().find(|(_, offer)| offer.health == Health::ReadOnly).map(|(&node, _)| node)
    }

    /// Whether there could be no better source.
    pub fn is_ideal(&self, now: Now) -> bool {
        self.is_flowing(now) && self.cost() <= self.replicas[0].cost + LEAVING
    }

    /// Returns whether this is the stream that was asked for.
    pub fn opened(&mut self, from: NodeId, number: u64, health: Health, now: Now) -> bool {
        let awaited = self.stream == Stream::Opening { from, number };
        if awaited {
            (self.stream, self.awaited, self.waking) = (Stream::Open { from }, 0, None);
            (self.let_down, self.unwell_at) = (false, now.steady);
            self.advanced(health, now);
        }
        awaited
    }

    pub fn advanced(&mut self, health: Health, now: Now) {
        if self.health == Health::Current {
            self.unwell_at = now.steady;
        }
        if health == Health::Current {
            self.last_well = LastWell::At(now.steady);
        }
        (self.health, self.moved_at) = (health, now.steady);
    }

    /// A watermark that comes with no change for this follower is sent only on a beat, unless it is awaited.
    pub fn hurry(&mut self, version: Version, links: &mut Links) {
        if let Some(peer) = self.peer().filter(|_| version > self.awaited) {
            self.awaited = version;
            links.send(peer, &Message::Await { shard: self.shard, version });
        }
    }

    pub fn set_lead(&mut self, lead: Option<Lead>, now: Now) {
        self.lead = lead;
        if let Some(lead) = lead.filter(|lead| lead.term > self.elected.0) {
            self.elected = (lead.term, now.steady);
        }
    }

    pub fn sleep(&mut self, links: &mut Links, now: Now) {
        self.close(links, now);
        self.offers.clear();
        self.lag.clear();
        self.last_well = LastWell::Asleep;
    }

    /// Leaves the stream, if it comes from that peer, and looks for another at once.
    pub fn lose(&mut self, peer: NodeId, links: &mut Links, now: Now) {
        self.offers.remove(&peer);
        self.lag.forget(peer);
        if matches!(self.stream, Stream::Open { from } | Stream::Opening { from, .. } if from == peer) {
            self.close(links, now);
            self.probe(links, now);
        }
    }

    pub fn tick(&mut self, links: &mut Links, now: Now) {
        if self.route(now).is_some() {
            self.routed_at = now.steady;
        }
        if matches!(self.stream, Stream::Opening { .. }) && now.since(self.moved_at) > OPEN_WITHIN {
            self.let_down = true;
            self.close(links, now);
        }
        self.offers.retain(|_, offer| now.since(offer.heard_at) < OFFER_LASTS);
        // A link to each of the region's replicas is kept ready, so that losing one costs no dial.
        self.near().iter().for_each(|replica| _ = links.want(replica.node));
        if self.probed_at.is_none_or(|at| now.since(at) >= PROBE_EVERY) {
            self.probe(links, now);
        }
    }

    fn close(&mut self, links: &mut Links, now: Now) {
        if self.peer().is_some() {
            self.left_unwell = !self.is_flowing(now);
        }
        if let Stream::Open { from } | Stream::Opening { from, .. } = self.stream {
            links.send(from, &Message::Unsubscribe { shard: self.shard });
        }
        (self.stream, self.lead, self.moved_at) = (Stream::Absent, None, now.steady);
    }

    fn is_flowing(&self, now: Now) -> bool {
        self.peer().is_some() && self.health == Health::Current && now.since(self.moved_at) < STALLED
    }

    /// That of the open stream's replica.
    fn cost(&self) -> u64 {
        let source = self.replicas.iter().find(|replica| Some(replica.node) == self.peer());
        source.map_or(u64::MAX, |replica| replica.cost)
    }

    /// The replicas in this follower's region.
    fn near(&self) -> &[Replica] {
        &self.replicas[..self.replicas.partition_point(|replica| replica.cost <= LEAVING)]
    }

    /// The others.
    fn far(&self) -> &[Replica] {
        &self.replicas[self.near().len()..]
    }
}

fn replicas(topology: &Topology, shard: ShardId, me: NodeId) -> Vec<Replica> {
    let replica = |node| {
        let leaving = if topology.group(shard).has(node) { 0 } else { LEAVING };
        Replica { node, cost: 2 * topology.distance(me, node) + leaving }
    };
    let mut replicas: Vec<_> = topology.replicas_near(shard, me).into_iter().map(replica).collect();
    replicas.sort_by_key(|replica| replica.cost);
    replicas
}
