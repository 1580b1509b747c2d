//! The machine's steady clock.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use liana_model::Millis;

static START: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), since_boot()));

/// A clock for timing short steps, in microseconds.
pub fn micros() -> u64 {
    START.0.elapsed().as_micros() as u64
}

/// The time since the process started. [`Instant`] alone would leave out the time for which the machine was suspended,
/// and every deadline from before would still seem to lie ahead.
pub fn steady() -> Millis {
    let (instant, boot_time) = *START;
    instant.elapsed().max(since_boot().saturating_sub(boot_time)).as_millis() as Millis
}

/// Reads a clock that keeps running while the machine is suspended.
#[allow(unsafe_code)]
fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: libc::clockid_t = libc::CLOCK_BOOTTIME;
    #[cfg(not(target_os = "linux"))]
    const CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only to `time`, which outlives it.
    unsafe { libc::clock_gettime(CLOCK, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
