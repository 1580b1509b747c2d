//! One thread's share of a trial: many renders and writes in flight, on one event loop.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;

use super::Shared;
use super::schedule::Schedule;
use super::users::{Session, Users};
use crate::check::{Checker, OwnWrite, Round};
use crate::graph::{Id, Kind, mix};
use crate::op::Write;
use crate::report::Tally;
use crate::targets::{Client, Failure, Flight, ReadReply, Replies, WriteReply, WriteSession};
use crate::workload::{Planner, READS_PER_RENDER, Render, Writer};

/// Beyond this many renders in flight, or writes, new ones are not sent and count as failed.
const MOST_IN_FLIGHT: usize = 1 << 15;
/// How long to wait for the last answers.
const DRAIN: Duration = Duration::from_secs(7);
/// A render that keeps losing its connection gives up after this long.
const RETRY_FOR: Duration = Duration::from_secs(1);

struct Rendering {
    render: Render,
    session: Session,
    route: usize,
    due: Duration,
    round_sent: Duration,
}

struct Writing {
    write: Write,
    session: Session,
    seat: usize,
    due: Duration,
}

pub struct Lane<'a> {
    shared: &'a Shared<'a>,
    region: usize,
    /// Only what is due in this time is measured.
    window: Range<Duration>,
    users: Users<'a>,
    planner: Planner<'a>,
    writer: Writer<'a>,
    checker: Checker<'a>,
    renders: Slab<Rendering>,
    writes: Slab<Writing>,
    /// Renders with a round to send.
    ready: Vec<Flight>,
    tally: Tally,
    rng: SmallRng,
}

impl<'a> Lane<'a> {
    pub fn new(shared: &'a Shared<'a>, number: usize, region: usize, window: Range<Duration>) -> Lane<'a> {
        let Shared { graph, workload, .. } = *shared;
        // New ids and ONCE keys must differ from those of every other trial and machine.
        let nonce = mix(shared.origin_unix.as_nanos() as u64, number as u64);
        let mut rng = SmallRng::seed_from_u64(mix(nonce, graph.shape.seed));
        Lane {
            shared,
            region,
            window,
            users: Users::new(graph, SmallRng::from_rng(&mut rng)),
            planner: Planner::new(graph, workload, SmallRng::from_rng(&mut rng)),
            writer: Writer::new(graph, workload, SmallRng::from_rng(&mut rng)),
            checker: Checker::new(graph, &shared.ledger),
            renders: Slab::new(),
            writes: Slab::new(),
            ready: Vec::new(),
            tally: Tally::default(),
            rng,
        }
    }

    pub fn run(mut self, mut client: impl Client, mut schedule: Schedule) -> anyhow::Result<Tally> {
        thread::sleep(self.shared.origin.saturating_duration_since(Instant::now()));
        let mut cpu_at_start = None;
        loop {
            let now = self.shared.now();
            self.measure_cpu(now, &mut cpu_at_start);
            client.receive(Duration::ZERO, &mut self)?;
            let offering_until = self.shared.now();
            while let Some(due) = schedule.due(offering_until, self.renders.len(), &mut self.rng) {
                self.offer(due, offering_until, &mut client);
            }
            self.send_rounds(&mut client);
            let finished = self.renders.is_empty() && self.writes.is_empty();
            if now >= schedule.end && (finished || now >= schedule.end + DRAIN) {
                break;
            }
            if self.shared.turn.is_zero() {
                client.await_work(schedule.until_next(self.shared.now()));
            } else {
                thread::sleep((now + self.shared.turn).saturating_sub(self.shared.now()));
            }
        }
        for flight in self.renders.iter().map(|(flight, _)| flight).collect::<Vec<_>>() {
            self.end_render(flight, Err(Failure::Refused(b"no answer came")));
        }
        self.tally.busiest_thread_cpu_seconds = self.tally.generator_cpu_seconds;
        self.tally.hedges = client.hedges();
        Ok(self.tally)
    }

    /// Reads the thread's CPU time only as the measured window opens and closes, since each reading is a system call.
    fn measure_cpu(&mut self, now: Duration, at_start: &mut Option<Duration>) {
        if self.window.contains(&now) {
            at_start.get_or_insert_with(thread_cpu);
        } else if let Some(at_start) = at_start.take() {
            self.tally.generator_cpu_seconds = (thread_cpu() - at_start).as_secs_f64();
        }
    }

    /// Starts a render and, now and then, a write.
    fn offer(&mut self, due: Duration, now: Duration, client: &mut impl Client) {
        let unix_ms = (self.shared.origin_unix + due).as_millis() as u64;
        let (session, reloads) = self.users.next_reader();
        let witness = session.own().filter(|_| reloads).map(|own| own.write.witness());
        let render = self.planner.begin(session.viewer, witness, self.shared_post(), unix_ms);
        let route = self.rng.random::<u32>() as usize;
        let flight = self.renders.insert(Rendering { render, session, route, due, round_sent: now });
        if self.window.contains(&due) {
            self.tally.record_start(due - self.window.start, now - due);
        }
        if self.renders.len() > MOST_IN_FLIGHT {
            self.end_render(flight, Err(Failure::Refused(b"too many renders were in flight")));
        } else {
            self.ready.push(flight);
        }
        let reads_per_write = self.shared.workload.reads_per_write;
        if reads_per_write > 0 && self.rng.random_ratio(READS_PER_RENDER, reads_per_write) {
            self.start_write(due, unix_ms, client);
        }
    }

    /// The post that the next region wrote to last.
    fn shared_post(&self) -> Option<Id> {
        let posts = &self.shared.last_posts;
        Some(Id(posts[(self.region + 1) % posts.len()].load(Relaxed))).filter(|id| id.is(Kind::Post))
    }

    fn start_write(&mut self, due: Duration, unix_ms: u64, client: &mut impl Client) {
        let (session, seat) = self.users.next_writer();
        let write = self.writer.next(session.viewer, unix_ms);
        self.tally.writes += u64::from(self.window.contains(&due));
        let options = WriteSession { token: session.token(), once: self.rng.random() };
        if self.writes.len() < MOST_IN_FLIGHT && client.write(self.writes.vacant_key(), write, Some(options))
        {
            self.writes.insert(Writing { write, session, seat, due });
        }
    }

    fn send_rounds(&mut self, client: &mut impl Client) {
        let now = self.shared.now();
        for place in 0..self.ready.len() {
            let flight = self.ready[place];
            let rendering = &mut self.renders[flight];
            rendering.round_sent = now;
            if !client.read(flight, rendering.route, &rendering.render.reads, rendering.session.token()) {
                self.end_render(flight, Err(Failure::Refused(b"no follower of the region was up")));
            }
        }
        self.ready.clear();
        client.send();
    }

    fn end_render(&mut self, flight: Flight, ended: Result<Duration, Failure>) {
        let due = self.renders.remove(flight).due;
        if self.window.contains(&due) {
            self.tally.record_render(due - self.window.start, ended.map(|now| now - due));
        }
    }

    fn check_and_advance(&mut self, flight: Flight, reply: ReadReply, now: Duration) {
        let Rendering { render, session, due, round_sent, .. } = &mut self.renders[flight];
        let promised = self.shared.consistent;
        let round = Round {
            reads: &render.reads,
            answers: reply.answers,
            bytes: reply.bytes,
            own: session.own().filter(|_| promised),
            connections: promised.then_some(reply.connections),
            sent: *round_sent,
            answered: now,
        };
        match self.checker.check(&round) {
            Ok(staleness) if self.window.contains(due) => self.tally.record_staleness(staleness, promised),
            Ok(_) => {}
            Err((place, wrong)) => {
                let (read, answer) = (render.reads[place], reply.answers.items.get(place));
                self.tally.record_wrong(|| format!("{wrong}: {read:?} was answered with {answer:?}"));
                return self.end_render(flight, Err(Failure::Refused(b"an answer was wrong")));
            }
        }
        if self.planner.advance(render, reply.answers) {
            self.ready.push(flight);
        } else {
            self.end_render(flight, Ok(now));
        }
    }
}

impl Replies for Lane<'_> {
    fn read(&mut self, flight: Flight, reply: Result<ReadReply, Failure>) {
        let now = self.shared.now();
        match reply {
            Ok(reply) => self.check_and_advance(flight, reply, now),
            Err(Failure::Lost) if now < self.renders[flight].due + RETRY_FOR => {
                self.tally.retried_rounds += 1;
                self.ready.push(flight);
            }
            Err(failure) => self.end_render(flight, Err(failure)),
        }
    }

    fn written(&mut self, flight: Flight, reply: Result<WriteReply, Failure>) {
        let Writing { write, session, seat, due } = self.writes.remove(flight);
        let (now, measured) = (self.shared.now(), self.window.contains(&due));
        let WriteReply { version, token } = match reply {
            Ok(reply) => reply,
            Err(failure) => return self.tally.note_error(failure),
        };
        if measured {
            self.tally.write_latency.record(now - due);
        }
        let witness = write.witness();
        self.shared.ledger.record(witness.key(), version, now);
        let subject = witness.subject();
        if subject.is(Kind::Post) {
            self.shared.last_posts[self.region].store(subject.0, Relaxed);
        }
        self.writer.acknowledged(write);
        let written = Some((OwnWrite { write, version }, token.into()));
        self.users.wrote(Session { written, ..session }, seat);
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
