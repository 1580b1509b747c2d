//! Measures how promptly the machine runs this process, with a thread that does nothing but sleep.
//!
//! That thread wakes late when the host has given the core to another machine, or when the process has used up its quota. The
//! kernel's count of steal time shows only the first, and an event loop's delay also grows with the node's own load.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use liana_model::cluster::Vitals;

use crate::metrics::cpu_seconds;
use crate::mutex::lock;

const SLEEP: Duration = Duration::from_millis(25);
/// Hedges hide one long stop, so that alone must not make a machine look slow.
const LONGEST_DELAY: Duration = Duration::from_millis(60);
/// Each sample moves a mean by this fraction of the difference, so the means are of the last two seconds or so.
const SMOOTHING: f64 = 64.0;
/// Reading the process's CPU time visits all of its threads, so it is read only once in this many sleeps.
const SLEEPS_PER_CPU_READING: usize = 40;

#[derive(Clone, Copy)]
struct Readings {
    delay_seconds: f64,
    cores: f64,
}

static READINGS: Mutex<Readings> = Mutex::new(Readings { delay_seconds: 0.0, cores: 0.0 });

/// The thread runs until the process ends.
pub fn start_measuring() -> std::io::Result<()> {
    thread::Builder::new().name("vitals".into()).stack_size(64 << 10).spawn(measure).map(drop)
}

fn measure() {
    loop {
        let (began, cpu_before) = (Instant::now(), cpu_seconds());
        for _ in 0..SLEEPS_PER_CPU_READING {
            let fell_asleep = Instant::now();
            thread::sleep(SLEEP);
            let delay = fell_asleep.elapsed().saturating_sub(SLEEP).min(LONGEST_DELAY).as_secs_f64();
            let mean = &mut lock(&READINGS).delay_seconds;
            *mean += (delay - *mean) / SMOOTHING;
        }
        lock(&READINGS).cores = (cpu_seconds() - cpu_before) / began.elapsed().as_secs_f64();
    }
}

pub fn delay_seconds() -> f64 {
    lock(&READINGS).delay_seconds
}

/// The vitals of a node that has this many threads for its work.
pub fn of_node(threads: usize) -> Vitals {
    let Readings { delay_seconds, cores } = *lock(&READINGS);
    Vitals {
        delay_us: (delay_seconds * 1e6) as u32,
        busy_percent: (100.0 * cores / threads as f64).min(100.0) as u8,
        ..Vitals::default()
    }
}
