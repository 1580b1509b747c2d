//! One machine: its clocks, its disk, and the process that runs on it.

use std::sync::Arc;

use liana_leader::Leader;
use liana_model::cluster::{Role, Topology};
use liana_model::{NodeId, Now};
use liana_store::StartMode;
use liana_store::engine::{DiskError, MemoryEngine};

use super::environment::{DiskWork, Environment, Event, Packet, Payload};
use super::follower::FollowerProcess;
use super::leader::{self, LeaderProcess};
use super::setup::{Latencies, Setup};
use super::transport::Transport;
use crate::time::{MS, Micros};
use crate::violation::{Checked, Promise, violated};

/// The true wall time at which every run starts.
const EPOCH: Micros = 1_800_000_000_000_000;
const DEFERRED_WORK_DELAY: Micros = 5 * MS;

pub enum Process {
    Leader(Box<LeaderProcess>),
    Follower(Box<FollowerProcess>),
}

pub struct Machine {
    pub me: NodeId,
    /// The cluster file that it starts with. A leader's stays as old as the node, so a lost disk takes it far back.
    pub config_file: Arc<Topology>,
    /// It never starts again.
    pub is_destroyed: bool,
    pub disk: Arc<MemoryEngine>,
    pub latencies: Latencies,
    /// How far its wall clock is ahead.
    pub skew: i64,
    /// Counts the starts and the ends of its process.
    pub incarnation: u32,
    pub process: Option<Process>,
    pub transport: Transport,
    pub powered: bool,
    pub paused: bool,
    pub read_only: bool,
    started_at: Micros,
    iteration_due: bool,
    /// When a leader that is pausing takes a turn, though nothing has come.
    next_deferred_iteration: Micros,
    /// The next tick is set only when this one is taken, so none is made up after a pause.
    tick_due: bool,
}

impl Machine {
    pub fn new(me: NodeId, config_file: Arc<Topology>, latencies: Latencies) -> Machine {
        Machine {
            me,
            config_file,
            is_destroyed: false,
            disk: Arc::default(),
            latencies,
            skew: 0,
            incarnation: 0,
            process: None,
            transport: Transport::new(me),
            powered: true,
            paused: false,
            read_only: false,
            started_at: 0,
            iteration_due: false,
            next_deferred_iteration: 0,
            tick_due: false,
        }
    }

    /// The one that its process has.
    pub fn config(&self) -> Option<&Arc<Topology>> {
        Some(match self.process.as_ref()? {
            Process::Leader(process) => process.dispatcher.mux.topology(),
            Process::Follower(process) => process.dispatcher.mux.topology(),
        })
    }

    pub fn clocks(&self, now: Micros) -> Now {
        Now { steady: (now - self.started_at) / MS, wall_us: (EPOCH + now).saturating_add_signed(self.skew) }
    }

    pub fn start(&mut self, start: StartMode, setup: &Setup, environment: &mut Environment) -> Checked {
        environment.trace(self.me, format_args!("starts, {start:?}"));
        let (topology, nonce) = (self.config_file.clone(), environment.random.in_range(..));
        (self.incarnation, self.started_at, self.tick_due) = (self.incarnation + 1, environment.now(), false);
        (self.powered, self.paused, self.read_only) = (true, false, start == StartMode::ReadOnly);
        self.transport = Transport::new(self.me);
        environment.reports.record_start(self.me);
        self.process = Some(match topology.node(self.me).role {
            Role::Follower => {
                let now = self.clocks(environment.now());
                Process::Follower(Box::new(FollowerProcess::new(topology, self.me, setup, nonce, now)))
            }
            Role::Leader => {
                let mut settings = setup.leader;
                settings.store.start = start;
                match LeaderProcess::open(&self.disk, topology, (self.me, setup.workers), nonce, settings) {
                    Ok(process) => Process::Leader(Box::new(process)),
                    Err(DiskError::Failed(_)) if !self.read_only => {
                        return self.start(StartMode::ReadOnly, setup, environment);
                    }
                    Err(error) => violated!(Promise::NoCrash, "node {} cannot start: {error}", self.me),
                }
            }
        });
        environment.queue.after(
            environment.random.in_range(..100 * MS),
            Event::Tick { node: self.me, incarnation: self.incarnation },
        );
        Ok(())
    }

    /// The kernel lives on, to close the sockets and to save what was written.
    pub fn kill(&mut self, environment: &mut Environment) {
        self.transport.close_all(environment);
        self.disk.sync(usize::MAX);
        (self.incarnation, self.process, self.transport) =
            (self.incarnation + 1, None, Transport::new(self.me));
    }

    /// Any number of the oldest unsynced writes may have reached the disk.
    pub fn cut_power(&mut self, environment: &mut Environment) {
        self.disk.sync(environment.random.skewed(self.disk.unsynced() as u64) as usize);
        self.disk = Arc::new(self.disk.after_power_cut());
        (self.incarnation, self.process, self.transport) =
            (self.incarnation + 1, None, Transport::new(self.me));
        self.powered = false;
    }

    pub fn tick(&mut self) {
        self.tick_due = true;
    }

    pub fn receive(&mut self, packet: Packet, environment: &mut Environment) {
        if self.process.is_some() {
            self.transport.inbox.push(packet);
        } else if self.powered && !matches!(packet.payload, Payload::Close) {
            environment.send(Packet { from: packet.to, to: packet.from, payload: Payload::Close, ..packet });
        }
    }

    pub fn finish(&mut self, work: DiskWork) -> Checked {
        let Some(Process::Leader(process)) = &mut self.process else { return Ok(()) };
        process
            .finish(work, &self.disk)
            .or_else(|error| violated!(Promise::NoCrash, "node {}: {error}", self.me))
    }

    /// Sees to it that a turn comes.
    pub fn wake(&mut self, environment: &mut Environment) {
        if !std::mem::replace(&mut self.iteration_due, true) {
            environment
                .queue
                .after(environment.random.in_range(..=self.latencies.iteration), Event::Iteration(self.me));
        }
    }

    /// Returns whether it took one.
    pub fn iterate(&mut self, setup: &Setup, environment: &mut Environment) -> Checked<bool> {
        self.iteration_due = false;
        let now = self.clocks(environment.now());
        let Some(process) = self.process.as_mut().filter(|_| !self.paused) else { return Ok(false) };
        let (ticking, node, incarnation) = (std::mem::take(&mut self.tick_due), self.me, self.incarnation);
        let (period, busy) = match process {
            Process::Follower(process) => {
                self.config_file = process.dispatcher.mux.topology().clone();
                (liana_follower::TICK, process.iterate(ticking, now, &mut self.transport, environment))
            }
            Process::Leader(process) => {
                match process.iterate(ticking, now, &mut self.transport, &self.disk, environment) {
                    Ok(work) => {
                        work.into_iter().for_each(|work| {
                            leader::schedule(work, node, incarnation, self.latencies, environment)
                        });
                        if process.leaders().any(Leader::has_deferred_work)
                            && self.next_deferred_iteration <= environment.now()
                        {
                            self.next_deferred_iteration = environment.now() + DEFERRED_WORK_DELAY;
                            environment.queue.at(self.next_deferred_iteration, Event::Iteration(node));
                        }
                        (liana_store::TICK, process.is_busy())
                    }
                    Err(DiskError::Failed(_)) if !self.read_only => {
                        self.kill(environment);
                        return self.start(StartMode::ReadOnly, setup, environment).map(|()| false);
                    }
                    Err(error) => violated!(Promise::NoCrash, "node {node}: {error}"),
                }
            }
        };
        if ticking {
            environment.queue.after(period * MS, Event::Tick { node, incarnation });
        }
        if busy {
            // A turn takes time, or a node that is always busy would stop the clock.
            self.iteration_due = true;
            environment
                .queue
                .after(20 + environment.random.in_range(..=self.latencies.iteration), Event::Iteration(node));
        }
        Ok(true)
    }
}
