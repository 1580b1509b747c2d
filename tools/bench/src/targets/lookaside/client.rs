//! The application's side of look-aside: get, fill on a miss, and delete after a write.
//!
//! The work of one iteration is sent together: one `MGET` and one `MSET` for each Redis, and one statement for each
//! kind of miss.

use std::mem::take;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use liana_protocol::resp::{CommandWriter, Parsed, ReplyReader, Unreadable};
use slab::Slab;

use super::round::Round;
use super::sql::{self, Fetch};
use crate::graph::{Payloads, mix};
use crate::net::{ConnectionPool, postgres};
use crate::op::{Query, Read, Write};
use crate::targets::{Client, ReadReply, Replies, RequestId, WriteReply, WriteSession};

/// Connections to PostgreSQL. Each is served by one process, which waits for one commit at a time.
const READERS: usize = 4;
const WRITERS: usize = 4;

/// Identifies a read by its round and its index in that round.
type ReadId = (RequestId, usize);

enum PendingRequest {
    Get(Vec<ReadId>),
    Set,
    /// Holds a key of `invalidating`.
    Delete(usize),
    Start,
    Fetch(Fetch, Vec<ReadId>),
    Write(RequestId, Vec<u64>),
}

/// A committed write, which is acknowledged when its keys have been deleted.
struct Invalidating {
    request_id: RequestId,
    version: u64,
    keys_left: usize,
}

/// The rounds and writes in progress, and the commands that are yet to be sent for them.
#[derive(Default)]
struct Work {
    rounds: Vec<Round>,
    invalidating: Slab<Invalidating>,
    gets: Vec<(u64, ReadId)>,
    sets: Vec<(u64, Vec<u8>)>,
    deletes: Vec<(u64, usize)>,
    fetches: [Vec<ReadId>; 4],
}

pub struct LookAsideClient<'a> {
    /// One connection to each Redis, then the connections that read from PostgreSQL, and then those that write to it.
    pool: ConnectionPool<PendingRequest>,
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
        let mut pool = ConnectionPool::open(redis.iter().copied().chain([database; READERS + WRITERS]))?;
        ensure!(
            pool.all.iter().all(|connection| connection.is_up()),
            "cannot connect to Redis and PostgreSQL"
        );
        for connection in &mut pool.all[redis.len()..] {
            connection.request(PendingRequest::Start);
            postgres::start(connection.request(PendingRequest::Start), &sql::STATEMENTS);
        }
        Ok(LookAsideClient { pool, caches: redis.len(), work: Work::default(), payloads })
    }

    fn least_busy(&self, first: usize, count: usize) -> usize {
        (first..first + count).min_by_key(|&index| self.pool.all[index].in_flight()).unwrap_or(first)
    }

    fn send_to_cache(&mut self, cache: usize) {
        let connection = &mut self.pool.all[cache];
        let work = &self.work;
        let here = |key: u64| mix(key, 1) as usize % self.caches == cache;
        let sets: Vec<_> = work.sets.iter().filter(|(key, _)| here(*key)).collect();
        if !sets.is_empty() {
            let mut command = CommandWriter::new(connection.request(PendingRequest::Set), 1 + 2 * sets.len());
            sets.iter().fold(command.word("MSET"), |command, (key, blob)| {
                command.word(key.to_be_bytes()).word(blob)
            });
        }
        for &(key, write) in work.deletes.iter().filter(|(key, _)| here(*key)) {
            CommandWriter::new(connection.request(PendingRequest::Delete(write)), 2)
                .word("DEL")
                .word(key.to_be_bytes());
        }
        let (keys, read_ids): (Vec<u64>, Vec<ReadId>) =
            work.gets.iter().copied().filter(|(key, _)| here(*key)).unzip();
        if !keys.is_empty() {
            let mut command =
                CommandWriter::new(connection.request(PendingRequest::Get(read_ids)), 1 + keys.len());
            keys.iter().map(|key| key.to_be_bytes()).fold(command.word("MGET"), CommandWriter::word);
        }
    }
}

impl Client for LookAsideClient<'_> {
    fn read(&mut self, request_id: RequestId, _: usize, reads: &[Read], _: &[u8]) -> bool {
        let rounds = &mut self.work.rounds;
        rounds.resize_with(rounds.len().max(request_id + 1), Round::default);
        rounds[request_id].begin(reads);
        self.work
            .gets
            .extend(reads.iter().enumerate().map(|(index, read)| (read.key(), (request_id, index))));
        true
    }

    fn write(&mut self, request_id: RequestId, write: Write, _: Option<WriteSession>) -> bool {
        let writer = self.least_busy(self.caches + READERS, WRITERS);
        let mut request = Vec::new();
        let stale = sql::encode_write(&mut request, write, self.payloads);
        self.pool.all[writer].request(PendingRequest::Write(request_id, stale)).append(&mut request);
        true
    }

    fn send(&mut self) {
        (0..self.caches).for_each(|cache| self.send_to_cache(cache));
        self.work.gets.clear();
        self.work.sets.clear();
        self.work.deletes.clear();
        for fetch in Fetch::ALL {
            // While every reader is busy, misses gather into a larger statement, which is cheaper.
            let reader = self.least_busy(self.caches, READERS);
            let reader = &mut self.pool.all[reader];
            if reader.in_flight() < Fetch::ALL.len() && !self.work.fetches[fetch as usize].is_empty() {
                let read_ids = take(&mut self.work.fetches[fetch as usize]);
                let reads: Vec<_> = read_ids.iter().map(|&read_id| self.work.read_at(read_id)).collect();
                fetch.encode(reader.request(PendingRequest::Fetch(fetch, read_ids)), &reads);
            }
        }
        self.pool.send();
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pool.wait(timeout)?;
        for (index, connection) in self.pool.all.iter_mut().enumerate() {
            ensure!(connection.is_up(), "Redis or PostgreSQL closed a connection, or fell silent");
            while let Some((awaited, bytes)) = connection.reply() {
                let handled = if index < self.caches {
                    self.work.cache_replied(awaited, bytes, replies)
                } else {
                    match postgres::parse(bytes) {
                        Ok(reply) => Ok(self.work.database_replied(awaited, reply, replies)?),
                        Err(unreadable) => Err(unreadable),
                    }
                };
                match handled {
                    Ok(length) => connection.consume(length),
                    Err(Unreadable::Incomplete) => break,
                    Err(Unreadable::Malformed) => bail!(Unreadable::describe(bytes)),
                }
            }
        }
        Ok(())
    }
}

impl Work {
    fn read_at(&self, (request_id, index): ReadId) -> Read {
        self.rounds[request_id].reads[index]
    }

    /// Handles one reply from Redis, and returns its length.
    fn cache_replied(
        &mut self,
        awaited: &PendingRequest,
        bytes: &[u8],
        replies: &mut impl Replies,
    ) -> Parsed<usize> {
        let mut reader = ReplyReader::new(bytes);
        match awaited {
            PendingRequest::Get(read_ids) => {
                reader.array_of(read_ids.len() as u64)?;
                let blobs =
                    read_ids.iter().map(|_| if reader.nil()? { Ok(None) } else { reader.bulk().map(Some) });
                for (&read_id, blob) in read_ids.iter().zip(blobs.collect::<Parsed<Vec<_>>>()?) {
                    match (blob, self.read_at(read_id)) {
                        (Some(blob), _) => self.answer(read_id, blob, true, replies),
                        (None, Read::Object(_)) => self.fetches[Fetch::Object as usize].push(read_id),
                        (None, Read::List(..)) => self.fetches[Fetch::Head as usize].push(read_id),
                    }
                }
            }
            &PendingRequest::Delete(write) => {
                reader.integer()?;
                self.invalidating[write].keys_left -= 1;
                if self.invalidating[write].keys_left == 0 {
                    let Invalidating { request_id, version, .. } = self.invalidating.remove(write);
                    replies.written(request_id, Ok(WriteReply { version, token: b"" }));
                }
            }
            _ => drop(reader.line()?),
        }
        Ok(reader.consumed())
    }

    fn database_replied(
        &mut self,
        awaited: &PendingRequest,
        reply: postgres::Reply,
        replies: &mut impl Replies,
    ) -> anyhow::Result<usize> {
        if let Some(error) = reply.error {
            bail!("PostgreSQL: {}", String::from_utf8_lossy(error).replace('\0', " "));
        }
        match awaited {
            PendingRequest::Fetch(fetch, read_ids) => {
                ensure!(read_ids.len() == reply.rows.len(), "PostgreSQL returned the wrong number of rows");
                for (&read_id, blob) in read_ids.iter().zip(reply.rows) {
                    if fetch.is_cached() {
                        self.sets.push((self.read_at(read_id).key(), blob.to_vec()));
                    }
                    self.answer(read_id, blob, fetch.is_cached(), replies);
                }
            }
            PendingRequest::Write(request_id, keys) => {
                let version =
                    reply.rows.first().and_then(|row| row.first_chunk()).context("a write found nothing")?;
                let (request_id, version) = (*request_id, u64::from_be_bytes(*version));
                let write =
                    self.invalidating.insert(Invalidating { request_id, version, keys_left: keys.len() });
                self.deletes.extend(keys.iter().map(|&key| (key, write)));
            }
            _ => {}
        }
        Ok(reply.length)
    }

    fn answer(
        &mut self,
        read_id @ (request_id, index): ReadId,
        blob: &[u8],
        is_head: bool,
        replies: &mut impl Replies,
    ) {
        let round = &mut self.rounds[request_id];
        if !round.answer(index, blob, is_head) {
            let one_link = matches!(round.reads[index], Read::List(_, Query::Link(_)));
            self.fetches[if one_link { Fetch::Link } else { Fetch::Range } as usize].push(read_id);
        } else if round.unanswered == 0 {
            replies.read(
                request_id,
                Ok(ReadReply {
                    answers: &round.answers,
                    bytes: &round.bytes,
                    connection_ids: Default::default(),
                }),
            );
        }
    }
}
