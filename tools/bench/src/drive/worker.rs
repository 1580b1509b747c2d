//! One thread of the load generator, which keeps many renders and writes in flight on one event loop.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;

use super::Shared;
use super::schedule::Schedule;
use super::users::{Session, Users};
use crate::check::{Checker, OwnWrite, Round};
use crate::graph::{Id, Kind, mix};
use crate::op::{Answers, MAX_READS, MAX_STEPS, Plan, Read, Write};
use crate::prefetch::Prefetchable;
use crate::report::Stats;
use crate::targets::{Client, Failure, ReadReply, Replies, RequestId, WriteReply, WriteSession};
use crate::workload::{Planner, READS_PER_RENDER, Render, Writer};

/// With this many renders in flight, new renders are not sent, and count as failed. The same holds for writes.
const MAX_IN_FLIGHT: usize = 1 << 15;
/// How long to wait for the last answers.
const DRAIN: Duration = Duration::from_secs(7);
/// A render that keeps losing its connection gives up after this long.
const RETRY_FOR: Duration = Duration::from_secs(1);
const WRONG: Failure = Failure::Refused(b"an answer was wrong");

struct PendingRender {
    render: Render,
    plan: Option<Box<Plan>>,
    session: Session,
    route: usize,
    due: Duration,
    round_sent: Duration,
}

struct PendingWrite {
    write: Write,
    session: Session,
    user_index: usize,
    due: Duration,
}

/// What a thread starts whenever its schedule says so.
#[derive(Clone, Copy)]
pub enum Task {
    /// A render and, now and then, a write.
    Renders,
    /// The same, with each render as one plan.
    Plans,
    Writes,
}

pub struct Worker<'a> {
    shared: &'a Shared<'a>,
    region: usize,
    task: Task,
    /// Only the renders and writes that are due in this period are measured.
    window: Range<Duration>,
    users: Users<'a>,
    planner: Planner<'a>,
    writer: Writer<'a>,
    checker: Checker<'a>,
    renders: Slab<Prefetchable<PendingRender>>,
    writes: Slab<PendingWrite>,
    /// Renders with a round to send.
    ready: Vec<RequestId>,
    /// Scratch space for plans.
    answers: Answers,
    stats: Stats,
    rng: SmallRng,
}

impl<'a> Worker<'a> {
    pub fn new(
        shared: &'a Shared<'a>,
        number: usize,
        region: usize,
        task: Task,
        window: Range<Duration>,
    ) -> Worker<'a> {
        let Shared { graph, workload, .. } = *shared;
        // New ids and ONCE keys must differ from those of every other trial and machine.
        let nonce = mix(shared.origin_unix.as_nanos() as u64, number as u64);
        let mut rng = SmallRng::seed_from_u64(mix(nonce, graph.spec.seed));
        Worker {
            shared,
            region,
            task,
            window,
            users: Users::new(graph, SmallRng::from_rng(&mut rng)),
            planner: Planner::new(graph, workload, SmallRng::from_rng(&mut rng)),
            writer: Writer::new(graph, workload, SmallRng::from_rng(&mut rng)),
            checker: Checker::new(graph, &shared.acknowledged_writes),
            renders: Slab::new(),
            writes: Slab::new(),
            ready: Vec::new(),
            answers: Answers::default(),
            stats: Stats::default(),
            rng,
        }
    }

    pub fn run(mut self, mut client: impl Client, mut schedule: Schedule) -> anyhow::Result<Stats> {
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
            if self.shared.batch_interval.is_zero() {
                client.await_work(schedule.until_next(self.shared.now()));
            } else {
                thread::sleep((now + self.shared.batch_interval).saturating_sub(self.shared.now()));
            }
        }
        for request_id in self.renders.iter().map(|(request_id, _)| request_id).collect::<Vec<_>>() {
            self.end_render(request_id, Err(Failure::Refused(b"no answer came")));
        }
        self.stats.finish_thread();
        self.stats.hedges = client.hedges();
        Ok(self.stats)
    }

    /// Reads the thread's CPU time only as the measured window opens and closes, since each reading is a system call.
    fn measure_cpu(&mut self, now: Duration, at_start: &mut Option<Duration>) {
        if self.window.contains(&now) {
            at_start.get_or_insert_with(thread_cpu);
        } else if let Some(at_start) = at_start.take() {
            self.stats.load_generator_cpu_seconds = (thread_cpu() - at_start).as_secs_f64();
        }
    }

    fn offer(&mut self, due: Duration, now: Duration, client: &mut impl Client) {
        let unix_ms = (self.shared.origin_unix + due).as_millis() as u64;
        if let Task::Writes = self.task {
            return self.start_write(due, unix_ms, client);
        }
        let (session, reloads) = self.users.next_reader();
        let verifying_read = if reloads { session.own().map(|own| own.write.verifying_read()) } else { None };
        let mut render = self.planner.begin(session.viewer, verifying_read, self.shared_post(), unix_ms);
        let route = self.rng.random::<u32>() as usize;
        let plan = matches!(self.task, Task::Plans)
            .then(|| self.planner.plan(&mut render, &mut self.answers).into());
        let pending = PendingRender { render, plan, session, route, due, round_sent: now };
        let request_id = self.renders.insert(Prefetchable::new(pending));
        if self.window.contains(&due) {
            self.stats.record_start(due - self.window.start, now - due);
        }
        if self.renders.len() > MAX_IN_FLIGHT {
            self.end_render(request_id, Err(Failure::Refused(b"too many renders were in flight")));
        } else {
            self.ready.push(request_id);
        }
        let reads_per_write = self.shared.workload.reads_per_write;
        if reads_per_write > 0 && self.rng.random_ratio(READS_PER_RENDER, reads_per_write) {
            self.start_write(due, unix_ms, client);
        }
    }

    /// The post that the next region wrote to most recently.
    fn shared_post(&self) -> Option<Id> {
        let posts = &self.shared.last_posts;
        let id = Id(posts[(self.region + 1) % posts.len()].load(Relaxed));
        if id.is(Kind::Post) { Some(id) } else { None }
    }

    fn start_write(&mut self, due: Duration, unix_ms: u64, client: &mut impl Client) {
        let (session, user_index) = self.users.next_writer();
        let write = self.writer.next(session.viewer, unix_ms);
        if self.window.contains(&due) {
            self.stats.writes += 1;
        }
        let options = WriteSession { token: session.token(), once: self.rng.random() };
        if self.writes.len() < MAX_IN_FLIGHT && client.write(self.writes.vacant_key(), write, Some(options)) {
            self.writes.insert(PendingWrite { write, session, user_index, due });
        }
    }

    fn send_rounds(&mut self, client: &mut impl Client) {
        let now = self.shared.now();
        for index in 0..self.ready.len() {
            let request_id = self.ready[index];
            let pending = &mut self.renders[request_id];
            pending.round_sent = now;
            let is_sent = match &pending.plan {
                Some(plan) => client.plan(request_id, plan, pending.session.token()),
                None => {
                    client.read(request_id, pending.route, &pending.render.reads, pending.session.token())
                }
            };
            if !is_sent {
                self.end_render(request_id, Err(Failure::Refused(b"no follower of the region was up")));
            }
        }
        self.ready.clear();
        client.send();
    }

    fn end_render(&mut self, request_id: RequestId, ended: Result<Duration, Failure>) {
        let due = self.renders.remove(request_id).due;
        if self.window.contains(&due) {
            self.stats.record_render(due - self.window.start, ended.map(|now| now - due));
        }
    }

    fn check_and_advance(&mut self, request_id: RequestId, reply: ReadReply, now: Duration) {
        let PendingRender { render, due, round_sent, .. } = &*self.renders[request_id];
        if self.window.contains(due) {
            self.stats.rounds[usize::from(render.rounds_done)].record(now - *round_sent);
        }
        let reads = render.reads.clone();
        if !self.check(request_id, &reads, &reply, now) {
            self.end_render(request_id, Err(WRONG));
        } else if self.planner.advance(&mut self.renders[request_id].render, reply.answers) {
            self.ready.push(request_id);
        } else {
            self.end_render(request_id, Ok(now));
        }
    }

    /// Checks that each step has read what its ref stands for, and then checks the answers as rounds.
    fn check_plan(
        &mut self,
        request_id: RequestId,
        reply: ReadReply,
        ids: &[Option<Id>],
        now: Duration,
    ) -> bool {
        let plan = self.renders[request_id].plan.take().expect("only a plan gets this reply");
        let mut read = ArrayVec::<_, MAX_STEPS>::new();
        for ((step, &id), answer) in plan.iter().zip(ids).zip(&reply.answers.items) {
            let given = step.read_given(reply.answers);
            let has_stray_links = given.is_none() && !reply.answers.links_of(answer).is_empty();
            if has_stray_links || id != given.filter(|_| step.names_id()).map(|it| it.subject()) {
                self.stats.record_wrong(|| format!("{step:?} was answered for {id:?} with {answer:?}"));
                return false;
            }
            read.extend(given.map(|given| ((step.group, step.round), given, answer)));
        }
        // Only the reads of one of the plan's rounds are sure to see one version.
        read.sort_by_key(|it| it.0);
        let mut answers = std::mem::take(&mut self.answers);
        answers.links.clone_from(&reply.answers.links);
        let ReadReply { bytes, connection_ids, .. } = reply;
        let is_right = read.chunk_by(|a, b| a.0 == b.0).all(|round| {
            answers.items.clear();
            answers.items.extend(round.iter().map(|it| it.2.clone()));
            let reads = ArrayVec::<_, MAX_READS>::from_iter(round.iter().map(|it| it.1));
            self.check(request_id, &reads, &ReadReply { answers: &answers, bytes, connection_ids }, now)
        });
        self.answers = answers;
        is_right
    }

    /// Checks and counts one round's answers. Returns whether they are right.
    fn check(&mut self, request_id: RequestId, reads: &[Read], reply: &ReadReply, now: Duration) -> bool {
        let PendingRender { session, due, round_sent, .. } = &*self.renders[request_id];
        let is_consistent = self.shared.consistent;
        let round = Round {
            reads,
            answers: reply.answers,
            bytes: reply.bytes,
            own: if is_consistent { session.own() } else { None },
            connection_ids: if is_consistent { Some(reply.connection_ids) } else { None },
            sent: *round_sent,
            answered: now,
        };
        match self.checker.check(&round) {
            Ok(staleness) if self.window.contains(due) => {
                self.stats.record_staleness(staleness, is_consistent);
                self.stats.record_reads(reads);
            }
            Ok(_) => {}
            Err((index, wrong)) => {
                let (read, answer) = (reads[index], reply.answers.items.get(index));
                self.stats.record_wrong(|| format!("{wrong}: {read:?} was answered with {answer:?}"));
                return false;
            }
        }
        true
    }
}

impl Replies for Worker<'_> {
    fn prefetch(&self, request_id: RequestId) {
        self.renders.get(request_id).into_iter().for_each(Prefetchable::prefetch);
    }

    fn read(&mut self, request_id: RequestId, reply: Result<ReadReply, Failure>) {
        let now = self.shared.now();
        match reply {
            Ok(reply) => self.check_and_advance(request_id, reply, now),
            Err(Failure::Lost) if now < self.renders[request_id].due + RETRY_FOR => {
                self.stats.retried_rounds += 1;
                self.ready.push(request_id);
            }
            Err(failure) => self.end_render(request_id, Err(failure)),
        }
    }

    fn planned(&mut self, request_id: RequestId, reply: Result<(ReadReply, &[Option<Id>]), Failure>) {
        let now = self.shared.now();
        match reply {
            Ok((reply, ids)) => {
                let is_right = self.check_plan(request_id, reply, ids, now);
                self.end_render(request_id, if is_right { Ok(now) } else { Err(WRONG) });
            }
            Err(failure) => self.read(request_id, Err(failure)),
        }
    }

    fn written(&mut self, request_id: RequestId, reply: Result<WriteReply, Failure>) {
        let PendingWrite { write, session, user_index, due } = self.writes.remove(request_id);
        let now = self.shared.now();
        let WriteReply { version, token } = match reply {
            Ok(reply) => reply,
            Err(failure) => return self.stats.note_error(failure),
        };
        if self.window.contains(&due) {
            self.stats.write_latency.record(now - due);
        }
        let verifying_read = write.verifying_read();
        self.shared.acknowledged_writes.record(verifying_read.key(), version, now);
        let subject = verifying_read.subject();
        if subject.is(Kind::Post) {
            self.shared.last_posts[self.region].store(subject.0, Relaxed);
        }
        self.writer.acknowledged(write);
        let written = Some((OwnWrite { write, version }, token.into()));
        self.users.wrote(Session { written, ..session }, user_index);
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
