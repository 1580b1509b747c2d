//! One thread's connections to the followers of a region.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use arrayvec::ArrayVec;
use liana_client::hedging::{Progress, TICK};
use liana_client::routing::Routes;

use super::hedger::Hedger;
use super::inbox::{self, Inbox};
use super::protocol;
use super::rounds::{Part, Places, Rounds};
use crate::graph::{Id, Payloads};
use crate::net::resp::{Parsed, Unreadable};
use crate::net::{Pipe, Pipes};
use crate::op::{MOST_READS, Read, Write};
use crate::targets::{Client, Failure, Flight, Hedges, ReadReply, Replies, WriteSession};

/// Without tickets, a write that crosses the world holds up those behind it. Writes then have about this many connections
/// in all, but within these bounds for each follower. With tickets they have one to each, as in the Rust client, except
/// in a bulk load.
const WRITE_CONNECTIONS: usize = 64;
const WRITE_CONNECTIONS_EACH: (usize, usize) = (2, 8);
/// While reads gather, replies are taken and writes are sent at least this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(1);
/// In bytes, for a guess at how many replies have come.
const SHORT_REPLY: usize = 256;

#[derive(Clone, Copy)]
pub struct Manner {
    /// To each follower.
    pub read_connections: usize,
    pub takes_tickets: bool,
    pub hedges: bool,
    pub is_loading: bool,
}

pub struct LianaClient<'a> {
    /// The first `readers` carry reads, and the others writes. Pipe `n` leads to follower `n % followers`.
    pipes: Pipes<Part>,
    readers: usize,
    followers: usize,
    /// When the reads that have gathered are next sent.
    next_send: Instant,
    is_gathering: bool,
    inbox: Inbox,
    reading: Reading,
    payloads: &'a Payloads,
}

/// What the replies to reads act on.
struct Reading {
    /// Without them, a whole round goes to any follower, as with a stock client.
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
        Manner { read_connections, takes_tickets, hedges, is_loading }: Manner,
        payloads: &'a Payloads,
    ) -> anyhow::Result<Self> {
        let (fewest, most) = WRITE_CONNECTIONS_EACH;
        let greeting = if takes_tickets { protocol::TAKE_TICKETS } else { b"" };
        let many_writers = (WRITE_CONNECTIONS / followers.len().max(1)).clamp(fewest, most);
        let writers = if takes_tickets && !is_loading { 1 } else { many_writers };
        let addresses = followers.iter().cycle().take(followers.len() * (read_connections + writers));
        let hedger = hedges.then(|| Hedger::new(followers.len()));
        Ok(LianaClient {
            pipes: Pipes::open_with(addresses.map(|&address| (address, greeting)))?,
            readers: followers.len() * read_connections,
            followers: followers.len(),
            next_send: Instant::now(),
            is_gathering: false,
            inbox: Inbox::new(takes_tickets),
            reading: Reading { routes, rounds: Rounds::default(), hedger, to_repeat: Vec::new() },
            payloads,
        })
    }

    /// The reads of a page share a random priority, as those of one `Session` do in the Rust client.
    fn priority(&self, lot: u64) -> Option<u64> {
        self.reading.routes.as_ref().map(|_| lot % u64::from(liana_client::PRIORITIES))
    }

    fn is_avoided(&self, follower: usize) -> bool {
        self.reading.hedger.as_ref().is_some_and(|hedger| hedger.monitor.advice(follower).avoid)
    }

    /// A pipe for reads that is up. It leads to `first` if that is healthy, and else to the id's next follower.
    fn reader_at(&self, first: usize, id: Id, route: usize) -> Option<usize> {
        let is_up = |&pipe: &usize| self.pipes.all[pipe].is_up();
        let preferred = route % self.readers / self.followers * self.followers + first;
        if is_up(&preferred) && !self.is_avoided(first) {
            return Some(preferred);
        }
        let routes = self.reading.routes.as_ref()?;
        let fitness = |follower| (!self.is_avoided(follower), routes.weight(follower, id.0));
        (0..self.readers).filter(is_up).max_by_key(|pipe| fitness(pipe % self.followers))
    }

    fn reader_for(&mut self, id: Id, route: usize) -> Option<usize> {
        let Some(routes) = &self.reading.routes else {
            let first = route % self.readers;
            return (first..self.readers).chain(0..first).find(|&pipe| self.pipes.all[pipe].is_up());
        };
        let first = routes.for_read(id.0, route);
        if let Some(hedger) = &mut self.reading.hedger {
            hedger.counts.ids += 1;
            hedger.counts.ids_moved += u64::from(hedger.monitor.advice(first).avoid);
        }
        self.reader_at(first, id, route)
    }

    /// The reads of one id stay together, so that they are of one version.
    fn split(&mut self, reads: &[Read], route: usize) -> Option<ArrayVec<(usize, Places), MOST_READS>> {
        let mut parts = ArrayVec::<(usize, Places), MOST_READS>::new();
        for (place, id) in reads.iter().map(Read::subject).enumerate() {
            let with_id = |places: Places| places.iter().any(|at| reads[at].subject() == id);
            let pipe = match parts.iter().find(|part| self.reading.routes.is_none() || with_id(part.1)) {
                Some(part) => part.0,
                None => self.reader_for(id, route)?,
            };
            match parts.iter_mut().find(|part| part.0 == pipe) {
                Some(part) => part.1.add(place),
                None => parts.push((pipe, Places::only(place))),
            }
        }
        Some(parts)
    }

    fn request(&mut self, pipe: usize, part: Part) {
        let lot = self.reading.rounds.round(part).route as u64 >> 16;
        let (priority, round) = (self.priority(lot), &*self.reading.rounds.round(part));
        let reads = part.places.iter().map(|place| &round.reads[place]);
        let out = self.pipes.all[pipe].request(part);
        protocol::encode_reads_maybe_fresh(out, reads, &round.token, priority, part.is_fresh);
    }

    /// The pipe to which a part should go again, by the id of its first read.
    fn reader_again(&mut self, part: Part, first: usize) -> Option<usize> {
        let round = self.reading.rounds.round(part);
        let (id, route) = (round.reads[part.places.iter().next()?].subject(), round.route);
        self.reader_at(first, id, route)
    }

    fn readers_of(&self, follower: usize) -> impl Iterator<Item = usize> + use<> {
        (follower..self.readers).step_by(self.followers)
    }

    /// Gives the monitor its tick if one is due, and follows its advice.
    fn watch_followers(&mut self) {
        let now = Instant::now();
        let Some(hedger) = self.reading.hedger.as_mut().filter(|hedger| now >= hedger.next_tick) else {
            return;
        };
        hedger.next_tick = now + TICK;
        hedger.monitor.tick(|follower| {
            let mut progress = Progress { overloaded: hedger.overloaded[follower], ..Progress::default() };
            for pipe in self.pipes.all[follower..self.readers].iter().step_by(self.followers) {
                progress.sent += pipe.sent;
                progress.replied += pipe.replied();
                progress.is_awaited |= pipe.awaited().next().is_some();
            }
            progress
        });
        let advice: Vec<_> = (0..self.followers).map(|follower| hedger.monitor.advice(follower)).collect();
        for (follower, advice) in advice.into_iter().enumerate() {
            if advice.hedge {
                self.hedge_reads_at(follower);
            }
            if advice.ping
                && let Some(pipe) = self.readers_of(follower).find(|&pipe| self.pipes.all[pipe].is_up())
            {
                self.pipes.all[pipe].request(Part::default()).extend(protocol::PING);
            }
        }
    }

    fn hedge_reads_at(&mut self, follower: usize) {
        let waiting: Vec<_> =
            self.readers_of(follower).flat_map(|pipe| self.pipes.all[pipe].awaited()).copied().collect();
        for part in waiting {
            if part.is_fresh || !self.reading.rounds.is_awaited(part) {
                continue;
            }
            let places = self.reading.rounds.places_of_command(part);
            let second = self.reader_again(Part { places, ..part }, follower);
            let Some(pipe) = second.filter(|pipe| !self.is_avoided(pipe % self.followers)) else { return };
            let Some(hedger) = &mut self.reading.hedger else { return };
            if !hedger.budget.try_hedge(places.len()) {
                return;
            }
            hedger.counts.hedged += places.len() as u64;
            let hedge = self.reading.rounds.assign(part.flight, places);
            self.request(pipe, hedge);
        }
    }
}

impl Reading {
    fn take(
        &mut self,
        part: Part,
        reply: Result<ReadReply, Failure>,
        follower: usize,
        replies: &mut impl Replies,
    ) {
        if let (Some(hedger), Err(Failure::Refused(message))) = (&mut self.hedger, &reply) {
            hedger.overloaded[follower] += u64::from(message.starts_with(b"OVERLOADED"));
        }
        if !self.rounds.is_awaited(part) {
            return;
        }
        if let (Some(hedger), Some(routes), Ok(reply)) = (&mut self.hedger, &self.routes, &reply)
            && let Err(older) =
                hedger.admit(self.rounds.round(part), part, reply.answers, follower as u16, routes)
        {
            let places = self.rounds.places_of_command(part);
            let is_fresh = hedger.note_discard(self.rounds.round(part), places);
            let again = Part { is_fresh, ..self.rounds.assign(part.flight, places) };
            return self.to_repeat.push((again, older.follower.into()));
        }
        self.rounds.add(part, reply, replies);
    }
}

impl Client for LianaClient<'_> {
    fn read(&mut self, flight: Flight, route: usize, reads: &[Read], token: &[u8]) -> bool {
        let Some(parts) = self.split(reads, route) else { return false };
        if let Some(hedger) = &mut self.reading.hedger {
            hedger.budget.note_reads(reads.len());
            hedger.counts.reads += reads.len() as u64;
        }
        self.reading.rounds.begin(flight, route, reads, token);
        for (pipe, places) in parts {
            let part = self.reading.rounds.assign(flight, places);
            self.request(pipe, part);
        }
        true
    }

    fn write(&mut self, flight: Flight, write: Write, session: Option<WriteSession>) -> bool {
        let owner = self.reading.routes.as_ref().map(|routes| routes.owner(write.witness().subject().0));
        let fitness = |&pipe: &usize| {
            let follower = pipe % self.followers;
            (!self.is_avoided(follower), owner == Some(follower), Reverse(self.pipes.all[pipe].in_flight()))
        };
        let writers = (self.readers..self.pipes.all.len()).filter(|&pipe| self.pipes.all[pipe].is_up());
        let Some(pipe) = writers.max_by_key(fitness) else { return false };
        let out = self.pipes.all[pipe].request(Part { flight, ..Part::default() });
        protocol::encode_write(out, write, session, self.payloads);
        true
    }

    fn send(&mut self) {
        let now = Instant::now();
        if now < self.next_send {
            return self.pipes.send_but(self.readers);
        }
        let Reading { routes, rounds, .. } = &self.reading;
        let period = routes.as_ref().map_or(Duration::ZERO, |routes| routes.gather_for(rounds.in_flight));
        self.is_gathering = !period.is_zero();
        let next_send = self.next_send + period;
        self.next_send = if next_send > now { next_send } else { now + period };
        self.pipes.send();
    }

    /// While reads gather, nothing that a reply or a new render leads to could be sent before the next packet is due.
    fn await_work(&mut self, until_next_render: Duration) {
        if self.pipes.has_backlog() {
            return;
        }
        if self.is_gathering {
            thread::sleep(self.next_send.saturating_duration_since(Instant::now()).min(LONGEST_SLEEP));
        } else if !until_next_render.is_zero() {
            self.pipes.await_event(until_next_render.min(TICK));
        }
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pipes.wait(timeout)?;
        let (readers, writers) = self.pipes.all.split_at_mut(self.readers);
        for (index, pipe) in readers.iter_mut().enumerate() {
            let (connection, follower) =
                (u64::from(pipe.openings) << 32 | index as u64, index % self.followers);
            if let Some(hedger) = &self.reading.hedger {
                let answered = pipe.waiting().take(pipe.unread().len() / SHORT_REPLY);
                hedger.versions.prefetch(answered.flat_map(|part| self.reading.rounds.keys(part)));
            }
            take_all(pipe, |pipe| {
                let deliver = |part, reply: Result<ReadReply, Failure>| {
                    self.reading.take(part, reply, follower, replies)
                };
                self.inbox.take_read(pipe, connection, deliver)
            })?;
            while let Some(part) = pipe.lost() {
                self.reading.take(part, Err(Failure::Lost), follower, replies);
            }
        }
        for pipe in writers {
            take_all(pipe, |pipe| inbox::take_written(pipe, replies))?;
            while let Some(write) = pipe.lost() {
                replies.written(write.flight, Err(Failure::Lost));
            }
        }
        while let Some((part, follower)) = self.reading.to_repeat.pop() {
            match self.reader_again(part, follower) {
                Some(pipe) => self.request(pipe, part),
                None => self.reading.take(part, Err(Failure::Lost), follower, replies),
            }
        }
        self.watch_followers();
        Ok(())
    }

    fn hedges(&self) -> Hedges {
        self.reading.hedger.as_ref().map(|hedger| hedger.counts).unwrap_or_default()
    }
}

fn take_all(
    pipe: &mut Pipe<Part>,
    mut take: impl FnMut(&mut Pipe<Part>) -> Parsed<()>,
) -> anyhow::Result<()> {
    loop {
        match take(pipe) {
            Ok(()) => {}
            Err(Unreadable::Incomplete) => return Ok(()),
            Err(Unreadable::Malformed) => bail!(Unreadable::describe(pipe.unread())),
        }
    }
}
