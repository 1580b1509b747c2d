//! Shows progress: as a bar on a terminal, and otherwise as a line every few seconds.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

/// Updating the display for every row would slow the command down.
const ROWS_PER_UPDATE: u64 = 256;
const LINE_INTERVAL: Duration = Duration::from_secs(5);

pub struct Progress {
    pub bar: ProgressBar,
    rows: Cell<u64>,
    printed_at: Cell<Instant>,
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
        Progress { bar, rows: Cell::new(0), printed_at: Cell::new(Instant::now()) }
    }

    pub fn add_rows(&self, count: usize) {
        let before = self.rows.replace(self.rows.get() + count as u64);
        if before / ROWS_PER_UPDATE == self.rows.get() / ROWS_PER_UPDATE {
            return;
        }
        self.bar.set_message(format!("{} rows", HumanCount(self.rows.get())));
        if self.bar.is_hidden() && self.printed_at.get().elapsed() > LINE_INTERVAL {
            self.printed_at.set(Instant::now());
            let percent = (100 * self.bar.position()).checked_div(self.bar.length().unwrap_or(0));
            eprintln!(
                "{}{}",
                self.bar.message(),
                percent.map_or(String::new(), |percent| format!(", {percent}%"))
            );
        }
    }

    /// Prints a line to standard error without garbling the bar.
    pub fn print(&self, line: impl std::fmt::Display) {
        self.bar.suspend(|| eprintln!("{line}"));
    }

    /// Removes the bar, and returns a phrase such as `in 2.0 s (1,000 rows a second)`.
    pub fn finish(&self) -> String {
        self.bar.finish_and_clear();
        let seconds = self.bar.elapsed().as_secs_f64();
        format!("in {seconds:.1} s ({} rows a second)", HumanCount((self.rows.get() as f64 / seconds) as u64))
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
