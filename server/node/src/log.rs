//! Takes the log's lines to standard error on a thread of its own, so that no other thread ever waits for the log.
//!
//! A write to a pipe blocks once its reader has stalled, as journald and container runtimes sometimes do. The lines then
//! wait in a bounded queue. Those that do not fit, or cannot be written, are counted.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, bounded};
use prometheus::IntCounter;

const MAX_QUEUED_LINES: usize = 4096;
/// How long a process that is about to end waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) static DROPPED_LINES: LazyLock<IntCounter> = LazyLock::new(|| {
    IntCounter::new("liana_log_dropped_lines_total", "Lines of the log that standard error did not take")
        .expect("the name is valid")
});

static QUEUE: LazyLock<Sender<Entry>> = LazyLock::new(|| {
    let (queue, entries) = bounded(MAX_QUEUED_LINES);
    // If no thread can start, the queue is closed, and every line counts as dropped.
    _ = std::thread::Builder::new().name("log".into()).spawn(|| entries.into_iter().for_each(Entry::write));
    queue
});

enum Entry {
    Line(Vec<u8>),
    /// Answered once the entries before it have been written.
    Flush(Sender<()>),
}

impl Entry {
    fn write(self) {
        match self {
            Entry::Line(line) => io::stderr().write_all(&line).unwrap_or_else(|_| DROPPED_LINES.inc()),
            Entry::Flush(done) => _ = done.send(()),
        }
    }
}

/// Never blocks or fails. Each write must be one whole line.
pub struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        QUEUE.try_send(Entry::Line(line.into())).unwrap_or_else(|_| DROPPED_LINES.inc());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Waits until the lines so far have been written, but only briefly.
pub fn flush() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    let (done, written) = bounded(1);
    if QUEUE.send_deadline(Entry::Flush(done), deadline).is_ok() {
        _ = written.recv_deadline(deadline);
    }
}
