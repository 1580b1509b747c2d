//! One thread's connections to the followers of a region.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::bail;
use arrayvec::ArrayVec;
use liana_client::routing::Routes;

use super::gathering::{Part, Places};
use super::inbox::Inbox;
use super::protocol;
use crate::graph::{Id, Payloads};
use crate::net::resp::{Parsed, Reader, Unreadable};
use crate::net::{Pipe, Pipes};
use crate::op::{MOST_READS, Read, Write};
use crate::targets::{Client, Failure, Flight, Replies, WriteSession};

/// Replies come in order, so a write that crosses the world holds up those behind it. Writes
/// therefore have connections of their own, about this many in all, but within these bounds for each follower.
const WRITE_CONNECTIONS: usize = 64;
const WRITE_CONNECTIONS_EACH: (usize, usize) = (2, 8);

pub struct LianaClient<'a> {
    /// The first `readers` carry reads, and the others writes. Pipe `n` leads to follower `n % followers`.
    pipes: Pipes<Part>,
    readers: usize,
    followers: usize,
    /// Without them, a whole round goes to any follower, as with a stock client.
    routes: Option<Routes>,
    /// When the reads that have gathered are next sent.
    next_send: Instant,
    inbox: Inbox,
    payloads: &'a Payloads,
}

impl<'a> LianaClient<'a> {
    pub fn connect(
        followers: &[SocketAddr],
        each: usize,
        routes: Option<Routes>,
        in_order: bool,
        payloads: &'a Payloads,
    ) -> anyhow::Result<Self> {
        let takes_tickets = routes.is_some() && !in_order;
        let greeting = if takes_tickets { protocol::TAKE_TICKETS } else { b"" };
        let (fewest, most) = WRITE_CONNECTIONS_EACH;
        let writers = (WRITE_CONNECTIONS / followers.len().max(1)).clamp(fewest, most);
        let addresses = followers.iter().copied().cycle().take(followers.len() * (each + writers));
        let greetings =
            std::iter::repeat_n(greeting, followers.len() * each).chain(std::iter::repeat(&b""[..]));
        Ok(LianaClient {
            pipes: Pipes::open_with(addresses.zip(greetings))?,
            readers: followers.len() * each,
            followers: followers.len(),
            routes,
            next_send: Instant::now(),
            inbox: Inbox::new(takes_tickets),
            payloads,
        })
    }

    /// An app that routes also gives each page a priority by lot, so that overload costs whole pages.
    fn priority(&self, lot: u64) -> Option<u64> {
        self.routes.as_ref().map(|_| lot % u64::from(liana_client::PRIORITIES))
    }

    /// A pipe for reads that is up.
    fn reader_for(&self, id: Id, route: usize) -> Option<usize> {
        let (first, is_up) = (route % self.readers, |&pipe: &usize| self.pipes.all[pipe].is_up());
        let Some(routes) = &self.routes else { return (first..self.readers).chain(0..first).find(is_up) };
        let row = first - first % self.followers;
        Some(row + routes.for_read(id.0, route)).filter(is_up).or_else(|| {
            (0..self.readers).filter(is_up).max_by_key(|pipe| routes.weight(pipe % self.followers, id.0))
        })
    }

    /// The reads of one id stay together, so that they are of one version.
    fn split(&self, reads: &[Read], route: usize) -> Option<ArrayVec<(usize, Places), MOST_READS>> {
        let mut parts = ArrayVec::<(usize, Places), MOST_READS>::new();
        for (place, id) in (0..).zip(reads.iter().map(Read::subject)) {
            let with_id = |places: &Places| places.iter().any(|&at| reads[usize::from(at)].subject() == id);
            let pipe = match parts.iter().find(|part| self.routes.is_none() || with_id(&part.1)) {
                Some(part) => part.0,
                None => self.reader_for(id, route)?,
            };
            match parts.iter_mut().find(|part| part.0 == pipe) {
                Some(part) => part.1.push(place),
                None => parts.push((pipe, Places::from_iter([place]))),
            }
        }
        Some(parts)
    }
}

impl Client for LianaClient<'_> {
    fn read(&mut self, flight: Flight, route: usize, reads: &[Read], token: &[u8]) -> bool {
        let Some(parts) = self.split(reads, route) else { return false };
        let priority = self.priority(route as u64 >> 16);
        if let [(pipe, _)] = parts[..] {
            protocol::encode_reads(
                self.pipes.all[pipe].request(Part { flight, places: Places::new() }),
                reads,
                token,
                priority,
            );
            return true;
        }
        self.inbox.gatherings.begin(flight, reads.len());
        for (pipe, places) in parts {
            let part: ArrayVec<_, MOST_READS> = places.iter().map(|&at| reads[usize::from(at)]).collect();
            protocol::encode_reads(
                self.pipes.all[pipe].request(Part { flight, places }),
                &part,
                token,
                priority,
            );
        }
        true
    }

    fn write(&mut self, flight: Flight, write: Write, session: Option<WriteSession>) -> bool {
        let owner = self.routes.as_ref().map(|routes| routes.owner(write.witness().subject().0));
        let priority = session.and_then(|session| self.priority(session.once));
        let writers = self.pipes.all[self.readers..].iter_mut().enumerate().filter(|(_, pipe)| pipe.is_up());
        let elsewhere = |index| owner.is_some_and(|owner| index % self.followers != owner);
        let pipe = writers.min_by_key(|(index, pipe)| (elsewhere(*index), pipe.in_flight()));
        let out = pipe.map(|(_, pipe)| pipe.request(Part { flight, places: Places::new() }));
        out.map(|out| protocol::encode_write(out, write, session, priority, self.payloads)).is_some()
    }

    fn send(&mut self) {
        let now = Instant::now();
        if now < self.next_send {
            return self.pipes.send_but(self.readers);
        }
        let period = self.routes.as_ref().map_or(Duration::ZERO, Routes::gather_for);
        self.next_send = now.max(self.next_send + period);
        self.pipes.send();
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pipes.wait(timeout)?;
        let (readers, writers) = self.pipes.all.split_at_mut(self.readers);
        for (index, pipe) in readers.iter_mut().enumerate() {
            let connection = u64::from(pipe.openings) << 32 | index as u64;
            take_all(pipe, |pipe| self.inbox.take(pipe, connection, replies))?;
            while let Some(part) = pipe.lost() {
                self.inbox.gatherings.add(&part, Err(Failure::Lost), replies);
            }
        }
        for pipe in writers {
            take_all(pipe, |pipe| take_written(pipe, replies))?;
            while let Some(write) = pipe.lost() {
                replies.written(write.flight, Err(Failure::Lost));
            }
        }
        Ok(())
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

fn take_written(pipe: &mut Pipe<Part>, replies: &mut impl Replies) -> Parsed<()> {
    let (write, bytes) = pipe.reply().ok_or(Unreadable::Incomplete)?;
    let mut reader = Reader::new(bytes);
    replies.written(write.flight, protocol::parse_write(&mut reader)?);
    pipe.consume(reader.at);
    Ok(())
}
