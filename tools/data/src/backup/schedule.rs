//! Takes a continuous backup's full backups: at the start, after each gap, and on a schedule. It has a thread and connections of
//! its own, so that the changes are saved meanwhile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use tokio::time::sleep;

use super::archive::{self, Full};
use super::create;
use super::folder::Base;
use super::metrics::Metrics;
use super::place::Store;
use super::retention::Retention;
use super::segment::{Header, Watcher};
use super::time::Time;
use crate::cluster::Cluster;
use crate::progress::Progress;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const FIRST_LOOK_EVERY: Duration = Duration::from_millis(100);
/// A full backup that keeps failing must not keep the cluster busy.
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(600);
const LONGEST_RETENTION_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, clap::Args)]
pub struct Schedule {
    /// How often to take a new full backup, such as 12h. A restore replays the changes since the last one
    #[arg(long, value_name = "DURATION", default_value = "1d", value_parser = duration, requires = "continuous")]
    full_every: Duration,
    /// How far back a restore must reach. What it does not need is deleted, but never the last restorable backup
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = duration, requires = "continuous")]
    keep: Duration,
}

struct Scheduler {
    schedule: Schedule,
    store: Store,
    cluster_id: String,
    chains: Vec<Watcher>,
    metrics: Arc<Metrics>,
    /// The complete full backups, as last read.
    fulls: Vec<Full>,
    retention: Retention,
    retained_at: Instant,
    /// After each, it begins with another of the addresses.
    failures: usize,
}

fn duration(text: &str) -> Result<Duration, &'static str> {
    let duration = humantime::parse_duration(text).ok().filter(|&it| it >= Duration::from_secs(1));
    duration.ok_or("give at least a second, with a unit, such as 90m, 12h or 7d")
}

/// The full backup's base, if each of the chains with these heads is unbroken since.
pub fn base_of_runs<'f>(full: &'f Full, heads: &[Header]) -> Option<&'f Base> {
    let base = full.manifest.base.as_ref().filter(|base| base.segments.len() == heads.len())?;
    let is_in_run = |(head, start): (&Header, &u64)| (head.unbroken_since..=head.number).contains(start);
    heads.iter().zip(&base.segments).all(is_in_run).then_some(base)
}

/// The thread ends with the process. `store` must be its alone, since a store's connections belong to one runtime.
pub fn spawn(
    schedule: Schedule,
    connect: &ConnectArgs,
    store: Store,
    cluster_id: &str,
    chains: Vec<Watcher>,
    metrics: &Arc<Metrics>,
) -> Result<()> {
    let (connect, runtime) = (connect.clone(), super::runtime()?);
    let mut scheduler = Scheduler {
        schedule,
        store,
        cluster_id: cluster_id.into(),
        chains,
        metrics: metrics.clone(),
        fulls: Vec::new(),
        retention: Retention::default(),
        retained_at: Instant::now(),
        failures: 0,
    };
    std::thread::spawn(move || runtime.block_on(scheduler.run(&connect)));
    Ok(())
}

impl Scheduler {
    async fn run(&mut self, connect: &ConnectArgs) {
        let mut retry_pause = LOOK_EVERY;
        loop {
            let Err(error) = self.do_what_is_due(connect).await else {
                retry_pause = LOOK_EVERY;
                sleep(if self.fulls.is_empty() && self.metrics.is_new() {
                    FIRST_LOOK_EVERY
                } else {
                    LOOK_EVERY
                })
                .await;
                continue;
            };
            self.metrics.errors.fetch_add(1, Relaxed);
            eprintln!("warning: {error:#}; trying again in {}", humantime::format_duration(retry_pause));
            self.failures += 1;
            sleep(retry_pause).await;
            retry_pause = LONGEST_RETRY_PAUSE.min(2 * retry_pause);
        }
    }

    async fn do_what_is_due(&mut self, connect: &ConnectArgs) -> Result<()> {
        let heads = try_join_all(self.chains.iter_mut().map(Watcher::look)).await?;
        // A full backup needs every part's changes from before it begins.
        let Some(heads) = heads.into_iter().collect::<Option<Vec<_>>>() else { return Ok(()) };
        if self.retained_at.elapsed() > LONGEST_RETENTION_PAUSE.min(self.schedule.keep / 4) {
            self.retained_at = Instant::now();
            // Damage must not keep the next full backup from being taken.
            if let Err(error) = self.retention.delete_old(&self.store, self.schedule.keep).await {
                self.metrics.errors.fetch_add(1, Relaxed);
                eprintln!("warning: cannot delete the old backups: {error:#}");
            }
        }
        if self.is_full_due(&heads) {
            // Another writer may have taken one.
            self.fulls = archive::intact_fulls(&self.store).await?;
        }
        if self.is_full_due(&heads) {
            self.take_full(connect, &heads)
                .await
                .map_err(|error| error.context("the full backup has failed"))?;
        }
        Ok(())
    }

    fn is_full_due(&self, heads: &[Header]) -> bool {
        let newest =
            self.fulls.iter().filter_map(|full| base_of_runs(full, heads)).map(|base| base.from).max();
        let due = newest.map(|time| {
            time.plus_millis(self.schedule.full_every.as_millis().try_into().unwrap_or(u64::MAX))
        });
        due.inspect(|time| self.metrics.full_due.store(time.0, Relaxed));
        due.is_none_or(|time| time <= Time::now())
    }

    async fn take_full(&self, connect: &ConnectArgs, heads: &[Header]) -> Result<()> {
        let cluster = Cluster::new(connect.connect_from(self.failures).await?).await?;
        ensure!(cluster.id == self.cluster_id, "the cluster has been replaced");
        eprintln!("Taking a full backup");
        let progress = Progress::new(cluster.shards.len() as u64);
        let segments = heads.iter().map(|head| head.checkpoint).collect();
        let manifest = create::add_full(&cluster, &self.store, Some(segments), &progress).await?;
        let (objects, links) = (HumanCount(manifest.objects), HumanCount(manifest.links));
        eprintln!("Backed up {objects} objects and {links} links {}", progress.finish());
        Ok(())
    }
}
