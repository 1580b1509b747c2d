//! Measures one server's best case, to compare its cost with Redis's.
//!
//! Here a render is one round of four objects, three ranges and three counts. Its ids follow a Zipf distribution with
//! exponent 0.99, and every read hits. The loop is closed, so the latencies are those of a saturated server. With
//! `--misses`, the cache may be too small for the items, and writes may accompany the renders.

mod closed_loop;
mod layout;
mod objects;
mod writes;

use std::cell::RefCell;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum, value_parser};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use crate::graph::{Id, Kind};
use crate::net::resolve;
use crate::op::{Answers, Query, Read};
use crate::report::Latencies;
use crate::targets::{Liana, Target, process_tree_usage};
use closed_loop::ClosedLoop;
use layout::{EMPTY, FULL, LINKS, Layout, SHOWN};
pub use objects::Objects;

const WARM_UP: Duration = Duration::from_secs(1);
const ITEMS: usize = 10;
/// A thread adds to the shared count of renders after this many.
const COUNTED_TOGETHER: u64 = 64;

#[derive(Args)]
struct Server {
    /// The server
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379", value_parser = resolve)]
    address: SocketAddr,
    /// The kind of server, and how it stores the items
    #[arg(long, value_enum, default_value = "liana")]
    layout: Layout,
    /// How many objects, and how many lists. With 1, every read is of one post
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..))]
    ids: u32,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Items {
    Objects,
    Lists,
    /// Only Liana caches these
    EmptyLists,
}

#[derive(Args)]
pub struct Fill {
    #[command(flatten)]
    server: Server,
    /// Which kinds of item to store and read
    #[arg(long, value_enum, value_delimiter = ',', default_value = "objects,lists")]
    items: Vec<Items>,
    /// The items are stored already: only read them
    #[arg(long)]
    stored: bool,
}

#[derive(Args)]
pub struct Hits {
    #[command(flatten)]
    server: Server,
    /// Connections to the server
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// Renders in flight on each connection
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    in_flight: u16,
    /// Load generator threads, which share the connections
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    threads: u16,
    /// Seconds to measure for
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    seconds: u16,
    /// The server's process, to report its CPU
    #[arg(long)]
    pid: Option<u32>,
    /// How many lists, if they are fewer than the objects
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    lists: Option<u32>,
    /// The exponent of the Zipf distribution
    #[arg(long, default_value_t = 0.99)]
    skew: f64,
    /// Let reads miss, and report how many did
    #[arg(long)]
    misses: bool,
    /// Writes for each thousand renders
    #[arg(long, default_value_t = 0, requires = "misses")]
    writes: u64,
}

impl Fill {
    pub fn run(&self) -> anyhow::Result<()> {
        let Server { address, layout, ids } = self.server;
        if layout == Layout::Liana {
            Liana::discover(address, &[], 1)?.prepare()?;
        }
        let closed_loop = ClosedLoop { address, connections: 16, in_flight: 128 };
        let all = Query::Range { offset: 0, limit: LINKS };
        for &items in &self.items {
            ensure!(items != Items::EmptyLists || layout == Layout::Liana, "only Liana caches empty lists");
            let reads = (1..=u64::from(ids)).map(post).map(|id| match items {
                Items::Objects => Read::Object(id),
                Items::Lists => Read::List(FULL.of(id), all),
                Items::EmptyLists => Read::List(EMPTY.of(id), all),
            });
            if !self.stored && items != Items::EmptyLists {
                store(closed_loop, layout, reads.clone())?;
            }
            // Read every item twice, because a cache may not keep an item that it has seen only once.
            let (mut reads, mut answers) = (reads.clone().chain(reads), Answers::default());
            closed_loop.run(
                |out| reads.next().inspect(|&read| layout.ask(out, &[read])),
                |&read, reply| layout.check(reply, &[read], &mut answers),
            )?;
        }
        Ok(())
    }
}

/// Stores each item, and retries the items that are refused, up to a limit.
fn store(
    closed_loop: ClosedLoop,
    layout: Layout,
    mut items: impl Iterator<Item = Read>,
) -> anyhow::Result<()> {
    const MAX_CONSECUTIVE_REFUSALS: u32 = 100_000;
    let to_retry = RefCell::new(Vec::new());
    let mut refusals = 0;
    closed_loop.run(
        |out| {
            to_retry.borrow_mut().pop().or_else(|| items.next()).map(|item| (item, layout.store(out, item)))
        },
        |&(item, commands), reply| {
            if (0..commands).try_fold(true, |all, _| layout.stored(reply).map(|stored| all && stored))? {
                refusals = 0;
            } else {
                refusals += 1;
                to_retry.borrow_mut().push(item);
            }
            layout::require(refusals < MAX_CONSECUTIVE_REFUSALS)
        },
    )
}

impl Hits {
    pub fn run(&self) -> anyhow::Result<()> {
        let Server { address, layout, .. } = self.server;
        let liana = if layout == Layout::Liana { Some(Liana::discover(address, &[], 1)?) } else { None };
        let cpu_at = |moment: Instant| {
            thread::sleep(moment.saturating_duration_since(Instant::now()));
            self.pid.and_then(process_tree_usage).map(|usage| usage.cpu_seconds)
        };
        let misses_before = misses(liana.as_ref())?;
        let start = Instant::now() + WARM_UP;
        let seconds = f64::from(self.seconds);
        let window = &(start..start + Duration::from_secs_f64(seconds));
        let mut latencies = Latencies::default();
        let workers = self.threads.min(self.connections);
        let renders = &AtomicU64::new(0);
        let (cpu, written) = thread::scope(|scope| {
            let write = || writes::keep_pace(address, self.server.ids, self.writes, renders, window.end);
            let writer = if self.writes > 0 { Some(scope.spawn(write)) } else { None };
            let spawn = |worker| {
                scope.spawn(move || self.render((self.connections + worker) / workers, window, renders))
            };
            let threads: Vec<_> = (0..workers).map(spawn).collect();
            let cpu = cpu_at(window.start).zip(cpu_at(window.end));
            for thread in threads {
                latencies.add(&thread.join().ok().context("a thread panicked")??);
            }
            let written = match writer {
                Some(writer) => writer.join().ok().context("a thread panicked")??,
                None => 0,
            };
            anyhow::Ok((cpu, written))
        })?;
        let missed = misses(liana.as_ref())? - misses_before;
        ensure!(
            self.misses || missed <= 0.0,
            "some reads missed: run `fill` first, with a cache that holds it all"
        );
        let millis = |quantile| latencies.quantile(quantile).as_secs_f64() * 1e3;
        let cores = cpu.map(|(before, after)| format!(", {:.2} server cores", (after - before) / seconds));
        let items = (ITEMS as u64 * renders.load(Relaxed)) as f64;
        let mix = self.misses.then(|| {
            format!(", {:.1}% misses, {:.2}% writes", 100.0 * missed / items, 100.0 * written as f64 / items)
        });
        let rate = latencies.count() as f64 / seconds;
        println!(
            "{rate:.0} renders/s, p50 {:.2} ms, p99 {:.2} ms{}{}",
            millis(0.5),
            millis(0.99),
            mix.unwrap_or_default(),
            cores.unwrap_or_default()
        );
        Ok(())
    }

    /// One thread's work. Returns the latencies of the renders that ended in the window.
    fn render(
        &self,
        connections: u16,
        window: &Range<Instant>,
        renders: &AtomicU64,
    ) -> anyhow::Result<Latencies> {
        let Server { address, layout, ids } = self.server;
        let popularity = |count: u32| Zipf::new(f64::from(count), self.skew);
        let (objects, lists) = (popularity(ids)?, popularity(self.lists.unwrap_or(ids))?);
        let mut rng = SmallRng::from_os_rng();
        let mut answered = 0;
        let mut draw = |index| match (index, post(rng.sample(if index < 4 { objects } else { lists }) as u64))
        {
            (0..4, id) => Read::Object(id),
            (4..7, id) => Read::List(FULL.of(id), Query::Range { offset: 0, limit: SHOWN }),
            (_, id) => Read::List(FULL.of(id), Query::Count),
        };
        let mut latencies = Latencies::default();
        let mut answers = Answers::default();
        ClosedLoop { address, connections: connections.into(), in_flight: self.in_flight.into() }.run(
            |out| {
                let sent = Instant::now();
                if sent >= window.end {
                    return None;
                }
                let reads: [Read; ITEMS] = std::array::from_fn(&mut draw);
                layout.ask(out, &reads);
                Some((reads, sent))
            },
            |(reads, sent), reply| {
                layout.check(reply, reads, &mut answers)?;
                answered += 1;
                if answered % COUNTED_TOGETHER == 0 {
                    renders.fetch_add(COUNTED_TOGETHER, Relaxed);
                }
                let now = Instant::now();
                if window.contains(&now) {
                    latencies.record(now - *sent);
                }
                Ok(())
            },
        )?;
        Ok(latencies)
    }
}

/// The servers' total of cache misses. Redis needs no such count, because its miss is a nil, which is a wrong answer.
fn misses(liana: Option<&Liana>) -> anyhow::Result<f64> {
    let nodes = liana.into_iter().flat_map(Target::sample);
    nodes
        .map(|(name, node)| Ok(node.with_context(|| format!("cannot read the metrics of {name}"))?.misses))
        .sum()
}

/// An id that the generated graph does not use.
fn post(number: u64) -> Id {
    Id::created_by_run(Kind::Post, number)
}
