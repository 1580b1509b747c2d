//! Shows a peer whether a process still remembers all that it had said when that peer last heard it.
//!
//! A process keeps a running hash of what its workers say to its neighbours, which includes every vote, acknowledgment and
//! entry. Whatever it sends to a neighbour comes after a [`Mark`] with that hash. The neighbour keeps the last mark, and each
//! new connection begins with the [`Trail`](liana_model::incarnation::Trail) of the marks that were sent. A process that has
//! been resumed from a snapshot lacks those that it made since. It cannot avoid a new connection, because the peer has read
//! further in the old one than it remembers having written.
//!
//! A peer saves a mark together with the effects of the message that follows. Other marks may be lost in a power cut, but
//! the peer is then recovering, and counts again only once it has all that was committed before.

use liana_model::NodeId;
use liana_model::incarnation::Mark;
use liana_protocol::peer::raft::{GroupMessage, RaftMessageKind};
use liana_protocol::peer::{Message, Multiplexer, Outgoing};

use super::Fence;
use super::proof::Record;
use crate::workers::queues::Input;

impl Fence {
    /// Must be called just before a worker's messages are forwarded.
    pub(in crate::workers) fn mark(&mut self, outgoing: &[Outgoing], mux: &mut Multiplexer<Input>) {
        for messages in outgoing.iter().filter(|messages| self.neighbours.contains(&messages.peer)) {
            self.digest = messages.hash(self.digest);
        }
        outgoing.iter().for_each(|messages| self.send_mark(messages.peer, mux));
    }

    /// Lets the pings and introductions of this tick carry a mark too.
    pub(super) fn mark_pending_bytes(&mut self, mux: &mut Multiplexer<Input>) {
        for leader in self.neighbours.clone() {
            if !mux.connections().pending(leader).is_empty() {
                self.send_mark(leader, mux);
            }
        }
    }

    fn send_mark(&mut self, to: NodeId, mux: &mut Multiplexer<Input>) {
        fail::fail_point!("messages-not-marked", |_| ());
        let peer = self.peers.get_mut(&to).filter(|peer| peer.is_introduced && self.neighbours.contains(&to));
        if let Some(mark) = peer.and_then(|peer| peer.trail.extend(self.digest as u32)) {
            self.proof.add(Record::MarkSent(to, mark.digest));
            mux.connections().send(to, &Message::Mark(mark));
        }
    }

    pub(in crate::workers) fn receive_mark(&mut self, from: NodeId, mark: Mark) {
        let peer = self.peers.entry(from).or_default();
        let sighted = peer.record().own_sighting.map(|seen| seen.incarnation);
        if peer.note_mark(mark, self.me, self.known.of(from)) {
            self.proof.add(match sighted == self.known.of(from) {
                true => Record::MarkReceived(from, mark),
                false => Record::Peer(from, peer.record()),
            });
        }
    }

    /// Must be called before the message is passed to the worker.
    pub(in crate::workers) fn save_sighting(
        &mut self,
        from: NodeId,
        message: &GroupMessage,
        worker: usize,
        mux: &mut Multiplexer<Input>,
    ) {
        let peer = self.peers.get_mut(&from).filter(|_| is_promise(message));
        if let Some(sighting) = peer.and_then(|peer| peer.sighting_for_worker(worker)) {
            mux.inputs(worker).push(Input::Sighting(from, sighting));
        }
    }
}

/// Whether the receiver relies on the sender to remember the message.
fn is_promise(message: &GroupMessage) -> bool {
    match message {
        GroupMessage::Raft(message) => match message.kind {
            RaftMessageKind::Append => !message.entries.is_empty(),
            RaftMessageKind::AppendResponse | RaftMessageKind::VoteResponse => message.reject.is_none(),
            _ => false,
        },
        GroupMessage::Outline(_) => true,
        GroupMessage::Snapshot(chunk) => chunk.last,
        GroupMessage::Synced(_) => true,
        _ => false,
    }
}
