//! One machine: its clocks, its disk, and the process that runs on it.

use std::sync::Arc;

use liana_leader::Fenced;
use liana_model::cluster::{Role, Topology, Vitals};
use liana_model::format::Formats;
use liana_model::{ClockBounds, NodeId, Now};
use liana_store::StartMode;
use liana_store::engine::{DiskError, MemoryEngine};

use super::environment::{DiskWork, Environment, Event, Packet, Payload};
use super::follower::FollowerProcess;
use super::leader::LeaderProcess;
use super::setup::{Latencies, Proofs, Setup};
use super::transport::Transport;
use crate::time::{EPOCH, MS, Micros};
use crate::violation::{Checked, Promise, violated};

/// How soon a leader with deferred work runs another iteration, if no event wakes it.
const DEFERRED_WORK_DELAY: Micros = 5 * MS;

/// A process's first tick comes within this time, so that the nodes' timers are out of phase.
const FIRST_TICK_WITHIN: Micros = 100 * MS;
/// The least time between two iterations of a busy node. Without it, a node that is always busy would stop the clock.
const BUSY_ITERATION: Micros = 20;

pub enum Process {
    Leader(Box<LeaderProcess>),
    Follower(Box<FollowerProcess>),
}

pub struct Machine {
    pub me: NodeId,
    /// The cluster config with which the process starts. A follower keeps its file up to date. A leader's
    /// file stays as it was when the node was added, so a leader that loses its disk starts with a very old
    /// config.
    pub config_file: Arc<Topology>,
    /// Whether the machine is gone for good, and never starts again.
    pub is_destroyed: bool,
    /// The formats that the installed program knows.
    pub release: Formats,
    pub disk: Arc<MemoryEngine>,
    /// What the leader's process has left in the machine's memory.
    pub proof: Vec<u8>,
    proofs: Proofs,
    /// The files that a follower has left when it was stopped.
    pub saved_cache: Vec<Vec<u8>>,
    pub latencies: Latencies,
    /// How many microseconds the wall clock is ahead of the true time.
    pub skew: i64,
    /// Counts the starts and the ends of the process.
    pub incarnation: u32,
    pub process: Option<Process>,
    pub transport: Transport,
    /// A machine with power but no process refuses connections. A machine without power stays silent.
    pub powered: bool,
    pub paused: bool,
    /// Whether the process was started read-only, because its disk is full.
    pub read_only: bool,
    /// Whether the leader has just learned of a format which it does not know, and is about to stop.
    pub is_outdated: bool,
    /// Whether the data folder says that another process has taken the leader's place.
    pub is_replaced: bool,
    /// Whether the machine has taken another's place, which is the only way for a process to go back in time.
    pub was_exchanged: bool,
    /// The number that the leader's next incarnation must exceed, while it starts again within one process.
    above_incarnation: u64,
    /// When the steady clock read 0.
    pub started_at: Micros,
    /// Whether the process has ever had a lower bound on its time from its peers.
    pub has_had_bounds: bool,
    /// Whether an iteration has been scheduled.
    iteration_due: bool,
    /// When the iteration for the leader's deferred work is due.
    next_deferred_iteration: Micros,
    /// The next tick is scheduled only once this tick has been handled, so no ticks pile up during a pause.
    tick_due: bool,
}

impl Process {
    fn set_vitals(&mut self, Latencies { iteration, busy_percent, .. }: Latencies) {
        let vitals = Vitals { delay_us: (iteration / 2) as u32, busy_percent, ..Vitals::default() };
        match self {
            Process::Follower(process) => *process.shared.vitals.lock().expect("no thread panics") = vitals,
            Process::Leader(process) => process.dispatcher.vitals = vitals,
        }
    }
}

impl Machine {
    pub fn new(me: NodeId, config_file: Arc<Topology>, setup: &Setup) -> Machine {
        Machine {
            me,
            config_file,
            is_destroyed: false,
            disk: Arc::default(),
            proof: Vec::new(),
            proofs: setup.proofs,
            saved_cache: Vec::new(),
            release: setup.leader.store.formats,
            latencies: setup.latencies,
            skew: 0,
            incarnation: 0,
            process: None,
            transport: Transport::new(me),
            powered: true,
            paused: false,
            read_only: false,
            is_outdated: false,
            is_replaced: false,
            was_exchanged: false,
            above_incarnation: 0,
            started_at: 0,
            has_had_bounds: false,
            iteration_due: false,
            next_deferred_iteration: 0,
            tick_due: false,
        }
    }

    /// The cluster config that the running process is using.
    pub fn config(&self) -> Option<&Arc<Topology>> {
        Some(match self.process.as_ref()? {
            Process::Leader(process) => process.dispatcher.mux.topology(),
            Process::Follower(process) => process.dispatcher.mux.topology(),
        })
    }

    /// The clocks as the process's logic sees them, corrected by what it knows of its peers' clocks.
    pub fn clocks(&self, now: Micros) -> Now {
        self.clock_bounds().correct(self.uncorrected_clocks(now))
    }

    pub fn clock_bounds(&self) -> ClockBounds {
        match &self.process {
            Some(Process::Leader(process)) => process.dispatcher.mux.clock_bounds(),
            Some(Process::Follower(process)) => process.dispatcher.mux.clock_bounds(),
            None => ClockBounds::NONE,
        }
    }

    fn uncorrected_clocks(&self, now: Micros) -> Now {
        Now { steady: (now - self.started_at) / MS, wall_us: (EPOCH + now).saturating_add_signed(self.skew) }
    }

    /// Starts the process. A leader that cannot write to its disk starts read-only instead, as the real one
    /// does.
    pub fn start(&mut self, mode: StartMode, setup: &Setup, environment: &mut Environment) -> Checked {
        if self.is_replaced || !self.release.contains(self.disk.format().max(self.config_file.format())) {
            environment.trace(self.me, format_args!("refuses its data folder"));
            return Ok(());
        }
        environment.trace(self.me, format_args!("starts, {mode:?}"));
        let topology = self.config_file.clone();
        let nonce = environment.random.in_range(..);
        self.incarnation += 1;
        self.started_at = environment.now();
        self.has_had_bounds = false;
        self.tick_due = false;
        self.powered = true;
        self.paused = false;
        self.read_only = mode == StartMode::ReadOnly;
        if self.read_only {
            self.proof.clear();
        }
        self.transport = Transport::new(self.me).knowing(self.release);
        environment.reports.record_start(self.me);
        self.process = Some(match topology.node(self.me).role {
            Role::Follower => {
                let now = self.clocks(environment.now());
                let mut process = FollowerProcess::new(topology, self.me, setup, nonce, now);
                process.restore_cache(&std::mem::take(&mut self.saved_cache), now);
                Process::Follower(Box::new(process))
            }
            Role::Leader => {
                let mut settings = setup.leader;
                settings.store.start = mode;
                settings.store.formats = self.release;
                let start = (std::mem::take(&mut self.above_incarnation), self.clocks(environment.now()));
                match LeaderProcess::open(
                    &self.disk,
                    topology,
                    (self.me, setup.workers),
                    nonce,
                    settings,
                    start,
                    &self.proof,
                ) {
                    Ok(mut process) => {
                        if setup.notices_lost_time && !self.read_only {
                            process
                                .dispatcher
                                .watch_for_lost_time(self.uncorrected_clocks(environment.now()));
                        }
                        Process::Leader(Box::new(process))
                    }
                    Err(DiskError::Failed(_)) if !self.read_only => {
                        return self.start(StartMode::ReadOnly, setup, environment);
                    }
                    Err(error) => violated!(Promise::NoCrash, "node {} cannot start: {error}", self.me),
                }
            }
        });
        let delay = environment.random.in_range(..FIRST_TICK_WITHIN);
        environment.queue.after(delay, Event::Tick { node: self.me, incarnation: self.incarnation });
        Ok(())
    }

    pub fn save_cache(&mut self, now: Micros) {
        let now = self.uncorrected_clocks(now);
        if let Some(Process::Follower(process)) = &mut self.process {
            self.saved_cache = process.save_cache(now);
        }
    }

    /// Kills the process. The kernel survives, so it closes the sockets and saves all that was written.
    pub fn kill(&mut self, environment: &mut Environment) {
        self.transport.close_all(environment);
        self.disk.sync(usize::MAX);
        self.end_process();
    }

    /// Cuts the power. A random number of the oldest unsynced writes reach the disk, and the rest are lost.
    pub fn cut_power(&mut self, environment: &mut Environment) {
        self.disk.sync(environment.random.skewed(self.disk.unsynced() as u64) as usize);
        self.disk = Arc::new(self.disk.after_power_cut());
        self.end_process();
        self.powered = false;
        if self.proofs != Proofs::Always {
            self.proof.clear();
        }
    }

    fn end_process(&mut self) {
        self.incarnation += 1;
        self.process = None;
        self.transport = Transport::new(self.me);
    }

    pub fn tick(&mut self) {
        self.tick_due = true;
    }

    pub fn receive(&mut self, packet: Packet, environment: &mut Environment) {
        if self.process.is_some() {
            environment.note_accepted(&packet);
            self.transport.inbox.push(packet);
        } else if self.powered && !matches!(packet.payload, Payload::Close) {
            environment.send(Packet { from: packet.to, to: packet.from, payload: Payload::Close, ..packet });
        }
    }

    /// Completes a disk operation that the leader began.
    pub fn finish(&mut self, work: DiskWork) -> Checked {
        let Some(Process::Leader(process)) = &mut self.process else { return Ok(()) };
        process
            .finish(work, &self.disk, self.latencies.confirm > 0)
            .or_else(|error| violated!(Promise::NoCrash, "node {}: {error}", self.me))
    }

    /// Schedules an iteration, unless one is already scheduled.
    pub fn wake(&mut self, environment: &mut Environment) {
        if !std::mem::replace(&mut self.iteration_due, true) {
            environment
                .queue
                .after(environment.random.in_range(..=self.latencies.iteration), Event::Iteration(self.me));
        }
    }

    /// Runs one iteration of the process's event loop. Returns false if the process could not run one.
    pub fn iterate(&mut self, setup: &Setup, environment: &mut Environment) -> Checked<bool> {
        self.iteration_due = false;
        if self.paused {
            return Ok(false);
        }
        let now = self.clocks(environment.now());
        let own = self.uncorrected_clocks(environment.now());
        let Some(process) = &mut self.process else { return Ok(false) };
        let is_tick = std::mem::take(&mut self.tick_due);
        process.set_vitals(self.latencies);
        let (tick_period, is_busy) = match process {
            Process::Follower(process)
                if !self.release.contains(process.dispatcher.mux.topology().format()) =>
            {
                self.stop_as_outdated(environment);
                return Ok(false);
            }
            Process::Follower(process) => {
                self.config_file = process.dispatcher.mux.topology().clone();
                (liana_follower::TICK, process.iterate(is_tick, (now, own), &mut self.transport, environment))
            }
            Process::Leader(process) => {
                self.disk.set_cached_percent(self.latencies.cached_percent);
                let proof = Some(&mut self.proof).filter(|_| self.proofs != Proofs::None && !self.read_only);
                match process.iterate(
                    is_tick,
                    (now, own),
                    &mut self.transport,
                    (&self.disk, proof),
                    environment,
                ) {
                    Ok(work) => {
                        if let Some(fenced) = process.dispatcher.fenced() {
                            self.obey_fence(fenced, setup, environment)?;
                            return Ok(false);
                        }
                        let is_busy = process.is_busy();
                        let has_deferred_work = process.has_deferred_work();
                        self.schedule_disk_work(work, environment);
                        if has_deferred_work {
                            self.schedule_deferred_work(environment);
                        }
                        (liana_store::TICK, is_busy)
                    }
                    Err(DiskError::Failed(_)) if !self.read_only => {
                        self.kill(environment);
                        self.start(StartMode::ReadOnly, setup, environment)?;
                        return Ok(false);
                    }
                    Err(DiskError::Invalid(reason))
                        if self.release != Formats::KNOWN
                            && reason.starts_with("the cluster is in format") =>
                    {
                        // This iteration may have applied entries, so the checks must see it before the process ends.
                        self.is_outdated = true;
                        return Ok(true);
                    }
                    Err(error) => violated!(Promise::NoCrash, "node {}: {error}", self.me),
                }
            }
        };
        if is_tick {
            environment
                .queue
                .after(tick_period * MS, Event::Tick { node: self.me, incarnation: self.incarnation });
        }
        if is_busy {
            self.iteration_due = true;
            let delay = BUSY_ITERATION + environment.random.in_range(..=self.latencies.iteration);
            environment.queue.after(delay, Event::Iteration(self.me));
        }
        Ok(true)
    }

    fn obey_fence(&mut self, fenced: Fenced, setup: &Setup, environment: &mut Environment) -> Checked {
        environment.trace(self.me, format_args!("is fenced: {fenced:?}"));
        self.kill(environment);
        self.proof.clear();
        match fenced {
            Fenced::Replaced => self.is_replaced = true,
            Fenced::Outnumbered(number) => self.above_incarnation = number,
            Fenced::MayHaveReverted => {}
            Fenced::Reverted if !self.was_exchanged => {
                violated!(Promise::NoCrash, "node {} is wrongly told that it has gone back in time", self.me)
            }
            Fenced::Reverted => return self.start(StartMode::Reverted, setup, environment),
        }
        self.start(StartMode::Recovering, setup, environment)
    }

    /// Ends a process that has learned of a format which it does not know.
    pub fn stop_as_outdated(&mut self, environment: &mut Environment) {
        environment.trace(self.me, format_args!("stops, because it does not know the cluster's format"));
        self.kill(environment);
    }

    fn schedule_disk_work(&self, operations: Vec<DiskWork>, environment: &mut Environment) {
        for work in operations {
            let longest = match work {
                DiskWork::Read { .. } => self.latencies.read,
                DiskWork::Sync { .. } => self.latencies.sync,
                DiskWork::Confirm { .. } => self.latencies.confirm,
            };
            let delay = environment.random.in_range(longest / 4..=longest);
            let event = Event::Disk { node: self.me, incarnation: self.incarnation, work: Box::new(work) };
            environment.queue.after(delay, event);
        }
    }

    fn schedule_deferred_work(&mut self, environment: &mut Environment) {
        if self.next_deferred_iteration <= environment.now() {
            self.next_deferred_iteration = environment.now() + DEFERRED_WORK_DELAY;
            environment.queue.at(self.next_deferred_iteration, Event::Iteration(self.me));
        }
    }
}
