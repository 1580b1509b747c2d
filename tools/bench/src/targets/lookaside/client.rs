//! The application's side of look-aside: get, fill on a miss, and delete after a write.
//!
//! Everything that one turn needs goes out together: one `MGET` and one `MSET` for each Redis, and
//! one statement for each kind of miss.

use std::mem::take;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use slab::Slab;

use super::round::Round;
use super::sql::{self, Fetch};
use crate::graph::{Payloads, mix};
use crate::net::resp::{Command, Parsed, Reader, Unreadable};
use crate::net::{Pipes, postgres};
use crate::op::{Query, Read, Write};
use crate::targets::{Client, Flight, ReadReply, Replies, WriteReply, WriteSession};

/// Connections to PostgreSQL. Each is a process, which waits out one commit at a time.
const READERS: usize = 4;
const WRITERS: usize = 4;

/// A round's flight, and the place of a read in it.
type Slot = (Flight, usize);

enum Awaited {
    Get(Vec<Slot>),
    Set,
    /// A place in `invalidating`.
    Delete(usize),
    Start,
    Fetch(Fetch, Vec<Slot>),
    Write(Flight, Vec<u64>),
}

/// A committed write, which is acknowledged when its keys have been deleted.
struct Invalidating {
    flight: Flight,
    version: u64,
    keys_left: usize,
}

/// What replies have led to, and is yet to be sent.
#[derive(Default)]
struct Work {
    rounds: Vec<Round>,
    invalidating: Slab<Invalidating>,
    gets: Vec<(u64, Slot)>,
    sets: Vec<(u64, Vec<u8>)>,
    deletes: Vec<(u64, usize)>,
    fetches: [Vec<Slot>; 4],
}

pub struct LookAsideClient<'a> {
    /// One for each Redis, then PostgreSQL's readers, then its writers.
    pipes: Pipes<Awaited>,
    caches: usize,
    work: Work,
    payloads: &'a Payloads,
}

impl<'a> LookAsideClient<'a> {
    pub fn connect(
        redis: &[SocketAddr],
        database: SocketAddr,
        payloads: &'a Payloads,
    ) -> anyhow::Result<Self> {
        let mut pipes = Pipes::open(redis.iter().copied().chain([database; READERS + WRITERS]))?;
        ensure!(pipes.all.iter().all(|pipe| pipe.is_up()), "cannot connect to Redis and PostgreSQL");
        for pipe in &mut pipes.all[redis.len()..] {
            pipe.request(Awaited::Start);
            postgres::start(pipe.request(Awaited::Start), &sql::STATEMENTS);
        }
        Ok(LookAsideClient { pipes, caches: redis.len(), work: Work::default(), payloads })
    }

    fn idlest(&self, first: usize, count: usize) -> usize {
        (first..first + count).min_by_key(|&index| self.pipes.all[index].in_flight()).unwrap_or(first)
    }

    fn send_to_cache(&mut self, cache: usize) {
        let (pipe, work) = (&mut self.pipes.all[cache], &self.work);
        let here = |key: u64| mix(key, 1) as usize % self.caches == cache;
        let sets: Vec<_> = work.sets.iter().filter(|(key, _)| here(*key)).collect();
        if !sets.is_empty() {
            let mut command = Command::new(pipe.request(Awaited::Set), 1 + 2 * sets.len());
            sets.iter().fold(command.word("MSET"), |command, (key, blob)| {
                command.word(key.to_be_bytes()).word(blob)
            });
        }
        for &(key, write) in work.deletes.iter().filter(|(key, _)| here(*key)) {
            Command::new(pipe.request(Awaited::Delete(write)), 2).word("DEL").word(key.to_be_bytes());
        }
        let (keys, slots): (Vec<u64>, Vec<Slot>) =
            work.gets.iter().copied().filter(|(key, _)| here(*key)).unzip();
        if !keys.is_empty() {
            let mut command = Command::new(pipe.request(Awaited::Get(slots)), 1 + keys.len());
            keys.iter().map(|key| key.to_be_bytes()).fold(command.word("MGET"), Command::word);
        }
    }
}

impl Client for LookAsideClient<'_> {
    fn read(&mut self, flight: Flight, _: usize, reads: &[Read], _: &[u8]) -> bool {
        let rounds = &mut self.work.rounds;
        rounds.resize_with(rounds.len().max(flight + 1), Round::default);
        rounds[flight].begin(reads);
        self.work.gets.extend(reads.iter().enumerate().map(|(place, read)| (read.key(), (flight, place))));
        true
    }

    fn write(&mut self, flight: Flight, write: Write, _: Option<WriteSession>) -> bool {
        let (writer, mut request) = (self.idlest(self.caches + READERS, WRITERS), Vec::new());
        let stale = sql::encode_write(&mut request, write, self.payloads);
        self.pipes.all[writer].request(Awaited::Write(flight, stale)).append(&mut request);
        true
    }

    fn send(&mut self) {
        (0..self.caches).for_each(|cache| self.send_to_cache(cache));
        self.work.gets.clear();
        self.work.sets.clear();
        self.work.deletes.clear();
        for fetch in Fetch::ALL {
            // While every reader is busy, misses gather into a larger statement, which is cheaper.
            let reader = self.idlest(self.caches, READERS);
            let reader = &mut self.pipes.all[reader];
            if reader.in_flight() < Fetch::ALL.len() && !self.work.fetches[fetch as usize].is_empty() {
                let slots = take(&mut self.work.fetches[fetch as usize]);
                let reads: Vec<_> = slots.iter().map(|&slot| self.work.read_at(slot)).collect();
                fetch.encode(reader.request(Awaited::Fetch(fetch, slots)), &reads);
            }
        }
        self.pipes.send();
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pipes.wait(timeout)?;
        for (index, pipe) in self.pipes.all.iter_mut().enumerate() {
            ensure!(pipe.is_up(), "Redis or PostgreSQL closed a connection, or fell silent");
            while let Some((awaited, bytes)) = pipe.reply() {
                let handled = if index < self.caches {
                    self.work.cache_replied(awaited, bytes, replies)
                } else {
                    match postgres::parse(bytes) {
                        Ok(reply) => Ok(self.work.database_replied(awaited, reply, replies)?),
                        Err(unreadable) => Err(unreadable),
                    }
                };
                match handled {
                    Ok(length) => pipe.consume(length),
                    Err(Unreadable::Incomplete) => break,
                    Err(Unreadable::Malformed) => bail!(Unreadable::describe(bytes)),
                }
            }
        }
        Ok(())
    }
}

impl Work {
    fn read_at(&self, (flight, place): Slot) -> Read {
        self.rounds[flight].reads[place]
    }

    /// Returns the reply's length.
    fn cache_replied(
        &mut self,
        awaited: &Awaited,
        bytes: &[u8],
        replies: &mut impl Replies,
    ) -> Parsed<usize> {
        let mut reader = Reader::new(bytes);
        match awaited {
            Awaited::Get(slots) => {
                reader.array_of(slots.len() as u64)?;
                let blobs =
                    slots.iter().map(|_| if reader.nil()? { Ok(None) } else { reader.bulk().map(Some) });
                for (&slot, blob) in slots.iter().zip(blobs.collect::<Parsed<Vec<_>>>()?) {
                    match (blob, self.read_at(slot)) {
                        (Some(blob), _) => self.answer(slot, blob, true, replies),
                        (None, Read::Object(_)) => self.fetches[Fetch::Object as usize].push(slot),
                        (None, Read::List(..)) => self.fetches[Fetch::Head as usize].push(slot),
                    }
                }
            }
            &Awaited::Delete(write) => {
                reader.integer()?;
                self.invalidating[write].keys_left -= 1;
                if self.invalidating[write].keys_left == 0 {
                    let Invalidating { flight, version, .. } = self.invalidating.remove(write);
                    replies.written(flight, Ok(WriteReply { version, token: b"" }));
                }
            }
            _ => drop(reader.line()?),
        }
        Ok(reader.at)
    }

    fn database_replied(
        &mut self,
        awaited: &Awaited,
        reply: postgres::Reply,
        replies: &mut impl Replies,
    ) -> anyhow::Result<usize> {
        if let Some(error) = reply.error {
            bail!("PostgreSQL: {}", String::from_utf8_lossy(error).replace('\0', " "));
        }
        match awaited {
            Awaited::Fetch(fetch, slots) => {
                ensure!(slots.len() == reply.rows.len(), "PostgreSQL returned the wrong number of rows");
                for (&slot, blob) in slots.iter().zip(reply.rows) {
                    if fetch.is_cached() {
                        self.sets.push((self.read_at(slot).key(), blob.to_vec()));
                    }
                    self.answer(slot, blob, fetch.is_cached(), replies);
                }
            }
            Awaited::Write(flight, keys) => {
                let version =
                    reply.rows.first().and_then(|row| row.first_chunk()).context("a write found nothing")?;
                let (flight, version) = (*flight, u64::from_be_bytes(*version));
                let write = self.invalidating.insert(Invalidating { flight, version, keys_left: keys.len() });
                self.deletes.extend(keys.iter().map(|&key| (key, write)));
            }
            _ => {}
        }
        Ok(reply.length)
    }

    fn answer(
        &mut self,
        slot @ (flight, place): Slot,
        blob: &[u8],
        is_head: bool,
        replies: &mut impl Replies,
    ) {
        let round = &mut self.rounds[flight];
        if !round.answer(place, blob, is_head) {
            let one_link = matches!(round.reads[place], Read::List(_, Query::Link(_)));
            self.fetches[if one_link { Fetch::Link } else { Fetch::Stretch } as usize].push(slot);
        } else if round.unanswered == 0 {
            replies.read(
                flight,
                Ok(ReadReply {
                    answers: &round.answers,
                    bytes: &round.bytes,
                    connections: Default::default(),
                }),
            );
        }
    }
}
