//! Paces a command's polling, and tells the operator now and then what it is waiting for.

use std::time::{Duration, Instant};

const POLL_EVERY: Duration = Duration::from_millis(100);
const NOTE_EVERY: Duration = Duration::from_secs(15);

pub struct Notes {
    next: Instant,
}

impl Default for Notes {
    fn default() -> Notes {
        Notes::starting_in(NOTE_EVERY)
    }
}

impl Notes {
    pub fn starting_in(delay: Duration) -> Notes {
        Notes { next: Instant::now() + delay }
    }

    /// Sleeps until the next poll. It first prints the note, if one is due.
    pub async fn pause(&mut self, note: impl FnOnce() -> String) {
        if Instant::now() >= self.next {
            eprintln!("{}", note());
            self.next = Instant::now() + NOTE_EVERY;
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}
