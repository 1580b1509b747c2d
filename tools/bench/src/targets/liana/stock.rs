//! Liana as a stock Redis Cluster client drives it.
//!
//! Such a client has a pool of connections to each follower's cluster port, and each connection carries one request at a
//! time. A `READ` must stay within one slot, so a round becomes one command for each of its ids. There are no tickets,
//! priorities or hedges, a hot id is not spread, and no two users' reads share a packet. The table of slots is fetched
//! once, so this is for a cluster without faults: `MOVED` counts as a failure.
//!
//! A stock client of `liana proxy` is the same with one server, to which it sends each round as one `READ`.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::bail;
use arrayvec::ArrayVec;
use liana_client::check_region;
use liana_client::routing::Routes;
use liana_protocol::resp::{Parsed, ReplyReader, Unreadable};

use super::rounds::{Part, ReadIndexes, Rounds};
use super::{Liana, Slots, protocol, text};
use crate::graph::{Id, Payloads};
use crate::net::call;
use crate::net::{Connection, ConnectionPool, resolve};
use crate::op::{Answers, MAX_READS, Read, Write};
use crate::targets::{Client, Failure, ProcessMetrics, ReadReply, Replies, RequestId, Target, WriteSession};

/// How many connections one thread has to one follower. A write occupies a connection until it is committed.
const CONNECTIONS_PER_FOLLOWER: usize = 128;
/// The same for a proxy, which stands for all the followers.
const CONNECTIONS_PER_PROXY: usize = 512;

/// What the client sends as one request.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Requests {
    /// Each id's command is a separate request
    Commands,
    /// The commands of one round that have the same owner are one request, as in a cluster client's pipeline
    Pipelines,
    /// One round is one command, which only a proxy can route
    #[value(skip)]
    Rounds,
}

pub struct StockCluster {
    pub liana: Liana,
    pub requests: Requests,
    pub proxies: Vec<SocketAddr>,
}

pub struct StockClient<'a> {
    /// Each follower has an equal number of consecutive connections.
    pool: ConnectionPool<Command>,
    routes: Routes,
    /// The requests that wait for a connection to each follower. The worker's limit on requests in flight bounds
    /// them.
    waiting: Vec<VecDeque<Request>>,
    requests: Requests,
    rounds: Rounds,
    answers: Answers,
    payloads: &'a Payloads,
}

#[derive(Default)]
struct Request {
    commands: ArrayVec<Command, MAX_READS>,
    bytes: Vec<u8>,
}

enum Command {
    Read(Part),
    Write(RequestId),
}

impl Target for StockCluster {
    type Client<'a> = StockClient<'a>;
    const CONSISTENT: bool = true;

    fn regions(&self) -> Vec<String> {
        self.liana.regions()
    }

    fn prepare(&self) -> anyhow::Result<()> {
        self.liana.prepare()
    }

    fn settle(&self) -> anyhow::Result<()> {
        self.liana.settle()
    }

    fn connect<'a>(&self, region: &str, payloads: &'a Payloads) -> anyhow::Result<StockClient<'a>> {
        let ((addresses, routes), connections) = if self.requests == Requests::Rounds {
            ((vec![self.proxy_of(region)?], Routes::new(&["proxy"], &[])), CONNECTIONS_PER_PROXY)
        } else {
            (cluster_ports(self.liana.followers(region)?[0])?, CONNECTIONS_PER_FOLLOWER)
        };
        Ok(StockClient {
            pool: ConnectionPool::open(
                addresses.iter().flat_map(|&address| std::iter::repeat_n(address, connections)),
            )?,
            routes,
            waiting: addresses.iter().map(|_| VecDeque::new()).collect(),
            requests: self.requests,
            rounds: Rounds::default(),
            answers: Answers::default(),
            payloads,
        })
    }

    fn sample(&self) -> BTreeMap<String, Option<ProcessMetrics>> {
        self.liana.sample()
    }
}

impl StockCluster {
    fn proxy_of(&self, region: &str) -> anyhow::Result<SocketAddr> {
        for &proxy in &self.proxies {
            if check_region(&call(proxy, &["INFO"], text)?, region).is_ok() {
                return Ok(proxy);
            }
        }
        bail!("--proxy names no proxy for {region}")
    }
}

/// The cluster ports of the region of the follower at `seed`, and the routes to them.
pub(super) fn cluster_ports(seed: SocketAddr) -> anyhow::Result<(Vec<SocketAddr>, Routes)> {
    let slots = call(seed, &["CLUSTER", "SLOTS"], parse_slots)?;
    let mut followers: Vec<_> = slots.iter().map(|(address, _)| address.as_str()).collect();
    followers.sort_unstable();
    followers.dedup();
    let addresses = followers.iter().copied().map(resolve).collect::<Result<_, _>>()?;
    Ok((addresses, Routes::new(&followers, &slots)))
}

/// Parses `CLUSTER SLOTS` into each range with its owner's address.
fn parse_slots(reply: &mut ReplyReader) -> Parsed<Slots> {
    let rows = (0..reply.array()?).map(|_| {
        reply.array_of(3)?;
        let slots = reply.integer()? as u16..=reply.integer()? as u16;
        reply.array_of(3)?;
        let (host, port, _id) = (text(reply)?, reply.integer()?, reply.bulk()?);
        Ok((if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }, slots))
    });
    rows.collect()
}

impl StockClient<'_> {
    /// Returns the buffer to write the command to.
    fn queue(&mut self, id: Id, command: Command) -> &mut Vec<u8> {
        let waiting = &mut self.waiting[self.routes.owner(id.0)];
        let is_of_same_round = |last: &Request| match (&last.commands[0], &command) {
            (Command::Read(earlier), Command::Read(part)) => earlier.request_id == part.request_id,
            _ => false,
        };
        if self.requests == Requests::Commands || !waiting.back().is_some_and(is_of_same_round) {
            waiting.push_back(Request::default());
        }
        let request = waiting.back_mut().expect("the queue is not empty");
        request.commands.push(command);
        &mut request.bytes
    }

    /// Takes the reply to the connection's oldest command, if all of it has arrived.
    fn take(&mut self, index: usize, replies: &mut impl Replies) -> Parsed<()> {
        let connection = &mut self.pool.all[index];
        let (command, bytes) = connection.reply().ok_or(Unreadable::Incomplete)?;
        let mut reader = ReplyReader::new(bytes);
        match command {
            Command::Write(request_id) => replies.written(*request_id, protocol::parse_write(&mut reader)?),
            Command::Read(part) => {
                let outcome = protocol::parse_reads(&mut reader, &mut self.answers)?;
                let connection_ids = [u64::from(connection.openings) << 32 | index as u64; MAX_READS];
                let reply =
                    ReadReply { answers: &self.answers, bytes: &bytes[..reader.consumed()], connection_ids };
                self.rounds.add(*part, outcome.map(|()| reply), replies);
            }
        }
        connection.consume(reader.consumed());
        Ok(())
    }
}

impl Client for StockClient<'_> {
    fn read(&mut self, request_id: RequestId, _route: usize, reads: &[Read], token: &[u8]) -> bool {
        self.rounds.begin(request_id, 0, reads, token);
        for (first, id) in reads.iter().map(Read::subject).enumerate() {
            let mut indexes = ReadIndexes::default();
            let shares_command = |&at: &usize| self.requests == Requests::Rounds || reads[at].subject() == id;
            (0..reads.len()).filter(shares_command).for_each(|at| indexes.add(at));
            if indexes.iter().next() == Some(first) {
                let part: ArrayVec<_, MAX_READS> = indexes.iter().map(|at| reads[at]).collect();
                let command = Command::Read(self.rounds.assign(request_id, indexes));
                protocol::encode_reads(self.queue(id, command), &part, token, None);
            }
        }
        true
    }

    fn write(&mut self, request_id: RequestId, write: Write, session: Option<WriteSession>) -> bool {
        let payloads = self.payloads;
        let out = self.queue(write.verifying_read().subject(), Command::Write(request_id));
        protocol::encode_write(out, write, session, payloads);
        true
    }

    fn send(&mut self) {
        let connections = self.pool.all.len() / self.waiting.len();
        for (followers_connections, waiting) in self.pool.all.chunks_mut(connections).zip(&mut self.waiting) {
            let is_free =
                |connection: &&mut Connection<Command>| connection.is_up() && connection.in_flight() == 0;
            for connection in followers_connections.iter_mut().filter(is_free) {
                let Some(Request { commands, mut bytes }) = waiting.pop_front() else { break };
                // The bytes of all the commands are appended together with the first.
                commands.into_iter().for_each(|command| connection.request(command).append(&mut bytes));
            }
        }
        self.pool.send();
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pool.wait(timeout)?;
        for index in 0..self.pool.all.len() {
            loop {
                match self.take(index, replies) {
                    Ok(()) => {}
                    Err(Unreadable::Incomplete) => break,
                    Err(Unreadable::Malformed) => bail!(Unreadable::describe(self.pool.all[index].unread())),
                }
            }
            while let Some(command) = self.pool.all[index].lost() {
                match command {
                    Command::Read(part) => self.rounds.add(part, Err(Failure::Lost), replies),
                    Command::Write(request_id) => replies.written(request_id, Err(Failure::Lost)),
                }
            }
        }
        Ok(())
    }
}
