//! What the load generator saw in one region. These statistics can be added up across threads and machines.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::check::Staleness;
use crate::op::{Query, Read};
use crate::targets::{Failure, Hedges};

pub const DEADLINE: Duration = Duration::from_millis(100);
/// A thread of the load generator counts as stalled in a second in which it started a render later than this.
const GENERATOR_STALL_MS: u64 = 20;
/// The latency of a render that failed, so that percentiles count it as the slowest.
pub const NEVER: Duration = Duration::from_secs(60);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stats {
    /// From the time that a render was due to its last answer.
    pub latency: Latencies,
    /// Each round of the renders that were not plans, from its sending to its last answer.
    #[serde(default)]
    pub rounds: [Latencies; 3],
    /// The renders that were due in each second.
    pub seconds: Vec<Second>,
    /// The renders of only those seconds in which their own thread of the load generator did not stall.
    #[serde(default)]
    pub without_generator_stalls: Second,
    /// The reads that were answered, in the order of `--mix`.
    #[serde(default)]
    pub reads: [u64; 5],
    pub failed: u64,
    pub first_error: Option<String>,
    pub retried_rounds: u64,
    /// Unlike the other counts, these include the time before measuring starts.
    #[serde(default)]
    pub hedges: Hedges,
    pub wrong: u64,
    pub first_wrong: Option<String>,
    pub stale_reads: u64,
    pub stalest_seconds: f64,
    /// Like `stalest_seconds`, but only if the target promises that its caches converge.
    #[serde(default)]
    pub stalest_promised_seconds: f64,
    /// Writes offered. Those that were acknowledged are in `write_latency`.
    pub writes: u64,
    pub write_latency: Latencies,
    /// How late the load generator was in starting each render. This delay is part of `latency`.
    pub start_delay: Latencies,
    pub load_generator_cpu_seconds: f64,
    pub busiest_thread_cpu_seconds: f64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Second {
    pub renders: u64,
    pub on_time: u64,
    /// The renders that ended in an error. The others that were not on time were answered late.
    #[serde(default)]
    pub failed: u64,
    /// The load generator's longest delay in starting a render.
    pub start_delay_ms: u64,
}

impl Second {
    pub fn share_on_time(self) -> f64 {
        self.on_time as f64 / self.renders.max(1) as f64
    }

    fn plus(self, other: Second) -> Second {
        Second {
            renders: self.renders + other.renders,
            on_time: self.on_time + other.on_time,
            failed: self.failed + other.failed,
            start_delay_ms: self.start_delay_ms.max(other.start_delay_ms),
        }
    }
}

impl Stats {
    pub fn record_start(&mut self, due: Duration, delay: Duration) {
        self.start_delay.record(delay);
        self.add_second(
            due.as_secs() as usize,
            Second { start_delay_ms: delay.as_millis() as u64, ..Second::default() },
        );
    }

    pub fn record_render(&mut self, due: Duration, latency: Result<Duration, Failure>) {
        let failed = u64::from(latency.is_err());
        let latency = latency.unwrap_or_else(|failure| {
            self.failed += 1;
            self.note_error(failure);
            NEVER
        });
        self.latency.record(latency);
        self.add_second(
            due.as_secs() as usize,
            Second { renders: 1, on_time: (latency <= DEADLINE).into(), failed, start_delay_ms: 0 },
        );
    }

    pub fn record_reads(&mut self, reads: &[Read]) {
        for read in reads {
            self.reads[match read {
                Read::List(_, Query::Range { .. } | Query::Page { .. }) => 0,
                Read::Object(_) => 1,
                Read::List(_, Query::Link(_)) => 2,
                Read::List(_, Query::Count) => 3,
                Read::List(_, Query::Since { .. }) => 4,
            }] += 1;
        }
    }

    pub fn note_error(&mut self, failure: Failure) {
        self.first_error.get_or_insert_with(|| failure.message());
    }

    pub fn record_wrong(&mut self, describe: impl FnOnce() -> String) {
        self.wrong += 1;
        self.first_wrong.get_or_insert_with(describe);
    }

    pub fn record_staleness(&mut self, staleness: Staleness, promised: bool) {
        if staleness.reads > 0 {
            if promised {
                self.stalest_promised_seconds =
                    self.stalest_promised_seconds.max(staleness.worst.as_secs_f64());
            }
            self.stale_reads += staleness.reads;
            self.stalest_seconds = self.stalest_seconds.max(staleness.worst.as_secs_f64());
        }
    }

    /// Completes one thread's statistics. Once they are added to another thread's, the stalls can no longer be told apart.
    pub fn finish_thread(&mut self) {
        self.busiest_thread_cpu_seconds = self.load_generator_cpu_seconds;
        let unstalled = self.seconds.iter().filter(|second| second.start_delay_ms <= GENERATOR_STALL_MS);
        self.without_generator_stalls = unstalled.copied().fold(Second::default(), Second::plus);
    }

    pub fn overall(&self) -> Second {
        self.seconds.iter().copied().fold(Second::default(), Second::plus)
    }

    pub fn has_only_writes(&self) -> bool {
        self.seconds.is_empty() && self.writes > 0
    }

    pub fn failed_writes(&self) -> u64 {
        self.writes.saturating_sub(self.write_latency.count())
    }

    pub fn add(&mut self, other: &Stats) {
        self.latency.add(&other.latency);
        self.rounds.iter_mut().zip(&other.rounds).for_each(|(round, more)| round.add(more));
        (0..).zip(&other.seconds).for_each(|(index, &second)| self.add_second(index, second));
        self.without_generator_stalls = self.without_generator_stalls.plus(other.without_generator_stalls);
        self.reads.iter_mut().zip(other.reads).for_each(|(reads, more)| *reads += more);
        self.failed += other.failed;
        self.first_error = self.first_error.take().or(other.first_error.clone());
        self.retried_rounds += other.retried_rounds;
        self.hedges.add(other.hedges);
        self.wrong += other.wrong;
        self.first_wrong = self.first_wrong.take().or(other.first_wrong.clone());
        self.stale_reads += other.stale_reads;
        self.stalest_seconds = self.stalest_seconds.max(other.stalest_seconds);
        self.stalest_promised_seconds = self.stalest_promised_seconds.max(other.stalest_promised_seconds);
        self.writes += other.writes;
        self.write_latency.add(&other.write_latency);
        self.start_delay.add(&other.start_delay);
        self.load_generator_cpu_seconds += other.load_generator_cpu_seconds;
        self.busiest_thread_cpu_seconds =
            self.busiest_thread_cpu_seconds.max(other.busiest_thread_cpu_seconds);
    }

    fn add_second(&mut self, index: usize, second: Second) {
        if self.seconds.len() <= index {
            self.seconds.resize(index + 1, Second::default());
        }
        self.seconds[index] = self.seconds[index].plus(second);
    }
}

/// A histogram, written to JSON as pairs of microseconds and count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.saturating_record(latency.min(NEVER).as_micros() as u64);
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0 += &other.0;
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile(&self, quantile: f64) -> Duration {
        Duration::from_micros(self.0.value_at_quantile(quantile))
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new_with_max(2 * NEVER.as_micros() as u64, 2).expect("valid bounds"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(pairs: Vec<(u64, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        pairs.into_iter().for_each(|(micros, count)| latencies.0.saturating_record_n(micros, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}
