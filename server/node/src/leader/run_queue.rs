//! Decides which threads run the workers that have work, and keeps as few of them awake as can carry the load.
//!
//! Waking a thread costs as much as several misses, and each thread that runs sends packets and reads of its own. So no
//! worker has a thread to itself. Workers wait in one queue, and a thread runs them in turn, in a *round*. One more
//! thread is awake for each [`SHARE`] of work that is waiting or running.
//!
//! That thread is a *guest* if one is at hand: the network thread or a disk thread, which has just brought a little work.
//! Otherwise it is a *runner*, a thread that does nothing else. The runner that slept last wakes first, because its caches
//! are warmest.
//!
//! Work is estimated in bytes of input. A worker that has waited or run for longer than [`PATIENCE`] counts as a whole
//! share, whatever the estimate, so a worker that is stuck holds up no other.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use liana_model::Millis;
use parking_lot::{Condvar, Mutex};

/// The work of one round, which takes up to half a millisecond.
pub const SHARE: usize = 16 << 10;
/// The work of handling a miss, or a row that has been read.
pub const ITEM: usize = 128;
/// What an iteration costs, however little it has to do.
const ITERATION: usize = 2 * ITEM;
const PATIENCE: Duration = Duration::from_millis(1);
/// A woken runner wakes the next ones, so that the network thread need not make a system call for each.
const MAX_WAKING: usize = 2;

/// What a worker needs after an iteration.
pub struct Pause {
    /// When it needs the next even if nothing arrives, or `None` for at once.
    pub until: Option<Millis>,
    /// Whether it has left work for the next, which may take long.
    pub is_busy: bool,
}

pub struct RunQueue {
    state: Mutex<State>,
    /// Makes the network thread look at the queue and its timers again.
    wake_network: Box<dyn Fn() + Send + Sync>,
    /// If the node has only one worker, the network thread is its runner, which saves two wake-ups for each batch.
    has_runners: bool,
}

struct State {
    workers: Vec<Entry>,
    /// The workers that have work and are not running, in the order in which they got it.
    queue: VecDeque<usize>,
    /// The condition variables on which runners sleep, with the most recently idle last.
    idle: Vec<Arc<Condvar>>,
    /// The guests and the runners that do not sleep, and how many of those have been woken but have yet to run.
    awake: usize,
    waking: usize,
    /// The latest time at which the network thread looks at the timers again.
    alarm: Millis,
    is_closed: bool,
}

#[derive(Clone)]
struct Entry {
    /// The work that no iteration has begun, and that of the running iteration.
    waiting: usize,
    running: usize,
    is_busy: bool,
    /// When it joined the queue, or began to run.
    since: Instant,
    /// When it needs an iteration even if nothing arrives.
    timer: Millis,
}

impl RunQueue {
    /// Every worker begins in the queue.
    pub fn new(workers: usize, wake_network: impl Fn() + Send + Sync + 'static) -> RunQueue {
        let entry =
            Entry { waiting: SHARE, running: 0, is_busy: true, since: Instant::now(), timer: Millis::MAX };
        let state = State {
            workers: vec![entry; workers],
            queue: (0..workers).collect(),
            idle: Vec::new(),
            awake: 0,
            waking: 0,
            alarm: 0,
            is_closed: false,
        };
        RunQueue { state: Mutex::new(state), wake_network: Box::new(wake_network), has_runners: workers > 1 }
    }

    pub fn has_runners(&self) -> bool {
        self.has_runners
    }

    /// Notes work that has been put in the workers' mailboxes. Returns true if the caller has become a guest, which it does only
    /// if that saves a wake-up and the queue's work fits its `room`. It must then run a round, and [leave](RunQueue::leave).
    pub fn offer(&self, work: impl IntoIterator<Item = (usize, usize)>, room: usize) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        work.into_iter().for_each(|(worker, work)| state.add(worker, work, now));
        let queued: usize = state.queue.iter().map(|&worker| state.workers[worker].weight(now)).sum();
        let is_guest = queued <= room && state.needs_thread(now);
        if is_guest {
            state.awake += 1;
        } else {
            self.wake_for_queue(&mut state, now);
        }
        is_guest
    }

    /// Takes the next worker if its work fits in `room`, which it then reduces. The caller must [finish](RunQueue::finish) it.
    pub fn take(&self, room: &mut usize) -> Option<usize> {
        self.state.lock().take(room, Instant::now())
    }

    /// Ends a worker's iteration.
    pub fn finish(&self, worker: usize, Pause { until, is_busy }: Pause) {
        let mut state = self.state.lock();
        let entry = &mut state.workers[worker];
        let waiting =
            if entry.waiting > 0 || until.is_none() { entry.waiting.max(least_work(is_busy)) } else { 0 };
        let timer = until.unwrap_or(Millis::MAX);
        *entry = Entry { waiting, running: 0, is_busy, since: Instant::now(), timer };
        if waiting > 0 {
            state.queue.push_back(worker);
        } else if timer < state.alarm {
            state.alarm = 0;
            drop(state);
            (self.wake_network)();
        }
    }

    /// Ends a guest's round, and leaves the rest of the queue to the runners.
    pub fn leave(&self) {
        let mut state = self.state.lock();
        state.awake -= 1;
        self.wake_for_queue(&mut state, Instant::now());
    }

    /// Whether some worker has work, or a timer that is due.
    pub fn has_work(&self, now: Millis) -> bool {
        self.state.lock().workers.iter().any(|entry| entry.waiting + entry.running > 0 || entry.timer <= now)
    }

    /// The network thread calls this when it wakes. Returns the workers whose timers are due.
    pub fn take_timers(&self, now: Millis) -> Vec<usize> {
        let mut state = self.state.lock();
        state.alarm = 0;
        let due = state.workers.iter_mut().enumerate().filter(|(_, entry)| entry.timer <= now);
        due.map(|(worker, entry)| (worker, entry.timer = Millis::MAX).0).collect()
    }

    /// The network thread calls this before it sleeps until `latest`. Returns when it must wake, which may be sooner.
    pub fn set_alarm(&self, now: Millis, latest: Millis) -> Millis {
        let mut state = self.state.lock();
        let mut alarm = state.workers.iter().map(|entry| entry.timer).fold(latest, Millis::min);
        // The threads that are awake may all get stuck, and nobody else might notice.
        if state.queue.len() > state.waking {
            alarm = alarm.min(now + if self.has_runners { 2 * PATIENCE.as_millis() as Millis } else { 0 });
        }
        state.alarm = alarm;
        alarm
    }

    /// Makes the calling thread a runner. The iterator sleeps until there is a round for it, and ends when the queue is closed.
    pub fn rounds(&self) -> impl Iterator<Item = ()> {
        let wake = Arc::<Condvar>::default();
        self.state.lock().awake += 1;
        std::iter::from_fn(move || {
            let mut state = self.state.lock();
            while state.queue.is_empty() && !state.is_closed {
                state.awake -= 1;
                state.idle.push(wake.clone());
                // `parking_lot` has no spurious wake-ups, so the thread that woke this runner has counted it.
                wake.wait(&mut state);
                state.waking -= 1;
            }
            (!state.is_closed).then_some(())
        })
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        while state.wake_one() {}
    }

    fn wake_for_queue(&self, state: &mut State, now: Instant) {
        if self.has_runners {
            state.wake_runners(now);
        } else if !state.queue.is_empty() && std::mem::take(&mut state.alarm) > 0 {
            (self.wake_network)();
        }
    }
}

impl State {
    fn add(&mut self, worker: usize, work: usize, now: Instant) {
        let entry = &mut self.workers[worker];
        if entry.waiting == 0 && entry.running == 0 {
            entry.since = now;
            self.queue.push_back(worker);
        }
        let least = if entry.running > 0 { ITERATION } else { least_work(entry.is_busy) };
        entry.waiting = SHARE.min(entry.waiting.max(least) + work);
    }

    fn take(&mut self, room: &mut usize, now: Instant) -> Option<usize> {
        let worker = *self.queue.front()?;
        let entry = &mut self.workers[worker];
        *room = room.checked_sub(entry.weight(now))?;
        *entry = Entry { waiting: 0, running: entry.waiting, since: now, timer: Millis::MAX, ..*entry };
        self.queue.pop_front();
        self.wake_runners(now);
        Some(worker)
    }

    fn needs_thread(&self, now: Instant) -> bool {
        self.queue.len() > self.waking
            && self.workers.iter().map(|entry| entry.weight(now)).sum::<usize>() > self.awake * SHARE
    }

    fn wake_runners(&mut self, now: Instant) {
        while self.waking < MAX_WAKING && self.needs_thread(now) && self.wake_one() {}
    }

    /// Returns false if no runner is idle.
    fn wake_one(&mut self) -> bool {
        let Some(runner) = self.idle.pop() else { return false };
        self.awake += 1;
        self.waking += 1;
        runner.notify_one();
        true
    }
}

fn least_work(is_busy: bool) -> usize {
    if is_busy { SHARE } else { ITERATION }
}

impl Entry {
    /// How much of a thread it needs. What arrives during an iteration needs none yet, since it must wait for that iteration.
    fn weight(&self, now: Instant) -> usize {
        match if self.running > 0 { self.running } else { self.waiting } {
            1.. if now > self.since + PATIENCE => SHARE,
            work => work,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// Idle workers, and as many sleeping runners, which never really run.
    fn idle(workers: usize) -> State {
        let entry =
            Entry { waiting: 0, running: 0, is_busy: false, since: Instant::now(), timer: Millis::MAX };
        State {
            workers: vec![entry; workers],
            queue: VecDeque::new(),
            idle: (0..workers).map(|_| Arc::default()).collect(),
            awake: 0,
            waking: 0,
            alarm: 0,
            is_closed: false,
        }
    }

    /// How many runners wake in the end, if each worker gets this much work.
    fn woken(work: &[usize]) -> usize {
        let (mut state, now) = (idle(16), Instant::now());
        work.iter().enumerate().for_each(|(worker, &work)| state.add(worker, work, now));
        state.wake_runners(now);
        while state.waking > 0 {
            assert!(state.waking <= MAX_WAKING);
            state.waking -= 1;
            state.take(&mut { SHARE }, now);
        }
        state.awake
    }

    #[test]
    fn one_thread_wakes_for_each_share_of_work_however_many_workers_have_some() {
        assert_eq!(woken(&[]), 0);
        assert_eq!(woken(&[3 * ITEM; 16]), 1);
        assert_eq!(woken(&[SHARE / 4 - ITERATION; 16]), 4);
        assert_eq!(woken(&[SHARE; 16]), 16);
        assert_eq!(woken(&[9 * SHARE]), 1);
        assert_eq!(woken(&[9 * SHARE, ITEM]), 2);
    }

    #[test]
    fn a_worker_that_is_stuck_holds_up_no_other() {
        let (mut state, now) = (idle(2), Instant::now());
        state.awake = 1;
        (0..2).for_each(|worker| state.add(worker, ITEM, now));
        assert_eq!(state.take(&mut { SHARE }, now), Some(0));
        assert!(!state.needs_thread(now));
        assert!(state.needs_thread(now + 2 * PATIENCE));
    }

    #[test]
    fn work_that_arrives_during_an_iteration_gets_another_and_never_a_second_thread() {
        let queue = RunQueue::new(1, || ());
        assert!(queue.offer([], SHARE));
        assert_eq!(queue.take(&mut { SHARE }), Some(0));
        assert!(!queue.offer([(0, ITEM)], SHARE));
        assert_eq!(queue.take(&mut { SHARE }), None);
        for next in [Some(0), None] {
            queue.finish(0, Pause { until: Some(Millis::MAX), is_busy: false });
            assert_eq!(queue.take(&mut { SHARE }), next);
        }
    }

    #[test]
    fn a_guest_takes_no_worker_that_is_busy_and_the_network_thread_hears_of_it_and_of_an_early_timer() {
        let wakes = Arc::new(AtomicUsize::new(0));
        let counter = wakes.clone();
        let queue = RunQueue::new(1, move || _ = counter.fetch_add(1, Relaxed));
        assert_eq!(queue.set_alarm(10, 100), 10);
        assert_eq!(queue.take(&mut { SHARE }), Some(0));
        assert_eq!(queue.set_alarm(10, 100), 100);
        queue.finish(0, Pause { until: Some(11), is_busy: true });
        assert_eq!((wakes.load(Relaxed), queue.set_alarm(10, 100)), (1, 11));
        assert!(!queue.offer([(0, ITEM)], SHARE - 1));
        assert_eq!(wakes.load(Relaxed), 2);
        assert_eq!([10, 11, 12].map(|now| queue.take_timers(now).len()), [0, 1, 0]);
    }
}
