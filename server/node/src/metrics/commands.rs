//! Metrics for each kind of command.

use liana_follower::CommandCounts;
use liana_protocol::resp::CommandId;
use prometheus::{IntCounterVec, Opts, Registry};

use super::histogram::Histogram;
use super::registry::register;

pub struct CommandMetrics {
    calls: IntCounterVec,
    errors: IntCounterVec,
    durations: Histogram,
}

impl CommandMetrics {
    pub fn new(registry: &Registry) -> CommandMetrics {
        let counters = |name: &str, help: &str| {
            register(registry, IntCounterVec::new(Opts::new(name, help), &["command"]))
        };
        let durations = Histogram::with_label(
            "liana_command_duration_seconds",
            "How long each read, and each other command that needed a leader, spent in the follower",
            "command",
        );
        CommandMetrics {
            calls: counters("liana_commands_total", "Commands answered, including those that failed"),
            errors: counters("liana_command_errors_total", "Commands whose reply was or held an error"),
            durations: register(registry, durations),
        }
    }

    /// Adds what a follower's thread has counted since its last call.
    pub fn add(&self, counts: impl Iterator<Item = (CommandId, CommandCounts)>) {
        for (command, CommandCounts { calls, errors, latencies }) in counts {
            self.calls.with_label_values(&[command.name()]).inc_by(calls);
            self.errors.with_label_values(&[command.name()]).inc_by(errors);
            if latencies.count() > 0 {
                self.durations.add_to(command.name(), &latencies);
            }
        }
    }
}
