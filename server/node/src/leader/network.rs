//! A leader's sockets, and the thread that waits for them. That thread also keeps the time for all workers, so that they
//! beat together and their entries share packets and syncs.

use std::time::Duration;

use liana_leader::Dispatcher;
use liana_model::cluster::Role;
use liana_model::{Millis, Now};
use liana_store::TICK;
use liana_store::engine;
use mio::Events;

use super::mailbox::{LITTLE_INPUT_BYTES, Mailbox};
use super::node::Node;
use super::scheduler::Scheduler;
use crate::clock::{self, DEFERRED_WORK_DELAY, Ticker};
use crate::net::Mesh;

pub struct Network<'a> {
    node: &'a Node<'a>,
    dispatcher: Dispatcher,
    mesh: Mesh,
    ticker: Ticker,
    /// When the network thread's present sleep ends, at the latest.
    wakes_at: Millis,
}

impl<'a> Network<'a> {
    pub fn new(node: &'a Node, dispatcher: Dispatcher, mut mesh: Mesh) -> Self {
        mesh.follow(dispatcher.mux.topology());
        Network { node, dispatcher, mesh, ticker: Ticker::new(TICK), wakes_at: 0 }
    }

    /// Sends the workers' outputs while the network thread sleeps. Returns whether that thread may go on sleeping.
    pub fn send_for_sleeper(&mut self, scheduler: &Scheduler) -> bool {
        self.dispatch();
        self.send(scheduler, clock::now());
        clock::after(self.patience()) >= self.wakes_at
    }

    /// Returns how long the thread may sleep.
    pub fn take_turn(&mut self, events: &Events, scheduler: &Scheduler) -> engine::Result<Duration> {
        let now = clock::now();
        events.iter().for_each(|event| _ = self.mesh.note(event, now));
        let may_read = !self.node.mailboxes.iter().any(Mailbox::is_full);
        if may_read {
            self.mesh.receive(now);
        }
        let ticking = self.ticker.fires(now);
        if ticking {
            self.mesh.tick(self.dispatcher.mux.connections(), now);
            self.report();
        }
        self.dispatch();
        let worker_timeout = self.feed_workers(ticking, scheduler)?;
        self.send(scheduler, now);
        let patience =
            if may_read || self.dispatcher.mux.has_inputs() { self.patience() } else { DEFERRED_WORK_DELAY };
        let timeout = patience.min(worker_timeout).min(self.ticker.timeout(false));
        self.wakes_at = clock::after(timeout);
        Ok(timeout)
    }

    /// Returns how long this thread may sleep as the owner of a worker.
    fn feed_workers(&mut self, ticking: bool, scheduler: &Scheduler) -> engine::Result<Duration> {
        let (mut fed, mut bytes) = (Vec::new(), 0);
        for (worker, mailbox) in self.node.mailboxes.iter().enumerate() {
            let inputs = self.dispatcher.mux.take_inputs(worker);
            if ticking || !inputs.is_empty() {
                bytes += mailbox.put_inputs(inputs, ticking);
                fed.push(worker);
            }
        }
        // This thread owns a node's only worker, which saves two wake-ups for each batch.
        if self.node.mailboxes.len() == 1 {
            return scheduler.run_as_owner(0);
        }
        for worker in fed {
            if bytes <= LITTLE_INPUT_BYTES {
                scheduler.run_or_wake(worker)?;
            } else {
                self.node.mailboxes[worker].wake();
            }
        }
        Ok(Duration::MAX)
    }

    fn dispatch(&mut self) {
        self.mesh.events.drain(..).for_each(|(peer, event)| self.dispatcher.handle(peer, event));
    }

    fn send(&mut self, scheduler: &Scheduler, now: Now) {
        scheduler.take_outputs().for_each(|output| self.dispatcher.collect(output));
        self.mesh.follow(self.dispatcher.mux.topology());
        self.mesh.send(self.dispatcher.mux.connections(), now);
        self.dispatcher.mux.note_sent();
    }

    fn patience(&self) -> Duration {
        if self.dispatcher.mux.has_inputs() { Duration::ZERO } else { self.mesh.patience() }
    }

    fn report(&mut self) {
        let metrics = &self.node.context.metrics;
        metrics.tier(Role::Leader).peer_connections.set(self.mesh.links() as i64);
        metrics
            .reports
            .count_sent(&self.dispatcher.mux.topology().clone(), self.dispatcher.mux.connections());
    }
}
