//! The thread that holds a leader's sockets. It also keeps the time for all workers, so that they beat together and
//! their entries share packets and syncs.

use std::io::{self, ErrorKind};
use std::time::Duration;

use crossbeam_channel::Receiver;
use liana_graph::Now;
use liana_graph::cluster::Role;
use liana_leader::{Dispatcher, Output};
use liana_store::TICK;
use mio::{Events, Poll};

use super::assembly::{Node, Stop};
use super::mailbox::Mailbox;
use super::worker::Worker;
use crate::clock::{self, LOOK_AGAIN, Ticker};
use crate::net::Mesh;

pub struct Network<'a> {
    node: &'a Node<'a>,
    dispatcher: Dispatcher,
    mesh: Mesh,
    poll: Poll,
    events: Events,
    ticker: Ticker,
}

impl<'a> Network<'a> {
    pub fn new(node: &'a Node, dispatcher: Dispatcher, mut mesh: Mesh, poll: Poll) -> Self {
        mesh.follow(dispatcher.topology());
        Network {
            node,
            dispatcher,
            mesh,
            poll,
            events: Events::with_capacity(1024),
            ticker: Ticker::new(TICK),
        }
    }

    /// A node's only worker takes its turns on this thread, which saves two wake-ups for each batch.
    pub fn run_with_worker(mut self, mut worker: Worker) -> Result<(), Stop> {
        while self.node.is_running() {
            let timeout = if self.dispatcher.has_inputs() { Duration::ZERO } else { worker.timeout };
            let (now, ticking) = self.wait(timeout.min(self.mesh.patience()))?;
            self.mesh.receive(now);
            self.dispatch(ticking, now);
            let output = worker.take_turn(self.dispatcher.take_inputs(0), ticking, now)?;
            self.dispatcher.collect(output);
            self.send(now);
        }
        Ok(())
    }

    pub fn run_with_threads(mut self, outputs: Receiver<Output>) -> Result<(), Stop> {
        let mailboxes = &self.node.mailboxes;
        while self.node.is_running() {
            let may_read = !mailboxes.iter().any(Mailbox::is_full);
            let timeout = if self.dispatcher.has_inputs() { Duration::ZERO } else { self.mesh.patience() };
            let (now, ticking) = self.wait(if may_read { timeout } else { LOOK_AGAIN })?;
            if may_read {
                self.mesh.receive(now);
            }
            self.dispatch(ticking, now);
            outputs.try_iter().take(outputs.len()).for_each(|output| self.dispatcher.collect(output));
            for (worker, mailbox) in mailboxes.iter().enumerate() {
                mailbox.send_inputs(self.dispatcher.take_inputs(worker), ticking);
            }
            self.send(now);
        }
        Ok(())
    }

    /// Returns the time afterwards, and whether a tick is due.
    fn wait(&mut self, timeout: Duration) -> io::Result<(Now, bool)> {
        match self.poll.poll(&mut self.events, Some(timeout.min(self.ticker.timeout(false)))) {
            Err(error) if error.kind() == ErrorKind::Interrupted => self.events.clear(),
            other => other?,
        }
        let now = clock::now();
        self.events.iter().for_each(|event| _ = self.mesh.note(event, now));
        Ok((now, self.ticker.fires(now)))
    }

    fn dispatch(&mut self, ticking: bool, now: Now) {
        if ticking {
            self.mesh.tick(self.dispatcher.links(), now);
            self.report();
        }
        self.mesh.events.drain(..).for_each(|(peer, event)| self.dispatcher.handle(peer, event));
    }

    fn send(&mut self, now: Now) {
        self.mesh.follow(self.dispatcher.topology());
        self.mesh.send(self.dispatcher.links(), now);
        self.dispatcher.note_sent();
    }

    fn report(&mut self) {
        let metrics = &self.node.plan.metrics;
        metrics.tier(Role::Leader).links.set(self.mesh.links() as i64);
        metrics.board.count_sent(&self.dispatcher.topology().clone(), self.dispatcher.links());
    }
}
