//! Reads and writes single objects, drawn uniformly, in a closed loop. With one command in flight, each connection is
//! an ordinary blocking client. With a cache that is much smaller than the objects, nearly every read is a miss.

use std::net::SocketAddr;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, value_parser};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::closed_loop::ClosedLoop;
use super::layout::Layout;
use super::{WARM_UP, post};
use crate::net::resolve;
use crate::op::{Answers, Read};
use crate::report::Latencies;
use crate::targets::process_tree_usage;

#[derive(Args)]
pub struct Objects {
    /// Followers of one region. Each is given its own part of the ids
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', default_value = "127.0.0.1:7379", value_parser = resolve)]
    address: Vec<SocketAddr>,
    /// The number of objects, as given to `fill`
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1024..))]
    ids: u32,
    /// How many commands in a hundred overwrite the object
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    writes: u32,
    /// Connections in all
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// Commands in flight on each connection
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    in_flight: u16,
    /// Load generator threads, which share the connections. Each uses one of the addresses
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..=1024))]
    threads: u16,
    /// Seconds to measure for
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    seconds: u16,
    /// A server's process, to report its CPU
    #[arg(long)]
    pid: Option<u32>,
}

#[derive(Default)]
struct ObjectStats {
    reads: Latencies,
    writes: Latencies,
    refused: u64,
}

impl Objects {
    pub fn run(&self) -> anyhow::Result<()> {
        let workers = self.threads.min(self.connections);
        ensure!(usize::from(workers) >= self.address.len(), "each address needs a thread and a connection");
        let start = Instant::now() + WARM_UP;
        let seconds = f64::from(self.seconds);
        let window = &(start..start + Duration::from_secs_f64(seconds));
        let cpu_at = |moment: Instant| {
            thread::sleep(moment.saturating_duration_since(Instant::now()));
            self.pid.and_then(process_tree_usage).map(|usage| usage.cpu_seconds)
        };
        let mut total = ObjectStats::default();
        let cpu = thread::scope(|scope| {
            let spawn = |worker| {
                scope.spawn(move || self.drive(worker, (self.connections + worker) / workers, window))
            };
            let threads: Vec<_> = (0..workers).map(spawn).collect();
            let cpu = cpu_at(window.start).zip(cpu_at(window.end));
            for thread in threads {
                let stats = thread.join().ok().context("a thread panicked")??;
                total.reads.add(&stats.reads);
                total.writes.add(&stats.writes);
                total.refused += stats.refused;
            }
            anyhow::Ok(cpu)
        })?;
        let rate = (total.reads.count() + total.writes.count()) as f64 / seconds;
        print!("{rate:.0} commands/s");
        for (name, latencies) in [("reads", &total.reads), ("writes", &total.writes)] {
            if latencies.count() > 0 {
                let millis = |quantile| latencies.quantile(quantile).as_secs_f64() * 1e3;
                print!(", {name} p50 {:.2} ms p99 {:.2} ms", millis(0.5), millis(0.99));
            }
        }
        let cores = cpu.map(|(before, after)| format!(", {:.2} server cores", (after - before) / seconds));
        println!(", {} refused{}", total.refused, cores.unwrap_or_default());
        Ok(())
    }

    /// One thread's work. It counts the commands that ended in the window.
    fn drive(&self, worker: u16, connections: u16, window: &Range<Instant>) -> anyhow::Result<ObjectStats> {
        let part = usize::from(worker) % self.address.len();
        let share = u64::from(self.ids) / self.address.len() as u64;
        let ids = part as u64 * share + 1..=(part as u64 + 1) * share;
        let mut rng = SmallRng::from_os_rng();
        let mut stats = ObjectStats::default();
        let mut answers = Answers::default();
        let address = self.address[part];
        let in_flight = self.in_flight.into();
        ClosedLoop { address, connections: connections.into(), in_flight }.run(
            |out| {
                let sent = Instant::now();
                if sent >= window.end {
                    return None;
                }
                let object = Read::Object(post(rng.random_range(ids.clone())));
                let is_write = rng.random_ratio(self.writes, 100);
                if is_write {
                    Layout::Liana.store(out, object);
                } else {
                    Layout::Liana.ask(out, &[object]);
                }
                Some((object, is_write, sent))
            },
            |&(object, is_write, sent), reply| {
                let is_refused = reply.error()?.is_some();
                match (is_refused, is_write) {
                    (true, _) => {}
                    (false, true) => _ = Layout::Liana.stored(reply)?,
                    (false, false) => Layout::Liana.check(reply, &[object], &mut answers)?,
                }
                let now = Instant::now();
                match (window.contains(&now), is_refused, is_write) {
                    (false, ..) => {}
                    (true, true, _) => stats.refused += 1,
                    (true, false, true) => stats.writes.record(now - sent),
                    (true, false, false) => stats.reads.record(now - sent),
                }
                Ok(())
            },
        )?;
        Ok(stats)
    }
}
