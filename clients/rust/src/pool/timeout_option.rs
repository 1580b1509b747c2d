//! Passes a call's deadline on, as the option `TIMEOUT`, so that a follower drops what nobody awaits.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use super::Command;
use super::hedge::{Answer, Attempt};
use crate::error::{Error, Result};

/// A follower gives every command up by then.
const LONGEST: Duration = Duration::from_secs(5);
/// A follower or a proxy of an earlier release refuses the option. It is then left out for this long.
const LEAVE_OUT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct TimeoutOption {
    refused_at: Mutex<Option<Instant>>,
}

impl TimeoutOption {
    /// Makes the attempt at a read, a write or a block, whose first write gets the option.
    pub async fn send(&self, attempt: Attempt<'_>, chosen: usize, deadline: Instant) -> Result<Answer> {
        let left = deadline.saturating_duration_since(Instant::now());
        if left > LONGEST || self.refused_at().is_some_and(|at| at.elapsed() < LEAVE_OUT_FOR) {
            return attempt.send_to(chosen).await;
        }
        let option = ("TIMEOUT", left.as_micros().div_ceil(1000) as u64);
        let outcome = match attempt.command {
            Command::Single(command) => {
                let mut command = command.clone();
                command.arg(option);
                Attempt { command: Command::Single(&command), ..attempt }.send_to(chosen).await
            }
            Command::Block(commands) => {
                let mut block = redis::pipe();
                for (at, command) in commands.cmd_iter().enumerate() {
                    block.add_command(command.clone()).arg((at == 1).then_some(option));
                }
                Attempt { command: Command::Block(&block), ..attempt }.send_to(chosen).await
            }
        };
        if !matches!(&outcome, Err(Error::Invalid(message)) if message.contains("'TIMEOUT'")) {
            return outcome;
        }
        *self.refused_at() = Some(Instant::now());
        attempt.send_to(chosen).await
    }

    fn refused_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.refused_at.lock().expect("nothing panics while holding it")
    }
}
