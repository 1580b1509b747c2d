//! One thread of the celebrity benchmark, which spreads its requests evenly over a region's followers.

use std::net::SocketAddr;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use liana_protocol::resp::{Parsed, ReplyReader, Unreadable};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::post::Post;
use crate::check::WrongAnswer;
use crate::drive::{Pace, Schedule, unix_time};
use crate::net::ConnectionPool;
use crate::op::Answers;
use crate::report::Stats;
use crate::targets::liana::protocol;
use crate::targets::{Failure, WriteSession};

/// The period of the thread's loop. With hundreds of followers, a shorter period would leave one command in each
/// packet.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// How long to wait for the last answers.
const DRAIN: Duration = Duration::from_secs(7);

/// Renders, likes and link checks a second. Each kind has its own connection to each follower.
pub type Rates = [f64; KINDS];

// The indexes of the kinds in `Rates`.
const RENDERS: usize = 0;
const LIKES: usize = 1;
const KINDS: usize = 3;

#[derive(Clone, Copy)]
enum Operation {
    Render,
    Like,
    LinkCheck { liked: bool },
}

#[derive(Clone, Copy)]
struct Request {
    operation: Operation,
    due: Duration,
    sent: Duration,
}

#[derive(Default)]
pub struct CelebrityStats {
    /// The renders, with the likes as their writes.
    pub renders: Stats,
    pub link_checks: Stats,
    /// The link checks whose right answer was "no".
    pub absent_links: u64,
}

impl CelebrityStats {
    pub fn add(&mut self, other: &CelebrityStats) {
        self.renders.add(&other.renders);
        self.link_checks.add(&other.link_checks);
        self.absent_links += other.absent_links;
    }
}

pub struct CelebrityWorker<'a> {
    post: &'a Post,
    pool: ConnectionPool<Request>,
    followers: usize,
}

/// Checks and counts replies.
struct ReplyChecker<'a> {
    post: &'a Post,
    window: Range<Duration>,
    answers: Answers,
    /// The list's version and count, as each connection last showed them.
    states: Vec<(u64, u64)>,
    totals: CelebrityStats,
}

impl<'a> CelebrityWorker<'a> {
    pub fn connect(post: &'a Post, followers: &[SocketAddr]) -> anyhow::Result<CelebrityWorker<'a>> {
        Ok(CelebrityWorker {
            post,
            pool: ConnectionPool::open(followers.repeat(KINDS).into_iter())?,
            followers: followers.len(),
        })
    }

    pub fn run(
        mut self,
        origin: Instant,
        rates: Rates,
        window: Range<Duration>,
    ) -> anyhow::Result<CelebrityStats> {
        let mut rng = SmallRng::from_os_rng();
        let end = window.end;
        let mut schedules = rates.map(|rate| (rate > 0.0).then(|| Schedule::new(Pace::Open(rate), end)));
        let answers = Answers::default();
        let states = vec![(0, 0); self.pool.all.len()];
        let mut checker =
            ReplyChecker { post: self.post, window, answers, states, totals: CelebrityStats::default() };
        loop {
            let now = origin.elapsed();
            for (kind, schedule) in schedules.iter_mut().enumerate() {
                while let Some(due) = schedule.as_mut().and_then(|schedule| schedule.due(now, 0, &mut rng)) {
                    if kind == LIKES && checker.window.contains(&due) {
                        checker.totals.renders.writes += 1;
                    }
                    self.offer(kind, due, now, &mut rng);
                }
            }
            self.pool.send();
            thread::sleep((now + BATCH_INTERVAL).saturating_sub(origin.elapsed()));
            self.receive(origin, &mut checker)?;
            if now >= end + DRAIN {
                self.pool.all.iter_mut().for_each(|connection| connection.close());
                self.receive(origin, &mut checker)?;
            }
            if now >= end && self.pool.all.iter().all(|connection| connection.in_flight() == 0) {
                return Ok(checker.totals);
            }
        }
    }

    fn offer(&mut self, kind: usize, due: Duration, sent: Duration, rng: &mut SmallRng) {
        let connection = &mut self.pool.all[kind * self.followers + rng.random_range(0..self.followers)];
        let request = |operation| Request { operation, due, sent };
        match kind {
            RENDERS => protocol::encode_reads(
                connection.request(request(Operation::Render)),
                &self.post.render(),
                b"",
                None,
            ),
            LIKES => {
                let like = self.post.like(rng.random(), unix_time().as_millis() as u64);
                let session = Some(WriteSession { token: b"", once: rng.random() });
                protocol::encode_write(
                    connection.request(request(Operation::Like)),
                    like,
                    session,
                    &self.post.payloads,
                )
            }
            _ => {
                let (read, liked) = self.post.link_check(rng.random());
                protocol::encode_reads(
                    connection.request(request(Operation::LinkCheck { liked })),
                    &[read],
                    b"",
                    None,
                )
            }
        }
    }

    fn receive(&mut self, origin: Instant, checker: &mut ReplyChecker) -> anyhow::Result<()> {
        self.pool.wait(Duration::ZERO)?;
        for (index, connection) in self.pool.all.iter_mut().enumerate() {
            let now = origin.elapsed();
            while let Some((&request, bytes)) = connection.reply() {
                let mut reader = ReplyReader::new(bytes);
                match checker.reply(index, request, &mut reader, now) {
                    Ok(()) => connection.consume(reader.consumed()),
                    Err(Unreadable::Incomplete) => break,
                    Err(Unreadable::Malformed) => bail!(Unreadable::describe(bytes)),
                }
            }
            while let Some(request) = connection.lost() {
                checker.count(request, Err(Failure::Lost));
            }
        }
        Ok(())
    }
}

impl ReplyChecker<'_> {
    fn reply(
        &mut self,
        connection: usize,
        request: Request,
        reader: &mut ReplyReader,
        now: Duration,
    ) -> Parsed<()> {
        let outcome = match request.operation {
            Operation::Like => {
                protocol::parse_write(reader)?.map(|reply| self.post.acknowledge(now, reply.version))
            }
            _ => protocol::parse_reads(reader, &mut self.answers)?.and_then(|()| {
                self.check(connection, request, reader.bytes()).map_err(|wrong| {
                    self.stats(request).record_wrong(|| wrong.to_string());
                    Failure::Refused(b"an answer was wrong")
                })
            }),
        };
        self.count(request, outcome.map(|()| now - request.due));
        Ok(())
    }

    fn check(&mut self, connection: usize, request: Request, bytes: &[u8]) -> Result<(), WrongAnswer> {
        if let Operation::LinkCheck { liked } = request.operation {
            if !liked && self.window.contains(&request.due) {
                self.totals.absent_links += 1;
            }
            let wrong = if liked { WrongAnswer::MissingLink } else { WrongAnswer::UnexpectedLink };
            return if self.answers.links.len() == usize::from(liked) { Ok(()) } else { Err(wrong) };
        }
        let state = self.post.check_render(&self.answers, bytes)?;
        let last = std::mem::replace(&mut self.states[connection], state);
        // Likes are never deleted, so the count must rise exactly when the version does.
        if state.0.cmp(&last.0) != state.1.cmp(&last.1) {
            return Err(WrongAnswer::Count);
        }
        if self.window.contains(&request.due) {
            let stalest = &mut self.totals.renders.stalest_seconds;
            *stalest = stalest.max(self.post.staleness(state.0, request.sent).as_secs_f64());
        }
        Ok(())
    }

    fn count(&mut self, request: Request, latency: Result<Duration, Failure>) {
        if !self.window.contains(&request.due) {
            return;
        }
        let due = request.due - self.window.start;
        let stats = self.stats(request);
        match (request.operation, latency) {
            (Operation::Like, Ok(latency)) => stats.write_latency.record(latency),
            (Operation::Like, Err(failure)) => stats.note_error(failure),
            _ => stats.record_render(due, latency),
        }
    }

    fn stats(&mut self, request: Request) -> &mut Stats {
        match request.operation {
            Operation::LinkCheck { .. } => &mut self.totals.link_checks,
            _ => &mut self.totals.renders,
        }
    }
}
