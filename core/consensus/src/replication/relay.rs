//! Sends the log to another region once, however many copies the region has.
//!
//! ```text
//!   primary                 first copy              second copy
//!      | ----- append -----> |                        |
//!      | ----- order ------> | ------ entries ------> |
//!      | ----- outline ------|----------------------> |   joins the two
//!      | <-- acknowledgments-|----------------------- |
//! ```
//!
//! An *outline* is an append with a digest in place of its entries. So all that Raft goes by still comes on the primary's own
//! connection, through the fence, and each replica acknowledges for itself. The relay supplies only bytes, which are of no use
//! unless they have the digest. To Raft, a relayed append is one that the network has delayed.
//!
//! A replica whose entries are late says so. The primary then sends them itself, and goes on doing that for a while. So a relay
//! that dies, stalls or is cut off costs that replica one [wait](RELAY_PATIENCE) and one round trip.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, Outline, RaftMessage, RaftMessageKind};

use super::outlines::digest;
use crate::Consensus;
use crate::timeouts::{MAX_RELAY_PAUSE, MIN_RELAY_PAUSE, RELAY_PATIENCE};

/// The primary's part.
impl Consensus {
    /// Chooses a relay for each of these appends that a better-ranked replica of the same distant region is sent too. The result
    /// maps the places of the appends to their relays.
    pub(crate) fn choose_relays(
        &self,
        messages: &[(NodeId, RaftMessage)],
        connections: &Connections,
    ) -> BTreeMap<usize, NodeId> {
        let topology = &self.node.topology;
        let Some(primary) = self.as_primary.as_ref().filter(|_| messages.len() > 1) else {
            return BTreeMap::new();
        };
        // A group that lacks a voter may need every acknowledgment, and a handover must not wait for a relay.
        if primary.handover.is_some() || !self.members.all_voters().all(|voter| self.is_healthy_member(voter))
        {
            return BTreeMap::new();
        }
        let rank = |node| topology.group(self.shard).replicas().position(|replica| replica == node);
        let may_take_part = |(to, message): &&(NodeId, RaftMessage)| {
            let bytes: usize = message.entries.iter().map(|(_, data)| data.len()).sum();
            bytes > self.node.settings.min_relayed_bytes
                && message.term == primary.term
                && rank(*to).is_some()
                && topology.distance(self.node.id, *to) > 0
                && self.is_healthy_member(*to)
                && self.may_tell(*to)
                && connections.is_up(*to)
                && !connections.is_congested(*to)
        };
        let relay_for = |(to, message): &(NodeId, RaftMessage)| {
            let has_same = |(relay, other): &&(NodeId, RaftMessage)| {
                (other.index, other.entries.len()) == (message.index, message.entries.len())
                    && rank(*relay).is_some()
                    && topology.distance(*relay, *to) == 0
            };
            let relays = messages.iter().filter(has_same).filter(may_take_part).map(|&(relay, _)| relay);
            let is_paused = primary.relay_pauses.get(to).is_some_and(|pause| pause.is_on);
            relays.min_by_key(|&relay| rank(relay)).filter(|relay| relay != to && !is_paused)
        };
        let appends = messages.iter().enumerate().filter(|(_, it)| may_take_part(it));
        appends.filter_map(|(place, append)| Some((place, relay_for(append)?))).collect()
    }

    /// Returns the outline of an append for `to`, and the order for its relay, which must follow the relay's own append.
    pub(crate) fn split_append(to: NodeId, mut append: RaftMessage) -> (GroupMessage, GroupMessage) {
        let entries = std::mem::take(&mut append.entries);
        let order = GroupMessage::RelayEntries { to, after: append.index, count: entries.len() as u64 };
        (GroupMessage::Outline(Outline { append, digest: digest(&entries) }), order)
    }

    /// Sends the peer the log after that index once more, without a relay.
    pub fn receive_relay_failure(&mut self, from: NodeId, term: u64, after: u64, now: Now) {
        fail::fail_point!("relay-trusted-for-ever", |_| ());
        let Some(primary) = self.as_primary.as_mut().filter(|primary| primary.term == term) else { return };
        if self.raft.mark_active(from) {
            primary.note_response(from, None);
            primary.relay_pauses.entry(from).or_default().begin(now);
            self.raft.send_again_after(from, after);
        }
    }
}

/// The time for which a primary sends a peer its entries directly. It doubles if the relay soon fails again, so that a lasting
/// fault seldom delays the peer, and a passing one costs few bytes.
#[derive(Default)]
pub struct RelayPause {
    is_on: bool,
    length: Millis,
    ends_at: Millis,
}

impl RelayPause {
    fn begin(&mut self, now: Now) {
        if !std::mem::replace(&mut self.is_on, true) {
            let has_failed_soon = now.since(self.ends_at) < self.length;
            self.length =
                if has_failed_soon { MAX_RELAY_PAUSE.min(2 * self.length) } else { MIN_RELAY_PAUSE };
            self.ends_at = now.steady + self.length;
        }
    }
}

/// The relay's part.
impl Consensus {
    /// It does not wait for its own sync, and need not know that its entries are the primary's.
    pub fn relay_entries(
        &self,
        from: NodeId,
        to: NodeId,
        after: u64,
        count: u64,
        connections: &mut Connections,
    ) {
        let last = after.saturating_add(count);
        if self.is_secondary_of(from)
            && self.peers().any(|peer| peer == to)
            && after < last
            && last <= self.raft.last_index()
            && let Some((_, entries)) = self.raft.entries_after(after, last, usize::MAX)
            && !connections.is_congested(to)
        {
            self.send(to, GroupMessage::RelayedEntries(entries), connections);
        }
    }
}

/// The part of the replica that is sent outlines.
impl Consensus {
    /// An outline from anyone but the primary that this replica already follows is not kept. So whatever the replica learns while
    /// the outline waits, such as that the sender has been replaced, comes with a later term, which discards it.
    pub fn receive_outline(
        &mut self,
        from: NodeId,
        outline: Outline,
        connections: &mut Connections,
        now: Now,
    ) {
        let RaftMessage { term, index: after, kind, .. } = outline.append;
        self.discard_outdated_outlines();
        if self.is_secondary_of(from) && term == self.raft.term() && kind == RaftMessageKind::Append {
            self.raft.set_election_timer(0);
            self.outlines.push(outline.append, Some(outline.digest), now);
        } else {
            self.send(from, GroupMessage::RelayFailed { term, after }, connections);
        }
    }

    pub fn receive_relayed_entries(&mut self, from: NodeId, entries: Vec<(u64, Bytes)>, now: Now) {
        if self.members.has(from) {
            self.outlines.supply(entries, now);
        }
    }

    /// Returns a whole message, unless it must keep its place behind an outline.
    pub fn pass_or_queue(&mut self, from: NodeId, message: RaftMessage, now: Now) -> Option<RaftMessage> {
        self.discard_outdated_outlines();
        match self.is_secondary_of(from) && message.term == self.raft.term() {
            true => self.outlines.pass_or_queue(message, now),
            false => Some(message),
        }
    }

    /// The primary's next message that has been waiting, if it is now whole. Otherwise this complains of entries that are late.
    pub fn take_completed(
        &mut self,
        connections: &mut Connections,
        now: Now,
    ) -> Option<(NodeId, RaftMessage)> {
        self.discard_outdated_outlines();
        let primary = self.raft.primary()?;
        let completed = self.outlines.take_completed();
        if completed.is_none() {
            self.report_late_entries(connections, now);
        }
        Some((primary, completed?))
    }

    /// Must be called on each tick.
    pub(crate) fn tick_relays(&mut self, connections: &mut Connections, now: Now) {
        for pause in self.as_primary.iter_mut().flat_map(|primary| primary.relay_pauses.values_mut()) {
            pause.is_on &= now.steady < pause.ends_at;
        }
        self.discard_outdated_outlines();
        self.report_late_entries(connections, now);
        self.outlines.expire(now);
    }

    fn report_late_entries(&mut self, connections: &mut Connections, now: Now) {
        if let Some(primary) = self.primary()
            && let Some(after) = self.outlines.newly_late(RELAY_PATIENCE, now)
        {
            self.send(primary.node, GroupMessage::RelayFailed { term: primary.term, after }, connections);
        }
    }

    fn discard_outdated_outlines(&mut self) {
        let is_outdated = |term| term != self.raft.term() || self.raft.primary().is_none();
        if self.outlines.term().is_some_and(is_outdated) {
            self.outlines.discard_messages();
        }
    }
}
