//! Takes a continuous backup's full backups: whenever none leads to the present, and on a schedule. Each has a thread and
//! connections of its own, so that the changes are saved meanwhile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;

use super::archive::Full;
use super::copy::Speed;
use super::create::{Destination, FullBackup};
use super::metrics::Metrics;
use super::place::Place;
use super::time::{Age, Time};
use crate::cluster::Cluster;
use crate::progress::Progress;

const FIRST_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A full backup that keeps failing must not keep the cluster busy.
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, clap::Args)]
pub struct Schedule {
    /// How often to take a new full backup, such as 12h. A restore replays the changes since the last one
    #[arg(long, value_name = "DURATION", default_value = "1d", value_parser = duration, requires = "continuous")]
    pub full_every: Duration,
    /// How far back a restore must reach. What it does not need is deleted, but never the last restorable backup
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = duration, requires = "continuous")]
    pub keep: Duration,
}

pub struct Scheduler {
    every: Duration,
    speed: Speed,
    connect: ConnectArgs,
    place: Place,
    cluster_id: String,
    metrics: Arc<Metrics>,
    /// The folder and the age of the newest full backup that leads to the present.
    newest: Option<(String, Age)>,
    running: Option<JoinHandle<Result<()>>>,
    /// How many attempts in a row have failed, and when the last did.
    failed: Option<(u32, Instant)>,
    /// After each failure, it begins with another of the addresses.
    moves: usize,
}

fn duration(text: &str) -> Result<Duration, &'static str> {
    let duration = humantime::parse_duration(text).ok().filter(|&it| it >= Duration::from_secs(1));
    duration.ok_or("give at least a second, with a unit, such as 90m, 12h or 7d")
}

fn retry_pause(failures: u32) -> Duration {
    LONGEST_RETRY_PAUSE.min(FIRST_RETRY_PAUSE * 2u32.saturating_pow(failures - 1))
}

impl Scheduler {
    pub fn new(
        every: Duration,
        speed: Speed,
        connect: &ConnectArgs,
        place: &Place,
        cluster_id: &str,
        metrics: &Arc<Metrics>,
    ) -> Scheduler {
        Scheduler {
            every,
            speed,
            connect: connect.clone(),
            place: place.clone(),
            cluster_id: cluster_id.into(),
            metrics: metrics.clone(),
            newest: None,
            running: None,
            failed: None,
            moves: 0,
        }
    }

    /// Whether a full backup may begin. Ask this before looking at the place, which then has the last one.
    pub fn is_idle(&mut self, is_stopping: bool) -> bool {
        match self
            .running
            .take_if(|it| it.is_finished())
            .map(|it| it.join().expect("a backup does not panic"))
        {
            None => {}
            Some(Ok(())) => self.failed = None,
            Some(Err(error)) => {
                let failures = self.failed.map_or(1, |(failures, _)| failures + 1);
                (self.failed, self.moves) = (Some((failures, Instant::now())), self.moves + 1);
                self.metrics.errors.fetch_add(1, Relaxed);
                let pause = humantime::format_duration(retry_pause(failures));
                eprintln!("warning: the full backup has failed: {error:#}; trying again in {pause}");
            }
        }
        let has_paused = |(failures, at): (u32, Instant)| {
            at.elapsed() >= retry_pause(if is_stopping { 1 } else { failures })
        };
        self.running.is_none() && self.failed.is_none_or(has_paused)
    }

    /// Whether the schedule calls for a successor to `newest`. `now` is the cluster's time.
    pub fn is_due(&mut self, newest: &Full, now: Time) -> bool {
        self.newest.take_if(|(folder, _)| *folder != newest.folder);
        let first_seen = || (newest.folder.clone(), Age::new(now.since(newest.manifest.start())));
        let (_, age) = *self.newest.get_or_insert_with(first_seen);
        self.metrics.set_full(age, self.every);
        age.get() >= self.every
    }

    /// Begins a full backup that these [segments](super::folder::Base::segments) will follow.
    pub fn begin(&mut self, segments: Vec<u64>) {
        let (connect, place, id, moves, speed) =
            (self.connect.clone(), self.place.clone(), self.cluster_id.clone(), self.moves, self.speed);
        let take = async move || {
            let cluster = Cluster::new(connect.connect_from(moves).await?).await?;
            ensure!(cluster.id == id, "the cluster has been replaced");
            eprintln!("Taking a full backup");
            let progress = Progress::new(cluster.shards.len() as u64);
            let backup = FullBackup {
                cluster: &cluster,
                connect: &connect,
                speed,
                segments: Some(segments),
                may_resume: true,
                progress: &progress,
            };
            let manifest = backup.take(Destination::Archive(&place.open()?)).await?;
            let (objects, links) = (HumanCount(manifest.objects), HumanCount(manifest.links));
            eprintln!("Backed up {objects} objects and {links} links {}", progress.finish());
            Ok(())
        };
        self.running = Some(std::thread::spawn(move || super::runtime()?.block_on(take())));
    }
}
