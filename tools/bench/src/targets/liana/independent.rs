//! Clients that stand for separate processes. Each has its own connections, and one render or write at a time, so no two
//! renders share a packet.
//!
//! A render goes to a random idle client, and keeps it for all of its rounds. If none is idle the render waits, and that
//! counts as latency. The clients do not hedge, so this is for a cluster without faults.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::ensure;
use arrayvec::ArrayVec;
use liana_client::routing::Routes;
use liana_protocol::resp::{Parsed, ReplyReader};

use super::client::take_all;
use super::protocol::{self, ReadOptions};
use super::reply_parser::{self, ReplyParser};
use super::rounds::{Part, ReadIndexes, Rounds};
use crate::graph::{Id, Payloads};
use crate::net::{Address, Connection, ConnectionPool};
use crate::op::{Answers, MAX_READS, Plan, Read, Write};
use crate::targets::{Client, Failure, ReadReply, Replies, RequestId, WriteSession};

/// How often every connection is checked for silence, and opened again if it has been closed.
const UPKEEP_EVERY: Duration = Duration::from_secs(1);

/// How a client turns a round into commands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Splitting {
    /// As Liana's clients do: one `READ` for each follower, with tickets, a priority, and hot ids spread.
    ByFollower { bulk_load: u64 },
    /// As a cluster client's pipeline does: one `READ` for each id, sent to its owner.
    ById,
    /// One `READ`, on the client's only connection.
    Never,
}

impl Splitting {
    /// `route` is the render's random number.
    fn options(self, token: &[u8], route: usize) -> ReadOptions<'_> {
        let mut options = ReadOptions { token, ..ReadOptions::default() };
        if let Splitting::ByFollower { bulk_load } = self {
            options.load = Some(bulk_load);
            options.priority = Some((route as u64 >> 16) % u64::from(liana_client::PRIORITIES));
        }
        options
    }
}

enum Job {
    Round(RequestId),
    /// An encoded command, for the server with that index.
    Command(RequestId, usize, Vec<u8>, Doing),
}

#[derive(Clone)]
enum Doing {
    Rounds,
    Plan(Box<Plan>),
    Write,
}

pub struct IndependentClients<'a> {
    /// Each client has `connections_each` consecutive connections.
    pool: ConnectionPool<Part>,
    connections_each: usize,
    routes: Routes,
    splitting: Splitting,
    idle: Vec<usize>,
    doing: Vec<Doing>,
    /// The clients whose round has just been answered, each with its render's request and route. Those that get no further
    /// round before the next send become idle.
    between_rounds: Vec<(usize, RequestId, usize)>,
    /// The jobs without a client. The worker's limit on requests in flight bounds them.
    waiting: VecDeque<Job>,
    /// The connections that need attention, although they may get no event.
    active: Vec<usize>,
    next_upkeep: Instant,
    rounds: Rounds,
    reply_parser: ReplyParser,
    answers: Answers,
    payloads: &'a Payloads,
}

impl<'a> IndependentClients<'a> {
    /// Each client connects to all `servers`, or with [`Splitting::Never`] to one of them.
    pub fn connect(
        clients: usize,
        servers: &[Address],
        routes: Routes,
        splitting: Splitting,
        payloads: &'a Payloads,
    ) -> anyhow::Result<Self> {
        let connections_each = if splitting == Splitting::Never { 1 } else { servers.len() };
        let takes_tickets = matches!(splitting, Splitting::ByFollower { .. });
        let greeting = if takes_tickets { protocol::TAKE_TICKETS } else { b"" };
        let addresses = servers.iter().cycle().take(clients * connections_each);
        let pool = ConnectionPool::open_with(addresses.map(|address| (address.clone(), greeting)))?;
        let down = pool.all.iter().filter(|connection| !connection.is_up()).count();
        ensure!(
            down == 0,
            "{down} connections could not be opened; see `ulimit -n` and the servers' --max-clients"
        );
        Ok(IndependentClients {
            pool,
            connections_each,
            routes,
            splitting,
            idle: (0..clients).collect(),
            doing: vec![Doing::Rounds; clients],
            between_rounds: Vec::new(),
            waiting: VecDeque::new(),
            active: Vec::new(),
            next_upkeep: Instant::now(),
            rounds: Rounds::default(),
            reply_parser: ReplyParser::new(takes_tickets),
            answers: Answers::default(),
            payloads,
        })
    }

    /// The commands of a round, each with the index of its server. The reads of one id stay together.
    fn split(&self, reads: &[Read], route: usize) -> ArrayVec<(usize, ReadIndexes), MAX_READS> {
        let mut commands = ArrayVec::<(usize, ReadIndexes), MAX_READS>::new();
        for (index, id) in reads.iter().map(Read::subject).enumerate() {
            let with_id = commands.iter().position(|it| it.1.iter().any(|at| reads[at].subject() == id));
            let server = with_id.map_or_else(|| self.reader_of(id, route), |command| commands[command].0);
            let with_server = commands.iter().position(|it| it.0 == server);
            match if self.splitting == Splitting::ById { with_id } else { with_server } {
                Some(command) => commands[command].1.add(index),
                None => commands.push((server, ReadIndexes::only(index))),
            }
        }
        commands
    }

    fn reader_of(&self, id: Id, route: usize) -> usize {
        match self.splitting {
            Splitting::ByFollower { .. } => self.routes.for_read(id.0, route),
            Splitting::ById | Splitting::Never => self.routes.owner(id.0),
        }
    }

    fn send_round(&mut self, client: usize, request_id: RequestId) {
        let round = self.rounds.round(Part { request_id, ..Part::default() });
        let (reads, route) = (round.reads.clone(), round.route);
        let commands = self.split(&reads, route);
        let first = client * self.connections_each;
        for &(server, indexes) in &commands {
            let part = self.rounds.assign(request_id, indexes);
            let options = self.splitting.options(&self.rounds.round(part).token, route);
            let out = self.pool.all[first + server].request(part);
            protocol::encode_reads_with(out, indexes.iter().map(|index| &reads[index]), options);
        }
        commands.iter().for_each(|&(server, _)| self.flush(first + server));
    }

    fn flush(&mut self, connection: usize) {
        self.pool.send_one(connection);
        if !self.pool.all[connection].is_up() {
            self.active.push(connection);
        }
    }

    fn take_reads(&mut self, index: usize, replies: &mut impl Replies) -> anyhow::Result<()> {
        let (client, connection) = (index / self.connections_each, &mut self.pool.all[index]);
        let connection_id = u64::from(connection.openings) << 32 | index as u64;
        let mut deliver = |part: Part, reply: Result<ReadReply, Failure>| {
            let in_flight = self.rounds.in_flight;
            self.rounds.add(part, reply, replies);
            if self.rounds.in_flight < in_flight {
                self.between_rounds.push((client, part.request_id, self.rounds.round(part).route));
            }
        };
        take_all(connection, |it| self.reply_parser.take_read(it, connection_id, &mut deliver))?;
        while let Some(part) = connection.lost() {
            deliver(part, Err(Failure::Lost));
        }
        Ok(())
    }

    fn take_plan(&mut self, index: usize, replies: &mut impl Replies) -> anyhow::Result<()> {
        let (client, connection) = (index / self.connections_each, &mut self.pool.all[index]);
        let Doing::Plan(plan) = &self.doing[client] else { unreachable!("the caller has seen a plan") };
        let connection_ids = [u64::from(connection.openings) << 32 | index as u64; MAX_READS];
        let was_awaited = connection.awaited().next().is_some();
        take_all(connection, |connection| {
            reply_parser::take_whole(connection, |part, reader, bytes| {
                let ids = protocol::parse_plan(reader, plan, &mut self.answers)?;
                let reply = ReadReply { answers: &self.answers, bytes, connection_ids };
                replies.planned(part.request_id, ids.as_ref().map(|ids| (reply, &ids[..])).map_err(|it| *it));
                Ok(())
            })
        })?;
        if let Some(part) = connection.lost() {
            replies.planned(part.request_id, Err(Failure::Lost));
        }
        if was_awaited && connection.awaited().next().is_none() {
            self.doing[client] = Doing::Rounds;
            self.idle.push(client);
        }
        Ok(())
    }

    fn take_write(&mut self, index: usize, replies: &mut impl Replies) -> anyhow::Result<()> {
        let (client, connection) = (index / self.connections_each, &mut self.pool.all[index]);
        let was_awaited = connection.awaited().next().is_some();
        take_all(connection, |it| match skip_stray_push(it)? {
            true => Ok(()),
            false => reply_parser::take_written(it, replies),
        })?;
        if let Some(write) = connection.lost() {
            replies.written(write.request_id, Err(Failure::Lost));
        }
        if was_awaited && connection.awaited().next().is_none() {
            self.doing[client] = Doing::Rounds;
            self.idle.push(client);
        }
        Ok(())
    }
}

/// The tickets of a reply that also had an error are forgotten, so their pushes may come during the client's next write.
fn skip_stray_push(connection: &mut Connection<Part>) -> Parsed<bool> {
    let mut reader = ReplyReader::new(connection.unread());
    let is_stray =
        reader.ticket_reply()?.is_some_and(|(ticket, _)| !connection.tickets.contains_key(&ticket));
    if is_stray {
        connection.skip(reader.consumed());
    }
    Ok(is_stray)
}

impl Client for IndependentClients<'_> {
    fn read(&mut self, request_id: RequestId, route: usize, reads: &[Read], token: &[u8]) -> bool {
        self.rounds.begin(request_id, route, reads, token);
        // A new render may have the request of one that has just ended, but it has another random route.
        match self.between_rounds.iter().position(|it| (it.1, it.2) == (request_id, route)) {
            Some(at) => {
                let (client, ..) = self.between_rounds.swap_remove(at);
                self.send_round(client, request_id);
            }
            None => self.waiting.push_back(Job::Round(request_id)),
        }
        true
    }

    fn write(&mut self, request_id: RequestId, write: Write, session: Option<WriteSession>) -> bool {
        let mut command = Vec::new();
        protocol::encode_write(&mut command, write, session, self.payloads);
        self.waiting.push_back(Job::Command(
            request_id,
            self.routes.owner(write.verifying_read().subject().0),
            command,
            Doing::Write,
        ));
        true
    }

    fn plan(&mut self, request_id: RequestId, plan: &Plan, token: &[u8]) -> bool {
        let mut command = Vec::with_capacity(1024);
        let route = rand::random::<u64>() as usize;
        protocol::encode_plan(&mut command, plan, self.splitting.options(token, route));
        self.waiting.push_back(Job::Command(
            request_id,
            self.reader_of(plan[0].read.subject(), route),
            command,
            Doing::Plan(plan.clone().into()),
        ));
        true
    }

    fn send(&mut self) {
        self.idle.extend(self.between_rounds.drain(..).map(|(client, ..)| client));
        while !self.idle.is_empty()
            && let Some(job) = self.waiting.pop_front()
        {
            let client = self.idle.swap_remove(rand::random_range(0..self.idle.len()));
            match job {
                Job::Round(request_id) => self.send_round(client, request_id),
                Job::Command(request_id, server, command, doing) => {
                    let connection = client * self.connections_each + server;
                    self.doing[client] = doing;
                    self.pool.all[connection].request(Part { request_id, ..Part::default() }).extend(command);
                    self.flush(connection);
                }
            }
        }
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        let now = Instant::now();
        if now >= self.next_upkeep {
            self.next_upkeep = now + UPKEEP_EVERY;
            self.active.extend(0..self.pool.all.len());
        }
        self.pool.wait_for_some(timeout, &mut self.active)?;
        for at in 0..self.active.len() {
            let index = self.active[at];
            match self.doing[index / self.connections_each] {
                Doing::Rounds => self.take_reads(index, replies)?,
                Doing::Plan(_) => self.take_plan(index, replies)?,
                Doing::Write => self.take_write(index, replies)?,
            }
        }
        self.active.retain(|&index| self.pool.has_more_input(index));
        Ok(())
    }

    fn await_work(&mut self, until_next_render: Duration) {
        if self.active.is_empty() && !until_next_render.is_zero() {
            self.pool.await_event(until_next_render.min(UPKEEP_EVERY));
        }
    }
}
