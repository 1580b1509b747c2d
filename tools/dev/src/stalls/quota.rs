//! A CPU quota, as Linux gives a container: a node that has used its allowance stops until the next period.

use std::time::Duration;

use crate::relay::NodeSet;

/// How often a running node's CPU time is read.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);

pub struct Quota {
    node: usize,
    period: Duration,
    /// Seconds of CPU for each period.
    allowance: f64,
    /// What is left of the allowance. A node can overrun between two samples, and the balance is then negative until
    /// later periods repay it.
    balance: f64,
    next_period: Duration,
    last_cpu_time: Duration,
}

impl Quota {
    pub fn new(node: usize, cores: f64, period: Duration, cpu_time: Duration) -> Quota {
        let allowance = cores * period.as_secs_f64();
        Quota { node, period, allowance, balance: allowance, next_period: period, last_cpu_time: cpu_time }
    }

    /// Adds the node if it is stopped now. Returns the time of the next sample.
    pub fn advance(
        &mut self,
        elapsed: Duration,
        cpu_time: impl Fn(usize) -> Duration,
        stopped: &mut NodeSet,
    ) -> Duration {
        let cpu_time = cpu_time(self.node);
        self.balance -= cpu_time.saturating_sub(self.last_cpu_time).as_secs_f64();
        self.last_cpu_time = cpu_time;
        while self.next_period <= elapsed {
            self.balance = (self.balance + self.allowance).min(self.allowance);
            self.next_period += self.period;
        }
        if self.balance > 1e-9 {
            return elapsed + SAMPLE_INTERVAL;
        }
        stopped.insert(self.node);
        self.next_period
    }
}
