//! The logic's end of its links: bytes waiting to go out, and the peers that it would like to reach.
//! Whoever drives the logic, on sockets or in a simulation, carries the bytes and dials the peers.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::NodeId;

use super::codec::encode;
use super::message::Message;
use crate::buffer::discard;

/// Past this, a peer is sent only what cannot be asked for again.
const CONGESTED: usize = 16 << 20;
/// Past this, the link is broken: a slow peer costs bounded memory, and catches up on a new link.
const OVERFLOWING: usize = 128 << 20;
const MAX_RESERVED: usize = 64 << 10;

/// What the driver tells the logic.
#[derive(Debug)]
pub enum ConnectionEvent {
    /// Always follows a `Down` for any earlier link to that peer. The peer may have restarted.
    Up,
    Down,
    Message(Message),
}

/// Whole messages on their way from a worker's [`Links`] to the one that holds the real link.
pub struct Outgoing {
    pub peer: NodeId,
    generation: u64,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Link {
    up: bool,
    /// How many times a link to this peer has come up or gone down.
    generation: u64,
    /// The real link is congested, though these bytes may be few.
    is_congested_downstream: bool,
    bytes: Vec<u8>,
    /// How many of `bytes` have gone.
    sent: usize,
}

pub struct Connections {
    links: Vec<Link>,
    unsent: BTreeSet<NodeId>,
    wanted: BTreeSet<NodeId>,
    congested_past: usize,
    carried: BTreeMap<NodeId, u64>,
}

impl Connections {
    pub fn new(nodes: usize) -> Connections {
        let links = std::iter::repeat_with(Link::default).take(nodes).collect();
        Connections {
            links,
            unsent: BTreeSet::new(),
            wanted: BTreeSet::new(),
            congested_past: CONGESTED,
            carried: BTreeMap::new(),
        }
    }

    /// The cluster has this many nodes now.
    pub fn grow(&mut self, nodes: usize) {
        self.links.resize_with(nodes.max(self.links.len()), Link::default);
    }

    /// Whatever was meant for an earlier link is dropped: the peer may no longer be who it was.
    pub fn set_connected(&mut self, peer: NodeId, up: bool) {
        let link = &mut self.links[usize::from(peer)];
        *link = Link { up, generation: link.generation + 1, ..Link::default() };
        self.unsent.remove(&peer);
    }

    pub fn is_up(&self, peer: NodeId) -> bool {
        self.links.get(usize::from(peer)).is_some_and(|link| link.up)
    }

    /// Asks for a link to be made, if there is none. Returns whether there is one.
    pub fn want(&mut self, peer: NodeId) -> bool {
        if !self.is_up(peer) && usize::from(peer) < self.links.len() {
            self.wanted.insert(peer);
        }
        self.is_up(peer)
    }

    /// Returns false if there is no link, in which case the message is dropped.
    pub fn send(&mut self, peer: NodeId, message: &Message) -> bool {
        self.buffer(peer).map(|bytes| encode(message, bytes)).is_some()
    }

    /// Encodes the message only once.
    pub fn broadcast(&mut self, peers: impl Iterator<Item = NodeId>, message: &Message) {
        let mut encoded = Vec::new();
        for peer in peers {
            if encoded.is_empty() {
                encode(message, &mut encoded);
            }
            if let Some(bytes) = self.buffer(peer) {
                bytes.extend_from_slice(&encoded);
            }
        }
    }

    /// Lets a simulation congest the links with a few bytes. `None` is the usual limit.
    pub fn set_congestion_limit(&mut self, bytes: Option<usize>) {
        self.congested_past = bytes.unwrap_or(CONGESTED);
    }

    pub fn is_congested(&self, peer: NodeId) -> bool {
        self.is_congested_locally(peer)
            || self.links.get(usize::from(peer)).is_some_and(|link| link.is_congested_downstream)
    }

    /// Whether the bytes that are pending here congest the link by themselves.
    pub fn is_congested_locally(&self, peer: NodeId) -> bool {
        self.pending(peer).len() > self.congested_past
    }

    pub fn set_congested_downstream(&mut self, peer: NodeId, is_congested: bool) {
        self.links[usize::from(peer)].is_congested_downstream = is_congested;
    }

    /// Takes all pending bytes, for [`Links::forward`] of a `Links` that is told of the same link events.
    pub fn take_outgoing(&mut self) -> Vec<Outgoing> {
        let take = |peer: NodeId| {
            let link = &mut self.links[usize::from(peer)];
            assert_eq!(link.sent, 0, "bytes are either consumed here or forwarded");
            // The next turn is likely to write as much.
            let next = Vec::with_capacity(link.bytes.len().min(MAX_RESERVED));
            Outgoing { peer, generation: link.generation, bytes: std::mem::replace(&mut link.bytes, next) }
        };
        std::mem::take(&mut self.unsent).into_iter().map(take).collect()
    }

    /// Drops the bytes if they were written for an earlier link.
    pub fn forward(&mut self, Outgoing { peer, generation, bytes }: Outgoing) {
        let link = &mut self.links[usize::from(peer)];
        if link.generation != generation {
            return;
        }
        if link.bytes.is_empty() {
            link.bytes = bytes;
        } else {
            link.bytes.extend_from_slice(&bytes);
        }
        self.unsent.insert(peer);
    }

    /// The driver must break such a link.
    pub fn is_overflowing(&self, peer: NodeId) -> bool {
        self.pending(peer).len() > OVERFLOWING
    }

    /// The peers that were given bytes since the last call.
    pub fn take_unsent(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.unsent)
    }

    /// The peers that were wanted, and had no link, since the last call.
    pub fn take_wanted(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.wanted)
    }

    /// How many bytes have gone to each peer since the last call.
    pub fn take_bytes_sent(&mut self) -> BTreeMap<NodeId, u64> {
        std::mem::take(&mut self.carried)
    }

    pub fn pending(&self, peer: NodeId) -> &[u8] {
        self.links.get(usize::from(peer)).map_or(&[], |link| &link.bytes[link.sent..])
    }

    /// The first `count` pending bytes have gone.
    pub fn consume(&mut self, peer: NodeId, count: usize) {
        let link = &mut self.links[usize::from(peer)];
        link.sent += count;
        *self.carried.entry(peer).or_default() += count as u64;
        if link.sent * 2 >= link.bytes.len() {
            discard(&mut link.bytes, link.sent);
            link.sent = 0;
        }
    }

    fn buffer(&mut self, peer: NodeId) -> Option<&mut Vec<u8>> {
        self.want(peer).then(|| {
            self.unsent.insert(peer);
            &mut self.links[usize::from(peer)].bytes
        })
    }
}
