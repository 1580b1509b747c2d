//! The network thread's iteration: read the sockets, give the workers their inputs, and send their outputs.
//!
//! This thread also makes the ticks for all workers. Their heartbeats therefore leave together, and share packets and
//! syncs.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use liana_leader::{Dispatcher, Fenced};
use liana_model::cluster::Role;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Forbidden;
use liana_security::{KeyWatch, Keyring};
use liana_store::TICK;
use liana_store::engine;
use mio::Events;

use super::generation::GenerationWatch;
use super::mailbox::Mailbox;
use super::run_queue::SHARE;
use super::shared::{Failure, LeaderNode};
use super::worker_set::{GUEST_ROOM, WorkerSet};
use crate::clock::{self, DEFERRED_WORK_DELAY, Ticker};
use crate::disk::ProofFile;
use crate::mutex::lock;
use crate::net::{Beat, Mesh};
use crate::vitals;

/// Once the network thread is half busy, it runs only the rounds that take no longer than waking a runner would.
const BUSY_ROOM: usize = 4 << 10;

/// A leader's connections, and the dispatcher that routes their messages to and from the workers.
pub struct Network<'a> {
    node: &'a LeaderNode<'a>,
    dispatcher: Dispatcher,
    mesh: Mesh,
    beat: Beat,
    proof: Option<&'a mut ProofFile>,
    generation: Option<GenerationWatch>,
    keys: Option<KeyWatch>,
    /// The last forbidden message that was logged. A follower that repeats it does not fill the log.
    last_forbidden: Option<(NodeId, Forbidden)>,
    ticker: Ticker,
    /// The latest time at which the network thread wakes from its current sleep.
    wakes_at: Millis,
    rest: Rest,
}

/// Tells whether a thread has lately slept for longer than it has worked.
struct Rest {
    since: Instant,
    credit: Duration,
}

impl Rest {
    const MAX_CREDIT: Duration = Duration::from_millis(4);

    fn note_awake(&mut self) {
        self.credit = Self::MAX_CREDIT.min(self.credit + self.lap());
    }

    fn note_sleeping(&mut self) {
        self.credit = self.credit.saturating_sub(self.lap());
    }

    fn is_rested(&self) -> bool {
        self.credit > Self::MAX_CREDIT / 2
    }

    fn lap(&mut self) -> Duration {
        let now = Instant::now();
        now - std::mem::replace(&mut self.since, now)
    }
}

impl<'a> Network<'a> {
    pub fn new(
        node: &'a LeaderNode,
        mut dispatcher: Dispatcher,
        (mut mesh, beat): (Mesh, Beat),
        proof: Option<&'a mut ProofFile>,
        generation: Option<GenerationWatch>,
    ) -> Self {
        mesh.adopt_config(dispatcher.mux.topology());
        let keys = node.context.keys.as_deref().map(Keyring::watch);
        dispatcher.users = keys.as_ref().map(|keys| keys.identity().users.clone());
        Network {
            node,
            dispatcher,
            mesh,
            beat,
            proof,
            generation,
            keys,
            last_forbidden: None,
            ticker: Ticker::new(TICK),
            wakes_at: 0,
            rest: Rest { since: Instant::now(), credit: Duration::ZERO },
        }
    }

    /// Sends the workers' outputs from another thread. Returns false if the network thread must be woken, because
    /// something is now due before its sleep ends.
    pub fn send_while_asleep(&mut self, workers: &WorkerSet) -> bool {
        self.dispatch();
        self.send(workers, clock::now());
        clock::after(self.time_until_next_send()) >= self.wakes_at
    }

    /// Handles the result of one poll, and returns how long the thread may sleep.
    pub fn run_iteration(&mut self, events: &Events, workers: &WorkerSet) -> Result<Duration, Failure> {
        self.rest.note_awake();
        let now = clock::now();
        events.iter().for_each(|event| _ = self.mesh.handle_event(event));
        self.mesh.keep_beat(&mut self.beat, now.steady);
        // While any mailbox is full, the sockets are not read, so that TCP's flow control slows the senders.
        let may_read = !self.node.mailboxes.iter().any(Mailbox::is_full);
        if may_read {
            self.mesh.receive(now);
        }
        let is_tick = self.ticker.fires(now);
        self.dispatcher.note_time(clock::uncorrected());
        if is_tick {
            if self.generation.as_ref().is_some_and(GenerationWatch::has_changed) {
                return Err(Failure::Fenced(Fenced::MayHaveReverted));
            }
            self.mesh.tick(self.dispatcher.mux.connections(), now);
            self.dispatcher.vitals = vitals::of_node(self.node.mailboxes.len());
            self.dispatcher
                .note_awaited_are_opening(self.node.context.metrics.awaited_are_opening.load(Relaxed));
            self.dispatcher.tick();
            self.report();
        }
        self.dispatch();
        if let Some(fenced) = self.dispatcher.fenced() {
            return Err(Failure::Fenced(fenced));
        }
        if self.dispatcher.mux.exchange(now.steady, clock::uncorrected) {
            clock::set_bounds(self.dispatcher.mux.clock_bounds());
        }
        self.deliver_inputs(is_tick, workers, now)?;
        self.send(workers, now);
        let network_timeout = if may_read || self.dispatcher.mux.has_inputs() {
            self.time_until_next_send()
        } else {
            DEFERRED_WORK_DELAY
        };
        let (ended, timeout) = (clock::now().steady, network_timeout.min(self.ticker.timeout(false)));
        let latest = self.beat.next().into_iter().fold(ended + timeout.as_millis() as Millis, Millis::min);
        self.wakes_at = self.node.run_queue.set_alarm(ended, latest);
        self.rest.note_sleeping();
        Ok(Duration::from_millis(self.wakes_at.saturating_sub(ended)))
    }

    /// Puts the inputs and any tick in the workers' mailboxes, and has those workers run, and those whose timers are due.
    fn deliver_inputs(&mut self, is_tick: bool, workers: &WorkerSet, now: Now) -> engine::Result<()> {
        let mut work =
            Vec::from_iter(self.node.run_queue.take_timers(now.steady).into_iter().map(|it| (it, 0)));
        for (worker, mailbox) in self.node.mailboxes.iter().enumerate() {
            if is_tick || !self.dispatcher.mux.inputs(worker).is_empty() {
                let bytes = mailbox.put_inputs(self.dispatcher.mux.take_inputs(worker), is_tick);
                // A tick visits every replica.
                work.push((worker, if is_tick { SHARE } else { bytes }));
            }
        }
        let room = match self.node.run_queue.has_runners() {
            false => SHARE,
            true if self.rest.is_rested() => GUEST_ROOM,
            true => BUSY_ROOM,
        };
        workers.offer(work, room)
    }

    fn dispatch(&mut self) {
        if let Some(identity) = self.keys.as_mut().and_then(KeyWatch::refresh) {
            self.dispatcher.users = Some(identity.users.clone());
        }
        if let Some(config) = self.mesh.later_config.take() {
            self.dispatcher.mux.offer(config);
        }
        if self.dispatcher.mux.is_stranded() {
            self.node.context.lifecycle.note_stranded();
        }
        for (peer, event) in self.mesh.events.drain(..) {
            let Err(reason) = self.dispatcher.handle(peer, event) else { continue };
            self.node.context.metrics.security.messages_forbidden.inc();
            if self.last_forbidden.replace((peer, reason)) != Some((peer, reason)) {
                let follower = &self.dispatcher.mux.topology().node(peer).name;
                tracing::warn!(follower, "refused a follower's message: {reason}");
            }
        }
    }

    fn send(&mut self, workers: &WorkerSet, now: Now) {
        // This is asked first, because a worker's output is queued before its iteration ends.
        self.mesh.expects_more = self.node.run_queue.has_work(now.steady);
        workers.take_outputs().for_each(|output| self.dispatcher.collect(output));
        if let Some(proof) = &mut self.proof {
            // To go on would leave a proof that an old disk could satisfy.
            self.dispatcher
                .update_proof(|update| proof.update(update).expect("a tmpfs lets its owner delete a file"));
        }
        self.mesh.adopt_config(self.dispatcher.mux.topology());
        self.mesh.send(self.dispatcher.mux.connections(), now);
        self.dispatcher.mux.note_sent();
    }

    fn time_until_next_send(&self) -> Duration {
        if self.dispatcher.mux.has_inputs() { Duration::ZERO } else { self.mesh.poll_timeout() }
    }

    fn report(&mut self) {
        let metrics = &self.node.context.metrics;
        *lock(&metrics.missing_peers) = self.mesh.missing_peers(clock::now());
        metrics.tier(Role::Leader).peer_connections.set(self.mesh.established_connections() as i64);
        metrics
            .reports
            .count_sent(&self.dispatcher.mux.topology().clone(), self.dispatcher.mux.connections());
    }
}
