//! One thread's connections to the followers of a region.

mod hedging;

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use arrayvec::ArrayVec;
use liana_client::hedging::TICK;
use liana_client::routing::Routes;
use liana_protocol::resp::{Parsed, Unreadable};

use super::hedger::Hedger;
use super::protocol::{self, ReadOptions};
use super::reply_parser::{self, ReplyParser};
use super::rounds::{Part, ReadIndexes, Rounds, SHORT_REPLY};
use crate::graph::{Id, Payloads};
use crate::net::{Connection, ConnectionPool};
use crate::op::{MAX_READS, Read, Write};
use crate::targets::{Client, Failure, Hedges, ReadReply, Replies, RequestId, WriteSession};

/// Without tickets, a write to a distant region delays the writes behind it. Writes then get about this many
/// connections in all, within the bounds below for each follower. With tickets they get one connection to each
/// follower, as in the Rust client, except in a bulk load.
const WRITE_CONNECTIONS: usize = 64;
const WRITE_CONNECTIONS_EACH: (usize, usize) = (2, 8);
/// While reads are being gathered, replies are read and writes are sent at least this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(1);
/// How many replies are prepared for at a time. The state of many more would not stay in the CPU's caches.
const PREFETCHED_REPLIES: usize = 16;

#[derive(Clone, Copy)]
pub struct ClientOptions {
    /// Connections for reads to each follower.
    pub read_connections: usize,
    pub takes_tickets: bool,
    pub hedges: bool,
    pub is_loading: bool,
}

pub struct LianaClient<'a> {
    /// The first `readers` connections carry reads, and the others carry writes. Connection `n` leads to follower `n
    /// % followers`.
    pool: ConnectionPool<Part>,
    readers: usize,
    followers: usize,
    /// When the gathered reads are next sent.
    next_send: Instant,
    is_gathering: bool,
    reply_parser: ReplyParser,
    read_state: ReadState,
    payloads: &'a Payloads,
}

/// The state that replies to reads update. It is separate from the connections, so that both can be borrowed at once.
struct ReadState {
    /// Without routes, a whole round goes to any one follower, as with a stock client.
    routes: Option<Routes>,
    rounds: Rounds,
    hedger: Option<Hedger>,
    /// Parts whose answers were discarded, each with the follower to ask next.
    to_repeat: Vec<(Part, usize)>,
}

impl<'a> LianaClient<'a> {
    pub fn connect(
        followers: &[SocketAddr],
        routes: Option<Routes>,
        ClientOptions { read_connections, takes_tickets, hedges, is_loading }: ClientOptions,
        payloads: &'a Payloads,
    ) -> anyhow::Result<Self> {
        let (fewest, most) = WRITE_CONNECTIONS_EACH;
        let greeting = if takes_tickets { protocol::TAKE_TICKETS } else { b"" };
        let many_writers = (WRITE_CONNECTIONS / followers.len().max(1)).clamp(fewest, most);
        let writers = if takes_tickets && !is_loading { 1 } else { many_writers };
        let addresses = followers.iter().cycle().take(followers.len() * (read_connections + writers));
        let hedger = if hedges { Some(Hedger::new(followers.len())) } else { None };
        Ok(LianaClient {
            pool: ConnectionPool::open_with(addresses.map(|&address| (address, greeting)))?,
            readers: followers.len() * read_connections,
            followers: followers.len(),
            next_send: Instant::now(),
            is_gathering: false,
            reply_parser: ReplyParser::new(takes_tickets),
            read_state: ReadState { routes, rounds: Rounds::default(), hedger, to_repeat: Vec::new() },
            payloads,
        })
    }

    /// The reads of a page share a random priority, as those of one `Session` do in the Rust client.
    fn priority(&self, random: u64) -> Option<u64> {
        self.read_state.routes.as_ref().map(|_| random % u64::from(liana_client::PRIORITIES))
    }

    fn is_avoided(&self, follower: usize) -> bool {
        self.read_state.hedger.as_ref().is_some_and(|hedger| hedger.monitor.advice(follower).avoid)
    }

    /// Chooses an open connection for reads. It leads to `first` if that follower is healthy, and otherwise to the
    /// follower with the next highest weight for the id.
    fn reader_at(&self, first: usize, id: Id, route: usize) -> Option<usize> {
        let is_up = |&connection: &usize| self.pool.all[connection].is_up();
        let preferred = route % self.readers / self.followers * self.followers + first;
        if is_up(&preferred) && !self.is_avoided(first) {
            return Some(preferred);
        }
        let routes = self.read_state.routes.as_ref()?;
        let fitness = |follower| (!self.is_avoided(follower), routes.weight(follower, id.0));
        (0..self.readers).filter(is_up).max_by_key(|connection| fitness(connection % self.followers))
    }

    fn reader_for(&mut self, id: Id, route: usize) -> Option<usize> {
        let Some(routes) = &self.read_state.routes else {
            let first = route % self.readers;
            return (first..self.readers)
                .chain(0..first)
                .find(|&connection| self.pool.all[connection].is_up());
        };
        let first = routes.for_read(id.0, route);
        if let Some(hedger) = &mut self.read_state.hedger {
            hedger.counts.ids += 1;
            if hedger.monitor.advice(first).avoid {
                hedger.counts.ids_moved += 1;
            }
        }
        self.reader_at(first, id, route)
    }

    /// Divides a round among connections. The reads of one id stay together, so that they see one version.
    fn split(&mut self, reads: &[Read], route: usize) -> Option<ArrayVec<(usize, ReadIndexes), MAX_READS>> {
        let mut parts = ArrayVec::<(usize, ReadIndexes), MAX_READS>::new();
        for (index, id) in reads.iter().map(Read::subject).enumerate() {
            let with_id = |indexes: ReadIndexes| indexes.iter().any(|at| reads[at].subject() == id);
            let connection =
                match parts.iter().find(|part| self.read_state.routes.is_none() || with_id(part.1)) {
                    Some(part) => part.0,
                    None => self.reader_for(id, route)?,
                };
            match parts.iter_mut().find(|part| part.0 == connection) {
                Some(part) => part.1.add(index),
                None => parts.push((connection, ReadIndexes::only(index))),
            }
        }
        Some(parts)
    }

    fn request(&mut self, connection: usize, part: Part) {
        let random = self.read_state.rounds.round(part).route as u64 >> 16;
        let priority = self.priority(random);
        let round = &*self.read_state.rounds.round(part);
        let reads = part.indexes.iter().map(|index| &round.reads[index]);
        let out = self.pool.all[connection].request(part);
        let options = ReadOptions { token: &round.token, priority, is_fresh: part.is_fresh, load: None };
        protocol::encode_reads_with(out, reads, options);
    }

    /// The connection on which a part should be repeated, chosen by the id of its first read.
    fn reader_again(&mut self, part: Part, first: usize) -> Option<usize> {
        let round = self.read_state.rounds.round(part);
        let (id, route) = (round.reads[part.indexes.iter().next()?].subject(), round.route);
        self.reader_at(first, id, route)
    }

    fn readers_of(&self, follower: usize) -> impl Iterator<Item = usize> + use<> {
        (follower..self.readers).step_by(self.followers)
    }
}

impl Client for LianaClient<'_> {
    fn read(&mut self, request_id: RequestId, route: usize, reads: &[Read], token: &[u8]) -> bool {
        let Some(parts) = self.split(reads, route) else { return false };
        if let Some(hedger) = &mut self.read_state.hedger {
            hedger.budget.note_reads(reads.len());
            hedger.counts.reads += reads.len() as u64;
        }
        self.read_state.rounds.begin(request_id, route, reads, token);
        for (connection, indexes) in parts {
            let part = self.read_state.rounds.assign(request_id, indexes);
            self.request(connection, part);
        }
        true
    }

    fn write(&mut self, request_id: RequestId, write: Write, session: Option<WriteSession>) -> bool {
        let owner =
            self.read_state.routes.as_ref().map(|routes| routes.owner(write.verifying_read().subject().0));
        let fitness = |&connection: &usize| {
            let follower = connection % self.followers;
            (
                !self.is_avoided(follower),
                owner == Some(follower),
                Reverse(self.pool.all[connection].in_flight()),
            )
        };
        let writers =
            (self.readers..self.pool.all.len()).filter(|&connection| self.pool.all[connection].is_up());
        let Some(connection) = writers.max_by_key(fitness) else { return false };
        let out = self.pool.all[connection].request(Part { request_id, ..Part::default() });
        protocol::encode_write(out, write, session, self.payloads);
        true
    }

    fn send(&mut self) {
        let now = Instant::now();
        if now < self.next_send {
            return self.pool.send_except(self.readers);
        }
        let ReadState { routes, rounds, .. } = &self.read_state;
        let period = routes.as_ref().map_or(Duration::ZERO, |routes| routes.gather_for(rounds.in_flight));
        self.is_gathering = !period.is_zero();
        let next_send = self.next_send + period;
        self.next_send = if next_send > now { next_send } else { now + period };
        self.pool.send();
    }

    /// While reads are being gathered, no new read could be sent before the next packet is due, so the thread just
    /// sleeps.
    fn await_work(&mut self, until_next_render: Duration) {
        if self.pool.has_backlog() {
            return;
        }
        if self.is_gathering {
            thread::sleep(self.next_send.saturating_duration_since(Instant::now()).min(LONGEST_SLEEP));
        } else if !until_next_render.is_zero() {
            self.pool.await_event(until_next_render.min(TICK));
        }
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pool.wait(timeout)?;
        let (readers, writers) = self.pool.all.split_at_mut(self.readers);
        for (index, connection) in readers.iter_mut().enumerate() {
            let connection_id = u64::from(connection.openings) << 32 | index as u64;
            let follower = index % self.followers;
            let mut prefetched_until = 0;
            take_all(connection, |connection| {
                if connection.replied() >= prefetched_until {
                    prefetched_until = connection.replied() + PREFETCHED_REPLIES as u64;
                    self.read_state.prefetch(connection, replies);
                }
                let deliver = |part, reply: Result<ReadReply, Failure>| {
                    self.read_state.take(part, reply, follower, replies)
                };
                self.reply_parser.take_read(connection, connection_id, deliver)
            })?;
            while let Some(part) = connection.lost() {
                self.read_state.take(part, Err(Failure::Lost), follower, replies);
            }
        }
        for connection in writers {
            take_all(connection, |connection| reply_parser::take_written(connection, replies))?;
            while let Some(write) = connection.lost() {
                replies.written(write.request_id, Err(Failure::Lost));
            }
        }
        while let Some((part, follower)) = self.read_state.to_repeat.pop() {
            match self.reader_again(part, follower) {
                Some(connection) => self.request(connection, part),
                None => self.read_state.take(part, Err(Failure::Lost), follower, replies),
            }
        }
        self.watch_followers();
        Ok(())
    }

    fn hedges(&self) -> Hedges {
        self.read_state.hedger.as_ref().map(|hedger| hedger.counts).unwrap_or_default()
    }
}

impl ReadState {
    /// Prefetches what the next of the connection's unread replies will need.
    fn prefetch(&self, connection: &Connection<Part>, replies: &impl Replies) {
        let parts =
            connection.waiting().take(PREFETCHED_REPLIES.min(connection.unread().len() / SHORT_REPLY));
        parts.clone().for_each(|part| replies.prefetch(part.request_id));
        self.rounds.prefetch(parts.clone());
        if let Some(hedger) = &self.hedger {
            hedger.versions.prefetch(parts.flat_map(|part| self.rounds.keys(part)));
        }
    }
}

pub(super) fn take_all(
    connection: &mut Connection<Part>,
    mut take: impl FnMut(&mut Connection<Part>) -> Parsed<()>,
) -> anyhow::Result<()> {
    loop {
        match take(connection) {
            Ok(()) => {}
            Err(Unreadable::Incomplete) => return Ok(()),
            Err(Unreadable::Malformed) => bail!(Unreadable::describe(connection.unread())),
        }
    }
}
