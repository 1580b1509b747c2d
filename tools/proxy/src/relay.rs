//! All of one thread's connections and links. It carries replies, failures and the passing of time from one to the other.

use std::cmp::Reverse;
use std::sync::Arc;

use liana_client::Directory;
use liana_model::Millis;
use liana_protocol::input_age::{BACKLOG_DRAIN_TIME, LONG_FREEZE};
use liana_protocol::resp::ReadRequest;
use prometheus::IntGauge;
use slotmap::SlotMap;
use smallvec::SmallVec;

use crate::connection::{Connection, ConnectionId, prefetch_for_answers};
use crate::port::release_if_empty;
use crate::strangers::Stranger;
use crate::upstream::{Failure, Lane, LinkId, NEXT_REPLIES, Upstream};

/// How often deadlines and memory are checked.
pub const UPKEEP_EVERY: Millis = 50;
/// Clients that have not logged in may have this part of the memory between them.
const STRANGERS_PART: usize = 4;

pub struct Relay {
    pub connections: SlotMap<ConnectionId, Connection>,
    pub upstream: Upstream,
    /// Every read is parsed into this, so that its memory is reused.
    pub read: ReadRequest,
    /// The thread's label in the metrics.
    thread: String,
    is_gathering: IntGauge,
    is_draining: bool,
    /// A connection that comes before this time may have spent a long freeze in a listener's backlog.
    trusts_from: Millis,
}

impl Relay {
    pub fn new(thread: u16, upstream: Upstream) -> Relay {
        Relay {
            connections: SlotMap::default(),
            is_gathering: upstream.metrics.gathering.with_label_values(&[thread.to_string()]),
            upstream,
            read: ReadRequest::default(),
            thread: thread.to_string(),
            is_draining: false,
            trusts_from: 0,
        }
    }

    pub fn add_connection(&mut self, stranger: Option<Stranger>) -> ConnectionId {
        let id = self.connections.insert_with_key(|id| Connection::new(id, stranger, &self.upstream));
        self.connections[id].port.has_input_ended = self.is_draining;
        if self.upstream.now < self.trusts_from {
            self.connections[id].distrust_input();
        }
        id
    }

    /// Takes a reading of the steady clock, which must come after a socket's input and before its commands.
    #[inline]
    pub fn set_time(&mut self, now: Millis) {
        if now.saturating_sub(std::mem::replace(&mut self.upstream.now, now)) > LONG_FREEZE {
            self.recover_from_freeze();
        }
    }

    /// A write that has waited through a long freeze may have been made elsewhere since, and its `ONCE` key may have expired.
    /// So neither the clients' sockets nor the links' buffers may deliver one.
    #[cold]
    fn recover_from_freeze(&mut self) {
        tracing::warn!("a thread has not run for a long time, so its clients must reconnect to write");
        self.trusts_from = self.upstream.now + BACKLOG_DRAIN_TIME;
        self.connections.values_mut().for_each(Connection::distrust_input);
        for id in Vec::from_iter(self.upstream.links.keys()) {
            self.fail_link(id, Failure::Broken("the proxy itself was frozen".into()));
        }
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(id) {
            connection.close(&mut self.upstream);
        }
    }

    pub fn evict(&mut self, id: ConnectionId, reason: &str) {
        self.upstream.metrics.closed_clients.with_label_values(&[reason]).inc();
        self.remove_connection(id);
    }

    /// Makes each connection answer the commands that it has received, and then close.
    pub fn drain(&mut self) {
        self.is_draining = true;
        for connection in self.connections.values_mut() {
            connection.port.has_input_ended = true;
            connection.port.wake();
        }
    }

    /// Gives the replies in a link's input to the connections that wait for them. Its last `received` bytes are new.
    pub fn take_replies(&mut self, id: LinkId, received: usize) {
        self.prefetch_for_replies(id);
        let mut input = std::mem::take(&mut self.upstream.links[id].port.input);
        let mut rest = &input[..];
        loop {
            // A connection may close its private link in response to a reply.
            let Some(link) = self.upstream.links.get_mut(id) else { return };
            match link.take_answer(&mut rest, &self.upstream.followers.directory.region) {
                Ok(Some(answer)) => {
                    if let Some(connection) = self.connections.get_mut(answer.waiter.connection) {
                        connection.take_answer(&answer, id, &mut self.upstream);
                    }
                }
                Ok(None) if link.port.has_input_ended => {
                    return self.fail_link(id, Failure::Broken("it closed the connection".into()));
                }
                Ok(None) => break,
                Err(failure) => return self.fail_link(id, failure),
            }
        }
        input.drain(..input.len() - rest.len());
        let link = &mut self.upstream.links[id];
        link.port.input = input;
        release_if_empty(&mut link.port.input);
        if let Some(limit) = link.max_request {
            self.upstream.followers.note_max_request(link.follower, limit);
        }
        for waiter in std::mem::take(&mut link.newly_ticketed) {
            if let Some(connection) = self.connections.get_mut(waiter.connection) {
                connection.take_ticket(waiter, &mut self.upstream);
            }
        }
        self.note_growth(received);
    }

    fn prefetch_for_replies(&self, id: LinkId) {
        let waiters = self.upstream.links[id].next_waiters();
        let waiters = waiters.filter_map(|waiter| Some((self.connections.get(waiter.connection)?, waiter)));
        prefetch_for_answers(&SmallVec::<[_; NEXT_REPLIES]>::from_iter(waiters), &self.upstream.floors);
    }

    /// Closes a link, and lets the connections that were waiting for it try another.
    pub fn fail_link(&mut self, id: LinkId, failure: Failure) {
        let Some(link) = self.upstream.fail(id, &failure) else { return };
        if let Lane::Private(owner) = link.lane {
            self.connections[owner].close_private_link(&mut self.upstream);
        }
        for (waiter, was_sent) in link.waiters() {
            let Some(connection) = self.connections.get_mut(waiter.connection) else { continue };
            // A follower, too, closes the connections whose password has been removed.
            if matches!(failure, Failure::Refused(_)) && !connection.is_logging_in() {
                self.evict(waiter.connection, "password_removed");
            } else {
                connection.take_failure(waiter, was_sent, &failure, &mut self.upstream);
            }
        }
    }

    /// One tick of the hedging monitor. Returns whether it needs another.
    pub fn hedge(&mut self) -> bool {
        for (waiter, follower) in self.upstream.find_late_reads() {
            if let Some(connection) = self.connections.get_mut(waiter.connection) {
                connection.hedge(waiter, follower, &mut self.upstream);
            }
        }
        self.upstream.is_monitoring
    }

    /// Call this every [`UPKEEP_EVERY`], and do not make up for missed calls.
    pub fn keep_up(&mut self, directory: Arc<Directory>) {
        for id in self.upstream.follow(directory) {
            self.fail_link(id, Failure::Broken("it has left the region".into()));
        }
        for id in self.upstream.find_silent_links() {
            self.fail_link(id, Failure::Broken("it has stopped answering".into()));
        }
        for id in self
            .upstream
            .find_cut_off_links(|owner| self.connections[owner].awaits_only_stuck_queries(self.upstream.now))
        {
            self.fail_link(id, Failure::Broken("it is cut off from the leaders".into()));
        }
        let connections = self.connections.iter_mut();
        let overdue =
            connections.filter_map(|(id, connection)| Some((id, connection.keep_up(&mut self.upstream)?)));
        for (id, reason) in Vec::from_iter(overdue) {
            self.evict(id, reason);
        }
        self.limit_memory();
        self.upstream.gathering.keep_up(self.upstream.now);
        self.is_gathering.set(self.upstream.gathering.is_on().into());
        for (state, count) in self.upstream.followers.census() {
            self.upstream
                .metrics
                .followers
                .with_label_values(&[self.thread.as_str(), state])
                .set(count as i64);
        }
    }

    /// Returns whether the memory has been checked, which may have closed connections and links.
    pub fn note_growth(&mut self, bytes: usize) -> bool {
        self.upstream.memory.note_growth(bytes);
        let is_due = self.upstream.memory.needs_count();
        if is_due {
            self.limit_memory();
        }
        is_due
    }

    /// Closes the largest of the clients that have not logged in, so that they cannot get others closed.
    fn limit_strangers(&mut self) {
        let strangers = self.connections.iter().filter(|(_, it)| it.is_stranger());
        let mut strangers = Vec::from_iter(strangers.map(|(id, it)| (it.bytes(), Reverse(it.opened_at), id)));
        strangers.sort_unstable();
        let mut total = 0;
        for (bytes, _, id) in strangers {
            total += bytes;
            if total > self.upstream.memory.limit / STRANGERS_PART {
                self.evict(id, "memory");
            }
        }
    }

    /// Closes the largest connections and links until the others fit.
    fn limit_memory(&mut self) {
        enum Holder {
            Connection(ConnectionId),
            Link(LinkId),
        }
        let limit = self.upstream.memory.limit;
        self.limit_strangers();
        let holders = || {
            let links = self.upstream.links.iter().map(|(id, link)| (link.bytes(), Holder::Link(id)));
            self.connections.iter().map(|(id, it)| (it.bytes(), Holder::Connection(id))).chain(links)
        };
        let mut total: usize = holders().map(|(bytes, _)| bytes).sum();
        self.upstream.memory.note_count(total);
        let mut largest = if total > limit { holders().collect() } else { Vec::new() };
        largest.sort_unstable_by_key(|&(bytes, _)| Reverse(bytes));
        for (bytes, holder) in largest {
            match holder {
                _ if total <= limit => break,
                Holder::Connection(id) => self.evict(id, "memory"),
                Holder::Link(id) => {
                    self.fail_link(id, Failure::Broken("the proxy is out of --memory".into()))
                }
            }
            total -= bytes;
        }
        self.upstream.metrics.memory.with_label_values(&[&self.thread]).set(total as i64);
    }
}
