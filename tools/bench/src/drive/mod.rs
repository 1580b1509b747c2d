//! Offers load to a *target*, which is the system under test, and measures what happens.
//!
//! A *trial* offers one rate for a fixed time. It starts some [`Worker`] threads for each region, each with its own
//! connections and its own random [`Schedule`]. The calling thread samples the servers' counters at the start and the
//! end of the measurement, and then adds up the threads' statistics. [`peak()`] searches for the highest rate whose
//! trial passes.

mod load;
mod peak;
mod schedule;
mod users;
mod worker;
mod writes;

use std::sync::atomic::AtomicU64;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant, SystemTime};

use indicatif::{ProgressBar, ProgressStyle};

pub use load::{load, write_all};
pub use peak::peak;
pub use schedule::{Pace, Schedule};
pub use writes::write_and_check;

use crate::check::AcknowledgedWrites;
use crate::graph::Graph;
use crate::report::Report;
use crate::targets::Target;
use crate::workload::Workload;
use worker::{Task, Worker};

/// A target, and the load to offer to it.
pub struct Bench<'a, T> {
    pub target: &'a T,
    pub graph: &'a Graph,
    pub workload: &'a Workload,
    /// Threads for each region.
    pub threads: usize,
    /// The period of each thread's loop. Everything that became due in one iteration is sent in one batch. If this is
    /// zero, the loop runs whenever a render is due or the client has work.
    pub batch_interval: Duration,
}

/// One period of load.
#[derive(Clone, Copy)]
pub struct Trial {
    /// The rate is the total over all regions with renders; the number in flight is for each thread.
    pub pace: Pace,
    /// Load is offered, and answers are checked, for this long before measuring starts.
    pub warm_up: Duration,
    pub length: Duration,
}

/// What the threads of one trial have in common.
struct Shared<'a> {
    graph: &'a Graph,
    workload: &'a Workload,
    consistent: bool,
    batch_interval: Duration,
    acknowledged_writes: AcknowledgedWrites,
    /// For each region, the post that it wrote to last.
    last_posts: Vec<AtomicU64>,
    /// When the trial begins, by the monotonic clock and in Unix time.
    origin: Instant,
    origin_unix: Duration,
}

impl Shared<'_> {
    fn now(&self) -> Duration {
        self.origin.elapsed()
    }
}

impl<T: Target> Bench<'_, T> {
    /// The region of each thread, as an index into the target's regions. A region without renders has one thread.
    fn worker_regions(&self) -> Vec<usize> {
        let regions = self.target.regions();
        let is_needed = |&worker: &usize| {
            self.target.has_renders(&regions[worker % regions.len()])
                || (worker < regions.len() && self.workload.reads_per_write > 0)
        };
        (0..regions.len() * self.threads).filter(is_needed).map(|worker| worker % regions.len()).collect()
    }

    pub fn run(&self, trial: Trial) -> anyhow::Result<Report> {
        let regions = self.target.regions();
        let worker_regions = self.worker_regions();
        let shared = &Shared {
            graph: self.graph,
            workload: self.workload,
            consistent: T::CONSISTENT,
            batch_interval: self.batch_interval,
            acknowledged_writes: AcknowledgedWrites::default(),
            last_posts: regions.iter().map(|_| AtomicU64::new(0)).collect(),
            origin: Instant::now() + T::TIME_TO_CONNECT,
            origin_unix: unix_time() + T::TIME_TO_CONNECT,
        };
        let window = trial.warm_up..trial.warm_up + trial.length;
        let has_renders = |region: usize| self.target.has_renders(&regions[region]);
        let share = 1.0 / worker_regions.iter().filter(|&&region| has_renders(region)).count() as f64;
        let drive = |number: usize, region: usize| {
            let client = self.target.connect(&regions[region], &self.graph.payloads)?;
            let (task, share) = match has_renders(region) {
                true if self.target.takes_plans() => (Task::Plans, share),
                true => (Task::Renders, share),
                false => (Task::Writes, share * self.threads as f64 * self.workload.writes_per_render()),
            };
            let schedule = Schedule::new(trial.pace.times(share), window.end);
            Worker::new(shared, number, region, task, window.clone()).run(client, schedule)
        };
        thread::scope(|scope| {
            let spawn = |(number, &region)| scope.spawn(move || drive(number, region));
            let threads: Vec<_> = worker_regions.iter().enumerate().map(spawn).collect();
            let progress = progress_bar(window.end.as_millis() as u64, trial.pace.to_string());
            let sample_at = |moment: Duration| {
                while shared.now() < moment && !threads.iter().all(ScopedJoinHandle::is_finished) {
                    progress.set_position(shared.now().as_millis() as u64);
                    thread::sleep(moment.saturating_sub(shared.now()).min(Duration::from_millis(100)));
                }
                self.target.sample()
            };
            let before = sample_at(window.start);
            let after = sample_at(window.end);
            let mut report = Report::new(self.workload.clone(), trial.length, &before, after);
            for (thread, &region) in threads.into_iter().zip(&worker_regions) {
                report.regions.entry(regions[region].clone()).or_default().add(&join(thread)?);
            }
            progress.finish_and_clear();
            Ok(report)
        })
    }
}

pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn progress_bar(length: u64, message: String) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}% {eta}").expect("a valid template");
    ProgressBar::new(length).with_style(style).with_message(message)
}
