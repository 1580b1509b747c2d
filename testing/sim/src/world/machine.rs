//! One machine: its clocks, its disk, and the process that runs on it.

use std::sync::Arc;

use liana_leader::Leader;
use liana_model::cluster::{Role, Topology};
use liana_model::{NodeId, Now};
use liana_store::StartMode;
use liana_store::engine::{DiskError, MemoryEngine};

use super::follower::FollowerProcess;
use super::leader::{self, LeaderProcess};
use super::mesh::Mesh;
use super::outside::{DiskWork, Event, Outside, Packet, Payload};
use super::plan::{Pace, Plan};
use crate::time::{MS, Micros};
use crate::violation::{Checked, Promise, broken};

/// The true wall time at which every run starts.
const EPOCH: Micros = 1_800_000_000_000_000;
const PAUSED_TURN: Micros = 5 * MS;

pub enum Process {
    Leader(Box<LeaderProcess>),
    Follower(Box<FollowerProcess>),
}

pub struct Machine {
    pub me: NodeId,
    /// The cluster file that it starts with. A leader's stays as old as the node, so a lost disk takes it far back.
    pub file: Arc<Topology>,
    /// It never starts again.
    pub scrapped: bool,
    pub disk: Arc<MemoryEngine>,
    pub pace: Pace,
    /// How far its wall clock is ahead.
    pub skew: i64,
    /// Counts the starts and the ends of its process.
    pub life: u32,
    pub process: Option<Process>,
    pub mesh: Mesh,
    pub powered: bool,
    pub paused: bool,
    pub read_only: bool,
    started_at: Micros,
    turn_due: bool,
    /// When a leader that is pausing takes a turn, though nothing has come.
    pause_ends: Micros,
    /// The next tick is set only when this one is taken, so none is made up after a pause.
    tick_due: bool,
}

impl Machine {
    pub fn new(me: NodeId, file: Arc<Topology>, pace: Pace) -> Machine {
        Machine {
            me,
            file,
            scrapped: false,
            disk: Arc::default(),
            pace,
            skew: 0,
            life: 0,
            process: None,
            mesh: Mesh::new(me),
            powered: true,
            paused: false,
            read_only: false,
            started_at: 0,
            turn_due: false,
            pause_ends: 0,
            tick_due: false,
        }
    }

    /// The one that its process has.
    pub fn shape(&self) -> Option<&Arc<Topology>> {
        Some(match self.process.as_ref()? {
            Process::Leader(process) => process.dispatcher.mux.topology(),
            Process::Follower(process) => process.dispatcher.mux.topology(),
        })
    }

    pub fn clocks(&self, now: Micros) -> Now {
        Now { steady: (now - self.started_at) / MS, wall_us: (EPOCH + now).saturating_add_signed(self.skew) }
    }

    pub fn start(&mut self, start: StartMode, plan: &Plan, outside: &mut Outside) -> Checked {
        outside.trace(self.me, format_args!("starts, {start:?}"));
        let (topology, nonce) = (self.file.clone(), outside.dice.roll(..));
        (self.life, self.started_at, self.tick_due) = (self.life + 1, outside.now(), false);
        (self.powered, self.paused, self.read_only) = (true, false, start == StartMode::ReadOnly);
        self.mesh = Mesh::new(self.me);
        outside.reports.note_start(self.me);
        self.process = Some(match topology.node(self.me).role {
            Role::Follower => {
                let now = self.clocks(outside.now());
                Process::Follower(Box::new(FollowerProcess::new(topology, self.me, plan, nonce, now)))
            }
            Role::Leader => {
                let mut settings = plan.leader;
                settings.store.start = start;
                match LeaderProcess::open(&self.disk, topology, (self.me, plan.workers), nonce, settings) {
                    Ok(process) => Process::Leader(Box::new(process)),
                    Err(DiskError::Failed(_)) if !self.read_only => {
                        return self.start(StartMode::ReadOnly, plan, outside);
                    }
                    Err(error) => broken!(Promise::NoCrash, "node {} cannot start: {error}", self.me),
                }
            }
        });
        outside.agenda.after(outside.dice.roll(..100 * MS), Event::Tick { node: self.me, life: self.life });
        Ok(())
    }

    /// The kernel lives on, to close the sockets and to save what was written.
    pub fn kill(&mut self, outside: &mut Outside) {
        self.mesh.close_all(outside);
        self.disk.sync(usize::MAX);
        (self.life, self.process, self.mesh) = (self.life + 1, None, Mesh::new(self.me));
    }

    /// Any number of the oldest unsynced writes may have reached the disk.
    pub fn cut_power(&mut self, outside: &mut Outside) {
        self.disk.sync(outside.dice.skewed(self.disk.unsynced() as u64) as usize);
        self.disk = Arc::new(self.disk.after_power_cut());
        (self.life, self.process, self.mesh) = (self.life + 1, None, Mesh::new(self.me));
        self.powered = false;
    }

    pub fn tick(&mut self) {
        self.tick_due = true;
    }

    pub fn receive(&mut self, packet: Packet, outside: &mut Outside) {
        if self.process.is_some() {
            self.mesh.inbox.push(packet);
        } else if self.powered && !matches!(packet.payload, Payload::Close) {
            outside.send(Packet { from: packet.to, to: packet.from, payload: Payload::Close, ..packet });
        }
    }

    pub fn finish(&mut self, work: DiskWork) -> Checked {
        let Some(Process::Leader(process)) = &mut self.process else { return Ok(()) };
        process
            .finish(work, &self.disk)
            .or_else(|error| broken!(Promise::NoCrash, "node {}: {error}", self.me))
    }

    /// Sees to it that a turn comes.
    pub fn wake(&mut self, outside: &mut Outside) {
        if !std::mem::replace(&mut self.turn_due, true) {
            outside.agenda.after(outside.dice.roll(..=self.pace.turn), Event::Turn(self.me));
        }
    }

    /// Returns whether it took one.
    pub fn turn(&mut self, plan: &Plan, outside: &mut Outside) -> Checked<bool> {
        self.turn_due = false;
        let now = self.clocks(outside.now());
        let Some(process) = self.process.as_mut().filter(|_| !self.paused) else { return Ok(false) };
        let (ticking, node, life) = (std::mem::take(&mut self.tick_due), self.me, self.life);
        let (period, busy) = match process {
            Process::Follower(process) => {
                self.file = process.dispatcher.mux.topology().clone();
                (liana_follower::TICK, process.turn(ticking, now, &mut self.mesh, outside))
            }
            Process::Leader(process) => match process.turn(ticking, now, &mut self.mesh, &self.disk, outside)
            {
                Ok(work) => {
                    work.into_iter().for_each(|work| leader::schedule(work, node, life, self.pace, outside));
                    if process.leaders().any(Leader::has_deferred_work) && self.pause_ends <= outside.now() {
                        self.pause_ends = outside.now() + PAUSED_TURN;
                        outside.agenda.at(self.pause_ends, Event::Turn(node));
                    }
                    (liana_store::TICK, process.is_busy())
                }
                Err(DiskError::Failed(_)) if !self.read_only => {
                    self.kill(outside);
                    return self.start(StartMode::ReadOnly, plan, outside).map(|()| false);
                }
                Err(error) => broken!(Promise::NoCrash, "node {node}: {error}"),
            },
        };
        if ticking {
            outside.agenda.after(period * MS, Event::Tick { node, life });
        }
        if busy {
            // A turn takes time, or a node that is always busy would stop the clock.
            self.turn_due = true;
            outside.agenda.after(20 + outside.dice.roll(..=self.pace.turn), Event::Turn(node));
        }
        Ok(true)
    }
}
