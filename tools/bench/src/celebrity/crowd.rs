//! One thread's share of the crowd, spread evenly over a region's followers.

use std::net::SocketAddr;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::post::Post;
use crate::check::Wrong;
use crate::drive::{Pace, Schedule, unix_time};
use crate::net::Pipes;
use crate::net::resp::{Parsed, Reader, Unreadable};
use crate::op::Answers;
use crate::report::Tally;
use crate::targets::liana::protocol;
use crate::targets::{Failure, WriteSession};

/// With hundreds of followers, shorter turns would leave one command in each packet.
const TURN: Duration = Duration::from_millis(4);
const DRAIN: Duration = Duration::from_secs(7);

/// Renders, likes and questions a second. Each kind has a connection of its own to each follower.
pub type Rates = [f64; 3];

#[derive(Clone, Copy)]
enum Deed {
    Render,
    Like,
    Question { liked: bool },
}

#[derive(Clone, Copy)]
struct Request {
    deed: Deed,
    due: Duration,
    sent: Duration,
}

#[derive(Default)]
pub struct Seen {
    /// With the likes.
    pub renders: Tally,
    pub questions: Tally,
    pub denials: u64,
}

impl Seen {
    pub fn add(&mut self, other: &Seen) {
        self.renders.add(&other.renders);
        self.questions.add(&other.questions);
        self.denials += other.denials;
    }
}

pub struct Crowd<'a> {
    post: &'a Post,
    pipes: Pipes<Request>,
    followers: usize,
}

/// Checks and counts replies.
struct Judge<'a> {
    post: &'a Post,
    window: Range<Duration>,
    answers: Answers,
    /// The list's version and count, as each connection last showed them.
    states: Vec<(u64, u64)>,
    seen: Seen,
}

impl<'a> Crowd<'a> {
    pub fn connect(post: &'a Post, followers: &[SocketAddr]) -> anyhow::Result<Crowd<'a>> {
        Ok(Crowd { post, pipes: Pipes::open(followers.repeat(3).into_iter())?, followers: followers.len() })
    }

    pub fn run(mut self, origin: Instant, rates: Rates, window: Range<Duration>) -> anyhow::Result<Seen> {
        let (mut rng, end) = (SmallRng::from_os_rng(), window.end);
        let mut schedules = rates.map(|rate| (rate > 0.0).then(|| Schedule::new(Pace::Open(rate), end)));
        let (answers, states) = (Answers::default(), vec![(0, 0); self.pipes.all.len()]);
        let mut judge = Judge { post: self.post, window, answers, states, seen: Seen::default() };
        loop {
            let now = origin.elapsed();
            for (kind, schedule) in schedules.iter_mut().enumerate() {
                while let Some(due) = schedule.as_mut().and_then(|it| it.due(now, 0, &mut rng)) {
                    judge.seen.renders.writes += u64::from(kind == 1 && judge.window.contains(&due));
                    self.offer(kind, due, now, &mut rng);
                }
            }
            self.pipes.send();
            thread::sleep((now + TURN).saturating_sub(origin.elapsed()));
            self.receive(origin, &mut judge)?;
            if now >= end + DRAIN {
                self.pipes.all.iter_mut().for_each(|pipe| pipe.close());
                self.receive(origin, &mut judge)?;
            }
            if now >= end && self.pipes.all.iter().all(|pipe| pipe.in_flight() == 0) {
                return Ok(judge.seen);
            }
        }
    }

    fn offer(&mut self, kind: usize, due: Duration, sent: Duration, rng: &mut SmallRng) {
        let pipe = &mut self.pipes.all[kind * self.followers + rng.random_range(0..self.followers)];
        let request = |deed| Request { deed, due, sent };
        match kind {
            0 => protocol::encode_reads(pipe.request(request(Deed::Render)), &self.post.render(), b"", None),
            1 => {
                let like = self.post.like(rng.random(), unix_time().as_millis() as u64);
                let session = Some(WriteSession { token: b"", once: rng.random() });
                protocol::encode_write(pipe.request(request(Deed::Like)), like, session, &self.post.payloads)
            }
            _ => {
                let (read, liked) = self.post.question(rng.random());
                protocol::encode_reads(pipe.request(request(Deed::Question { liked })), &[read], b"", None)
            }
        }
    }

    fn receive(&mut self, origin: Instant, judge: &mut Judge) -> anyhow::Result<()> {
        self.pipes.wait(Duration::ZERO)?;
        for (index, pipe) in self.pipes.all.iter_mut().enumerate() {
            let now = origin.elapsed();
            while let Some((&request, bytes)) = pipe.reply() {
                let mut reader = Reader::new(bytes);
                match judge.reply(index, request, &mut reader, now) {
                    Ok(()) => pipe.consume(reader.at),
                    Err(Unreadable::Incomplete) => break,
                    Err(Unreadable::Malformed) => bail!(Unreadable::describe(bytes)),
                }
            }
            while let Some(request) = pipe.lost() {
                judge.count(request, Err(Failure::Lost));
            }
        }
        Ok(())
    }
}

impl Judge<'_> {
    fn reply(&mut self, pipe: usize, request: Request, reader: &mut Reader, now: Duration) -> Parsed<()> {
        let outcome = match request.deed {
            Deed::Like => {
                protocol::parse_write(reader)?.map(|reply| self.post.acknowledge(now, reply.version))
            }
            _ => protocol::parse_reads(reader, &mut self.answers)?.and_then(|()| {
                self.check(pipe, request, reader.bytes).map_err(|wrong| {
                    self.tally(request).record_wrong(|| wrong.to_string());
                    Failure::Refused(b"an answer was wrong")
                })
            }),
        };
        self.count(request, outcome.map(|()| now - request.due));
        Ok(())
    }

    fn check(&mut self, pipe: usize, request: Request, bytes: &[u8]) -> Result<(), Wrong> {
        if let Deed::Question { liked } = request.deed {
            self.seen.denials += u64::from(!liked && self.window.contains(&request.due));
            let wrong = if liked { Wrong::MissingLink } else { Wrong::StrayLink };
            return if self.answers.links.len() == usize::from(liked) { Ok(()) } else { Err(wrong) };
        }
        let state = self.post.check_render(&self.answers, bytes)?;
        let last = std::mem::replace(&mut self.states[pipe], state);
        // Nobody takes a like back, so the count rises with the version.
        if state.0.cmp(&last.0) != state.1.cmp(&last.1) {
            return Err(Wrong::Count);
        }
        if self.window.contains(&request.due) {
            let stalest = &mut self.seen.renders.stalest_seconds;
            *stalest = stalest.max(self.post.staleness(state.0, request.sent).as_secs_f64());
        }
        Ok(())
    }

    fn count(&mut self, request: Request, latency: Result<Duration, Failure>) {
        if !self.window.contains(&request.due) {
            return;
        }
        let (due, tally) = (request.due - self.window.start, self.tally(request));
        match (request.deed, latency) {
            (Deed::Like, Ok(latency)) => tally.write_latency.record(latency),
            (Deed::Like, Err(failure)) => tally.note_error(failure),
            _ => tally.record_render(due, latency),
        }
    }

    fn tally(&mut self, request: Request) -> &mut Tally {
        match request.deed {
            Deed::Question { .. } => &mut self.seen.questions,
            _ => &mut self.seen.renders,
        }
    }
}
