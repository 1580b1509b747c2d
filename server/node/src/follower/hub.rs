//! The worker that also accepts clients and keeps the links.

use std::io::{self, Write};
use std::time::Duration;

use liana_follower::Dispatcher;
use liana_health::Report;
use liana_health::admin::Inventory;
use liana_model::Now;
use liana_model::cluster::Role;
use mio::net::TcpListener;
use mio::{Events, Registry, Token};

use super::coalescer::{Coalescer, JobCounts};
use super::mail::{MAIL, NewClient, Origin, TurnOutput};
use super::partitions::Runnable;
use super::scheduler::Turns;
use super::turn_spacing::LoadMeter;
use super::worker::Worker;
use super::{HUB, Node};
use crate::clock::Ticker;
use crate::context::NodeContext;
use crate::metrics::REPORT_INTERVAL;
use crate::net::{Mesh, Ports};

const CLIENTS: Token = Token(MAIL.0 + 1);
/// While a partition has too much input waiting, the hub looks this often whether it may read the links again.
const WHILE_FULL: Duration = Duration::from_millis(1);

pub struct Hub<'a> {
    context: &'a NodeContext,
    node: &'a Node<'a>,
    worker: Worker<'a>,
    listeners: Vec<(TcpListener, Origin)>,
    accepted: usize,
    mesh: Mesh,
    coalescer: Coalescer,
    load: LoadMeter,
    dispatcher: Dispatcher,
    posting: Ticker,
    /// An empty buffer.
    outputs: Vec<TurnOutput>,
}

impl<'a> Turns<'a> for Hub<'a> {
    fn worker(&mut self) -> &mut Worker<'a> {
        &mut self.worker
    }

    fn patience(&self) -> Duration {
        match (self.dispatcher.mux.has_inputs() || self.worker.is_busy(), self.is_full()) {
            (true, _) => Duration::ZERO,
            (false, true) => WHILE_FULL,
            (false, false) => self.mesh.patience(),
        }
    }

    fn take_events(&mut self, events: &Events, registry: &Registry) -> bool {
        let mut knocking = false;
        let ticking = self.worker.begin_turn(events, registry, |event, now| {
            knocking |= event.token() == CLIENTS;
            self.mesh.note(event, now)
        });
        let now = self.worker.thread_state.now;
        // On ticks too, since an accept that failed for want of files raises no second event.
        if knocking || ticking {
            self.accept();
        }
        if !self.is_full() {
            self.mesh.receive(now);
        }
        if ticking {
            self.mesh.tick(self.dispatcher.mux.connections(), now);
        }
        ticking
    }

    fn finish_turn(&mut self, ticking: bool) {
        let now = self.worker.thread_state.now;
        self.dispatch();
        self.worker.work(ticking);
        self.send(now);
        if ticking {
            self.report(now);
        }
        self.worker.write();
    }
}

impl<'a> Hub<'a> {
    pub fn new(node: &'a Node<'a>, registry: &Registry, ports: Ports) -> io::Result<Self> {
        let mut listeners = vec![(TcpListener::from_std(ports.main), Origin::ClientPort)];
        if let Some(listener) = ports.cluster {
            listeners.push((TcpListener::from_std(listener), Origin::ClusterPort));
        }
        for (listener, _) in &mut listeners {
            registry.register(listener, CLIENTS, mio::Interest::READABLE)?;
        }
        Ok(Hub {
            context: node.context,
            node,
            mesh: Mesh::new(node.context, registry, None)?,
            worker: Worker::new(node, HUB),
            listeners,
            accepted: 0,
            coalescer: Coalescer::default(),
            load: LoadMeter::default(),
            dispatcher: Dispatcher::new(&node.shared),
            posting: Ticker::new(REPORT_INTERVAL),
            outputs: Vec::new(),
        })
    }

    fn is_full(&self) -> bool {
        self.node.partitions.iter().any(Runnable::is_full)
    }

    fn accept(&mut self) {
        let accept = |(listener, origin): &(TcpListener, Origin)| Some((listener.accept().ok()?.0, *origin));
        while let Some((mut stream, origin)) = self.listeners.iter().find_map(accept) {
            let connections = &self.context.metrics.client_connections;
            if self.context.lifecycle.is_leaving() {
                continue;
            }
            if connections.get() as usize >= self.context.connection_limits.clients {
                _ = stream.write(b"-OVERLOADED this follower has too many connections\r\n");
                continue;
            }
            connections.inc();
            let serving = &self.node.serving;
            let worker = &self.node.mailboxes[serving.start + self.accepted % serving.len()];
            worker.send_client(NewClient { stream, origin });
            self.accepted += 1;
        }
    }

    fn dispatch(&mut self) {
        self.mesh.events.drain(..).for_each(|(peer, event)| self.dispatcher.handle(peer, event));
        self.mesh.follow(self.dispatcher.mux.topology());
        for partition in 0..self.node.partitions.len() {
            self.worker.runner.send_inputs(partition, self.dispatcher.mux.inputs(partition));
        }
    }

    fn send(&mut self, now: Now) {
        let mut all_jobs = JobCounts::default();
        for TurnOutput { output, jobs } in self.node.mailboxes[HUB].outputs.take_all(&mut self.outputs) {
            self.dispatcher.collect(output);
            all_jobs += jobs;
        }
        let hits = self.context.metrics.hits.get();
        if let Some(is_on) = self.load.note(hits / self.node.serving.len() as u64, all_jobs, now.steady) {
            self.node.turn_spacing.set(is_on);
        }
        self.mesh.hold_until(self.coalescer.hold_until(hits, all_jobs, now.steady));
        self.mesh.send(self.dispatcher.mux.connections(), now);
        self.dispatcher.mux.note_sent();
    }

    fn report(&mut self, now: Now) {
        let (tier, shared) = (self.context.metrics.tier(Role::Follower), &self.node.shared);
        tier.cache_bytes.set(shared.cache_bytes() as i64);
        tier.cache_entries.set(shared.cache_entries() as i64);
        tier.peer_connections.set(self.mesh.links() as i64);
        let was_ready = tier.ready.get();
        tier.ready.set(shared.is_ready().into());
        if self.posting.fires(now) || tier.ready.get() != was_ready {
            self.post();
        }
    }

    fn post(&mut self) {
        let (metrics, shared) = (&self.context.metrics, &self.node.shared);
        metrics.requests.learn_types(&shared.schema().catalog);
        let (topology, status) = (self.dispatcher.mux.topology().clone(), shared.status());
        let (follower, cache_bytes) = (Some(status.report(&topology)), shared.cache_bytes() as u64);
        let (node, seen) = (topology.node(self.context.me).name.clone(), status.seen);
        let report = Report { follower, cache_bytes, has_history: !seen.is_empty(), ..Report::default() };
        self.context.admin.publish_follower_inventory(Inventory { node, seen, ..Inventory::default() });
        self.context.lifecycle.observe_config(&topology);
        metrics.reports.publish(&topology, self.context.me, report, self.dispatcher.mux.connections());
    }
}
