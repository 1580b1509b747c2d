//! Liana as a stock Redis Cluster client drives it.
//!
//! Such a client has a pool of connections to each follower's cluster port, and each connection carries one command at a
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

pub struct StockCluster(pub Liana);

pub struct StockClient<'a> {
    /// Each follower's pool is a run of [`POOL`] of them.
    pipes: Pipes<Request>,
    routes: Routes,
    /// For each follower, the commands that wait for a connection. The lane's limit on flights bounds them.
    waiting: Vec<VecDeque<(Request, Vec<u8>)>>,
    rounds: Rounds,
    answers: Answers,
    payloads: &'a Payloads,
}

enum Request {
    Read(Part),
    Write(Flight),
}

impl Target for StockCluster {
    type Client<'a> = StockClient<'a>;
    const CONSISTENT: bool = true;

    fn regions(&self) -> Vec<String> {
        self.0.regions()
    }

    fn prepare(&self) -> anyhow::Result<()> {
        self.0.prepare()
    }

    fn settle(&self) -> anyhow::Result<()> {
        self.0.settle()
    }

    fn connect<'a>(&self, region: &str, payloads: &'a Payloads) -> anyhow::Result<StockClient<'a>> {
        let slots = resp::call(self.0.followers(region)?[0], &["CLUSTER", "SLOTS"], parse_slots)?;
        let mut followers: Vec<_> = slots.iter().map(|(address, _)| address.as_str()).collect();
        followers.sort_unstable();
        followers.dedup();
        let addresses = followers.iter().copied().map(resolve).collect::<Result<Vec<SocketAddr>, _>>()?;
        Ok(StockClient {
            pipes: Pipes::open(addresses.iter().flat_map(|&address| [address; POOL]))?,
            routes: Routes::new(&followers, &slots),
            waiting: followers.iter().map(|_| VecDeque::new()).collect(),
            rounds: Rounds::default(),
            answers: Answers::default(),
            payloads,
        })
    }

    fn sample(&self) -> BTreeMap<String, Option<Process>> {
        self.0.sample()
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
    fn queue(&mut self, id: Id, request: Request, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut command = Vec::with_capacity(256);
        encode(&mut command);
        self.waiting[self.routes.owner(id.0)].push_back((request, command));
    }

    /// Takes the reply to the pipe's command, if all of it has come.
    fn take(&mut self, index: usize, replies: &mut impl Replies) -> Parsed<()> {
        let pipe = &mut self.pipes.all[index];
        let (request, bytes) = pipe.reply().ok_or(Unreadable::Incomplete)?;
        let mut reader = Reader::new(bytes);
        match request {
            Request::Write(flight) => replies.written(*flight, protocol::parse_write(&mut reader)?),
            Request::Read(part) => {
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
                let request = Request::Read(self.rounds.assign(flight, places));
                self.queue(id, request, |out| protocol::encode_reads(out, &part, token, None));
            }
        }
        true
    }

    fn write(&mut self, flight: Flight, write: Write, session: Option<WriteSession>) -> bool {
        let payloads = self.payloads;
        let encode = |out: &mut Vec<u8>| protocol::encode_write(out, write, session, None, payloads);
        self.queue(write.witness().subject(), Request::Write(flight), encode);
        true
    }

    fn send(&mut self) {
        for (pool, waiting) in self.pipes.all.chunks_mut(POOL).zip(&mut self.waiting) {
            let is_free = |pipe: &&mut Pipe<Request>| pipe.is_up() && pipe.in_flight() == 0;
            for pipe in pool.iter_mut().filter(is_free) {
                let Some((request, command)) = waiting.pop_front() else { break };
                pipe.request(request).extend(command);
            }
        }
        self.pipes.send();
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pipes.wait(timeout)?;
        for index in 0..self.pipes.all.len() {
            if self.take(index, replies) == Err(Unreadable::Malformed) {
                bail!(Unreadable::describe(self.pipes.all[index].unread()));
            }
            match self.pipes.all[index].lost() {
                Some(Request::Read(part)) => self.rounds.add(part, Err(Failure::Lost), replies),
                Some(Request::Write(flight)) => replies.written(flight, Err(Failure::Lost)),
                None => {}
            }
        }
        Ok(())
    }
}
