//! Liana as a stock Redis Cluster client drives it.
//!
//! Such a client has a pool of connections to each follower's cluster port, and each connection carries one request at a
//! time. A `READ` must stay within one slot, so a round becomes one command for each of its ids. There are no tickets,
//! priorities or hedges, a hot id is not spread, and no two users' reads share a packet. The table of slots is fetched
//! once, so this is for a cluster without faults: `MOVED` counts as a failure.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::bail;
use arrayvec::ArrayVec;
use liana_client::routing::Routes;

use super::rounds::{Part, Places, Rounds};
use super::{Liana, Slots, protocol, text};
use crate::graph::{Id, Payloads};
use crate::net::resp::{self, Parsed, Reader, Unreadable};
use crate::net::{Pipe, Pipes, resolve};
use crate::op::{Answers, MOST_READS, Read, Write};
use crate::targets::{Client, Failure, Flight, Process, ReadReply, Replies, Target, WriteSession};

/// The connections of one thread to one follower. A write holds one for as long as it takes to cross the world.
const POOL: usize = 128;

/// What the client sends as one request.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Requests {
    /// Each id's command goes by itself
    Commands,
    /// The commands of one round that have the same owner go together, as in a cluster client's pipeline
    Pipelines,
}

pub struct StockCluster {
    pub liana: Liana,
    pub requests: Requests,
}

pub struct StockClient<'a> {
    /// Each follower's pool is a run of [`POOL`] of them.
    pipes: Pipes<Command>,
    routes: Routes,
    /// For each follower, the requests that wait for a connection. The lane's limit on flights bounds them.
    waiting: Vec<VecDeque<Request>>,
    requests: Requests,
    rounds: Rounds,
    answers: Answers,
    payloads: &'a Payloads,
}

#[derive(Default)]
struct Request {
    commands: ArrayVec<Command, MOST_READS>,
    bytes: Vec<u8>,
}

enum Command {
    Read(Part),
    Write(Flight),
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
        let slots = resp::call(self.liana.followers(region)?[0], &["CLUSTER", "SLOTS"], parse_slots)?;
        let mut followers: Vec<_> = slots.iter().map(|(address, _)| address.as_str()).collect();
        followers.sort_unstable();
        followers.dedup();
        let addresses = followers.iter().copied().map(resolve).collect::<Result<Vec<SocketAddr>, _>>()?;
        Ok(StockClient {
            pipes: Pipes::open(addresses.iter().flat_map(|&address| [address; POOL]))?,
            routes: Routes::new(&followers, &slots),
            waiting: followers.iter().map(|_| VecDeque::new()).collect(),
            requests: self.requests,
            rounds: Rounds::default(),
            answers: Answers::default(),
            payloads,
        })
    }

    fn sample(&self) -> BTreeMap<String, Option<Process>> {
        self.liana.sample()
    }
}

/// Each range, with its owner's address.
fn parse_slots(reply: &mut Reader) -> Parsed<Slots> {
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
            (Command::Read(earlier), Command::Read(part)) => earlier.flight == part.flight,
            _ => false,
        };
        if self.requests == Requests::Commands || !waiting.back().is_some_and(is_of_same_round) {
            waiting.push_back(Request::default());
        }
        let request = waiting.back_mut().expect("there is one now");
        request.commands.push(command);
        &mut request.bytes
    }

    /// Takes the reply to the pipe's first command, if all of it has come.
    fn take(&mut self, index: usize, replies: &mut impl Replies) -> Parsed<()> {
        let pipe = &mut self.pipes.all[index];
        let (command, bytes) = pipe.reply().ok_or(Unreadable::Incomplete)?;
        let mut reader = Reader::new(bytes);
        match command {
            Command::Write(flight) => replies.written(*flight, protocol::parse_write(&mut reader)?),
            Command::Read(part) => {
                let outcome = protocol::parse_reads(&mut reader, &mut self.answers)?;
                let connections = [u64::from(pipe.openings) << 32 | index as u64; MOST_READS];
                let reply = ReadReply { answers: &self.answers, bytes: &bytes[..reader.at], connections };
                self.rounds.add(*part, outcome.map(|()| reply), replies);
            }
        }
        pipe.consume(reader.at);
        Ok(())
    }
}

impl Client for StockClient<'_> {
    fn read(&mut self, flight: Flight, _route: usize, reads: &[Read], token: &[u8]) -> bool {
        self.rounds.begin(flight, 0, reads, token);
        for (first, id) in reads.iter().map(Read::subject).enumerate() {
            let mut places = Places::default();
            (0..reads.len()).filter(|&at| reads[at].subject() == id).for_each(|at| places.add(at));
            if places.iter().next() == Some(first) {
                let part: ArrayVec<_, MOST_READS> = places.iter().map(|at| reads[at]).collect();
                let command = Command::Read(self.rounds.assign(flight, places));
                protocol::encode_reads(self.queue(id, command), &part, token, None);
            }
        }
        true
    }

    fn write(&mut self, flight: Flight, write: Write, session: Option<WriteSession>) -> bool {
        let payloads = self.payloads;
        let out = self.queue(write.witness().subject(), Command::Write(flight));
        protocol::encode_write(out, write, session, payloads);
        true
    }

    fn send(&mut self) {
        for (pool, waiting) in self.pipes.all.chunks_mut(POOL).zip(&mut self.waiting) {
            let is_free = |pipe: &&mut Pipe<Command>| pipe.is_up() && pipe.in_flight() == 0;
            for pipe in pool.iter_mut().filter(is_free) {
                let Some(Request { commands, mut bytes }) = waiting.pop_front() else { break };
                // The first command takes all of the bytes along.
                commands.into_iter().for_each(|command| pipe.request(command).append(&mut bytes));
            }
        }
        self.pipes.send();
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pipes.wait(timeout)?;
        for index in 0..self.pipes.all.len() {
            loop {
                match self.take(index, replies) {
                    Ok(()) => {}
                    Err(Unreadable::Incomplete) => break,
                    Err(Unreadable::Malformed) => bail!(Unreadable::describe(self.pipes.all[index].unread())),
                }
            }
            while let Some(command) = self.pipes.all[index].lost() {
                match command {
                    Command::Read(part) => self.rounds.add(part, Err(Failure::Lost), replies),
                    Command::Write(flight) => replies.written(flight, Err(Failure::Lost)),
                }
            }
        }
        Ok(())
    }
}
