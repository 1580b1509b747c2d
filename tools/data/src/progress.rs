//! Shows progress: as a bar on a terminal, and otherwise as a line every few seconds.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::parallel::lock;
use crate::terminal::say;

/// Updating the display for every row would slow the command down.
const ROWS_PER_UPDATE: u64 = 256;
const LINE_INTERVAL: Duration = Duration::from_secs(5);

pub struct Progress {
    pub bar: ProgressBar,
    rows: AtomicU64,
    printed_at: Mutex<Instant>,
}

impl Progress {
    /// `length` is the total in the caller's unit, such as bytes or shards, or 0 if the total is unknown.
    pub fn new(length: u64) -> Progress {
        let template = match length {
            0 => "{spinner} {msg}",
            _ => "{bar:40} {percent:>3}% {msg}, {eta} left",
        };
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar = ProgressBar::new(length).with_style(style).with_message("starting");
        bar.enable_steady_tick(Duration::from_millis(200));
        Progress { bar, rows: AtomicU64::new(0), printed_at: Mutex::new(Instant::now()) }
    }

    pub fn add_rows(&self, count: usize) {
        let before = self.rows.fetch_add(count as u64, Relaxed);
        let rows = before + count as u64;
        if before / ROWS_PER_UPDATE == rows / ROWS_PER_UPDATE {
            return;
        }
        self.bar.set_message(format!("{} rows", HumanCount(rows)));
        let mut printed_at = lock(&self.printed_at);
        if self.bar.is_hidden() && printed_at.elapsed() > LINE_INTERVAL {
            *printed_at = Instant::now();
            let percent = (100 * self.bar.position()).checked_div(self.bar.length().unwrap_or(0));
            say(format_args!(
                "{}{}",
                self.bar.message(),
                percent.map_or(String::new(), |percent| format!(", {percent}%"))
            ));
        }
    }

    /// Prints a line to standard error without garbling the bar.
    pub fn print(&self, line: impl std::fmt::Display) {
        self.bar.suspend(|| say(line));
    }

    /// Removes the bar, and returns a phrase such as `in 2.0 s (1,000 rows a second)`.
    pub fn finish(&self) -> String {
        self.bar.finish_and_clear();
        let seconds = self.bar.elapsed().as_secs_f64();
        format!(
            "in {seconds:.1} s ({} rows a second)",
            HumanCount((self.rows.load(Relaxed) as f64 / seconds) as u64)
        )
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
