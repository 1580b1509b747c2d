//! One thread's [`Relay`] without its sockets and timers, for the fuzzer, which supplies both sides and the time.

use std::sync::Arc;
use std::task::{Context, Waker};

use liana_client::Directory;
use liana_model::Millis;
use tokio::sync::mpsc::unbounded_channel;

use crate::connection::ConnectionId;
use crate::metrics::Metrics;
use crate::port::Port;
use crate::relay::{Relay, UPKEEP_EVERY};
pub use crate::upstream::LinkId;
use crate::upstream::gathering::Gathering;
use crate::upstream::{Failure, LinkTypes, Upstream};

/// A proxy with one client at a time.
pub struct InMemory {
    relay: Relay,
    client: ConnectionId,
    /// The bytes that the client has been sent.
    pub replies: Vec<u8>,
}

impl InMemory {
    /// The proxy knows that those link types are defined.
    pub fn new(
        directory: Directory,
        password: Option<&str>,
        link_types: &[&str],
        memory: usize,
        now: Millis,
    ) -> InMemory {
        let metrics = Metrics::new().expect("the metrics are valid");
        // The caller serves every link, so nothing has to be dialled.
        let (chores, _) = unbounded_channel();
        let mut upstream =
            Upstream::new(directory.into(), password, chores, Gathering::new(None), memory, metrics);
        upstream.link_types =
            Arc::new(LinkTypes::from_iter(link_types.iter().map(|it| (it.as_bytes().into(), ()))));
        upstream.now = now;
        let mut relay = Relay::new(0, upstream);
        InMemory { client: relay.add_connection(None), relay, replies: Vec::new() }
    }

    /// Replaces the client's connection with a new one.
    pub fn reconnect(&mut self) {
        self.relay.remove_connection(self.client);
        (self.client, self.replies) = (self.relay.add_connection(None), Vec::new());
    }

    /// Gives the client's connection a turn with this input, or with its end. Returns whether it may need another.
    pub fn serve_client(&mut self, input: Option<&[u8]>) -> bool {
        let Some(connection) = self.relay.connections.get_mut(self.client) else { return false };
        let bytes = input.filter(|_| !connection.port.has_input_ended).unwrap_or_default();
        connection.port.input.extend_from_slice(bytes);
        connection.port.has_input_ended |= input.is_none();
        connection.take_input(bytes.len(), bytes.is_empty(), &mut self.relay.read, &mut self.relay.upstream);
        let has_sent = drain(&mut connection.port, &mut self.replies);
        if has_sent {
            connection.note_sent();
        }
        let has_more = connection.can_take_backlog();
        let growth = connection.recount();
        self.relay.note_growth(growth);
        has_sent || has_more
    }

    /// Whether the client has yet to log in.
    pub fn is_stranger(&self) -> bool {
        self.relay.connections.get(self.client).is_none_or(|it| it.is_stranger())
    }

    /// Whether the connection has answered its last command, or has been closed.
    pub fn is_finished(&self) -> bool {
        self.relay.connections.get(self.client).is_none_or(|it| it.is_finished())
    }

    /// The open links.
    pub fn links(&self) -> Vec<LinkId> {
        self.relay.upstream.links.keys().collect()
    }

    /// Gives a link these replies.
    pub fn take_replies(&mut self, id: LinkId, replies: &[u8]) {
        if let Some(link) = self.relay.upstream.links.get_mut(id).filter(|_| !replies.is_empty()) {
            link.port.take_input(replies);
            self.relay.take_replies(id, replies.len());
        }
    }

    /// The same, and returns the commands that the link then sends.
    pub fn serve_link(&mut self, id: LinkId, replies: &[u8]) -> Vec<u8> {
        self.take_replies(id, replies);
        let mut commands = Vec::new();
        if let Some(link) = self.relay.upstream.links.get_mut(id) {
            drain(&mut link.port, &mut commands);
        }
        commands
    }

    /// Fails a link, as the loss of its socket would.
    pub fn break_link(&mut self, id: LinkId) {
        self.relay.fail_link(id, Failure::Broken("it was reset".into()));
    }

    /// Does all that the thread's timers do until then.
    pub fn keep_up(&mut self, now: Millis) {
        while self.relay.upstream.now + UPKEEP_EVERY <= now {
            self.relay.set_time(self.relay.upstream.now + UPKEEP_EVERY);
            self.relay.hedge();
            self.relay.keep_up(self.relay.upstream.followers.directory.clone());
        }
    }
}

fn drain(port: &mut Port, to: &mut Vec<u8>) -> bool {
    port.send(to, &mut Context::from_waker(Waker::noop())).expect("a vector takes everything")
}
