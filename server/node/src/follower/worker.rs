//! One thread's clients, and its turn.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use liana_follower::{
    Answer, NodeView, PipelineLimits, Session, SessionConfig, SizeLimits, TICK, ThreadState,
};
use liana_health::Latencies;
use liana_model::Now;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Events, Registry, Token};
use slab::Slab;
use smallvec::SmallVec;

use super::Node;
use super::budget::Budget;
use super::client::Client;
use super::client_id;
use super::mail::{Mailbox, NewClient, Origin};
use super::partitions::Runner;
use super::quota::Quota;
use crate::clock::{self, Ticker};
use crate::context::NodeContext;
use crate::net::{SCRATCH, Socket, Tls};

/// As many as one system call takes.
const PIECES: usize = 1024;
/// Smaller answers are weighed together, at the end of the turn.
const LARGE_ANSWER: usize = 64 << 10;
/// This many sockets are read before any of their commands is taken. A system call in between would push the
/// commands' code and data out of the processor's caches.
const TOGETHER: usize = 32;

pub struct Worker<'a> {
    context: &'a NodeContext,
    node: &'a Node<'a>,
    number: usize,
    pub runner: Runner<'a>,
    mailbox: &'a Mailbox,
    /// An empty buffer.
    answers: Vec<Answer>,
    ticker: Ticker,
    clients: Slab<Client>,
    admitted: u64,
    session_config: Arc<SessionConfig>,
    budget: Budget<'a>,
    quota: Quota,
    /// The clients that may have something to read or to write.
    stirred: Vec<usize>,
    scratch: Vec<u8>,
    /// The input of the clients that were read together.
    gathered: Vec<u8>,
    /// Of the hits since the last tick.
    latencies: Latencies,
    pub thread_state: ThreadState,
}

impl<'a> Worker<'a> {
    pub fn new(node: &'a Node<'a>, number: usize) -> Self {
        let context = node.context;
        let (ticker, scratch) = (Ticker::new(TICK), vec![0; SCRATCH]);
        let (clients, stirred, mut thread_state): (_, _, ThreadState) = Default::default();
        thread_state.placement_counter = rand::random();
        let (limits, users) =
            (context.options.limits, context.options.identity.as_ref().map(|it| it.users.clone()));
        let size_limits = SizeLimits { request: limits.request, replies: limits.replies };
        Worker {
            context,
            number,
            node,
            runner: Runner::new(node, number),
            mailbox: &node.mailboxes[number],
            answers: Vec::new(),
            ticker,
            clients,
            admitted: 0,
            session_config: Arc::new(SessionConfig { users, size_limits, ..SessionConfig::default() }),
            budget: Budget::new(limits.memory, node.serving.len(), &node.client_bytes),
            quota: Quota::default(),
            stirred,
            scratch,
            gathered: Vec::new(),
            latencies: Latencies::default(),
            thread_state,
        }
    }

    pub fn until_tick(&self) -> Duration {
        self.ticker.timeout(false)
    }

    /// Whether the next turn has work already.
    pub fn is_busy(&self) -> bool {
        !self.stirred.is_empty() || !self.thread_state.jobs.is_empty() || self.runner.is_busy()
    }

    /// Starts a turn, and returns whether it is a tick. `claims` sees each event first.
    pub fn begin_turn(
        &mut self,
        events: &Events,
        registry: &Registry,
        mut claims: impl FnMut(&Event, Now) -> bool,
    ) -> bool {
        self.thread_state.now = clock::now();
        for event in events.iter().filter(|event| !claims(event, self.thread_state.now)) {
            if let Some(client) = self.clients.get_mut(event.token().0) {
                client.socket.note(event);
                client.active_at = self.thread_state.now.steady;
                client.stir(event.token().0, &mut self.stirred);
            }
        }
        self.mailbox.clients.take_all(&mut Vec::new()).for_each(|client| self.admit(client, registry));
        let ticking = self.ticker.fires(self.thread_state.now);
        if ticking {
            self.report();
            self.budget.enforce(&mut self.clients);
            let leaving = self.context.lifecycle.is_leaving();
            for (place, client) in &mut self.clients {
                if client.has_outstayed(self.context.options.limits.idle, self.thread_state.now) {
                    client.expel();
                }
                if leaving {
                    client.session.end_input();
                }
                if client.session.is_paused() || client.is_finished() {
                    client.stir(place, &mut self.stirred);
                }
            }
        }
        ticking
    }

    fn admit(&mut self, NewClient { stream, origin }: NewClient, registry: &Registry) {
        let is_from_outside = origin != Origin::Inside;
        limit_unsent_bytes(&stream);
        let place = self.clients.vacant_entry();
        let tls =
            self.context.options.identity.as_deref().filter(|_| is_from_outside).map(Tls::accept_client);
        let register = |tls| Socket::register(stream, tls, registry, Token(place.key()));
        let Ok(socket) = tls.transpose().and_then(register) else {
            return self.context.metrics.client_connections.dec();
        };
        self.admitted += 1;
        let id = client_id::new(self.admitted, self.number, place.key());
        let session_config = match origin {
            Origin::ClientPort => self.session_config.clone(),
            Origin::ClusterPort => {
                SessionConfig { is_cluster_port: true, ..SessionConfig::clone(&self.session_config) }.into()
            }
            Origin::Inside => {
                SessionConfig { users: None, sees_all_writes: true, ..*self.session_config }.into()
            }
        };
        place
            .insert(Client::new(id, socket, Session::with_config(id, session_config), self.thread_state.now))
            .is_inside = !is_from_outside;
    }

    /// The middle of a turn: takes commands, passes their jobs on, runs the thread's own partition, and takes answers.
    pub fn work(&mut self, ticking: bool) {
        self.runner.update_own(self.thread_state.now);
        self.read();
        self.runner.send_jobs(&mut self.thread_state.jobs);
        self.runner.run_own(ticking);
        let mut answers = std::mem::take(&mut self.answers);
        self.mailbox.answers.take_all(&mut answers).for_each(|answer| self.deliver(answer));
        self.answers = answers;
    }

    fn open_view(&self) -> NodeView<'a> {
        NodeView::open(&self.node.shared, self.number)
    }

    /// Takes commands from the clients that have sent any, a share from each.
    fn read(&mut self) {
        self.quota.renew();
        let mut served = 0;
        for first in (0..self.stirred.len()).step_by(TOGETHER) {
            let group = first..self.stirred.len().min(first + TOGETHER);
            self.thread_state.pipeline_limits = PipelineLimits::within(self.budget.allowance());
            let ends = self.gather(group.clone());
            let mut view = self.open_view();
            for (&place, ends) in self.stirred[group].iter().zip(ends.windows(2)) {
                let Client { session, intake, .. } = &mut self.clients[place];
                let new = &self.gathered[ends[0]..ends[1]];
                served += usize::from(!self.quota.is_spent());
                let waited = intake.feed(new, (session, &mut self.quota), &mut view, &mut self.thread_state);
                self.thread_state.note_backlog(session, waited);
                self.budget.weigh(&mut self.clients, place);
            }
        }
        self.stirred.rotate_left(served);
    }

    /// Reads those of the stirred clients' sockets. Returns where each one's input starts and ends.
    fn gather(&mut self, group: Range<usize>) -> [usize; TOGETHER + 1] {
        let (now, mut ends) = (self.thread_state.now, [0; TOGETHER + 1]);
        let allowance = self.budget.allowance();
        self.gathered.clear();
        for (&place, end) in self.stirred[group].iter().zip(&mut ends[1..]) {
            let Client { socket, session, intake, .. } = &mut self.clients[place];
            match session.wants_input() {
                true => self.gathered.extend_from_slice(intake.read(
                    socket,
                    &mut self.scratch,
                    (session, allowance, &mut self.quota),
                    now,
                )),
                false => intake.hold(now),
            }
            *end = self.gathered.len();
        }
        ends
    }

    /// An answer for a client that has gone is dropped.
    fn deliver(&mut self, mut answer: Answer) {
        let place = client_id::place_of(answer.client);
        if let Some(client) = self.clients.get_mut(place).filter(|client| client.id == answer.client) {
            let is_large = answer.read_bytes() > LARGE_ANSWER;
            if is_large && !self.budget.has_room_for_reply(client, answer.read_bytes()) {
                answer.refuse_read();
            }
            client.session.deliver(answer, &mut self.thread_state);
            client.stir(place, &mut self.stirred);
            if is_large {
                self.budget.weigh(&mut self.clients, place);
            }
        }
    }

    /// Ends a turn.
    pub fn write(&mut self) {
        // Counted first, so that a client that has its reply finds the read in the metrics.
        let hit_counts = std::mem::take(&mut self.thread_state.hit_counts);
        self.node.count(hit_counts);
        self.stirred.retain(|&place| {
            let client = &mut self.clients[place];
            match client.write(
                || NodeView::open(&self.node.shared, self.number),
                &mut self.quota,
                &mut self.thread_state,
            ) {
                Ok(more) if !client.is_finished() => {
                    client.stirred = more;
                    self.budget.weigh(&mut self.clients, place);
                    more
                }
                _ => {
                    self.budget.release(&mut self.clients.remove(place));
                    self.context.metrics.client_connections.dec();
                    false
                }
            }
        });
        let ended = clock::now();
        self.thread_state.note_iteration(ended.since(self.thread_state.now.steady), &self.node.shared);
        if hit_counts.hits > 0 {
            // A hit came in at the start of the turn and has gone out by now, so one reading times them all.
            self.latencies
                .record(ended.wall_us.saturating_sub(self.thread_state.now.wall_us), hit_counts.hits);
        }
    }

    fn report(&mut self) {
        let requests = &self.context.metrics.requests;
        requests.reads.add(&std::mem::take(&mut self.latencies));
        requests.add(&std::mem::take(&mut self.thread_state.refusals));
        // While a report is being made of it, the samples can wait.
        if let Ok(mut heat) = requests.read_samples.try_lock() {
            self.thread_state
                .sampler
                .drain()
                .for_each(|(key, reads)| heat.add(self.thread_state.now.steady, key, reads));
        }
    }
}

/// Linux would take 4 MiB for each client that does not read. To copy replies into that much new memory makes turns long, and
/// the [`Budget`] cannot count it.
fn limit_unsent_bytes(stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    {
        const UNSENT_IN_KERNEL: u32 = 256 << 10;
        // It fails on a socket pair, whose buffer is small already.
        _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(UNSENT_IN_KERNEL);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = stream;
}

impl Client {
    /// Returns whether there is more to do without waiting for an event.
    fn write<'a>(
        &mut self,
        open_view: impl Fn() -> NodeView<'a>,
        quota: &mut Quota,
        thread_state: &mut ThreadState,
    ) -> io::Result<bool> {
        let sent_all = self.send(quota)?;
        if self.session.is_paused()
            && !self.intake.resume((&mut self.session, quota), &mut open_view(), thread_state)
        {
            return Ok(true);
        }
        let more_to_send = sent_all && self.session.sendable().next().is_some();
        let more_to_take = self.socket.is_readable() || self.intake.bytes() > 0;
        Ok(more_to_send || self.session.has_yielded() || (more_to_take && self.session.wants_input()))
    }

    /// Returns whether the socket took all that it was given.
    fn send(&mut self, quota: &mut Quota) -> io::Result<bool> {
        let mut room = quota.room_to_send();
        loop {
            let (mut pieces, before) = (SmallVec::<[_; 16]>::new(), room);
            for piece in self.session.sendable().take(PIECES) {
                let length = piece.len().min(room);
                pieces.push(IoSlice::new(&piece[..length]));
                room -= length;
                if room == 0 {
                    break;
                }
            }
            let (is_last, length) = (pieces.len() < PIECES || room == 0, before - room);
            let sent = quota.time_send(length, || self.socket.write_vectored(&mut pieces))?;
            drop(pieces);
            self.session.consume(sent);
            if is_last || sent < length {
                return Ok(sent == length);
            }
        }
    }
}
