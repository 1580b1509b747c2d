//! The event loop of each of a follower's threads.
//!
//! A miss or a write leaves through the network worker's connections, and its answer leaves through the client's own
//! worker. Waking those threads takes several times as long as the work that they would do. So when a thread's
//! iteration was short, and it has sent only a few items to a sleeping worker, it does not wake that worker. It runs
//! the worker's iteration itself, after its own.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use liana_follower::Micros;
use liana_model::Millis;
use mio::{Events, Poll, Registry};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};

use super::FollowerNode;
use super::worker::Worker;
use crate::clock;
use crate::slow_steps::SlowStepTimer;

/// An iteration that starts with no more events than this counts as short.
const FEW_EVENTS: usize = 2;
pub const EVENTS_PER_POLL: usize = 1024;

/// The steps of an iteration, for both the network worker and a plain worker.
pub trait EventLoop<'a>: Send {
    fn worker(&mut self) -> &mut Worker<'a>;

    /// How long the thread may sleep if no socket event, mailbox item or tick comes.
    fn poll_timeout(&self) -> Duration;

    /// Starts an iteration, and returns whether a tick is due. Only the worker's own thread runs this step.
    fn take_events(&mut self, events: &Events, registry: &Registry) -> bool;

    /// Runs the rest of an iteration. Any thread that holds the worker's lock may run this step.
    fn finish_iteration(&mut self, is_tick: bool);
}

/// Holds all workers, so that one thread can run another thread's worker.
pub struct Scheduler<'a> {
    node: &'a FollowerNode<'a>,
    /// A thread locks its own worker for each iteration. Other threads only try the lock, so they cannot deadlock.
    workers: Vec<Mutex<ScheduledWorker<'a>>>,
}

struct ScheduledWorker<'a> {
    event_loop: Box<dyn EventLoop<'a> + 'a>,
    /// The latest time at which the worker's own thread will wake.
    wakes_at: Millis,
}

impl<'a> Scheduler<'a> {
    pub fn new(
        node: &'a FollowerNode<'a>,
        workers: impl Iterator<Item = Box<dyn EventLoop<'a> + 'a>>,
    ) -> Self {
        Scheduler {
            node,
            workers: workers
                .map(|event_loop| Mutex::new(ScheduledWorker { event_loop, wakes_at: 0 }))
                .collect(),
        }
    }

    /// Runs a worker on this thread until the node stops.
    pub fn run(&self, number: usize, mut poll: Poll) -> io::Result<()> {
        let mut events = Events::with_capacity(EVENTS_PER_POLL);
        let mailbox = &self.node.mailboxes[number];
        let mut timeout = Duration::ZERO;
        let (mut woke_at, mut beat) = (None, None);
        // When the thread last ran out of work.
        let mut idle_since = None;
        while !self.node.context.is_stopping() {
            let sleeps = !timeout.is_zero() && mailbox.fall_asleep();
            let polled = wait(&mut poll, &mut events, if sleeps { timeout } else { Duration::ZERO }, beat);
            mailbox.wake_up();
            match polled {
                // After the process has been paused, the input that has waited must come in the same iteration as the
                // late tick that shows the wait.
                Err(error) if error.kind() == ErrorKind::Interrupted => {
                    timeout = Duration::ZERO;
                    continue;
                }
                other => other?,
            }
            let woke = *woke_at.get_or_insert_with(Instant::now);
            let idle = idle_since.take().map_or(Duration::ZERO, |since| woke - since);
            (timeout, beat) = self.run_own_iteration(number, &events, poll.registry(), sleeps, idle);
            if let Some(woke_at) = woke_at.take_if(|_| !timeout.is_zero()) {
                idle_since = Some(Instant::now());
                self.node.interrupt_moderation.sleep_after_iteration(woke_at);
            }
        }
        Ok(())
    }

    /// Runs one iteration, and returns how long the thread may then sleep, and when its next beat is.
    fn run_own_iteration(
        &self,
        number: usize,
        events: &Events,
        registry: &Registry,
        has_slept: bool,
        idle: Duration,
    ) -> (Duration, Option<Instant>) {
        let mut scheduled = self.workers[number].lock();
        let _timer = SlowStepTimer::for_reads("an iteration of a follower's worker");
        let own = &mut scheduled.event_loop;
        own.worker().thread_state.note_sleep(idle.as_micros() as Micros);
        let is_tick = own.take_events(events, registry);
        own.worker().runner.may_run_idle_worker =
            has_slept && !is_tick && events.iter().count() <= FEW_EVENTS;
        own.finish_iteration(is_tick);
        if let Some(idle_worker) = own.worker().runner.take_idle_worker() {
            self.run_or_wake(idle_worker);
        }
        let timeout = own.poll_timeout().min(own.worker().until_tick());
        let beat = own.worker().next_beat();
        scheduled.wakes_at = clock::after(timeout);
        (timeout, beat)
    }

    /// Runs a sleeping worker's iteration. Wakes its thread if that fails, or if the iteration leaves work that is
    /// due before the thread would wake.
    fn run_or_wake(&self, number: usize) {
        let mailbox = &self.node.mailboxes[number];
        if mailbox.is_asleep()
            && let Some(mut idle_worker) = self.workers[number].try_lock()
        {
            idle_worker.event_loop.worker().start_timing();
            idle_worker.event_loop.finish_iteration(false);
            if clock::after(idle_worker.event_loop.poll_timeout()) >= idle_worker.wakes_at {
                return;
            }
        }
        mailbox.notify();
    }
}

/// Waits for events until the timeout or the beat, whichever is first.
fn wait(poll: &mut Poll, events: &mut Events, timeout: Duration, beat: Option<Instant>) -> io::Result<()> {
    let until_beat = beat.map(|beat| beat.saturating_duration_since(Instant::now()));
    let Some(until_beat) = until_beat.filter(|&until_beat| until_beat < timeout) else {
        return poll.poll(events, Some(timeout));
    };
    // The poll's own timeout is in whole milliseconds, which is too coarse for a beat.
    let until_beat = until_beat.try_into().expect("it is shorter than a tick");
    let watched = PollFd::from_borrowed_fd(poll.registry().as_fd(), PollFlags::IN);
    if rustix::event::poll(&mut [watched], Some(&until_beat))? == 0 {
        events.clear();
        return Ok(());
    }
    poll.poll(events, Some(Duration::ZERO))
}

impl<'a> EventLoop<'a> for Worker<'a> {
    fn worker(&mut self) -> &mut Worker<'a> {
        self
    }

    fn poll_timeout(&self) -> Duration {
        if self.is_busy() { Duration::ZERO } else { Duration::MAX }
    }

    fn take_events(&mut self, events: &Events, registry: &Registry) -> bool {
        self.begin_iteration(events, registry, |_| false)
    }

    fn finish_iteration(&mut self, is_tick: bool) {
        self.work(is_tick);
        self.write();
    }
}
