//! Closes the connections that neither end needs.
//!
//! A leader dials every other one to gather evidence after a restart, and a follower dials many during a failover. Each connection
//! would then cost about ten packets a second for ever. So one that has brought no work for a while is closed, unless it has been
//! [kept](Connections::keep). The other end cannot know of that, and is told.

use std::collections::BTreeMap;

use liana_model::{Millis, NodeId};

use super::connections::Connections;
use super::message::Message;
use super::timing::{IDLE_TIMEOUT, KEEP_OPEN_EVERY};

/// How a node's connections to leaders have lately been used.
#[derive(Default)]
pub struct IdleConnections {
    /// Indexed by node id, because every message is noted.
    has_brought_work: Vec<bool>,
    leaders: BTreeMap<NodeId, Usage>,
    /// The time of the last tick.
    now: Millis,
}

#[derive(Default)]
struct Usage {
    /// When either end last had a use for the connection.
    used_at: Millis,
    /// When the other end may be told again that this one keeps the connection.
    tell_at: Millis,
}

impl IdleConnections {
    /// Must be called whenever a connection to a leader has come up or gone down.
    pub fn connection_changed(&mut self, leader: NodeId, is_up: bool) {
        let index = usize::from(leader);
        self.has_brought_work.resize(self.has_brought_work.len().max(index + 1), false);
        self.has_brought_work[index] = is_up;
        match is_up {
            true => self.leaders.insert(leader, Usage::default()),
            false => self.leaders.remove(&leader),
        };
    }

    /// Must be called with each message from a leader.
    #[inline]
    pub fn note(&mut self, leader: NodeId, message: &Message) {
        if let Some(has_brought_work) = self.has_brought_work.get_mut(usize::from(leader)) {
            *has_brought_work |= !message.is_periodic();
        }
    }

    /// Keeps both ends from closing the connection for a few seconds. Only a leader may call it.
    pub fn keep(&mut self, leader: NodeId, connections: &mut Connections) {
        let Some(usage) = self.leaders.get_mut(&leader) else { return };
        usage.used_at = self.now;
        if self.now >= usage.tell_at {
            usage.tell_at = self.now + KEEP_OPEN_EVERY;
            connections.send(leader, &Message::KeepOpen);
        }
    }

    /// Hangs up on the leaders that are idle and not `is_permanent`. All messages that had arrived by `now` must have been noted.
    pub fn tick(
        &mut self,
        now: Millis,
        is_permanent: impl Fn(NodeId) -> bool,
        connections: &mut Connections,
    ) {
        fail::fail_point!("idle-connections-kept", |_| ());
        self.now = now;
        for (&leader, usage) in &mut self.leaders {
            if std::mem::take(&mut self.has_brought_work[usize::from(leader)]) || is_permanent(leader) {
                usage.used_at = now;
            } else if now.saturating_sub(usage.used_at) > IDLE_TIMEOUT {
                connections.hang_up(leader);
            }
        }
    }
}
