//! Paces a command's polling, and periodically tells the operator what the command is waiting for.

use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MESSAGE_INTERVAL: Duration = Duration::from_secs(15);

pub struct Poller {
    next_message_at: Instant,
}

impl Default for Poller {
    fn default() -> Poller {
        Poller::with_first_message_after(MESSAGE_INTERVAL)
    }
}

impl Poller {
    pub fn with_first_message_after(delay: Duration) -> Poller {
        Poller { next_message_at: Instant::now() + delay }
    }

    /// Prints the message if one is due, and then sleeps until the next poll.
    pub async fn wait(&mut self, message: impl FnOnce() -> String) {
        if Instant::now() >= self.next_message_at {
            eprintln!("{}", message());
            self.next_message_at = Instant::now() + MESSAGE_INTERVAL;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
