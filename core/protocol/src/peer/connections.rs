//! A node's connections, as the leader's and the follower's logic sees them: the bytes that wait to go out, and the
//! peers that it needs to reach.
//!
//! The logic only appends to these buffers. The *driver*, which is the server or the simulator, carries the bytes and
//! dials the peers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use liana_model::format::Format;
use liana_model::{Key, NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::codec::{encode, encode_fill};
use super::message::Message;
use crate::buffer::discard;

/// With more bytes pending than this, the connection is *congested*: the peer's requests are shed, and it is sent only
/// what it could not ask for again, such as a stream's changes.
const CONGESTED_BYTES: usize = 16 << 20;
/// With more bytes pending than this on all connections together, each that has more than an equal share is congested.
const SHARED_BYTES: usize = 32 << 20;
/// With more bytes pending than this on all connections together, the one with the most is closed. Slow peers thus cost
/// bounded memory however many they are, and catch up on new connections.
const OVERFLOWING_BYTES: usize = 128 << 20;
const MAX_RESERVED: usize = 64 << 10;

/// What the driver tells the logic about the connection to one peer.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is a message")]
pub enum ConnectionEvent {
    /// A new connection is open, and the peer may have restarted. Any earlier connection has had its `Down`. The format is
    /// the newest that both programs know, which may be above the one that the cluster uses.
    Up(Format),
    /// The connection has closed, and whatever was in flight may be lost.
    Down,
    /// The peer's next message has arrived.
    Message(Message),
}

/// How a dial has ended without a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailedDial {
    /// It was refused or closed, or could not be made.
    Refused,
    /// Nothing at all has come back.
    Unanswered,
    /// The peer's machine, or a proxy, has completed TCP's handshake on this port or another, but no greeting has followed.
    Accepted,
}

/// Whole messages on their way from a worker's [`Connections`] to the one that the driver sends from.
pub struct Outgoing {
    /// The node that the messages are for.
    pub peer: NodeId,
    generation: u64,
    format_written: Format,
    bytes: Vec<u8>,
}

impl Outgoing {
    /// Adds the messages to a running hash.
    pub fn hash(&self, earlier: u64) -> u64 {
        xxh3_64_with_seed(&self.bytes, earlier)
    }
}

#[derive(Default)]
struct Connection {
    up: bool,
    /// The newest format that both programs know, if the logic has noted it.
    format: Option<Format>,
    /// The newest format that any message for this connection has needed.
    format_written: Format,
    /// How many times a connection to this peer has come up or gone down.
    generation: u64,
    /// This is a worker's buffer, and the node's real connection is congested.
    is_congested_downstream: bool,
    bytes: Vec<u8>,
    /// How many of `bytes` the driver has taken.
    sent: usize,
}

/// An output buffer for each peer, indexed by node id.
pub struct Connections {
    connections: Vec<Connection>,
    /// The peers that have been given bytes since the driver last asked.
    unsent: BTreeSet<NodeId>,
    /// The peers that the driver should dial.
    wanted: BTreeSet<NodeId>,
    /// The peers whose connections must not be closed as idle.
    kept: BTreeSet<NodeId>,
    /// The peers whose connections the driver should close.
    unwanted: BTreeSet<NodeId>,
    /// How many connections are up, and how many bytes are pending on them all.
    up: usize,
    total_pending: usize,
    congestion_limit: usize,
    bytes_sent: BTreeMap<NodeId, u64>,
}

impl Connections {
    /// Creates the buffers for a cluster of this many nodes, with every connection down.
    pub fn new(nodes: usize) -> Connections {
        let connections = std::iter::repeat_with(Connection::default).take(nodes).collect();
        Connections {
            connections,
            unsent: BTreeSet::new(),
            wanted: BTreeSet::new(),
            kept: BTreeSet::new(),
            unwanted: BTreeSet::new(),
            up: 0,
            total_pending: 0,
            congestion_limit: CONGESTED_BYTES,
            bytes_sent: BTreeMap::new(),
        }
    }

    /// Makes room for the nodes that a new cluster config has added.
    pub fn grow(&mut self, nodes: usize) {
        self.connections.resize_with(nodes.max(self.connections.len()), Connection::default);
    }

    /// Records that a connection has come up or gone down. Any bytes for the earlier connection are dropped, because
    /// the peer may have restarted since they were written.
    pub fn set_connected(&mut self, peer: NodeId, up: bool) {
        self.up = self.up + usize::from(up) - usize::from(self.is_up(peer));
        self.total_pending -= self.pending(peer).len();
        let connection = &mut self.connections[usize::from(peer)];
        *connection = Connection { up, generation: connection.generation + 1, ..Connection::default() };
        self.unsent.remove(&peer);
        self.unwanted.remove(&peer);
    }

    /// Records the newest format that both ends know of the connection that has just come up.
    pub fn note_format(&mut self, peer: NodeId, format: Format) {
        self.connections[usize::from(peer)].format = Some(format);
    }

    /// Whether the peer is connected, and can decode the format's messages. Those that make it store nothing new may then be
    /// sent before the format is finalised.
    pub fn knows(&self, peer: NodeId, format: Format) -> bool {
        self.connections.get(usize::from(peer)).is_some_and(|connection| connection.format >= Some(format))
    }

    /// Whether a peer that knows `format` can decode all that has been written for its connection. The driver must ask before
    /// it sends, and otherwise close the connection: to drop only the message would leave a gap in a stream.
    ///
    /// This fails only for a peer that was rolled back during the finalising. A node that has not heard of the finalising is
    /// still connected to it, and may pass on what other nodes say in the new format.
    pub fn fits_format(&self, peer: NodeId, format: Format) -> bool {
        self.connections.get(usize::from(peer)).is_none_or(|connection| connection.format_written <= format)
    }

    /// Whether a message to the peer would be sent, and not dropped.
    pub fn is_up(&self, peer: NodeId) -> bool {
        self.connections.get(usize::from(peer)).is_some_and(|connection| connection.up)
    }

    /// The peers whose connections are up.
    pub fn connected(&self) -> Vec<NodeId> {
        (0..self.connections.len() as NodeId).filter(|&peer| self.is_up(peer)).collect()
    }

    /// Asks the driver to dial the peer, if there is no connection. Returns whether there is one already.
    pub fn want(&mut self, peer: NodeId) -> bool {
        if !self.is_up(peer) && usize::from(peer) < self.connections.len() {
            self.wanted.insert(peer);
        }
        self.is_up(peer)
    }

    /// Like [`Connections::want`], but a leader also keeps the connection from being closed as idle, for a few seconds.
    pub fn keep(&mut self, peer: NodeId) -> bool {
        self.kept.insert(peer);
        self.want(peer)
    }

    /// Asks the driver to close the peer's connection, because it is idle.
    pub fn hang_up(&mut self, peer: NodeId) {
        self.unwanted.insert(peer);
    }

    /// Queues the message. If there is no connection, it drops the message, asks for one, and returns false.
    pub fn send(&mut self, peer: NodeId, message: &Message) -> bool {
        self.append(peer, message.first_format(), |bytes| encode(message, bytes))
    }

    /// Like [`Connections::send`] for a [fill](super::StreamEvent::Fill), whose state is then copied only once.
    pub fn send_fill(&mut self, peer: NodeId, shard: ShardId, key: Key, depth: u64, state: &[u8]) -> bool {
        self.append(peer, Format::FIRST, |bytes| encode_fill(shard, key, depth, state, bytes))
    }

    /// Sends the message to each of the peers, and encodes it only once.
    pub fn broadcast(&mut self, peers: impl Iterator<Item = NodeId>, message: &Message) {
        let mut encoded = Vec::new();
        for peer in peers {
            if encoded.is_empty() {
                encode(message, &mut encoded);
            }
            self.append(peer, message.first_format(), |bytes| bytes.extend_from_slice(&encoded));
        }
    }

    /// Lets a simulation congest connections with only a few bytes. `None` restores the usual limit.
    pub fn set_congestion_limit(&mut self, bytes: Option<usize>) {
        self.congestion_limit = bytes.unwrap_or(CONGESTED_BYTES);
    }

    /// Whether so many bytes wait for the peer that its requests should be shed.
    pub fn is_congested(&self, peer: NodeId) -> bool {
        self.is_congested_locally(peer)
            || self
                .connections
                .get(usize::from(peer))
                .is_some_and(|connection| connection.is_congested_downstream)
    }

    /// Whether the bytes in this buffer alone congest the connection.
    pub(crate) fn is_congested_locally(&self, peer: NodeId) -> bool {
        let pending = self.pending(peer).len();
        pending > self.congestion_limit || (self.total_pending > SHARED_BYTES && pending > self.equal_share())
    }

    /// How many more bytes the peer may be sent out of the memory that all connections share.
    pub fn room(&self, peer: NodeId) -> usize {
        if self.is_congested(peer) {
            return 0;
        }
        let unused = SHARED_BYTES.saturating_sub(self.total_pending);
        unused.max(self.equal_share().saturating_sub(self.pending(peer).len()))
    }

    fn equal_share(&self) -> usize {
        SHARED_BYTES / self.up.max(1)
    }

    /// Tells a worker's buffer whether the node's real connection is congested.
    pub fn set_congested_downstream(&mut self, peer: NodeId, is_congested: bool) {
        self.connections[usize::from(peer)].is_congested_downstream = is_congested;
    }

    /// Takes all pending bytes, to be [forwarded](Connections::forward) to another `Connections` that is told of the
    /// same connection events.
    pub fn take_outgoing(&mut self) -> Vec<Outgoing> {
        self.total_pending = 0;
        let take = |peer: NodeId| {
            let connection = &mut self.connections[usize::from(peer)];
            assert_eq!(connection.sent, 0, "bytes are either consumed here or forwarded");
            // The next iteration is likely to write as much.
            let next = Vec::with_capacity(connection.bytes.len().min(MAX_RESERVED));
            Outgoing {
                peer,
                generation: connection.generation,
                format_written: connection.format_written,
                bytes: std::mem::replace(&mut connection.bytes, next),
            }
        };
        std::mem::take(&mut self.unsent).into_iter().map(take).collect()
    }

    /// Appends a worker's bytes, unless they were written for an earlier connection.
    pub fn forward(&mut self, Outgoing { peer, generation, format_written, bytes }: Outgoing) {
        let connection = &mut self.connections[usize::from(peer)];
        if connection.generation != generation {
            return;
        }
        connection.format_written = connection.format_written.max(format_written);
        self.total_pending += bytes.len();
        if connection.bytes.is_empty() {
            connection.bytes = bytes;
        } else {
            connection.bytes.extend_from_slice(&bytes);
        }
        self.unsent.insert(peer);
    }

    /// The peers whose connections the driver must close, because too many bytes are pending.
    pub fn overflowing(&self) -> Vec<NodeId> {
        let mut excess = self.total_pending.saturating_sub(OVERFLOWING_BYTES);
        if excess == 0 {
            return Vec::new();
        }
        let mut peers = Vec::from_iter(0..self.connections.len() as NodeId);
        peers.sort_by_key(|&peer| Reverse(self.pending(peer).len()));
        peers.retain(|&peer| {
            let must_close = excess > 0;
            excess = excess.saturating_sub(self.pending(peer).len());
            must_close
        });
        peers
    }

    /// The peers that have been given bytes since the last call.
    pub fn take_unsent(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.unsent)
    }

    /// The peers that the logic has needed, and had no connection to, since the last call.
    pub fn take_wanted(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.wanted)
    }

    /// The peers that have been [kept](Connections::keep) since the last call.
    pub fn take_kept(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.kept)
    }

    /// The peers whose connections the driver must now close.
    pub fn take_unwanted(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.unwanted)
    }

    /// How many bytes the driver has sent to each peer since the last call.
    pub fn take_bytes_sent(&mut self) -> BTreeMap<NodeId, u64> {
        std::mem::take(&mut self.bytes_sent)
    }

    /// The bytes that the driver has yet to send to the peer.
    pub fn pending(&self, peer: NodeId) -> &[u8] {
        self.connections.get(usize::from(peer)).map_or(&[], |connection| &connection.bytes[connection.sent..])
    }

    /// Records that the driver has sent the first `count` pending bytes.
    pub fn consume(&mut self, peer: NodeId, count: usize) {
        let connection = &mut self.connections[usize::from(peer)];
        connection.sent += count;
        debug_assert!(
            connection.sent <= connection.bytes.len(),
            "the driver sent more bytes than were pending"
        );
        self.total_pending -= count;
        *self.bytes_sent.entry(peer).or_default() += count as u64;
        if connection.sent * 2 >= connection.bytes.len() {
            discard(&mut connection.bytes, connection.sent);
            connection.sent = 0;
        }
    }

    fn append(&mut self, peer: NodeId, format: Format, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        if !self.want(peer) {
            return false;
        }
        self.unsent.insert(peer);
        let Connection { format_written, bytes, .. } = &mut self.connections[usize::from(peer)];
        *format_written = format.max(*format_written);
        let before = bytes.len();
        write(bytes);
        self.total_pending += bytes.len() - before;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEERS: NodeId = 32;
    const MIB: usize = 1 << 20;

    fn connected() -> Connections {
        let mut connections = Connections::new(PEERS.into());
        (0..PEERS).for_each(|peer| connections.set_connected(peer, true));
        connections
    }

    fn queue(connections: &mut Connections, peer: NodeId, count: usize) {
        connections.append(peer, Format::FIRST, |bytes| bytes.resize(bytes.len() + count, 0));
    }

    #[test]
    fn stalled_peers_share_one_bound_and_leave_the_others_their_share() {
        let mut connections = connected();
        for peer in 1..PEERS {
            while !connections.is_congested(peer) {
                queue(&mut connections, peer, 64 << 10);
            }
        }
        assert!((0..PEERS).map(|peer| connections.pending(peer).len()).sum::<usize>() < 66 * MIB);
        assert_eq!([0, 5].map(|peer| connections.room(peer)), [MIB, 0]);

        connections.set_connected(1, false);
        (2..PEERS).for_each(|peer| connections.consume(peer, connections.pending(peer).len()));
        assert_eq!(connections.room(5), SHARED_BYTES);
    }

    #[test]
    fn a_workers_message_of_a_newer_format_counts_against_only_its_own_connection() {
        let (mut worker, mut node) = (connected(), connected());
        worker.append(1, Format::BOUNDED, |bytes| encode(&Message::Ping, bytes));
        worker.broadcast(1..3, &Message::Ping);
        worker.take_outgoing().into_iter().for_each(|outgoing| node.forward(outgoing));
        assert_eq!([1, 2].map(|peer| node.fits_format(peer, Format::EXACT)), [false, true]);
        assert!(node.fits_format(1, Format::BOUNDED));

        node.set_connected(1, true);
        assert!(node.fits_format(1, Format::EXACT));
    }

    #[test]
    fn the_connections_with_the_most_bytes_are_closed_until_the_rest_fit() {
        let mut connections = connected();
        (0..16).for_each(|peer| queue(&mut connections, peer, 8 * MIB));
        assert!(connections.overflowing().is_empty());
        for (peer, count) in [(3, MIB), (7, 2 * MIB), (20, 8 * MIB)] {
            queue(&mut connections, peer, count);
        }
        assert_eq!(connections.overflowing(), [7, 3]);
    }
}
