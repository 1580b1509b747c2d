//! One post that everyone reads and likes, at every follower of every region.
//!
//! Three open-loop streams are offered: renders of the post (its object, count and newest likes), new likes,
//! and "did I like this?" asked of its list. The post need not have been read before, so with no warm-up
//! this is also a post that becomes hot without warning, on cold followers.

mod crowd;
mod post;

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
use crate::report::{Latencies, Tally};
use crate::targets::{Liana, Process, Target};
use crowd::{Crowd, Rates, Seen};
use post::Post;

#[derive(Args)]
pub struct Celebrity {
    /// Any follower; it names the others
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379", value_parser = resolve)]
    address: SocketAddr,
    /// Use only the followers of these regions
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// Leave the servers' metrics to another generator
    #[arg(long)]
    no_metrics: bool,
    /// Which post
    #[arg(long, default_value_t = 1)]
    post: u32,
    /// How many likes it starts with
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
    /// "Did I like this?" a second, each by another viewer; one in a hundred did
    #[arg(long, default_value_t = 0)]
    questions: u32,
    /// Seconds of load before measuring starts
    #[arg(long, default_value_t = 0)]
    warm_up: u16,
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    seconds: u16,
    /// Generator threads for each region
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
    threads: u8,
}

impl Celebrity {
    pub fn run(&self) -> anyhow::Result<()> {
        let mut liana = Liana::discover(self.address, &self.regions, 1)?;
        liana.watched = !self.no_metrics;
        let post = Post::new(self.post, self.liked, self.inverse);
        if self.load {
            liana.prepare()?;
            let (client, began) = (liana.connect(&liana.regions()[0], &post.payloads)?, Instant::now());
            write_all(client, post.first_writes(), 1, &ProgressBar::new(self.liked.into()))?;
            println!("stored {} likes in {:.1?}", self.liked, began.elapsed());
            return liana.settle();
        }
        let (seen, servers) = self.offer(&liana, &post)?;
        self.print(&seen, &servers);
        let wrong = seen.renders.first_wrong.or(seen.questions.first_wrong);
        wrong.map_or(Ok(()), |first| {
            bail!("answers were wrong. (Was the post stored by --load?) The first: {first}")
        })
    }

    fn offer(&self, liana: &Liana, post: &Post) -> anyhow::Result<(Seen, Vec<Process>)> {
        let regions = liana.regions();
        let lanes = regions.len() * usize::from(self.threads);
        let share = |rate: u32| f64::from(rate) / lanes as f64;
        let rates: Rates = [self.renders, self.likes, self.questions].map(share);
        let start = Duration::from_secs(self.warm_up.into());
        let window = start..start + Duration::from_secs(self.seconds.into());
        let crowds =
            regions.iter().cycle().take(lanes).map(|region| Crowd::connect(post, &liana.followers(region)?));
        let crowds = crowds.collect::<anyhow::Result<Vec<_>>>()?;
        let (cold, gate, origin) = (liana.sample(), &Barrier::new(lanes + 1), &OnceLock::new());
        thread::scope(|scope| {
            let window = &window;
            let run = |crowd: Crowd| {
                gate.wait();
                crowd.run(*origin.get_or_init(Instant::now), rates, window.clone())
            };
            let threads: Vec<_> = crowds.into_iter().map(|crowd| scope.spawn(move || run(crowd))).collect();
            gate.wait();
            let sample_at = |moment: Duration| {
                thread::sleep(moment.saturating_sub(origin.get_or_init(Instant::now).elapsed()));
                liana.sample()
            };
            let before = if start.is_zero() { cold } else { sample_at(start) };
            let servers = growth(&before, sample_at(window.end))?;
            let mut seen = Seen::default();
            threads.into_iter().try_for_each(|thread| join(thread).map(|more| seen.add(&more)))?;
            Ok((seen, servers))
        })
    }

    fn print(&self, Seen { renders, questions, denials }: &Seen, servers: &[Process]) {
        let seconds = f64::from(self.seconds);
        let sum = |counter: fn(&Process) -> f64| servers.iter().map(counter).sum::<f64>();
        let followers =
            servers.iter().filter(|server| server.hits + server.misses > 0.0).count().max(1) as f64;
        print_reads("renders:  ", renders, seconds);
        print_reads("questions:", questions, seconds);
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
            100.0 * sum(|it| it.hits) / sum(|it| it.hits + it.misses).max(1.0),
            sum(|it| it.misses),
            sum(|it| it.changes) / followers / seconds,
            sum(|it| it.streamed_bytes) / followers / seconds / 1e3,
        );
        let (store_reads, cores) = (sum(|it| it.store_reads), sum(|it| it.cpu_seconds) / seconds);
        let found = questions.overall().renders - questions.failed - denials;
        println!(
            "servers:   {store_reads} store reads, with {found} links found and {denials} denied; {cores:.1} cores"
        );
    }
}

fn growth(
    before: &BTreeMap<String, Option<Process>>,
    after: BTreeMap<String, Option<Process>>,
) -> anyhow::Result<Vec<Process>> {
    let grown: Vec<_> = before
        .values()
        .zip(after.into_values())
        .filter_map(|(was, is)| Some(is?.since(was.as_ref()?)))
        .collect();
    ensure!(
        grown.len() == before.len(),
        "only {} of {} servers gave their metrics",
        grown.len(),
        before.len()
    );
    Ok(grown)
}

fn print_reads(name: &str, tally: &Tally, seconds: f64) {
    let (all, first) = (tally.overall(), tally.seconds.first().copied().unwrap_or_default());
    if all.renders > 0 {
        println!(
            "{name} {:.0}/s, {:.3}% on time ({:.3}% in the first second), {}; {} failed, {} wrong",
            all.renders as f64 / seconds,
            100.0 * all.share_on_time(),
            100.0 * first.share_on_time(),
            percentiles(&tally.latency),
            tally.failed,
            tally.wrong,
        );
    }
    tally.first_error.iter().for_each(|error| println!("           the first error: {error}"));
}

fn percentiles(latencies: &Latencies) -> String {
    format!("p50 {:.1?}, p99 {:.1?}", latencies.quantile(0.5), latencies.quantile(0.99))
}
