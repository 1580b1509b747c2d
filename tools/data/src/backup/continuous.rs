//! `liana backup --continuous`: runs the [saver](super::saver), the [monitor](super::monitor) with the [scrub], and [retention], until it is stopped.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use liana_admin::ConnectArgs;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::archive;
use super::copy::Speed;
use super::inventory::{Findings, Inventory};
use super::metrics::Metrics;
use super::monitor::Monitor;
use super::place::Place;
use super::retention;
use super::saver::{Saver, is_fatal};
use super::schedule::{Schedule, Scheduler};
use super::segment::{Chain, Part, Watcher};
use super::{scrub, tail};
use crate::cluster::Cluster;

/// How long a process that is told to stop goes on, in order to cover the time until then.
const STOP_WITHIN: Duration = Duration::from_secs(10);
/// How much longer it waits for a listing of the place, if it has saved the changes by then.
const LAST_LOOK_WITHIN: Duration = Duration::from_secs(15);
/// The other parts get their signals a little later, and need this one's changes up to then.
const LINGER: Duration = Duration::from_secs(2);

/// The flags of `liana backup --continuous`.
#[derive(clap::Args)]
#[command(next_help_heading = "Continuous backup")]
pub struct Options {
    #[command(flatten)]
    schedule: Schedule,
    /// This process's number, and how many share the shards. The first also takes the full backups
    #[arg(long, value_name = "N/COUNT", default_value = "1/1", requires = "continuous")]
    part: Part,
    /// Serve Prometheus metrics at /metrics on this address. If the cluster has passwords, they need the one in LIANA_METRICS_PASSWORD
    #[arg(long, value_name = "IP:PORT", requires = "continuous")]
    metrics: Option<SocketAddr>,
}

pub fn run(place: &Place, options: Options, speed: Speed, connect: &ConnectArgs) -> Result<()> {
    let Options { schedule, part, metrics: address } = options;
    connect.run(async |client| {
        let cluster = Cluster::new(client).await?;
        ensure!(
            part.count <= cluster.shards.end,
            "there are more parts than the cluster's {} shards",
            cluster.shards.end
        );
        if let Err(error) = tail::settle(&cluster, cluster.shards.end).await
            && is_fatal(&error)
        {
            return Err(error.context("the cluster cannot be backed up continuously"));
        }
        let metrics = Metrics::serve(address, connect).await?;
        let store = place.create()?;
        archive::claim(&store, &cluster.id).await.with_context(|| format!("cannot use {place}"))?;
        let findings = Findings::default();
        let mut inventory = Inventory::new(&store, findings.clone());
        let fulls = inventory.readable_fulls().await?;
        let watch = |part| {
            let chain = Chain::new(&store, &cluster.id, part);
            let known = archive::known_segment(&fulls, &chain.folder);
            Watcher::new(chain, known)
        };
        let chains = || Part::all(part.count.into()).map(watch).collect::<Vec<_>>();
        let (mut scheduler, mut has_read_back) = (None, None);
        if part.index == 0 {
            has_read_back =
                Some(scrub::spawn(place.open()?, part.count.into(), findings.clone(), metrics.clone())?);
            retention::spawn(place.open()?, schedule.keep, part.count.into(), findings, metrics.clone())?;
            scheduler =
                Some(Scheduler::new(schedule.full_every, speed, connect, place, &cluster.id, &metrics));
        }
        eprintln!("Saving the changes of cluster {} to {place}", cluster.id);
        let (own_chains, watched, stop) = (chains(), chains(), watch::Sender::new(false));
        let saver = Saver::new(cluster, connect, part, own_chains, metrics.clone(), stop.subscribe());
        let monitor = Monitor::new(
            inventory,
            part,
            &metrics,
            watched,
            saver.broken_checkpoint.clone(),
            scheduler,
            has_read_back,
        );
        save_until_stopped(saver, monitor, part, stop).await
    })
}

/// Fails unless every write from before the signal can be restored.
async fn save_until_stopped(
    mut saver: Saver<'_>,
    mut monitor: Monitor,
    part: Part,
    stop: watch::Sender<bool>,
) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut signalled = async || tokio::select! { _ = interrupt.recv() => {} _ = terminate.recv() => {} };
    let (rounds, is_looking) = (saver.rounds.subscribe(), watch::Sender::new(false));
    let out_of_time = async {
        sleep(STOP_WITHIN).await;
        let mut look = is_looking.subscribe();
        if *look.borrow() {
            _ = timeout(LAST_LOOK_WITHIN, look.changed()).await;
        }
    };
    let give_up = async {
        signalled().await;
        stop.send_replace(true);
        tokio::select! { () = signalled() => {} () = out_of_time => {} }
    };
    let mut is_saved = false;
    let finish = async {
        monitor.watch(rounds, &is_looking).await;
        is_saved = true;
        if part.count > 1 {
            sleep(LINGER).await;
        }
    };
    tokio::select! { result = saver.save() => match result? {}, () = finish => {} () = give_up => {} }
    match monitor.latest {
        Some(latest) if is_saved => eprintln!("Stopped, with the changes saved up to {latest}"),
        Some(latest) => bail!("stopped before the last changes were covered; a restore reaches {latest}"),
        None => bail!("stopped before any time was known to be covered"),
    }
    Ok(())
}
