//! The loop of each of a follower's threads, and the turns that one thread takes for another.
//!
//! A miss or a write leaves by the hub's links, and its answer leaves by the socket of the client's own worker. To wake
//! those threads takes several times as long as the work that they would do. So a thread that has had a short turn does
//! not wake a sleeping worker for which it has left a little mail. It takes that worker's turn itself, after its own.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use liana_model::Millis;
use mio::{Events, Poll, Registry};
use parking_lot::Mutex;

use super::Node;
use super::worker::Worker;
use crate::clock;
use crate::slow_steps::SlowStepTimer;

/// A turn that starts with no more events than this counts as short.
const FEW_EVENTS: usize = 2;

/// The hub, or a plain worker.
pub trait Turns<'a>: Send {
    fn worker(&mut self) -> &mut Worker<'a>;

    /// How long the next turn may wait, if no event, mail or tick comes.
    fn patience(&self) -> Duration;

    /// Returns whether the turn is a tick. Only the worker's own thread does this part.
    fn take_events(&mut self, events: &Events, registry: &Registry) -> bool;

    fn finish_turn(&mut self, ticking: bool);
}

pub struct Scheduler<'a> {
    node: &'a Node<'a>,
    /// A thread holds its own lock except while it sleeps. Another thread only ever tries to take it.
    workers: Vec<Mutex<Slot<'a>>>,
}

struct Slot<'a> {
    turns: Box<dyn Turns<'a> + 'a>,
    /// When its own thread's present sleep ends, at the latest.
    wakes_at: Millis,
}

impl<'a> Scheduler<'a> {
    pub fn new(node: &'a Node<'a>, workers: impl Iterator<Item = Box<dyn Turns<'a> + 'a>>) -> Self {
        Scheduler { node, workers: workers.map(|turns| Mutex::new(Slot { turns, wakes_at: 0 })).collect() }
    }

    /// Runs a worker on this thread until the node stops.
    pub fn run(&self, number: usize, mut poll: Poll) -> io::Result<()> {
        let (mut events, mailbox) = (Events::with_capacity(1024), &self.node.mailboxes[number]);
        let mut timeout = Duration::ZERO;
        while !self.node.context.is_stopping() {
            let sleeps = !timeout.is_zero() && mailbox.fall_asleep();
            let polled = poll.poll(&mut events, Some(if sleeps { timeout } else { Duration::ZERO }));
            mailbox.wake_up();
            match polled {
                Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
                other => other?,
            }
            let began = Instant::now();
            timeout = self.take_own_turn(number, &events, poll.registry(), sleeps);
            if !timeout.is_zero() {
                self.node.turn_spacing.sleep_after_turn(began);
            }
        }
        Ok(())
    }

    /// Returns how long the next turn may wait.
    fn take_own_turn(
        &self,
        number: usize,
        events: &Events,
        registry: &Registry,
        has_slept: bool,
    ) -> Duration {
        let (mut slot, _timer) = (self.workers[number].lock(), SlowStepTimer::for_reads("a turn"));
        let own = &mut slot.turns;
        let ticking = own.take_events(events, registry);
        own.worker().runner.may_take_a_turn = has_slept && !ticking && events.iter().count() <= FEW_EVENTS;
        own.finish_turn(ticking);
        if let Some(sleeper) = own.worker().runner.take_sleeper() {
            self.run_or_wake(sleeper);
        }
        let timeout = own.patience().min(own.worker().until_tick());
        slot.wakes_at = clock::after(timeout);
        timeout
    }

    fn run_or_wake(&self, number: usize) {
        let mailbox = &self.node.mailboxes[number];
        if mailbox.is_asleep()
            && let Some(mut sleeper) = self.workers[number].try_lock()
        {
            sleeper.turns.worker().thread_state.now = clock::now();
            sleeper.turns.finish_turn(false);
            if clock::after(sleeper.turns.patience()) >= sleeper.wakes_at {
                return;
            }
        }
        mailbox.notify();
    }
}

impl<'a> Turns<'a> for Worker<'a> {
    fn worker(&mut self) -> &mut Worker<'a> {
        self
    }

    fn patience(&self) -> Duration {
        if self.is_busy() { Duration::ZERO } else { Duration::MAX }
    }

    fn take_events(&mut self, events: &Events, registry: &Registry) -> bool {
        self.begin_turn(events, registry, |_, _| false)
    }

    fn finish_turn(&mut self, ticking: bool) {
        self.work(ticking);
        self.write();
    }
}
