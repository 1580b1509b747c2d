//! One post that everyone reads and likes, at every follower of every region.
//!
//! It offers three open-loop streams: renders of the post (its object, its count and its newest likes), new likes,
//! and *link checks*, which ask its list "did I like this?". Without a warm-up, the benchmark also shows a post that
//! becomes hot without warning, on followers that have never cached it.

mod post;
mod worker;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Barrier, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::{Args, value_parser};
use indicatif::ProgressBar;

use crate::drive::{join, write_all};
use crate::net::resolve;
use crate::report::{Latencies, Stats};
use crate::targets::{Liana, ProcessMetrics, Target};
use post::Post;
use worker::{CelebrityStats, CelebrityWorker, Rates};

#[derive(Args)]
pub struct Celebrity {
    /// Any follower. The others are discovered through it
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379", value_parser = resolve)]
    address: SocketAddr,
    /// Use only the followers of these regions
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// Do not read the servers' metrics, because another load generator does
    #[arg(long)]
    no_metrics: bool,
    /// The post's number
    #[arg(long, default_value_t = 1)]
    post: u32,
    /// How many likes the post starts with
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(100..))]
    liked: u32,
    /// Like it with a link type that has an inverse
    #[arg(long)]
    inverse: bool,
    /// Store the post and its first likes, and offer nothing
    #[arg(long)]
    load: bool,
    /// Renders of the post a second, of three reads each
    #[arg(long, default_value_t = 100_000)]
    renders: u32,
    /// New likes a second
    #[arg(long, default_value_t = 10_000)]
    likes: u32,
    /// Checks of "did I like this?" a second, each by a different viewer. One viewer in a hundred did
    #[arg(long, default_value_t = 0)]
    link_checks: u32,
    /// Seconds of load before measuring starts
    #[arg(long, default_value_t = 0)]
    warm_up: u16,
    /// Seconds to measure for
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    seconds: u16,
    /// Load generator threads for each region
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
    threads: u8,
}

impl Celebrity {
    pub fn run(&self) -> anyhow::Result<()> {
        let mut liana = Liana::discover(self.address, &self.regions, 1)?;
        liana.reads_metrics = !self.no_metrics;
        let post = Post::new(self.post, self.liked, self.inverse);
        if self.load {
            liana.prepare()?;
            let (client, began) = (liana.connect(&liana.regions()[0], &post.payloads)?, Instant::now());
            write_all(client, post.first_writes(), 1, &ProgressBar::new(self.liked.into()))?;
            println!("stored {} likes in {:.1?}", self.liked, began.elapsed());
            return liana.settle();
        }
        let (totals, servers) = self.offer(&liana, &post)?;
        self.print(&totals, &servers);
        let wrong = totals.renders.first_wrong.or(totals.link_checks.first_wrong);
        if let Some(first) = wrong {
            bail!("answers were wrong. (Was the post stored by --load?) The first: {first}");
        }
        Ok(())
    }

    fn offer(&self, liana: &Liana, post: &Post) -> anyhow::Result<(CelebrityStats, Vec<ProcessMetrics>)> {
        let regions = liana.regions();
        let thread_count = regions.len() * usize::from(self.threads);
        let share = |rate: u32| f64::from(rate) / thread_count as f64;
        let rates: Rates = [self.renders, self.likes, self.link_checks].map(share);
        let start = Duration::from_secs(self.warm_up.into());
        let window = start..start + Duration::from_secs(self.seconds.into());
        let workers = regions
            .iter()
            .cycle()
            .take(thread_count)
            .map(|region| CelebrityWorker::connect(post, &liana.followers(region)?));
        let workers = workers.collect::<anyhow::Result<Vec<_>>>()?;
        let initial_sample = liana.sample();
        let barrier = &Barrier::new(thread_count + 1);
        let origin = &OnceLock::new();
        thread::scope(|scope| {
            let window = &window;
            let run = |worker: CelebrityWorker| {
                barrier.wait();
                worker.run(*origin.get_or_init(Instant::now), rates, window.clone())
            };
            let threads: Vec<_> =
                workers.into_iter().map(|worker| scope.spawn(move || run(worker))).collect();
            barrier.wait();
            let sample_at = |moment: Duration| {
                thread::sleep(moment.saturating_sub(origin.get_or_init(Instant::now).elapsed()));
                liana.sample()
            };
            let before = if start.is_zero() { initial_sample } else { sample_at(start) };
            let servers = growth(&before, sample_at(window.end))?;
            let mut totals = CelebrityStats::default();
            threads.into_iter().try_for_each(|thread| join(thread).map(|more| totals.add(&more)))?;
            Ok((totals, servers))
        })
    }

    fn print(
        &self,
        CelebrityStats { renders, link_checks, absent_links }: &CelebrityStats,
        servers: &[ProcessMetrics],
    ) {
        let seconds = f64::from(self.seconds);
        let sum = |counter: fn(&ProcessMetrics) -> f64| servers.iter().map(counter).sum::<f64>();
        let followers =
            servers.iter().filter(|server| server.hits + server.misses > 0.0).count().max(1) as f64;
        print_reads("renders:  ", renders, seconds);
        print_reads("checks:   ", link_checks, seconds);
        println!(
            "likes:     {:.0}/s acknowledged, {} failed, {}; no read missed one for over {:.3} s",
            renders.write_latency.count() as f64 / seconds,
            renders.failed_writes(),
            percentiles(&renders.write_latency),
            renders.stalest_seconds,
        );
        if servers.is_empty() {
            return;
        }
        println!(
            "followers: {:.4}% hits ({} misses); each was sent {:.0} changes/s and {:.1} KB/s",
            100.0 * sum(|server| server.hits) / sum(|server| server.hits + server.misses).max(1.0),
            sum(|server| server.misses),
            sum(|server| server.changes) / followers / seconds,
            sum(|server| server.streamed_bytes) / followers / seconds / 1e3,
        );
        let (store_reads, cores) =
            (sum(|server| server.store_reads), sum(|server| server.cpu_seconds) / seconds);
        let found = link_checks.overall().renders - link_checks.failed - absent_links;
        println!(
            "servers:   {store_reads} store reads, with {found} links found and {absent_links} not found; {cores:.1} cores"
        );
    }
}

fn growth(
    before: &BTreeMap<String, Option<ProcessMetrics>>,
    after: BTreeMap<String, Option<ProcessMetrics>>,
) -> anyhow::Result<Vec<ProcessMetrics>> {
    let grown: Vec<_> = before
        .values()
        .zip(after.into_values())
        .filter_map(|(before, after)| Some(after?.since(before.as_ref()?)))
        .collect();
    ensure!(
        grown.len() == before.len(),
        "only {} of {} servers gave their metrics",
        grown.len(),
        before.len()
    );
    Ok(grown)
}

fn print_reads(name: &str, stats: &Stats, seconds: f64) {
    let (all, first) = (stats.overall(), stats.seconds.first().copied().unwrap_or_default());
    if all.renders > 0 {
        println!(
            "{name} {:.0}/s, {:.3}% on time ({:.3}% in the first second), {}; {} failed, {} wrong",
            all.renders as f64 / seconds,
            100.0 * all.share_on_time(),
            100.0 * first.share_on_time(),
            percentiles(&stats.latency),
            stats.failed,
            stats.wrong,
        );
    }
    stats.first_error.iter().for_each(|error| println!("           the first error: {error}"));
}

fn percentiles(latencies: &Latencies) -> String {
    format!("p50 {:.1?}, p99 {:.1?}", latencies.quantile(0.5), latencies.quantile(0.99))
}
